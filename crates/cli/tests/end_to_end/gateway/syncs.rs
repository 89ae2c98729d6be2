//! A gateway takes no request while a name that leads to its stores may not survive a power cut.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use super::caller::Process;
use crate::harness::Scratch;

/// Fails the first sync of a folder in which `$UNSYNCED` is a name.
const FAILING_SYNC: &str = r#"
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    static int failures;
    if (!faccessat(fd, getenv("UNSYNCED"), F_OK, 0) && !__sync_fetch_and_add(&failures, 1)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fsync, fd);
}
"#;

#[test]
fn a_first_start_ends_at_a_failed_sync_of_any_name_and_the_next_one_works() {
    let scratch = Scratch::new();
    let folder = scratch.create().path().join("gateways");
    let _dev = scratch.dev("--no-gateways");
    fs::write(scratch.path("sync.c"), FAILING_SYNC).unwrap();
    scratch.shell("cc -shared -fPIC -o sync.so sync.c").exits(0);
    let is_overlooked = |name: &&str| {
        let mut command = scratch.command("gateway --as 1 --listen 127.0.0.1:0");
        command.env("LD_PRELOAD", scratch.path("sync.so")).env("UNSYNCED", name);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(child.stdout.as_mut().unwrap()).lines().next();
        child.kill().unwrap();
        let complaint = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
        assert!(said.is_some() || complaint.contains("Input/output error"), "{name}: {complaint}");
        drop(Process::start(&scratch, "--as 1"));
        fs::remove_dir_all(&folder).unwrap();
        said.is_some()
    };
    let names = ["gateways", "1", "data", "answered"];
    assert_eq!(Vec::from_iter(names.into_iter().filter(is_overlooked)), [""; 0]);
}
