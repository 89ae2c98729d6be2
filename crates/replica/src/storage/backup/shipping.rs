//! Keeping the backup up to date.
//!
//! Each replica takes a turn every [`ROUND`], and the seven spread their turns over it. In its turn a
//! replica reads the store's head, ships the final blocks after it from its log, and writes a new
//! head. So a store of one replica's is at most a round behind, and one that all seven share has one
//! copy. Two turns that overlap ship some blocks twice, which does no harm.
//!
//! A turn adds a snapshot if there is no head, if the log does not reach back to the head, or if
//! enough has been shipped since the last snapshot. Once it has read that snapshot back, it deletes
//! all that is older than the one before. No date comes into that.
//!
//! A turn also adds one if the backup has a gap. Now and then a replica lists the store to find out.
//!
//! Nothing waits for a turn, and a replica has one turn at a time, so a slow store costs the memory
//! of one snapshot and one stretch of log.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use rand::CryptoRng;
use tallyport_archive::{Archive, StoreFailure};
use tallyport_protocol::{Certified, Header, REPLICAS, decode, decode_first, encode, encode_large};
use tallyport_store::Log;

use super::{Base, Head, Object, Shipped};
use crate::{
    chain::{Chain, Logged},
    storage::recovery::save_snapshot,
};

/// The time from one of a replica's turns to its next.
const ROUND: Duration = Duration::from_secs(7);

/// A replica lists the backup in one of so many turns.
const TURNS_PER_LIST: u64 = 9;

/// A snapshot is due once this many times its size has been shipped, or this many shipments.
const SHIPPED_PER_SNAPSHOT: u64 = 8;
const MAX_SHIPMENTS: u32 = 1_000;

/// A small state counts as this large, so that it is not saved in every turn.
const MIN_SNAPSHOT_BYTES: u64 = 1 << 20;

pub(crate) struct Shipper {
    archive: Archive,
    /// When the next turn is due, unless one is under way.
    due: Option<Duration>,
    /// The height that the store was last known to reach.
    reached: u64,
    is_failing: bool,
    turns: u64,
    /// The height of a snapshot that read back wrong, or from which the backup has a gap. No new head may rest on it.
    unsound: Option<u64>,
}

/// A part of a turn that has ended.
pub(crate) enum Step {
    /// The store's head has been read, and the backup may have been found not to reach it.
    Looked {
        head: Option<Bytes>,
        has_gap: bool,
    },
    /// The snapshot of this height read back wrong.
    Spoiled(u64),
    /// The store now reaches this height.
    Reached(u64),
    Failed(StoreFailure),
}

type Work = BoxFuture<'static, Step>;

impl Shipper {
    pub fn new(archive: Archive, index: u8, now: Duration) -> Self {
        let due = now + ROUND * (u32::from(index) + 1) / REPLICAS as u32;
        Self { archive, due: Some(due), reached: 0, is_failing: false, turns: 0, unsound: None }
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The height of the last block that the store was known to have.
    pub fn reached(&self) -> u64 {
        self.reached
    }

    /// Begins a turn, if one is due.
    pub fn tick(&mut self, now: Duration) -> Option<Work> {
        self.due.take_if(|due| *due <= now)?;
        self.turns += 1;
        let look = look(self.archive.clone(), self.turns.is_multiple_of(TURNS_PER_LIST));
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
            Step::Looked { head, has_gap } => {
                let is_headless = head.is_none();
                let head = head.and_then(|bytes| Head::load(&bytes, &self.archive, rng));
                let is_blind = !is_headless && head.is_none();
                self.reached = head.as_ref().map_or(0, |head| head.latest.header.height);
                let base = head.as_ref().map(|head| head.base.height);
                self.unsound = base.filter(|_| has_gap || base == self.unsound);
                let is_sound = self.unsound.is_none();
                let has_work = chain.tip().height >= self.reached + u64::from(is_sound);
                if let Some(latest) = chain.certified().filter(|_| has_work) {
                    let turn = Turn::plan(self.archive.clone(), head, is_sound, latest, chain, log);
                    let turn = Turn { is_blind, ..turn };
                    return Some(turn.take().unwrap_or_else(Step::Failed).boxed());
                }
                self.is_failing = false;
            }
            Step::Reached(height) => {
                (self.reached, self.is_failing, self.unsound) = (height, false, None);
            }
            Step::Spoiled(height) => {
                self.unsound.get_or_insert(height);
                return self.step(Step::Failed(misread()), chain, log, now, rng);
            }
            Step::Failed(_) if self.is_failing => {}
            Step::Failed(failure) => {
                tracing::warn!(%failure, "the backup is falling behind");
                self.is_failing = true;
            }
        }
        self.due = Some(now + ROUND);
        None
    }
}

/// Reads the head, and then lists the backup if asked to. A list that fails holds no shipment up.
async fn look(archive: Archive, lists: bool) -> Result<Step, StoreFailure> {
    let head = Object::Head.get(&archive).await?;
    let has_gap = match head.as_ref().filter(|_| lists).and_then(|it| decode::<Head>(it).ok()) {
        Some(head) => Object::list(&archive).await.is_ok_and(|it| !head.is_reached_by(&it)),
        None => false,
    };
    Ok(Step::Looked { head, has_gap })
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
    snapshot: Option<Bytes>,
    /// Whether the store has a head that could not be read. That may rest on any snapshot.
    is_blind: bool,
}

impl Turn {
    fn plan(
        archive: Archive,
        head: Option<Head>,
        is_sound: bool,
        latest: Certified,
        chain: &Chain,
        log: &Log,
    ) -> Self {
        let after = head.as_ref().and_then(|head| chain.logged_after(head.latest.header.height));
        let blocks = Vec::from_iter(after.into_iter().flatten().cloned());
        let base = head.map(|head| head.base).filter(|_| is_sound);
        let is_due = blocks.is_empty() || base.is_none_or(Base::is_worn);
        let snapshot = is_due.then(|| save_snapshot(&latest, chain.ledger()));
        Self { archive, log: log.clone(), latest, blocks, base, snapshot, is_blind: false }
    }

    async fn take(self) -> Result<Step, StoreFailure> {
        let (archive, last) = (&self.archive, self.latest.header.height);
        let shipped_bytes = self.ship_blocks().await?;
        let base = match (&self.snapshot, self.base, shipped_bytes) {
            (Some(snapshot), ..) => match self.save(snapshot).await? {
                Some(base) => base,
                None => return Ok(Step::Spoiled(last)),
            },
            (None, Some(base), Some(bytes)) => base.after_shipping(bytes),
            _ => return Err(StoreFailure("the log was pruned before it was shipped".to_owned())),
        };
        Object::Head.put(archive, encode(&Head { latest: self.latest, base }).into()).await?;
        Ok(Step::Reached(last))
    }

    /// Returns the shipment's size, unless the log does not have its blocks.
    async fn ship_blocks(&self) -> Result<Option<u64>, StoreFailure> {
        let positions = Vec::from_iter(self.blocks.iter().map(|logged| logged.position));
        let Ok(Some(records)) = self.log.read_all(&positions).await else { return Ok(None) };
        let shipment =
            Vec::from_iter(records.into_iter().zip(&self.blocks).map(|(record, logged)| Shipped {
                record: record.into(),
                certificate: logged.certificate.clone(),
            }));
        if shipment.is_empty() {
            return Ok(None);
        }
        let (last, bytes) = (self.latest.header.height, Bytes::from(encode_large(&shipment)));
        let object = Object::Blocks { first: last + 1 - shipment.len() as u64, last };
        drop(shipment);
        object.put(&self.archive, bytes.clone()).await?;
        Ok(Some(bytes.len() as u64))
    }

    /// Returns nothing if the store has spoiled it, or seems to have.
    async fn save(&self, snapshot: &Bytes) -> Result<Option<Base>, StoreFailure> {
        let (height, snapshot_bytes) = (self.latest.header.height, snapshot.len() as u64);
        let object = Object::Snapshot { height };
        let was_there = self.is_blind && Object::list(&self.archive).await?.contains(&object);
        object.put(&self.archive, snapshot.clone()).await?;
        let read = self.archive.store().get(&object.name(&self.archive), snapshot_bytes);
        let read = read.await?.unwrap_or_default();
        if read != snapshot {
            // It may be another replica's by now, with another certificate, and a head may rest on it.
            if without_certificate(&read) == without_certificate(snapshot) {
                return Err(misread());
            }
            // Or only the read was wrong.
            let head = Object::Head.get(&self.archive).await?.and_then(|it| decode(&it).ok());
            if !was_there && head.is_none_or(|head: Head| head.base.height != height) {
                self.archive.store().delete(&object.name(&self.archive)).await?;
            }
            return Ok(None);
        }
        delete_older(&self.archive, height).await?;
        Ok(Some(Base { height, snapshot_bytes, shipped_bytes: 0, shipments: 0 }))
    }
}

impl Head {
    /// Whether its snapshot is among these objects, and so is every block from there on.
    fn is_reached_by(&self, objects: &BTreeSet<Object>) -> bool {
        let reached = objects.iter().fold(self.base.height, |reached, object| match *object {
            Object::Blocks { first, last } if first.saturating_sub(1) <= reached => {
                reached.max(last)
            }
            _ => reached,
        });
        objects.contains(&Object::Snapshot { height: self.base.height })
            && reached >= self.latest.header.height
    }
}

impl Base {
    fn is_worn(self) -> bool {
        self.shipped_bytes / SHIPPED_PER_SNAPSHOT >= self.snapshot_bytes.max(MIN_SNAPSHOT_BYTES)
            || self.shipments >= MAX_SHIPMENTS
    }

    fn after_shipping(self, bytes: u64) -> Self {
        let shipped_bytes = self.shipped_bytes.saturating_add(bytes);
        Self { shipped_bytes, shipments: self.shipments + 1, ..self }
    }
}

fn misread() -> StoreFailure {
    StoreFailure("a snapshot did not read back as it was written".to_owned())
}

/// A snapshot's header and state.
fn without_certificate(mut snapshot: &[u8]) -> Option<(Header, &[u8])> {
    Some((decode_first::<Certified>(&mut snapshot).ok()?.header, snapshot))
}

/// Deletes what a rebuild would not read if it began at the last snapshot before `newest`.
async fn delete_older(archive: &Archive, newest: u64) -> Result<(), StoreFailure> {
    let objects = Object::list(archive).await?;
    let previous = objects.range(..Object::Snapshot { height: newest }).next_back();
    let Some(&Object::Snapshot { height: base }) = previous else { return Ok(()) };
    for object in objects {
        let is_needless = match object {
            Object::Snapshot { height } => height < base,
            Object::Blocks { last, .. } => last <= base,
            Object::Head => false,
        };
        if is_needless {
            archive.store().delete(&object.name(archive)).await?;
        }
    }
    Ok(())
}
