//! Payrolls against real ledgers in simulated time, where minutes cost nothing and a shard can be
//! stopped at any block. `tests/end_to_end` has the command itself.

mod corrections;
mod declines;
mod outages;
mod random;
mod world;

use std::{cell::RefCell, ffi::OsString, fs, time::Duration};

use indicatif::ProgressBar;
use tallyport_protocol::{AccountId, Amount, CooperativeId, Transfer};
use tempfile::TempDir;
use tokio::time::Instant;

use self::world::{COOPERATIVES, Link, World};
use super::{
    paying::Payer,
    plan::Plan,
    sheet::{Line, Sheet},
    stop::{Refusal, Stop},
};

const PATIENCE: Duration = Duration::from_secs(15);

/// A payer, a payee and an amount.
type Payment = (AccountId, AccountId, Amount);

fn plan(name: &str, payments: &[Payment], by_line: bool) -> Plan {
    let line = |(number, &(from, to, amount))| Line {
        number,
        from,
        to,
        amount,
        reference: String::new(),
        end_to_end: String::new(),
    };
    let sheet = Sheet {
        bytes: Vec::new(),
        exponent: Default::default(),
        lines: (2..).zip(payments).map(line).collect(),
    };
    Plan::new(name.into(), false, sheet, by_line).unwrap()
}

/// The same file with `--correction`.
fn correction(of: &Plan) -> Plan {
    let lines = Vec::from_iter(of.sheet.lines.iter().map(|it| (it.from, it.to, it.amount)));
    let mut plan = plan(of.name.to_str().unwrap(), &lines, of.transfers.len() > 1);
    plan.is_correction = true;
    plan
}

/// The machines that run payrolls.
struct Office<'a> {
    world: &'a World,
    folder: TempDir,
    /// What a key would say of the first run.
    since_ms: Option<u64>,
    /// Whether a machine has every cooperative's key, and not only its file's payers'.
    has_all_keys: bool,
    /// Whether a run that is told to add `--correction` is made again with that.
    takes_advice: bool,
    /// The name and the transfers of each run that was not refused at its start.
    begun: RefCell<Vec<(OsString, Vec<Transfer>)>>,
    /// Each payee that a run which exited 1 called unpaid, with when that run began.
    declines: RefCell<Vec<(AccountId, Instant)>>,
    /// Each transfer that such a run reported as declined, with its payroll's name.
    standing: RefCell<Vec<(OsString, Transfer)>>,
}

impl<'a> Office<'a> {
    fn new(world: &'a World) -> Self {
        // Records are synced at every step, which takes long on a disk.
        let folder = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        Self {
            world,
            folder,
            since_ms: None,
            has_all_keys: false,
            takes_advice: false,
            begun: RefCell::default(),
            declines: RefCell::default(),
            standing: RefCell::default(),
        }
    }

    /// Returns whether the run says that everyone is paid.
    async fn run(&self, plan: &Plan, machine: usize) -> bool {
        self.run_with(plan, machine, 0, true).await
    }

    /// Returns whether the run, without `--retry-declined`, exits 1.
    async fn reports_a_decline(&self, plan: &Plan, machine: usize) -> bool {
        let before = self.declines.borrow().len();
        self.run_with(plan, machine, 0, false).await;
        self.declines.borrow().len() > before
    }

    /// [`Self::run`] on a machine whose clock is ahead by `skew_ms`.
    async fn run_with(
        &self,
        plan: &Plan,
        machine: usize,
        skew_ms: i64,
        retry_declined: bool,
    ) -> bool {
        let (mut link, began) = (Link::new(self.world, plan, skew_ms), Instant::now());
        if self.has_all_keys {
            link.keys.extend((0..COOPERATIVES).map(CooperativeId));
        }
        if !retry_declined {
            let standing = self.standing.borrow().clone().into_iter();
            link.barred = standing.filter(|it| it.0 == plan.name).map(|it| it.1).collect();
        }
        let records = self.folder.path().join(machine.to_string());
        fs::create_dir_all(&records).unwrap();
        let run = async {
            let mut payer = Payer::begin(&link, plan, &records, self.since_ms, PATIENCE).await?;
            self.begun.borrow_mut().push((plan.name.clone(), plan.transfers.clone()));
            match payer.pay(retry_declined, &ProgressBar::hidden()).await {
                Err(stop @ Stop::Refusal(_)) => Err(stop),
                paid => Ok((payer, paid.is_ok())),
            }
        };
        let (payer, has_finished) = match run.await {
            Ok(ending) => ending,
            Err(Stop::Refusal(Refusal::OtherFile)) if self.takes_advice => {
                let is_draft = |(name, transfers): &(OsString, Vec<Transfer>)| {
                    (*name == plan.name && *transfers != plan.transfers)
                        && transfers.iter().any(|it| !plan.is_anothers(it))
                };
                assert!(self.begun.borrow().iter().any(is_draft), "the file has not changed");
                let plan = correction(plan);
                return Box::pin(self.run_with(&plan, machine, skew_ms, retry_declined)).await;
            }
            Err(_) => return false,
        };
        if has_finished {
            let aborted = payer.record.payments.iter().filter(|payment| payment.is_aborted());
            let payees = aborted.flat_map(|payment| &payment.transfer.credits);
            self.declines.borrow_mut().extend(payees.map(|leg| (leg.account, began)));
            let declined =
                payer.record.payments.iter().filter(|it| it.progress.decline().is_some());
            self.standing
                .borrow_mut()
                .extend(declined.map(|it| (plan.name.clone(), it.transfer.clone())));
        }
        payer.record.payments.iter().all(|payment| payment.is_paid())
    }
}
