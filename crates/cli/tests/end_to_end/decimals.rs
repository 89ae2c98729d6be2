//! A network's amounts have its currency's decimals, and keep them for good.

use std::fs;

use serde_json::json;
use tallyport::deploy::Plan;

use crate::harness::{ONE_SHARD, OPENING, Ran, Scratch, eventually};

fn get(scratch: &Scratch, path: &str) -> Ran {
    let file = |name| format!("$(cat tallyport-dev/gateways/1/{name})");
    let (url, token) = (file("url"), file("read.token"));
    scratch
        .shell(&format!("curl -fsS --noproxy '*' -H \"Authorization: Bearer {token}\" {url}{path}"))
        .exits(0)
}

#[test]
fn dinars_have_three_decimals_and_yen_none_wherever_an_amount_is_typed_or_shown() {
    for (code, exponent, [paid, part, left, total], too_fine) in [
        ("KWD", 3, ["1.250", "0.050", "998.750", "80000.000"], "1.2500"),
        ("JPY", 0, ["1250", "50", "998750", "80000000"], "12.50"),
    ] {
        let scratch = Scratch::new();
        let dev = scratch.dev(&format!("{ONE_SHARD} --gateways 1 --currency {code}"));
        let says = |command: &str, words: String| _ = scratch.run(command).exits(0).says(&words);
        let pay = |amount| format!("transfer --from 1:7={amount} --to 2:9={amount}");
        scratch.run(&pay(too_fine)).exits(2).says(&format!("have {exponent} decimals"));
        let answer = scratch.json(&format!("{} --receipt r", pay(paid)), 0);
        let name = answer["name"].as_str().unwrap();
        assert_eq!(scratch.balance("2:9"), (OPENING + 1_250, 0));

        says("verify r", format!(" {paid} "));
        says("balance 1:7", format!("has {left}."));
        says("statement 1:7", format!("-{paid} "));
        says("accounts 1", format!(" {left}\n"));
        says("positions 1", format!("The net is -{paid}."));
        says("audit", format!("All {total} is there"));
        says("amend show", format!("1250 minor units are {paid}."));
        says("prove-credit 2 1 --out c", format!("{paid} to 2:9"));
        get(&scratch, "/v1/accounts/1:7/statement.xml").says(&format!("\"{code}\">{paid}</Amt>"));
        for network in [get(&scratch, "/v1/network").json(), scratch.json("status", 0)] {
            assert_eq!(
                [&network["currency"], &network["exponent"]],
                [&json!(code), &json!(exponent)]
            );
        }

        scratch.json(&format!("return 2:9 {name} --reason AC04 --amount {part}"), 0);
        scratch.json(&format!("amend issue 1:7={part}"), 0);
        let make = format!("reservation make --from 1:7 --to 2:9 --amount {paid} --seconds 600");
        let made = scratch.json(&make, 0);
        let name = made["name"].as_str().unwrap();
        scratch.json(&format!("reservation accept 2 {name} --amount {part}"), 0);
        says(&format!("reservation show 1 {name}"), format!("has paid {part} of {paid}."));
        assert_eq!(scratch.balance("1:7"), (OPENING - 1_250 + 50 + 50 - 50, 0));
        says(&format!("amend limits 1 --issued {total}"), format!("{total} issued"));

        eventually("the shard is at rest", || {
            scratch.json("archive export --balances-only --live --out out", 0);
            scratch.path("out/closing.csv").exists()
        });
        drop(dev);
        let stated = format!("tallyport_exponent\u{18}\u{1}{exponent}");
        let table = fs::read(scratch.path("out/balances.parquet")).unwrap();
        assert!(String::from_utf8_lossy(&table).contains(&stated));
        for flags in ["", "--council 4 --currency EUR"] {
            let plan = plan(&scratch, &format!("--opening-csv out/closing.csv {flags}"));
            assert_eq!(plan.exits(0).json()["exponent"], exponent);
        }
        plan(&scratch, "--opening-csv out/closing.csv --exponent 2")
            .exits(2)
            .says("its successor keeps");
    }
}

fn plan(scratch: &Scratch, flags: &str) -> Ran {
    scratch.shell("(echo host,site; seq 7 | sed 's/.*/m&,s&/') > machines.csv").exits(0);
    scratch.run(&format!("deploy plan --json --shards 1 --machines machines.csv {flags}"))
}

#[test]
fn a_network_that_names_its_currency_later_keeps_two_decimals_and_says_so() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let words = "2 decimals, although ISO 4217 gives JPY 0: 1250 minor units are 12.50.";
    scratch.run("amend currency JPY").exits(0).says(words);
    scratch.run("amend show").exits(0).says(words);
    scratch.json("transfer --from 1:7=12.50 --to 2:9=12.50", 0);
    assert_eq!(scratch.balance("2:9"), (OPENING + 1_250, 0));
}

#[test]
fn a_successor_keeps_the_decimals_of_its_balances_or_must_be_told_them() {
    let scratch = Scratch::new();
    let open = |lines: &str, flags: &str| {
        let file = format!("account,balance,tallyport_network\n{lines}");
        fs::write(scratch.path("old.csv"), file).unwrap();
        plan(
            &scratch,
            &format!(
                "--opening-csv old.csv --without-once-keys --council 4 --currency KWD {flags}"
            ),
        )
    };
    let exponent = |ran: Ran| ran.exits(0).json()["exponent"].clone();
    assert_eq!(exponent(open("0:1,1250,\n", "--expect-total 1.250")), 3);
    let digest = || Plan::read(&scratch.path("plan.toml")).unwrap().digest();
    let agreed = digest();
    scratch.shell("sed -i 's/^exponent = 3/exponent = 0/' plan.toml").exits(0);
    assert_ne!(digest(), agreed);

    assert_eq!(exponent(open("0:1,1250,0123abcd/5\n", "--expect-total 12.50")), 2);
    assert_eq!(exponent(open("0:1,1250,\n", "--successor --exponent 2")), 2);
    open("0:1,1250,\n", "--successor").exits(2).says("give --exponent");
    let mixed = "0:1,1250,0123abcd/5\n1:1,1250,4567abcd/5/3\n";
    open(mixed, "").exits(2).says("one number of decimals");
}
