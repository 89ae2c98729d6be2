//! How the wait for a request's outcome ends: with a receipt, or with how to ask again.
//!
//! A caller who gets exit code 1 or 2 pays again under another key. So those need a proof that no copy of
//! the request can ever commit: the ledger's word, a body that no replica would take, or an id that was
//! made by this call and never left it. Whatever else goes wrong, the outcome is [left open](leave_open).

use std::{fmt::Display, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use serde_json::json;
use tallyport_client::{Client, Error};
use tallyport_protocol::{LiveNetwork, Receipt, ShardId};

use crate::{
    answer::{Answer, Verdict, warn},
    clearing::Clearing,
    layout::quoted,
    outcome,
    output::Kind,
    question::Question,
    refusal,
    session::{self, Session},
};

/// The flags of every command that waits for an outcome.
#[derive(clap::Args)]
#[group(id = "ending")]
pub struct Args {
    /// Write the certified outcome to this file, which `tallyport verify` checks offline. Any
    /// earlier receipt there becomes FILE.ID.earlier
    #[arg(long, value_name = "FILE", display_order = 80)]
    pub receipt: Option<PathBuf>,
    #[command(flatten)]
    pub session: session::Args,
}

impl Args {
    /// Clears the receipt's file, which comes before anything that can fail. Another network's is never its own.
    pub fn clear(&self, clearing: &mut Clearing, is_own: impl Fn(&Receipt) -> bool) -> Result<()> {
        let verifies = |it: &Receipt| {
            self.network().is_some_and(|network| it.verify(&network, &mut rand::rng()).is_ok())
        };
        let is_own = |it: &Receipt| is_own(it) && verifies(it);
        self.receipt.iter().try_for_each(|file| clearing.file(file, is_own))
    }

    /// The network, unless its folder cannot be used.
    pub fn network(&self) -> Option<LiveNetwork> {
        Some(Session::offline(&self.session).ok()?.network().clone())
    }
}

/// A session that waits for one outcome, and has somewhere to put the receipt if one is wanted.
pub struct Ending {
    pub session: Session,
    pub receipt: Option<PathBuf>,
}

/// Why there is no receipt.
#[derive(Clone)]
pub enum Doubt {
    Timeout,
    Interrupted,
    TooOld,
    /// Home has committed it, and these shards have yet to certify that.
    InFlight(Vec<ShardId>),
}

impl Doubt {
    /// The doubt that a client's error leaves, unless the error is bad input.
    pub fn of(error: Error) -> Result<Self> {
        match error {
            Error::Unknown { too_old: true, .. } => Ok(Self::TooOld),
            Error::InFlight { shards, .. } => Ok(Self::InFlight(shards)),
            error if error.is_bad_input() => Err(error.into()),
            _ => Ok(Self::Timeout),
        }
    }

    /// Its name in JSON, and the same in a sentence.
    pub fn describe(&self, timeout: Duration) -> (&'static str, String) {
        match self {
            Self::Timeout => ("timeout", format!("No certified outcome came within {timeout:?}.")),
            Self::Interrupted => ("interrupted", "The wait was interrupted.".to_owned()),
            Self::TooOld => ("too_old", "The id is older than the network's retention.".to_owned()),
            Self::InFlight(shards) => {
                let names = Vec::from_iter(shards.iter().map(|shard| format!("shard {shard}")));
                let names = names.join(" or ");
                (
                    "in_flight",
                    format!("Home has committed, but no certificate has come from {names}."),
                )
            }
        }
    }
}

/// What a failure amounts to if the request may have been sent before, from any machine.
pub fn leave_open(error: anyhow::Error) -> Result<Answer> {
    if refusal::is_proof(&error) {
        return Err(error);
    }
    Ok(left_open(error))
}

/// Reports a failure, and says that it is not the request's outcome.
pub fn left_open(error: impl Display) -> Answer {
    let advice = "This is not an outcome: if the request was ever sent, it may have applied, or may \
        yet.\nAsk again with the same key or id, and do not make a new request.";
    Answer::error(Verdict::Unknown, error).field("outcome", "unknown").paragraph(advice)
}

impl Ending {
    pub fn prepare(Args { receipt, session }: Args) -> Result<Self> {
        let session = Session::open(&session)?;
        receipt.iter().try_for_each(|file| Kind::Receipt.check(file))?;
        Ok(Self { session, receipt })
    }

    /// The same for a single request, which has a deadline even if none was given.
    pub fn for_request(args: Args) -> Result<Self> {
        let mut ending = Self::prepare(args)?;
        ending.session.deadline = ending.session.deadline.or_in(ending.session.timeout);
        Ok(ending)
    }

    /// Reports a verified receipt.
    pub fn decided(&self, receipt: &Receipt) -> Answer {
        let answer = outcome::of_receipt(self.session.network(), receipt);
        self.save(answer, Question::from(&receipt.request), || Ok(receipt.to_file()))
    }

    /// Reports why the client has no decision, unless that is bad input.
    pub async fn undecided(
        &self,
        client: &Client,
        question: Question,
        error: Error,
        on_file: bool,
    ) -> Result<Answer> {
        let Error::NeverDecided(key) = error else {
            return Ok(self.unknown(question, Doubt::of(error)?, on_file));
        };
        if self.receipt.is_none() {
            return Ok(outcome::too_late(key));
        }
        let absence = self.session.deadline.unless_passed(client.absence(key)).await;
        let absence = absence.context("its certificate did not come in time");
        Ok(self.save(outcome::too_late(key), question, || Ok(absence??.to_file())))
    }

    /// Writes the receipt, if that was asked for. If it cannot be written after all, the exit code still
    /// tells the outcome: a script must not take a commit for a failure, and pay again.
    fn save(
        &self,
        answer: Answer,
        question: Question,
        bytes: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Answer {
        let Some(path) = &self.receipt else { return answer };
        let file = path.display().to_string();
        let bytes = bytes().with_context(|| format!("cannot write {file}"));
        match bytes.and_then(|bytes| Kind::Receipt.write(path, &bytes)) {
            Ok(()) => answer.paragraph(format!("The receipt is in {file}.")).field("receipt", file),
            Err(error) => {
                let again = self.again("lookup", question);
                warn(format!("{error:#}. To try again:\n  {again}"));
                answer.field("receipt_error", format!("{error:#}"))
            }
        }
    }

    /// Says that there is no receipt yet, and how to ask again.
    pub fn unknown(&self, question: Question, doubt: Doubt, on_file: bool) -> Answer {
        if self.session.network().predates(question.key.id) {
            return outcome::before_opening(self.session.network(), question.key);
        }
        let (name, why) = doubt.describe(self.session.timeout);
        let (lookup, retry) = (self.again("lookup", question), self.again("retry", question));
        let (word, fate) = match doubt {
            Doubt::InFlight(_) => ("In flight", "It will apply everywhere"),
            _ => ("Unknown", "It may or may not apply"),
        };
        let mut answer = outcome::about(question.key, Verdict::Unknown, word, "unknown")
            .field("doubt", name)
            .field("lookup", lookup.as_str())
            .paragraph(format!("  {why}\n  {fate}, so do not make a new request."))
            .paragraph(format!("To ask again:\n  {lookup}"));
        if let Doubt::InFlight(shards) = doubt {
            answer = answer.field("outcome", "in_flight").field("in_flight_to", json!(shards));
        }
        if !on_file {
            return answer;
        }
        let advice = format!("To send it again, which can never apply it twice:\n  {retry}");
        answer.paragraph(advice).field("retry", retry)
    }

    /// The `lookup` or the `retry` that asks a question, ready to be pasted.
    pub fn again(&self, verb: &str, question: Question) -> String {
        let receipt = self.receipt.as_ref().map(|path| format!(" --receipt {}", quoted(path)));
        let command = self.session.command(verb);
        format!("{command} {question}{}", receipt.unwrap_or_default())
    }
}
