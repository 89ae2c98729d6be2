//! The runbook's "A shard that lost all seven disks".

use std::{thread, time::Duration};

use itertools::Itertools;
use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Config};
use tallyport_protocol::ShardId;
use tokio::runtime::Builder;

use super::{
    shell::{PARTIES, PATIENT},
    step::{Machine, Shard},
    tills::Trade,
    world::World,
};
use crate::harness::{Ran, eventually};

impl World {
    /// The machines that have a replica or a learner of a shard, whether or not they run.
    fn machines_of(&self, shard: Shard) -> impl Iterator<Item = Machine> {
        let has_one = move |it: &Machine| self.model.seats_of(*it).iter().any(|it| it.0 == shard);
        (0..self.model.machines).filter(has_one)
    }

    /// The last block of a shard in a machine's store, if that has a snapshot.
    pub fn backed_up(&self, machine: Machine, shard: Shard) -> Option<u64> {
        let store = self.shell.scratch.path(&self.store(&self.hosts[machine]));
        let networks = store.read_dir().into_iter().flatten().flatten();
        let backups = networks.flat_map(|it| it.path().join(format!("{shard}/backup")).read_dir());
        let names = backups.flatten().flatten().map(|it| it.file_name().into_string().unwrap());
        // A name with `#` is that of an object which is being written.
        let names = Vec::from_iter(names.filter(|it| !it.contains('#')));
        let last =
            names.iter().filter_map(|it| it.rsplit('-').find(|it| it.len() == 12)?.parse().ok());
        last.max().filter(|_| names.iter().any(|it| it.starts_with("snapshot")))
    }

    /// A shard can be rebuilt only if a store has all that it has told the others, so payments between shards end first.
    pub fn lose(&mut self, shards: &[Shard], is_busy: bool) {
        self.look_at_the_console();
        self.tills.limit_to(if is_busy { Trade::WithinShards } else { Trade::None });
        self.wait_until_quiet(shards);
        let mut lost = Vec::new();
        for machine in 0..self.model.machines {
            let seats = self.model.seats_of(machine).into_iter();
            let held = seats.filter(|&it| self.model.holder(it) == Some(machine));
            let held = held.filter(|it| shards.contains(&it.0));
            let host = &self.hosts[machine];
            lost.extend(held.map(|it| (host, self.replicas(host), self.ids[&it])));
        }
        // Some are down already. Supervisors start the others again, without their data.
        lost.iter().for_each(|(_, replicas, id)| _ = replicas.pause(*id));
        lost.iter()
            .for_each(|(host, _, id)| self.discard(host, &format!("$DIR/replicas/{id}/data")));
        lost.iter().for_each(|(_, replicas, id)| _ = replicas.kill(*id));
        self.tills.limit_to(Trade::All);
    }

    fn wait_until_quiet(&self, shards: &[Shard]) {
        self.shell.run("rm -rf watcher; cp -a auditor watcher; tallyport amend --dir watcher show");
        let folder = NetworkFolder::open(&self.shell.scratch.path("watcher")).unwrap();
        let (network, key) = (folder.network().clone(), folder.auditor_credentials().unwrap());
        // Heartbeats go on for four leases.
        thread::sleep(Duration::from_millis(network.rules().standing_vote_ms.into()) * 4);
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let _inside = runtime.enter();
        let client = Client::connect(network, key, Config::default()).unwrap();
        // A shard's height, and the batches that it has sent and received.
        let look = |&shard: &Shard| {
            let mut seen = None;
            eventually("a replica says how far it is", || {
                let asks = ShardId(shard as u16).replicas().map(|it| Box::pin(client.status(it)));
                let answer = runtime.block_on(futures::future::select_ok(asks)).ok();
                seen = answer.and_then(|(status, _)| {
                    let batches = status.streams.iter().map(|it| (it.sent, it.received));
                    Some((status.tip.as_ref()?.header.height, Vec::from_iter(batches)))
                });
                seen.is_some()
            });
            seen.unwrap()
        };
        eventually("the streams stand still, and the stores have ten blocks more", || {
            let before = Vec::from_iter(shards.iter().map(look));
            for (&shard, (height, _)) in shards.iter().zip(&before) {
                eventually("a backup catches up", || {
                    let has_it = |it| self.backed_up(it, shard) >= Some(height + 10);
                    self.model.voters(shard).into_iter().any(has_it)
                });
            }
            shards.iter().map(look).zip(before).all(|(now, before)| now.1 == before.1)
        });
    }

    /// Steps 3 to 5.
    pub fn rebuild(&mut self) {
        let lost = self.model.lost();
        let machines = lost.iter().flat_map(|&it| self.machines_of(it)).unique();
        // A machine that went down in its first seconds has stored nothing.
        let machines =
            machines.filter(|&it| lost.iter().any(|&shard| self.backed_up(it, shard).is_some()));
        let stores = machines.map(|it| self.store(&self.hosts[it])).join(" --archive ");
        let rebuild = format!(
            "tallyport archive rebuild --dir auditor --shard {} --archive {stores} --out rebuilt {PATIENT} --json",
            lost.iter().join(" --shard ")
        );
        // A learner has kept its disk, and its store gets its last block within seconds.
        // A shard that has only just come back may have yet to hear of the halt.
        let is_early = |it: &Ran| {
            it.stdout.contains("but a learner has block") || it.stdout.contains("may still take")
        };
        let mut ran = self.shell.repeat_while(PARTIES, &rebuild, is_early);
        if ran.stdout.contains("give --accept-loss") {
            ran = self.shell.repeat_while(PARTIES, &format!("{rebuild} --accept-loss"), is_early);
        }
        let rebuilt = ran.exits(0).json();
        for (&shard, found) in lost.iter().zip(rebuilt["shards"].as_array().unwrap()) {
            assert_eq!(found["missing_segments"], 0, "{rebuilt}");
            let height = found["height"].as_u64().unwrap();
            self.tills.undo_after(shard, height);
            for machine in self.model.voters(shard) {
                let seat = self.model.seats_of(machine).into_iter().find(|it| it.0 == shard);
                let (host, id) = (self.hosts[machine].clone(), self.ids[&seat.unwrap()]);
                self.stop(machine);
                let resume = format!(
                    "rm -rf $DIR/replicas/{id}/data; \
                     tallyport archive resume --dir $DIR rebuilt/{shard}.backup --accept-loss-after {height} --json"
                );
                let prepared = self.shell.on(&host, &resume).json();
                self.fresh_keys.push(prepared["keys"][0].as_str().unwrap().to_owned());
                self.back_up(&host);
                self.start(machine);
            }
        }
    }

    /// What step 6 asks for if no shard that has executed a resume is running.
    pub fn tell_of_resumes(&self) {
        let is_untold =
            |it: Shard| self.next.shards[it].awaits_resume && !self.next.any_is_current();
        for machine in
            self.next.shards_where(is_untold).into_iter().flat_map(|it| self.next.voters(it))
        {
            self.shell.on(&self.hosts[machine], "cp resumed.toml $DIR/network.toml");
        }
    }

    /// Step 7, and what comes before it if every shard was lost.
    pub fn after_resume(&mut self) {
        if self.model.is_all_lost() {
            self.hosts.iter().for_each(|it| _ = self.shell.on(it, "cp auditor/network.toml $DIR"));
        }
        for (seat, machine) in self.model.learners.clone() {
            if !self.next.learners.contains_key(&seat) {
                self.stop(machine);
            }
        }
        self.fresh_keys.clear();
        self.shell.run("rm -r rebuilt; cp auditor/network.toml resumed.toml");
        if self.next.silent().is_empty() {
            self.audit();
        }
    }
}
