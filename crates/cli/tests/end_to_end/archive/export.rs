//! DuckDB reads what `tallyport archive export` writes.

use std::{fs, process::Command};

use serde_json::{Value, json};
use tallyport_protocol::{AccountChange, Action, Amount, CooperativeId, Transfer, encode};

use super::past::{DAY_MS, Past, days_ago, transfer};
use crate::harness::{OPENING, Scratch};

/// 2026-03-01, at midnight in UTC.
const MARCH_MS: u64 = 1_772_323_200_000;

/// The rows that DuckDB gives for a query on the files in a folder.
pub fn query(scratch: &Scratch, folder: &str, sql: &str) -> Value {
    let script = "import duckdb, json, sys\n\
        for name in ('entries', 'outcomes', 'legs', 'frames'): duckdb.read_parquet(name + '.parquet').create_view(name)\n\
        print(json.dumps(duckdb.sql(sys.argv[1]).fetchall()))";
    let mut python = Command::new("python3");
    let ran = python.args(["-c", script, sql]).current_dir(scratch.path(folder)).output().unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(ran.status.success(), "{said}./test.sh installs DuckDB in target/venv");
    serde_json::from_slice(&ran.stdout).unwrap()
}

#[test]
fn a_period_has_exactly_its_entries_outcomes_and_legs() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at((0..40).map(|day| MARCH_MS - (40 - day) * DAY_MS));
    past.block(MARCH_MS - 1, [transfer("1:7", &["2:9"], 5, "February")]);
    let sent = past.block(
        MARCH_MS,
        [
            transfer("1:7", &["2:9", "3:4"], 1_250, "Löhne, \"März\""),
            transfer("2:9", &["1:7"], 2 * OPENING, "too much"),
            Action::Account("3:5".parse().unwrap(), AccountChange::Freeze),
        ],
    );
    past.block(MARCH_MS + 31 * DAY_MS, [transfer("1:7", &["2:9"], 5, "April")]);
    past.snapshot();
    let ids = Vec::from_iter(sent.iter().map(|signed| signed.request.key.id.to_string()));

    let march = "archive export --from 2026-03-01 --until 2026-04-01T02:00:00+02:00";
    let counts = scratch.json(&format!("{march} --out march"), 0);
    assert_eq!(["entries", "outcomes", "legs"].map(|name| counts[name].clone()), [3, 3, 5]);
    let entries = "select cooperative, number, epoch_ms(time), account, side, amount, balance, \
        reference, id, leg from entries order by leg";
    let wages = "Löhne, \"März\"";
    assert_eq!(
        query(&scratch, "march", entries),
        json!([
            [1, 82, MARCH_MS, "1:7", "debit", 2_500, OPENING - 2_505, wages, ids[0], 0],
            [2, 82, MARCH_MS, "2:9", "credit", 1_250, OPENING + 1_255, wages, ids[0], 1],
            [3, 1, MARCH_MS, "3:4", "credit", 1_250, OPENING + 1_250, wages, ids[0], 2],
        ])
    );
    let outcomes = "select o.id, action, outcome, reason, leg_at_fault, o.account, sum(amount) \
        from outcomes o left join legs using (submitter, id) group by all order by o.id";
    let mut expected = [
        json!([ids[0], "transfer", "committed", null, null, null, 5_000]),
        json!([ids[1], "transfer", "aborted", "insufficient_funds", 0, null, 4 * OPENING]),
        json!([ids[2], "freeze", "committed", null, null, "3:5", null]),
    ];
    expected.sort_by_key(|row| row[0].to_string());
    assert_eq!(query(&scratch, "march", outcomes), json!(expected));
    let names =
        "select distinct name from entries join outcomes using (name) join legs using (name)";
    assert_eq!(query(&scratch, "march", names), json!([[format!("1.{}", ids[0])]]));
    let called = "select distinct cooperative = submitter, transfer from entries order by 1";
    let alias = sent[0].request.key.alias();
    assert_eq!(query(&scratch, "march", called), json!([[false, alias], [true, ids[0]]]));
    let mut blocks = past.blocks.iter().flatten();
    let block = blocks.find(|it| it.finality.header().time_ms == MARCH_MS).unwrap();
    let signature = hex::encode(encode(&block.frames[0].signature));
    let signed = "select signature, typeof(outcomes.time) from outcomes \
        join frames using (submitter) where submitter = 1 and contains(items, digest)";
    assert_eq!(query(&scratch, "march", signed), json!([[signature, "TIMESTAMP WITH TIME ZONE"]]));

    scratch.json(&format!("{march} --out own --cooperative 2"), 0);
    let whose = "select cooperative from entries union all select submitter from outcomes";
    assert_eq!(query(&scratch, "own", whose), json!([[2], [2]]));
    scratch.json("archive export --from 2020-01-01 --until 2020-01-02 --out none", 0);
    assert_eq!(query(&scratch, "none", "select count(*) from entries"), json!([[0]]));
}

#[test]
fn the_highest_member_number_is_exported_whole() {
    let (scratch, account) = (Scratch::new(), format!("2:{}", u64::MAX));
    let mut past = Past::new(&scratch);
    past.block(MARCH_MS, [Action::Account(account.parse().unwrap(), AccountChange::Open)]);
    past.block(MARCH_MS + 1, [transfer("1:7", &[&account], 5, "")]);
    past.block(MARCH_MS + DAY_MS, []);
    past.snapshot();
    scratch.json("archive export --out all", 0);
    let sql = "select account, member from entries where cooperative = 2";
    assert_eq!(query(&scratch, "all", sql), json!([[account, u64::MAX]]));
}

#[test]
fn an_export_of_several_row_groups_has_every_row_once() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    let payees = Vec::from_iter((0..999).map(|member| format!("2:{member}")));
    let payroll = transfer("1:1", &Vec::from_iter(payees.iter().map(String::as_str)), 1, "");
    (0..70).for_each(|second| _ = past.block(MARCH_MS + second * 1_000, [payroll.clone()]));
    past.block(MARCH_MS + DAY_MS, []);
    past.snapshot();
    scratch.json("archive export --out all", 0);
    let sql = "select count(*), count(distinct number), max(number), sum(amount) from entries \
        where cooperative = 2";
    assert_eq!(query(&scratch, "all", sql), json!([[69_930, 69_930, 69_930, 69_930]]));
}

#[test]
fn a_period_that_cannot_be_proved_whole_gives_no_file() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at((0..5).map(|day| MARCH_MS + day * DAY_MS));
    past.block(MARCH_MS + 5 * DAY_MS, [transfer("1:7", &["2:9"], 5, "in no segment yet")]);
    past.block(MARCH_MS + 5 * DAY_MS + 5_000, []);
    past.snapshot();
    let export = |period: &str| scratch.run(&format!("archive export --out out {period}"));
    export("--until 2026-03-06T00:00:01Z").exits(3).says("only until 2026-03-06T00:00:00Z");
    export("--from 2026-03-02T12:00").exits(2);
    past.forge(1, &past.blocks[1][..1]);
    export("--until 2026-03-03").exits(1).says("segment 1 is spoiled");
    assert_eq!(fs::read_dir(scratch.path("out")).unwrap().count(), 0);
    export("--from 2026-03-03").exits(0).says("nothing left out until 2026-03-06T00:00:00Z");
}

#[test]
fn a_store_cannot_hide_history_by_calling_it_pruned() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([4_000, 3_999, 3, 2, 1].map(days_ago));
    past.block(days_ago(0), []);
    past.snapshot();
    let export = |pruned: u64| {
        fs::write(past.path("pruned"), pruned.to_string()).unwrap();
        scratch.run("archive export --out out --json")
    };
    for pruned in [3, 5, 6, u64::MAX] {
        export(pruned).exits(1).says("pruned within the retention");
        assert_eq!(fs::read_dir(scratch.path("out")).unwrap().count(), 0);
    }
    fs::rename(past.segment_path(2), scratch.path("hidden")).unwrap();
    scratch.run("archive rebuild --shard 0 --out rebuilt").exits(0).says("No store has 1 segment");
    fs::rename(scratch.path("hidden"), past.segment_path(2)).unwrap();

    let kept = export(2).exits(0).json();
    let last_pruned_ms = past.blocks[1].last().unwrap().finality.header().time_ms;
    assert_eq!([&kept["outcomes"], &kept["whole_from_ms"]], [6, last_pruned_ms + 1]);
    scratch.run("archive export --out out").exits(0).says("nothing left out from 20");
}

#[test]
fn a_return_joins_the_credit_that_it_pays_back() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.block(MARCH_MS, [transfer("1:7", &["2:9", "2:8"], 50, "")]);
    let credit = past.extract(CooperativeId(2), 2).entries().last().unwrap();
    let back = Transfer::returning(&credit, Some(Amount(20)), "AC04").unwrap();
    past.block(MARCH_MS + 30 * DAY_MS, [Action::Transfer(back)]);
    past.pay_at([MARCH_MS + 32 * DAY_MS]);
    past.snapshot();

    scratch.json("archive export --from 2026-03-01 --until 2026-04-01 --out march", 0);
    let returns = "select c.account, c.amount, r.amount, r.purpose, r.return_reason from entries r join entries c \
        on (c.cooperative, c.number, c.name) = (r.cooperative, r.returned_entry, r.return_of)";
    assert_eq!(query(&scratch, "march", returns), json!([["2:8", 50, 20, "return", "AC04"]]));
}

/// A store ends so if its replica is killed just after it has shipped the backup.
#[test]
fn a_store_that_is_behind_gives_no_export_and_only_one_that_has_lost_a_segment_is_flawed() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at((0..4).map(|day| MARCH_MS + day * DAY_MS));
    past.snapshot();
    let newest = (0..).take_while(|&number| past.segment_path(number).exists()).last().unwrap();
    let export = || scratch.run("archive export --out all --timeout 0.01");
    fs::remove_file(past.segment_path(newest)).unwrap();
    export().exits(3).says(&format!("segment {newest} has not reached this store"));
    fs::remove_file(past.segment_path(0)).unwrap();
    export().exits(1).says("segment 0 is missing");
    assert!(!scratch.path("all/entries.parquet").exists());
}
