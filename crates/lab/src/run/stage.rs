//! The network that a run plays through: a fresh one of its own, or one that is running already.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use tallyport::{
    folder::{self, Genesis, NetworkFolder},
    local::LocalNetwork,
    ports::Ports,
    terms::Terms,
};
use tallyport_protocol::{CooperativeId, ReplicaId, ShardId};

use super::{
    adversary::{Adversary, partition_file},
    census,
    venue::Venue,
};
use crate::{puppet, size::Size};

/// A network's replicas. When this is dropped a fresh network's are gone, and another's are honest.
pub struct Stage {
    pub replicas: Arc<LocalNetwork>,
    pub adversary: Adversary,
    fresh: Option<Fresh>,
}

struct Fresh {
    _ports: Ports,
    keep: bool,
}

impl Stage {
    pub fn set(
        venue: &Venue,
        binary: &Path,
        out: &Path,
        size: &Size,
        adversary: Adversary,
    ) -> Result<Self> {
        let (pace, retention, settings, keep) = match *venue {
            Venue::Running(ref path) => return Self::attach(binary, path, size, adversary),
            Venue::Fresh { pace, retention, ref settings, keep } => {
                (pace, retention, settings, keep)
            }
        };
        let size = folder::Size::from(*size);
        let ports = Ports::reserve(size.replicas())?;
        let genesis = Genesis::new(Terms::generate(&size)?, ports.first())?;
        let mut timing = pace.applied_to(genesis.network().timing());
        let mut rules = retention.applied_to(genesis.network().rules());
        settings.apply(&mut rules, &mut timing);
        let genesis = genesis.with_timing(timing)?.with_rules(rules)?;
        let path = out.join("network");
        clear_earlier(&path)?;
        let folder = genesis.write(&path)?;
        folder.replicas().try_for_each(|id| retention.impose_on(&folder.replica_path(id)))?;
        let replicas = LocalNetwork::start_with(binary, &folder, adversary.stand_ins(&folder))?;
        Ok(Self {
            replicas: replicas.into(),
            adversary,
            fresh: Some(Fresh { _ports: ports, keep }),
        })
    }

    fn attach(binary: &Path, path: &Path, size: &Size, adversary: Adversary) -> Result<Self> {
        let folder = NetworkFolder::open(path)?;
        check_fits(size, &folder)?;
        let replicas = Arc::new(LocalNetwork::attach(binary, &folder));
        let mut stand_ins = adversary.stand_ins(&folder);
        stand_ins.retain(|&id, _| replicas.pid(id).is_some());
        let stage = Self { replicas, adversary, fresh: None };
        stage.replicas.replace_stand_ins(stand_ins.clone());
        stand_ins.into_keys().try_for_each(|id| stage.replicas.restart(id))?;
        Ok(stage)
    }

    /// Starts the usual command again for each replica that the lab has played, and returns those.
    pub fn dismiss_adversary(&self) -> Vec<ReplicaId> {
        let played = self.replicas.replace_stand_ins(BTreeMap::new());
        for &id in &played {
            _ = self.replicas.restart(id);
            puppet::tidy(&self.folder().replica_path(id));
        }
        _ = fs::remove_file(partition_file(self.folder()));
        played
    }

    pub fn folder(&self) -> &NetworkFolder {
        self.replicas.folder()
    }

    pub fn is_fresh(&self) -> bool {
        self.fresh.is_some()
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        let Some(Fresh { keep, .. }) = self.fresh else { return drop(self.dismiss_adversary()) };
        self.replicas.stop();
        if !keep {
            clear_data(self.folder().path());
        }
    }
}

/// Removes all of a network that has been stopped but its logs.
pub fn clear_data(network: &Path) {
    let entries = fs::read_dir(network).into_iter().flatten().flatten();
    for path in entries.map(|entry| entry.path()).filter(|path| !path.ends_with("logs")) {
        let _ = fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path));
    }
}

/// Checks that a network has the cooperatives of a trace, and began with its shards.
pub fn check_fits(size: &Size, folder: &NetworkFolder) -> Result<()> {
    let network = folder.network();
    let placed = |c| network.home_in(CooperativeId(c), 0) == size.shard_of(c).map(ShardId);
    ensure!(
        network.first().shards().len() == usize::from(size.shards)
            && (0..=size.cooperatives).all(placed),
        "the trace is for {} shards and {} cooperatives, and the network in {} differs",
        size.shards,
        size.cooperatives,
        folder.path().display()
    );
    Ok(())
}

/// Removes what an earlier run left, and nothing else.
pub fn clear_earlier(path: &Path) -> Result<()> {
    ensure!(census::pids(path).is_empty(), "the network in {} is running", path.display());
    if path.join("logs").is_dir() {
        fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
