//! Starting, stopping and starting again.

use std::{
    fs,
    io::{self, BufRead, BufReader, Write},
    os::unix::fs::PermissionsExt,
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use tallyport::{folder::NetworkFolder, ports::Ports};

use crate::harness::{ONE_SHARD, OPENING, Scratch, TWO_SHARDS, eventually, replica};

#[test]
fn a_network_that_is_stopped_or_killed_loses_nothing() {
    let scratch = Scratch::new();
    let pay = "transfer --from 0:1=1.00 --to 1:1=1.00";

    let mut dev = scratch.dev(TWO_SHARDS);
    let replicas = scratch.replicas();
    scratch.json(pay, 0);
    scratch.json("account freeze 3:3", 0);
    replicas.pause(replica("1-4")).unwrap();
    assert_eq!(dev.end(Signal::INT), Some(0));
    assert_eq!(replicas.pids(), [].into());
    drop(dev);

    let dev = scratch.dev("");
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
    scratch.json(pay, 0);
    replicas.folder().replicas().for_each(|id| replicas.kill(id).unwrap());
    drop(dev);

    let _dev = scratch.dev(TWO_SHARDS);
    assert_eq!(scratch.balance("0:1"), (OPENING - 200, 0));
    assert_eq!(scratch.balance("1:1"), (OPENING + 200, 0));
    assert_eq!(scratch.json("balance 3:3", 0)["status"], "frozen");
    scratch.json(pay, 0);
    scratch.json("audit", 0);
}

#[test]
fn replicas_do_not_outlive_a_killed_dev() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(ONE_SHARD);
    let replicas = scratch.replicas();
    assert_eq!(replicas.pids().len(), 7);
    dev.end(Signal::KILL);
    eventually("every replica is gone", || replicas.pids().is_empty());
}

#[test]
fn dev_reports_a_replica_that_cannot_start_and_serves_without_it() {
    let scratch = Scratch::new();
    scratch.dev(ONE_SHARD).end(Signal::TERM);
    fs::write(scratch.path("tallyport-dev/replicas/0-2/key"), "mislaid").unwrap();
    let dev = scratch.dev("");
    let output = dev.output();
    assert!(output.contains("replica 0-2 ended with exit status: 2"), "{output}");
    assert!(output.contains("    error: "), "its last words are missing: {output}");
    scratch.json("transfer --from 0:1=1.00 --to 1:1=1.00", 0);
}

#[test]
fn a_pid_that_is_no_longer_a_replica_is_left_alone() {
    let scratch = Scratch::new();
    let folder = scratch.create();
    let mut bystander = Command::new("sleep").arg("60").spawn().unwrap();
    fs::write(folder.replica_path(replica("0-0")).join("pid"), bystander.id().to_string()).unwrap();
    assert!(scratch.replicas().kill(replica("0-0")).is_err());
    scratch.replicas().stop();
    assert_eq!(bystander.try_wait().unwrap(), None);
    bystander.kill().unwrap();
    bystander.wait().unwrap();
}

#[test]
fn only_their_owner_can_read_the_keys() {
    let scratch = Scratch::new();
    let folder = scratch.create();
    for key in ["auditor.key", "cooperatives/39.key", "replicas/0-6/key"] {
        let mode = folder.path().join(key).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{key}");
    }
}

#[test]
fn only_its_owner_can_reach_a_replicas_copy_of_the_accounts() {
    let scratch = Scratch::new();
    let replicas = scratch.create().path().join("replicas");
    assert_eq!(replicas.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn a_creation_that_was_cut_short_is_begun_again() {
    let scratch = Scratch::new();
    let first = scratch.create();
    fs::write(first.path().join("unfinished"), "").unwrap();
    fs::write(first.path().join(".tmpBucket"), "").unwrap();
    scratch.run("balance 0:0").exits(2).says("there is no network");
    assert_ne!(scratch.create().network().id(), first.network().id());
}

#[test]
fn a_network_has_its_store_as_soon_as_it_counts_as_created() {
    let scratch = Scratch::new();
    let flags = format!("{ONE_SHARD} --no-gateways --archive store");
    let mut command = scratch.command(&format!("dev --port {} {flags}", scratch.port()));
    let mut first = command.stdout(Stdio::null()).spawn().unwrap();
    while !NetworkFolder::exists(&scratch.path("tallyport-dev")) {
        assert_eq!(first.try_wait().unwrap(), None);
    }
    first.kill().unwrap();
    first.wait().unwrap();
    let chosen = scratch.shell("grep -l '/store\"' tallyport-dev/replicas/*/replica.toml").stdout;
    assert_eq!(chosen.lines().count(), 7);
}

#[test]
fn an_answer_that_cannot_be_written_is_no_success_unless_it_is_of_a_payment() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let lost = |command| scratch.shell(&format!("tallyport {command} > /dev/full"));
    lost("transfer --from 1:1=1.00 --to 2:1=1.00").exits(0).says("Committed");
    for command in ["statement 1", "statement 1 --json", "balance 1:1", "key"] {
        lost(command).exits(3).says("could not be written");
    }
}

#[test]
fn a_payment_that_is_hung_up_on_has_printed_its_id() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (replicas, three) = (scratch.replicas(), ["0-0", "0-1", "0-2"].map(replica));
    three.iter().for_each(|&id| replicas.pause(id).unwrap());
    let mut command = scratch.command("transfer --from 1:1=1.00 --to 2:1=1.00");
    let mut paying = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(paying.stderr.take().unwrap()).lines().map(Result::unwrap);
    let id = said.find_map(|line| Some(line.strip_prefix("Sending ")?.to_owned())).unwrap();
    kill_process(Pid::from_child(&paying), Signal::HUP).unwrap();
    paying.wait().unwrap();
    three.iter().for_each(|&id| replicas.resume(id).unwrap());

    let outcome = scratch.run(&format!("retry {id} --timeout 60 --json")).json();
    assert_eq!(outcome["id"], id);
    let paid = if outcome["outcome"] == "committed" { 100 } else { 0 };
    assert_eq!(scratch.balance("2:1"), (OPENING + paid, 0));
}

#[test]
fn reserved_ports_never_overlap() {
    let reserved = Vec::from_iter((0..100).map(|_| Ports::reserve(40).unwrap()));
    let mut firsts = Vec::from_iter(reserved.iter().map(Ports::first));
    firsts.sort_unstable();
    assert!(firsts.windows(2).all(|pair| pair[0] + 40 <= pair[1] && pair[1] + 40 <= 32_768));
}

#[test]
fn a_closed_output_does_not_change_the_exit_code() {
    let scratch = Scratch::new();
    scratch.create();
    fs::write(scratch.path("junk"), "junk").unwrap();
    for (arguments, code) in [("--help", 0), ("verify junk", 1), ("verify missing", 2)] {
        let (_, closed) = io::pipe().unwrap();
        let mut command = scratch.command(arguments);
        command.stdout(closed.try_clone().unwrap()).stderr(closed);
        assert_eq!(command.status().unwrap().code(), Some(code), "{arguments}");
    }
}

#[test]
fn a_long_log_is_cut_down_to_its_end_again_and_again() {
    const LIMIT: usize = 2 << 20;
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let log = scratch.replicas().folder().log_path(replica("0-3"));
    let old = log.with_added_extension("1");
    let mut appender = fs::File::options().append(true).open(&log).unwrap();
    for letter in [b'a', b'b'] {
        appender.write_all(&vec![letter; 3 * LIMIT]).unwrap();
        eventually("the log is short", || fs::metadata(&log).unwrap().len() < LIMIT as u64);
        let kept = fs::read(&old).unwrap();
        assert!(kept.len() == LIMIT && kept[LIMIT / 2] == letter);
    }
}
