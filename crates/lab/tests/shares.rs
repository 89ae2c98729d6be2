//! One workload, played by several processes that know nothing of each other, and then merged.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde_json::Value;
use tallyport::{
    folder::{NetworkFolder, Size},
    local::LocalNetwork,
    ports::Ports,
};
use tallyport_lab::{evidence::Evidence, workload::Workload};

const LAB: &str = env!("CARGO_BIN_EXE_tallyport-lab");

/// Ample for players to deal a few hundred operations and connect.
const LEAD_S: u64 = 10;

/// Starts a line of shell, in which `lab` is the lab.
fn start(folder: &Path, line: &str) -> Child {
    let mut command = Command::new("bash");
    command.args(["-c", &format!("lab() {{ '{LAB}' \"$@\"; }}; {line}")]).current_dir(folder);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Waits for an exit code, and returns all that was printed.
#[track_caller]
fn finish(child: Child, code: i32) -> String {
    let output = child.wait_with_output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(code), "{printed}");
    printed
}

/// Plays a workload as `players` parts named `NAME-0` and so on, and meters it.
fn play(folder: &Path, name: &str, players: usize, seed: u64) {
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + LEAD_S;
    let when = format!("--dir network --seconds 3 --start-at {start_at}");
    let play = |index| {
        let share = format!("--share {index}/{players} --out {name}-{index}");
        format!("lab play {when} {share} --workload clearing --rate 200 --seed {seed}")
    };
    let lines = (0..players).map(play).chain([format!("lab meter {when} > meters.jsonl")]);
    let children = Vec::from_iter(lines.map(|line| start(folder, &line)));
    children.into_iter().for_each(|child| drop(finish(child, 0)));
}

#[tokio::test]
async fn parts_merge_into_the_run_that_one_player_would_have_had_and_only_if_they_are_whole() {
    let scratch = tempfile::tempdir().unwrap();
    let (path, size) = (scratch.path(), Size { shards: 2, ..Size::default() });
    let ports = Ports::reserve(size.replicas()).unwrap();
    let folder = NetworkFolder::create(&path.join("network"), &size, ports.first()).unwrap();
    let replicas =
        LocalNetwork::start(&Path::new(LAB).with_file_name("tallyport"), &folder).unwrap();
    replicas.wait_ready(Duration::from_secs(120), |_| {}).await.unwrap();
    let run = |line: &str, code| finish(start(path, line), code);
    let merge = |rest: &str, code| run(&format!("lab merge --dir network --out out {rest}"), code);

    play(path, "first", 3, 1);
    merge("--meters meters.jsonl first-2 <(cat first-0) first-1", 0);
    run("lab check out", 0);
    let Evidence { trace, history, clock_error_us, .. } =
        Evidence::read(&path.join("out")).unwrap();
    assert!(trace == Workload::Clearing.generate(*trace.size(), 200.0, 3.0, 1).unwrap());
    assert_eq!((history.len(), clock_error_us), (trace.operations().len(), 100_000));
    let report = fs::read_to_string(path.join("out/report.json")).unwrap();
    let report: Value = serde_json::from_str(&report).unwrap();
    assert!(report["outcomes"]["committed"].as_u64() > Some(400), "{report}");
    assert!(report["machines"][0]["replica_cpu_s"].as_f64() > Some(0.0), "{report}");

    assert!(merge("first-0 first-2", 2).contains("share 1/3 is missing"));
    assert!(merge("first-* first-1", 2).contains("repeats share 1/3"));
    assert!(merge("first-0 first-1 <(head -n -1 first-2)", 2).contains("is not whole"));
    assert!(merge("first-0 first-1 <(sed 2d first-2)", 2).contains("do not make up one workload"));
    let lost = r#"sed '0,/"committed"/s//"aborted","reason":"expired"/' first-2"#;
    assert!(merge(&format!("first-0 first-1 <({lost})"), 1).contains("wrong_balance"));

    run("lab survey --dir network --out opening.csv", 0);
    play(path, "second", 2, 2);
    merge("--opening opening.csv second-*", 0);
    assert!(merge("second-0 first-1", 2).contains("of another run"));
    let late = "--share 0/1 --out late --workload uniform --rate 1 --seconds 1 --start-at 1";
    assert!(run(&format!("lab play --dir network {late}"), 2).contains("a later --start-at"));
}

#[tokio::test]
async fn players_with_gateways_collect_signatures_from_each_others() {
    let report = play_through_gateways("--gateways").await;
    assert_eq!(report["clients"], 4);
    assert_eq!(report["gateways"]["receipts_verified"], report["transfers"]);
}

#[tokio::test]
async fn players_pool_the_cooperatives_that_are_not_among_the_busiest() {
    let report = play_through_gateways("--gateways --busiest 1").await;
    assert_eq!((&report["clients"], &report["gateways"]["count"]), (&3.into(), &1.into()));
    let [called, all] = [&report["gateways"]["receipts_verified"], &report["transfers"]]
        .map(|count| count.as_u64().unwrap());
    assert!((all / 4..all).contains(&called), "{called} of {all}");
}

#[tokio::test]
async fn callers_check_every_receipt_of_gateways_that_another_process_runs() {
    let report = play_through_gateways(APART).await;
    assert_eq!(report["gateways"]["count"], 0);
    assert_eq!(report["gateways"]["receipts_verified"], report["transfers"]);
}

const APART: &str = "--gateways --only callers";

/// Two players have four cooperatives, some of which pay together. None of their transfers may fail.
async fn play_through_gateways(flags: &str) -> Value {
    let scratch = tempfile::tempdir().unwrap();
    let (path, size) = (scratch.path(), Size { shards: 2, cooperatives: 4, ..Size::default() });
    let [ports, doors] = [size.replicas(), 4].map(|count| Ports::reserve(count).unwrap());
    let folder = NetworkFolder::create(&path.join("network"), &size, ports.first()).unwrap();
    let replicas =
        LocalNetwork::start(&Path::new(LAB).with_file_name("tallyport"), &folder).unwrap();
    replicas.wait_ready(Duration::from_secs(120), |_| {}).await.unwrap();

    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + LEAD_S;
    let line = |index, flags: &str, out| {
        let traffic = format!("--workload clearing --rate 200 --seconds 3 --start-at {start_at}");
        let gateways = format!("{flags} --gateway-port {}", doors.first());
        let share = format!("--share {index}/2 --hosts 127.0.0.2,127.0.0.3 --out {out}-{index}");
        format!("play --dir network {traffic} {gateways} {share}")
    };
    let serve = |index| {
        let (line, mut lab) = (
            line(index, "--gateways --only gateways", "served"),
            tokio::process::Command::new(LAB),
        );
        lab.args(line.split(' ')).current_dir(path).kill_on_drop(true).spawn().unwrap()
    };
    let _servers = (flags == APART).then(|| [0, 1].map(serve));
    let players = [0, 1].map(|index| start(path, &format!("lab {}", line(index, flags, "part"))));
    players.into_iter().for_each(|player| drop(finish(player, 0)));
    finish(start(path, "lab merge --dir network --out out part-*"), 0);
    let report = fs::read_to_string(path.join("out/report.json")).unwrap();
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["failed_share"], 0.0);
    let is_metered = report["gateway_cpu_us_per_transfer"].as_f64() > Some(0.0);
    assert_eq!(is_metered, flags != APART, "{report}");
    let Evidence { trace, .. } = Evidence::read(&path.join("out")).unwrap();
    let mut transfers = (0..trace.operations().len() as u32).filter_map(|op| trace.transfer(op));
    assert!(transfers.any(|(_, transfer)| transfer.debits.len() > 1));
    report
}
