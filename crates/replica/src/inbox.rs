//! Slices from other shards that wait for a block.
//!
//! A slice has everything that its source knows to be unacknowledged, so only the latest matters.
//! But certificates are not checked until a leader needs them, so the latest is kept *from each
//! sender*, and a liar's cannot displace a correct one. A false slice spoils a leader's batch of
//! signatures, so whoever sends one is a suspect for a good while.

use std::{collections::BTreeMap, time::Duration};

use rand::CryptoRng;
use tallyport_ledger::Branch;
use tallyport_protocol::{Batch, Network, ReplicaId, ShardId, Slice};

const SUSPICION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Inbox {
    /// By source, then by sender.
    slices: BTreeMap<ShardId, BTreeMap<ReplicaId, Slice>>,
    /// Until when each sender of a false slice is a suspect.
    suspects: BTreeMap<ReplicaId, Duration>,
}

impl Inbox {
    /// Keeps a slice whose source is another shard of the network.
    pub fn insert(&mut self, sender: ReplicaId, slice: Slice) {
        self.slices.entry(slice.delivery.source).or_default().insert(sender, slice);
    }

    pub fn suspect(&mut self, sender: ReplicaId, now: Duration) {
        self.suspects.insert(sender, now + SUSPICION);
    }

    pub fn suspects(&self, sender: ReplicaId, now: Duration) -> bool {
        self.suspects.get(&sender).is_some_and(|&until| now < until)
    }

    /// Drops what a final state has no use for.
    pub fn sweep(&mut self, settled: Branch<'_>) {
        self.slices.retain(|_, slices| {
            slices.retain(|_, slice| is_news(slice, settled));
            !slices.is_empty()
        });
    }

    /// Whether a child of `parent` could take any batch. An acknowledgement can wait.
    pub fn has_batches(&self, parent: Branch<'_>) -> bool {
        self.slices.iter().any(|(&source, slices)| {
            let next = parent.received(source);
            slices
                .values()
                .any(|slice| (slice.delivery.first..slice.delivery.end()).contains(&next))
        })
    }

    /// The best slice of each source for a child of `parent`, ascending, within `room` of weight.
    /// `turn` says which source goes first.
    pub fn select(&self, parent: Branch<'_>, mut room: u32, turn: u64) -> Vec<Slice> {
        let mut best = Vec::from_iter(self.slices.iter().filter_map(|(&source, slices)| {
            let next = parent.received(source);
            let usable = slices.values().filter(|slice| {
                (slice.delivery.first..=slice.delivery.end()).contains(&next)
                    && is_news(slice, parent)
            });
            Some((next, usable.max_by_key(|s| (s.delivery.end(), s.delivery.acknowledged))?))
        }));
        let sources = best.len().max(1);
        best.rotate_left((turn % sources as u64) as usize);

        let share = (room / sources as u32).max(Batch::MAX_WEIGHT);
        let mut chosen = Vec::from_iter(best.into_iter().filter_map(|(next, slice)| {
            let slice = slice.trimmed(next, share.min(room))?;
            room -= slice.delivery.weight();
            is_news(&slice, parent).then_some(slice)
        }));
        chosen.sort_by_key(|slice| slice.delivery.source);
        chosen
    }

    /// Checks every slice by itself, and drops the false ones.
    pub fn purge(
        &mut self,
        network: &Network,
        me: ShardId,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        for slices in self.slices.values_mut() {
            let lies = slices.extract_if(.., |_, slice| !slice.convinces(network, me, None, rng));
            self.suspects.extend(lies.map(|(sender, _)| (sender, now + SUSPICION)));
        }
    }
}

/// Whether a slice goes beyond what `state` has taken, in its batches or its acknowledgement.
pub(crate) fn is_news(Slice { delivery, .. }: &Slice, state: Branch<'_>) -> bool {
    delivery.end() > state.received(delivery.source)
        || delivery.acknowledged > state.acknowledged(delivery.source)
}
