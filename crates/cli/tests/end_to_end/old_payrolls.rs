//! A payroll of format 2 is found whatever the clocks said, and where its name or its payer has changed since.

use std::{collections::BTreeMap, fs, sync::Arc};

use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Config, payrolls::Name, unix_ms};
use tallyport_protocol::{
    AccountId, Action, Amount, Era, Network, Outcome, Purpose, Request, Transfer,
};

use crate::{
    earlier_payrolls::{note_a_payroll, rest_of},
    gateway::{caller::Caller, keys::uuid},
    harness::{ONE_SHARD, OPENING, PAY_DAY, Ran, Scratch, eventually, in_days},
};

fn folder(scratch: &Scratch) -> NetworkFolder {
    NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap()
}

/// Pays 1.00 under such an id as a payroll had in format 2.
fn pay_as_a_payroll(scratch: &Scratch, name: &str, from: &str, to: &str) {
    pay_with_id(scratch, name, from, to, "");
}

/// The same, with an end-to-end id.
fn pay_with_id(scratch: &Scratch, name: &str, from: &str, to: &str, end_to_end: &str) {
    let (folder, [from, to]) = (folder(scratch), [from, to].map(|it| it.parse().unwrap()));
    let AccountId { cooperative, .. } = from;
    let mut id = Name::of(name.as_ref()).note(0, 0);
    id.0[..6].copy_from_slice(&unix_ms().to_be_bytes()[2..]);
    let transfer = Transfer::between(from, to, Amount(100), Purpose::Payment);
    let action = Action::Transfer(Transfer { end_to_end: end_to_end.to_owned(), ..transfer });
    let request = Request::new(cooperative, Era::default().bind(id), 60_000, action);
    let credentials = folder.credentials_of([cooperative]).unwrap();
    let receipt = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let network = Arc::clone(folder.network());
        let client = Client::connect(network, credentials, Config::default()).unwrap();
        client.settle(client.sign_request(request, &BTreeMap::new()).unwrap()).await.unwrap()
    });
    assert_eq!(receipt.claimed_outcome(), Some(Outcome::Committed));
}

/// The arguments that pay 1.00.
fn payroll(scratch: &Scratch, name: &str, from: &str, to: &str) -> String {
    fs::write(scratch.path("pay.csv"), format!("from,to,amount\n{from},{to},100\n")).unwrap();
    scratch.payroll("pay.csv", from, name)
}

/// Creates a network of format 2 that remembers few ids.
fn create_forgetful(scratch: &Scratch) {
    let folder = scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let earlier = Network::new(folder.network().manifest().clone().in_format(2)).unwrap();
    fs::write(scratch.path("tallyport-dev/network.toml"), earlier.to_toml()).unwrap();
}

/// Returns two unused keys whose time home has forgotten.
fn forgotten_keys(caller: &Caller) -> [String; 2] {
    let [before, first, second, after] = [-103, -102, -101, -100].map(uuid);
    for key in [before, after] {
        caller.pay(&key, "1:1", "2:1", 100).is_problem(402, "expired");
    }
    (0..8).for_each(|number| drop(caller.pay(&number.to_string(), "1:2", "2:2", 1).is(200)));
    [first, second]
}

#[test]
fn a_switch_under_slow_clocks_hides_no_payment_no_decline_and_no_key() {
    let scratch = Scratch::new();
    create_forgetful(&scratch);
    let dev = scratch.dev("--gateways 1");
    let [key, _] = forgotten_keys(&Caller::spending(&scratch, 1));
    pay_as_a_payroll(&scratch, "paid", "1:7", "2:9");
    note_a_payroll(&folder(&scratch), "declined", 0);
    drop(dev);
    let dev = scratch.dev_with_clock("--no-gateways", "-100d");
    Ran::of(scratch.command_with_clock("amend format 3 --without-counting --timeout 60", "-100d"))
        .exits(0);
    drop(dev);

    let _dev = scratch.dev("--no-gateways");
    for (name, words) in [("paid", "every line is paid"), ("declined", "0 debits")] {
        scratch.run(&payroll(&scratch, name, "1:7", "2:9")).exits(2).says(words);
    }
    assert_eq!(scratch.balance("2:9"), (OPENING + 100, 0));
    assert_eq!(scratch.json(&format!("lookup {key} --as 1"), 3)["doubt"], "payroll");
    scratch.json(&payroll(&scratch, "new", "1:7", "2:9"), 0);
}

#[test]
fn a_payroll_is_found_by_its_lines_if_it_had_another_payer_or_a_key_that_nobody_gives() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    let today = in_days(0);
    pay_as_a_payroll(&scratch, "may", "1:7", "2:9");
    pay_as_a_payroll(&scratch, &uuid(0), "1:5", "2:5");
    scratch.json("amend format 3", 0);

    let run = |name, from, to, date: &str| {
        scratch.run(&payroll(&scratch, name, from, to).replace(&*PAY_DAY, date))
    };
    run("may", "1:8", "2:9", &PAY_DAY).exits(2).says("every line is paid");
    run("wages", "1:5", "2:5", &today).exits(2).says("every line is paid").says("a later --date");
    assert_eq!(["2:9", "2:5"].map(|it| scratch.balance(it).0), [OPENING + 100; 2]);
    // Another employer with that name, other lines on that day, and the next occasion.
    run("may", "1:9", "2:10", &PAY_DAY).exits(0);
    run("bonus", "1:5", "2:6", &today).exits(0);
    run("wages", "1:5", "2:5", &in_days(3)).exits(0);
}

/// The earlier release has paid the second of two equal lines. The unpaid one is run on the same day, under a new name.
#[test]
fn the_file_of_unpaid_lines_has_the_unpaid_one_of_equal_lines_and_can_be_paid() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    let cases = [
        ("2:1", ("1:1", "A"), ("1:2", "B")),
        ("2:2", ("1:3", ""), ("1:4", "")),
        ("2:3", ("1:5", "A"), ("1:5", "B")),
        ("2:4", ("1:6", ""), ("1:6", "")),
    ];
    cases.iter().for_each(|(to, _, (from, id))| pay_with_id(&scratch, to, from, to, id));
    scratch.json("amend format 3", 0);

    let today = in_days(0);
    for (to, (owing, unpaid_id), (payer, paid_id)) in cases {
        let lines = format!("{owing},{to},100,{unpaid_id}\n{payer},{to},100,{paid_id}\n");
        fs::write(scratch.path("rent.csv"), format!("from,to,amount,end_to_end\n{lines}")).unwrap();
        let run = |file: &str, name: &str| {
            let arguments = scratch.payroll(file, payer, name).replace(&*PAY_DAY, &today);
            scratch.run(&format!("{arguments} --line-by-line"))
        };
        let refusal = run("rent.csv", to);
        let rest = fs::read_to_string(scratch.path(rest_of(&refusal))).unwrap();
        assert_eq!(
            Vec::from_iter(rest.lines().skip(1)),
            [format!("{owing},{to},100,,{unpaid_id}")]
        );
        run(rest_of(&refusal), "rest").exits(0);
        assert_eq!(scratch.balance(to).0, OPENING + 200);
    }
}

#[test]
fn closing_balances_date_their_keys_after_all_that_was_paid_before_a_slow_switch() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    let paid_ms = unix_ms();
    pay_as_a_payroll(&scratch, "paid", "1:7", "2:9");
    drop(dev);
    let dev = scratch.dev_with_clock("--no-gateways", "-20d");
    Ran::of(scratch.command_with_clock("amend format 3 --without-counting --timeout 60", "-20d"))
        .exits(0);
    drop(dev);

    let _dev = scratch.dev("--no-gateways");
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00 --timeout 60", 0);
    let mut since_ms = None;
    eventually("the closing balances are written", || {
        let export = scratch.json("archive export --balances-only --live --out closing", 0);
        since_ms = export["closing"]["keys_since_ms"].as_u64();
        since_ms.is_some()
    });
    // Block time may lag this clock a little.
    assert!((paid_ms - 60_000..unix_ms()).contains(&since_ms.unwrap()), "{since_ms:?}");
}

/// Release 0.2.0 left nothing under the key itself. So many entries come between the key's time and the payroll.
fn assert_a_gateway_denies_no_paid_key(between: usize) {
    let scratch = Scratch::new();
    create_forgetful(&scratch);
    let _dev = scratch.dev("--gateways 1");
    let caller = Caller::spending(&scratch, 1);
    let [key, unused] = forgotten_keys(&caller);
    let legs = String::from_iter((0..16).map(|it| format!(" --from 1:{it}=0.01")));
    for _ in 0..between / 16 {
        scratch.json(&format!("transfer{legs} --to 2:2=0.16"), 0);
    }
    pay_as_a_payroll(&scratch, &key, "1:7", "2:9");
    assert_eq!(caller.get(&format!("/v1/receipts/{unused}")).status, 200);
    caller.get(&format!("/v1/receipts/{key}")).is_problem(404, "not_found");
}

#[test]
fn no_gateway_denies_the_key_of_a_payroll_that_left_no_note() {
    assert_a_gateway_denies_no_paid_key(0);
}

#[test]
fn nor_if_that_payroll_was_run_long_after_its_key_was_made() {
    assert_a_gateway_denies_no_paid_key(1_024);
}
