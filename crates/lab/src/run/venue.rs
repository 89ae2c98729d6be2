//! Where a run takes place, and how a fresh network there differs from the usual.

use std::{
    fs,
    num::NonZero,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::{Rules, Timing};

use crate::settings::Settings;

const MIB: f64 = 1_048_576.0;

/// Where a run takes place.
#[derive(Clone, Debug)]
pub enum Venue {
    /// A new network in `OUT/network`, stopped afterwards.
    Fresh {
        /// Its timing.
        pace: Pace,
        /// How much its replicas keep.
        retention: Retention,
        /// Any other changes to its manifest.
        settings: Settings,
        /// Whether its keys and data stay afterwards. Its logs always do.
        keep: bool,
    },
    /// The network in this folder, which runs before and after.
    Running(PathBuf),
}

/// Changes to a fresh network's timing.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Pace {
    /// The least time between blocks [default: to suit the number of shards]
    #[arg(long, value_name = "MS", conflicts_with = "dir")]
    pub block_interval_ms: Option<u32>,
    /// The time between blocks when there is nothing to do
    #[arg(long, value_name = "MS", conflicts_with = "dir")]
    pub heartbeat_ms: Option<u32>,
    /// How long a leader has to propose
    #[arg(long, value_name = "MS", conflicts_with = "dir")]
    pub leader_timeout_ms: Option<u32>,
}

impl Pace {
    pub(super) fn applied_to(self, timing: &Timing) -> Timing {
        Timing {
            heartbeat_ms: self.heartbeat_ms.unwrap_or(timing.heartbeat_ms),
            leader_timeout_ms: self.leader_timeout_ms.unwrap_or(timing.leader_timeout_ms),
            ..timing
                .clone()
                .with_block_interval(self.block_interval_ms.unwrap_or(timing.block_interval_ms))
        }
    }
}

/// Changes to what a fresh network's replicas keep on disk. A long run of many fills one disk.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Retention {
    /// The cap on each replica's own history of outcomes, which may be a fraction [default: 256]
    #[arg(long, value_name = "MIB", conflicts_with = "dir", value_parser = mebibytes)]
    pub history_mib: Option<f64>,
    /// The log between two snapshots, unless a snapshot is more [default: 16]
    #[arg(long, value_name = "MIB", conflicts_with = "dir", value_parser = mebibytes)]
    pub snapshot_interval_mib: Option<f64>,
    /// The size of a segment of history, which is the unit that replicas archive and drop [default: 1024]
    #[arg(long, value_name = "KIB", conflicts_with = "dir")]
    pub segment_kib: Option<NonZero<u16>>,
}

fn mebibytes(text: &str) -> Result<f64> {
    let mib = text.parse()?;
    ensure!((1.0 / 32.0..=MIB).contains(&mib), "it is from 32 KiB to 1 TiB");
    Ok(mib)
}

impl Retention {
    pub(super) fn applied_to(self, rules: &Rules) -> Rules {
        let segment_bytes = self.segment_kib.map(|kib| u32::from(kib.get()) << 10);
        Rules { segment_bytes: segment_bytes.unwrap_or(rules.segment_bytes), ..rules.clone() }
    }

    pub(super) fn impose_on(self, replica: &Path) -> Result<()> {
        let path = replica.join("replica.toml");
        let mut settings: toml::Table = fs::read_to_string(&path)?.parse()?;
        let limits = settings.get_mut("limits").and_then(toml::Value::as_table_mut);
        let limits = limits.context("a new replica has no limits")?;
        for (name, mib) in [
            ("history_bytes", self.history_mib),
            ("snapshot_interval_bytes", self.snapshot_interval_mib),
        ] {
            limits.extend(mib.map(|mib| (name.to_owned(), ((mib * MIB) as i64).into())));
        }
        Ok(fs::write(path, settings.to_string())?)
    }
}
