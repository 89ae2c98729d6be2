//! Receipts with once-keys, and the amendments that state their limits.

use serde_json::{Value, json};
use tallyport_protocol::{
    AccountChange, AccountId, Action, Change, CooperativeId, Lasting, Network, Once, OnceName,
    OnceTable::{self, Payments, Payrolls},
    Outcome, PublicKey, Reason, Request, RequestId, SealedNames, SecretKey, ShardId, Void, encode,
};

use crate::{
    Cases,
    amendments::{admit, chartered, passed, with},
    assert_is_current,
    forged::spliced,
    mint::{Mint, crossing, local, named, request, transfer},
    receipts, verify,
};

const SWITCHED: &str = "format 3 from epoch 1, with limits of once-keys";
const HOME: &[ShardId] = &[ShardId(1)];
const SWITCH: Change = Change::Format { format: 3 };

const PLAIN: Once = Once {
    table: Payments,
    name: OnceName([0xc1; 16]),
    line: 0,
    also: None,
    tag: 77,
    until_ms: 1_800_432_000_000,
    after: None,
    under: None,
};

const FULLEST: Once = Once {
    table: Payrolls,
    line: u64::MAX - 1,
    also: Some(OnceName([0xc2; 16])),
    tag: u64::MAX - 2,
    after: Some(RequestId([0xc3; 16])),
    under: Some(RequestId([0xc4; 16])),
    ..PLAIN
};

/// Numbers of 64 bits are text, since many readers of JSON would round them.
pub fn proved(once: &Once) -> Value {
    let Once { table, name, line, also, tag, until_ms, after, under } = *once;
    json!({
        "table": table, "name": name.to_string(), "line": line.to_string(), "also": also.map(|it| it.to_string()),
        "tag": tag.to_string(), "until_ms": until_ms, "after": after, "under": under,
    })
}

fn limit(cooperative: u32, table: OnceTable, keys: u64) -> Change {
    Change::KeyLimit { cooperative: CooperativeId(cooperative), table, keys }
}

fn names(cooperative: u32, key: Option<PublicKey>) -> Change {
    Change::Names { cooperative: CooperativeId(cooperative), key }
}

/// Each would admit cooperative 4 to shard 2, but for another change that has this flaw. Cooperatives 0 and 3 share shard 0.
fn void_amendments(before: &Network) -> [(&'static str, String); 7] {
    let void = |more: &[Change]| with(before, &[passed(before, [&[admit(2)], more].concat())]);
    [
        ("needs format 3", void(&[limit(0, Payments, 5)])),
        ("names need format 3", void(&[names(0, None), SWITCH])),
        ("anyone can sign with", void(&[SWITCH, names(0, Some(PublicKey([0; 32])))])),
        ("listed twice", void(&[SWITCH, names(0, Some(before.manifest().auditor))])),
        ("there is no cooperative 5", void(&[SWITCH, limit(5, Payments, 5)])),
        ("once-keys of payments", void(&[SWITCH, limit(0, Payments, 22_500_001)])),
        ("once-keys of payrolls", void(&[SWITCH, limit(4, Payrolls, 6_250_001)])),
    ]
}

fn generate() -> Value {
    let before = chartered(&Mint::new(1));
    let changes = vec![
        admit(2),
        limit(0, Payments, 22_500_000),
        SWITCH,
        limit(4, Payrolls, 6_250_000),
        names(1, Some("c7".repeat(32).parse::<SecretKey>().unwrap().public())),
        names(2, None),
    ];
    let network = before.network.amended(passed(&before.network, changes).into()).unwrap();
    let mint = Mint { network, keyring: before.keyring.clone() }.executed();
    let manifest = |name: String, toml: String, shards: &[u16]| json!({ "name": name, "toml": toml, "network_id": mint.network.id(), "epoch": 1, "shards": shards });
    let mut manifests =
        vec![manifest(SWITCHED.to_owned(), mint.network.to_toml(), &[0, 1, 2, 0, 2])];
    manifests.extend(void_amendments(&before.network).map(|(flaw, toml)| {
        manifest(format!("an amendment that changes nothing: {flaw}"), toml, &[0, 1, 2, 0])
    }));

    let mut cases = Cases { manifest: SWITCHED, list: Vec::new() };
    let void = |why| mint.decide(crossing().with_once(FULLEST), Outcome::Void(why), HOME);
    let held = void(Void::Held { holder: RequestId([0xc5; 16]) });
    cases.valid("void: held", &held);
    cases.valid("a commit with a once-key", &mint.commit(crossing().with_once(PLAIN)));
    cases.valid("every part of a once-key", &mint.commit(named("x").with_once(FULLEST)));
    let uuid = || named("3f2b8c1e-9D4A-4e6b-8a57-0c1d2e3f4a5b");
    cases.valid("an end-to-end id that is a UUID", &mint.commit(uuid()));
    let sealed = |mut request: Request, bytes| {
        if let Action::Transfer(transfer) = &mut request.action {
            transfer.names = SealedNames::new(vec![0xc6; bytes]);
        }
        request
    };
    let single = || transfer("1:7=5", "2:9=5", "");
    cases.valid(
        "a payment with the most sealed names",
        &mint.commit(sealed(single(), SealedNames::MAX_BYTES)),
    );
    cases.valid("sealed names and a once-key", &mint.commit(sealed(single(), 1).with_once(PLAIN)));
    let expired = Outcome::Aborted { reason: Reason::Expired, leg: 0 };
    let cancellation = crossing().with_once(PLAIN).cancellation();
    cases.valid("a withdrawal that holds its key", &mint.decide(cancellation, expired, HOME));
    for why in [Void::TooOld, Void::TooFar, Void::Superseded, Void::Full] {
        cases.valid(&format!("void: {why}"), &void(why));
    }

    let open = request(Action::Account(AccountId::new(1, 7), AccountChange::Open));
    let twice = Once { also: Some(PLAIN.name), ..PLAIN };
    for (name, receipt) in [
        ("a once-key from before format 3", before.commit(local().with_once(PLAIN))),
        ("a UUID's hyphens from before format 3", before.commit(uuid())),
        ("36 characters that are no UUID", mint.commit(named(&"3f2b8c1e-".repeat(4)))),
        ("sealed names from before format 3", before.commit(sealed(single(), 112))),
        (
            "sealed names with two payees",
            mint.commit(sealed(transfer("1:7=5", "2:8=2 2:9=3", ""), 112)),
        ),
        ("a once-key on a change of an account", mint.commit(open.with_once(PLAIN))),
        ("a once-key with one name twice", mint.commit(local().with_once(twice))),
    ] {
        cases.forged(name, "request", &receipt);
    }
    let both = [ShardId(0), ShardId(1)];
    let abroad = mint.decide(crossing().with_once(PLAIN), Outcome::Void(Void::Full), &both);
    cases.forged("void on two shards", "shards", &abroad);
    let mut rekeyed = mint.commit(local().with_once(PLAIN));
    rekeyed.request = local().with_once(Once { line: 1, ..PLAIN });
    cases.forged("another key than was decided", "decision", &rekeyed);
    rekeyed.request = local();
    cases.forged("a request without its key", "decision", &rekeyed);
    cases.garbled("another holder", "path", &spliced(&held, &[0xc5; 16], &[0xc6; 16]));

    let (body, once) = (encode(&held.request), encode(&FULLEST));
    let decision = encode(&held.proofs[0].decision.decision);
    for (name, old, place, tag) in [
        ("version", &body, 0, 4),
        ("table", &once, 0, 2),
        ("option", &once, 25, 2),
        ("outcome", &decision, 52, 3),
        ("reason to be void", &decision, 53, 5),
    ] {
        let mut new = old.clone();
        new[place] = tag;
        cases.garbled(&format!("an unknown {name}"), "encoding", &spliced(&held, old, &new));
    }
    let narrow = [&body[..29], &encode(&Lasting(&held.request.action)), &once].concat();
    cases.garbled(
        "version 3 with the action of version 1",
        "encoding",
        &spliced(&held, &body, &narrow),
    );
    json!({ "manifests": manifests, "receipts": cases.list })
}

#[test]
fn the_file_of_once_keys_is_current() {
    assert_is_current("once-keys", &generate());
}

#[test]
fn each_receipt_with_a_once_key_gets_its_stated_verdict() {
    for (case, network, file) in receipts(&generate()) {
        let stated = case["fails"].as_str().map_or_else(|| Ok(case["proves"].clone()), Err);
        assert_eq!(verify(&network, &file), stated, "{}", case["name"]);
    }
}

#[test]
fn no_void_receipt_survives_a_cut_or_a_changed_bit() {
    let vectors = generate();
    let (_, network, mut file) = receipts(&vectors).next().unwrap();
    for place in 0..file.len() {
        assert!(verify(&network, &file[..place]).is_err(), "to {place}");
        file[place] ^= 1 << (place % 8);
        assert!(verify(&network, &file).is_err(), "at {place}");
        file[place] ^= 1 << (place % 8);
    }
}

#[test]
fn each_unsound_limit_of_once_keys_is_void_for_its_own_reason() {
    for (flaw, toml) in void_amendments(&chartered(&Mint::new(1)).network) {
        let network = Network::from_toml(&toml).unwrap();
        assert!(network.amendment_flaw().unwrap().contains(flaw), "{flaw}");
    }
}
