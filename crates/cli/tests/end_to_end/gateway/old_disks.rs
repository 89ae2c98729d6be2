//! Three replicas come back with old disks, and only a gateway or an added shard knows of the commits that they have lost.

use std::{
    fs,
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use serde_json::Value;
use tallyport::local::LocalNetwork;
use tallyport_protocol::{ReplicaId, ShardId};

use super::{
    caller::{Caller, Process, payment},
    keys::uuid,
};
use crate::{
    harness::{ONE_SHARD, Scratch, TWO_SHARDS, eventually},
    monitoring::get,
};

const ROLLED_BACK: Range<u8> = 0..3;
const BEHIND: Range<u8> = 3..5;
const INTACT: Range<u8> = 5..7;

fn ids(indexes: impl Iterator<Item = u8>) -> impl Iterator<Item = ReplicaId> {
    indexes.map(|index| ShardId(0).replica(index))
}

/// One of a replica's figures, if it answers.
fn figure(scratch: &Scratch, index: u8, name: &str) -> Option<u64> {
    let metrics = get(&format!("127.0.0.2:{}", scratch.port() + u16::from(index)), "/metrics");
    let line = metrics.lines().find(|it| it.starts_with(&format!("tallyport_replica_{name}{{")))?;
    line.rsplit(' ').next()?.parse().ok()
}

/// Callers that pay all the time, and what they have been told.
#[derive(Default)]
struct Load {
    commits: AtomicU64,
    /// The highest block of a commit.
    height: AtomicU64,
    is_over: AtomicBool,
}

impl Load {
    fn run_during(&self, caller: &Caller, scene: impl FnOnce()) {
        /// Ends the load even if the scene fails.
        struct Ending<'a>(&'a AtomicBool);
        impl Drop for Ending<'_> {
            fn drop(&mut self) {
                self.0.store(true, SeqCst);
            }
        }
        thread::scope(|scope| {
            let _ending = Ending(&self.is_over);
            (0..8).for_each(|member| _ = scope.spawn(move || self.pay_on(caller, member)));
            scene();
        });
    }

    fn pay_on(&self, caller: &Caller, member: u32) {
        let body = payment(&format!("1:{member}"), "2:1", 1);
        while !self.is_over.load(SeqCst) {
            match caller.try_post("/v1/transfers?wait=1", &uuid(0), &body) {
                Some(reply) if reply.status == 200 => {
                    self.height.fetch_max(reply.is(200)["heights"]["0"].as_u64().unwrap(), SeqCst);
                    self.commits.fetch_add(1, SeqCst);
                }
                _ => thread::sleep(Duration::from_millis(20)),
            }
        }
    }

    fn await_commits(&self) {
        let before = self.commits.load(SeqCst);
        eventually("more have been paid", || self.commits.load(SeqCst) >= before + 40);
    }
}

/// Leaves the shard stopped, with no store, and with five disks from before its last commits.
fn lose_commits(scratch: &Scratch, replicas: &LocalNetwork, load: &Load) {
    load.await_commits();
    lose(scratch, replicas, || load.await_commits());
}

/// The same, for whatever happens in `lost`.
fn lose(scratch: &Scratch, replicas: &LocalNetwork, lost: impl FnOnce()) {
    ids(BEHIND).for_each(|id| replicas.kill(id).unwrap());
    ids(ROLLED_BACK).for_each(|id| replicas.pause(id).unwrap());
    for id in ids(ROLLED_BACK) {
        scratch.shell(&format!("cp -a tallyport-dev/replicas/{id}/data image-{id}")).exits(0);
    }
    ids(ROLLED_BACK).for_each(|id| replicas.resume(id).unwrap());
    lost();
    ids(ROLLED_BACK.chain(INTACT)).for_each(|id| replicas.kill(id).unwrap());
    for id in ids(ROLLED_BACK) {
        let data = replicas.folder().replica_path(id).join("data");
        fs::remove_dir_all(&data).unwrap();
        fs::rename(scratch.path(&format!("image-{id}")), data).unwrap();
    }
    scratch.shell("rm -rf tallyport-dev/archive/*").exits(0);
}

#[test]
fn under_load_they_undo_no_commit_whose_gateway_is_up() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start(&scratch, "--as 1");
    let (caller, replicas, load) =
        (Caller::spending(&scratch, 1), scratch.replicas(), Load::default());
    load.run_during(&caller, || {
        lose_commits(&scratch, &replicas, &load);
        // By then the gateway's pauses between dials are as long as they get.
        thread::sleep(Duration::from_secs(2));
        let (commits, height) = (load.commits.load(SeqCst), load.height.load(SeqCst));
        ids(ROLLED_BACK.chain(BEHIND)).for_each(|id| replicas.restart(id).unwrap());
        eventually("all five know what they lack", || {
            assert_eq!(load.commits.load(SeqCst), commits, "the shard has forked");
            let lacks = |index| figure(&scratch, index, "lacks_shown_block") == Some(1);
            ROLLED_BACK.chain(BEHIND).all(lacks)
        });
        for index in ROLLED_BACK.chain(BEHIND) {
            assert_eq!(figure(&scratch, index, "voting"), Some(0));
            assert!(figure(&scratch, index, "height") < Some(height));
        }

        ids(INTACT).for_each(|id| replicas.restart(id).unwrap());
        eventually("all seven have every commit", || {
            (0..7).all(|index| {
                figure(&scratch, index, "height") >= Some(height)
                    && figure(&scratch, index, "decisions_total") >= Some(commits)
            })
        });
        assert!((0..7).all(|index| figure(&scratch, index, "forked") == Some(0)));
    });
}

#[test]
fn a_gateway_that_was_down_too_brings_the_proof_of_the_fork() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let mut gateway = Process::start(&scratch, "--as 1");
    let (caller, replicas, load) =
        (Caller::spending(&scratch, 1), scratch.replicas(), Load::default());
    load.run_during(&caller, || lose_commits(&scratch, &replicas, &load));
    gateway.kill();
    ids(ROLLED_BACK.chain(BEHIND)).for_each(|id| replicas.restart(id).unwrap());
    let beyond = Some(load.height.load(SeqCst) + 20);
    eventually("the shard has gone on", || figure(&scratch, 0, "height") > beyond);

    gateway.restart();
    eventually("there is an alarm", || figure(&scratch, 0, "forked") == Some(1));
    let log = fs::read_to_string(replicas.folder().log_path(ShardId(0).replica(0))).unwrap();
    assert!(log.contains("the shard has forked"));
    scratch.shell("mkdir own && echo notes > own/0.fork").exits(0);
    scratch.run("status --proofs own").says("holds something else");
    assert_eq!(fs::read_to_string(scratch.path("own/0.fork")).unwrap(), "notes\n");
    scratch.json("status --proofs proofs", 1);
    let status = scratch.json("status --proofs proofs", 1);
    let verdict = scratch.json("verify proofs/0.fork", 1);
    assert_eq!(verdict["valid"], true);
    assert_ne!(verdict["fork"], Value::Null);
    assert_eq!(verdict["fork"], status["shards"][0]["fork"]);

    let mut bytes = fs::read(scratch.path("proofs/0.fork")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(scratch.path("forged"), bytes).unwrap();
    assert_eq!(scratch.json("verify forged", 1)["valid"], false);
}

/// Starts the five with the manifest that they had, and demands that the old disks cast no vote.
fn assert_five_hold_back(scratch: &Scratch, replicas: &LocalNetwork) {
    let five = || ROLLED_BACK.chain(BEHIND);
    for id in ids(five()) {
        let settings = format!("tallyport-dev/replicas/{id}/replica.toml");
        scratch.shell(&format!("sed -i s/network.toml/old.toml/ {settings}")).exits(0);
    }
    ids(five()).for_each(|id| replicas.restart(id).unwrap());
    eventually("all five know what they lack", || {
        // The other two have lost nothing, and may vote by their markers.
        assert!({ ROLLED_BACK }.all(|it| figure(scratch, it, "voting") != Some(1)), "one votes");
        five().all(|index| {
            let log = fs::read_to_string(replicas.folder().log_path(ShardId(0).replica(index)));
            figure(scratch, index, "lacks_shown_block") == Some(1)
                || log.unwrap().contains("not voting without a block")
        })
    });
}

#[test]
fn a_restarted_gateway_still_defends_what_it_confirmed_at_a_former_home() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    scratch.shell("cp tallyport-dev/network.toml tallyport-dev/old.toml").exits(0);
    let (mut gateway, replicas) = (Process::start(&scratch, "--as 2"), scratch.replicas());
    let caller = Caller::spending(&scratch, 2);
    let pay = |key: &str, payee| eventually(key, || caller.pay(key, "2:1", payee, 5).status == 200);
    lose(&scratch, &replicas, || {
        pay("before", "0:1");
        scratch.run("amend move 2=1 --timeout 100").exits(0);
        ["first", "second", "third"].iter().for_each(|key| pay(key, "2:2"));
        gateway.kill();
        ShardId(1).replicas().for_each(|id| replicas.kill(id).unwrap());
    });
    gateway.restart();
    assert_five_hold_back(&scratch, &replicas);
}

#[test]
fn a_shard_that_the_old_disks_do_not_know_is_a_witness_too() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.shell("cp tallyport-dev/network.toml tallyport-dev/old.toml").exits(0);
    let replicas = scratch.replicas();
    lose(&scratch, &replicas, || {
        for command in
            ["amend add-shard", "amend move 1=1", "transfer --from 0:1=1.00 --to 1:1=1.00"]
        {
            scratch.run(&format!("{command} --timeout 100")).exits(0);
        }
    });
    // By then the pauses between dials are as long as they get.
    thread::sleep(Duration::from_secs(2));
    assert_five_hold_back(&scratch, &replicas);
}
