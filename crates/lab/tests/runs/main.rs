//! The `tallyport-lab` command, on real replica processes.
//!
//! These need the `tallyport` binary, which `cargo build --workspace` makes.

mod drills;
mod gateways;

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Mutex, MutexGuard, PoisonError},
};

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyport::{
    folder::{NetworkFolder, Size},
    local::LocalNetwork,
    ports::Ports,
};
use tallyport_lab::{
    evidence::Evidence,
    faults::{Harm, TOLERATED},
    history::{Outcome, Reason},
    size,
    trace::{Action, Leg, Operation, Trace, Transfer},
};
use tallyport_protocol::ShardId;
use tempfile::TempDir;

const LAB: &str = env!("CARGO_BIN_EXE_tallyport-lab");

/// A folder to run in. There is one at a time, so that small machines carry one network at a time.
struct Bench {
    folder: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Bench {
    fn new() -> Self {
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        Self { folder: tempfile::tempdir().unwrap(), _turn }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(LAB);
        command.current_dir(&self.folder).args(arguments.split_whitespace());
        command
    }

    /// Runs the lab, expects an exit code, and returns what it printed.
    #[track_caller]
    fn lab(&self, arguments: &str, code: i32) -> String {
        let output = self.command(arguments).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(String::from_utf8);
        let (stdout, stderr) = (stdout.unwrap(), stderr.unwrap());
        assert_eq!(output.status.code(), Some(code), "{arguments}\n{stdout}{stderr}");
        stdout
    }

    /// A run that must keep every promise, both as it says itself and as its files do.
    #[track_caller]
    fn clean_run(&self, arguments: &str) -> (Value, Evidence) {
        self.clean_run_in("out", arguments)
    }

    #[track_caller]
    fn clean_run_in(&self, out: &str, arguments: &str) -> (Value, Evidence) {
        let printed = self.lab(&format!("run --json --out {out} {arguments}"), 0);
        self.clean_files(out, &printed)
    }

    /// Checks the files of a run that has printed this report.
    #[track_caller]
    fn clean_files(&self, out: &str, printed: &str) -> (Value, Evidence) {
        self.lab(&format!("check {out}"), 0);
        let report = fs::read_to_string(self.path(out).join("report.json")).unwrap();
        let report: Value = serde_json::from_str(&report).unwrap();
        assert_eq!(report, serde_json::from_str::<Value>(printed).unwrap());
        assert_eq!(report["violations"], 0);
        (report, Evidence::read(&self.path(out)).unwrap())
    }

    /// Starts a long run, and returns once it is playing.
    fn playing(&self, arguments: &str) -> (Child, LocalNetwork) {
        let mut command = self.command(&format!("run --out out --workload uniform {arguments}"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("playing")));
        let folder = NetworkFolder::open(&self.path("out/network")).unwrap();
        (child, LocalNetwork::attach(&tallyport(), &folder))
    }
}

fn tallyport() -> PathBuf {
    Path::new(LAB).with_file_name("tallyport")
}

fn committed_share(report: &Value) -> f64 {
    report["outcomes"]["committed"].as_f64().unwrap() / report["transfers"].as_f64().unwrap()
}

#[test]
#[ignore = "it needs a release build, and 32 idle cores"]
fn a_full_load_among_liars_fails_under_one_transfer_in_ten_thousand() {
    for seed in 9_801..=9_803 {
        let size = "--shards 40 --cooperatives 400 --accounts-per-cooperative 50000";
        let load = "--workload clearing --rate 50000 --seconds 20 --faults liars";
        let (report, _) = Bench::new().clean_run(&format!("{size} {load} --seed {seed}"));
        assert!(report["failed_share"].as_f64().unwrap() < 0.000_1, "{}", report["reasons"]);
    }
}

#[test]
#[ignore = "it needs a release build, and 32 idle cores"]
fn a_full_load_among_colluders_and_restarts_keeps_the_ten_seconds() {
    for seed in [9_871, 9_873] {
        let size = "--shards 40 --cooperatives 400 --accounts-per-cooperative 50000";
        let load = "--workload clearing --rate 50000 --seconds 20 --faults colluders-and-restarts";
        Bench::new().clean_run(&format!("{size} {load} --seed {seed}"));
    }
}

#[test]
fn every_workload_commits_with_no_violation() {
    let bench = Bench::new();
    for (workload, shards, clients) in
        [("clearing", 4, 2), ("hot-merchant", 2, 1), ("hot-payer", 2, 3), ("uniform", 1, 1)]
    {
        let (report, evidence) = bench.clean_run(&format!(
            "--workload {workload} --shards {shards} --clients {clients} --rate 200 --seconds 3 \
             --has-room"
        ));
        assert!(committed_share(&report) > 0.95, "{report}");
        assert_eq!((&report["failed_share"], &report["clients"]), (&0.0.into(), &clients.into()));
        assert_eq!(evidence.balances.len(), 40_000);
        for figure in [
            "/committed_per_s",
            "/latency_ms/p50",
            "/latency_ms/p99",
            "/latency_ms/p999",
            "/latency_ms/max",
            "/replica_cpu_us_per_transfer",
            "/client_cpu_us_per_transfer",
            "/replica_rss_mb_max",
            "/blocks_per_s_per_shard",
        ] {
            assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure}");
        }
        let left = fs::read_dir(bench.path("out/network")).unwrap();
        assert_eq!(Vec::from_iter(left.map(|entry| entry.unwrap().file_name())), ["logs"]);
    }
}

#[test]
fn a_hand_written_trace_gets_the_answers_that_it_should() {
    use {Outcome::*, Reason::*};
    let payees = Vec::from_iter((0..999).map(|n| format!(r#"["{}:{}",1]"#, n % 6, 100 + n / 6)));
    let payroll = format!(r#""debits":[["2:1",999]],"credits":[{}]"#, payees.join(","));
    let script = [
        (r#""debits":[["0:0",30],["1:0",5]],"credits":[["2:0",35]]"#, Committed, None),
        (r#""retry":0"#, Committed, None),
        (r#""debits":[["0:1",5]],"credits":[["1:300",5]]"#, Aborted, Some(UnknownAccount)),
        (r#""debits":[["0:1",5]],"credits":[["6:0",5]]"#, Aborted, Some(UnknownAccount)),
        (r#""debits":[["0:1",5],["6:0",5]],"credits":[["1:1",10]]"#, Aborted, Some(UnknownAccount)),
        (r#""debits":[["0:999999",5]],"credits":[["1:1",5]]"#, Aborted, Some(UnknownAccount)),
        (r#""debits":[["6:0",5]],"credits":[["1:1",5]]"#, Refused, Some(UnknownAccount)),
        (r#""debits":[["0:2",1001]],"credits":[["3:2",1001]]"#, Aborted, Some(InsufficientFunds)),
        (r#""debits":[["0:1",5]],"credits":[["1:1",6]]"#, Refused, Some(Malformed)),
        (r#""debits":[],"credits":[]"#, Refused, Some(Malformed)),
        (&payroll, Committed, None),
        (r#""read":"2:0","by":2"#, Read, None),
        (r#""read":"2:0","by":0"#, Read, None),
        (r#""read":"2:0","by":77"#, Read, None),
        (r#""read":"2:300","by":2"#, Read, Some(UnknownAccount)),
        (r#""read":"2:18446744073709551615","by":2"#, Read, Some(UnknownAccount)),
        (r#""read":"6:0","by":6"#, Refused, Some(UnknownAccount)),
        (r#""retry":1"#, Committed, None),
        (r#""retry":2"#, Aborted, Some(UnknownAccount)),
        (r#""retry":6"#, Refused, Some(UnknownAccount)),
    ];
    let mut text =
        r#"{"shards":3,"cooperatives":6,"accounts_per_cooperative":300,"opening_balance":1000}"#
            .to_owned();
    for (op, (fields, ..)) in script.iter().enumerate() {
        text += &format!("\n{{\"at_us\":{},{fields}}}", op / 10 * 1_500_000);
    }
    let bench = Bench::new();
    fs::write(bench.path("trace.jsonl"), text).unwrap();
    let (_, evidence) = bench.clean_run("--trace trace.jsonl --clients 3");
    let answers = Vec::from_iter(evidence.history.iter().map(|r| (r.outcome, r.reason)));
    assert_eq!(answers, script.map(|(_, outcome, reason)| (outcome, reason)));

    let balances = fs::read_to_string(bench.path("out/balances.csv")).unwrap();
    assert!(balances.contains("\n2:0,1035,0\n"));
    fs::write(bench.path("out/balances.csv"), balances.replace("2:0,1035,", "2:0,1036,")).unwrap();
    assert!(bench.lab("check out", 1).contains("not_conserved"));
}

/// Nine accounts fight over a little money, so most blocks have holds and declines of both kinds.
#[test]
fn a_correct_network_passes_the_checker_under_contention() {
    let size = size::Size {
        shards: 3,
        cooperatives: 3,
        accounts_per_cooperative: 3,
        opening_balance: 100,
    };
    let mut trace = Trace::new(size).unwrap();
    let mut accounts = Vec::from_iter(size.accounts());
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for at_us in (0..4_000_000).step_by(2_500) {
        accounts.shuffle(&mut rng);
        let [a, b] = [(); 2].map(|()| rng.random_range(1..60));
        let transfer = |debits: &[Leg], credits: &[Leg]| {
            Action::Transfer(Transfer { debits: debits.into(), credits: credits.into() })
        };
        let action = match rng.random_range(0..4) {
            0 => Action::Read { account: accounts[0], by: accounts[1].cooperative },
            1 => transfer(&[(accounts[0], a)], &[(accounts[1], a)]),
            2 => transfer(&[(accounts[0], a + b)], &[(accounts[1], a), (accounts[2], b)]),
            _ => transfer(&[(accounts[0], a), (accounts[1], b)], &[(accounts[2], a + b)]),
        };
        trace.push(Operation { at_us, action }).unwrap();
    }
    let bench = Bench::new();
    trace.write(&bench.path("trace.jsonl")).unwrap();
    let (_, Evidence { history, .. }) = bench.clean_run("--trace trace.jsonl --clients 3");
    for reason in [Reason::InsufficientFunds, Reason::FundsHeld] {
        assert!(history.iter().any(|record| record.reason == Some(reason)));
    }
    assert!(history.iter().any(|record| record.held > Some(0)));
}

#[test]
fn a_running_network_can_be_used_again_and_is_left_as_it_was_found() {
    let bench = Bench::new();
    let size = Size { shards: 2, cooperatives: 4, ..Size::default() };
    let ports = Ports::reserve(size.replicas()).unwrap();
    let folder = NetworkFolder::create(&bench.path("net"), &size, ports.first()).unwrap();
    let network = LocalNetwork::start(&tallyport(), &folder).unwrap();

    let traffic = "--dir net --workload clearing --rate 200 --seconds 2";
    let (_, first) = bench.clean_run(traffic);
    let (report, second) = bench.clean_run(&format!("{traffic} --faults two-down"));
    assert!(committed_share(&report) > 0.95, "{report}");
    assert!(second.opening.iter().map(|s| s.balance).eq(first.balances.iter().map(|b| b.balance)));
    assert_eq!((second.absences.len(), network.pids().len()), (4, 14));
    bench.lab(&format!("run --out out {traffic} --shards 3"), 2);
}

#[test]
fn transfers_commit_with_two_replicas_of_every_shard_down() {
    let (report, evidence) = Bench::new()
        .clean_run("--workload clearing --shards 3 --rate 200 --seconds 6 --faults two-down");
    assert!(committed_share(&report) > 0.95, "{report}");
    let down = BTreeSet::from_iter(evidence.absences.iter().map(|a| (a.shard, a.index)));
    assert!(down.iter().map(|&(shard, _)| shard).eq([0, 0, 1, 1, 2, 2]));
    for absence in evidence.absences {
        assert_eq!((absence.harm, absence.until_us), (Harm::Kill, None));
        assert!(absence.from_us >= 2_000_000);
    }
}

#[test]
fn transfers_commit_while_leaders_are_paused_and_killed() {
    let (report, evidence) = Bench::new()
        .clean_run("--workload clearing --shards 3 --rate 200 --seconds 8 --faults leader-churn");
    assert!(committed_share(&report) > 0.95, "{report}");
    let absences = &evidence.absences;
    assert_eq!(report["faults"]["injected"], absences.len());
    assert_eq!(BTreeSet::from_iter(absences.iter().map(|absence| absence.harm)).len(), 2);
    for absence in absences {
        assert!(absence.until_us >= Some(absence.from_us + 2_000_000), "{absence:?}");
        let out = absences.iter().filter(|other| {
            let during = other.from_us <= absence.from_us && other.until_us > Some(absence.from_us);
            other.shard == absence.shard && during
        });
        assert!(out.count() <= TOLERATED);
    }
}

#[test]
fn the_money_that_a_flooder_moves_is_accounted_for() {
    let bench = Bench::new();
    let (report, evidence) =
        bench.clean_run("--workload clearing --shards 2 --rate 100 --seconds 4 --flood 1000");
    let count = |pointer| report.pointer(pointer).and_then(Value::as_u64).unwrap() as usize;
    assert!(count("/flood/committed") > 0 && count("/flood/balances") > 0, "{report}");
    assert!(count("/flood/neighbours/transfers/during/count") > 0, "{report}");
    let operations = evidence.trace.operations().iter();
    let transfers = operations.filter(|operation| matches!(operation.action, Action::Transfer(_)));
    assert_eq!(transfers.count(), count("/transfers") + count("/flood/decided"));
    assert_eq!(evidence.floods.len(), 1);
}

#[test]
fn a_run_reports_its_surge_and_how_its_files_grew() {
    let bench = Bench::new();
    let (report, _) =
        bench.clean_run("--workload clearing --shards 1 --rate 500 --seconds 8 --surge 3");
    let figure = |pointer| report.pointer(pointer).and_then(Value::as_f64).unwrap();
    assert!((1_400.0..1_600.0).contains(&figure("/surge/offered_per_s")), "{report}");
    assert!(figure("/footprint/rss_mb/quarters/3") * figure("/footprint/log_mb/quarters/3") > 0.0);
    assert!(figure("/footprint/history_bytes_per_transfer") > 0.0, "{report}");
    let page = fs::read_to_string(bench.path("out/report.html")).unwrap();
    assert_eq!(page.matches("<svg").count(), 3);
}

#[test]
fn a_trace_written_for_another_system_is_the_one_that_a_run_plays() {
    let (bench, traffic) = (Bench::new(), "--workload clearing --shards 1 --rate 50 --seconds 1");
    bench.lab(&format!("trace --out trace.jsonl {traffic} --seed 5"), 0);
    let (_, evidence) = bench.clean_run(&format!("{traffic} --seed 5"));
    assert_eq!(Trace::read(&bench.path("trace.jsonl")).unwrap(), evidence.trace);
}

#[test]
fn an_idle_run_meters_the_replicas_for_as_long_as_it_is_told() {
    let (report, evidence) = Bench::new().clean_run("--idle --shards 1 --seconds 3");
    assert!(evidence.history.is_empty() && report["load_window_s"].as_f64() >= Some(3.0));
    assert!(report["replica_cores_busy"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn a_fresh_networks_replicas_get_the_retention_that_was_asked_for() {
    let bench = Bench::new();
    bench.clean_run(
        "--idle --shards 1 --seconds 0 --keep --history-mib 3 --snapshot-interval-mib 2",
    );
    let settings = fs::read_to_string(bench.path("out/network/replicas/0-6/replica.toml")).unwrap();
    for line in ["history_bytes = 3145728", "snapshot_interval_bytes = 2097152"] {
        assert!(settings.contains(line), "{settings}");
    }
}

#[test]
fn a_replica_that_ends_unasked_is_a_violation() {
    let bench = Bench::new();
    let (lab, network) = bench.playing("--shards 1 --rate 50 --seconds 4");
    network.kill(ShardId(0).replica(3)).unwrap();
    let output = lab.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("replica_exited: 1"));
}

#[test]
fn an_interrupted_run_leaves_no_process_behind() {
    let bench = Bench::new();
    let (mut lab, network) = bench.playing("--shards 1 --rate 50 --seconds 600");
    let pids = network.pids();
    network.pause(ShardId(0).replica(3)).unwrap();
    kill_process(Pid::from_child(&lab), Signal::INT).unwrap();
    assert_eq!((lab.wait().unwrap().code(), pids.len()), (Some(3), 7));
    assert!(pids.values().all(|pid| !Path::new(&format!("/proc/{pid}")).exists()));
}

#[test]
fn bad_input_exits_with_2_and_changes_nothing() {
    let bench = Bench::new();
    let traffic = "run --out out --workload clearing --rate 10 --seconds 1";
    for arguments in [
        "check out",
        "run --out out",
        "run --out out --trace missing.jsonl",
        "run --out out --workload clearing --rate 0 --seconds 1",
        &format!("{traffic} --shards 0"),
        &format!("{traffic} --faults gremlins"),
        &format!("{traffic} --flood --cooperatives 4"),
        &format!("{traffic} --idle"),
        &format!("{traffic} --dir missing"),
        &format!("{traffic} --heartbeat-ms 900 --leader-timeout-ms 800"),
    ] {
        bench.lab(arguments, 2);
        assert!(!bench.path("out").exists(), "{arguments}");
    }
}
