//! A certified outcome in words and in JSON. Every command that reports one says it the same way.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tallyport_client::UndatedKey;
use tallyport_client::reasons::explain;
use tallyport_protocol::{
    AccountChange, AccountId, Action, Leg, Network, Outcome, Purpose, QUORUM, REPLICAS, Reason,
    Receipt, Request, RequestKey, Return, ShardId, Transfer, Void,
};

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, date, table},
};

/// A longer transfer is shown by its first legs and the one at fault. The JSON has them all.
const SHOWN_LEGS: usize = 20;

/// A request and its certified outcome.
struct Decided<'a> {
    request: &'a Request,
    outcome: Outcome,
    /// The block of each shard that certified it.
    heights: BTreeMap<ShardId, u64>,
}

/// The beginning of an answer about one request: a word for people, its name, and its `outcome` for programs.
pub fn about(key: RequestKey, verdict: Verdict, word: &str, outcome: &str) -> Answer {
    let (name, RequestKey { submitter, id }) = (key.name(), key);
    let json = json!({ "outcome": outcome, "name": name, "id": id, "submitter": submitter });
    Answer::new(verdict, format!("{}  {name}", keyword(verdict, word)), json)
}

/// What a verified receipt proves.
pub fn of_receipt(network: &Network, receipt: &Receipt) -> Answer {
    let outcome = receipt.claimed_outcome().expect("a verified receipt has a proof");
    let headers = receipt.proofs.iter().map(|proof| proof.finality.header());
    // A cooperative that it names may have moved since.
    let submitter = receipt.request.key.submitter;
    let homes = headers.clone().find(|it| network.home_in(submitter, it.epoch()) == Some(it.shard));
    let network = homes.and_then(|it| network.at(it.epoch()).ok()).unwrap_or(network);
    let heights = headers.map(|header| (header.shard, header.height)).collect();
    Decided { request: &receipt.request, outcome, heights }.answer(network)
}

impl Decided<'_> {
    fn answer(&self, network: &Network) -> Answer {
        let is_retryable = UndatedKey::is_retryable(self.request, self.outcome);
        let (verdict, name) = match self.outcome {
            _ if is_retryable => (Verdict::Unknown, "retryable"),
            Outcome::Committed => (Verdict::Success, self.request.purpose().commit_name()),
            Outcome::Aborted { .. } => (Verdict::Negative, "aborted"),
            Outcome::Void(_) => (Verdict::Unknown, "void"),
        };
        let word = &(name[..1].to_uppercase() + &name[1..]);
        let mut answer =
            about(self.request.key, verdict, word, name).field("heights", json!(self.heights));
        if let (Outcome::Aborted { reason, .. }, true) = (self.outcome, is_retryable) {
            answer = answer.field("attempt_reason", json!(reason)).paragraph(format!(
                "  This attempt was aborted as {reason}, which does not spend its key.\n  That is not the \
                 payment's outcome. Send it again with the same key, and never with a new one."
            ));
        } else if let Outcome::Aborted { reason, leg } = self.outcome {
            let account = self.request.account_of(leg);
            let explanation = explain(network, self.request, reason, leg);
            answer = answer.paragraph(format!("  {reason}: {explanation}\n  Nothing has changed."));
            answer = answer.field("reason", json!(reason)).field("leg", leg);
            answer = answer.field("account", json!(account)).field("explanation", explanation);
        }
        if let Outcome::Void(void) = self.outcome {
            let explanation = void.explanation();
            answer = answer.paragraph(format!(
                "  {void}: {explanation}\n  This request has moved nothing, but another may have made the payment."
            ));
            answer = answer.field("reason", void.to_string()).field("explanation", explanation);
            if let Void::Held { holder } = void {
                answer = answer.field("holder", json!(holder));
            }
        }
        match &self.request.action {
            Action::Transfer(transfer) => self.with_transfer(answer, network, transfer),
            &Action::Account(account, change) => self.with_change(answer, account, change),
        }
        .paragraph(certified_by(&self.heights))
    }

    fn with_transfer(&self, answer: Answer, network: &Network, transfer: &Transfer) -> Answer {
        let at_fault = match self.outcome {
            Outcome::Committed
            | Outcome::Void(_)
            | Outcome::Aborted { reason: Reason::Expired, .. } => None,
            Outcome::Aborted { leg, .. } => Some(usize::from(leg)),
        };
        let row = |(number, Leg { account, amount }): (usize, &Leg)| {
            let side = if number < transfer.debits.len() { "from" } else { "to" };
            let shard = network.shard_of(account.cooperative).map(|s| format!("shard {s}"));
            let mark = if at_fault == Some(number) { "<- at fault" } else { "" };
            let (account, amount) = (account.to_string(), network.exponent().show(*amount));
            [side.to_owned(), account, amount, shard.unwrap_or_default(), mark.to_owned()]
        };
        let shown = |&(number, _): &(usize, _)| number < SHOWN_LEGS || at_fault == Some(number);
        let rows = Vec::from_iter(transfer.legs().enumerate().filter(shown).map(row));
        let mut text = table("llrll", &rows);
        let hidden = transfer.legs().count() - rows.len();
        if hidden > 0 {
            text += &format!("\n  and {}", count(hidden, "more leg"));
        }
        if !transfer.reference.is_empty() {
            // Quoted and escaped, since a receipt's author must not write to this terminal.
            text += &format!("\n  for   {:?}", transfer.reference);
        }
        if !transfer.end_to_end.is_empty() {
            text += &format!("\n  id    {:?}", transfer.end_to_end);
        }
        let mut answer = answer;
        if transfer.names.is_some() {
            text += "\n  with  names, sealed for the payee's cooperative";
            answer = answer.field("names_sent", true);
        }
        let legs =
            |legs: &[Leg]| Value::from_iter(legs.iter().map(|l| json!([l.account, l.amount])));
        with_purpose(answer, text, transfer.purpose)
            .field("debits", legs(&transfer.debits))
            .field("credits", legs(&transfer.credits))
            .field("reference", transfer.reference.as_str())
            .field("end_to_end", transfer.end_to_end.as_str())
    }

    fn with_change(&self, answer: Answer, account: AccountId, change: AccountChange) -> Answer {
        let (verb, done) = match change {
            AccountChange::Open => ("open", "opened"),
            AccountChange::Freeze => ("freeze", "frozen"),
            AccountChange::Block => ("block", "blocked for debits"),
            AccountChange::Unfreeze => ("unfreeze", "unfrozen"),
            AccountChange::Close => ("close", "closed"),
        };
        let not = if self.outcome == Outcome::Committed { "" } else { "not " };
        answer
            .paragraph(format!("  Account {account} was {not}{done}."))
            .field("account", json!(account))
            .field("change", verb)
    }
}

/// Adds the text of a transfer's legs, and what kind of transfer it is.
fn with_purpose(answer: Answer, legs: String, purpose: Purpose) -> Answer {
    let (answer, kind) = match purpose {
        Purpose::Payment => return answer.paragraph(legs),
        Purpose::Return(Return { of, entry, reason }) => (
            answer.field("return_of", json!(of.name())).field("return_reason", json!(reason)),
            format!("a return ({reason}) of entry {entry}, from transfer {}", of.name()),
        ),
        Purpose::Reserve { seconds } => {
            (answer.field("expires_in_s", seconds), format!("a reservation for {seconds} s"))
        }
        Purpose::Accept { of } => (
            answer.field("reservation", json!(of.name())),
            format!("the acceptance of reservation {}", of.name()),
        ),
        Purpose::Reject { of } => (
            answer.field("reservation", json!(of.name())),
            format!("the rejection of reservation {}", of.name()),
        ),
        Purpose::Expire { of } => (
            answer.field("reservation", json!(of.name())),
            format!("the expiry of reservation {}", of.name()),
        ),
        Purpose::Issue => (answer, "an issue of new money".to_owned()),
        Purpose::Redeem => (answer, "a redemption".to_owned()),
    };
    answer.paragraph(format!("{legs}\n  as {kind}")).field("purpose", purpose.name())
}

/// The sentence that names the blocks on which an answer rests.
pub fn certified_by(heights: &BTreeMap<ShardId, u64>) -> String {
    let blocks = heights.iter().map(|(shard, height)| format!("{shard} (block {height})"));
    let lines = Vec::from_iter(Vec::from_iter(blocks).chunks(4).map(|line| line.join(", ")));
    let shards = if heights.len() == 1 { "shard" } else { "each of shards" };
    format!("Certified by {QUORUM} of {REPLICAS} replicas of {shards} {}.", lines.join(",\n  "))
}

/// Describes an id that was never decided, and never will be.
pub fn too_late(key: RequestKey) -> Answer {
    let submitter = key.submitter;
    about(key, Verdict::Negative, "Aborted", "aborted").field("reason", "too_late").paragraph(format!(
        "  too_late: cooperative {submitter}'s request never applied, and never will. Make a new one."
    ))
}

/// Describes an id that [predates](Network::predates) the network.
pub fn before_opening(network: &Network, RequestKey { submitter, id }: RequestKey) -> Answer {
    let opened_ms = network.manifest().opened_ms.unwrap_or_default();
    let json = json!({
        "outcome": "unknown", "id": id, "submitter": submitter, "doubt": "before_opening",
        "network_opened_ms": opened_ms,
    });
    let headline = format!("{}  {id}", keyword(Verdict::Unknown, "Unknown"));
    Answer::new(Verdict::Unknown, headline, json).paragraph(format!(
        "  The id is from before this network opened, at {}, so nothing was sent.\n  It may have \
         applied on an earlier network. Make no new request unless that one's records show that it \
         did not.",
        date(opened_ms)
    ))
}
