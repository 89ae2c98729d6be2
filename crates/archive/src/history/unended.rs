//! A copy in the store of a segment that has not ended.
//!
//! A backup has the blocks since its first snapshot. If that is in the open segment, the blocks before it are only on
//! disks, and a stalled shard never ends the segment. A resume would keep their payments, and lose their outcomes and entries.
//!
//! So a replica copies its open segment to `unended/INDEX` before each snapshot that it uploads. It also does once that stops growing: at once if it is this run's first,
//! since the store may be new, and otherwise once the shard stalls or the replica is told to stop. The backfill reads it when no peer has those blocks.
//!
//! After a resume the old copy may be all that is left of an earlier segment. It then moves to `unended/INDEX-SEGMENT`, until that is pruned.

use std::{convert::Infallible, ops::Range, time::Duration};

use futures::TryStreamExt;
use rand::CryptoRng;
use tallyport_protocol::{
    BlockDecisions, REPLICAS, SignatureBatch,
    catalog::{Filed, Summary},
    decode, encode_large,
    term::Rank,
};

use super::History;
use crate::{Archive, StoreFailure};

/// The time from one look at the open segment to the next.
const PAUSE: Duration = Duration::from_secs(1);

/// A shard without a block for this long has stalled. The copy must be made within the 7 s that its last block takes to reach the backup.
const STALLED_AFTER: Duration = Duration::from_secs(3);

/// No more is read of a copy than so many times `[rules]` `segment_bytes`, and one long block.
const MAX_SEGMENT_SIZES: u64 = 8;
const SPARE_BYTES: u64 = 8 << 20;

impl History {
    pub(super) async fn copy_unended(&self) -> Infallible {
        let (mut seen, mut copied) = (0..0, 0..0);
        loop {
            self.sleep(PAUSE).await;
            let (number, decisions) = self.holdings().open_decisions();
            if seen != decisions {
                seen = decisions;
                continue;
            }
            let is_first = self.holdings().first_recorded.is_none_or(|first| first >= number);
            let is_stalled = *self.0.followed.lock() + STALLED_AFTER <= self.now();
            let is_due = !seen.is_empty() && seen != copied && (is_first || is_stalled);
            if is_due && self.copy_open(number).await {
                copied = decisions;
            }
        }
    }

    /// Returns whether the store has taken a copy of the open segment, which has this number.
    pub(super) async fn copy_open(&self, number: u64) -> bool {
        let lacks_any = self.health().missing_segments > 0;
        if lacks_any && !self.make_room_for_copy().await.unwrap_or(false) {
            return false;
        }
        let Some(loose) = self.holdings().loose.get(&number).cloned() else { return false };
        let blocks = Vec::from_iter(loose.blocks().map(|block| &block.contents));
        let bytes = encode_large(&(number, blocks));
        let put = self.archive().store().put(&self.copy().name, bytes.into()).await;
        put.inspect_err(|failure| self.failed(failure)).is_ok()
    }

    /// Whether this replica has all of the open segment. If so, it sets aside an earlier one's copy of blocks that it lacks.
    async fn make_room_for_copy(&self) -> Result<bool, StoreFailure> {
        let (open, decisions) = self.holdings().open_decisions();
        if self.holdings().gap(open, decisions).is_some() {
            return Ok(false);
        }
        let copy = self.copy();
        let Some(number) = copy.number().await?.filter(|&it| it < open) else { return Ok(true) };
        let blocks = copy.blocks(number, &(0..u64::MAX)).await?;
        let is_lacked = |block: &BlockDecisions| {
            let end = block.finality.header().decided;
            self.holdings().gap(number, end - 1..end).is_some()
        };
        if blocks.iter().any(is_lacked) && !self.find_in_store(number).await {
            let bytes = encode_large(&(number, blocks));
            self.archive().store().put(&copy.aside(number), bytes.into()).await?;
        }
        Ok(true)
    }

    /// The first of these decisions and any that follow, from its own copy or another replica's in this store. They have not been checked.
    pub(super) async fn unended(
        &self,
        number: u64,
        wanted: &Range<u64>,
    ) -> Option<Vec<BlockDecisions>> {
        for index in (0..REPLICAS as u8).map(|it| (self.0.setup.index + it) % REPLICAS as u8) {
            let blocks = Unended::of(self.archive(), index).blocks(number, wanted).await.ok()?;
            if !blocks.is_empty() {
                return Some(blocks);
            }
        }
        None
    }

    fn copy(&self) -> Unended<'_> {
        Unended::of(self.archive(), self.0.setup.index)
    }
}

/// Whether some replica's copy in this store proves all the blocks that an open segment had by this summary.
pub async fn has_unended(
    archive: &Archive,
    open: &Summary,
    rng: &mut impl CryptoRng,
) -> Result<bool, StoreFailure> {
    let (network, shard, number) = (archive.network(), archive.shard(), open.last_segment());
    for index in 0..REPLICAS as u8 {
        let blocks = Unended::of(archive, index).blocks(number, &open.decisions).await?;
        if are_proved(archive, &blocks, rng) {
            let mut sum = Summary::empty(number, open.decisions.start);
            blocks.iter().for_each(|it| sum.add(network, shard, Filed::of(it)));
            if sum == *open {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The blocks of each replica's copy in this store, if they are proved.
pub async fn unended_blocks(
    archive: &Archive,
    rng: &mut impl CryptoRng,
) -> Result<Vec<Vec<BlockDecisions>>, StoreFailure> {
    let mut copies = Vec::new();
    for index in 0..REPLICAS as u8 {
        let copy = Unended::of(archive, index);
        let Some(number) = copy.number().await? else { continue };
        let blocks = copy.blocks(number, &(0..u64::MAX)).await?;
        copies.extend(are_proved(archive, &blocks, rng).then_some(blocks));
    }
    Ok(copies)
}

fn are_proved(archive: &Archive, blocks: &[BlockDecisions], rng: &mut impl CryptoRng) -> bool {
    let (network, shard, mut batch) =
        (archive.network(), archive.shard(), SignatureBatch::default());
    blocks.iter().all(|it| it.check(network, shard, &mut batch).is_ok()) && batch.verify(rng)
}

/// The last block that any replica's copy in this store proves, of this segment or a later one.
pub async fn last_unended(
    archive: &Archive,
    open: u64,
    rng: &mut impl CryptoRng,
) -> Result<Option<Rank>, StoreFailure> {
    let (network, shard, mut last) = (archive.network(), archive.shard(), None);
    for index in 0..REPLICAS as u8 {
        let copy = Unended::of(archive, index);
        let Some(number) = copy.number().await?.filter(|&it| it >= open) else { continue };
        let blocks = copy.blocks(number, &(0..u64::MAX)).await?;
        let mut certified = blocks.iter().rev().map(|it| &it.finality.certified);
        let proved = certified.find(|it| it.verify_in_term(network, shard, rng).is_ok());
        last = last.max(proved.map(|it| Rank::of(&it.header)));
    }
    Ok(last)
}

/// Deletes the copies that were set aside of the segments below this one.
pub async fn prune_unended(archive: &Archive, below: u64) -> Result<(), StoreFailure> {
    let (store, folder) = (archive.store(), archive.name("unended"));
    for (name, _) in store.list(&folder).try_collect::<Vec<_>>().await? {
        if name.rsplit('-').next().and_then(|it| it.parse().ok()).is_some_and(|it: u64| it < below)
        {
            store.delete(&name).await?;
        }
    }
    Ok(())
}

/// One replica's copy in one store.
struct Unended<'a> {
    archive: &'a Archive,
    name: String,
}

impl<'a> Unended<'a> {
    fn of(archive: &'a Archive, index: u8) -> Self {
        Self { archive, name: archive.name(&format!("unended/{index}")) }
    }

    fn aside(&self, number: u64) -> String {
        format!("{}-{number}", self.name)
    }

    /// Which segment it is of.
    async fn number(&self) -> Result<Option<u64>, StoreFailure> {
        let label = self.archive.store().get_range(&self.name, 0..size_of::<u64>() as u64).await?;
        Ok(label.and_then(|it| decode(&it).ok()))
    }

    async fn blocks(
        &self,
        number: u64,
        wanted: &Range<u64>,
    ) -> Result<Vec<BlockDecisions>, StoreFailure> {
        let is_latest = self.number().await? == Some(number);
        let name = if is_latest { &self.name } else { &self.aside(number) };
        let segment_bytes = u64::from(self.archive.network().rules().segment_bytes);
        let read = self.archive.store().get(name, MAX_SEGMENT_SIZES * segment_bytes + SPARE_BYTES);
        let (_, mut blocks): (u64, Vec<BlockDecisions>) =
            read.await?.and_then(|it| decode(&it).ok()).unwrap_or_default();
        blocks.retain(|it| (wanted.start + 1..=wanted.end).contains(&it.finality.header().decided));
        Ok(blocks)
    }
}
