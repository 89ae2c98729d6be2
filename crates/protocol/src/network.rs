//! A network as of one epoch: its [`Genesis`], and the [`Directory`] of that epoch and each earlier one.
//!
//! Whoever acts goes by the last directory that it has, to which a [`Network`] dereferences. Whoever
//! checks a proof goes by the epoch in the proof's header, with [`Network::at`], and so takes no
//! proof from a later epoch than its own.

use std::{iter::successors, ops::Deref, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Directory, Genesis, MAX_LIFETIME_MS, Manifest, ProofError, RequestId, VERSION,
};

/// Why a manifest cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    /// It is not the expected TOML.
    #[error("the manifest cannot be read: {0}")]
    Syntax(#[from] toml::de::Error),
    /// It was written for another version of the formats.
    #[error("the manifest is of version {0}, and this program reads only version {VERSION}")]
    Version(u8),
    /// It contradicts itself or a limit.
    #[error("the manifest is broken: {0}")]
    Invalid(String),
    /// Its genesis part was edited.
    #[error("the manifest was altered: its plan, keys, rules and balances do not hash to its id")]
    Altered,
}

/// A network as of one epoch.
#[derive(Clone, Debug)]
pub struct Network {
    genesis: Arc<Genesis>,
    directory: Directory,
    previous: Option<Arc<Self>>,
}

impl Deref for Network {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        &self.directory
    }
}

/// The file repeats the id, so that people can compare it and an edit is noticed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    id: Digest,
    #[serde(flatten)]
    manifest: Manifest,
}

/// What the files of all versions have in common.
#[derive(Deserialize)]
struct Heading {
    version: u8,
}

fn check_version(version: u8) -> Result<(), ManifestError> {
    if version == VERSION { Ok(()) } else { Err(ManifestError::Version(version)) }
}

impl Network {
    /// Checks a manifest, as that of epoch 0.
    pub fn new(manifest: Manifest) -> Result<Self, ManifestError> {
        check_version(manifest.version)?;
        let directory = Directory::new(0, manifest)?;
        let genesis = Arc::new(Genesis::new(directory.manifest())?);
        Ok(Self { genesis, directory, previous: None })
    }

    /// The network in its next epoch, in which `manifest` stands. Whether that was authorized is for
    /// the caller to check.
    pub fn followed_by(self: &Arc<Self>, manifest: Manifest) -> Result<Self, ManifestError> {
        let before = self.manifest();
        if (manifest.plan, manifest.opened_ms, manifest.successor, &manifest.opening)
            != (before.plan, before.opened_ms, before.successor, &before.opening)
        {
            return Err(ManifestError::Altered);
        }
        // Ids are places in these lists, and old proofs name them.
        if manifest.cooperatives.len() < before.cooperatives.len()
            || manifest.replicas.len() < before.replicas.len()
        {
            return Err(ManifestError::Invalid("it drops a cooperative or a shard".to_owned()));
        }
        let directory = Directory::new(self.epoch() + 1, manifest)?;
        Ok(Self { genesis: self.genesis.clone(), directory, previous: Some(self.clone()) })
    }

    /// The network as it was in `epoch`, unless that is a later one.
    pub fn at(&self, epoch: impl Into<u64>) -> Result<&Self, ProofError> {
        let epoch = epoch.into();
        let mut epochs = successors(Some(self), |network| network.previous.as_deref());
        epochs.find(|network| u64::from(network.epoch()) == epoch).ok_or(ProofError::Epoch)
    }

    /// Parses and checks the text of `network.toml`.
    pub fn from_toml(text: &str) -> Result<Self, ManifestError> {
        // Another version may have other fields, and a complaint about those would mislead.
        let file: File = toml::from_str(text).or_else(|error| {
            check_version(toml::from_str::<Heading>(text).map_or(VERSION, |it| it.version))?;
            Err(ManifestError::Syntax(error))
        })?;
        let network = Self::new(file.manifest)?;
        if network.id() == file.id { Ok(network) } else { Err(ManifestError::Altered) }
    }

    /// The text of `network.toml`, which has the manifest of epoch 0.
    pub fn to_toml(&self) -> String {
        let first = self.at(0_u32).expect("every network has a genesis");
        let file = File { id: self.id(), manifest: first.manifest().clone() };
        toml::to_string(&file).expect("a manifest has only what TOML can carry")
    }

    /// The network id.
    pub fn id(&self) -> Digest {
        self.genesis.id
    }

    /// Whether an id is from before the opening. It may have paid on an earlier network, so nothing
    /// that this one could say of it is its outcome.
    ///
    /// An id that is bound to an era is dated by its minute, up to two before it is made.
    pub fn predates(&self, id: RequestId) -> bool {
        let backdated_ms = if id.era().is_some() { 2 * MAX_LIFETIME_MS } else { 0 };
        Some(id.time_ms() + backdated_ms) < self.manifest().opened_ms
    }

    /// What never changes.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }
}
