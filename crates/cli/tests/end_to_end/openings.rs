//! A network that takes its balances over knows nothing of keys from before then, and says so.

use std::fs;

use tallyport::ports::Ports;
use tallyport_client::unix_ms;

use crate::{
    deployment::Deployment,
    gateway::caller::Caller,
    harness::{PAY_DAY, Scratch, eventually, in_days},
};

#[test]
fn a_key_from_before_the_opening_is_neither_paid_nor_called_unpaid() {
    let scratch = Scratch::new();
    fs::write(scratch.path("opening.csv"), "account,balance\n1:1,1000\n2:1,0\n").unwrap();
    // The first could still start a request.
    let keys = [1, 3_600_000].map(|age_ms| format!("{}/rent", unix_ms() - age_ms));
    let _dev = scratch.dev("--shards 1 --opening-csv opening.csv");
    let caller = Caller::spending(&scratch, 1);
    for key in keys {
        let answer = caller.pay(&key, "1:1", "2:1", 100).is(202);
        assert_eq!(answer["status"], "unknown");
        assert!(answer["network_opened_ms"].as_u64() > answer["created_ms"].as_u64());
        let id = answer["id"].as_str().unwrap();
        caller.get(&format!("/v1/receipts/{id}")).is(503);
        for command in [
            format!("transfer --from 1:1=1 --to 2:1=1 --key {key}"),
            format!("lookup {id} --as 1"),
            format!("retry {id}"),
        ] {
            assert_eq!(scratch.json(&command, 3)["doubt"], "before_opening", "{command}");
        }
    }
    assert_eq!(scratch.balance("2:1"), (0, 0));
    caller.pay(&format!("{}/rent", unix_ms()), "1:1", "2:1", 100).is(200);
}

const FILES: &str = "printf 'account,balance\\n1:1,1000\\n2:1,0\\n' > opening.csv
    printf 'from,to,amount\\n1:1,2:1,100\\n' > old.csv && touch -d yesterday old.csv";

/// The arguments that pay `old.csv` with this date.
fn dated(scratch: &Scratch, date: &str) -> String {
    scratch.payroll("old.csv", "1:1", "june").replace(&*PAY_DAY, date)
}

/// The earlier network may have paid it up to seven days before its date.
#[test]
fn a_successor_without_the_earlier_keys_pays_only_a_payroll_that_no_earlier_network_could_run() {
    let scratch = Scratch::new();
    scratch.shell(FILES).exits(0);
    let successor = "--shards 1 --opening-csv opening.csv --successor --no-gateways";
    drop(scratch.dev_with_clock(successor, "-11m"));
    let _dev = scratch.dev("--no-gateways");
    let answers = [-1, 0, 6].map(|days| scratch.json(&dated(&scratch, &in_days(days)), 3));
    assert!(answers.iter().all(|it| it["doubt"] == "before_opening"));
    let advice = answers[0]["explanation"].as_str().unwrap();
    let advised = advice.rsplit("--date ").next().unwrap().split(' ').next().unwrap();
    scratch.json(&dated(&scratch, advised), 0);
    assert_eq!(scratch.balance("2:1"), (100, 0));
}

#[test]
fn a_trial_with_imported_balances_pays_an_older_file_unless_its_date_is_older_too() {
    let scratch = Scratch::new();
    scratch.shell(FILES).exits(0);
    let old = dated(&scratch, &in_days(-1));
    let _dev = scratch.dev("--shards 1 --opening-csv opening.csv --no-gateways");
    assert_eq!(scratch.json(&old, 3)["doubt"], "before_opening");
    scratch.json(&dated(&scratch, &in_days(0)), 0);
    assert_eq!(scratch.balance("2:1"), (100, 0));
    scratch.run("dev --opening-csv opening.csv --successor").exits(2).says("without --successor");
}

#[test]
fn no_join_takes_another_opening_and_a_deployed_network_doubts_an_older_payroll() {
    for flag in ["", "--successor"] {
        let deployment = Deployment::before("## 1. Plan");
        let on = |line: &str| deployment.on("", line);
        on(FILES).exits(0);
        let plan = "tallyport deploy plan --machines machines.csv --opening-csv opening.csv";
        on(&format!("{plan} {flag}")).exits(0).says("successor");
        on("tallyport deploy keygen --dir own --cooperative 0-2 --auditor").exits(0);
        for host in &deployment.hosts {
            deployment.on(host, "tallyport deploy keygen --dir $HOST --host $HOST").exits(0);
        }
        on("tallyport deploy assemble --round-trip-ms 20 */part.toml").exits(0);
        let other_kind = if flag.is_empty() { "1i successor = true" } else { "/^successor/d" };
        for _first_and_later in 0..2 {
            for edit in ["/^opened_ms/d", "s/^opened_ms.*/opened_ms = 1/", other_kind] {
                on(&format!("sed '{edit}' network.toml > edited.toml")).exits(0);
                on("tallyport deploy join --dir own --network edited.toml")
                    .exits(2)
                    .says("departs from the plan");
            }
            on("tallyport deploy join --dir own").exits(0);
        }
        // No replica runs, so a payroll that is not doubted gets as far as the ledger's silence.
        let pay = |days| {
            let pay = dated(&deployment.scratch, &in_days(days));
            on(&format!("tallyport {pay} --dir own --timeout 0.1 --json")).exits(3).json()
        };
        assert_eq!(pay(-2)["doubt"], "before_opening");
        let is_doubted = pay(0)["doubt"] == "before_opening";
        assert_eq!(is_doubted, flag == "--successor");
    }
}

#[test]
fn no_figure_is_given_for_a_time_before_the_opening() {
    for (flag, code_if_across) in [("--successor", 2), ("", 0)] {
        let scratch = Scratch::new();
        scratch.shell(FILES).exits(0);
        let _dev = scratch.dev(&format!("--shards 1 --opening-csv opening.csv {flag}"));
        for command in
            ["balance 1:1", "accounts 1", "positions 1", "statement 1:1 --balances", "statement 1"]
        {
            scratch.run(&format!("{command} --before 2020-01-01")).exits(2).says("earlier books");
            scratch.run(command).exits(0);
        }
        for command in ["positions 1", "statement 1"] {
            scratch.run(&format!("{command} --from 2020-01-01")).exits(code_if_across);
        }
        scratch.run("archive export --out books --until 2020-01-01").exits(2).says("earlier books");
        let opened_ms = scratch.replicas().folder().network().manifest().opened_ms.unwrap();
        let caller = Caller::reading(&scratch, 1);
        let balance = |ms| caller.get(&format!("/v1/accounts/1:1/balance?before_ms={ms}"));
        balance(opened_ms - 1).is_problem(400, "invalid_request");
        assert_eq!(balance(opened_ms).is(200)["balance"], 1_000);
        for route in ["statement", "statement.csv", "accounts/1:1/statement"] {
            let before = |ms| caller.get(&format!("/v1/{route}?before_ms={ms}"));
            before(opened_ms - 1).is_problem(400, "invalid_request");
            assert_eq!(before(opened_ms).status, 200);
        }
    }
}

#[test]
fn a_webhook_that_is_copied_from_an_earlier_network_begins_with_the_first_entry() {
    let (scratch, receiver) = (Scratch::new(), Ports::reserve(1).unwrap());
    scratch.create();
    let set = format!("webhook set http://127.0.0.1:{}/ --as 1 --after-entry 1", receiver.first());
    scratch.json(&set, 0);
    scratch.shell("mv tallyport-dev earlier").exits(0);
    let _dev = scratch.dev("--shards 1");
    scratch.json("transfer --from 1:1=1 --to 2:1=1", 0);
    scratch.shell("cp -p earlier/gateways/1/webhook.* tallyport-dev/gateways/1").exits(0);
    let caller = Caller::reading(&scratch, 1);
    let entries = || {
        let reply = Some(caller.get("/v1/webhook")).filter(|it| it.status == 200);
        reply.map(|it| it.is(200)["entries"].clone()).unwrap_or_default()
    };
    // Nothing listens there.
    eventually("it posts the first entry", || entries()["error"].to_string().contains("connect"));
    assert_eq!(entries()["delivered"], 0);
    scratch.json(&set, 0);
    eventually("an order on this network counts", || entries()["delivered"] == 1);
}

#[test]
fn a_client_folder_of_another_network_is_refused_by_name() {
    let scratch = Scratch::new();
    scratch.shell(FILES).exits(0);
    let flags = "--shards 1 --opening-csv opening.csv --no-gateways";
    let earlier = scratch.dev(flags);
    scratch.json("transfer --from 1:1=1 --to 2:1=1", 0);
    drop(earlier);
    scratch.shell("mv tallyport-dev earlier").exits(0);
    let _dev = scratch.dev(flags);
    scratch.shell("cp -rp earlier/client tallyport-dev").exits(0);
    scratch.run("balance 2:1").exits(2).says("another network");
    scratch.shell("rm -r tallyport-dev/client").exits(0);
    assert_eq!(scratch.balance("2:1"), (0, 0));
}
