//! How the wait for a request's outcome ends: with a receipt, or with how to ask again.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use serde_json::json;
use tallyport::durable;
use tallyport_client::Error;
use tallyport_protocol::{QUORUM, Receipt, RequestKey};

use crate::{
    answer::{Answer, Verdict, keyword, warn},
    layout::quoted,
    outcome,
    session::{self, Session},
};

/// The flags of every command that waits for an outcome.
#[derive(clap::Args)]
#[group(id = "ending")]
pub struct Args {
    /// Write the certified outcome to this file, which `tallyport verify` checks offline
    #[arg(long, value_name = "FILE", display_order = 80)]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    session: session::Args,
}

/// A session that waits for one outcome, and has somewhere to put the receipt if one is wanted.
pub struct Ending {
    pub session: Session,
    pub receipt: Option<PathBuf>,
}

/// Why an outcome is unknown.
#[derive(Clone, Copy)]
pub enum Doubt {
    Timeout,
    Interrupted,
    TooOld,
}

impl Doubt {
    /// The doubt that a client's error leaves, unless the error is bad input.
    pub fn of(error: Error) -> Result<Self> {
        match error {
            Error::Unknown { too_old: true, .. } => Ok(Self::TooOld),
            error if error.is_bad_input() => Err(error.into()),
            _ => Ok(Self::Timeout),
        }
    }

    /// Its name in JSON, and the same in a sentence.
    pub fn describe(self, timeout: Duration) -> (&'static str, String) {
        match self {
            Self::Timeout => ("timeout", format!("No certified outcome came within {timeout:?}.")),
            Self::Interrupted => ("interrupted", "The wait was interrupted.".to_owned()),
            Self::TooOld => ("too_old", "The id is older than the network's retention.".to_owned()),
        }
    }
}

impl Ending {
    pub fn prepare(Args { receipt, session }: Args) -> Result<Self> {
        let session = Session::open(&session)?;
        if let Some(path) = &receipt {
            durable::check_replaceable(path)
                .with_context(|| format!("cannot write a receipt to {}", path.display()))?;
        }
        Ok(Self { session, receipt })
    }

    /// Reports a verified receipt. If its file cannot be written after all, the exit code still
    /// tells the outcome: a script must not take a commit for a failure, and pay again.
    pub fn decided(&self, receipt: &Receipt) -> Answer {
        let answer = outcome::of_receipt(self.session.network(), receipt);
        let Some(path) = &self.receipt else { return answer };
        let file = path.display().to_string();
        match durable::replace(path, &receipt.to_file()) {
            Ok(()) => answer.paragraph(format!("The receipt is in {file}.")).field("receipt", file),
            Err(error) => {
                let again = self.again("lookup", receipt.request.key);
                warn(format!("cannot write {file}: {error}. To try again:\n  {again}"));
                answer.field("receipt_error", error.to_string())
            }
        }
    }

    /// Reports why the client has no receipt, unless that is bad input.
    pub fn undecided(&self, key: RequestKey, error: Error, on_file: bool) -> Result<Answer> {
        let Error::NeverDecided(RequestKey { submitter, id }) = error else {
            return Ok(self.unknown(key, Doubt::of(error)?, on_file));
        };
        let json =
            json!({ "outcome": "aborted", "reason": "too_late", "id": id, "submitter": submitter });
        let headline = format!("{}  {id}", keyword(Verdict::Negative, "Aborted"));
        Ok(Answer::new(Verdict::Negative, headline, json).paragraph(format!(
            "  too_late: the request never applied, and never will. Make a new one.\n  \
             That is the word of {QUORUM} replicas of its shard, and there is no receipt."
        )))
    }

    /// Says that the outcome is unknown, and how to ask again.
    pub fn unknown(&self, key: RequestKey, doubt: Doubt, on_file: bool) -> Answer {
        let (name, why) = doubt.describe(self.session.timeout);
        let (lookup, retry) = (self.again("lookup", key), self.again("retry", key));
        let RequestKey { submitter, id } = key;
        let json = json!({
            "outcome": "unknown", "id": id, "submitter": submitter, "doubt": name, "lookup": lookup
        });
        let headline = format!("{}  {id}", keyword(Verdict::Unknown, "Unknown"));
        let answer = Answer::new(Verdict::Unknown, headline, json)
            .paragraph(format!("  {why}\n  It may or may not apply, so do not make a new request."))
            .paragraph(format!("To ask again:\n  {lookup}"));
        if !on_file {
            return answer;
        }
        let advice = format!("To send it again, which can never apply it twice:\n  {retry}");
        answer.paragraph(advice).field("retry", retry)
    }

    fn again(&self, verb: &str, RequestKey { submitter, id }: RequestKey) -> String {
        let receipt = self.receipt.as_ref().map(|path| format!(" --receipt {}", quoted(path)));
        let command = self.session.command(verb);
        format!("{command} {id} --as {submitter}{}", receipt.unwrap_or_default())
    }
}
