//! Snapshots, which let the log be pruned.
//!
//! A restart replays what came after the latest snapshot, so one is saved as soon as that is [worth it](log_per_snapshot).
//! The log is pruned as it grows, down to its newest *stretch*. That is twice a snapshot's length, so that a
//! peer can download a snapshot and still find the blocks after it. So the same few files are written over and over, which disks take far better than new ones.

use std::time::Duration;

use bytes::Bytes;
use rand::{CryptoRng, Rng, RngExt};
use tallyport_protocol::{Certified, decode_first};
use tallyport_store::Position;

use super::{
    Storage,
    recovery::{AMNESIA, OWN_ROOM_BYTES, SNAPSHOT, load_snapshot, save_snapshot_aside},
};
use crate::{
    Error, Limits, chain::Chain, host::Host, records::Record, storage::format_1::disk::HANDOVER,
};

/// The log is pruned this many times in a stretch.
const PRUNINGS: u64 = 8;

/// The pause between two tries of a snapshot that could not be read.
const REREAD_PAUSE: Duration = Duration::from_secs(5);

/// How much log a snapshot of this size is worth. A restart replays about 16 MiB a second, so the log is kept to three
/// seconds' worth. But no state is written more than eight times as fast as its log.
fn log_per_snapshot(size_bytes: u64) -> u64 {
    size_bytes.min(48 << 20).max(size_bytes / 8)
}

pub(super) struct Checkpoints {
    /// Where the log goes on from the latest snapshot.
    latest: Position,
    /// Whether the log repeats there all that it still needs from before. A replay cannot tell.
    is_self_contained: bool,
    /// Where the log that is kept begins.
    oldest: Position,
    stretch_bytes: u64,
    /// How much log makes the next one due.
    interval_bytes: u64,
    /// Whether one is due regardless.
    owed: bool,
    saving: bool,
    /// The height of a peer's snapshot that the state rests on, until one as high has been saved.
    borrowed: Option<u64>,
}

impl Checkpoints {
    pub fn new(latest: Option<Position>, limits: &Limits, rng: &mut impl Rng) -> Self {
        // Replicas that start together must not all save together.
        let stretch_bytes = limits.snapshot_interval_bytes;
        let interval_bytes = rng.random_range(stretch_bytes / 8..=stretch_bytes);
        Self {
            latest: latest.unwrap_or_default(),
            is_self_contained: false,
            oldest: Position::default(),
            stretch_bytes,
            interval_bytes,
            owed: latest.is_none(),
            saving: false,
            borrowed: None,
        }
    }
}

/// A snapshot that has reached the disk.
pub(crate) struct Saved {
    start: Position,
    height: u64,
    cured: bool,
    stretch_bytes: u64,
    interval_bytes: u64,
}

impl Storage {
    /// Notes that the state has jumped to a peer's snapshot, where a replay of the log would not get.
    pub fn jumped(&mut self, chain: &Chain) {
        self.history.follow(chain.ledger().catalog());
        (self.checkpoints.owed, self.checkpoints.borrowed) = (true, Some(chain.tip().height));
    }

    /// Tries the snapshot until it can be read, or has been replaced. No peer may have the state either.
    pub fn reread_snapshot(&self, host: &Host) -> impl Future<Output = Bytes> + use<> {
        let (disk, clock) = (self.disk.clone(), host.clock.clone());
        async move {
            loop {
                clock.sleep_until(clock.elapsed() + REREAD_PAUSE).await;
                if let Ok(bytes) = disk.read(SNAPSHOT).await {
                    return bytes.unwrap_or_default();
                }
            }
        }
    }

    /// Jumps to that snapshot, if it is ahead. Its history was synced before it was saved.
    pub fn snapshot_reread(
        &mut self,
        host: &Host,
        chain: &mut Chain,
        bytes: &[u8],
        rng: &mut impl CryptoRng,
    ) {
        let is_ahead = |it: Certified| it.header.height > chain.tip().height;
        if decode_first(&mut &*bytes).is_ok_and(is_ahead)
            && let Some((state, certificate)) =
                load_snapshot(host.network.latest(), host.me.shard, bytes, OWN_ROOM_BYTES, rng)
        {
            tracing::info!(height = state.header().height, "the snapshot can be read again");
            chain.install(state, certificate);
            self.jumped(chain);
        }
    }

    /// Whether a restart would get back to the present state. Until it would, a vote for a block
    /// promises more than the disk can keep.
    pub fn covers_the_state(&self) -> bool {
        self.checkpoints.borrowed.is_none()
    }

    /// Whether a peer that lacks the log from here on would catch up sooner by a snapshot. A byte of log takes
    /// about twice as long to execute as a byte of a snapshot takes to fetch and check, and a little log is no trouble.
    pub fn is_snapshot_quicker(&self, from: Position, limits: &Limits) -> bool {
        let half_a_snapshot = self.checkpoints.stretch_bytes / 4;
        self.log.end().bytes_since(from)
            > half_a_snapshot.max(limits.snapshot_interval_bytes.saturating_mul(4))
    }

    /// Prunes the log, and returns the write of a snapshot if one is due. One that would end amnesia, or replace a handover, is due at once.
    pub fn checkpoint_if_due(
        &mut self,
        chain: &mut Chain,
        Host { limits, aside, .. }: &Host,
        is_past_lost_votes: bool,
    ) -> Option<impl Future<Output = Result<Saved, Error>> + use<>> {
        self.prune_log(chain);
        let Checkpoints { latest, interval_bytes, owed, saving, .. } = self.checkpoints;
        let start = self.log.end();
        let cured = self.amnesia && is_past_lost_votes;
        let has_handover = self.aftercare.has_handover();
        let is_due = owed || cured || has_handover || start.bytes_since(latest) >= interval_bytes;
        if saving || self.is_marking || !is_due {
            return None;
        }
        let certified = chain.certified()?;
        Record::Owner(self.identity).append_to(&self.log);
        self.journal.relog();
        chain.relog(&self.log);
        // Should the snapshot be lost, this says up to where the log may lack votes.
        let (header, certificate) = (&certified.header, certified.certificate.clone());
        Record::Final { view: header.view, block: header.digest(), certificate }
            .append_to(&self.log);
        let (height, least_bytes) = (certified.header.height, limits.snapshot_interval_bytes);
        let snapshot = save_snapshot_aside(aside, certified, chain.ledger());
        let relogged_bytes = self.log.end().bytes_since(start);
        (self.checkpoints.owed, self.checkpoints.saving) = (false, true);

        let (logged, recorded, disk) = (self.log.sync(), self.history.sync(), self.disk.clone());
        Some(async move {
            let snapshot = snapshot.await;
            let size_bytes = snapshot.len() as u64;
            logged.await;
            recorded.await;
            disk.replace(SNAPSHOT, snapshot).await?;
            if has_handover {
                disk.remove(HANDOVER).await?;
            }
            if cured {
                disk.remove(AMNESIA).await?;
            }
            Ok(Saved {
                start,
                height,
                cured,
                stretch_bytes: least_bytes.max(2 * size_bytes),
                // What was logged again must not make the next one due.
                interval_bytes: relogged_bytes + least_bytes.max(log_per_snapshot(size_bytes)),
            })
        })
    }

    pub fn checkpoint_saved(&mut self, saved: Saved) {
        let Saved { start, height, cured, stretch_bytes, interval_bytes } = saved;
        self.checkpoints = Checkpoints { stretch_bytes, interval_bytes, ..self.checkpoints };
        (self.checkpoints.latest, self.checkpoints.is_self_contained) = (start, true);
        self.checkpoints.saving = false;
        self.checkpoints.borrowed.take_if(|borrowed| *borrowed <= height);
        self.amnesia &= !cured;
        self.aftercare.forget_handover();
    }

    fn prune_log(&mut self, chain: &mut Chain) {
        let Checkpoints { latest, is_self_contained, oldest, stretch_bytes, .. } = self.checkpoints;
        // A backup that misses blocks goes on from a snapshot, which has none of their history.
        let unshipped = chain.logged_after(self.shipper.reached()).and_then(|mut it| it.next());
        if unshipped.is_some_and(|it| it.position < self.log.end().back(stretch_bytes / 2)) {
            self.shipper.hurry();
        }
        let before = latest.min(self.log.end().back(stretch_bytes));
        if is_self_contained && before.bytes_since(oldest) > stretch_bytes / PRUNINGS {
            chain.forget_logged(before);
            self.marker.outlast(before);
            self.log.prune(before);
            self.checkpoints.oldest = before;
        }
    }
}
