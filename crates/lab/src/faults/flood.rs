//! One cooperative's flood, and the record of it: `flood.json`.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    PROMISE_US,
    trace::{Op, Trace},
    workload::middle_half,
};

/// More than one thread can sign.
const MAX_PER_S: u32 = 1_000_000;

/// Who floods its shard, when, and how hard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flood {
    /// The flooder. It ignores back-pressure, so until its flood has drained it is promised no
    /// answer in time.
    pub cooperative: u32,
    /// When it starts, from the start of the run.
    pub from_us: u64,
    /// When it stops.
    pub until_us: u64,
    /// How many new transfers it sends each replica a second, and as many retries and reads.
    pub per_s: u32,
}

impl Flood {
    /// How long its transfers are valid.
    pub const LIFETIME_MS: u64 = 5_000;

    /// By when its transfers have expired, and had the 10 s that they are promised.
    pub fn drained_us(&self) -> u64 {
        self.until_us.saturating_add(Self::LIFETIME_MS * 1_000 + PROMISE_US)
    }

    /// The flood that can do most harm to a trace: by the quietest cooperative of the busiest shard,
    /// for the middle half of the time.
    pub fn against(trace: &Trace, duration_us: u64, per_s: u32) -> Result<Self> {
        let size = trace.size();
        ensure!((1..=MAX_PER_S).contains(&per_s), "a flood is 1 to {MAX_PER_S} transfers a second");
        ensure!(size.accounts_per_cooperative >= 2, "a flooder needs two accounts");
        let mut loads = vec![0usize; size.cooperatives as usize];
        for cooperative in
            (0..trace.operations().len()).filter_map(|op| trace.cooperative(op as Op))
        {
            loads.get_mut(cooperative as usize).into_iter().for_each(|load| *load += 1);
        }
        let shards = (0..size.shards).map(|shard| size.residents(shard));
        let shared = shards.filter(|residents| residents.len() > 1);
        let load = |cooperative: u32| loads[cooperative as usize];
        let busiest =
            shared.min_by_key(|residents| Reverse(residents.clone().map(load).sum::<usize>()));
        let quietest = busiest.and_then(|residents| residents.min_by_key(|&one| load(one)));
        let cooperative = quietest.context("a flood needs a shard with two cooperatives")?;
        let during_us = middle_half(duration_us);
        Ok(Self { cooperative, from_us: during_us.start, until_us: during_us.end, per_s })
    }
}
