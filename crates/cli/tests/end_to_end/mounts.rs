//! A mount that hangs, and one that is full. These tests need root.
//!
//! Each mount is in the namespace of one process, and ends with it.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use serde_json::json;
use tallyport_known_issue::known_issue;

use crate::{
    gateway::caller::{Caller, leg},
    harness::{BINARY, ONE_SHARD, Scratch, eventually, replica},
};

/// Mounts a file system at `mnt`, whose server is whoever has the other end of standard input.
const MOUNT_FUSE: &str = "mount -i -t fuse -o fd=0,rootmode=40000,user_id=0,group_id=0 hung mnt";

const MOUNT_SMALL: &str = "mount -t tmpfs -o size=4m small tallyport-dev/gateways/1/data";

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

#[test]
#[known_issue(H16)]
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
