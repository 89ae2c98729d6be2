//! `tallyport archive seed` and `resume`: the two ways to put a backup on a stopped replica's disk.
//!
//! | | The replica gets | It then votes | Safe |
//! |---|---|---|---|
//! | `seed` | A later state. Its log stays as it is, or missing | By the usual rules | Always |
//! | `resume` | The state, a fresh key and a new log | Once the council's amendment names that key | Only if the shard certified nothing later |
//!
//! A log is made only together with a key. So however often `resume` runs, and from whatever copy, no key votes from two logs.

use std::{
    fmt, fs, io,
    path::{Path, PathBuf},
    slice,
    str::FromStr,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tallyport::{
    deploy::original,
    durable,
    folder::{NetworkFolder, write_key},
};
use tallyport_archive::Archive;
use tallyport_ledger::Ledger;
use tallyport_protocol::{Header, PublicKey, ReplicaId, SecretKey, format, term::Rank};
use tallyport_replica::{
    Folder,
    backup::{Backup, Findings, Purpose},
};

use super::{ancestry::Ancestry, date, rebuild::last_in_segments, source::open_location};
use crate::{
    answer::{Answer, Verdict, keyword, warn},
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

/// A replica's fresh key, as its operator hands it to the council.
#[derive(Clone, Copy)]
pub struct FreshKey {
    pub seat: ReplicaId,
    /// The block that the replica has been given, after which its operator accepts the loss.
    pub height: u64,
    pub key: PublicKey,
}

/// The file in a replica's folder that has its [`FreshKey`].
const FRESH_KEY: &str = "resume.pub";

const NEWS_PAUSE: Duration = Duration::from_secs(1);

impl FreshKey {
    /// The one that was last made in a replica's folder.
    pub fn read(replica: &Path) -> Option<Self> {
        fs::read_to_string(replica.join(FRESH_KEY)).ok()?.trim().parse().ok()
    }

    /// Makes one in a replica's folder. The `old` key stays beside it, with the record of what that has signed.
    fn make(replica: &Path, old: PublicKey, seat: ReplicaId, height: u64) -> io::Result<Self> {
        let (key, kept) = (SecretKey::generate(&mut rand::rng()), format!("old-{old}.key"));
        let [file, next, kept] = ["key", "key.next", &kept].map(|it| replica.join(it));
        [&next, &kept, &replica.join(FRESH_KEY)].iter().for_each(|it| _ = fs::remove_file(it));
        write_key(&next, &key)?;
        fs::hard_link(&file, &kept)?;
        let [signed, kept] = [&file, &kept].map(|it| it.with_added_extension("signed"));
        if signed.exists() {
            durable::rename(&signed, &kept)?;
        }
        durable::rename(&next, &file)?;
        Ok(Self { seat, height, key: key.public() })
    }
}

impl fmt::Display for FreshKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.seat, self.height, self.key)
    }
}

impl FromStr for FreshKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let [seat, height, key] = Vec::from_iter(text.split(':'))[..] else { return None };
            Some(Self {
                seat: seat.parse().ok()?,
                height: height.parse().ok()?,
                key: key.parse().ok()?,
            })
        };
        parse().ok_or("expected what `archive resume` printed")
    }
}

/// Asks other replicas for the amendment that names a key which was made after genesis, unless the manifest has it.
/// A fresh key waits for that. A learner asks once, as its folder may be from before its nomination.
pub fn await_amendment(replica: &Path) -> Result<()> {
    let fresh = FreshKey::read(replica);
    let learner = || fs::read_to_string(replica.join("key.pub")).ok()?.trim().parse().ok();
    let Some(key) = fresh.map(|it| it.key).or_else(learner) else { return Ok(()) };
    for attempt in 0_u64.. {
        let folder = NetworkFolder::open(&replica.join("../.."))?;
        if folder.network().last_entry_of(&key).is_some() || (fresh.is_none() && attempt > 0) {
            break;
        } else if let Some(fresh) = fresh.filter(|_| attempt == 0) {
            warn(format!(
                "replica {} waits for the amendment that resumes its shard. If no running shard has that, copy its submitter's network.toml here",
                fresh.seat
            ));
        }
        folder.follow().map(drop).unwrap_or_else(warn);
        folder.save_amendments()?;
        thread::sleep(NEWS_PAUSE);
    }
    Ok(())
}

/// Learns the amendments that the stores of a folder's replicas have.
async fn follow_stores(folder: &NetworkFolder) -> Result<()> {
    for id in folder.held() {
        let store = open_location(&tallyport_replica::archive_location(&folder.replica_path(id))?)?;
        Archive::new(store, folder.live_network().clone(), id.shard)
            .follow(&mut rand::rng())
            .await?;
    }
    Ok(())
}

/// Reads a file of `archive rebuild`, and replays it.
pub fn read_backup(folder: &NetworkFolder, file: &Path) -> Result<(Backup, Ledger)> {
    let name = file.display();
    let bytes = fs::read(file).with_context(|| format!("cannot read {name}"))?;
    format::check_first_line("backup", &bytes).with_context(|| name.to_string())?;
    let backup = Backup::from_file(&bytes).with_context(|| format!("{name} is not a backup"))?;
    let ledger = backup.state(folder.network(), &mut rand::rng());
    Ok((
        backup,
        ledger.with_context(|| {
            format!(
                "{name} proves nothing by the amendments that {} has",
                folder.manifest_path().display()
            )
        })?,
    ))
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
    folder.follow()?;
    let mut read = read_backup(&folder, &file);
    // No replica may be left to tell of the keys that certified the backup's last blocks.
    if read.is_err() {
        follow_stores(&folder).await.unwrap_or_else(warn);
        read = read_backup(&folder, &file);
    }
    let (backup, ledger) = read?;
    folder.save_amendments()?;
    let &Header { shard, height, .. } = ledger.header();
    ensure!(accept_loss_after == height, "{name} ends at block {height}, not {accept_loss_after}");
    let held = Vec::from_iter(shard.replicas().filter(|&id| folder.replica_path(id).exists()));
    ensure!(!held.is_empty(), "{} has no replica of shard {shard}", dir.display());

    let (mut disks, mut old_keys) = (Vec::new(), Vec::new());
    for &id in &held {
        let replica = Folder::open_as(&folder.replica_path(id), Some(id))?;
        disks.push(replica.lock_disk(Purpose::Resume).await?);
        old_keys.push(replica.key.public());
    }
    for (id, disk) in held.iter().zip(&disks) {
        let mut findings = findings(disk.archive()).await?;
        backup.add_to(&mut findings.lineage);
        let (archives, tips) =
            (slice::from_ref(disk.archive()), Vec::from_iter(findings.tips().cloned()));
        let ancestry = Ancestry::of(archives, &ledger, &mut findings.lineage, &tips, &[]).await?;
        if let Some(fork) = ancestry.fork {
            let why = format!(
                "replica {id}'s archive and {name} have different blocks {fork}, so the shard has forked. \
                 If the file's chain is the true one, move that archive away, and keep it"
            );
            return Ok(Answer::error(Verdict::Negative, why));
        }
        let mut spoiled = Vec::from_iter(findings.spoiled_beyond(height).cloned());
        let in_segments = last_in_segments(archives, &ledger, &mut spoiled).await?;
        let latest = findings.latest.as_ref().map(Rank::of).max(in_segments);
        if let Some(Rank { height: latest, .. }) =
            latest.filter(|&it| it > Rank::of(ledger.header()))
        {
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
    let mut keys = Vec::new();
    for ((&id, disk), old) in held.iter().zip(disks).zip(old_keys) {
        // The log comes after the key, so that the old one never has a log that lacks its votes.
        let path = folder.replica_path(id);
        disk.install(&backup, &mut rand::rng()).await?;
        let key = FreshKey::make(&path, old, id, height)
            .with_context(|| format!("cannot replace the key in {}", path.display()))?;
        disk.begin_log().await?;
        original::vouch(&path)?;
        tallyport_replica::end_retirement(&path);
        durable::replace(&path.join(FRESH_KEY), format!("{key}\n").as_bytes())?;
        keys.push(key.to_string());
    }
    let (word, replicas) = (keyword(Verdict::Success, "Prepared"), count(held.len(), "replica"));
    let headline =
        format!("{word}  {replicas} of shard {shard} at block {height}, with these fresh keys:");
    Ok(Answer::new(Verdict::Success, headline, json!({ "replicas": held, "height": height, "keys": keys }))
        .paragraph(keys.join("\n"))
        .paragraph("The shard goes on once the council has named them, with `amend resume`. Back this folder up again."))
}

async fn findings(archive: &Archive) -> Result<Findings> {
    Ok(Findings::of(slice::from_ref(archive), &mut rand::rng()).await?)
}
