//! A new network for one machine, with every key in one folder.

use std::{path::Path, sync::Arc, thread};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::{
    Charter, CooperativeId, Council, Founder, Keyring, Manifest, Network, REPLICAS, ReplicaId,
    Rules, SecretKey, Timing,
};

use super::{
    AGENT_KEY, AUDITOR_KEY, MANIFEST, NetworkFolder, OPENING, cooperative_key, council_key,
    creation::{create, write_file, write_key},
    recovery_key, replica_folder,
};
use crate::terms::Terms;

/// The size of the council of a network on one machine.
pub const COUNCIL_MEMBERS: u16 = 4;

/// A new network that has been checked, and is not yet on disk.
pub struct Genesis {
    network: Network,
    keyring: Keyring,
    council: Vec<SecretKey>,
    recovery: Vec<SecretKey>,
    agent: SecretKey,
    csv: Option<Vec<u8>>,
}

impl Genesis {
    /// Makes the keys, and gives the replicas consecutive ports on the loopback.
    pub fn new(terms: Terms, first_port: u16) -> Result<Self> {
        let (opened_ms, limits) = (terms.opened_ms(), terms.limits());
        let Terms {
            shards, cooperatives, opening, rules, csv, successor, currency, exponent, ..
        } = terms;
        let ports = usize::from(shards) * REPLICAS;
        ensure!(
            first_port > 0 && usize::from(first_port) + ports <= 1 << 16,
            "the replicas need {ports} ports in a row, and there is no room from port {first_port}"
        );
        let (manifest, keyring) =
            Manifest::generate(shards, cooperatives, opening, rules, first_port, &mut rand::rng());
        let new_key = || SecretKey::generate(&mut rand::rng());
        let council = Vec::from_iter((0..COUNCIL_MEMBERS).map(|_| new_key()));
        let (recovery, agent) = (Vec::from_iter((0..cooperatives).map(|_| new_key())), new_key());
        let founders = recovery.iter().zip(limits);
        let manifest = manifest.with_charter(Charter {
            plan: None,
            council: Council::new(council.iter().map(SecretKey::public).collect()),
            agent: Some(agent.public()),
            currency,
            cooperatives: founders
                .map(|(key, limits)| Founder { recovery: key.public(), limits })
                .collect(),
        });
        let network = Network::new(Manifest { opened_ms, successor, exponent, ..manifest })
            .context("there can be no such network")?;
        Ok(Self { network, keyring, council, recovery, agent, csv })
    }

    /// The same network with other pacing and timeouts.
    pub fn with_timing(self, timing: Timing) -> Result<Self> {
        let network = Network::new(Manifest { timing, ..self.network.manifest().clone() })?;
        Ok(Self { network, ..self })
    }

    /// The same network with other rules.
    pub fn with_rules(self, rules: Rules) -> Result<Self> {
        let network = Network::new(Manifest { rules, ..self.network.manifest().clone() })?;
        Ok(Self { network, ..self })
    }

    /// The same network, but it begins in an earlier format.
    pub fn in_format(self, format: u32) -> Result<Self> {
        let network = Network::new(self.network.manifest().clone().in_format(format))?;
        Ok(Self { network, ..self })
    }

    /// The network that this will be.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Writes the network's folder, which must be empty if it exists. A failure changes nothing.
    pub fn write(self, path: &Path) -> Result<NetworkFolder> {
        self.write_and(path, |_| Ok(()))
    }

    /// The same, with a last step before the folder counts as finished.
    pub fn write_and(
        self,
        path: &Path,
        finish: impl FnOnce(&NetworkFolder) -> Result<()>,
    ) -> Result<NetworkFolder> {
        let folder = NetworkFolder {
            path: path.to_owned(),
            network: Arc::new(self.network.clone()).into(),
            on_file: Arc::default(),
        };
        create(path, "network", || self.fill(path).and_then(|()| finish(&folder)))?;
        Ok(folder)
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
        for (number, key) in (0..).zip(&self.recovery) {
            write_key(&recovery_key(path, CooperativeId(number)), key)?;
        }
        for (member, key) in (0..).zip(&self.council) {
            write_key(&council_key(path, member), key)?;
        }
        write_key(&path.join(AGENT_KEY), &self.agent)?;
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
