//! A replica as a process: its folder, real sockets, a real disk and the system's clock.
//!
//! | File | Is about |
//! |---|---|
//! | `marker_file` | Where it keeps its marker |
//! | `whereabouts` | Where it listens |
//! | `monitor` | The HTTP port on which it reports on itself |

mod marker_file;
mod monitor;
mod whereabouts;

use std::{
    fmt::Display,
    fs,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    panic::AssertUnwindSafe,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use serde::{Deserialize, Serialize};
use tallyport_archive::{Archive, Location, Store, open_store};
use tallyport_net::{
    Links, TokioClock,
    tcp::{self, TcpLinks},
};
use tallyport_protocol::{Network, Opening, OpeningBalances, ReplicaId, SecretKey, TagKeys};
use tallyport_store::{Disk, FileDisk};
use tokio::signal::unix::{Signal, SignalKind, signal};

pub use self::{marker_file::LINEAGE, whereabouts::Whereabouts};
use self::{marker_file::MarkerFile, monitor::Monitor};
use crate::{
    Error, Honest, Limits, OpeningFile, Parts, Probes,
    backup::{Installer, Purpose},
    format,
    storage::format_1::disk::needs_upgrade,
};

/// An empty file in the folder of a replica that [is retired](is_retired).
const RETIRED: &str = "retired";

/// The pause between two links that are opened ahead of need.
const DIAL_GAP: Duration = Duration::from_millis(10);

/// A loopback address that the replicas do not use, so that a monitor needs no port of its own.
const MONITOR_HOST: &str = "127.0.0.2";

/// By this long after its start a replica has loaded its accounts.
const LOADING: Duration = Duration::from_secs(2);

/// How long a replica that is told to stop may take to bring its store up to date.
const LAST_BACKUP: Duration = Duration::from_secs(2);

/// The history's threads get a third of the loop's share of a core. All seven replicas lay out a
/// segment at once, just as the next block is due. Any less, and a full machine would starve lookups.
const HISTORY_NICENESS: i32 = 5;

/// How long a thread that waits for disks and stores outlives its last task. The allocator keeps some megabytes for each
/// thread, and a pool's threads take tasks in turn. So with the usual 10 s all that one burst has started would stay for good.
const IDLE_THREAD: Duration = Duration::from_millis(300);

/// `replica.toml`. Its paths are relative to the replica's folder.
#[derive(Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    /// The manifest.
    network: PathBuf,
    /// The opening balances, if the manifest's are imported.
    opening: PathBuf,
    /// The object store for the archive: any [`Location`].
    archive: String,
    /// `HOST:PORT`, for metrics, health and readiness. By default that is the replica's own port at
    /// [`MONITOR_HOST`].
    monitor: Option<String>,
    limits: Limits,
}

impl Default for Settings {
    fn default() -> Self {
        let (network, opening) = ("../../network.toml".into(), "../../opening.csv".into());
        Self {
            network,
            opening,
            archive: "../../archive".into(),
            monitor: None,
            limits: Limits::default(),
        }
    }
}

/// Makes the folder of a new replica, whose key has never signed a vote.
pub fn provision(folder: &Path, key: &SecretKey) -> Result<(), Error> {
    let create = |name: &str, mode, text: String| {
        let file = folder.join(name);
        let opened = fs::File::options().write(true).create_new(true).mode(mode).open(&file);
        let written = opened.and_then(|mut f| f.write_all(text.as_bytes()).and(f.sync_all()));
        written.map_err(|problem| bad_file(&file, problem))
    };
    fs::create_dir_all(folder).map_err(|problem| bad_file(folder, problem))?;
    create("key", 0o600, key.reveal() + "\n")?;
    let settings = Settings::default();
    create("replica.toml", 0o644, toml::to_string(&settings).expect("settings are plain TOML"))?;
    let disk = Arc::new(FileDisk::open(folder.join("data"))?);
    // The caller's thread may have a runtime of its own.
    let formatting = || Ok(errands()?.block_on(format(disk, &settings.limits))?);
    std::thread::scope(|it| it.spawn(formatting).join()).expect("formatting does not panic")
}

/// Whether the replica in `folder` has been replaced, and its shard needs it no more.
pub fn is_retired(folder: &Path) -> bool {
    folder.join(RETIRED).exists()
}

/// Lets a folder that has been given a fresh key run again.
pub fn end_retirement(folder: &Path) {
    _ = fs::remove_file(folder.join(RETIRED));
}

/// Where the replica in `folder` keeps its history.
pub fn archive_location(folder: &Path) -> Result<String, Error> {
    let settings: Settings = load(&folder.join("replica.toml"), tallyport_protocol::parse_toml)?;
    Ok(Location::of(&settings.archive).resolved(folder))
}

/// A replica's folder, read and checked.
pub struct Folder {
    path: PathBuf,
    /// The manifest.
    pub network: Arc<Network>,
    /// Which replica the key is of.
    pub id: ReplicaId,
    /// Its key.
    pub key: SecretKey,
    opening: Option<OpeningFile>,
    /// Where its object store is, as [`open_store`] takes that.
    pub archive: String,
    /// Where it listens.
    pub whereabouts: Whereabouts,
    monitor: Option<String>,
    limits: Limits,
}

impl Folder {
    /// Reads the key, the settings and the manifest. It changes nothing.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Self::open_as(path, None)
    }

    /// The same, but for `seat` if the manifest does not list the key.
    pub fn open_as(path: &Path, seat: Option<ReplicaId>) -> Result<Self, Error> {
        let key: SecretKey = load(&path.join("key"), |text| text.parse().map_err(|_| "not a key"))?;
        let settings: Settings = load(&path.join("replica.toml"), tallyport_protocol::parse_toml)?;
        let network = load(&path.join(settings.network), Network::from_toml)?;
        let id =
            network.last_entry_of(&key.public()).map(|it| it.id).or(seat).ok_or_else(|| {
                bad_file(
                    &path.join("key"),
                    "this is not the key of any replica in the manifest, nor of a learner",
                )
            })?;
        let opening = match network.genesis().opening {
            _ if network.addition_of(id.shard).is_some() => None,
            Opening::Imported { .. } | Opening::Inherited { .. } => {
                let file = path.join(settings.opening);
                fs::File::open(&file).map_err(|problem| bad_file(&file, problem))?;
                let founders = network.at_genesis().residents(id.shard).to_vec();
                let read = move || {
                    let opened = fs::File::open(&file).map_err(|it| bad_file(&file, it))?;
                    let is_own = |it| founders.contains(&it);
                    OpeningBalances::read(std::io::BufReader::new(opened), is_own)
                        .map_err(|it| bad_file(&file, it))
                };
                Some(Arc::new(read) as OpeningFile)
            }
            Opening::Generated { .. } => None,
        };
        let whereabouts = Whereabouts::read(path, &network, key.public());
        let archive = Location::of(&settings.archive).seen_from(path);
        let (network, limits, monitor) = (Arc::new(network), settings.limits, settings.monitor);
        Ok(Self {
            path: path.to_owned(),
            network,
            id,
            key,
            opening,
            archive,
            whereabouts,
            monitor,
            limits,
        })
    }

    /// Takes the disk of a replica that is not running, to put a backup on it.
    pub async fn lock_disk(&self, purpose: Purpose) -> Result<Installer, Error> {
        let installer = Installer {
            me: self.id,
            opening: self.opening.clone(),
            limits: self.limits,
            disk: Arc::new(FileDisk::open(self.path.join("data"))?),
            archive: Archive::new(self.store()?, self.network.clone(), self.id.shard),
            clock: Arc::new(TokioClock::default()),
            purpose,
        };
        installer.if_fit().await
    }

    /// Takes the disk of a replica that is not running. `None` if it needs no upgrade.
    pub async fn lock_if_outdated(self) -> Result<Option<Outdated>, Error> {
        let disk: Arc<dyn Disk> = Arc::new(FileDisk::open(self.path.join("data"))?);
        let clock = TokioClock::default();
        let is_needed = needs_upgrade(&self.network, self.id, &self.limits, &disk, &clock).await?;
        Ok(is_needed.then_some(Outdated(self, disk)))
    }

    fn store(&self) -> Result<Arc<dyn Store>, Error> {
        open_store(&self.archive).map_err(|why| bad_file(&self.path.join("replica.toml"), why))
    }

    /// Gives the usual parts to [`serve`](crate::serve) or its like, and runs that on this thread until SIGINT or
    /// SIGTERM. A stop waits at most 2 s for the store, and saves nothing else.
    pub fn run(self, serve: impl AsyncFnOnce(Parts<TcpLinks>) -> Error) -> Result<(), Error> {
        let store = self.store()?;
        let Self { path, network, id, key, opening, mut whereabouts, monitor, limits, .. } = self;
        let monitor = monitor.unwrap_or_else(|| monitor_beside(&whereabouts.address));
        if is_retired(&path) {
            return Err(Error::Retired(id));
        }
        let disk = Arc::new(FileDisk::open(path.join("data"))?);
        let (background, errands) = (background()?, errands()?);
        tallyport_protocol::threads::allow_workers();
        let run = || {
            let _runtime = errands.enter();
            let signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
            let listening =
                tcp::listen_with_reactor(&whereabouts.address, network.clone(), key.clone());
            let (links, events, mut reactor) = errands.block_on(listening)?;
            links.on_follow(move |network| whereabouts.follow(network));
            let announce = || fs::write(path.join("pid"), format!("{}\n", std::process::id()));
            let marker = MarkerFile::open(&path, &network, &key, announce)?;
            let tag_keys = TagKeys::new(network.clone(), id, key.clone());
            errands.spawn(end_huge_pages());
            errands.spawn(dial_ahead(network.clone(), id, links.clone()));
            let (asker, probes) = Probes::open();
            let is_making_room = probes.is_making_room();
            let (mut signalled, stop) = (errands.spawn(first_of(signals)), probes.stopper());
            errands.spawn(Monitor { me: id, asker, is_making_room }.run(monitor));
            let replica = serve(Parts {
                network,
                id,
                opening,
                limits,
                signer: Arc::new(key),
                tag_keys,
                proposer: Box::new(Honest),
                links,
                events,
                probes,
                disk,
                marker: marker.map(|it| Arc::new(it) as _),
                store,
                background: Some(background.handle().clone()),
                clock: Arc::new(reactor.clock()),
                seed: rand::random(),
            });
            reactor.run(async {
                let mut replica = pin!(AssertUnwindSafe(replica).catch_unwind());
                tokio::select! {
                    biased;
                    _ = &mut signalled => stop(),
                    stopped = &mut replica => return Err(stopped.unwrap_or(Error::Broken)),
                }
                if tokio::time::timeout(LAST_BACKUP, replica).await.is_err() {
                    tracing::warn!("stopping without a last backup");
                }
                Ok(())
            })
        };
        let ended = run();
        drop(errands);
        // A store that hangs must not keep the process from ending.
        background.shutdown_background();
        if let Err(Error::Retired(_)) = ended {
            fs::write(path.join(RETIRED), "")?;
        }
        ended
    }
}

/// A stopped replica's disk of format 1, which no other process can use meanwhile.
pub struct Outdated(Folder, Arc<dyn Disk>);

impl Outdated {
    /// See [`upgrade`](crate::upgrade()).
    pub async fn upgrade(&self) -> Result<(), Error> {
        let Self(Folder { network, id, limits, .. }, disk) = self;
        crate::upgrade(network, *id, limits, disk, &TokioClock::default()).await.map(drop)
    }
}

/// Where a replica serves its metrics unless its `replica.toml` says otherwise.
pub fn default_monitor(network: &Network, id: ReplicaId) -> String {
    monitor_beside(network.replica(id).map_or("", |replica| &replica.address))
}

fn monitor_beside(address: &str) -> String {
    format!("{MONITOR_HOST}:{}", address.rsplit(':').next().unwrap_or_default())
}

/// Opens the links to other shards, gently, so that no slice has to wait for a handshake. Of each
/// pair, only one dials, and only once. Over a distance a missing link costs more, so there the node
/// dials them all as well, which reaches those that were not up in time for this.
async fn dial_ahead(network: Arc<Network>, me: ReplicaId, links: TcpLinks) {
    let replicas = &network.manifest().replicas;
    let after_me = replicas.iter().map(|replica| replica.id).cycle().skip_while(|&id| id != me);
    for replica in after_me.skip(1).take(replicas.len() / 2) {
        tokio::time::sleep(DIAL_GAP).await;
        links.connect(replica);
    }
}

/// The accounts are read at random, and gain from the huge pages that the allocator asks for. What
/// grows later grows when the replica is busiest, and must not be cleared 2 MB at a time.
async fn end_huge_pages() {
    tokio::time::sleep(LOADING).await;
    _ = rustix::thread::disable_transparent_huge_pages(true);
}

async fn first_of([mut one, mut other]: [Signal; 2]) {
    tokio::select! {
        biased;
        _ = one.recv() => {}
        _ = other.recv() => {}
    }
}

/// The threads that open connections, serve the monitor and wait for the disk. Frames and blocks never come here:
/// the loop has the process's first thread to itself, and hands nothing between cores.
fn errands() -> std::io::Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.thread_keep_alive(IDLE_THREAD);
    builder.worker_threads(1).max_blocking_threads(8).thread_name("errands").enable_all().build()
}

/// The history's threads. A store that hangs can block these, and none that the log needs.
fn background() -> std::io::Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.on_thread_start(|| {
        // On Linux each thread has its own priority, and the process's is that of the loop.
        let own = getpriority_process(Some(getpid())).unwrap_or(0);
        _ = setpriority_process(None, own + HISTORY_NICENESS);
    });
    builder.thread_keep_alive(IDLE_THREAD);
    builder.worker_threads(1).max_blocking_threads(64).thread_name("history").enable_all().build()
}

fn load<T, E: Display>(file: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T, Error> {
    let text = fs::read_to_string(file).map_err(|problem| bad_file(file, problem))?;
    parse(&text).map_err(|problem| bad_file(file, problem))
}

fn bad_file(file: &Path, problem: impl Display) -> Error {
    Error::File { file: file.to_owned(), problem: problem.to_string() }
}

#[cfg(test)]
mod tests {
    use std::{
        cell::OnceCell,
        sync::{Arc, Barrier},
    };

    use super::*;

    #[test]
    fn a_trickle_of_tasks_does_not_keep_the_threads_of_a_burst() {
        thread_local!(static TOKEN: OnceCell<Arc<Barrier>> = const { OnceCell::new() });
        let (runtime, burst) = (background().unwrap(), Arc::new(Barrier::new(17)));
        for burst in std::iter::repeat_n(burst.clone(), 16) {
            runtime.spawn_blocking(move || TOKEN.with(|it| _ = it.get_or_init(|| burst).wait()));
        }
        burst.wait();
        let have_ended = (0..300).any(|_| {
            runtime.spawn_blocking(|| ());
            std::thread::park_timeout(Duration::from_millis(100));
            Arc::strong_count(&burst) < 8
        });
        assert!(have_ended, "{} threads are left", Arc::strong_count(&burst) - 1);
    }
}
