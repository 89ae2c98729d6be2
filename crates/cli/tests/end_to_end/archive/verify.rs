//! `tallyport archive verify` names every way in which an archive can be less than whole.

use std::{fs, path::Path};

use serde_json::{Value, json};

use super::past::{DAY_MS, Past, days_ago};
use crate::harness::Scratch;

/// Enough for indexes at two levels.
const SEGMENTS: u64 = 260;

fn archived(scratch: &Scratch) -> Past {
    let mut past = Past::new(scratch);
    past.pay_at((0..SEGMENTS).map(|day| days_ago(400) + day * DAY_MS));
    past
}

/// The flaws that are found while a file is damaged.
#[track_caller]
fn flaws(scratch: &Scratch, file: &Path, damage: impl FnOnce()) -> Value {
    let sound = fs::read(file);
    damage();
    let found = scratch.json("archive verify --timeout 0.01", 1);
    sound.map_or_else(|_| fs::remove_file(file), |bytes| fs::write(file, bytes)).unwrap();
    assert_eq!(found["whole"], false);
    found["shards"][0]["flaws"].clone()
}

pub fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_segment_that_is_missing_spoiled_or_forged_is_named() {
    let scratch = Scratch::new();
    let past = archived(&scratch);
    past.snapshot();
    let whole = &scratch.json("archive verify", 0)["shards"][0];
    let counts = ["segments", "decisions", "requests", "entries"].map(|name| whole[name].clone());
    assert_eq!(counts, [1, 2, 2, 4].map(|each| each * SEGMENTS));
    scratch.run("archive verify").exits(0).says("Whole");

    // The first, one that carries two indexes, and the last.
    for number in [0, 255, SEGMENTS - 1] {
        let file = past.segment_path(number);
        let found = flaws(&scratch, &file, || fs::remove_file(&file).unwrap());
        assert_eq!(found, json!([format!("segment {number} is missing")]));
    }
    let (file, blocks) = (past.segment_path(7), &past.blocks[7]);
    let why = |damage: &dyn Fn()| {
        let found = flaws(&scratch, &file, damage);
        assert_eq!(found.as_array().unwrap().len(), 1, "{found}");
        found[0].as_str().unwrap().strip_prefix("segment 7 is spoiled: ").unwrap().to_owned()
    };
    assert!(why(&|| flip_a_bit(&file)).contains("checksum"));
    assert!(why(&|| _ = fs::copy(past.segment_path(8), &file)).contains("another"));

    let mut richer = blocks.clone();
    richer[0].entries.extracts[0].movements[0].1.balance.0 += 1;
    assert!(why(&|| past.forge(7, &richer)).contains("Merkle"));
    let mut unsigned = blocks.clone();
    unsigned[1].finality.certified.certificate.signatures.swap(0, 1);
    assert!(why(&|| past.forge(7, &unsigned)).contains("signature"));
}

#[test]
fn a_block_that_is_left_out_is_noticed_though_all_the_rest_is_true() {
    let scratch = Scratch::new();
    let past = archived(&scratch);
    past.snapshot();
    for (number, kept) in [(7, 0..1), (7, 1..2), (SEGMENTS - 1, 0..1), (15, 0..2)] {
        let forge = || past.forge(number, &past.blocks[number as usize][kept]);
        let found = flaws(&scratch, &past.segment_path(number), forge);
        let lacks = format!("segment {number} is spoiled: it lacks some");
        assert!(found[0].as_str().unwrap().starts_with(&lacks), "{found}");
    }
    let hint = past.path("pruned");
    let found = flaws(&scratch, &hint, || fs::write(&hint, "3").unwrap());
    assert_eq!(found, json!(["segments below 3 were pruned within the retention"]));
}

#[test]
fn only_a_certified_state_proves_an_archive_whole() {
    let scratch = Scratch::new();
    let mut past = archived(&scratch);
    assert_eq!(scratch.json("archive verify", 3)["whole"], Value::Null);
    let snapshot = past.snapshot();
    let found = flaws(&scratch, &snapshot, || flip_a_bit(&snapshot));
    assert!(found[0].as_str().unwrap().ends_with("snapshot-000000000520 is spoiled"), "{found}");

    past.pay_at([3, 2, 1].map(days_ago));
    let whole = &scratch.json("archive verify", 0)["shards"][0];
    assert_eq!([&whole["anchor"]["height"], &whole["segments"]], [2 * SEGMENTS, SEGMENTS + 3]);
    let file = past.segment_path(SEGMENTS + 1);
    let found = flaws(&scratch, &file, || fs::remove_file(&file).unwrap());
    assert_eq!(found, json!([format!("segment {} is missing", SEGMENTS + 1)]));
}

#[test]
fn a_wrong_location_is_bad_input_and_no_error_shows_a_secret() {
    let scratch = Scratch::new();
    scratch.create();
    scratch.run("archive verify --archive nowhere").exits(2).says("no archive at nowhere");
    for (settings, why) in [
        ("secret_access_key = 'hunter2'", "it has no `url`"),
        ("url = 's3://a'\nsecret_key = 'hunter2'", "`secret_key` is not a setting"),
        ("url = 's3://a'\nsecret_access_key = hunter2", "bucket.toml"),
    ] {
        fs::write(scratch.path("bucket.toml"), settings).unwrap();
        let before = scratch.contents();
        for command in [
            "archive verify --archive bucket.toml",
            "deploy archive --dir tallyport-dev bucket.toml",
        ] {
            assert!(!scratch.run(command).exits(2).says(why).stderr.contains("hunter2"));
        }
        assert_eq!(scratch.contents(), before);
    }
}

#[test]
fn a_segment_that_a_later_one_has_overtaken_is_waited_for() {
    let scratch = Scratch::new();
    let (mut past, first_ms) = (Past::new(&scratch), days_ago(1));
    past.pay_at([first_ms, first_ms + 10_000]);
    past.snapshot();
    past.pay_at([first_ms + 20_000, first_ms + 30_000]);
    // One is in the state's catalog, and one is beyond it.
    for late in [0, 2].map(|number| past.segment_path(number)) {
        let verify = format!(
            "mv {late:?} late; tallyport archive verify --timeout 100 & sleep 1; mv late {late:?}; wait $!"
        );
        scratch.shell(&verify).exits(0);
    }
}

#[test]
fn a_spoiled_copy_of_indexes_is_a_flaw() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at((1..18).rev().map(days_ago));
    past.snapshot();
    fs::create_dir_all(past.path("indexes/000000/000")).unwrap();
    fs::write(past.path("indexes/000000/000/015"), "junk").unwrap();
    scratch.run("archive verify").exits(1).says("indexes/000000/000/015 is spoiled");
}
