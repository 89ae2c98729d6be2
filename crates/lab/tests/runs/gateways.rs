//! Runs in which every cooperative is a gateway process, loaded over HTTP.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    thread::sleep,
    time::Duration,
};

use procfs::process::{Process, all_processes};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyport_lab::history::{Outcome::*, Reason::*};

use super::{Bench, LAB, committed_share, tallyport};

const SMALL: &str = "--gateways --shards 2 --cooperatives 4";

/// The gateways that run in a bench's folder.
fn gateways(bench: &Bench) -> Vec<Pid> {
    let is_ours = |process: &Process| {
        process.cwd().is_ok_and(|folder| folder == bench.folder.path().canonicalize().unwrap())
            && process.cmdline().is_ok_and(|words| words.iter().any(|word| word == "gateway"))
    };
    let ours = all_processes().unwrap().flatten().filter(is_ours);
    ours.filter_map(|process| Pid::from_raw(process.pid)).collect()
}

/// Makes the folder `other`, with a `tallyport` that is this line of shell around the real one, `$T`.
fn other_build(bench: &Bench, line: &str) {
    let script = bench.path("other/tallyport");
    fs::create_dir(bench.path("other")).unwrap();
    symlink(LAB, bench.path("other/tallyport-lab")).unwrap();
    fs::write(&script, format!("#!/bin/sh\nT='{}'\n{line}\n", tallyport().display())).unwrap();
    fs::set_permissions(script, PermissionsExt::from_mode(0o755)).unwrap();
}

#[test]
fn a_workload_goes_through_gateways_and_their_receipts_and_feeds_are_checked() {
    let bench = Bench::new();
    let (report, evidence) = bench
        .clean_run(&format!("{SMALL} --workload clearing --rate 150 --seconds 3 --follow-feeds"));
    assert!(committed_share(&report) > 0.95, "{report}");
    assert_eq!((&report["clients"], &report["gateways"]["count"]), (&4.into(), &4.into()));
    assert_eq!(report["gateways"]["receipts_verified"], report["transfers"]);
    assert!(report["machine_cores_stolen"].is_number());
    for figure in [
        "/gateway_cpu_us_per_transfer",
        "/gateways/replica_connections",
        "/gateways/caller_connections",
        "/feeds/entries",
        "/reads/read",
    ] {
        assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure}");
    }
    assert!(evidence.entries.is_some() && gateways(&bench).is_empty());
    let mut left = fs::read_dir(bench.path("out/gateways")).unwrap();
    assert!(left.all(|entry| entry.unwrap().path().extension().unwrap() == "log"));
}

#[test]
fn a_shard_is_added_and_cooperatives_move_to_it_under_load() {
    let load = "--workload clearing --rate 150 --seconds 10 --follow-feeds";
    let agenda = "--amend add-shard --amend move,1,2,--to,2 --amend move,1,--to,0";
    let (_, evidence) = Bench::new().clean_run(&format!("{SMALL} {load} {agenda}"));
    let moves = Vec::from_iter(evidence.moves.iter().map(|it| (it.cooperative, it.to)));
    assert_eq!(moves, [(1, 2), (1, 0), (2, 2)]);
}

#[test]
fn a_network_grows_under_load_by_the_plans_own_moves() {
    let (bench, load) = (Bench::new(), "--workload uniform --rate 100 --seconds 12 --follow-feeds");
    let (_, evidence) =
        bench.clean_run(&format!("{SMALL} {load} --amend plan,--shards,4,--seconds,2"));
    // Which cooperatives move depends on what a busy machine decides in those seconds.
    let acts = fs::read_to_string(bench.path("out/amendments.jsonl")).unwrap();
    assert!(acts.contains("amend add-shard --count 2"), "{acts}");
    let moved =
        acts.lines().filter_map(|it| it.split_once("amend move ")?.1.split(['"', '-']).next());
    assert_eq!(moved.flat_map(str::split_whitespace).count(), evidence.moves.len(), "{acts}");
}

#[test]
fn gateways_that_coalesce_wakeups_answer_every_call() {
    let coalescing = "--block-interval-ms 60";
    let load = "--workload clearing --rate 150 --seconds 3 --follow-feeds";
    let (report, _) = Bench::new().clean_run(&format!("{SMALL} {load} {coalescing}"));
    assert!(committed_share(&report) > 0.95, "{report}");
    assert_eq!(report["gateways"]["receipts_verified"], report["transfers"]);
}

#[test]
fn a_hand_written_trace_gets_the_answers_that_it_should_from_gateways() {
    let script = [
        (r#""debits":[["0:0",30],["1:0",5],["3:0",5]],"credits":[["2:0",40]]"#, Committed, None),
        (r#""retry":0"#, Committed, None),
        (r#""debits":[["0:1",5]],"credits":[["1:300",5]]"#, Aborted, Some(UnknownAccount)),
        (r#""debits":[["0:1",5],["6:0",5]],"credits":[["1:1",10]]"#, Aborted, Some(UnknownAccount)),
        (r#""debits":[["6:0",5]],"credits":[["1:1",5]]"#, Refused, Some(UnknownAccount)),
        (r#""debits":[["0:2",1001]],"credits":[["3:2",1001]]"#, Aborted, Some(InsufficientFunds)),
        (r#""debits":[["0:1",5]],"credits":[["1:1",6]]"#, Refused, Some(Malformed)),
        (r#""debits":[],"credits":[]"#, Refused, Some(Malformed)),
        (r#""read":"2:0","by":2"#, Read, None),
        (r#""read":"2:300","by":2"#, Refused, Some(UnknownAccount)),
        (r#""retry":1"#, Committed, None),
        (r#""retry":5"#, Aborted, Some(InsufficientFunds)),
    ];
    let mut text =
        r#"{"shards":2,"cooperatives":4,"accounts_per_cooperative":300,"opening_balance":1000}"#
            .to_owned();
    for (op, (fields, ..)) in script.iter().enumerate() {
        text += &format!("\n{{\"at_us\":{},{fields}}}", op / 8 * 1_000_000);
    }
    let bench = Bench::new();
    fs::write(bench.path("trace.jsonl"), &text).unwrap();
    for calls in ["http1", "http2", "batches"] {
        let (_, evidence) =
            bench.clean_run(&format!("--trace trace.jsonl --gateways --calls {calls}"));
        let answers = Vec::from_iter(evidence.history.iter().map(|r| (r.outcome, r.reason)));
        assert_eq!(answers, script.map(|(_, outcome, reason)| (outcome, reason)));
        assert_eq!((evidence.history[2].leg, evidence.history[5].leg), (Some(1), Some(0)));
    }

    fs::write(bench.path("trace.jsonl"), text.replace(r#""by":2"#, r#""by":1"#)).unwrap();
    bench.lab("run --out out --trace trace.jsonl --gateways", 2);
}

#[test]
fn another_build_runs_the_network_and_verifies_its_own_receipts() {
    let bench = Bench::new();
    other_build(&bench, r#"echo "$1" >> commands; exec "$T" "$@""#);
    let traffic = "--workload clearing --rate 100 --seconds 2 --receipts 20";
    let (report, evidence) = bench.clean_run(&format!("{SMALL} --build other {traffic}"));
    assert!(committed_share(&report) > 0.95, "{report}");
    assert!(report["replica_cpu_us_per_transfer"].as_f64() > Some(0.0), "{report}");
    assert_eq!(evidence.balances.len(), 4_000);
    let commands = fs::read_to_string(bench.path("commands")).unwrap();
    let [dev, gateway, verify] =
        ["dev", "gateway", "verify"].map(|it| commands.matches(it).count());
    assert!((dev, gateway) == (1, 4) && verify >= 10, "{commands}");
    assert_eq!(report["gateways"]["receipts_verified"], verify);
}

#[test]
fn an_answer_that_its_receipt_does_not_prove_is_a_violation() {
    let bench = Bench::new();
    let misread = r#""$T" "$@" | sed -E 's/("heights":\{"[0-9]+":)/\11/'"#;
    other_build(&bench, &format!(r#"[ "$1" = verify ] || exec "$T" "$@"; {misread}"#));
    let traffic = "--workload uniform --rate 10 --seconds 1";
    let printed = bench.lab(&format!("run --json --out out {SMALL} --build other {traffic}"), 1);
    let report: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!(report["violations_by_kind"]["wrong_answer"], report["transfers"]);
    assert_eq!(report["gateways"]["receipts_verified"], 0);
}

#[test]
fn a_gateway_that_ends_unasked_is_a_violation() {
    let bench = Bench::new();
    let (lab, _) = bench.playing(&format!("{SMALL} --rate 0.001 --seconds 3"));
    kill_process(gateways(&bench)[0], Signal::KILL).unwrap();
    let output = lab.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("gateway_exited: 1"));
}

#[test]
fn even_a_lab_that_is_killed_leaves_no_gateway_behind() {
    let bench = Bench::new();
    let (mut lab, _) = bench.playing(&format!("{SMALL} --rate 20 --seconds 600"));
    assert_eq!(gateways(&bench).len(), 4);
    lab.kill().and_then(|()| lab.wait()).unwrap();
    let is_gone = |_| {
        sleep(Duration::from_millis(100));
        gateways(&bench).is_empty()
    };
    assert!((0..300).any(is_gone));
}
