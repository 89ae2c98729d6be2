//! A payment is found by its end-to-end id, with the index or without it.

use serde_json::{Value, json};

use super::{
    caller::{Caller, Process, payment},
    keys::new_gateway,
};
use crate::harness::{ONE_SHARD, Scratch, TWO_SHARDS, eventually, replica};

const UUID: &str = "3f2b8c1e-9d4a-4e6b-8a57-0c1d2e3f4a5b";

fn pay(caller: &Caller, key: &str, to: &str, amount: u64, id: &str) -> Value {
    let mut body = payment("1:1", to, amount);
    body["end_to_end"] = id.into();
    caller.post("/v1/transfers", key, &body).is(200)
}

/// The entries of all of a statement's pages, and the latest `known_since_ms` among them.
pub fn pages(caller: &Caller, path: &str) -> (Vec<Value>, Option<u64>) {
    let (mut entries, mut since_ms, mut path) = (Vec::new(), None, path.to_owned());
    loop {
        let page = caller.get(&path).is(200);
        entries.extend_from_slice(page["data"].as_array().unwrap());
        since_ms = since_ms.max(page["known_since_ms"].as_u64());
        let Some(next) = page["next_page"].as_str() else { return (entries, since_ms) };
        path = next.to_owned();
    }
}

fn amounts(entries: &[Value]) -> Vec<u64> {
    entries.iter().map(|it| it["amount"].as_u64().unwrap()).collect()
}

/// The amounts of a statement, which are the same in either order and in pages of any size.
fn found(caller: &Caller, path: &str) -> Vec<u64> {
    let (entries, since_ms) = pages(caller, path);
    let (mut newest, _) = pages(caller, &format!("{path}&order=newest&limit=1"));
    newest.reverse();
    assert_eq!((&newest, since_ms), (&entries, None));
    assert_eq!(pages(caller, &format!("{path}&limit=1")).0, entries);
    amounts(&entries)
}

#[test]
fn payer_and_payee_find_a_payment_with_its_returns_across_a_move() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    let [payer, payee] = [1, 2].map(|it| Caller::spending(&scratch, it));
    let paid = pay(&payer, "first", "2:1", 900, UUID);
    pay(&payer, "other", "2:1", 5, "A&B é");
    pay(&payer, "other-again", "2:2", 6, "A&B é");
    scratch.json("amend --timeout 100 move 1 --to 0", 0);
    let name = format!("1.{}", paid["id"].as_str().unwrap());
    let back = json!({ "transfer": name, "account": "2:1", "amount": 200, "reason": "AM09" });
    payee.post("/v1/returns", "back", &back).is(200);
    let mut reservation = payment("1:1", "2:3", 80);
    (reservation["end_to_end"], reservation["expires_in_s"]) = (UUID.into(), 600.into());
    let reserved = payer.post("/v1/reservations", "reserve", &reservation).is(200);
    let accept = format!("/v1/reservations/1.{}/accept", reserved["id"].as_str().unwrap());
    payee.post(&accept, "accept", &json!({ "amount": 70 })).is(200);
    payer.get("/v1/entries/progress").is(200);

    let (_process, fresh) = new_gateway(&scratch, "new");
    let bare = UUID.replace('-', "").to_uppercase();
    for caller in [&payer, &payee, &fresh] {
        for id in [UUID, &bare] {
            assert_eq!(found(caller, &format!("/v1/statement?end_to_end={id}")), [900, 200, 70]);
        }
        assert_eq!(found(caller, "/v1/statement?end_to_end=A%26B%20%C3%A9"), [5, 6]);
        assert_eq!(found(caller, &format!("/v1/statement?return_of={name}")), [200]);
        assert_eq!(found(caller, "/v1/statement?end_to_end=a%26b"), [0; 0]);
        assert_eq!(found(caller, "/v1/statement?names=true"), [900, 5, 6, 200, 70]);
    }
    assert_eq!(found(&payee, &format!("/v1/accounts/2:3/statement?end_to_end={UUID}")), [70]);
    assert_eq!(found(&payee, "/v1/accounts/2:1/statement?from_ms=1"), [900, 5, 200]);
    payee.get("/v1/accounts/2:99999/statement?end_to_end=x").is_problem(404, "not_found");
    let (long, both) = ("x".repeat(36), format!("x&return_of={name}"));
    for query in ["", &long, &both, "x&balances=true", "x&order=latest"] {
        payee.get(&format!("/v1/statement?end_to_end={query}")).is_problem(400, "invalid_request");
    }

    let command = |flags: &str| {
        amounts(scratch.json(&format!("statement {flags}"), 0)["entries"].as_array().unwrap())
    };
    assert_eq!(command(&format!("1 --end-to-end {bare}")), [900, 200, 70]);
    assert_eq!(command(&format!("2:1 --return-of {name}")), [200]);
    assert_eq!(command("1:1 --newest-first --until 3"), [6, 5, 900]);
    scratch.run("statement 2 --newest-first --limit 2").exits(0).says("--until 3");
}

/// For all that the gateway can tell, the replicas that answer have been cut off from the others.
#[test]
fn a_payment_is_found_after_a_restart_and_none_is_denied_while_the_shard_shows_no_new_block() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    (1..=3).for_each(|it| _ = pay(&caller, &it.to_string(), "2:1", it, &format!("ORDER-{it}")));
    gateway.restart();
    eventually("it has copied them", || {
        let progress = caller.get("/v1/entries/progress");
        progress.status == 200 && progress.is(200)["copied"] == 3
    });
    assert_eq!(found(&caller, "/v1/statement?end_to_end=ORDER-2"), [2]);
    ["0-0", "0-1", "0-2"].iter().for_each(|name| scratch.replicas().kill(replica(name)).unwrap());
    for order in ["oldest", "newest"] {
        let path = format!("/v1/statement?end_to_end=ORDER-4&order={order}");
        caller.get(&path).is_problem(503, "unavailable");
    }
}

#[test]
fn a_uuid_keeps_its_hyphens_only_from_format_3() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --in-format 2 --gateways 1"));
    let (caller, mut body) = (Caller::spending(&scratch, 1), payment("1:1", "2:1", 7));
    body["end_to_end"] = UUID.into();
    assert!(caller.post("/v1/transfers", "early", &body).text().contains("needs format 3"));
    pay(&caller, "bare", "2:1", 6, &UUID.replace('-', ""));
    scratch.json("amend --timeout 100 format 3", 0);
    caller.post("/v1/transfers", "late", &body).is(200);
    assert_eq!(found(&caller, &format!("/v1/statement?end_to_end={UUID}")), [6, 7]);
}
