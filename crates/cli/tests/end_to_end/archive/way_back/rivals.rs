//! A rebuild takes no genesis, no rival chain and no overtaken block for a shard's last state.

use std::{fs, ops::Range};

use rand::{SeedableRng, rngs::StdRng};
use tallyport::local::LocalNetwork;
use tallyport_known_issue::known_issue;
use tallyport_protocol::{RequestId, ShardId, catalog::SEGMENT_AGE_MS};

use super::{Past, Scratch, days_ago, eventually, refused, transfer, wait_for_backup};
use crate::{
    archive::past::DAY_MS,
    harness::{BINARY, ONE_SHARD},
};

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

/// The store `own` ends at block 4. The store `other` has a snapshot of block 10, of a chain that `parts` from it after block 2, or not.
fn long_apart(scratch: &Scratch, parts: bool) {
    let (folder, start_ms) = (scratch.create(), days_ago(9));
    let mut other = Past::of(folder.clone(), 0);
    let mut own = Past::of(folder, 0);
    let pay = |past: &mut Past, days: Range<u64>, amount| {
        for day_ms in days.map(|it| start_ms + it * DAY_MS) {
            for time_ms in [day_ms, day_ms + SEGMENT_AGE_MS] {
                past.id = Some(RequestId::new(time_ms, &mut StdRng::seed_from_u64(0)));
                past.block(time_ms, [transfer("1:1", &["2:1"], amount, "")]);
            }
        }
    };
    pay(&mut own, 0..1, 1);
    pay(&mut own, 1..2, if parts { 500 } else { 1 });
    own.snapshot();
    scratch.shell("mv tallyport-dev/archive own").exits(0);
    pay(&mut other, 0..5, 1);
    other.snapshot();
    scratch.shell("mv tallyport-dev/archive other; rm -r tallyport-dev/replicas/*/data").exits(0);
}

const FROM_BOTH: &str =
    "archive rebuild --shard 0 --out rebuilt --json --archive own --archive other";

/// Enacts a resume from `other`, after which no block is made.
fn end_the_term(scratch: &Scratch) {
    scratch.json("archive rebuild --shard 0 --out rebuilt --archive other", 0);
    scratch.json("archive resume rebuilt/0.backup --accept-loss-after 10", 0);
    scratch.run("amend --timeout 1 resume rebuilt/0.backup");
    assert_eq!(scratch.json("amend --timeout 1 show", 0)["epoch"], 1);
}

#[test]
fn a_fork_from_before_the_longer_chains_backup_is_found_in_the_segments() {
    let scratch = Scratch::new();
    long_apart(&scratch, true);
    refused(scratch.run(FROM_BOTH), "two final blocks 3");
}

#[test]
fn a_store_that_is_only_stale_is_no_fork_in_a_term_that_has_ended() {
    let scratch = Scratch::new();
    long_apart(&scratch, false);
    end_the_term(&scratch);
    assert_eq!(scratch.run(FROM_BOTH).exits(0).json()["shards"][0]["height"], 10);
}

#[test]
fn a_store_that_no_segment_links_to_an_ended_term_refuses_the_way_back() {
    let scratch = Scratch::new();
    long_apart(&scratch, true);
    end_the_term(&scratch);
    refused(scratch.run(FROM_BOTH), "two final blocks 3");
    scratch.shell("rm -r other/*/0/segments").exits(0);
    refused(scratch.run(FROM_BOTH), "nothing shows that");
}

#[test]
fn an_operator_whose_store_ends_on_another_chain_long_before_the_file_does_not_resume() {
    let scratch = Scratch::new();
    let folder = scratch.create();
    let mut own = Past::of(folder.clone(), 0);
    own.pay_at([days_ago(9)]);
    own.snapshot();
    scratch.shell("mv tallyport-dev/archive own").exits(0);
    let mut other = Past::of(folder, 0);
    other.pay_at([8, 7, 6].map(days_ago));
    other.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    scratch.shell("cd tallyport-dev; rm -r replicas/*/data archive; mv ../own archive").exits(0);
    let resume = scratch.run("archive resume rebuilt/0.backup --accept-loss-after 6");
    resume.exits(1).says("has forked");
}

#[test]
fn a_running_replica_whose_block_no_store_has_refuses_the_way_back() {
    let scratch = Scratch::new();
    let (folder, start_ms) = (scratch.create(), days_ago(1));
    for (store, amount, height) in [("own", 500, 3), ("other", 1, 9)] {
        let mut past = Past::of(folder.clone(), 0);
        past.block(start_ms, [transfer("1:1", &["2:1"], amount, "")]);
        (1..height).for_each(|it| drop(past.block(start_ms + it * SEGMENT_AGE_MS, [])));
        past.snapshot();
        scratch.shell(&format!("mv tallyport-dev/archive {store}")).exits(0);
    }
    scratch.json("archive seed 0-0 --archive own", 0);
    let rebuild = || scratch.run("archive rebuild --shard 0 --out rebuilt --json --archive other");
    scratch.shell("cd tallyport-dev; mkdir -p archive; rm -r replicas/0-[1-6]").exits(0);
    let _replica = LocalNetwork::start_held(BINARY.as_ref(), &folder).unwrap();
    eventually("the replica answers", || rebuild().code != Some(0));
    refused(rebuild(), "still runs at block 3");
    refused(scratch.run(FROM_BOTH), "two final blocks 1");
}

#[test]
#[known_issue(L56)]
fn a_fork_is_found_though_no_store_has_the_longer_chains_segments() {
    let scratch = Scratch::new();
    long_apart(&scratch, true);
    scratch.shell("rm -r other/*/0/segments").exits(0);
    scratch.run(FROM_BOTH).exits(1);
}
