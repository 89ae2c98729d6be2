//! What the replicas, the clients and the whole machine spend while load runs, from `/proc`.

use std::{cell::RefCell, collections::BTreeMap, path::Path, time::Instant};

use procfs::{CurrentSI, KernelStats, process::Process};
use serde::{Deserialize, Serialize};

use super::census;
use crate::puppet;

/// What was spent from the first operation to the last answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// How long that was.
    pub load_window_s: f64,
    /// The CPU time of all replica processes, those killed or started on the way included.
    pub replica_cpu_s: f64,
    /// How many cores that kept busy.
    pub replica_cores_busy: f64,
    /// How many of those cores the replicas that the lab plays itself took, such as its liars.
    #[serde(default)]
    pub puppet_cores_busy: f64,
    /// The CPU time of the lab: its clients, with their signing and verifying.
    pub client_cpu_s: f64,
    /// The most memory that any replica process had resident since it started.
    pub replica_rss_mb_max: f64,
    /// What replicas caused to be written to disk.
    pub replica_bytes_written: u64,
    /// Their write calls. Nearly all are the log's, and each of those is followed by an fsync.
    pub replica_writes: u64,
    /// The packets on the machine's loopback, acknowledgements included.
    pub packets: u64,
    /// How many cores the machine has.
    pub machine_cores: usize,
    /// How many of them were busy on average, with anything at all.
    pub machine_cores_busy: f64,
    /// How many of them its host took away on average, while they had work: `steal` in `/proc/stat`.
    #[serde(default)]
    pub machine_cores_stolen: f64,
}

/// One process's totals since it started.
#[derive(Clone, Copy, Default)]
struct Sample {
    cpu_ticks: u64,
    bytes_written: u64,
    writes: u64,
    peak_rss_kib: u64,
    is_puppet: bool,
}

impl Sample {
    fn of(pid: u32) -> Option<Self> {
        let process = Process::new(pid.try_into().ok()?).ok()?;
        let stat = process.stat().ok()?;
        // Not every kernel accounts for I/O.
        let (bytes_written, writes) = process.io().map_or((0, 0), |io| (io.write_bytes, io.syscw));
        Some(Self {
            cpu_ticks: stat.utime + stat.stime,
            bytes_written,
            writes,
            peak_rss_kib: process.status().ok()?.vmhwm?,
            is_puppet: process.cmdline().ok()?.get(1).is_some_and(|it| it == puppet::COMMAND),
        })
    }
}

pub struct Meter<'a> {
    /// The folder of the replicas' network.
    network: &'a Path,
    started: Instant,
    own_ticks: u64,
    machine: Machine,
    packets: u64,
    /// Each process at the start, and when it was last looked at.
    samples: RefCell<BTreeMap<u32, (Sample, Sample)>>,
}

impl<'a> Meter<'a> {
    pub fn start(network: &'a Path) -> Self {
        let sample = |pid| Sample::of(pid).map(|sample| (pid, (sample, sample)));
        Self {
            samples: RefCell::new(census::pids(network).into_iter().filter_map(sample).collect()),
            network,
            started: Instant::now(),
            own_ticks: own_ticks(),
            machine: Machine::now(),
            packets: packets(),
        }
    }

    /// Takes a process's totals. They go with it, so this must be called before it is killed.
    pub fn look_at(&self, pid: u32) {
        if let Some(sample) = Sample::of(pid) {
            self.samples.borrow_mut().entry(pid).or_default().1 = sample;
        }
    }

    /// Takes the totals of every replica that is running.
    pub fn look(&self) {
        census::pids(self.network).into_iter().for_each(|pid| self.look_at(pid));
    }

    pub fn read(&self) -> Usage {
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        let load_window_s = self.started.elapsed().as_secs_f64();
        let (own_ticks, machine) = (own_ticks(), Machine::now());
        let cores = |ticks: fn(&Machine) -> u64| {
            seconds(ticks(&machine).saturating_sub(ticks(&self.machine))) / load_window_s
        };
        self.look();
        let samples = self.samples.borrow();
        let spent = |total: fn(&Sample) -> u64| {
            samples.values().map(|(first, last)| total(last).saturating_sub(total(first))).sum()
        };
        let peak_rss_kib = samples.values().map(|(_, last)| last.peak_rss_kib).max();
        let replica_cpu_s = seconds(spent(|sample| sample.cpu_ticks));
        let puppet_cpu_s = seconds(spent(|it| it.cpu_ticks * u64::from(it.is_puppet)));
        Usage {
            load_window_s,
            replica_cpu_s,
            replica_cores_busy: replica_cpu_s / load_window_s,
            puppet_cores_busy: puppet_cpu_s / load_window_s,
            client_cpu_s: seconds(own_ticks.saturating_sub(self.own_ticks)),
            replica_rss_mb_max: peak_rss_kib.unwrap_or(0) as f64 * 1024.0 / 1e6,
            replica_bytes_written: spent(|sample| sample.bytes_written),
            replica_writes: spent(|sample| sample.writes),
            packets: packets().saturating_sub(self.packets),
            machine_cores: machine.cores,
            machine_cores_busy: cores(|machine| machine.busy_ticks),
            machine_cores_stolen: cores(|machine| machine.stolen_ticks),
        }
    }
}

fn own_ticks() -> u64 {
    Sample::of(std::process::id()).unwrap_or_default().cpu_ticks
}

fn packets() -> u64 {
    let devices = procfs::net::dev_status().unwrap_or_default();
    devices.get("lo").map_or(0, |loopback| loopback.sent_packets)
}

/// The machine's totals since it started.
#[derive(Default)]
struct Machine {
    cores: usize,
    busy_ticks: u64,
    stolen_ticks: u64,
}

impl Machine {
    fn now() -> Self {
        let Ok(KernelStats { total, cpu_time, .. }) = KernelStats::current() else {
            return Self::default();
        };
        let interrupts = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
        Self {
            cores: cpu_time.len(),
            busy_ticks: total.user + total.nice + total.system + interrupts,
            stolen_ticks: total.steal.unwrap_or(0),
        }
    }
}
