//! The manual's last resort: a shard is lost while the council is split, so every shard is resumed.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use super::{Load, Scratch, create, eventually, lose_every_disk, settle};

/// Pays within the healthy shard until a payment has no outcome.
fn pay_until_it_stops(scratch: &Scratch, paid: &AtomicUsize) {
    let pay = |number| {
        let flags = format!("--timeout 5 --receipt paid-{number}.receipt");
        scratch.run(&format!("transfer --from 1:200=0.01 --to 3:200=0.01 {flags}")).code
    };
    while pay(paid.load(Relaxed)) == Some(0) {
        paid.fetch_add(1, Relaxed);
    }
}

#[test]
fn a_split_council_resumes_every_shard_and_the_healthy_one_loses_no_commit() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[]);
    let dev = scratch.dev("--no-gateways");
    scratch.json("account open 3:200", 0);
    scratch.json("account open 1:200", 0);
    scratch.json("transfer --from 1:1=5.00 --to 1:200=5.00", 0);
    let mut load = Load::start(&folder);
    load.commit(100);
    load.stop();
    for (file, members) in [("2", 0..2), ("3", 2..4)] {
        scratch.json(&format!("amend suspend {file} --propose {file}.toml"), 0);
        for key in members.map(|it| format!("tallyport-dev/council/{it}.key")) {
            scratch.json(&format!("amend sign {file}.toml --key {key}"), 0);
        }
    }
    settle(&folder);
    lose_every_disk(&scratch, &folder);
    for motion in ["halt 0", "give-up --without 0"] {
        scratch.run(&format!("amend {motion}")).exits(2).says("A copy is in");
    }
    scratch.run("archive rebuild --shard 0 --out rebuilt").exits(3).says("must first halt");

    let paid = AtomicUsize::new(0);
    thread::scope(|threads| {
        threads.spawn(|| pay_until_it_stops(&scratch, &paid));
        eventually("the healthy shard pays", || paid.load(Relaxed) >= 5);
        drop(dev);
    });
    let paid = paid.into_inner();

    scratch
        .shell("for it in tallyport-dev/replicas/1-*; do mv $it/data data-${it##*/}; done")
        .exits(0);
    let rebuilt = scratch.json("archive rebuild --shard 0 --shard 1 --out rebuilt", 0);
    for shard in rebuilt["shards"].as_array().unwrap() {
        let (file, height) = (shard["file"].as_str().unwrap(), &shard["height"]);
        assert_eq!(shard["missing_segments"], 0, "{shard}");
        scratch.json(&format!("archive resume {file} --accept-loss-after {height}"), 0);
    }
    scratch.json("amend resume rebuilt/0.backup rebuilt/1.backup", 0);
    let _dev = scratch.dev("--no-gateways");

    // The payment that had no outcome may have applied too.
    let applied = scratch.balance("3:200").0 as usize;
    assert!((paid..=paid + 1).contains(&applied), "{applied} of {paid}");
    load.assert_nothing_is_lost_beside(2 + 2 * applied);
    load.resume();
    load.commit(100);
    load.stop();
    scratch.json("audit", 0);
    assert_eq!(scratch.json("amend suspend 2", 0)["epoch"], 2);
}
