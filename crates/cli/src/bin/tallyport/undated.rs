//! Sending a transfer whose `--key` has no date. Nothing is put on file, since the same command is its retry on any machine.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::json;
use tallyport_client::{Client, Error, Fate, Standing, UndatedKey, unix_ms};
use tallyport_protocol::{Action, CooperativeId, RequestKey};
use tokio::time::Duration;

use crate::{
    answer::{Answer, Verdict, keyword},
    ending::{Doubt, Ending},
    interrupt::Interrupt,
    layout::date,
    session::Session,
};

/// The wait for a holder ends this much before the command's deadline, so that it can say what it has seen.
const SLACK: Duration = Duration::from_millis(250);

pub async fn send(
    ending: &Ending,
    client: &Client,
    key: &UndatedKey,
    action: Action,
    submitter: CooperativeId,
    mut interrupt: Interrupt,
) -> Result<Answer> {
    let session = &ending.session;
    let left = || session.deadline.left().unwrap_or(session.timeout).saturating_sub(SLACK);
    let send = |attempt| async {
        let signed = client.sign_request(attempt, &BTreeMap::new())?;
        let request = signed.request.clone();
        tokio::select! {
            biased;
            decided = client.decide(signed) => Fate::of(decided),
            () = tokio::time::sleep(left()) => {
                Ok(client.in_flight_to(&request).map_or(Fate::Open, Fate::InFlight))
            }
        }
    };
    let paying = async {
        Session::check_clock(client.check_clock(submitter), session.patience()).await?;
        anyhow::Ok(client.pay_once(key, &action, unix_ms(), left(), send).await?)
    };
    match interrupt.unless_raised(session.deadline.unless_passed(paying)).await {
        Some(Some(standing)) => report(ending, key, standing?),
        Some(None) => Ok(unknown(session, key, Doubt::Timeout)),
        None => Ok(unknown(session, key, Doubt::Interrupted)),
    }
}

/// How the attempt that holds a key stands.
pub async fn look_up(
    ending: &Ending,
    client: &Client,
    key: &UndatedKey,
    holder: RequestKey,
) -> Result<Answer> {
    let left = ending.session.deadline.left().unwrap_or(ending.session.timeout);
    let fate = Fate::of(client.lookup_within(holder, left.saturating_sub(SLACK)).await)?;
    report(ending, key, Standing { fate, remembered_until_ms: None, is_replay: true })
}

/// A lookup that has found no attempt. One may be on its way, or may have been forgotten.
pub fn not_found(key: &UndatedKey) -> Answer {
    let heading = format!("{}  {key}", keyword(Verdict::Unknown, "Unknown"));
    Answer::new(Verdict::Unknown, heading, json!({ "outcome": "unknown" }))
        .field("key", key.to_string())
        .field("doubt", "not_found")
        .paragraph(
            "  No attempt with this undated key was found. One may be on its way, or be over seven days old.\n  \
             If you mean a request, give its UUIDv7 alone, with hyphens, or any other id as COOP.ID.",
        )
}

fn report(ending: &Ending, key: &UndatedKey, standing: Standing) -> Result<Answer> {
    let Standing { fate, remembered_until_ms, .. } = standing;
    let unknown = |doubt| unknown(&ending.session, key, doubt);
    let answer = match fate {
        Fate::Decided(decided) => ending.decided(&decided.receipt()),
        Fate::Open => unknown(Doubt::Timeout),
        Fate::InFlight(shards) => unknown(Doubt::InFlight(shards)),
        Fate::Forgotten => unknown(Doubt::TooOld),
        Fate::Reused(holder) => {
            let error = anyhow::Error::from(Error::IdReused(holder));
            return Err(error.context(format!("the key {key} belongs to another transfer")));
        }
        Fate::Refused(refusal) => return Err(refusal.into()),
    };
    let answer = answer.field("key", key.to_string());
    let Some(until_ms) = remembered_until_ms else { return Ok(answer) };
    Ok(answer.field("remembered_until_ms", until_ms).paragraph(format!(
        "The key is remembered until {}. After that, the same command would pay again.",
        date(until_ms)
    )))
}

/// It names no attempt, since the one that pays may be another.
pub fn unknown(session: &Session, key: &UndatedKey, doubt: Doubt) -> Answer {
    let (name, why) = doubt.describe(session.timeout);
    let json = match &doubt {
        Doubt::InFlight(shards) => json!({ "outcome": "in_flight", "in_flight_to": shards }),
        _ => json!({ "outcome": "unknown" }),
    };
    let word = if matches!(doubt, Doubt::InFlight(_)) { "In flight" } else { "Unknown" };
    Answer::new(Verdict::Unknown, format!("{}  {key}", keyword(Verdict::Unknown, word)), json)
        .field("key", key.to_string())
        .field("doubt", name)
        .paragraph(format!(
            "  {why}\n  It may apply, so use no new key. Run the command that pays it again, within seven days of \
             its first run."
        ))
}
