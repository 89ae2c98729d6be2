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
use tallyport_protocol::ShardId;

use crate::{
    bad_input::assert_refused,
    harness::{ONE_SHARD, OPENING, PAY_DAY, Ran, Scratch, TWO_SHARDS, eventually, in_days},
};

const BY_LINE: &str = "--line-by-line";

/// Writes `pay.csv`, and returns the arguments that pay it as one transfer.
fn write(scratch: &Scratch, lines: &str) -> String {
    fs::write(scratch.path("pay.csv"), format!("from,to,amount\n{lines}")).unwrap();
    scratch.payroll("pay.csv", "0:1", "may")
}

/// The same for a transfer for each line.
fn write_lines(scratch: &Scratch, lines: &str) -> String {
    format!("{} {BY_LINE}", write(scratch, lines))
}

/// One of those commands, for another occasion.
fn under(pay: &str, name: &str) -> String {
    pay.replace("--name may", &format!("--name {name}"))
}

fn start(scratch: &Scratch, arguments: &str) -> Child {
    let mut command = scratch.command(&format!("{arguments} --timeout 600 --json"));
    command.stdout(Stdio::piped()).spawn().unwrap()
}

fn interrupt(run: Child) -> Value {
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    let output = run.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Waits until so much of the employer's money has been paid or is held.
fn await_spending(scratch: &Scratch, amount: u64) {
    eventually("it has sent that much", || {
        let (balance, held) = scratch.balance("0:1");
        OPENING - balance + held >= amount
    });
}

/// Three of a shard's replicas are paused until this is dropped, so it can prove what it has decided, and decide no more.
struct Stall(LocalNetwork, ShardId);

impl Stall {
    const SILENT: [u8; 3] = [0, 3, 4];

    fn begin(scratch: &Scratch, shard: u16) -> Self {
        let (replicas, shard) = (scratch.replicas(), ShardId(shard));
        Self::SILENT.into_iter().for_each(|it| replicas.pause(shard.replica(it)).unwrap());
        Self(replicas, shard)
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        Self::SILENT.into_iter().for_each(|it| self.0.resume(self.1.replica(it)).unwrap());
    }
}

/// Two shards, each of which waits for the other for as long as a test takes.
fn patient_network() -> Scratch {
    let scratch = Scratch::new();
    scratch.create_shards(2, |it| (it.vote_deadline_ms, it.silence_limit_ms) = (40_000, 40_000));
    scratch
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

/// The file of a receipt, in the folder that an answer names.
fn receipt(answer: &Value, name: &str) -> String {
    format!("{}/{name}.receipt", answer["receipts"].as_str().unwrap())
}

#[test]
fn a_file_pays_everyone_or_nobody_and_only_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let pay = write(&scratch, "0:1,1:1,100\n0:1,2:99,20\n");
    assert_eq!(scratch.abort_reason(&pay), "unknown_account");
    assert_eq!(scratch.balance("1:1"), (OPENING, 0));

    // It paid nobody, so it may be put right.
    let pay = write(&scratch, "0:1,1:1,100\n0:1,2:9,20\n3:1,1:1,3\n");
    scratch.run(&pay).exits(2).says("add --correction");
    let paid = scratch.json(&format!("{pay} --correction --expect-unpaid 1.23"), 0);
    assert_eq!(paid["credits"], json!([["1:1", 103], ["2:9", 20]]));
    scratch.run(&pay).exits(0).says("earlier run");
    let proof = receipt(&scratch.json(&format!("{pay} --receipts proofs"), 0), "payroll");
    assert_eq!(scratch.json(&format!("verify {proof}"), 0)["id"], paid["id"]);
    assert_eq!(scratch.balance("1:1"), (OPENING + 103, 0));

    // The employer need not be at the lowest of the payers' cooperatives.
    for _ in 0..2 {
        scratch.json(&under(&pay, "february"), 0);
        scratch.json(&scratch.payroll("pay.csv", "3:1", "may"), 0);
        assert_eq!(scratch.balance("1:1"), (OPENING + 309, 0));
    }
}

#[test]
fn each_line_has_its_own_result_and_a_decline_stands_until_it_is_retried() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let sheet =
        "\u{feff}to,from,amount,reference\r\n1:1,0:1,100,\"Ada, May\"\r\n\r\n1:99, 0:1 ,20,\r\n";
    fs::write(scratch.path("pay.csv"), sheet).unwrap();
    let pay = scratch.payroll("pay.csv", "0:1", "may");
    let pay = format!("{pay} {BY_LINE} --reference wages --receipts proofs");
    let verify = |answer, line| scratch.json(&format!("verify {}", receipt(answer, line)), 0);
    let first = scratch.json(&pay, 1);
    assert_eq!(column(&first, "line"), json!([2, 4]));
    assert_eq!(column(&first, "outcome"), json!(["committed", "aborted"]));
    assert_eq!(verify(&first, "2")["reference"], "Ada, May");

    scratch.json("account open 1:99", 0);
    scratch.run(&pay).exits(1).says("aborted: unknown_account (1:99)").says("1 of 2 lines");
    let retried = scratch.json(&format!("{pay} --retry-declined"), 0);
    assert_eq!(retried["paid"], 120);
    assert_eq!(verify(&retried, "4")["reference"], "wages");
    assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
}

#[test]
fn killed_again_and_again_a_long_payroll_pays_each_line_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let payee = |line: u64| format!("{}:{}", 1 + line % 2, line % 3);
    let lines = String::from_iter((0..6_000).map(|n| format!("0:1,{},7\n", payee(n))));
    let (pay, mut killed) = (write_lines(&scratch, &lines), 0);
    for lines in [1, 512, 1_280, 2_304, 3_584] {
        let mut run = start(&scratch, &pay);
        await_spending(&scratch, 7 * lines);
        run.kill().unwrap();
        killed += usize::from(run.wait().unwrap().code().is_none());
    }
    assert!(killed > 0, "every run ended by itself");
    assert_eq!(scratch.json(&pay, 0)["committed"], 6_000);
    assert_eq!(scratch.balance("0:1"), (OPENING - 42_000, 0));
    (0..6).for_each(|line| assert_eq!(scratch.balance(&payee(line)), (OPENING + 7_000, 0)));
}

/// The worst moment: the money has moved, and the command has not heard.
#[test]
fn what_was_paid_behind_a_killed_commands_back_is_not_paid_again() {
    for (mode, transfers) in [("", 1), (BY_LINE, 2)] {
        let scratch = patient_network();
        let _dev = scratch.dev("--no-gateways");
        let pay = format!("{} {mode}", write(&scratch, "0:1,1:1,100\n0:1,1:2,20\n"));
        let stall = Stall::begin(&scratch, 1);
        let mut run = start(&scratch, &pay);
        await_spending(&scratch, 120);
        run.kill().unwrap();
        run.wait().unwrap();
        drop(stall);

        let again = scratch.json(&pay, 0);
        assert_eq!([&again["paid_now"], &again["paid_before"]], [0, transfers]);
        assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
    }
}

#[test]
fn an_interrupted_payroll_says_what_is_unknown_and_finishes_later() {
    let scratch = patient_network();
    let _dev = scratch.dev("--no-gateways");
    let stall = Stall::begin(&scratch, 1);
    let pay = write_lines(&scratch, &"0:1,1:1,1\n".repeat(300));
    let run = start(&scratch, &pay);
    await_spending(&scratch, 1);
    let answer = interrupt(run);
    assert_eq!([&answer["unknown"], &answer["unsent"], &answer["aborted"]], [256, 44, 0]);

    drop(stall);
    scratch.json(&pay, 0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 300, 0));
}

#[test]
fn a_line_that_the_ledger_shows_paid_is_not_called_unsent() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let pay = write_lines(&scratch, &"0:1,1:1,1\n".repeat(300));
    scratch.json(&pay, 0);
    // Without the payees' shard there are no receipts.
    let (replicas, payees) = (scratch.replicas(), || ShardId(1).replicas());
    payees().for_each(|id| replicas.pause(id).unwrap());
    let answer = scratch.json(&pay, 3);
    payees().for_each(|id| replicas.resume(id).unwrap());
    assert_eq!([&answer["paid_before"], &answer["unsent"]], [300, 0]);
}

#[test]
fn a_line_is_not_called_aborted_by_a_run_that_cannot_take_the_name_over() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = write_lines(&scratch, "0:1,1:1,100\n0:1,1:99,20\n") + " --receipts proofs";
    assert_eq!(scratch.json(&pay, 1)["aborted"], 1);
    let _stall = Stall::begin(&scratch, 0);
    let answer = scratch.json(&format!("{pay} --timeout 15"), 3);
    assert_eq!(answer["lines"][1]["outcome"], "unknown");
    assert_eq!(answer["receipts"], Value::Null);
}

/// So no receipt of another run, month or network can pass for this run's, wherever that is killed.
#[test]
fn each_run_has_a_new_folder_with_only_its_own_receipts_and_touches_no_other() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.shell("mkdir proofs && echo notes > proofs/2.receipt").exits(0);
    let (mut folders, mut kept) = (Vec::new(), Vec::new());
    let mut run = |lines: &str, name: &str, flags: &str, code, expected: &[(&str, i32)]| {
        let pay = under(&write_lines(&scratch, lines), name);
        let answer = scratch.json(&format!("{pay} --receipts proofs {flags}"), code);
        if let Some(folder) = answer["receipts"].as_str() {
            assert!(!folders.contains(&folder.to_owned()) && folder.starts_with("proofs/"));
            assert_eq!(scratch.path(folder).read_dir().unwrap().count(), expected.len());
            folders.push(folder.to_owned());
        }
        for (place, &(line, code)) in expected.iter().enumerate() {
            let file = receipt(&answer, line);
            assert_eq!(
                scratch.json(&format!("verify {file}"), code)["id"],
                answer["lines"][place]["id"]
            );
            kept.push((fs::read(scratch.path(&file)).unwrap(), file));
        }
        assert!(kept.iter().all(|(bytes, file)| fs::read(scratch.path(file)).unwrap() == *bytes));
    };
    run("0:1,1:1,100\n\n0:1,1:99,20\n", "may", "", 1, &[("2", 0), ("4", 1)]);
    run("0:1,1:1,101\n0:1,1:99,20\n", "may", "", 2, &[]);
    scratch.json("account open 1:99", 0);
    run("0:1,1:1,100\n0:1,1:99,20\n", "may", "--retry-declined", 0, &[("2", 0), ("3", 0)]);
    run("0:1,1:1,100\n", "june", "", 0, &[("2", 0)]);
    assert_eq!(fs::read(scratch.path("proofs/2.receipt")).unwrap(), b"notes\n");
}

#[test]
fn a_payroll_that_was_in_doubt_when_every_replica_was_killed_is_paid_once() {
    let scratch = patient_network();
    let mut dev = scratch.dev("--no-gateways");
    let (pay, stall) = (write(&scratch, "0:1,1:1,100\n"), Stall::begin(&scratch, 1));
    let run = start(&scratch, &pay);
    await_spending(&scratch, 100);
    assert_eq!(interrupt(run)["outcome"], "unknown");
    let replicas = scratch.replicas();
    replicas.folder().replicas().for_each(|id| replicas.kill(id).unwrap());
    std::mem::forget(stall);
    dev.end(Signal::TERM);
    drop(dev);

    // By then its attempt has expired.
    let _dev = scratch.dev_with_clock("--no-gateways", "+5m");
    Ran::of(scratch.command_with_clock(&format!("{pay} --timeout 60"), "+5m")).exits(0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn an_edit_or_a_change_of_flags_is_refused_while_a_payment_is_in_doubt() {
    let scratch = patient_network();
    let _dev = scratch.dev("--no-gateways");
    let (whole, stall) = (write(&scratch, "0:1,1:1,100\n0:1,1:2,20\n"), Stall::begin(&scratch, 1));
    let run = start(&scratch, &format!("{whole} {BY_LINE}"));
    await_spending(&scratch, 120);
    interrupt(run);
    for flags in ["", "--line-by-line --reference other"] {
        scratch.run(&format!("{whole} {flags}")).exits(2).says("the flags changed");
    }
    let edited = write_lines(&scratch, "0:1,1:1,100\n0:1,1:2,21\n");
    for flags in ["", "--correction --expect-unpaid 1.21"] {
        scratch.run(&format!("{edited} {flags}")).exits(2).says("the file was edited");
    }
    drop(stall);
    scratch.json(&write_lines(&scratch, "0:1,1:1,100\n0:1,1:2,20\n"), 0);
    assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
}

#[test]
fn a_run_that_reaches_no_shard_still_counts_the_lines_in_doubt() {
    let scratch = Scratch::new();
    scratch.create();
    let pay = write_lines(&scratch, "0:1,1:1,100\n0:1,1:2,20\n");
    let answer = scratch.json(&format!("{pay} --timeout 0.01"), 3);
    assert_eq!(answer["unknown"], 2, "{answer}");
    assert_eq!(column(&answer, "line"), json!([2, 3]));
}

#[test]
fn neither_a_copy_nor_an_edit_pays_again_on_another_machine() {
    for mode in ["", BY_LINE] {
        let scratch = Scratch::new();
        let _dev = scratch.dev(TWO_SHARDS);
        let first =
            scratch.json(&format!("{} {mode}", write(&scratch, "0:1,1:1,100\n0:1,1:2,20\n")), 0);
        let flags = format!("{mode} {}", other_machine(&scratch));

        fs::copy(scratch.path("pay.csv"), scratch.path("copy.csv")).unwrap();
        let edited = write(&scratch, "0:1,1:1,100\n0:1,1:2,21\n");
        scratch.run(&format!("{edited} {flags}")).exits(2).says("the file was edited");
        let again =
            scratch.json(&format!("{} {flags}", scratch.payroll("copy.csv", "0:1", "may")), 0);
        assert_eq!((&again["id"], &again["lines"]), (&first["id"], &first["lines"]));
        assert!(again["paid_now"] == 0 && again["paid_before"] != 0);
        assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
    }
}

#[test]
fn a_copy_that_is_begun_while_its_shard_has_no_pulse_pays_nobody_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (there, pay) = (other_machine(&scratch), write(&scratch, "0:1,1:1,100\n"));
    let stall = Stall::begin(&scratch, 0);
    scratch.json(&format!("{pay} --timeout 3"), 3);
    drop(stall);

    scratch.json(&format!("{pay} {there}"), 0);
    scratch.json(&pay, 0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn two_machines_that_pay_one_payroll_at_once_pay_each_line_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let pay = write_lines(&scratch, &"0:1,1:1,1\n".repeat(2_000));
    let runs = ["", other_machine(&scratch)].map(|dir| start(&scratch, &format!("{pay} {dir}")));
    let [here, there] = runs.map(|run| {
        let output = run.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    });
    assert_eq!(column(&here, "id"), column(&there, "id"));
    assert_eq!(here["paid_now"], there["paid_before"]);
    assert_eq!(scratch.balance("1:1"), (OPENING + 2_000, 0));
}

#[test]
fn a_decline_on_one_machine_is_not_reported_once_another_has_paid() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let there = other_machine(&scratch);
    for (mode, payee) in [("", "1:98"), (BY_LINE, "1:99")] {
        let pay = write(&scratch, &format!("0:1,1:1,100\n0:1,{payee},20\n"));
        let pay = format!("{} {mode}", under(&pay, payee));
        scratch.json(&pay, 1);
        scratch.json(&format!("account open {payee}"), 0);
        scratch.json(&format!("{pay} {there}"), 1);
        let paid = scratch.json(&format!("{pay} {there} --retry-declined"), 0);
        let again = scratch.json(&pay, 0);
        assert_eq!((&again["id"], &again["lines"]), (&paid["id"], &paid["lines"]));
    }
    assert_eq!(scratch.balance("0:1"), (OPENING - 240, 0));

    // Only the ledger can say that a decline still stands.
    let pay = write(&scratch, "0:1,1:97,20\n");
    scratch.json(&pay, 1);
    dev.end(Signal::TERM);
    scratch.json(&format!("{pay} --timeout 1"), 3);
}

/// Every clock is put forward, which is the same as waiting.
#[test]
fn a_payroll_that_was_killed_is_finished_days_later_on_another_machine_and_never_pays_again() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let pay = write_lines(&scratch, &"0:1,1:1,1\n".repeat(8_000));
    let mut run = start(&scratch, &pay);
    eventually("a part has been paid", || scratch.balance("0:1").0 <= OPENING - 256);
    run.kill().unwrap();
    run.wait().unwrap();
    drop(dev);

    let pay = format!("{pay} {} --json", other_machine(&scratch));
    let dev = scratch.dev_with_clock("--no-gateways", "+3d");
    let answer = Ran::of(scratch.command_with_clock(&pay, "+3d")).exits(0).json();
    assert!((256..8_000).contains(&answer["paid_before"].as_u64().unwrap()));
    drop(dev);

    let _dev = scratch.dev_with_clock("--no-gateways", "+500d");
    let answer = Ran::of(scratch.command_with_clock(&pay, "+500d")).exits(3).json();
    assert_eq!(answer["doubt"], "too_old");
    assert_eq!(scratch.balance("1:1"), (OPENING + 8_000, 0));
}

#[test]
fn a_payroll_that_a_resume_has_undone_is_paid_again() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.json("transfer --from 2:1=1 --to 3:1=1 --receipt last.receipt", 0);
    let rebuild = "archive rebuild --shard 0 --receipt last.receipt --out rebuilt";
    drop(dev);
    scratch.shell("cp -a tallyport-dev/archive earlier").exits(0);
    let (dev, pay) = (scratch.dev("--no-gateways"), write(&scratch, "0:1,1:1,100\n"));
    scratch.json(&pay, 0);
    drop(dev);

    scratch
        .shell("cd tallyport-dev && rm -r replicas/*/data archive && mv ../earlier archive")
        .exits(0);
    scratch.shell("mv tallyport-dev/client seen").exits(0);
    let height = scratch.json(rebuild, 0)["shards"][0]["height"].take();
    scratch.json(&format!("archive resume rebuilt/0.backup --accept-loss-after {height}"), 0);
    scratch.json("amend resume rebuilt/0.backup", 0);
    scratch.shell("rm -rf tallyport-dev/client && mv seen tallyport-dev/client").exits(0);
    let _dev = scratch.dev("--no-gateways");
    for paid_now in [1, 0] {
        assert_eq!(scratch.json(&pay, 0)["paid_now"], paid_now);
    }
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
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

    let misdated = "transfer --from 0:1=1 --to 1:1=1 --key 2027-05-31/rent";
    scratch.run(misdated).exits(2).says("begins like TIME/NAME");
    let late = format!("transfer --from 0:1=1 --to 1:1=1 --key {}/rent", unix_ms() - 61_000);
    assert_eq!(scratch.abort_reason(&late), "expired");
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn a_command_whose_clock_is_wrong_says_so_and_still_answers_an_old_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let payroll = write_lines(&scratch, "0:1,1:1,100\n");
    let pay = "transfer --from 0:1=1 --to 1:1=1";
    let run = |arguments: &str, error| Ran::of(scratch.command_with_clock(arguments, error));
    for error in ["-3m", "+3m"] {
        run(pay, error).exits(2).says("clock is wrong").says("or its shard's");
        run(&payroll, error).exits(3).says("clock is wrong");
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
fn a_payroll_gets_no_final_no_for_a_clock_and_no_slip_in_its_date_pays_it_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = write(&scratch, "0:1,1:1,100\n");
    let dated = |days| pay.replace(&*PAY_DAY, &in_days(days));
    Ran::of(scratch.command_with_clock(&pay, "-1h")).exits(3).says("clock is wrong");
    for (days, doubt) in [(9, "too_early"), (500, "too_early"), (-91, "too_old")] {
        assert_eq!(scratch.json(&dated(days), 3)["doubt"], doubt);
    }
    assert_eq!(scratch.balance("1:1"), (OPENING, 0));

    scratch.json(&pay, 0);
    Ran::of(scratch.command_with_clock(&pay, "-1h")).exits(0).says("Nothing was paid now");
    scratch.run(&dated(-3)).exits(2).says(&format!("used with --date {}", *PAY_DAY));
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn a_payroll_that_is_in_doubt_gets_no_final_no_for_a_fault_of_this_machine() {
    let scratch = Scratch::new();
    scratch.create();
    let pay = write_lines(&scratch, "0:1,1:1,100\n") + " --timeout 0.1";
    scratch.run(&pay).exits(3);
    for fault in ["--receipts pay.csv", "--dir unmounted"] {
        scratch.run(&format!("{pay} {fault}")).exits(3).says("un the same command again");
    }
}

#[test]
fn one_bad_line_refuses_the_whole_file() {
    let scratch = Scratch::new();
    scratch.create();
    let crowd = String::from_iter((0..1_000).map(|member| format!("0:1,2:{member},1\n")));
    for (lines, flags, words) in [
        ("", BY_LINE, "no payments"),
        ("0:1,1:1,5\n0:1,1:2,12.50\n", BY_LINE, "line 3: "),
        ("0:1,1:1,-5\n", BY_LINE, "is negative"),
        ("0:1,1:1,0\n", BY_LINE, "is zero"),
        ("0:1,0:1,5\n", BY_LINE, "named twice"),
        ("0:1,Ada,5\n", BY_LINE, "not an account"),
        ("0:1,1:1\n", BY_LINE, "line 2: it has nothing under `amount`"),
        ("0:1,1:1,5\n40:1,1:1,5\n", "", "there is no cooperative 40"),
        ("0:1,1:1,5\n2:1,1:1,5\n", BY_LINE, "line 3 is paid by 2:1"),
        ("2:1,1:1,5\n", "", "needs a payer at the employer's cooperative"),
        ("0:1,1:1,5\n", "--line-by-line --as 1", "belongs to cooperative 0"),
        (&"0:1,1:1,5\n".repeat(50_001), BY_LINE, "more than 50000"),
        ("0:1,1:1,18446744073709551615\n0:1,1:1,1\n", "", "add up to more"),
        (&crowd, "", "at most 1000 legs"),
    ] {
        let pay = write(&scratch, lines);
        assert_refused(&scratch, &[(&format!("{pay} {flags}"), words)]);
    }
    fs::write(scratch.path("pay.csv"), "0:1,1:1,5\n").unwrap();
    assert_refused(&scratch, &[(&scratch.payroll("pay.csv", "0:1", "may"), "it has no heading")]);
}

#[test]
fn a_foreign_currency_is_refused_even_by_a_folder_that_has_yet_to_hear_of_the_networks() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let there = other_machine(&scratch);
    scratch.json("amend currency EUR", 0);
    let pay = |amount: &str, total: &str, flags: &str| {
        let pay = write(&scratch, &format!("0:1,1:1,{amount}\n"));
        let pay = pay.replace("total 0.00", &format!("total '{total}'"));
        scratch.run(&format!("{pay} --units major {flags}"))
    };
    for flags in [there, "--dry-run", ""] {
        pay("9.00 HUF", "9 EUR", flags).exits(2).says("HUF");
    }
    for total in ["1", "1 HUF"] {
        pay("1.00", total, "").exits(2).says("currency is EUR");
    }
    pay("1.00 EUR", "1 EUR", there).exits(0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn a_date_that_steps_back_during_a_payroll_pays_each_line_once() {
    let scratch = Scratch::new();
    scratch.set_clocks("+3d");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways"));
    let payee = |line: u64| format!("{}:{}", 1 + line % 2, line % 3);
    let lines = String::from_iter((0..6_000).map(|n| format!("0:1,{},7\n", payee(n))));
    let pay = write_lines(&scratch, &lines);
    let mut command = scratch.command_with_set_clock(&format!("{pay} --timeout 60 --json"));
    let mut run = command.stdout(Stdio::piped()).spawn().unwrap();
    await_spending(&scratch, 7 * 256);
    let stall = Stall::begin(&scratch, 0);
    scratch.set_clocks("+0");
    thread::sleep(Duration::from_secs(2));
    assert!(run.try_wait().unwrap().is_none(), "it ended before the date stepped");
    drop(stall);

    let first: Value = serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(first["committed"], 6_000);
    assert_eq!(scratch.json(&pay, 0)["paid_before"], 6_000);
    assert_eq!(scratch.balance("0:1"), (OPENING - 42_000, 0));
    (0..6).for_each(|line| assert_eq!(scratch.balance(&payee(line)), (OPENING + 7_000, 0)));
}
