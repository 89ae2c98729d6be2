//! A manifest that has been checked, and its id.
//!
//! The manifest's genesis part (everything but addresses, sites, timing and resumes) hashes to the network
//! id, which is in everything signed. Addresses and sites may change, but the first ones are in the
//! plan, whose digest is part of the genesis.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::{
    Amount, Cooperative, CooperativeId, Digest, Domain, Manifest, PublicKey, REPLICAS, Replica,
    ReplicaId, Rules, ShardId, Timing, VERSION,
};

const GENESIS: Domain = Domain::new("tallyport genesis");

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

/// A manifest that has been checked.
#[derive(Clone, Debug)]
pub struct Network {
    id: Digest,
    manifest: Manifest,
    /// Each shard's cooperatives, ascending.
    residents: Vec<Vec<CooperativeId>>,
    replica_keys: HashMap<PublicKey, ReplicaId>,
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
    /// Checks a manifest.
    pub fn new(manifest: Manifest) -> Result<Self, ManifestError> {
        check_version(manifest.version)?;
        manifest.check().map_err(ManifestError::Invalid)?;
        let Manifest { version, auditor, opening, rules, cooperatives, replicas, .. } = &manifest;
        let keys = Vec::from_iter(replicas.iter().map(|replica| replica.key));
        let genesis = (version, auditor, opening, rules, cooperatives, keys);
        let id = match manifest.plan {
            None => GENESIS.hash(&genesis),
            // The tag of `Some` is not zero, so no plan can pass for the hash's padding.
            plan @ Some(_) => GENESIS.hash(&(genesis, plan)),
        };
        let mut residents = vec![Vec::new(); replicas.len() / REPLICAS];
        for (number, cooperative) in (0..).zip(cooperatives) {
            residents[cooperative.shard.index()].push(CooperativeId(number));
        }
        let replica_keys = replicas.iter().map(|replica| (replica.key, replica.id)).collect();
        Ok(Self { id, manifest, residents, replica_keys })
    }

    /// Parses and checks the text of `network.toml`.
    pub fn from_toml(text: &str) -> Result<Self, ManifestError> {
        // Another version may have other fields, and a complaint about those would mislead.
        let file: File = toml::from_str(text).or_else(|error| {
            check_version(toml::from_str::<Heading>(text).map_or(VERSION, |it| it.version))?;
            Err(ManifestError::Syntax(error))
        })?;
        let network = Self::new(file.manifest)?;
        if network.id == file.id { Ok(network) } else { Err(ManifestError::Altered) }
    }

    /// The text of `network.toml`.
    pub fn to_toml(&self) -> String {
        let file = File { id: self.id, manifest: self.manifest.clone() };
        toml::to_string(&file).expect("a manifest has only what TOML can carry")
    }

    /// The network id.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The manifest as written.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The limits of the state machine.
    pub fn rules(&self) -> &Rules {
        &self.manifest.rules
    }

    /// Pacing and timeouts.
    pub fn timing(&self) -> &Timing {
        &self.manifest.timing
    }

    /// All the money there is.
    pub fn total(&self) -> Amount {
        self.manifest.total().expect("checked when the network was made")
    }

    /// Every shard.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + Clone + use<> {
        (0..self.residents.len() as u16).map(ShardId)
    }

    /// A replica's entry, if there is such a replica.
    pub fn replica(&self, id: ReplicaId) -> Option<&Replica> {
        let entry = self.manifest.replicas.get(id.shard.index() * REPLICAS + usize::from(id.index));
        entry.filter(|entry| entry.id == id)
    }

    /// How long a message takes between two replicas. Sites count only if the sender's shard has several.
    pub fn way_ms(&self, from: ReplicaId, to: ReplicaId) -> u64 {
        let is_beside =
            |other| self.replica(from).map(|it| &it.site) == self.replica(other).map(|it| &it.site);
        let is_near = from == to || (is_beside(to) && !from.shard.replicas().all(is_beside));
        if is_near { 0 } else { self.timing().crossing_ms() }
    }

    /// The replica that has this key.
    pub fn replica_with_key(&self, key: &PublicKey) -> Option<ReplicaId> {
        self.replica_keys.get(key).copied()
    }

    /// A cooperative's entry, if there is such a cooperative.
    pub fn cooperative(&self, id: CooperativeId) -> Option<&Cooperative> {
        self.manifest.cooperatives.get(id.0 as usize)
    }

    /// Where a cooperative's accounts are, if there is such a cooperative.
    pub fn shard_of(&self, id: CooperativeId) -> Option<ShardId> {
        self.cooperative(id).map(|cooperative| cooperative.shard)
    }

    /// A shard's cooperatives, ascending.
    pub fn residents(&self, shard: ShardId) -> &[CooperativeId] {
        self.residents.get(shard.index()).map_or(&[], Vec::as_slice)
    }

    /// A cooperative's place among the [residents](Self::residents) of `shard`, if it is one.
    pub fn slot(&self, shard: ShardId, id: CooperativeId) -> Option<usize> {
        self.residents(shard).binary_search(&id).ok()
    }
}
