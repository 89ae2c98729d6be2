//! One key has one outcome, at any of a cooperative's gateways and whatever becomes of their disks.

use std::{fs, thread, time::Duration};

use serde_json::{Value, json};
use tallyport_client::unix_ms;
use tallyport_protocol::{Receipt, RequestId};

use super::caller::{Caller, Process, leg, payment};
use crate::harness::{ONE_SHARD, OPENING, Ran, Scratch, TWO_SHARDS, eventually, replica};

/// Starts a gateway of cooperative 1 in a new folder, which has only the manifest and its key.
pub fn new_gateway(scratch: &Scratch, dir: &str) -> (Process, Caller) {
    new_folder(scratch, dir);
    let gateway = Process::start(scratch, &format!("--as 1 --dir {dir}"));
    (gateway, Caller::with(scratch, dir, 1, "spend.token"))
}

pub fn gateway_with_little_room(scratch: &Scratch) -> (Process, Caller) {
    new_folder(scratch, "new");
    let gateway = Process::start(scratch, "--as 1 --dir new --max-pending 3");
    (gateway, Caller::with(scratch, "new", 1, "spend.token"))
}

pub fn new_folder(scratch: &Scratch, dir: &str) {
    let copy = format!(
        "mkdir -p {dir}/cooperatives && cp tallyport-dev/network.toml {dir} && \
         cp tallyport-dev/cooperatives/1.key {dir}/cooperatives"
    );
    scratch.shell(&copy).exits(0);
}

/// A UUIDv7 that was made this many seconds from now.
pub fn uuid(seconds: i64) -> String {
    RequestId::new(unix_ms().saturating_add_signed(seconds * 1_000), &mut rand::rng()).to_string()
}

/// What a gateway's copy of a receipt proves.
pub fn proved(scratch: &Scratch, caller: &Caller, request: &Value, code: i32) -> Value {
    let receipt = caller.get(request["receipt"].as_str().unwrap());
    fs::write(scratch.path("receipt"), receipt.body).unwrap();
    scratch.json("verify receipt", code)
}

#[test]
fn a_key_sent_to_two_gateways_and_then_to_one_with_a_new_disk_pays_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let [(_a, first), (_b, second)] = ["a", "b"].map(|dir| new_gateway(&scratch, dir));
    let (rent, car) = (uuid(0), format!("{}/car", unix_ms()));
    let paid = first.pay(&rent, "1:1", "2:1", 100).is(200);
    let declined = first.pay(&car, "1:1", "2:1", OPENING).is_problem(402, "insufficient_funds");
    first.pay("savings", "1:2", "1:1", 100).is(200);
    let receipt = proved(&scratch, &first, &paid, 0);

    let (_c, third) = new_gateway(&scratch, "c");
    for caller in [&second, &third] {
        assert_eq!(caller.pay(&rent, "1:1", "2:1", 100).is(200), paid);
        assert_eq!(caller.pay(&car, "1:1", "2:1", OPENING).is(402), declined);
        assert_eq!(proved(&scratch, caller, &paid, 0), receipt);
    }
    assert_eq!(scratch.balance("2:1"), (OPENING + 100, 0));

    // This one is asked by id first, and then for another body first.
    let (_d, fourth) = new_gateway(&scratch, "d");
    assert_eq!(fourth.get(&format!("/v1/transfers/{rent}")).is(200), paid);
    assert_eq!(proved(&scratch, &fourth, &paid, 0), receipt);
    fourth.get(&format!("/v1/transfers/{}", uuid(0))).is_problem(404, "not_found");
    fourth.pay(&rent, "1:1", "2:1", 101).is_problem(409, "idempotency_key_reused");
    assert_eq!(fourth.pay(&rent, "1:1", "2:1", 100).is(200), paid);
    assert_eq!(scratch.balance("2:1"), (OPENING + 100, 0));
}

#[test]
fn a_key_that_cannot_be_made_safe_is_refused_and_one_that_is_late_never_pays() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (caller, body) = (Caller::spending(&scratch, 1), payment("1:1", "2:1", 100));
    for key in ["2027-05-31T09:00:00/rent-01", "1811754000/rent-01"] {
        let reply = caller.post_verbatim("/v1/transfers", key, &body).unwrap();
        let problem = reply.is_problem(400, "idempotency_key_undated");
        assert!(problem["next"].as_str().unwrap().contains("UUIDv7"), "{problem}");
    }
    caller.post("/v1/transfers", &uuid(600), &body).is_problem(429, "idempotency_key_premature");

    let late = caller.post("/v1/transfers", &uuid(-61), &body).is_problem(402, "expired");
    assert_eq!(proved(&scratch, &caller, &late["request"], 1)["reason"], "expired");
    assert_eq!(caller.balance("1:1"), OPENING);

    // The caller's clock is only a little fast.
    caller.post("/v1/transfers?wait=60", &uuid(12), &body).is(200);
}

/// This shard's date is as a lying leader could make it, so the request itself would commit.
#[test]
fn a_late_key_never_pays_at_a_shard_whose_date_is_behind() {
    let scratch = Scratch::new();
    scratch.create();
    let _dev = scratch.dev_with_clock("--no-gateways", "-10");
    let (_gateway, caller) = new_gateway(&scratch, "right");
    let late = caller.pay(&uuid(-61), "1:1", "2:1", 100).is_problem(402, "expired");
    assert_eq!(proved(&scratch, &caller, &late["request"], 1)["reason"], "expired");

    let key = uuid(-61);
    let command = format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key {key}");
    for command in [&command, &command, &format!("retry {key}")] {
        assert_eq!(scratch.abort_reason(command), "expired");
    }
    caller.pay(&key, "1:1", "2:1", 100).is_problem(402, "expired");
    assert_eq!(caller.balance("1:1"), OPENING);
}

/// A lying leader could commit the request itself for 2.5 s, so what matters is which of the two leaves.
#[test]
fn a_command_whose_clock_is_slow_sends_only_the_cancellation_of_a_late_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let pay = format!("transfer --from 1:1=1 --to 2:1=1 --key {} --receipt late", uuid(-61));
    Ran::of(scratch.command_with_clock(&pay, "-20")).exits(1).says("expired");
    let receipt = Receipt::from_file(&fs::read(scratch.path("late")).unwrap()).unwrap();
    assert!(receipt.request.is_cancellation());
}

/// Home takes the key 10 s after this clock says that it would, which is more than a client's patience.
#[test]
fn a_command_whose_clock_is_fast_waits_until_home_takes_an_early_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways --in-format 2"));
    let pay = format!("transfer --from 1:1=1 --to 2:1=1 --key {} --timeout 60", uuid(22));
    Ran::of(scratch.command_with_clock(&pay, "+10")).exits(0);
}

#[test]
fn a_key_that_was_in_time_keeps_its_outcome_once_it_has_expired() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1"));
    let (caller, key) = (Caller::spending(&scratch, 1), uuid(-40));
    let paid = caller.pay(&key, "1:1", "2:1", 100).is(200);
    let expires_ms = paid["expires_ms"].as_u64().unwrap();
    thread::sleep(Duration::from_millis((expires_ms + 500).saturating_sub(unix_ms())));

    let (_other, other) = new_gateway(&scratch, "other");
    assert_eq!(other.pay(&key, "1:1", "2:1", 100).is(200), paid);
    let command = format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key {key}");
    scratch.run(&command).exits(0).says("Committed");
    scratch.run(&format!("retry {key}")).exits(0).says("Committed");
    assert_eq!(caller.balance("1:1"), OPENING - 100);
}

#[test]
fn a_key_whose_time_home_has_forgotten_gets_its_outcome_or_never_paid() {
    let scratch = Scratch::new();
    scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let _dev = scratch.dev("--gateways 1");
    let caller = Caller::spending(&scratch, 1);
    let (used, unused) = (uuid(-102), uuid(-101));
    let expired = caller.pay(&used, "1:1", "2:1", 100).is_problem(402, "expired");
    caller.pay(&uuid(-100), "1:1", "2:1", 100).is_problem(402, "expired");
    (0..8).for_each(|number| drop(caller.pay(&number.to_string(), "1:2", "2:2", 1).is(200)));

    let (_new, elsewhere) = new_gateway(&scratch, "new");
    assert_eq!(elsewhere.pay(&used, "1:1", "2:1", 100).is(402), expired);
    for caller in [&caller, &elsewhere] {
        let never = caller.pay(&unused, "1:1", "2:1", 100).is_problem(402, "too_late");
        assert_eq!(
            (&never["retry"], &never["request"]["status"]),
            (&json!("new_key"), &json!("aborted"))
        );
    }
    let command = format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key {unused}");
    assert_eq!(scratch.abort_reason(&command), "too_late");
    assert_eq!(caller.balance("1:1"), OPENING);
}

#[test]
fn a_key_that_came_too_late_has_a_receipt_that_anyone_can_verify() {
    let scratch = Scratch::new();
    scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let _dev = scratch.dev("--gateways 1");
    let caller = Caller::spending(&scratch, 1);
    let [before, unused, after] = [-102, -101, -100].map(uuid);
    for key in [&before, &after] {
        caller.pay(key, "1:1", "2:1", 100).is_problem(402, "expired");
    }
    (0..8).for_each(|number| drop(caller.pay(&number.to_string(), "1:2", "2:2", 1).is(200)));
    let late = caller.pay(&unused, "1:1", "2:1", 100).is_problem(402, "too_late");

    let (replicas, (_new, elsewhere)) = (scratch.replicas(), new_gateway(&scratch, "new"));
    ["0-0", "0-1"].iter().for_each(|name| replicas.kill(replica(name)).unwrap());
    let download = |path: &str, file: &str| {
        std::fs::write(scratch.path(file), elsewhere.get(path).body).unwrap();
    };
    download(late["request"]["receipt"].as_str().unwrap(), "served");
    scratch.run(&format!("lookup {unused} --as 1 --receipt written")).exits(1);
    download(&format!("/v1/receipts/{before}"), "decided");
    for (file, id, reason) in [
        ("served", &unused, "too_late"),
        ("written", &unused, "too_late"),
        ("decided", &before, "expired"),
    ] {
        let proved = scratch.run(&format!("verify {file} --json")).exits(1).json();
        let told = ["valid", "submitter", "id", "reason"].map(|name| proved[name].clone());
        assert_eq!(told, [json!(true), json!(1), json!(id), json!(reason)], "{file}");
    }
}

#[test]
fn only_the_ledger_calls_a_transfer_unsigned() {
    leave_a_transfer_unsigned(3, "not_signed");
}

#[test]
fn in_format_2_too_only_the_ledger_calls_a_transfer_unsigned() {
    leave_a_transfer_unsigned(2, "expired");
}

fn leave_a_transfer_unsigned(format: u32, certified_reason: &str) {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2 --in-format {format}"));
    let [one, two] = [1, 2].map(|cooperative| Caller::spending(&scratch, cooperative));
    let (mut other_gateway, other) = new_gateway(&scratch, "other");
    let body = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("0:1", 2)] });
    let propose = |caller: &Caller, key: &str| caller.post("/v1/transfers", key, &body);
    let sign = |key: &str, made: &Value| {
        let consent = two.post("/v1/signatures", "", &made["proposal"]).is(200);
        one.post(&format!("/v1/transfers/{key}/signatures"), "", &consent)
    };

    // Both gateways wait for signatures, and only one is given any. The other is away until too late.
    let (signed, unsigned) = (uuid(-40), uuid(-40));
    let made = propose(&other, &signed).is(202);
    other_gateway.kill();
    assert_eq!(propose(&one, &signed).is(202), made);
    let paid = sign(&signed, &made).is(200);
    let waiting = propose(&one, &unsigned).is(202);
    eventually("it lapses", || {
        one.get(&format!("/v1/transfers/{unsigned}")).is(200)["status"] == "aborted"
    });
    other_gateway.restart();
    assert_eq!(propose(&other, &signed).is(200), paid);

    let lapsed = sign(&unsigned, &waiting).is_problem(402, "unsigned");
    assert_eq!(lapsed["retry"], "new_key");
    assert_eq!(propose(&other, &unsigned).is(402), lapsed);
    assert_eq!(proved(&scratch, &other, &lapsed["request"], 1)["reason"], certified_reason);
    assert_eq!([one.balance("1:1"), two.balance("2:1")], [OPENING - 1; 2]);
}

#[test]
fn a_joint_transfer_that_was_signed_in_time_and_outlasts_a_stall_is_not_called_unsigned() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 2"));
    let ((mut gateway, one), two) = (new_gateway(&scratch, "one"), Caller::spending(&scratch, 2));
    let body = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("0:1", 2)] });
    let key = uuid(-30);
    let made = one.post("/v1/transfers", &key, &body).is(202);
    let consent = two.post("/v1/signatures", "", &made["proposal"]).is(200);
    drop(dev);
    let signed = one.post(&format!("/v1/transfers/{key}/signatures?wait=0"), "", &consent).is(202);
    assert_eq!(signed["status"], "pending");
    gateway.kill();
    let expires_ms = made["expires_ms"].as_u64().unwrap();
    thread::sleep(Duration::from_millis((expires_ms + 500).saturating_sub(unix_ms())));

    let _dev = scratch.dev("--no-gateways");
    gateway.restart();
    one.post("/v1/transfers?wait=60", &key, &body).is_problem(402, "expired");
}

/// By the shard's date the key has 9 s left.
#[test]
fn a_late_signature_completes_nothing_at_a_shard_whose_date_is_behind() {
    let scratch = Scratch::new();
    scratch.create();
    let _dev = scratch.dev_with_clock("--gateways 2", "-10");
    let ((_gateway, one), two) = (new_gateway(&scratch, "right"), Caller::spending(&scratch, 2));
    let body = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("0:1", 2)] });
    let key = uuid(-61);
    let mut proposal = body.clone();
    proposal["id"] = json!(key);
    proposal["reference"] = json!("");
    proposal["expires_ms"] = json!(key.parse::<RequestId>().unwrap().time_ms() + 60_000);
    let consent = two.post("/v1/signatures", "", &proposal).is(200);
    one.post("/v1/transfers", &key, &body);
    one.post(&format!("/v1/transfers/{key}/signatures"), "", &consent).is_problem(402, "unsigned");
    assert_eq!(one.balance("1:1"), OPENING);
}

#[test]
fn a_joint_transfer_that_paid_keeps_its_receipt_and_its_key_once_it_has_expired() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    let [one, two] = [1, 2].map(|cooperative| Caller::spending(&scratch, cooperative));
    let body = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("0:1", 2)] });
    let key = uuid(-40);
    let made = one.post("/v1/transfers", &key, &body).is(202);
    let consent = two.post("/v1/signatures", "", &made["proposal"]).is(200);
    let paid = one.post(&format!("/v1/transfers/{key}/signatures"), "", &consent).is(200);
    let expires_ms = paid["expires_ms"].as_u64().unwrap();
    thread::sleep(Duration::from_millis((expires_ms + 500).saturating_sub(unix_ms())));

    let [(_a, first), (_b, second)] = ["a", "b"].map(|dir| new_gateway(&scratch, dir));
    second.pay(&key, "1:1", "2:1", 100).is_problem(409, "idempotency_key_reused");
    for caller in [&first, &second] {
        assert_eq!(caller.post("/v1/transfers", &key, &body).is(200), paid);
        assert_eq!(proved(&scratch, caller, &paid, 0), proved(&scratch, &one, &paid, 0));
    }
    scratch.run(&format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key {key}")).exits(2);
    let command = format!("transfer --from 1:1=0.01 --from 2:1=0.01 --to 0:1=0.02 --key {key}");
    scratch.run(&command).exits(0).says("Committed");
    assert_eq!([one.balance("1:1"), two.balance("2:1")], [OPENING - 1; 2]);
}

#[test]
fn a_joint_transfer_that_was_completed_elsewhere_asks_for_no_signatures() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let [one, two] = [1, 2].map(|cooperative| Caller::spending(&scratch, cooperative));
    let body = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("0:1", 2)] });
    let key = uuid(-3);
    let made = one.post("/v1/transfers", &key, &body).is(202);
    let consent = two.post("/v1/signatures", "", &made["proposal"]).is(200);
    let paid = one.post(&format!("/v1/transfers/{key}/signatures"), "", &consent).is(200);

    let (_other, other) = new_gateway(&scratch, "other");
    assert_eq!(other.post("/v1/transfers", &key, &body).is(200), paid);
}

#[test]
fn a_caller_reads_its_own_writes_at_another_gateway() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (caller, (_other, other)) = (Caller::spending(&scratch, 1), new_gateway(&scratch, "other"));
    let having_seen = |seen: &str| {
        let flags = vec!["--header".to_owned(), format!("Tallyport-Seen: {seen}")];
        Caller { flags, ..other.clone() }.get("/v1/accounts/1:1")
    };
    let paid = caller.pay("rent", "1:1", "2:1", 100);
    let seen = paid.head.lines().find_map(|line| line.strip_prefix("tallyport-seen: ")).unwrap();
    assert!(seen.parse().ok() >= paid.is(200)["heights"]["0"].as_u64(), "{paid:?}");
    assert_eq!(having_seen(seen).is(200)["balance"], OPENING - 100);

    // No balance is served from before a block, even one that the shard has yet to make.
    having_seen("1000000000").is_problem(400, "invalid_request");
    assert_eq!(other.balance("1:1"), OPENING - 100);
}

#[test]
fn a_lookup_reflects_what_its_caller_has_seen_at_another_gateway() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (caller, (_other, other)) = (Caller::spending(&scratch, 1), new_gateway(&scratch, "other"));
    let paid = caller.pay("rent", "1:1", "2:1", 100);
    let seen = paid.head.lines().find_map(|line| line.strip_prefix("tallyport-seen: ")).unwrap();
    let having_seen = |seen: &str, path: &str| {
        let flags = vec!["--header".to_owned(), format!("Tallyport-Seen: {seen}")];
        Caller { flags, ..other.clone() }.get(path)
    };
    let id = paid.is(200)["id"].as_str().unwrap().to_owned();
    assert_eq!(having_seen(seen, &format!("/v1/transfers/{id}")).is(200)["status"], "committed");

    // Nothing is denied from before a block, even one that the shard has yet to make.
    for kind in ["transfers", "account-changes", "receipts"] {
        let path = format!("/v1/{kind}/{}", uuid(0));
        having_seen(seen, &path).is_problem(404, "not_found");
        having_seen("1000000000", &path).is_problem(400, "invalid_request");
    }
}

#[test]
fn the_receipt_of_a_pending_transfer_is_worth_asking_for_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let caller = Caller::spending(&scratch, 1);
    caller.pay("first", "1:1", "2:1", 100).is(200);
    let (replicas, silent) = (scratch.replicas(), ["0-0", "0-1", "0-2"].map(replica));
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());
    let key = uuid(0);
    caller.post("/v1/transfers?wait=0", &key, &payment("1:1", "2:1", 100)).is(202);
    let receipt = format!("/v1/receipts/{key}");
    caller.get(&receipt).is_problem(503, "unavailable");
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    eventually("it has the receipt", || caller.get(&receipt).status == 200);
}

/// The replicas that still answer could all be behind the commit, for all that the gateway can tell.
#[test]
fn a_gateway_with_a_new_disk_serves_no_balance_until_its_shard_has_made_a_block() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (replicas, silent) = (scratch.replicas(), ["0-0", "0-1", "0-2"].map(replica));
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());
    let (_gateway, caller) = new_gateway(&scratch, "new");
    caller.get("/v1/accounts/1:1").is_problem(503, "unavailable");
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    eventually("it serves balances", || caller.get("/v1/accounts/1:1").status == 200);
}

/// A gateway that has yet to hear the ledger cannot know which of two bodies has the key.
#[test]
fn the_body_that_paid_is_not_refused_while_another_is_open_under_its_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (key, paid_body, other_body) =
        (uuid(0), payment("1:1", "2:1", 100), payment("1:1", "2:1", 101));
    let paid = Caller::spending(&scratch, 1).post("/v1/transfers", &key, &paid_body).is(200);

    let (_new, caller) = new_gateway(&scratch, "new");
    assert_eq!(caller.balance("1:1"), OPENING - 100);
    let (replicas, all) = (scratch.replicas(), (0..7).map(|index| replica(&format!("0-{index}"))));
    all.clone().for_each(|id| replicas.pause(id).unwrap());
    caller.post("/v1/transfers?wait=0", &key, &other_body).is(202);
    let early = caller.post("/v1/transfers?wait=0", &key, &paid_body);
    all.for_each(|id| replicas.resume(id).unwrap());
    assert_eq!(early.is_problem(503, "unavailable")["retry"], "same_key");

    assert_eq!(caller.post("/v1/transfers?wait=60", &key, &paid_body).is(200), paid);
    caller.post("/v1/transfers", &key, &other_body).is_problem(409, "idempotency_key_reused");
}

/// Four replicas can decide nothing, and can still prove what was decided.
#[test]
fn a_repeat_of_a_decided_key_does_not_wait_for_room_behind_undecided_ones() {
    let scratch = Scratch::new();
    scratch.create_with_rules(|rules| rules.remembered_ids = 4);
    let _dev = scratch.dev("--gateways 1");
    let (key, body) = (uuid(-61), payment("1:1", "2:1", 100));
    let expired = Caller::spending(&scratch, 1).post("/v1/transfers", &key, &body).is(402);
    let (live_key, live_body) = (uuid(-3), payment("1:2", "2:1", 100));
    let paid = Caller::spending(&scratch, 1).post("/v1/transfers", &live_key, &live_body).is(200);

    let (_new, caller) = gateway_with_little_room(&scratch);
    assert_eq!(caller.balance("1:1"), OPENING);
    let (replicas, silent) = (scratch.replicas(), ["0-0", "0-1", "0-2"].map(replica));
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());
    eventually("it has no room", || {
        caller.post("/v1/transfers?wait=0", &uuid(0), &body).status == 429
    });
    let repeated = caller.post("/v1/transfers?wait=10", &key, &body);
    // These few tries end long before the key expires, after which it would need no room.
    let mut tries = (0..5).map(|_| caller.post("/v1/transfers", &live_key, &live_body));
    let answered = tries.find(|reply| reply.status != 429);
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    assert_eq!(answered.expect("it was refused").is(200), paid);
    assert_eq!(repeated.is(402), expired);
}
