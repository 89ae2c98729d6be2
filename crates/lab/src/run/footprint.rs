//! The replicas' memory and files as a run goes on, and whether they level off.

use std::{
    collections::HashMap,
    fmt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use futures::FutureExt;
use serde::Serialize;
use tokio::{sync::oneshot, task::spawn_blocking, time::timeout};

use super::{
    census::{self, Archived, Kind},
    clock::RunClock,
};
use crate::{latency::Milliseconds, service::Service};

/// How many samples a run has, unless they would be closer or further apart than this.
const SAMPLES: u32 = 20;
const SHORTEST_PERIOD: Duration = Duration::from_millis(250);
const LONGEST_PERIOD: Duration = Duration::from_secs(10);

/// A figure is *level* if the last quarter's is at most this many times the highest of the two
/// before. One that grows in step with time gives 1.33.
const LEVEL_TIMES: f64 = 1.1;

/// One replica's sizes, or the largest or the sum of each over all replicas.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sizes {
    /// Resident memory.
    pub rss_mb: f64,
    /// The log's files.
    pub log_mb: f64,
    /// The snapshot, and the next if it is being written.
    pub snapshot_mb: f64,
    /// The history's files.
    pub history_mb: f64,
}

impl Sizes {
    fn combine(self, other: Self, how: fn(f64, f64) -> f64) -> Self {
        Self {
            rss_mb: how(self.rss_mb, other.rss_mb),
            log_mb: how(self.log_mb, other.log_mb),
            snapshot_mb: how(self.snapshot_mb, other.snapshot_mb),
            history_mb: how(self.history_mb, other.history_mb),
        }
    }

    fn disk_mb(self) -> f64 {
        self.log_mb + self.snapshot_mb + self.history_mb
    }
}

/// All replicas at one moment.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sample {
    /// When.
    pub at_s: f64,
    /// The most that any has of each.
    pub largest: Sizes,
    /// What they have together.
    pub total: Sizes,
}

/// One figure in each quarter of a run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Trend {
    /// `None` where there was no sample, or the figure is "never".
    pub quarters: [Option<f64>; 4],
    /// Whether it had stopped growing by the last.
    pub is_level: bool,
}

impl Trend {
    /// From the figure in each quarter.
    pub fn new(quarters: [Option<f64>; 4]) -> Self {
        let is_level = match quarters {
            [_, Some(second), Some(third), Some(last)] => last <= second.max(third) * LEVEL_TIMES,
            _ => false,
        };
        Self { quarters, is_level }
    }
}

/// What a run left behind, and how that grew.
#[derive(Clone, Debug, Serialize)]
pub struct Footprint {
    /// The median over a quarter's seconds of their p99.
    pub p99_ms: Trend,
    /// The most memory that any replica had in a quarter.
    pub rss_mb: Trend,
    /// The same for the log.
    pub log_mb: Trend,
    /// The same for the snapshot.
    pub snapshot_mb: Trend,
    /// The same for the history.
    pub history_mb: Trend,
    /// What all replicas added to their histories, kept or since dropped, for each decided transfer.
    pub history_bytes_per_transfer: f64,
    /// All their files at the end, over the same transfers.
    pub disk_bytes_per_transfer: f64,
    /// What the archive's segments grew by, over the same transfers. Each shard's last few seconds may
    /// not have been in a segment yet.
    pub archive_bytes_per_transfer: f64,
    /// What its backups grew by.
    pub archive_backup_mb: f64,
    /// The series that these come from.
    pub samples: Vec<Sample>,
}

/// Takes samples.
#[derive(Default)]
pub struct Gauge {
    samples: Vec<Sample>,
    /// The size of each file of history at the start, and the most that it has been.
    history_bytes: HashMap<PathBuf, (u64, u64)>,
    /// The archive at the start, and when it was last looked at.
    archived: [Archived; 2],
}

impl Gauge {
    /// Samples the replicas in the folder `network` from now until `load` ends, which is expected
    /// after `duration_us`.
    pub async fn during<T>(
        network: &Path,
        clock: RunClock,
        duration_us: u64,
        load: impl Future<Output = T>,
    ) -> Result<(T, Self)> {
        let period = Duration::from_micros(duration_us) / SAMPLES;
        let period = period.clamp(SHORTEST_PERIOD, LONGEST_PERIOD);
        let sample = |mut gauge: Self| {
            let network = network.to_owned();
            spawn_blocking(move || {
                gauge.sample(&network, clock);
                gauge
            })
        };
        let archived = [Archived::in_folder(network); 2];
        let (running, mut ended) = oneshot::channel::<()>();
        let sampling = async {
            let mut gauge = sample(Self { archived, ..Self::default() }).await?;
            while timeout(period, &mut ended).await.is_err() {
                gauge = sample(gauge).await?;
            }
            sample(gauge).await
        };
        let (output, gauge) = tokio::join!(load.inspect(|_| drop(running)), sampling);
        Ok((output, gauge?))
    }

    /// Measures the archive. It lags behind the load, so the later the better.
    pub fn look_at_archive(&mut self, network: &Path) {
        self.archived[1] = Archived::in_folder(network);
    }

    fn sample(&mut self, network: &Path, clock: RunClock) {
        let at_s = clock.now_us() as f64 / 1e6;
        let (mut largest, mut total) = (Sizes::default(), Sizes::default());
        for replica in census::replica_folders(network) {
            let rss_mb = resident_mb(&replica).unwrap_or(0.0);
            let sizes = Sizes { rss_mb, ..self.files(&replica) };
            largest = largest.combine(sizes, f64::max);
            total = total.combine(sizes, |a, b| a + b);
        }
        self.samples.push(Sample { at_s, largest, total });
    }

    /// Files come and go meanwhile, and one that has gone counts for nothing.
    fn files(&mut self, replica: &Path) -> Sizes {
        let mut sizes = Sizes::default();
        for (kind, entry) in census::files(replica) {
            let bytes = entry.metadata().map_or(0, |file| file.len());
            let size_mb = match kind {
                Kind::Log => &mut sizes.log_mb,
                Kind::Snapshot => &mut sizes.snapshot_mb,
                Kind::History => {
                    let first = if self.samples.is_empty() { bytes } else { 0 };
                    let (_, most) = self.history_bytes.entry(entry.path()).or_insert((first, 0));
                    *most = bytes.max(*most);
                    &mut sizes.history_mb
                }
            };
            *size_mb += bytes as f64 / 1e6;
        }
        sizes
    }

    /// Sums up a run that offered load for `duration_us`.
    pub fn finish(self, service: &Service, duration_us: u64) -> Footprint {
        let (Self { samples, history_bytes, archived: [first, last] }, seconds) =
            (self, &service.per_second);
        let quarter_of = |at_s: f64| ((at_s * 4e6 / duration_us.max(1) as f64) as usize).min(3);
        let most = |size: fn(&Sizes) -> f64| {
            Trend::new(std::array::from_fn(|quarter| {
                let within = samples.iter().filter(|sample| quarter_of(sample.at_s) == quarter);
                within.map(|sample| size(&sample.largest)).reduce(f64::max)
            }))
        };
        let p99_ms = Trend::new(std::array::from_fn(|quarter| {
            let within = (0..).zip(seconds).filter(|(at, _)| quarter_of(f64::from(*at)) == quarter);
            let busy = within.filter(|(_, second)| second.offered > 0);
            let mut p99s = Vec::from_iter(busy.map(|(_, s)| s.p99_ms.unwrap_or(f64::INFINITY)));
            p99s.sort_by(f64::total_cmp);
            p99s.get(p99s.len() / 2).copied().filter(|p99| p99.is_finite())
        }));
        let added: u64 = history_bytes.values().map(|(first, most)| most - first).sum();
        let disk_mb = samples.last().map_or(0.0, |sample| sample.total.disk_mb());
        Footprint {
            p99_ms,
            rss_mb: most(|sizes| sizes.rss_mb),
            log_mb: most(|sizes| sizes.log_mb),
            snapshot_mb: most(|sizes| sizes.snapshot_mb),
            history_mb: most(|sizes| sizes.history_mb),
            history_bytes_per_transfer: service.per_transfer(added as f64),
            disk_bytes_per_transfer: service.per_transfer(disk_mb * 1e6),
            archive_bytes_per_transfer: service
                .per_transfer(last.segment_bytes.saturating_sub(first.segment_bytes) as f64),
            archive_backup_mb: last.other_bytes.saturating_sub(first.other_bytes) as f64 / 1e6,
            samples,
        }
    }
}

fn resident_mb(replica: &Path) -> Option<f64> {
    let pages = census::process(replica)?.statm().ok()?.resident;
    Some((pages * procfs::page_size()) as f64 / 1e6)
}

impl fmt::Display for Footprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = |trend: &Trend| if trend.is_level { "level" } else { "not level" };
        let p99s = self.p99_ms.quarters.map(|ms| Milliseconds(ms).to_string()).join(", ");
        writeln!(f, "by quarter  a second's p99 {p99s}: {}", verdict(&self.p99_ms))?;
        for (name, trend) in [
            ("memory", &self.rss_mb),
            ("log", &self.log_mb),
            ("snapshot", &self.snapshot_mb),
            ("history", &self.history_mb),
        ] {
            let sizes = trend.quarters.map(|mb| mb.map_or("?".to_owned(), |mb| format!("{mb:.1}")));
            writeln!(f, "            largest {name} {} MB: {}", sizes.join(", "), verdict(trend))?;
        }
        let most_mb = self.samples.iter().map(|sample| sample.total.disk_mb()).fold(0.0, f64::max);
        writeln!(
            f,
            "kept        {:.0} bytes of history and {:.0} of all files per transfer, on all \
             replicas; {most_mb:.0} MB in all at most",
            self.history_bytes_per_transfer, self.disk_bytes_per_transfer
        )
    }
}
