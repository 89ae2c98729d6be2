//! The runbook's ways back from the archive's backup, with the runbook's own commands.

mod added;
mod last_resort;
mod reading;
mod rivals;

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

use serde_json::Value;
use tallyport::{folder::NetworkFolder, local::LocalNetwork, ports::Ports};
use tallyport_client::{Client, Config, Heights, health};
use tallyport_protocol::{ShardId, encode};
use tokio::runtime::Runtime;

use super::{
    load::{Load, create},
    past::{Past, days_ago, transfer},
    verify::flip_a_bit,
};
use crate::{
    amendments::{MANUAL, party},
    deployment::Deployment,
    gateway::caller::{Caller, Process, payment},
    harness::{BINARY, OPENING, Ran, Scratch, Turn, eventually},
};

const RUNBOOK: &str = include_str!("../../../../../docs/runbook.md");

const LOST: ShardId = ShardId(0);

/// Runs the runbook's `tallyport VERB`, with these variables set.
fn follow(scratch: &Scratch, verb: &str, variables: &str) -> Ran {
    let start = format!("tallyport {verb} ");
    let line = RUNBOOK.lines().map(str::trim).find(|line| line.starts_with(&start)).unwrap();
    let usual = "DIR=tallyport-dev AUDITOR=tallyport-dev SHARD=0 STORE=tallyport-dev/archive";
    scratch.shell(&format!("{usual} {variables}; {line} --json"))
}

fn height(scratch: &Scratch) -> Option<u64> {
    scratch.run("status --json").json()["shards"][0]["height"].as_u64()
}

/// The objects of the lost shard's backup, oldest first.
fn backup(folder: &NetworkFolder, kind: &str) -> Vec<PathBuf> {
    let shard = folder.path().join(format!("archive/{:.16}/0", folder.network().id().to_string()));
    let files = shard.join("backup").read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    // A name with `#` is that of an object which is being written.
    let is_kind = |name: &str| name.starts_with(kind) && !name.contains('#');
    let files = files.filter(|it| is_kind(it.file_name().unwrap().to_str().unwrap()));
    Vec::from_iter(BTreeSet::from_iter(files))
}

/// Waits until the shards have told each other all, and the backup has that.
fn settle(folder: &NetworkFolder) {
    // Heartbeats go on for four leases by each shard's own blocks, which a busy machine can delay.
    thread::sleep(Duration::from_millis(folder.network().rules().standing_vote_ms.into()) * 4);
    eventually("the streams are empty, and stay so for ten blocks", || {
        let Some([(own_height, own), (other_height, other)]) = streams(folder) else {
            return false;
        };
        if own != (other.1, other.0) {
            return false;
        }
        wait_for_backup(folder, own_height + 10);
        let mut later = None;
        eventually("the other shard goes on", || {
            later = streams(folder);
            later.is_some_and(|[_, (height, _)]| height >= other_height + 10)
        });
        later.is_some_and(|later| later.map(|(_, batches)| batches) == [own, other])
    });
}

/// The latest height of the lost shard and of the other, each with the batches that it has sent to its peer and received.
fn streams(folder: &NetworkFolder) -> Option<[(u64, (u64, u64)); 2]> {
    let shards = Runtime::new().unwrap().block_on(async {
        let (network, credentials) = (folder.network().clone(), folder.credentials().unwrap());
        health::survey(&Client::connect(network, credentials, Config::default()).unwrap()).await
    });
    let end = |own: usize| {
        let ends = shards[own].statuses().filter_map(|status| {
            let (tip, head) = (status.tip.as_ref()?, status.streams.get(1 - own)?);
            Some((tip.header.height, (head.sent, head.received)))
        });
        ends.max_by_key(|&(height, _)| height)
    };
    Some([end(0)?, end(1)?])
}

fn wait_for_backup(folder: &NetworkFolder, wanted: u64) {
    let last = |path: &Path| path.to_str()?.rsplit('-').next()?.parse::<u64>().ok();
    eventually("the backup catches up", || {
        backup(folder, "").iter().filter_map(|path| last(path)).max() >= Some(wanted)
    });
}

/// Copies the archive as it is now. Files that come and go meanwhile do not matter.
fn copy_archive(scratch: &Scratch, name: &str) {
    scratch
        .shell(&format!("cp -r tallyport-dev/archive {name}; rm {name}/*/*/backup/head"))
        .exits(0);
}

fn lose_every_disk(scratch: &Scratch, folder: &NetworkFolder) {
    let replicas = scratch.replicas();
    replicas
        .pids()
        .into_keys()
        .filter(|id| id.shard == LOST)
        .for_each(|id| replicas.kill(id).unwrap());
    LOST.replicas()
        .for_each(|id| fs::remove_dir_all(folder.replica_path(id).join("data")).unwrap());
}

#[track_caller]
fn refused(ran: Ran, trace: &str) {
    let answer = ran.exits(1).json();
    let reasons = answer["reasons"].as_array().unwrap().iter().filter_map(Value::as_str);
    assert!(reasons.into_iter().any(|reason| reason.contains(trace)), "{answer}");
}

#[test]
fn a_shard_that_lost_all_seven_disks_comes_back_with_all_that_it_certified() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[]);
    let _dev = scratch.dev("--no-gateways");
    let mut load = Load::start(&folder);
    load.commit(500);
    load.stop();
    scratch.json("account freeze 0:99 --receipt last.receipt", 0);
    settle(&folder);
    lose_every_disk(&scratch, &folder);
    let stranded = "transfer --from 1:1=1.00 --to 0:1=1.00";
    assert_eq!(scratch.abort_reason(stranded), "shard_unavailable");

    let last = rebuild(&scratch);
    scratch.run("archive resume rebuilt/0.backup").exits(2).says("--accept-loss-after");
    follow(&scratch, "archive resume", "HEIGHT=1").exits(2).says(&format!("ends at block {last}"));
    let resume = |height| follow(&scratch, "archive resume", &format!("HEIGHT={height}"));
    resume(last).exits(0);
    resume(last).exits(2).says("has data");
    let replicas = scratch.replicas();
    let others = replicas.pids();
    start_and_amend(&scratch);
    load.resume();
    load.commit(500);

    // This time it stalls under load, with transfers undecided on both shards.
    LOST.replicas().take(3).for_each(|id| replicas.kill(id).unwrap());
    // The full vote's abort takes so long that the shard's standing vote has lapsed by then.
    assert_eq!(scratch.abort_reason(&format!("{stranded} --full-vote")), "shard_unavailable");
    assert_eq!(scratch.abort_reason(stranded), "shard_unavailable");
    wait_for_backup(&folder, height(&scratch).unwrap());
    lose_every_disk(&scratch, &folder);
    resume(last).exits(1).says("archive has block");
    resume(rebuild(&scratch)).exits(0);
    start_and_amend(&scratch);
    load.commit(500);
    load.stop();

    load.assert_nothing_is_lost();
    assert_eq!(scratch.abort_reason("transfer --from 0:99=1.00 --to 1:1=1.00"), "account_frozen");
    assert!(others.iter().all(|(&id, &pid)| replicas.pid(id) == Some(pid)));
    scratch.json("audit", 0);
    scratch.json("archive verify --live", 0);
}

#[test]
fn a_resumed_shard_has_its_amendments_and_takes_those_that_it_missed() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[]);
    let _dev = scratch.dev("--no-gateways");
    let mut load = Load::start(&folder);
    scratch.json("amend suspend 2", 0);
    load.commit(100);
    load.stop();
    scratch.json("account freeze 0:99 --receipt last.receipt", 0);
    settle(&folder);
    lose_every_disk(&scratch, &folder);
    scratch.json("amend --timeout 4 suspend 3", 3);
    fs::write(folder.manifest_path(), folder.network().first().to_toml()).unwrap();

    let last = rebuild(&scratch);
    follow(&scratch, "archive resume", &format!("HEIGHT={last}")).exits(0);
    start_and_amend(&scratch);
    eventually("it is in epoch 4", || {
        scratch.run("status --json").json()["shards"][0]["epoch"] == 4
    });
    for payee in ["2:1", "3:1"] {
        let reason = scratch.abort_reason(&format!("transfer --from 0:1=1.00 --to {payee}=1.00"));
        assert_eq!(reason, "cooperative_suspended");
    }
    load.assert_nothing_is_lost();
    scratch.json("archive verify --live", 0);
}

/// Each machine has its own store and a supervisor, and replicas of the other shard too.
#[test]
fn the_parties_of_a_deployment_follow_the_runbook() {
    let mut deployment = Deployment::before("## Upgrading");
    deployment.wait_until_all_vote();
    deployment.follow(MANUAL.split_once("### A new member").unwrap().0);
    let hosts = LOST.replicas().map(|id| {
        let has_it =
            |host: &&String| deployment.scratch.path(&format!("{host}/replicas/{id}")).exists();
        (id, deployment.hosts.iter().find(has_it).unwrap().clone())
    });
    let hosts = Vec::from_iter(hosts);
    let pass = |scratch: &Scratch, verb: &str, keys: &[String]| {
        follow(
            scratch,
            &format!("amend {verb}"),
            &format!("AUDITOR=auditor KEYS='{}'", keys.join(" ")),
        )
        .exits(0);
        let sign =
            format!("for m in ann bo di; do tallyport amend --dir $m sign {verb}.toml; done");
        scratch
            .shell(&format!("{sign}; tallyport amend --dir auditor submit {verb}.toml"))
            .exits(0);
    };
    let lose = |deployment: &mut Deployment, (id, host): &(_, String)| {
        deployment.stop(host);
        deployment.scratch.shell(&format!("rm -r {host}/replicas/{id}/data")).exits(0);
    };
    let stores =
        Vec::from_iter(hosts.iter().map(|(_, host)| format!("{host}/archive"))).join(" --archive ");
    let variables = format!("AUDITOR=auditor RECEIPTS=last.receipt STORE='{stores}'");
    deployment.scratch.json("account freeze 0:99 --dir cooperatives --receipt last.receipt", 0);
    hosts[..3].iter().for_each(|machine| lose(&mut deployment, machine));
    hosts[..3].iter().for_each(|(_, host)| deployment.start(host));
    pass(&deployment.scratch, "halt", &[]);
    eventually("the others' stores have its last block", || {
        follow(&deployment.scratch, "archive rebuild", &variables).code == Some(0)
    });
    lose(&mut deployment, &hosts[6]);
    deployment.start(&hosts[6].1);

    let height = follow(&deployment.scratch, "archive rebuild", &variables).exits(0).json()["shards"][0]["height"].take();
    let mut keys = Vec::new();
    for machine @ (_, host) in &hosts[..6] {
        lose(&mut deployment, machine);
        keys.extend(fresh_keys(follow(
            &deployment.scratch,
            "archive resume",
            &format!("DIR={host} HEIGHT={height}"),
        )));
        deployment.on(host, "cp -a $HOST $HOST.prepared").exits(0);
        deployment.start(host);
    }
    let (scratch, (absent, host)) = (&deployment.scratch, &hosts[6]);
    pass(scratch, "resume", &keys);
    eventually("it pays", || {
        scratch.run("transfer --dir cooperatives --from 0:1=1.00 --to 1:1=1.00").code == Some(0)
    });
    scratch.json("audit --dir auditor", 0);
    eventually("the replica that kept its old key stops", || {
        tallyport_replica::is_retired(&scratch.path(&format!("{host}/replicas/{absent}")))
    });

    let (id, host) = &hosts[0];
    deployment.stop(host);
    deployment
        .on(host, "rm -r $HOST; tallyport deploy restore --dir $HOST --from $HOST.prepared")
        .exits(0);
    deployment.start(host);
    eventually("a replica that was backed up before the amendment runs", || {
        deployment.scratch.path(&format!("{host}/replicas/{id}/pid")).exists()
    });
}

/// The council is split, and the shard pays once more than its backup knows. Its gateways stay up, and its disks come back.
#[test]
fn running_gateways_and_old_disks_follow_a_resume_that_undoes_a_payment() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[]);
    let _dev = scratch.dev("");
    let [own, other] = [2, 1].map(|it| Caller::spending(&scratch, it));
    scratch.run("amend halt 0").exits(2).says("makes blocks");
    own.pay("kept", "2:1", "1:1", 3).is(200);
    scratch.json("account freeze 0:99 --receipt last.receipt", 0);
    settle(&folder);
    copy_archive(&scratch, "behind");
    own.pay("undone", "2:1", "0:1", 5).is(200);
    scratch.json("transfer --from 0:2=1.00 --to 2:2=1.00 --receipt undone.receipt", 0);
    let amounts = || {
        let reply = own.get("/v1/statement");
        let page = (reply.status == 200).then(|| reply.is(200))?;
        Some(Vec::from_iter(page["data"].as_array()?.iter().filter_map(|it| it["amount"].as_u64())))
    };
    eventually("its gateway has them", || amounts() == Some(vec![3, 5, 100]));
    let replicas = scratch.replicas();
    LOST.replicas().for_each(|id| replicas.kill(id).unwrap());
    scratch.shell("mkdir -p found/replicas; cd tallyport-dev; cp network.toml ../found; cp -r replicas/0-6 ../found/replicas").exits(0);
    lose_every_disk(&scratch, &folder);
    scratch.shell("rm -r tallyport-dev/archive/*/0 tallyport-dev/replicas/0-6; cp -r behind/*/0 tallyport-dev/archive/*/").exits(0);

    scratch.json("amend --propose half.toml suspend 3", 0);
    scratch.shell("for key in $(ls tallyport-dev/council/*.key | head -2); do tallyport amend sign half.toml --key $key; done").exits(0);
    scratch.run("amend halt 0").exits(2).says("has signed another amendment");
    scratch.run("amend give-up --without 0").exits(2).says("Finish and submit that amendment");
    scratch.json("amend sign half.toml", 0);
    eventually("the other shard has it", || {
        let submitted = scratch.json("amend --timeout 3 submit half.toml", 3);
        submitted["lagging_shards"] == serde_json::json!([0])
    });
    let last = rebuild(&scratch);
    follow(&scratch, "archive resume", &format!("HEIGHT={last}")).exits(0);
    scratch.run("verify undone.receipt").exits(0);
    start_and_amend(&scratch);

    scratch.run("verify undone.receipt").exits(1).says("undid it");
    scratch.run("verify last.receipt").exits(0);
    scratch.run("replica found/replicas/0-6").exits(0).says("has been replaced");
    eventually("its gateway has dropped them", || amounts() == Some(vec![3]));
    assert_eq!(own.balance("2:1"), OPENING - 3);
    // Its key pays again, and once.
    (0..2).for_each(|_| {
        assert_eq!(own.pay("undone", "2:1", "0:1", 5).is(200)["status"], "committed")
    });
    assert_eq!(own.balance("2:1"), OPENING - 8);
    let mut keys = (0..).map(|it| format!("back-{it}"));
    eventually("the other shard pays it", || {
        other.pay(&keys.next().unwrap(), "1:1", "2:1", 7).is(200)["status"] == "committed"
    });
    eventually("the feed goes on", || amounts() == Some(vec![3, 5, 7]));
    scratch.json("audit", 0);
}

/// Has the council sign and submit what the runbook's `amend VERB` proposes.
fn amend(scratch: &Scratch, verb: &str) {
    follow(scratch, &format!("amend {verb}"), "KEYS=").exits(0);
    scratch.shell(&format!("tallyport amend sign {verb}.toml && tallyport amend submit {verb}.toml && rm {verb}.toml")).exits(0);
}

/// The replicas start first, and wait for the amendment.
fn start_and_amend(scratch: &Scratch) {
    let replicas = scratch.replicas();
    let held = replicas.folder().held().into_iter().filter(|id| id.shard == LOST);
    held.for_each(|id| replicas.restart(id).unwrap());
    amend(scratch, "resume");
}

/// Halts the shard, and returns the height that it is rebuilt to, with all of its history.
fn rebuild(scratch: &Scratch) -> u64 {
    let rebuild = || follow(scratch, "archive rebuild", "RECEIPTS=last.receipt");
    scratch.shell("rm -rf rebuilt").exits(0);
    rebuild().exits(3).says("shard 1 may still take");
    assert!(!scratch.path("rebuilt").exists());
    amend(scratch, "halt");
    let rebuilt = rebuild().exits(0).json();
    assert_eq!(rebuilt["shards"][0]["missing_segments"], 0);
    rebuilt["shards"][0]["height"].as_u64().unwrap()
}

#[test]
fn a_shard_is_not_rebuilt_while_anything_shows_that_it_went_further() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[]);
    let _dev = scratch.dev("--no-gateways");
    scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00 --receipt old.receipt", 0);
    settle(&folder);
    copy_archive(&scratch, "before-crossing");
    scratch.json("transfer --from 0:1=1.00 --to 1:1=1.00", 0);
    settle(&folder);
    copy_archive(&scratch, "before-local");
    scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00 --receipt new.receipt", 0);
    settle(&folder);
    let rebuild = |variables| {
        follow(&scratch, "archive rebuild", &format!("RECEIPTS=old.receipt {variables}"))
    };
    refused(rebuild("STORE=before-local"), "a replica that still runs");

    lose_every_disk(&scratch, &folder);
    refused(rebuild("STORE=before-crossing"), "Shard 1 took messages");
    refused(rebuild("STORE=before-local RECEIPTS=new.receipt"), "a receipt has block");
    copy_archive(&scratch, "sound");
    let log_uploads = backup(&folder, "blocks");
    log_uploads[..log_uploads.len() - 1].iter().for_each(|file| flip_a_bit(file));
    refused(rebuild(""), "a backup has block");
    assert!(!scratch.path("rebuilt").exists());

    amend(&scratch, "halt");
    // Nothing here knows of the last transfer, so the operators are told what to ask.
    let unknowing = scratch.run("archive rebuild --shard 0 --archive before-local --out rebuilt");
    unknowing.exits(0).says("no proof of none").says("would reverse their commits");
    let last_entries = |ran: Ran| ran.exits(0).json()["shards"][0]["last_entries"]["0"].clone();
    assert_eq!(last_entries(rebuild("STORE=before-local")), 2);
    let all = "STORE='tallyport-dev/archive --archive sound' RECEIPTS=new.receipt";
    assert_eq!(last_entries(rebuild(all)), 3);

    ShardId(1).replicas().take(3).for_each(|id| scratch.replicas().kill(id).unwrap());
    let silent = scratch.run("archive rebuild --shard 0 --archive sound --out none --timeout 1");
    silent.exits(3).says("shard 1 makes no blocks");
}

/// A rebuild that refuses leaves the file of an earlier one in its place.
#[test]
fn no_resume_is_proposed_from_a_backup_that_would_make_money() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[]);
    let _dev = scratch.dev("--no-gateways");
    scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00 --receipt last.receipt", 0);
    settle(&folder);
    lose_every_disk(&scratch, &folder);
    copy_archive(&scratch, "behind");
    let height = format!("HEIGHT={}", rebuild(&scratch));
    follow(&scratch, "archive resume", &height).exits(0);
    start_and_amend(&scratch);
    eventually("it pays", || scratch.run("transfer --from 0:1=1.00 --to 1:1=1.00").code == Some(0));

    lose_every_disk(&scratch, &folder);
    scratch
        .shell("rm -r tallyport-dev/archive/*/0; cp -r behind/*/0 tallyport-dev/archive/*/")
        .exits(0);
    amend(&scratch, "halt");
    refused(follow(&scratch, "archive rebuild", "RECEIPTS=last.receipt"), "Shard 1 took messages");
    follow(&scratch, "archive resume", &height).exits(0);
    follow(&scratch, "amend resume", "KEYS=").exits(2).says("Shard 1 took messages");
}

#[test]
fn a_later_segment_refuses_a_rebuild_and_a_missing_one_is_told() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([5, 4, 3].map(days_ago));
    past.snapshot();
    fs::remove_file(past.segment_path(1)).unwrap();
    let rebuild = "archive rebuild --shard 0 --out rebuilt";
    scratch.run(rebuild).exits(0).says("No store has 1 segment of its history");
    past.pay_at([days_ago(2)]);
    refused(scratch.run(&format!("{rebuild} --json")), "a segment has block 8");
}

#[test]
fn an_open_segment_is_not_missing_if_a_store_has_a_sound_copy_up_to_the_snapshot() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    for later_ms in 0..3 {
        past.block(days_ago(5) + later_ms * 100, [transfer("1:1", &["2:1"], 1, "")]);
    }
    past.snapshot();
    let missing = || {
        scratch.json("archive rebuild --shard 0 --out rebuilt", 0)["shards"][0]["missing_segments"]
            .take()
    };
    let copy = past.path("unended/4");
    fs::create_dir_all(copy.parent().unwrap()).unwrap();
    for (blocks, expected) in [(0..2, 1), (1..3, 1), (0..3, 0)] {
        fs::write(&copy, encode(&(0_u64, &past.blocks[0][blocks]))).unwrap();
        assert_eq!(missing(), expected);
    }
    flip_a_bit(&copy);
    assert_eq!(missing(), 1);
}

#[test]
fn a_spoiled_object_that_may_have_had_a_later_block_refuses_the_way_back() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    flip_a_bit(&past.snapshot());
    past.pay_at([days_ago(4)]);
    past.snapshot();
    let rebuild = || scratch.run("archive rebuild --shard 0 --out rebuilt --json");
    rebuild().exits(0);
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    let resume = || scratch.run("archive resume rebuilt/0.backup --accept-loss-after 4");

    let backups = ["backup/snapshot-000000000005", "backup/blocks-000000000004-000000000005"];
    for file in backups.into_iter().chain(["backup/head"]).map(|name| past.path(name)) {
        fs::write(&file, [0; 100]).unwrap();
        refused(rebuild(), "is spoiled, and may have had a later one");
        resume().exits(1).says("is spoiled");
        fs::remove_file(file).unwrap();
    }
    fs::write(past.segment_path(2), [0; 100]).unwrap();
    refused(rebuild(), "is spoiled, and may have had a later one");
    fs::remove_file(past.segment_path(2)).unwrap();
    resume().exits(0);
}

#[test]
fn a_later_segment_in_a_replicas_own_store_refuses_to_resume() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    let resume = || scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2");

    past.pay_at([days_ago(4)]);
    resume().exits(1).says("archive has block 4");
    fs::write(past.segment_path(1), [0; 100]).unwrap();
    resume().exits(1).says("is spoiled");
    fs::remove_file(past.segment_path(1)).unwrap();
    resume().exits(0);
}

const RESUME: &str = "archive resume rebuilt/0.backup --accept-loss-after 2";

/// A network of one shard that never ran, and has been rebuilt to block 2.
fn rebuilt_alone() -> Scratch {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    scratch
}

fn fresh_keys(ran: Ran) -> Vec<String> {
    serde_json::from_value(ran.exits(0).json()["keys"].take()).unwrap()
}

/// How many of the folder's replicas have a key that votes.
fn seated(scratch: &Scratch) -> usize {
    let folder = NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap();
    LOST.replicas().filter(|&id| folder.replica_key(id).is_ok()).count()
}

#[test]
fn a_network_that_has_lost_every_shard_resumes_and_no_disk_from_before_starts() {
    let scratch = rebuilt_alone();
    scratch.json("archive seed 0-3", 0);
    scratch
        .shell("mv tallyport-dev/replicas/0-3/data old; rm -r tallyport-dev/replicas/*/data")
        .exits(0);
    scratch.json(RESUME, 0);
    amend(&scratch, "resume");
    let dev = scratch.dev("--no-gateways");
    assert_eq!(scratch.balance("2:1"), (OPENING + 2, 0));
    scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00", 0);
    drop(dev);
    scratch
        .shell("rm -r tallyport-dev/replicas/0-3/data; mv old tallyport-dev/replicas/0-3/data")
        .exits(0);
    scratch.run("replica tallyport-dev/replicas/0-3").exits(2).says("other resumes");
}

#[test]
fn a_round_that_was_given_up_does_not_block_a_resume_of_every_shard() {
    let scratch = Scratch::new();
    let folder = scratch.create();
    let dev = scratch.dev("--no-gateways");
    scratch.json("amend give-up", 0);
    wait_for_backup(&folder, scratch.json("status", 0)["shards"][0]["height"].as_u64().unwrap());
    LOST.replicas().for_each(|id| scratch.replicas().kill(id).unwrap());
    drop(dev);
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    let last = &scratch.json("archive rebuild --shard 0 --out rebuilt", 0)["shards"][0]["height"];
    scratch.json(&format!("archive resume rebuilt/0.backup --accept-loss-after {last}"), 0);
    amend(&scratch, "resume");
    assert_eq!(seated(&scratch), 7);
}

#[test]
fn no_resume_takes_the_number_of_an_amendment_that_its_backup_has_executed() {
    let scratch = Scratch::new();
    let folder = scratch.create();
    let dev = scratch.dev("--no-gateways");
    party(&scratch, "stale", 0);
    scratch.json("amend suspend 1", 0);
    scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00", 0);
    wait_for_backup(&folder, height(&scratch).unwrap());
    drop(dev);
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    let last = &scratch.json("archive rebuild --shard 0 --out rebuilt", 0)["shards"][0]["height"];
    let keys = fresh_keys(follow(&scratch, "archive resume", &format!("HEIGHT={last}"))).join(" ");
    let propose = format!("amend --dir stale --propose file resume rebuilt/0.backup --key {keys}");
    scratch.run(&propose).exits(2).says("has executed amendment 1");
    scratch.shell("cp tallyport-dev/network.toml stale").exits(0);
    scratch.run(&propose).exits(0).says("amendment 2");
}

#[test]
fn programs_follow_a_resume_that_overrules_amendments_which_no_store_had() {
    let scratch = rebuilt_alone();
    party(&scratch, "one", 0);
    party(&scratch, "two", 0);
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    scratch.json(RESUME, 0);
    amend(&scratch, "resume");
    scratch.shell("cp -r tallyport-dev/archive tallyport-dev/network.toml .").exits(0);
    let dev = scratch.dev("--no-gateways");
    for (change, dir) in [("suspend", "one"), ("reinstate", "two")] {
        scratch.json(&format!("amend {change} 1"), 0);
        scratch.json(&format!("amend --dir {dir} show"), 0);
    }
    scratch.shell("cp -r one gateway").exits(0);
    let _gateway = Process::start(&scratch, "--dir gateway --as 0");
    let (url, posts) = webhook_receiver();
    scratch.json(&format!("webhook set {url} --dir gateway --as 0"), 0);
    scratch.json("transfer --dir two --from 0:1=1.00 --to 2:1=1.00", 0);
    eventually("it is posted", || scratch.path("gateway/gateways/0/data/webhook-entries").exists());
    // As if the stores had been down for long.
    fs::write(
        scratch.path("two/client/heights.json"),
        serde_json::to_vec(&Heights::from_iter([(LOST, 1 << 30)])).unwrap(),
    )
    .unwrap();
    drop(dev);
    scratch.shell("rm -r tallyport-dev/replicas/*/data tallyport-dev/archive && mv archive network.toml tallyport-dev").exits(0);
    scratch.json(RESUME, 0);
    amend(&scratch, "resume");

    let _dev = scratch.dev("--no-gateways");
    for dir in ["one", "two"] {
        let read = format!("balance --dir {dir} --timeout 3 0:1");
        eventually("a command follows", || scratch.run(&read).code == Some(0));
    }
    eventually("the gateway follows", || {
        let caller = Caller::with(&scratch, "gateway", 0, "spend.token");
        let paid = caller.try_post("/v1/transfers", "rent", &payment("0:2", "2:1", 1));
        paid.is_some_and(|it| it.status == 200)
    });
    eventually("the webhook is told", || posts.try_iter().any(|it| it.contains("entry.undone")));
}

/// Its URL, and the bodies that it has taken.
pub fn webhook_receiver() -> (String, mpsc::Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let (taken, posts) = mpsc::channel();
    let take = move |mut stream: TcpStream| {
        let mut reader = BufReader::new(&stream);
        (&mut reader).lines().map_while(Result::ok).find(String::is_empty)?;
        let body = serde_json::Deserializer::from_reader(reader).into_iter::<Value>().next()?;
        taken.send(body.ok()?.to_string()).ok()?;
        stream.write_all(b"HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n").ok()
    };
    thread::spawn(move || listener.incoming().map_while(Result::ok).for_each(|it| _ = take(it)));
    (url, posts)
}

/// Such a network, whose operators are ready. Two members have signed another proposal.
fn lost_while_half_signed() -> Scratch {
    let scratch = rebuilt_alone();
    scratch.json("amend --propose half.toml suspend 0", 0);
    scratch.shell("for key in $(ls tallyport-dev/council/*.key | head -2); do tallyport amend sign half.toml --key $key; done").exits(0);
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    scratch.json(RESUME, 0);
    scratch
}

#[test]
fn a_half_signed_proposal_does_not_block_a_resume_of_every_shard() {
    amend(&lost_while_half_signed(), "resume");
}

#[test]
fn nor_does_a_give_up_that_no_shard_is_left_to_execute() {
    let scratch = lost_while_half_signed();
    scratch.json("amend --propose fence give-up", 0);
    scratch.json("amend sign fence", 0);
    amend(&scratch, "resume");
    assert_eq!(seated(&scratch), 7);
}

/// Such a resume proves itself, so no shard's fence could stop it.
#[test]
fn only_a_resume_with_other_keys_replaces_a_resume_of_every_shard() {
    let scratch = rebuilt_alone();
    let prepare = || {
        scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
        fresh_keys(scratch.run(&format!("{RESUME} --json")))
    };
    let first = prepare();
    scratch.json("amend --propose first resume rebuilt/0.backup", 0);
    scratch.json("amend sign first", 0);
    scratch.json("amend sign first", 0);
    prepare();
    let sharing = format!("resume rebuilt/0.backup --key {}", first[0]);
    for (file, motion) in [("fence", "give-up"), ("other", "suspend 0"), ("sharing", &sharing)] {
        scratch.json(&format!("amend --propose {file} {motion}"), 0);
        scratch.run(&format!("amend sign {file}")).exits(2).says("resume of every shard");
    }
    party(&scratch, "misled", 0);
    scratch.json("amend --dir misled submit first", 0);
    scratch.run("amend resume rebuilt/0.backup").exits(2).says("--round 1");
    scratch.json("amend resume rebuilt/0.backup --round 1", 0);
    let open = |dir| NetworkFolder::open(&scratch.path(dir)).unwrap();
    assert!(open("tallyport-dev").network().overrules(open("misled").network()));
    assert_eq!(seated(&scratch), 7);
}

/// The shard may have certified anything in between, and no store need have heard of it. Hard links stand in
/// for an image of the disk, which no file can tell from the original.
#[test]
fn no_copy_or_image_resumes_twice_under_one_amendment_though_the_store_is_lost_too() {
    let back = "rm -r replicas archive; mv ../copy/replicas ../copy/archive .";
    for (copy, loss) in [("-a", "rm -r replicas/*/data"), ("-a", back), ("-al", back)] {
        let scratch = rebuilt_alone();
        scratch
            .shell(&format!("rm -r tallyport-dev/replicas/*/data; cp {copy} tallyport-dev copy"))
            .exits(0);
        let first = fresh_keys(scratch.run(&format!("{RESUME} --json")));
        assert_eq!(seated(&scratch), 0);
        amend(&scratch, "resume");
        assert_eq!(seated(&scratch), 7);

        scratch.shell(&format!("cd tallyport-dev; {loss}")).exits(0);
        scratch.json(RESUME, 0);
        assert_eq!(seated(&scratch), 0);
        let again = format!("amend resume rebuilt/0.backup --key {}", first.join(" "));
        scratch.run(&format!("{again} --propose again.toml")).exits(2).says("has had a seat");
        amend(&scratch, "resume");
        assert_eq!(seated(&scratch), 7);
    }
}

#[test]
fn a_resume_needs_five_operators_who_have_accepted_its_block() {
    let scratch = rebuilt_alone();
    scratch.shell("rm -r tallyport-dev/replicas/*/data; cp -r tallyport-dev auditor; rm -r auditor/replicas/*").exits(0);
    let keys = fresh_keys(follow(&scratch, "archive resume", "HEIGHT=2"));
    let propose =
        |keys: &str| follow(&scratch, "amend resume", &format!("AUDITOR=auditor KEYS='{keys}'"));
    propose(&keys[..4].join(" ")).exits(2).says("needs the fresh keys of 5 replicas");
    propose(&keys.join(" ").replace("0-1:2:", "0-1:1:")).exits(2).says("was given block 1");
    propose("0-1:2").exits(2).says("expected what `archive resume` printed");
    propose(&keys[..5].join(" ")).exits(0).says("seat 0-6 stays empty");
}

#[test]
fn seeding_does_not_hide_that_a_log_has_lost_votes() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    ["0-0", "0-6"].iter().for_each(|it| _ = scratch.json(&format!("archive seed {it}"), 0));
    // The first five replicas sign these blocks, and no disk hears of it.
    past.pay_at([days_ago(4)]);
    past.snapshot();
    for (replica, has_lost_votes) in [("0-0", true), ("0-6", false)] {
        scratch.json(&format!("archive seed {replica}"), 0);
        let mark = scratch.path(&format!("tallyport-dev/replicas/{replica}/data/amnesia"));
        assert_eq!(mark.exists(), has_lost_votes);
    }
}

#[test]
fn a_disk_that_has_lost_only_its_log_does_not_resume() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    past.pay_at([days_ago(4)]);
    let later = past.snapshot();
    scratch.shell("rm tallyport-dev/replicas/*/data/log*").exits(0);
    scratch.json("archive seed 0-3", 0);
    scratch.shell("rm -f tallyport-dev/replicas/*/data/log*").exits(0);
    fs::remove_file(later).unwrap();
    let resume = scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2");
    resume.exits(2).says("replica 0-3 has data");
}

#[test]
fn replicas_that_all_lost_their_snapshots_under_load_roll_forward_to_their_last_block() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[("snapshot_interval_bytes", 2 << 20)]);
    let _dev = scratch.dev("--no-gateways");
    let (mut load, replicas) = (Load::start(&folder), scratch.replicas());
    let snapshot = |id| folder.replica_path(id).join("data/snapshot");
    let mut saved = BTreeSet::new();
    // After five, every log has lost its start. How soon that is depends on the machine.
    for count in 1..=5 {
        eventually("every replica saves another snapshot", || {
            let changed = |id| Some((id, snapshot(id).metadata().ok()?.modified().ok()?));
            saved.extend(LOST.replicas().filter_map(changed));
            LOST.replicas().all(|id| saved.iter().filter(|it| it.0 == id).count() >= count)
        });
    }
    LOST.replicas().for_each(|id| replicas.kill(id).unwrap());
    LOST.replicas().for_each(|id| fs::remove_file(snapshot(id)).unwrap());
    LOST.replicas().for_each(|id| replicas.restart(id).unwrap());
    eventually("they all answer", || {
        let log = |id| fs::read_to_string(folder.log_path(id)).unwrap();
        LOST.replicas().all(|id| log(id).matches("recovered").count() == 2)
    });
    assert_eq!(height(&scratch), None);

    follow(&scratch, "archive seed", "REPLICA=0-0").exits(2);
    for id in LOST.replicas() {
        replicas.kill(id).unwrap();
        follow(&scratch, "archive seed", &format!("REPLICA={id}")).exits(0);
        replicas.restart(id).unwrap();
    }
    load.commit(500);
    load.stop();
    load.assert_nothing_is_lost();
    scratch.json("audit", 0);
}

#[test]
fn a_store_at_a_wrong_path_does_not_pass_for_one_without_a_later_block() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(1)]);
    past.snapshot();
    let rebuild = "archive rebuild --shard 0 --out rebuilt --archive tallyport-dev/archive";
    scratch
        .run(&format!("{rebuild} --archive tallyport-dev"))
        .exits(2)
        .says("tallyport-dev has nothing");
    assert!(!scratch.path("rebuilt").exists());
    scratch.run(rebuild).exits(0);
}

#[test]
fn a_shard_that_is_lost_for_good_does_not_keep_another_from_being_rebuilt() {
    let scratch = Scratch::new();
    let folder = scratch.create_shards(3, |_| {});
    let mut past = Past::of(folder, 0);
    past.pay_within([days_ago(1)]);
    past.snapshot();
    scratch.shell("mv tallyport-dev/archive store && rm -r tallyport-dev/replicas/[01]-*").exits(0);
    let (_turn, folder) = (Turn::wait(), scratch.replicas().folder().clone());
    let _running = LocalNetwork::start_held(BINARY.as_ref(), &folder).unwrap();
    eventually("the last shard runs", || {
        scratch.run("transfer --from 2:1=1.00 --to 2:2=1.00").code == Some(0)
    });
    scratch.json("amend halt 0 1", 0);
    let rebuild = "archive rebuild --shard 0 --shard 1 --archive store --out rebuilt --timeout 100";
    assert_eq!(scratch.json(rebuild, 0)["not_rebuilt"][0], 1);
    assert!(scratch.path("rebuilt/0.backup").exists());
}

#[test]
fn a_block_that_only_a_learner_or_a_gateway_knows_of_refuses_the_way_back() {
    let scratch = Scratch::new();
    let folder = scratch.create();
    let _dev = scratch.dev("--gateways 0");
    let port = Ports::reserve(1).unwrap();
    let nominate = format!(
        "mkdir new && cp tallyport-dev/network.toml new && tallyport amend --dir new new-replica 0-3 &&
        tallyport deploy archive --dir new $PWD/its-store &&
        tallyport amend nominate 0-3 --key $(cat new/replicas/0-3/key.pub) --address 127.0.0.1:{} &&
        cp tallyport-dev/network.toml new",
        port.first()
    );
    scratch.shell(&nominate).exits(0);
    let new = NetworkFolder::open(&scratch.path("new")).unwrap();
    let learner = LocalNetwork::start_held(BINARY.as_ref(), &new).unwrap();
    wait_for_backup(&folder, height(&scratch).unwrap());
    copy_archive(&scratch, "behind");
    let rebuild = |flags: &str| {
        scratch.run(&format!(
            "archive rebuild --shard 0 --archive behind --out rebuilt --json {flags}"
        ))
    };
    let caller = Caller::spending(&scratch, 0);
    eventually("it pays", || {
        caller.post("/v1/transfers", "rent", &payment("0:1", "1:1", 5)).status == 200
    });
    let has_it = "tallyport archive export --archive its-store --out rows --json";
    eventually("the learner has the payment", || scratch.shell(has_it).json()["entries"] == 2);

    lose_every_disk(&scratch, &folder);
    eventually("the learner is heard", || rebuild("").code == Some(1));
    refused(rebuild("--accept-loss"), "a learner has block");
    learner.stop();
    let replicas = scratch.replicas();
    // Their own store would give them later blocks.
    scratch.shell("rm -r tallyport-dev/archive/*").exits(0);
    LOST.replicas().for_each(|id| replicas.restart(id).unwrap());
    eventually("the gateway is heard", || rebuild("").code == Some(1));
    refused(rebuild(""), "has shown its replicas block");
    rebuild("--accept-loss").exits(0).says("has shown its replicas block");
}
