//! Amendments that state caps, and the receipts that caps and blocked accounts bring.

use serde_json::{Value, json};
use tallyport_protocol::{
    AccountChange, AccountId, Action, Amount, Cap, Change, CooperativeId, Network, Outcome, Reason,
    ShardId,
};

use crate::{
    Cases,
    amendments::{admit, chartered, passed, with},
    assert_is_current,
    mint::{Mint, crossing, request},
    receipts, verify,
};

const CAPPED: &str = "format 3 from epoch 1, with caps";
const SWITCH: Change = Change::Format { format: 3 };

fn cap(cooperative: u32, cap: Cap, amount: u64) -> Change {
    Change::Cap { cooperative: CooperativeId(cooperative), cap, amount: Amount(amount) }
}

/// Each would admit cooperative 4, but for another change that has this flaw.
fn void_amendments(before: &Network) -> [(&'static str, String); 3] {
    let void = |more: &[Change]| with(before, &[passed(before, [&[admit(2)], more].concat())]);
    [
        ("a cap needs format 3", void(&[cap(0, Cap::MaxPayment, 5), SWITCH])),
        ("there is no cooperative 6", void(&[SWITCH, cap(6, Cap::MaxPayment, 5)])),
        ("a cap is at most", void(&[SWITCH, cap(0, Cap::NetDebitCap, 1 << 53)])),
    ]
}

fn generate() -> Value {
    let before = chartered(&Mint::new(1));
    let caps = [cap(1, Cap::MaxPayment, 0), cap(4, Cap::NetDebitCap, Cap::NONE.0)];
    let changes = [&[admit(2), SWITCH][..], &caps].concat();
    let network = before.network.amended(passed(&before.network, changes).into()).unwrap();
    let mint = Mint { network, keyring: before.keyring.clone() }.executed();
    let manifest = |name: String, toml: String, shards: &[u16]| json!({ "name": name, "toml": toml, "network_id": mint.network.id(), "epoch": 1, "shards": shards });
    let mut manifests = vec![manifest(CAPPED.to_owned(), mint.network.to_toml(), &[0, 1, 2, 0, 2])];
    manifests.extend(void_amendments(&before.network).map(|(flaw, toml)| {
        manifest(format!("an amendment that changes nothing: {flaw}"), toml, &[0, 1, 2, 0])
    }));

    let mut cases = Cases { manifest: CAPPED, list: Vec::new() };
    for reason in [Reason::AccountBlocked, Reason::OverMaxPayment, Reason::OverNetDebitCap] {
        let abort = mint.decide(crossing(), Outcome::Aborted { reason, leg: 0 }, &[ShardId(1)]);
        cases.valid(&format!("an abort: {reason}"), &abort);
    }
    let block = request(Action::Account(AccountId::new(1, 7), AccountChange::Block));
    cases.valid("a block on debits", &mint.commit(block.clone()));
    cases.forged("a block on debits from before format 3", "request", &before.commit(block));
    json!({ "manifests": manifests, "receipts": cases.list })
}

#[test]
fn the_file_of_caps_is_current() {
    assert_is_current("caps", &generate());
}

#[test]
fn each_receipt_of_a_cap_or_a_block_gets_its_stated_verdict() {
    for (case, network, file) in receipts(&generate()) {
        let stated = case["fails"].as_str().map_or_else(|| Ok(case["proves"].clone()), Err);
        assert_eq!(verify(&network, &file), stated, "{}", case["name"]);
    }
}

#[test]
fn each_unsound_cap_is_void_for_its_own_reason() {
    for (flaw, toml) in void_amendments(&chartered(&Mint::new(1)).network) {
        let network = Network::from_toml(&toml).unwrap();
        assert!(network.amendment_flaw().unwrap().contains(flaw), "{flaw}");
    }
}
