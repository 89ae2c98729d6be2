//! A network's folder. On one machine it has every key; in a [deployment](crate::deploy) each
//! party's has only that party's.
//!
//! ```text
//! network.toml           the manifest
//! opening.csv            the opening balances, if they were imported
//! part.toml              the public halves of the keys here, in a deployment
//! auditor.key
//! cooperatives/N.key
//! replicas/SHARD-INDEX/  all that one replica needs and writes
//! logs/SHARD-INDEX.log   what it says, and in .log.1 what it said before
//! console/               the console's tokens
//! client/                what the command remembers between calls
//! gateways/N/            a cooperative's gateway: its tokens, its address and its stores
//! ```
//!
//! A folder is created whole or not at all. While it is being filled it has a file named
//! `unfinished`. A failure removes what was written; after a crash, the next creation does.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tallyport_net::Credentials;
use tallyport_protocol::{
    CooperativeId, Keyring, Manifest, Network, Opening, OpeningBalances, PublicKey, REPLICAS,
    ReplicaId, SecretKey, Timing,
};

use crate::terms::Terms;

pub(crate) const MANIFEST: &str = "network.toml";
pub(crate) const OPENING: &str = "opening.csv";
pub(crate) const AUDITOR_KEY: &str = "auditor.key";
pub(crate) const PART: &str = "part.toml";
const COOPERATIVES: &str = "cooperatives";
pub(crate) const REPLICA_FOLDERS: &str = "replicas";
const LOGS: &str = "logs";
const UNFINISHED: &str = "unfinished";

/// The size of a generated network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args)]
pub struct Size {
    /// Shards, of seven replicas each
    #[arg(long, value_name = "N", default_value_t = Self::default().shards)]
    pub shards: u16,
    /// Cooperatives; number C is on shard C mod SHARDS
    #[arg(long, value_name = "N", default_value_t = Self::default().cooperatives)]
    pub cooperatives: u32,
    /// Accounts that each cooperative starts with, numbered from 0
    #[arg(long, value_name = "N", default_value_t = Self::default().accounts_per_cooperative)]
    pub accounts_per_cooperative: u32,
    /// What each account starts with, in minor units
    #[arg(long, value_name = "MINOR_UNITS", default_value_t = Self::default().opening_balance)]
    pub opening_balance: u64,
}

impl Default for Size {
    fn default() -> Self {
        Self {
            shards: 4,
            cooperatives: 40,
            accounts_per_cooperative: 1_000,
            opening_balance: 1_000_000,
        }
    }
}

impl Size {
    /// How many replicas there are, and so how many ports they need.
    pub fn replicas(&self) -> usize {
        usize::from(self.shards) * REPLICAS
    }
}

/// A new network that has been checked, and is not yet on disk.
pub struct Genesis {
    network: Network,
    keyring: Keyring,
    csv: Option<Vec<u8>>,
}

impl Genesis {
    /// A network in which every account starts alike.
    pub fn generate(size: &Size, first_port: u16) -> Result<Self> {
        Self::new(Terms::generate(size)?, first_port)
    }

    /// A network whose accounts are those of a file with the columns `account,balance`. Unless
    /// told otherwise, it has just enough cooperatives for them.
    pub fn import(
        path: &Path,
        shards: u16,
        cooperatives: Option<u32>,
        first_port: u16,
    ) -> Result<Self> {
        Self::new(Terms::import(path, shards, cooperatives)?, first_port)
    }

    fn new(terms: Terms, first_port: u16) -> Result<Self> {
        let Terms { shards, cooperatives, opening, rules, csv } = terms;
        let ports = usize::from(shards) * REPLICAS;
        ensure!(
            first_port > 0 && usize::from(first_port) + ports <= 1 << 16,
            "the replicas need {ports} ports in a row, and there is no room from port {first_port}"
        );
        let (manifest, keyring) =
            Manifest::generate(shards, cooperatives, opening, rules, first_port, &mut rand::rng());
        let network = Network::new(manifest).context("there can be no such network")?;
        Ok(Self { network, keyring, csv })
    }

    /// The same network with other pacing and timeouts.
    pub fn with_timing(self, timing: Timing) -> Result<Self> {
        let network = Network::new(Manifest { timing, ..self.network.manifest().clone() })?;
        Ok(Self { network, ..self })
    }

    /// The network that this will be.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Writes the network's folder, which must be empty if it exists. A failure changes nothing.
    pub fn write(self, path: &Path) -> Result<NetworkFolder> {
        create(path, "network", || self.fill(path))?;
        Ok(NetworkFolder { path: path.to_owned(), network: Arc::new(self.network) })
    }

    fn fill(&self, path: &Path) -> Result<()> {
        write_file(&path.join(MANIFEST), self.network.to_toml().as_bytes(), 0o644)?;
        if let Some(csv) = &self.csv {
            write_file(&path.join(OPENING), csv, 0o600)?;
        }
        write_key(&path.join(AUDITOR_KEY), &self.keyring.auditor)?;
        for (number, key) in (0..).zip(&self.keyring.cooperatives) {
            write_key(&cooperative_key(path, CooperativeId(number)), key)?;
        }
        self.provision_replicas(path)
    }

    /// Provisioning mostly waits for the disk, so several threads share it.
    fn provision_replicas(&self, path: &Path) -> Result<()> {
        let ids = self.network.manifest().replicas.iter().map(|replica| replica.id);
        let replicas = Vec::from_iter(ids.zip(&self.keyring.replicas));
        let provision = |share: &[(ReplicaId, &SecretKey)]| {
            share.iter().try_for_each(|&(id, key)| {
                tallyport_replica::provision(&replica_folder(path, id), key)
                    .with_context(|| format!("replica {id}"))
            })
        };
        thread::scope(|scope| {
            let shares = replicas.chunks(replicas.len() / REPLICAS);
            let threads = Vec::from_iter(shares.map(|share| scope.spawn(|| provision(share))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }
}

/// A folder that holds a network.
#[derive(Clone, Debug)]
pub struct NetworkFolder {
    path: PathBuf,
    network: Arc<Network>,
}

impl NetworkFolder {
    /// Creates the folder of a generated network. [`Genesis`] has the other ways.
    pub fn create(path: &Path, size: &Size, first_port: u16) -> Result<Self> {
        Genesis::generate(size, first_port)?.write(path)
    }

    /// Whether a network was created at `path`.
    pub fn exists(path: &Path) -> bool {
        path.join(MANIFEST).exists() && !path.join(UNFINISHED).exists()
    }

    /// Opens a folder and checks its manifest.
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(
            Self::exists(path),
            "there is no network in {}: `tallyport dev` creates one, and --dir names another",
            path.display()
        );
        Ok(Self { path: path.to_owned(), network: Arc::new(read_manifest(&path.join(MANIFEST))?) })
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
        self.path.join("client")
    }

    /// The folder of a cooperative's gateway.
    pub fn gateway_path(&self, id: CooperativeId) -> PathBuf {
        self.path.join("gateways").join(id.to_string())
    }

    /// The folder of the console that acts for one cooperative, or else for all who have keys here.
    pub fn console_path(&self, only: Option<CooperativeId>) -> PathBuf {
        let all = self.path.join("console");
        only.map_or(all.clone(), |id| all.join(id.to_string()))
    }

    /// The auditor's key, and those of the cooperatives that have theirs here.
    pub fn credentials_at_hand(&self) -> Result<Credentials> {
        let all = (0..self.network.manifest().cooperatives.len() as u32).map(CooperativeId);
        let here =
            self.credentials_of(all.filter(|&id| cooperative_key(&self.path, id).exists()))?;
        Ok(Credentials { auditor: self.auditor_credentials()?.auditor, ..here })
    }

    /// Every cooperative's key, and the auditor's.
    pub fn credentials(&self) -> Result<Credentials> {
        let count = self.network.manifest().cooperatives.len() as u32;
        let cooperatives = self.credentials_of((0..count).map(CooperativeId))?;
        Ok(Credentials { auditor: self.auditor_credentials()?.auditor, ..cooperatives })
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
}

/// The sole right to create or run the network in a folder. It ends with its process at the latest.
#[derive(Debug)]
pub(crate) struct FolderLock(File);

impl FolderLock {
    pub(crate) fn acquire(path: &Path) -> Result<Self> {
        let folder = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        match folder.try_lock() {
            Ok(()) => Ok(Self(folder)),
            Err(TryLockError::WouldBlock) => {
                bail!("another process is running the network in {}", path.display())
            }
            Err(error) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
        }
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        // Closing would not do: a child that another thread is starting shares the descriptor.
        let _ = self.0.unlock();
    }
}

/// Reads and checks a manifest.
pub fn read_manifest(path: &Path) -> Result<Network> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Network::from_toml(&text).map_err(|error| anyhow!("{}: {error}", path.display()))
}

/// Reads and checks a file of opening balances. Returns its bytes too.
pub fn read_opening(path: &Path) -> Result<(Vec<u8>, OpeningBalances)> {
    let csv = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let balances = OpeningBalances::from_csv(&csv);
    Ok((csv, balances.map_err(|error| anyhow!("{}: {error}", path.display()))?))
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

pub(crate) fn write_key(path: &Path, key: &SecretKey) -> io::Result<()> {
    write_file(path, format!("{}\n", key.reveal()).as_bytes(), 0o600)
}

pub(crate) fn write_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

pub(crate) fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Creates a folder, which must be empty if it exists, with its three subfolders and whatever `fill`
/// writes. A failure changes nothing.
pub(crate) fn create(path: &Path, what: &str, fill: impl FnOnce() -> Result<()>) -> Result<()> {
    let missing = Vec::from_iter(path.ancestors().take_while(|folder| !folder.exists()));
    let written = fs::create_dir_all(path)
        .with_context(|| format!("cannot create {}", path.display()))
        .and_then(|()| create_alone(path, what, fill));
    if written.is_err() {
        missing.into_iter().for_each(|folder| drop(fs::remove_dir(folder)));
    }
    written
}

fn create_alone(path: &Path, what: &str, fill: impl FnOnce() -> Result<()>) -> Result<()> {
    let _lock = FolderLock::acquire(path)?;
    if path.join(UNFINISHED).exists() {
        discard_unfinished(path);
    }
    // The root of a file system is as good as empty.
    ensure!(
        fs::read_dir(path)?.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found")),
        "{} is not empty, so no new {what} can be created there",
        path.display()
    );
    (fill_marked(path, fill).inspect_err(|_| discard_unfinished(path)))
        .with_context(|| format!("cannot create a {what} in {}", path.display()))
}

fn fill_marked(path: &Path, fill: impl FnOnce() -> Result<()>) -> Result<()> {
    write_file(&path.join(UNFINISHED), b"", 0o644)?;
    sync_folder(path)?;
    for name in [COOPERATIVES, REPLICA_FOLDERS, LOGS] {
        fs::create_dir(path.join(name))?;
    }
    fill()?;
    for name in [COOPERATIVES, REPLICA_FOLDERS, "."] {
        sync_folder(&path.join(name))?;
    }
    fs::remove_file(path.join(UNFINISHED))?;
    sync_folder(path)?;
    Ok(sync_folder(&path.join(".."))?)
}

/// Removes only what creation writes, and the mark last.
fn discard_unfinished(path: &Path) {
    for name in [COOPERATIVES, REPLICA_FOLDERS, LOGS] {
        let _ = fs::remove_dir_all(path.join(name));
    }
    for name in [MANIFEST, OPENING, AUDITOR_KEY, PART, UNFINISHED] {
        let _ = fs::remove_file(path.join(name));
    }
}
