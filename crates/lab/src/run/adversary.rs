//! The replicas that the lab plays itself in a run, and what became of their lies.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use serde::Serialize;
use tallyport::{folder::NetworkFolder, local::StandIn};
use tallyport_client::{Client, health};
use tallyport_protocol::{ReplicaId, ShardId};

use super::stage::Stage;
use crate::{
    check::{Kind, Verdict},
    faults::{Absence, Faults, Harm, TOLERATED},
    liars::{Lie, Strategy, Tally},
    puppet::{self, Role},
};

#[derive(Default)]
pub struct Adversary {
    /// The `tallyport-lab` binary.
    lab: PathBuf,
    liars: BTreeMap<ReplicaId, Role>,
    /// Whether links will be cut, which every replica must then be a puppet for.
    has_cuts: bool,
}

/// What the liars did.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Lying {
    /// How often each lie was told.
    pub lies: BTreeMap<Lie, u64>,
    /// How often colluders acted on each strategy.
    pub strategies: BTreeMap<Strategy, u64>,
    /// The replicas that voted for a liar's invalid block.
    pub fooled: BTreeSet<ReplicaId>,
    /// The replicas against which there was a proof of equivocation at the end.
    pub caught: BTreeSet<ReplicaId>,
}

impl Adversary {
    pub fn new(lab: &Path, faults: Faults, shards: u16, seed: u64) -> Self {
        let liars = faults.liars(shards, seed).into_iter();
        let liars = liars.map(|((shard, index), role)| (ShardId(shard).replica(index), role));
        Self { lab: lab.to_owned(), liars: liars.collect(), has_cuts: faults == Faults::Mayhem }
    }

    pub fn liars(&self) -> impl Iterator<Item = ReplicaId> {
        self.liars.keys().copied()
    }

    pub fn stand_ins(&self, folder: &NetworkFolder) -> BTreeMap<ReplicaId, StandIn> {
        let partition = self.has_cuts.then(|| partition_file(folder));
        let stand_in = |id| {
            let role = self.liars.get(&id).cloned().or(self.has_cuts.then(Role::default))?;
            Some((id, Role { partition: partition.clone(), ..role }.stand_in(&self.lab)))
        };
        folder.replicas().filter_map(stand_in).collect()
    }

    /// Collects the liars' tallies and the proofs against anyone. A replica that is not faulty must
    /// have been neither fooled nor caught. Only of its own network does a run know which those are.
    pub async fn review(
        &self,
        stage: &Stage,
        client: &Client,
        absences: &[Absence],
        verdict: &mut Verdict,
    ) -> Lying {
        let mut tally = Tally::default();
        self.liars().for_each(|id| tally.merge(puppet::tally(&stage.folder().replica_path(id))));
        let shards = health::survey(client).await;
        let proofs = shards.iter().flat_map(|shard| shard.equivocations());
        let caught = BTreeSet::from_iter(proofs.map(|proof| proof.replica));

        let is_correct = |id: &&ReplicaId| stage.is_fresh() && !self.liars.contains_key(id);
        for replica in tally.fooled.iter().filter(is_correct) {
            verdict.add(Kind::WrongVote, format_args!("{replica} voted for an invalid block"));
        }
        // An old disk makes a replica faulty if its shard cannot move without it.
        let was_needed = |id: ReplicaId| {
            let of_shard = || absences.iter().filter(move |absence| absence.shard == id.shard.0);
            let mut own = of_shard().filter(|a| (a.index, a.harm) == (id.index, Harm::OldDisk));
            own.any(|own| of_shard().filter(|other| other.overlaps(own)).count() > TOLERATED)
        };
        for replica in caught.iter().filter(is_correct).filter(|&&id| !was_needed(id)) {
            verdict.add(Kind::WrongVote, format_args!("{replica} equivocated"));
        }
        Lying { lies: tally.told, strategies: tally.played, fooled: tally.fooled, caught }
    }
}

pub fn partition_file(folder: &NetworkFolder) -> PathBuf {
    folder.path().join("partition.json")
}
