//! How proofs of equivocation are shown and saved.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tallyport::durable;
use tallyport_protocol::{Equivocation, VoteKind};

use crate::answer::{Answer, Verdict, keyword};

/// Adds to an answer who was caught, and saves each proof in `folder` if there is one.
pub fn report(answer: Answer, proofs: &[&Equivocation], folder: Option<&Path>) -> Result<Answer> {
    if proofs.is_empty() {
        return Ok(answer);
    }
    let lines = Vec::from_iter(proofs.iter().map(|proof| describe(proof)));
    let answer = answer.paragraph(lines.join("\n"));
    let Some(folder) = folder else {
        return Ok(answer.paragraph("To save the proofs, add --proofs FOLDER."));
    };
    for proof in proofs {
        let file = folder.join(format!("{}.equivocation", proof.replica));
        (fs::create_dir_all(folder).and_then(|()| durable::replace(&file, &proof.to_file())))
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(answer.paragraph(format!("The proofs are in {}.", folder.display())))
}

pub fn describe(proof: &Equivocation) -> String {
    let deed = match proof.votes.map(|signed| signed.vote.kind) {
        [VoteKind::Notarize { .. }, _] => "to notarize two different blocks",
        [VoteKind::Finalize { .. }, VoteKind::Finalize { .. }] => {
            "to finalize two different blocks"
        }
        _ => "both to finalize a block and to give up on it",
    };
    let (caught, replica) = (keyword(Verdict::Negative, "Caught"), proof.replica);
    format!("{caught}  In view {}, replica {replica} voted {deed}.", proof.view())
}

pub fn to_json(proof: &Equivocation) -> Value {
    json!({ "replica": proof.replica, "view": proof.view() })
}
