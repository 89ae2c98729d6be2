//! Keeping one machine's replicas running.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs, io,
    path::Path,
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use tallyport_protocol::ReplicaId;
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    time::{Instant, sleep, sleep_until},
};

use super::original::{self, Renewal};
use crate::{
    folder::{FolderLock, NetworkFolder, REPLICA_FOLDERS},
    local::LocalNetwork,
};

/// The pause before a replica starts again. It doubles each time that the replica ends sooner than
/// the longest pause.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// How often it looks, without a word, for a replica whose key is gone, and for new replicas.
const ABSENT_PAUSE: Duration = Duration::from_secs(1);

/// A file in a replica's folder, which says that its next end is wanted.
const PLANNED: &str = "restarting";

/// The replicas whose folders are on this machine. They stop when it is dropped.
pub struct Supervisor {
    local: LocalNetwork,
    /// Dropped after `local`, so that the last marks are later than the last votes.
    renewals: Vec<Renewal>,
    child_ended: Signal,
    /// Each replica's last start, and the pause before that.
    starts: BTreeMap<ReplicaId, (Instant, Duration)>,
    /// When each that is down starts again.
    due: BTreeMap<ReplicaId, Instant>,
    _lock: FolderLock,
}

/// A replica that has ended, or could not be started.
pub struct Setback {
    /// Which.
    pub replica: ReplicaId,
    /// What happened.
    pub cause: anyhow::Error,
    /// How soon it is started again.
    pub pause: Duration,
}

impl Supervisor {
    /// Starts them all, unless none could listen. Each start runs whatever is at `binary` by then.
    pub fn start(binary: &Path, folder: &NetworkFolder) -> Result<Self> {
        let held = folder.held();
        ensure!(!held.is_empty(), "{} holds no replica", folder.path().display());
        let _lock = lock(folder)?;
        held.iter().try_for_each(|&id| original::vouch(&folder.replica_path(id)))?;
        let renewals =
            vec![Renewal::start(held.iter().map(|&id| folder.replica_path(id)).collect())];
        let child_ended = signal(SignalKind::child())?;
        let local = LocalNetwork::start_held(binary, folder)?;
        let starts = held.iter().map(|&id| (id, (Instant::now(), Duration::ZERO))).collect();
        Ok(Self { local, renewals, child_ended, starts, due: BTreeMap::new(), _lock })
    }

    /// Whether a supervisor is running in this folder.
    pub fn is_running(folder: &NetworkFolder) -> bool {
        lock(folder).is_err()
    }

    /// Tells the folder's supervisor that a replica is about to be ended on purpose.
    pub fn announce_restart(folder: &NetworkFolder, replica: ReplicaId) -> io::Result<()> {
        fs::write(folder.replica_path(replica).join(PLANNED), "")
    }

    /// Supervises until the next setback. It may be cancelled.
    pub async fn next_setback(&mut self) -> Setback {
        loop {
            if let Some(exit) = self.local.next_exit() {
                let (replica, folder) = (exit.replica, self.local.folder());
                let is_planned =
                    fs::remove_file(folder.replica_path(replica).join(PLANNED)).is_ok();
                // One that was killed has no last words.
                let cause = if is_planned && exit.last_words.is_empty() {
                    anyhow!("replica {replica} was stopped for a planned restart")
                } else {
                    exit.into()
                };
                return self.schedule(replica, cause);
            }
            let next = self.due.iter().map(|(&replica, &due)| (due, replica)).min();
            let is_due = async {
                sleep_until(next?.0).await;
                next
            };
            tokio::select! {
                _ = self.child_ended.recv() => {}
                new = newcomers(&self.local, &self.due) => {
                    new.into_iter().for_each(|it| self.take_on(it));
                }
                Some((now, replica)) = is_due => {
                    self.due.remove(&replica);
                    self.starts.entry(replica).and_modify(|(started, _)| *started = now);
                    if self.is_gone(replica) {
                        self.due.insert(replica, Instant::now() + ABSENT_PAUSE);
                    } else if let Err(cause) = self.restart(replica) {
                        return self.schedule(replica, cause);
                    }
                }
            }
        }
    }

    /// Has it started soon. If one has just ended in its seat, that is reported first.
    fn take_on(&mut self, learner: ReplicaId) {
        if let Entry::Vacant(start) = self.starts.entry(learner) {
            start.insert((Instant::now(), Duration::ZERO));
            self.renewals.push(Renewal::start(vec![self.local.folder().replica_path(learner)]));
            self.local.rotate_log_of(learner);
        }
        self.due.insert(learner, Instant::now());
    }

    /// Whether a replica has been destroyed or moved, or its disk is away. Those look alike.
    fn is_gone(&self, replica: ReplicaId) -> bool {
        matches!(self.local.folder().replica_path(replica).join("key").try_exists(), Ok(false))
    }

    /// The folder may have changed since the first start, so it is checked again. So may the binary, which judges the format itself.
    fn restart(&self, replica: ReplicaId) -> Result<()> {
        let folder = NetworkFolder::open(self.local.folder().path())?;
        original::vouch_in_any_format(&folder.replica_path(replica))?;
        self.local.restart(replica)
    }

    fn schedule(&mut self, replica: ReplicaId, cause: anyhow::Error) -> Setback {
        let (started, pause) = self.starts.get_mut(&replica).expect("it was started here");
        let doubled = if started.elapsed() < LONGEST_PAUSE { *pause * 2 } else { Duration::ZERO };
        *pause = doubled.clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.due.insert(replica, Instant::now() + *pause);
        Setback { replica, cause, pause: *pause }
    }
}

/// Waits for replicas whose folders are here: those of an added shard, or a learner that neither runs nor is `due`.
/// Any other new folder may be only half made, or half moved.
async fn newcomers(local: &LocalNetwork, due: &BTreeMap<ReplicaId, Instant>) -> Vec<ReplicaId> {
    let folder = local.folder();
    let is_learner = |&id: &ReplicaId| {
        folder.network().learner(id).is_some_and(|it| Some(it) == folder.entry_of_held(id))
    };
    loop {
        let is_idle = |id: &ReplicaId| !due.contains_key(id) && local.pid(*id).is_none();
        let mut new = local.take_added().unwrap_or_default();
        new.extend(folder.held().into_iter().filter(is_idle).find(is_learner));
        if !new.is_empty() {
            return new;
        }
        sleep(ABSENT_PAUSE).await;
    }
}

fn lock(folder: &NetworkFolder) -> Result<FolderLock> {
    FolderLock::acquire(&folder.path().join(REPLICA_FOLDERS))
}
