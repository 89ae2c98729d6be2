//! An export's closing balances have every account, and open a new network.

use std::fs;

use serde_json::json;
use tallyport::deploy::Plan;
use tallyport_protocol::{AccountChange, Action, Opening};

use super::{
    export::query,
    past::{Past, days_ago, transfer},
};
use crate::harness::{ONE_SHARD, OPENING, Ran, Scratch, TWO_SHARDS, eventually};

#[test]
fn every_account_is_there_with_its_status_and_only_one_moments_figures_can_open_a_network() {
    let scratch = Scratch::new();
    let folder = scratch.create_shards(2, |_| {});
    let total = folder.network().genesis().total.0;
    let [mut even, mut odd] = [0, 1].map(|shard| Past::of(folder.clone(), shard));
    let freeze = Action::Account("3:5".parse().unwrap(), AccountChange::Freeze);
    even.block(days_ago(2), [transfer("2:7", &["4:9"], 5, "")]);
    odd.block(days_ago(2), [freeze]);
    _ = [&even, &odd].map(Past::snapshot);
    let closing = &scratch.json("archive export --out out", 0)["closing"];
    assert_eq!([&closing["total"], &closing["not_open"]], [total, 1]);
    let sql = "select account, balance, status from 'balances.parquet' \
        where balance != 1000000 or status != 'open' order by account";
    let changed = json!([
        ["2:7", OPENING - 5, "open"],
        ["3:5", OPENING, "frozen"],
        ["4:9", OPENING + 5, "open"]
    ]);
    assert_eq!(query(&scratch, "out", sql), changed);
    let csv = fs::read_to_string(scratch.path("out/closing.csv")).unwrap();
    assert_eq!(csv.lines().count() as u64, 1 + total / OPENING);
    let frozen = format!("\n3:5,1000000,frozen,{:.8}/", folder.network().id().to_string());
    assert!(csv.starts_with("account,balance,status,tallyport_network\n") && csv.contains(&frozen));

    let has = |name: &str| scratch.path(&format!("out/{name}")).exists();
    scratch.run("archive export --out out --shard 0").exits(0).says("There is no closing.csv");
    assert!(has("balances.parquet") && !has("closing.csv"));
    scratch.run("archive export --out out --until 2020-01-01").exits(0);
    assert!(!has("balances.parquet"));

    even.send(days_ago(1), transfer("2:7", &["1:9"], 5, ""));
    even.snapshot();
    scratch.run("archive export --out out").exits(0).says("not one moment's");
    assert!(has("balances.parquet") && !has("closing.csv"));
}

#[test]
fn an_export_names_its_format_and_leaves_alone_a_later_one_and_other_peoples_balances() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(2)]);
    past.snapshot();
    let export = "tallyport archive export --out out";
    let copy = |options| {
        let sql = format!("copy (select 1) to 'out/balances.parquet' ({options})");
        format!("python3 -c \"import duckdb; duckdb.sql(\\\"{sql}\\\")\"")
    };
    let cases = [
        (copy("format parquet"), "holds something else"),
        (copy("kv_metadata {tallyport_format: '5'}"), "is of format 5"),
        (format!("{export}; sed -i 's/:2,/:5,/' out/export.json"), "is of format 5"),
    ];
    for (change, refusal) in cases {
        scratch.shell(&format!("rm -rf out; mkdir out; {change}")).exits(0);
        let files = || scratch.shell("cksum out/*").stdout;
        let before = files();
        scratch.shell(&format!("{export} --until 2020-01-01")).exits(2).says(refusal);
        assert_eq!(files(), before, "{change}");
    }
    scratch.shell(&format!("rm -r out && {export} && {export}")).exits(0);
    let sql = "select decode(value) from parquet_kv_metadata('*.parquet') \
        where decode(key) = 'tallyport_format'";
    assert_eq!(query(&scratch, "out", sql), json!([["2"], ["2"], ["2"], ["2"], ["2"]]));
}

#[test]
fn a_network_that_has_come_to_rest_is_carried_into_a_new_one() {
    let (old, new) = (Scratch::new(), Scratch::new());
    let dev = old.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let wages = "from,to,amount\n1:7,2:9,1250\n1:7,2:99,5\n";
    [&old, &new].iter().for_each(|it| fs::write(it.path("pay.csv"), wages).unwrap());
    let pay = old.payroll("pay.csv", "1:7", "may") + " --line-by-line";
    old.json(&pay, 1);
    let closing = old.path("out/closing.csv");
    eventually("the shards are at rest", || {
        old.json("archive export --balances-only --live --out out", 0);
        closing.exists()
    });
    drop(dev);
    let _dev = new.dev(&format!("--shards 1 --no-gateways --opening-csv {}", closing.display()));
    let balances = ["1:7", "2:9", "3:19"].map(|account| new.balance(account).0);
    assert_eq!(balances, [OPENING - 1_250, OPENING + 1_250, OPENING]);
    // It inherits the payroll's payment and its decline.
    eventually("it has opened", || new.run("account open 2:99").code == Some(0));
    let again = new.json(&pay, 1);
    assert_eq!(["paid_before", "paid_now", "aborted"].map(|it| &again[it]), [1, 0, 1]);
    assert_eq!(new.json(&format!("{pay} --retry-declined"), 0)["paid_now"], 1);
    assert_eq!(new.balance("1:7"), (OPENING - 1_255, 0));

    new.shell("(echo host,site; seq 7 | sed 's/.*/m&,s&/') > machines.csv").exits(0);
    let is_successor = |edit: &str| {
        new.shell(&format!("< {} {edit} > books.csv", closing.display())).exits(0);
        fs::copy(old.path("out/once-keys.txt"), new.path("once-keys.txt")).unwrap();
        new.run("deploy plan --machines machines.csv --opening-csv books.csv").exits(0);
        Plan::read(&new.path("plan.toml")).unwrap().successor
    };
    let without_status = "cut -d, -f1,2,4 | sed '3d; $a 3:20,5,'";
    let saved_again = r"tr ,a-z ';A-Z' | sed 's/$/\r/; 1i Balances' | iconv -t UTF-16";
    assert!(is_successor(without_status) && is_successor(saved_again));
    // Any bank's books may have these columns.
    assert!(!is_successor("cut -d, -f1-3"));
}

const PLAN: &str = "deploy plan --machines machines.csv --opening-csv out/closing.csv";
const MACHINES: &str = "(echo host,site; seq 7 | sed 's/.*/m&,s&/') > machines.csv";

#[test]
fn a_successor_opens_after_every_id_that_was_decided_whatever_the_planners_clock() {
    let scratch = Scratch::new();
    let (mut past, latest_ms) = (Past::new(&scratch), days_ago(1));
    // Block time then steps back.
    past.pay_at([latest_ms, days_ago(2)]);
    past.snapshot();
    scratch.json("archive export --balances-only --out out", 0);
    scratch.shell(MACHINES).exits(0);
    let plan = || Ran::of(scratch.command_with_clock(PLAN, "-3d")).exits(0);
    let opened_ms = || Plan::read(&scratch.path("plan.toml")).unwrap().opened_ms.unwrap();
    plan();
    assert!(opened_ms() > latest_ms + 20_000 && opened_ms() < days_ago(0) - 60_000);

    // As release 0.2.0 wrote it.
    scratch.shell("sed -i 's|/.*||' out/closing.csv; rm out/once-keys.txt").exits(0);
    let plan = scratch.command_with_clock(&format!("{PLAN} --without-once-keys"), "-3d");
    Ran::of(plan).exits(0).says("does not say when its network last paid");
    assert!(Plan::read(&scratch.path("plan.toml")).unwrap().successor);
}

#[test]
fn closing_balances_open_a_network_only_with_the_once_keys_of_their_own_export() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    for (days, out) in [(2, "earlier"), (1, "out")] {
        past.pay_at([days_ago(days)]);
        past.snapshot();
        scratch.json(&format!("archive export --balances-only --out {out}"), 0);
    }
    scratch.shell(&format!("{MACHINES}; mv out/once-keys.txt .")).exits(0);
    scratch.run(PLAN).exits(2).says("once-keys.txt").says("--without-once-keys");
    for (wrong, why) in [
        ("cat earlier/once-keys.txt", "not of the same export"),
        ("sed '$d' once-keys.txt", "cut short or changed"),
        ("sed 's/since 0/since 1/' once-keys.txt", "cut short or changed"),
    ] {
        scratch.shell(&format!("{wrong} > out/once-keys.txt")).exits(0);
        scratch.run(PLAN).exits(2).says(why);
    }
    scratch.shell("mv once-keys.txt out").exits(0);
    let opening = |flag| {
        scratch.run(&format!("{PLAN} {flag}")).exits(0);
        Plan::read(&scratch.path("plan.toml")).unwrap().opening
    };
    assert!(matches!(opening("--without-once-keys"), Opening::Imported { .. }));
    assert!(matches!(opening(""), Opening::Inherited { keys_since_ms: 0, .. }));

    let last = Plan::read(&scratch.path("plan.toml")).unwrap().cooperatives.len() - 1;
    scratch.run(&format!("deploy keygen --dir own --auditor --cooperative 0-{last}")).exits(0);
    let keygen = "for n in $(seq 7); do tallyport deploy keygen --dir m$n --host m$n; done";
    scratch
        .shell(&format!("{keygen} && tallyport deploy assemble --round-trip-ms 20 */part.toml"))
        .exits(0);
    let join = "deploy join --dir m1 --opening-csv out/closing.csv";
    scratch.shell("mv out/once-keys.txt . && cp earlier/once-keys.txt out").exits(0);
    scratch.run(join).exits(2).says("not the plan's");
    scratch.shell("mv once-keys.txt out").exits(0);
    scratch.run(join).exits(0);
    scratch.shell("grep '^tallyport once-keys' m1/opening.csv").exits(0);
}

#[test]
fn no_network_opens_with_a_suspension_or_a_reservation_that_nobody_has_seen_to() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.json("reservation make --from 2:7 --to 3:9 --amount 1.00 --seconds 86400", 0);
    scratch.json("amend suspend 1", 0);
    let closing = scratch.json("archive export --balances-only --live --out out", 0);
    scratch.shell(MACHINES).exits(0);
    scratch.run(PLAN).exits(2).says("suspended");
    assert_eq!(closing["closing"]["suspended"], json!([1]));
    scratch.shell("sed -i s/suspended/open/ out/closing.csv").exits(0);
    scratch.run(PLAN).exits(2).says("held");
    scratch.shell("sed -i /^2:7,/s/held/open/ out/closing.csv").exits(0);
    scratch.run(PLAN).exits(0);
}

#[test]
fn a_freeze_or_a_suspension_hides_no_reservation() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.json("reservation make --from 1:7 --to 3:9 --amount 1.00 --seconds 86400", 0);
    scratch.json("account freeze 1:7", 0);
    scratch.json("amend suspend 1", 0);
    scratch.json("archive export --balances-only --live --out out", 0);
    scratch.shell(MACHINES).exits(0);
    for restriction in ["frozen", "suspended", "held"] {
        scratch.shell(&format!("grep ^1:7,.*{restriction} out/closing.csv")).exits(0);
    }
    scratch.shell("sed -i 's/frozen/open/; s/suspended/open/' out/closing.csv").exits(0);
    scratch.run(PLAN).exits(2);
}

#[test]
fn closing_balances_pass_for_major_units_only_with_their_total() {
    let scratch = Scratch::new();
    let file = "printf 'account,balance,tallyport_network\\n1:1,700,ab/1\\n' >out/closing.csv";
    scratch.shell(&format!("{MACHINES}; mkdir out; {file}")).exits(0);
    scratch.run(&format!("{PLAN} --units major")).exits(2).says("minor units");
    scratch
        .run(&format!("{PLAN} --units major --expect-total 700.00 --without-once-keys"))
        .exits(0)
        .says("2 cooperatives");
}

#[test]
fn an_export_refuses_a_folder_that_another_is_writing_to() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(1)]);
    past.snapshot();
    fs::create_dir(scratch.path("out")).unwrap();
    let other = fs::File::open(scratch.path("out")).unwrap();
    other.lock().unwrap();
    scratch.run("archive export --balances-only --out out").exits(2).says("another export");
    other.unlock().unwrap();
    scratch.json("archive export --balances-only --out out", 0);
}
