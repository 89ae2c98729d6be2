//! The whole state as bytes, which anyone can check against a header.

use std::{io, sync::Arc};

use borsh::{BorshSerialize, Budget};
use tallyport_protocol::{
    DecodeError, Header, Network, RequestId, catalog, decode_within,
    format::{self, LaterFormat},
    usual_room,
};

use crate::{
    Ledger,
    accounts::{FrozenRegister, Register, StoredRegister, StoredTable, Table},
    amending::after_resume,
    books::{Books, Stored},
    ids::{self, Queue, Used},
};

/// The most memory that one unit of a stream's weight brings with it: a message in a batch of its own,
/// a vote on one of the other shard's, and what is kept of their two transfers.
const BYTES_PER_WEIGHT: usize = 1 << 10;

/// Why bytes are not the state that a header commits to.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum SnapshotError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the snapshot does not match its header")]
    Mismatch,
    #[error(transparent)]
    Later(#[from] LaterFormat),
}

/// The state as it was after some final block. Any thread can encode it, while the ledger goes on.
pub struct Frozen {
    registers: Vec<FrozenRegister>,
    books: Books,
    ids: Vec<Queue>,
    next_network: Arc<Network>,
}

impl Frozen {
    /// Its [snapshot](Ledger::snapshot), after the encoding of something else.
    pub fn snapshot_after(self, prefix: &impl BorshSerialize) -> Vec<u8> {
        self.encode(prefix).expect("writing to memory cannot fail")
    }

    /// It has room for the worst case, so that it is never copied. What it leaves untouched takes no memory.
    fn encode(self, prefix: &impl BorshSerialize) -> io::Result<Vec<u8>> {
        let first = (prefix, self.registers.len() as u32);
        let rekeys = Vec::from_iter(self.next_network.rekeys().iter());
        // No header commits to a resume before the block that follows it.
        let is_executed = |it: &&Network| it.amendment_digest() == self.books.amending.next;
        let executed = self.next_network.epochs().find(is_executed).expect("a resume continues it");
        let last = (&self.books, &self.ids, rekeys, executed.amendments_after(0));
        let last = (last, self.books.additions(), self.books.additions_of_format_4());
        let lengths = self.registers.iter().map(FrozenRegister::most_bytes);
        let lengths = lengths.chain([borsh::object_length(&(first, &last))]);
        let mut bytes = Vec::with_capacity(lengths.sum::<io::Result<_>>()?);
        first.serialize(&mut bytes)?;
        let is_packed = self.books.has_format_3;
        self.registers.into_iter().try_for_each(|it| it.append_to(is_packed, &mut bytes))?;
        last.serialize(&mut bytes)?;
        Ok(bytes)
    }
}

/// A snapshot that is known to be true. Its accounts are still in its bytes.
pub struct Checked<'a> {
    /// It has no accounts yet.
    ledger: Ledger,
    accounts: StoredTable<'a>,
}

impl Checked<'_> {
    /// The header that it is true to.
    pub fn header(&self) -> &Header {
        self.ledger.header()
    }

    /// The network as of that block's epoch.
    pub fn network(&self) -> &Arc<Network> {
        self.ledger.network()
    }

    /// Builds the state.
    pub fn into_ledger(self) -> Ledger {
        Ledger { accounts: self.accounts.into_table(), ..self.ledger }
    }
}

impl Ledger {
    /// Becomes another state. The accounts of the two are never in memory together.
    pub fn replace(&mut self, Checked { ledger, accounts }: Checked<'_>) {
        *self = ledger;
        self.accounts = accounts.into_table();
    }

    /// How many accounts it has, closed ones included.
    pub fn account_count(&self) -> u64 {
        self.accounts.summaries().iter().map(|it| u64::from(it.account_count)).sum()
    }

    /// The state after the latest final block, without its header.
    pub fn snapshot(&self) -> Vec<u8> {
        self.freeze().snapshot_after(&())
    }

    /// Keeps that state for a snapshot. It copies no account, and only the newest ids.
    pub fn freeze(&self) -> Frozen {
        Frozen {
            registers: self.accounts.registers().iter().map(Register::freeze).collect(),
            books: self.books.clone(),
            ids: self.ids.iter().map(|ids| ids.order().clone()).collect(),
            next_network: self.next_network.clone(),
        }
    }

    /// Rebuilds the state that `header` commits to. The bytes may come from anyone.
    ///
    /// They get the [usual room](usual_room), which a true snapshot outgrows only if its streams
    /// hold some 300,000 messages. Whoever may meet that tries again [with more](Self::restore_within).
    pub fn restore(
        network: Arc<Network>,
        header: Header,
        snapshot: &[u8],
    ) -> Result<Self, SnapshotError> {
        Self::restore_within(network, header, snapshot, usual_room(snapshot.len()))
    }

    /// Room enough for a true snapshot of this length, even if every stream is full.
    pub fn ample_room(network: &Network, snapshot_bytes: usize) -> usize {
        let weight = (network.shards().len() - 1) * network.rules().stream_weight as usize;
        usual_room(snapshot_bytes).saturating_add(weight.saturating_mul(BYTES_PER_WEIGHT))
    }

    /// Like [`Self::restore`], with this much memory for the decoded state.
    pub fn restore_within(
        known: Arc<Network>,
        header: Header,
        snapshot: &[u8],
        room_bytes: usize,
    ) -> Result<Self, SnapshotError> {
        Self::check(known, header, snapshot, room_bytes).map(Checked::into_ledger)
    }

    /// The first half of that. The room is for what a false snapshot could take, which leaves out the accounts' rows.
    pub fn check(
        known: Arc<Network>,
        header: Header,
        mut snapshot: &[u8],
        room_bytes: usize,
    ) -> Result<Checked<'_>, SnapshotError> {
        format::check(header.format())?;
        let budget = &mut Budget::from_bytes(room_bytes);
        let registers = StoredRegister::read_all(&mut snapshot, header.has_format_3(), budget);
        let (registers, room_bytes) =
            (registers.map_err(DecodeError::from)?, budget.remaining_bytes());
        let (state, additions, format_4) = match header.format() {
            ..3 => (decode_within(snapshot, room_bytes)?, None, None),
            3 => decode_within(snapshot, room_bytes).map(|(it, of_3)| (it, Some(of_3), None))?,
            4.. => decode_within(snapshot, room_bytes)
                .map(|(it, of_3, of_4)| (it, Some(of_3), Some(of_4)))?,
        };
        let (stored, ids, amendments): (Stored, Vec<Vec<RequestId>>, _) = state;
        let [network, next_network] =
            stored.books.amending.restore(&known, amendments).ok_or(SnapshotError::Mismatch)?;
        // Hashing takes memory too, so the lengths that the manifest fixes come first.
        let residents = network.slots(header.shard).len();
        let mut books = stored.finish(residents, additions).ok_or(SnapshotError::Mismatch)?;
        books.format_4 = format_4;
        if registers.len() != residents
            || [ids.len(), books.ids.len()] != [ids::slots(&network, header.shard); 2]
            || books.catalog.summaries().count() > catalog::MAX_SUMMARIES
            || books.streams.len() != network.shards().len()
            || !books.standing.fits(network.shards().len())
        {
            return Err(SnapshotError::Mismatch);
        }
        let roots = books.roots();
        if roots.digest() != header.books {
            return Err(SnapshotError::Mismatch);
        }
        let (accounts, heads) =
            (StoredTable::hash(registers).ok_or(SnapshotError::Mismatch)?, books.heads());
        let residents = books.residents(network.slots(header.shard), accounts.summaries());
        if residents.root() != header.residents || heads.root() != header.streams {
            return Err(SnapshotError::Mismatch);
        }
        let ids = ids.into_iter().zip(&books.ids).map(|(ids, tally)| Used::restore(ids, tally));
        let ids = ids.collect::<Option<_>>().ok_or(SnapshotError::Mismatch)?;
        let next_network = after_resume(&known, &header, next_network);
        let ledger = Self {
            known,
            network,
            next_network,
            header,
            accounts: Table::new(Vec::new()),
            ids,
            books,
            roots,
            residents,
            heads,
        };
        Ok(Checked { ledger, accounts })
    }
}
