//! A *lane* is one thread's part of the dispatcher: its [`Line`], and the pursuits of the requests that it took.
//!
//! So a request stays on its caller's thread, except while the client has it. All lanes share the
//! [cases](super::cases), so an id has one pursuit whichever threads its repeats come to.

use std::{
    cell::Cell,
    sync::{Arc, OnceLock},
};

use futures::{StreamExt, channel::mpsc, future::join};
use tokio::task::unconstrained;

use super::{Dispatcher, cases::Case, line::Line};

thread_local! {
    /// A worker serves only one dispatcher.
    static CURRENT: Cell<LaneId> = const { Cell::new(LaneId::OWN) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneId(usize);

#[derive(Default)]
pub struct Lanes([OnceLock<Lane>; 1 + LaneId::WORKERS]);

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
        self.0[lane.0].get().or(self.0[0].get()).expect("a dispatcher opens its own lane")
    }

    pub fn current(&self) -> &Lane {
        self.get(CURRENT.get())
    }
}

impl Dispatcher {
    /// Opens a lane, which belongs to whichever thread runs the future.
    pub(crate) fn open_lane(self: &Arc<Self>, lane: LaneId) -> impl Future<Output = ()> + use<> {
        let ((line, moving), (to_pursue, cases)) = (Line::open(), mpsc::unbounded());
        assert!(self.lanes.0[lane.0].set(Lane { line, to_pursue }).is_ok(), "a lane opens once");
        let dispatcher = self.clone();
        async move {
            CURRENT.set(lane);
            let pursue = |(case, taken_ms)| dispatcher.clone().pursue(case, taken_ms);
            // Tokio lets a task take 128 answers in a turn, and all the others would be polled in vain.
            join(unconstrained(cases.for_each_concurrent(None, pursue)), moving).await;
        }
    }
}
