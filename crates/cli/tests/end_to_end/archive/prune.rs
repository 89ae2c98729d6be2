//! `tallyport archive prune` deletes what is older than the retention, and no clock makes it early.

use tallyport_protocol::ShardId;

use super::past::{DAY_MS, Past, days_ago};
use crate::harness::{Scratch, eventually};

const RETENTION_DAYS: u64 = 3_653;

/// Every fifth day of so many, from a first.
fn every_fifth(first_ms: u64, days: u64) -> impl Iterator<Item = u64> {
    (0..days).step_by(5).map(move |day| first_ms + day * DAY_MS)
}

/// How many segments go from a history with these dates.
fn pruned(times_ms: impl Iterator<Item = u64>) -> usize {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at(times_ms);
    past.snapshot();
    scratch.json("archive prune --network-ended --yes", 0);
    (0..past.blocks.len() - 1).filter(|&it| !past.segment_path(it as u64).exists()).count()
}

#[test]
fn only_what_is_older_than_the_retention_goes_and_the_rest_is_still_whole() {
    let scratch = Scratch::new();
    let (mut past, days) = (Past::new(&scratch), RETENTION_DAYS + 365);
    let first_ms = days_ago(days);
    past.pay_at((0..days).map(|day| first_ms + day * DAY_MS));
    past.block(days_ago(0), []);
    past.snapshot();
    let kept = || Vec::from_iter((0..days).filter(|&number| past.segment_path(number).exists()));
    let planned =
        scratch.json("archive prune --network-ended", 0)["shards"][0]["segments"].as_u64().unwrap();
    assert_eq!(kept().len() as u64, days);
    // It stays one leap of 36 days, and at most half of another, on the safe side.
    assert!((365 - 55..=365 - 36).contains(&planned), "{planned}");

    scratch.run("archive prune --network-ended --yes").exits(0).says("Deleted");
    assert_eq!(kept(), Vec::from_iter(planned..days));
    scratch.run("archive prune --network-ended --yes").exits(0).says("Kept");
    assert_eq!(scratch.json("archive verify", 0)["shards"][0]["segments"], days - planned);
    assert_eq!(scratch.json("archive export --out kept", 0)["outcomes"], 2 * (days - planned));
    scratch.run("archive export --out all --from 2000-01-01").exits(1).says("is missing");
}

#[test]
fn a_shard_whose_clocks_leap_ahead_loses_nothing() {
    let leap = every_fifth(days_ago(0) + 2 * RETENTION_DAYS * DAY_MS, 100);
    assert_eq!(pruned(every_fifth(days_ago(365), 365).chain(leap)), 0);
}

#[test]
fn a_shard_whose_clocks_race_ahead_loses_nothing() {
    assert_eq!(pruned(every_fifth(days_ago(365), RETENTION_DAYS + 365)), 0);
}

#[test]
fn history_that_was_dated_too_early_is_as_young_as_what_came_after_it() {
    let misdated = || every_fifth(days_ago(5 * RETENTION_DAYS), 100);
    assert_eq!(pruned(misdated().chain(every_fifth(days_ago(365), 365))), 0);
    let days = RETENTION_DAYS + 40;
    assert!(pruned(misdated().chain(every_fifth(days_ago(days), days))) >= misdated().count());
}

#[test]
fn replicas_serve_all_that_was_kept_and_call_nothing_unpaid_that_was_pruned() {
    let scratch = Scratch::new();
    let (mut past, days) = (Past::new(&scratch), RETENTION_DAYS + 365);
    past.pay_at(every_fifth(days_ago(days), days));
    past.snapshot();
    let kept = scratch.json("archive prune --network-ended --yes", 0)["shards"][0]["keep_from"]
        .as_u64()
        .unwrap();
    (0..7).for_each(|index| _ = scratch.json(&format!("archive seed 0-{index}"), 0));
    let _dev = scratch.dev("--no-gateways");

    let lookup = |segment: u64| {
        let id = past.blocks[segment as usize][0].decisions[0].key.id;
        format!("lookup {id} --as 1 --timeout 60")
    };
    scratch.json(&format!("{} --receipt old.receipt", lookup(kept)), 0);
    scratch.json("verify old.receipt", 0);
    assert_eq!(scratch.json(&lookup(kept - 1), 3)["doubt"], "too_old");
    assert_eq!(scratch.json("statement 2", 1)["resume_after"], 2 * kept);
    scratch.json(&format!("statement 2 --after {}", 2 * kept), 0);
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00", 0);
    scratch.json("archive verify --live", 0);
    assert!(!past.segment_path(kept - 1).exists());
}

#[test]
fn nothing_goes_by_a_retention_that_the_council_may_have_lengthened() {
    let scratch = Scratch::new();
    let mut past = Past::of(scratch.create_shards(2, |rules| rules.retention_days = 1_000), 0);
    past.pay_within(every_fifth(days_ago(1_100), 1_100));
    past.snapshot();
    // A machine that is down from here on, with its own store.
    scratch
        .shell("mkdir down && cp -r tallyport-dev/archive tallyport-dev/network.toml down")
        .exits(0);
    let prune = |flags: &str| {
        scratch.shell("rm -rf stale; mkdir stale; cp down/network.toml stale").exits(0);
        scratch.run(&format!("archive prune --dir stale --archive down/archive --shard 0 {flags}"))
    };
    prune("--yes --timeout 0.1").exits(3).says("shards 0, 1");
    scratch.shell("rm -r tallyport-dev/archive").exits(0);
    let _dev = scratch.dev("--no-gateways");
    prune("--timeout 60").exits(0).says("Found");

    scratch.json("amend rules --retention-days 2000 --timeout 60", 0);
    prune("--yes --timeout 60").exits(0).says("Kept");
    ShardId(1).replicas().take(3).for_each(|id| scratch.replicas().kill(id).unwrap());
    prune("--yes --timeout 1").exits(3).says("1 answer");

    // The store has the amendment only in another shard's part.
    let copy = "for n in down/archive/*; do mkdir -p $n/1; cp -r tallyport-dev/archive/*/0/amendments $n/1; done";
    eventually("the amendment is archived", || {
        scratch.shell(&format!("{copy}; ls down/archive/*/1/amendments/000001")).code == Some(0)
    });
    prune("--yes --network-ended").exits(0).says("Kept");
    scratch.shell("ls down/archive/*/0/segments/000000/000/000").exits(0);
}

#[test]
fn a_longer_retention_does_not_make_an_earlier_prune_a_flaw() {
    let scratch = Scratch::new();
    let mut past = Past::of(scratch.create_with_rules(|rules| rules.retention_days = 1_000), 0);
    past.pay_at(every_fifth(days_ago(1_100), 1_100));
    past.snapshot();
    let cut = scratch.json("archive prune --network-ended --yes", 0);
    let kept = cut["shards"][0]["keep_from"].as_u64().unwrap();
    (0..7).for_each(|index| _ = scratch.json(&format!("archive seed 0-{index}"), 0));
    let dev = scratch.dev("--no-gateways");
    scratch.json("amend rules --retention-days 2000 --timeout 60", 0);
    drop(dev);

    let _dev = scratch.dev("--no-gateways");
    scratch.json("archive verify --live --timeout 60", 0);
    scratch.json("archive export --out out --timeout 60", 0);
    assert_eq!(scratch.json("statement 2 --timeout 60", 1)["resume_after"], 2 * kept);
}

#[test]
fn a_short_retention_spares_what_reservations_returns_and_the_iso_register_still_need() {
    let scratch = Scratch::new();
    let mut past = Past::of(scratch.create_with_rules(|rules| rules.retention_days = 1), 0);
    // The last two days pass in steps that are no leap even for a retention of one day.
    let early = (days_ago(40)..days_ago(3)).step_by(DAY_MS as usize / 8);
    let late = (days_ago(2)..days_ago(0)).step_by(DAY_MS as usize / 120);
    let times_ms = Vec::from_iter(early.chain(late));
    past.pay_at(times_ms.iter().copied());
    past.snapshot();
    let cut = scratch.json("archive prune --network-ended --yes", 0);
    let kept = cut["shards"][0]["keep_from"].as_u64().unwrap();
    assert!(kept > 0 && times_ms[kept as usize] < days_ago(36), "{cut}");
}
