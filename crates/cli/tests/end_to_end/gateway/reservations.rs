//! Reservations, through gateways and the command.

use std::thread;

use serde_json::{Value, json};

use super::{
    caller::{Caller, Process, alias, payment},
    keys::{new_folder, uuid},
};
use crate::{
    harness::{OPENING, Scratch, TWO_SHARDS, eventually, replica},
    quick_start::{matches, steps_of},
};

fn reservation(from: &str, to: &str, seconds: u32) -> Value {
    let mut body = payment(from, to, 500);
    body["expires_in_s"] = seconds.into();
    body
}

fn path(id: &Value, verb: &str) -> String {
    format!("/v1/reservations/{}{verb}", id.as_str().unwrap())
}

#[test]
fn the_manuals_example_of_a_reservation_prints_what_it_shows() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    let mut variables = String::new();
    for (command, shown) in
        steps_of(include_str!("../../../../../docs/reservations.md"), "shell-session")
    {
        if let Some((name, _)) = command.strip_prefix("export ").and_then(|it| it.split_once('=')) {
            let value = scratch.shell(&format!("{command}; printf %s \"${name}\"")).stdout;
            variables += &format!("{name}='{value}'\n");
        } else {
            let ran = scratch.shell(&format!("{variables}{command}"));
            assert!(matches(shown, &ran.stdout), "the manual shows\n{shown}\nbut {ran:#?}");
        }
    }
    assert_eq!(scratch.balance("1:7"), (OPENING - 5_230, 0));
}

#[test]
fn of_two_gateways_that_answer_a_reservation_at_once_one_wins_and_each_key_keeps_its_outcome() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    new_folder(&scratch, "second");
    scratch.shell("cp tallyport-dev/cooperatives/2.key second/cooperatives").exits(0);
    let mut process = Process::start(&scratch, "--as 2 --dir second");
    let (payer, first) = (Caller::spending(&scratch, 1), Caller::spending(&scratch, 2));
    let second = Caller::with(&scratch, "second", 2, "spend.token");

    let (id, told) = thread::scope(|scope| {
        let waiting = scope.spawn(|| first.get("/v1/notices?wait=60").is(200));
        let made = payer.post("/v1/reservations", "r", &reservation("1:7", "2:9", 600));
        (made.is(200)["id"].take(), waiting.join().unwrap())
    });
    assert_eq!(told["data"][0]["reservation"], alias(1, &id));
    assert_eq!(first.get("/v1/statement").is(200)["data"], json!([]));
    assert_eq!(scratch.json("audit", 0)["reserved"], 500);

    let accept = |at: &Caller| at.post(&path(&id, "/accept"), "yes", &json!({})).status;
    let reject = |at: &Caller| at.post(&path(&alias(1, &id), "/reject"), "no", &json!({})).status;
    let statuses = thread::scope(|scope| {
        [scope.spawn(|| accept(&first)), scope.spawn(|| reject(&second))]
            .map(|it| it.join().unwrap())
    });
    let (status, paid) = match statuses {
        [200, 402] => ("accepted", 500),
        [402, 200] => ("rejected", 0),
        _ => panic!("the answers got {statuses:?}"),
    };
    process.restart();
    assert_eq!([accept(&second), reject(&first)], statuses);
    second
        .post(&path(&id, "/accept"), "yes", &json!({ "amount": 1 }))
        .is_problem(409, "idempotency_key_reused");
    for caller in [&payer, &first, &second] {
        eventually("it has ended", || caller.get(&path(&id, "")).is(200)["status"] == status);
    }
    assert_eq!([payer.balance("1:7"), first.balance("2:9")], [OPENING - paid, OPENING + paid]);
}

#[test]
fn each_side_can_tell_which_of_two_like_reservations_an_entry_has_paid() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    let [payer, payee] = [1, 2].map(|it| Caller::spending(&scratch, it));
    let body = reservation("1:7", "2:9", 600);
    let [open, paid] = ["r", "s"].map(|key| payer.post("/v1/reservations", key, &body).is(200));
    payee.post(&path(&paid["id"], "/accept"), "a", &json!({})).is(200);
    for (caller, cooperative) in [(&payer, 1), (&payee, 2)] {
        let notice = caller.get("/v1/notices?after=2&wait=60").is(200)["data"][0].take();
        let transfer = caller.get("/v1/statement").is(200)["data"][0]["transfer"].take();
        assert!(transfer.is_string());
        let shown = |it: &Value| caller.get(&path(&it["id"], "")).is(200)["transfer"].take();
        let listed = scratch.json(&format!("reservation notices {cooperative}"), 0);
        let links = [&notice["transfer"], &shown(&paid), &listed["notices"][2]["transfer"]];
        assert_eq!((links, shown(&open)), ([&transfer; 3], Value::Null));
    }
}

#[test]
fn a_wrong_call_about_a_reservation_changes_nothing() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2,3"));
    let [payer, payee, third] = [1, 2, 3].map(|it| Caller::spending(&scratch, it));
    let mut split = reservation("1:7", "2:9", 60);
    split["credits"] =
        json!([{ "account": "2:9", "amount": 1 }, { "account": "2:8", "amount": 499 }]);
    for body in [
        reservation("1:7", "2:9", 0),
        reservation("1:7", "2:9", 2_592_001),
        payment("1:7", "2:9", 1),
        split,
    ] {
        payer.post("/v1/reservations", "r", &body).is_problem(400, "invalid_request");
    }
    let body = reservation("1:7", "2:9", 2_592_000);
    payee.post("/v1/reservations", "r", &body).is_problem(403, "foreign_account");
    let id = payer.post("/v1/reservations", "r", &body).is(200)["id"].take();

    let accept = path(&id, "/accept");
    for body in
        [json!({ "amount": 0 }), json!({ "amount": null }), json!({ "amonut": 1 }), json!([])]
    {
        payee.post(&accept, "a", &body).is_problem(400, "invalid_request");
    }
    payee.post(&accept, "a", &json!({ "amount": 501 })).is_problem(402, "insufficient_funds");
    let part = json!({ "amount": 1 });
    payee.post(&path(&id, "/reject"), "b", &part).is_problem(400, "invalid_request");
    payer.post(&path(&id, "/reject"), "b", &json!({})).is_problem(403, "foreign_account");
    third.post(&accept, "c", &json!({})).is_problem(404, "not_found");
    third.get(&path(&id, "")).is_problem(404, "not_found");
    payee.get("/v1/notices?after=2").is_problem(400, "invalid_request");

    // The same key gives another payer's reservation the same id.
    third.post("/v1/reservations", "r", &reservation("3:7", "2:9", 600)).is(200);
    payee.get("/v1/notices?after=1&wait=60").is(200);
    payee.post(&accept, "d", &json!({})).is_problem(400, "invalid_request");
    assert_eq!(payee.get(&path(&alias(1, &id), "")).is(200)["status"], "open");
}

#[test]
fn an_own_reservation_keeps_its_id_from_another_payer_and_a_late_answer_is_expired() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    let [own, other] = [1, 2].map(|it| Caller::spending(&scratch, it));
    let id =
        own.post("/v1/reservations", "r", &reservation("1:7", "1:8", 600)).is(200)["id"].take();
    other.post("/v1/reservations", "r", &reservation("2:9", "1:5", 600)).is(200);
    own.get("/v1/notices?after=2&wait=60").is(200);
    assert_eq!(own.get(&path(&id, "")).is(200)["payee"], "1:8");
    assert_eq!(
        own.post(&path(&id, "/accept"), "a", &json!({})).is(200)["credits"][0]["account"],
        "1:8"
    );
    assert_eq!(
        scratch.json(&format!("reservation show 1 {}", id.as_str().unwrap()), 0)["paid"],
        500
    );

    // An answer has no co-payer, so a late one lacks no signature.
    for verb in ["/accept", "/reject"] {
        own.post(&path(&alias(2, &id), verb), &uuid(-65), &json!({})).is_problem(402, "expired");
    }
}

#[test]
fn reservations_outlast_a_blackout_and_one_expires_while_the_payees_shard_is_out() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let make = |seconds: u32| {
        let made = scratch.json(&format!("reservation make --from 1:7 --to 2:9 --amount 5.00 --seconds {seconds} --receipt made.receipt"), 0);
        assert_eq!(made["outcome"], "reserved");
        made["name"].as_str().unwrap().to_owned()
    };
    let (kept, unwanted, brief) = (make(3_600), make(3_600), make(3));
    assert_eq!(scratch.json("verify made.receipt", 1)["outcome"], "reserved");
    scratch.run("verify made.receipt").exits(1).says("no proof of payment");

    let replicas = scratch.replicas();
    let all = Vec::from_iter((0..14).map(|it| replica(&format!("{}-{}", it / 7, it % 7))));
    all[..7].iter().for_each(|&id| replicas.kill(id).unwrap());
    eventually("the brief one has expired", || scratch.balance("1:7") == (OPENING, 1_000));
    all[7..].iter().for_each(|&id| replicas.kill(id).unwrap());
    all.iter().for_each(|&id| replicas.restart(id).unwrap());
    eventually("it serves again", || {
        scratch.run("transfer --from 2:1=0.01 --to 1:1=0.01 --full-vote").code == Some(0)
    });

    assert_eq!(
        scratch.abort_reason(&format!("reservation accept 2 {brief}")),
        "no_such_reservation"
    );
    scratch
        .run(&format!("reservation accept 1 {kept}"))
        .exits(2)
        .says("was made for cooperative 1");
    scratch.json(&format!("reservation accept 2 {kept} --amount 2.00 --receipt paid.receipt"), 0);
    assert_eq!(scratch.json("verify paid.receipt", 0)["outcome"], "committed");
    assert_eq!(scratch.json(&format!("reservation reject 2 {unwanted}"), 0)["outcome"], "released");
    assert_eq!(
        [scratch.balance("1:7"), scratch.balance("2:9")],
        [(OPENING - 200, 0), (OPENING + 200, 0)]
    );
    for cooperative in [1, 2] {
        let notices =
            scratch.json(&format!("reservation notices {cooperative} --after 2"), 0)["notices"]
                .take();
        let kinds = Vec::from_iter(notices.as_array().unwrap().iter().map(|it| &it["kind"]));
        assert_eq!(kinds, ["reserved", "expired", "accepted", "rejected"]);
        assert_eq!(scratch.json(&format!("reservation show {cooperative} {kept}"), 0)["paid"], 200);
    }
}
