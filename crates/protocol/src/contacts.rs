//! Whom a program has links with, and under which names.
//!
//! Other shards go by the latest directory. A replica's own shard goes by its [term], since
//! it needs a seat's old holder until the term's last block, however far the other shards have got.
//!
//! Each seat of its own shard may also have a *guest*, whose index is the seat's plus [`REPLICAS`]. That is the
//! seat's holder in the latest directory if that is another, or else its learner, or else the replica that
//! last left the seat, which must be able to find that out. A guest has no vote.

use std::sync::Arc;

use crate::{Network, PublicKey, REPLICAS, Replica, ReplicaId, ShardId, term};

/// The indices in a replica's own shard: the holders', and then the guests'.
pub const CONTACTS: usize = 2 * REPLICAS;

impl ReplicaId {
    /// The name of this seat's [guest](Contacts).
    pub fn guest(self) -> Self {
        Self { index: self.index + REPLICAS as u8, ..self }
    }

    /// Whether this is such a name.
    pub fn is_guest(self) -> bool {
        usize::from(self.index) >= REPLICAS
    }

    /// The seat of a holder or a guest.
    pub fn seat(self) -> Self {
        Self { index: self.index % REPLICAS as u8, ..self }
    }
}

/// The key and the address behind each name that a program may send to.
#[derive(Clone, Debug)]
pub struct Contacts {
    network: Arc<Network>,
    /// A replica's seat, and its shard by index.
    own: Option<(ReplicaId, Vec<Option<Replica>>)>,
    /// Whether other shards take its links. They know only the latest holders.
    reaches_others: bool,
}

impl Contacts {
    /// A client's.
    pub fn of_client(network: Arc<Network>) -> Self {
        Self { network, own: None, reaches_others: true }
    }

    /// A client's, to whom each seat of this shard means its learner.
    pub fn of_learners(network: Arc<Network>, shard: ShardId) -> Self {
        let learners = shard.replicas().map(|seat| network.learner(seat).cloned()).collect();
        Self { network, own: Some((shard.replica(0), learners)), reaches_others: false }
    }

    /// Those of the replica with this seat and key, which knows that its shard has reached `view`.
    pub fn of_replica(network: Arc<Network>, me: ReplicaId, key: &PublicKey, view: u64) -> Self {
        let term = network.at(term::epoch_of_view(view)).unwrap_or(&network);
        let guest = |seat| {
            let earlier = term.epochs().map(|before| before.replica(seat));
            let mut others =
                [network.replica(seat), network.learner(seat)].into_iter().chain(earlier).flatten();
            others.find(|other| term.replica_with_key(&other.key).is_none())
        };
        let seats = || me.shard.replicas();
        let entries = seats().map(|seat| term.replica(seat)).chain(seats().map(guest));
        let entries =
            entries.map(|it| network.last_entry_of(&it.filter(|it| it.id != me)?.key).cloned());
        let (own, reaches_others) =
            (Some((me, entries.collect())), network.replica_with_key(key).is_some());
        Self { network, own, reaches_others }
    }

    /// The network, as far as the program knows it.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Who has this name, if anyone.
    pub fn get(&self, name: ReplicaId) -> Option<&Replica> {
        match &self.own {
            Some((me, shard)) if me.shard == name.shard => {
                shard.get(usize::from(name.index))?.as_ref()
            }
            _ => self.network.replica(name).filter(|_| self.reaches_others),
        }
    }

    /// The name of whoever has this key, if that is a contact.
    pub fn name_of(&self, key: &PublicKey) -> Option<ReplicaId> {
        let own =
            self.own.iter().flat_map(|(me, _)| me.shard.replicas()).flat_map(|it| [it, it.guest()]);
        let mut names = self.network.replica_with_key(key).into_iter().chain(own);
        names.find(|&name| self.get(name).is_some_and(|entry| entry.key == *key))
    }
}
