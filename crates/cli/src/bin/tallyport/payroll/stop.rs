//! Why a run does not finish its payroll.

use std::{ffi::OsString, fmt};

use tallyport_protocol::{CooperativeId, RequestId};

use super::attempts::Name;
use crate::{
    ending::Doubt,
    layout::{count, date, quoted},
};

/// The only advice that names a way to pay again.
pub const DUE_AGAIN: &str = "A new --name pays every line, those that were paid before too. It is \
    only for another occasion, such as next week or month.";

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
    /// The payroll's name has paid a transfer that its plan lacks, by the request with this id.
    Edited(RequestId),
    /// Some of its payments have been made under another name, whose text this machine may know.
    Copy { of: Name, paid_ms: u64, text: Option<OsString> },
    /// Several payrolls have made some of its payments, the last at this time.
    Shared { paid_ms: u64 },
    /// It has all the lines that its name has paid, and may be a correction or another occasion's.
    Changed { name: OsString, paid: usize, paid_ms: u64 },
    /// This machine's records show one of those, or the command cannot act for a payer. The text says which.
    Other(String),
}

/// Why a run cannot yet tell that it would pay nobody twice.
#[derive(Clone, Copy)]
pub enum Obstacle {
    /// Another plan has claimed the name for a minute that is not over.
    OtherPlan,
    /// Another name has claimed the payments for such a minute.
    OtherName,
    /// This cooperative's money is held for an attempt of another minute, which may still commit.
    Hold(CooperativeId),
    /// The latest known block of this cooperative's shard is from well before the run's attempts.
    OldBlock(CooperativeId),
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Edited(id) => write!(
                f,
                "the file was edited, or the flags changed, since this payroll paid request {id} \
                 around {}, and it no longer has that payment.\nTo correct the payroll, keep the \
                 first flags and every line that was paid as it was, and change only the others. \
                 Then only what is unpaid is paid.\n{DUE_AGAIN}",
                date(id.time_ms()),
            ),
            Self::Copy { paid_ms, text, .. } => write!(
                f,
                "the ledger shows that payments of this file were made under another name, at \
                 {}.\nTo finish or correct that payroll, add {}. Then only what is unpaid is \
                 paid.\n{DUE_AGAIN}",
                date(*paid_ms),
                text.as_ref().map_or(
                    "its --key, or else its --name, which is its file's by default".to_owned(),
                    |name| format!("--name {}", quoted(name.as_ref()))
                ),
            ),
            Self::Shared { paid_ms } => write!(
                f,
                "the ledger shows that payments of this file were made by several payrolls, last at \
                 {}.\nTake out every line that the statements show paid for this occasion, and give \
                 the rest a new --name.\n{DUE_AGAIN}",
                date(*paid_ms),
            ),
            Self::Changed { name, paid, paid_ms } => write!(
                f,
                "the file has changed since a payroll of its name paid {} of it, around {}.\nIf it \
                 is still that payroll, add --name {}. Then only the other lines are paid.\n{DUE_AGAIN}",
                count(*paid, "line"),
                date(*paid_ms),
                quoted(name.as_ref()),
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
            Self::OtherName => write!(
                f,
                "the same payments were just begun under another name, and that run may still pay"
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
