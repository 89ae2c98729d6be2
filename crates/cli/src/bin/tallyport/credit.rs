//! `tallyport prove-credit`: the proof of one credit, which a payee can show to anyone.

use std::{num::NonZero, path::PathBuf};

use anyhow::Result;
use serde_json::json;
use tallyport_client::Error;
use tallyport_protocol::{AccountId, CooperativeId, CreditProof, Exponent, Unprovable};

use crate::{
    answer::{Answer, Verdict, keyword},
    output::Kind,
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    /// The payee's cooperative
    #[arg(value_name = "COOP")]
    cooperative: u32,
    /// The credit's number, as `statement` shows it
    entry: NonZero<u64>,
    /// Where to write the proof, which `verify` checks
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    session: session::Args,
}

pub async fn run(Args { cooperative, entry, out, session }: Args) -> Result<Answer> {
    let (session, cooperative) = (Session::open(&session)?, CooperativeId(cooperative));
    Kind::Credit.check(&out)?;
    let client = session.connect_to_read(AccountId { cooperative, member: 0 })?;
    let shard = session.folder.home_of(cooperative);
    let shard = shard.ok_or(Error::NoSuchCooperative(cooperative))?;
    let asking = async {
        // Any answer brings the news of a resume, which the cursor is checked against.
        client.statement(cooperative, u64::MAX).await?;
        let number = client.statements(cooperative, ())?.number(entry.get()).await?;
        match client.credit(cooperative, number).await? {
            // That is one replica's word, as of a block that may be old.
            Err(Unprovable::NoSuchEntry) => {
                client.pulse_in_time(cooperative).await?;
                client.credit(cooperative, number).await
            }
            answer => Ok(answer),
        }
    };
    let proof = match session.unless_silent(&client, [shard], asking).await {
        Ok(Ok(proof)) => proof,
        Ok(Err(why)) => {
            return Ok(Answer::error(
                Verdict::Negative,
                format!("entry {entry} has no proof: {why}"),
            ));
        }
        Err(error) => return session.unanswered(error),
    };
    Kind::Credit.write(&out, &proof.to_file())?;
    Ok(answer(&proof, session.network().exponent())
        .paragraph(format!("Its proof is in {}.", out.display())))
}

/// What a verified proof says.
pub fn answer(CreditProof { finality, line, .. }: &CreditProof, exponent: Exponent) -> Answer {
    let (header, name) = (finality.header(), line.key.name());
    let json = json!({ "credit": {
        "number": line.number,
        "account": line.account(),
        "amount": line.amount,
        "payer": line.other,
        "name": name,
        "leg": line.leg,
        "reference": line.memo.reference,
        "end_to_end": line.memo.end_to_end,
        "purpose": line.memo.purpose.name(),
        "return_of": line.memo.purpose.as_return().map(|it| it.of.name()),
        "height": header.height,
        "time_ms": header.time_ms,
    }});
    let from = line.other.map_or_else(String::new, |payer| format!(" from {payer}"));
    let credited = keyword(Verdict::Success, "Credited");
    let headline =
        format!("{credited}  {} to {}{from}.", exponent.show(line.amount), line.account());
    // The payer chose it, so it must not reach the terminal as it is.
    let reference = Some(&line.memo.reference).filter(|it| !it.is_empty());
    let reference = reference.map_or_else(String::new, |it| format!(", for {it:?}"));
    Answer::new(Verdict::Success, headline, json).paragraph(format!(
        "It is entry {} of cooperative {}, by transfer {name}{reference}.",
        line.number, line.cooperative
    ))
}
