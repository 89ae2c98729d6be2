//! One replica's process: a child of this one, or one that its `pid` file names.

use std::{
    ffi::OsStr,
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    process::Child,
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

const EXIT_POLL: Duration = Duration::from_millis(1);

/// A process that was running a replica when it was found.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Process(Pid);

impl Process {
    /// A child that has not been reaped, so that its pid is still its own.
    pub(crate) fn of(child: &Child) -> Self {
        Self(Pid::from_child(child))
    }

    /// The process that runs the replica in `folder`. A `pid` file outlives a killed replica and
    /// pids are used again, so the process counts only if its command line names the folder.
    pub(crate) fn find(folder: &Path) -> Option<Self> {
        let pid: u32 = fs::read_to_string(folder.join("pid")).ok()?.trim().parse().ok()?;
        let process = Self(Pid::from_raw(pid.try_into().ok()?)?);
        let folder = folder.canonicalize().ok()?;
        let names_folder = |argument: &[u8]| {
            let path = process.proc("cwd").join(OsStr::from_bytes(argument));
            !argument.is_empty() && path.canonicalize().is_ok_and(|path| path == folder)
        };
        let command_line = fs::read(process.proc("cmdline")).ok()?;
        command_line.split(|&byte| byte == 0).any(names_folder).then_some(process)
    }

    pub(crate) fn pid(self) -> u32 {
        self.0.as_raw_pid().unsigned_abs()
    }

    /// Returns whether the process was there to take the signal.
    pub(crate) fn signal(self, signal: Signal) -> bool {
        kill_process(self.0, signal).is_ok()
    }

    /// Waits until the process has let go of its port and its folder. False at the deadline.
    pub(crate) fn wait_gone(self, deadline: Instant) -> bool {
        while !self.is_gone() {
            if Instant::now() >= deadline {
                return false;
            }
            thread::sleep(EXIT_POLL);
        }
        true
    }

    /// A process shows as a zombie once its first thread ends, but its files close with the last.
    fn is_gone(self) -> bool {
        let Ok(status) = fs::read_to_string(self.proc("status")) else { return true };
        status.contains("State:\tZ") && status.contains("Threads:\t1\n")
    }

    fn proc(self, entry: &str) -> PathBuf {
        format!("/proc/{}/{entry}", self.pid()).into()
    }
}
