//! One workload, played from many machines against a network that is running.
//!
//! 1. [`record_opening`] saves the balances, unless the network is unused.
//! 2. Each player [plays](play) its share into a file of its own, its *part*. Players never talk to
//!    each other: the same [`Recipe`] gives each the same workload, and the same time to start.
//! 3. [`merge`] reads the parts once each, so they may be pipes. It takes the final balances, and
//!    writes and checks the same evidence as any run.
//!
//! With [`Gateways`], a player runs a gateway for each cooperative of its share, and calls it over the
//! loopback. It calls the other players' gateways only for co-payers' signatures.
//!
//! A player's memory does not grow with the run. The checker's does.
//!
//! A cooperative has only one player, so what it saw and when is by one clock. Where the checker
//! compares two players' times, it allows for the most that their clocks may differ.

mod desk;
mod hosting;
mod merging;
mod part;
mod playing;
mod summary;

use std::{
    fmt,
    path::Path,
    str::FromStr,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use tallyport::folder::NetworkFolder;
use tallyport_client::Heights;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::{
    hosting::Gateways,
    merging::{Merge, merge},
    playing::{Played, play},
    summary::Merged,
};
use super::{
    build::MANIFEST,
    meter::{Meter, Usage},
    survey,
};
use crate::workload::Workload;

/// Nothing starts later than this from now, or is metered for longer.
const HORIZON: Duration = Duration::from_secs(86_400);

/// What all players are told alike.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Recipe {
    /// The kind of traffic
    #[arg(long, value_name = "NAME")]
    pub workload: Workload,
    /// Transfers a second, of all players together
    #[arg(long, value_name = "R")]
    pub rate: f64,
    /// For how long
    #[arg(long, value_name = "T")]
    pub seconds: f64,
    /// What the workload is drawn from
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub seed: u64,
    /// When to start, as `date +%s` counts. Allow two seconds for each million transfers, and ten more
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_at: u64,
}

/// Which of how many players, written `3/40` and counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Share {
    index: u16,
    count: u16,
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let share = text.split_once('/').and_then(|(index, count)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        });
        share.filter(|it| it.index < it.count).context("expected one of 0/N, 1/N, up to N-1/N")
    }
}

/// Saves the certified balances of a network that has no traffic, and returns how many there are.
pub async fn record_opening(folder: &NetworkFolder, path: &Path) -> Result<usize> {
    let auditor = survey::auditor(folder, Heights::default())?;
    let (opening, _) = survey::opening(folder, &auditor).await?;
    opening.write(path)?;
    Ok(opening.iter().count())
}

/// What this machine, and the replicas whose folders are here, spend from `start_at` on.
pub async fn meter(network: &Path, start_at: u64, seconds: u32) -> Result<Usage> {
    ensure!(network.join(MANIFEST).exists(), "there is no network in {}", network.display());
    sleep_until(instant_of(start_at)?).await;
    let meter = Meter::start(network);
    // A replica's totals end with it, so one that is killed counts up to the second before.
    for _ in 0..u64::from(seconds).min(HORIZON.as_secs()) {
        sleep(Duration::from_secs(1)).await;
        meter.look();
    }
    Ok(meter.read())
}

/// When the system's clock will show `unix_seconds`, on a clock that is never set.
fn instant_of(unix_seconds: u64) -> Result<Instant> {
    let (start, now) =
        (Duration::from_secs(unix_seconds), SystemTime::now().duration_since(UNIX_EPOCH)?);
    ensure!(
        now <= start,
        "the start was {:.1?} ago: choose a later --start-at",
        now.abs_diff(start)
    );
    ensure!(start - now <= HORIZON, "--start-at is more than a day from now");
    Ok(Instant::now() + (start - now))
}
