//! Signing once for each number and round.
//!
//! Beside a key's file is a folder, `FILE.signed/`, with one file for each number and round that the key
//! has signed. That file is on disk before the signature exists, and is never replaced.
//!
//! An amendment that resumes every shard has no shard to fence its rivals. Its fresh keys do that, since an operator
//! who makes one gives the last one up. So a key may sign it after anything but a resume that shares a fresh key.
//! It is in force once it is signed, so afterwards the key signs only such resumes under that number, each in a
//! later round, so that programs can tell which one [overrules](Network::overrules) the other.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use tallyport_protocol::{Endorsement, Fence, Network, SecretKey};

use super::{Proposal, Proposed};
use crate::{
    durable,
    folder::{NetworkFolder, read_secret},
};

/// The suffix of a round's record that has a line for each resume of every shard: its digest, and its fresh keys.
const END: &str = ".end";

/// A line that release 0.2.0 has put there for a fence.
const GIVEN_UP: &str = "given up";

/// A key that signs a network's next amendment.
pub struct Signer {
    file: PathBuf,
    key: SecretKey,
    /// Its place among the [signers](tallyport_protocol::Directory::amendment_signers).
    pub place: u16,
}

impl Signer {
    /// The key in this file.
    pub fn open(file: &Path, network: &Network) -> Result<Self> {
        let key = read_secret(file, "the signer")?;
        let place =
            network.amendment_signer(&key.public()).with_context(|| file.display().to_string())?;
        // A link to the key must lead to the same record.
        Ok(Self { file: file.canonicalize()?, key, place })
    }

    /// Those in a folder: its council members, or its replicas while the network has no council.
    pub fn at_hand(folder: &NetworkFolder) -> Vec<Self> {
        let replicas = folder.held().into_iter().map(|id| folder.replica_path(id));
        // A replica that waits for its resume still signs with the key that it had.
        let files =
            replicas.chain([folder.council_path()]).flat_map(fs::read_dir).flatten().flatten();
        let keys = files
            .map(|it| it.path())
            .filter(|it| it.ends_with("key") || it.extension() == Some("key".as_ref()));
        let open = |file: PathBuf| Self::open(&file, folder.network()).ok();
        let mut signers = Vec::from_iter(keys.filter_map(open));
        signers.sort_by_key(|signer| signer.place);
        signers
    }

    /// Signs a proposal that has been [checked](Proposal::check), unless this key has signed a rival that still
    /// counts. Returns the digest of a rival that the proposal overrules.
    pub fn sign(&self, proposal: &mut Proposal, network: &Network) -> Result<Option<String>> {
        let (file, digest) = (self.file.display(), proposal.digest().to_string());
        let Fence { network_id, number, round, .. } = match &proposal.proposed {
            Proposed::Amendment(signed) => signed.motion.fence(),
            Proposed::Fence(signed) => signed.motion.clone(),
        };
        let failure = || format!("cannot record the signature in {file}.signed");
        let prefix = format!("{:.16}-{number}-", network_id.to_string());
        let records = Records::lock(&self.file, prefix).with_context(failure)?;
        let resumes = records.resumes().with_context(failure)?;
        let fresh = proposal.keys_for_every_shard(network);
        if let Some(keys) = &fresh {
            let keys = Vec::from_iter(keys.iter().map(ToString::to_string));
            let others = resumes.iter().filter(|(_, it)| !it.starts_with(&digest));
            ensure!(
                !others.clone().any(|(_, other)| keys.iter().any(|key| other.contains(key))),
                "{file} has signed another resume of every shard with some of these keys. Submit that \
                 one, or have each operator make a new key with `tallyport archive resume`"
            );
            let least = others.map(|&(it, _)| u64::from(it) + 1).max().unwrap_or(0);
            ensure!(
                least <= round.into(),
                "{file} has signed another resume of every shard, so propose this one with --round {least}"
            );
            let line = format!("{digest} {}", keys.join(" "));
            records.add_resume(round, &line).with_context(failure)?;
        } else {
            ensure!(
                resumes.is_empty(),
                "{file} has signed a resume of every shard as amendment {number}, which only another such resume can replace"
            );
        }
        let mut rival = None;
        if let Proposed::Amendment(_) = proposal.proposed {
            let kept = records.commit_to(round, &digest).with_context(failure)?;
            ensure!(
                kept == digest || fresh.is_some(),
                "{file} has signed another amendment {number} in round {round}, with the digest {kept}. \
                 Submit that one, or give the round up with `tallyport amend give-up`"
            );
            rival = (kept != digest).then_some(kept);
        }
        proposal
            .add(Endorsement { signer: self.place, signature: self.key.sign(&proposal.digest()) });
        Ok(rival)
    }
}

/// What one key has signed under one number. No other process signs with that key meanwhile.
struct Records {
    folder: PathBuf,
    prefix: String,
    _lock: File,
}

impl Records {
    fn lock(key: &Path, prefix: String) -> io::Result<Self> {
        let folder = key.with_added_extension("signed");
        durable::create_folder(&folder)?;
        let _lock = File::open(&folder)?;
        _lock.lock().map(|()| Self { folder, prefix, _lock })
    }

    /// Writes a round's record, unless it exists. Returns what it says.
    fn commit_to(&self, round: u32, digest: &str) -> io::Result<String> {
        let record = self.folder.join(format!("{}{round}", self.prefix));
        durable::create_if_missing(&record, digest.as_bytes())?;
        fs::read_to_string(&record)
    }

    /// The resumes of every shard, each with its round.
    fn resumes(&self) -> io::Result<Vec<(u32, String)>> {
        let mut lines = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name();
            let round = name
                .to_str()
                .and_then(|it| it.strip_prefix(&self.prefix)?.strip_suffix(END)?.parse().ok());
            if let Some(round) = round {
                let text = fs::read_to_string(self.folder.join(name))?;
                lines.extend(
                    text.lines().filter(|&it| it != GIVEN_UP).map(|it| (round, it.to_owned())),
                );
            }
        }
        Ok(lines)
    }

    fn add_resume(&self, round: u32, line: &str) -> io::Result<()> {
        let record = self.folder.join(format!("{}{round}{END}", self.prefix));
        let earlier = match fs::read_to_string(&record) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            read => read?,
        };
        durable::replace(&record, earlier.lines().chain([line]).unique().join("\n").as_bytes())
    }
}
