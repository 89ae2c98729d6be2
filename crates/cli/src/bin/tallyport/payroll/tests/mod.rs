//! Payrolls against real ledgers in simulated time, where minutes cost nothing and a shard can be
//! stopped at any block. `tests/end_to_end` has the command itself.

mod corrections;
mod declines;
mod equal_lines;
mod outages;
mod random;
mod world;

use std::{cell::RefCell, time::Duration};

use indicatif::ProgressBar;
use tallyport_protocol::{AccountId, Amount, Transfer};
use tokio::time::{Instant, timeout};

use self::world::{Link, World};
use super::{
    paying::{Holder, Payer, Progress, across_resumes},
    plan::{Occasion, Plan},
    sheet::{Line, Sheet},
    stop::{Refusal, Stop},
};

const PATIENCE: Duration = Duration::from_secs(15);

/// A payer, a payee and an amount.
type Payment = (AccountId, AccountId, Amount);

/// A file and its flags. Every payroll has one name.
#[derive(Clone)]
struct File {
    employer: AccountId,
    lines: Vec<Payment>,
    /// The end-to-end ids of its first lines.
    ids: Vec<String>,
    by_line: bool,
    /// What `--expect-unpaid` says, if it is a correction.
    unpaid: Option<Amount>,
}

/// A file of the employer 0:1.
fn file(lines: &[Payment], by_line: bool) -> File {
    File {
        employer: AccountId::new(0, 1),
        lines: lines.to_vec(),
        ids: Vec::new(),
        by_line,
        unpaid: None,
    }
}

fn correction(of: &File, unpaid: u64) -> File {
    File { unpaid: Some(Amount(unpaid)), ..of.clone() }
}

impl File {
    fn times(&self, payee: AccountId) -> usize {
        self.lines.iter().filter(|line| line.1 == payee).count()
    }

    fn plan(&self, date_ms: u64) -> Plan {
        let line = |(number, &(from, to, amount)): (u64, _)| {
            let end_to_end = self.ids.get(number as usize - 2).cloned().unwrap_or_default();
            let reference = String::new();
            Line { number, from, to, amount, reference, end_to_end }
        };
        let sheet = Sheet { bytes: Vec::new(), lines: (2..).zip(&self.lines).map(line).collect() };
        let transfers = sheet.transfers(Some(self.employer), self.by_line).unwrap();
        let occasion = Occasion { employer: self.employer, name: "may".to_owned(), date_ms };
        Plan::new(occasion, transfers, self.unpaid)
    }
}

/// The machines that run payrolls. They share nothing, and no run leaves anything to the next.
struct Office<'a> {
    world: &'a World,
    /// Every run's `--date`.
    date_ms: u64,
    /// Whether a run that is told to add `--correction` is made again with that, and with the total that it asks for.
    takes_advice: bool,
    /// The employer and the plan's tag of each run that was not refused at its start.
    begun: RefCell<Vec<(AccountId, u64)>>,
    /// Each payee that a run which exited 1 called unpaid, with when that run began.
    declines: RefCell<Vec<(AccountId, Instant)>>,
    /// Each transfer that such a run reported as declined, with its employer.
    standing: RefCell<Vec<(AccountId, Transfer)>>,
    /// What runs have reported against the ledger.
    lies: RefCell<Vec<&'static str>>,
}

impl<'a> Office<'a> {
    fn new(world: &'a World) -> Self {
        let (begun, declines, standing, lies) = Default::default();
        Self {
            world,
            date_ms: world.now_ms(),
            takes_advice: false,
            begun,
            declines,
            standing,
            lies,
        }
    }

    /// Returns whether the run says that everyone is paid.
    async fn run(&self, file: &File) -> bool {
        self.run_with(file, 0, true).await
    }

    /// Returns whether a run would begin.
    async fn admits(&self, plan: &Plan) -> bool {
        let link = Link::new(self.world, plan.occasion.employer.cooperative, 0);
        let listed = Payer { home: &link, plan, patience: PATIENCE }.list(&mut []).await;
        listed.is_ok_and(|it| it.admit(plan).is_ok())
    }

    /// Runs a file with `--retry-declined`, and expects no receipts. Unless `is_checked`, a changed file needs no figure
    /// and leaves none, so the ledger is as after a correction of release 0.3.0.
    async fn run_bare(&self, file: &File, is_checked: bool) -> Result<(), Stop> {
        let (plan, link) =
            (file.plan(self.date_ms), Link::new(self.world, file.employer.cooperative, 0));
        let payer = Payer { home: &link, plan: &plan, patience: PATIENCE };
        let mut payments = vec![super::Payment::default(); plan.lines.len()];
        let listing = payer.list(&mut payments).await?;
        if is_checked {
            listing.admit(&plan)?;
        }
        payer.pay(listing, &mut payments, true, &ProgressBar::hidden()).await
    }

    /// Returns whether the run, without `--retry-declined`, exits 1.
    async fn reports_a_decline(&self, file: &File) -> bool {
        let before = self.declines.borrow().len();
        self.run_with(file, 0, false).await;
        self.declines.borrow().len() > before
    }

    /// [`Self::run`] on a machine whose clock is ahead by `skew_ms`.
    async fn run_with(&self, file: &File, skew_ms: i64, retry_declined: bool) -> bool {
        let (employer, plan, began) = (file.employer, file.plan(self.date_ms), Instant::now());
        let link = Link::new(self.world, employer.cooperative, skew_ms);
        if !retry_declined {
            let standing = self.standing.borrow().clone().into_iter();
            link.barred.replace(standing.filter(|it| it.0 == employer).map(|it| it.1).collect());
        }
        let mut payments = vec![super::Payment::default(); plan.lines.len()];
        let run = across_resumes(&link, &mut payments, async |payments| {
            let is_paid = |it: &Payment| self.world.credits(it.1).len() >= file.times(it.1);
            let was_paid = Vec::from_iter(file.lines.iter().map(is_paid));
            // The command gives up on a shard that has no pulse. This goes on, with lists that may be old.
            let is_fresh = timeout(Duration::from_secs(5), link.await_pulse()).await.is_ok();
            let payer = Payer { home: &link, plan: &plan, patience: PATIENCE };
            let paying = async {
                let listing = payer.list(payments).await?;
                listing.admit(&plan)?;
                self.begun.borrow_mut().push((employer, plan.tag));
                payer.pay(listing, payments, retry_declined, &ProgressBar::hidden()).await
            };
            let ended = paying.await;
            let mut lines = payments.iter().zip(was_paid).filter(|it| is_fresh && it.1);
            if lines.any(|it| matches!(it.0.progress, Progress::Unsent)) {
                self.lies.borrow_mut().push("a paid line was called unsent");
            }
            ended
        });
        let unpaid = match run.await {
            Ok(()) => None,
            Err(Stop::Refusal(Refusal::OtherFile)) if self.takes_advice => {
                let is_draft = |it: &(AccountId, u64)| it.0 == employer && it.1 != plan.tag;
                assert!(self.begun.borrow().iter().any(is_draft), "the file has not changed");
                Some(file.lines.iter().map(|it| it.2).sum())
            }
            Err(Stop::Refusal(Refusal::OtherUnpaid { unpaid, .. })) if self.takes_advice => {
                Some(unpaid)
            }
            Err(_) => return false,
        };
        if let Some(Amount(unpaid)) = unpaid {
            return Box::pin(self.run_with(&correction(file, unpaid), skew_ms, retry_declined))
                .await;
        }
        let holders = Vec::from_iter(payments.into_iter().map(|it| match it.progress {
            Progress::Ended(holder @ Holder { receipt: Some(_), .. }) => holder,
            _ => panic!("a run has finished without a line's receipt"),
        }));
        let paid = || plan.lines.iter().zip(&holders).filter(|it| it.1.abort.is_none());
        if paid().any(|(line, it)| {
            !self.world.credits(line.transfer.credits[0].account).contains(&it.id)
        }) {
            self.lies.borrow_mut().push("a line was called paid, and the ledger lacks it");
        }
        let sent = |it: &Holder| it.receipt.as_ref()?.request.transfer().cloned();
        let told = |transfer: &Transfer| {
            paid()
                .filter(|it| it.0.transfer == *transfer && sent(it.1).as_ref() == Some(transfer))
                .count()
        };
        for transfer in plan.lines.iter().map(|it| &it.transfer) {
            let due = plan.lines.iter().filter(|it| it.transfer == *transfer).count();
            let made = paid().filter(|it| sent(it.1).as_ref() == Some(transfer)).count();
            if told(transfer) < due.min(made) {
                self.lies.borrow_mut().push("a line's payment was reported as another line's");
            }
        }
        for (line, holder) in plan.lines.iter().zip(&holders).filter(|it| it.1.abort.is_some()) {
            let payees = line.transfer.credits.iter().map(|leg| (leg.account, began));
            self.declines.borrow_mut().extend(payees);
            let declined = holder.is_decline().then(|| (employer, line.transfer.clone()));
            self.standing.borrow_mut().extend(declined);
        }
        holders.iter().all(|holder| holder.abort.is_none())
    }
}
