//! A key with no date pays once, at any gateway or command, whenever it is first sent and whatever fails meanwhile.

use std::{
    collections::BTreeSet,
    fs,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    thread,
};

use serde_json::{Value, json};
use tallyport_client::{UndatedKey, unix_ms};
use tallyport_protocol::ShardId;

use super::{
    batches::{keyed, lines},
    caller::{Caller, Process, Reply, leg, payment},
    keys::{new_folder, new_gateway, proved, uuid},
};
use crate::harness::{ONE_SHARD, OPENING, Ran, Scratch, TWO_SHARDS, eventually};

const ROUTE: &str = "/v1/transfers";

#[track_caller]
fn post(caller: &Caller, path: &str, key: &str, body: &Value) -> Reply {
    caller.post_verbatim(path, key, body).expect("the gateway did not answer")
}

fn find(caller: &Caller, key: &str) -> Reply {
    caller.get(&format!("{ROUTE}?key={key}"))
}

#[test]
fn an_outboxs_own_id_has_one_outcome_at_every_gateway_and_command() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let (_a, first) = new_gateway(&scratch, "a");
    let (body, large) = (payment("1:1", "2:1", 1_000), payment("1:2", "2:2", OPENING + 1));
    assert_eq!(find(&first, "ORDER-2").is_problem(404, "not_found")["known_since_ms"], 0);
    let sent_ms = unix_ms();
    let reply = post(&first, ROUTE, "ORDER-2", &body);
    let paid = reply.is(200);
    assert!(!reply.head.contains("idempotent-replayed"));
    assert!(paid["remembered_until_ms"].as_u64() >= Some(sent_ms + UndatedKey::MEMORY_MS));
    let declined = post(&first, ROUTE, "ORDER-3", &large).is_problem(402, "insufficient_funds");
    assert_eq!(declined["retry"], "never");
    first.pay(&uuid(0), "1:3", "1:2", 5).is(200);

    // This one has a new disk, and a repeat that asks for no wait has its outcome too.
    let (_b, second) = new_gateway(&scratch, "b");
    for caller in [&second, &first] {
        let other = payment("1:1", "2:1", 1_001);
        post(caller, ROUTE, "ORDER-2", &other).is_problem(409, "idempotency_key_reused");
        let reply = post(caller, &format!("{ROUTE}?wait=0"), "\"ORDER-2\"", &body);
        let again = reply.is(200);
        assert!(reply.head.contains("idempotent-replayed: true"));
        assert_eq!([&again["id"], &again["idempotency_key"]], [&paid["id"], &json!("ORDER-2")]);
        assert!(again["remembered_until_ms"].as_u64() > paid["remembered_until_ms"].as_u64());
        let found = find(caller, "ORDER-2").is(200);
        assert_eq!(found["id"], paid["id"]);
        assert!(found["remembered_until_ms"].as_u64() >= again["remembered_until_ms"].as_u64());
        let again = post(caller, ROUTE, "ORDER-3", &large).is_problem(402, "insufficient_funds");
        assert_eq!(again["request"]["id"], declined["request"]["id"]);
        assert_eq!(find(caller, "ORDER-3").is(200)["status"], "aborted");
    }
    assert_eq!(proved(&scratch, &second, &paid, 0)["id"], paid["id"]);
    let command = |amount| format!("transfer --from 1:1={amount} --to 2:1={amount} --key ORDER-2");
    let told = scratch.json(&command("10.00"), 0);
    assert_eq!(told["id"], paid["id"]);
    assert!(told["remembered_until_ms"].as_u64() > paid["remembered_until_ms"].as_u64());
    scratch.run(&command("10.01")).exits(2).says("belongs to another transfer");
    scratch.run(&format!("{} --fast", command("10.00"))).exits(3);
    scratch.run(&command("10.00").replace("--key", "--kye")).exits(3);
    assert_eq!(scratch.balance("2:1"), (OPENING + 1_000, 0));
    assert_eq!(scratch.balance("2:2"), (OPENING, 0));

    // A UUID is one key in either case, and another cooperative's key is its own.
    let key = "0b1e4f6e-4a5c-4d2b-9c1a-7f3e2d1c0b9a";
    let ids =
        [key, &key.to_uppercase()].map(|it| post(&first, ROUTE, it, &body).is(200)["id"].take());
    assert_eq!(ids[0], ids[1]);
    scratch.json("transfer --from 3:1=1.00 --to 2:3=1.00 --key ORDER-2", 0);

    let dated = format!("{}/rent", unix_ms());
    assert_eq!(find(&second, &dated).is_problem(404, "not_found")["known_since_ms"], 0);
    let paid = post(&first, ROUTE, &dated, &body).is(200);
    assert_eq!(find(&second, &dated).is(200), paid);
    assert_eq!(paid.get("remembered_until_ms"), None);
}

#[test]
fn rival_gateways_that_are_killed_and_wiped_pay_each_key_once() {
    const KEYS: usize = 40;
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let [(mut a, first), (mut b, second)] = ["a", "b"].map(|dir| new_gateway(&scratch, dir));
    let ended = AtomicUsize::new(0);
    let outbox = |caller: &Caller| {
        let pay = |number| {
            let (key, body, mut id) = (format!("CBS-{number}"), payment("1:1", "2:1", 1), None);
            eventually("the key has an outcome", || {
                let Some(reply) = caller.post_verbatim(ROUTE, &key, &body) else { return false };
                assert!([200, 202, 429, 503].contains(&reply.status), "{}", reply.text());
                id = (reply.status == 200).then(|| reply.is(200)["id"].to_string());
                id.is_some()
            });
            ended.fetch_add(1, SeqCst);
            id
        };
        Vec::from_iter((0..KEYS).map(pay))
    };
    let told = thread::scope(|scope| {
        let outboxes = [&first, &first, &second, &second].map(|it| scope.spawn(|| outbox(it)));
        for round in 1..=6 {
            eventually("the outboxes go on", || ended.load(SeqCst) >= round * KEYS / 2);
            let (gateway, dir) = if round % 2 == 0 { (&mut a, "a") } else { (&mut b, "b") };
            gateway.kill();
            if round % 3 != 0 {
                fs::remove_dir_all(scratch.path(&format!("{dir}/gateways/1/data"))).unwrap();
            }
            gateway.restart();
        }
        outboxes.map(|it| it.join().unwrap())
    });
    assert!(told.iter().all(|it| *it == told[0]));
    assert_eq!(BTreeSet::from_iter(&told[0]).len(), KEYS);
    assert_eq!(scratch.balance("2:1"), (OPENING + KEYS as u64, 0));
    scratch.json("audit", 0);
}

#[test]
fn an_outage_of_the_payees_shard_spends_no_key_and_is_no_final_no() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let [(_a, first), (_b, second)] = ["a", "b"].map(|dir| new_gateway(&scratch, dir));
    let (replicas, mut body) = (scratch.replicas(), payment("1:1", "2:1", 100));
    body["full_vote"] = json!(true);
    ShardId(0).replicas().for_each(|id| replicas.pause(id).unwrap());

    let mut attempts = BTreeSet::new();
    for caller in [&first, &second, &first] {
        let reply = post(caller, &format!("{ROUTE}?wait=60"), "a&b", &body);
        let problem = reply.is_problem(503, "attempt_aborted");
        let request = &problem["request"];
        assert_eq!([&problem["retry"], &request["status"]], ["same_key", "retryable"]);
        assert_eq!([request.get("id"), request.get("reason")], [None, None]);
        assert!(reply.head.contains("retry-after: 1"));
        assert!(reply.head.contains("location: /v1/transfers?key=a%26b"));
        let proof = proved(&scratch, caller, &request["attempt"], 3);
        assert_eq!(
            [&proof["outcome"], &proof["attempt_reason"]],
            ["retryable", "shard_unavailable"]
        );
        assert!(attempts.insert(request["attempt"]["id"].as_str().unwrap().to_owned()));
        assert_eq!(find(&second, "a%26b").is(200)["attempt"], request["attempt"]);
    }
    post(&second, ROUTE, "a&b", &payment("1:1", "3:1", 100))
        .is_problem(409, "idempotency_key_reused");
    let command = "transfer --from 1:1=1.00 --to 2:1=1.00 --full-vote --key 'a&b' --receipt r";
    assert_eq!(scratch.json(command, 3)["outcome"], "retryable");
    scratch.json("verify r", 3);
    first.post(ROUTE, &uuid(0), &body).is_problem(402, "shard_unavailable");

    ShardId(0).replicas().for_each(|id| replicas.resume(id).unwrap());
    thread::scope(|scope| {
        for caller in [&first, &second] {
            scope.spawn(|| {
                eventually("it pays", || post(caller, ROUTE, "a&b", &body).status == 200)
            });
        }
    });
    assert_eq!(scratch.json(command, 0)["id"], find(&first, "a%26b").is(200)["id"]);
    scratch.json("verify r", 0);
    assert_eq!(scratch.balance("2:1"), (OPENING + 100, 0));

    // Nor is an earlier attempt's id ever a final "no".
    for id in attempts {
        assert_eq!(first.get(&format!("{ROUTE}/{id}")).is(200)["status"], "retryable");
        post(&first, ROUTE, &id, &body).is_problem(503, "attempt_aborted");
        scratch.json(&format!("lookup 1.{id}"), 3);
    }
}

#[test]
fn attempts_that_wait_in_a_killed_gateways_journal_show_no_id_and_never_pay_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let [(mut a, first), (_b, second)] = ["a", "b"].map(|dir| new_gateway(&scratch, dir));
    let (replicas, body) = (scratch.replicas(), payment("1:1", "2:1", 100));
    eventually("it has compared its clock", || first.get("/readyz").status == 200);
    ShardId(1).replicas().for_each(|id| replicas.kill(id).unwrap());
    for _ in 0..2 {
        let pending = post(&first, &format!("{ROUTE}?wait=0"), "CBS-1", &body).is(202);
        assert_eq!([&pending["status"], &pending["idempotency_key"]], ["pending", "CBS-1"]);
        assert_eq!([pending.get("id"), pending.get("remembered_until_ms")], [None, None]);
    }
    find(&second, "CBS-1").is_problem(503, "unavailable");
    let told = scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00 --key CBS-1 --timeout 2", 3);
    assert_eq!((&told["outcome"], told.get("id")), (&json!("unknown"), None));
    a.kill();

    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    eventually("it pays", || post(&second, ROUTE, "CBS-1", &body).status == 200);
    a.restart();
    eventually("both attempts have ended", || {
        first.get("/metrics").text().contains("{outcome=\"void\"} 2\n")
    });
    assert_eq!(
        post(&first, ROUTE, "CBS-1", &body).is(200)["id"],
        find(&second, "CBS-1").is(200)["id"]
    );
    assert_eq!(scratch.balance("2:1"), (OPENING + 100, 0));
}

#[test]
fn a_clock_that_is_weeks_off_sends_no_attempt_and_still_finds_the_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (caller, body) = (Caller::spending(&scratch, 1), payment("1:1", "2:1", 100));
    let paid = post(&caller, ROUTE, "CBS-1", &body).is(200);
    for (dir, error) in [("fast", "+30d"), ("slow", "-30d")] {
        new_folder(&scratch, dir);
        let _gateway = Process::start_with_clock(&scratch, &format!("--as 1 --dir {dir}"), error);
        let wrong = Caller::with(&scratch, dir, 1, "spend.token");
        post(&wrong, ROUTE, "CBS-1", &body).is_problem(503, "clock_wrong");
        assert_eq!(find(&wrong, "CBS-1").is(200)["id"], paid["id"]);
        let command = "transfer --from 1:1=1.00 --to 2:1=1.00 --key CBS-1";
        Ran::of(scratch.command_with_clock(command, error)).exits(3).says("clock is wrong");
    }
    assert_eq!(post(&caller, ROUTE, "CBS-1", &body).is(200)["id"], paid["id"]);
    assert_eq!(scratch.balance("2:1"), (OPENING + 100, 0));
}

#[test]
fn batches_returns_and_reservations_take_undated_keys() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let [payer, payee] = [1, 2].map(|it| Caller::spending(&scratch, it));
    let batch = ["B-1", "B-2", "B-1"].map(|key| keyed(key, payment("1:1", "2:1", 100)));
    let ids = |lines: Vec<Value>| Vec::from_iter(lines.into_iter().map(|mut it| it["id"].take()));
    let paid = ids(lines(&payer, &batch));
    assert!(paid[0].is_string() && paid[0] == paid[2] && paid[0] != paid[1]);
    assert_eq!(ids(lines(&payer, &batch)), paid);

    // The second of each is the command's, or else the gateway's again.
    let name = format!("1.{}", paid[0].as_str().unwrap());
    let back = json!({ "transfer": name, "account": "2:1", "amount": 30, "reason": "AC04" });
    let returned = post(&payee, "/v1/returns", "R-1", &back).is(200);
    let command = format!("return 2:1 {name} --amount 0.30 --reason AC04 --key R-1");
    assert_eq!(scratch.json(&command, 0)["id"], returned["id"]);

    let mut hold = payment("1:1", "2:1", 50);
    hold["expires_in_s"] = json!(600);
    let made = post(&payer, "/v1/reservations", "H-1", &hold).is(200);
    let command = "reservation make --from 1:1 --to 2:1 --amount 0.50 --seconds 600 --key H-1";
    assert_eq!(scratch.json(command, 0)["id"], made["id"]);
    let name = format!("1.{}", made["id"].as_str().unwrap());
    let taken = post(&payee, &format!("/v1/reservations/{name}/accept"), "A-1", &json!({})).is(200);
    assert_eq!(
        scratch.json(&format!("reservation accept 2 {name} --key A-1"), 0)["id"],
        taken["id"]
    );
    post(&payee, &format!("/v1/reservations/{name}/reject"), "A-1", &json!({}))
        .is_problem(409, "idempotency_key_reused");
    assert_eq!(scratch.balance("1:1"), (OPENING - 220, 0));

    let joint = json!({ "debits": [leg("1:2", 1), leg("3:2", 1)], "credits": [leg("2:2", 2)] });
    post(&payer, ROUTE, "J-1", &joint).is_problem(400, "idempotency_key_undated");
    post(&payer, "/v1/accounts/1:2/freeze", "F-1", &json!({}))
        .is_problem(400, "idempotency_key_undated");
    for command in ["transfer --from 1:2=1 --from 3:2=1 --to 2:2=2", "account freeze 1:2"] {
        scratch.run(&format!("{command} --key J-1")).exits(2).says("must say when it was made");
    }
}

#[test]
fn format_2_and_a_full_table_refuse_a_new_key_clearly_and_not_finally() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --in-format 2"));
    let (caller, body) = (Caller::spending(&scratch, 1), payment("1:1", "2:1", 100));
    let command = |key| format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key {key}");
    let problem = post(&caller, ROUTE, "CBS-1", &body).is_problem(400, "once_keys_off");
    assert_eq!(problem["retry"], "when_corrected");
    find(&caller, "CBS-1").is_problem(400, "once_keys_off");
    scratch.run(&command("CBS-1")).exits(3).says("needs format 3");

    scratch.json("amend format 3", 0);
    scratch.json("amend limits 1 --keys 1", 0);
    eventually("the gateway hears of it", || post(&caller, ROUTE, "CBS-1", &body).status == 200);
    let problem = post(&caller, ROUTE, "CBS-2", &body).is_problem(503, "once_keys_full");
    assert_eq!(problem["retry"], "same_key");
    scratch.run(&command("CBS-2")).exits(3).says("as many once-keys");
    post(&caller, ROUTE, "CBS-1", &body).is(200);
    post(&caller, ROUTE, &uuid(0), &body).is(200);
    scratch.json("amend limits 1 --keys 2", 0);
    scratch.json(&command("CBS-2"), 0);
    assert_eq!(scratch.balance("2:1"), (OPENING + 300, 0));
}
