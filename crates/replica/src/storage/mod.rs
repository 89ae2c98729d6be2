//! What a replica keeps in order to start again.
//!
//! [`Storage`] returns each write as a future, for the loop to run, and is told when that has ended.
//!
//! | File | Is about |
//! |---|---|
//! | `recovery` | The write-ahead log and the other files, and how a replica starts from them |
//! | `journal` | The engine's part of the log |
//! | `checkpoint` | Snapshots, which let the log be pruned |
//! | `marker` | What the machine's memory keeps, to show that the log has lost no vote |
//! | `accusations` | The proofs of equivocation |
//! | `jumps` | The proofs of where the date has jumped |
//! | `room` | The least that a new disk must hold |
//! | `superseded` | The copy of a branch that was given up |
//! | `backup` | The copy of the state in the archive |
//! | `format_1` | What format 1 has left on a disk |

pub(crate) mod accusations;
pub mod backup;
mod checkpoint;
pub(crate) mod format_1;
#[cfg(test)]
mod formats;
mod journal;
mod jumps;
pub(crate) mod marker;
pub(crate) mod recovery;
mod room;
mod superseded;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use rand::{CryptoRng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tallyport_archive::{
    Archive, Store,
    history::{Health, History, Wants},
};
use tallyport_store::{Disk, Log, Writer};

pub use self::jumps::stored as stored_jumps;
use self::{
    backup::{Found, Look, Shipper, Step},
    checkpoint::Checkpoints,
    format_1::Aftercare,
    jumps::{JUMPS, JumpCopies},
    marker::{Mark, Marker},
    recovery::{AMNESIA, Recovered},
};
pub(crate) use self::{checkpoint::Saved, journal::Journal};
use crate::{
    Error, MarkerStore, OpeningFile,
    chain::{Chain, Finalized},
    host::Host,
    records::{Identity, Record},
};

pub(crate) struct Storage {
    identity: Identity,
    disk: Arc<dyn Disk>,
    log: Log,
    journal: Journal,
    marker: Marker,
    history: History,
    checkpoints: Checkpoints,
    shipper: Shipper,
    jump_copies: JumpCopies,
    aftercare: Aftercare,
    /// Whether this replica knows that it may have forgotten votes.
    amnesia: bool,
    /// Whether the mark of amnesia is on its way to the disk.
    is_marking: bool,
    /// The latest format whose mark is on the disk. `None` while another's is on its way.
    format: Option<u32>,
}

/// What a replica starts from.
pub(crate) struct Opened {
    pub storage: Storage,
    pub chain: Chain,
    /// What writes the log, for as long as it is run.
    pub writer: Writer,
    /// The history's questions for peers.
    pub wants: Wants,
    /// Whether the disk failed to read the snapshot, which is then [tried again](Storage::reread_snapshot).
    pub is_snapshot_unread: bool,
    /// The last process's marker, if that shows that no vote has been lost.
    pub mark: Option<Mark>,
}

impl Storage {
    /// Recovers from the disk.
    pub async fn open(
        Host { network, me, limits, clock, aside, .. }: &Host,
        disk: Arc<dyn Disk>,
        marker: Option<Arc<dyn MarkerStore>>,
        store: Arc<dyn Store>,
        opening: Option<OpeningFile>,
        rng: &mut impl CryptoRng,
    ) -> Result<Opened, Error> {
        let began = clock.elapsed();
        let mark = marker.as_deref().and_then(|marker| Mark::read(marker, &**clock));
        let identity = Identity::of(network, *me);
        recovery::check_format(&disk).await?;
        recovery::check_in_force(network.format())?;
        let is_named = identity.check(&disk, &**clock).await?;
        if !is_named {
            room::check(&*disk, network.rules(), limits).await?;
        }
        let archive = Archive::new(store, network.clone(), me.shard);
        let (history, wants) =
            recovery::open_history(&archive, *me, limits, &disk, clock, rng).await?;
        let sought = marker::sought(marker.as_deref());
        let replayed = recovery::replay(
            network.latest(),
            *me,
            opening,
            limits,
            (&disk, sought.clone()),
            &history,
            rng,
        )
        .await?;
        let is_outgrown =
            marker::last_view(marker.as_deref()).is_some_and(|view| replayed.has_outgrown(view));
        let found = sought.filter(|_| replayed.has_found());
        let mark = mark.filter(|_| replayed.has_found());
        if !is_named {
            identity.claim(&disk, &history).await?;
        }
        let format = network.format();
        recovery::mark_format(&disk, format).await?;
        let Recovered {
            mut chain,
            log,
            writer,
            entries,
            checkpoint,
            amnesia,
            is_snapshot_unread,
            aftercare,
        } = recovery::recover(replayed, limits, &disk, &history).await?;
        let is_intact = checkpoint.is_some();
        let marker = Marker::new(marker, clock.clone(), log.clone(), found.filter(|_| is_intact));
        let amnesia = (!is_outgrown && marker.mark_if_rolled_back(&*disk).await?) || amnesia;
        let mark = mark.filter(|mark| !amnesia && mark.is_reached_by(&chain));
        let journal = Journal::new(log.clone(), marker.clone(), entries);
        Record::Owner(identity).append_to(&log);
        let replayed_bytes = checkpoint.map(|start| log.end().bytes_since(start));
        let took_ms = (clock.elapsed() - began).as_millis() as u64;
        tracing::info!(height = chain.tip().height, amnesia, replayed_bytes, took_ms, "recovered");

        history.follow(chain.ledger().catalog());
        let checkpoints = Checkpoints::new(checkpoint, limits, rng);
        let saved = jumps::read(history.read_replaceable(JUMPS).await?);
        chain.jumps_mut().recall(network, me.shard, saved, rng);
        let jump_copies = JumpCopies::new(disk.clone(), archive.clone());
        let shipper =
            Shipper::new(archive, history.clone(), aside.clone(), me.index, clock.elapsed());
        let storage = Self {
            identity,
            disk,
            log,
            journal,
            marker,
            history,
            checkpoints,
            shipper,
            jump_copies,
            aftercare,
            amnesia,
            is_marking: false,
            format: Some(format),
        };
        Ok(Opened { storage, chain, writer, wants, is_snapshot_unread, mark })
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    /// The part of the log that is the engine's.
    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    pub fn marker(&self) -> &Marker {
        &self.marker
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    pub fn jump_copies(&mut self) -> &mut JumpCopies {
        &mut self.jump_copies
    }

    pub fn aftercare(&self) -> &Aftercare {
        &self.aftercare
    }

    /// How the history is doing. After a jump no replay would reach the newest blocks, so something
    /// is missing until a snapshot has been saved.
    pub fn health(&self) -> Health {
        let (health, is_short) = (self.history.health(), !self.covers_the_state());
        Health { missing_segments: health.missing_segments.max(is_short.into()), ..health }
    }

    /// Whether nothing is missing but segments that its peers have lost too.
    pub fn has_all_that_is_left(&self) -> bool {
        self.covers_the_state() && self.history.has_all_that_is_left()
    }

    /// Keeps a final block's decisions and entries.
    pub fn record(&self, finalized: Finalized) {
        recovery::record(&self.history, finalized.into_proved());
    }

    /// Whether this replica knows that it may have forgotten votes.
    pub fn has_amnesia(&self) -> bool {
        self.amnesia
    }

    /// Notes that the log has lost a vote in this view. Returns the write that makes a restart know
    /// of it too, unless one would already.
    pub fn mark_amnesia(
        &mut self,
        view: u64,
    ) -> Option<impl Future<Output = Result<(), Error>> + use<>> {
        if self.amnesia {
            return None;
        }
        tracing::warn!(view, "the log was rolled back; not voting until the shard has moved on");
        (self.amnesia, self.is_marking) = (true, true);
        let disk = self.disk.clone();
        Some(async move { Ok(disk.replace(AMNESIA, Bytes::new()).await?) })
    }

    pub fn amnesia_marked(&mut self) {
        self.is_marking = false;
    }

    /// Returns the write that keeps earlier programs off this disk, if a new format is in force. It fails if this program is one of them.
    pub fn mark_format(
        &mut self,
        in_force: u32,
    ) -> Option<impl Future<Output = Result<u32, Error>> + use<>> {
        self.format.take_if(|marked| *marked < in_force)?;
        let disk = self.disk.clone();
        Some(async move { recovery::mark_format(&disk, in_force).await.map(|()| in_force) })
    }

    pub fn format_marked(&mut self, format: u32) {
        self.format = Some(format);
    }

    /// Whether a mark is on its way to the disk. Until it is there no block may be logged as final and no snapshot
    /// saved. Either would hide lost votes from a restart, or show a later format to an earlier program.
    pub fn is_marking(&self) -> bool {
        self.is_marking || self.is_marking_format()
    }

    /// Whether that is a format's mark.
    pub fn is_marking_format(&self) -> bool {
        self.format.is_none()
    }

    /// Starts to put the log on disk, for a replica that has no votes to do so.
    pub fn flush_log(&self) {
        drop(self.log.sync());
    }

    /// See [`Shipper::reached`].
    pub fn backup_height(&self) -> u64 {
        self.shipper.reached()
    }

    /// Returns the work of finding a final block beyond the tip in this replica's store.
    pub fn look(
        &self,
        look: Look,
        chain: &Chain,
        rng: &mut ChaCha20Rng,
    ) -> impl Future<Output = Found> + use<> {
        let (height, open_segment) = (chain.tip().height, chain.ledger().catalog().open_segment());
        look.take(
            self.shipper.archive().clone(),
            height,
            open_segment,
            ChaCha20Rng::from_seed(rng.random()),
        )
    }

    /// Begins a backup, if one is due.
    pub fn back_up_if_due(
        &mut self,
        chain: &Chain,
        now: Duration,
    ) -> Option<BoxFuture<'static, Step>> {
        self.shipper.note_term(chain.tip().view).or_else(|| self.shipper.tick(now))
    }

    /// Whether a turn of the backup is under way.
    pub fn is_backing_up(&self) -> bool {
        self.shipper.is_in_turn()
    }

    /// Goes on with the backup, or ends it.
    pub fn back_up_further(
        &mut self,
        step: Step,
        chain: &Chain,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) -> Option<BoxFuture<'static, Step>> {
        step.failures().iter().for_each(|failure| self.history.failed(failure));
        self.shipper.step(step, chain, &self.log, now, rng)
    }
}
