//! The processes of a network and of its gateways.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tallyport::ports::Ports;
use tempfile::TempDir;

pub const MEMBERS: u32 = 1_000;
pub const OPENING_BALANCE: u64 = 1_000_000_000;

/// Enough for four shards' replicas, their metrics and the console.
const PORTS: usize = 64;

pub struct Network {
    _dev: Process,
    binary: PathBuf,
    scratch: TempDir,
    _ports: Ports,
}

pub struct Gateway {
    process: Process,
    pub address: String,
    pub authorization: String,
}

/// Dropping it stops it.
struct Process(Child);

impl Network {
    pub fn start(binary: &Path) -> Result<Self> {
        let (scratch, _ports) = (tempfile::tempdir_in(".")?, Ports::reserve(PORTS)?);
        let flags = format!(
            "dev --no-gateways --port {} --accounts-per-cooperative {MEMBERS} --opening-balance {OPENING_BALANCE}",
            _ports.first()
        );
        let _dev = Process::start(binary, &flags, scratch.path())?;
        Ok(Self { _dev, binary: binary.to_owned(), scratch, _ports })
    }

    pub fn gateway(&self, cooperative: u32) -> Result<Gateway> {
        let flags = format!("gateway --as {cooperative} --listen 127.0.0.1:0");
        let process = Process::start(&self.binary, &flags, self.scratch.path())?;
        let folder = self.scratch.path().join(format!("gateways/{cooperative}"));
        let read = |name| fs::read_to_string(folder.join(name));
        let address = read("url")?.trim().trim_start_matches("http://").to_owned();
        let authorization = format!("Bearer {}", read("spend.token")?.trim());
        Ok(Gateway { process, address, authorization })
    }
}

impl Gateway {
    /// Its CPU time for each of these transfers, in all and by the name of the thread, and its memory.
    pub fn costs(&self, transfers: usize) -> Result<String> {
        let process = procfs::process::Process::new(self.process.0.id() as i32)?;
        let tick_us = 1e6 / procfs::ticks_per_second() as f64 / transfers as f64;
        let mut by_name = BTreeMap::<_, f64>::new();
        for thread in process.tasks()?.flatten().flat_map(|thread| thread.stat()) {
            *by_name.entry(thread.comm).or_default() +=
                (thread.utime + thread.stime) as f64 * tick_us;
        }
        by_name.retain(|_, us| *us >= 0.5);
        let parts = Vec::from_iter(by_name.iter().map(|(name, us)| format!("{name} {us:.1}")));
        let (stat, peak_mb) = (process.stat()?, process.status()?.vmhwm.unwrap_or(0) / 1_000);
        let all_us = (stat.utime + stat.stime) as f64 * tick_us;
        Ok(format!("{all_us:.1} µs ({}), {peak_mb} MB", parts.join(", ")))
    }
}

impl Process {
    /// Returns once it has said that it is ready.
    fn start(binary: &Path, flags: &str, folder: &Path) -> Result<Self> {
        let mut command = Command::new(binary);
        command.args(flags.split(' ')).arg("--dir").arg(folder).stdout(Stdio::piped());
        let mut process = Self(command.spawn()?);
        let output = BufReader::new(process.0.stdout.as_mut().context("it has no output")?);
        let is_ready = output.lines().map_while(Result::ok).any(|line| line.contains("ready"));
        ensure!(is_ready, "`{flags}` did not start");
        Ok(process)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (kill_process(Pid::from_child(&self.0), Signal::TERM), self.0.wait());
    }
}
