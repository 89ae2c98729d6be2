//! A network that release 0.1.0 left behind, killed under load years ago, opens whole.
//!
//! `tests/format-1/make.py` made it, and noted all that its callers were told. Never make it again
//! with a later binary.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use serde_json::Value;
use tallyport::folder::read_manifest;
use tallyport_protocol::Network;

use crate::{
    gateway::caller::{Caller, alias},
    harness::{Scratch, eventually},
};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1");

/// Unpacks the network, on this test's ports. Addresses are no part of a network's id.
pub fn unpack(scratch: &Scratch) {
    scratch.shell(&format!("tar --no-same-owner -xJf '{FIXTURE}/network.tar.xz'")).exits(0);
    let path = scratch.path("tallyport-dev/network.toml");
    let mut manifest = read_manifest(&path).unwrap().manifest().clone();
    for (port, replica) in (scratch.port()..).zip(&mut manifest.replicas) {
        replica.address = format!("127.0.0.1:{port}");
    }
    fs::write(path, Network::new(manifest).unwrap().to_toml()).unwrap();
}

#[test]
fn a_network_of_format_1_opens_whole() {
    let scratch = Scratch::new();
    let expected = fs::read(format!("{FIXTURE}/expected.json")).unwrap();
    let expected: Value = serde_json::from_slice(&expected).unwrap();
    unpack(&scratch);
    let stopped = scratch.json("archive verify", 0);
    assert!([0, 1].iter().all(|shard| stopped["shards"][shard]["segments"].as_u64() > Some(0)));
    scratch.run("verify commit.receipt").exits(0).says("proves a commit");
    scratch.run("verify abort.receipt").exits(1).says("proves an abort");

    scratch.run("upgrade").exits(0).says("14 replicas");
    let dev = scratch.dev("");
    let gateways = BTreeMap::from([1, 2].map(|it| (it, Caller::spending(&scratch, it as u32))));
    let mut balances: BTreeMap<String, u64> =
        serde_json::from_value(expected["balances"].clone()).unwrap();
    for call in expected["calls"].as_array().unwrap() {
        let gateway = &gateways[&call["cooperative"].as_u64().unwrap()];
        let outcome = repeat(gateway, call);
        if call["told"] == "pending" && outcome == "committed" {
            let [debit, credit] = ["debits", "credits"].map(|side| &call["body"][side][0]);
            let amount = debit["amount"].as_u64().unwrap();
            *balances.get_mut(debit["account"].as_str().unwrap()).unwrap() -= amount;
            *balances.get_mut(credit["account"].as_str().unwrap()).unwrap() += amount;
        }
    }
    let transfer = &expected["transfer"];
    let again = format!("{} --receipt again.receipt", transfer["command"].as_str().unwrap());
    assert_eq!(scratch.json(&again, 0)["id"], transfer["id"]);
    assert_eq!(scratch.json("verify again.receipt", 0)["outcome"], "committed");
    // First by their records, and then by the ledger alone.
    for has_records in [true, false] {
        scratch.json("transfer --csv bonus.csv", 0);
        scratch.json("transfer --csv wages.csv --line-by-line", 1);
        if has_records {
            fs::remove_dir_all(scratch.path("tallyport-dev/client/payrolls")).unwrap();
        }
    }

    for (account, &balance) in &balances {
        assert_eq!(scratch.balance(account), (balance, 0), "{account}");
    }
    assert_eq!(scratch.json("balance 2:5", 0)["status"], "frozen");
    assert_eq!(scratch.json("balance 3:2", 0)["status"], "closed");
    scratch.json("audit", 0);
    statement_and_feed_go_on(&gateways[&2], expected["statement"].as_array().unwrap());

    scratch.json("transfer --from 0:1=1.00 --to 3:1=1.00", 0);
    eventually("the archive is whole", || scratch.run("archive verify --live").code == Some(0));
    let logs = scratch.shell("grep -rE 'damaged|spoiled|another' tallyport-dev/logs").stdout;
    assert_eq!(logs, "", "{}", dev.output());
    for folder in ["replicas/1-6/data", "gateways/1/data", "client"] {
        assert!(scratch.path(&format!("tallyport-dev/{folder}/format-2")).exists(), "{folder}");
    }
}

/// Repeats a call, which must get the outcome that it was told, and returns that outcome.
fn repeat(gateway: &Caller, call: &Value) -> Value {
    let mut reply = None;
    eventually(&format!("{call} has an outcome"), || {
        let key = call["key"].as_str().unwrap();
        let reply = reply.insert(gateway.post("/v1/transfers", key, &call["body"]));
        ![202, 429, 503].contains(&reply.status)
    });
    let reply = reply.unwrap();
    let found = if reply.status == 402 { reply.is(402)["request"].clone() } else { reply.is(200) };
    match call["told"].as_str().unwrap() {
        "pending" => {}
        "aborted" => {
            assert_eq!([&found["status"], &found["reason"]], [&call["told"], &call["reason"]])
        }
        _ => assert_eq!(found["status"], "committed", "{call}"),
    }
    assert!(call["id"].is_null() || call["id"] == found["id"], "{call}: {found}");
    found["status"].clone()
}

/// Later versions may add fields to an entry, and call another cooperative's transfer by its alias.
fn statement_and_feed_go_on(gateway: &Caller, old: &[Value]) {
    let statement = gateway.get("/v1/statement?limit=1000").is(200);
    let entries = statement["data"].as_array().unwrap();
    assert!(entries.len() > old.len() && old.len() > 20);
    for (entry, old) in entries.iter().zip(old) {
        let mut old = old.clone();
        if old["submitter"] != 2 {
            old["transfer"] = alias(old["submitter"].as_u64().unwrap() as u32, &old["transfer"]);
        }
        old.as_object().unwrap().iter().for_each(|(name, value)| assert_eq!(&entry[name], value));
    }
    let (cursor, later) = (&old[old.len() - 1]["cursor"], &entries[old.len()..]);
    let mut curl = gateway.curl(&format!("/v1/feed?after={cursor}"));
    let mut curl = curl.arg("--no-buffer").stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(curl.stdout.take().unwrap()).lines().map(Result::unwrap);
    let fed = lines.filter_map(|line| serde_json::from_str(line.strip_prefix("data: ")?).ok());
    let fed = Vec::<Value>::from_iter(fed.take(later.len()));
    _ = (curl.kill(), curl.wait());
    assert_eq!(fed, later);
}
