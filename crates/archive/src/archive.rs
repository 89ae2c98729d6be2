//! One shard's objects in a store.
//!
//! | Under `NETWORK/SHARD/` | Holds |
//! |---|---|
//! | `segments/000001/234/567` | [Segment](crate::segment) 1,234,567 |
//! | `indexes/000001/234/575` | A copy of the indexes that segment 1,234,575 carries |
//! | `amendments/000012` | The network's first 12 [amendments](Archive::follow), and their proof |
//! | `pruned` | A number, in decimal: an operator has deleted the segments below it, here or before this store was filled |
//! | `verified/INDEX` | A number: that replica has found every segment below it here |
//! | `jumps` | Proofs of where the shard's date has stepped back or leapt. Only periods from before format 3 go by it |
//! | `unended/INDEX` | That replica's copy of a segment that stopped growing without ending |
//! | `set-aside/` | Segments that a replica replaced although their checksums held |
//! | `backup/` | Snapshots and recent blocks |
//!
//! `NETWORK` is the first 16 digits of the network id. The two numbers are only hints. No replica
//! drops anything, or calls an id undecided, because of either. A new disk believes `verified` only after it has read the newest
//! segment that this names. Replicas read `amendments` and `jumps` back every minute.
//!
//! An object that the store refuses or fails to send is not spoiled, and is left alone. The exception is a server that finds its own copy
//! damaged, begins to send it and breaks off. If that keeps happening while the store otherwise answers, a proved copy is written again.

use std::{
    iter,
    sync::{Arc, atomic::AtomicU32},
};

use futures::TryStreamExt;
use rand::CryptoRng;
use rangemap::RangeSet;
use tallyport_protocol::{
    Digest, LiveNetwork, Network, ShardId,
    catalog::{FANOUT, Index},
    decode_first,
};

use crate::{Flaw, Segment, Store, StoreFailure, segment::MAX_INDEXES};

/// What a segment may have beyond twice `[rules]` `segment_bytes`: its last block, and long proofs.
/// A longer one does not read back, so its replica would keep its file.
const SPARE_BYTES: u64 = 256 << 20;

/// No more is read of a copy of indexes. One index has about 300 KB in a network of a thousand shards.
const MAX_COPY_BYTES: u64 = 4 << 20;

/// How many segments share a folder.
pub(crate) const FOLDER_SEGMENTS: u64 = 1_000;

/// How many runs of consecutive segments a store may list. A whole archive is one.
const MAX_RUNS: usize = 1 << 18;

/// Why a segment could not be read.
#[derive(Clone, Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum ArchiveError {
    #[error(transparent)]
    Store(#[from] StoreFailure),
    #[error("segment {0} is missing")]
    Missing(u64),
    #[error("segment {0} is spoiled: {1}")]
    Spoiled(u64, Flaw),
}

impl ArchiveError {
    /// Whether a proved copy should be written in the segment's place.
    pub(crate) fn needs_repair(&self) -> bool {
        !matches!(self, Self::Store(StoreFailure::Failed(_) | StoreFailure::Later(..)))
    }
}

/// One shard's part of a store.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn Store>,
    network: LiveNetwork,
    /// The latest epoch that the store has been seen to prove.
    pub(crate) kept_epoch: Arc<AtomicU32>,
    shard: ShardId,
    folder: String,
}

impl Archive {
    /// Touches nothing.
    pub fn new(store: Arc<dyn Store>, network: impl Into<LiveNetwork>, shard: ShardId) -> Self {
        let network = network.into();
        let folder = format!("{:.16}/{shard}", network.id().to_string());
        Self { store, network, kept_epoch: Arc::default(), shard, folder }
    }

    /// The store.
    pub fn store(&self) -> &Arc<dyn Store> {
        &self.store
    }

    /// The network, as far as it has been followed.
    pub fn network(&self) -> &Arc<Network> {
        self.network.latest()
    }

    /// What follows it.
    pub fn live_network(&self) -> &LiveNetwork {
        &self.network
    }

    /// The shard.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// The whole name of one of this shard's objects.
    pub fn name(&self, object: &str) -> String {
        format!("{}/{object}", self.folder)
    }

    /// The whole name of a segment. No folder has more than a thousand entries.
    pub fn segment_name(&self, number: u64) -> String {
        self.numbered("segments", number)
    }

    /// The whole name of the copy of a segment's indexes, if it carries any. Without the copy, losing
    /// that segment would hide all those that it indexes.
    pub fn indexes_name(&self, carrier: u64) -> Option<String> {
        (carrier % FANOUT as u64 == FANOUT as u64 - 1).then(|| self.numbered("indexes", carrier))
    }

    fn numbered(&self, kind: &str, number: u64) -> String {
        let (millions, thousands, units) =
            (number / 1_000_000, number / 1000 % 1000, number % 1000);
        self.name(&format!("{kind}/{millions:06}/{thousands:03}/{units:03}"))
    }

    /// The numbers of the segments that are there. It takes as long as they are many.
    pub async fn list(&self) -> Result<RangeSet<u64>, StoreFailure> {
        self.list_under(&self.name("segments")).await
    }

    /// The same for one [folder](FOLDER_SEGMENTS) of them, counted from 0.
    pub(crate) async fn list_folder(&self, folder: u64) -> Result<RangeSet<u64>, StoreFailure> {
        let first = self.segment_name(folder * FOLDER_SEGMENTS);
        self.list_under(first.rsplit_once('/').expect("a segment is in a folder").0).await
    }

    async fn list_under(&self, under: &str) -> Result<RangeSet<u64>, StoreFailure> {
        let (folder, mut numbers) = (self.name("segments"), RangeSet::new());
        let mut objects = self.store.list(under);
        while let Some((name, _)) = objects.try_next().await? {
            let number = name.strip_prefix(&folder).and_then(|it| it.replace('/', "").parse().ok());
            let number = number.filter(|&it| it < u64::MAX && self.segment_name(it) == name);
            numbers.extend(number.map(|number| number..number + 1));
            if numbers.len() > MAX_RUNS {
                return Err(StoreFailure::Failed(format!(
                    "its segments have over {MAX_RUNS} gaps"
                )));
            }
        }
        Ok(numbers)
    }

    /// No more than this is read of any segment.
    pub fn most_segment_bytes(&self) -> u64 {
        2 * u64::from(self.network.rules().segment_bytes) + SPARE_BYTES
    }

    /// A segment whose checksums hold, and which says that it is this one. It is not
    /// [proved](Segment::prove).
    pub async fn get(&self, number: u64) -> Result<Segment, ArchiveError> {
        self.get_within(number, self.most_segment_bytes()).await
    }

    /// The same, but a longer object is [not a segment](Flaw::NotASegment).
    pub(crate) async fn get_within(
        &self,
        number: u64,
        most_bytes: u64,
    ) -> Result<Segment, ArchiveError> {
        let bytes = self.store.get(&self.segment_name(number), most_bytes).await?;
        let bytes = bytes.ok_or(ArchiveError::Missing(number))?;
        Segment::parse(&self.network, self.shard, number, bytes)
            .map_err(|flaw| self.error_of(number, flaw))
    }

    /// What a flaw in the store's copy of a segment comes to.
    pub(crate) fn error_of(&self, number: u64, flaw: Flaw) -> ArchiveError {
        match flaw {
            Flaw::Later(format) => StoreFailure::Later(self.segment_name(number), format).into(),
            flaw => ArchiveError::Spoiled(number, flaw),
        }
    }

    /// Writes a segment, over whatever was there.
    pub async fn put(&self, segment: &Segment) -> Result<(), StoreFailure> {
        self.store.put(&self.segment_name(segment.head().number), segment.bytes().clone()).await
    }

    /// Makes a segment that has been found there [durable](Store::sync).
    pub(crate) async fn sync(&self, number: u64) -> Result<(), StoreFailure> {
        self.store.sync(&self.segment_name(number)).await
    }

    /// The index with this digest, if the copy of its carrier's indexes has it.
    pub async fn copied_index(
        &self,
        carrier: u64,
        digest: Digest,
    ) -> Result<Option<Index>, StoreFailure> {
        let Some(name) = self.indexes_name(carrier) else { return Ok(None) };
        let bytes = self.store.get(&name, MAX_COPY_BYTES).await?.unwrap_or_default();
        let mut rest = &bytes[..];
        let indexes = iter::from_fn(|| decode_first::<Index>(&mut rest).ok());
        Ok(indexes.take(MAX_INDEXES).find(|index| index.digest() == digest))
    }

    /// Whether the store has a copy of just those indexes that a segment carries, if it carries any.
    pub(crate) async fn has_indexes(&self, segment: &Segment) -> Result<bool, StoreFailure> {
        let Some(name) = self.indexes_name(segment.head().number) else { return Ok(true) };
        let copy = Vec::from_iter(segment.indexes()).concat();
        Ok(self.store.get(&name, copy.len() as u64).await?.is_some_and(|found| found == copy))
    }

    /// Sees to it that the store has a copy of a true segment's indexes.
    pub async fn copy_indexes(&self, segment: &Segment) -> Result<(), StoreFailure> {
        let Some(name) = self.indexes_name(segment.head().number) else { return Ok(()) };
        let has_them = match self.has_indexes(segment).await {
            Err(StoreFailure::BrokenOff(_)) => false,
            has_them => has_them?,
        };
        if has_them {
            return self.store.sync(&name).await;
        }
        self.store.put(&name, Vec::from_iter(segment.indexes()).concat().into()).await?;
        if !self.has_indexes(segment).await? {
            let why = "indexes did not read back as they were written";
            return Err(StoreFailure::Failed(why.to_owned()));
        }
        Ok(())
    }

    /// Deletes a segment, with the copy of its indexes. It is for pruning, and may be repeated.
    pub async fn delete(&self, number: u64) -> Result<(), StoreFailure> {
        if let Some(name) = self.indexes_name(number) {
            self.store.delete(&name).await?;
        }
        self.store.delete(&self.segment_name(number)).await
    }

    /// The store's word that the segments below this number were deleted on purpose.
    pub async fn pruned(&self) -> Result<u64, StoreFailure> {
        self.hint("pruned").await
    }

    /// Says so. It must come before the deleting, or replicas will repair what was deleted.
    pub async fn set_pruned(&self, number: u64) -> Result<(), StoreFailure> {
        self.set_hint("pruned", number).await
    }

    /// The retention that a prune below this segment is held to. A longer one cannot bring history back, so it is the
    /// shortest since the segment was made. If that does not prove its epoch, it is today's.
    pub async fn retention_below_ms(
        &self,
        first_kept: u64,
        rng: &mut impl CryptoRng,
    ) -> Result<u64, StoreFailure> {
        let network = self.network();
        let mut epoch = None;
        if first_kept > 0 && network.shortest_retention_ms(0) < network.rules().retention_ms() {
            let proved = match self.get(first_kept).await {
                Err(ArchiveError::Store(failure)) => return Err(failure),
                segment => segment.ok().and_then(|it| it.prove(network, rng).ok()),
            };
            epoch = proved.and_then(|it| Some(it.blocks.first()?.finality.header().epoch()));
        }
        Ok(network.shortest_retention_ms(epoch.unwrap_or(network.epoch())))
    }

    /// The store's word that the replica with this index found every segment below this number.
    pub async fn verified(&self, index: u8) -> Result<u64, StoreFailure> {
        self.hint(&format!("verified/{index}")).await
    }

    /// Says so.
    pub async fn set_verified(&self, index: u8, number: u64) -> Result<(), StoreFailure> {
        self.set_hint(&format!("verified/{index}"), number).await
    }

    /// A hint that is missing or garbled is 0.
    async fn hint(&self, object: &str) -> Result<u64, StoreFailure> {
        let bytes = self.store.get_range(&self.name(object), 0..32).await?.unwrap_or_default();
        Ok(str::from_utf8(&bytes).ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0))
    }

    async fn set_hint(&self, object: &str, number: u64) -> Result<(), StoreFailure> {
        self.store.put(&self.name(object), format!("{number}\n").into()).await
    }
}
