//! What a cooperative can learn of its debits and credits.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Scratch, TWO_SHARDS};

/// Some fields of each entry.
fn entries(statement: &Value) -> Value {
    let fields = ["number", "account", "side", "amount", "balance", "reference"];
    let entries = statement["entries"].as_array().unwrap().iter();
    entries.map(|entry| json!(fields.map(|field| &entry[field]))).collect()
}

#[test]
fn a_statement_has_a_cooperatives_own_legs_and_goes_on_after_a_restart() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(TWO_SHARDS);
    assert_eq!(scratch.json("statement 1", 0), json!({ "entries": [], "through": 0, "latest": 0 }));
    scratch.json("transfer --from 0:1=7.00 --to 1:2=5.00 --to 3:2=2.00 --reference wages", 0);
    scratch.json("transfer --from 0:1=99999.00 --to 1:2=99999.00", 1);
    dev.end(Signal::TERM);
    drop(dev);
    let _dev = scratch.dev("");
    scratch.json("transfer --from 1:2=1.00 --to 1:3=1.00", 0);

    let all = [
        json!([1, "1:2", "credit", 500, 1_000_500, "wages"]),
        json!([2, "1:2", "debit", 100, 1_000_400, ""]),
        json!([3, "1:3", "credit", 100, 1_000_100, ""]),
    ];
    assert_eq!(entries(&scratch.json("statement 1 --as 1", 0)), json!(all));
    assert_eq!(entries(&scratch.json("statement 1:2", 0)), json!(all[..2]));
    assert_eq!(entries(&scratch.json("statement 1 --after 1 --limit 1", 0)), json!(all[1..2]));
    scratch.run("statement 1 --limit 1").exits(0).says("+5.00").says("--after 1");
    scratch.run("statement 1 --as 0").exits(2);
}
