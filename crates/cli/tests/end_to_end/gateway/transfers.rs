//! Transfers, account changes, and their idempotency keys.

use std::{fs, thread};

use serde_json::{Value, json};

use super::caller::{Caller, Process, leg, payment};
use crate::harness::{ONE_SHARD, OPENING, Scratch, TWO_SHARDS, eventually};

#[test]
fn one_key_makes_one_request_with_one_outcome() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let caller = Caller::spending(&scratch, 1);

    let replies = thread::scope(|scope| {
        let calls = [(); 8].map(|()| scope.spawn(|| caller.pay("rent", "1:1", "2:1", 100)));
        calls.map(|call| call.join().unwrap())
    });
    let rent = replies[0].is(200);
    assert!(replies.iter().all(|reply| reply.is(200) == rent));
    let replays = replies.iter().filter(|reply| reply.head.contains("idempotent-replayed: true"));
    assert_eq!(replays.count(), 7);
    caller.pay("rent", "1:1", "2:1", 101).is_problem(409, "idempotency_key_reused");
    caller
        .post("/v1/accounts/1:1/freeze", "rent", &json!({}))
        .is_problem(409, "idempotency_key_reused");
    caller.pay("", "1:1", "2:1", 100).is_problem(400, "idempotency_key_missing");
    assert_eq!(caller.balance("1:1"), OPENING - 100);

    // An abort stands even when the money has come since.
    let declined = caller.pay("car", "1:1", "2:1", OPENING).is_problem(402, "insufficient_funds");
    assert_eq!(declined["request"]["account_at_fault"], "1:1");
    caller.pay("savings", "1:2", "1:1", 100).is(200);
    assert_eq!(caller.pay("car", "1:1", "2:1", OPENING).is(402), declined);

    for (request, code) in [(&rent, 0), (&declined["request"], 1)] {
        let id = request["id"].as_str().unwrap();
        assert_eq!(&caller.get(&format!("/v1/transfers/{id}")).is(200), request);
        fs::write(scratch.path("receipt"), caller.get(request["receipt"].as_str().unwrap()).body)
            .unwrap();
        let proved = scratch.json("verify receipt", code);
        assert_eq!((&proved["valid"], &proved["id"]), (&json!(true), &request["id"]));
    }
    let metrics = caller.get("/metrics").text();
    assert!(metrics.contains("outcomes_total{outcome=\"insufficient_funds\"} 1\n"), "{metrics}");
}

#[test]
fn an_account_is_opened_frozen_unfrozen_and_closed() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let caller = Caller::spending(&scratch, 1);
    let change = |change, key| caller.post(&format!("/v1/accounts/1:99/{change}"), key, &json!({}));
    caller.get("/v1/accounts/1:99").is_problem(404, "not_found");
    for (verb, status) in
        [("open", "open"), ("freeze", "frozen"), ("unfreeze", "open"), ("close", "closed")]
    {
        let made = change(verb, verb).is(200);
        assert_eq!(caller.get("/v1/accounts/1:99").is(200)["status"], status);
        let id = made["id"].as_str().unwrap();
        assert_eq!(caller.get(&format!("/v1/account-changes/{id}")).is(200), made);
    }
    change("open", "again").is_problem(402, "account_closed");
}

#[test]
fn payers_at_three_cooperatives_pay_once_all_have_signed() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 2,3"));
    let mut gateway = Process::start(&scratch, "--as 1");
    let [one, two, three] = [1, 2, 3].map(|cooperative| Caller::spending(&scratch, cooperative));
    let (made, signatures) = propose(&one, &["1:1", "2:1", "3:1"]);
    assert_eq!(made["missing_signatures"], json!([2, 3]));

    let mut altered = made["proposal"].clone();
    altered["reference"] = json!("something else");
    let consent = |payer: &Caller, proposal| payer.post("/v1/signatures", "", proposal).is(200);
    one.post(&signatures, "", &consent(&two, &altered)).is_problem(400, "invalid_request");
    let waiting = one.post(&signatures, "", &consent(&two, &made["proposal"])).is(202);
    assert_eq!(waiting["missing_signatures"], json!([3]));
    assert_eq!(two.balance("2:1"), OPENING);

    gateway.restart();
    let last = consent(&three, &made["proposal"]);
    assert_eq!(one.post(&signatures, "", &last).is(200), one.post(&signatures, "", &last).is(200));
    assert_eq!([one.balance("1:1"), two.balance("2:1"), three.balance("3:1")], [OPENING - 10; 3]);
}

/// Makes a transfer of 10 from each payer. Returns it, and where its signatures go.
pub fn propose(caller: &Caller, payers: &[&str]) -> (Value, String) {
    let debits = Vec::from_iter(payers.iter().map(|payer| leg(payer, 10)));
    let body = json!({ "debits": debits, "credits": [leg("0:1", 10 * payers.len() as u64)] });
    let made = caller.post("/v1/transfers", "joint", &body).is(202);
    assert_eq!(made["status"], "awaiting_signatures");
    let signatures = format!("/v1/transfers/{}/signatures", made["id"].as_str().unwrap());
    (made, signatures)
}

#[test]
fn a_full_gateway_refuses_new_requests_and_still_answers_repeats() {
    let scratch = Scratch::new();
    scratch.create();
    let pay = |key| {
        let caller = Caller::spending(&scratch, 1);
        caller.post("/v1/transfers?wait=0", key, &payment("1:1", "2:1", 1))
    };
    let gateway = Process::start(&scratch, "--as 1");
    let first = pay("first").is(202);
    drop(gateway);

    let _gateway = Process::start(&scratch, "--as 1 --max-disk-gib 0");
    let caller = Caller::reading(&scratch, 1);
    eventually("it has measured its stores", || caller.get("/readyz").text().contains("disk"));
    assert_eq!(pay("second").is_problem(503, "unavailable")["retry"], "same_key");
    assert_eq!(pay("first").is(202), first);
}
