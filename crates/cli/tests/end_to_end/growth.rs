//! Shards that are added to a network of real processes.

use std::fs;

use rustix::process::Signal;
use tallyport::ports::Ports;
use tallyport_protocol::{REPLICAS, SecretKey, ShardId};

use crate::{
    amendments::{MANUAL, all_vote_in_epoch, console, party},
    archive::load::{self, Load},
    deployment::Deployment,
    gateway::caller::{Caller, Process},
    harness::{ONE_SHARD, Ran, Scratch, eventually, replica},
};

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");

#[test]
fn a_shard_is_added_under_load_and_everyone_follows() {
    let scratch = Scratch::new();
    let folder = load::create(&scratch, &[]);
    let mut dev = scratch.dev("");
    let (mut load, replicas) = (Load::start(&folder), scratch.replicas());
    let shown = |dev: &_| console(&scratch, dev).get("/api/network").is(200)["picture"].take();
    assert_eq!(shown(&dev)["shards"].as_array().unwrap().len(), 2);
    party(&scratch, "sleeper", 3);
    let sleeper = Process::start(&scratch, "--dir sleeper --as 3");
    let payer = Caller::with(&scratch, "sleeper", 3, "spend.token");
    payer.pay("early", "3:0", "0:1", 5).is(200);
    sleeper.signal(Signal::STOP);
    replicas.kill(replica("1-5")).unwrap();
    load.commit(200);

    assert_eq!(scratch.json("amend --timeout 100 add-shard", 0)["shard"], 2);
    assert_eq!(scratch.json("amend --timeout 100 admit-cooperative", 0)["changes"][0]["shard"], 2);
    scratch.json("account open 4:1", 0);
    sleeper.signal(Signal::CONT);
    replicas.restart(replica("1-5")).unwrap();
    payer.pay("welcome", "3:0", "4:1", 500).is(200);
    party(&scratch, "newcomer", 4);
    let newcomer = Process::start(&scratch, "--dir newcomer --as 4");
    let payee = Caller::with(&scratch, "newcomer", 4, "spend.token");
    payee.pay("thanks", "4:1", "1:0", 200).is(200);
    scratch.json("transfer --from 4:1=1.00 --to 0:1=1.00 --receipt new.receipt", 0);
    all_vote_in_epoch(&scratch, 2);
    eventually("the console shows it", || shown(&dev)["shards"][2]["condition"] == "healthy");
    scratch.json("audit", 0);
    load.commit(200);
    load.stop();
    load.assert_nothing_is_lost_beside(5);

    drop(newcomer);
    dev.end(Signal::TERM);
    drop(dev);
    fs::remove_dir_all(scratch.path("tallyport-dev/replicas/2-4/data")).unwrap();
    let _dev = scratch.dev("--shards 2 --no-gateways");
    all_vote_in_epoch(&scratch, 2);
    scratch.json("amend --timeout 100 replace-replica 2-0", 0);
    assert_eq!(scratch.balance("4:1"), (200, 0));
    scratch.json("verify new.receipt", 0);
    party(&scratch, "auditor", 0);
    scratch.shell("cp tallyport-dev/auditor.key auditor").exits(0);
    assert_eq!(scratch.json("audit --dir auditor", 0)["positions"].as_array().unwrap().len(), 3);
    scratch.json("archive verify --live", 0);
    scratch.json("archive export --live --out out", 0);
}

#[test]
fn an_added_shard_is_fenced_halted_and_resumed_like_any_other() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.json("amend --timeout 100 add-shard", 0);
    scratch.json("amend --timeout 100 give-up", 0);
    assert_eq!(scratch.json("amend --timeout 100 admit-cooperative", 0)["round"], 1);
    scratch.json("account open 4:1 --receipt last.receipt", 0);

    let (replicas, lost) = (scratch.replicas(), ShardId(1));
    lost.replicas().take(3).for_each(|id| replicas.kill(id).unwrap());
    eventually("the backup has the last block", || {
        let height = scratch.run("status --json").json()["shards"][1]["height"].take();
        let names = scratch.shell("ls tallyport-dev/archive/*/1/backup").stdout;
        let lasts = names.lines().filter_map(|it| it.rsplit('-').next()?.parse::<u64>().ok());
        height.is_u64() && lasts.max() >= height.as_u64()
    });
    lost.replicas().skip(3).for_each(|id| replicas.kill(id).unwrap());
    scratch.shell("rm -r tallyport-dev/replicas/1-?/data").exits(0);
    scratch.json("amend --timeout 100 halt 1", 0);
    let rebuilt = scratch.json("archive rebuild --shard 1 --receipt last.receipt --out rebuilt", 0);
    let height = &rebuilt["shards"][0]["height"];
    scratch.json(&format!("archive resume rebuilt/1.backup --accept-loss-after {height}"), 0);
    lost.replicas().for_each(|id| scratch.replicas().restart(id).unwrap());
    scratch.json("amend --timeout 100 resume rebuilt/1.backup", 0);
    all_vote_in_epoch(&scratch, 4);
    scratch.json("transfer --from 0:1=1.00 --to 4:1=1.00", 0);
    scratch.json("audit", 0);
}

#[test]
fn an_added_shard_that_never_starts_is_resumed_from_its_genesis() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (lost, amend) = (ShardId(1), "amend --timeout 100");
    let ports = Ports::reserve(REPLICAS).unwrap();
    // Nobody has these keys.
    let named = (ports.first()..).take(REPLICAS).map(|port| {
        let key = SecretKey::generate(&mut rand::rng()).public();
        format!("--replica {key},127.0.0.1:{port},local")
    });
    let named = Vec::from_iter(named).join(" ");
    scratch.json(&format!("amend add-shard {named} --propose add"), 0);
    scratch.json("amend sign add", 0);
    // Each run waits its whole timeout for the lost shard.
    eventually("it is added", || {
        scratch.run("amend --timeout 5 submit add");
        scratch.json("amend show", 0)["epoch"] == 1
    });
    eventually("it is halted", || {
        scratch.run("amend --timeout 30 halt 1");
        scratch.json("amend show", 0)["epoch"] == 2
    });
    scratch.run("amend move 1 --to 1").exits(2).says("shard 1 is halted");

    let rebuilt = scratch.json("archive rebuild --timeout 100 --shard 1 --out rebuilt", 0);
    assert_eq!(rebuilt["shards"][0]["height"], 0);
    party(&scratch, "operator", 0);
    for seat in lost.replicas() {
        scratch.json(&format!("amend new-replica {seat} --dir operator"), 0);
    }
    scratch.shell("rm -r operator/replicas/1-?/data").exits(0);
    scratch.json("archive resume --dir operator rebuilt/1.backup --accept-loss-after 0", 0);
    scratch.shell("mv operator/replicas/1-? tallyport-dev/replicas").exits(0);
    lost.replicas().for_each(|id| scratch.replicas().restart(id).unwrap());
    scratch.json(&format!("{amend} resume rebuilt/1.backup"), 0);
    all_vote_in_epoch(&scratch, 3);
    scratch.json(&format!("{amend} move 1 --to 1"), 0);
    scratch.json("transfer --timeout 100 --from 0:1=1.00 --to 1:1=1.00", 0);
    scratch.json("audit", 0);
}

#[test]
fn a_shard_that_could_not_work_is_refused() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --in-format 2"));
    scratch.run("amend add-shard").exits(2).says("only after `amend format 3`");
    scratch.json("amend --timeout 100 format 3", 0);
    let taken = scratch.replicas().folder().network().manifest().replicas[0].clone();
    let named = |port| {
        let key = SecretKey::generate(&mut rand::rng()).public();
        format!("--replica {key},127.0.0.1:{port},local")
    };
    let six = Vec::from_iter((1..7).map(named)).join(" ");
    for (flags, why) in [
        (String::new(), "--replica names 0"),
        (six.clone(), "--replica names 6"),
        (format!("{six} --replica {}", taken.key), "with commas"),
        (format!("{six} --replica {},127.0.0.1:7,local", taken.key), "has had a seat"),
        (format!("{six} {}", named(scratch.port())), "is the address of replica 0-0"),
    ] {
        scratch.run(&format!("amend add-shard {flags} --propose it.toml")).exits(2).says(why);
    }
    let proposal = format!("amend add-shard {six} {} --propose it.toml", named(7));
    Ran::of(scratch.command_with_clock(&proposal, "+1d")).exits(2).says("would close every day");
    scratch.run(&proposal).exits(0);
    Ran::of(scratch.command_with_clock("amend sign it.toml", "-1d"))
        .exits(2)
        .says("is still to come");
}

#[test]
fn the_runbook_adds_a_shard_to_a_deployment_and_moves_a_cooperative_there() {
    let mut deployment = Deployment::before("## Upgrading");
    deployment.wait_until_all_vote();
    deployment.follow(MANUAL.split_once("### A new member").unwrap().0);
    let steps = RUNBOOK.split_once("## Adding a shard").unwrap().1.split_once("\n## ").unwrap().0;
    let (preparation, amendment) = steps.split_once("The council adds").unwrap();
    deployment.follow(preparation);
    let crowded = "tallyport amend --dir auditor add-shard --propose crowded.toml \
        $(sed 's/^/--replica /; s/,[a-z]*$/,cork/' 2-?.replica)";
    deployment.scratch.shell(crowded).exits(2).says("three of shard 2's replicas in one site");
    deployment.follow(amendment);
    eventually("every replica votes", || {
        deployment.scratch.run("status --dir auditor").stdout.contains("21 of 21 replicas voting")
    });
    for host in &deployment.hosts {
        assert!(!deployment.said(host).contains("again in"), "{}", deployment.said(host));
    }
    let host = deployment.hosts[0].clone();
    deployment.on(&host, "tallyport deploy probe --dir $HOST").exits(0).says("21 of 21");
    deployment.on(&host, "tallyport deploy restart --dir $HOST").exits(0);
    let steps = RUNBOOK.split_once("## Moving a cooperative").unwrap().1;
    deployment.follow(steps.split_once("\n## ").unwrap().0);
    deployment.scratch.json("transfer --dir cooperatives --from 1:7=5.00 --to 0:1=5.00", 0);
    deployment.scratch.json("audit --dir auditor", 0);
}
