//! Open bugs that have no other file for their tests.

use std::time::{Duration, Instant};

use tallyport_known_issue::known_issue;
use tallyport_protocol::ShardId;

use crate::harness::{ONE_SHARD, Scratch, eventually};

#[test]
#[known_issue(N26)]
fn a_reservation_outlasts_a_moment_of_a_wrong_date() {
    let scratch = Scratch::new();
    scratch.set_clocks("+0");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways"));
    let made = scratch.json("reservation make --from 1:1 --to 2:1 --amount 5.00 --seconds 1800", 0);
    for (error, code) in [("+3600", 1), ("+0", 0)] {
        scratch.set_clocks(error);
        eventually("the date follows", || scratch.run("status").code == Some(code));
    }
    scratch.json(&format!("reservation accept 2 {}", made["name"].as_str().unwrap()), 0);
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
