//! What the payrolls of earlier releases have paid is not paid again.

use std::{fs, sync::Arc};

use tallyport::folder::NetworkFolder;
use tallyport_client::{
    Client, Config, IdempotencyKey,
    payrolls::{Name, periods},
    unix_ms,
};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Leg, Network, Request, Transfer,
};

use crate::{
    format_1, format_2,
    gateway::{caller::Caller, keys::uuid},
    harness::{ONE_SHARD, OPENING, PAY_DAY, Ran, Scratch, eventually},
};

/// The file in which a refusal has put the unpaid lines.
pub fn rest_of(refusal: &Ran) -> &str {
    let (_, text) = refusal.stderr.split_once("unpaid lines are in ").expect(&refusal.stderr);
    text.split(',').next().unwrap()
}

/// Release 0.1.0 named a payroll after its file.
#[test]
fn a_payroll_of_format_1_is_found_by_its_files_name_and_only_the_rest_is_paid() {
    let scratch = Scratch::new();
    format_1::unpack(&scratch);
    scratch.run("upgrade").exits(0);
    let _dev = scratch.dev("--no-gateways");
    scratch.json("amend format 3 --believe-leaps", 0);
    scratch.json("account unfreeze 2:5", 0);
    let (before, _) = scratch.balance("1:2");

    let bonus = scratch.payroll("bonus.csv", "1:2", "bonus");
    scratch.run(&bonus).exits(2).says("every line is paid");
    let wages = scratch.payroll("wages.csv", "1:2", "wages") + " --line-by-line";
    let refusal = scratch.run(&wages).exits(2).says("2 debits").says("-980.64");
    assert_eq!(scratch.balance("1:2"), (before, 0));
    let rest = scratch.json(&scratch.payroll(rest_of(&refusal), "1:2", "rest"), 0);
    assert_eq!(rest["credits"], serde_json::json!([["2:5", 714]]));

    // The same lines in a file of another name are another occasion's.
    scratch.shell("mv bonus.csv next.csv").exits(0);
    assert_eq!(scratch.json(&bonus.replace("bonus.csv", "next.csv"), 0)["paid_now"], 1);
}

#[test]
fn a_payroll_of_format_2_is_found_by_its_name_or_its_key_whatever_became_of_it() {
    let scratch = Scratch::new();
    let expected = format_2::unpack(&scratch);
    let clock = format_2::clock_after_the_kill(&expected);
    let _dev = scratch.dev_with_clock("--no-gateways", &clock);
    let run = |line: &str| Ran::of(scratch.command_with_clock(line, &clock));
    let killed = jiff::Timestamp::from_millisecond(expected["killed_ms"].as_i64().unwrap());
    let date = killed.unwrap().strftime("%F").to_string();
    let pay = |file: &str, employer: &str, flags: &str| {
        let pay = scratch.payroll(file, employer, flags).replace(&*PAY_DAY, &date);
        run(&format!("{pay}EUR"))
    };
    let balance = |it: &str| run(&format!("balance {it} --json")).exits(0).json()["balance"].take();
    pay("bonus.csv", "1:2", "bonus-01").exits(3).says("need format 3");
    run("amend format 3").exits(0);
    run("account unfreeze 2:5").exits(0);
    let fees = expected["payrolls"][2]["command"].as_str().unwrap();
    let key = fees.split(' ').skip_while(|&it| it != "--key").nth(1).unwrap();
    let payers = ["1:2", "2:6", "1:5", "3:7"];
    let before = payers.map(balance);

    for (file, employer, flags, words) in [
        ("bonus.csv", "1:2", "bonus-01", "every line is paid"),
        ("bonus.csv", "1:2", "bonus-01 --line-by-line", "every line is paid"),
        ("wages.csv", "1:2", "wages-01 --line-by-line", "unpaid lines are in"),
        ("wages.csv", "1:2", "january --was wages-01", "unpaid lines are in"),
        ("fees.csv", "2:6", &format!("fees --line-by-line --was {key}"), "every line is paid"),
        ("refused.csv", "1:5", "refused-01", "0 debits"),
        ("corrected.csv", "3:7", "pensions-01 --line-by-line", "every line is paid"),
        // The correction has paid a line that this file lacks.
        ("pensions.csv", "3:7", "pensions-01 --line-by-line", "take out every line"),
    ] {
        pay(file, employer, flags).exits(2).says("an earlier release").says(words);
    }
    assert_eq!(payers.map(balance), before);
    run(&format!("lookup {key} --as 2")).exits(3).says("payroll");
    // Another employer's name is its own.
    fs::write(scratch.path("other.csv"), "from,to,amount\n1:19,2:19,5\n").unwrap();
    pay("other.csv", "1:19", "bonus-01").exits(0);

    // This one was under way when the network was killed.
    let resumed = pay("killed.csv", "1:14", "killed-01 --line-by-line");
    if resumed.stderr.contains("unpaid lines are in") {
        pay(rest_of(&resumed), "1:14", "rest").exits(0);
    } else if resumed.code != Some(0) {
        resumed.exits(2).says("every line is paid");
    }
    eventually("each line is paid once", || {
        ["2:14", "0:14"].map(balance) == [OPENING + 3_100, OPENING + 3_200]
    });
}

/// The successor has no statements of format 2, so it cannot see what was paid there.
#[test]
fn a_successor_pays_no_new_name_that_its_predecessor_could_have_run_before_its_switch() {
    let (old, new) = (Scratch::new(), Scratch::new());
    let dev = old.dev(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    old.json("amend format 3", 0);
    for scratch in [&old, &new] {
        fs::write(scratch.path("pay.csv"), "from,to,amount\n1:7,2:9,100\n").unwrap();
    }
    let [may, june] = ["may", "june"].map(|name| old.payroll("pay.csv", "1:7", name));
    old.json(&may, 0);
    let closing = old.path("out/closing.csv");
    eventually("the shard is at rest", || {
        old.json("archive export --balances-only --live --out out", 0);
        closing.exists()
    });
    drop(dev);
    let _dev = new.dev(&format!("--shards 1 --no-gateways --opening-csv {}", closing.display()));
    assert_eq!(new.json(&june, 3)["doubt"], "before_opening");
    assert_eq!(new.json(&may, 0)["already_paid"], true);
    assert_eq!(new.balance("2:9"), (OPENING + 100, 0));
}

/// `--key` has gone, so its callers give their key as the name.
#[test]
fn a_payrolls_key_is_found_if_it_is_given_as_the_name() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    let key = format!("{}/wages", unix_ms());
    let id = key.parse::<IdempotencyKey>().unwrap().id().to_string();
    note_a_payroll(&NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap(), &id, 0);
    scratch.json("amend format 3", 0);
    fs::write(scratch.path("pay.csv"), "from,to,amount\n1:7,2:9,100\n").unwrap();
    scratch.run(&scratch.payroll("pay.csv", "1:7", &key)).exits(2).says("an earlier release");
}

/// Leaves a note of a payroll of format 2. The first was of a decline, and the last of a key whose time home had forgotten.
pub fn note_a_payroll(folder: &NetworkFolder, key: &str, number: u16) {
    let (submitter, now_ms) = (CooperativeId(1), unix_ms());
    let id = Name::of(key.as_ref()).note(*periods(now_ms, now_ms).start(), number);
    let body = Transfer::redemption(Leg { account: AccountId::new(1, 0), amount: Amount(1) });
    let note = Request::new(submitter, id, 0, Action::Transfer(body)).cancellation();
    let credentials = folder.credentials_of([submitter]).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(Arc::clone(folder.network()), credentials, Config::default());
        client.unwrap().settle(note.into()).await.unwrap();
    });
}

#[test]
fn no_lookup_denies_a_key_that_a_payroll_of_format_2_may_have_had() {
    let scratch = Scratch::new();
    let folder = scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let earlier = Network::new(folder.network().manifest().clone().in_format(2)).unwrap();
    fs::write(scratch.path("tallyport-dev/network.toml"), earlier.to_toml()).unwrap();
    let _dev = scratch.dev("--gateways 1");
    let caller = Caller::spending(&scratch, 1);
    let [before, key, after] = [-102, -101, -100].map(uuid);
    for key in [&before, &after] {
        caller.pay(key, "1:1", "2:1", 100).is_problem(402, "expired");
    }
    (0..8).for_each(|number| drop(caller.pay(&number.to_string(), "1:2", "2:2", 1).is(200)));
    // Release 0.2.0 left no note.
    assert_eq!(scratch.json(&format!("lookup {key} --as 1"), 3)["doubt"], "payroll");
    assert_eq!(caller.get(&format!("/v1/receipts/{key}")).status, 200);

    note_a_payroll(&NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap(), &key, u16::MAX);
    caller.get(&format!("/v1/receipts/{key}")).is_problem(404, "not_found");
    assert!(!caller.get(&format!("/v1/transfers/{key}")).text().contains("never"));

    scratch.json("amend format 3", 0);
    assert_eq!(scratch.json(&format!("lookup {key} --as 1"), 3)["doubt"], "payroll");
    // A single transfer still has its final answer.
    let single = format!("transfer --from 1:1=1 --to 2:1=1 --key {key}");
    assert_eq!(scratch.abort_reason(&single), "too_late");
    assert_eq!(scratch.abort_reason(&format!("lookup {key} --as 1")), "too_late");
}
