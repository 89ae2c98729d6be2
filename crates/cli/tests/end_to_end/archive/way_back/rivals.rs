//! A rebuild takes no genesis, no rival chain and no overtaken block for a shard's last state.

use std::fs;

use tallyport_protocol::ShardId;

use super::{Past, Scratch, days_ago, refused, transfer, wait_for_backup};
use crate::harness::ONE_SHARD;

#[test]
fn an_added_shard_that_has_had_a_cooperative_does_not_go_back_to_its_genesis() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let folder = scratch.replicas().folder().clone();
    let catch_up = || {
        let height = scratch.json("status", 0)["shards"][0]["height"].as_u64();
        wait_for_backup(&folder, height.unwrap());
    };
    scratch.json("amend --timeout 100 add-shard", 0);
    scratch.json("amend --timeout 100 admit-cooperative", 0);
    scratch.json("account open 4:1", 0);
    scratch.json("amend --timeout 100 issue 4:1=500.00", 0);
    catch_up();
    drop(dev);
    scratch
        .shell("rm -r tallyport-dev/replicas/*/data; mv tallyport-dev/archive/*/1 aside")
        .exits(0);
    let rebuild = "archive rebuild --shard 0 --shard 1 --out rebuilt --json";
    refused(scratch.run(rebuild), "No store has a sound snapshot of shard 1");

    // Nor does a file pass that was made while the shard was empty.
    let genesis = (ShardId(1), Vec::<u8>::new(), Vec::<Vec<u8>>::new());
    let file = [b"tallyport backup 3\n", &tallyport_protocol::encode(&genesis)[..]].concat();
    fs::write(scratch.path("1.backup"), file).unwrap();
    scratch.run("archive resume 1.backup --accept-loss-after 0").exits(2).says("proves nothing");
}

/// Two chains of one shard. That in the store `own` ends at block 2. That in `other` has another block 2, and is longer.
fn fork(scratch: &Scratch) {
    let folder = scratch.create();
    let mut own = Past::of(folder.clone(), 0);
    own.pay_at([days_ago(5)]);
    own.snapshot();
    scratch.shell("mv tallyport-dev/archive own").exits(0);
    let mut other = Past::of(folder, 0);
    other.pay_at([days_ago(4)]);
    other.block(days_ago(3), [transfer("1:1", &["2:1"], 7, "")]);
    other.snapshot();
    scratch.shell("mv tallyport-dev/archive other").exits(0);
}

#[test]
fn a_longer_chain_is_not_taken_while_a_store_shows_another() {
    let scratch = Scratch::new();
    fork(&scratch);
    let rebuild =
        |stores| scratch.run(&format!("archive rebuild --shard 0 --out rebuilt --json {stores}"));
    for stores in ["--archive own --archive other", "--archive other --archive own"] {
        refused(rebuild(stores), "two final blocks 2");
    }
    assert!(!scratch.path("rebuilt").exists());

    // Whoever rebuilds may never see the store that an operator has.
    rebuild("--archive other").exits(0);
    scratch.shell("rm -r tallyport-dev/replicas/*/data; cp -r own tallyport-dev/archive").exits(0);
    scratch
        .run("archive resume rebuilt/0.backup --accept-loss-after 3")
        .exits(1)
        .says("has forked");
    scratch.shell("cp -r other/* tallyport-dev/archive").exits(0);
    scratch.run("archive verify").exits(1).says("two final blocks 2");

    scratch.shell("rm -r tallyport-dev/archive; mv own tallyport-dev/archive").exits(0);
    rebuild("").exits(0);
    scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2").exits(0);
}

#[test]
fn a_later_commit_in_the_copy_of_an_open_segment_refuses_the_way_back() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    let rebuild = || scratch.run("archive rebuild --shard 0 --out rebuilt --json");
    rebuild().exits(0);

    past.block(days_ago(4), [transfer("1:1", &["2:1"], 7, "")]);
    fs::create_dir(past.path("unended")).unwrap();
    fs::write(past.path("unended/4"), tallyport_protocol::encode(&(1_u64, &past.blocks[1])))
        .unwrap();
    refused(rebuild(), "a segment has block 3");
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    let resume = scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2");
    resume.exits(1).says("archive has block 3");
}
