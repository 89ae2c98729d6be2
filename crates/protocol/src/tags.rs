//! Tags: a cheap way to show one particular replica who said something.
//!
//! Any two keys of the manifest share a secret, by X25519, and a tag is a MAC of a digest under
//! it. Checking one costs a few hundredths of what a signature does, but it convinces only the
//! replica that it was made for. So whatever is tagged is also signed. A replica checks its own
//! tag, and the signature only if that fails. A false tag can therefore waste time, and cannot pass
//! for true. Nor can it spoil the block of a leader that has checked the signature.
//!
//! A lying leader can spoil a signature and keep its tags. So a final block shows that its inputs
//! were authorized, but the signatures in it are not evidence: nothing may check them again.

use std::{
    array,
    collections::BTreeMap,
    iter::zip,
    sync::{Arc, Mutex, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use siphasher::sip::SipHasher24;

use crate::{
    Cooperative, CooperativeId, Digest, Directory, Domain, Network, PublicKey, REPLICAS, ReplicaId,
    SecretKey, ShardId,
};

const TAG_KEY: Domain = Domain::new("tallyport tag key");

/// One sender's tags on one digest, for each replica of one shard.
///
/// A tag has 64 bits. It can only be guessed online, by a leader, once for each of its proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Tags(pub [u64; REPLICAS]);

#[derive(Clone, Copy)]
struct TagKey([u8; 16]);

impl TagKey {
    /// The key for one direction, so that a tag cannot be reflected to its maker.
    fn new(network: &Network, secret: [u8; 32], from: &PublicKey, to: &PublicKey) -> Self {
        let Digest(bytes) = TAG_KEY.hash(&(network.id(), secret, from, to));
        Self(*bytes.first_chunk().expect("a digest is longer"))
    }

    fn tag(&self, digest: &Digest) -> u64 {
        SipHasher24::new_with_key(&self.0).hash(&digest.0)
    }
}

/// Makes one party's tags for one shard.
#[derive(Clone)]
pub struct Tagger([Agreement; REPLICAS]);

impl Tagger {
    /// Agrees a key with each replica of `shard`, which takes about as long as ten signatures.
    pub fn new(network: &Network, key: &SecretKey, shard: ShardId) -> Self {
        Self(holders(network, shard).map(|holder| Agreement::new(network, key, holder)))
    }

    /// Agrees anew with each seat that has changed hands.
    pub fn follow(&mut self, network: &Network, key: &SecretKey, shard: ShardId) {
        let seats = zip(&mut self.0, holders(network, shard));
        let changed = seats.filter(|(agreed, holder)| agreed.holder != *holder);
        changed.for_each(|(agreed, holder)| *agreed = Agreement::new(network, key, holder));
    }

    /// Tags a digest.
    pub fn tag(&self, digest: &Digest) -> Tags {
        Tags(self.0.each_ref().map(|agreed| agreed.to.tag(digest)))
    }
}

fn holders(network: &Network, shard: ShardId) -> [PublicKey; REPLICAS] {
    array::from_fn(|index| network.replica(shard.replica(index as u8)).expect("it is a shard").key)
}

/// The keys to and from one replica. Both directions come of one secret.
#[derive(Clone)]
struct Agreement {
    holder: PublicKey,
    to: TagKey,
    from: Option<TagKey>,
}

impl Agreement {
    fn new(network: &Network, key: &SecretKey, holder: PublicKey) -> Self {
        let (own, secret) = (key.public(), key.agree(&holder));
        // With a key that agrees on nothing, the tags are ones that nobody accepts.
        let to = TagKey::new(network, secret.unwrap_or_default(), &own, &holder);
        Self { holder, to, from: secret.map(|it| TagKey::new(network, it, &holder, &own)) }
    }
}

/// One replica's keys for tags, each agreed when it is first needed.
pub struct TagKeys {
    network: Arc<Network>,
    me: ReplicaId,
    key: SecretKey,
    shards: Vec<OnceLock<Tagger>>,
    /// Each with the key of the cooperative that it was agreed with.
    from_cooperatives: Mutex<BTreeMap<CooperativeId, (PublicKey, Option<TagKey>)>>,
}

impl TagKeys {
    /// The keys of the replica `me`, whose secret is `key`.
    pub fn new(network: Arc<Network>, me: ReplicaId, key: SecretKey) -> Self {
        Self {
            shards: vec![OnceLock::new(); network.shards().len()],
            from_cooperatives: Mutex::default(),
            network,
            me,
            key,
        }
    }

    /// The public half of the replica's key.
    pub fn owner(&self) -> PublicKey {
        self.key.public()
    }

    /// Goes by this network's replicas from now on.
    pub fn follow(&mut self, network: &Arc<Network>) {
        for (shard, agreed) in zip(network.shards(), &mut self.shards) {
            if let Some(agreed) = agreed.get_mut() {
                agreed.follow(network, &self.key, shard);
            }
        }
        self.shards.resize_with(network.shards().len(), OnceLock::new);
        self.network = network.clone();
    }

    /// Whether these were agreed with the keys that a shard has in some epoch.
    pub(crate) fn are_of(&self, shard: ShardId, then: &Directory) -> bool {
        let key = |directory: &Directory, id| directory.replica(id).map(|replica| replica.key);
        shard.replicas().all(|id| key(&self.network, id) == key(then, id))
    }

    /// This replica's index in its shard.
    pub(crate) fn index(&self) -> u8 {
        self.me.index
    }

    /// Agrees the keys for a shard ahead of need.
    pub fn prepare(&self, shard: ShardId) {
        self.of(shard);
    }

    /// Tags a digest for the replicas of `shard`.
    pub fn tag(&self, shard: ShardId, digest: &Digest) -> Tags {
        self.of(shard).expect("it is a shard").tag(digest)
    }

    /// Whether this replica's tag shows that `sender` said `digest`.
    pub fn is_by_replica(&self, sender: ReplicaId, digest: &Digest, tags: &Tags) -> bool {
        let key =
            self.of(sender.shard).and_then(|keys| keys.0.get(usize::from(sender.index))?.from);
        self.accepts(key, digest, tags)
    }

    /// Whether this replica's tag shows that `sender`, which is on its shard and now has this `entry`, said `digest`.
    pub fn is_by_cooperative(
        &self,
        sender: CooperativeId,
        entry: &Cooperative,
        digest: &Digest,
        tags: &Tags,
    ) -> bool {
        let Cooperative { shard, key: public } = entry;
        if *shard != self.me.shard {
            return false;
        }
        let agree = || {
            Some(TagKey::new(&self.network, self.key.agree(public)?, public, &self.key.public()))
        };
        let mut agreed = self.from_cooperatives.lock().expect("no holder panics");
        if agreed.get(&sender).is_none_or(|(with, _)| with != public) {
            agreed.insert(sender, (*public, agree()));
        }
        let (_, key) = agreed[&sender];
        self.accepts(key, digest, tags)
    }

    fn of(&self, shard: ShardId) -> Option<&Tagger> {
        let agree = || Tagger::new(&self.network, &self.key, shard);
        Some(self.shards.get(shard.index())?.get_or_init(agree))
    }

    fn accepts(&self, key: Option<TagKey>, digest: &Digest, tags: &Tags) -> bool {
        key.is_some_and(|key| key.tag(digest) == tags.0[usize::from(self.me.index)])
    }
}
