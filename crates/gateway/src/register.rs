//! The register: every request of the retention period, by its idempotency key and by its id.
//!
//! A request is forgotten, with its key, once it has been settled for longer than the retention:
//! until it was settled, its caller was told to repeat it. The present is certified block time, so a
//! fast clock here forgets nothing early. A block goes with the last receipt that needs it.
//!
//! A key that comes again after that would pay again, unless it says how old it is. So a key that
//! is a UUIDv7 is refused if it is unknown and old enough to have been forgotten.

use std::{path::Path, sync::Arc, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use fjall::{Readable, Snapshot};
use prometheus_client::metrics::histogram::Histogram;
use tallyport_client::unix_ms;
use tallyport_protocol::{Digest, Finality, Receipt, RequestId, ShardId, ShardProof};

use crate::{
    Error,
    record::{BlockId, Proof, Record, Stage},
    store::{Store, Table, Transaction},
};

/// How far ahead of its request a UUIDv7 key may be dated.
pub const KEY_LEAD_MS: u64 = 600_000;

/// The most requests forgotten in one write, which holds up the writes behind it.
const FORGOTTEN_AT_ONCE: usize = 256;

/// The highest block of the cooperative's shard that any answer has rested on.
const HEIGHT: &str = "height";
/// The latest block time of any outcome.
const TIME_MS: &str = "time";
/// Requests from this time on have not been forgotten.
const KEPT_FROM_MS: &str = "kept from";

pub struct Register {
    pub store: Store,
    tables: Arc<Tables>,
}

struct Tables {
    keys: Table<RequestId>,
    /// Apart from the settled ones, so that a start finds them quickly.
    open: Table<Record>,
    settled: Table<Record>,
    /// The order in which they are forgotten.
    settlements: Table<Settlement>,
    /// The certificates of their receipts.
    blocks: Table<Finality>,
    /// How many receipts need each block.
    uses: Table<u64>,
    marks: Table<u64>,
    shard: ShardId,
}

/// When a request was settled.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
struct Settlement {
    time_ms: u64,
    id: RequestId,
}

impl Settlement {
    /// Bytes that sort by time.
    fn key(self) -> Vec<u8> {
        [&self.time_ms.to_be_bytes()[..], &self.id.0].concat()
    }
}

/// What an idempotency key stands for.
pub enum Entered {
    /// The request that was offered with it.
    New(Record),
    /// An earlier request.
    Known(Record),
    /// Nothing, and no request was offered.
    Absent,
    /// It may have stood for a request that is forgotten.
    Expired,
}

impl Register {
    /// Opens the register of a cooperative on `shard`. `owner` names it and its network.
    pub async fn open(
        path: &Path,
        owner: (Digest, u32),
        shard: ShardId,
        commit_seconds: Histogram,
    ) -> Result<Self, Error> {
        let store = Store::open(path, commit_seconds)?;
        let owners = store.table("owner")?;
        let claim = move |transaction: &mut Transaction| {
            let first = owners.get(transaction, "owner")?.unwrap_or(owner);
            owners.put(transaction, "owner", &first);
            Ok(first)
        };
        if store.write(claim).await? != owner {
            return Err(Error::Foreign(path.to_owned()));
        }
        let tables = Tables {
            keys: store.table("keys")?,
            open: store.table("open")?,
            settled: store.table("settled")?,
            settlements: store.table("settlements")?,
            blocks: store.table("blocks")?,
            uses: store.table("uses")?,
            marks: store.table("marks")?,
            shard,
        };
        Ok(Self { store, tables: Arc::new(tables) })
    }

    /// Files `offered` under `key`, unless the key has been used.
    pub async fn enter(&self, key: String, offered: Option<Record>) -> Result<Entered, Error> {
        let tables = self.tables.clone();
        self.store.write(move |transaction| tables.enter(transaction, &key, offered)).await
    }

    /// Takes a step with a request, unless it is settled, and returns it as it then is.
    pub async fn update(
        &self,
        id: RequestId,
        step: impl FnOnce(&mut Record) + Send + 'static,
    ) -> Result<Option<Record>, Error> {
        let tables = self.tables.clone();
        self.store.write(move |transaction| tables.update(transaction, id, step)).await
    }

    /// Settles a request with the verified proofs of its receipt, and returns it as it then is.
    pub async fn decide(
        &self,
        id: RequestId,
        proofs: Vec<ShardProof>,
    ) -> Result<Option<Record>, Error> {
        let tables = self.tables.clone();
        let decide = move |transaction: &mut Transaction| {
            if !tables.open.has(transaction, id.0)? {
                return tables.settled.get(transaction, id.0);
            }
            let proofs = proofs.into_iter().map(|proof| tables.file_block(transaction, proof));
            let stage = Stage::Decided(proofs.collect::<Result<_, _>>()?);
            tables.update(transaction, id, |record| record.stage = stage)
        };
        self.store.write(decide).await
    }

    /// A request's receipt, if it has been decided.
    pub async fn receipt(&self, record: Record) -> Result<Option<Receipt>, Error> {
        let Record { request, stage: Stage::Decided(proofs), .. } = record else { return Ok(None) };
        let tables = self.tables.clone();
        let join = move |view: &Snapshot| {
            let proofs = proofs.into_iter().map(|Proof { block, decision }| {
                let finality = tables.blocks.get(view, block.key())?;
                Ok(finality.map(|finality| ShardProof { finality, decision }))
            });
            proofs.collect::<Result<Option<_>, _>>()
        };
        Ok(self.store.read(join).await?.map(|proofs| Receipt { request, proofs }))
    }

    pub async fn get(&self, id: RequestId) -> Result<Option<Record>, Error> {
        let tables = self.tables.clone();
        self.store.read(move |view| tables.get(view, id)).await
    }

    pub async fn unsettled(&self) -> Result<Vec<Record>, Error> {
        let tables = self.tables.clone();
        self.store.read(move |view| tables.open.range::<&[u8]>(view, ..).collect()).await
    }

    /// The highest block of the cooperative's shard that any answer has rested on.
    pub async fn height(&self) -> Result<u64, Error> {
        let tables = self.tables.clone();
        self.store.read(move |view| tables.marks.mark(view, HEIGHT)).await
    }

    pub async fn raise_height(&self, height: u64) -> Result<(), Error> {
        let tables = self.tables.clone();
        self.store.write(move |transaction| tables.marks.raise(transaction, HEIGHT, height)).await
    }

    /// Forgets the requests that were settled more than `retention` ago.
    pub async fn forget(&self, retention: Duration) -> Result<(), Error> {
        let mut from = Settlement::default();
        loop {
            let tables = self.tables.clone();
            let old = self.store.read(move |view| tables.old(view, from, retention)).await?;
            let Some(&(last, _)) = old.last() else { return Ok(()) };
            from = last;
            let tables = self.tables.clone();
            self.store.write(move |transaction| tables.forget(transaction, &old)).await?;
        }
    }
}

impl Tables {
    fn get(&self, view: &impl Readable, id: RequestId) -> Result<Option<Record>, Error> {
        match self.open.get(view, id.0)? {
            None => self.settled.get(view, id.0),
            open => Ok(open),
        }
    }

    fn enter(
        &self,
        transaction: &mut Transaction,
        key: &str,
        offered: Option<Record>,
    ) -> Result<Entered, Error> {
        if let Some(id) = self.keys.get(transaction, key)? {
            return Ok(self.get(transaction, id)?.map_or(Entered::Expired, Entered::Known));
        }
        if let Some(made_ms) = key_time_ms(key)
            && let kept_from_ms @ 1.. = self.marks.mark(transaction, KEPT_FROM_MS)?
            && made_ms < kept_from_ms + KEY_LEAD_MS
        {
            return Ok(Entered::Expired);
        }
        let Some(record) = offered else { return Ok(Entered::Absent) };
        self.keys.put(transaction, key, &record.id());
        self.open.put(transaction, record.id().0, &record);
        Ok(Entered::New(record))
    }

    fn update(
        &self,
        transaction: &mut Transaction,
        id: RequestId,
        step: impl FnOnce(&mut Record),
    ) -> Result<Option<Record>, Error> {
        let Some(mut record) = self.open.get(transaction, id.0)? else {
            return self.settled.get(transaction, id.0);
        };
        step(&mut record);
        if record.is_settled() {
            self.open.remove(transaction, id.0);
            self.settled.put(transaction, id.0, &record);
            // Block time alone would not do: after a long absence, the latest that is known is old.
            let time_ms = unix_ms().max(self.marks.mark(transaction, TIME_MS)?);
            let settlement = Settlement { time_ms, id };
            self.settlements.put(transaction, settlement.key(), &settlement);
        } else {
            self.open.put(transaction, id.0, &record);
        }
        Ok(Some(record))
    }

    /// Keeps a proof's certificate, unless its block has one here, and returns the rest.
    fn file_block(&self, transaction: &mut Transaction, proof: ShardProof) -> Result<Proof, Error> {
        let block = BlockId::of(&proof.finality);
        let uses = self.uses.get(transaction, block.key())?.unwrap_or(0);
        self.uses.put(transaction, block.key(), &(uses + 1));
        if uses == 0 {
            self.blocks.put(transaction, block.key(), &proof.finality);
            if block.shard == self.shard {
                self.marks.raise(transaction, HEIGHT, block.height)?;
                self.marks.raise(transaction, TIME_MS, block.time_ms)?;
            }
        }
        Ok(Proof { block, decision: proof.decision })
    }

    fn release_block(&self, transaction: &mut Transaction, block: BlockId) -> Result<(), Error> {
        if let Some(uses @ 2..) = self.uses.get(transaction, block.key())? {
            self.uses.put(transaction, block.key(), &(uses - 1));
        } else {
            self.uses.remove(transaction, block.key());
            self.blocks.remove(transaction, block.key());
        }
        Ok(())
    }

    /// The first settlements from `from` on that are older than `retention`, and their requests.
    fn old(
        &self,
        view: &impl Readable,
        from: Settlement,
        retention: Duration,
    ) -> Result<Vec<(Settlement, Record)>, Error> {
        let now_ms = self.marks.mark(view, TIME_MS)?;
        let mut old = Vec::new();
        for settlement in self.settlements.range(view, from.key()..).take(FORGOTTEN_AT_ONCE) {
            let settlement = settlement?;
            if Duration::from_millis(now_ms.saturating_sub(settlement.time_ms)) <= retention {
                break;
            }
            old.extend(self.settled.get(view, settlement.id.0)?.map(|record| (settlement, record)));
        }
        Ok(old)
    }

    fn forget(
        &self,
        transaction: &mut Transaction,
        old: &[(Settlement, Record)],
    ) -> Result<(), Error> {
        for (settlement, record) in old {
            if let Stage::Decided(proofs) = &record.stage {
                proofs.iter().try_for_each(|proof| self.release_block(transaction, proof.block))?;
            }
            self.keys.remove(transaction, &record.key);
            self.settled.remove(transaction, record.id().0);
            self.settlements.remove(transaction, settlement.key());
            self.marks.raise(transaction, KEPT_FROM_MS, record.id().time_ms() + 1)?;
        }
        Ok(())
    }
}

/// When a key was made, if it is a UUIDv7.
pub fn key_time_ms(key: &str) -> Option<u64> {
    let id: RequestId = key.parse().ok()?;
    // Hexadecimal without hyphens parses too, but is more likely a hash.
    (key.contains('-') && id.0[6] >> 4 == 7 && id.0[8] >> 6 == 0b10).then(|| id.time_ms())
}
