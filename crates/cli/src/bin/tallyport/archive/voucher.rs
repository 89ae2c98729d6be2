//! `tallyport archive voucher`: what lets a replica take part in a [resume](super::resume), once.
//!
//! A replica that has lost everything cannot remember that it has resumed before. So it must have
//! something that it could not have afterwards. It draws a secret, and keeps that beside its key. The
//! secret's digest is the voucher, which goes into the manifest's [`Resume`], and so into the signing id.
//! Resuming deletes the secret. A second loss then needs new vouchers, and so a new signing id, under
//! which nothing counts that was certified in between.
//!
//! The digest also covers the moment at which the file system created the secret's file. So a copy of the
//! replica's folder brings no voucher back, though an image of its whole disk does.

use std::{
    fmt,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    str::FromStr,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tallyport::{durable, folder::NetworkFolder};
use tallyport_protocol::{Digest, Domain, ReplicaId, Resume, ShardId};

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::count,
    session::DEFAULT_DIR,
};

const VOUCHER: Domain = Domain::new("tallyport resume voucher");

/// The folder in a replica's own that has a file for each unspent secret.
const SECRETS: &str = "vouchers";

#[derive(clap::Args)]
pub struct Args {
    /// The shard that is lost
    #[arg(long, value_name = "SHARD")]
    shard: u16,
    /// The network's folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
}

/// A replica's voucher, as its operator hands it on.
#[derive(Clone, Copy)]
pub struct Voucher {
    pub replica: ReplicaId,
    pub digest: Digest,
}

impl Voucher {
    fn of(replica: ReplicaId, file: &Path) -> io::Result<Self> {
        let (secret, created) = (fs::read(file)?, file.metadata()?.created().ok());
        let created = created.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let digest = VOUCHER.hash(&(replica, secret, created.map(|it| it.as_nanos())));
        Ok(Self { replica, digest })
    }
}

impl fmt::Display for Voucher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.replica, self.digest)
    }
}

impl FromStr for Voucher {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(replica, digest): (&str, &str)| {
            Some(Self { replica: replica.parse().ok()?, digest: digest.parse().ok()? })
        };
        text.split_once(':').and_then(parse).ok_or("expected what `archive voucher` printed")
    }
}

pub fn run(Args { shard, dir }: Args) -> Result<Answer> {
    let folder = NetworkFolder::open(&dir)?;
    let held = folder.held().into_iter().filter(|id| id.shard == ShardId(shard));
    let vouchers = held.map(|id| Ok(draw(&folder, id)?.to_string())).collect::<Result<Vec<_>>>()?;
    ensure!(!vouchers.is_empty(), "{} has no replica of shard {shard}", dir.display());
    let (word, drawn) = (keyword(Verdict::Success, "Drew"), count(vouchers.len(), "voucher"));
    let headline = format!("{word}  {drawn}, for whoever runs `archive rebuild`.");
    Ok(Answer::new(Verdict::Success, headline, json!({ "vouchers": vouchers }))
        .paragraph(vouchers.join("\n")))
}

/// A voucher that no manifest has yet. Earlier ones stay good, since one may be on its way into a
/// manifest. They are never given out again, since an image of the disk may have brought them back.
pub fn draw(folder: &NetworkFolder, id: ReplicaId) -> Result<Voucher> {
    let secrets = path(folder, id);
    let file = secrets.join(format!("{:016x}", rand::random::<u64>()));
    durable::create_folder(&secrets)
        .and_then(|()| durable::replace(&file, &rand::random::<[u8; 32]>()))
        .and_then(|()| Voucher::of(id, &file))
        .with_context(|| format!("cannot write {}", file.display()))
}

/// Whether the replica has yet to spend a voucher that this resume names.
pub fn is_held(folder: &NetworkFolder, id: ReplicaId, resume: &Resume) -> Result<bool> {
    let secrets = path(folder, id);
    let held: io::Result<Vec<_>> = match secrets.read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        files => files.and_then(|files| files.map(|it| Voucher::of(id, &it?.path())).collect()),
    };
    let held = held.with_context(|| format!("cannot read {}", secrets.display()))?;
    Ok(held.iter().any(|it| resume.vouchers.contains(&it.digest)))
}

/// Spends all of the replica's vouchers, of which it must have one.
pub fn spend(folder: &NetworkFolder, id: ReplicaId) -> Result<()> {
    let secrets = path(folder, id);
    fs::remove_dir_all(&secrets)
        .and_then(|()| File::open(folder.replica_path(id))?.sync_all())
        .with_context(|| format!("cannot delete {}", secrets.display()))
}

fn path(folder: &NetworkFolder, id: ReplicaId) -> PathBuf {
    folder.replica_path(id).join(SECRETS)
}
