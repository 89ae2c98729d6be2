//! A mount that hangs, and one that is full. These tests need root.
//!
//! Each mount is in the namespace of one process, and ends with it.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread::{self, sleep},
    time::{Duration, Instant},
};

use serde_json::json;
use tallyport::ports::Ports;

use crate::{
    archive::past::{Past, days_ago},
    gateway::{
        caller::{Caller, leg},
        keeping::kept_by_gateway,
    },
    harness::{BINARY, ONE_SHARD, PATIENCE, Scratch, eventually, replica},
};

/// Mounts a file system at `mnt`, whose server is whoever has the other end of standard input.
const MOUNT_FUSE: &str = "mount -i -t fuse -o fd=0,rootmode=40000,user_id=0,group_id=0 hung mnt";

const MOUNT_SMALL: &str = "mount -t tmpfs -o size=4m small tallyport-dev/gateways/1/data";

/// `tallyport`, which ends with whatever started it, so that a test which fails leaves no mount behind.
const MORTAL: &str = "setpriv --pdeathsig KILL \"$0\"";

/// A line of shell with mounts of its own, in which `$0` is `tallyport`.
fn apart(scratch: &Scratch, line: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", line, BINARY]).current_dir(scratch.path(""));
    command
}

/// Tries a mount out. If it fails, says that the test is skipped, where the test runner cannot hide that.
fn can_mount(command: &mut Command, what: &str) -> bool {
    let can = command.output().is_ok_and(|it| it.status.success());
    if !can {
        _ = writeln!(io::stderr(), "NOT RUN: the test of {what}, which needs root to mount.");
    }
    can
}

/// A process, until it is dropped.
struct Running {
    child: Child,
    /// Its mount hangs for as long as this is open.
    fuse: Option<File>,
}

impl Running {
    /// Waits for the next gateway that this shell starts. The shell's output stays open if that one ends.
    fn starts(&mut self) -> impl Fn() + use<> {
        let mut lines = BufReader::new(self.child.stdout.take().unwrap()).lines();
        let (tell, said) = mpsc::channel();
        thread::spawn(move || lines.try_for_each(|line| tell.send(line.ok()?).ok()));
        move || assert!(said.recv_timeout(PATIENCE).expect("it did not start").contains("ready"))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.fuse = None;
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn within(seconds: u64, mut holds: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while Instant::now() < deadline {
        if holds() {
            return true;
        }
        sleep(Duration::from_millis(100));
    }
    false
}

/// It hangs as NFS does when its server is gone.
#[test]
fn three_replicas_start_again_while_the_mount_of_their_store_hangs() {
    let scratch = Scratch::new();
    fs::create_dir_all(scratch.path("mnt/archive")).unwrap();
    let open_fuse = || File::options().read(true).write(true).open("/dev/fuse");
    let fuse = open_fuse().map_or(Stdio::null(), Stdio::from);
    if !can_mount(apart(&scratch, MOUNT_FUSE).stdin(fuse), "a store that hangs") {
        return;
    }
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --archive mnt/archive"));
    let (replicas, restarted) = (scratch.replicas(), ["0-0", "0-1", "0-2"]);
    restarted.iter().for_each(|name| replicas.kill(replica(name)).unwrap());

    let log = |name| scratch.path(&format!("{name}.log"));
    let _restarted = restarted.map(|name| {
        let line =
            format!("{MOUNT_FUSE} && exec \"$0\" replica tallyport-dev/replicas/{name} </dev/null");
        let (mut command, fuse) = (apart(&scratch, &line), open_fuse().unwrap());
        command.stdin(fuse.try_clone().unwrap()).stderr(File::create(log(name)).unwrap());
        Running { child: command.spawn().unwrap(), fuse: Some(fuse) }
    });
    let logs = || restarted.map(|name| fs::read_to_string(log(name)).unwrap());
    let are_back = within(40, || logs().iter().all(|it| it.contains("voting")));
    assert!(are_back, "they do not vote, and have logged {:?}", logs());
    scratch.run("transfer --from 1:1=1.00 --to 2:1=1.00").exits(0);
}

/// The replica has a segment that its store does not take, so it is still waiting when the room comes.
#[test]
fn a_replica_does_not_die_of_a_disk_that_has_room_again() {
    const FOLDER: &str = "tallyport-dev/replicas/0-0";
    let mount = format!("mount -t tmpfs -o size=1m small {FOLDER}/data");
    let grow = format!("mount -o remount,size=128m {FOLDER}/data");
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    if !can_mount(
        &mut apart(&scratch, &format!("{mount} && {grow} && {MORTAL} --help")),
        "a replica's full disk",
    ) {
        return;
    }
    past.pay_at([days_ago(1)]);
    fs::rename(past.segment_path(0), scratch.path("history-000000000000")).unwrap();
    scratch.shell("rm -r tallyport-dev/archive && touch tallyport-dev/archive").exits(0);
    let fill = format!("cp history-* {FOLDER}/data && ! cat /dev/zero >{FOLDER}/data/filler 2>&-");
    let start = format!("{MORTAL} replica {FOLDER} 2>replica.log");
    let line = format!("{mount} && {fill} && {{ {start} & read grow && {grow} && wait; }}");
    let child = apart(&scratch, &line).stdin(Stdio::piped()).spawn().unwrap();
    let mut shell = Running { child, fuse: None };
    let mut orders = shell.child.stdin.take().unwrap();
    let mut await_log = |words: &str| {
        eventually(words, || {
            let log = fs::read_to_string(scratch.path("replica.log")).unwrap_or_default();
            assert_eq!(shell.child.try_wait().unwrap(), None, "{log}");
            log.contains(words)
        });
    };
    await_log("the disk is full");
    writeln!(orders, "grow").unwrap();
    await_log("recovered");
}

#[test]
fn a_gateway_whose_disk_is_full_goes_on_and_says_that_it_is_not_ready() {
    let scratch = Scratch::new();
    let data = scratch.create().path().join("gateways/1/data");
    fs::create_dir_all(&data).unwrap();
    if !can_mount(&mut apart(&scratch, MOUNT_SMALL), "a gateway's full disk") {
        return;
    }
    let _dev = scratch.dev("--no-gateways");
    let line = format!("{MOUNT_SMALL} && exec \"$0\" gateway --as 1 --listen 127.0.0.1:0");
    let child = apart(&scratch, &line).stdout(Stdio::piped()).spawn().unwrap();
    let (mut gateway, mut said) = (Running { child, fuse: None }, String::new());
    BufReader::new(gateway.child.stdout.as_mut().unwrap()).read_line(&mut said).unwrap();
    assert!(said.contains("ready"), "the gateway did not start");
    let caller = Caller::spending(&scratch, 1);
    eventually("it is ready", || caller.get("/readyz").status == 200);

    let filler = format!("/proc/{}/root{}/filler", gateway.child.id(), data.display());
    let filled = fs::write(filler, vec![1; 8 << 20]);
    assert_eq!(filled.unwrap_err().kind(), io::ErrorKind::StorageFull);
    // A transfer that waits for a signature must be kept on the disk.
    let joint = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("0:1", 2)] });
    for number in 0..100 {
        let reply = caller.try_post("/v1/transfers", &number.to_string(), &joint);
        let status = reply.expect("the gateway has ended").status;
        assert!([202, 429, 503].contains(&status), "a joint transfer got a {status}");
    }
    assert!(within(20, || caller.get("/readyz").status == 503), "it says that it is ready");
    assert_eq!(gateway.child.try_wait().unwrap(), None);
}

/// The whole of the gateway's folder is on the small disk, and the shell starts it again when it is killed.
#[test]
fn a_gateway_starts_on_a_full_disk_and_comes_back_by_itself_once_there_is_room() {
    const MOUNT: &str = "mount -t tmpfs -o size=4m small tallyport-dev/gateways/1";
    let (scratch, port) = (Scratch::new(), Ports::reserve(1).unwrap());
    let folder = scratch.create().path().join("gateways/1");
    fs::create_dir_all(&folder).unwrap();
    if !can_mount(
        &mut apart(&scratch, &format!("{MOUNT} && {MORTAL} --help")),
        "a gateway's start on a full disk",
    ) {
        return;
    }
    let _dev = scratch.dev("--no-gateways");
    let start = format!("{MORTAL} gateway --as 1 --listen 127.0.0.1:{}", port.first());
    let line =
        format!("{MOUNT} && {{ {start} & read again && kill -9 $! && wait && exec {start}; }}");
    let mut command = apart(&scratch, &line);
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut shell = Running { child, fuse: None };
    let await_start = shell.starts();
    await_start();
    let inside = format!("/proc/{}/root{}", shell.child.id(), folder.display());
    let caller = Caller::with(&scratch, &format!("{inside}/../.."), 1, "spend.token");

    let filler = format!("{inside}/filler");
    let fill = || fs::write(&filler, vec![1; 8 << 20]).unwrap_err();
    let is_ready = || caller.get("/readyz").status == 200;
    let joint = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("0:1", 2)] });
    let propose = |name: &str| caller.post("/v1/transfers", name, &joint);
    let overfill = |name: &str| {
        fill();
        assert!((0..1_000).any(|number| propose(&format!("{name}{number}")).status == 503));
        eventually("it says why", || caller.get("/readyz").text().contains("disk is full"));
    };
    eventually("it is ready", is_ready);
    let first = propose("first").is(202);

    overfill("early");
    caller.pay("rent", "1:1", "2:1", 100).is(200);
    fs::remove_file(&filler).unwrap();
    eventually("it is ready again", is_ready);
    let second = propose("second").is(202);

    overfill("late");
    writeln!(shell.child.stdin.as_ref().unwrap(), "again").unwrap();
    await_start();
    eventually("it says why", || caller.get("/readyz").text().contains("disk is full"));
    caller.pay("fees", "1:1", "2:1", 100).is(200);
    fs::remove_file(&filler).unwrap();
    eventually("it is ready after its start", is_ready);
    for accepted in [first, second] {
        caller.get(&format!("/v1/transfers/{}", accepted["id"].as_str().unwrap())).is(200);
    }
    propose("third").is(202);
}

/// A folder takes no block of a tmpfs, so its inodes are used up.
#[test]
fn a_gateway_that_has_lost_its_data_starts_on_a_full_disk() {
    const MOUNT: &str = "mount -t tmpfs -o size=4m,nr_inodes=200 small tallyport-dev/gateways/1";
    let (scratch, port) = (Scratch::new(), Ports::reserve(1).unwrap());
    let folder = scratch.create().path().join("gateways/1");
    fs::create_dir_all(&folder).unwrap();
    if !can_mount(
        &mut apart(&scratch, &format!("{MOUNT} && {MORTAL} --help")),
        "a start without data",
    ) {
        return;
    }
    let _dev = scratch.dev("--no-gateways");
    let start = format!("{MORTAL} gateway --as 1 --listen 127.0.0.1:{}", port.first());
    let fill = "(cd tallyport-dev/gateways/1 && rm -r data && mkdir filler && cd filler \
        && ! seq 200 | xargs touch 2>/dev/null)";
    let line = format!(
        "{MOUNT} && {{ {start} & read again && kill -9 $! && wait && {fill} && exec {start}; }}"
    );
    let child = apart(&scratch, &line).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let mut shell = Running { child: child.unwrap(), fuse: None };
    let await_start = shell.starts();
    await_start();
    writeln!(shell.child.stdin.as_ref().unwrap(), "again").unwrap();
    await_start();

    let inside = format!("/proc/{}/root{}", shell.child.id(), folder.display());
    let caller = Caller::with(&scratch, &format!("{inside}/../.."), 1, "spend.token");
    caller.pay("rent", "1:1", "2:1", 100).is(200);
    assert_eq!(caller.get("/readyz").status, 503);
    fs::remove_dir_all(format!("{inside}/filler")).unwrap();
    eventually("it is ready", || caller.get("/readyz").status == 200);
    assert!(fs::read(format!("{inside}/data/height")).unwrap().iter().any(|&byte| byte != 0));
}

/// The gateway's disk is thin: its image is on a file system that fills up, so a sync fails although the
/// disk has room. Mounting it again empties the kernel's cache of it, as a power cut does.
#[test]
fn a_gateway_whose_sync_once_failed_keeps_its_later_202s_through_a_power_cut() {
    const MAKE: &str = "mount -t tmpfs -o size=16m pool pool && truncate -s 64m pool/image \
        && mkfs.ext4 -q -b 4096 -O ^has_journal -e continue -E lazy_itable_init=0 pool/image";
    const MOUNT: &str = "mount -o loop pool/image tallyport-dev/gateways/1/data";
    let (scratch, port) = (Scratch::new(), Ports::reserve(1).unwrap());
    fs::create_dir_all(scratch.create().path().join("gateways/1/data")).unwrap();
    fs::create_dir(scratch.path("pool")).unwrap();
    if !can_mount(
        &mut apart(&scratch, &format!("{MAKE} && {MOUNT} && {MORTAL} --help")),
        "a sync that fails",
    ) {
        return;
    }
    let _dev = scratch.dev("--no-gateways");
    let start = format!("{MORTAL} gateway --as 1 --listen 127.0.0.1:{}", port.first());
    let cut = "read cut && kill -9 $! && wait && umount tallyport-dev/gateways/1/data";
    let line = format!("{MAKE} && {MOUNT} && {{ {start} & {cut} && {MOUNT} && exec {start}; }}");
    let mut command = apart(&scratch, &line);
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut shell = Running { child, fuse: None };
    let await_start = shell.starts();
    await_start();
    let caller = Caller::spending(&scratch, 1);
    let joint = json!({ "debits": [leg("1:1", 1), leg("2:1", 1)], "credits": [leg("0:1", 2)] });
    let propose = |name: &str| caller.post("/v1/transfers", name, &joint);
    let insist = |name: &str| {
        eventually("it is accepted", || propose(name).status == 202);
        propose(name).is(202)
    };
    let first = insist("first");

    let filler =
        format!("/proc/{}/root{}", shell.child.id(), scratch.path("pool/filler").display());
    fs::write(&filler, vec![1; 16 << 20]).unwrap_err();
    // It takes several pages, and later writes touch only the last.
    let amounts = (0..998).map(|member| (member, u64::from(rand::random::<u32>()) + 1));
    let credits = Vec::from_iter(amounts.map(|(it, amount)| leg(&format!("0:{it}"), amount)));
    let total = credits.iter().map(|it| it["amount"].as_u64().unwrap()).sum::<u64>();
    let long = json!({ "debits": [leg("1:1", total - 1), leg("2:1", 1)], "credits": credits });
    let mut names = (0..).map(|number| format!("long{number}"));
    eventually("a sync fails", || {
        let reply = caller.post("/v1/transfers", &names.next().unwrap(), &long);
        reply.status == 503 && reply.text().contains("store")
    });
    fs::remove_file(&filler).unwrap();
    let later = Vec::from_iter((0..10).map(|number| insist(&format!("later{number}"))));

    writeln!(shell.child.stdin.as_ref().unwrap(), "cut").unwrap();
    await_start();
    for accepted in [first].iter().chain(&later) {
        caller.get(&format!("/v1/transfers/{}", accepted["id"].as_str().unwrap())).is(200);
    }
}

/// A copy of the disk's image has what a power cut would leave.
#[test]
fn each_folder_of_a_provider_has_its_last_payments_header_after_a_power_cut() {
    const MOUNT: &str = "truncate -s 512m image && mkfs.ext4 -q -F -E lazy_itable_init=0 image \
        && mount -o loop,commit=600 image tallyport-dev/gateways";
    let scratch = Scratch::new();
    let folder = scratch.create().path().join("gateways");
    [&folder, &scratch.path("left")].into_iter().for_each(|it| fs::create_dir_all(it).unwrap());
    if !can_mount(&mut apart(&scratch, &format!("{MOUNT} && rm image")), "a provider's power cut") {
        return;
    }
    let _dev = scratch.dev("--no-gateways");
    let line = format!("{MOUNT} && exec {MORTAL} gateway --as 0,1,2,3 --listen 127.0.0.1:0");
    let child = apart(&scratch, &line).stdout(Stdio::piped()).spawn().unwrap();
    let mut gateway = Running { child, fuse: None };
    gateway.starts()();
    let inside = format!("/proc/{}/root{}/..", gateway.child.id(), folder.display());
    let paid = [0, 1, 2, 3].map(|id| {
        let caller = Caller::with(&scratch, &inside, id, "spend.token");
        caller.pay("rent", &format!("{id}:1"), &format!("{id}:2"), 100).is(200);
        caller.get("/v1/statement").is(200)["data"][0]["height"].as_u64().unwrap()
    });

    let cut = "cp image cut && mount -o loop cut left && cp -r --parents left/*/data/height tallyport-dev";
    let ran = apart(&scratch, cut).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    let kept =
        [0, 1, 2, 3].map(|id| kept_by_gateway(&scratch, &format!("tallyport-dev/left/{id}")));
    let has_it = |(kept, paid): (&Option<u64>, u64)| *kept >= Some(paid);
    assert!(kept.iter().zip(paid).all(has_it), "blocks {paid:?} paid, and they have {kept:?}");
}

#[test]
fn a_power_cut_does_not_bring_back_an_abort_to_the_file_of_a_transfer_that_has_paid() {
    assert_abort_stays_away("true");
}

/// That run was killed before it had synced the folder.
#[test]
fn nor_one_that_a_run_in_between_has_removed() {
    assert_abort_stays_away("rm proofs/2.receipt");
}

/// The folder can be written and not read, so it cannot be synced. The first of the two runs removes the abort.
#[test]
fn a_transfer_that_stopped_at_a_failed_sync_of_its_receipt_stops_there_again() {
    const BOUND: &str = "setpriv --inh-caps -all --bounding-set -dac_override,-dac_read_search";
    let scratch = Scratch::new();
    fs::create_dir(scratch.path("proofs")).unwrap();
    let binds = format!("mkdir -m 300 shut && {BOUND} \"$0\" --help && ! {BOUND} ls shut");
    if !can_mount(&mut apart(&scratch, &binds), "a folder that is not synced") {
        return;
    }
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay =
        format!("{MORTAL} transfer --from 0:1=1 --to 1:99=1 --receipt proofs/pay --timeout 600");
    let stops = format!("{BOUND} {pay} 2>&1 | grep 'cannot clear away'");
    let steps = [
        &format!("{{ {pay}; [ $? = 1 ]; }}"),
        "chmod 300 proofs",
        &format!("{MORTAL} account open 1:99 --timeout 600"),
        &stops,
        &stops,
    ];
    let ran = apart(&scratch, &steps.join(" && ")).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
}

/// A payment is declined, and made by a later call. A copy of the disk's image has what a power cut would leave.
fn assert_abort_stays_away(in_between: &str) {
    const MOUNT: &str = "truncate -s 16m image && mkfs.ext4 -q -F -E lazy_itable_init=0 image \
        && mount -o loop,commit=600 image proofs";
    let scratch = Scratch::new();
    ["proofs", "left"].into_iter().for_each(|it| fs::create_dir(scratch.path(it)).unwrap());
    if !can_mount(&mut apart(&scratch, &format!("{MOUNT} && rm image")), "a removed receipt") {
        return;
    }
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = format!("{MORTAL} transfer --from 0:1=1 --to 1:99=1 --receipt proofs/2.receipt");
    let steps = [
        MOUNT,
        &format!("{{ {pay} --timeout 600; [ $? = 1 ]; }}"),
        "cp proofs/2.receipt abort && sync -f proofs",
        in_between,
        &format!("{MORTAL} account open 1:99 --timeout 600"),
        &format!("{pay} --timeout 600"),
        "cp image cut && mount -o loop cut left",
        "! cmp abort left/2.receipt",
    ];
    let ran = apart(&scratch, &steps.join(" && ")).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
}
