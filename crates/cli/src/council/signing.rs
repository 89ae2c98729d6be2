//! Signing once for each number and round.
//!
//! Beside a key's file is a folder, `FILE.signed/`, with one file for each number and round that the key
//! has signed. That file is on disk before the signature exists, and is never replaced. Beside it is a copy of the proposal.
//!
//! A fence that leaves a shard out counts as that one signature, since the shard could still execute the round's amendment.
//! Both need over two thirds of the council, so at most one of them is ever complete. A plain fence is not recorded.
//!
//! An amendment that resumes every shard has no shard to fence its rivals. Its fresh keys do that, since an operator
//! who makes one gives the last one up. So a key may sign it after anything but a resume that shares a fresh key.
//! It is in force once it is signed, so afterwards the key signs only such resumes under that number, each in a
//! later round, so that programs can tell which one [overrules](Network::overrules) the other.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use tallyport_protocol::{Endorsement, Network, SecretKey};

use super::{Proposal, Proposed};
use crate::{
    durable,
    folder::{NetworkFolder, read_secret},
};

/// The suffix of a round's record that has a line for each resume of every shard: its digest, and its fresh keys.
const END: &str = ".end";

/// The suffix of the copy of what a key has signed in a round.
const TEXT: &str = ".toml";

/// A line that release 0.2.0 has put there for a fence.
const GIVEN_UP: &str = "given up";

/// What a round's record has in place of a digest, for any fence that leaves a shard out.
const NO_AMENDMENT: &str = "no amendment";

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

    /// The proposals that this key has signed under the network's next number, by round.
    pub fn signed(&self, network: &Network) -> Vec<PathBuf> {
        let (folder, prefix) = Records::place(&self.file, network);
        let names = fs::read_dir(&folder).into_iter().flatten().flatten().map(|it| it.file_name());
        let round = |name: OsString| {
            name.to_str()?.strip_prefix(&prefix)?.strip_suffix(TEXT)?.parse::<u32>().ok()
        };
        names
            .filter_map(round)
            .sorted()
            .map(|it| folder.join(format!("{prefix}{it}{TEXT}")))
            .collect()
    }

    /// Fails if this key would not [sign](Self::sign) the proposal now. It records nothing.
    pub fn check(&self, proposal: &Proposal, network: &Network) -> Result<()> {
        self.weigh(&self.records(network)?, proposal, network).map(drop)
    }

    /// Signs a proposal that has been [checked](Proposal::check), unless this key has signed a rival that still
    /// counts. Returns the digest of a rival that the proposal overrules.
    pub fn sign(&self, proposal: &mut Proposal, network: &Network) -> Result<Option<String>> {
        let records = self.records(network)?;
        let rival = self.weigh(&records, proposal, network)?;
        let record = || {
            if let Some(keys) = proposal.keys_for_every_shard(network) {
                let line = format!("{} {}", proposal.digest(), keys.iter().join(" "));
                records.add_resume(proposal.round(), &line)?;
            }
            if let (Some(choice), None) = (choice(proposal), &rival) {
                proposal.write(&records.path(proposal.round(), TEXT))?;
                durable::create_if_missing(&records.path(proposal.round(), ""), choice.as_bytes())?;
            }
            anyhow::Ok(())
        };
        record().with_context(|| self.failure())?;
        let signature = self.key.sign(&proposal.signed_digest(network));
        proposal.add(Endorsement { signer: self.place, signature });
        Ok(rival.filter(|it| it != NO_AMENDMENT))
    }

    fn records(&self, network: &Network) -> Result<Records> {
        Records::lock(&self.file, network).with_context(|| self.failure())
    }

    fn failure(&self) -> String {
        format!("cannot record the signature in {}.signed", self.file.display())
    }

    /// Fails if the records forbid the proposal. Returns what else they have in its round, which it then overrules.
    fn weigh(
        &self,
        records: &Records,
        proposal: &Proposal,
        network: &Network,
    ) -> Result<Option<String>> {
        let (file, digest) = (self.file.display(), proposal.digest().to_string());
        let (number, round) = (network.epoch() + 1, proposal.round());
        let resumes = records.resumes().with_context(|| self.failure())?;
        let kept = read_if_present(&records.path(round, "")).with_context(|| self.failure())?;
        let rival = kept.filter(|kept| choice(proposal).is_some_and(|it| it != *kept));
        if let Some(keys) = proposal.keys_for_every_shard(network) {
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
            return Ok(rival);
        }
        ensure!(
            resumes.is_empty(),
            "{file} has signed a resume of every shard as amendment {number}, which only another such resume can replace"
        );
        let Some(rival) = rival else { return Ok(None) };
        let text = records.path(round, TEXT);
        let copy = if text.exists() {
            format!(" A copy is in {}.", text.display())
        } else {
            String::new()
        };
        match &proposal.proposed {
            _ if rival == NO_AMENDMENT => bail!(
                "{file} has signed to give round {round} of amendment {number} up without a shard, so it signs no \
                 amendment in that round.{copy} Finish that give-up, and propose this again"
            ),
            Proposed::Amendment(_) => bail!(
                "{file} has signed another amendment {number} in round {round}, with the digest {rival}.{copy} \
                 Submit that one or, if every shard runs, give the round up with `tallyport amend give-up`"
            ),
            Proposed::Fence(_) => bail!(
                "{file} has signed amendment {number} in round {round}, with the digest {rival}, and a shard that is \
                 left out could still execute that.{copy} Finish and submit that amendment, and undo it with the next"
            ),
        }
    }
}

/// What a round's record says once a key has signed this proposal. A plain fence leaves none.
fn choice(proposal: &Proposal) -> Option<String> {
    match &proposal.proposed {
        Proposed::Amendment(_) => Some(proposal.digest().to_string()),
        Proposed::Fence(it) => (!it.motion.without.is_empty()).then(|| NO_AMENDMENT.to_owned()),
    }
}

fn read_if_present(path: &Path) -> io::Result<Option<String>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

/// What one key has signed under one number. No other process signs with that key meanwhile.
struct Records {
    folder: PathBuf,
    prefix: String,
    _lock: File,
}

impl Records {
    /// The folder of a key's records, and how the names of those for the network's next number begin.
    fn place(key: &Path, network: &Network) -> (PathBuf, String) {
        let prefix = format!("{:.16}-{}-", network.id().to_string(), network.epoch() + 1);
        (key.with_added_extension("signed"), prefix)
    }

    fn lock(key: &Path, network: &Network) -> io::Result<Self> {
        let (folder, prefix) = Self::place(key, network);
        durable::create_folder(&folder)?;
        let _lock = File::open(&folder)?;
        _lock.lock().map(|()| Self { folder, prefix, _lock })
    }

    fn path(&self, round: u32, suffix: &str) -> PathBuf {
        self.folder.join(format!("{}{round}{suffix}", self.prefix))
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
        let record = self.path(round, END);
        let earlier = read_if_present(&record)?.unwrap_or_default();
        durable::replace(&record, earlier.lines().chain([line]).unique().join("\n").as_bytes())
    }
}
