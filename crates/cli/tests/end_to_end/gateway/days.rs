//! A day's figures are those that DuckDB computes from the archive's export.

use std::fs;

use jiff::Timestamp;
use serde_json::{Value, json};
use tallyport_client::unix_ms;

use super::{
    caller::{Caller, leg},
    keys::new_gateway,
};
use crate::{
    archive::export::query,
    format_1,
    harness::{ONE_SHARD, OPENING, PATIENCE, Scratch, TWO_SHARDS, eventually},
    quick_start::{matches, steps_of},
};

#[test]
fn the_guide_prints_what_it_shows() {
    follow(include_str!("../../../../../docs/guide.md"));
}

#[test]
fn the_examples_print_what_their_page_shows() {
    follow(include_str!("../../../../../docs/end-of-day.md"));
}

#[test]
fn the_page_on_names_prints_what_it_shows() {
    follow(include_str!("../../../../../docs/names.md"));
}

/// Runs a page's commands on a new network. Each has the variables that those before it have exported.
pub fn follow(page: &'static str) {
    let scratch = Scratch::new();
    let _dev = scratch.dev("--shards 2 --cooperatives 4");
    fs::write(scratch.path("variables"), "").unwrap();
    for (command, shown) in steps_of(page, "shell-session") {
        fs::write(scratch.path("step"), format!(". ./variables\n{command}\nexport -p >variables"))
            .unwrap();
        let ran = scratch.shell(&format!("timeout {} sh step", PATIENCE.as_secs()));
        assert!(matches(shown, &ran.stdout), "{command}\nshows\n{shown}\nbut {ran:#?}");
    }
}

/// Runs a command as a new request, and returns its answer if it commits. A slow machine may abort it.
fn commit(scratch: &Scratch, command: &str) -> Option<Value> {
    let ran = scratch.run(&format!("{command} --json --timeout 100"));
    assert_ne!(ran.code, Some(2), "{ran:#?}");
    (ran.code == Some(0)).then(|| ran.json())
}

/// Commits a request, and then another that names it.
fn commit_both(scratch: &Scratch, submitter: u32, first: &str, second: &str) {
    eventually(second, || {
        let name =
            commit(scratch, first).map(|it| format!("{submitter}.{}", it["id"].as_str().unwrap()));
        name.and_then(|name| commit(scratch, &second.replace("NAME", &name))).is_some()
    });
}

/// A time at which a payment had left its payer's shard, and had yet to reach its payee's.
fn catch_in_flight(scratch: &Scratch, payer: &str, payee: &str, amount: &str) -> u64 {
    let last_ms = |account| {
        let entries = scratch.json(&format!("statement {account}"), 0)["entries"].take();
        entries.as_array().unwrap().last().unwrap()["time_ms"].as_u64().unwrap()
    };
    eventually("a credit is dated after its debit", || {
        commit(scratch, &format!("transfer --from {payer}={amount} --to {payee}={amount}"))
            .is_some()
            && last_ms(payer) < last_ms(payee)
    });
    last_ms(payee)
}

fn date(time_ms: u64) -> Timestamp {
    Timestamp::from_millisecond(time_ms as i64).unwrap()
}

fn export(scratch: &Scratch, before_ms: u64) {
    let export = format!("archive export --until {} --out day", date(before_ms));
    eventually("the day is in the archive", || scratch.run(&export).code == Some(0));
}

fn rows(answer: &Value, columns: &[&str]) -> Value {
    let row = |it: &Value| Value::from_iter(columns.iter().map(|&name| it[name].clone()));
    answer["data"].as_array().unwrap().iter().map(row).collect()
}

/// The matrix by DuckDB. A submitter's side comes from the legs of its commits, and any other from its entries.
fn matrix_sql(from_ms: u64, before_ms: u64) -> String {
    let day = format!("epoch_ms(time) >= {from_ms} and epoch_ms(time) < {before_ms}");
    format!(
        "with sent as (
            select submitter, split_part(l.account, ':', 1)::int as party,
                if(side = 'credit', amount, 0) as credit, if(side = 'debit', amount, 0) as debit
            from legs l join outcomes using (submitter, id)
            where outcome = 'committed' and action = 'transfer' and {day}
        ), flows(cooperative, other, paid, received, settlement) as (
            select submitter, party, credit, debit, debit - credit from sent
            union all select party, submitter, 0, 0, credit - debit from sent
            union all select cooperative, submitter, if(side = 'debit', amount, 0),
                if(side = 'credit', amount, 0), 0 from entries where {day}
        )
        select cooperative, other, sum(paid) as paid, sum(received) as received,
            sum(received - paid) as net, sum(settlement) as settlement
        from flows where cooperative != other group by all order by all"
    )
}

/// Compares the auditor's matrix and some gateways' positions with DuckDB's, and returns the matrix.
fn compare(scratch: &Scratch, gateways: &[(u32, &Caller)], from_ms: u64, before_ms: u64) -> Value {
    let sql = matrix_sql(from_ms, before_ms);
    let dates = format!("--from {} --before {}", date(from_ms), date(before_ms));
    let matrix = scratch.json(&format!("positions {dates}"), 0);
    let columns = ["cooperative", "other", "paid", "received", "net", "settlement"];
    assert_eq!(rows(&matrix, &columns), query(scratch, "day", &sql));
    assert_eq!([&matrix["settlement"], &matrix["is_final"]], [&json!(0), &json!(true)]);
    for (own, caller) in gateways {
        let found =
            caller.get(&format!("/v1/positions?from_ms={from_ms}&before_ms={before_ms}")).is(200);
        let sql = format!(
            "select other, paid, received, net from ({sql}) where cooperative = {own} and paid + received > 0 order by 1"
        );
        assert_eq!(
            rows(&found, &["cooperative", "paid", "received", "net"]),
            query(scratch, "day", &sql)
        );
        assert_eq!(found, scratch.json(&format!("positions {own} {dates}"), 0));

        let total = |time_ms| {
            caller.get(&format!("/v1/accounts?before_ms={time_ms}")).is(200)["total"]
                .as_i64()
                .unwrap()
        };
        let [net, issued, redeemed, credits, debits] =
            ["net", "issued", "redeemed", "credits", "debits"]
                .map(|it| found[it].as_i64().unwrap());
        assert_eq!(
            [net + issued - redeemed, credits - debits],
            [total(before_ms) - total(from_ms); 2]
        );
    }
    matrix
}

#[test]
fn a_day_with_every_kind_of_transfer_and_money_in_flight_at_both_ends_agrees_with_duckdb() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let from_ms = catch_in_flight(&scratch, "2:1", "1:1", "0.07");
    for command in [
        "transfer --from 1:2=12.50 --to 2:2=12.50 --reference rent --end-to-end E-1",
        "transfer --from 1:2=0.30 --to 0:2=0.30 --full-vote",
        "transfer --from 1:2=4.00 --to 1:3=4.00",
        "transfer --from 1:3=60.00 --to 2:3=10.00 --to 2:4=11.00 --to 3:3=19.00 --to 1:4=20.00",
        "transfer --from 1:5=1.00 --from 2:5=200.00 --to 3:5=201.00",
        "transfer --from 1:5=3.00 --from 0:5=9.00 --to 1:6=3.00 --to 2:6=9.00",
        "transfer --from 2:7=5.00 --from 1:7=6.00 --to 0:7=8.00 --to 3:7=3.00",
        "amend redeem 1:8=70.00",
        "amend issue 1:9=50.00",
    ] {
        eventually(command, || commit(&scratch, command).is_some());
    }
    assert_eq!(commit(&scratch, "transfer --from 1:2=90000.00 --to 2:2=90000.00"), None);
    let reserve = "reservation make --from 1:10 --to 2:10 --amount 80.00 --seconds 6000";
    commit_both(&scratch, 1, reserve, "reservation accept 2 NAME --amount 52.30");
    commit_both(&scratch, 1, reserve, "reservation reject 2 NAME");
    let pay = "transfer --from 2:11=9.00 --to 1:11=9.00";
    commit_both(&scratch, 2, pay, "return 1:11 NAME --amount 2.25 --reason AM09");
    let before_ms = catch_in_flight(&scratch, "1:2", "2:12", "7.00");
    catch_in_flight(&scratch, "2:13", "1:2", "0.01");
    export(&scratch, before_ms);

    let (_process, new) = new_gateway(&scratch, "new");
    let [one, two] = [1, 2].map(|it| Caller::reading(&scratch, it));
    let matrix = compare(&scratch, &[(1, &new), (1, &one), (2, &two)], from_ms, before_ms);
    let in_flight = rows(&matrix, &["cooperative", "other", "in_flight"]);
    let in_flight = in_flight.as_array().unwrap().iter().filter(|row| row[2] != 0);
    assert_eq!(Value::from_iter(in_flight.cloned()), json!([[1, 2, -7], [2, 1, 700]]));
    balances_agree(&scratch, &new, from_ms, before_ms);

    scratch
        .shell("mkdir auditor && cp tallyport-dev/network.toml tallyport-dev/auditor.key auditor")
        .exits(0);
    assert_eq!(scratch.json("positions --dir auditor", 0)["net"], 0);
    let name = query(
        &scratch,
        "day",
        "select name from legs join outcomes using (name) where amount = 20100 and outcome = 'committed'",
    );
    scratch
        .run(&format!("lookup {} --dir auditor", name[0][0].as_str().unwrap()))
        .exits(0)
        .says("201.00");
}

fn balances_agree(scratch: &Scratch, caller: &Caller, from_ms: u64, before_ms: u64) {
    let balances = |time_ms| {
        let sql = format!(
            "select '1:' || range, coalesce((select arg_max(balance, number) from entries
                where account = '1:' || range and epoch_ms(time) < {time_ms}), {OPENING})
            from range(20) order by range"
        );
        query(scratch, "day", &sql).as_array().unwrap().clone()
    };
    let (opening, closing) = (balances(from_ms), balances(before_ms));
    let first = caller.get(&format!("/v1/accounts?before_ms={before_ms}&limit=2")).is(200);
    let rest = caller.get(&format!("/v1/accounts?after=1:1&cursor={}", first["cursor"])).is(200);
    let pages =
        [&first, &rest].map(|it| json!([rows(it, &["account", "balance"]), it["has_more"]]));
    assert_eq!(pages, [json!([closing[..2], true]), json!([closing[2..], false])]);
    let dated = caller.get(&format!("/v1/accounts/1:2/balance?before_ms={before_ms}")).is(200);
    assert_eq!(dated["balance"], closing[2][1]);
    for name in ["accounts", "positions"] {
        let printed = scratch.run(&format!("{name} 1 --before {} --csv", date(before_ms))).stdout;
        assert_eq!(caller.get(&format!("/v1/{name}.csv?before_ms={before_ms}")).text(), printed);
    }

    let day = format!("from_ms={from_ms}&before_ms={before_ms}&balances=true");
    for (owner, members) in [("", 0..20), ("/accounts/1:2", 2..3), ("/accounts/1:19", 19..20)] {
        let sum = |all: &[Value]| {
            json!(all[members.clone()].iter().filter_map(|it| it[1].as_u64()).sum::<u64>())
        };
        let page = |after: &Value| {
            caller.get(&format!("/v1{owner}/statement?{day}&limit=2&after={after}")).is(200)
        };
        let next = |last: &Value| (last["has_more"] == true).then(|| page(&last["next"]));
        let pages = Vec::from_iter(std::iter::successors(Some(page(&json!(0))), next));
        let shown = |name| Vec::from_iter(pages.iter().filter_map(|it| it.get(name).cloned()));
        assert_eq!(
            [shown("opening_balance"), shown("closing_balance")],
            [[sum(&opening)], [sum(&closing)]]
        );

        let entries = pages.iter().flat_map(|it| it["data"].as_array().unwrap());
        let lines = [format!("opening {}", sum(&opening))]
            .into_iter()
            .chain(entries.map(|it| format!("{} {}", it["side"].as_str().unwrap(), it["balance"])))
            .chain([format!("closing {}", sum(&closing))]);
        let file = caller.get(&format!("/v1{owner}/statement.csv?{day}")).body;
        let records = csv::Reader::from_reader(&file[..]).into_records().map(Result::unwrap);
        let found = Vec::from_iter(records.map(|it| format!("{} {}", &it[2], &it[4])));
        assert_eq!(found, Vec::from_iter(lines));
    }

    assert_eq!(caller.get("/v1/positions?before_ms=9000000000000").is(200)["is_final"], false);
    assert!(caller.get("/v1/statement.csv?balances=true").text().contains(",interim,"));
    for path in ["positions?from_ms=2&before_ms=1", "accounts?after=1:1", "accounts?cursor=99999"] {
        caller.get(&format!("/v1/{path}")).is_problem(400, "invalid_request");
    }
    for path in ["balance", "statement?balances=true", "statement.csv?balances=true"] {
        caller.get(&format!("/v1/accounts/1:20/{path}")).is_problem(404, "not_found");
        caller.get(&format!("/v1/accounts/2:1/{path}")).is_problem(403, "foreign_account");
    }
}

#[test]
fn the_positions_of_format_1_agree_with_duckdb_after_an_upgrade() {
    let scratch = Scratch::new();
    format_1::unpack(&scratch);
    scratch.run("upgrade").exits(0);
    let _dev = scratch.dev("");
    let before_ms = catch_in_flight(&scratch, "1:19", "0:19", "1.00");
    export(&scratch, before_ms);
    let [one, two] = [1, 2].map(|it| Caller::reading(&scratch, it));
    let matrix = compare(&scratch, &[(1, &one), (2, &two)], 0, before_ms);
    assert!(matrix["data"].as_array().unwrap().len() > 4, "{matrix}");
}

#[test]
fn a_final_balance_does_not_change_when_the_date_steps_back() {
    let scratch = Scratch::new();
    scratch.set_clocks("+3600");
    let _dev = scratch.dev_with_set_clock(&format!("{ONE_SHARD} --no-gateways"));
    let cut_off = jiff::Timestamp::from_second(unix_ms() as i64 / 1_000 + 1_800).unwrap();
    let read = || scratch.json(&format!("balance 1:1 --before {cut_off}"), 0);
    let first = read();
    assert_eq!(first["is_final"], true);

    scratch.set_clocks("+0");
    eventually("the date is right", || scratch.run("status").code == Some(0));
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00", 0);
    assert_eq!(read()["balance"], first["balance"]);
}

/// Each page has one entry, and two more are made before the next. So `has_more` alone would never be false.
#[test]
fn the_pages_of_an_open_period_end_although_entries_come_faster() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let caller = Caller::spending(&scratch, 1);
    let payment = json!({ "debits": [leg("1:7", 1)], "credits": [leg("1:8", 1)] });
    let pay = || {
        for name in ["a", "b"] {
            caller.post("/v1/transfers", &format!("{}/{name}", unix_ms()), &payment).is(200);
        }
    };
    let today = format!("&before_ms={}", unix_ms() + 3_600_000);
    let with_balances = format!("{today}&balances=true&names=true");
    for (owner, options) in ["/accounts/1:7", ""].into_iter().flat_map(|owner| {
        ["", &today, "&balances=true", &with_balances].map(|options| (owner, options))
    }) {
        let after = caller.get("/v1/entries/progress").is(200)["latest"].clone();
        let path = format!("/v1{owner}/statement?after={after}{options}");
        pay();
        let due = caller.get(&path).is(200)["data"].as_array().unwrap().len();
        let mut pages = vec![caller.get(&format!("{path}&limit=1")).is(200)];
        while let Some(next) = pages.last().unwrap()["next_page"].as_str() {
            assert!(pages.len() < 2 * due, "{next} goes on");
            pay();
            pages.push(caller.get(next).is(200));
        }
        let (last, all) = (pages.last().unwrap(), caller.get(&path).is(200));
        let paged =
            Vec::from_iter(pages.iter().flat_map(|it| it["data"].as_array().unwrap().clone()));
        assert!(last["has_more"] == false && paged.len() >= due, "{path}");
        assert_eq!(paged, all["data"].as_array().unwrap()[..paged.len()], "{path}");
        if options.contains("balances") {
            let total = json!(20 * OPENING);
            let closing = if owner.is_empty() { &total } else { &paged.last().unwrap()["balance"] };
            assert_eq!([&last["closing_balance"], &last["is_final"]], [closing, &json!(false)]);
        }
    }
    for until in ["soon", "999999"] {
        caller.get(&format!("/v1/statement?until={until}")).is(400);
    }
}
