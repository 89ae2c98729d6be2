//! Which real processes vote at once when they start again.

use std::{
    fs::{self, File},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    thread,
    time::{Duration, SystemTime},
};

use crate::harness::{ONE_SHARD, Scratch, eventually, replica};

const PAY: &str = "transfer --from 0:1=1.00 --to 1:1=1.00";

#[test]
fn a_replica_votes_at_once_only_on_the_log_and_in_the_folder_that_it_last_voted_with() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (replicas, victim) = (scratch.replicas(), replica("0-5"));
    let said = |word: &str| {
        let log = fs::read_to_string(replicas.folder().log_path(victim)).unwrap();
        Vec::from_iter(
            log.lines().filter(|line| line.contains(&format!("{word:?}"))).map(str::to_owned),
        )
    };
    let in_folder = |line: &str| {
        scratch.shell(&format!("cd tallyport-dev/replicas/0-5 && {line}")).exits(0);
    };
    // Starts it, lets it vote, and kills it.
    let is_quick = || {
        let before = said("voting").len();
        replicas.restart(victim).unwrap();
        eventually("it votes", || said("voting").len() > before);
        // With two others paused, the payment needs its votes.
        let others = ["0-0", "0-3"].map(replica);
        others.iter().for_each(|&id| replicas.pause(id).unwrap());
        scratch.json(PAY, 0);
        others.iter().for_each(|&id| replicas.resume(id).unwrap());
        replicas.kill(victim).unwrap();
        said("voting")[before].contains("by_the_marker")
    };
    eventually("it votes", || !said("voting").is_empty());
    assert!(is_quick() && is_quick());

    // Only the contents of its files go back, and it is started once where it can learn nothing of that.
    in_folder("cp -r data old");
    assert!(is_quick());
    in_folder("rm data/* && cp old/* data");
    let peers = || replicas.folder().replicas().filter(|&id| id != victim);
    peers().for_each(|id| replicas.pause(id).unwrap());
    let starts = said("recovered").len();
    replicas.restart(victim).unwrap();
    eventually("it has started", || said("recovered").len() > starts);
    replicas.kill(victim).unwrap();
    peers().for_each(|id| replicas.resume(id).unwrap());
    assert_eq!(said("by_the_marker").len(), 3);
    assert!(!is_quick(), "the disk is old");
    assert!(is_quick());

    // A program that knows of no marker writes its pid, and whatever else it did has been rolled back.
    in_folder("echo 4194305 > pid");
    assert!(!is_quick(), "another program has run");
    in_folder("cp -a data copy && rm -r data && mv copy data");
    assert!(!is_quick(), "the disk is a copy");
    assert!(is_quick());
    scratch.json("audit", 0);
}

#[test]
fn markers_are_private_and_those_of_deleted_networks_are_removed() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let user = rustix::process::geteuid().as_raw();
    let markers = PathBuf::from(format!("/dev/shm/tallyport-{user}"));
    assert_eq!(markers.metadata().unwrap().permissions().mode() & 0o777, 0o700);

    // A copy of a marker is one that no process has open. Its date is far ahead, which must not keep it.
    let pid = scratch.shell("cut -d ' ' -f 1 tallyport-dev/replicas/0-5/pid").exits(0).stdout;
    let files = fs::read_dir(format!("/proc/{}/fd", pid.trim())).unwrap().flatten();
    let marker = files.flat_map(|it| fs::read_link(it.path())).find(|it| it.starts_with(&markers));
    let leftover = markers.join(format!("leftover-{}", scratch.port()));
    fs::copy(marker.unwrap(), &leftover).unwrap();
    let next_year = SystemTime::now() + Duration::from_secs(365 * 86_400);
    File::open(&leftover).unwrap().set_modified(next_year).unwrap();
    eventually("it is gone", || {
        scratch.replicas().restart(replica("0-5")).unwrap();
        thread::sleep(Duration::from_secs(3));
        !leftover.exists()
    });
}
