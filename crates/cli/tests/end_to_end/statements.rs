//! What a cooperative can learn of its debits and credits.

use std::fs;

use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{ONE_SHARD, Scratch, TWO_SHARDS, eventually, replica};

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

    let restarted_ms = scratch.json("statement 1", 0)["entries"][1]["time_ms"].as_i64().unwrap();
    let restarted = Timestamp::from_millisecond(restarted_ms).unwrap();
    let dated = |flags: String| entries(&scratch.json(&format!("statement {flags}"), 0));
    assert_eq!(dated(format!("1 --from {restarted}")), json!(all[1..]));
    assert_eq!(dated(format!("1:2 --from 2020-01-01 --before {restarted}")), json!(all[..1]));
    assert_eq!(dated("1 --before 2020-01-01".to_owned()), json!([]));
    let rest = "--from 2020-01-01T00:00:00Z";
    scratch.run("statement 1 --from 2020-01-01 --limit 1").exits(0).says("not all").says(rest);
    scratch.run("statement 1 --from 2020-01-02 --before 2020-01-01").exits(2);
    scratch.run("statement 1 --from yesterday").exits(2).says("such as");
}

#[test]
fn the_auditors_key_alone_reads_balances_and_statements_and_moves_nothing() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    scratch.json("transfer --from 0:1=5.00 --to 1:2=5.00", 0);
    fs::create_dir(scratch.path("audit")).unwrap();
    for file in ["network.toml", "auditor.key"] {
        fs::copy(scratch.path("tallyport-dev").join(file), scratch.path("audit").join(file))
            .unwrap();
    }

    let credit = json!([[1, "1:2", "credit", 500, 1_000_500, ""]]);
    // This folder has seen no block, so a replica that lags may answer first.
    eventually("it sees the credit", || {
        scratch.json("balance --dir audit 1:2", 0)["balance"] == 1_000_500
    });
    assert_eq!(entries(&scratch.json("statement --dir audit 1:2", 0)), credit);
    assert_eq!(entries(&scratch.json("statement --dir audit 1", 0)), credit);
    scratch.run("balance --dir audit 1:2 --as 1").exits(2);
    scratch.run("transfer --dir audit --from 1:2=1.00 --to 0:1=1.00").exits(2);
}

/// For all that the command can tell, the replicas that answer have been cut off from the others.
#[test]
fn a_statement_is_not_called_complete_while_the_shard_shows_no_new_block() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.json("transfer --from 0:1=5.00 --to 1:2=5.00", 0);
    scratch.run("statement 1:2").exits(0).says("Certified complete");
    let replicas = scratch.replicas();
    ["0-0", "0-1", "0-2"].iter().for_each(|name| replicas.kill(replica(name)).unwrap());
    let ran = scratch.run("statement 1:2 --timeout 4").exits(3);
    assert!(!ran.stdout.contains("complete"), "{ran:#?}");
    eventually("it lists what it can prove", || {
        let ran = scratch.run("statement 1:2 --timeout 1").exits(3);
        ran.stdout.contains("+5.00") && ran.stdout.contains("may not be all")
    });
}
