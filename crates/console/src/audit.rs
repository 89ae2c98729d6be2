//! The conservation audit. It downloads every account, so only one runs at a time.
//!
//! A violation is kept in a file until an audit balances, so that no restart ends its alert.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyport_client::{Client, unix_ms};
use tokio::time::sleep;

/// The pause after an audit that could not finish doubles from the first to the second, since
/// each try downloads the shards that do answer.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const LONGEST_RETRY: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub struct Auditor {
    client: Client,
    report: Arc<Mutex<Report>>,
    violation_file: PathBuf,
}

#[derive(Clone, Default, Serialize)]
pub struct Report {
    /// How many shards the audit that is running has checked.
    checking: Option<usize>,
    pub latest: Option<Finding>,
    /// Why the audit after that one could not be finished. That never hides a violation.
    pub obstacle: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Finding {
    pub time_ms: u64,
    pub balanced: bool,
    /// It may name an account.
    details: Option<Details>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
enum Details {
    Sums { total: String, accounts: u64, balances: String, held: String, in_flight: String },
    Violation { violation: String },
}

impl Auditor {
    pub fn open(client: Client, folder: &Path) -> Result<Self, tallyport_gateway::Error> {
        let path = folder.join("violation.json");
        let read = fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        let latest = match read {
            Ok(finding) => Some(finding),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => None,
            Err(cause) => return Err(tallyport_gateway::Error::File { path, cause }),
        };
        let report = Arc::new(Mutex::new(Report { latest, ..Report::default() }));
        Ok(Self { client, report, violation_file: path })
    }

    pub fn report(&self, with_details: bool) -> Report {
        let mut report = self.report.lock().clone();
        if !with_details && let Some(latest) = &mut report.latest {
            latest.details = None;
        }
        report
    }

    pub async fn repeat(self, pause: Duration) {
        loop {
            let mut retry = FIRST_RETRY;
            while !self.clone().run().await {
                sleep(retry.min(pause)).await;
                retry = LONGEST_RETRY.min(2 * retry);
            }
            sleep(pause).await;
        }
    }

    /// Audits, unless an audit is running. Returns whether this one came to a finding.
    pub async fn run(self) -> bool {
        match &mut self.report.lock().checking {
            Some(_) => return false,
            idle => *idle = Some(0),
        }
        let count =
            |_: &_| self.report.lock().checking.iter_mut().for_each(|checked| *checked += 1);
        let exponent = self.client.network().exponent();
        let details = match tallyport_audit::audit(&self.client, count).await {
            Ok(Ok(totals)) => Ok(Details::Sums {
                total: exponent.show(totals.total),
                accounts: totals.accounts,
                balances: exponent.show(totals.balances),
                held: exponent.show(totals.held),
                in_flight: exponent.show(totals.in_flight),
            }),
            Ok(Err(found)) => Ok(Details::Violation { violation: found.to_string() }),
            Err(obstacle) => Err(obstacle.to_string()),
        };
        let finding = details.map(|details| {
            let balanced = matches!(details, Details::Sums { .. });
            Finding { time_ms: unix_ms(), balanced, details: Some(details) }
        });
        let obstacle = match &finding {
            Ok(finding) => {
                self.keep(finding).err().map(|it| format!("its finding was not saved: {it}"))
            }
            Err(obstacle) => Some(obstacle.clone()),
        };
        let mut report = self.report.lock();
        *report =
            Report { checking: None, latest: finding.ok().or(report.latest.take()), obstacle };
        report.obstacle.is_none()
    }

    fn keep(&self, finding: &Finding) -> io::Result<()> {
        if !finding.balanced {
            tallyport_durable::replace(&self.violation_file, &serde_json::to_vec(finding)?)
        } else if self.violation_file.exists() {
            fs::remove_file(&self.violation_file)
        } else {
            Ok(())
        }
    }
}
