//! A network's folder. On one machine it has every key; in a [deployment](crate::deploy) each
//! party's has only that party's.
//!
//! ```text
//! network.toml           the manifest
//! opening.csv            the opening balances, if they were imported
//! part.toml              the public halves of the keys here, in a deployment
//! joined.toml            the manifest that this party last joined, in a deployment
//! archive/               the replicas' object store, unless they are given another
//! archive.toml           the address and keys of a bucket, if they are given one
//! auditor.key
//! cooperatives/N.key
//! replicas/SHARD-INDEX/  all that one replica needs and writes
//! logs/SHARD-INDEX.log   what it says, and in .log.1 what it said before
//! console/               the console's tokens
//! client/                what the command remembers between calls
//! gateways/N/            a cooperative's gateway: its tokens, its address and its stores
//! ```

pub(crate) mod creation;
mod genesis;
mod lock;
mod size;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use tallyport_net::Credentials;
use tallyport_protocol::{
    CooperativeId, Manifest, Network, Opening, OpeningBalances, PublicKey, ReplicaId, SecretKey,
};

pub(crate) use self::lock::FolderLock;
pub use self::{genesis::Genesis, size::Size};
use crate::terms::Terms;

pub(crate) const MANIFEST: &str = "network.toml";
pub(crate) const OPENING: &str = "opening.csv";
pub(crate) const AUDITOR_KEY: &str = "auditor.key";
pub(crate) const BUCKET: &str = "archive.toml";
pub(crate) const PART: &str = "part.toml";
pub(crate) const JOINED: &str = "joined.toml";
const COOPERATIVES: &str = "cooperatives";
pub(crate) const REPLICA_FOLDERS: &str = "replicas";
pub(crate) const CLIENT: &str = "client";
pub(crate) const CONSOLE: &str = "console";
pub(crate) const GATEWAYS: &str = "gateways";
const LOGS: &str = "logs";
const UNFINISHED: &str = "unfinished";

/// A folder that holds a network.
#[derive(Clone, Debug)]
pub struct NetworkFolder {
    path: PathBuf,
    network: Arc<Network>,
}

impl NetworkFolder {
    /// Creates the folder of a generated network. [`Genesis`] has the other ways.
    pub fn create(path: &Path, size: &Size, first_port: u16) -> Result<Self> {
        Genesis::new(Terms::generate(size)?, first_port)?.write(path)
    }

    /// Whether a network was created at `path`.
    pub fn exists(path: &Path) -> bool {
        path.join(MANIFEST).exists() && !path.join(UNFINISHED).exists()
    }

    /// Whether this file is a manifest that a network's folder runs on.
    pub fn is_own(file: &Path) -> bool {
        [MANIFEST, JOINED].iter().any(|name| file.ends_with(name))
            && [REPLICA_FOLDERS, COOPERATIVES].iter().all(|it| file.with_file_name(it).is_dir())
    }

    /// Opens a folder and checks its manifest. In a party's folder that must be the one that it joined.
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(
            Self::exists(path),
            "there is no network in {}: `tallyport dev` creates one, and --dir names another",
            path.display()
        );
        let network = read_manifest(&path.join(MANIFEST))?;
        ensure!(
            !path.join(PART).exists()
                || read_joined(path)?.is_some_and(|it| it.manifest() == network.manifest()),
            "{} has not been joined: give it to `tallyport deploy join`, which checks it",
            path.join(MANIFEST).display()
        );
        Ok(Self { path: path.to_owned(), network: Arc::new(network) })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Its network.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The network's size, unless its opening balances were imported.
    pub fn size(&self) -> Option<Size> {
        let Manifest { opening, cooperatives, .. } = self.network.manifest();
        let Opening::Generated { accounts_per_cooperative, balance } = *opening else {
            return None;
        };
        Some(Size {
            shards: self.network.shards().len() as u16,
            cooperatives: cooperatives.len() as u32,
            accounts_per_cooperative,
            opening_balance: balance.0,
        })
    }

    /// Every replica, in order.
    pub fn replicas(&self) -> impl ExactSizeIterator<Item = ReplicaId> + Clone {
        self.network.manifest().replicas.iter().map(|replica| replica.id)
    }

    /// The replicas whose folders are here, in order.
    pub fn held(&self) -> Vec<ReplicaId> {
        self.replicas().filter(|&id| self.replica_path(id).exists()).collect()
    }

    /// The manifest's file.
    pub fn manifest_path(&self) -> PathBuf {
        self.path.join(MANIFEST)
    }

    /// A replica's folder.
    pub fn replica_path(&self, id: ReplicaId) -> PathBuf {
        replica_folder(&self.path, id)
    }

    /// The folder of the replicas' logs.
    pub fn logs_path(&self) -> PathBuf {
        self.path.join(LOGS)
    }

    /// Where a replica's standard error goes.
    pub fn log_path(&self, id: ReplicaId) -> PathBuf {
        self.logs_path().join(format!("{id}.log"))
    }

    /// The folder in which the command remembers things between calls.
    pub fn client_path(&self) -> PathBuf {
        self.path.join(CLIENT)
    }

    /// The folder of a cooperative's gateway.
    pub fn gateway_path(&self, id: CooperativeId) -> PathBuf {
        self.path.join(GATEWAYS).join(id.to_string())
    }

    /// The folder of the console that acts for one cooperative, or else for all who have keys here.
    pub fn console_path(&self, only: Option<CooperativeId>) -> PathBuf {
        let all = self.path.join(CONSOLE);
        only.map_or(all.clone(), |id| all.join(id.to_string()))
    }

    /// The auditor's key, and those of the cooperatives that have theirs here.
    pub fn credentials_at_hand(&self) -> Result<Credentials> {
        self.with_auditor(self.cooperatives_at_hand())
    }

    /// A cooperative whose key is here, if the auditor's is not.
    pub fn stand_in_for_auditor(&self) -> Option<CooperativeId> {
        self.cooperatives_at_hand().next().filter(|_| !self.path.join(AUDITOR_KEY).exists())
    }

    /// The cooperatives that have their keys here.
    pub fn cooperatives_at_hand(&self) -> impl Iterator<Item = CooperativeId> {
        self.cooperatives().filter(|&id| cooperative_key(&self.path, id).exists())
    }

    /// Whether the auditor's key is here, and this cooperative's is not.
    pub fn only_auditor_reads(&self, id: CooperativeId) -> bool {
        self.path.join(AUDITOR_KEY).exists() && !cooperative_key(&self.path, id).exists()
    }

    /// Every cooperative's key, and the auditor's.
    pub fn credentials(&self) -> Result<Credentials> {
        self.with_auditor(self.cooperatives())
    }

    /// These cooperatives' keys and no other.
    pub fn credentials_of(
        &self,
        cooperatives: impl IntoIterator<Item = CooperativeId>,
    ) -> Result<Credentials> {
        let keys = cooperatives.into_iter().map(|id| {
            let entry = self.network.cooperative(id);
            let public = entry.with_context(|| format!("there is no cooperative {id}"))?.key;
            let path = cooperative_key(&self.path, id);
            Ok((id, read_key(&path, public, &format!("cooperative {id}"))?))
        });
        Ok(Credentials { cooperatives: keys.collect::<Result<_>>()?, auditor: None })
    }

    /// A replica's key.
    pub fn replica_key(&self, id: ReplicaId) -> Result<SecretKey> {
        let entry =
            self.network.replica(id).with_context(|| format!("there is no replica {id}"))?;
        read_key(&self.replica_path(id).join("key"), entry.key, &format!("replica {id}"))
    }

    /// The auditor's key and no other.
    pub fn auditor_credentials(&self) -> Result<Credentials> {
        let public = self.network.manifest().auditor;
        let key = read_key(&self.path.join(AUDITOR_KEY), public, "the auditor")?;
        Ok(Credentials { cooperatives: Default::default(), auditor: Some(key) })
    }

    fn with_auditor(
        &self,
        cooperatives: impl Iterator<Item = CooperativeId>,
    ) -> Result<Credentials> {
        let cooperatives = self.credentials_of(cooperatives)?;
        Ok(Credentials { auditor: self.auditor_credentials()?.auditor, ..cooperatives })
    }

    fn cooperatives(&self) -> impl Iterator<Item = CooperativeId> {
        (0..self.network.manifest().cooperatives.len() as u32).map(CooperativeId)
    }
}

/// Reads and checks a manifest.
pub fn read_manifest(path: &Path) -> Result<Network> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Network::from_toml(&text).map_err(|error| anyhow!("{}: {error}", path.display()))
}

/// The manifest that the party whose folder this is has last joined.
pub(crate) fn read_joined(folder: &Path) -> Result<Option<Network>> {
    let path = folder.join(JOINED);
    path.try_exists()?.then(|| read_manifest(&path)).transpose()
}

/// The opening balances that a folder keeps.
pub(crate) fn read_opening(path: &Path) -> Result<OpeningBalances> {
    let csv = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    OpeningBalances::from_csv(&csv).map_err(|error| anyhow!("{}: {error}", path.display()))
}

fn read_key(path: &Path, public: PublicKey, owner: &str) -> Result<SecretKey> {
    let file = path.display();
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {owner}'s key, {file}"))?;
    let key: SecretKey = text.parse().with_context(|| format!("{file} is not a key"))?;
    ensure!(key.public() == public, "{file} is the wrong key: the manifest gives {owner} another");
    Ok(key)
}

pub(crate) fn cooperative_key(path: &Path, id: CooperativeId) -> PathBuf {
    path.join(COOPERATIVES).join(format!("{id}.key"))
}

pub(crate) fn replica_folder(path: &Path, id: ReplicaId) -> PathBuf {
    path.join(REPLICA_FOLDERS).join(id.to_string())
}
