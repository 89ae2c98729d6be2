//! A booked date that lags or leads is shown, and before format 4 the command starts none from a wrong date.

use crate::harness::{ONE_SHARD, Ran, Scratch, eventually};

/// The flags for a shard whose replicas nobody starts.
fn new_replicas(scratch: &Scratch) -> String {
    let flag = |index| {
        scratch.run(&format!("amend new-replica 1-{index}")).exits(0);
        let key = scratch.shell(&format!("cat tallyport-dev/replicas/1-{index}/key.pub")).stdout;
        format!(" --replica {},127.0.0.1:{},local", key.trim(), index + 1)
    };
    (0..7).map(flag).collect()
}

#[test]
fn status_shows_a_booked_date_that_lags_or_leads_and_format_3_admits_nobody_meanwhile() {
    let scratch = Scratch::new();
    scratch.set_clocks("-10d");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways --in-format 3"));
    let shows = |words| scratch.run("status").stdout.contains(words);
    scratch.set_clocks("+0");
    eventually("it lags", || shows("behind, and catches up in 3 hours"));
    scratch.run("amend admit-cooperative").exits(2).says("could count in closed days");
    scratch.run("amend format 4").exits(0);
    scratch.set_clocks("-20d");
    eventually("it leads", || shows("ahead, and stands still until then"));
}

#[test]
fn in_format_3_one_fast_clock_adds_no_shard() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --in-format 3"));
    let add = format!("amend add-shard{}", new_replicas(&scratch));
    Ran::of(scratch.command_with_clock(&add, "+365d")).exits(2).says("would close every day until");
}

#[test]
fn format_3_is_not_switched_on_just_after_every_clock_has_leapt_by_decades() {
    let scratch = Scratch::new();
    scratch.set_clocks("+0");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    let in_2090 = |line| Ran::of(scratch.command_with_clock(line, "+23000d"));
    scratch.set_clocks("+23000d");
    eventually("the date follows", || in_2090("status").code == Some(0));
    in_2090("amend format 3").exits(2).says("has leapt from");
    scratch.set_clocks("+0");
    eventually("the date follows", || scratch.run("status").code == Some(0));
    scratch.run("amend format 3").exits(0);
}
