//! `tallyport archive prune` deletes what is older than the retention, and no clock makes it early.

use super::past::{DAY_MS, Past, days_ago};
use crate::harness::Scratch;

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
    scratch.json("archive prune --yes", 0);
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
    let planned = scratch.json("archive prune", 0)["shards"][0]["segments"].as_u64().unwrap();
    assert_eq!(kept().len() as u64, days);
    // It stays one leap of 36 days, and at most half of another, on the safe side.
    assert!((365 - 55..=365 - 36).contains(&planned), "{planned}");

    scratch.run("archive prune --yes").exits(0).says("Deleted");
    assert_eq!(kept(), Vec::from_iter(planned..days));
    scratch.run("archive prune --yes").exits(0).says("Kept");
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
    let kept = scratch.json("archive prune --yes", 0)["shards"][0]["keep_from"].as_u64().unwrap();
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
