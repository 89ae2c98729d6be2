//! Open bugs that have no other file for their tests.

use std::{
    fs,
    process::Stdio,
    time::{Duration, Instant},
};

use tallyport::ports::Ports;
use tallyport_client::unix_ms;
use tallyport_known_issue::known_issue;
use tallyport_protocol::ShardId;

use crate::{
    amendments::party,
    gateway::caller::{Caller, Process},
    harness::{ONE_SHARD, Scratch, eventually, replica},
    monitoring::get,
};

#[test]
#[known_issue(W65)]
fn a_final_balance_does_not_change_when_the_date_steps_back() {
    let scratch = Scratch::new();
    scratch.set_clocks("+3600");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways"));
    let cut_off = jiff::Timestamp::from_second(unix_ms() as i64 / 1_000 + 1_800).unwrap();
    let read = || scratch.json(&format!("balance 1:1 --before {cut_off}"), 0);
    let first = read();
    assert_eq!(first["is_final"], true);

    scratch.set_clocks("+0");
    eventually("the date is right", || scratch.run("status").code == Some(0));
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00", 0);
    assert_eq!(read()["balance"], first["balance"]);
}

#[test]
#[known_issue(W68)]
fn a_wait_is_not_counted_from_its_keys_time() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let key = format!("{}/rent", unix_ms() - 20_000);
    Caller::spending(&scratch, 1).pay(&key, "1:1", "2:1", 1).is(200);
    let metrics = || get(&format!("127.0.0.2:{}", scratch.port()), "/metrics");
    eventually("it is counted", || metrics().contains("le=\"+Inf\"} 1\n"));
    assert!(metrics().contains("le=\"10.0\"} 1\n"), "its wait is counted as over 10 s");
}

#[test]
#[known_issue(H36)]
fn a_replica_that_was_moved_listens_at_its_new_address() {
    let scratch = Scratch::new();
    let (dev, port) = (scratch.dev(ONE_SHARD), Ports::reserve(1).unwrap());
    let manifest = scratch.path("tallyport-dev/network.toml");
    let (genesis, address) = (fs::read(&manifest).unwrap(), format!("127.0.0.1:{}", port.first()));
    scratch.json(&format!("amend address 0-0 --address {address}"), 0);
    let log = || fs::read_to_string(scratch.path("tallyport-dev/logs/0-0.log")).unwrap();
    eventually("it has the amendment", || log().contains("has been amended"));
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00", 0);
    scratch.replicas().kill(replica("0-0")).unwrap();
    drop(dev);

    // Nothing amends the manifest of a machine that runs only replicas.
    fs::write(&manifest, genesis).unwrap();
    let mut command = scratch.command("replica --exit-with-stdin tallyport-dev/replicas/0-0");
    let mut moved = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let listens = |port| std::net::TcpStream::connect(("127.0.0.1", port)).is_ok();
    eventually("it listens", || listens(scratch.port()) || listens(port.first()));
    let has_moved = listens(port.first());
    moved.wait().unwrap();
    assert!(has_moved, "it listens at its old address");
}

#[test]
#[known_issue(H45)]
fn a_gateway_of_several_starts_after_one_of_them_has_replaced_its_key_elsewhere() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    [1, 3].into_iter().for_each(|it| party(&scratch, "provider", it));
    scratch.json("amend rekey 3", 0);
    scratch.shell("cp tallyport-dev/network.toml provider").exits(0);
    let _gateway = Process::start(&scratch, "--dir provider --as 1,3");
    Caller::with(&scratch, "provider", 1, "spend.token").pay("rent", "1:1", "2:1", 1).is(200);
}

#[test]
#[known_issue(U6)]
fn an_issue_follows_the_amendment_that_names_its_agent() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    party(&scratch, "member", 1);
    scratch.json("amend agent", 0);
    scratch.shell("cp tallyport-dev/agent.key member").exits(0);
    scratch.json("amend --dir member issue 1:1=5.00", 0);
}

#[test]
#[known_issue(T38)]
fn a_report_on_a_stalled_shard_ends_within_its_timeout() {
    let scratch = Scratch::new();
    let (_dev, replicas) = (scratch.dev(ONE_SHARD), scratch.replicas());
    ShardId(0).replicas().take(3).for_each(|id| replicas.pause(id).unwrap());
    let began = Instant::now();
    scratch.run("positions 1 --from 2020-01-01 --timeout 1").exits(3);
    assert!(began.elapsed() < Duration::from_secs(4), "it took {:?}", began.elapsed());
}
