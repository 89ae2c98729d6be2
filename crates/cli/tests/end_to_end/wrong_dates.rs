//! What cannot be undone does not go by a date that is wrong.

use crate::harness::{ONE_SHARD, Scratch, eventually};

#[test]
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
