//! Why a run does not finish its payroll.

use tallyport_client::Error;
use tallyport_protocol::{Amount, RequestName, Void};
use tokio::time::error::Elapsed;

use crate::{ending::Doubt, layout::date};

/// The only advice that names a way to pay again.
pub const DUE_AGAIN: &str = "A new --name or --employer pays every line, those that were paid \
    before too. It is only for another occasion, such as next week or month.";

pub const TO_CORRECT: &str = "To correct the payroll, keep its flags and every line that it has \
    paid, and take out any line that you have paid in another way. Then add --correction, and \
    --expect-unpaid with what your books say is still owed. Every line that is unpaid under this \
    name is then paid. A payroll that has been paid as one transfer cannot grow, so pay further \
    lines as a payroll of their own, without the paid ones.";

const TOO_OLD: &str = "The payroll's --date is over 90 days past, so the ledger may have \
    forgotten what it has paid.\nTake out every line that the statements show paid, and give the \
    rest a new name and date.";

const TOO_EARLY: &str = "The payroll's --date is over 7 days ahead of its shard's date. A run \
    pays at once, so check the date, or run it later.";

pub const SUPERSEDED: &str = "A run of another file has taken this name over. Run the file that is \
    right, to finish it and to see what is paid.";

const FULL: &str = "The employer's cooperative has no room for more payroll keys. Once the council \
    has raised its limit, run the same command again. It pays nobody twice.";

pub enum Stop {
    Refusal(Refusal),
    /// Another run has opened the name.
    Superseded,
    /// What someone must act on first, by its name in JSON and in sentences.
    Obstacle(&'static str, String),
    Doubt(Doubt),
    Failure(anyhow::Error),
}

/// Why the same command cannot go on.
pub enum Refusal {
    /// The name has been used with this date.
    OtherDate(u64),
    /// The name has made a payment that the file lacks, or is making it.
    Lacks(RequestName),
    /// The name stands for another file, and nobody has said that this one corrects it.
    OtherFile,
    NothingToCorrect,
    /// This much is unpaid, which is not what the caller has said.
    OtherUnpaid {
        unpaid: Amount,
        said: Amount,
    },
    Other(String),
}

impl<E: Into<anyhow::Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        let error = error.into();
        match error.downcast_ref() {
            Some(Error::InFlight { shards, .. }) => Self::Doubt(Doubt::InFlight(shards.clone())),
            Some(Error::Unknown { too_old: false, .. } | Error::Unavailable(_)) => {
                Self::Doubt(Doubt::Timeout)
            }
            _ if error.is::<Elapsed>() => Self::Doubt(Doubt::Timeout),
            _ => Self::Failure(error),
        }
    }
}

impl Stop {
    pub fn of_void(void: Void) -> Self {
        match void {
            Void::TooOld => Self::Obstacle("too_old", TOO_OLD.into()),
            Void::TooFar => Self::Obstacle("too_early", TOO_EARLY.into()),
            Void::Full => Self::Obstacle("full", FULL.into()),
            Void::Superseded | Void::Held { .. } => Self::Superseded,
        }
    }
}

impl Refusal {
    pub fn describe(&self) -> String {
        match self {
            Self::OtherDate(date_ms) => format!(
                "this name has been used with --date {}.\nIf this is still that payroll, give that \
                 date.\n{DUE_AGAIN}",
                date(*date_ms)
            ),
            Self::Lacks(name) => format!(
                "the file was edited, or the flags changed: it lacks a payment that this name has \
                 made, or is making. `tallyport lookup {name}` shows which. Equal lines stay or go \
                 together.\n{TO_CORRECT}\n{DUE_AGAIN}"
            ),
            Self::OtherFile => format!(
                "this name has been used with another file or other flags.\n{TO_CORRECT}\n{DUE_AGAIN}"
            ),
            Self::NothingToCorrect => "there is nothing to correct: this employer has not used this \
                name.\nCheck both. Only if they are right, leave out --correction and --expect-unpaid."
                .to_owned(),
            // Whoever copied the sum from here would pay again what was paid in another way.
            Self::OtherUnpaid { unpaid, said } => format!(
                "the lines that are unpaid under this name add up to {} than --expect-unpaid. \
                 Declined lines are among them, and returned ones are not.\nCompare the file with \
                 the statements, and take out any line that you have paid in another way. If this \
                 correction has been run before, leave out --correction and --expect-unpaid to finish it.",
                if unpaid > said { "more" } else { "less" },
            ),
            Self::Other(text) => text.clone(),
        }
    }
}
