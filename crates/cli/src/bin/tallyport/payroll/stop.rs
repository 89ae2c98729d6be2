//! Why a run does not finish its payroll.

use std::{ffi::OsString, fmt};

use tallyport_protocol::{CooperativeId, RequestId};

use crate::{ending::Doubt, layout::quoted};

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
    /// The payroll's name has paid for another plan, by the request with this id.
    Edited(RequestId),
    /// Its payments have been made under another name than this one.
    Copy(OsString),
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
                "the file was edited, or the flags changed, since this payroll paid request {id}. To \
                 finish it, use the first file and flags. To pay something else, give it a --name of \
                 its own"
            ),
            Self::Copy(name) => write!(
                f,
                "the ledger shows that these payments were begun under another name. To finish that \
                 payroll, give its --name or --key. To pay them once more, add --name {}",
                quoted(name.as_ref())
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
                "this payroll was just run with another file or other flags, and that run may still pay"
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
