//! Who is in a network during one epoch, where they are, and the rules that they keep.

use std::{collections::HashMap, sync::Arc};

use crate::{
    AmendmentError, Bylaws, Cooperative, CooperativeId, Limits, Manifest, Membership, OnceTable,
    PublicKey, REPLICAS, Replica, ReplicaId, Rules, ShardId, Timing, placement::Placement,
};

/// One epoch's manifest, checked and indexed.
#[derive(Clone, Debug)]
pub struct Directory {
    epoch: u32,
    manifest: Manifest,
    bylaws: Bylaws,
    rules: Rules,
    pub(crate) placement: Placement,
    replica_keys: Arc<HashMap<PublicKey, ReplicaId>>,
    /// By shard, the epoch in which its present term began.
    term_epochs: Vec<u32>,
}

impl Directory {
    /// The one that follows `previous`, or else that of genesis.
    pub(crate) fn new(previous: Option<&Self>, manifest: Manifest, bylaws: Bylaws) -> Self {
        let epoch = previous.map_or(0, |it| it.epoch + 1);
        let replicas = &manifest.replicas;
        let placement = previous
            .map_or(&Placement::default(), |it| &it.placement)
            .next(epoch, &manifest, &bylaws);
        let replica_keys = match previous.filter(|it| it.manifest.replicas == *replicas) {
            Some(before) => before.replica_keys.clone(),
            None => Arc::new(replicas.iter().map(|replica| (replica.key, replica.id)).collect()),
        };
        let term_epoch = |shard: usize| {
            let mut seats = (0..REPLICAS).map(|index| &replicas[shard * REPLICAS + index]);
            let goes_on = |before: &&Self| {
                before.format() == bylaws.format
                    && seats.all(|it| before.replica_with_key(&it.key) == Some(it.id))
            };
            previous.filter(goes_on).map_or(epoch, |before| before.term_epochs[shard])
        };
        let term_epochs = (0..placement.shard_count()).map(term_epoch).collect();
        let rules = manifest.rules.in_format(bylaws.format);
        Self { epoch, manifest, bylaws, rules, placement, replica_keys, term_epochs }
    }

    /// Its number. Genesis is epoch 0.
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// The format of its blocks. An upgraded network's epoch 0 also has those of format 1, which prove no slice.
    pub fn format(&self) -> u32 {
        self.bylaws.format
    }

    /// Whether the rules of format 3 hold in this epoch.
    pub fn has_format_3(&self) -> bool {
        self.format() >= 3
    }

    /// Whether those of format 4 do.
    pub fn has_format_4(&self) -> bool {
        self.format() >= 4
    }

    /// The manifest as it stands in this epoch.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The charter as it stands in this epoch.
    pub fn bylaws(&self) -> &Bylaws {
        &self.bylaws
    }

    /// The keys that may sign the next amendment: the council's, or every replica's while there is no council.
    pub fn amendment_signers(&self) -> Vec<PublicKey> {
        match &self.bylaws.council {
            Some(council) => council.keys.clone(),
            None => self.manifest.replicas.iter().map(|replica| replica.key).collect(),
        }
    }

    /// A key's place among those.
    pub fn amendment_signer(&self, key: &PublicKey) -> Result<u16, AmendmentError> {
        let place = self.amendment_signers().iter().position(|signer| signer == key);
        place.map(|place| place as u16).ok_or(AmendmentError::Stranger(*key))
    }

    /// What the council has settled about a cooperative, if there is such a cooperative.
    pub fn membership(&self, id: CooperativeId) -> Option<&Membership> {
        self.bylaws.memberships.get(id.0 as usize)
    }

    /// A cooperative's limits, if the charter or an amendment states them.
    pub fn limits(&self, id: CooperativeId) -> Option<Limits> {
        self.membership(id)?.limits
    }

    /// Whether its transfers may have once-keys.
    pub fn has_once_keys(&self) -> bool {
        self.has_format_3()
    }

    /// The most once-keys in one of a cooperative's tables: what the council has stated, or else an equal share of its shard's.
    pub fn key_limit(&self, id: CooperativeId, table: OnceTable) -> u64 {
        let member = self.membership(id).zip(self.shard_of(id));
        member.map_or(0, |(it, shard)| it.key_limit(table, self.residents(shard).len()))
    }

    /// Whether the council has suspended a cooperative.
    pub fn is_suspended(&self, id: CooperativeId) -> bool {
        self.route(id).is_some_and(|it| it.is_suspended)
    }

    /// Whether the council has halted a shard, and not yet [resumed](crate::Resume) it.
    pub fn is_halted(&self, shard: ShardId) -> bool {
        self.bylaws.halted.contains(&shard)
    }

    /// The limits of the state machine: the manifest's, as this epoch's format applies them.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Pacing and timeouts.
    pub fn timing(&self) -> &Timing {
        &self.manifest.timing
    }

    /// Every shard.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + Clone + use<> {
        (0..self.placement.shard_count() as u16).map(ShardId)
    }

    /// Whether there is such a shard.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        shard.index() < self.shards().len()
    }

    /// A replica's entry, if there is such a replica.
    pub fn replica(&self, id: ReplicaId) -> Option<&Replica> {
        let entry = self.manifest.replicas.get(id.shard.index() * REPLICAS + usize::from(id.index));
        entry.filter(|entry| entry.id == id)
    }

    /// The replica that waits for this seat, if any does.
    pub fn learner(&self, seat: ReplicaId) -> Option<&Replica> {
        self.bylaws.learners.get(&seat)
    }

    /// The epoch in which a shard's present [term](crate::term) began. Any earlier epoch has a retired key, or another format.
    pub fn term_epoch(&self, shard: ShardId) -> u32 {
        self.term_epochs.get(shard.index()).copied().unwrap_or(0)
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
}
