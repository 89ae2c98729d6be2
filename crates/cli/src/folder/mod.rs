//! A network's folder. On one machine it has every key; in a [deployment](crate::deploy) each
//! party's has only that party's.
//!
//! ```text
//! network.toml           the manifest, with the amendments that this folder has seen
//! opening.csv            the opening balances, if they were imported
//! part.toml              the public halves of the keys here, in a deployment
//! joined.toml            the manifest that this party last joined, in a deployment
//! archive/               the replicas' object store, unless they are given another
//! archive.toml           the address and keys of a bucket, if they are given one
//! auditor.key
//! cooperatives/N.key
//! recovery/N.key         a cooperative's recovery key, which belongs offline
//! council/N.key          a member's key, and in N.key.signed/ what it has signed
//! agent.key              the settlement agent's
//! replicas/SHARD-INDEX/  all that one replica needs and writes
//! retired/               the folders of replicas that were replaced here
//! logs/SHARD-INDEX.log   what it says, and in .log.1 what it said before
//! console/               the console's tokens
//! client/                what the command remembers between calls
//! gateways/N/            a cooperative's gateway: its tokens, its address and its stores
//! ```

pub(crate) mod creation;
mod following;
mod genesis;
mod lock;
pub(crate) mod manifest_file;
pub mod news;
mod size;
mod succession;

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use tallyport_net::{Credentials, CredentialsError, Rights};
use tallyport_protocol::{
    CooperativeId, LiveNetwork, Manifest, Network, Opening, OpeningBalances, PublicKey, ReplicaId,
    SecretKey,
};

pub(crate) use self::lock::FolderLock;
pub use self::{
    creation::write_key,
    genesis::{COUNCIL_MEMBERS, Genesis},
    size::Size,
    succession::Successor,
};
use crate::terms::{Terms, accounts_by_cooperative};

pub(crate) const MANIFEST: &str = "network.toml";
pub(crate) const OPENING: &str = "opening.csv";
pub(crate) const AUDITOR_KEY: &str = "auditor.key";
pub(crate) const BUCKET: &str = "archive.toml";
pub(crate) const PART: &str = "part.toml";
pub(crate) const JOINED: &str = "joined.toml";
pub(crate) const AGENT_KEY: &str = "agent.key";
pub(crate) const COUNCIL: &str = "council";
pub(crate) const RECOVERY: &str = "recovery";
const COOPERATIVES: &str = "cooperatives";
pub(crate) const REPLICA_FOLDERS: &str = "replicas";
pub(crate) const CLIENT: &str = "client";
pub(crate) const CONSOLE: &str = "console";
pub(crate) const GATEWAYS: &str = "gateways";
pub(crate) const LOGS: &str = "logs";
pub(crate) const RETIRED: &str = "retired";
pub(crate) const UNFINISHED: &str = "unfinished";

/// A folder that holds a network.
#[derive(Clone, Debug)]
pub struct NetworkFolder {
    path: PathBuf,
    network: LiveNetwork,
    /// The text of `network.toml` when it was last read, and its network. Reading one checks every amendment.
    on_file: Arc<Mutex<Option<(String, Network)>>>,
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
        let on_file = Arc::default();
        let network = reread_manifest(&path.join(MANIFEST), &on_file)?;
        ensure!(
            !path.join(PART).exists()
                || read_joined(path)?.is_some_and(|it| it.manifest() == network.first().manifest()),
            "{} has not been joined: give it to `tallyport deploy join`, which checks it",
            path.join(MANIFEST).display()
        );
        Ok(Self { path: path.to_owned(), network: Arc::new(network).into(), on_file })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Its network, as far as that has been followed.
    pub fn network(&self) -> &Arc<Network> {
        self.network.latest()
    }

    /// What a client or an archive is given, so that the folder learns what they do.
    pub fn live_network(&self) -> &LiveNetwork {
        &self.network
    }

    /// The network's size at genesis, unless its opening balances were imported.
    pub fn size(&self) -> Option<Size> {
        let Manifest { opening, cooperatives, .. } = self.network.first().manifest();
        let Opening::Generated { accounts_per_cooperative, balance } = *opening else {
            return None;
        };
        Some(Size {
            shards: self.network.first().shards().len() as u16,
            cooperatives: cooperatives.len() as u32,
            accounts_per_cooperative,
            opening_balance: balance.0,
        })
    }

    /// How many accounts each cooperative opened with, as far as the folder shows.
    pub fn opening_accounts(&self) -> Result<Vec<u64>> {
        let (first, file) = (self.network.first().manifest(), self.path.join(OPENING));
        let balances = file.exists().then(|| read_opening(&file)).transpose()?;
        Ok(accounts_by_cooperative(&first.opening, first.cooperatives.len(), balances.as_ref()))
    }

    /// The folder of the council members' keys.
    pub fn council_path(&self) -> PathBuf {
        self.path.join(COUNCIL)
    }

    /// Every replica, in order.
    pub fn replicas(&self) -> impl ExactSizeIterator<Item = ReplicaId> + Clone {
        Vec::from_iter(self.network.manifest().replicas.iter().map(|replica| replica.id))
            .into_iter()
    }

    /// The replicas whose folders are here, in order, without those that are retired.
    pub fn held(&self) -> Vec<ReplicaId> {
        let is_held = |path: PathBuf| path.exists() && !tallyport_replica::is_retired(&path);
        self.replicas().filter(|&id| is_held(self.replica_path(id))).collect()
    }

    /// Those, and the replicas whose folders wait here for their shards to be added.
    pub fn held_or_prepared(&self) -> Vec<ReplicaId> {
        let entries = fs::read_dir(self.path.join(REPLICA_FOLDERS)).into_iter().flatten().flatten();
        let ids = entries.filter_map(|it| it.file_name().to_str()?.parse::<ReplicaId>().ok());
        let prepared = ids.filter(|it| !self.network.has_shard(it.shard));
        Vec::from_iter(BTreeSet::from_iter(prepared.chain(self.held())))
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

    /// The auditor's key, and those of the cooperatives that have theirs here, unless they are [replaced](Self::replaced_key).
    pub fn credentials_at_hand(&self) -> Result<Credentials> {
        self.with_auditor(self.cooperatives_at_hand().filter(|&id| self.replaced_key(id).is_none()))
    }

    /// A cooperative's key here, if the manifest shows that a later one has taken its place.
    pub fn replaced_key(&self, id: CooperativeId) -> Option<SecretKey> {
        let key = read_secret(&cooperative_key(&self.path, id), "a cooperative").ok()?;
        let (public, (_, present)) = (key.public(), self.network.signing_key(id)?);
        (public != *present && self.network.has_signed_with(id, &public)).then_some(key)
    }

    /// The same as credentials, of a cooperative or else of the auditor.
    pub fn replaced_credentials(&self, id: Option<CooperativeId>) -> Option<Credentials> {
        if let Some(id) = id {
            return Some(Credentials {
                cooperatives: [(id, self.replaced_key(id)?)].into(),
                auditor: None,
            });
        }
        let key = read_secret(&self.path.join(AUDITOR_KEY), "the auditor").ok()?;
        let age = self.network.epochs().position(|it| it.manifest().auditor == key.public())?;
        (age > 0).then(|| Credentials { auditor: Some(key), ..Credentials::default() })
    }

    /// A cooperative whose key is here, if the auditor's is not.
    pub fn stand_in_for_auditor(&self) -> Option<CooperativeId> {
        self.cooperatives_at_hand().next().filter(|_| !self.path.join(AUDITOR_KEY).exists())
    }

    /// Where a cooperative keeps its secret keys for the names in payments.
    pub fn names_path(&self, id: CooperativeId) -> PathBuf {
        cooperative_key(&self.path, id).with_extension("names")
    }

    /// The cooperatives that have their keys here.
    pub fn cooperatives_at_hand(&self) -> impl Iterator<Item = CooperativeId> {
        let files = fs::read_dir(self.path.join(COOPERATIVES)).into_iter().flatten().flatten();
        let numbers =
            files.filter_map(|it| it.file_name().to_str()?.strip_suffix(".key")?.parse().ok());
        BTreeSet::from_iter(numbers.map(CooperativeId)).into_iter()
    }

    /// Each key here that can open a link, alone: the auditor's, and then the cooperatives'. None has been checked.
    pub fn each_key_at_hand(&self) -> impl Iterator<Item = Credentials> {
        let alone = |id| Rights { cooperatives: [id].into(), ..Rights::default() };
        let auditor = Rights { auditor: true, ..Rights::default() };
        let rights = [auditor].into_iter().chain(self.cooperatives_at_hand().map(alone));
        rights.filter_map(|rights| self.read_keys(&rights).ok())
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
        self.credentials_for(&Rights {
            cooperatives: cooperatives.into_iter().collect(),
            ..Rights::default()
        })
    }

    /// A replica's key.
    pub fn replica_key(&self, id: ReplicaId) -> Result<SecretKey> {
        let entry =
            self.network.replica(id).with_context(|| format!("there is no replica {id}"))?;
        read_key(&self.replica_path(id).join("key"), entry.key, &format!("replica {id}"))
    }

    /// The auditor's key and no other.
    pub fn auditor_credentials(&self) -> Result<Credentials> {
        self.with_auditor([].into_iter())
    }

    /// The settlement agent's present key.
    pub fn agent_key(&self) -> Result<SecretKey> {
        self.judge(|| {
            let listed = self.network.bylaws().agent;
            let listed = listed
                .context("the manifest names no settlement agent: see `tallyport amend agent`")?;
            read_key(&self.path.join(AGENT_KEY), listed, "the settlement agent")
        })
    }

    /// A cooperative's recovery key, from this file or else from its place here.
    pub fn recovery_key(&self, id: CooperativeId, file: Option<&Path>) -> Result<SecretKey> {
        self.judge(|| {
            let member = self
                .network
                .membership(id)
                .with_context(|| format!("there is no cooperative {id}"))?;
            let listed = member.recovery.with_context(|| {
                format!("cooperative {id} has no recovery key: see `tallyport amend replace-key`")
            })?;
            read_key(
                file.unwrap_or(&recovery_key(&self.path, id)),
                listed,
                &format!("the recovery of cooperative {id}"),
            )
        })
    }

    fn with_auditor(
        &self,
        cooperatives: impl Iterator<Item = CooperativeId>,
    ) -> Result<Credentials> {
        self.credentials_for(&Rights {
            cooperatives: cooperatives.collect(),
            auditor: true,
            agent: false,
        })
    }

    /// Reads keys and checks them. It asks the replicas for amendments before it calls one wrong.
    fn credentials_for(&self, rights: &Rights) -> Result<Credentials> {
        let credentials = self.read_keys(rights)?;
        let check =
            || credentials.check(&self.network).err().filter(|it| *it != CredentialsError::Empty);
        if check().is_some() {
            self.follow()?;
        }
        Err(match check() {
            None => return Ok(credentials),
            Some(CredentialsError::UnknownCooperative(id)) => {
                anyhow!("there is no cooperative {id}")
            }
            Some(CredentialsError::WrongCooperativeKey(id)) => {
                wrong_key(&cooperative_key(&self.path, id), &format!("cooperative {id}"))
            }
            Some(_) => wrong_key(&self.path.join(AUDITOR_KEY), "the auditor"),
        })
    }

    fn read_keys(&self, rights: &Rights) -> Result<Credentials> {
        let cooperatives = rights.cooperatives.iter().map(|&id| {
            let path = cooperative_key(&self.path, id);
            ensure!(path.exists() || self.home_of(id).is_some(), "there is no cooperative {id}");
            Ok((id, read_secret(&path, &format!("cooperative {id}"))?))
        });
        let cooperatives = cooperatives.collect::<Result<_>>()?;
        let auditor =
            rights.auditor.then(|| read_secret(&self.path.join(AUDITOR_KEY), "the auditor"));
        Ok(Credentials { cooperatives, auditor: auditor.transpose()? })
    }

    fn cooperatives(&self) -> impl Iterator<Item = CooperativeId> {
        (0..self.network.manifest().cooperatives.len() as u32).map(CooperativeId)
    }
}

/// Reads and checks a manifest.
pub fn read_manifest(path: &Path) -> Result<Network> {
    reread_manifest(path, &Mutex::default())
}

/// The same, unless its text is still that of the `last` reading.
fn reread_manifest(path: &Path, last: &Mutex<Option<(String, Network)>>) -> Result<Network> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut last = last.lock();
    let network = match last.take().filter(|(known, _)| *known == text) {
        Some((_, network)) => network,
        None => {
            Network::from_toml(&text).map_err(|error| anyhow!("{}: {error}", path.display()))?
        }
    };
    Ok(last.insert((text, network)).1.clone())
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
    let key = read_secret(path, owner)?;
    if key.public() == public { Ok(key) } else { Err(wrong_key(path, owner)) }
}

fn wrong_key(path: &Path, owner: &str) -> anyhow::Error {
    anyhow!("{} is the wrong key: the manifest gives {owner} another", path.display())
}

pub(crate) fn read_secret(path: &Path, owner: &str) -> Result<SecretKey> {
    let file = path.display();
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {owner}'s key, {file}"))?;
    text.parse().with_context(|| format!("{file} is not a key"))
}

pub(crate) fn recovery_key(path: &Path, id: CooperativeId) -> PathBuf {
    path.join(RECOVERY).join(format!("{id}.key"))
}

pub(crate) fn council_key(path: &Path, member: u16) -> PathBuf {
    path.join(COUNCIL).join(format!("{member}.key"))
}

pub(crate) fn cooperative_key(path: &Path, id: CooperativeId) -> PathBuf {
    path.join(COOPERATIVES).join(format!("{id}.key"))
}

pub(crate) fn replica_folder(path: &Path, id: ReplicaId) -> PathBuf {
    path.join(REPLICA_FOLDERS).join(id.to_string())
}
