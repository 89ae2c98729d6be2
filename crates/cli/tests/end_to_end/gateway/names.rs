//! Two cooperatives can have one id, and neither is ever shown one payment for the other.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tallyport_client::unix_ms;

use super::caller::{Caller, alias, payment};
use crate::harness::{Scratch, TWO_SHARDS, eventually};

/// An account's entries, once it has this many.
fn entries(caller: &Caller, account: &str, count: usize) -> Vec<Value> {
    let read = || caller.get(&format!("/v1/accounts/{account}/statement")).is(200)["data"].take();
    eventually("the entries are there", || read().as_array().unwrap().len() == count);
    serde_json::from_value(read()).unwrap()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

#[test]
fn a_credit_never_leads_to_the_payees_own_transfer_of_the_same_id() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2,3"));
    let [payer, payee] = [1, 2].map(|cooperative| Caller::spending(&scratch, cooperative));
    let theirs = payer.pay("sweep", "1:7", "2:9", 700).is(200);
    let own = payee.pay("sweep", "2:9", "3:4", 3).is(200);
    assert_eq!(theirs["id"], own["id"]);

    let entries = entries(&payee, "2:9", 2);
    let [credit, debit] = [0, 1].map(|index| text(&entries[index]["transfer"]));
    assert_ne!(credit, debit);
    assert_eq!(debit, own["id"]);
    let names = [1, 2].map(|submitter| format!("{submitter}.{debit}"));
    let named = payee.get("/v1/statement?names=true").is(200)["data"].take();
    assert_eq!([&named[0]["name"], &named[1]["name"]], [&names[0], &names[1]]);
    let csv = payee.get("/v1/statement.csv").text();
    assert!(csv.contains(&format!(",{credit},1,")) && csv.contains(&format!(",{debit},2,")));
    let longer = csv.lines().zip(["name", &names[0], &names[1]]);
    let longer = String::from_iter(longer.map(|(line, name)| format!("{line},{name}\n")));
    assert_eq!(payee.get("/v1/statement.csv?names=true").text(), longer);

    // An alias is a UUID with the id's time, and no dated key.
    assert_eq!((credit.len(), &credit[..15]), (36, &*format!("{}5", &debit[..14])));
    let mut curl = payee.curl("/v1/accounts/2:9/freeze");
    curl.args(["-H", &format!("Idempotency-Key: {credit}"), "-d"]);
    let said = curl.arg("{}").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&said).contains("idempotency_key_undated"));

    let (consent, stranger) =
        (json!({ "cooperative": 3, "signature": "0".repeat(128) }), Caller::spending(&scratch, 3));
    for (caller, theirs, code) in [
        (&payee, credit, "foreign_request"),
        (&payee, &names[0], "foreign_request"),
        (&stranger, credit, "not_found"),
    ] {
        for route in ["transfers", "receipts", "account-changes"] {
            caller.get(&format!("/v1/{route}/{theirs}")).is_problem(404, code);
        }
        let path = format!("/v1/transfers/{theirs}/signatures");
        caller.post(&path, "", &consent).is_problem(404, code);
    }
    let amount = |caller: &Caller, name: &str| {
        caller.get(&format!("/v1/transfers/{name}")).is(200)["credits"][0]["amount"].take()
    };
    let amounts = [(&payer, credit), (&payer, &names[0]), (&payee, debit), (&payee, &names[1])];
    assert_eq!(amounts.map(|(caller, name)| amount(caller, name)), [700, 700, 3, 3]);

    // The commands print the same names, and take them.
    let listed = scratch.json("statement 2:9", 0)["entries"].take();
    for (index, field) in [(0, "transfer"), (0, "name"), (1, "transfer"), (1, "name")] {
        assert_eq!(listed[index][field], named[index][field]);
    }
    scratch.run("statement 2:9").exits(0).says(&names[0]);
    for asked in [&names[0], &format!("{credit} --as 1")] {
        let found = scratch.json(&format!("lookup {asked} --receipt theirs"), 0);
        assert_eq!((text(&found["name"]), &found["credits"]), (&*names[0], &json!([["2:9", 700]])));
        scratch.run("verify theirs").exits(0).says(&names[0]);
    }
    scratch.run(&format!("lookup {credit} --as 3")).exits(3).says("another cooperative's");
    assert_eq!(scratch.json(&format!("lookup {debit} --as 2"), 0)["name"], names[1]);

    let key = format!("--key {}/rent", unix_ms());
    let sent = ["1:1", "2:1"]
        .map(|from| scratch.json(&format!("transfer --from {from}=1 --to 3:1=1 {key}"), 0));
    for sent in sent {
        let again = scratch.json(&format!("retry {}", text(&sent["name"])), 0);
        assert_eq!(again["debits"], sent["debits"]);
    }
    scratch.run(&format!("retry {} --as 2", names[0])).exits(3).says("cooperative 1's");
}

#[test]
fn a_payee_is_told_at_once_whose_transfer_its_credit_is() {
    let scratch = Scratch::new();
    scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let _dev = scratch.dev("");
    let [payer, payee] = [1, 2].map(|cooperative| Caller::spending(&scratch, cooperative));
    // Such a key is late enough to be forgotten soon, and the payee's own of that id then comes too late.
    let made_ms = unix_ms() - 40_000;
    let key = format!("{made_ms}/rent");
    let id = payer.post("/v1/transfers", &key, &payment("1:7", "2:9", 700)).is(200)["id"].take();
    let alias = alias(1, &id);
    let alias = text(&alias);
    let (id, name) = (text(&id), format!("1.{}", text(&id)));
    fs::create_dir_all(scratch.path("payee/cooperatives")).unwrap();
    for file in ["network.toml", "cooperatives/2.key"] {
        fs::copy(scratch.path("tallyport-dev").join(file), scratch.path("payee").join(file))
            .unwrap();
    }

    let ask = || {
        for (route, id) in [("transfers", id), ("receipts", id), ("receipts", alias)] {
            let problem =
                payee.get(&format!("/v1/{route}/{id}")).is_problem(404, "foreign_request");
            assert!(text(&problem["detail"]).contains(&name), "{problem}");
        }
        let asked =
            [id, &name, alias].map(|it| [format!("{it} --as 2"), format!("{it} --dir payee")]);
        for asked in asked.as_flattened() {
            let began = Instant::now();
            let told = scratch.json(&format!("lookup {asked} --timeout 60"), 3);
            assert!(began.elapsed() < Duration::from_secs(10), "it waited");
            assert_eq!((&told["outcome"], &told["name"]), (&json!("foreign"), &json!(name)));
            assert_eq!(told["entries"][0]["amount"], 700);
        }
    };
    ask();
    for near_ms in [made_ms - 1, made_ms + 1] {
        payee.pay(&format!("{near_ms}/near"), "2:1", "2:2", 1);
    }
    let mut count = 0;
    eventually("the payee's own id of that time would come too late", || {
        count += 1;
        payee.pay(&count.to_string(), "2:1", "2:2", 1).is(200);
        thread::sleep(Duration::from_millis(500));
        payee.get(&format!("/v1/receipts/2.{id}")).status == 200
    });
    ask();
    let late = payee.post("/v1/transfers", &key, &payment("2:1", "2:2", 1));
    let late = late.is_problem(402, "too_late");
    assert_eq!(payee.get(text(&late["request"]["receipt"])).status, 200);
}
