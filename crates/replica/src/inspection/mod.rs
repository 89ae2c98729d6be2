//! What a replica says about itself: its status to any client, and its [`Vitals`] to its own process.
//!
//! Unasked, it costs one addition to the [`Work`] for each block.

mod stopwatches;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::channel::{mpsc, oneshot};
use tallyport_archive::history::Health;
use tallyport_net::{CoreTimes, Setback};
use tallyport_protocol::{Frame, Header, ReplicaId, ShardId, Work};
use tallyport_store::Syncs;

use self::stopwatches::Stopwatches;
use crate::{
    admission::{Account, Usage},
    chain::Finalized,
};

/// Questions about a replica's health, each with the way to answer it. The default has none.
#[derive(Default)]
pub struct Probes {
    questions: Option<mpsc::Receiver<oneshot::Sender<Vitals>>>,
    is_making_room: Arc<AtomicBool>,
    is_told_to_stop: Arc<AtomicBool>,
}

impl Probes {
    /// Some, and the end at which to ask them. Each sender may have one question waiting.
    pub(crate) fn open() -> (mpsc::Sender<oneshot::Sender<Vitals>>, Self) {
        let (asker, questions) = mpsc::channel(0);
        (asker, Self { questions: Some(questions), ..Self::default() })
    }

    /// Whether they go unanswered because a full disk has ended the loop.
    pub(crate) fn is_making_room(&self) -> Arc<AtomicBool> {
        self.is_making_room.clone()
    }

    /// What has the replica stop at its next tick, after a last backup.
    pub fn stopper(&self) -> impl Fn() + Send + Sync + use<> {
        let flag = self.is_told_to_stop.clone();
        move || flag.store(true, Relaxed)
    }
}

/// What an operator looks at before replacing the next disk.
#[derive(Clone, Copy, Debug)]
pub struct Gauges {
    /// Whether the replica votes.
    pub voting: bool,
    /// Whether `/readyz` says so.
    pub is_ready: bool,
    /// The view of its latest final block.
    pub final_view: u64,
    /// See [`Health::missing_segments`].
    pub missing_segments: u64,
    /// See [`Health::failures`].
    pub failures: u64,
    /// Whether it has the proof of a fork.
    pub has_proof_of_fork: bool,
}

/// Reads a replica's [`Gauges`] where there is no monitor, as in a simulator.
#[derive(Clone)]
pub struct Prober(mpsc::Sender<oneshot::Sender<Vitals>>);

impl Prober {
    /// One, and the probes to give to its replica.
    pub fn open() -> (Self, Probes) {
        let (asker, probes) = Probes::open();
        (Self(asker), probes)
    }

    /// The gauges at the replica's next tick, or `None` if it ends first.
    pub async fn read(mut self) -> Option<Gauges> {
        let (reply, answer) = oneshot::channel();
        self.0.try_send(reply).ok()?;
        let vitals = answer.await.ok()?;
        let is_ready = vitals.check_ready().is_ok();
        let Vitals { has_proof_of_fork, voting, tip, archive, .. } = vitals;
        let Health { missing_segments, failures, .. } = archive;
        Some(Gauges {
            voting,
            is_ready,
            final_view: tip.view,
            missing_segments,
            failures,
            has_proof_of_fork,
        })
    }
}

/// How a replica is doing.
#[derive(Debug)]
pub(crate) struct Vitals {
    pub tip: Header,
    /// What its own clock shows.
    pub clock_ms: u64,
    /// The [age of its shard's pulse](crate::service::Service::pulse_age).
    pub pulse_age: Option<Duration>,
    /// The view of the latest block that it knows to be final, whether or not it has that.
    pub final_view: u64,
    /// Whether its tip says that it has missed its turn to lead.
    pub is_absent: bool,
    pub view: u64,
    pub voting: bool,
    pub amnesia: bool,
    pub is_forked: bool,
    /// Whether it has such a proof, even one that a later term has superseded.
    pub has_proof_of_fork: bool,
    /// Whether a block that a client has shown to be final is overdue.
    pub lacks_shown_block: bool,
    pub caught: Vec<ReplicaId>,
    pub work: Work,
    /// Transfers that the shard has voted for, and whose decision it has yet to record.
    pub undecided: usize,
    /// The shards that have yet to acknowledge batches, and how many.
    pub unacknowledged: Vec<(ShardId, u64)>,
    pub log_backlog_bytes: u64,
    pub log_syncs: Syncs,
    /// The last block that its store's backup was known to have.
    pub backup_height: u64,
    /// Those of its loop's thread.
    pub core_times: CoreTimes,
    pub clients: usize,
    pub setbacks: BTreeMap<Setback, u64>,
    pub archive: Health,
    /// What each account has had of its time, and whether that account is resting.
    pub usage: Vec<(Account, Usage, bool)>,
}

/// The pulse of a ready replica's shard is no older. That leaves room for a few leader changes.
const READY_AGE: Duration = Duration::from_secs(5);

impl Vitals {
    /// Says why its shard cannot count on it, if it cannot.
    pub fn check_ready(&self) -> Result<(), &'static str> {
        if self.is_forked {
            Err("not voting: its shard has forked")
        } else if !self.voting {
            Err("not voting: it is catching up, or waiting for its shard")
        } else if self.pulse_age.is_none_or(|age| age > READY_AGE) {
            Err("no recent blocks of three leaders: its shard is stalled, or it is cut off")
        } else if !self.tip.keeps_up(self.blocks_behind()) {
            Err("not voting in time: it is more than 5 s behind its shard")
        } else {
            Ok(())
        }
    }

    /// On a jammed line it hears of later blocks as late as it gets them, and only its tip's date shows the lag.
    /// A clock may be wrong, so that counts only against a replica that also misses its turns.
    fn blocks_behind(&self) -> u64 {
        let age_ms =
            if self.is_absent { self.clock_ms.saturating_sub(self.tip.time_ms) } else { 0 };
        let by_date = age_ms / u64::from(self.tip.beat_ms.max(1));
        self.final_view.saturating_sub(self.tip.view).max(by_date)
    }
}

/// The figures that a replica keeps only in order to report them, and who asks for them.
pub(crate) struct Inspection {
    probes: Probes,
    work: Work,
    stopwatches: Stopwatches,
}

impl Inspection {
    pub fn new(probes: Probes) -> Self {
        Self { probes, work: Work::default(), stopwatches: Stopwatches::default() }
    }

    pub fn work(&self) -> &Work {
        &self.work
    }

    /// Notes that a client has sent these.
    pub fn heard(&mut self, frames: &[Frame], now: Duration) {
        self.stopwatches.heard(frames, now);
    }

    /// `elapsed_ms` is what the ledger's elapsed time is by now.
    pub fn count_work(&mut self, finalized: &Finalized, elapsed_ms: u64, now: Duration) {
        let Finalized { block, decided, .. } = finalized;
        let decisions = decided.as_ref().map_or(&[][..], |(decisions, _)| &decisions.list);
        let requests = decided.as_ref().map_or(0, |(decisions, _)| decisions.requests.len());
        self.work.requests += requests as u64;
        self.stopwatches.start(block.header.height, &block.inputs.frames, elapsed_ms, now);
        self.stopwatches.stop(decisions, &mut self.work, now);
    }

    pub fn is_told_to_stop(&self) -> bool {
        self.probes.is_told_to_stop.load(Relaxed)
    }

    /// The way to answer the next question that waits.
    pub fn next_probe(&mut self) -> Option<oneshot::Sender<Vitals>> {
        self.probes.questions.as_mut()?.try_recv().ok()
    }
}
