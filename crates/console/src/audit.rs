//! The conservation audit. It downloads every account, so only one runs at a time.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::Serialize;
use tallyport_client::{Client, Error, unix_ms};
use tallyport_ledger::audit::money;
use tokio::time::sleep;

/// The pause after an audit that could not finish doubles from the first to the second, since
/// each try downloads the shards that do answer.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const LONGEST_RETRY: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub struct Auditor {
    client: Client,
    report: Arc<Mutex<Report>>,
}

#[derive(Clone, Default, Serialize)]
pub struct Report {
    /// How many shards the audit that is running has checked.
    checking: Option<usize>,
    pub latest: Option<Finding>,
    /// Why the audit after that one could not be finished. That never hides a violation.
    pub obstacle: Option<String>,
}

#[derive(Clone, Serialize)]
pub struct Finding {
    pub time_ms: u64,
    pub balanced: bool,
    /// It may name an account.
    details: Option<Details>,
}

#[derive(Clone, Serialize)]
#[serde(untagged)]
enum Details {
    Sums { total: String, accounts: u64, balances: String, held: String, in_flight: String },
    Violation { violation: String },
}

impl Auditor {
    pub fn new(client: Client) -> Self {
        Self { client, report: Arc::default() }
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
        let details = match self.client.audit(count).await {
            Ok(totals) => Ok(Details::Sums {
                total: money(totals.total),
                accounts: totals.accounts,
                balances: money(totals.balances),
                held: money(totals.held),
                in_flight: money(totals.in_flight),
            }),
            Err(Error::Audit(found)) => Ok(Details::Violation { violation: found.to_string() }),
            Err(obstacle) => Err(obstacle.to_string()),
        };
        let mut report = self.report.lock();
        (report.checking, report.obstacle) = (None, details.as_ref().err().cloned());
        if let Ok(details) = details {
            let balanced = matches!(details, Details::Sums { .. });
            let time_ms = unix_ms();
            report.latest = Some(Finding { time_ms, balanced, details: Some(details) });
        }
        report.obstacle.is_none()
    }
}
