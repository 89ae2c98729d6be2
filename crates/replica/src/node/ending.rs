//! What a replica does with a full disk before it ends, so that its next start gets further.
//!
//! Others may free the disk meanwhile. The replica then ends at once, with [`Error::HasRoomAgain`], for
//! which its process starts again. That takes a gain on a disk that showed little room, since one can refuse
//! writes and show plenty, as under a quota.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tallyport_archive::Archive;
use tallyport_net::Clock;
use tallyport_protocol::ReplicaId;
use tallyport_store::{Disk, SECTOR_BYTES, StoreError};
use tokio::runtime::Handle;

use crate::{Error, Limits, Parts, host::chores::Chores, storage::recovery::open_history};

/// How often the wait is logged.
const WARNING_PAUSE: Duration = Duration::from_secs(10);

/// How often the disk is measured during the wait.
const MEASURE_PAUSE: Duration = Duration::from_millis(100);

/// A disk has room again once others have freed this much of it.
const FREED_BYTES: u64 = 1 << 20;

/// A disk that shows this much room has refused the write for another reason, which no gain takes away.
const PLENTY_BYTES: u64 = 256 << 20;

/// The parts that outlast the loop.
pub(super) struct Ending {
    me: ReplicaId,
    limits: Limits,
    disk: Arc<dyn Disk>,
    archive: Archive,
    clock: Arc<dyn Clock>,
    background: Option<Handle>,
    rng: ChaCha20Rng,
    is_making_room: Arc<AtomicBool>,
}

impl Ending {
    pub fn new<L>(parts: &Parts<L>) -> Self {
        let mut rng = ChaCha20Rng::from_seed(parts.seed);
        // The loop has the first stream.
        rng.set_stream(1);
        Self {
            me: parts.id,
            limits: parts.limits,
            disk: parts.disk.clone(),
            archive: Archive::new(parts.store.clone(), parts.network.clone(), parts.id.shard),
            clock: parts.clock.clone(),
            background: parts.background.clone(),
            rng,
            is_making_room: parts.probes.is_making_room(),
        }
    }

    /// [Makes room](tallyport_archive::history::History::make_room), if the loop ended for want of that.
    /// Returns why the replica ends.
    pub async fn after(self, error: Error) -> Error {
        let Self { me, limits, disk, archive, clock, background, mut rng, is_making_room } = self;
        let Error::Store(full @ StoreError::Full { .. }) = error else { return error };
        let before = Room::of(&*disk).await.filter(|it| it.free_bytes < PLENTY_BYTES);
        is_making_room.store(true, Relaxed);
        let (mut chores, own_disk, own_clock) =
            (Chores::new(background), disk.clone(), clock.clone());
        chores.start_in_background(async move {
            let opened = open_history(&archive, me, &limits, &own_disk, &own_clock, &mut rng).await;
            Ok(opened?.0.make_room().await?)
        });
        let mut next_warning = Duration::ZERO;
        loop {
            if next_warning <= clock.elapsed() {
                next_warning = clock.elapsed() + WARNING_PAUSE;
                tracing::warn!("{full}; moving history to the store before stopping");
            }
            let ended = tokio::select! {
                biased;
                ended = chores.next() => ended,
                () = clock.sleep_until(clock.elapsed() + MEASURE_PAUSE) => None,
            };
            if let Some(Err(error)) = &ended {
                tracing::warn!(%error, "could not make room");
            }
            if let Some(before) = &before
                && Room::of(&*disk).await.is_some_and(|now| now.has_gained_since(before))
            {
                tracing::info!("the disk has room again");
                return Error::HasRoomAgain(full);
            }
            if ended.is_some() {
                return full.into();
            }
        }
    }
}

/// The part of a disk that others leave to the replica.
struct Room {
    free_bytes: u64,
    own_bytes: u64,
}

impl Room {
    /// `None` if the disk cannot tell.
    async fn of(disk: &dyn Disk) -> Option<Self> {
        // In this order, a file that goes in between is not counted twice.
        let (free_bytes, files) = (disk.free_bytes().await.ok()??, disk.list().await.ok()?);
        let own = files.iter().map(|(_, bytes)| bytes.next_multiple_of(SECTOR_BYTES as u64));
        Some(Self { free_bytes, own_bytes: own.sum() })
    }

    /// Dropping a file of its own is no gain.
    fn has_gained_since(&self, before: &Self) -> bool {
        let whole_bytes = |room: &Self| room.free_bytes.saturating_add(room.own_bytes);
        whole_bytes(self) >= whole_bytes(before) + FREED_BYTES
    }
}
