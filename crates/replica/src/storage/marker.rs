//! The marker, by which a process knows that it has lost no vote.
//!
//! A disk cannot show that it has not been rolled back, but the machine's memory can. The marker is kept there, and
//! names the contents of the log. A process that finds those contents in its own log has every vote that has left
//! this machine, and goes on as if it had only been paused. Any other [rejoins](crate::sync).
//!
//! - **Only a vote makes it name another log**, or a replica with an old disk could earn it by starting twice.
//! - **It is renewed between a vote's sync and its leaving**, and before the engine starts and repeats the votes in
//!   its journal. So a log that goes on beyond the marker has only votes there that never left, and a torn tail is harmless.
//! - **It names the tip at which voting began.** The replica may have cast votes up to there that no log has.
//! - **It expires**, since it knows nothing of what the key has done on another machine.
//! - **It speaks at any age against a log that lacks what it names.** That log has lost votes, which gives amnesia.
//!   So it [follows](Marker::outlast) its own log when that is pruned. It says nothing of a log that was pruned past it
//!   on another machine, and has a final block after its [last view](last_view).
//!
//! It also carries the [times at which views ended](ViewNotes), without which the next process would refuse every lease.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tallyport_net::Clock;
use tallyport_protocol::{decode, decode_first, encode, with_encoding};
use tallyport_store::{Disk, Fingerprint, Log, Position, StoreError};

use super::recovery::AMNESIA;
use crate::{MarkerStore, chain::Chain, pacemaker::ViewNotes};

/// A replica that has been away for longer gains little by a quick start.
pub(crate) const LIFETIME: Duration = Duration::from_secs(30);

/// The file that names the log for which this disk has been given amnesia.
const ROLLED_BACK: &str = "rolled-back";

/// Set in the floor of a replica that does not vote, so that no log reaches it. The other bits are its [`last_view`].
const WITHDRAWN: u64 = 1 << 63;

/// What a marker says.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Mark {
    /// The machine's [uptime](MarkerStore::uptime) when it was written.
    uptime_us: u64,
    /// Its writer's clock, just after that.
    elapsed_us: u64,
    /// The view above which its writer began to vote.
    floor: u64,
    pub log: Fingerprint,
    /// By that clock, or once it has been read by the reader's.
    pub notes: ViewNotes,
}

impl Mark {
    /// What the last process to vote has left, unless that has expired.
    ///
    /// Here and in the writer, the two clocks are read in the order in which a pause makes the notes older.
    pub fn read(store: &dyn MarkerStore, clock: &dyn Clock) -> Option<Self> {
        let (mark, now): (Self, _) = (decode(&store.read()?).ok()?, clock.elapsed());
        let age = store.uptime().checked_sub(Duration::from_micros(mark.uptime_us))?;
        let notes = mark.notes.retimed(Duration::from_micros(mark.elapsed_us) + age, now);
        (age <= LIFETIME).then_some(Self { notes, ..mark })
    }

    /// Whether a replay of the log has led to all that its writer knew to be final. Without the snapshot it does not.
    pub fn is_reached_by(&self, chain: &Chain) -> bool {
        !chain.is_behind() && self.floor <= chain.tip().view
    }
}

/// The uptime at which a marker was written, in microseconds.
pub(crate) fn written_at(mut marker: &[u8]) -> Option<u64> {
    decode_first(&mut marker).ok()
}

/// What the last log to vote on this machine held, for a replay to look for.
pub(crate) fn sought(store: Option<&dyn MarkerStore>) -> Option<Fingerprint> {
    named(store.and_then(|it| it.read().or_else(|| it.read_for_any_disk())))
}

/// No vote to finalize a block of a later view has left this machine.
pub(crate) fn last_view(store: Option<&dyn MarkerStore>) -> Option<u64> {
    let mark: Mark = decode(&store?.read_for_any_disk()?).ok()?;
    Some((mark.floor & !WITHDRAWN).max(mark.notes.latest()))
}

fn named(marker: Option<Vec<u8>>) -> Option<Fingerprint> {
    Some(decode::<Mark>(&marker?).ok()?.log).filter(|it| !it.is_empty())
}

/// What renews the marker.
#[derive(Clone)]
pub(crate) struct Marker {
    store: Option<Arc<dyn MarkerStore>>,
    clock: Arc<dyn Clock>,
    log: Log,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// What the marker names of this log. `None` if it names another.
    named: Option<Fingerprint>,
    floor: u64,
    notes: ViewNotes,
    written_at: Duration,
}

impl Marker {
    /// `named` is what was [`sought`], if the log has that.
    pub fn new(
        store: Option<Arc<dyn MarkerStore>>,
        clock: Arc<dyn Clock>,
        log: Log,
        named: Option<Fingerprint>,
    ) -> Self {
        let floor = WITHDRAWN | last_view(store.as_deref()).unwrap_or(u64::MAX);
        Self {
            store,
            clock,
            log,
            state: Arc::new(Mutex::new(State { named, floor, ..State::default() })),
        }
    }

    /// Marks amnesia if another log has last voted on this machine, and returns whether it has.
    /// A disk gets that only once for each marker, so that its operator can still lift it.
    pub async fn mark_if_rolled_back(&self, disk: &dyn Disk) -> Result<bool, StoreError> {
        let other = named(self.store.as_ref().and_then(|it| it.read_for_any_disk()));
        let Some(other) = other.filter(|_| self.state.lock().named.is_none()) else {
            return Ok(false);
        };
        let other = Bytes::from(encode(&other));
        if disk.read(ROLLED_BACK).await?.as_ref() == Some(&other) {
            return Ok(false);
        }
        tracing::warn!(
            "this machine has cast votes that the log lacks; not voting until the shard has moved on"
        );
        disk.replace(AMNESIA, Bytes::new()).await?;
        disk.replace(ROLLED_BACK, other).await.map(|()| true)
    }

    /// Takes the notes that go into it from now on.
    pub fn carry(&self, notes: ViewNotes) {
        self.state.lock().notes = notes;
    }

    /// Notes that this replica may vote above this view, and writes the marker.
    pub fn begin(&self, floor: u64) {
        self.state.lock().floor = floor;
        self.renew();
    }

    /// Has the marker name a floor that no log reaches until [`Self::begin`], so that no restart can end a wait.
    pub fn withdraw(&self) {
        self.state.lock().floor |= WITHDRAWN;
        self.write();
    }

    /// Has the marker name all of the log that is durable. It is for a replica that votes.
    pub fn renew(&self) {
        self.state.lock().named = Some(self.log.fingerprint());
        self.write();
    }

    /// Renews it, unless it has been written since this time.
    pub fn renew_if_older(&self, than: Duration) {
        if self.state.lock().written_at <= than {
            self.renew();
        }
    }

    /// Keeps what the marker names of this log from being pruned away.
    pub fn outlast(&self, pruned: Position) {
        if self.state.lock().named.as_ref().is_some_and(|it| it.ends_before(pruned)) {
            self.renew();
        }
    }

    fn write(&self) {
        let State { named, floor, notes, written_at } = &mut *self.state.lock();
        let Some((store, log)) = self.store.as_ref().zip(named.as_ref()) else { return };
        let uptime_us = store.uptime().as_micros() as u64;
        *written_at = self.clock.elapsed();
        // The fields of a `Mark`, without copying them.
        let mark = (uptime_us, written_at.as_micros() as u64, *floor, log, &*notes);
        let written = with_encoding(&mark, |bytes| store.write(bytes));
        written.expect("no vote may leave while an older marker stands");
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_net::TokioClock;
    use tallyport_protocol::{Amount, Manifest, Network, Opening, Rules, ShardId};
    use tallyport_store::{LogConfig, MemoryDisk};
    use tokio::time::advance;

    use super::*;
    use crate::{MemoryMarker, pacemaker::Pacemaker};

    /// A view ends every 100 ms. Each process has a clock of its own, which starts at zero.
    #[tokio::test(start_paused = true)]
    async fn a_process_takes_its_predecessors_notes_to_be_as_old_as_they_are() {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, _) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 20_000, rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let new_pacemaker =
            || Pacemaker::new(network.clone(), ShardId(0).replica(0), &Default::default());
        let (log, _) = Log::create(MemoryDisk::new(), LogConfig::default()).await.unwrap();
        let (store, first_clock) =
            (MemoryMarker::new(TokioClock::default()), TokioClock::default());
        let write = |pacemaker: &Pacemaker, clock: TokioClock| {
            let marker = Marker::new(Some(store.clone()), Arc::new(clock), log.clone(), None);
            marker.carry(pacemaker.view_notes(clock.elapsed()));
            marker.begin(0);
        };
        let mut first = new_pacemaker();
        first.takes_part(1);
        for view in 1..=50 {
            advance(Duration::from_millis(100)).await;
            first.view_ended(view, first_clock.elapsed());
        }
        write(&first, first_clock);

        for _ in 0..6 {
            advance(Duration::from_millis(250)).await;
            let (mut next, clock) = (new_pacemaker(), TokioClock::default());
            advance(Duration::from_millis(70)).await;
            next.inherit(Mark::read(&*store, &clock).unwrap().notes);
            let stale_view = first.stale_view(51, 0, first_clock.elapsed());
            assert_eq!(next.stale_view(51, 0, clock.elapsed()), stale_view);
            write(&next, clock);
        }
        assert_eq!(first.stale_view(51, 0, first_clock.elapsed()), 50);
    }
}
