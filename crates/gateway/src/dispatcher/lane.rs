//! A *lane* is one thread's part of the dispatcher: its [`Line`], and the pursuits of the requests that it took.
//!
//! So a request stays on its caller's thread, except while the client has it. All lanes share the
//! [cases](super::cases), so an id has one pursuit whichever threads its repeats come to.
//!
//! Every request also needs the gateway's own thread, which runs the client. So a busy worker stands in that
//! thread's line now and then, and takes nothing new while that line is behind.

use std::{
    cell::Cell,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    channel::mpsc,
    future::{OptionFuture, join3},
};
use tallyport_client::Clock;
use tokio::{sync::Notify, task::unconstrained};

use super::{
    Dispatcher,
    cases::Case,
    line::{Behind, Line},
};

/// How often a busy worker stands in the line of the gateway's own thread.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

thread_local! {
    /// A worker serves only one dispatcher.
    static CURRENT: Cell<LaneId> = const { Cell::new(LaneId::OWN) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneId(usize);

#[derive(Default)]
pub struct Lanes {
    all: [OnceLock<Lane>; 1 + LaneId::WORKERS],
    is_excused: Arc<AtomicBool>,
}

pub struct Lane {
    pub line: Line,
    /// Bounded by the open requests.
    pub(super) to_pursue: mpsc::UnboundedSender<(Arc<Case>, Option<u64>)>,
}

impl LaneId {
    /// That of the gateway's own thread. Any thread without a lane uses it too.
    pub const OWN: Self = Self(0);

    /// With more than this, the gateway's own thread would be the limit.
    pub const WORKERS: usize = 8;

    pub fn of_worker(index: usize) -> Self {
        Self(1 + index)
    }

    pub fn worker(self) -> Option<usize> {
        self.0.checked_sub(1)
    }
}

impl Lanes {
    pub fn get(&self, lane: LaneId) -> &Lane {
        self.all[lane.0].get().or(self.all[0].get()).expect("a dispatcher opens its own lane")
    }

    /// Waits for a turn on this thread, unless it or the gateway's own is behind.
    pub async fn pass(&self, clock: &dyn Clock) -> Result<(), Behind> {
        if CURRENT.get() != LaneId::OWN && self.get(LaneId::OWN).line.is_behind(clock.elapsed()) {
            return Err(Behind);
        }
        self.current().line.pass(clock).await
    }

    pub fn current(&self) -> &Lane {
        self.get(CURRENT.get())
    }
}

impl Dispatcher {
    /// Says whether its lines are [excused](Line::excused_by).
    pub(crate) fn excuse(&self, is_excused: bool) {
        self.lanes.is_excused.store(is_excused, Relaxed);
    }

    /// Opens a lane, which belongs to whichever thread runs the future.
    pub(crate) fn open_lane(self: &Arc<Self>, lane: LaneId) -> impl Future<Output = ()> + use<> {
        let ((line, moving), (to_pursue, cases)) = (Line::open(), mpsc::unbounded());
        let line = line.excused_by(self.lanes.is_excused.clone());
        assert!(self.lanes.all[lane.0].set(Lane { line, to_pursue }).is_ok(), "a lane opens once");
        let dispatcher = self.clone();
        async move {
            CURRENT.set(lane);
            let has_work = Notify::new();
            let pursue = |(case, taken_ms)| {
                has_work.notify_one();
                dispatcher.clone().pursue(case, taken_ms)
            };
            // Tokio lets a task take 128 answers in a turn, and all the others would be polled in vain.
            let pursuits = unconstrained(cases.for_each_concurrent(None, pursue));
            let probing =
                OptionFuture::from(lane.worker().map(|_| dispatcher.probe_own_lane(&has_work)));
            join3(pursuits, moving, probing).await;
        }
    }

    async fn probe_own_lane(&self, has_work: &Notify) {
        let line = &self.lanes.get(LaneId::OWN).line;
        loop {
            has_work.notified().await;
            let waiting = line.stand(self.clock.elapsed());
            line.turn().await;
            drop(waiting);
            self.sleep(PROBE_INTERVAL).await;
        }
    }
}
