//! An epoch costs by what its amendment changes, and is checked as a whole all the same.
//!
//! This is a program of its own because it replaces the allocator.

use rand::{SeedableRng, rngs::StdRng};
use tallyport_protocol::{
    Amount, Change, CooperativeId, Council, Limits, Manifest, Network, Opening, PublicKey, Rules,
    SecretKey, ShardId,
};

fn key(seed: u64) -> PublicKey {
    SecretKey::generate(&mut StdRng::seed_from_u64(seed)).public()
}

/// One of 40 shards, whose council has key 1.
fn network(cooperatives: u32) -> Network {
    let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
    let rng = &mut StdRng::seed_from_u64(0);
    let (manifest, _) = Manifest::generate(40, cooperatives, opening, Rules::new(40, 1), 1, rng);
    let stated = (0..cooperatives)
        .map(|it| Change::Limits { cooperative: CooperativeId(it), limits: Limits::default() });
    let first = Vec::from_iter(stated.chain([Change::Council(Council::new(vec![key(1)]))]));
    Network::new(manifest).unwrap().changed(&first).unwrap()
}

fn admit(key: PublicKey, recovery: PublicKey) -> Change {
    Change::Admit { shard: ShardId(3), key, recovery, limits: Limits::default() }
}

#[test]
fn an_epoch_of_a_large_network_takes_little_memory() {
    let mut network = network(5_000);
    let counted = allocation_counter::measure(|| {
        for number in 1..=100 {
            network = network.changed(&[admit(key(2 * number), key(2 * number + 1))]).unwrap();
        }
    });
    let bytes = counted.bytes_current / 100;
    println!("{bytes} bytes for an epoch");
    assert!(bytes < 16_000);
}

#[test]
fn a_new_key_is_held_against_all_that_stay() {
    let network = network(200).changed(&[admit(key(2), key(3))]).unwrap();
    let Manifest { auditor, cooperatives, replicas, .. } = network.manifest();
    let replace = |key, recovery| Change::Keys { cooperative: CooperativeId(7), key, recovery };
    let flaw = |change| network.changed(&[change]).unwrap_err();
    for used in [key(1), key(2), key(3), *auditor, cooperatives[130].key, replicas[279].key] {
        for change in [admit(used, key(9)), replace(key(9), used), Change::Agent { key: used }] {
            assert_eq!(flaw(change), "a key is listed twice");
        }
    }
    assert_eq!(flaw(admit(key(9), key(9))), "a key is listed twice");
    assert_eq!(flaw(replace(key(9), PublicKey([0; 32]))), "a key is one that anyone can sign with");
    assert!(network.changed(&[replace(key(9), cooperatives[7].key)]).is_ok());
}
