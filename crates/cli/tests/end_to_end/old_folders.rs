//! A folder that has slept through amendments acts as a current one does, from its first command on.

use std::fs;

use serde_json::Value;
use tallyport::ports::Ports;
use tallyport_protocol::{REPLICAS, SecretKey, ShardId};

use crate::{
    amendments::{all_vote_in_epoch, party},
    gateway::caller::{Caller, Process},
    harness::{ONE_SHARD, PAY_DAY, Scratch, TWO_SHARDS, eventually},
};

/// Copies what commands need of one folder to a new one.
fn copy(scratch: &Scratch, from: &str, to: &str) {
    let files = "network.toml *.key cooperatives recovery";
    scratch
        .shell(&format!("rm -rf {to} && mkdir {to} && cd {from} && cp -r {files} ../{to}"))
        .exits(0);
}

/// An answer without what differs from one call to the next.
fn gist(answer: &Value) -> Value {
    let is_passing = |name: &str| {
        ["id", "name", "view", "loads", "block", "blocks", "decisions", "digest", "lookup", "retry"]
            .contains(&name)
            // On a busy machine a replica may miss one question.
            || ["replicas", "voting"].contains(&name)
            || name.ends_with("_ms")
            || name.contains("height")
    };
    match answer {
        Value::Object(fields) => (fields.iter())
            .filter(|(name, _)| !is_passing(name))
            .map(|(name, value)| (name.clone(), gist(value)))
            .collect(),
        Value::Array(items) => items.iter().map(gist).collect(),
        other => other.clone(),
    }
}

#[test]
fn every_command_answers_alike_after_a_switch_an_added_shard_and_a_move() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --in-format 2 --no-gateways"));
    copy(&scratch, "tallyport-dev", "old");
    for change in ["format 3", "agent", "add-shard", "move 1 --to 1", "admit-cooperative"] {
        scratch.json(&format!("amend --timeout 100 {change}"), 0);
    }
    let key = scratch.run("key").stdout;
    let pay = format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key {key}");
    scratch.json(&pay, 0);
    scratch.shell("cp tallyport-dev/agent.key old").exits(0);
    fs::write(scratch.path("pay.csv"), "from,to,amount\n1:5,2:5,100\n").unwrap();
    all_vote_in_epoch(&scratch, 6);
    let once = |command: &str| format!("{command} --key {}", scratch.run("key").stdout);
    let (store, pay_day) = ("--archive tallyport-dev/archive", &*PAY_DAY);

    let commands = [
        "status",
        "balance 1:1",
        "accounts 1",
        "accounts 4",
        "statement 1",
        "caps show 1",
        "positions 1 --from 2020-01-01",
        "audit",
        "reservation notices 1",
        &pay,
        &format!("lookup 1.{key}"),
        "transfer --from 1:2=1.00 --to 4:1=1.00",
        &once("account block 1:3"),
        &once("amend issue 1:4=1.00"),
        &once("reservation make --from 1:6 --to 2:6 --amount 1.00 --seconds 600"),
        &format!("payroll pay.csv --dry-run --employer 1:5 --name may --date {pay_day}"),
        "amend show",
        "amend suspend 4 --propose here/proposal",
        "archive export --cooperative 1 --balances-only --live --out here/out",
        "archive export --shard 1 --balances-only --live --out here/out",
        &format!("archive export {store} --balances-only --live --out here/out"),
    ];
    let mut differences = Vec::new();
    for command in commands {
        let [old, current] = ["old", "tallyport-dev"].map(|from| {
            copy(&scratch, from, "here");
            let ran = scratch.run(&format!("{command} --dir here --json"));
            (ran.code, gist(&ran.json()))
        });
        assert!(matches!(current.0, Some(0 | 1)), "{command}: {current:?}");
        if old != current {
            differences.push(format!(
                "{command}\n  {:?} {}\n  {:?} {}",
                old.0, old.1, current.0, current.1
            ));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));

    let replicas = scratch.replicas();
    ShardId(1).replicas().for_each(|id| replicas.kill(id).unwrap());
    assert_eq!(scratch.json("status --dir old", 1)["shards"][1]["serving"], false);
}

#[test]
fn no_names_leave_after_an_opt_out_that_the_folder_has_not_heard_of() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    party(&scratch, "early", 1);
    [1, 2].into_iter().for_each(|it| _ = scratch.json(&format!("amend names {it}"), 0));
    let pay = |dir: &str, name: &str| {
        let legs = "--from 1:1=1.00 --to 2:1=1.00";
        scratch.run(&format!("transfer --dir {dir} {legs} --payer-name {name}")).exits(0)
    };
    pay("early", "Agreed");
    scratch.json("amend names 2 --off", 0);
    pay("early", "Withheld").says("the names are left out");
    let statement = scratch.json("statement 2", 0).to_string();
    assert!(statement.contains("Agreed") && !statement.contains("Withheld"), "{statement}");
}

#[test]
fn a_member_proposes_for_the_round_that_is_open() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.shell("mkdir member && cp tallyport-dev/network.toml member").exits(0);
    scratch.json("amend give-up", 0);
    // Each replica has the give-up once it has a later block.
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00", 0);
    let proposed = scratch.run("amend --dir member suspend 3 --propose next").exits(0);
    assert_eq!(proposed.stderr, "");
    assert!(!proposed.stdout.contains("--dir member"), "no signer has the proposer's folder");
    scratch.json("amend sign next", 0);
    scratch.json("amend submit next", 0);
}

#[test]
fn a_provider_serves_the_others_when_one_cooperative_replaces_its_key_elsewhere() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    [0, 1, 3].into_iter().for_each(|it| party(&scratch, "provider", it));
    let _gateway = Process::start(&scratch, "--dir provider --as 0,1,3");
    let other = Caller::with(&scratch, "provider", 3, "spend.token");
    other.pay("before", "3:1", "2:1", 1).is(200);
    // One that leaves has its key deleted first.
    fs::remove_file(scratch.path("provider/cooperatives/1.key")).unwrap();
    for id in [0, 1] {
        scratch.json(&format!("amend rekey {id}"), 0);
        let key = format!("after-{id}");
        eventually("the others pay", || other.pay(&key, "3:1", "2:1", 1).status == 200);
    }
}

#[test]
fn a_refused_shard_leaves_no_date_behind() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let ports = Ports::reserve(REPLICAS).unwrap();
    let flag = |port| {
        let key = SecretKey::generate(&mut rand::rng()).public();
        format!("--replica {key},127.0.0.1:{port},site-{port}")
    };
    let flags = Vec::from_iter((ports.first()..).take(REPLICAS).map(flag));
    let twice = format!("amend add-shard {} {}", flags[0], flags[..REPLICAS - 1].join(" "));
    let refused = scratch.command_with_clock(&twice, "+30d").output().unwrap();
    assert_eq!(refused.status.code(), Some(2));
    scratch.json(&format!("amend add-shard {}", flags.join(" ")), 0);
}

#[test]
fn names_are_not_sealed_on_the_word_of_another_shard_than_the_payers() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    for cooperative in [0, 2] {
        scratch.run(&format!("amend names {cooperative} --timeout 100")).exits(0);
    }
    ShardId(0).replicas().for_each(|id| scratch.replicas().kill(id).unwrap());
    let pay = "transfer --from 0:1=1.00 --to 2:1=1.00 --payer-name Ann --timeout 4";
    let ran = scratch.run(pay).exits(3);
    assert!(ran.stderr.contains("the names are left out, since too few"), "{ran:#?}");
}
