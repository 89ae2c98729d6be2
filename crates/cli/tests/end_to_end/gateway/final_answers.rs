//! A final "no" comes only with a proof, and an answer is about the body that was asked about.

use std::thread;

use serde_json::{Value, json};

use super::{
    caller::{Caller, leg, payment},
    keys::{new_gateway, uuid},
    second_opinions::{having_seen, seen_in},
};
use crate::harness::{ONE_SHARD, OPENING, Scratch, eventually, replica};

fn joint_payment() -> Value {
    json!({ "debits": [leg("1:1", 5), leg("2:1", 5)], "credits": [leg("1:2", 10)] })
}

#[test]
fn a_gateway_that_cannot_reach_its_shard_does_not_fall_back_on_its_proposal() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let [one, two] = [1, 2].map(|cooperative| Caller::spending(&scratch, cooperative));
    let (mut stale_gateway, stale) = new_gateway(&scratch, "stale");
    let (key, body) = (uuid(0), joint_payment());
    stale.post("/v1/transfers", &key, &body).is(202);
    stale_gateway.kill();
    let made = one.post("/v1/transfers", &key, &body).is(202);
    let consent = two.post("/v1/signatures", "", &made["proposal"]).is(200);
    let paid = one.post(&format!("/v1/transfers/{key}/signatures"), "", &consent);
    assert_eq!(paid.is(200)["status"], "committed");

    let replicas = scratch.replicas();
    replicas.folder().replicas().for_each(|id| replicas.pause(id).unwrap());
    stale_gateway.restart();
    let [lookup, receipt] = ["transfers", "receipts"].map(|kind| format!("/v1/{kind}/{key}"));
    let answers =
        [stale.get(&lookup), stale.get(&receipt), stale.post("/v1/transfers", &key, &body)];
    replicas.folder().replicas().for_each(|id| replicas.resume(id).unwrap());
    for answer in answers {
        assert_eq!(answer.is_problem(503, "unavailable")["retry"], "same_key");
    }
    let stale = having_seen(&stale, seen_in(&paid));
    eventually("it has the receipt", || stale.get(&receipt).status == 200);
    assert_eq!(stale.get(&lookup).is(200), paid.is(200));
}

#[test]
fn no_problem_is_final_while_the_request_may_yet_pay() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let [one, two] = [1, 2].map(|cooperative| Caller::spending(&scratch, cooperative));
    let (_other, other) = new_gateway(&scratch, "other");
    let (key, body) = (uuid(0), joint_payment());
    let made = one.post("/v1/transfers", &key, &body).is(202);

    let stranger = Caller { token: Some("0".repeat(40)), ..one.clone() };
    let post = |caller: &Caller, path| caller.post(path, &key, &body);
    for (reply, status, retry) in [
        (one.get(&format!("/v1/receipts/{key}")), 503, "same_key"),
        (other.get(&format!("/v1/receipts/{key}")), 404, "when_corrected"),
        (other.get(&format!("/v1/transfers/{key}")), 404, "when_corrected"),
        (post(&stranger, "/v1/transfers"), 401, "when_corrected"),
        (post(&Caller::reading(&scratch, 1), "/v1/transfers"), 403, "when_corrected"),
        (post(&two, "/v1/transfers"), 403, "when_corrected"),
        (post(&one, "/v1/transfers?wait=61"), 400, "when_corrected"),
        (one.post("/v1/transfers", &uuid(600), &body), 429, "same_key"),
    ] {
        assert_eq!(reply.is(status)["retry"], retry, "{}", reply.text());
    }
    let consent = two.post("/v1/signatures", "", &made["proposal"]).is(200);
    one.post(&format!("/v1/transfers/{key}/signatures"), "", &consent).is(200);
}

#[test]
fn another_bodys_commit_is_not_called_ones_own_in_flight_or_afterwards() {
    let scratch = Scratch::new();
    // However slow the machine, the vote is still fresh when the transfer is sent.
    scratch.create_shards(2, |rules| rules.standing_vote_ms = 600_000);
    let _dev = scratch.dev("--gateways 1,3");
    let [one, three] = [1, 3].map(|cooperative| Caller::spending(&scratch, cooperative));
    let (_other, other) = new_gateway(&scratch, "other");
    let joint = json!({ "debits": [leg("1:1", 5), leg("3:1", 5)], "credits": [leg("1:2", 10)] });
    let key = uuid(0);
    let made = other.post("/v1/transfers", &key, &joint).is(202);
    let consent = three.post("/v1/signatures", "", &made["proposal"]).is(200);
    scratch.json("transfer --from 0:3=1.00 --to 1:3=1.00", 0);
    scratch.json("transfer --from 1:3=1.00 --to 0:3=1.00", 0);
    let (replicas, out) = (scratch.replicas(), ["0-0", "0-3", "0-4"].map(replica));
    out.iter().for_each(|&id| replicas.pause(id).unwrap());
    eventually("the first body is in flight", || {
        let reply = one.post("/v1/transfers?wait=0", &key, &payment("1:1", "0:1", 700));
        reply.is(202)["in_flight_to"] == json!([0])
    });

    let signatures = format!("/v1/transfers/{key}/signatures");
    let (shown, sent, looked_up, signed) = thread::scope(|scope| {
        let signed = scope.spawn(|| other.post(&format!("{signatures}?wait=60"), "", &consent));
        let pay = format!("transfer --from 1:1=1.00 --to 1:2=1.00 --key {key} --timeout 2 --json");
        let sent = scratch.run(&pay);
        let looked_up = scratch.run(&format!("lookup {key} --timeout 2 --json"));
        let shown = other.post(&format!("{signatures}?wait=0"), "", &consent);
        out.iter().for_each(|&id| replicas.resume(id).unwrap());
        (shown, sent, looked_up, signed.join().unwrap())
    });
    assert_eq!(shown.is(202)["in_flight_to"], Value::Null);
    assert_eq!(sent.exits(3).json()["outcome"], "unknown");
    assert_eq!(looked_up.exits(3).json()["outcome"], "unknown");
    signed.is_problem(409, "idempotency_key_reused");
    assert_eq!(scratch.balance("1:2"), (OPENING, 0));
}

/// Two liars and three replicas that lag can call an id unused, though the caller has seen it pay.
#[test]
fn a_post_is_not_said_to_await_signatures_as_of_an_older_block_than_its_caller_has_seen() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let [one, two] = [1, 2].map(|cooperative| Caller::spending(&scratch, cooperative));
    let debits = [leg("1:1", 5), leg("2:1", 5), leg("3:1", 5)];
    let (key, body) = (uuid(0), json!({ "debits": debits, "credits": [leg("1:2", 15)] }));
    let made = one.post("/v1/transfers", &key, &body);
    let consent = two.post("/v1/signatures", "", &made.is(202)["proposal"]).is(200);

    let ahead = having_seen(&one, seen_in(&made) + 1_000_000);
    ahead.post("/v1/transfers", &key, &body).is_problem(503, "unavailable");
    let signatures = format!("/v1/transfers/{key}/signatures");
    ahead.post(&signatures, "", &consent).is_problem(503, "unavailable");
    ahead.pay("rent", "1:1", "2:1", 100).is(200);
    let level = having_seen(&one, seen_in(&made));
    assert_eq!(level.post(&signatures, "", &consent).is(202)["missing_signatures"], json!([3]));
}
