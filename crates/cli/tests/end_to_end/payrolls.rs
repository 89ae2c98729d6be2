//! A payroll from a file pays nobody twice, however often it is run and wherever it is killed.

use std::{
    fs,
    process::{Child, Stdio},
    thread,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tallyport::local::LocalNetwork;
use tallyport_client::unix_ms;
use tallyport_known_issue::known_issue;
use tallyport_protocol::{Digest, RequestId, ShardId, SignedRequest, decode, encode};

use crate::{
    bad_input::assert_refused,
    harness::{ONE_SHARD, OPENING, Ran, Scratch, TWO_SHARDS, eventually, replica},
};

const AS_ONE: &str = "transfer --csv pay.csv --name pay.csv";
const BY_LINE: &str = "transfer --csv pay.csv --name pay.csv --line-by-line";

/// One of those commands, for another occasion.
fn under(pay: &str, occasion: &str) -> String {
    pay.replace("--name pay.csv", occasion)
}

fn write(scratch: &Scratch, lines: &str) {
    fs::write(scratch.path("pay.csv"), format!("from,to,amount\n{lines}")).unwrap();
}

fn start(scratch: &Scratch, arguments: &str) -> Child {
    let mut command = scratch.command(&format!("{arguments} --timeout 600 --json"));
    command.stdout(Stdio::piped()).spawn().unwrap()
}

fn wait_for_wave(scratch: &Scratch, wave: usize) {
    let path = scratch.path(&format!("tallyport-dev/client/payrolls/pay.csv/waves/{wave}"));
    eventually("the wave is on record", || path.exists());
}

/// Leaves shard 0 able to prove what it has decided, and unable to decide more, until this is dropped.
struct Stall(LocalNetwork);

impl Stall {
    const SILENT: [&str; 3] = ["0-0", "0-3", "0-4"];

    fn begin(scratch: &Scratch) -> Self {
        let replicas = scratch.replicas();
        Self::SILENT.into_iter().for_each(|id| replicas.pause(replica(id)).unwrap());
        Self(replicas)
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        Self::SILENT.into_iter().for_each(|id| self.0.resume(replica(id)).unwrap());
    }
}

fn lose_records(scratch: &Scratch) {
    fs::remove_dir_all(scratch.path("tallyport-dev/client")).unwrap();
}

/// Another machine's folder, with the manifest and the keys.
fn other_machine(scratch: &Scratch) -> &'static str {
    let copy = "mkdir other && cp -a tallyport-dev/network.toml tallyport-dev/cooperatives other";
    scratch.shell(copy).exits(0);
    "--dir other"
}

fn column(answer: &Value, name: &str) -> Value {
    answer["lines"].as_array().unwrap().iter().map(|line| line[name].clone()).collect()
}

#[test]
fn a_file_pays_everyone_or_nobody_and_only_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    write(&scratch, "0:1,1:1,100\n0:1,2:99,20\n");
    assert_eq!(scratch.abort_reason(AS_ONE), "unknown_account");
    assert_eq!(scratch.balance("1:1"), (OPENING, 0));

    // It paid nobody, so it may be put right.
    write(&scratch, "0:1,1:1,100\n0:1,2:9,20\n3:1,1:1,3\n");
    scratch.run(AS_ONE).exits(2).says("add --correction");
    let paid = scratch.json(&format!("{AS_ONE} --correction"), 0);
    assert_eq!(paid["credits"], json!([["1:1", 103], ["2:9", 20]]));
    scratch.run(&format!("{AS_ONE} --receipt proof")).exits(0).says("earlier run");
    assert_eq!(scratch.json("verify proof", 0)["id"], paid["id"]);
    assert_eq!(scratch.balance("1:1"), (OPENING + 103, 0));

    for _ in 0..2 {
        scratch.json(&under(AS_ONE, "--name february"), 0);
        assert_eq!(scratch.balance("1:1"), (OPENING + 206, 0));
    }
}

#[test]
fn each_line_has_its_own_result_and_a_decline_stands_until_it_is_retried() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let sheet =
        "\u{feff}to,from,amount,reference\r\n1:1,0:1,100,\"Ada, May\"\r\n\r\n1:99, 0:1 ,20,\r\n";
    fs::write(scratch.path("pay.csv"), sheet).unwrap();
    let pay = format!("{BY_LINE} --reference wages --receipts proofs");
    let first = scratch.json(&pay, 1);
    assert_eq!(column(&first, "line"), json!([2, 4]));
    assert_eq!(column(&first, "outcome"), json!(["committed", "aborted"]));
    assert_eq!(scratch.json("verify proofs/2.receipt", 0)["reference"], "Ada, May");

    scratch.json("account open 1:99", 0);
    scratch.run(&pay).exits(1).says("aborted: unknown_account (1:99)").says("1 of 2 lines");
    assert_eq!(scratch.json(&format!("{pay} --retry-declined"), 0)["paid"], 120);
    assert_eq!(scratch.json("verify proofs/4.receipt", 0)["reference"], "wages");
    assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
}

#[test]
fn killed_again_and_again_a_long_payroll_pays_each_line_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let payee = |line: u64| format!("{}:{}", 1 + line % 2, line % 3);
    write(&scratch, &String::from_iter((0..6_000).map(|n| format!("0:1,{},7\n", payee(n)))));
    let mut killed = 0;
    for wave in [0, 2, 5, 9, 14] {
        let mut run = start(&scratch, BY_LINE);
        wait_for_wave(&scratch, wave);
        run.kill().unwrap();
        killed += usize::from(run.wait().unwrap().code().is_none());
    }
    assert!(killed > 0, "every run ended by itself");
    assert_eq!(scratch.json(BY_LINE, 0)["committed"], 6_000);
    assert_eq!(scratch.balance("0:1"), (OPENING - 42_000, 0));
    (0..6).for_each(|line| assert_eq!(scratch.balance(&payee(line)), (OPENING + 7_000, 0)));
}

/// The worst moment: the money has moved, and the command has not heard.
#[test]
fn what_was_paid_behind_a_killed_commands_back_is_not_paid_again() {
    for pay in [AS_ONE, BY_LINE] {
        let scratch = Scratch::new();
        let _dev = scratch.dev(TWO_SHARDS);
        write(&scratch, "0:1,2:1,100\n0:1,2:2,20\n");
        // A copy of the record from before the outcome is what a kill at that moment leaves.
        let stall = Stall::begin(&scratch);
        let mut run = start(&scratch, pay);
        wait_for_wave(&scratch, 0);
        scratch.shell("cp -r tallyport-dev/client/payrolls in-doubt").exits(0);
        drop(stall);
        assert!(run.wait().unwrap().success());
        scratch.shell("cp -r in-doubt/. tallyport-dev/client/payrolls").exits(0);

        let again = scratch.json(pay, 0);
        let transfers = if pay == AS_ONE { 1 } else { 2 };
        assert_eq!([&again["paid_now"], &again["paid_before"]], [0, transfers]);
        assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
    }
}

#[test]
fn an_interrupted_payroll_says_what_is_unknown_and_finishes_later() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let stall = Stall::begin(&scratch);
    write(&scratch, &"0:1,1:1,1\n".repeat(300));
    let run = start(&scratch, BY_LINE);
    wait_for_wave(&scratch, 0);
    scratch.run(BY_LINE).exits(3).says("another process is paying");
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    let output = run.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([&answer["unknown"], &answer["unsent"], &answer["aborted"]], [256, 44, 0]);

    drop(stall);
    scratch.json(BY_LINE, 0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 300, 0));
}

#[test]
fn a_line_that_the_ledger_shows_paid_is_not_called_unsent() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    write(&scratch, &"0:1,1:1,1\n".repeat(300));
    scratch.json(BY_LINE, 0);
    lose_records(&scratch);
    // Without the payees' shard there are no receipts.
    let (replicas, payees) = (scratch.replicas(), || ShardId(1).replicas());
    payees().for_each(|id| replicas.pause(id).unwrap());
    let run = start(&scratch, &format!("{BY_LINE} --as 0"));
    wait_for_wave(&scratch, 0);
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    let output = run.wait_with_output().unwrap();
    payees().for_each(|id| replicas.resume(id).unwrap());
    let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([&answer["paid_before"], &answer["unsent"]], [300, 0]);
}

#[test]
fn a_line_is_not_called_aborted_without_its_fence() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "0:1,1:1,100\n0:1,1:99,20\n");
    assert_eq!(scratch.json(BY_LINE, 1)["aborted"], 1);
    let _stall = Stall::begin(&scratch);
    let answer = scratch.json(&format!("{BY_LINE} --timeout 15"), 3);
    assert_eq!(answer["lines"][1]["outcome"], "unknown");
}

#[test]
fn nor_does_an_earlier_runs_receipt_of_that_abort_stay() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "0:1,1:1,100\n0:1,1:99,20\n");
    let by_line = format!("{BY_LINE} --receipts proofs");
    let as_one = under(AS_ONE, "--name whole --receipt whole.receipt");
    let kept = || {
        ["proofs/2.receipt", "proofs/3.receipt", "whole.receipt"]
            .map(|it| scratch.path(it).exists())
    };
    let run_both = |flags: &str, code| {
        for pay in [&by_line, &as_one] {
            scratch.json(&format!("{pay} {flags}"), code);
        }
    };
    run_both("", 1);
    assert_eq!(kept(), [true; 3]);

    let stall = Stall::begin(&scratch);
    run_both("--retry-declined --timeout 15", 3);
    assert_eq!(kept(), [true, false, false]);

    drop(stall);
    run_both("", 1);
    assert_eq!(kept(), [true; 3]);
}

/// An empty line moves the payment, and changes no plan.
#[test]
fn nor_one_that_has_the_number_which_its_line_used_to_have() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = format!("{BY_LINE} --receipts proofs --retry-declined");
    let kept = || ["proofs/2.receipt", "proofs/3.receipt"].map(|it| scratch.path(it).exists());
    write(&scratch, &format!("\n0:1,1:1,{}\n", OPENING + 1));
    scratch.json(&pay, 1);
    assert_eq!(kept(), [false, true]);

    scratch.json("transfer --from 0:2=0.01 --to 0:1=0.01", 0);
    write(&scratch, &format!("0:1,1:1,{}\n", OPENING + 1));
    scratch.json(&pay, 0);
    assert_eq!(kept(), [true, false]);
}

#[test]
fn an_unknown_payment_is_not_left_with_the_receipt_of_last_months() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "0:1,1:1,100\n");
    let kept = || ["proofs/2.receipt", "whole.receipt"].map(|it| scratch.path(it).exists());
    let pays =
        [format!("{BY_LINE} --receipts proofs"), format!("{AS_ONE} --receipt whole.receipt")];
    for (number, pay) in pays.iter().enumerate() {
        scratch.json(&under(pay, &format!("--name may{number}")), 0);
    }
    assert_eq!(kept(), [true; 2]);
    let receipts = || scratch.shell("cat proofs/* whole.receipt* | cksum").exits(0).stdout;
    let mays = receipts();

    let _stall = Stall::begin(&scratch);
    for (number, pay) in pays.iter().enumerate() {
        let run = start(&scratch, &under(pay, &format!("--name june{number}")));
        let wave = scratch.path(&format!("tallyport-dev/client/payrolls/june{number}/waves/0"));
        eventually("the wave is on record", || wave.exists());
        kill_process(Pid::from_child(&run), Signal::INT).unwrap();
        assert_eq!(run.wait_with_output().unwrap().status.code(), Some(3));
    }
    assert_eq!(kept(), [false; 2]);
    assert_eq!(receipts(), mays, "they may have been the only copies");
}

#[test]
fn the_receipt_of_an_abort_outlasts_a_refused_run_and_another_payroll() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = format!("{BY_LINE} --receipts proofs");
    write(&scratch, "0:1,1:1,100\n0:1,1:99,20\n");
    scratch.json(&pay, 1);
    let abort = fs::read(scratch.path("proofs/3.receipt")).unwrap();

    write(&scratch, "0:1,1:1,101\n0:1,1:2,20\n");
    scratch.run(&pay).exits(2);
    assert_eq!(fs::read(scratch.path("proofs/3.receipt")).ok().as_ref(), Some(&abort));

    scratch.json(&under(&pay, "--name june"), 0);
    let mut files = fs::read_dir(scratch.path("proofs")).unwrap();
    assert!(files.any(|it| fs::read(it.unwrap().path()).unwrap() == abort));
}

#[test]
fn a_request_that_expired_while_nobody_ran_it_is_replaced() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(ONE_SHARD);
    write(&scratch, "0:1,1:1,100\n");
    // The replicas that are given the request lose it when they stop.
    let stall = Stall::begin(&scratch);
    let unknown = scratch.json(&format!("{AS_ONE} --timeout 15"), 3);
    let replicas = scratch.replicas();
    replicas.folder().replicas().for_each(|id| replicas.kill(id).unwrap());
    std::mem::forget(stall);
    dev.end(Signal::TERM);
    drop(dev);
    let made_ms = unknown["id"].as_str().unwrap().parse::<RequestId>().unwrap().time_ms();
    eventually("it has expired", || unix_ms() > made_ms + 60_000);

    let _dev = scratch.dev("");
    assert_ne!(scratch.json(AS_ONE, 0)["id"], unknown["id"]);
    let lookup = format!("lookup {} --as 0", unknown["id"].as_str().unwrap());
    assert_eq!(scratch.abort_reason(&lookup), "expired");
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn an_edit_a_copy_and_a_damaged_record_are_noticed() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "0:1,1:1,100\n0:1,1:2,20\n");
    let stall = Stall::begin(&scratch);
    scratch.json(&format!("{BY_LINE} --timeout 15"), 3);
    drop(stall);
    dev.end(Signal::TERM);
    fs::rename(scratch.path("pay.csv"), scratch.path("copy.csv")).unwrap();
    write(&scratch, "0:1,1:1,100\n0:1,1:2,21\n");
    let resume = "transfer --csv copy.csv --name pay.csv";
    assert_refused(
        &scratch,
        &[
            (BY_LINE, "the file was edited"),
            (resume, "the flags changed"),
            (&format!("{resume} --line-by-line --reference other"), "the flags changed"),
            ("transfer --csv copy.csv --line-by-line", "give --name"),
        ],
    );
    let record = "tallyport-dev/client/payrolls/pay.csv";
    let original = format!("transfer --csv {record}/original.csv --name pay.csv --line-by-line");
    scratch.json(&format!("{original} --timeout 0.01"), 3);

    let wave = scratch.path(&format!("{record}/waves/0"));
    let mut bytes = fs::read(&wave).unwrap();
    // A bit of the first id, which still decodes.
    bytes[55] ^= 1;
    fs::write(&wave, bytes).unwrap();
    let before = scratch.contents();
    assert_eq!(scratch.run(&original).exits(3).says("is damaged").stdout, "");
    assert!(scratch.json(&original, 3)["error"].as_str().unwrap().contains("is damaged"));
    assert!(scratch.contents() == before, "a run with a damaged record changed a file");
}

#[test]
#[known_issue(U22)]
fn a_run_that_reaches_no_shard_still_counts_the_lines_in_doubt() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "0:1,1:1,100\n0:1,1:2,20\n");
    let stall = Stall::begin(&scratch);
    scratch.json(&format!("{BY_LINE} --timeout 15"), 3);
    drop(stall);
    dev.end(Signal::TERM);
    let answer = scratch.json(&format!("{BY_LINE} --timeout 0.01"), 3);
    assert_eq!(answer["unknown"], 2, "{answer}");
}

#[test]
fn a_payroll_whose_record_is_lost_pays_nobody_again() {
    for pay in [AS_ONE, BY_LINE] {
        let scratch = Scratch::new();
        let _dev = scratch.dev(TWO_SHARDS);
        write(&scratch, "0:1,1:1,100\n0:1,1:2,20\n");
        let first = scratch.json(pay, 0);
        lose_records(&scratch);

        // Neither a copy of the file nor an edit of it gets past the ledger.
        fs::copy(scratch.path("pay.csv"), scratch.path("copy.csv")).unwrap();
        assert_eq!(scratch.json(&pay.replacen("pay.csv", "copy.csv", 1), 0)["paid_now"], 0);
        lose_records(&scratch);
        write(&scratch, "0:1,1:1,100\n0:1,1:2,21\n");
        scratch.run(pay).exits(2).says("the file was edited");

        write(&scratch, "0:1,1:1,100\n0:1,1:2,20\n");
        let again = scratch.json(pay, 0);
        assert_eq!((&again["id"], &again["lines"]), (&first["id"], &first["lines"]));
        assert_ne!(again["paid_before"], 0);
        assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
    }
}

/// The replicas within reach may all be behind, so their feed cannot show that it is no copy.
#[test]
fn a_copy_that_is_begun_while_its_shard_has_no_pulse_pays_nobody_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let there = other_machine(&scratch);
    write(&scratch, "0:1,1:1,100\n");
    fs::copy(scratch.path("pay.csv"), scratch.path("copy.csv")).unwrap();
    let stall = Stall::begin(&scratch);
    scratch.json("transfer --csv copy.csv --name pay.csv --timeout 3", 3);
    drop(stall);

    scratch.json(&format!("{AS_ONE} {there}"), 0);
    scratch.run("transfer --csv copy.csv --name pay.csv").exits(0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn two_machines_that_pay_one_payroll_at_once_pay_each_line_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    write(&scratch, &"0:1,1:1,1\n".repeat(2_000));
    let runs =
        ["", other_machine(&scratch)].map(|dir| start(&scratch, &format!("{BY_LINE} {dir}")));
    let [here, there] = runs.map(|run| {
        let output = run.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
        column(&serde_json::from_slice(&output.stdout).unwrap(), "id")
    });
    assert_eq!(here, there);
    assert_eq!(scratch.balance("1:1"), (OPENING + 2_000, 0));
}

#[test]
fn a_decline_on_one_machine_is_not_reported_once_another_has_paid() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let there = other_machine(&scratch);
    let runs = [(AS_ONE, "1:98"), (BY_LINE, "1:99")];
    for (pay, payee) in runs.map(|(pay, payee)| (under(pay, &format!("--name to-{payee}")), payee))
    {
        write(&scratch, &format!("0:1,1:1,100\n0:1,{payee},20\n"));
        scratch.json(&pay, 1);
        scratch.json(&format!("account open {payee}"), 0);
        scratch.run(&format!("{pay} {there}"));
        let paid = scratch.json(&format!("{pay} {there} --retry-declined"), 0);
        let again = scratch.json(&pay, 0);
        assert_eq!((&again["id"], &again["lines"]), (&paid["id"], &paid["lines"]));
    }
    assert_eq!(scratch.balance("0:1"), (OPENING - 240, 0));

    // Only the ledger can say that a decline still stands.
    write(&scratch, "0:1,1:97,20\n");
    scratch.json(AS_ONE, 1);
    dev.end(Signal::TERM);
    scratch.json(&format!("{AS_ONE} --timeout 1"), 3);
}

/// Every clock is put forward three days, which is the same as waiting for them.
#[test]
fn a_payroll_that_was_killed_is_finished_days_later_on_another_machine() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    write(&scratch, &"0:1,1:1,1\n".repeat(4_000));
    let key = scratch.run("key").exits(0).stdout;
    let runs = [BY_LINE.to_owned(), under(BY_LINE, &format!("--key {key}"))];
    for (pay, name) in runs.iter().zip(["pay.csv", key.trim()]) {
        let mut run = start(&scratch, pay);
        let wave = scratch.path(&format!("tallyport-dev/client/payrolls/{name}/waves/1"));
        eventually("a wave has been paid", || wave.exists());
        run.kill().unwrap();
        run.wait().unwrap();
    }
    dev.end(Signal::TERM);
    drop(dev);

    let _dev = scratch.dev_with_clock("--no-gateways", "+3d");
    let there = other_machine(&scratch);
    for pay in runs {
        let later = scratch.command_with_clock(&format!("{pay} {there} --json"), "+3d");
        let answer = Ran::of(later).exits(0).json();
        assert!((256..4_000).contains(&answer["paid_before"].as_u64().unwrap()), "{pay}");
    }
    assert_eq!(scratch.balance("1:1"), (OPENING + 8_000, 0));
}

#[test]
fn a_transfer_with_a_key_has_one_outcome_on_any_machine() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let key = scratch.run("key").exits(0).stdout;
    let pay = |amount| format!("transfer --from 0:1={amount} --to 1:1={amount} --key {key}");
    let (first, there) = (scratch.json(&pay(1), 0), other_machine(&scratch));
    scratch.run(&format!("{} {there}", pay(2))).exits(2).says("a different request");
    assert_eq!(scratch.json(&format!("{} {there}", pay(1)), 0), first);

    let undated = "transfer --from 0:1=1 --to 1:1=1 --key rent";
    scratch.run(undated).exits(2).says("must say when it was made");
    let late = format!("transfer --from 0:1=1 --to 1:1=1 --key {}/rent", unix_ms() - 61_000);
    assert_eq!(scratch.abort_reason(&late), "expired");
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn a_command_whose_clock_is_wrong_says_so_and_still_answers_an_old_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    write(&scratch, "0:1,1:1,100\n");
    let pay = "transfer --from 0:1=1 --to 1:1=1";
    let run = |arguments: &str, error| Ran::of(scratch.command_with_clock(arguments, error));
    for error in ["-3m", "+3m"] {
        run(pay, error).exits(2).says("clock is wrong").says("or its shard's");
        run(BY_LINE, error).exits(3).says("clock is wrong");
    }
    let keyed = format!("{pay} --key {}/rent", unix_ms());
    scratch.json(&keyed, 0);
    for error in ["-3m", "+3m"] {
        run(&keyed, error).exits(0).says("Committed");
    }
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

/// A machine whose clock is right may pay it at any moment.
#[test]
fn a_payroll_with_a_key_gets_no_final_no_for_a_clock() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "0:1,1:1,100\n");
    let pay = |made_ms| under(AS_ONE, &format!("--key {made_ms}/wages"));
    Ran::of(scratch.command_with_clock(&pay(unix_ms()), "-1h")).exits(3).says("clock is wrong");
    scratch.run(&pay(unix_ms() + 3_600_000)).exits(3).says("run the same command again");
    assert_eq!(scratch.balance("1:1"), (OPENING, 0));
}

#[test]
fn a_payroll_that_is_in_doubt_gets_no_final_no_for_a_fault_of_this_machine() {
    let scratch = Scratch::new();
    scratch.create();
    write(&scratch, "0:1,1:1,100\n");
    let pay = format!("{BY_LINE} --timeout 0.1");
    scratch.run(&pay).exits(3);
    for fault in ["--receipts pay.csv", "--dir unmounted"] {
        scratch.run(&format!("{pay} {fault}")).exits(3).says("run the same command again");
    }
}

#[test]
fn one_bad_line_refuses_the_whole_file() {
    let scratch = Scratch::new();
    scratch.create();
    let crowd = String::from_iter((0..1_000).map(|member| format!("0:1,2:{member},1\n")));
    for (lines, arguments, words) in [
        ("", BY_LINE, "no payments"),
        ("0:1,1:1,5\n0:1,1:2,12.50\n", BY_LINE, "line 3: "),
        ("0:1,1:1,-5\n", BY_LINE, "whole minor units"),
        ("0:1,1:1,0\n", BY_LINE, "is zero"),
        ("0:1,0:1,5\n", BY_LINE, "named twice"),
        ("0:1,Ada,5\n", BY_LINE, "not an account"),
        ("0:1,1:1\n", BY_LINE, "line 2: it has nothing under `amount`"),
        ("0:1,1:1,5\n40:1,1:1,5\n", BY_LINE, "there is no cooperative 40"),
        ("0:1,1:1,5\n", &format!("{BY_LINE} --as 1"), "belongs to cooperative 0"),
        (&"0:1,1:1,5\n".repeat(50_001), BY_LINE, "more than 50000"),
        ("0:1,1:1,18446744073709551615\n0:1,1:1,1\n", AS_ONE, "add up to more"),
        (&crowd, AS_ONE, "at most 1000 legs"),
        ("0:1,1:1,5\n", &under(AS_ONE, "--name ../up"), "name"),
        ("0:1,1:1,5\n", &under(AS_ONE, &format!("--name {}", "n".repeat(256))), "255 bytes"),
        ("0:1,1:1,5\n", &format!("{AS_ONE} --to 1:1=5"), "cannot be used with"),
        ("0:1,1:1,5\n", "transfer --from 0:1=5 --to 1:1=5 --line-by-line", "cannot be used with"),
    ] {
        write(&scratch, lines);
        assert_refused(&scratch, &[(arguments, words)]);
    }
    fs::write(scratch.path("pay.csv"), "0:1,1:1,5\n").unwrap();
    assert_refused(&scratch, &[(AS_ONE, "it has no heading")]);
}

#[test]
fn a_foreign_currency_is_refused_even_by_a_folder_that_has_yet_to_hear_of_the_networks() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let there = other_machine(&scratch);
    scratch.json("amend currency EUR", 0);
    write(&scratch, "0:1,1:1,9.00 HUF\n");
    for flags in [there, "--dry-run", ""] {
        scratch.run(&format!("{AS_ONE} --units major {flags}")).exits(2).says("HUF");
    }
    write(&scratch, "0:1,1:1,1.00 EUR\n");
    scratch.json(&format!("{AS_ONE} --units major {there}"), 0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

/// Begins a payroll with every clock wrong by `error`, and stops the network before it has decided.
/// Returns the attempt's id. The signed request is put where `retry` finds it, as a liar would keep it.
fn leave_an_attempt_in_doubt(scratch: &Scratch, error: &str) -> RequestId {
    let mut dev = scratch.dev_with_clock(&format!("{ONE_SHARD} --no-gateways"), error);
    write(scratch, "0:1,1:1,100\n");
    let stall = Stall::begin(scratch);
    let first = scratch.command_with_clock(&format!("{AS_ONE} --timeout 15 --json"), error);
    let id = Ran::of(first).exits(3).json()["id"].as_str().unwrap().parse().unwrap();
    let replicas = scratch.replicas();
    replicas.folder().replicas().for_each(|id| replicas.kill(id).unwrap());
    std::mem::forget(stall);
    dev.end(Signal::TERM);

    let wave = fs::read(scratch.path("tallyport-dev/client/payrolls/pay.csv/waves/0")).unwrap();
    type Filed = (SignedRequest, u8);
    let (_, progress): (Digest, Vec<(u8, Filed)>) = decode(&wave).unwrap();
    fs::create_dir_all(scratch.path("tallyport-dev/client/sent")).unwrap();
    let kept = scratch.path(&format!("tallyport-dev/client/sent/{id}"));
    fs::write(kept, encode(&progress[0].1)).unwrap();
    id
}

/// A payroll is left in doubt while the clocks are wrong by `first`, and paid from another machine
/// while they are wrong by `second`. Then the first attempt is sent, at its very date.
fn assert_a_kept_attempt_does_not_pay_again(first: &str, second: &str) {
    let scratch = Scratch::new();
    let kept = leave_an_attempt_in_doubt(&scratch, first);

    let dev = scratch.dev_with_clock("--no-gateways", second);
    let pay = format!("{AS_ONE} {} --json", other_machine(&scratch));
    let paid = Ran::of(scratch.command_with_clock(&pay, second)).exits(0).json();
    assert_ne!(paid["id"], json!(kept));
    drop(dev);

    let error = format!("{:+}", kept.time_ms().checked_signed_diff(unix_ms()).unwrap() / 1_000);
    let _dev = scratch.dev_with_clock("--no-gateways", &error);
    let replay = Ran::of(scratch.command_with_clock(&format!("retry {kept} --json"), &error));
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
    assert_eq!(replay.exits(1).json()["reason"], "expired");
}

#[test]
fn an_attempt_made_while_every_clock_was_ahead_does_not_pay_again_when_its_date_comes() {
    assert_a_kept_attempt_does_not_pay_again("+3d", "+0");
}

#[test]
fn an_attempt_that_expired_unseen_does_not_pay_again_when_the_clocks_go_back_to_its_date() {
    assert_a_kept_attempt_does_not_pay_again("+0", "+3d");
}

#[test]
fn an_attempt_on_record_from_a_wrong_future_is_replaced_without_waiting_for_its_date() {
    let scratch = Scratch::new();
    let kept = leave_an_attempt_in_doubt(&scratch, "+3d");
    let _dev = scratch.dev("--no-gateways");
    let paid = scratch.json(AS_ONE, 0);
    assert_ne!(paid["id"], json!(kept));

    // What was paid in a later era is found like anything else.
    lose_records(&scratch);
    assert_eq!(scratch.json(AS_ONE, 0)["id"], paid["id"]);
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn a_date_that_steps_back_during_a_payroll_pays_each_line_once() {
    let scratch = Scratch::new();
    scratch.set_clocks("+3d");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways"));
    let payee = |line: u64| format!("{}:{}", 1 + line % 2, line % 3);
    write(&scratch, &String::from_iter((0..6_000).map(|n| format!("0:1,{},7\n", payee(n)))));
    let mut command = scratch.command_with_set_clock(&format!("{BY_LINE} --timeout 60 --json"));
    let mut run = command.stdout(Stdio::piped()).spawn().unwrap();
    wait_for_wave(&scratch, 1);
    let stall = Stall::begin(&scratch);
    scratch.set_clocks("+0");
    thread::sleep(Duration::from_secs(2));
    assert!(run.try_wait().unwrap().is_none(), "it ended before the date stepped");
    drop(stall);

    let first: Value = serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(first["committed"], 6_000);
    lose_records(&scratch);
    assert_eq!(scratch.json(BY_LINE, 0)["paid_before"], 6_000);
    assert_eq!(scratch.balance("0:1"), (OPENING - 42_000, 0));
    (0..6).for_each(|line| assert_eq!(scratch.balance(&payee(line)), (OPENING + 7_000, 0)));
}
