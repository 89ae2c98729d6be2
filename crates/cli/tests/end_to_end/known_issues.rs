//! Open bugs that have no other file for their tests.

use std::time::{Duration, Instant};

use tallyport_client::unix_ms;
use tallyport_known_issue::known_issue;
use tallyport_protocol::ShardId;

use crate::{
    gateway::caller::Caller,
    harness::{ONE_SHARD, Scratch, eventually},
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
#[known_issue(T38)]
fn a_report_on_a_stalled_shard_ends_within_its_timeout() {
    let scratch = Scratch::new();
    let (_dev, replicas) = (scratch.dev(ONE_SHARD), scratch.replicas());
    ShardId(0).replicas().take(3).for_each(|id| replicas.pause(id).unwrap());
    let began = Instant::now();
    scratch.run("positions 1 --from 2020-01-01 --timeout 1").exits(3);
    assert!(began.elapsed() < Duration::from_secs(4), "it took {:?}", began.elapsed());
}
