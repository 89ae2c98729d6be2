//! One cooperative's flood, and the record of it: `flood.json`.

use std::{cmp::Reverse, ops::Range};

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

    /// The floods that can do most harm to a trace: by the `count` quietest cooperatives of the busiest
    /// shard, for the middle half of the time.
    pub fn against(trace: &Trace, duration_us: u64, per_s: u32, count: usize) -> Result<Vec<Self>> {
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
        let shared = shards.filter(|residents| residents.len() > count);
        let load = |cooperative: u32| loads[cooperative as usize];
        let busiest =
            shared.min_by_key(|residents| Reverse(residents.clone().map(load).sum::<usize>()));
        let mut residents = Vec::from_iter(busiest.context("flooders need a neighbour")?);
        residents.sort_by_key(|&one| load(one));
        let Range { start: from_us, end: until_us } = middle_half(duration_us);
        let flood = |cooperative| Self { cooperative, from_us, until_us, per_s };
        Ok(residents.into_iter().take(count).map(flood).collect())
    }
}
