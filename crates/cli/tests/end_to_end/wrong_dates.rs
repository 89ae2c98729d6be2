//! What cannot be undone does not go by a date that is wrong.

use jiff::{SignedDuration, Timestamp};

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

#[test]
fn a_leap_of_a_year_ends_no_day_and_what_it_has_ended_stays_so() {
    let scratch = Scratch::new();
    scratch.set_clocks("+0");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways"));
    let soon = Timestamp::now() + SignedDuration::from_mins(5);
    let balance = |end: Timestamp| scratch.json(&format!("balance 1:1 --before {end}"), 0);
    for (error, code) in [("+365d", 1), ("+0", 0)] {
        scratch.set_clocks(error);
        eventually("the date follows", || scratch.run("status").code == Some(code));
    }
    let closed = balance(soon);
    assert_eq!(closed["is_final"], true);
    scratch.run("transfer --from 1:1=1 --to 2:1=1").exits(0);
    assert_eq!(balance(soon), closed);

    let tomorrow = balance(soon + SignedDuration::from_hours(24));
    assert!(tomorrow["is_final"] == false && tomorrow["balance"] != closed["balance"]);
    let entry = &scratch.json("statement 1:1", 0)["entries"][0];
    assert!(entry["booked_ms"].as_i64() >= Some(soon.as_millisecond()), "{entry}");
}

#[test]
fn format_3_is_not_switched_on_while_a_shards_date_is_wrong() {
    let scratch = Scratch::new();
    scratch.set_clocks("+3600");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    scratch.run("amend format 3").exits(2).says("shard 0 would book by its date");
    scratch.set_clocks("+0");
    eventually("the date follows", || scratch.run("status").code == Some(0));
    scratch.run("amend format 3").exits(0);
}
