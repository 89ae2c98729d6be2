//! What lasts throughout a seed, and is no fault: distance, slow disks, narrow lines, and room.
//!
//! A seed usually draws tiny limits, so that a light load reaches them. On any other [`Ground`] it has a
//! deployed network's. Nothing is then short of room, so with quorums no request may be refused, or
//! aborted as `shard_unavailable`.

use std::{ops::Range, time::Duration};

use serde::Serialize;
use tallyport_protocol::{Rules, Timing};
use tallyport_replica::Limits;

/// The longest round trip that `docs/deploying.md` allows.
const ROUND_TRIP_MS: u16 = 200;

/// A sync has two steps that take up to this long, and so takes this long on average.
const SLOW_STEP_MS: u64 = 100;

/// Several times what a seed's payments need.
const NARROW_MBIT_S: usize = 10;

/// The limits, links and disks of a seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Ground {
    /// Tiny limits, short links and quick disks.
    #[default]
    Cramped,
    /// The default limits.
    Roomy,
    /// Those, and a round trip of 200 ms.
    Distant,
    /// Those, and syncs of 100 ms on average.
    SlowDisks,
    /// Those, and a line of 10 Mbit/s for each machine.
    Narrow,
}

impl Ground {
    pub(super) fn has_room(self) -> bool {
        self != Self::Cramped
    }

    /// What it makes of the rules that a seed has drawn. The same goes for the rest.
    pub(super) fn rules(self, drawn: Rules) -> Rules {
        let Rules { member_limit, segment_bytes, .. } = drawn;
        if self.has_room() {
            Rules { member_limit, segment_bytes, ..Rules::new(4, 32) }
        } else {
            drawn
        }
    }

    pub(super) fn timing(self, drawn: Timing) -> Timing {
        if self == Self::Distant { Timing::for_round_trip(4, ROUND_TRIP_MS) } else { drawn }
    }

    pub(super) fn limits(self, drawn: Limits) -> Limits {
        let Limits {
            proposal_weight,
            queue_weight,
            log_segment_bytes,
            snapshot_interval_bytes,
            ..
        } = Limits::default();
        let roomy = Limits { proposal_weight, queue_weight, ..drawn };
        match self {
            Self::Cramped => drawn,
            Self::Roomy | Self::Distant | Self::Narrow => roomy,
            // Each tiny file would take several slow steps to begin.
            Self::SlowDisks => Limits { log_segment_bytes, snapshot_interval_bytes, ..roomy },
        }
    }

    /// How long a frame takes in fair weather.
    pub(super) fn latency(self, drawn: Range<Duration>) -> Range<Duration> {
        let crossing = Duration::from_millis(ROUND_TRIP_MS.into()) / 2;
        if self == Self::Distant { crossing * 9 / 10..crossing } else { drawn }
    }

    /// The width of each machine's line, if it has one.
    pub(super) fn line_mbit_s(self) -> Option<usize> {
        (self == Self::Narrow).then_some(NARROW_MBIT_S)
    }

    /// The longest that a step of a sound disk takes.
    pub(super) fn disk_step_ms(self, drawn: u64) -> u64 {
        if self == Self::SlowDisks { SLOW_STEP_MS } else { drawn }
    }
}
