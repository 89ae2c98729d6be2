//! A lookup calls a text too late only if that can be nothing but an id.

use std::fs;

use serde_json::json;
use tallyport_client::{Client, Config, unix_ms};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Network, Once, OnceName, OnceTable, Purpose, Transfer,
};

use super::{caller::Caller, keys::uuid};
use crate::harness::{ONE_SHARD, Ran, Scratch, eventually, replica};

#[test]
fn an_undated_key_is_never_called_too_late_as_an_id() {
    let scratch = Scratch::new();
    scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let _dev = scratch.dev("--gateways 1");
    let caller = Caller::spending(&scratch, 1);
    let [before, id, unused, after] = [-103, -102, -101, -100].map(uuid);
    for key in [&before, &after] {
        caller.pay(key, "1:1", "2:1", 100).is_problem(402, "expired");
    }
    (0..8).for_each(|number| drop(caller.pay(&number.to_string(), "1:2", "2:2", 1).is(200)));

    let of_version = |version| format!("{}{version}{}", &id[..14], &id[15..]);
    for key in [id.replace('-', ""), of_version('c'), of_version('5'), "rent-01".to_owned()] {
        let pay = format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key {key}");
        let paid = scratch.json(&pay, 0);
        let found = scratch.json(&format!("lookup {key} --as 1"), 0);
        assert_eq!((&found["id"], &found["key"]), (&paid["id"], &json!(key)));
    }
    let unused_key = unused.replace('-', "");
    for key in [&unused_key, "rent-02"] {
        assert_eq!(scratch.json(&format!("lookup {key} --as 1"), 3)["doubt"], "not_found");
    }
    for key in [id.replace('-', ""), of_version('c'), unused_key] {
        for route in ["transfers", "receipts"] {
            let problem = caller.get(&format!("/v1/{route}/{key}")).is_problem(404, "not_found");
            assert!(problem["detail"].as_str().unwrap().contains("?key="), "{problem}");
        }
    }
    // As an id, it is too late.
    assert_eq!(scratch.abort_reason(&format!("lookup 1.{id}")), "too_late");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_is_not_too_late_if_a_key_of_its_age_has_been_forgotten() {
    let scratch = Scratch::new();
    let folder = scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let _dev = scratch.dev("--gateways 1");
    let caller = Caller::spending(&scratch, 1);
    let [old, young] = [-700_001, -101].map(uuid);
    for key in &[-700_002, -700_000, -102, -100].map(uuid) {
        caller.pay(key, "1:1", "2:1", 100).is_problem(402, "expired");
    }
    (0..8).for_each(|number| drop(caller.pay(&number.to_string(), "1:2", "2:2", 1).is(200)));
    let lookup = format!("lookup 1.{old}");
    assert_eq!(scratch.abort_reason(&lookup), "too_late");

    // It lapses when an undated key of seven days ago would.
    let once = Once::new(OnceTable::Payments, OnceName::of(&"rent"), 7, unix_ms() + 20_000);
    let credentials = folder.credentials_of([CooperativeId(1)]).unwrap();
    let client = Client::connect(folder.network().clone(), credentials, Config::default()).unwrap();
    let (payer, payee) = (AccountId::new(1, 1), AccountId::new(2, 1));
    let rent = Action::Transfer(Transfer::between(payer, payee, Amount(1), Purpose::Payment));
    client.decide_once(client.sign_once(rent, once).unwrap()).await.unwrap();
    eventually("home has forgotten a key", || {
        caller.get("/v1/transfers?key=none").is_problem(404, "not_found")["known_since_ms"] != 0
    });

    assert_eq!(scratch.json(&lookup, 3)["doubt"], "not_found");
    caller.get(&format!("/v1/receipts/1.{old}")).is_problem(404, "not_found");
    for name in [old, format!("1.{young}")] {
        assert_eq!(scratch.abort_reason(&format!("lookup {name} --as 1")), "too_late");
        assert_eq!(caller.get(&format!("/v1/receipts/{name}")).status, 200);
    }
}

#[test]
fn a_switch_under_slow_clocks_does_not_make_a_payrolls_key_too_late() {
    let scratch = Scratch::new();
    let folder = scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let earlier = Network::new(folder.network().manifest().clone().in_format(2)).unwrap();
    fs::write(scratch.path("tallyport-dev/network.toml"), earlier.to_toml()).unwrap();
    let dev = scratch.dev("--gateways 1");
    let caller = Caller::spending(&scratch, 1);
    let [before, key, after] = [-102, -101, -100].map(uuid);
    for key in [&before, &after] {
        caller.pay(key, "1:1", "2:1", 100).is_problem(402, "expired");
    }
    (0..8).for_each(|number| drop(caller.pay(&number.to_string(), "1:2", "2:2", 1).is(200)));
    let lookup = format!("lookup {key} --as 1");
    assert_eq!(scratch.json(&lookup, 3)["doubt"], "payroll");
    drop(dev);

    let dev = scratch.dev_with_clock("--no-gateways", "-1h");
    let switch = "amend format 3 --without-counting --timeout 100";
    Ran::of(scratch.command_with_clock(switch, "-1h")).exits(0);
    drop(dev);
    let _dev = scratch.dev("--no-gateways");
    assert_eq!(scratch.json(&lookup, 3)["doubt"], "payroll");
}

#[test]
fn an_id_that_could_be_a_key_is_found_while_its_shard_makes_no_blocks() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let paid = scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00 --key rent-01", 0);
    scratch.run("lookup rent-01 --as 1 --body 0000000000000000").exits(3).says("--body goes with");
    ["0-0", "0-1", "0-2"].map(replica).iter().for_each(|&id| scratch.replicas().pause(id).unwrap());
    scratch.shell("rm -r tallyport-dev/client").exits(0);
    let bare = paid["id"].as_str().unwrap().replace('-', "");
    assert_eq!(scratch.json(&format!("lookup {bare} --as 1"), 0)["id"], paid["id"]);
    assert_eq!(scratch.json("lookup rent-01 --as 1 --timeout 2", 3)["doubt"], "timeout");
}
