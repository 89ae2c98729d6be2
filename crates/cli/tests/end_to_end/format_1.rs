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
use tallyport::{
    folder::{NetworkFolder, read_manifest},
    local::{LocalNetwork, StandIn},
};
use tallyport_protocol::{Network, ReplicaId, ShardId};

use crate::{
    gateway::caller::{Caller, alias},
    harness::{BINARY, OPENING, Scratch, Turn, eventually, replica},
};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1");

/// Unpacks the network, on this test's ports. Addresses are no part of a network's id.
pub fn unpack(scratch: &Scratch) {
    unpack_named(scratch, "network");
}

fn unpack_named(scratch: &Scratch, name: &str) {
    scratch.shell(&format!("tar --no-same-owner -xJf '{FIXTURE}/{name}.tar.xz'")).exits(0);
    let path = scratch.path("tallyport-dev/network.toml");
    let mut manifest = read_manifest(&path).unwrap().manifest().clone();
    for (port, replica) in (scratch.port()..).zip(manifest.replicas.iter_mut()) {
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
    let balances = repeat_calls(&scratch, &expected);
    let transfer = &expected["transfer"];
    let again = format!("{} --receipt again.receipt", transfer["command"].as_str().unwrap());
    assert_eq!(scratch.json(&again, 0)["id"], transfer["id"]);
    assert_eq!(scratch.json("verify again.receipt", 0)["outcome"], "committed");
    assert_eq!(scratch.json(&scratch.payroll("bonus.csv", "1:2", "bonus"), 3)["doubt"], "format");

    for (account, &balance) in &balances {
        assert_eq!(scratch.balance(account), (balance, 0), "{account}");
    }
    assert_eq!(scratch.json("balance 2:5", 0)["status"], "frozen");
    assert_eq!(scratch.json("balance 3:2", 0)["status"], "closed");
    scratch.json("audit", 0);
    statement_and_feed_go_on(
        &Caller::spending(&scratch, 2),
        expected["statement"].as_array().unwrap(),
    );

    scratch.json("transfer --from 0:1=1.00 --to 3:1=1.00", 0);
    let linked = scratch.json("statement 3:1", 0)["entries"].take();
    assert_eq!([0, 1].map(|it| linked[it]["payer"].as_str()), [None, Some("0:1")]);
    let prove = |it: usize| {
        scratch.run(&format!("prove-credit 3 {} --out it.credit", linked[it]["number"]))
    };
    prove(0).exits(1).says("before the upgrade");
    prove(1).exits(0).says("1.00 to 3:1 from 0:1");
    eventually("the archive is whole", || scratch.run("archive verify --live").code == Some(0));
    let logs = scratch.shell("grep -rE 'damaged|spoiled|another' tallyport-dev/logs").stdout;
    assert_eq!(logs, "", "{}", dev.output());
    for folder in ["replicas/1-6/data", "gateways/1/data", "client"] {
        assert!(scratch.path(&format!("tallyport-dev/{folder}/format-2")).exists(), "{folder}");
    }
}

#[test]
fn a_folder_is_refused_until_it_is_upgraded_and_is_upgraded_only_while_nothing_runs() {
    let scratch = Scratch::new();
    unpack(&scratch);
    let files = || scratch.shell("find . -type f ! -name pid -printf '%p %s %T@\\n' | sort").stdout;
    let before = files();
    for command in [
        "dev",
        "supervise --dir tallyport-dev",
        "replica tallyport-dev/replicas/1-3",
        "archive seed 1-3",
    ] {
        scratch.run(command).exits(2).says("run `tallyport upgrade --dir");
    }
    for in_use in
        ["", "replicas/1-6/data", "gateways/2/data/requests/lock", "client/payrolls/wages.csv"]
    {
        let lock = fs::File::open(scratch.path("tallyport-dev").join(in_use)).unwrap();
        lock.lock().unwrap();
        scratch.run("upgrade").exits(2).says("process");
        lock.unlock().unwrap();
    }
    assert_eq!(files(), before);

    let done = scratch.json("upgrade", 0);
    assert_eq!(["replicas", "folders"].map(|it| done[it].as_array().unwrap().len()), [14, 5]);
    let after = files();
    scratch.run("upgrade").exits(0).says("needs no upgrade");
    assert_eq!(files(), after);
}

#[test]
fn shards_upgrade_at_different_moments_and_a_latecomer_can_be_seeded_in_either_format() {
    let scratch = Scratch::new();
    unpack(&scratch);
    scratch.run("upgrade").exits(0);
    scratch.shell("rm -r tallyport-dev/replicas/0-0/data").exits(0);
    scratch.run("archive seed 0-0").exits(0);
    let late = Vec::from_iter(ShardId(0).replicas().chain(["1-5", "1-6"].map(replica)));
    let (_turn, local) = (Turn::wait(), start_without(&scratch, &late));
    eventually("shard 1 pays alone", || {
        scratch.run("transfer --from 1:19=1.00 --to 3:19=1.00").code == Some(0)
    });
    let height = scratch.json("balance 1:19", 0)["height"].as_u64();
    eventually("its backup is of format 2", || {
        scratch.json("archive seed 1-5", 0)["height"].as_u64() >= height
    });

    late.iter().for_each(|&id| local.restart(id).unwrap());
    eventually("what was in flight arrives", || {
        scratch.run("balance 2:13 --json").json()["balance"] == OPENING + 4_242
    });
    eventually("all vote", || {
        scratch.shell("grep -l trusting_the_log tallyport-dev/logs/*").stdout.lines().count() == 14
    });
    scratch.json("audit", 0);
}

#[test]
fn a_backup_of_format_1_is_exported_rebuilt_and_resumed() {
    let scratch = Scratch::new();
    unpack(&scratch);
    let exported = scratch.json("archive export --out out", 0);
    assert!(exported["entries"].as_u64() > Some(20) && exported["closing"]["accounts"] == 81);

    scratch.shell("rm -r tallyport-dev/replicas/1-?/data tallyport-dev/client").exits(0);
    scratch.run("upgrade").exits(0).says("7 replicas");
    let (turn, lost) = (Turn::wait(), Vec::from_iter(ShardId(1).replicas()));
    let running = start_without(&scratch, &lost);
    eventually("shard 0 serves", || scratch.run("balance 0:1").code == Some(0));
    scratch.json("amend --timeout 100 halt 1", 0);
    let rebuilt = scratch.json("archive rebuild --shard 1 --out rebuilt --timeout 100", 0);
    let height = &rebuilt["shards"][0]["height"];
    scratch.json(&format!("archive resume rebuilt/1.backup --accept-loss-after {height}"), 0);
    scratch.json("amend resume rebuilt/1.backup", 0);
    drop((running, turn));
    let _dev = scratch.dev("--no-gateways");
    assert_eq!(scratch.balance("3:700"), (OPENING, 0));
    scratch.json("transfer --from 0:1=1.00 --to 3:1=1.00", 0);
    scratch.run("verify commit.receipt").exits(0);
    scratch.json("audit", 0);
    eventually("the archive is whole", || scratch.run("archive verify --live").code == Some(0));
}

/// `make_resumed.sh` made it.
#[test]
fn a_network_that_had_resumed_in_format_1_upgrades_and_resumes_again() {
    let scratch = Scratch::new();
    unpack_named(&scratch, "resumed");
    scratch.run("upgrade").exits(0).says("7 replicas");
    let go_on = |paid| {
        let _dev = scratch.dev("--no-gateways");
        assert_eq!(scratch.balance("1:1"), (OPENING + paid, 0));
        scratch.json("transfer --from 0:1=8.00 --to 1:1=8.00 --receipt last.receipt", 0);
        for (name, code) in [("kept", 0), ("undone", 1), ("later", 0)] {
            scratch.run(&format!("verify {name}.receipt")).exits(code);
        }
        scratch.json("audit", 0);
        eventually("the archive is whole", || scratch.run("archive verify --live").code == Some(0));
    };
    go_on(500);

    let dev = scratch.dev("--no-gateways");
    scratch.json("amend currency EUR", 0);
    (0..3).for_each(|index| scratch.replicas().kill(ShardId(0).replica(index)).unwrap());
    let rebuild = "archive rebuild --shard 0 --receipt last.receipt --out rebuilt";
    eventually("the backup has it all", || scratch.run(rebuild).code == Some(0));
    drop(dev);
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    let height = scratch.json(rebuild, 0)["shards"][0]["height"].take();
    scratch.json(&format!("archive resume rebuilt/0.backup --accept-loss-after {height}"), 0);
    scratch.json("amend resume rebuilt/0.backup", 0);
    go_on(1_300);
}

/// Runs all replicas but these.
fn start_without(scratch: &Scratch, absent: &[ReplicaId]) -> LocalNetwork {
    let folder = NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap();
    let nothing = StandIn { program: "true".into(), arguments: Vec::new() };
    let stand_ins = absent.iter().map(|&id| (id, nothing.clone())).collect();
    let local = LocalNetwork::start_with(BINARY.as_ref(), &folder, stand_ins).unwrap();
    local.replace_stand_ins(BTreeMap::new());
    local
}

/// Repeats every call of a fixture, and returns the balances that must result.
pub fn repeat_calls(scratch: &Scratch, expected: &Value) -> BTreeMap<String, u64> {
    let gateways = BTreeMap::from([1, 2].map(|it| (it, Caller::spending(scratch, it as u32))));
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
    balances
}

/// Repeats a call, which must get the outcome that it was told, and returns that outcome.
fn repeat(gateway: &Caller, call: &Value) -> Value {
    let mut reply = None;
    eventually(&format!("{call} has an outcome"), || {
        let key = call["key"].as_str().unwrap();
        let reply =
            reply.insert(gateway.post_verbatim("/v1/transfers", key, &call["body"]).unwrap());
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

/// Later versions may add fields to an entry. Those that have `end_to_end` call another cooperative's transfer by its alias.
pub fn statement_and_feed_go_on(gateway: &Caller, old: &[Value]) {
    let statement = gateway.get("/v1/statement?limit=1000").is(200);
    let entries = statement["data"].as_array().unwrap();
    assert!(entries.len() > old.len() && old.len() > 15);
    for (entry, old) in entries.iter().zip(old) {
        let mut old = old.clone();
        if old["submitter"] != 2 && old.get("end_to_end").is_none() {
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
