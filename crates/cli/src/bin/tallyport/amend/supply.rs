//! `tallyport amend issue` and `redeem`.
//!
//! The settlement agent's *consent* is its signature on one request, id included. An id has one
//! outcome, so a consent changes the money once, however often and wherever it is sent.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use tallyport_client::{IdempotencyKey, Key};
use tallyport_protocol::{Action, Leg, Network, Request, Signature, Transfer};

use crate::{
    answer::{Answer, Verdict, keyword},
    ending,
    layout::date,
    request::{Extras, TypedLeg, parse_leg, send_typed},
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    /// The account and the amount, such as 1:7=500.00
    #[arg(value_name = "ACCOUNT=AMOUNT", value_parser = parse_leg)]
    leg: TypedLeg,
    /// What it is for
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// A UUIDv7, or TIME/NAME. The request can start until 60 s after the key's time
    #[arg(long, value_name = "KEY")]
    key: Option<IdempotencyKey>,
    /// As the settlement agent, print a consent and send nothing. It needs no network
    #[arg(long, requires = "key", conflicts_with_all = ["consent", "receipt"])]
    pub sign_only: bool,
    /// What the agent's --sign-only printed [default: sign with DIR/agent.key]
    #[arg(long, value_name = "SIGNATURE", requires = "key", value_parser = parse_consent)]
    consent: Option<Signature>,
    /// Write the certified outcome to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

fn parse_consent(text: &str) -> Result<Signature> {
    Ok(serde_json::from_value(text.into())?)
}

pub async fn run(session: session::Args, args: Args, of: fn(Leg) -> Transfer) -> Result<Answer> {
    let Args { leg, reference, key, sign_only, consent: given, receipt } = args;
    let read = |network: &Network| {
        Ok(Transfer {
            reference: reference.unwrap_or_default(),
            ..of(leg.read(network.exponent())?)
        })
    };
    match key {
        Some(key) if sign_only => {
            let session = Session::open(&session)?;
            let action = Action::Transfer(read(session.network())?);
            sign(&session, &key.request(action.first_account()?.cooperative, action))
        }
        _ => {
            let extras = Extras { consent: given, names: None };
            send_typed(ending::Args { receipt, session }, key.map(Key::Dated), extras, read).await
        }
    }
}

fn sign(session: &Session, request: &Request) -> Result<Answer> {
    request.check(session.network())?;
    let (consent, name) = (consent(session, request, None)?, request.key.name());
    let consent: String = serde_json::from_value(json!(consent))?;
    let (word, until) = (keyword(Verdict::Success, "Signed"), date(request.expires_ms));
    let text = format!(
        "{word}  {name}\n\nIn the minute before {until}, the cooperative runs the same command with this \
         in place of --sign-only:\n  --consent {consent}"
    );
    let json = json!({ "name": name, "consent": consent, "expires_ms": request.expires_ms });
    Ok(Answer::new(Verdict::Success, text, json))
}

/// The consent that was given, or else that of the agent's key in the folder.
///
/// A false one would use up the request's id. A former agent's passes, since its request may have an outcome.
pub fn consent(
    session: &Session,
    request: &Request,
    given: Option<Signature>,
) -> Result<Signature> {
    let digest = request.digest(session.network());
    let Some(given) = given else { return Ok(session.folder.agent_key()?.sign(&digest)) };
    let is_true = || {
        let mut agents = session.network().epochs().filter_map(|it| it.bylaws().agent);
        agents.any(|agent| agent.signed(&digest, &given))
    };
    session.folder.judge(|| {
        is_true().then_some(given).context(
            "the consent is not the settlement agent's for this command, so this call sent nothing",
        )
    })
}
