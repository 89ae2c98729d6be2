//! How many legs one cooperative may have *in flight*: sent to its home, and not yet proved by the shard of a window.
//!
//! All that is sent is owed a certified decision, so a window holds under a second of its shard's real speed. Each decision
//! measures that anew. If `n` legs were decided while a request waited for `d`, then
//!
//! ```text
//! gain = horizon / d
//! size = n × gain + PROBE × gain²
//! ```
//!
//! That is close to FAST TCP's rule. While decisions take 50 ms, a window grows twelvefold in a round trip. Once they take longer
//! than the horizon it shrinks, so the windows of any number of clients add up to what the shard does in that time. It rests only on
//! certified decisions and the client's timer.
//!
//! A delay that is no queue must not shrink it. So the *horizon* is the longest of:
//!
//! - [`TARGET`], or three times what the manifest expects of a decision, with any further round trip of the client's.
//! - The time of [`BLOCKS`] blocks, which covers stalls and slow disks.
//! - Twice the [path](Path), for transfers that all await another shard's vote.
//!
//! The first two are doubled for another shard's window, which should bind only when that shard, or the line that brings its proofs, is the slower.
//!
//! # Where a wait counts
//!
//! Every request begins in home's window. It also counts in that of each other shard, and each moving cooperative, that it may wait for.
//! It leaves home's with home's decision, and another shard's with that shard's proof.
//! Only a decision says that home has started a request, so the client tells the causes apart by comparing requests:
//!
//! - If home decides a request that avoids one of those, any that has waited for it [twice](OVERTAKEN) as long is not waiting for home.
//!   It leaves home's window, and stays in its others.
//! - If home's window is full of requests that may all be waiting for something else, one that avoids that goes ahead as a
//!   [scout](Windows::is_scout). Its decision then shows whether home is the slow one.
//!
//! # Heavy requests
//!
//! Any window lets one request go, so hundreds of cooperatives with one payroll each could bury a shard. After a heavy request has
//! queued behind other cooperatives' work, the next one of its way therefore [rests](REST) in the client, where it can still be refused.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    ops::RangeInclusive,
    time::Duration,
};

use slotmap::{SlotMap, new_key_type};
use tallyport_protocol::{
    CooperativeId, Few, Header, Leg, MAX_LEGS, Network, Outcome, REPLICAS, Reason, ShardId, Short,
    Timing,
};

use crate::clock::Moment;

const TARGET: Duration = Duration::from_millis(600);

/// A request that is decided within so many blocks has not queued.
const BLOCKS: f64 = 3.0;

/// The legs by which a window probes for more speed.
const PROBE: f64 = 8.0;

/// Even the smallest block has room for so many legs. If home has decided fewer of anyone's while a request waited, it is
/// slow and not full. A whole rotation of blocks is then no queue, and a window keeps this part of its first size.
const SLIGHT_LOAD: u64 = 500;
const SLIGHT_PARTS: u32 = 7;

/// The first windows of a shard's cooperatives add up to about this, and each is in this range. Probing never adds more.
const FIRST_SIZES: u32 = 6_000;
const FIRST_SIZE: RangeInclusive<u32> = 32..=900;

/// A window has its first size again when it has been empty for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

/// A request of more legs is *heavy*. One longest payroll in flight holds up no lighter request.
const HEAVY: u32 = 100;

/// A request is not waiting for home once it has waited so many times as long as one that home has decided.
const OVERTAKEN: u32 = 2;

/// With fewer legs in flight, a scout would add much to a window.
const SCOUTS_FROM: u32 = 16;

/// A heavy request has had a *crowd* if home decided so many times more meanwhile than the window's own.
const CROWD: u64 = 4;

/// The next one then rests for so many times the delay beyond two horizons, up to the longest rest, which a backlog outlasts.
const REST: u32 = 3;
const LONGEST_REST: Duration = Duration::from_millis(3_900);

/// What a request may wait for, in the order in which it does so in the [backlog](super::backlog).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// A heavy request's turn. It has no window, and keeps such requests from waiting in front of light ones.
    Turn,
    Home,
    /// Another shard's vote, or room in the stream to it.
    Shard(ShardId),
    /// The end of another cooperative's move. No client hears of that end, so this stands in for its shard from the copy on.
    Mover(CooperativeId),
}

/// What a request asks of the windows.
pub struct Demand {
    pub weight: u32,
    /// Its ways beyond home, ascending.
    further: Few<Way>,
}

impl Demand {
    pub fn new<'a>(
        network: &Network,
        submitter: CooperativeId,
        legs: impl Iterator<Item = &'a Leg>,
        weight: u32,
    ) -> Self {
        let (home, mut further) = (network.shard_of(submitter), Few::default());
        for id in legs.map(|leg| leg.account.cooperative).filter(|&it| it != submitter) {
            let way = match network.shard_of(id) {
                _ if network.copy_of(id).is_some() || network.stays(id).len() > 1 => Way::Mover(id),
                Some(shard) if Some(shard) != home => Way::Shard(shard),
                _ => continue,
            };
            if let Err(place) = further.binary_search(&way) {
                further.insert(place, way);
            }
        }
        Self { weight, further }
    }

    pub fn ways(&self) -> impl Iterator<Item = Way> {
        (self.weight > HEAVY).then_some(Way::Turn).into_iter().chain(self.windows())
    }

    fn windows(&self) -> impl Iterator<Item = Way> {
        iter::once(Way::Home).chain(self.further.iter().copied())
    }
}

new_key_type! {
    /// A request in flight.
    pub struct FlightId;
}

/// What the windows knew when they let a request go.
struct Flight {
    weight: u32,
    at: Moment,
    /// Home's height, and its count of decisions.
    home: (u64, u64),
    /// The first size and the target of that home.
    terms: (u32, Duration),
    /// The windows in which it counts, ascending, each with its count of decided legs.
    counts: Short<(Way, u64), 2>,
    start: Option<Start>,
}

/// What home's decision has shown.
#[derive(Clone, Copy)]
struct Start {
    /// That of home's window, but for any path, and its least size.
    horizon: Duration,
    least: u32,
    abort: Option<Reason>,
    is_local: bool,
    had_crowd: bool,
}

#[derive(Default)]
pub struct Windows {
    windows: BTreeMap<Way, Window>,
    flights: SlotMap<FlightId, Flight>,
    /// The flights that count both at home and further on, oldest first. Any but the first may have ended.
    shared: VecDeque<FlightId>,
}

#[derive(Default)]
struct Window {
    size: u32,
    in_flight: u32,
    /// The part of that in heavy requests.
    heavy: u32,
    /// The part that counts both at home and further on.
    shared: u32,
    /// The part that home has decided, and that awaits the other shard's proof.
    unproved: u32,
    /// All legs that home has had room for.
    decided: u64,
    /// When it last had, or when the window was last empty.
    moved_at: Moment,
    /// When the request left by which the size was last measured.
    measured_from: Moment,
    /// The latest rest. One quick decision only halves it, since the leaders' queues differ widely.
    rest: Duration,
    /// Until when it lets no heavy request go.
    rests_until: Moment,
    path: Path,
}

/// The least delay in each of the last two periods. Home decides a local request as it starts it, so that shows no path, and
/// neither does a cancelled one. Both count as zero.
#[derive(Default)]
struct Path {
    least: [Duration; 2],
    ends: Option<Moment>,
}

impl Path {
    const PERIOD: Duration = Duration::from_secs(5);

    fn measure(&mut self, now: Moment, delay: Duration) -> Duration {
        if self.ends <= Some(now) {
            let is_recent = self.ends.is_some_and(|it| now < it + Self::PERIOD);
            let last = if is_recent { self.least[1] } else { delay };
            *self = Self { least: [last, delay], ends: Some(now + Self::PERIOD) };
        }
        self.least[1] = self.least[1].min(delay);
        self.least[0].min(self.least[1])
    }
}

impl Windows {
    pub fn size(&self, way: Way) -> u32 {
        self.windows.get(&way.max(Way::Home)).map_or(0, |window| window.size)
    }

    /// For how long a request may have to queue at home behind a crowd. An unlucky one does so far longer than the last.
    pub fn expected_queue(&self, demand: &Demand) -> Duration {
        let windows = demand.windows().filter(|_| demand.weight > HEAVY);
        2 * windows.filter_map(|it| Some(self.windows.get(&it)?.rest)).max().unwrap_or_default()
    }

    /// The last request may overfill a window, so any weight goes in the end. Requests that seem to wait for a stalled shard
    /// take no room from those that avoid it.
    pub fn has_room(&self, now: Moment, way: Way, demand: &Demand) -> bool {
        let Some(&Window { size, in_flight, heavy, unproved, moved_at, .. }) =
            self.windows.get(&way.max(Way::Home))
        else {
            return true;
        };
        if way == Way::Turn {
            let rests = |way| self.windows.get(&way).is_some_and(|it| now < it.rests_until);
            return !demand.windows().any(rests)
                && (heavy < size || self.has_room(now, Way::Home, demand));
        }
        let excused = if demand.weight > HEAVY { 0 } else { heavy.min(MAX_LEGS as u32) };
        // A shard that is out does not stop home from deciding.
        let excused = excused + if moved_at + 2 * TARGET <= now { unproved } else { 0 };
        let stuck = self.further().filter(|(_, it)| it.moved_at + TARGET <= now);
        in_flight < size.saturating_add(excused)
            || (way == Way::Home && in_flight < size + stuck.map(|(_, it)| it.shared).sum::<u32>())
            || self.is_scout(way, demand)
    }

    /// Whether a request goes ahead of all that wait for this way, since it avoids what all in home's window may be waiting for.
    pub fn is_scout(&self, way: Way, Demand { weight, further }: &Demand) -> bool {
        let Some(home) = self.windows.get(&Way::Home) else { return false };
        let has_all = |window: &Window| window.shared == home.in_flight;
        way == Way::Home
            && *weight <= HEAVY
            && home.in_flight >= SCOUTS_FROM
            && has_all(home)
            && (further.is_empty()
                || self.further().any(|(way, it)| has_all(it) && !further.contains(way)))
    }

    /// Counts a request that leaves for `home`, given its latest header and the round trip to it.
    pub fn enter(
        &mut self,
        now: Moment,
        demand: &Demand,
        (home, tip, round_trip): (ShardId, Option<&Header>, Duration),
        network: &Network,
    ) -> FlightId {
        let share = FIRST_SIZES / network.residents(home).len().max(1) as u32;
        let first_size = share.clamp(*FIRST_SIZE.start(), *FIRST_SIZE.end());
        let [usual, crossing] = [Timing::decision_delay_ms, Timing::crossing_ms]
            .map(|it| Duration::from_millis(it(network.timing())));
        let target = TARGET.max(3 * (usual + round_trip.saturating_sub(2 * crossing)));
        let open = |way| {
            let window = self.windows.entry(way).or_default();
            if window.in_flight == 0 {
                if window.size == 0 || window.moved_at + FORGOTTEN_AFTER <= now {
                    window.size = first_size;
                }
                window.moved_at = now;
            }
            (way, window.decided)
        };
        let flight = Flight {
            weight: demand.weight,
            at: now,
            home: tip.map_or((0, 0), |it| (it.height, it.decided)),
            terms: (first_size, target),
            counts: demand.windows().map(open).collect(),
            start: None,
        };
        flight.count(&mut self.windows, |sum, legs| *sum += legs);
        let id = self.flights.insert(flight);
        self.shared.extend((!demand.further.is_empty()).then_some(id));
        id
    }

    /// Notes home's decision in this `block`.
    pub fn decided(&mut self, now: Moment, id: FlightId, (block, outcome): (&Header, Outcome)) {
        let flight = &self.flights[id];
        if flight.start.is_some() {
            return;
        }
        let delay = (now - flight.at).max(Duration::from_millis(1));
        let abort = if let Outcome::Aborted { reason, .. } = outcome { Some(reason) } else { None };
        if abort != Some(Reason::Expired) {
            self.pass_on(now, id, OVERTAKEN * delay);
        }
        let flight = &mut self.flights[id];
        let (first_size, target) = flight.terms;
        let blocks = block.height.saturating_sub(flight.home.0).max(1) as f64;
        // A header counts decisions, and not their legs.
        let load = block.decided.saturating_sub(flight.home.1).saturating_mul(flight.weight.into());
        let (usual_blocks, least) = match load {
            ..SLIGHT_LOAD => (REPLICAS as f64, first_size / SLIGHT_PARTS),
            _ => (BLOCKS, 1),
        };
        let horizon = target.max(delay.mul_f64(usual_blocks / blocks));
        let is_local = flight.counts.iter().all(|it| it.0 == Way::Home);
        let mut had_crowd = false;
        for &(way, before) in flight.counts.iter().filter(|_| flight.weight > HEAVY) {
            let window = self.windows.entry(way).or_default();
            let is_crowd = load >= CROWD * (window.decided - before + u64::from(flight.weight));
            (window.rest, had_crowd) = (window.rest / 2, had_crowd || is_crowd);
            // One that may have waited for another shard holds up none that avoids it.
            if is_crowd && abort != Some(Reason::ShardUnavailable) && (is_local || way != Way::Home)
            {
                let excess = delay.saturating_sub(2 * horizon);
                window.rest = window.rest.max(REST * excess).min(LONGEST_REST);
                window.rests_until = now + window.rest;
            }
        }
        let start = Start { horizon, least, abort, is_local, had_crowd };
        flight.recount(&mut self.windows, |it| it.start = Some(start));
        self.forget_unshared();
    }

    /// Takes a request that home has decided out of each window whose shard's proof it no longer `lacks`, and measures those.
    pub fn measure(&mut self, now: Moment, id: FlightId, lacks: impl Fn(ShardId) -> bool) {
        let flight = &mut self.flights[id];
        let Some(Start { horizon, least, abort, is_local, had_crowd }) = flight.start else {
            return;
        };
        let delay = (now - flight.at).max(Duration::from_millis(1));
        // It was never started then, and shows no speed.
        let has_expired = abort == Some(Reason::Expired);
        let is_declined = !matches!(abort, None | Some(Reason::Expired | Reason::ShardUnavailable));
        let path = if is_local || has_expired { Duration::ZERO } else { delay };
        let is_awaited = |way| matches!(way, Way::Shard(shard) if lacks(shard));
        for &(way, before) in flight.counts.iter().filter(|it| !is_awaited(it.0)) {
            let window = self.windows.entry(way).or_default();
            if !has_expired {
                (window.decided, window.moved_at) =
                    (window.decided + u64::from(flight.weight), now);
            }
            // One that home has declined may never have been there.
            if way != Way::Home && is_declined {
                continue;
            }
            let horizon = if way == Way::Home { horizon } else { 2 * horizon };
            // With one request in flight, a crowd's standing queue would pass for a path.
            let path = if had_crowd { Duration::ZERO } else { window.path.measure(now, path) };
            let gain = horizon.max(2 * path).div_duration_f64(delay);
            // A straggler knows less than the requests that have overtaken it.
            if window.measured_from <= flight.at {
                let probe = (PROBE * gain * gain).min(flight.terms.0.into());
                window.size = least.max(((window.decided - before) as f64 * gain + probe) as u32);
                window.measured_from = flight.at;
            }
        }
        flight.recount(&mut self.windows, |it| it.counts.retain(|it| is_awaited(it.0)));
    }

    pub fn leave(&mut self, id: FlightId) {
        let flight = self.flights.remove(id).expect("a flight ends once");
        flight.count(&mut self.windows, |sum, legs| *sum -= legs);
        self.forget_unshared();
    }

    fn forget_unshared(&mut self) {
        let is_over = |it: &mut FlightId| self.flights.get(*it).is_none_or(|it| it.start.is_some());
        while self.shared.pop_front_if(is_over).is_some() {}
    }

    /// Takes the requests that have waited for longer than this out of home's window, if they count in one that `decided` has avoided.
    fn pass_on(&mut self, now: Moment, decided: FlightId, longest: Duration) {
        let own = self.flights[decided].counts.clone();
        let is_avoided = |&(way, _): &(Way, u64)| own.iter().all(|it| it.0 != way);
        let is_due = |it: &Flight| {
            it.start.is_some() || (it.at + longest < now && it.counts[1..].iter().any(is_avoided))
        };
        while let Some(id) = self.shared.pop_front_if(|it| self.flights.get(*it).is_none_or(is_due))
        {
            let Some(flight) = self.flights.get_mut(id).filter(|it| it.start.is_none()) else {
                continue;
            };
            flight.recount(&mut self.windows, |it| _ = it.counts.remove(0));
            // Home has had room for it, unless it was left out for its weight.
            let legs = if flight.weight > HEAVY { 0 } else { flight.weight };
            self.windows.entry(Way::Home).or_default().decided += u64::from(legs);
        }
    }

    fn further(&self) -> impl Iterator<Item = (&Way, &Window)> {
        self.windows.iter().filter(|(way, _)| **way != Way::Home)
    }
}

impl Flight {
    /// Changes it, and keeps the windows' sums true.
    fn recount(&mut self, windows: &mut BTreeMap<Way, Window>, change: impl FnOnce(&mut Self)) {
        self.count(windows, |sum, legs| *sum -= legs);
        change(self);
        self.count(windows, |sum, legs| *sum += legs);
    }

    /// Adds its legs to each sum that they are part of, or takes them away.
    fn count(&self, windows: &mut BTreeMap<Way, Window>, change: impl Fn(&mut u32, u32)) {
        let is_shared = matches!(self.counts[..], [(Way::Home, _), _, ..]);
        for &(way, _) in self.counts.iter() {
            let window = windows.entry(way).or_default();
            change(&mut window.in_flight, self.weight);
            change(&mut window.heavy, if self.weight > HEAVY { self.weight } else { 0 });
            change(&mut window.shared, if is_shared { self.weight } else { 0 });
            change(&mut window.unproved, if self.start.is_some() { self.weight } else { 0 });
        }
    }
}
