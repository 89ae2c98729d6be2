//! `tallyport deploy archive`: the object store for this machine's replicas.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use tallyport::{archive, folder::NetworkFolder};

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::count,
};

#[derive(clap::Args)]
pub struct Args {
    /// This machine's folder
    #[arg(long)]
    dir: PathBuf,
    /// A folder, s3://BUCKET/PREFIX, or a .toml file that describes a bucket
    location: String,
}

pub async fn run(Args { dir, location }: Args) -> Result<Answer> {
    let folder = NetworkFolder::open(&dir)?;
    let held = folder.held();
    ensure!(!held.is_empty(), "{} has no replica", dir.display());
    archive::try_out(&location).await?;
    archive::choose(&folder, &location)?;
    let (word, replicas) = (keyword(Verdict::Success, "Chosen"), count(held.len(), "replica"));
    let headline =
        format!("{word}  The store works, and {replicas} will use it from the next start.");
    Ok(Answer::new(Verdict::Success, headline, json!({ "replicas": held }))
        .paragraph("Keep any earlier store until `tallyport archive verify` finds this one whole."))
}
