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

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use siphasher::sip::SipHasher24;

use crate::{
    CooperativeId, Digest, Domain, Network, PublicKey, REPLICAS, ReplicaId, SecretKey, ShardId,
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
pub struct Tagger([TagKey; REPLICAS]);

impl Tagger {
    /// Agrees a key with each replica of `shard`, which takes about as long as ten signatures.
    pub fn new(network: &Network, key: &SecretKey, shard: ShardId) -> Self {
        Self(std::array::from_fn(|index| {
            let replica = network.replica(shard.replica(index as u8)).expect("it is a shard");
            // With a key that agrees on nothing, the tags are ones that nobody accepts.
            let secret = key.agree(&replica.key).unwrap_or_default();
            TagKey::new(network, secret, &key.public(), &replica.key)
        }))
    }

    /// Tags a digest.
    pub fn tag(&self, digest: &Digest) -> Tags {
        Tags(self.0.each_ref().map(|key| key.tag(digest)))
    }
}

/// One replica's keys for tags, each agreed when it is first needed.
pub struct TagKeys {
    network: Arc<Network>,
    me: ReplicaId,
    key: SecretKey,
    to_shards: Vec<OnceLock<Tagger>>,
    from_replicas: Vec<OnceLock<Option<TagKey>>>,
    from_cooperatives: Vec<OnceLock<Option<TagKey>>>,
}

impl TagKeys {
    /// The keys of the replica `me`, whose secret is `key`.
    pub fn new(network: Arc<Network>, me: ReplicaId, key: SecretKey) -> Self {
        Self {
            to_shards: vec![OnceLock::new(); network.shards().len()],
            from_replicas: vec![OnceLock::new(); network.manifest().replicas.len()],
            from_cooperatives: vec![OnceLock::new(); network.residents(me.shard).len()],
            network,
            me,
            key,
        }
    }

    /// Agrees the keys for a shard ahead of need.
    pub fn prepare(&self, shard: ShardId) {
        let tags = self.tag(shard, &Digest::ZERO);
        shard.replicas().for_each(|replica| _ = self.is_by_replica(replica, &Digest::ZERO, &tags));
    }

    /// Tags a digest for the replicas of `shard`.
    pub fn tag(&self, shard: ShardId, digest: &Digest) -> Tags {
        let agree = || Tagger::new(&self.network, &self.key, shard);
        self.to_shards[shard.index()].get_or_init(agree).tag(digest)
    }

    /// Whether this replica's tag shows that `sender` said `digest`.
    pub fn is_by_replica(&self, sender: ReplicaId, digest: &Digest, tags: &Tags) -> bool {
        let cached =
            self.from_replicas.get(sender.shard.index() * REPLICAS + usize::from(sender.index));
        let sender_key = || self.network.replica(sender).map(|entry| entry.key);
        usize::from(sender.index) < REPLICAS && self.accepts(cached, sender_key, digest, tags)
    }

    /// Whether this replica's tag shows that `sender`, which is on its shard, said `digest`.
    pub fn is_by_cooperative(&self, sender: CooperativeId, digest: &Digest, tags: &Tags) -> bool {
        let cached =
            self.network.slot(self.me.shard, sender).map(|slot| &self.from_cooperatives[slot]);
        self.accepts(
            cached,
            || self.network.cooperative(sender).map(|entry| entry.key),
            digest,
            tags,
        )
    }

    fn accepts(
        &self,
        cached: Option<&OnceLock<Option<TagKey>>>,
        sender_key: impl FnOnce() -> Option<PublicKey>,
        digest: &Digest,
        tags: &Tags,
    ) -> bool {
        let agree = || {
            let sender = sender_key()?;
            Some(TagKey::new(&self.network, self.key.agree(&sender)?, &sender, &self.key.public()))
        };
        let key = cached.and_then(|cached| cached.get_or_init(agree).as_ref());
        key.is_some_and(|key| key.tag(digest) == tags.0[usize::from(self.me.index)])
    }
}
