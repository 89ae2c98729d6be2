//! `tallyport archive seed` and `resume`: the two ways to put a backup on a stopped replica's disk.
//!
//! | | The replica gets | It then votes | Safe |
//! |---|---|---|---|
//! | `seed` | A later state. Its log stays as it is, or missing | By the usual rules | Always |
//! | `resume` | The state, and a new log that says that it has cast no later vote | At once | Only if the shard certified nothing later |
//!
//! A resume voids the blocks that were lost before it, and none that are lost after it. So a file serves only
//! under the signing id for which it was confirmed, and each replica spends its [`voucher`] for that id. Its store
//! records that too, in case an image of the replica's disk brings the voucher back.

use std::{fs, path::PathBuf, slice};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tallyport::folder::NetworkFolder;
use tallyport_archive::Archive;
use tallyport_protocol::{Digest, Header, ReplicaId, decode_first, format};
use tallyport_replica::{
    Folder,
    backup::{Backup, Findings, Purpose},
};

use super::{date, rebuild::last_in_segments, source::open_location, voucher};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::count,
    session::DEFAULT_DIR,
};

#[derive(clap::Args)]
pub struct SeedArgs {
    /// The replica, such as 2-5
    #[arg(value_name = "SHARD-INDEX")]
    replica: ReplicaId,
    /// The network's folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// The store to read [default: the replica's own]
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
}

#[derive(clap::Args)]
pub struct Args {
    /// What `tallyport archive rebuild` wrote
    file: PathBuf,
    /// The network's folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Accept that whatever the shard certified after this block, the file's last, is reversed
    #[arg(long, value_name = "HEIGHT")]
    accept_loss_after: u64,
}

pub async fn seed(SeedArgs { replica, dir, archive }: SeedArgs) -> Result<Answer> {
    let folder = NetworkFolder::open(&dir)?;
    ensure!(folder.held().contains(&replica), "{} has no replica {replica}", dir.display());
    let (id, shard) = (replica, replica.shard);
    let disk = Folder::open(&folder.replica_path(id))?.lock_disk(Purpose::Seed).await?;
    let archive = match archive {
        Some(location) => {
            Archive::new(open_location(&location)?, folder.live_network().clone(), shard)
        }
        None => disk.archive().clone(),
    };
    let Some(rebuilt) = findings(&archive).await?.rebuilt else {
        let why = format!("the archive has no sound snapshot of shard {shard}");
        return Ok(Answer::error(Verdict::Negative, why));
    };
    disk.reading(archive).install(&rebuilt.backup, &mut rand::rng()).await?;
    let word = keyword(Verdict::Success, "Seeded");
    let &Header { height, time_ms, .. } = rebuilt.ledger.header();
    let headline = format!("{word}  replica {id} up to block {height}, dated {}.", date(time_ms));
    Ok(Answer::new(Verdict::Success, headline, json!({ "replica": id, "height": height }))
        .paragraph("Start it. It gets any later blocks from its log and its peers."))
}

pub async fn run(Args { file, dir, accept_loss_after }: Args) -> Result<Answer> {
    let (folder, name) = (NetworkFolder::open(&dir)?, file.display());
    let bytes = fs::read(&file).with_context(|| format!("cannot read {name}"))?;
    let mut rest = &bytes[..];
    let signing_id = decode_first::<Digest>(&mut rest).ok();
    format::check_first_line("backup", rest).with_context(|| name.to_string())?;
    let backup = Backup::from_file(rest);
    let (signing_id, backup) =
        signing_id.zip(backup).with_context(|| format!("{name} is not a backup"))?;
    let ledger = backup.state(folder.network(), &mut rand::rng());
    let ledger = ledger.with_context(|| format!("{name} proves nothing"))?;
    let &Header { shard, height, .. } = ledger.header();
    ensure!(accept_loss_after == height, "{name} ends at block {height}, not {accept_loss_after}");
    let held = Vec::from_iter(folder.held().into_iter().filter(|id| id.shard == shard));
    ensure!(!held.is_empty(), "{} has no replica of shard {shard}", dir.display());

    let mut disks = Vec::new();
    for &id in &held {
        disks.push(Folder::open(&folder.replica_path(id))?.lock_disk(Purpose::Resume).await?);
    }
    for (id, disk) in held.iter().zip(&disks) {
        let findings = findings(disk.archive()).await?;
        let mut spoiled = Vec::from_iter(findings.spoiled_beyond(height).cloned());
        let in_segments =
            last_in_segments(slice::from_ref(disk.archive()), &ledger, &mut spoiled).await?;
        let latest = findings.latest.map(|header| header.height).max(in_segments).unwrap_or(0);
        if latest > height {
            let why = format!(
                "replica {id}'s archive has block {latest}. If the shard has resumed, just start \
                 the replica. If not, rebuild again with that archive"
            );
            return Ok(Answer::error(Verdict::Negative, why));
        }
        if let Some(name) = spoiled.first() {
            let why = format!(
                "{name} in replica {id}'s archive is spoiled, and may have had a later block. \
                 Rebuild again with that archive"
            );
            return Ok(Answer::error(Verdict::Negative, why));
        }
    }
    let mark = |id: &ReplicaId, archive: &Archive| {
        archive.name(&format!("resumed/{signing_id}-{}", id.index))
    };
    for (id, archive) in held.iter().zip(disks.iter().map(|disk| disk.archive())) {
        let resume = archive.network().resumes(shard).last();
        let resume = resume.filter(|it| it.is_after(ledger.header())).with_context(|| {
            format!(
                "replica {id}'s manifest does not say that shard {shard} resumes from block \
                 {height}: install the one that `archive rebuild` wrote"
            )
        })?;
        ensure!(
            archive.network().signing_id(shard, u64::MAX) == signing_id,
            "{name} was written for other resumes than replica {id}'s manifest has: use the file \
             that `archive rebuild --confirm` writes under that manifest"
        );
        let is_marked = archive.store().get_range(&mark(id, archive), 0..1).await?.is_some();
        if is_marked || !voucher::is_held(&folder, *id, resume)? {
            let why = format!(
                "replica {id} has resumed under this manifest before, or has no voucher that the \
                 manifest names. If five others have resumed and still run, just start the replica. \
                 If not, begin again with `archive voucher` and `archive rebuild`, without --confirm"
            );
            return Ok(Answer::error(Verdict::Negative, why));
        }
    }
    for (id, disk) in held.iter().zip(disks) {
        // The log comes last, so that no replica can vote and keep its voucher.
        disk.install(&backup, &mut rand::rng()).await?;
        disk.archive().store().put(&mark(id, disk.archive()), format!("{height}\n").into()).await?;
        voucher::spend(&folder, *id)?;
        disk.begin_log().await?;
    }
    let (word, replicas) = (keyword(Verdict::Success, "Resumed"), count(held.len(), "replica"));
    let headline = format!("{word}  {replicas} of shard {shard} at block {height}.");
    Ok(Answer::new(Verdict::Success, headline, json!({ "replicas": held, "height": height }))
        .paragraph("The shard goes on once five have been started. Never use this file again."))
}

async fn findings(archive: &Archive) -> Result<Findings> {
    Ok(Findings::of(slice::from_ref(archive), &mut rand::rng()).await?)
}
