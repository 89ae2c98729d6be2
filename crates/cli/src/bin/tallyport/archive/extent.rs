//! Which blocks an export has, so that the next one can have exactly the others.
//!
//! Block time can step back. So a block that comes after an export may be dated within its period,
//! and a time alone cannot say where the next one begins. A time and each shard's open segment can.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyport_protocol::{CooperativeId, Digest, Network, ShardId, format, term};

pub const FILE: &str = "export.json";

/// An export, with those that it follows, has each block that is dated in its period, and is in a segment that had ended.
#[derive(Serialize, Deserialize)]
pub struct Extent {
    pub format: u32,
    pub network: Digest,
    pub cooperative: Option<CooperativeId>,
    /// The start of the first export's period.
    pub from_ms: u64,
    /// From when this export's own tables are whole.
    #[serde(default)]
    pub whole_from_ms: u64,
    pub until_ms: u64,
    /// Each shard's first segment that had not ended.
    pub open_segments: BTreeMap<ShardId, u64>,
    /// Each shard's first segment that was read. A table also has whatever was kept of the time before it is whole.
    #[serde(default)]
    pub first_segments: BTreeMap<ShardId, u64>,
    /// The view of each shard's latest block in this export and those that it follows. Release 0.2.0 did not note it.
    #[serde(default)]
    pub last_views: BTreeMap<ShardId, u64>,
    /// How often the network's shards had been resumed. A resume may undo rows that were exported.
    #[serde(default)]
    pub resumes: usize,
    /// The BLAKE3 hash of each of its tables of history. Nothing here is known of any other file.
    #[serde(default)]
    pub tables: BTreeMap<String, Digest>,
}

impl Extent {
    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE);
        let read = || {
            let json: serde_json::Value = serde_json::from_slice(&fs::read(&path)?)?;
            format::check(json["format"].as_u64().and_then(|it| it.try_into().ok()).unwrap_or(1))?;
            anyhow::Ok(serde_json::from_value(json)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Whether it has a block with this time, of a segment below `end`.
    pub fn has(&self, shard: ShardId, end: u64, time_ms: u64) -> bool {
        self.open_segments.get(&shard).is_some_and(|&open| end <= open) && time_ms < self.until_ms
    }

    /// Refuses to follow an export of other things. A network may have had shards added since, and a cooperative may have moved.
    pub fn check_same(&self, earlier: &Self) -> Result<()> {
        ensure!(self.network == earlier.network, "--after names an export of another network");
        let (own, before) = (&self.open_segments, &earlier.open_segments);
        let goes_on = match self.cooperative {
            Some(_) => before.keys().all(|shard| own.contains_key(shard)),
            None => own.keys().take(before.len()).eq(before.keys()),
        };
        ensure!(
            self.cooperative == earlier.cooperative && goes_on,
            "--after names an export of other shards or cooperatives: give the same flags"
        );
        Ok(())
    }

    /// A shard whose resume has undone blocks of this export, or of those that it follows.
    pub fn undone(&self, network: &Network) -> Option<ShardId> {
        let is_kept = |shard, view| network.check_kept(shard, term::epoch_of_view(view), view);
        self.last_views.iter().find(|it| is_kept(*it.0, *it.1).is_err()).map(|it| *it.0)
    }

    /// Whether its tables have all that another's have.
    pub fn covers(&self, earlier: &Self) -> bool {
        let begins_alike = (self.from_ms, self.whole_from_ms)
            == (earlier.from_ms, earlier.whole_from_ms)
            && (self.first_segments.iter())
                .all(|(shard, own)| own <= earlier.first_segments.get(shard).unwrap_or(&0));
        // One that followed another may have rows that are dated before its own period.
        self.check_same(earlier).is_ok()
            && self.resumes == earlier.resumes
            && (self.whole_from_ms <= earlier.from_ms || begins_alike)
            && self.reaches(earlier)
    }

    /// Whether it reaches as far as another, in time and in every shard.
    pub fn reaches(&self, earlier: &Self) -> bool {
        let is_reached = |(shard, open)| self.open_segments.get(shard) >= Some(open);
        self.until_ms >= earlier.until_ms && earlier.open_segments.iter().all(is_reached)
    }
}
