//! Setting a network up as `docs/deploying.md` does, with a folder for each party.

use std::{collections::BTreeMap, fs, ops::Range};

use itertools::Itertools;
use tallyport::folder::{NetworkFolder, read_manifest};
use tallyport_protocol::Replica;

use super::{
    model::Model, sequence::Sequence, shell::Shell, step::Step, tills::Tills, world::World,
};
use crate::archive::past::{Past, days_ago};

/// How much history a network opens with, if it is to be pruned.
const PAST_DAYS: u64 = 1_200;

/// Each leaves something of that to prune. The plan has the one in the middle.
pub const RETENTIONS_DAYS: Range<u64> = 950..1_150;

/// Under a hundredth of each of those, so that the history shows the time passing.
const SEGMENT_DAYS: usize = 9;

impl World {
    pub fn found(sequence: &Sequence) -> Self {
        let (shell, model) = (Shell::new(), Model::new(sequence.layout));
        shell.note(format_args!("{:?}", model.layout));
        let members = Vec::from_iter((0..4).map(|it| format!("member-{it}")));
        plan_and_join(&shell, &model, &members);

        let network = read_manifest(&shell.scratch.path("network.toml")).unwrap();
        let host = |it: &Replica| it.address.split_once(':').unwrap().0.to_owned();
        let replicas = &network.manifest().replicas;
        let hosts = Vec::from_iter(replicas.iter().map(host).unique());
        let ids = BTreeMap::from_iter(replicas.iter().map(|replica| {
            let seats = model.seats_of(hosts.iter().position(|it| *it == host(replica)).unwrap());
            (seats.into_iter().find(|it| it.0 == replica.id.shard.index()).unwrap(), replica.id)
        }));
        let mut world = Self {
            tills: Tills::default(),
            gateways: Vec::new(),
            supervisors: BTreeMap::new(),
            shell,
            next: model.clone(),
            model,
            number: 0,
            hosts,
            ids,
            members,
            half_signed: None,
            fresh_keys: Vec::new(),
            has_pruned: false,
        };
        world.hosts.iter().for_each(|host| world.shell.install(host, false));
        world.hosts.iter().for_each(|host| world.configure(host));
        if sequence.steps.iter().any(|it| matches!(it, Step::Prune(_))) {
            world.give_a_past();
        }
        world.hosts.iter().for_each(|host| world.back_up(host));
        world.back_up("auditor");
        (0..world.hosts.len()).for_each(|it| world.start(it));
        world.open_gateways();
        world.look_at_the_console();
        world
    }

    /// Puts years of history in every store, and has the replicas go on from there.
    fn give_a_past(&self) {
        self.shell.run(
            "mkdir past; cp -r network.toml auditor/auditor.key coop-*/cooperatives 127.*/replicas past",
        );
        let folder = NetworkFolder::open(&self.shell.scratch.path("past")).unwrap();
        for shard in folder.network().shards() {
            let mut past = Past::of(folder.clone(), shard.0);
            past.pay_within((1..PAST_DAYS).step_by(SEGMENT_DAYS).map(days_ago).sorted());
            past.snapshot();
        }
        for (machine, host) in self.hosts.iter().enumerate() {
            self.shell.on(host, &format!("cp -r past/archive/. {}", self.store(host)));
            self.seed(machine);
        }
        self.shell.run("rm -r past");
    }
}

fn plan_and_join(shell: &Shell, model: &Model, members: &[String]) {
    let hosts = Vec::from_iter((1..=model.machines).map(|it| format!("127.0.1.{it}")));
    let machines = hosts.iter().map(|host| format!("{host},site-{host}\n")).join("");
    fs::write(shell.scratch.path("machines.csv"), format!("host,site\n{machines}")).unwrap();
    let (port, shards, days) =
        (shell.scratch.port(), model.shards.len(), RETENTIONS_DAYS.end - 100);
    shell.run(&format!(
        "tallyport deploy plan --machines machines.csv --port {port} --shards {shards} --cooperatives {shards} \
         --accounts-per-cooperative 10 --opening-balance 1000000 --council 4 --agent --retention-days {days}"
    ));
    let mut parties = Vec::from(["auditor", "agent"].map(|it| (it.to_owned(), format!("--{it}"))));
    parties.extend(hosts.iter().map(|it| (it.clone(), format!("--host {it}"))));
    parties.extend((0..shards).map(|it| (format!("coop-{it}"), format!("--cooperative {it}"))));
    parties.extend(
        members.iter().zip(0..).map(|(it, n)| (it.clone(), format!("--council-member {n}"))),
    );
    for (folder, role) in &parties {
        shell.run(&format!("tallyport deploy keygen --dir {folder} {role}"));
    }
    shell.run("tallyport deploy assemble --round-trip-ms 100 */part.toml");
    let folders = parties.iter().map(|it| &it.0).join(" ");
    shell.run(&format!(
        "for it in {folders}; do tallyport deploy join --dir $it --network network.toml; done"
    ));
}
