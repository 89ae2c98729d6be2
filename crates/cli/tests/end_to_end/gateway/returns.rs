//! A credit is paid back once, whichever gateways are asked.

use std::thread;

use serde_json::{Value, json};

use super::{caller::Caller, keys::new_gateway};
use crate::{
    harness::{OPENING, Scratch, TWO_SHARDS},
    quick_start::{matches, steps_of},
};

#[test]
fn the_example_prints_what_its_page_shows() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let mut variables = String::new();
    for (command, shown) in
        steps_of(include_str!("../../../../../docs/returns.md"), "shell-session")
    {
        let ran = scratch.shell(&format!("{variables}{command}"));
        assert!(matches(shown, &ran.stdout), "the page shows\n{shown}\nbut {ran:#?}");
        if command.starts_with("export ") {
            variables += &format!("{command}\n");
        }
    }
    assert_eq!(scratch.json("statement 1:7", 0)["entries"][2]["balance"], OPENING);
}

#[test]
fn two_gateways_return_one_credit_at_once_and_a_new_one_knows_both_outcomes() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let [(_a, first), (_b, second)] = ["a", "b"].map(|dir| new_gateway(&scratch, dir));
    let paid = scratch.json("transfer --from 2:1=9.00 --to 1:1=5.00 --to 1:2=4.00", 0);
    let transfer = scratch.json("statement 1:1", 0)["entries"][0]["transfer"].take();
    let body = json!({ "transfer": transfer, "account": "1:1", "amount": 300, "reason": "AC04" });
    let send = |caller: &Caller, key: &str| -> Value {
        serde_json::from_slice(&caller.post("/v1/returns", key, &body).body).unwrap()
    };
    let answers = thread::scope(|scope| {
        let rival = scope.spawn(|| send(&second, "two"));
        [send(&first, "one"), rival.join().unwrap()]
    });
    let won = answers.iter().position(|it| it["status"] == "committed").unwrap();
    assert_eq!(answers[won]["return_of"], transfer);
    assert_eq!(answers[1 - won]["code"], "not_returnable");

    let (_c, third) = new_gateway(&scratch, "c");
    assert_eq!(["one", "two"].map(|key| send(&third, key)), answers);
    assert_eq!(scratch.balance("1:1"), (OPENING + 200, 0));
    assert_eq!(third.get("/v1/accounts/1:1/statement").is(200)["data"][1]["return_of"], transfer);
    assert_eq!(scratch.json("statement 2:1", 0)["entries"][1]["return_of"], paid["id"]);
    scratch.run("audit").exits(0);

    let shared = scratch.json("transfer --from 2:1=1.00 --from 2:2=1.00 --to 1:1=2.00", 0);
    for (key, field, value, status, code) in [
        ("one", "amount", json!(1), 409, "idempotency_key_reused"),
        ("new", "amount", json!(0), 400, "invalid_request"),
        ("new", "amount", json!(null), 400, "invalid_request"),
        ("new", "reason", json!("x".repeat(141)), 400, "invalid_request"),
        ("new", "account", json!("2:1"), 403, "foreign_account"),
        ("new", "account", json!("1:3"), 404, "not_found"),
        ("new", "transfer", answers[won]["id"].clone(), 404, "not_found"),
        ("new", "transfer", shared["name"].clone(), 400, "invalid_request"),
    ] {
        let mut body = body.clone();
        body[field] = value;
        third.post("/v1/returns", key, &body).is_problem(status, code);
    }

    let own = third.pay("own", "1:5", "1:6", 70).is(200);
    let whole = json!({ "transfer": own["id"], "account": "1:6", "reason": "paid twice" });
    assert_eq!(first.post("/v1/returns", "whole", &whole).is(200)["return_reason"], "NARR");
    assert_eq!(scratch.balance("1:5"), (OPENING, 0));

    let command = format!("return 1:2 {} --reason AC04", paid["name"].as_str().unwrap());
    let keyed = format!("{command} --key {}", scratch.run("key").stdout.trim());
    assert_eq!(scratch.json(&keyed, 0), scratch.json(&keyed, 0));
    assert_eq!(scratch.abort_reason(&command), "not_returnable");
    scratch.run(&command.replace("1:2", "1:3")).exits(2).says("has no credit");
}
