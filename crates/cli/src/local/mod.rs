//! A network's replicas as processes on this machine.
//!
//! Whoever [starts](LocalNetwork::start) a network owns it: its replicas stop when the
//! [`LocalNetwork`] is dropped. They also exit if the owner is killed, because each watches a pipe
//! of which only the owner has the other end. Whoever [attaches](LocalNetwork::attach) to a
//! network can do all the same things to its replicas, and leaves them running.
//!
//! Nothing here restarts a replica unasked.

mod additions;
mod exit;
mod process;
mod readiness;
mod rotation;
mod successors;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs::{self, OpenOptions},
    io::{self, PipeReader, PipeWriter},
    mem,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, getpriority_process, setpriority_process};
use scheduler::Policy;
use tallyport_protocol::{PublicKey, ReplicaId};
use tallyport_replica::Whereabouts;

pub use self::{exit::Exit, readiness::Progress};
use self::{process::Process, rotation::Rotation};
use crate::{
    folder::{FolderLock, NetworkFolder},
    ports,
};

/// How much lower than their owner's the replicas' priority is.
const NICENESS: i32 = 10;

/// With more replicas than this for each core, they mostly wait for each other.
const CROWD: usize = 4;

/// How long a replica has to obey a signal. A sync to a busy disk cannot be interrupted.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// For how many milliseconds a server's allocator keeps freed memory. At its usual second, whatever a server
/// needs only now and then, such as for a segment, is given to the kernel and faulted in again each time.
pub const PURGE_DELAY: (&str, &str) = ("MIMALLOC_PURGE_DELAY", "10000");

/// The replicas of the network in one folder.
#[derive(Debug)]
pub struct LocalNetwork {
    binary: PathBuf,
    folder: NetworkFolder,
    children: Mutex<BTreeMap<ReplicaId, Started>>,
    stand_ins: Mutex<BTreeMap<ReplicaId, StandIn>>,
    /// The keys of the successors that have been started.
    successors: Mutex<BTreeSet<PublicKey>>,
    /// How many shards the network had when added ones were last looked for.
    shards: Mutex<usize>,
    ownership: Option<Ownership>,
    niceness: i32,
    is_crowded: bool,
}

/// A command that runs in place of `tallyport replica`, and is given the same further arguments.
#[derive(Clone, Debug)]
pub struct StandIn {
    /// The binary.
    pub program: PathBuf,
    /// What comes before the replica's folder.
    pub arguments: Vec<OsString>,
}

#[derive(Debug)]
struct Ownership {
    _lock: FolderLock,
    rotations: Mutex<Vec<Rotation>>,
    /// Every child's standard input. It ends when the writer closes, and nothing is ever written.
    lifeline: (PipeReader, PipeWriter),
}

#[derive(Debug)]
struct Started {
    child: Child,
    /// Where this run begins in the replica's log.
    log_offset: u64,
}

impl LocalNetwork {
    /// Starts every replica, as `binary replica FOLDER`. Starts none if one is running already or
    /// a port is taken.
    pub fn start(binary: &Path, folder: &NetworkFolder) -> Result<Self> {
        Self::start_with(binary, folder, BTreeMap::new())
    }

    /// Like [`Self::start`], with other commands for some replicas.
    pub fn start_with(
        binary: &Path,
        folder: &NetworkFolder,
        stand_ins: BTreeMap<ReplicaId, StandIn>,
    ) -> Result<Self> {
        let mut local = Self::attach(binary, folder);
        local.replace_stand_ins(stand_ins);
        let replicas = Vec::from_iter(folder.replicas());
        local.own(&replicas, replicas.len())?;
        Ok(local)
    }

    /// Starts only the replicas whose folders are here, and at this process's own priority.
    /// One that cannot listen, as after a move to another machine, holds no other up.
    pub fn start_held(binary: &Path, folder: &NetworkFolder) -> Result<Self> {
        let mut local = Self::attach(binary, folder);
        local.niceness = 0;
        local.own(&folder.held(), 1)?;
        Ok(local)
    }

    /// Starts none unless `needed` of them could listen.
    fn own(&mut self, replicas: &[ReplicaId], needed: usize) -> Result<()> {
        let folder = &self.folder;
        let lock = FolderLock::acquire(folder.path())?;
        if let Some((id, pid)) = self.pids().first_key_value() {
            bail!("replica {id} of {} is still running, as pid {pid}", folder.path().display());
        }
        let place = |&id: &ReplicaId| {
            let (path, key) = (folder.replica_path(id), folder.entry_of_held(id)?.key);
            Some((id, Whereabouts::read(&path, folder.network(), key).address))
        };
        folder.judge(|| {
            let checks = replicas.iter().map(|id| ports::check_some(place(id)));
            let (able, unable): (Vec<_>, Vec<_>) = checks.partition(Result::is_ok);
            if able.len() < needed { unable.into_iter().collect() } else { Ok(()) }
        })?;
        let rotations =
            vec![Rotation::start(replicas.iter().map(|&id| folder.log_path(id)).collect())];
        self.ownership =
            Some(Ownership { _lock: lock, rotations: rotations.into(), lifeline: io::pipe()? });
        replicas.iter().try_for_each(|&id| self.spawn(id))
    }

    /// Also rotates the log of a replica that has come since the start.
    pub(crate) fn rotate_log_of(&self, id: ReplicaId) {
        if let Some(Ownership { rotations, .. }) = &self.ownership {
            rotations.lock().push(Rotation::start(vec![self.folder.log_path(id)]));
        }
    }

    /// Takes hold of a network that another process started.
    pub fn attach(binary: &Path, folder: &NetworkFolder) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let is_crowded = folder.held().len() > cores * CROWD;
        let (binary, folder) = (binary.to_owned(), folder.clone());
        Self {
            shards: folder.network().shards().len().into(),
            binary,
            folder,
            children: Mutex::default(),
            stand_ins: Mutex::default(),
            successors: Mutex::default(),
            ownership: None,
            niceness: NICENESS,
            is_crowded,
        }
    }

    /// The network's folder.
    pub fn folder(&self) -> &NetworkFolder {
        &self.folder
    }

    /// A replica's process id, if it is running or paused.
    pub fn pid(&self, id: ReplicaId) -> Option<u32> {
        self.process(id).map(Process::pid)
    }

    /// The process ids of all that are running or paused.
    pub fn pids(&self) -> BTreeMap<ReplicaId, u32> {
        self.folder.replicas().filter_map(|id| Some((id, self.pid(id)?))).collect()
    }

    /// Kills a replica with SIGKILL, and waits until it is gone.
    pub fn kill(&self, id: ReplicaId) -> Result<()> {
        let process = self.signal(id, Signal::KILL)?;
        let started = self.children.lock().remove(&id);
        if let Some(Started { mut child, .. }) = started {
            child.wait()?;
        } else {
            ensure!(process.wait_gone(Instant::now() + EXIT_TIMEOUT), "replica {id} will not die");
        }
        Ok(())
    }

    /// Freezes a replica with SIGSTOP.
    pub fn pause(&self, id: ReplicaId) -> Result<()> {
        self.signal(id, Signal::STOP).map(drop)
    }

    /// Lets a paused replica go on.
    pub fn resume(&self, id: ReplicaId) -> Result<()> {
        self.signal(id, Signal::CONT).map(drop)
    }

    /// Starts a replica again, killing it first if it is still there.
    pub fn restart(&self, id: ReplicaId) -> Result<()> {
        if self.process(id).is_some() {
            self.kill(id)?;
        }
        self.spawn(id)
    }

    /// Says which replicas run another command from their next start on. Returns those that did.
    pub fn replace_stand_ins(&self, stand_ins: BTreeMap<ReplicaId, StandIn>) -> Vec<ReplicaId> {
        mem::replace(&mut *self.stand_ins.lock(), stand_ins).into_keys().collect()
    }

    /// A replica started from here that has ended by itself, and is not retired. Each is reported once.
    pub fn next_exit(&self) -> Option<Exit> {
        let mut children = self.children.lock();
        let (name, status) = (children.iter_mut())
            .filter_map(|(&id, started)| Some((id, started.child.try_wait().ok()??)))
            .find(|&(id, _)| !tallyport_replica::is_retired(&self.folder.replica_path(id)))?;
        let (replica, log_offset) = (name.seat(), children.remove(&name)?.log_offset);
        Some(Exit::new(replica, status, &self.folder.log_path(replica), log_offset))
    }

    /// Stops every replica, paused or not and whoever started it, and waits until all are gone.
    /// One that ignores SIGTERM for ten seconds is killed.
    pub fn stop(&self) {
        let names = self.folder.replicas().flat_map(|id| [id, id.guest()]);
        let mut left = Vec::from_iter(names.filter_map(|id| self.process(id)));
        for signal in [Signal::TERM, Signal::KILL] {
            left.retain(|process| process.signal(signal) && process.signal(Signal::CONT));
            let deadline = Instant::now() + EXIT_TIMEOUT;
            left.retain(|process| !process.wait_gone(deadline));
        }
        self.children.lock().retain(|_, started| matches!(started.child.try_wait(), Ok(None)));
    }

    fn spawn(&self, id: ReplicaId) -> Result<()> {
        self.spawn_in(id, &self.folder.replica_path(id))
    }

    fn spawn_in(&self, id: ReplicaId, replica: &Path) -> Result<()> {
        let log_path = self.folder.log_path(id.seat());
        let log = fs::create_dir_all(self.folder.logs_path())
            .and_then(|()| OpenOptions::new().create(true).append(true).open(&log_path))
            .with_context(|| format!("cannot write {}", log_path.display()))?;
        let log_offset = log.metadata()?.len();
        let usual = || StandIn { program: self.binary.clone(), arguments: vec!["replica".into()] };
        let StandIn { program, arguments } =
            self.stand_ins.lock().get(&id).cloned().unwrap_or_else(usual);
        let mut command = Command::new(&program);
        command.args(arguments).arg(replica);
        command.envs(std::env::var_os(PURGE_DELAY.0).is_none().then_some(PURGE_DELAY));
        match &self.ownership {
            Some(owner) => command.arg("--exit-with-stdin").stdin(owner.lifeline.0.try_clone()?),
            None => command.stdin(Stdio::null()),
        };
        // In a group of its own, a replica does not hear the terminal's Ctrl-C before its owner
        // does, and the kernel hangs up on it if it is paused when its owner dies.
        let child = (command.stdout(Stdio::null()).stderr(log).process_group(0).spawn())
            .with_context(|| format!("cannot start {}", program.display()))?;
        // Hundreds of replicas must not starve their clients, which would have machines of their own.
        if let Ok(ours) = getpriority_process(None) {
            _ = setpriority_process(Some(Pid::from_child(&child)), ours + self.niceness);
        }
        if self.is_crowded {
            // Or a leader would lose its core to each peer that it wakes, before it has told the rest.
            _ = scheduler::set_policy(Pid::from_child(&child).as_raw_pid(), Policy::Batch, 0);
        }
        self.children.lock().insert(id, Started { child, log_offset });
        Ok(())
    }

    fn signal(&self, id: ReplicaId, signal: Signal) -> Result<Process> {
        (self.process(id).filter(|process| process.signal(signal)))
            .with_context(|| format!("replica {id} is not running"))
    }

    fn process(&self, id: ReplicaId) -> Option<Process> {
        let own = self.children.lock().get_mut(&id).and_then(|Started { child, .. }| {
            matches!(child.try_wait(), Ok(None)).then(|| Process::of(child))
        });
        own.or_else(|| Process::find(&self.folder.replica_path(id)))
    }
}

impl Drop for LocalNetwork {
    fn drop(&mut self) {
        if self.ownership.is_some() {
            self.stop();
        }
    }
}
