//! `tallyport upgrade`: whatever a stopped folder of an earlier format needs.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tallyport::{
    folder::NetworkFolder,
    upgrade::{Upgraded, upgrade},
};
use tallyport_protocol::format::FIRST;

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::count,
    session::DEFAULT_DIR,
};

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder. Nothing may be running in it
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
}

pub async fn run(Args { dir }: Args) -> Result<Answer> {
    let Upgraded { replicas, folders } = upgrade(&NetworkFolder::open(&dir)?).await?;
    let names = Vec::from_iter(folders.iter().map(|path| path.to_string_lossy()));
    let json = json!({ "format": FIRST, "replicas": replicas, "folders": names });
    if replicas.is_empty() && folders.is_empty() {
        let text = format!("{} needs no upgrade. Nothing was changed.", dir.display());
        return Ok(Answer::new(Verdict::Success, text, json));
    }
    let headline = format!(
        "{}  {} and {} for format {FIRST}.",
        keyword(Verdict::Success, "Prepared"),
        count(replicas.len(), "replica"),
        count(folders.len(), "other folder"),
    );
    Ok(Answer::new(Verdict::Success, headline, json).paragraph(
        "Start everything as usual. Each shard goes on once five of its replicas run this version.",
    ))
}
