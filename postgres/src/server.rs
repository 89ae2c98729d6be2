//! A PostgreSQL server of the run's own.

use std::{
    fs::{self, File},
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
const USER: &str = "tallyport";

/// PostgreSQL refuses to run as root, so root runs it as this user.
const NOBODY: u32 = 65_534;

/// Long enough to recover from a run that was killed.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const START_POLL: Duration = Duration::from_millis(50);

/// It stops when this is dropped.
pub struct Server {
    postmaster: Child,
    folder: PathBuf,
}

impl Server {
    /// Starts the cluster in `folder` with the programs in `binaries`, creating it if need be.
    pub async fn start(binaries: &Path, folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let folder = folder.canonicalize()?;
        let (cluster, log) = (folder.join("cluster"), folder.join("log"));
        let user = geteuid().is_root().then_some(NOBODY);
        chown(&folder, user, user)?;
        let command = |name| -> Result<Command> {
            let log = File::options().create(true).append(true).open(&log)?;
            let mut command = Command::new(binaries.join(name));
            command
                .current_dir(&folder)
                .stdout(log.try_clone()?)
                .stderr(log)
                .arg("-D")
                .arg(&cluster);
            user.into_iter().for_each(|user| _ = command.uid(user).gid(user));
            Ok(command)
        };
        let failed = |name| format!("{name} failed: see {}", log.display());
        if !cluster.exists() {
            let status = command("initdb")?.args(["--no-locale", "-U", USER]).status();
            ensure!(status.context("cannot start initdb")?.success(), failed("initdb"));
        }
        fs::write(cluster.join("postgresql.conf"), SETTINGS)?;
        let postmaster = command("postgres")?.arg("-k").arg(&cluster).spawn()?;
        let (mut server, began) = (Self { postmaster, folder }, Instant::now());
        loop {
            sleep(START_POLL).await;
            let is_starting = server.postmaster.try_wait()?.is_none();
            ensure!(is_starting && began.elapsed() < START_TIMEOUT, failed("postgres"));
            if server.connect("postgres").await.is_ok() {
                return Ok(server);
            }
        }
    }

    pub async fn connect(&self, database: &str) -> Result<Client> {
        let mut config = Config::new();
        config.host_path(self.folder.join("cluster")).user(USER).dbname(database);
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

/// That of a process, and of the children that it has waited for.
pub fn cpu_s(stat: procfs::process::Stat) -> f64 {
    let ticks = (stat.utime + stat.stime) as f64 + (stat.cutime + stat.cstime) as f64;
    ticks / procfs::ticks_per_second() as f64
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Ok(None) = self.postmaster.try_wait() {
            _ = kill_process(Pid::from_child(&self.postmaster), Signal::INT);
            _ = self.postmaster.wait();
        }
    }
}
