//! How many legs one cooperative may have *in flight*: sent to its home, and not yet decided there.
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
//! - [`TARGET`], or three times what the manifest expects of a decision. It is twice that for another shard's window, which
//!   should bind only when that shard is the slower.
//! - The time of [`BLOCKS`] blocks, which covers stalls and slow disks.
//! - Twice the [path](Path), for transfers that all await another shard's vote.
//!
//! Home's window counts every request. Each other shard has one too, for the requests that visit it, since those may wait
//! at home for room in its stream.

use std::{collections::BTreeMap, iter, ops::RangeInclusive, time::Duration};

use tallyport_protocol::{Few, Header, MAX_LEGS, Network, REPLICAS, ShardId};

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

/// What a window counts: all requests, or those that visit another shard.
pub type Way = Option<ShardId>;

/// Home's way, and then these shards'.
pub fn ways(abroad: &[ShardId]) -> impl Iterator<Item = Way> {
    iter::once(None).chain(abroad.iter().copied().map(Some))
}

/// What the windows knew when they let a request go.
pub struct Flight {
    weight: u32,
    at: Moment,
    /// Home's height, and its count of decisions.
    home: (u64, u64),
    /// The first size and the target of that home.
    terms: (u32, Duration),
    /// The count of decided legs on each of its [ways].
    decided: Few<u64>,
}

#[derive(Default)]
pub struct Windows(BTreeMap<Way, Window>);

#[derive(Default)]
struct Window {
    size: u32,
    in_flight: u32,
    /// The part of that in heavy requests.
    heavy: u32,
    /// All legs that home has had room for.
    decided: u64,
    /// When it last had, or when the window was last empty.
    moved_at: Moment,
    /// When the request left by which the size was last measured.
    measured_from: Moment,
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
        self.0.get(&way).map_or(0, |window| window.size)
    }

    /// The last request may overfill a window, so any weight goes in the end. Requests that seem to wait for a stalled shard
    /// take no room from those that avoid it.
    pub fn has_room(&self, now: Moment, way: Way, weight: u32) -> bool {
        let Some(&Window { size, in_flight, heavy, .. }) = self.0.get(&way) else { return true };
        let excused = if weight > HEAVY { 0 } else { heavy.min(MAX_LEGS as u32) };
        let stuck = self.0.iter().filter(|(its, it)| its.is_some() && it.moved_at + TARGET <= now);
        in_flight - excused < size
            || (way.is_none() && in_flight < size + stuck.map(|(_, it)| it.in_flight).sum::<u32>())
    }

    /// Counts a request that leaves for `home`, of which this is the latest header.
    pub fn enter(
        &mut self,
        now: Moment,
        (weight, abroad): (u32, &[ShardId]),
        (home, tip): (ShardId, Option<&Header>),
        network: &Network,
    ) -> Flight {
        let share = FIRST_SIZES / network.residents(home).len().max(1) as u32;
        let first_size = share.clamp(*FIRST_SIZE.start(), *FIRST_SIZE.end());
        let target = TARGET.max(3 * Duration::from_millis(network.timing().decision_delay_ms()));
        let enter = |way| {
            let window = self.0.entry(way).or_default();
            if window.in_flight == 0 {
                if window.size == 0 || window.moved_at + FORGOTTEN_AFTER <= now {
                    window.size = first_size;
                }
                window.moved_at = now;
            }
            window.in_flight += weight;
            window.heavy += if weight > HEAVY { weight } else { 0 };
            window.decided
        };
        let home = tip.map_or((0, 0), |it| (it.height, it.decided));
        Flight {
            weight,
            at: now,
            home,
            terms: (first_size, target),
            decided: ways(abroad).map(enter).collect(),
        }
    }

    /// Measures by home's decision in this `block`. A request that `has_expired` was never started, and shows no speed.
    pub fn measure(
        &mut self,
        now: Moment,
        flight: &Flight,
        abroad: &[ShardId],
        (block, has_expired): (&Header, bool),
    ) {
        let delay = (now - flight.at).max(Duration::from_millis(1));
        let path = if abroad.is_empty() || has_expired { Duration::ZERO } else { delay };
        let blocks = block.height.saturating_sub(flight.home.0).max(1) as f64;
        let (first_size, target) = flight.terms;
        // A header counts decisions, and not their legs.
        let load = block.decided.saturating_sub(flight.home.1).saturating_mul(flight.weight.into());
        let (usual_blocks, least) = match load {
            ..SLIGHT_LOAD => (REPLICAS as f64, first_size / SLIGHT_PARTS),
            _ => (BLOCKS, 1),
        };
        for (way, before) in ways(abroad).zip(flight.decided.iter()) {
            let window = self.0.entry(way).or_default();
            if !has_expired {
                (window.decided, window.moved_at) =
                    (window.decided + u64::from(flight.weight), now);
            }
            let target = if way.is_some() { 2 * target } else { target };
            let horizon = target.max(2 * window.path.measure(now, path));
            // A straggler knows less than the requests that have overtaken it.
            if window.measured_from <= flight.at {
                let gain = horizon.div_duration_f64(delay).max(usual_blocks / blocks);
                let probe = (PROBE * gain * gain).min(first_size.into());
                window.size = least.max(((window.decided - before) as f64 * gain + probe) as u32);
                window.measured_from = flight.at;
            }
        }
    }

    pub fn leave(&mut self, &Flight { weight, .. }: &Flight, abroad: &[ShardId]) {
        for way in ways(abroad) {
            let window = self.0.entry(way).or_default();
            window.in_flight -= weight;
            window.heavy -= if weight > HEAVY { weight } else { 0 };
        }
    }
}
