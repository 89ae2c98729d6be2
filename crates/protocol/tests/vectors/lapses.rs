//! The vectors of `vectors/lapses.json`, whose manifests are those of the receipts.

use serde_json::{Value, json};
use tallyport_protocol::{
    CooperativeId, Lapse, LapseAnswer, LapseQuestion, Network, Places, REPLICAS, RequestId, ShardId,
};

use crate::{Cases, amendments, assert_is_current, manifests, mint::Mint, resumes, step};

/// Replicas 0, 1, 3, 4 and 6 answer. The `n`th of them calls used the ids at the places `used(n)`.
fn signed(mint: &Mint, question: LapseQuestion, used: fn(usize) -> Vec<usize>) -> Lapse {
    let keys = &mint.keyring.replicas[question.home.index() * REPLICAS..];
    let answers = std::array::from_fn(|n| {
        let unused =
            Places::from_iter((0..question.ids.len().min(256)).filter(|it| !used(n).contains(it)));
        let signature = keys[[0, 1, 3, 4, 6][n]].sign(&question.digest(&mint.network, &unused));
        LapseAnswer { unused, signature }
    });
    Lapse { question, epoch: 0, signers: 0b101_1011, answers }
}

fn id(place: usize) -> RequestId {
    RequestId((0x01a3_185c_5000_7000_8000_u128 << 48 | place as u128).to_be_bytes())
}

fn question(submitter: u32, ids: usize) -> LapseQuestion {
    let (home, ids) = (ShardId(submitter as u16 % 3), (0..ids).map(id).collect());
    LapseQuestion { submitter: CooperativeId(submitter), home, until_ms: 4_295_027_295, ids }
}

fn proved(question: &LapseQuestion, ids: Vec<RequestId>) -> Value {
    json!({ "submitter": question.submitter, "until_ms": question.until_ms, "ids": ids })
}

fn generate() -> Vec<Value> {
    let (mint, mut cases) = (Mint::new(1), Cases { manifest: manifests::PLAIN, list: Vec::new() });
    let unanimous = |question| signed(&mint, question, |_| vec![]);
    let plain = unanimous(question(1, 2));
    let valid = [
        ("two ids", plain.clone(), vec![0, 1]),
        ("the most ids", unanimous(question(3, 256)), Vec::from_iter(0..256)),
        (
            "each signer calls another id used",
            signed(&mint, question(1, 10), |n| vec![2 * n]),
            vec![1, 3, 5, 7, 9],
        ),
        ("its only id is used", signed(&mint, question(2, 1), |_| vec![0]), vec![]),
    ];
    for (name, lapse, places) in valid {
        let ids = places.into_iter().map(id).collect();
        cases.add(name, &lapse.to_file(), "proves", proved(&lapse.question, ids));
    }

    type Edit = fn(&mut Lapse);
    let edits: [(&str, &str, Edit); 9] = [
        ("an epoch that is not known", "epoch", |it| it.epoch = 1),
        ("four signers", "signers", |it| it.signers &= !1),
        ("an eighth replica", "signers", |it| it.signers ^= 0b1100_0000),
        ("another replica's place", "signature", |it| it.signers ^= 0b110),
        ("one answer twice", "signature", |it| it.answers[4] = it.answers[3]),
        ("a later time", "signature", |it| it.question.until_ms += 1),
        ("another id", "signature", |it| it.question.ids[1] = id(7)),
        ("an id more called unused", "signature", |it| it.answers[2].unused.insert(2)),
        ("a submitter that does not exist", "shard", |it| it.question.submitter = CooperativeId(4)),
    ];
    for (name, step, edit) in edits {
        let mut lapse = plain.clone();
        edit(&mut lapse);
        cases.garbled(name, step, &lapse.to_file());
    }
    let abroad = unanimous(LapseQuestion { home: ShardId(2), ..question(1, 2) });
    cases.garbled("another shard's word", "shard", &abroad.to_file());
    cases.garbled("too many ids", "not_a_receipt", &unanimous(question(1, 257)).to_file());
    let file = plain.to_file();
    cases.garbled("another first line", "not_a_receipt", &file[1..]);
    cases.garbled("a byte short", "encoding", &file[..file.len() - 1]);
    cases.garbled("a byte more", "encoding", &[&file[..], &[0]].concat());
    cases.manifest = manifests::RESUMED;
    let resumed = resumes::resumed(&mint).network.manifest().resumes[0].shard;
    cases.garbled(
        "from before a resume",
        "signature",
        &unanimous(question(resumed.0.into(), 2)).to_file(),
    );
    cases.manifest = crate::halts::RESUMED;
    let [before, _, after] = crate::halts::epochs(&mint);
    let [before, after] = [before, after].map(|mint| Lapse {
        epoch: mint.network.epoch(),
        ..signed(&mint, question(2, 1), |_| vec![])
    });
    cases.garbled("from before a resume by amendment", "undone", &before.to_file());
    cases.add("from after it", &after.to_file(), "proves", proved(&after.question, vec![id(0)]));
    cases.manifest = amendments::AMENDED;
    let [.., amended] = amendments::epochs(&mint);
    let admitted =
        signed(&amended, LapseQuestion { home: ShardId(2), ..question(4, 1) }, |_| vec![]);
    let file = |epoch| Lapse { epoch, ..admitted.clone() }.to_file();
    cases.add(
        "an admitted cooperative's",
        &file(1),
        "proves",
        proved(&admitted.question, vec![id(0)]),
    );
    cases.garbled("an epoch before its submitter was admitted", "shard", &file(0));
    cases.list
}

#[test]
fn the_file_of_lapses_is_current() {
    assert_is_current("lapses", &generate().into());
}

#[test]
fn each_lapse_gets_its_stated_verdict() {
    let manifests = crate::generate()["manifests"].as_array().unwrap().clone();
    for case in generate() {
        let manifest = manifests.iter().find(|it| it["name"] == case["manifest"]).unwrap();
        let network = Network::from_toml(manifest["toml"].as_str().unwrap()).unwrap();
        let verdict = Lapse::from_file(&hex::decode(case["hex"].as_str().unwrap()).unwrap())
            .and_then(|it| {
                it.verify(&network, &mut rand::rng())?;
                Ok(proved(&it.question, it.lapsed().map(|key| key.id).collect()))
            });
        let stated = case["fails"].as_str().map_or_else(|| Ok(case["proves"].clone()), Err);
        assert_eq!(verdict.map_err(step), stated, "{}", case["name"]);
    }
}
