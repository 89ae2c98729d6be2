//! A network that takes its balances over knows nothing of keys from before then, and says so.

use std::fs;

use tallyport_client::unix_ms;

use crate::{gateway::caller::Caller, harness::Scratch};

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

#[test]
fn a_payroll_from_before_the_opening_is_not_paid_until_it_has_a_new_key() {
    let scratch = Scratch::new();
    fs::write(scratch.path("opening.csv"), "account,balance\n1:1,1000\n2:1,0\n").unwrap();
    fs::write(scratch.path("old.csv"), "from,to,amount\n1:1,2:1,100\n").unwrap();
    scratch.shell("touch -d yesterday old.csv").exits(0);
    let old_key = format!("{}/wages", unix_ms() - 1);
    let _dev = scratch.dev("--shards 1 --opening-csv opening.csv --no-gateways");
    fs::write(scratch.path("new.csv"), "from,to,amount\n1:1,2:1,20\n").unwrap();
    for flags in ["old.csv", "old.csv --name june", &format!("new.csv --key {old_key}")] {
        assert_eq!(scratch.json(&format!("transfer --csv {flags}"), 3)["doubt"], "before_opening");
    }
    scratch.json("transfer --csv new.csv", 0);
    scratch.json(&format!("transfer --csv old.csv --key {}/wages", unix_ms()), 0);
    assert_eq!(scratch.balance("2:1"), (120, 0));
}
