//! Manifests in which a cooperative moves, its receipts from before and after, and its certificates of absence.

use serde_json::{Value, json};
use tallyport_protocol::{
    Absence, Amount, Change, CooperativeId, Limits, Network, RequestKey, ShardId,
};

use crate::{
    Cases,
    amendments::{admit, chartered, passed},
    assert_is_current,
    mint::{Mint, transfer},
    receipts, step, verify,
};

const MOVED: &str = "cooperative 1 moves from shard 1 to shard 2, and then to shard 0";
const ONE: CooperativeId = CooperativeId(1);
const SWITCH: Change = Change::Format { format: 3 };

fn copy(cooperative: u32, to: u16) -> Change {
    Change::Copy { cooperative: CooperativeId(cooperative), to: ShardId(to) }
}

fn shift(cooperative: u32) -> Change {
    Change::Move { cooperative: CooperativeId(cooperative) }
}

fn amended(mint: &Mint, changes: &[Change]) -> Mint {
    let network = mint.network.amended(passed(&mint.network, changes.to_vec()).into()).unwrap();
    Mint { network, keyring: mint.keyring.clone() }.executed()
}

/// Epochs 0 to 5. The moves begin epochs 3 and 5, and cooperatives 0 and 3 are being copied from epoch 2.
fn epochs() -> Vec<Mint> {
    let mut epochs = vec![chartered(&Mint::new(1))];
    let copies = [copy(1, 2), copy(0, 1), copy(3, 1)];
    for changes in [&[SWITCH][..], &copies, &[shift(1)], &[copy(1, 0)], &[shift(1)]] {
        epochs.push(amended(&epochs[epochs.len() - 1], changes));
    }
    epochs
}

/// Each would admit or move a cooperative, but for this flaw.
fn void_amendments(epochs: &[Mint]) -> [(&'static str, Mint); 7] {
    let limits = Limits { accounts: Limits::SHARD_ROOM - 6_000, records: 0, issued: Amount(0) };
    let called_off = amended(&epochs[2], &[copy(1, 1)]);
    [
        ("needs format 3", amended(&epochs[0], &[admit(2), SWITCH, copy(1, 2)])),
        ("there is no replica", amended(&epochs[1], &[admit(2), copy(1, 3)])),
        (
            "shard 1's limits",
            amended(
                &epochs[1],
                &[admit(0), Change::Limits { cooperative: ONE, limits }, copy(2, 1)],
            ),
        ),
        ("must copy cooperative 1", amended(&called_off, &[shift(1)])),
        ("must copy cooperative 0", amended(&epochs[2], &[shift(0), shift(0)])),
        ("can do nothing else", amended(&epochs[2], &[shift(1), admit(2)])),
        ("all from one shard", amended(&epochs[2], &[shift(1), shift(0)])),
    ]
}

/// What these shards sign in one epoch, filed under another.
fn absence(signed_in: &Mint, shards: &[u16], epoch: u32) -> Absence {
    let key = RequestKey { submitter: ONE, ..transfer("1:7=5", "1:8=5", "").key };
    let digest = Absence::digest(&signed_in.network, key);
    let mut former =
        Vec::from_iter(shards.iter().map(|&it| signed_in.sign(ShardId(it), 0b1_1111, &digest)));
    Absence { key, certificate: former.remove(0), epoch, former }
}

fn absences(epochs: &[Mint]) -> Vec<Value> {
    let cases = [
        ("from before the moves", absence(&epochs[2], &[1], 1), None),
        ("after one move", absence(&epochs[3], &[2, 1], 3), None),
        ("after two moves", absence(&epochs[5], &[0, 1, 2], 5), None),
        ("by the new home alone", absence(&epochs[3], &[2], 3), Some("signature")),
        (
            "by the first home alone, after it was left",
            absence(&epochs[3], &[1], 3),
            Some("signature"),
        ),
        ("without the second home", absence(&epochs[5], &[0, 1], 5), Some("signers")),
        ("with its homes out of order", absence(&epochs[5], &[0, 2, 1], 5), Some("signature")),
        ("signed before the last move", absence(&epochs[4], &[0, 1, 2], 5), Some("signature")),
        ("of an epoch before any move", absence(&epochs[2], &[1, 2], 2), Some("signers")),
        ("of a later epoch", absence(&epochs[5], &[0, 1, 2], 6), Some("epoch")),
    ];
    let case = |(name, absence, fails): (&str, Absence, Option<&str>)| {
        let mut case =
            json!({ "name": name, "manifest": MOVED, "hex": hex::encode(absence.to_file()) });
        match fails {
            Some(step) => case["fails"] = step.into(),
            None => case["proves"] = json!({ "submitter": ONE, "id": absence.key.id }),
        }
        case
    };
    cases.map(case).into()
}

fn generate() -> Value {
    let epochs = epochs();
    let manifest = |name: &str, network: &Network, shards: &[u16]| json!({ "name": name, "toml": network.to_toml(), "network_id": network.id(), "epoch": network.epoch(), "shards": shards });
    let mut manifests = vec![
        manifest(MOVED, &epochs[5].network, &[0, 0, 2, 0]),
        manifest(
            "two cooperatives move at once",
            &amended(&epochs[2], &[shift(3), shift(0)]).network,
            &[1, 1, 2, 1],
        ),
    ];
    manifests.extend(void_amendments(&epochs).map(|(flaw, mint)| {
        manifest(
            &format!("a copy or a move that changes nothing: {flaw}"),
            &mint.network,
            &[0, 1, 2, 0],
        )
    }));

    let mut cases = Cases { manifest: MOVED, list: Vec::new() };
    let request = || transfer("1:7=5", "2:0=5", "");
    let committed = tallyport_protocol::Outcome::Committed;
    cases.valid("before the move, on two shards", &epochs[2].commit(request()));
    cases.valid("after it, on one", &epochs[3].commit(request()));
    cases.valid("after the next, on two others", &epochs[5].commit(request()));
    cases.forged(
        "by the copy's shard alone",
        "shards",
        &epochs[2].decide(request(), committed, &[ShardId(2)]),
    );
    let former = epochs[5].decide(request(), committed, &[ShardId(1), ShardId(2)]);
    cases.forged("by a home that it has left", "shard", &former);
    json!({ "manifests": manifests, "receipts": cases.list, "absences": absences(&epochs) })
}

#[test]
fn the_file_of_moves_is_current() {
    assert_is_current("moves", &generate());
}

#[test]
fn each_receipt_and_absence_around_a_move_gets_its_stated_verdict() {
    let vectors = generate();
    let stated = |case: &'_ Value| {
        case["fails"].as_str().map_or_else(|| Ok(case["proves"].clone()), |it| Err(it.to_owned()))
    };
    for (case, network, file) in receipts(&vectors) {
        assert_eq!(
            verify(&network, &file).map_err(str::to_owned),
            stated(case),
            "{}",
            case["name"]
        );
    }
    let network = epochs().remove(5).network;
    for case in vectors["absences"].as_array().unwrap() {
        let absence =
            Absence::from_file(&hex::decode(case["hex"].as_str().unwrap()).unwrap()).unwrap();
        let proved = json!({ "submitter": absence.key.submitter, "id": absence.key.id });
        let verdict = absence.verify(&network, &mut rand::rng()).map(|()| proved);
        assert_eq!(verdict.map_err(|it| step(it).to_owned()), stated(case), "{}", case["name"]);
    }
}

#[test]
fn each_unsound_copy_or_move_is_void_for_its_own_reason() {
    for (flaw, mint) in void_amendments(&epochs()) {
        assert!(mint.network.amendment_flaw().unwrap().contains(flaw), "{flaw}");
    }
}
