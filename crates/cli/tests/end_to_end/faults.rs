//! Replicas that die or fall silent cost time, never a wrong answer.

use std::{fs, process::Stdio, thread, time::Duration};

use rustix::process::{Pid, Signal, kill_process};
use tallyport_protocol::RequestId;

use crate::harness::{ONE_SHARD, OPENING, Scratch, TWO_SHARDS, eventually, replica};

#[test]
fn a_shard_survives_two_deaths_and_a_third_strands_no_money() {
    let scratch = Scratch::new();
    let dev = scratch.dev("--shards 3 --cooperatives 3 --accounts-per-cooperative 20");
    let replicas = scratch.replicas();
    for name in ["0-0", "0-1", "1-2", "1-5", "2-0", "2-6"] {
        replicas.kill(replica(name)).unwrap();
    }
    scratch.json("transfer --timeout 10 --from 0:1=3.00 --to 1:1=1.00 --to 2:1=2.00", 0);
    assert_eq!(scratch.balance("2:1"), (OPENING + 200, 0));

    let doomed = "transfer --timeout 10 --from 0:1=5.00 --to 1:1=1.00 --to 2:1=4.00";
    replicas.kill(replica("2-3")).unwrap();
    thread::scope(|scope| {
        let at_once = scope.spawn(|| scratch.json(&format!("{doomed} --full-vote"), 1));
        // What else is sent sooner than this may be committed on the shard's standing vote.
        thread::sleep(Duration::from_secs(2));
        let later = scope.spawn(|| scratch.json(doomed, 1));
        scratch.json("transfer --timeout 10 --from 0:1=7.00 --to 1:2=7.00", 0);
        for abort in [at_once, later].map(|it| it.join().unwrap()) {
            assert_eq!(abort["reason"], "shard_unavailable");
            assert_eq!(abort["account"], "2:1");
        }
    });
    assert_eq!(scratch.balance("0:1"), (OPENING - 1_000, 0));
    scratch.json("transfer --timeout 10 --from 0:1=9990.00 --to 1:2=9990.00", 0);

    let status = scratch.json("status", 1);
    let serving = status["shards"].as_array().unwrap().iter().map(|shard| &shard["serving"]);
    assert_eq!(Vec::from_iter(serving), [true, true, false]);
    eventually("dev reports the deaths", || dev.output().contains("replica 2-3 ended"));
    assert_eq!(replicas.pids().len(), 21 - 7, "dev restarts none");

    replicas.restart(replica("2-3")).unwrap();
    eventually("shard 2 takes transfers again", || {
        scratch.run("transfer --from 0:2=1.00 --to 2:2=1.00").code == Some(0)
    });
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
    assert_eq!(scratch.balance("2:1"), (OPENING + 200, 0));
    scratch.json("audit", 0);
}

#[test]
fn at_its_deadline_a_transfer_is_unknown_and_says_how_to_ask_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let replicas = scratch.replicas();
    let silent = ["0-0", "0-3", "0-4"].map(replica);
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());

    let transfer = "transfer --from 0:1=1.00 --to 1:1=1.00 --timeout 0.5 --receipt late.receipt";
    let unknown = scratch.run(transfer).exits(3).says("Unknown");
    assert!(!scratch.path("late.receipt").exists());
    let again = unknown.stdout.lines().find(|line| line.contains(" retry ")).unwrap();

    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    scratch.shell(again).exits(0).says("Committed");
    scratch.json("verify late.receipt", 0);
    assert_eq!(scratch.balance("0:1"), (OPENING - 100, 0));
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn a_lookup_never_sends_the_request_and_a_retry_does() {
    let scratch = Scratch::new();
    scratch.dev(ONE_SHARD).end(Signal::TERM);
    let unknown = scratch.json("transfer --from 0:1=1.00 --to 1:1=1.00 --timeout 0.2", 3);
    assert_eq!(unknown["outcome"], "unknown");
    for question in ["balance 0:1", "audit"] {
        scratch.json(&format!("{question} --timeout 0.2"), 3);
    }

    let _dev = scratch.dev("");
    let id = unknown["id"].as_str().unwrap();
    assert_eq!(scratch.json(&format!("lookup {id} --timeout 2"), 3)["outcome"], "unknown");
    assert_eq!(scratch.balance("0:1"), (OPENING, 0));

    // A slow machine may have let the request expire. Either way it now has an outcome.
    let decided = scratch.run(&format!("retry {id} --json")).json();
    let paid = if decided["outcome"] == "committed" { 100 } else { 0 };
    assert!(paid > 0 || decided["reason"] == "expired", "{decided}");
    assert_eq!(scratch.balance("0:1"), (OPENING - paid, 0));
    assert_eq!(scratch.run(&format!("lookup {id} --json")).json(), decided);
}

#[test]
fn a_request_is_on_file_while_it_waits_and_an_interrupt_makes_it_unknown() {
    let scratch = Scratch::new();
    let sent = scratch.create().client_path().join("sent");
    let mut command = scratch.command("transfer --from 0:1=1.00 --to 1:1=1.00 --timeout 600");
    let transfer = command.stdout(Stdio::piped()).spawn().unwrap();
    let on_file = || {
        let mut files = sent.read_dir().ok()?;
        files.find_map(|file| file.ok()?.file_name().to_str()?.parse::<RequestId>().ok())
    };
    eventually("the request is on file", || on_file().is_some());
    kill_process(Pid::from_child(&transfer), Signal::INT).unwrap();
    let output = transfer.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    let retry = format!("retry {}", on_file().unwrap());
    assert!(String::from_utf8(output.stdout).unwrap().contains(&retry));
}

#[test]
fn only_the_latest_ten_thousand_requests_stay_on_file() {
    let scratch = Scratch::new();
    let sent = scratch.create().client_path().join("sent");
    fs::create_dir_all(&sent).unwrap();
    let ids = (0..10_001).map(|time_ms| RequestId::new(time_ms, &mut rand::rng()));
    let files = Vec::from_iter(ids.map(|id| sent.join(id.to_string())));
    files.iter().for_each(|file| fs::write(file, "").unwrap());
    scratch.json("transfer --from 0:1=1.00 --to 1:1=1.00 --timeout 0.01", 3);
    assert_eq!(files.iter().position(|file| file.exists()), Some(2));
    assert_eq!(sent.read_dir().unwrap().count(), 10_000);
}
