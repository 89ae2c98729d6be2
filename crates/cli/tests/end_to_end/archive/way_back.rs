//! The runbook's ways back from the archive's backup, with the runbook's own commands.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use serde_json::Value;
use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Config, health};
use tallyport_known_issue::known_issue;
use tallyport_protocol::{Network, ShardId};
use tokio::runtime::Runtime;

use super::{
    load::{Load, create},
    past::{Past, days_ago},
    verify::flip_a_bit,
};
use crate::harness::{Ran, Scratch, eventually};

const RUNBOOK: &str = include_str!("../../../../../docs/runbook.md");

const LOST: ShardId = ShardId(0);

/// Runs the runbook's `tallyport archive VERB`, with these variables set.
fn follow(scratch: &Scratch, verb: &str, variables: &str) -> Ran {
    let start = format!("tallyport archive {verb} ");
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

    let last = rebuild(&scratch, &mut load);
    scratch.run("archive resume rebuilt/0.backup").exits(2).says("--accept-loss-after");
    follow(&scratch, "resume", "HEIGHT=1").exits(2).says(&format!("ends at block {last}"));
    let resume = |height| follow(&scratch, "resume", &format!("HEIGHT={height}"));
    resume(last).exits(0);
    resume(last).exits(2).says("has data");
    let replicas = scratch.replicas();
    LOST.replicas().for_each(|id| replicas.restart(id).unwrap());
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
    resume(rebuild(&scratch, &mut load)).exits(0);
    LOST.replicas().for_each(|id| replicas.restart(id).unwrap());
    load.commit(500);
    load.stop();

    load.assert_nothing_is_lost();
    assert_eq!(scratch.abort_reason("transfer --from 0:99=1.00 --to 1:1=1.00"), "account_frozen");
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

    let last = rebuild(&scratch, &mut load);
    follow(&scratch, "resume", &format!("HEIGHT={last}")).exits(0);
    let replicas = scratch.replicas();
    LOST.replicas().for_each(|id| replicas.restart(id).unwrap());
    eventually("it is in epoch 2", || {
        scratch.run("status --json").json()["shards"][0]["epoch"] == 2
    });
    for payee in ["2:1", "3:1"] {
        let reason = scratch.abort_reason(&format!("transfer --from 0:1=1.00 --to {payee}=1.00"));
        assert_eq!(reason, "cooperative_suspended");
    }
    load.assert_nothing_is_lost();
    scratch.json("archive verify --live", 0);
}

fn install_manifest(scratch: &Scratch) {
    scratch.shell("cp rebuilt/network.toml tallyport-dev").exits(0);
}

/// Returns the height that the shard is rebuilt to, with all of its history.
fn rebuild(scratch: &Scratch, load: &mut Load) -> u64 {
    let first = follow(scratch, "rebuild", "RECEIPTS=last.receipt").exits(0).json();
    assert_eq!(first["shards"][0]["file"], Value::Null);
    let confirm = || follow(scratch, "rebuild", "RECEIPTS='last.receipt --confirm'");
    confirm().exits(2).says("the manifest does not say");
    install_manifest(scratch);
    load.reread_manifest();
    let replicas = scratch.replicas();
    let restart = |id| {
        replicas.kill(id).unwrap();
        replicas.restart(id).unwrap();
    };
    ShardId(1).replicas().take(4).for_each(restart);
    confirm().exits(3).says("shard 1 may still take");
    ShardId(1).replicas().skip(4).for_each(restart);
    eventually("shard 1 is back", || {
        scratch.run("status --json").json()["shards"][1]["voting"] == 7
    });
    let rebuilt = confirm().exits(0).json();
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
    let rebuild =
        |variables| follow(&scratch, "rebuild", &format!("RECEIPTS=old.receipt {variables}"));
    refused(rebuild("STORE=before-local"), "a replica that still runs");

    lose_every_disk(&scratch, &folder);
    refused(rebuild("STORE=before-crossing"), "Shard 1 took messages");
    refused(rebuild("STORE=before-local RECEIPTS=new.receipt"), "a receipt has block");
    copy_archive(&scratch, "sound");
    let shipments = backup(&folder, "blocks");
    shipments[..shipments.len() - 1].iter().for_each(|file| flip_a_bit(file));
    refused(rebuild(""), "a backup has block");
    assert!(!scratch.path("rebuilt").exists());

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
    resume().exits(2).says("manifest does not say that shard 0 resumes");
    install_manifest(&scratch);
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
    install_manifest(&scratch);
    resume().exits(0);
}

#[test]
fn a_disk_and_a_manifest_must_agree_on_whether_their_shard_has_resumed() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive seed 0-3", 0);
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    scratch.shell("cp tallyport-dev/network.toml old.toml").exits(0);
    install_manifest(&scratch);
    let start = || scratch.run("replica tallyport-dev/replicas/0-3");
    start().exits(2).says("other resumes");

    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    scratch.json("archive resume rebuilt/0.backup --accept-loss-after 2", 0);
    scratch.shell("cp old.toml tallyport-dev/network.toml").exits(0);
    start().exits(2).says("other resumes");
}

/// The shard may have certified anything in between, and no store need have heard of it.
#[test]
fn a_second_loss_needs_a_resume_of_its_own_though_the_store_has_nothing_later() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    let rebuild = "archive rebuild --shard 0 --out rebuilt";
    let lose_and_resume = || {
        scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
        scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2")
    };
    scratch.json(rebuild, 0);
    install_manifest(&scratch);
    lose_and_resume().exits(0);
    lose_and_resume().exits(1).says("has resumed under this manifest before");

    // The second run alone writes a new file, and voids nothing.
    scratch.json(&format!("{rebuild} --confirm"), 0);
    let resume = || scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2");
    resume().exits(1).says("has resumed under this manifest before");

    // Nor does the old file stand in for the one that the other shards must confirm.
    scratch.shell("cp rebuilt/0.backup old.backup").exits(0);
    scratch.json(rebuild, 0);
    install_manifest(&scratch);
    scratch.run("archive resume old.backup --accept-loss-after 2").exits(2).says("other resumes");
    resume().exits(0);
}

#[test]
fn so_does_one_in_which_the_store_is_lost_too() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    install_manifest(&scratch);
    scratch.shell("cp -r tallyport-dev/archive old-archive").exits(0);
    let lose_and_resume = || {
        scratch.shell("rm -r tallyport-dev/replicas/*/data tallyport-dev/archive").exits(0);
        scratch.shell("cp -r old-archive tallyport-dev/archive").exits(0);
        scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2")
    };
    lose_and_resume().exits(0);
    lose_and_resume().says("has resumed under this manifest before");
}

/// Makes a copy of the network's folder that has only these replicas.
fn party(scratch: &Scratch, name: &str, replicas: &str) {
    let keep =
        format!("for id in {replicas}; do cp -r tallyport-dev/replicas/$id {name}/replicas; done");
    scratch
        .shell(&format!(
            "rm -rf {name}; cp -r tallyport-dev {name}; rm -rf {name}/replicas/*; {keep}"
        ))
        .exits(0);
}

/// The operator's whole machine is lost each time, with its store, and comes back from an old copy.
#[test]
fn nothing_that_is_left_after_a_second_loss_can_resume_under_the_first_signing_id() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.shell("rm -r tallyport-dev/replicas/*/data").exits(0);
    party(&scratch, "auditor", "");
    let lose_the_machine = || party(&scratch, "operator", "0-0 0-1 0-2 0-3 0-4");
    let draw = || {
        let drawn = follow(&scratch, "voucher", "DIR=operator").exits(0).json();
        let vouchers = drawn["vouchers"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        Vec::from_iter(vouchers.map(str::to_owned))
    };
    let rebuild = |vouchers: &[String]| {
        let given = format!("--voucher {} --archive tallyport-dev/archive", vouchers.join(" "));
        scratch.run(&format!("archive rebuild --dir auditor --shard 0 {given} --out rebuilt"))
    };
    let resume = || {
        scratch.shell("cp rebuilt/network.toml operator").exits(0);
        follow(&scratch, "resume", "DIR=operator HEIGHT=2")
    };
    let signing_id = || {
        let manifest = fs::read_to_string(scratch.path("rebuilt/network.toml")).unwrap();
        Network::from_toml(&manifest).unwrap().signing_id(LOST, u64::MAX)
    };

    lose_the_machine();
    let vouchers = draw();
    rebuild(&vouchers[..4]).exits(2).says("needs the vouchers of 5 replicas");
    rebuild(&vouchers).exits(0);
    // To draw again does no harm.
    draw();
    resume().exits(0);
    let first = signing_id();
    scratch.shell("cp rebuilt/network.toml first.toml").exits(0);

    lose_the_machine();
    resume().exits(1).says("has no voucher that the manifest names");
    let new_vouchers = draw();
    resume().exits(1).says("has no voucher that the manifest names");

    // Even an auditor that has forgotten the first resume does not come to the same signing id.
    rebuild(&new_vouchers).exits(0);
    assert_ne!(signing_id(), first);
    scratch.shell("cp first.toml auditor/network.toml").exits(0);
    rebuild(&vouchers).exits(2).says("drawn for an earlier resume");
    rebuild(&new_vouchers).exits(0);
    resume().exits(0);
}

#[test]
fn nor_can_a_copy_from_between_drawing_and_resuming_though_the_store_is_lost() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    install_manifest(&scratch);
    scratch.shell("rm -r tallyport-dev/replicas/*/data; cp -a tallyport-dev copy").exits(0);
    let resume = || scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2");
    resume().exits(0);
    scratch.shell("rm -r tallyport-dev/replicas/*/data tallyport-dev/archive").exits(0);
    scratch.shell("cp -a copy/. tallyport-dev").exits(0);
    resume().exits(1).says("has no voucher that the manifest names");
}

/// Hard links stand in for an image of the disk, which no file can tell from the original.
#[test]
fn a_voucher_that_a_copy_has_brought_back_is_refused_by_the_store() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    install_manifest(&scratch);
    scratch
        .shell("rm -r tallyport-dev/replicas/*/data; cp -al tallyport-dev/replicas copy")
        .exits(0);
    let resume = || scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2");
    resume().exits(0);
    scratch.shell("rm -r tallyport-dev/replicas; mv copy tallyport-dev/replicas").exits(0);
    resume().exits(1).says("has resumed under this manifest before");
}

/// The second command sees all that the first did. The shard may have certified anything in between, and
/// under one signing id those blocks stay valid beside the ones that replace them.
#[test]
#[known_issue(L12)]
fn images_of_a_shards_disks_do_not_resume_twice_though_the_store_is_lost_too() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    install_manifest(&scratch);
    scratch.shell("rm -r tallyport-dev/replicas/*/data; cp -al tallyport-dev image").exits(0);
    let resume = || scratch.run("archive resume rebuilt/0.backup --accept-loss-after 2");
    resume().exits(0);
    scratch.shell("rm -r tallyport-dev; mv image tallyport-dev").exits(0);
    resume().exits(1);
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

    follow(&scratch, "seed", "REPLICA=0-0").exits(2);
    for id in LOST.replicas() {
        replicas.kill(id).unwrap();
        follow(&scratch, "seed", &format!("REPLICA={id}")).exits(0);
        replicas.restart(id).unwrap();
    }
    load.commit(500);
    load.stop();
    load.assert_nothing_is_lost();
    scratch.json("audit", 0);
}
