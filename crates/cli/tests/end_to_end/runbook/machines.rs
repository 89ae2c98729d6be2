//! What the operator of a machine does: start and stop it, watch it, replace its disk, prune its store, upgrade it.

use std::{
    fs::{self, File},
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use tallyport::{folder::NetworkFolder, local::LocalNetwork};
use tallyport_protocol::{REPLICAS, ReplicaId};

use super::{
    shell::PATIENT,
    step::{Machine, Seat},
    world::World,
};
use crate::{
    harness::{BINARY, Ran, eventually},
    monitoring::get,
};

/// How far above a machine's first port are those of its replicas' monitors.
const MONITORS: u16 = 4;

/// A running `tallyport supervise`. Dropping it stops it, as `systemctl stop` does.
pub struct Supervisor(Child);

impl Supervisor {
    fn signal(&self, signal: Signal) {
        _ = kill_process(Pid::from_child(&self.0), signal);
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.signal(Signal::TERM);
        _ = self.0.wait();
    }
}

impl World {
    pub fn store(&self, host: &str) -> String {
        let is_within = self.model.layout.has_stores_within;
        if is_within { format!("{host}/archive") } else { format!("stores/{host}") }
    }

    pub fn replicas(&self, host: &str) -> LocalNetwork {
        let folder = NetworkFolder::open(&self.shell.scratch.path(host)).unwrap();
        LocalNetwork::attach(BINARY.as_ref(), &folder)
    }

    fn monitor(&self, host: &str, id: ReplicaId) -> String {
        format!("{host}:{}", self.shell.scratch.port() + MONITORS + id.shard.0)
    }

    /// Chooses a new machine's store, and edits its replicas' settings.
    pub fn configure(&self, host: &str) {
        let store = self.store(host);
        self.shell.on(
            host,
            &format!("mkdir -p {store}; tallyport deploy archive --dir $DIR $PWD/{store}"),
        );
        let folder = self.replicas(host).folder().clone();
        for id in folder.held() {
            let file = folder.replica_path(id).join("replica.toml");
            let mut settings: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
            settings.insert("monitor".to_owned(), self.monitor(host, id).into());
            if self.model.layout.keeps_little {
                for limit in ["snapshot_interval_bytes", "log_segment_bytes", "history_bytes"] {
                    settings["limits"][limit] = (32 << 10).into();
                }
            }
            fs::write(file, settings.to_string()).unwrap();
        }
    }

    pub fn start(&mut self, machine: Machine) {
        let (host, scratch) = (&self.hosts[machine], &self.shell.scratch);
        self.install(machine);
        self.shell.note(format_args!("    {host}$ systemctl start tallyport"));
        let path = scratch.path(&format!("{host}.log"));
        let log = File::options().create(true).append(true).open(&path).unwrap();
        let earlier = log.metadata().unwrap().len() as usize;
        let line = format!("{}; exec tallyport supervise --dir {host}", self.shell.profile(host));
        let mut command = Command::new("sh");
        command.args(["-c", &line]).current_dir(scratch.path("")).stdin(Stdio::null());
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        let mut supervisor = Supervisor(child);
        eventually("the supervisor has started", || {
            let has_ended = supervisor.0.try_wait().unwrap().is_some();
            let said = fs::read_to_string(&path).unwrap().split_off(earlier);
            assert!(!has_ended, "the supervisor has ended: {said}");
            said.contains("Started")
        });
        self.supervisors.insert(machine, supervisor);
    }

    fn install(&self, machine: Machine) {
        self.shell.install(&self.hosts[machine], self.next.upgraded.contains(&machine));
    }

    pub fn stop(&mut self, machine: Machine) {
        self.shell.note(format_args!("    {}$ systemctl stop tallyport", self.hosts[machine]));
        self.supervisors.remove(&machine);
    }

    pub fn crash(&mut self, machine: Machine) {
        self.shell.note(format_args!("    {} crashes", self.hosts[machine]));
        let (supervisor, replicas) =
            (self.supervisors.remove(&machine).unwrap(), self.replicas(&self.hosts[machine]));
        supervisor.signal(Signal::STOP);
        replicas.pids().into_keys().for_each(|id| _ = replicas.kill(id));
        supervisor.signal(Signal::KILL);
    }

    /// Waits until one answer of a replica's `/metrics` has all of these values.
    pub fn wait_for_gauges(&self, machine: Machine, seat: Seat, gauges: &[(&str, u64)]) {
        let (host, id) = (&self.hosts[machine], self.ids[&seat]);
        eventually(&format!("replica {id} on {host} has {gauges:?}"), || {
            let metrics = get(&self.monitor(host, id), "/metrics");
            gauges.iter().all(|(name, value)| {
                let (start, end) = (format!("tallyport_replica_{name}{{"), format!("}} {value}"));
                metrics.lines().any(|it| it.starts_with(&start) && it.ends_with(&end))
            })
        });
    }

    /// What the runbook asks for before a replica is stopped. In each shard that has a quorum, every running replica
    /// must come to vote and to hold its history. Those that they have replaced must stop, and are destroyed.
    pub fn look_at_the_console(&mut self) {
        self.shell.note("    (waiting for the running replicas)");
        for machine in self.model.machines_that_run(true) {
            for seat @ (shard, _) in self.model.seats_of(machine) {
                let (is_current, is_seated) =
                    (self.model.is_current(shard), self.model.holder(seat) == Some(machine));
                let mut gauges = vec![("archive_missing_segments", 0)];
                gauges.extend(is_seated.then_some(("ready", 1)));
                gauges.extend(is_current.then_some(("epoch", self.model.epoch)));
                if is_current || is_seated && self.model.serves(shard) {
                    self.wait_for_gauges(machine, seat, &gauges);
                }
            }
        }
        for machine in Vec::from_iter(self.supervisors.keys().copied()) {
            self.destroy_retired(machine);
        }
    }

    fn destroy_retired(&mut self, machine: Machine) {
        let host = &self.hosts[machine];
        let folder = self.replicas(host).folder().clone();
        let kept = Vec::from_iter(self.model.seats_of(machine).iter().map(|it| self.ids[it]));
        for id in folder.held() {
            let is_down = !self.supervisors.contains_key(&machine);
            if !kept.contains(&id) && (is_down || self.model.is_current(id.shard.index())) {
                eventually(&format!("the old replica {id} on {host} has stopped"), || {
                    is_down
                        || tallyport_replica::is_retired(&folder.replica_path(id))
                            && self.replicas(host).pid(id).is_none()
                });
                self.destroy(host, id);
            }
        }
        if folder.held().is_empty() {
            self.stop(machine);
        }
    }

    /// Ends a seat's last replacement, before the next begins.
    pub fn destroy_former_holders(&self, seat: Seat) {
        for (machine, host) in self.hosts.iter().enumerate() {
            let has_it = self.replicas(host).folder().held().contains(&self.ids[&seat]);
            if has_it && !self.model.seats_of(machine).contains(&seat) {
                self.destroy(host, self.ids[&seat]);
            }
        }
    }

    fn destroy(&self, host: &str, id: ReplicaId) {
        let pid = self.replicas(host).pid(id).and_then(|it| Pid::from_raw(it as i32));
        self.discard(host, &format!("$DIR/replicas/{id}"));
        pid.into_iter().for_each(|it| _ = kill_process(it, Signal::KILL));
        self.shell.on(host, &format!("rm -r backups/$DIR/replicas/{id}"));
    }

    /// Deletes a folder in one step, since a supervisor keeps writing its mark there.
    pub fn discard(&self, host: &str, folder: &str) {
        self.shell.on(host, &format!("mv {folder} $(mktemp -d discarded.XXXXXX)"));
    }

    /// Stops a machine whose disk is to be replaced.
    fn take_out(&mut self, machine: Machine) {
        self.look_at_the_console();
        self.stop(machine);
        self.destroy_retired(machine);
        self.install(machine);
    }

    pub fn restore_machine(&mut self, machine: Machine) {
        self.take_out(machine);
        self.restore(&self.hosts[machine], &self.hosts[machine]);
        self.start(machine);
    }

    pub fn wipe(&mut self, machine: Machine, is_seeded: bool) {
        self.take_out(machine);
        self.shell.on(&self.hosts[machine], "rm -rf $DIR/replicas/*/data");
        if is_seeded {
            self.seed(machine);
        }
        self.start(machine);
    }

    /// Seeds its replicas from its own store, however old. If that has no backup yet, a peer's will do.
    pub fn seed(&self, machine: Machine) {
        for seat @ (shard, _) in self.model.seats_of(machine) {
            let mut source = None;
            eventually("a store has a backup", || {
                let mut all = [machine].into_iter().chain(self.model.voters(shard));
                source = all.find(|&it| self.backed_up(it, shard).is_some());
                source.is_some()
            });
            let (id, store) = (self.ids[&seat], self.store(&self.hosts[source.unwrap()]));
            let seed = format!("tallyport archive seed --dir $DIR {id} --archive {store}");
            self.shell.on(&self.hosts[machine], &seed);
        }
    }

    /// Runs `tallyport archive VERB` on a machine, once its replicas say that they have filled its store.
    pub fn archive(&self, machine: Machine, verb: &str) -> Ran {
        let mut line = format!("tallyport archive {verb} --dir $DIR {PATIENT} --json");
        for seat @ (shard, _) in self.model.seats_of(machine) {
            let is_stored = [("archive_missing_segments", 0), ("unarchived_bytes", 0)];
            self.wait_for_gauges(machine, seat, &is_stored);
            let claim = format!("the store of {} has a backup", self.hosts[machine]);
            eventually(&claim, || self.backed_up(machine, shard).is_some());
            line += &format!(" --shard {shard}");
        }
        self.shell.on(&self.hosts[machine], &line)
    }

    pub fn prune(&mut self, machines: &[Machine]) {
        self.look_at_the_console();
        for &machine in machines {
            let cuts = self.archive(machine, "prune --yes").json();
            assert!(self.has_pruned || cuts["shards"][0]["segments"] != 0, "nothing went: {cuts}");
            self.has_pruned = true;
        }
    }

    pub fn change_version(&mut self, machines: &[Machine]) {
        self.look_at_the_console();
        for &machine in machines {
            self.install(machine);
            let is_whole = |it: &Seat| self.model.voters(it.0).len() == REPLICAS;
            let flag =
                if self.model.seats_of(machine).iter().all(is_whole) { "" } else { "--degraded" };
            self.shell
                .on(&self.hosts[machine], &format!("tallyport deploy restart --dir $DIR {flag}"));
        }
    }
}
