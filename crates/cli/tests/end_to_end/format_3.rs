//! A network of format 3, killed years ago under load and in the middle of a move, opens whole and takes the switch to format 4.
//!
//! `tests/format-3/make.py` made it, and noted all that its callers were told. Never make it again
//! with a later binary. Its added shard has fixed ports, so only one test may start it.

use serde_json::Value;

use crate::{
    format_1::{repeat_calls, statement_and_feed_go_on},
    format_2::{clock_after_the_kill, unpack_format},
    gateway::caller::Caller,
    harness::{Ran, Scratch, eventually},
};

/// All that was confirmed is there, and no repeat of a key, a payroll or a message pays again.
fn assert_whole(scratch: &Scratch, expected: &Value, clock: &str) {
    let run = |arguments: &str| {
        Ran::of(scratch.command_with_clock(&format!("{arguments} --json --timeout 100"), clock))
    };
    let json = |arguments: &str| run(arguments).exits(0).json();
    let balances = repeat_calls(scratch, expected);
    for told in expected["commands"].as_array().unwrap() {
        let command = told["command"].as_str().unwrap();
        // The ledger keeps only the latest settlement's amount, so it cannot confirm an earlier one.
        let is_superseded = command.starts_with("caps settle 3 --number 1");
        let code = if is_superseded { 3 } else { told["exit"].as_i64().unwrap() as i32 };
        let answer = run(command).exits(code).json();
        assert_eq!(answer["id"], told["id"], "{told}");
    }
    for (account, &balance) in &balances {
        let found = json(&format!("balance {account}"));
        let held = if account == "1:19" { 8_000 } else { 0 };
        assert_eq!([&found["balance"], &found["held"]], [balance, held], "{account}");
    }
    for (status, name) in expected["reservations"].as_object().unwrap() {
        let found = json(&format!("reservation show 1 {}", name.as_str().unwrap()));
        assert_eq!(found["status"], *status);
    }
    let too_much = format!("return 0:1 {} --amount 7.52 --reason AC04", expected["returned"]);
    run(&too_much).exits(1).says("not_returnable");
    assert_eq!(json("balance 2:5")["status"], "frozen");
    assert_eq!(json("balance 2:15")["status"], "blocked");
    let caps = json("caps show 3");
    for part in ["agent", "council", "settled", "settlements"] {
        assert_eq!(caps["data"][0][part], expected["caps"]["data"][0][part], "{part}");
    }
    let statement = expected["statement"].as_array().unwrap();
    assert!(statement.iter().any(|entry| entry["payee_name"] == "Payee 1"));
    statement_and_feed_go_on(&Caller::spending(scratch, 2), statement);
    json("audit");
    eventually("the archive is whole", || run("archive verify --live").code == Some(0));
    for file in ["rent-1.receipt", "rent-2.receipt", "it.credit"] {
        scratch.run(&format!("verify {file}")).exits(0);
    }
}

#[test]
fn a_network_of_format_3_opens_whole_and_finishes_its_move_after_the_switch() {
    let scratch = Scratch::new();
    let expected = unpack_format(&scratch, 3);
    // With these, the machine would remember the added shard's votes in an earlier run, and find its disks old.
    scratch.shell("rm tallyport-dev/replicas/2-*/lineage").exits(0);
    let clock = clock_after_the_kill(&expected);
    let run = |arguments: &str| Ran::of(scratch.command_with_clock(arguments, &clock));
    // The repeats replace these.
    for file in ["rent-1.receipt", "rent-2.receipt"] {
        scratch.run(&format!("verify {file}")).exits(0);
    }
    scratch.run("archive verify").exits(0);
    // The kill left the backups uneven.
    let rebuild = "archive rebuild --shard 0 --shard 1 --shard 2 --out rebuilt";
    scratch
        .run(rebuild)
        .exits(1)
        .says("Shard 1 took messages or acknowledgements that shard 0 sent after block 116");

    let _dev = scratch.dev_with_clock("", &clock);
    assert_whole(&scratch, &expected, &clock);
    run("status --timeout 100").exits(0).says("Format 3 is in force");

    run("amend format 4 --timeout 100").exits(0);
    run("amend move 3=0 --timeout 100").exits(0);
    assert_whole(&scratch, &expected, &clock);
    let logs = scratch.shell("grep -rE 'damaged|spoiled|another' tallyport-dev/logs").stdout;
    assert_eq!(logs, "");
}
