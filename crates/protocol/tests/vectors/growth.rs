//! Manifests in which the council has added shard 3, and receipts of that shard.

use std::array;

use serde_json::{Value, json};
use tallyport_protocol::{
    Change, CooperativeId, Network, NewReplica, NewShard, REPLICAS, Receipt, ShardId, Stamp,
};

use crate::{
    Cases,
    amendments::{admit, chartered, key, passed},
    mint::{Mint, transfer},
};

const ADDED: &str = "an added shard, with a cooperative";

fn new_shard() -> NewShard {
    let replica = |index: usize| NewReplica {
        key: key(300 + index as u64).public(),
        address: format!("new-{index}.example:7400"),
        site: format!("site {}", index / 2),
    };
    NewShard { planned_ms: 1_800_000_000_123, replicas: array::from_fn(replica) }
}

fn add(edit: impl FnOnce(&mut NewShard)) -> Change {
    let mut shard = new_shard();
    edit(&mut shard);
    Change::AddShard(shard.into())
}

fn amended(Mint { network, keyring }: &Mint, changes: Vec<Change>) -> Mint {
    let mut keyring = keyring.clone();
    keyring.replicas.truncate(3 * REPLICAS);
    keyring.replicas.extend((300..).map(key).take(REPLICAS));
    Mint { network: network.amended(passed(network, changes).into()).unwrap(), keyring }
}

fn in_format_3(plain: &Mint) -> Mint {
    amended(&chartered(plain), vec![Change::Format { format: 3 }])
}

/// Epoch 2, in which cooperative 4 has joined the new shard.
fn added(plain: &Mint) -> Mint {
    amended(&in_format_3(plain), vec![add(|_| {}), admit(3)])
}

/// Amendments that would admit cooperative 4, but for this flaw.
fn flawed(plain: &Mint) -> [(&'static str, Mint); 5] {
    let (ready, seated) = (in_format_3(plain), plain.network.manifest().replicas[9].key);
    let switch = Change::Format { format: 3 };
    [
        ("only once format 3 is in force", &chartered(plain), vec![switch, add(|_| {})]),
        ("neither halt nor resume", &ready, vec![add(|_| {}), Change::Halt { shard: ShardId(0) }]),
        ("has had a seat", &ready, vec![add(|it| it.replicas[6].key = seated)]),
        ("listed twice", &ready, vec![add(|_| {}), add(|_| {})]),
        ("is not HOST:PORT", &ready, vec![add(|it| it.replicas[2].address = "new".into())]),
    ]
    .map(|(flaw, mint, changes)| (flaw, amended(mint, [vec![admit(0)], changes].concat())))
}

pub fn manifests(plain: &Mint) -> Vec<Value> {
    let holds = |name: &str, Mint { network, .. }: Mint| {
        let shards = Vec::from_iter(network.manifest().cooperatives.iter().map(|it| it.shard));
        json!({
            "name": name, "toml": network.to_toml(), "network_id": network.id(),
            "epoch": network.epoch(), "shards": shards,
        })
    };
    let own_word = added(plain).executed_by(ShardId(3)).network.to_toml();
    let later = amended(&added(plain), Vec::new()).executed_by(ShardId(3));
    let mut cases = vec![
        holds(ADDED, added(plain).executed()),
        json!({ "name": "a shard that is added on its own word", "toml": own_word, "network_id": null }),
        holds("a later amendment on the added shard's word", later),
    ];
    let void =
        |(flaw, mint): (&str, Mint)| holds(&format!("no shard is added: {flaw}"), mint.executed());
    cases.extend(flawed(plain).map(void));
    cases
}

fn paid_by_newcomer(mint: &Mint) -> Receipt {
    let mut request = transfer("4:0=5", "1:1=5", "");
    request.key.submitter = CooperativeId(4);
    mint.commit(request)
}

pub fn add_receipts(cases: &mut Cases, plain: &Mint) {
    let mint = added(plain);
    let mut receipt = paid_by_newcomer(&mint);
    cases.manifest = ADDED;
    cases.valid("a payment from an added shard", &receipt);
    let before = Stamp::under(&in_format_3(plain).network);
    mint.recertify(&mut receipt.proofs[1], |header| header.stamp = before);
    cases.forged("an added shard's block of an earlier epoch", "request", &receipt);
}

#[test]
fn each_flawed_addition_is_void_for_its_own_reason() {
    for (flaw, mint) in flawed(&Mint::new(1)) {
        let network = Network::from_toml(&mint.executed().network.to_toml()).unwrap();
        assert!(network.amendment_flaw().unwrap().contains(flaw), "{flaw}");
        assert_eq!(network.shards().len(), 3);
    }
}
