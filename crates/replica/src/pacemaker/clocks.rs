//! What the date is, when this machine's clock may be wrong, and which blocks' dates to vote for.
//!
//! **Dating.** Each replica tells its peers what its clock shows, and one whose own is far from the
//! median of the seven goes by that median. With at most f liars, it lies between two correct
//! replicas' readings. Only uncorrected readings are told. Each is late by its way here, and
//! corrected ones would drag one another back for ever.
//!
//! Over a distance every replica goes by the median, with a crossing added to each peer's reading.
//! A sender that is wrong about the timetable by a few milliseconds misses a whole block there, and
//! the medians of two shards differ by much less than two machines' clocks do.
//!
//! **Voting.** A replica judges a block's date by its own clock, so a wrong date needs three
//! wrong clocks. It accepts a date that:
//!
//! - goes forward, to at most `clock_tolerance_ms` ahead of its clock;
//! - stays at the parent's, if that is too close for the ledger to step back from;
//! - steps back, from a date that it would not have accepted to one that its clock agrees with.
//!
//! So once a quorum's clocks are right, the next correct leader's block is accepted, whatever the
//! clocks did before. Liars alone cannot move the date by more than the tolerance.
//!
//! **Old dates.** After a stall a liar can date its block just after the parent. That does harm only
//! if the block starts a request that has since expired, or commits on a standing vote that has since
//! lapsed. Such a block is **overdue** if it came more than the tolerance after that, and gets no vote.
//! A lease is too short for that tolerance, so it is also [timed](super::view_ages) without any date.
//! A correct leader's next block aborts the request or asks for the vote, so nothing waits on this.
//! A clock that is ahead would find every block overdue, so four peers' clocks must bear it out. And a
//! slow shard's leaders leave out the requests that would be overdue by the time their block came.
//!
//! **Following.** Three clocks that are ahead can seem to be five, and cannot tell that they are wrong.
//! So each replica also tells how far it finds that five clocks have come, and repeats what three peers insist on.
//! The date that five replicas tell is the **common** one. Leaders date blocks by it, and voters call them overdue by it.
//! This is a reliable broadcast: if a date is common for one correct replica, three correct ones have told everyone,
//! so all vote by it in place of their own clocks, and repeat it, which makes it common for all.
//! Likewise nobody steps back from a date that three clocks still show. Either way the shard goes on with a wrong date,
//! where it would have had no quorum for any.
//!
//! Liars can move the date that each of the three tells, but never beyond what three correct clocks show. So a replica
//! is **outrun** once three peers have told any dates beyond its tolerance, and then votes by what three clocks show.

use std::{cmp::Ordering, iter::zip, time::Duration};

use tallyport_ledger::ShelfLife;
use tallyport_net::Clock;
use tallyport_protocol::{FAULTS, Header, PROMISE, QUORUM, REPLICAS, Request, Timing};

use super::{Pacemaker, timer::LIMIT};
use crate::messages::{Envelope, PeerMessage};

/// A reading is told again after this long, in case it was lost. Usually proposals carry it sooner.
const RETELL: Duration = Duration::from_secs(2);

/// Readings that keep pace with our clock for this long are not the backlog of a stall.
const STEADY: Duration = Duration::from_secs(1);

/// A peer insists on a date if it tells it after being in touch for this long. A replica that has just started
/// takes every peer to agree with it, and may hear none of them before a [`RETELL`].
const INSISTED: Duration = RETELL.saturating_add(STEADY);

/// We go on telling a date for this long after we last found it reached, so that peers hear us insist on it.
/// Otherwise liars could have us tell it often enough to make blocks overdue, and never long enough to be followed.
const KEPT: Duration = INSISTED.saturating_add(RETELL);

/// What a clock showed, and when by our monotonic clock.
#[derive(Clone, Copy)]
struct Reading {
    unix_ms: u64,
    taken: Duration,
}

impl Reading {
    fn run_on(self, now: Duration) -> u64 {
        self.unix_ms.saturating_add(now.saturating_sub(self.taken).as_millis() as u64)
    }
}

#[derive(Default)]
pub(super) struct Clocks {
    /// Each peer's latest.
    heard: [Option<Reading>; REPLICAS],
    /// What the peers' clocks show.
    shown: Dates,
    /// What each peer finds that a quorum's clocks have reached.
    reached: Dates,
    /// What we last told of both.
    told: Option<[Reading; 2]>,
    /// The furthest that we have lately found a quorum's clocks to have reached.
    kept: Option<Reading>,
    /// Until when peers may be repeating a date that we had only supposed, before a first reading.
    echo_until: Duration,
    /// Since when each peer has been heard without a break, and so has not started again.
    in_touch_since: [Option<Duration>; REPLICAS],
    /// The dates that each peer has [insisted](INSISTED) on.
    insisted: Dates,
    /// The last of those that was beyond our tolerance.
    outrunning: [Option<Reading>; REPLICAS],
}

/// A date that each peer tells again and again.
#[derive(Default)]
struct Dates {
    /// Each peer's furthest on, since it last agreed with our clock or ran [steadily](STEADY). A reading
    /// that was held up in a stall looks like a clock that has been set back, and must not excuse an old block.
    furthest: [Option<Reading>; REPLICAS],
    /// Each peer's earliest with which all its later ones agree.
    steady_since: [Option<Reading>; REPLICAS],
}

impl Clocks {
    /// A reading that is a little behind the last was probably held up, so it counts for only a
    /// millisecond. One that is far behind is of a clock that has been set.
    fn heard(&mut self, peer: u8, unix_ms: u64, now: Duration, timing: &Timing) {
        let heard = &mut self.heard[usize::from(peer)];
        let last_ms = heard.map(|it| it.run_on(now)).filter(|&it| !disagree(it, unix_ms, timing));
        let unix_ms = unix_ms.max(last_ms.unwrap_or(0).saturating_sub(1));
        *heard = Some(Reading { unix_ms, taken: now });
    }

    /// How far we find a quorum's clocks to have come. The word of f + 1 peers will do for that,
    /// or our one slow link would let two liars excuse an old block to everyone.
    ///
    /// Soon after a first reading, a word counts only as far as its teller's clock. Beyond that it may be our own, come back.
    fn reached_ms(&self, Reading { unix_ms, taken: now }: Reading) -> u64 {
        let mut words_ms = self.words_ms(now);
        if now < self.echo_until {
            for (word_ms, shown) in zip(&mut words_ms, self.shown.furthest) {
                *word_ms = shown.map_or(0, |it| it.run_on(now)).min(*word_ms);
            }
        }
        self.shown.quorums_ms(unix_ms, now).max(latest_of(FAULTS + 1, words_ms).min(unix_ms))
    }

    /// Notes that date before a peer's reading can lower it. A peer's first reading takes nothing back,
    /// since we had only supposed that it agreed with us. So that one ends what we keep.
    fn keep(&mut self, peer: u8, own: Reading, timing: &Timing) {
        let found = Reading { unix_ms: self.reached_ms(own), ..own };
        let is_further = |kept: Reading| {
            own.taken < kept.taken + KEPT
                && kept.run_on(own.taken).min(own.unix_ms)
                    > found.unix_ms.saturating_add(timing.heartbeat_ms.into())
        };
        if self.heard[usize::from(peer)].is_none() {
            (self.kept, self.echo_until) = (None, own.taken + KEPT);
        } else if !self.kept.is_some_and(is_further) {
            self.kept = Some(found);
        }
    }

    /// Notes a peer's word on how far a quorum's clocks have come. The wait is for the peer, and not for
    /// its date to hold still, so that liars cannot make it begin again.
    fn heed(&mut self, peer: u8, reached_ms: u64, own: Reading, timing: &Timing) {
        self.reached.heard(peer, reached_ms, own, timing);
        let peer = usize::from(peer);
        // A machine that loses power closes no link.
        if self.heard[peer].is_some_and(|last| last.taken + KEPT < own.taken) {
            self.in_touch_since[peer] = None;
        }
        let since = *self.in_touch_since[peer].get_or_insert(own.taken);
        if since + INSISTED <= own.taken {
            self.insisted.heard(peer as u8, reached_ms, own, timing);
            if is_beyond(own.unix_ms, reached_ms, timing) {
                self.outrunning[peer] = Some(Reading { unix_ms: reached_ms, ..own });
            }
        }
    }

    /// The date that each peer has insisted on, and not taken back.
    fn words_ms(&self, now: Duration) -> [u64; REPLICAS] {
        let date_ms = |reading: Option<Reading>| reading.map_or(0, |it| it.run_on(now));
        let of_peer = |peer: usize| {
            date_ms(self.insisted.furthest[peer]).min(date_ms(self.reached.furthest[peer]))
        };
        std::array::from_fn(of_peer)
    }

    /// Whether f + 1 peers have found dates beyond our tolerance reached, so lately that they may still date blocks by them.
    fn is_outrun(&self, own_ms: u64, now: Duration, timing: &Timing) -> bool {
        let recent = self.outrunning.iter().flatten().filter(|it| now < it.taken + KEPT + INSISTED);
        recent.filter(|it| is_beyond(own_ms, it.run_on(now), timing)).count() > FAULTS
    }

    /// Notes that a peer's link has closed, so that it may have started again when it is next heard.
    pub(super) fn hung_up(&mut self, peer: u8) {
        self.in_touch_since[usize::from(peer)] = None;
    }

    /// A peer that has not been heard counts as agreeing with us.
    fn median_ms(&self, own_ms: u64, now: Duration) -> u64 {
        let mut readings = self.heard.map(|reading| reading.map_or(own_ms, |it| it.run_on(now)));
        *readings.select_nth_unstable(REPLICAS / 2).1
    }

    /// The latest date that f + 1 clocks show, ours included.
    fn vouched_ms(&self, own_ms: u64, me: u8, now: Duration) -> u64 {
        let mut readings = self.heard.map(|reading| reading.map_or(0, |it| it.run_on(now)));
        readings[usize::from(me)] = own_ms;
        latest_of(FAULTS + 1, readings)
    }
}

impl Dates {
    fn heard(&mut self, peer: u8, unix_ms: u64, own: Reading, timing: &Timing) {
        let since = &mut self.steady_since[usize::from(peer)];
        since.take_if(|it| disagree(it.run_on(own.taken), unix_ms, timing));
        let since = *since.get_or_insert(Reading { unix_ms, ..own });
        let is_steady = since.taken + STEADY <= own.taken;
        let furthest = &mut self.furthest[usize::from(peer)];
        let unix_ms = match disagree(own.unix_ms, unix_ms, timing) {
            true if is_steady => unix_ms,
            true => unix_ms.max(furthest.map_or(0, |it| it.run_on(own.taken))),
            false => unix_ms.max(own.unix_ms),
        };
        *furthest = Some(Reading { unix_ms, ..own });
    }

    /// The latest date that a quorum has reached, we among them. A peer that has not been heard
    /// counts as agreeing with us, or liars could excuse an old block as a shard starts again.
    fn quorums_ms(&self, own_ms: u64, now: Duration) -> u64 {
        let readings = self.furthest.map(|reading| reading.map_or(own_ms, |it| it.run_on(now)));
        own_ms.min(latest_of(QUORUM, readings))
    }
}

/// The latest date that so many of these have reached.
fn latest_of(count: usize, mut dates_ms: [u64; REPLICAS]) -> u64 {
    *dates_ms.select_nth_unstable(REPLICAS - count).1
}

/// Whether two clocks disagree. A heartbeat is longer than a reading's way here.
fn disagree(one_ms: u64, other_ms: u64, timing: &Timing) -> bool {
    one_ms.abs_diff(other_ms) > u64::from(timing.heartbeat_ms)
}

/// Whether a date is too far ahead of ours to vote for.
fn is_beyond(ours_ms: u64, theirs_ms: u64, timing: &Timing) -> bool {
    theirs_ms.saturating_sub(ours_ms) > u64::from(timing.clock_tolerance_ms)
}

impl Pacemaker {
    /// The time by which we date blocks and judge their age.
    pub fn date_ms(&self, clock: &dyn Clock) -> u64 {
        let (own_ms, timing) = (clock.unix_ms(), self.network.timing());
        let median_ms = self.clocks.median_ms(own_ms, clock.elapsed() + self.pace.crossing());
        let is_distant = timing.crossing_ms() > 0;
        if is_distant || disagree(own_ms, median_ms, timing) { median_ms } else { own_ms }
    }

    /// The date of a block that we make now, on a parent of this date.
    ///
    /// Voters do not go by the median, and liars can move it. So the date is never far from the common one, if we would
    /// vote for that. Beyond it voters may refuse the date, and behind it call the block overdue. A peer that has yet
    /// to insist on any date counts as telling the median.
    pub fn block_date_ms(&self, clock: &dyn Clock, parent_ms: u64) -> u64 {
        let (median_ms, now) = (self.date_ms(clock), clock.elapsed());
        let mut told = std::array::from_fn(|peer| {
            let has_insisted = self.clocks.insisted.furthest[peer].is_some();
            let word = self.clocks.reached.furthest[peer].filter(|_| has_insisted);
            word.map_or(median_ms, |it| it.run_on(now))
        });
        told[usize::from(self.me.index)] = self.reached_ms(clock);
        // A clock that no peer shares is no reason to doubt their word.
        let mut peers = (0..REPLICAS as u8).filter(|&peer| peer != self.me.index);
        let is_alone = peers.all(|peer| self.is_misdated(peer, clock));
        let most_ms = if is_alone { u64::MAX } else { self.followed_ms(clock, clock.unix_ms()) };
        let common_ms = latest_of(QUORUM, told).min(most_ms);
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        let is_near = median_ms.abs_diff(common_ms) <= tolerance_ms;
        self.unless_kept(clock, parent_ms, if is_near { median_ms } else { common_ms })
    }

    /// `date_ms`, unless that is a step back which f + 1 clocks would not take. Then it is theirs.
    fn unless_kept(&self, clock: &dyn Clock, parent_ms: u64, date_ms: u64) -> u64 {
        if Header::child_time_ms(parent_ms, date_ms) >= parent_ms {
            return date_ms;
        }
        self.follow(
            date_ms,
            self.clocks.vouched_ms(clock.unix_ms(), self.me.index, clock.elapsed()),
        )
    }

    /// `ours_ms`, unless `theirs_ms` is beyond its tolerance.
    fn follow(&self, ours_ms: u64, theirs_ms: u64) -> u64 {
        if is_beyond(ours_ms, theirs_ms, self.network.timing()) { theirs_ms } else { ours_ms }
    }

    /// `own_ms`, or the later date by which f + 1 peers' word has us vote.
    fn followed_ms(&self, clock: &dyn Clock, own_ms: u64) -> u64 {
        let (Self { clocks, .. }, unix_ms, now) = (self, clock.unix_ms(), clock.elapsed());
        let is_outrun = clocks.is_outrun(unix_ms, now, self.network.timing());
        let shown_ms = if is_outrun { clocks.vouched_ms(unix_ms, self.me.index, now) } else { 0 };
        self.follow(own_ms, self.repeated_ms(unix_ms, now).max(shown_ms))
    }

    /// What f + 1 peers insist on, as far as f + 1 clocks show it. Otherwise it would go round for ever once the clocks were right.
    fn repeated_ms(&self, own_ms: u64, now: Duration) -> u64 {
        let insisted_ms = latest_of(FAULTS + 1, self.clocks.words_ms(now));
        insisted_ms.min(self.clocks.vouched_ms(own_ms, self.me.index, now))
    }

    pub fn heard_clock(&mut self, peer: u8, unix_ms: u64, reached_ms: u64, clock: &dyn Clock) {
        let own = Reading { unix_ms: clock.unix_ms(), taken: clock.elapsed() };
        self.clocks.keep(peer, own, self.network.timing());
        self.clocks.heed(peer, reached_ms, own, self.network.timing());
        self.clocks.heard(peer, unix_ms, own.taken, self.network.timing());
        self.clocks.shown.heard(peer, unix_ms, own, self.network.timing());
    }

    /// Whether a peer's clock is so far from ours that it may refuse the blocks that we accept.
    pub(super) fn is_misdated(&self, peer: u8, clock: &dyn Clock) -> bool {
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        let reading = self.clocks.heard[usize::from(peer)];
        reading
            .is_some_and(|it| it.run_on(clock.elapsed()).abs_diff(clock.unix_ms()) > tolerance_ms)
    }

    /// What to tell the peers of our clock.
    pub fn tell_clock(&mut self, clock: &dyn Clock) -> Envelope {
        let (now, dates_ms @ [unix_ms, reached_ms]) = (clock.elapsed(), self.own_dates_ms(clock));
        self.clocks.told = Some(dates_ms.map(|unix_ms| Reading { unix_ms, taken: now }));
        Envelope::Shard(match disagree(unix_ms, reached_ms, self.network.timing()) {
            true => PeerMessage::FastClock(unix_ms, reached_ms),
            false => PeerMessage::Clock(unix_ms),
        })
    }

    /// What our clock shows, and how far we say that a quorum's clocks have come.
    fn own_dates_ms(&self, clock: &dyn Clock) -> [u64; 2] {
        [clock.unix_ms(), self.reached_ms(clock)]
    }

    /// The furthest that we have lately found a quorum's clocks to be, as far as ours agrees. Beyond ours we repeat our peers' word.
    fn reached_ms(&self, clock: &dyn Clock) -> u64 {
        let (Self { clocks, .. }, unix_ms, now) = (self, clock.unix_ms(), clock.elapsed());
        let kept = clocks.kept.filter(|it| now < it.taken + KEPT);
        let kept_ms = kept.map_or(0, |it| it.run_on(now)).min(unix_ms);
        let repeated_ms = self.repeated_ms(unix_ms, now);
        match is_beyond(unix_ms, repeated_ms, self.network.timing()) {
            true => repeated_ms,
            false => clocks.reached_ms(Reading { unix_ms, taken: now }).max(kept_ms),
        }
    }

    /// Whether our clock has been set since we told it. That is news which does not wait for a tick.
    pub fn was_clock_set(&self, clock: &dyn Clock, now: Duration) -> bool {
        let told_ms = self.clocks.told.map(|[shown, _]| shown.run_on(now));
        told_ms.is_some_and(|it| disagree(it, clock.unix_ms(), self.network.timing()))
    }

    /// Keeps the peers from going by a reading of a clock that has since been set.
    pub fn retell_clock(&mut self, clock: &dyn Clock, now: Duration) -> Option<Envelope> {
        // Only a new reading counts as insisting, and a late view may be waiting for that.
        let is_disputed = self.timer.entered + self.pace.heartbeat() < now
            && (0..REPLICAS as u8).any(|peer| self.is_misdated(peer, clock));
        let pause = if is_disputed { self.pace.heartbeat().min(RETELL) } else { RETELL };
        let is_stale = |(told, date_ms): (Reading, u64)| {
            told.taken + pause <= now || disagree(told.run_on(now), date_ms, self.network.timing())
        };
        let is_due = |told| zip(told, self.own_dates_ms(clock)).any(is_stale);
        self.clocks.told.is_none_or(is_due).then(|| self.tell_clock(clock))
    }

    /// Whether a block was overdue when it `arrived`. So a slow vote does not make it so.
    pub fn is_overdue(&self, clock: &dyn Clock, life: ShelfLife, arrived: Duration) -> bool {
        let now = clock.elapsed();
        let [_, reached_ms] = self.own_dates_ms(clock);
        let date_ms = self.clocks.reached.quorums_ms(reached_ms, now);
        let arrived_ms = date_ms.saturating_sub(now.saturating_sub(arrived).as_millis() as u64);
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        arrived_ms.saturating_sub(life.until_ms) > tolerance_ms
            || self.had_lapsed(life.lease_view, arrived)
    }

    /// Whether starting this request could make a block of this date overdue, if the block's way to
    /// the voters takes as long as has passed since its parent. Each lost view adds to that.
    /// The way may take the whole wait, since a lost block is sent again. A view has no long wait once its
    /// block is overdue, so a leader that has lost its last turn allows for all of it, however fresh the parent.
    pub fn risks_being_overdue(
        &self,
        request: &Request,
        view: u64,
        parent_ms: u64,
        time_ms: u64,
    ) -> bool {
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        let margin_ms = time_ms.saturating_sub(parent_ms).saturating_sub(tolerance_ms);
        let wait = self.timer.waits.wait();
        let is_wary = wait > LIMIT && self.reputation.were_last_turns_lost(self.me.index, view, 1);
        let least = if is_wary { wait } else { Duration::ZERO };
        let margin = Duration::from_millis(margin_ms).clamp(least, PROMISE.max(wait));
        let margin_ms = margin.as_millis() as u64;
        !request.has_expired(time_ms) && request.has_expired(time_ms.saturating_add(margin_ms))
    }

    /// Whether we would now vote for a block of this date, on a parent of that one.
    pub fn accepts_date(&self, clock: &dyn Clock, parent_ms: u64, time_ms: u64) -> bool {
        let own_ms = self.followed_ms(clock, self.unless_kept(clock, parent_ms, clock.unix_ms()));
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        let is_future = |time_ms: u64| time_ms.saturating_sub(own_ms) > tolerance_ms;
        match time_ms.cmp(&parent_ms) {
            Ordering::Greater => !is_future(time_ms),
            Ordering::Equal => Header::child_time_ms(parent_ms, own_ms) >= parent_ms,
            Ordering::Less => is_future(parent_ms) && time_ms.abs_diff(own_ms) <= tolerance_ms,
        }
    }
}
