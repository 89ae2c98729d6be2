//! A gateway's entries are a cache. Whatever it lacks comes from the network, and none is left out.

use std::{fs, path::PathBuf};

use serde_json::{Value, json};

use super::{
    caller::{Caller, Process, alias},
    entries::{Feed, create_with_short_history, pay_everyone},
};
use crate::harness::{ONE_SHARD, OPENING, Scratch, eventually};

/// Every page of a statement, joined.
fn whole(caller: &Caller, path_and_query: &str) -> Vec<Value> {
    let (mut entries, mut after) = (Vec::new(), String::new());
    loop {
        let page = caller.get(&format!("{path_and_query}{after}")).is(200);
        entries.extend(page["data"].as_array().unwrap().clone());
        if page["has_more"] == false {
            return entries;
        }
        after = format!("&after={}", page["next"]);
    }
}

fn numbers<'a>(entries: impl IntoIterator<Item = &'a Value>, field: &str) -> Vec<u64> {
    entries.into_iter().map(|entry| entry[field].as_u64().unwrap()).collect()
}

fn progress(caller: &Caller) -> Value {
    caller.get("/v1/entries/progress").is(200)
}

/// Waits until no replica has any of the first segments on its own disk.
fn await_turnover(scratch: &Scratch) {
    let folder = scratch.replicas().folder().clone();
    eventually("history has turned over", || {
        let files = folder
            .replicas()
            .flat_map(|id| fs::read_dir(folder.replica_path(id).join("data")).unwrap());
        let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
        let segments = names.filter_map(|name| name.strip_prefix("history-")?.parse::<u64>().ok());
        segments.min() > Some(5)
    });
}

#[test]
fn a_gateway_that_was_away_for_longer_than_the_replicas_own_history_misses_nothing() {
    comes_back_to_every_entry(|_| {});
}

#[test]
fn a_gateway_with_a_new_disk_has_every_entry_though_history_has_turned_over() {
    comes_back_to_every_entry(|data| fs::remove_dir_all(data).unwrap());
}

fn comes_back_to_every_entry(meanwhile: fn(PathBuf)) {
    let scratch = Scratch::new();
    create_with_short_history(&scratch);
    let _dev = scratch.dev("--gateways 1");
    let mut gateway = Process::start(&scratch, "--as 2");
    let (payer, payee) = (Caller::spending(&scratch, 1), Caller::reading(&scratch, 2));
    payer.pay("first", "1:0", "2:0", 7).is(200);
    let first = whole(&payee, "/v1/accounts/2:0/statement?");
    assert_eq!(numbers(&first, "amount"), [7]);

    gateway.kill();
    meanwhile(scratch.path("tallyport-dev/gateways/2/data"));
    pay_everyone(&payer, 2, 20);
    await_turnover(&scratch);
    gateway.restart();
    assert_eq!(whole(&payee, "/v1/accounts/2:0/statement?"), first);
    let balances = numbers(&whole(&payee, "/v1/accounts/2:1/statement?limit=7"), "balance");
    assert_eq!(balances, Vec::from_iter(OPENING + 1..=OPENING + 20));
    assert_eq!(payee.get("/v1/accounts/2:1/statement.csv").text().lines().count(), 21);

    let latest = 1 + 20 * 999;
    let all = Vec::from_iter(Feed::after(&payee, 0).take(latest));
    assert_eq!(numbers(&all, "cursor"), Vec::from_iter(1..=latest as u64));
    let (from_ms, before_ms) = (&all[1_000]["time_ms"], &all[2_998]["time_ms"]);
    let dates = format!("from_ms={from_ms}&before_ms={before_ms}");
    assert!(whole(&payee, &format!("/v1/statement?limit=1000&{dates}")) == all[1_000..2_998]);
    assert_eq!(payee.get(&format!("/v1/statement.csv?{dates}")).text().lines().count(), 1_999);
    let done = json!({ "latest": latest, "copied": latest, "remaining": 0, "caught_up": true });
    eventually("it has caught up", || progress(&payee) == done);
}

#[test]
fn a_new_gateway_serves_new_payments_while_the_past_is_out_of_reach_and_says_what_it_lacks() {
    let scratch = Scratch::new();
    create_with_short_history(&scratch);
    let _dev = scratch.dev("--gateways 1");
    let payer = Caller::spending(&scratch, 1);
    pay_everyone(&payer, 2, 20);
    await_turnover(&scratch);
    let (archive, away) = (scratch.path("tallyport-dev/archive"), scratch.path("away"));
    fs::rename(&archive, &away).unwrap();
    fs::write(&archive, "a file in the place of the store's folder").unwrap();

    let _gateway = Process::start(&scratch, "--as 2");
    let payee = Caller::reading(&scratch, 2);
    let mut feed = Feed::from_now(&payee);
    let paid = payer.pay("new", "1:0", "2:1", 5).is(200);
    let entry = feed.next().unwrap();
    assert_eq!(
        (&entry["transfer"], &entry["cursor"]),
        (&alias(1, &paid["id"]), &json!(20 * 999 + 1))
    );
    let recent = format!("/v1/accounts/2:1/statement?from_ms={}", entry["time_ms"]);
    assert_eq!(whole(&payee, &recent), [entry]);

    payee.get("/v1/accounts/2:1/statement").is_problem(503, "unavailable");
    assert_eq!(progress(&payee)["caught_up"], false);
    fs::remove_file(&archive).unwrap();
    fs::rename(&away, &archive).unwrap();
    eventually("it has caught up", || progress(&payee)["caught_up"] == true);
    assert_eq!(whole(&payee, "/v1/accounts/2:1/statement?").len(), 21);
}

#[test]
fn entries_that_the_cache_has_dropped_or_lost_to_damage_are_fetched_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let mut gateway = Process::start(&scratch, "--as 1 --cached-entries 3");
    let caller = Caller::spending(&scratch, 1);
    for amount in 1..=6 {
        caller.pay(&amount.to_string(), "1:1", "2:1", amount).is(200);
    }
    let all = whole(&caller, "/v1/accounts/1:1/statement?");
    assert_eq!(numbers(&all, "amount"), [1, 2, 3, 4, 5, 6]);

    for is_damaged in [false, true] {
        gateway.kill();
        if is_damaged {
            let store = scratch.path("tallyport-dev/gateways/1/data/entries");
            let files = fs::read_dir(store).unwrap().map(|file| file.unwrap().path());
            files.filter(|path| path.is_file()).for_each(|path| fs::write(path, "junk").unwrap());
        }
        gateway.restart();
        assert_eq!(whole(&caller, "/v1/accounts/1:1/statement?limit=2"), all);
        assert!(Feed::after(&caller, 0).take(6).eq(all.clone()));
        let done = json!({ "latest": 6, "copied": 3, "remaining": 0, "caught_up": true });
        eventually("it has copied the latest three", || progress(&caller) == done);
    }
}

#[test]
fn a_block_dated_a_year_ahead_makes_no_entry_forgotten_or_hidden() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start(&scratch, "--as 2");
    let payee = Caller::reading(&scratch, 2);
    scratch.json("transfer --from 1:1=0.01 --to 2:1=0.01", 0);
    for (error, amount) in [("+365d", "0.02"), ("+0", "0.03")] {
        drop(dev);
        dev = scratch.dev_with_clock("--no-gateways", error);
        let transfer = format!("transfer --from 1:1={amount} --to 2:1={amount} --timeout 100");
        assert!(scratch.command_with_clock(&transfer, error).output().unwrap().status.success());
    }

    let all = Vec::from_iter(Feed::after(&payee, 0).take(3));
    let [first_ms, wrong_ms, last_ms] = numbers(&all, "time_ms")[..] else { panic!("{all:?}") };
    assert!(first_ms < last_ms && last_ms + 300 * 86_400_000 < wrong_ms);
    let amounts = |dates| numbers(&whole(&payee, &format!("/v1/statement?{dates}")), "amount");
    assert_eq!(amounts(format!("from_ms={first_ms}")), [1, 2, 3]);
    assert_eq!(amounts(format!("before_ms={wrong_ms}")), [1, 3]);
    assert_eq!(amounts(format!("from_ms={wrong_ms}")), [2]);
    eventually("it has all three", || progress(&payee)["copied"] == 3);
}
