//! A lapse ends an attempt and not its key, at a gateway, in a command and in a payroll.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use tallyport_client::unix_ms;
use tallyport_known_issue::known_issue;
use tallyport_protocol::{PROMISE, ShardId};

use super::{
    caller::{Caller, payment},
    keys::{proved, uuid},
};
use crate::harness::{Scratch, eventually};

/// Without `--as` it would wait for the silent shard's entries, and send nothing that could lapse.
const PAYROLL: &str = "transfer --csv pay.csv --name pay.csv --as 2";

/// Home starts nothing for a shard that is silent, and here takes a minute to give it up.
fn patient_network() -> Scratch {
    let scratch = Scratch::new();
    scratch.create_shards(2, |rules| {
        (rules.silence_limit_ms, rules.vote_deadline_ms) = (1_500, 120_000)
    });
    scratch
}

#[test]
fn a_request_that_lapses_after_its_202_is_withdrawn_in_time() {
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
#[known_issue(T42)]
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
fn a_lookup_does_not_turn_a_lapse_into_an_abort() {
    let scratch = patient_network();
    let _dev = scratch.dev("");
    let (caller, replicas) = (Caller::spending(&scratch, 2), scratch.replicas());
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    let (key, reader) = (uuid(0), Caller::reading(&scratch, 2));
    let posted = thread::scope(|scope| {
        let posted = scope.spawn(|| caller.pay(&key, "2:1", "1:1", 1));
        eventually("it is shown as pending", || {
            reader.get(&format!("/v1/transfers/{key}")).text().contains("pending")
                || posted.is_finished()
        });
        posted.join().unwrap()
    });
    ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    assert_eq!(posted.is_problem(429, "overloaded")["retry"], "same_key");
}

#[test]
fn a_body_that_has_waited_behind_a_lapse_is_told_that_it_was_not_sent() {
    let scratch = patient_network();
    let _dev = scratch.dev("");
    let (caller, replicas) = (Caller::spending(&scratch, 2), scratch.replicas());
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    let key = uuid(0);
    let answers = thread::scope(|scope| {
        let other = scope.spawn(|| caller.pay(&key, "2:1", "1:1", 2));
        [caller.pay(&key, "2:1", "1:1", 1), other.join().unwrap()]
    });
    ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    for answer in &answers {
        assert_eq!(answer.is_problem(429, "overloaded")["retry"], "same_key");
    }
    assert_eq!(answers.iter().filter(|it| it.text().contains("/v1/lapses/")).count(), 1);
}

#[test]
fn a_lapse_is_proved_in_time_is_no_outcome_and_leaves_the_key_to_pay_once() {
    let scratch = patient_network();
    let _dev = scratch.dev("");
    let (caller, replicas) = (Caller::spending(&scratch, 2), scratch.replicas());
    let before = scratch.balance("1:1").0;
    ShardId(1).replicas().for_each(|id| replicas.pause(id).unwrap());
    scratch.json("transfer --from 2:1=0.01 --to 1:2=0.01 --timeout 3", 3);

    let (keys, began) = ([uuid(0), uuid(0)], Instant::now());
    let transfer = format!("transfer --from 2:2=0.10 --to 1:1=0.10 --key {}", keys[1]);
    let (posted, ran) = thread::scope(|scope| {
        let ran = scope.spawn(|| scratch.json(&transfer, 3));
        (caller.pay(&keys[0], "2:1", "1:1", 1), ran.join().unwrap())
    });
    assert!(began.elapsed() < PROMISE);
    assert_eq!(posted.is_problem(429, "overloaded")["retry"], "same_key");
    assert_eq!([&ran["outcome"], &ran["doubt"]], ["unknown", "lapsed"]);

    let route = format!("/v1/lapses/{}", keys[0]);
    assert!(posted.text().contains(&route));
    fs::write(scratch.path("fetched"), caller.get(&route).body).unwrap();
    caller.get(&format!("/v1/lapses/{}", uuid(0))).is_problem(404, "not_found");
    for (file, key) in ["fetched", ran["lapse"].as_str().unwrap()].into_iter().zip(&keys) {
        let verdict = scratch.json(&format!("verify {file}"), 3);
        assert!(
            verdict["valid"] == true && verdict["lapsed"][0] == format!("2.{key}"),
            "{verdict}"
        );
    }

    fs::write(scratch.path("pay.csv"), "from,to,amount\n2:3,1:1,100\n").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| scratch.json(&format!("{PAYROLL} --timeout 30"), 0));
        // Its first attempts lapse meanwhile.
        thread::sleep(Duration::from_secs(9));
        ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    });
    for _ in 0..2 {
        assert_eq!(caller.pay(&keys[0], "2:1", "1:1", 1).is(200)["status"], "committed");
        assert_eq!(scratch.json(&transfer, 0)["outcome"], "committed");
    }
    assert_eq!(scratch.balance("1:1").0, before + 111);
}

/// With this vote deadline, the two minutes before the payroll's own are open too.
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
        scope.spawn(|| scratch.json(&format!("{PAYROLL} --timeout 60"), 0));
        eventually("its attempts have expired", || unix_ms() > end_ms + 3_000);
        ShardId(1).replicas().for_each(|id| replicas.resume(id).unwrap());
    });
    assert_eq!(scratch.balance("1:1").0, before + 100);
}
