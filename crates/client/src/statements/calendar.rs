//! Which periods are over, and in which an entry counts, whatever the shard's date has done.
//!
//! **A period ends with the first block that is booked at its end or later.** From format 3 on, each block states its
//! [booked date](tallyport_protocol::booked). For an earlier block the reader works it out, from the shard's certified
//! [jumps](tallyport_protocol::Jumps). It is then the furthest date that the shard has had.
//!
//! By that rule alone one block of the year 2090 would end every day until then. So a [leap](Jump::LEAP_MS) that is
//! taken back has ended no period, and a reader calls none over by a leap that its own clock has not made. A date can also
//! be far ahead with no leap to show it, as in a first block. So any fall of that size reopens its dates, if it lasts.
//!
//! Once a shard has switched to format 3, the date of the switch stands in for the reader's clock, and no later jump
//! counts. So the earlier periods are frozen too.

use std::{ops::Range, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tallyport_protocol::{
    CooperativeId, Departure, Entry, Era, Header, Jump, QUORUM, ReplicaId, STAY_HEIGHTS, ShardId,
};

use crate::{Client, Error, Pulse, Statement};

/// How far a leap may land beyond a reader's clock. One that is taken back has landed twice as far beyond the truth.
const CREDIBLE_MS: u64 = Jump::LEAP_MS / 2;

/// The first wire that has the question for jumps. A replica that lacks it has noted none.
const WIRE_WITH_JUMPS: u8 = 8;

/// How long a replica has to answer, before it is asked what it runs.
const PATIENCE: Duration = Duration::from_secs(1);

/// The pause before one that is behind, or away, is asked again.
const PAUSE: Duration = Duration::from_millis(100);

/// What a shard's jumps up to some block come to.
#[derive(Default)]
pub(super) struct Calendar {
    /// Each jump's block, and the furthest date before it that still counts.
    floors: Vec<(u64, u64)>,
    /// The dates that were leapt over and not returned to, ascending.
    leaps: Vec<Range<u64>>,
}

impl Calendar {
    /// `date_ms` is the last block's, and `own_ms` the reader's clock.
    fn new(jumps: &[&Jump], date_ms: u64, own_ms: u64) -> Self {
        let ends = jumps.iter().skip(1).map(|it| it.from.time_ms).chain([date_ms]);
        let runs = jumps.iter().zip(ends).map(|(it, end)| it.to.header().time_ms..end);
        let (runs, mut calendar) = (Vec::from_iter(runs), Self::default());
        for (place, jump) in jumps.iter().enumerate() {
            calendar.add(jump, &runs[place..], own_ms);
        }
        calendar
    }

    /// What those before format 3 came to, at a switch of this date.
    fn frozen(jumps: &[&Jump], switch_ms: u64) -> Self {
        let earlier = jumps.partition_point(|it| !it.to.header().has_format_3());
        Self::new(&jumps[..earlier], switch_ms, switch_ms)
    }

    /// Adds the next jump. `runs` are the dates that the shard has gone through since, between jumps.
    fn add(&mut self, jump: &Jump, runs: &[Range<u64>], own_ms: u64) {
        let &Header { height, time_ms: to_ms, .. } = jump.to.header();
        let mut furthest_ms = self.floor_ms(height).max(jump.from.time_ms);
        // A leap may have been true, and the fall not. So it stands until the shard has been back for longer than it was beyond.
        while let Some(leap) = self.leaps.pop_if(|it| {
            it.end.saturating_sub(to_ms) > Jump::LEAP_MS
                && (furthest_ms.saturating_sub(it.end) < spent_in(it, runs)
                    || is_correction(to_ms..furthest_ms, runs, own_ms))
        }) {
            furthest_ms = leap.start;
        }
        if to_ms.saturating_sub(furthest_ms) > Jump::LEAP_MS {
            self.leaps.push(furthest_ms..to_ms);
        } else if is_correction(to_ms..furthest_ms, runs, own_ms) {
            self.leaps.retain(|it| it.end <= to_ms);
            furthest_ms = to_ms;
        }
        self.floors.push((height, furthest_ms));
    }

    fn floor_ms(&self, height: u64) -> u64 {
        self.floors[..self.floors.partition_point(|it| it.0 <= height)].last().map_or(0, |it| it.1)
    }

    /// The date at which an entry counts. Within one era it never falls.
    pub fn booked_ms(&self, entry: &Entry) -> u64 {
        self.floor_ms(entry.height).max(entry.booked_ms)
    }

    /// The latest end of a period that is over, as of a statement's block and by the reader's clock.
    pub fn closed_ms(&self, count: &Statement, own_ms: u64) -> u64 {
        if count.switch.is_some() {
            return self.floor_ms(u64::MAX).max(count.booked_ms);
        }
        let doubted = self.leaps.iter().find(|it| !is_credible(it.end, own_ms));
        let closed_ms = doubted.map_or(self.floor_ms(u64::MAX).max(count.time_ms), |it| it.start);
        if closed_ms.saturating_sub(own_ms) > Jump::LEAP_MS { own_ms } else { closed_ms }
    }
}

/// Whether a fall over these dates put fast clocks right, rather than right ones behind.
///
/// It did if the shard has gone through half of them again. Until well after that, the reader's clock tells.
fn is_correction(fall: Range<u64>, runs: &[Range<u64>], own_ms: u64) -> bool {
    let size_ms = fall.end.saturating_sub(fall.start);
    size_ms > Jump::LEAP_MS
        && (own_ms < fall.end - size_ms / 4 || spent_in(&fall, runs) >= size_ms / 2)
}

/// How long these runs were among these dates.
fn spent_in(dates: &Range<u64>, runs: &[Range<u64>]) -> u64 {
    let each =
        runs.iter().map(|it| it.end.min(dates.end).saturating_sub(it.start.max(dates.start)));
    each.fold(0, u64::saturating_add)
}

/// Whether a reader would believe a leap to this date.
pub(super) fn is_credible(date_ms: u64, own_ms: u64) -> bool {
    date_ms.saturating_sub(own_ms) <= CREDIBLE_MS
}

impl Client {
    /// The dates that a shard had leapt over by its pulse, and not returned to.
    pub async fn leaps(&self, shard: ShardId, pulse: &Pulse) -> Result<Vec<Range<u64>>, Error> {
        let read = |jumps: &[&Jump]| Calendar::new(jumps, pulse.time_ms, pulse.time_ms).leaps;
        self.with_jumps(shard, pulse.height, read).await
    }

    /// How far a shard's leaps up to a height have [put off](Jump::leapt_ms) the end of a period that began before format 3.
    pub async fn leapt_ms(&self, shard: ShardId, height: u64, end_ms: u64) -> Result<u64, Error> {
        let read = |jumps: &[&Jump]| Jump::leapt_ms(jumps.iter().copied(), end_ms);
        self.with_jumps(shard, height, read).await
    }

    /// A cooperative's calendar as of a statement's block.
    pub(super) async fn calendar(
        &self,
        cooperative: CooperativeId,
        count: &Statement,
        own_ms: u64,
    ) -> Result<Calendar, Error> {
        #[expect(clippy::disallowed_fields, reason = "the switch freezes the calendar")]
        let read = |jumps: &[&Jump]| match count.switch {
            Some(switch) => Calendar::frozen(jumps, switch.date_ms),
            None => Calendar::new(jumps, count.time_ms, own_ms),
        };
        self.with_first_jumps(cooperative, count, read).await
    }

    /// Reads all the jumps that a quorum knows of a cooperative's first shard, which it cannot have left before format 3.
    pub(super) async fn with_first_jumps<T>(
        &self,
        cooperative: CooperativeId,
        &Statement { mut height, ref departures, .. }: &Statement,
        read: impl FnOnce(&[&Jump]) -> T,
    ) -> Result<T, Error> {
        let shard = self.network().stays(cooperative)[0].shard;
        if !departures.is_empty() {
            height = match self.latest(shard).filter(|it| it.header.has_format_3()) {
                Some(seen) => seen.header.height,
                None => self.pulse(shard).await?.height,
            };
        }
        self.with_jumps(shard, height, read).await
    }

    /// The furthest date by which a cooperative's entries from `since_ms` on may have been pruned, as of a statement's block.
    pub(super) async fn furthest_ms(
        &self,
        cooperative: CooperativeId,
        count: &Statement,
        since_ms: u64,
    ) -> Result<u64, Error> {
        // A former home has gone on pruning by its own dates.
        if Departure::before(&count.departures, since_ms).len() < count.departures.len() {
            return Ok(u64::MAX);
        }
        let fallen_ms = self.most_of_falls(cooperative, count, |it| it.from.time_ms).await?;
        Ok(fallen_ms.max(count.time_ms))
    }

    /// A date before which every entry is booked that a former home has, or that is itself dated before `date_ms`.
    ///
    /// An entry is booked beyond its own date only while the booked date stands: at the plan's, at an arrival's, or after a step back.
    pub(super) async fn booked_before_ms(
        &self,
        cooperative: CooperativeId,
        count: &Statement,
        calendar: &Calendar,
        date_ms: u64,
    ) -> Result<u64, Error> {
        let stood_ms = |fall: &Jump| match fall.to.header() {
            to if to.time_ms < date_ms => calendar.floor_ms(to.height).max(to.booked_ms()),
            _ => 0,
        };
        let planned_ms =
            self.network().first_booked_ms(self.home_at(cooperative, count)).unwrap_or(0);
        let fallen_ms = self.most_of_falls(cooperative, count, stood_ms).await?;
        let departed_ms = count.departures.iter().map(|it| it.last_ms);
        let stood_ms = departed_ms.fold(planned_ms.max(fallen_ms), u64::max);
        Ok(date_ms.max(stood_ms.saturating_add(1)))
    }

    /// The shard that has given a cooperative's count.
    fn home_at(&self, cooperative: CooperativeId, count: &Statement) -> ShardId {
        self.network().stays(cooperative)[count.departures.len()].shard
    }

    /// The greatest `figure` of that shard's steps back before the count's block, or 0. If one was not noted, that is any.
    async fn most_of_falls(
        &self,
        cooperative: CooperativeId,
        count @ &Statement { height, era, .. }: &Statement,
        figure: impl Fn(&Jump) -> u64,
    ) -> Result<u64, Error> {
        if era == Era::default() {
            return Ok(0);
        }
        let most = |jumps: &[&Jump]| {
            let falls = jumps.iter().filter(|it| it.to.header().time_ms < it.from.time_ms);
            let are_all = falls.clone().fold(Era::default(), |era, _| era.next()) == era;
            if are_all { falls.map(|it| figure(it)).fold(0, u64::max) } else { u64::MAX }
        };
        self.with_jumps(self.home_at(cooperative, count), height % STAY_HEIGHTS, most).await
    }

    async fn with_jumps<T>(
        &self,
        shard: ShardId,
        height: u64,
        read: impl FnOnce(&[&Jump]) -> T,
    ) -> Result<T, Error> {
        let asked = shard.replicas().map(|replica| self.learn_jumps(replica, height));
        let told = FuturesUnordered::from_iter(asked).filter(|&has_told| ready(has_told));
        if told.take(QUORUM).count().await < QUORUM {
            return Err(Error::Unavailable(shard));
        }
        Ok(self.shared.with_core(|core, _| {
            let jumps = core.jumps(shard).iter().filter(|it| it.from.height < height);
            read(&Vec::from_iter(jumps))
        }))
    }

    /// Returns whether the replica has told what it knows up to this height.
    async fn learn_jumps(&self, replica: ReplicaId, height: u64) -> bool {
        let clock = &self.shared.clock;
        let (deadline, mut patience) = (clock.elapsed().saturating_add(self.deadline), PATIENCE);
        while clock.elapsed() < deadline {
            let has_told =
                match self.start(|core, now| core.ask_for_jumps(now, replica, patience)).await {
                    Ok(its) => its >= height,
                    Err(_) => (self.status(replica).await)
                        .is_ok_and(|it| it.program.wires.newest < WIRE_WITH_JUMPS),
                };
            if has_told {
                return true;
            }
            clock.sleep_until(clock.elapsed() + PAUSE).await;
            patience = patience.saturating_mul(2).min(deadline.saturating_sub(clock.elapsed()));
        }
        false
    }
}
