//! What is done to replicas during a run, and the record of it: `faults.jsonl`.
//!
//! ```text
//! {"shard":3,"index":5,"harm":"kill","from_us":250113,"started_us":2250413,"until_us":2681020}
//! ```

mod flood;
mod schedule;

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

pub use self::{
    flood::Flood,
    schedule::{Faults, Strike, Target},
};

/// Replicas in a shard.
pub const REPLICAS: u8 = 7;

/// How many of them may be out while the shard still has a quorum.
pub const TOLERATED: usize = 2;

/// What is done to a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// Its process is stopped, with its connections open.
    Pause,
    /// Its process is killed.
    Kill,
    /// Its process is killed and started again at once. It counts as correct and connected
    /// throughout, so the time that it takes to vote again comes out of the 10 s.
    Restart,
    /// It is killed, and its data is removed.
    EmptyDisk,
    /// It is killed, and its data is put back as it was some votes earlier.
    OldDisk,
    /// It is killed, and bytes of its log are changed.
    CorruptLog,
    /// It is killed, and bytes of its snapshot are changed.
    CorruptSnapshot,
    /// It neither hears nor is heard by replicas that are not cut off with it.
    Cut,
    /// It hears them, and is not heard.
    Mute,
    /// It is heard by them, and does not hear.
    Deafen,
    /// It lies.
    Lie,
}

impl Harm {
    /// The ways to damage a disk.
    pub const TO_DISKS: [Self; 4] =
        [Self::EmptyDisk, Self::OldDisk, Self::CorruptLog, Self::CorruptSnapshot];

    /// Whether it is done by a partition.
    pub fn is_cut(self) -> bool {
        matches!(self, Self::Cut | Self::Mute | Self::Deafen)
    }
}

/// A time for which a replica was out. Those of one replica do not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// The replica's shard.
    pub shard: u16,
    /// Its place there.
    pub index: u8,
    /// What was done to it.
    pub harm: Harm,
    /// When, from the start of the run.
    pub from_us: u64,
    /// When it was started again after a [`Harm::Kill`]. From then on it counts as correct and
    /// connected, however long it takes to vote.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub started_us: Option<u64>,
    /// When that ended or, after a kill, it was seen voting again. `None` if it never did.
    pub until_us: Option<u64>,
}

impl Absence {
    /// Whether there was a moment in both.
    pub fn overlaps(&self, other: &Self) -> bool {
        let starts_in_time = |a: &Self, b: &Self| b.until_us.is_none_or(|end| a.from_us < end);
        starts_in_time(self, other) && starts_in_time(other, self)
    }
}

/// Each time for which a shard had too many replicas out to have a quorum, by its start. One that
/// never ended ends at `u64::MAX`.
pub fn outages(absences: &[Absence]) -> Vec<(u16, Range<u64>)> {
    // A return sorts before a departure at the same instant.
    let absences = absences.iter().filter(|absence| absence.harm != Harm::Restart);
    let mut events = Vec::from_iter(absences.flat_map(|absence| {
        let until_us = absence.started_us.or(absence.until_us).unwrap_or(u64::MAX);
        [(absence.from_us, 1, absence.shard), (until_us, -1, absence.shard)]
    }));
    events.sort_unstable();
    let mut shards = BTreeMap::<u16, (isize, u64)>::new();
    let mut outages = Vec::new();
    for (now_us, change, shard) in events {
        let (out, since_us) = shards.entry(shard).or_default();
        *out += change;
        match (change, *out - TOLERATED as isize) {
            (1, 1) => *since_us = now_us,
            (-1, 0) => outages.push((shard, *since_us..now_us)),
            _ => {}
        }
    }
    outages.sort_unstable_by_key(|(_, outage)| outage.start);
    outages
}
