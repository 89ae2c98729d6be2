//! Disks that are replaced or seeded one after another, as fast as the runbook allows.

use std::{fs, net::TcpListener};

use tallyport::folder::NetworkFolder;
use tallyport_protocol::{ReplicaId, ShardId};
use tallyport_replica::default_monitor;

use super::load::{Load, create};
use crate::{
    harness::{Scratch, eventually},
    monitoring::get,
};

const SHARD: ShardId = ShardId(0);

/// So that a replica with an empty disk needs a snapshot.
const SHORT_LOGS: [(&str, i64); 2] =
    [("snapshot_interval_bytes", 1 << 20), ("log_segment_bytes", 64 << 10)];

/// Some of a replica's gauges, from one answer.
fn gauges<const N: usize>(
    folder: &NetworkFolder,
    id: ReplicaId,
    names: [&str; N],
) -> [Option<u64>; N] {
    let metrics = get(&default_monitor(folder.network(), id), "/metrics");
    names.map(|name| {
        let start = format!("tallyport_replica_{name}{{");
        metrics.lines().find(|line| line.starts_with(&start))?.rsplit(' ').next()?.parse().ok()
    })
}

fn replace_every_disk(scratch: &Scratch, folder: &NetworkFolder) {
    let _dev = scratch.dev("--no-gateways");
    let (mut load, replicas) = (Load::start(folder), scratch.replicas());
    load.commit(2_000);
    for id in SHARD.replicas() {
        replicas.kill(id).unwrap();
        fs::remove_dir_all(folder.replica_path(id).join("data")).unwrap();
        replicas.restart(id).unwrap();
        eventually("the next disk may be replaced", || {
            gauges(folder, id, ["ready", "archive_missing_segments"]) == [Some(1), Some(0)]
        });
    }
    folder.replicas().for_each(|id| replicas.kill(id).unwrap());
    folder.replicas().for_each(|id| replicas.restart(id).unwrap());
    load.stop();
    load.assert_nothing_is_lost();
}

#[test]
fn all_seven_disks_are_replaced_under_load_and_then_every_replica_is_killed() {
    let scratch = Scratch::new();
    replace_every_disk(&scratch, &create(&scratch, &SHORT_LOGS));
}

#[test]
fn that_loses_nothing_while_the_store_hangs_either() {
    let (scratch, silent) = (Scratch::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (folder, bucket) = (create(&scratch, &SHORT_LOGS), scratch.path("bucket.toml"));
    let endpoint = format!("endpoint = 'http://{}'", silent.local_addr().unwrap());
    let lines = ["url = 's3://bucket'", &endpoint, "allow_http = true", "skip_signature = true"];
    fs::write(&bucket, lines.join("\n")).unwrap();
    for file in SHARD.replicas().map(|id| folder.replica_path(id).join("replica.toml")) {
        let mut settings: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
        settings["archive"] = bucket.to_str().unwrap().into();
        fs::write(&file, settings.to_string()).unwrap();
    }
    replace_every_disk(&scratch, &folder);
}

/// The backup has begun again with a snapshot, as in a new store, so it lacks the payment's block.
#[test]
fn seeding_every_replica_keeps_the_history_that_was_only_in_their_logs() {
    let scratch = Scratch::new();
    let (folder, _dev) = (create(&scratch, &[]), scratch.dev("--no-gateways"));
    let backup =
        folder.path().join(format!("archive/{:.16}/0/backup", folder.network().id().to_string()));
    let height = |id| gauges(&folder, id, ["height"])[0].unwrap_or(0);
    eventually("there is a backup", || backup.join("head").exists());
    let paid = scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00", 0);
    let mut reached = 0;
    eventually("a replica answers", || {
        reached = SHARD.replicas().map(height).max().unwrap();
        reached > 0
    });
    eventually("all have the payment", || SHARD.replicas().all(|id| height(id) > reached + 2));
    eventually("the backup is gone", || fs::remove_dir_all(&backup).is_ok());
    eventually("it has a new snapshot", || {
        let is_snapshot = |name: &str| name.starts_with("snapshot") && !name.contains('#');
        let mut objects = backup.read_dir().into_iter().flatten().flatten();
        let has_one = objects.any(|it| it.file_name().to_str().is_some_and(is_snapshot));
        if !has_one {
            // A log upload that was under way may have written the old backup's head again.
            _ = fs::remove_file(backup.join("head"));
        }
        has_one
    });

    let replicas = scratch.replicas();
    SHARD.replicas().for_each(|id| replicas.kill(id).unwrap());
    for id in SHARD.replicas() {
        scratch.run(&format!("archive seed {id}")).exits(0);
    }
    SHARD.replicas().for_each(|id| replicas.restart(id).unwrap());
    scratch.json(&format!("lookup {} --as 0 --timeout 60", paid["id"].as_str().unwrap()), 0);
}

/// The copy stands for the store of a replica that has been retired.
#[test]
fn a_store_that_the_running_shard_has_left_behind_is_not_called_flawed() {
    let scratch = Scratch::new();
    let (folder, _dev) = (create(&scratch, &[]), scratch.dev("--no-gateways"));
    let own = folder.path().join(format!("archive/{:.16}/0", folder.network().id().to_string()));
    eventually("there is a backup", || own.join("backup/head").exists());
    // An object that is being written may go during the copy.
    scratch
        .shell(&format!("cp -r {:?} left || test -d left", folder.path().join("archive")))
        .exits(0);
    scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00", 0);
    eventually("a segment has ended", || own.join("segments/000000/000/000").exists());

    let export = "archive export --live --out all";
    let behind = scratch.run(&format!("{export} --archive left"));
    behind.exits(3).says("segment 0 has not reached this store");
    assert_eq!(scratch.json(export, 0)["entries"], 2);
}
