//! An export loses nothing that was in its folder.

use std::{cmp::Reverse, collections::BTreeSet, fs};

use super::past::{Past, days_ago};
use crate::harness::Scratch;

const EXPORT: &str = "archive export --out out";

fn exported() -> (Scratch, Past) {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(300), days_ago(299)]);
    past.snapshot();
    scratch.json(EXPORT, 0);
    (scratch, past)
}

/// What the folder's files hold, under any names.
fn held(scratch: &Scratch) -> BTreeSet<Vec<u8>> {
    let files = fs::read_dir(scratch.path("out")).unwrap();
    files.map(|it| fs::read(it.unwrap().path()).unwrap()).collect()
}

#[test]
fn one_that_runs_out_of_room_changes_nothing() {
    let (scratch, mut past) = exported();
    past.pay_at((1..200).rev().map(days_ago));
    past.snapshot();
    let before = scratch.contents();
    let until = jiff::Timestamp::from_millisecond(days_ago(2) as i64).unwrap();
    let cramped = format!("trap '' XFSZ; ulimit -f 8; tallyport {EXPORT} --until {until}");
    scratch.shell(&cramped).exits(2).says("too large");
    assert!(scratch.contents() == before);
}

#[test]
fn balances_that_it_does_not_repeat_are_kept() {
    let (scratch, mut past) = exported();
    past.pay_at([days_ago(1)]);
    past.snapshot();
    let balances = || fs::read(scratch.path("out/balances.parquet")).unwrap();
    let (earlier, until) =
        (balances(), jiff::Timestamp::from_millisecond(days_ago(2) as i64).unwrap());
    scratch.json(&format!("{EXPORT} --until {until}"), 0);
    assert!(held(&scratch).contains(&earlier));

    scratch
        .shell(&format!("rm -r out; tallyport {EXPORT} --balances-only --cooperative 1"))
        .exits(0);
    let earlier = balances();
    scratch.json(&format!("{EXPORT} --balances-only --cooperative 2"), 0);
    assert!(held(&scratch).contains(&earlier));
}

#[test]
fn a_table_that_no_export_wrote_is_refused_and_one_that_was_edited_is_kept() {
    let (scratch, _) = exported();
    for (options, code) in [("format parquet", 2), ("kv_metadata {tallyport_format: '2'}", 0)] {
        let sql = format!("copy (select 1) to 'out/entries.parquet' ({options})");
        scratch.shell(&format!("python3 -c \"import duckdb; duckdb.sql(\\\"{sql}\\\")\"")).exits(0);
        let own = fs::read(scratch.path("out/entries.parquet")).unwrap();
        scratch.run(EXPORT).exits(code);
        assert!(held(&scratch).contains(&own));
    }
}

/// Every fifth day since so many days ago.
fn every_fifth(days: u64) -> impl Iterator<Item = u64> {
    (1..=days).rev().step_by(5).map(days_ago)
}

#[test]
fn an_export_keeps_an_earlier_one_that_has_what_one_shard_has_pruned_since() {
    let scratch = Scratch::new();
    let folder = scratch.create_shards(2, |rules| rules.retention_days = 1_000);
    for shard in [0, 1] {
        let mut past = Past::of(folder.clone(), shard);
        past.pay_within(every_fifth(1_100 + u64::from(shard)));
        past.snapshot();
    }
    // The second prune must not move the date from which the export is whole.
    let (cuts, mut shards) = (scratch.json("archive prune --network-ended", 0), [0, 1]);
    shards.sort_by_key(|&it: &usize| Reverse(cuts["shards"][it]["latest_ms"].as_u64().unwrap()));
    let [earlier, _] = shards.map(|shard| {
        scratch.json(&format!("archive prune --network-ended --yes --shard {shard}"), 0);
        scratch.json("archive export --out out", 0);
        fs::read(scratch.path("out/entries.parquet")).unwrap()
    });
    assert!(scratch.contents().values().any(|it| *it == earlier));
    assert!(!scratch.run("archive export --out out").exits(0).stderr.contains("earlier"));
}

#[test]
fn a_period_that_was_pruned_is_not_exported_as_empty() {
    let scratch = Scratch::new();
    let mut past = Past::of(scratch.create_with_rules(|rules| rules.retention_days = 1_000), 0);
    past.pay_at(every_fifth(1_100));
    past.snapshot();
    scratch.json("archive prune --network-ended --yes", 0);
    let export = |days| {
        let until = jiff::Timestamp::from_millisecond(days_ago(days) as i64).unwrap();
        scratch.run(&format!("archive export --out out --until {until}"))
    };
    export(1_080).exits(1).says("has been pruned");
    assert!(!scratch.path("out/entries.parquet").exists());
    export(900).exits(0);
}
