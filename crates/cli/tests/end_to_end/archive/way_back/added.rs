//! The ways back of an added shard that has nothing to lose.

use tallyport::ports::Ports;
use tallyport_protocol::{REPLICAS, SecretKey, ShardId};

use super::{Scratch, eventually, party, refused, wait_for_backup};
use crate::harness::ONE_SHARD;

/// Each run waits its whole timeout for the lost shard.
fn enact(scratch: &Scratch, command: &str, epoch: u32) {
    eventually(command, || {
        scratch.run(command);
        scratch.json("amend show", 0)["epoch"] == epoch
    });
}

/// Adds shard 1, with a cooperative and no running replica. Returns its ports.
fn add_a_dead_shard(scratch: &Scratch) -> Ports {
    let ports = Ports::reserve(REPLICAS).unwrap();
    // Nobody has these keys.
    let named = (ports.first()..).take(REPLICAS).map(|port| {
        let key = SecretKey::generate(&mut rand::rng()).public();
        format!("--replica {key},127.0.0.1:{port},local")
    });
    scratch.json(&format!("amend add-shard {} --propose add", Vec::from_iter(named).join(" ")), 0);
    let [key, recovery] = [(); 2].map(|()| SecretKey::generate(&mut rand::rng()).public());
    let keys = format!("--key {key} --recovery-key {recovery}");
    scratch.json(&format!("amend admit-cooperative --shard 1 {keys} --propose add"), 0);
    scratch.json("amend sign add", 0);
    enact(scratch, "amend --timeout 5 submit add", 1);
    ports
}

#[test]
fn a_shard_that_never_started_needs_no_halt_if_every_other_is_lost() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let folder = scratch.replicas().folder().clone();
    let _ports = add_a_dead_shard(&scratch);
    wait_for_backup(&folder, 1);
    drop(dev);
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    let rebuild = "archive rebuild --shard 0 --shard 1 --out rebuilt --json";
    refused(scratch.run(rebuild), "No store has a sound snapshot of shard 1");
    let rebuilt = scratch.run(&format!("{rebuild} --never-started 1")).exits(0).json();
    assert_eq!(rebuilt["shards"][1]["height"], 0);
}

#[test]
fn a_shard_that_never_started_is_restored_though_a_cooperative_was_admitted_to_it() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _ports = add_a_dead_shard(&scratch);
    let rebuild = |flags| {
        scratch
            .run(&format!("archive rebuild --timeout 100 --shard 1 --out rebuilt --json {flags}"))
    };
    rebuild("--never-started 1").exits(3).says("must first halt");
    enact(&scratch, "amend --timeout 30 halt 1", 2);

    refused(rebuild("--accept-loss"), "give --never-started 1");
    rebuild("--shard 0 --never-started 0").exits(2);
    assert_eq!(rebuild("--never-started 1").exits(0).json()["shards"][0]["height"], 0);
    party(&scratch, "operator", 0);
    for seat in ShardId(1).replicas() {
        scratch.json(&format!("amend new-replica {seat} --dir operator"), 0);
    }
    scratch.shell("rm -r operator/replicas/1-?/data").exits(0);
    scratch.json("archive resume --dir operator rebuilt/1.backup --accept-loss-after 0", 0);
    scratch.shell("mv operator/replicas/1-? tallyport-dev/replicas").exits(0);
    ShardId(1).replicas().for_each(|id| scratch.replicas().restart(id).unwrap());
    scratch.json("amend --timeout 100 resume rebuilt/1.backup", 0);
    scratch.json("audit --timeout 100", 0);
}

#[test]
fn the_own_store_of_an_empty_added_shard_is_not_taken_for_a_mistyped_one() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let folder = scratch.replicas().folder().clone();
    scratch.json("amend --timeout 100 add-shard", 0);
    wait_for_backup(&folder, scratch.json("status", 0)["shards"][0]["height"].as_u64().unwrap());
    eventually("the added shard has a backup", || {
        scratch.shell("ls tallyport-dev/archive/*/1/backup/head").code == Some(0)
    });
    drop(dev);
    let part = "cp -r tallyport-dev/archive added; rm -r added/*/0 tallyport-dev/archive/*/1";
    scratch.shell(&format!("rm -r tallyport-dev/replicas/*/data; mkdir typo; {part}")).exits(0);
    let rebuild = |store| {
        let stores = format!("--archive tallyport-dev/archive --archive {store}");
        scratch.run(&format!("archive rebuild --shard 0 --shard 1 --out rebuilt {stores}"))
    };
    rebuild("typo").exits(2).says("has nothing of this network's");
    let rebuilt = rebuild("added --json").exits(0).json();
    assert!(rebuilt["shards"][1]["height"].as_u64() > Some(0), "{rebuilt}");
}
