//! A network of format 2, killed under load years ago, opens whole and takes the switch to format 3.
//!
//! `tests/format-2/make.py` made it, and noted all that its callers were told. Never make it again
//! with a later binary.

use std::fs;

use jiff::Timestamp;
use serde_json::Value;
use tallyport::folder::read_manifest;
use tallyport_client::unix_ms;
use tallyport_protocol::Receipt;

use crate::{
    format_1::{repeat_calls, statement_and_feed_go_on},
    gateway::caller::{Caller, Process},
    harness::{OPENING, Ran, Scratch, TWO_SHARDS, eventually},
};

pub fn unpack(scratch: &Scratch) -> Value {
    unpack_format(scratch, 2)
}

/// Unpacks a format's network, on this test's ports, and returns what its callers were told.
pub fn unpack_format(scratch: &Scratch, format: u8) -> Value {
    let fixture = format!("{}/tests/format-{format}", env!("CARGO_MANIFEST_DIR"));
    scratch.shell(&format!("tar --no-same-owner -xJf '{fixture}/network.tar.xz'")).exits(0);
    let path = scratch.path("tallyport-dev/network.toml");
    let network = read_manifest(&path).unwrap().edited(|manifest| {
        for (port, replica) in (scratch.port()..).zip(manifest.replicas.iter_mut()) {
            replica.address = format!("127.0.0.1:{port}");
        }
    });
    fs::write(path, network.unwrap().to_toml()).unwrap();
    serde_json::from_slice(&fs::read(format!("{fixture}/expected.json")).unwrap()).unwrap()
}

/// The error, for [`Scratch::dev_with_clock`] and the like, of a clock that shows a minute after the kill.
pub fn clock_after_the_kill(expected: &Value) -> String {
    format!("-{}", (unix_ms() - expected["killed_ms"].as_u64().unwrap()) / 1_000 - 60)
}

/// All that was confirmed is there, once, and every key has the outcome that it had.
fn assert_whole(scratch: &Scratch, expected: &Value, clock: &str) {
    let run = |arguments: &str| {
        Ran::of(scratch.command_with_clock(&format!("{arguments} --json"), clock))
    };
    let json = |arguments: &str| run(arguments).exits(0).json();
    let balances = repeat_calls(scratch, expected);
    let transfer = &expected["transfer"];
    assert_eq!(json(transfer["command"].as_str().unwrap())["id"], transfer["id"]);
    for (account, &balance) in &balances {
        let found = json(&format!("balance {account}"));
        let held = if account == "1:19" { 8_000 } else { 0 };
        assert_eq!([&found["balance"], &found["held"]], [balance, held], "{account}");
    }
    // Nobody was told what became of the payroll between these.
    let balance = |it| json(&format!("balance {it}:14"))["balance"].as_u64().unwrap();
    assert_eq!((0..3).map(balance).sum::<u64>(), 3 * OPENING);
    for (status, name) in expected["reservations"].as_object().unwrap() {
        let found = json(&format!("reservation show 1 {}", name.as_str().unwrap()));
        assert_eq!(found["status"], *status);
    }
    let too_much = format!("return 3:1 {} --amount 10.01 --reason AC04", expected["returned"]);
    run(&too_much).exits(1).says("not_returnable");
    assert_eq!(json("balance 2:5")["status"], "frozen");
    assert_eq!(json("balance 3:2")["status"], "closed");
    statement_and_feed_go_on(
        &Caller::spending(scratch, 2),
        expected["statement"].as_array().unwrap(),
    );
    json("audit");
    eventually("the archive is whole", || run("archive verify --live").code == Some(0));
    for (file, code) in
        [("commit.receipt", 0), ("abort.receipt", 1), ("it.credit", 0), ("wages/2.receipt", 0)]
    {
        run(&format!("verify {file}")).exits(code);
    }
}

#[test]
fn an_upgraded_gateway_says_why_it_fills_its_cache_again() {
    let scratch = Scratch::new();
    unpack(&scratch);
    let _gateway = Process::start_after(&scratch, "--as 1", "exec 2>gateway.log");
    let log = fs::read_to_string(scratch.path("gateway.log")).unwrap();
    assert!(log.contains("entries has the format of another release"), "{log}");
}

#[test]
fn a_network_of_format_2_opens_whole_and_is_whole_after_the_switch() {
    let scratch = Scratch::new();
    let expected = unpack(&scratch);
    let stopped = scratch.json("archive verify", 0);
    assert!([0, 1].iter().all(|shard| stopped["shards"][shard]["segments"].as_u64() > Some(0)));
    let clock = clock_after_the_kill(&expected);
    let run = |arguments: &str| Ran::of(scratch.command_with_clock(arguments, &clock));
    let marks = || scratch.shell("find . -name format-3").stdout;

    let dev = scratch.dev_with_clock("", &clock);
    assert_whole(&scratch, &expected, &clock);
    run("status").exits(0).says("Format 2 is in force");
    assert_eq!(marks(), "", "the earlier release can still be put back");

    run("amend format 3").exits(0);
    assert_whole(&scratch, &expected, &clock);
    // A gateway marks its folder before it shows a block of the new format, and repeats show none.
    for cooperative in [1, 2] {
        Caller::spending(&scratch, cooperative)
            .get(&format!("/v1/accounts/{cooperative}:0"))
            .is(200);
        assert!(marks().contains(&format!("gateways/{cooperative}/data/format-3")));
    }
    assert_eq!(marks().matches("/client/format-3").count(), 1);
    eventually("all 14 replicas have marked their folders too", || {
        marks().matches("/data/format-3").count() == 16
    });
    drop(dev);

    // Each replica's log now crosses the switch, and so may the backup.
    let dev = scratch.dev_with_clock("", &clock);
    assert_whole(&scratch, &expected, &clock);
    let open = expected["reservations"]["open"].as_str().unwrap();
    run(&format!("reservation accept 2 {open} --receipt new.receipt")).exits(0);
    let receipt = Receipt::from_file(&fs::read(scratch.path("new.receipt")).unwrap()).unwrap();
    assert!(receipt.proofs.iter().all(|it| it.finality.header().has_format_3()));
    let logs = scratch.shell("grep -rE 'damaged|spoiled|another' tallyport-dev/logs").stdout;
    assert_eq!(logs, "", "{}", dev.output());
    drop(dev);

    // Earlier releases refuse a file that begins so, and a backup that has that mark.
    run("archive rebuild --shard 0 --shard 1 --out rebuilt").exits(0);
    assert!(
        fs::read(scratch.path("rebuilt/0.backup")).unwrap().starts_with(b"tallyport backup 3\n")
    );
    assert_eq!(marks().matches("backup/format-3").count(), 2);
}

#[test]
fn its_register_of_iso_20022_is_counted_and_still_read_after_the_switch() {
    let scratch = Scratch::new();
    let expected = unpack(&scratch);
    let clock = clock_after_the_kill(&expected);
    let run = |arguments: &str| Ran::of(scratch.command_with_clock(arguments, &clock));
    let _dev = scratch.dev_with_clock("", &clock);
    run("amend format 3 --keys 1=4 --timeout 100").exits(2).says("cooperative 1 has used 5,");
    run("amend format 3 --timeout 100").exits(0);

    let before = run("balance 1:8 --json").json()["balance"].clone();
    for (number, edit, status) in [
        (0, ("", ""), ">ACSC<"),
        (1, ("", ""), ">ACSC<"),
        (0, (">T-1<", ">T-9<"), ">AM05<"),
        (2, (">2:5<", ">2:8<"), "rejected already"),
    ] {
        let sent = &expected["iso20022"][number];
        let first = fs::read_to_string(scratch.path(sent["file"].as_str().unwrap())).unwrap();
        let now_ms = unix_ms() as i64 + 1_000 * clock.parse::<i64>().unwrap();
        let now = Timestamp::from_millisecond(now_ms).unwrap().to_string();
        let copy = first.replace(sent["time"].as_str().unwrap(), &now).replace(edit.0, edit.1);
        fs::write(scratch.path("copy.xml"), copy).unwrap();
        let mut last = None;
        eventually("it has an outcome", || {
            last.insert(run("iso20022 send copy.xml --as 1")).code != Some(3)
        });
        last.unwrap().says(status);
    }
    assert_eq!(run("balance 1:8 --json").exits(0).json()["balance"], before);
}

#[test]
fn its_backup_is_exported_and_seeds_a_replica_years_later() {
    let scratch = Scratch::new();
    unpack(&scratch);
    let exported = scratch.json("archive export --out out", 0);
    assert!(exported["entries"].as_u64() > Some(40) && exported["closing"]["accounts"] == 82);
    scratch.shell("rm -r tallyport-dev/replicas/1-2/data").exits(0);
    scratch.run("archive seed 1-2").exits(0);
    let _dev = scratch.dev("--no-gateways");
    scratch.run("amend format 3 --believe-leaps --timeout 100").exits(0);
    eventually("what was in flight arrives", || scratch.balance("2:13") == (OPENING + 4_242, 0));
    scratch.json("transfer --from 0:1=1.00 --to 3:1=1.00", 0);
    scratch.json("audit", 0);
}

#[test]
fn no_member_signs_what_an_earlier_release_has_proposed_for_format_3() {
    let scratch = Scratch::new();
    unpack(&scratch);
    let _dev = scratch.dev("--no-gateways");
    // That line is all that tells the files of the two releases apart.
    let as_of_old = |change: &str| {
        scratch.run(&format!("amend --timeout 100 --propose new.toml {change}")).exits(0);
        scratch
            .shell("grep -m1 -n '^format = 3$' new.toml | grep ^1: && sed 1d new.toml >old.toml")
            .exits(0);
        scratch.run("amend sign old.toml").exits(2).says("an earlier release has proposed it");
        scratch
            .shell(
                "tallyport amend sign new.toml && tallyport amend submit --believe-leaps new.toml && rm new.toml",
            )
            .exits(0);
    };
    scratch.run("amend --propose before.toml suspend 3").exits(0);
    assert!(!fs::read_to_string(scratch.path("before.toml")).unwrap().contains("format"));
    as_of_old("format 3 --believe-leaps");
    as_of_old("suspend 3");
}

#[test]
fn the_switch_names_a_gateway_that_is_too_old_and_then_gives_it_no_answer() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --in-format 2 --no-gateways"));
    let as_old = "export TALLYPORT_TRIAL_OLD=1";
    let old = Process::start_after(&scratch, "--as 1", &format!("{as_old} && exec 2>old.log"));
    let _new = Process::start(&scratch, "--as 2");
    let [one, two] = [1, 2].map(|it| Caller::spending(&scratch, it));
    one.pay("before", "1:1", "2:1", 5).is(200);
    two.pay("before", "2:1", "1:1", 1).is(200);

    scratch.run("amend format 3").exits(2).says("is running with the key of cooperative 1.");
    scratch.run("status").exits(0).says("Format 2 is in force");
    scratch.run("amend format 3 --cut-off-old-clients").exits(0);
    two.pay("after", "2:1", "1:1", 1).is(200);
    assert_eq!(one.get("/v1/accounts/1:1").status, 503);
    assert!([202, 503].contains(&one.pay("after", "1:1", "2:1", 7).status));
    let log = || fs::read_to_string(scratch.path("old.log")).unwrap();
    eventually("it says why", || log().contains("it speaks version 9 of the wire format"));
    scratch.shell(&format!("{as_old}; tallyport balance 1:1 --timeout 3")).exits(3);
    assert_eq!(scratch.balance("1:1"), (OPENING - 3, 0));

    drop(old);
    let _upgraded = Process::start(&scratch, "--as 1");
    let one = Caller::spending(&scratch, 1);
    one.pay("before", "1:1", "2:1", 5).is(200);
    assert_eq!(one.balance("1:1"), OPENING - 3);
}
