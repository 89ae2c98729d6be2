//! `tallyport deploy archive`: the object store for this machine's replicas.
//!
//! They are started by a service, which has nothing from this shell. So the trial is made by the
//! folder's owner, in a process that has no variable but those which are saved for them.

use std::{
    env,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, anyhow, ensure};
use serde_json::{Value, json};
use tallyport::{archive, folder::NetworkFolder};
use tallyport_archive::Location;

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::count,
};

/// The unit's `ProtectHome` and `PrivateTmp` hide these, and no `ReadWritePaths` opens them again.
const HIDDEN_FOLDERS: [&str; 5] = ["/home", "/root", "/run/user", "/tmp", "/var/tmp"];

#[derive(clap::Args)]
pub struct Args {
    /// This machine's folder
    #[arg(long)]
    dir: PathBuf,
    /// A folder, a .toml file that describes a bucket, or s3://BUCKET/PREFIX, for which the AWS_*
    /// variables are saved
    location: String,
    /// Only try the store, in this process
    #[arg(long, hide = true)]
    trial: bool,
}

pub async fn run(Args { dir, location, trial }: Args) -> Result<Answer> {
    if trial {
        archive::try_out(&location).await?;
        return Ok(Answer::new(Verdict::Success, "The store works.", json!({})));
    }
    let folder = NetworkFolder::open(&dir)?;
    let held = folder.held_or_prepared();
    ensure!(!held.is_empty(), "{} has no replica", dir.display());
    try_as_the_service(&dir, &location)?;
    archive::choose(&folder, &location)?;
    let (word, replicas) = (keyword(Verdict::Success, "Chosen"), count(held.len(), "replica"));
    let headline =
        format!("{word}  The store works, and {replicas} will use it from the next start.");
    Ok(Answer::new(Verdict::Success, headline, json!({ "replicas": held }))
        .paragraph(advice(&dir.canonicalize()?, &location))
        .paragraph("Keep any earlier store until `tallyport archive verify` finds this one whole."))
}

fn try_as_the_service(dir: &Path, location: &str) -> Result<()> {
    let mut trial = Command::new(env::current_exe()?);
    trial.args(["deploy", "archive", "--json", "--trial", "--dir"]).arg(dir).args(["--", location]);
    let ran = trial.env_clear().envs(archive::variables(location)?).output()?;
    if ran.status.success() {
        return Ok(());
    }
    let answer: Value = serde_json::from_slice(&ran.stdout).unwrap_or_default();
    let ending = format!("the trial ended with {}", ran.status);
    Err(anyhow!("{}", answer["error"].as_str().unwrap_or(&ending)))
}

fn advice(dir: &Path, location: &str) -> String {
    let store = Location::of(location).resolved(".".as_ref());
    match Location::of(location) {
        Location::Url(_) => "The AWS_* variables of this shell, with the keys, are saved in \
                             archive.toml. The service needs no environment."
            .to_owned(),
        Location::Folder(_) => advice_on_folder(dir, Path::new(&store)),
        Location::Bucket(_) => String::new(),
    }
}

fn advice_on_folder(dir: &Path, store: &Path) -> String {
    if store.starts_with(dir) {
        return String::new();
    }
    match HIDDEN_FOLDERS.into_iter().find(|it| store.starts_with(it)) {
        Some(hidden) => format!(
            "The unit hides {hidden} from its replicas, so they cannot use this store if systemd \
             starts them. For that, choose a folder elsewhere, such as /mnt/archive."
        ),
        None => format!(
            "The unit lets replicas write only in their own folder. For this store it needs the \
             line ReadWritePaths={}",
            store.display()
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_line_is_advised_for_a_store_that_the_unit_hides() {
        let advice = |store| advice("/var/lib/tallyport".as_ref(), store);
        for store in ["/home/operator/archive", "/root/archive", "/tmp/archive"] {
            assert!(!advice(store).contains("ReadWritePaths"), "{store}");
            assert!(advice(store).contains("choose a folder elsewhere"), "{store}");
        }
        assert!(advice("/homes/archive").ends_with("ReadWritePaths=/homes/archive"));
        assert_eq!(advice("/var/lib/tallyport/archive"), "");
    }
}
