//! An export loses nothing that was in its folder.

use std::{collections::BTreeSet, fs};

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
