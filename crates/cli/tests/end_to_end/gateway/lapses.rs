//! A request that cannot start ends in a certified abort, at a gateway and in a command. A payroll tries again.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tallyport_client::unix_ms;
use tallyport_protocol::{PROMISE, ShardId};

use super::{
    caller::{Caller, leg, payment},
    keys::{proved, uuid},
};
use crate::harness::{Scratch, eventually};

fn payroll(scratch: &Scratch, timeout_s: u32) -> String {
    format!("{} --timeout {timeout_s}", scratch.payroll("pay.csv", "2:3", "may"))
}

/// Home starts nothing for a shard that is silent, and here takes a minute to give it up.
fn patient_network() -> Scratch {
    let scratch = Scratch::new();
    scratch.create_shards(2, |rules| {
        (rules.silence_limit_ms, rules.vote_deadline_ms) = (1_500, 120_000)
    });
    scratch
}

#[test]
fn a_request_that_lapses_after_its_202_is_cancelled_in_time() {
    let scratch = patient_network();
    let _dev = scratch.dev("");
    let (caller, replicas) = (Caller::spending(&scratch, 2), scratch.replicas());
    let before = scratch.balance("1:1").0;
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    let (key, began) = (uuid(0), Instant::now());
    let body = payment("2:1", "1:1", 1);
    assert_eq!(caller.post("/v1/transfers?wait=0", &key, &body).is(202)["status"], "pending");
    let ended = caller.pay(&key, "2:1", "1:1", 1).is_problem(402, "expired");
    assert!(began.elapsed() < PROMISE);
    assert_eq!(proved(&scratch, &caller, &ended["request"], 1)["reason"], "expired");

    ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    assert_eq!(caller.pay(&uuid(0), "2:1", "1:1", 10).is(200)["status"], "committed");
    assert_eq!(scratch.balance("1:1").0, before + 10);
}

/// The payee's shard is silent only to make home lack room, as overload does.
#[test]
fn a_transfer_that_cannot_start_ends_in_a_certified_abort() {
    let scratch = patient_network();
    let _dev = scratch.dev("");
    let (caller, replicas) = (Caller::spending(&scratch, 2), scratch.replicas());
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    let answer = caller.pay(&uuid(0), "2:1", "1:1", 1);
    ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    proved(&scratch, &caller, &answer.is(402)["request"], 1);
}

#[test]
fn of_two_bodies_that_cannot_start_one_is_aborted_and_the_other_has_lost_its_key() {
    let scratch = patient_network();
    let _dev = scratch.dev("");
    let (caller, replicas) = (Caller::spending(&scratch, 2), scratch.replicas());
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    let key = uuid(0);
    let mut answers = thread::scope(|scope| {
        let other = scope.spawn(|| caller.pay(&key, "2:1", "1:1", 2));
        [caller.pay(&key, "2:1", "1:1", 1), other.join().unwrap()]
    });
    ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    answers.sort_by_key(|it| it.text().contains("idempotency_key_reused"));
    answers[0].is_problem(402, "expired");
    answers[1].is_problem(409, "idempotency_key_reused");
}

#[test]
fn a_joint_transfer_that_all_have_signed_and_that_cannot_start_is_not_called_unsigned() {
    assert_expired_if_signed_at_age(0);
}

#[test]
fn nor_is_one_that_they_signed_in_its_last_seconds() {
    assert_expired_if_signed_at_age(54);
}

#[test]
fn in_format_2_one_that_lacked_a_signature_is_still_told_by_its_date() {
    let scratch = Scratch::new();
    let _dev = scratch.dev("--shards 1 --in-format 2");
    let caller = Caller::spending(&scratch, 1);
    let body = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("1:2", 2)] });
    let ended = caller.post("/v1/transfers", &uuid(-61), &body).is_problem(402, "unsigned");
    assert_eq!(proved(&scratch, &caller, &ended["request"], 1)["reason"], "expired");
}

fn assert_expired_if_signed_at_age(seconds: i64) {
    let scratch = patient_network();
    let _dev = scratch.dev("--gateways 0,2");
    let ([zero, two], replicas) =
        ([0, 2].map(|it| Caller::spending(&scratch, it)), scratch.replicas());
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    let body = json!({ "debits": [leg("2:1", 1), leg("0:1", 1)], "credits": [leg("1:1", 2)] });
    let key = uuid(-seconds);
    let made = two.post("/v1/transfers", &key, &body).is(202);
    let consent = zero.post("/v1/signatures", "", &made["proposal"]).is(200);
    let ended = two.post(&format!("/v1/transfers/{key}/signatures"), "", &consent);
    ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    ended.is_problem(402, "expired");
}

#[test]
fn what_cannot_start_is_aborted_in_time_and_never_pays_but_a_payroll_goes_on() {
    let scratch = patient_network();
    let _dev = scratch.dev("");
    let (caller, replicas) = (Caller::spending(&scratch, 2), scratch.replicas());
    let before = scratch.balance("1:1").0;
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    let (keys, began) = ([uuid(0), uuid(0)], Instant::now());
    let transfer =
        format!("transfer --from 2:2=0.10 --to 1:1=0.10 --key {} --receipt ended", keys[1]);
    let (posted, ran) = thread::scope(|scope| {
        let ran = scope.spawn(|| scratch.json(&transfer, 1));
        (caller.pay(&keys[0], "2:1", "1:1", 1).is_problem(402, "expired"), ran.join().unwrap())
    });
    assert!(began.elapsed() < PROMISE);
    assert_eq!([&posted["retry"], &ran["reason"]], ["new_key", "expired"]);
    assert_eq!(proved(&scratch, &caller, &posted["request"], 1)["reason"], "expired");
    assert_eq!(scratch.json("verify ended", 1)["reason"], "expired");

    fs::write(scratch.path("pay.csv"), "from,to,amount\n2:3,1:1,100\n").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| scratch.json(&payroll(&scratch, 30), 0));
        // Its first attempts lapse meanwhile.
        thread::sleep(Duration::from_secs(9));
        ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    });
    for _ in 0..2 {
        assert_eq!(caller.pay(&keys[0], "2:1", "1:1", 1).is(402), posted);
        assert_eq!(scratch.json(&transfer, 1)["reason"], "expired");
    }
    assert_eq!(scratch.balance("1:1").0, before + 100);
}

#[test]
fn a_payroll_whose_attempts_are_all_cancelled_stops_at_its_timeout_and_is_paid_once_later() {
    let scratch = patient_network();
    let (_dev, replicas) = (scratch.dev("--no-gateways"), scratch.replicas());
    let before = scratch.balance("1:1").0;
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    fs::write(scratch.path("pay.csv"), "from,to,amount\n2:3,1:1,100\n").unwrap();
    scratch.json(&payroll(&scratch, 8), 3);
    ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    scratch.json(&payroll(&scratch, 30), 0);
    assert_eq!(scratch.balance("1:1").0, before + 100);
}

#[test]
fn a_payroll_that_is_stalled_over_the_end_of_a_minute_is_paid_by_one_run() {
    let scratch = patient_network();
    let (_dev, replicas) = (scratch.dev("--no-gateways"), scratch.replicas());
    let before = scratch.balance("1:1").0;
    fs::write(scratch.path("pay.csv"), "from,to,amount\n2:3,1:1,100\n").unwrap();
    eventually("a minute is nearly over", || (30_000..50_000).contains(&(unix_ms() % 60_000)));
    let end_ms = unix_ms().next_multiple_of(60_000);
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    thread::scope(|scope| {
        scope.spawn(|| scratch.json(&payroll(&scratch, 60), 0));
        eventually("its attempts have expired", || unix_ms() > end_ms + 3_000);
        ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    });
    assert_eq!(scratch.balance("1:1").0, before + 100);
}

/// Release 0.2.0 gave out such files.
#[test]
fn a_stored_proof_of_a_lapse_is_valid_and_no_outcome() {
    let first = |list: &Value, field: &str| list[0][field].as_str().unwrap().to_owned();
    let [lapses, receipts]: [Value; 2] = [
        include_str!("../../../../../vectors/lapses.json"),
        include_str!("../../../../../vectors/receipts.json"),
    ]
    .map(|it| serde_json::from_str(it).unwrap());
    let scratch = Scratch::new();
    fs::write(scratch.path("network.toml"), first(&receipts["manifests"], "toml")).unwrap();
    fs::write(scratch.path("lapse"), hex::decode(first(&lapses, "hex")).unwrap()).unwrap();
    let verdict = scratch.json("verify --network network.toml lapse", 3);
    assert_eq!(verdict["valid"], true);
    assert_eq!(
        verdict["lapsed"][0],
        format!("1.{}", lapses[0]["proves"]["ids"][0].as_str().unwrap())
    );
}
