//! A gateway whose clock is minutes wrong says so, and signs nothing that can never run. No wrong date,
//! its own or its shard's, makes it forget a key.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
    time::Duration,
};

use super::{
    caller::{Caller, Process, payment},
    keys::{new_folder, new_gateway, uuid},
};
use crate::harness::{ONE_SHARD, OPENING, Ran, Scratch, eventually};

#[test]
fn a_gateway_with_a_wrong_clock_refuses_new_keys_and_answers_old_ones() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (right, rent) = (Caller::spending(&scratch, 1), uuid(0));
    let paid = right.pay(&rent, "1:1", "2:1", 100).is(200);

    for (seconds, words) in [(-180, "behind"), (180, "ahead of"), (30 * 86_400, "ahead of")] {
        let dir = format!("at{seconds}");
        new_folder(&scratch, &dir);
        let flags = format!("--as 1 --dir {dir}");
        let _gateway = Process::start_with_clock(&scratch, &flags, &format!("{seconds:+}"));
        let wrong = Caller::with(&scratch, &dir, 1, "spend.token");

        // Its caller is on the same machine, and has the same clock.
        let problem = wrong.pay(&uuid(seconds), "1:1", "2:1", 1).is_problem(503, "clock_wrong");
        assert!(problem["detail"].as_str().unwrap().contains(words), "{problem}");
        assert!(problem["detail"].as_str().unwrap().contains("or its shard's"), "{problem}");
        wrong.get("/readyz").is_problem(503, "clock_wrong");
        assert_eq!(wrong.pay(&rent, "1:1", "2:1", 100).is(200), paid);
        assert_eq!(wrong.balance("1:1"), OPENING - 100);
    }
}

/// To this gateway the shard's last block is an hour old, as after an hour's outage.
#[test]
fn a_shard_that_has_halted_is_not_a_wrong_clock() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let replicas = scratch.replicas();
    let silent = Vec::from_iter(replicas.folder().replicas().take(3));
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());

    let _gateway = Process::start_with_clock(&scratch, "--as 1", "+3600");
    let (caller, body) = (Caller::spending(&scratch, 1), payment("1:1", "2:1", 1));
    assert_eq!(
        caller.post("/v1/transfers?wait=0", &uuid(3_600), &body).is(202)["status"],
        "pending"
    );
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
}

#[test]
fn a_fast_clock_that_has_yet_to_be_compared_aborts_no_fresh_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let replicas = scratch.replicas();
    let silent = Vec::from_iter(replicas.folder().replicas().take(3));
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());

    let _gateway = Process::start_with_clock(&scratch, "--as 1", "+180");
    let (caller, key, body) = (Caller::spending(&scratch, 1), uuid(0), payment("1:1", "2:1", 1));
    caller.post("/v1/transfers?wait=0", &key, &body);
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    caller.post("/v1/transfers", &key, &body).is_problem(503, "clock_wrong");
}

#[test]
fn in_format_2_a_command_whose_clock_is_too_fast_for_its_id_says_so_and_spends_nothing() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    let pay = "transfer --from 1:1=1 --to 2:1=1 --timeout 120";
    let fast = |arguments: &str| Ran::of(scratch.command_with_clock(arguments, "+27"));
    fast(pay).exits(2).says("clock is wrong");
    let keyed = format!("{pay} --key {}", uuid(27));
    fast(&keyed).exits(3).says("clock is wrong");
    fast(&format!("{pay} --key {}", uuid(0))).exits(0);
    scratch.run(&keyed).exits(0);
}

/// To them the shard's date is that far behind, as when slow clocks hold it back.
#[test]
fn a_clock_that_is_under_a_minute_ahead_of_its_shard_pays_at_once_and_aborts_no_key_as_late() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start_with_clock(&scratch, "--as 1", "+50");
    let (caller, body) = (Caller::spending(&scratch, 1), payment("1:1", "2:1", 1));
    eventually("it is ready", || caller.get("/readyz").status == 200);
    caller.post("/v1/transfers?wait=10", &uuid(50), &body).is(200);
    caller.post("/v1/transfers", &uuid(-15), &body).is_problem(503, "clock_wrong");
    caller.post("/v1/transfers", &uuid(80), &body).is_problem(429, "idempotency_key_premature");

    let pay = "transfer --from 1:1=1 --to 2:1=1 --timeout 10";
    let ahead = |by, arguments: &str| Ran::of(scratch.command_with_clock(arguments, by));
    ahead("+50", pay).exits(0);
    let keyed = format!("{pay} --key {}", uuid(-15));
    ahead("+50", &keyed).exits(3).says("clock is wrong");
    ahead("+70", pay).exits(2).says("clock is wrong");
    scratch.run(&keyed).exits(0);
}

#[test]
fn in_format_2_a_key_that_is_over_ten_seconds_ahead_is_held_and_then_pays() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --in-format 2"));
    let (caller, body) = (Caller::spending(&scratch, 1), payment("1:1", "2:1", 1));
    let key = uuid(22);
    caller.post("/v1/transfers?wait=2", &key, &body).is(202);
    caller.post("/v1/transfers?wait=60", &key, &body).is(200);
}

/// A 400 says that the key is at fault, and its caller would make another. Both would pay.
#[test]
fn a_slow_clock_does_not_blame_a_key_that_is_pending_elsewhere_while_the_shard_is_halted() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let replicas = scratch.replicas();
    let silent = Vec::from_iter(replicas.folder().replicas().take(3));
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());
    new_folder(&scratch, "slow");
    let _gateway = Process::start_with_clock(&scratch, "--as 1 --dir slow", "-180");

    let (rent, body) = (uuid(0), payment("1:1", "2:1", 1));
    Caller::spending(&scratch, 1).post("/v1/transfers?wait=0", &rent, &body).is(202);
    let repeat =
        Caller::with(&scratch, "slow", 1, "spend.token").post("/v1/transfers", &rent, &body);
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    assert_eq!(repeat.is_problem(503, "unavailable")["retry"], "same_key");
}

#[test]
fn a_block_dated_over_a_month_ahead_makes_no_key_forgotten() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let mut gateway = Process::start(&scratch, "--as 1");
    let (caller, rent) = (Caller::spending(&scratch, 1), uuid(0));
    let paid = caller.pay(&rent, "1:1", "2:1", 100).is(200);
    drop(dev);

    let dev = scratch.dev_with_clock("--no-gateways", "+40d");
    caller
        .post("/v1/transfers?wait=60", &uuid(-61), &payment("1:2", "2:2", 1))
        .is_problem(402, "expired");
    drop(dev);

    let _dev = scratch.dev("--no-gateways");
    gateway.restart();
    assert_eq!(caller.pay(&rent, "1:1", "2:1", 100).is(200), paid);
    assert_eq!(caller.get(paid["receipt"].as_str().unwrap()).status, 200);
    eventually("it is ready", || caller.get("/readyz").status == 200);
    caller.pay("later", "1:1", "2:1", 1).is(200);
    assert_eq!(caller.balance("1:1"), OPENING - 101);
}

/// Once the clocks are right, the key is too early to be sent in format 2, but not early enough to be refused.
#[test]
fn a_key_that_paid_while_every_clock_was_ahead_has_its_outcome_before_its_date_comes() {
    pay_while_every_clock_is_ahead_and_repeat(2);
    pay_while_every_clock_is_ahead_and_repeat(3);
}

fn pay_while_every_clock_is_ahead_and_repeat(format: u32) {
    let scratch = Scratch::new();
    scratch.set_clocks("+80");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --in-format {format}"));
    let rent = uuid(59);
    let paid = Caller::spending(&scratch, 1).pay(&rent, "1:1", "2:1", 100).is(200);

    scratch.set_clocks("+0");
    let (_other, other) = new_gateway(&scratch, "other");
    eventually("the shard's date is right", || other.get("/readyz").status == 200);
    assert_eq!(other.pay(&rent, "1:1", "2:1", 100).is(200), paid);
    assert_eq!(other.balance("1:1"), OPENING - 100);
}

#[test]
fn a_transfer_that_is_open_when_every_clock_steps_back_is_decided_within_ten_seconds() {
    let scratch = Scratch::new();
    scratch.set_clocks("+80");
    let _dev = scratch.dev_with_set_clock(ONE_SHARD);
    let (caller, replicas) = (Caller::spending(&scratch, 1), scratch.replicas());
    assert_eq!(caller.balance("1:1"), OPENING);
    let silent = Vec::from_iter(replicas.folder().replicas());
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());
    let (rent, body) = (uuid(80), payment("1:1", "2:1", 100));
    caller.post("/v1/transfers?wait=0", &rent, &body).is(202);

    scratch.set_clocks("+0");
    thread::sleep(Duration::from_secs(3));
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    eventually("the shard's date is right", || caller.get("/readyz").status == 200);
    let repeat = caller.post("/v1/transfers?wait=10", &rent, &body);
    assert!(matches!(repeat.status, 200 | 402), "{}", repeat.text());
}

/// The key was made while every clock was ahead.
#[test]
fn a_key_that_is_first_sent_after_every_clock_has_stepped_back_is_answered_within_ten_seconds() {
    let scratch = Scratch::new();
    scratch.set_clocks("+80");
    let _dev = scratch.dev_with_set_clock(ONE_SHARD);
    assert_eq!(Caller::spending(&scratch, 1).balance("1:1"), OPENING);

    scratch.set_clocks("+0");
    let (_other, other) = new_gateway(&scratch, "other");
    eventually("the shard's date is right", || other.get("/readyz").status == 200);
    let answer = other.post("/v1/transfers?wait=10", &uuid(50), &payment("1:1", "2:1", 100));
    assert!(matches!(answer.status, 200 | 402), "{}", answer.text());
}

/// The error is an hour, so no wait here could outlast it. One transfer is in the store of a gateway that is down,
/// one is on file for `retry`, and one is that of a command which still runs.
#[test]
fn so_is_one_that_a_stopped_gateway_or_a_command_had_sent() {
    let scratch = Scratch::new();
    scratch.set_clocks("+3600");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways"));
    let replicas = scratch.replicas();
    let silent = Vec::from_iter(replicas.folder().replicas());
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());

    let gateway = Process::start_with_clock(&scratch, "--as 1", "+3600");
    let (rent, body) = (uuid(3_600), payment("1:1", "2:1", 100));
    Caller::spending(&scratch, 1).post("/v1/transfers?wait=0", &rent, &body).is(202);
    drop(gateway);
    let [(mut killed, id), (mut running, _)] = [(); 2].map(|()| {
        let mut command =
            scratch.command_with_set_clock("transfer --from 1:1=1 --to 2:1=1 --timeout 120");
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut notes = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        let id = notes.find_map(|line| Some(line.unwrap().split_once("Sending ")?.1.to_owned()));
        (child, id.unwrap())
    });
    killed.kill().unwrap();
    killed.wait().unwrap();

    scratch.set_clocks("+0");
    thread::sleep(Duration::from_secs(3));
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    assert_eq!(running.wait().unwrap().code(), Some(1));
    assert_eq!(scratch.abort_reason(&format!("retry {id} --timeout 120")), "expired");
    let _gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    caller.post("/v1/transfers?wait=60", &rent, &body).is_problem(402, "expired");
    assert_eq!(caller.balance("1:1"), OPENING);
}

/// Its first pulse fails, and the next is up to a second away.
#[test]
fn a_gateway_that_started_before_its_shard_calls_an_early_key_early_as_soon_as_the_shard_answers() {
    let scratch = Scratch::new();
    scratch.create();
    let _gateway = Process::start(&scratch, "--as 1");
    let _dev = scratch.dev("--no-gateways");
    let caller = Caller::spending(&scratch, 1);
    let early = caller.post("/v1/transfers?wait=60", &uuid(600), &payment("1:1", "2:1", 1));
    early.is_problem(429, "idempotency_key_premature");
}
