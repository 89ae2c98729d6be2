//! Gets requests to the leaders of one home, until home decides them or their cancellations.
//!
//! A packet and a signature cost more than the requests that share them. So requests gather for a *departure*:
//! one packet for the next proposer, with one frame for each cooperative. Where frames are
//! [timed](super::timetable), one leaves just in time for each block, and between sites another leaves [midway](Batcher::midway).
//! Elsewhere they leave a [spacing](Batcher::spacing) apart.
//!
//! | An [attempt](Attempt) that | Goes |
//! |---|---|
//! | Is new | With the next departure. That is at once if requests are few and no other is under way, or if it has co-payers |
//! | Has reached up to f proposers | With any departure to another one, and with one of its own once it is late |
//! | Has reached f + 1, of which one is correct | To one more replica at doubling intervals, as far as home's [progress](super::progress) allows |
//! | Would go again, and is half way to its deadline | As a new attempt, to two proposers |
//! | Was made before an outage of home ended, or its clock leapt | Again at once |
//! | Has used up its [patience](super::attempt::PATIENCE) | As its cancellation, which home aborts |
//!
//! The more home lags, the [rarer](Routes::calm) all departures but [full](FULL_PACKET) ones are, and at [`LONGEST_CALM`] only cancellations go to more than one proposer.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use tallyport_protocol::{
    CooperativeId, FAULTS, Frame, Network, ReplicaId, ShardId, Timing, wire::ToReplica,
};

use super::{
    attempt::{Attempt, Entrant},
    replica_set::ReplicaSet,
    routes::{LONGEST_CALM, Routes},
    signer::Signer,
    waits::Waits,
};
use crate::clock::{Moment, on_tick};

/// The longest interval between two copies of a frame.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// How soon a frame that could not go, or was not allowed to, is looked at again.
const RECHECK: Duration = Duration::from_millis(100);

/// Two forecasts that are this close are of one block.
const SAME_SLOT_MS: u64 = 10;

/// The least time between two departures of new requests.
const LEAST_SPACING: Duration = Duration::from_millis(3);

/// So many new requests cost a shard far more than their packet, so they do not wait for a [calm](Routes::calm) to end.
const FULL_PACKET: usize = 1_024;

/// Home's clock is a few blocks behind, so an attempt may still start about this long after its deadline.
const CLOCK_LAG: Duration = Duration::from_millis(500);

/// What a batcher uses of the core.
pub struct Depot<'a> {
    pub network: &'a Network,
    pub waits: &'a Waits,
    pub routes: &'a mut Routes,
    pub signer: &'a mut Signer,
}

pub struct Batcher {
    home: ShardId,
    entrants: VecDeque<Entrant>,
    /// Whether one of them has co-payers. Home tells their shards as soon as it has the request, and they too need blocks.
    is_urgent: bool,
    /// The frames that have copies to come.
    riding: Vec<Trip>,
    /// The others, by when each is looked at again.
    resting: BTreeMap<Moment, Vec<Trip>>,
    /// When new requests last left, and the slot of the last block that had its departure.
    left_at: Option<Moment>,
    served_ms: u64,
    /// Until when a new request can expect others to share its frame.
    crowded_until: Moment,
    /// When anything last left.
    sent_at: Moment,
    next_departure: Option<Moment>,
    round: Round,
}

/// How far a thread that [works in rounds](super::naps) has got. Its new requests leave at the end of each.
#[derive(Clone, Copy)]
enum Round {
    None,
    /// It has calls left to read. If it never gets through them, the requests leave at this time.
    Reading(Moment),
    Read,
}

struct Trip {
    attempt: Attempt,
    /// Who has been sent these requests, since all were.
    sent: ReplicaSet,
    /// From when each copy to come is worth a packet of its own, the next one last.
    copies: Vec<Moment>,
    /// Whether the attempt has yet to leave.
    is_new: bool,
    /// Whether its first round of copies is over.
    is_late: bool,
    /// How long it rests after its next copy.
    pause: Duration,
}

impl Trip {
    fn new(attempt: Attempt, from: Moment, routes: &Routes) -> Self {
        let pause = first_pause(routes.timing()) + routes.leeway(attempt.frame.home, 2);
        let sent = ReplicaSet::default();
        Self { attempt, sent, copies: vec![from], is_new: true, is_late: false, pause }
    }
}

#[derive(Clone, Copy)]
struct Departure {
    to: ReplicaId,
    at: Moment,
    /// When a frame that first leaves now is late for its second proposer, and so on.
    late: [Moment; FAULTS],
    /// The slot that it serves, if it is timed.
    due_ms: Option<u64>,
    /// Whether it takes the copies that are not worth a packet yet.
    takes_spares: bool,
}

impl Batcher {
    pub fn new(home: ShardId) -> Self {
        let (entrants, is_urgent, riding, resting, left_at, served_ms, sent_at, next_departure) =
            Default::default();
        Self {
            home,
            entrants,
            is_urgent,
            riding,
            resting,
            left_at,
            served_ms,
            crowded_until: Moment::ZERO,
            sent_at,
            next_departure,
            round: Round::None,
        }
    }

    /// Keeps new requests back until the round [ends](Self::end_round), or at the latest until this time.
    pub fn begin_round(&mut self, latest: Moment) {
        self.round = Round::Reading(latest);
    }

    /// Returns whether requests have been kept back, which now leave.
    pub fn end_round(&mut self, now: Moment) -> bool {
        let is_due = matches!(self.round, Round::Reading(_)) && !self.entrants.is_empty();
        self.round = if is_due { Round::Read } else { Round::None };
        if is_due {
            self.next_departure = Some(now);
        }
        is_due
    }

    pub fn take(&mut self, now: Moment, entrant: Entrant) {
        self.is_urgent |= !entrant.signed.signatures.is_empty();
        if self.entrants.is_empty() || self.is_urgent {
            self.next_departure = Some(now);
        }
        self.entrants.push_back(entrant);
    }

    /// Sends everything again, because home may have lost it all, or its deadlines were wrong.
    pub fn start_over(&mut self, now: Moment, timing: &Timing) {
        self.riding.extend(mem::take(&mut self.resting).into_values().flatten());
        self.riding.sort_by_key(|trip| trip.attempt.ends);
        for trip in &mut self.riding {
            (trip.copies, trip.is_new, trip.pause) = (vec![now], true, first_pause(timing));
            trip.sent = ReplicaSet::default();
        }
        if !self.entrants.is_empty() || !self.riding.is_empty() {
            self.next_departure = Some(now);
        }
    }

    /// Signs and sends everything again, because no frame with a retired key or key number can start. The deadlines stay.
    pub fn sign_again(&mut self, now: Moment, network: &Network, signer: &mut Signer) {
        self.start_over(now, network.timing());
        self.riding.retain(|trip| trip.attempt.calls().next().is_some());
        for Trip { attempt, .. } in &mut self.riding {
            attempt.sign(attempt.frame.start_by_ms, network, signer);
            attempt.signed_at = now;
        }
    }

    /// Gives up the requests of these cooperatives, which have moved, for their new homes' batchers to sign again.
    pub fn hand_over(&mut self, has_moved: impl Fn(CooperativeId) -> bool) -> Vec<Entrant> {
        let mut entrants = Vec::new();
        for trips in self.resting.values_mut().chain([&mut self.riding]) {
            let moved = trips.extract_if(.., |it| has_moved(it.attempt.frame.submitter));
            entrants.extend(moved.flat_map(|it| it.attempt.into_entrants()));
        }
        let (moved, kept) = self.entrants.drain(..).partition(|it| has_moved(it.id.0.submitter));
        self.entrants = kept;
        entrants.extend::<VecDeque<_>>(moved);
        entrants
    }

    pub fn next_due(&self) -> Option<Moment> {
        self.resting.keys().next().copied().into_iter().chain(self.next_departure).min()
    }

    /// Whether requests have lately shared a frame.
    pub fn is_crowded(&self, now: Moment) -> bool {
        now < self.crowded_until
    }

    /// When the next timed departure would leave.
    pub fn next_slot(&self, now: Moment, routes: &Routes) -> Option<Moment> {
        let last = self.timed(now, routes).next()?;
        Some(self.midway(&last, routes).filter(|&at| now < at).unwrap_or(last.at))
    }

    pub fn tick(&mut self, now: Moment, depot: &mut Depot<'_>) {
        while let Some(entry) = self.resting.first_entry().filter(|it| *it.key() <= now) {
            entry.remove().into_iter().for_each(|trip| self.review(now, trip, depot));
        }
        while self.next_departure.take_if(|at| *at <= now).is_some() {
            let is_open = |id| depot.waits.needs_home(id);
            while self.entrants.pop_front_if(|it| !is_open(it.id)).is_some() {}
            self.riding.retain(|trip| trip.attempt.calls().any(is_open));
            if self.entrants.is_empty() && self.riding.is_empty() {
                return;
            }
            let calm = self.sent_at + depot.routes.calm(now, self.home);
            if now < calm && self.entrants.len() < FULL_PACKET {
                depot.routes.worry(now, self.home);
                self.next_departure = Some(calm.min(on_tick(now + LEAST_SPACING)));
                return;
            }
            match (self.plan(now, depot.routes), depot.routes.times(now, self.home)) {
                (Some(next), Some(_)) if now < next.at => self.next_departure = Some(next.at),
                (Some(next), Some(times)) => {
                    self.depart(now, next, times, depot);
                    self.next_departure = Some(now);
                }
                _ => {
                    depot.routes.worry(now, self.home);
                    let later = on_tick(now + RECHECK);
                    mem::take(&mut self.riding)
                        .into_iter()
                        .for_each(|trip| self.rest(now, RECHECK, trip));
                    self.next_departure = (!self.entrants.is_empty()).then_some(later);
                }
            }
        }
    }

    /// Ends a frame's rest: it is dropped, cancelled, sent again, or rests on.
    fn review(&mut self, now: Moment, mut trip: Trip, depot: &mut Depot<'_>) {
        let Attempt { place, signed_at, ends, .. } = trip.attempt;
        if !trip.attempt.calls().any(|id| depot.waits.needs_home(id)) {
            return;
        }
        depot.routes.worry(now, self.home);
        let times = depot.routes.times(now, self.home);
        let calm = depot.routes.calm(now, self.home);
        let progress = depot.routes.progress(self.home);
        let left = ends.saturating_sub(progress.running_time(now));
        let is_over = ends.saturating_add(CLOCK_LAG) <= progress.running_time(now);
        if let Some((elapsed_ms, _)) = times.filter(|_| is_over) {
            let mut attempt = trip.attempt;
            attempt.keep_only(depot.network, |id| depot.waits.needs_home(id));
            attempt.cancel(now, elapsed_ms, depot.network, depot.signer);
            self.riding.push(Trip::new(attempt, now, depot.routes));
            self.next_departure = Some(now);
        } else if calm < left
            && progress.allows_retry(now, place, trip.attempt.calls().count(), now - signed_at)
        {
            trip.copies = vec![now];
            self.riding.push(trip);
            self.next_departure = Some(now);
        } else {
            self.rest(now, RECHECK, trip);
        }
    }

    fn rest(&mut self, now: Moment, length: Duration, trip: Trip) {
        assert!(!length.is_zero(), "a frame would be sent again without end");
        self.resting.entry(on_tick(now + length)).or_default().push(trip);
    }

    /// The least time between two departures of new requests, where they are not timed. An idle shard
    /// proposes as soon as it has work, but a crowd of requests keeps it from being idle.
    fn spacing(&self, now: Moment, routes: &Routes) -> Duration {
        let interval = Duration::from_millis(routes.timing().block_interval_ms.into());
        let usual =
            || (routes.is_steady(now, self.home) || self.is_crowded(now)).then_some(interval);
        let beat = routes.pressed_beat(now, self.home).or_else(usual);
        (beat.unwrap_or_default() / 6).max(LEAST_SPACING)
    }

    /// The departures for the blocks after the last that has had one.
    fn timed(&self, now: Moment, routes: &Routes) -> impl Iterator<Item = Departure> + use<> {
        let interval = Duration::from_millis(routes.timing().block_interval_ms.into());
        let (slots, served_ms) = (routes.slots(now, self.home).into_iter(), self.served_ms);
        slots.filter(move |it| it.due_ms.abs_diff(served_ms) > SAME_SLOT_MS).map(move |it| {
            Departure {
                to: it.leader,
                at: it.leave_at,
                late: [it.decided_by, it.decided_by + interval],
                due_ms: Some(it.due_ms),
                takes_spares: true,
            }
        })
    }

    /// When new requests leave ahead of a block's `last` departure, unless some have left since.
    ///
    /// A client that wakes a few milliseconds late misses that block. Between sites the next one is far off, so only
    /// the requests of the last half interval are exposed to that, and those have waited the least.
    fn midway(&self, last: &Departure, routes: &Routes) -> Option<Moment> {
        let Timing { block_interval_ms, in_step, .. } = *routes.timing();
        let at = last.at.checked_sub(Duration::from_millis((block_interval_ms / 2).into()))?;
        (in_step && self.left_at < Some(at)).then_some(at)
    }

    /// The first departure that a frame has need of. There is none while all of home is being avoided.
    fn plan(&mut self, now: Moment, routes: &Routes) -> Option<Departure> {
        let (timing, proposers) = (routes.timing(), routes.proposers(now, self.home));
        // While new requests keep coming, every departure is timed, and none is for an absent leader.
        let mut leaders = Vec::from_iter(routes.slots(now, self.home).iter().map(|it| it.leader));
        leaders.sort_unstable();
        leaders.dedup();
        let takers = if leaders.len() > FAULTS { &leaders } else { &proposers };
        for trip in &mut self.riding {
            if takers.iter().all(|&it| trip.sent.contains(it)) {
                trip.sent = ReplicaSet::default();
            }
        }
        let has_entrants = !self.entrants.is_empty();
        let wanted_from = |to| {
            let riders = self.riding.iter().filter(|trip| !trip.sent.contains(to));
            riders.filter_map(|trip| trip.copies.last().copied()).min()
        };
        let is_wanted = |it: &Departure| {
            has_entrants || wanted_from(it.to).is_some_and(|from| from <= it.at.max(now))
        };
        if let Some(timed) = self.timed(now, routes).find(is_wanted) {
            let is_alone = self.riding.is_empty() && !self.is_crowded(now);
            let is_at_once = self.is_urgent || is_alone;
            let early = if is_at_once { Some(now) } else { self.midway(&timed, routes) };
            return Some(match early.filter(|_| has_entrants && now < timed.at) {
                Some(at) => Departure { at, due_ms: None, takes_spares: is_at_once, ..timed },
                None => timed,
            });
        }
        let spaced = self
            .left_at
            .filter(|_| !self.is_urgent)
            .map_or(now, |at| at + self.spacing(now, routes));
        let spaced = match self.round {
            Round::Reading(until) => until,
            Round::Read => now,
            Round::None => spaced,
        };
        // The second proposer has a whole block to wait, so its copies can share fewer packets.
        let late =
            [Duration::from_millis((timing.block_interval_ms / 2).into()), first_pause(timing)];
        let untimed = proposers.iter().enumerate().filter_map(|(rank, &to)| {
            let entering = (has_entrants && rank == 0).then_some(spaced);
            let from = wanted_from(to).into_iter().chain(entering).min()?;
            Some((from, to))
        });
        let (from, to) = untimed.min_by_key(|&(from, _)| from)?;
        let at = from.max(now);
        Some(Departure {
            to,
            at,
            late: late.map(|it| at + it + routes.leeway(self.home, 2)),
            due_ms: None,
            takes_spares: true,
        })
    }

    /// Sends a proposer every frame that has a copy to come, and that it has not had.
    fn depart(
        &mut self,
        now: Moment,
        departure: Departure,
        times: (u64, Duration),
        depot: &mut Depot<'_>,
    ) {
        let network = depot.network;
        let calm = depot.routes.calm(now, self.home);
        let is_lagging = calm == LONGEST_CALM;
        let Departure { to, at, late, due_ms, takes_spares } = departure;
        // New requests go to the very next proposer, and not with a copy for the one after, unless packets are rare.
        let is_next = self.next_slot(now, depot.routes).is_some()
            || depot.routes.proposers(now, self.home)[0] == to;
        (self.sent_at, self.served_ms) = (now, due_ms.unwrap_or(self.served_ms));
        if (is_next || is_lagging) && !self.entrants.is_empty() {
            (self.left_at, self.is_urgent, self.round) = (Some(now), false, Round::None);
            if self.entrants.len() > 1 {
                self.crowded_until = now + first_pause(depot.routes.timing());
            }
            let entrants =
                self.entrants.drain(..).filter(|it| depot.waits.needs_home(it.id)).collect();
            let trip = |attempt| Trip::new(attempt, at, depot.routes);
            let since_ms = times.0.saturating_sub(calm.as_millis() as u64);
            self.riding.extend(
                Attempt::first(now, since_ms, entrants, network, depot.signer)
                    .into_iter()
                    .map(trip),
            );
        }

        if self.riding.iter().any(|it| !depot.signer.is_listed(network, it.attempt.frame.submitter))
        {
            depot.routes.outbox.ask_for_news(to, network);
        }

        let [mut wanted, mut spares, mut cancellations, mut co_paid, mut twins]: [Vec<Frame>; _] =
            Default::default();
        let (second, mut asks_again) = (depot.routes.second_path(now, to), false);
        let boards = |trip: &mut Trip| {
            let is_due = trip.copies.last().is_some_and(|&from| from <= now);
            (takes_spares || is_due) && trip.sent.insert(to)
        };
        for mut trip in Vec::from_iter(self.riding.extract_if(.., boards)) {
            let Trip { attempt, copies, is_new, is_late, pause, sent } = &mut trip;
            attempt.keep_only(network, |id| depot.waits.needs_home(id));
            // A frame that is no spare asks for its decisions too. A busy client's first round would draw too many copies.
            let is_early = copies.pop().is_some_and(|from| at.max(now) < from);
            let is_spare =
                attempt.place.is_some() && (is_early || (!*is_late && depot.routes.is_busy));
            asks_again |= *is_late && !is_spare && !attempt.are_cancellations;
            let is_renewed = attempt.renew(now, times, network, depot.signer);
            if is_renewed || *is_new {
                // A renewal is most likely for a queue, which more copies would only lengthen.
                let more = if mem::take(is_new) { &late[..] } else { &late[..1] };
                *copies = more.iter().rev().copied().collect();
                if !is_renewed && second.is_some_and(|it| sent.insert(it)) {
                    copies.pop();
                    twins.push(attempt.frame.clone());
                }
                if attempt.frame.requests().any(|it| !it.signatures.is_empty()) {
                    co_paid.push(attempt.frame.clone());
                }
            }
            let frames = match (attempt.are_cancellations, is_spare) {
                (true, _) => &mut cancellations,
                (false, true) => &mut spares,
                (false, false) => &mut wanted,
            };
            frames.push(attempt.frame.clone());
            if copies.is_empty() || (is_lagging && !attempt.are_cancellations) {
                let length = attempt.next_ends(times).fold(*pause, Duration::min);
                (*pause, *is_late) = ((*pause * 2).min(LONGEST_PAUSE), true);
                self.rest(now, length, trip);
            } else {
                self.riding.push(trip);
            }
        }
        let asked = || wanted.iter().flat_map(Frame::requests);
        if asks_again && !depot.routes.outbox.admits_copies(now, to, asked().count()) {
            asked().for_each(|it| depot.routes.outbox.lookup_again(to, it.request.key));
            spares.append(&mut wanted);
        }
        // A replica answers only a few cancellations of what it has decided.
        for frame in cancellations.iter() {
            frame.requests().for_each(|it| depot.routes.outbox.lookup_again(to, it.request.key));
        }
        depot.routes.outbox.send_frames(to, spares, ToReplica::SpareFrames);
        depot.routes.outbox.send_frames(to, wanted, ToReplica::Frames);
        depot.routes.outbox.send_frames(to, cancellations, ToReplica::Withdrawals);
        if let Some(second) = second {
            depot.routes.outbox.send_frames(second, twins, ToReplica::SpareFrames);
        }
        if !co_paid.is_empty()
            && let Some(awake) = depot.routes.awake(now, self.home)
        {
            depot.routes.outbox.send_frames(awake, co_paid, ToReplica::SpareFrames);
        }
    }
}

/// By then two blocks could have decided a request.
fn first_pause(timing: &Timing) -> Duration {
    Duration::from_millis(timing.decision_delay_ms()).min(LONGEST_PAUSE)
}
