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
use tallyport_client::UndatedKey;
use tallyport_protocol::{
    Absence, CreditError, CreditProof, Equivocation, EquivocationError, Finality, Fork, ForkError,
    Lapse, Network, Outcome, ProofError, Receipt, ReceiptError, format,
};

use crate::{
    answer::{Answer, Verdict, keyword},
    archive::holding,
    block_on, credit, equivocation, fork, outcome,
};

/// Far more than a receipt of 1,000 legs on as many shards. A longer file is cut, and so invalid.
const MAX_RECEIPT_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The network's manifest
    #[arg(long, value_name = "FILE", default_value = "./tallyport-dev/network.toml")]
    network: PathBuf,
    /// An archive, for a receipt or a credit that retired keys have signed. The file is invalid unless the history there has its blocks
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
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
        Ok(answer) => {
            let answer = answer.field("valid", true).field("network", network.id().to_string());
            mind_retired_keys(answer, args, &network, &bytes)?
        }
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

/// Says so if retired keys have signed a file that verifies, and holds its blocks against any archive.
fn mind_retired_keys(
    answer: Answer,
    args: &Args,
    network: &Network,
    bytes: &[u8],
) -> Result<Answer> {
    let is_retired = |shard, epoch, signers| network.retired_signers(shard, epoch, signers) > 0;
    let proofs =
        Receipt::from_file(bytes).into_iter().flat_map(|it| it.proofs).map(|it| it.finality);
    let mut blocks =
        Vec::from_iter(proofs.chain(CreditProof::from_file(bytes).map(|it| it.finality)));
    blocks.retain(|Finality { certified: it, .. }| {
        is_retired(it.header.shard, it.header.epoch(), it.certificate.signers)
    });
    let is_of_absence = Absence::from_file(bytes).is_ok_and(|it| {
        it.quorums(network)
            .is_ok_and(|all| all.iter().any(|(home, its)| is_retired(*home, it.epoch, its.signers)))
    });
    let is_of_lapse =
        Lapse::from_file(bytes).is_ok_and(|it| is_retired(it.question.home, it.epoch, it.signers));
    if blocks.is_empty() && !is_of_absence && !is_of_lapse {
        return Ok(answer);
    }
    let (answer, note) =
        (answer.field("retired_keys", true), "Some of its signers have been replaced since");
    let Some(location) = args.archive.as_ref().filter(|_| !blocks.is_empty()) else {
        let remedy = if blocks.is_empty() {
            "`tallyport lookup` asks the present replicas"
        } else {
            "--archive holds it against the history"
        };
        return Ok(answer.paragraph(format!(
            "{note}, and retired keys can sign anything of their own time. {remedy}."
        )));
    };
    block_on(async {
        for header in blocks.iter().map(Finality::header) {
            match holding::has_block(location, network, header).await {
                Ok(true) => {}
                Ok(false) => {
                    let error = format!(
                        "retired keys have forged it: shard {} had no such block",
                        header.shard
                    );
                    let text = format!(
                        "{}  {} proves nothing: {error}.",
                        keyword(Verdict::Negative, "Invalid"),
                        args.file.display()
                    );
                    return Ok(Answer::new(
                        Verdict::Negative,
                        text,
                        json!({ "valid": false, "error": error }),
                    ));
                }
                Err(error) => return Ok(Answer::error(Verdict::Unknown, error)),
            }
        }
        Ok(answer
            .field("in_history", true)
            .paragraph(format!("{note}. The history that the present keys certify has it.")))
    })
}

fn credit(network: &Network, bytes: &[u8], file: &impl Display) -> Result<Answer> {
    let proof = match CreditProof::from_file(bytes) {
        Err(CreditError::NotAProof) => return receipt(network, bytes, file),
        proof => proof?,
    };
    proof.verify(network, &mut rand::rng())?;
    Ok(credit::answer(&proof, network.exponent())
        .preface(format!("{file} is a valid proof of a credit:")))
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
        outcome if UndatedKey::is_retryable(&receipt.request, outcome) => {
            (Verdict::Unknown, "It proves one attempt's abort, which says nothing of the payment:")
        }
        Outcome::Aborted { .. } => {
            (Verdict::Negative, "It proves an abort, so it is no proof of payment:")
        }
        Outcome::Void(_) => {
            (Verdict::Unknown, "It proves a void request, which says nothing of the payment:")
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
