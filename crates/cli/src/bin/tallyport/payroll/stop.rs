//! Why a run does not finish its payroll.

use std::fmt;

use tallyport_protocol::{CooperativeId, Exponent, Request, RequestKey};

use super::plan::Plan;
use crate::{ending::Doubt, layout::date};

/// The only advice that names a way to pay again.
pub const DUE_AGAIN: &str = "A new --name pays every line, those that were paid before too. It is \
    only for another occasion, such as next week or month, or for another employer.";

const SHARED_NAME: &str = "If that was another employer's payroll of the same name, take out every \
    line that your statement shows paid, and give the rest a name of its own.\n";

pub enum Stop {
    Refusal(Refusal),
    /// It outlasted the run's patience.
    Obstacle(Obstacle),
    Doubt(Doubt),
    Failure(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failure(error.into())
    }
}

/// Why the same command can never go on.
pub enum Refusal {
    /// The payroll's name has made a payment that its plan lacks, by this request.
    Lacks { request: Box<Request>, may_be_anothers: bool, exponent: Exponent },
    /// The name was used with another file, and nobody has said that this one corrects it.
    OtherFile,
    /// It is said to be a correction, and the name has neither paid nor been declined.
    NothingToCorrect,
    /// The name may have paid through this cooperative, for which the run has no key.
    Unreadable(CooperativeId),
    /// A single request has committed under the payroll's key.
    UsedKey(RequestKey),
    /// Another file is in doubt on this machine, or this one does not suit the network. The text says which.
    Other(String),
}

/// Why a run cannot yet tell that it would pay nobody twice.
#[derive(Clone, Copy)]
pub enum Obstacle {
    /// Another plan has claimed the name for a minute that is not over.
    OtherPlan,
    /// This cooperative's money is held for an attempt of another minute, which may still commit.
    Hold(CooperativeId),
    /// The latest known block of this cooperative's shard is from well before the run's attempts.
    OldBlock(CooperativeId),
}

impl Refusal {
    pub fn lacks(plan: &Plan, request: Request) -> Self {
        let mut debits = request.transfer().into_iter().flat_map(|it| &it.debits);
        let may_be_anothers = !debits.any(|leg| plan.payers.contains(&leg.account));
        Self::Lacks { request: request.into(), may_be_anothers, exponent: plan.sheet.exponent }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Lacks { request, may_be_anothers, exponent } => {
                let (key, legs) = (request.key, request.transfer());
                let what = match legs.map(|it| (&it.debits[..], &it.credits[..])) {
                    Some(([from], [to])) => {
                        format!(" of {} from {} to {}", exponent.show(to.amount), from.account, to.account)
                    }
                    Some(([from, ..], _)) => format!(" from {}", from.account),
                    _ => String::new(),
                };
                write!(
                    f,
                    "the file was edited, or the flags changed, since this payroll paid request {} \
                     around {}, and it no longer has that payment{what}.\nTo correct the payroll, \
                     keep the first flags and every line that was paid, change only the others, and \
                     add --correction. Then only what is unpaid is paid.\n{}{DUE_AGAIN}",
                    key.name(),
                    date(key.id.time_ms()),
                    if *may_be_anothers { SHARED_NAME } else { "" },
                )
            }
            Self::OtherFile => write!(
                f,
                "this name has been used, and the ledger does not show that it was with this very \
                 file and these flags.\nIf this is still that payroll, add --correction. Then only \
                 what is unpaid is paid.\n{DUE_AGAIN}"
            ),
            Self::NothingToCorrect => f.write_str(
                "there is nothing to correct: this run finds no payment of this name, and no decline \
                 at its payers' cooperatives.\nCheck the name's spelling, and that the run has the \
                 keys of the earlier payers. Only if both are right, leave out --correction.",
            ),
            Self::Unreadable(payer) => write!(
                f,
                "this name has paid through cooperative {payer}, or was about to, and without its key \
                 this run cannot tell what.\nRun it in a folder that has that key too, and without \
                 --as.\n{SHARED_NAME}{DUE_AGAIN}"
            ),
            Self::UsedKey(key) => write!(
                f,
                "this key was already used for request {}, which has committed.\nSee what that paid \
                 with `tallyport lookup`, take it out of the file, and give the rest a new --key.",
                key.name()
            ),
            Self::Other(text) => f.write_str(text),
        }
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::OtherPlan => write!(
                f,
                "this payroll was just run with another file or other flags, or another employer has its name, and that run may still pay"
            ),
            Self::Hold(cooperative) => write!(
                f,
                "money of cooperative {cooperative} is still held for an earlier payroll's transfer, \
                 which may be this one's"
            ),
            Self::OldBlock(cooperative) => write!(
                f,
                "the shard of cooperative {cooperative} has no block that is new enough to show what \
                 has been paid"
            ),
        }
    }
}
