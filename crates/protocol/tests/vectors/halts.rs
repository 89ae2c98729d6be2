//! Manifests in which the council has halted shard 2 and resumed it, and receipts from before and after.

use std::array;

use serde_json::{Value, json};
use tallyport_protocol::{
    Change, CooperativeId, Network, REPLICAS, Receipt, Resume, ShardId, term,
};

use crate::{
    Cases,
    amendments::{chartered, key, passed},
    mint::{Mint, filler, transfer},
};

pub const RESUMED: &str = "a halt, and a resume by amendment";
const ALL_RESUMED: &str = "a resume of every shard, which needs no proof";

const LOST: ShardId = ShardId(2);
const VIEW: u64 = 600;

fn resume(shard: u16) -> Resume {
    let keys = array::from_fn(|index| fresh_key(shard, index).public());
    Resume { shard: ShardId(shard), height: 510, view: VIEW, block: filler(9), keys }
}

fn fresh_key(shard: u16, index: usize) -> tallyport_protocol::SecretKey {
    key(200 + 10 * u64::from(shard) + index as u64)
}

fn change(resume: Resume) -> Change {
    Change::Resume(resume.into())
}

/// Nothing shows yet that the amendment has been executed.
fn amended(Mint { network, keyring }: &Mint, changes: Vec<Change>) -> Mint {
    let (network, mut keyring) =
        (network.amended(passed(network, changes).into()).unwrap(), keyring.clone());
    for (_, Resume { shard, .. }) in &network.bylaws().resumes {
        (0..REPLICAS).for_each(|it| {
            keyring.replicas[shard.index() * REPLICAS + it] = fresh_key(shard.0, it)
        });
    }
    Mint { network, keyring }
}

/// Epochs 0 to 2.
pub fn epochs(plain: &Mint) -> [Mint; 3] {
    let zeroth = chartered(plain);
    let halted = amended(&zeroth, vec![Change::Halt { shard: LOST }]);
    let resumed = amended(&halted, vec![change(resume(2))]);
    [zeroth, halted, resumed]
}

fn all_resumed(plain: &Mint) -> Mint {
    amended(&chartered(plain), [0, 1, 2].map(resume).map(change).into())
}

/// Second amendments that would resume shard 2, but for this flaw.
fn flawed(plain: &Mint) -> [(&'static str, Mint); 5] {
    let [_, halted, _] = epochs(plain);
    let mut stale = resume(2);
    stale.keys[3] = halted.network.replica(LOST.replica(3)).unwrap().key;
    let halt = |shard| Change::Halt { shard: ShardId(shard) };
    [
        ("must halt shard 1", vec![change(resume(2)), change(resume(1))]),
        ("resumes shard 2 twice", vec![change(resume(2)); 3]),
        ("has had a seat", vec![change(stale)]),
        ("a shard must be left", vec![halt(0), halt(1), change(resume(2))]),
        ("there is no replica 3-0", vec![change(resume(2)), halt(3)]),
    ]
    .map(|(flaw, changes)| (flaw, amended(&halted, changes).executed_by(ShardId(0))))
}

pub fn manifests(plain: &Mint) -> Vec<Value> {
    let case = |name: &str, Mint { network, .. }: Mint, holds: bool| json!({ "name": name, "toml": network.to_toml(), "network_id": holds.then(|| network.id()) });
    let proved = |shard| epochs(plain).into_iter().next_back().unwrap().executed_by(shard);
    let mut cases = vec![
        case(RESUMED, proved(ShardId(0)), true),
        case("a resume on the resumed shard's own word", proved(LOST), false),
        case(ALL_RESUMED, all_resumed(plain), true),
    ];
    cases.extend(flawed(plain).map(|(flaw, mint)| case(flaw, mint, true)));
    cases
}

fn in_view(mint: &Mint, view: u64) -> Receipt {
    let mut request = transfer("2:0=5", "2:1=5", "");
    request.key.submitter = CooperativeId(2);
    let mut receipt = mint.commit(request);
    mint.recertify(&mut receipt.proofs[0], |header| header.view = view);
    receipt
}

pub fn add_receipts(cases: &mut Cases, plain: &Mint) {
    let [zeroth, halted, resumed] = epochs(plain);
    let (lost, later) = (in_view(&zeroth, VIEW + 1), term::first_view(2) + 1);
    cases.manifest = RESUMED;
    cases.valid("the block that an amendment resumed from", &in_view(&zeroth, VIEW));
    cases.forged("a block that an amendment has undone", "undone", &lost);
    cases.forged("a block that old disks made after the halt", "undone", &in_view(&halted, later));
    cases.valid("a block under the fresh keys", &in_view(&resumed, later));
    let stale = Mint { network: resumed.network, keyring: zeroth.keyring };
    cases.forged("the lost keys in the resume's epoch", "signature", &in_view(&stale, later));
    cases.manifest = ALL_RESUMED;
    cases.forged("a block that a resume of every shard has undone", "undone", &lost);
    cases.valid("a block after a resume of every shard", &in_view(&all_resumed(plain), later));
    for (flaw, _) in flawed(plain) {
        cases.manifest = flaw;
        cases.valid(&format!("a block after a resume that changed nothing: {flaw}"), &lost);
    }
}

#[test]
fn each_flawed_halt_or_resume_is_void_for_its_own_reason() {
    for (flaw, mint) in flawed(&Mint::new(1)) {
        let network = Network::from_toml(&mint.network.to_toml()).unwrap();
        assert!(network.amendment_flaw().unwrap().contains(flaw), "{flaw}");
    }
}
