//! A PostgreSQL server of the run's own.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::{fs::chown, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use procfs::process::all_processes;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tokio::time::sleep;
use tokio_postgres::{Client, Config, NoTls};

const SETTINGS: &str = include_str!("settings.conf");

/// What a server may leave out of its log if no other reads it.
const ALONE: &str = "wal_level = minimal\nmax_wal_senders = 0\n";

const USER: &str = "tallyport";

/// The primary's. It only names a Unix socket.
const PORT: u16 = 5432;

/// PostgreSQL refuses to run as root, so root runs it as this user.
const NOBODY: u32 = 65_534;

/// Long enough to recover from a run that was killed.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const START_POLL: Duration = Duration::from_millis(50);

/// It stops when this is dropped. A standby's data is then deleted.
pub struct Server {
    postmaster: Child,
    cluster: Cluster,
}

impl Server {
    /// Starts the primary in `folder` with the programs in `binaries`, creating it if need be.
    pub async fn start(binaries: &Path, folder: &Path, is_alone: bool) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        chown(folder, user(), user())?;
        let (binaries, folder) = (binaries.to_owned(), folder.canonicalize()?);
        let cluster = Cluster { binaries, folder, number: 0 };
        if !cluster.path().exists() {
            cluster.make("initdb", |initdb| initdb.arg("--no-locale"))?;
        }
        fs::write(cluster.settings(), [SETTINGS, if is_alone { ALONE } else { "" }].concat())?;
        Self::run(cluster).await
    }

    /// Starts a new copy of this server beside it, which follows it.
    pub async fn start_standby(&self, number: u8) -> Result<Self> {
        let cluster = Cluster { number, ..self.cluster.clone() };
        if cluster.path().exists() {
            fs::remove_dir_all(cluster.path())?;
        }
        cluster.make("pg_basebackup", |backup| {
            backup.args(["--checkpoint=fast", "--write-recovery-conf", "-p", &PORT.to_string()]);
            backup.arg("-h").arg(&cluster.folder)
        })?;
        Self::run(cluster).await
    }

    async fn run(cluster: Cluster) -> Result<Self> {
        let mut postgres = cluster.command("postgres")?;
        postgres.arg("-k").arg(&cluster.folder).args(["-p", &cluster.port().to_string()]);
        let postmaster = postgres.spawn()?;
        let (mut server, began) = (Self { postmaster, cluster }, Instant::now());
        loop {
            sleep(START_POLL).await;
            let is_starting = server.postmaster.try_wait()?.is_none();
            let is_in_time = began.elapsed() < START_TIMEOUT;
            ensure!(is_starting && is_in_time, server.cluster.failure("postgres"));
            if server.connect("postgres").await.is_ok() {
                return Ok(server);
            }
        }
    }

    /// It holds from the next reload until the server stops.
    pub fn add_setting(&self, setting: &str) -> Result<()> {
        Ok(writeln!(File::options().append(true).open(self.cluster.settings())?, "{setting}")?)
    }

    pub async fn connect(&self, database: &str) -> Result<Client> {
        let mut config = Config::new();
        config
            .host_path(&self.cluster.folder)
            .port(self.cluster.port())
            .user(USER)
            .dbname(database);
        let (client, connection) = config.connect(NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// The CPU time of all its processes, those that have ended included.
    pub fn cpu_s(&self) -> Result<f64> {
        let pid = self.postmaster.id() as i32;
        let stats = all_processes()?.filter_map(|process| process.ok()?.stat().ok());
        Ok(stats.filter(|stat| stat.pid == pid || stat.ppid == pid).map(cpu_s).sum())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Ok(None) = self.postmaster.try_wait() {
            _ = kill_process(Pid::from_child(&self.postmaster), Signal::INT);
            _ = self.postmaster.wait();
        }
        if self.cluster.number > 0 {
            _ = fs::remove_dir_all(self.cluster.path());
        }
    }
}

/// A server's data, and the programs that work on it.
#[derive(Clone)]
struct Cluster {
    binaries: PathBuf,
    /// That of all the servers, and their sockets.
    folder: PathBuf,
    /// The primary's is 0.
    number: u8,
}

impl Cluster {
    fn path(&self) -> PathBuf {
        self.folder.join(format!("cluster-{}", self.number))
    }

    fn port(&self) -> u16 {
        PORT + u16::from(self.number)
    }

    fn settings(&self) -> PathBuf {
        self.path().join("postgresql.conf")
    }

    fn log(&self) -> PathBuf {
        self.path().with_extension("log")
    }

    fn command(&self, program: &str) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.log())?;
        let mut command = Command::new(self.binaries.join(program));
        command.current_dir("/").stdout(log.try_clone()?).stderr(log).arg("-D").arg(self.path());
        user().into_iter().for_each(|user| _ = command.uid(user).gid(user));
        Ok(command)
    }

    /// Runs a program that creates the data.
    fn make(&self, program: &str, flags: impl Fn(&mut Command) -> &mut Command) -> Result<()> {
        let status = flags(self.command(program)?.args(["-U", USER])).status();
        let status = status.with_context(|| format!("cannot start {program}"))?;
        ensure!(status.success(), self.failure(program));
        Ok(())
    }

    fn failure(&self, program: &str) -> String {
        format!("{program} failed: see {}", self.log().display())
    }
}

fn user() -> Option<u32> {
    geteuid().is_root().then_some(NOBODY)
}

/// That of a process, and of the children that it has waited for.
pub fn cpu_s(stat: procfs::process::Stat) -> f64 {
    let ticks = (stat.utime + stat.stime) as f64 + (stat.cutime + stat.cstime) as f64;
    ticks / procfs::ticks_per_second() as f64
}
