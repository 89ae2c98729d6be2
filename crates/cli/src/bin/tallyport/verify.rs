//! `tallyport verify`: what a receipt, or a proof of a credit, of a lapse, of equivocation or of a fork, proves, by the manifest alone.

use std::{
    fmt::Display,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde_json::json;
use tallyport::folder::read_manifest;
use tallyport_protocol::{
    Absence, CreditError, CreditProof, Equivocation, EquivocationError, Fork, ForkError, Lapse,
    Network, Outcome, ProofError, Receipt, ReceiptError, format,
};

use crate::{
    answer::{Answer, Verdict, keyword},
    credit, equivocation, fork, outcome,
};

/// Far more than a receipt of 1,000 legs on as many shards. A longer file is cut, and so invalid.
const MAX_RECEIPT_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The network's manifest
    #[arg(long, value_name = "FILE", default_value = "./tallyport-dev/network.toml")]
    network: PathBuf,
    /// The receipt, or a proof that `prove-credit` or `status --proofs` wrote
    file: PathBuf,
}

pub fn run(args: &Args) -> Result<Answer> {
    let network = read_manifest(&args.network)?;
    let file = args.file.display();
    let bytes = read(&args.file).with_context(|| format!("cannot read {file}"))?;
    for kind in ["receipt", "absence", "credit", "lapse", "equivocation", "fork"] {
        format::check_first_line(kind, &bytes).with_context(|| file.to_string())?;
    }
    let proved = match Equivocation::from_file(&bytes) {
        Err(EquivocationError::NotAProof) => match Fork::from_file(&bytes) {
            Err(ForkError::NotAProof) => credit(&network, &bytes, &file),
            proof => fork(&network, proof, &file),
        },
        proof => equivocation(&network, proof, &file),
    };
    Ok(match proved {
        Ok(answer) => answer.field("valid", true).field("network", network.id().to_string()),
        Err(error) => {
            let is_later =
                matches!(error.downcast_ref(), Some(ReceiptError::Proof(ProofError::Epoch)));
            let hint = "The manifest may lack an amendment. `tallyport amend show` brings a folder's up to date.";
            Answer::new(
                Verdict::Negative,
                format!(
                    "{}  {file} proves nothing: {error}.",
                    keyword(Verdict::Negative, "Invalid")
                ),
                json!({ "valid": false, "error": error.to_string() }),
            )
            .paragraph(if is_later { hint } else { "" })
        }
    })
}

fn credit(network: &Network, bytes: &[u8], file: &impl Display) -> Result<Answer> {
    let proof = match CreditProof::from_file(bytes) {
        Err(CreditError::NotAProof) => return receipt(network, bytes, file),
        proof => proof?,
    };
    proof.verify(network, &mut rand::rng())?;
    Ok(credit::answer(&proof).preface(format!("{file} is a valid proof of a credit:")))
}

fn receipt(network: &Network, bytes: &[u8], file: &impl Display) -> Result<Answer> {
    let receipt = match Receipt::from_file(bytes) {
        Err(ReceiptError::NotAReceipt) => return absence(network, bytes, file),
        receipt => receipt?,
    };
    let moves_nothing = !receipt.request.purpose().moves_money();
    let (verdict, meaning) = match receipt.verify(network, &mut rand::rng())? {
        Outcome::Committed if moves_nothing => {
            (Verdict::Negative, "It moved no money, so it is no proof of payment:")
        }
        Outcome::Committed => (Verdict::Success, "It proves a commit:"),
        Outcome::Aborted { .. } => {
            (Verdict::Negative, "It proves an abort, so it is no proof of payment:")
        }
    };
    let preface = format!("{file} is a valid receipt. {meaning}");
    Ok(outcome::of_receipt(network, &receipt).preface(preface).with_verdict(verdict))
}

fn absence(network: &Network, bytes: &[u8], file: &impl Display) -> Result<Answer> {
    let absence = match Absence::from_file(bytes) {
        Err(ReceiptError::NotAReceipt) => return lapse(network, bytes, file),
        absence => absence?,
    };
    absence.verify(network, &mut rand::rng())?;
    let preface =
        format!("{file} is a valid certificate of absence, so it is no proof of payment:");
    Ok(outcome::too_late(absence.key).preface(preface))
}

/// A lapse is no outcome, so its exit code is that of an unknown one.
fn lapse(network: &Network, bytes: &[u8], file: &impl Display) -> Result<Answer> {
    let lapse = Lapse::from_file(bytes)?;
    lapse.verify(network, &mut rand::rng())?;
    let names = Vec::from_iter(lapse.lapsed().map(|key| key.name().to_string()));
    let json =
        json!({ "outcome": "unknown", "lapsed": names, "until_ms": lapse.question.until_ms });
    let headline = format!("{}  {}", keyword(Verdict::Unknown, "Lapsed"), names.join("\n        "));
    Ok(Answer::new(Verdict::Unknown, headline, json)
        .preface(format!("{file} is a valid proof of a lapse, so it is no proof of payment:"))
        .paragraph("  The attempts until then never started. A later one may apply, so do not make a new request."))
}

fn equivocation(
    network: &Network,
    parsed: Result<Equivocation, EquivocationError>,
    file: &impl Display,
) -> Result<Answer> {
    let proof = parsed?;
    proof.verify(network)?;
    let json = json!({ "equivocation": equivocation::to_json(&proof) });
    // Only a commit is a success, or this file could pass for a payment with a careless script.
    let answer = Answer::new(Verdict::Negative, equivocation::describe(&proof), json);
    Ok(answer.preface(format!("{file} is a valid proof of equivocation, and no receipt:")))
}

fn fork(network: &Network, parsed: Result<Fork, ForkError>, file: &impl Display) -> Result<Answer> {
    let proof = parsed?;
    proof.verify(network, &mut rand::rng())?;
    let json = json!({ "fork": fork::to_json(&proof) });
    let answer = Answer::new(Verdict::Negative, fork::describe(&proof), json);
    Ok(answer.preface(format!("{file} is a valid proof of a fork, and no receipt:")))
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_RECEIPT_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}
