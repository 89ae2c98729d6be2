//! Keeping the backup up to date.
//!
//! Each replica takes a turn every [`ROUND`], and the seven spread their turns over it. In its turn a
//! replica reads the store's head, ships the final blocks after it from its log, and writes a new
//! head. So a store of one replica's is at most a round behind, and one that all seven share has one
//! copy. Two turns that overlap ship some blocks twice, which does no harm. A turn comes
//! [early](Shipper::hurry) if the log would otherwise drop blocks that have not been shipped.
//!
//! A turn adds a snapshot if there is no head, if the log does not reach back to the head, or if
//! enough has been shipped since the last snapshot. Once it has read that snapshot back, it deletes
//! all that is older than the one before. No date comes into that. The deleting is no part of the turn, since it can take minutes.
//!
//! No rebuild makes the history before a snapshot again, so that [goes first](History::upload_for_snapshot).
//!
//! A turn also adds one if the backup has a gap. Now and then a replica lists the store to find out,
//! and then [reads what is listed](super::scrubbing). What is spoiled counts as a gap.
//!
//! As soon as a new term has a block, its amendments go to the store, so that an older disk can check that term's headers.
//!
//! Each write has a name of its own. A replica deletes only what a snapshot that it has read back
//! makes needless, and a snapshot of its own that read back wrong, on which no head can rest.
//!
//! Nothing waits for a turn, and a replica has one turn at a time, so a slow store costs the memory
//! of one snapshot and one stretch of log.

use std::{collections::BTreeSet, mem, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, Shared},
};
use rand::{CryptoRng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tallyport_archive::{Archive, Store, StoreFailure, history::History};
use tallyport_protocol::{Certified, REPLICAS, decode, encode, encode_large, term};
use tallyport_store::Log;

use super::{
    Base, Head, Mark, Object, Shipped, mark_format,
    scrubbing::{Scrub, checksum},
    term_name,
};
use crate::{
    chain::{Chain, Logged},
    host::chores::Aside,
    storage::recovery::save_snapshot_aside,
};

/// The time from one of a replica's turns to its next.
const ROUND: Duration = Duration::from_secs(7);

/// A replica lists the backup in one of so many turns.
const TURNS_PER_LIST: u64 = 9;

/// A snapshot is due once this many times its size has been shipped, or this many log uploads.
const SHIPPED_PER_SNAPSHOT: u64 = 8;
const MAX_LOG_UPLOADS: u32 = 1_000;

/// A small state counts as this large, so that it is not saved in every turn.
const MIN_SNAPSHOT_BYTES: u64 = 1 << 20;

pub(crate) struct Shipper {
    archive: Archive,
    history: History,
    aside: Aside,
    /// When the next turn is due, unless one is under way.
    due: Option<Duration>,
    /// The height that the store was last known to reach.
    reached: u64,
    is_failing: bool,
    turns: u64,
    /// The snapshot from which the backup has a gap. No new head may rest on it.
    unsound: Option<Object>,
    scrub: Scrub,
    /// This replica's part of each [`Mark`].
    writer: Option<u32>,
    /// To which height the latest turn meant to take the backup. It never falls.
    last_aim: Option<u64>,
    /// The term whose amendments were last written, and whether that failed.
    noted_term: u32,
    has_note_failed: bool,
    /// The latest snapshot that has been read back, until the deletion of what it makes needless begins.
    saved: Option<Base>,
    is_deleting: bool,
}

/// A part of a turn that has ended.
pub(crate) enum Step {
    /// The store's head has been read, and the backup may have been found not to reach it.
    Looked {
        head: Option<Bytes>,
        has_gap: bool,
        scrub: Scrub,
        /// Those that did not end the turn.
        failures: Vec<StoreFailure>,
    },
    /// The store now reaches this height.
    Reached(u64),
    /// A snapshot has been read back, and the store reaches it unless the write of the head has failed.
    Saved(Base, Option<StoreFailure>),
    /// What a snapshot made needless has been deleted, which is no part of a turn.
    Deleted(Option<StoreFailure>),
    /// Another replica has saved a later snapshot meanwhile, and deleted this turn's.
    Overtaken,
    /// A term's amendments have been written, which is no part of a turn.
    Noted(Option<StoreFailure>),
    Failed(StoreFailure),
}

impl Step {
    /// The last block of a head that it has read, unverified.
    pub fn head(&self) -> Option<Certified> {
        let Self::Looked { head: Some(head), .. } = self else { return None };
        decode::<Head>(head).ok().map(|head| head.latest)
    }

    /// What the store failed to do in it.
    pub fn failures(&self) -> &[StoreFailure] {
        match self {
            Self::Looked { failures, .. } => failures,
            Self::Failed(failure) => std::slice::from_ref(failure),
            Self::Noted(failure) | Self::Saved(_, failure) | Self::Deleted(failure) => {
                failure.as_slice()
            }
            Self::Reached(_) | Self::Overtaken => &[],
        }
    }
}

type Work = BoxFuture<'static, Step>;

impl Shipper {
    pub fn new(archive: Archive, history: History, aside: Aside, index: u8, now: Duration) -> Self {
        let due = now + ROUND * (u32::from(index) + 1) / REPLICAS as u32;
        Self {
            archive,
            history,
            aside,
            due: Some(due),
            reached: 0,
            is_failing: false,
            turns: 0,
            unsound: None,
            scrub: Scrub::default(),
            writer: None,
            last_aim: None,
            noted_term: 0,
            has_note_failed: false,
            saved: None,
            is_deleting: false,
        }
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The height of the last block that the store was known to have.
    pub fn reached(&self) -> u64 {
        self.reached
    }

    /// Begins to write the amendments that a header of this view needs, if that is due.
    pub fn note_term(&mut self, view: u64) -> Option<Work> {
        let (epoch, network) = (term::epoch_of_view(view), self.archive.live_network().proved());
        let is_due = self.noted_term < epoch && epoch <= network.epoch();
        let amendments = encode(&is_due.then(|| network.enactment(0))??);
        self.noted_term = epoch;
        let write = self.archive.store().put(&term_name(&self.archive, epoch), amendments.into());
        Some(write.map(|written| Step::Noted(written.err())).boxed())
    }

    pub fn is_in_turn(&self) -> bool {
        self.due.is_none()
    }

    /// Makes the next turn due at once, unless one is under way or the store is failing.
    pub fn hurry(&mut self) {
        if !self.is_failing {
            self.due = self.due.map(|_| Duration::ZERO);
        }
    }

    /// Begins a turn, if one is due.
    pub fn tick(&mut self, now: Duration) -> Option<Work> {
        self.due.take_if(|due| *due <= now)?;
        self.turns += 1;
        let lists = self.turns.is_multiple_of(TURNS_PER_LIST);
        // They are written again now and then, since the store may have lost them.
        if mem::take(&mut self.has_note_failed) || lists {
            self.noted_term = 0;
        }
        // A look that fails leaves the scrub where it was.
        let look = look(self.archive.clone(), lists, self.scrub.clone());
        Some(look.unwrap_or_else(Step::Failed).boxed())
    }

    /// Goes on with the turn, or ends it.
    pub fn step(
        &mut self,
        step: Step,
        chain: &Chain,
        log: &Log,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) -> Option<Work> {
        match step {
            Step::Looked { head, has_gap, scrub, .. } => {
                self.scrub = scrub;
                let head = head.and_then(|bytes| Head::load(&bytes, &self.archive, rng));
                let head =
                    head.filter(|it| !chain.has_given_up(self.archive.network(), &it.latest));
                self.reached = head.as_ref().map_or(0, |head| head.latest.header.height);
                let base = head.as_ref().map(|head| head.base.snapshot());
                self.unsound = base.filter(|_| has_gap || base == self.unsound);
                let is_sound = self.unsound.is_none();
                let has_work = chain.tip().height >= self.reached + u64::from(is_sound);
                if let Some(latest) = chain.certified().filter(|_| has_work) {
                    let aim = latest.header.height;
                    let naming = Naming {
                        writer: *self.writer.get_or_insert_with(|| rng.next_u32()),
                        least_serial: self.turns as u32,
                        is_repeat: self.last_aim.replace(aim) == Some(aim),
                        unsound: self.unsound,
                    };
                    let archive = self.archive.clone();
                    let turn = Turn::plan(archive, head, latest, naming, chain, log, &self.aside);
                    let history = self.history.clone();
                    let taking = turn.keep_amendments(rng).then(|()| turn.take(history));
                    return Some(taking.unwrap_or_else(Step::Failed).boxed());
                }
                self.is_failing = false;
            }
            Step::Reached(height) => {
                (self.reached, self.is_failing, self.unsound) = (height, false, None);
            }
            Step::Noted(failure) => {
                self.has_note_failed = failure.is_some();
                return None;
            }
            Step::Saved(base, failure) => {
                self.saved = Some(base);
                let end = failure.map_or(Step::Reached(base.height), Step::Failed);
                return self.step(end, chain, log, now, rng);
            }
            Step::Deleted(_) => {
                self.is_deleting = false;
                return self.delete_needless();
            }
            Step::Overtaken => {}
            Step::Failed(_) if self.is_failing => {}
            Step::Failed(failure) => {
                tracing::warn!(%failure, "the backup is falling behind");
                self.is_failing = true;
            }
        }
        self.due = Some(now + ROUND);
        self.delete_needless()
    }

    /// Begins a deletion, if one is due and none is under way. What it leaves goes with the next snapshot's.
    fn delete_needless(&mut self) -> Option<Work> {
        let (archive, newest) = (self.archive.clone(), self.saved.take_if(|_| !self.is_deleting)?);
        self.is_deleting = true;
        Some(async move { Step::Deleted(delete_older(&archive, newest).await.err()) }.boxed())
    }
}

/// Whether an object has just these bytes, if it is there. It is read in pieces, since a snapshot is as large as the state.
async fn reads_back(
    store: &dyn Store,
    name: String,
    bytes: &[u8],
) -> Result<Option<bool>, StoreFailure> {
    const PIECE_BYTES: usize = 8 << 20;
    for start in (0..bytes.len()).step_by(PIECE_BYTES) {
        // One byte more shows whether the object goes on.
        let end = bytes.len().min(start + PIECE_BYTES) + 1;
        let read = store.get_range(&name, start as u64..end as u64).await?;
        let is_same = read.map(|read| read == bytes[start..end.min(bytes.len())]);
        if is_same != Some(true) {
            return Ok(is_same);
        }
    }
    Ok(Some(true))
}

/// Reads the head, lists the backup if asked to, and scrubs. A list that fails holds no log upload up.
async fn look(archive: Archive, lists: bool, mut scrub: Scrub) -> Result<Step, StoreFailure> {
    let (mut has_gap, mut failures) = (false, Vec::new());
    let head = match Object::Head.get(&archive).await {
        Err(failure @ StoreFailure::BrokenOff(_)) => {
            failures.push(failure);
            None
        }
        head => head?,
    };
    if let Some(head) = head.as_ref().and_then(|it| decode::<Head>(it).ok()) {
        if lists {
            match Object::list(&archive).await {
                Ok(listed) => {
                    has_gap = !head.is_reached_by(&listed);
                    scrub.begin(&head, &listed);
                }
                Err(failure) => failures.push(failure),
            }
        }
        has_gap = has_gap || scrub.advance(&archive, &head, &mut failures).await;
    }
    Ok(Step::Looked { head, has_gap, scrub, failures })
}

/// How a turn keeps from writing over anything.
struct Naming {
    writer: u32,
    /// It grows with each turn, so that a snapshot's name is new even if the store's list is wrong.
    least_serial: u32,
    /// Whether an earlier turn may have written this turn's log upload.
    is_repeat: bool,
    /// A snapshot that is not tried again, since every read of it may fail.
    unsound: Option<Object>,
}

/// What one turn writes.
struct Turn {
    archive: Archive,
    log: Log,
    latest: Certified,
    /// Where the log has the blocks from the old head to `latest`. None, if it lacks any.
    blocks: Vec<Logged>,
    /// What the old head said, if that is sound.
    base: Option<Base>,
    snapshot: Option<Shared<BoxFuture<'static, Bytes>>>,
    naming: Naming,
}

impl Turn {
    fn plan(
        archive: Archive,
        head: Option<Head>,
        latest: Certified,
        naming: Naming,
        chain: &Chain,
        log: &Log,
        aside: &Aside,
    ) -> Self {
        // No rebuild gets from a snapshot of format 1 to a block of format 2.
        let head = head.filter(|head| head.latest.header.format() == latest.header.format());
        let after = head.as_ref().and_then(|head| chain.logged_after(head.latest.header.height));
        let blocks = Vec::from_iter(after.into_iter().flatten().cloned());
        let base = head.map(|head| head.base).filter(|_| naming.unsound.is_none());
        let is_due = blocks.is_empty() || base.is_none_or(Base::is_worn);
        let snapshot =
            is_due.then(|| save_snapshot_aside(aside, latest.clone(), chain.ledger()).shared());
        Self { archive, log: log.clone(), latest, blocks, base, snapshot, naming }
    }

    /// Nothing proves its blocks without them. A failure holds no log upload up: history reports it, and tries again.
    fn keep_amendments(&self, rng: &mut impl CryptoRng) -> BoxFuture<'static, ()> {
        let is_due = self.archive.kept_epoch() < self.latest.header.epoch();
        let due = is_due.then(|| (self.archive.clone(), ChaCha20Rng::from_rng(rng)));
        Box::pin(async move {
            if let Some((archive, mut rng)) = due {
                _ = archive.keep_amendments(false, &mut rng).await;
            }
        })
    }

    async fn take(self, history: History) -> Result<Step, StoreFailure> {
        let (archive, last) = (&self.archive, self.latest.header.height);
        let shipped_bytes = self.ship_blocks().await?;
        let base = match (&self.snapshot, self.base, shipped_bytes) {
            (Some(snapshot), ..) => match self.save(&snapshot.clone().await, &history).await? {
                Some(base) => base,
                None => return Ok(Step::Overtaken),
            },
            (None, Some(base), Some(bytes)) => base.after_shipping(bytes),
            _ => {
                return Err(StoreFailure::Failed(
                    "the log was pruned before it was shipped".to_owned(),
                ));
            }
        };
        let put =
            Object::Head.put(archive, encode(&Head { latest: self.latest, base }).into()).await;
        match self.snapshot {
            Some(_) => Ok(Step::Saved(base, put.err())),
            None => put.map(|()| Step::Reached(last)),
        }
    }

    /// Returns the log upload's size, unless the log does not have its blocks.
    async fn ship_blocks(&self) -> Result<Option<u64>, StoreFailure> {
        let positions = Vec::from_iter(self.blocks.iter().map(|logged| logged.position));
        let Ok(Some(records)) = self.log.read_all(&positions).await else { return Ok(None) };
        let log_upload =
            Vec::from_iter(records.into_iter().zip(&self.blocks).map(|(record, logged)| Shipped {
                record: record.into(),
                certificate: logged.certificate.clone(),
            }));
        if log_upload.is_empty() {
            return Ok(None);
        }
        let (last, bytes) = (self.latest.header.height, Bytes::from(encode_large(&log_upload)));
        let first = last + 1 - log_upload.len() as u64;
        drop(log_upload);
        let object = Object::Blocks { first, last, mark: Some(self.mark(0, &bytes)) };
        let (store, name) = (self.archive.store(), object.name(&self.archive));
        if !self.naming.is_repeat || store.get_range(&name, 0..1).await?.is_none() {
            object.put(&self.archive, bytes.clone()).await?;
        } else {
            store.sync(&name).await?;
        }
        Ok(Some(bytes.len() as u64))
    }

    /// Writes a snapshot beside any others of its block, and reads it back, unless it is [overtaken](Step::Overtaken).
    async fn save(
        &self,
        snapshot: &Bytes,
        history: &History,
    ) -> Result<Option<Base>, StoreFailure> {
        let (archive, height) = (&self.archive, self.latest.header.height);
        let snapshot_bytes = snapshot.len() as u64;
        let base = |mark| Base { height, mark, snapshot_bytes, shipped_bytes: 0, shipments: 0 };
        let is_there =
            |mark| reads_back(&**archive.store(), base(mark).snapshot().name(archive), snapshot);
        let others = Object::list(archive).await?.into_iter().filter_map(|it| match it {
            Object::Snapshot { height: its, mark } if its == height => mark,
            _ => None,
        });
        let others = Vec::from_iter(others);
        let is_first = others.is_empty();
        let serial = others.last().map_or(0, |last| last.serial.saturating_add(1));
        let mut mark = self.mark(serial.max(self.naming.least_serial), snapshot);
        // An earlier turn's copy will do, or turns that fail later on would fill the store.
        let own = others.into_iter().rfind(|it| it.writer == mark.writer);
        match own.filter(|&own| Some(base(own).snapshot()) != self.naming.unsound) {
            Some(own) if is_there(own).await? == Some(true) => {
                archive.store().sync(&base(own).snapshot().name(archive)).await?;
                mark = own;
            }
            _ => {
                mark_format(archive, self.latest.header.format()).await?;
                // Whoever wrote another of this block has seen to that, and a store that spoils writes would undo it.
                if is_first {
                    history.upload_for_snapshot().await;
                }
                base(mark).snapshot().put(archive, snapshot.clone()).await?;
                let read_back = is_there(mark).await?;
                if read_back.is_none() && has_later_snapshot(archive, base(mark)).await? {
                    return Ok(None);
                }
                if read_back != Some(true) {
                    archive.store().delete(&base(mark).snapshot().name(archive)).await?;
                    let why = "a snapshot did not read back as it was written";
                    return Err(StoreFailure::Failed(why.to_owned()));
                }
            }
        }
        Ok(Some(base(mark)))
    }

    fn mark(&self, serial: u32, bytes: &[u8]) -> Mark {
        Mark { serial, writer: self.naming.writer, checksum: checksum(bytes) }
    }
}

impl Head {
    /// Whether its snapshot is among these objects, and so is every block from there on.
    fn is_reached_by(&self, objects: &BTreeSet<Object>) -> bool {
        let needed = objects.iter().filter(|&&object| self.speaks_of(object));
        let reached = needed.fold(self.base.height, |reached, object| match *object {
            Object::Blocks { first, last, .. } if first.saturating_sub(1) <= reached => {
                reached.max(last)
            }
            _ => reached,
        });
        objects.contains(&self.base.snapshot()) && reached >= self.latest.header.height
    }
}

impl Base {
    fn is_worn(self) -> bool {
        self.shipped_bytes / SHIPPED_PER_SNAPSHOT >= self.snapshot_bytes.max(MIN_SNAPSHOT_BYTES)
            || self.shipments >= MAX_LOG_UPLOADS
    }

    fn after_shipping(self, bytes: u64) -> Self {
        let shipped_bytes = self.shipped_bytes.saturating_add(bytes);
        Self { shipped_bytes, shipments: self.shipments + 1, ..self }
    }
}

async fn has_later_snapshot(archive: &Archive, base: Base) -> Result<bool, StoreFailure> {
    let is_later = |it: &Object| matches!(it, Object::Snapshot { .. }) && *it > base.snapshot();
    Ok(Object::list(archive).await?.iter().any(is_later))
}

/// Deletes what a rebuild would not read if it began at the last snapshot of a block before `newest`.
///
/// Of the snapshots of `newest`'s own block it deletes only lesser ones, so two turns never delete each other's.
async fn delete_older(archive: &Archive, newest: Base) -> Result<(), StoreFailure> {
    let objects = Object::list(archive).await?;
    let mut older = objects.range(..Object::Snapshot { height: newest.height, mark: None });
    let previous = older.next_back().and_then(|it| it.last_height());
    for object in objects {
        let is_needless = match object {
            Object::Snapshot { height, .. } if height == newest.height => {
                object < newest.snapshot()
            }
            Object::Snapshot { height, .. } => Some(height) < previous,
            Object::Blocks { last, .. } => Some(last) <= previous,
            Object::Head => false,
        };
        if is_needless {
            archive.store().delete(&object.name(archive)).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tallyport_archive::MemoryStore;

    use super::*;

    #[tokio::test]
    async fn reading_back_in_pieces_finds_any_difference() {
        let store = MemoryStore::default();
        for length in [9, 16 << 20, (16 << 20) + 1] {
            let bytes = vec![7; length];
            let (short, long) = (bytes[1..].to_vec(), [&bytes[..], &[7]].concat());
            for stored in [[&short[..], &[8]].concat(), short, long, bytes.clone()] {
                let is_same = stored == bytes;
                store.put("a", stored.into()).await.unwrap();
                assert_eq!(reads_back(&store, "a".into(), &bytes).await.unwrap(), Some(is_same));
            }
            assert_eq!(reads_back(&store, "b".into(), &bytes).await.unwrap(), None);
        }
    }
}
