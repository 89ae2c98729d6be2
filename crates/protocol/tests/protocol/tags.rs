//! Whom a tag convinces, and of what.

use std::{str::FromStr, sync::Arc};

use tallyport_protocol::{
    Amount, CooperativeId, Digest, Domain, Keyring, Manifest, Network, Opening, PublicKey,
    REPLICAS, ReplicaId, Rules, SecretKey, ShardId, TagKeys, Tagger, Tags,
};

use crate::rng;

const A: ReplicaId = ReplicaId { shard: ShardId(0), index: 2 };
const B: ReplicaId = ReplicaId { shard: ShardId(1), index: 5 };
const SAID: Digest = Digest([7; 32]);

struct Parties(Arc<Network>, Keyring);

impl Parties {
    /// Two shards and four cooperatives, which always have the same secrets.
    fn new(edit: impl FnOnce(&mut Manifest)) -> Self {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let (mut manifest, keys) =
            Manifest::generate(2, 4, opening, Rules::new(2, 1), 20_000, &mut rng());
        edit(&mut manifest);
        Self(Arc::new(Network::new(manifest).unwrap()), keys)
    }

    fn keys(&self, id: ReplicaId) -> TagKeys {
        let key = &self.1.replicas[id.shard.index() * REPLICAS + usize::from(id.index)];
        TagKeys::new(self.0.clone(), id, key.clone())
    }

    fn is_by(&self, keys: &TagKeys, sender: u32, tags: &Tags) -> bool {
        let id = CooperativeId(sender);
        self.0.cooperative(id).is_some_and(|entry| keys.is_by_cooperative(id, entry, &SAID, tags))
    }

    fn replicas(&self) -> impl Iterator<Item = ReplicaId> {
        self.0.shards().flat_map(|shard| shard.replicas())
    }
}

#[test]
fn a_replicas_tags_name_one_sender_one_shard_and_one_digest() {
    let parties = Parties::new(|_| ());
    let tags = parties.keys(A).tag(B.shard, &SAID);
    for receiver in parties.replicas() {
        let keys = parties.keys(receiver);
        for sender in parties.replicas() {
            let is_true = sender == A && receiver.shard == B.shard;
            assert_eq!(keys.is_by_replica(sender, &SAID, &tags), is_true);
            assert!(!keys.is_by_replica(sender, &Digest::ZERO, &tags));
        }
    }
}

#[test]
fn a_cooperatives_tags_count_only_as_its_own_and_only_at_its_home() {
    let parties = Parties::new(|_| ());
    for receiver in parties.replicas() {
        let tags = Tagger::new(&parties.0, &parties.1.cooperatives[0], receiver.shard).tag(&SAID);
        let keys = parties.keys(receiver);
        for sender in [0, 1, 2, 3, 4, u32::MAX] {
            let is_true = sender == 0 && receiver.shard == A.shard;
            assert_eq!(parties.is_by(&keys, sender, &tags), is_true);
        }
    }
}

#[test]
fn a_replaced_keys_tags_stop_counting_and_the_new_ones_begin() {
    let before = Parties::new(|_| ());
    let after = Parties::new(|manifest| manifest.cooperatives.swap(0, 2));
    let [old, new] =
        [0, 2].map(|it| Tagger::new(&before.0, &before.1.cooperatives[it], A.shard).tag(&SAID));
    let keys = before.keys(A);
    assert!(before.is_by(&keys, 0, &old) && !before.is_by(&keys, 0, &new));
    assert!(after.is_by(&keys, 0, &new) && !after.is_by(&keys, 0, &old));
}

#[test]
fn every_bit_of_a_replicas_own_tag_counts_and_no_other_tag_does() {
    let parties = Parties::new(|_| ());
    let (tags, keys) = (parties.keys(A).tag(B.shard, &SAID), parties.keys(B));
    for index in 0..REPLICAS {
        let is_own = index == usize::from(B.index);
        assert_eq!(keys.is_by_replica(A, &SAID, &Tags([tags.0[index]; REPLICAS])), is_own);
        for bit in 0..64 {
            let mut changed = tags;
            changed.0[index] ^= 1 << bit;
            assert_eq!(keys.is_by_replica(A, &SAID, &changed), !is_own);
        }
    }
}

#[test]
fn a_tag_cannot_be_reflected_to_its_maker() {
    let maker = Parties::new(|_| ()).keys(A);
    let reflected = Tags([maker.tag(B.shard, &SAID).0[usize::from(B.index)]; REPLICAS]);
    assert!(!maker.is_by_replica(B, &SAID, &reflected));
}

#[test]
fn a_tag_says_nothing_in_another_network_with_the_same_keys() {
    let tags = Parties::new(|_| ()).keys(A).tag(B.shard, &SAID);
    assert!(!Parties::new(|m| m.rules.id_lead_ms += 1).keys(B).is_by_replica(A, &SAID, &tags));
}

#[test]
fn a_sender_that_does_not_exist_neither_passes_for_one_that_does_nor_shuts_it_out() {
    let parties = Parties::new(|_| ());
    let (tags, keys) = (parties.keys(B).tag(A.shard, &SAID), parties.keys(A));
    for (shard, index) in [(0, B.index + 7), (1, u8::MAX), (2, 0), (u16::MAX, u8::MAX)] {
        assert!(!keys.is_by_replica(ReplicaId { shard: ShardId(shard), index }, &SAID, &tags));
    }
    assert!(keys.is_by_replica(B, &SAID, &tags));
}

/// Everybody knows the secret that a point of small order agrees on: it is zero.
#[test]
fn nothing_is_believed_of_a_weak_key_and_it_spoils_no_tag_for_others() {
    let point = |y| PublicKey(std::array::from_fn(|at| if at == 0 { y } else { 0 }));
    // A manifest cannot list a key of order 4 or 1.
    for small in [0, 1].map(point) {
        let mut manifest = Parties::new(|_| ()).0.manifest().clone();
        manifest.replicas[0].key = small;
        assert!(Network::new(manifest).is_err());
    }
    let off_curve = point(2);
    let parties = Parties::new(|manifest| manifest.replicas[0].key = off_curve);
    let receiver = parties.0.replica(B).unwrap().key;
    let guess = (parties.0.id(), [0u8; 32], off_curve, receiver);
    let Digest(key) = Domain::new("tallyport tag key").hash(&guess);
    let hasher = siphasher::sip::SipHasher24::new_with_key(key.first_chunk().unwrap());
    let forged = Tags([hasher.hash(&SAID.0); REPLICAS]);
    assert!(!parties.keys(B).is_by_replica(A.shard.replica(0), &SAID, &forged));
    assert!(parties.keys(A).is_by_replica(B, &SAID, &parties.keys(B).tag(A.shard, &SAID)));
}

/// A key and its negative are one X25519 key.
#[test]
fn listing_the_negative_of_a_key_does_not_make_its_tags_ones_own() {
    let parties = Parties::new(|manifest| {
        manifest.cooperatives[2].key = manifest.cooperatives[0].key;
        manifest.cooperatives[2].key.0[31] ^= 0x80;
    });
    let tags = Tagger::new(&parties.0, &parties.1.cooperatives[0], A.shard).tag(&SAID);
    assert!(parties.is_by(&parties.keys(A), 0, &tags));
    assert!(!parties.is_by(&parties.keys(A), 2, &tags));
}

#[test]
fn tags_that_follow_a_change_of_seat_convince_its_new_holder_and_those_who_stay() {
    let before = Parties::new(|_| ());
    let mut after = Parties::new(|_| ());
    let key = SecretKey::from_str(&"07".repeat(32)).unwrap();
    let seat = |manifest: &mut Manifest, _: &mut _| {
        manifest.replicas[2].key = key.public();
        Ok(())
    };
    (after.0, after.1.replicas[2]) = (before.0.followed_by(seat).unwrap().into(), key.clone());
    let mut sender = before.keys(B);
    let convinced = |sender: &TagKeys| {
        let tags = sender.tag(A.shard, &SAID);
        A.shard.replicas().filter(|&it| after.keys(it).is_by_replica(B, &SAID, &tags)).count()
    };
    assert_eq!(convinced(&sender), REPLICAS - 1);
    sender.follow(&after.0);
    assert_eq!(convinced(&sender), REPLICAS);
    let [old, new] = [before, after].map(|it| it.keys(A).tag(B.shard, &SAID));
    assert!(sender.is_by_replica(A, &SAID, &new) && !sender.is_by_replica(A, &SAID, &old));
}
