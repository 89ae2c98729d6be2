//! One cooperative's requests that wait, unsent, for room in its [windows](super::window).
//!
//! Each [way](Way) has a queue, and a request passes in order through those that have no room for it.
//! The oldest goes first. One is refused once its wait here, and the queue that it can [expect](Windows::expected_queue) at home, add up to
//! [`LONGEST_WAIT`]. So a burst, or what an outage has left, is
//! sent whole if home can take it in that time. Time in which home has [stalled](super::progress::Progress::is_stalled) does not count.
//!
//! The backlog is *overloaded* once a queue has grown for a second while it moved, and holds over 2 s of work, or once a request has waited in vain.
//! Waiting then helps nobody. So a request waits only for [`OVERLOAD_WAIT`], or for [`BRIEF_WAIT`] while most of a window is waiting.
//! Beyond a window, new ones are refused at once.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use tallyport_protocol::RequestId;

use super::{
    Submission,
    window::{Demand, Way, Windows},
};
use crate::clock::{Moment, on_tick};

/// With its time in flight, that is about a request's [patience](super::attempt::PATIENCE).
const LONGEST_WAIT: Duration = Duration::from_secs(4);
const OVERLOAD_WAIT: Duration = Duration::from_millis(1_500);
const BRIEF_WAIT: Duration = Duration::from_millis(500);

/// Overload is over when nothing has been refused for this long.
const RESPITE: Duration = Duration::from_secs(2);

/// Overload begins after so many periods of growth, if the queue holds so many periods' work.
const PERIOD: Duration = Duration::from_millis(500);
const RISES: u32 = 2;
const PERIODS_OF_WORK: u32 = 4;

/// How often the oldest requests are looked at, while no decision comes.
const RECHECK: Duration = Duration::from_millis(50);

/// A call that has been taken.
pub struct Taken {
    pub submission: Submission,
    pub is_repeat: bool,
    /// When it came, by the client's timer, and by the backlog's clock if it has had to wait.
    pub at: Moment,
    pub joined: Option<Duration>,
}

/// Why a request leaves the backlog.
#[derive(PartialEq, Eq)]
pub enum Exit {
    HasRoom,
    HasWaited,
    /// Its call's own deadline has passed, in an outage.
    IsAbandoned,
}

#[derive(Default)]
pub struct Backlog {
    /// Only those that are not empty.
    queues: BTreeMap<Way, Queue>,
    ids: BTreeSet<RequestId>,
    overloaded_until: Moment,
    /// For how long home has run while anything waited, as of the latest tick.
    clock: Duration,
    ticked_at: Moment,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Taken>,
    weight: u32,
    trend: Trend,
}

/// What a queue has done in the present [`PERIOD`].
#[derive(Default)]
struct Trend {
    ends: Moment,
    first_weight: u32,
    passed: u32,
    /// In how many periods since it last shrank it has moved, and yet grown. So a pause counts for nothing.
    rises: u32,
}

impl Backlog {
    /// Whether it has nothing to remember.
    pub fn is_idle(&self, now: Moment) -> bool {
        self.queues.is_empty() && self.overloaded_until <= now
    }

    pub fn has(&self, id: RequestId) -> bool {
        self.ids.contains(&id)
    }

    /// When the oldest request came that waits for home.
    pub fn oldest(&self) -> Option<Moment> {
        self.queues.range(..=Way::Home).filter_map(|(_, it)| Some(it.waiting.front()?.at)).min()
    }

    pub fn next_due(&self) -> Option<Moment> {
        (!self.ids.is_empty()).then(|| on_tick(self.ticked_at + RECHECK))
    }

    /// Whether to refuse at once a new request.
    pub fn turns_away(&mut self, now: Moment, demand: &Demand, windows: &Windows) -> bool {
        let is_full = |way| {
            self.queues.get(&way).is_some_and(|it| it.weight > windows.size(way))
                && !windows.is_scout(way, demand)
        };
        let is_shut = now < self.overloaded_until && demand.ways().any(is_full);
        if is_shut {
            self.overloaded_until = now + RESPITE;
        }
        is_shut
    }

    /// Puts a request in the queue of its first way after `passed` that is not free. Returns it if all are.
    pub fn offer(
        &mut self,
        now: Moment,
        mut taken: Taken,
        passed: Option<Way>,
        windows: &Windows,
    ) -> Option<Taken> {
        let (id, demand) = (taken.submission.key().id, &taken.submission.demand);
        let is_busy = |way: &Way| {
            let has_queue = self.queues.get(way).is_some_and(|it| !it.waiting.is_empty());
            (has_queue && !windows.is_scout(*way, demand)) || !windows.has_room(now, *way, demand)
        };
        let busy = demand.ways().filter(|&it| Some(it) > passed).find(is_busy);
        let Some(way) = busy else { return Some(taken) };
        if self.ids.is_empty() {
            self.ticked_at = now;
        }
        taken.joined.get_or_insert(self.clock);
        self.ids.insert(id);
        let queue = self.queues.entry(way).or_default();
        queue.weight += taken.submission.demand.weight;
        queue.waiting.push_back(taken);
        None
    }

    /// Moves its clock on, and looks for overload.
    pub fn tick(&mut self, now: Moment, is_stalled: bool) {
        let passed = now - mem::replace(&mut self.ticked_at, now);
        self.clock += if is_stalled { Duration::ZERO } else { passed };
        for queue in self.queues.values_mut() {
            if queue.is_swelling(now) {
                self.overloaded_until = now + RESPITE;
            }
        }
    }

    pub fn waited(&self, taken: &Taken) -> Duration {
        taken.joined.map_or(Duration::ZERO, |joined| self.clock - joined)
    }

    /// The next request to leave. A call that came before `abandoned` is over.
    pub fn pop(
        &mut self,
        now: Moment,
        abandoned: Option<Moment>,
        windows: &Windows,
    ) -> Option<(Taken, Exit)> {
        loop {
            // Those that wait for another shard are the older.
            let next = self.queues.iter_mut().rev().find_map(|(&way, queue)| {
                let is_long =
                    now < self.overloaded_until && queue.weight > windows.size(way) / 3 * 2;
                let Taken { submission: Submission { demand, .. }, at, .. } =
                    queue.waiting.front()?;
                // It gives way only to a newer one, since one slow decision may be of a pause.
                let expected = (queue.waiting.len() > 1).then(|| windows.expected_queue(demand));
                let left = LONGEST_WAIT.saturating_sub(expected.unwrap_or_default());
                let left = if *at < self.overloaded_until { left.min(OVERLOAD_WAIT) } else { left };
                let patience = if is_long { BRIEF_WAIT } else { left.max(BRIEF_WAIT) };
                let has_room = windows.has_room(now, way, demand);
                Some((way, queue.pop([self.clock.checked_sub(patience), abandoned], has_room)?))
            });
            let Some((way, (taken, exit))) = next else {
                self.queues.retain(|_, it| !it.waiting.is_empty());
                return None;
            };
            self.ids.remove(&taken.submission.key().id);
            if exit == Exit::HasWaited {
                self.overloaded_until = now + RESPITE;
            }
            if exit != Exit::HasRoom {
                return Some((taken, exit));
            } else if let Some(taken) = self.offer(now, taken, Some(way), windows) {
                return Some((taken, exit));
            }
        }
    }
}

impl Queue {
    fn pop(
        &mut self,
        [waited, abandoned]: [Option<Duration>; 2],
        has_room: bool,
    ) -> Option<(Taken, Exit)> {
        let Taken { submission, at, joined, .. } = self.waiting.front()?;
        let weight = submission.demand.weight;
        let exit = if Some(*at) <= abandoned {
            Exit::IsAbandoned
        } else if *joined <= waited {
            Exit::HasWaited
        } else if has_room {
            self.trend.passed += weight;
            Exit::HasRoom
        } else {
            return None;
        };
        self.weight -= weight;
        Some((self.waiting.pop_front()?, exit))
    }

    /// Whether a period has just ended that shows overload.
    fn is_swelling(&mut self, now: Moment) -> bool {
        let Trend { ends, first_weight, passed, rises } = self.trend;
        if now < ends {
            return false;
        }
        let rises = if self.weight > first_weight { rises + u32::from(passed > 0) } else { 0 };
        self.trend = Trend { ends: now + PERIOD, first_weight: self.weight, passed: 0, rises };
        rises >= RISES && self.weight > PERIODS_OF_WORK * passed
    }
}
