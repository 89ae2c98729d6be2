//! Who leads a shard, and whom to send work to.
//!
//! The lead passes on with every view. Work is sent straight to the next two replicas that are
//! likely to propose, so it is already in place when the first of them fails. A wrong guess costs
//! one more hop: whoever gets the work passes it on.
//!
//! A shard with work keeps to a **timetable**: one block in each interval since the Unix epoch.
//! An absent leader takes no slot, and the blocks after a late one catch up. So one header
//! tells a sender who proposes when. On one machine each shard has a slot of its own, so that they
//! do not all want it at once. Over a distance they [share one](Timing::in_step).

use borsh::BorshSerialize;

use crate::{Header, REPLICAS, ShardId, Timing, term};

/// The index of the replica that leads `view`.
pub fn leader(shard: ShardId, view: u64) -> u8 {
    let count = REPLICAS as u64;
    ((u64::from(shard.0) + view % count) % count) as u8
}

/// [`Header::absent`] for a child of `parent` in `view`.
pub fn absent(parent: &Header, view: u64) -> u8 {
    let bit = |view| 1 << leader(parent.shard, view);
    let skipped = (term::parent_view(parent, view) + 1..view).take(REPLICAS);
    skipped.fold(parent.absent, |absent, view| absent | bit(view)) & !bit(view)
}

/// The leaders from `view` on, without the absent, round and round.
pub fn upcoming(shard: ShardId, view: u64, absent: u8) -> impl Iterator<Item = u8> {
    let (first, absent) = (usize::from(leader(shard, view)), useful(absent));
    (0..REPLICAS as u8).cycle().skip(first).filter(move |index| absent & (1 << index) == 0)
}

/// Most leaders are absent only after an outage. Those will lead again, and the rest may all be liars.
fn useful(absent: u8) -> u8 {
    let absent = absent % (1 << REPLICAS);
    if absent.count_ones() as usize > REPLICAS / 2 { 0 } else { absent }
}

/// [`Header::beat_ms`] for a child of `parent` in `view`. A wait for a failed leader does not count.
pub fn beat_ms(parent: &Header, view: u64, time_ms: u64) -> u16 {
    let step_ms = u16::try_from(time_ms.saturating_sub(parent.time_ms)).unwrap_or(0);
    if view == parent.view + 1 { step_ms } else { step_ms.min(parent.beat_ms) }
}

/// By the timetable, how long after a block of this time the `count`th block after it is due.
pub fn wait_ms(shard: ShardId, time_ms: u64, count: u64, timing: &Timing) -> u64 {
    let (interval_ms, late_ms) =
        (u64::from(timing.block_interval_ms), late_ms(shard, time_ms, timing));
    let step_ms = interval_ms / 4;
    if late_ms + step_ms <= interval_ms {
        count * interval_ms - late_ms.min(count * step_ms)
    } else {
        count * interval_ms + interval_ms - late_ms
    }
}

/// How long after the shard's latest slot this time is.
fn late_ms(shard: ShardId, time_ms: u64, timing: &Timing) -> u64 {
    // Steps of 2¹⁶ divided by the golden ratio spread any number of shards evenly.
    let (interval_ms, place) = (u64::from(timing.block_interval_ms), shard.0.wrapping_mul(40_503));
    let slot_ms = if timing.in_step { 0 } else { (interval_ms * u64::from(place)) >> u16::BITS };
    (time_ms % interval_ms + interval_ms - slot_ms) % interval_ms
}

/// As much of a [`Header`] as tells who proposes after it, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
#[expect(missing_docs, reason = "the fields are the header's")]
pub struct Rotation {
    pub shard: ShardId,
    pub view: u64,
    pub time_ms: u64,
    pub absent: u8,
    pub beat_ms: u16,
}

impl From<&Header> for Rotation {
    fn from(&Header { shard, view, time_ms, absent, beat_ms, .. }: &Header) -> Self {
        Self { shard, view, time_ms, absent, beat_ms }
    }
}

/// A proposal that is to come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    /// The index of its proposer.
    pub leader: u8,
    /// When its inputs are chosen, in milliseconds since the Unix epoch.
    pub due_ms: u64,
}

/// The proposals that a message can still reach if it gets to the header's shard at `arrival_ms`,
/// in order and without end. A shard that is idle or short of CPU has left the timetable, and is
/// expected to go on at the beat of this header.
pub fn turns<'a>(
    header: &Header,
    timing: &'a Timing,
    arrival_ms: u64,
) -> impl Iterator<Item = Turn> + use<'a> {
    turns_after(header.into(), timing, arrival_ms)
}

/// The same, given only the header's rotation.
pub fn turns_after(
    Rotation { shard, view, time_ms, absent, beat_ms }: Rotation,
    timing: &Timing,
    arrival_ms: u64,
) -> impl Iterator<Item = Turn> {
    let (interval_ms, beat_ms) = (u64::from(timing.block_interval_ms), u64::from(beat_ms));
    let was_punctual = late_ms(shard, time_ms.saturating_sub(beat_ms), timing) <= interval_ms / 16;
    let keeps_time = beat_ms <= interval_ms * 5 / 4 || (was_punctual && beat_ms < 2 * interval_ms);
    let wait_ms = move |count| {
        if keeps_time { wait_ms(shard, time_ms, count, timing) } else { count * beat_ms }
    };
    let age_ms = arrival_ms.saturating_sub(time_ms).min(u32::MAX.into());
    let nearly = (age_ms / if keeps_time { interval_ms } else { beat_ms }).saturating_sub(1);
    let missed = (nearly..).find(|&count| wait_ms(count + 1) > age_ms).unwrap_or(nearly);
    let present = REPLICAS as u64 - u64::from(useful(absent).count_ones());
    let leaders = upcoming(shard, view.wrapping_add(1), absent).skip((missed % present) as usize);
    let turn =
        move |(leader, count)| Turn { leader, due_ms: time_ms.saturating_add(wait_ms(count)) };
    leaders.zip(missed + 1..).map(turn)
}

/// The next two likely proposers of a shard when a message that leaves now gets there, judging by a
/// header of it that is `age_ms` old.
pub fn expected(header: &Header, age_ms: u64, timing: &Timing) -> [u8; 2] {
    let arrival_ms = header.time_ms.saturating_add(age_ms).saturating_add(timing.crossing_ms());
    let mut turns = turns(header, timing, arrival_ms);
    [(); 2].map(|()| turns.next().expect("the rotation has no end").leader)
}
