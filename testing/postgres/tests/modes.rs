//! Every mode gives the same outcomes, on a real server. The program itself checks the balances.
//!
//! `POSTGRES_BINARIES` names the folder of `initdb` and `postgres`, if `pg_config --bindir` does not.

use std::{env, fs, iter, os::unix::fs::PermissionsExt, process::Command};

use serde_json::{Value, json};

const OPENING: usize = 100;
const MERCHANT: &str = "0:0";

/// When the refunds begin. All that went before is answered by then, or the run would refuse some.
const PHASE_US: usize = 2_000_000;

fn pay(at_us: usize, payer: &str, payee: &str, amount: usize) -> Value {
    json!({"at_us": at_us, "debits": [[payer, amount]], "credits": [[payee, amount]]})
}

/// A trace whose calls collide, and how many of its transfers any serial order declines.
fn trace() -> (String, usize) {
    let member = |number: usize| format!("1:{number}");
    // Each of 20 members tries to pay the merchant 30 four times, and can afford three.
    let mut calls = Vec::from_iter((0..80).map(|op| pay(0, &member(op % 20), MERCHANT, 30)));
    // Repeats, some while the first is in flight, and reads.
    calls.extend((0..80).rev().map(|op| json!({"at_us": 0, "retry": op})));
    calls.extend([MERCHANT, "1:0", "9:9"].map(|account| json!({"at_us": 0, "read": account})));
    // An account that does not exist stays so, however often it is paid.
    calls.extend((0..10).map(|_| pay(0, "1:20", "9:9", 1)));
    // Others pay each other in both directions, which deadlocks unless locks are taken in order.
    let other = |number: usize| member(30 + number % 7);
    calls.extend((0..200).map(|op| pay(0, &other(op), &other(op + 1 + op % 6), 1)));
    // The merchant has 1,900, mostly in its stripes, which is enough for 19 of these 25.
    calls.extend((0..25).map(|op| pay(PHASE_US, MERCHANT, &member(op), OPENING)));
    let size =
        json!({"cooperatives": 2, "accounts_per_cooperative": 50, "opening_balance": OPENING});
    (iter::once(size).chain(calls).map(|line| format!("{line}\n")).collect(), 20 + 10 + 6)
}

fn binaries() -> String {
    env::var("POSTGRES_BINARIES").unwrap_or_else(|_| {
        let output = Command::new("pg_config").arg("--bindir").output().expect("no PostgreSQL");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    })
}

fn plays_right(flags: &str) {
    let folder = tempfile::tempdir().unwrap();
    // Root runs the server as another user.
    fs::set_permissions(&folder, PermissionsExt::from_mode(0o755)).unwrap();
    let (path, (trace, declined)) = (folder.path().join("trace.jsonl"), trace());
    fs::write(&path, trace).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallyport-postgres"));
    command.arg(path).args(["--json", "--connections", "8", "--binaries", &binaries()]);
    let output =
        command.arg("--data").arg(folder.path().join("data")).args(flags.split_whitespace());
    let output = output.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["declined"], &report["failed_share"]), (&json!(declined), &json!(0.0)));
}

#[test]
fn one_by_one() {
    plays_right("");
}

#[test]
fn one_by_one_with_stripes() {
    plays_right("--stripes");
}

#[test]
fn in_batches() {
    plays_right("--batch 7");
}

#[test]
fn in_one_batch_with_stripes() {
    plays_right("--batch 1000 --stripes");
}

#[test]
fn in_batches_with_stripes_and_two_standbys() {
    plays_right("--batch 7 --stripes --standbys 2");
}
