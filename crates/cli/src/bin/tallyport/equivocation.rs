//! How proofs of equivocation are shown and saved.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tallyport_client::health::ShardHealth;
use tallyport_protocol::{Equivocation, VoteKind};

use crate::{
    answer::{Answer, Verdict, keyword},
    fork,
    output::Kind,
};

/// Adds to an answer which shards have forked and who was caught, and saves each proof in `folder` if there is one.
pub fn report(answer: Answer, shards: &[ShardHealth], folder: Option<&Path>) -> Result<Answer> {
    let forks = (shards.iter().filter_map(ShardHealth::fork))
        .map(|it| (fork::describe(it), format!("{}.fork", it.shard()), it.to_file()));
    let caught = (shards.iter().flat_map(ShardHealth::equivocations))
        .map(|it| (describe(it), format!("{}.equivocation", it.replica), it.to_file()));
    let proofs = Vec::from_iter(forks.chain(caught));
    if proofs.is_empty() {
        return Ok(answer);
    }
    let lines = Vec::from_iter(proofs.iter().map(|(line, ..)| line.as_str()));
    let answer = answer.paragraph(lines.join("\n"));
    let Some(folder) = folder else {
        return Ok(answer.paragraph("To save the proofs, add --proofs FOLDER."));
    };
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    proofs.iter().try_for_each(|(_, name, bytes)| Kind::Proof.write(&folder.join(name), bytes))?;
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
