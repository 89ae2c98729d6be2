//! Where accounts come from, and how they end.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Scratch, TWO_SHARDS};

#[test]
fn an_account_is_opened_frozen_unfrozen_and_closed() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let pay_in = "transfer --from 0:1=5.00 --to 1:500=5.00";
    let pay_out = "transfer --from 1:500=5.00 --to 0:1=5.00";

    assert_eq!(scratch.json("balance 1:500", 1)["status"], "unknown");
    scratch.run("balance 1:500").exits(1).says("no such account");
    assert_eq!(scratch.abort_reason(pay_in), "unknown_account");

    scratch.json("account open 1:500 --as 1", 0);
    assert_eq!(scratch.balance("1:500"), (0, 0));
    assert_eq!(scratch.abort_reason("account open 1:500"), "account_exists");
    scratch.json(pay_in, 0);

    scratch.json("account freeze 1:500", 0);
    // The refusal also brings the payer's shard word of the freeze, if it had none.
    assert_eq!(scratch.abort_reason(&format!("{pay_in} --full-vote")), "account_frozen");
    assert_eq!(scratch.abort_reason(pay_in), "account_frozen");
    assert_eq!(scratch.abort_reason(pay_out), "account_frozen");
    scratch.json("account unfreeze 1:500", 0);

    assert_eq!(scratch.abort_reason("account close 1:500"), "account_in_use");
    scratch.json(pay_out, 0);
    scratch.json("account close 1:500", 0);
    assert_eq!(scratch.json("balance 1:500", 0)["status"], "closed");
    assert_eq!(scratch.abort_reason(pay_in), "account_closed");
    scratch.json("account open 1:500", 1);
}

#[test]
fn a_network_opens_with_the_balances_of_a_csv_file() {
    let scratch = Scratch::new();
    let csv = "account,balance\n2:70000,1\n0:3,125000\n1:0,0\n";
    fs::write(scratch.path("opening.csv"), csv).unwrap();
    let mut dev = scratch.dev("--shards 2 --opening-csv opening.csv");
    assert_eq!(scratch.balance("2:70000"), (1, 0));
    scratch.json("balance 0:0", 1);
    scratch.json("transfer --from 0:3=1250.00 --to 1:0=1250.00", 0);
    dev.end(Signal::TERM);
    drop(dev);

    fs::write(scratch.path("opening.csv"), csv.replace("125000", "125001")).unwrap();
    scratch.run("dev --opening-csv opening.csv").exits(2).says("did not open with the balances");
    let _dev = scratch.dev("");
    assert_eq!(scratch.balance("1:0"), (125_000, 0));
    let audit = scratch.json("audit", 0);
    assert_eq!(audit["total"], 125_001);
    assert_eq!(audit["accounts"], 3);
}

/// Neither a double nor a signed word holds the second number or the third.
#[test]
fn a_banks_own_numbers_keep_every_digit() {
    let scratch = Scratch::new();
    let [own, odd, last] = ["0:79927398713", "1:9223372036854775809", "1:18446744073709551615"];
    fs::write(scratch.path("opening.csv"), format!("account,balance\n{own},900\n{odd},0\n"))
        .unwrap();
    let mut dev = scratch.dev("--shards 2 --opening-csv opening.csv");
    assert_eq!(scratch.json(&format!("balance {last}"), 1)["status"], "unknown");
    scratch.json(&format!("account open {last}"), 0);
    scratch.json(&format!("transfer --from {own}=3.00 --to {odd}=1.00 --to {last}=2.00"), 0);
    dev.end(Signal::TERM);
    drop(dev);

    let _dev = scratch.dev("");
    assert_eq!([own, odd, last].map(|account| scratch.balance(account).0), [600, 100, 200]);
    assert_eq!(scratch.json(&format!("statement {last}"), 0)["entries"][0]["account"], last);
    assert_eq!(scratch.json("audit", 0)["accounts"], 3);
}
