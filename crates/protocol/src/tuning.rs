//! The rules and the timing that an amendment can change, and the bounds that it must keep.
//!
//! Each change states all of its figures. The first timing is no part of the network id, so parties may
//! disagree on it, and whether an amendment applies must not depend on it.

use std::ops::RangeInclusive;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Rules, Timing};

/// The [`Rules`] that two shards need not apply alike at one moment. The others say which ids are
/// remembered, what a promise is worth, and how history is cut, so they never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are those of the rules")]
pub struct Bounds {
    pub block_weight: u32,
    pub stream_weight: u32,
    pub silence_limit_ms: u32,
    pub outage_grace_ms: u32,
    pub retention_days: u32,
}

/// The figures that the rest of the [`Timing`] follows from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are those of the timing")]
pub struct Pacing {
    pub block_interval_ms: u32,
    pub heartbeat_ms: u32,
    pub leader_timeout_ms: u32,
    pub round_trip_ms: u32,
}

impl Bounds {
    /// Those in force.
    pub fn of(rules: &Rules) -> Self {
        let Rules {
            block_weight,
            stream_weight,
            silence_limit_ms,
            outage_grace_ms,
            retention_days,
            ..
        } = *rules;
        Self { block_weight, stream_weight, silence_limit_ms, outage_grace_ms, retention_days }
    }

    pub(crate) fn apply(self, rules: &mut Rules) -> Result<(), String> {
        rules.block_weight = within("block_weight", self.block_weight, 2_000..=65_536)?;
        // A stream may be full, and a snapshot gets its memory by this figure.
        let weights = rules.stream_weight..=rules.stream_weight.max(Rules::MAX_STREAM_WEIGHT);
        rules.stream_weight = within("stream_weight", self.stream_weight, weights)?;
        rules.silence_limit_ms = within("silence_limit_ms", self.silence_limit_ms, 2_000..=10_000)?;
        rules.outage_grace_ms = within("outage_grace_ms", self.outage_grace_ms, 10_000..=600_000)?;
        rules.retention_days = within("retention_days", self.retention_days, 1..=36_525)?;
        Ok(())
    }
}

impl Pacing {
    /// That of a timing.
    pub fn of(timing: &Timing) -> Self {
        let Timing { block_interval_ms, heartbeat_ms, leader_timeout_ms, round_trip_ms, .. } =
            *timing;
        Self { block_interval_ms, heartbeat_ms, leader_timeout_ms, round_trip_ms }
    }

    pub(crate) fn apply(self, timing: &mut Timing) -> Result<(), String> {
        let block_interval_ms = within("block_interval_ms", self.block_interval_ms, 5..=500)?;
        let heartbeat_ms = within("heartbeat_ms", self.heartbeat_ms, block_interval_ms..=1_000)?;
        let round_trip_ms = within("round_trip_ms", self.round_trip_ms, 0..=400)?;
        let timeouts = heartbeat_ms + round_trip_ms + 20..=2_000;
        *timing = Timing {
            heartbeat_ms,
            leader_timeout_ms: within("leader_timeout_ms", self.leader_timeout_ms, timeouts)?,
            clock_tolerance_ms: timing.clock_tolerance_ms,
            two_paths: timing.two_paths,
            two_relays: timing.two_relays,
            ..Timing::for_round_trip(1, round_trip_ms as u16).with_block_interval(block_interval_ms)
        };
        Ok(())
    }
}

fn within(name: &str, figure: u32, range: RangeInclusive<u32>) -> Result<u32, String> {
    let (least, most) = (range.start(), range.end());
    (range.contains(&figure).then_some(figure))
        .ok_or_else(|| format!("{name} must be from {least} to {most}, and is {figure}"))
}

impl crate::Network {
    /// The shortest retention that has been in force from `epoch` on. History of that epoch may have been pruned by it.
    pub fn shortest_retention_ms(&self, epoch: u32) -> u64 {
        let since = self.epochs().take_while(|it| it.epoch() >= epoch);
        since.map(|it| it.rules().retention_ms()).fold(self.rules().retention_ms(), u64::min)
    }
}
