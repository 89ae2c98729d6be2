//! Where one transfer's time went, and where that of transfers like it did.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

/// What a transfer can be waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Its client.
    Client,
    /// The way from a sender to the replica that will propose it, or to the client. That includes any
    /// time with a replica that turned out not to propose it.
    Travel,
    /// That replica's turn to propose.
    Turn,
    /// The time from a block's proposal until what it decided is first sent on.
    Consensus,
    /// Something that left no trace in any frame, such as a deadline.
    Unexplained,
}

/// One stretch of a transfer's time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Step {
    /// Of what kind.
    pub stage: Stage,
    /// How long.
    pub us: u64,
    /// What happened in it.
    pub detail: String,
}

/// The transfer at some percentile.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Path {
    /// Its latency.
    pub total_ms: f64,
    /// Its steps, in order. They add up to that.
    pub steps: Vec<Step>,
    /// The mean of each stage over its neighbours: those within half a percentile of it, and at most
    /// half of the way to the slowest.
    pub typical_ms: BTreeMap<Stage, f64>,
    /// The mean number of blocks that they waited for, one after another.
    pub typical_blocks: f64,
}

impl Path {
    /// From the steps of every transfer, quickest first.
    pub(super) fn at(per_mille: usize, all: &[&[Step]]) -> Option<Self> {
        let rank = (all.len() * per_mille).div_ceil(1_000).checked_sub(1)?;
        let reach = (all.len() / 200).min((all.len() - rank) / 2);
        let neighbours = &all[rank.saturating_sub(reach)..all.len().min(rank + reach + 1)];
        let (mut typical_ms, mut typical_blocks) = (BTreeMap::new(), 0.0);
        let share = 1.0 / neighbours.len() as f64;
        for step in neighbours.iter().copied().flatten() {
            *typical_ms.entry(step.stage).or_default() += step.ms() * share;
            typical_blocks += if step.stage == Stage::Consensus { share } else { 0.0 };
        }
        let steps = all[rank].to_vec();
        Some(Self { total_ms: steps.iter().map(Step::ms).sum(), steps, typical_ms, typical_blocks })
    }
}

impl Step {
    fn ms(&self) -> f64 {
        self.us as f64 / 1e3
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:.1} ms", self.total_ms)?;
        for step in self.steps.iter().filter(|step| step.ms() >= 0.05) {
            writeln!(f, "  {:6.1}  {:11}{}", step.ms(), step.stage, step.detail)?;
        }
        write!(f, "  Its neighbours waited for {:.1} blocks", self.typical_blocks)?;
        self.typical_ms.iter().try_for_each(|(stage, ms)| write!(f, "; {stage} {ms:.1}"))
    }
}
