//! Amendments and give-ups among several parties, as `docs/amendments.md` has them.

use itertools::Itertools;
use serde_json::json;
use tallyport::folder::read_manifest;
use tallyport_protocol::trial;

use super::{
    shell::{PARTIES, PATIENT},
    step::{Motion, Seat},
    world::World,
};
use crate::harness::Ran;

/// How far above a machine's first port are those to which replicas move.
const MOVED: usize = 8;

/// A proposal that has been made.
pub struct Paper {
    motion: Motion,
    /// That of the step which made it.
    number: usize,
}

/// The machine that is set up for a learner in this step.
fn new_host(number: usize) -> String {
    format!("127.0.2.{number}")
}

impl World {
    pub fn half_sign(&mut self, motion: &Motion) -> Paper {
        let (number, change) = (self.number, self.prepare(motion));
        self.shell.run(&format!("tallyport amend --dir auditor {change} --propose {number}.toml"));
        self.sign(number, 0..2);
        Paper { motion: motion.clone(), number }
    }

    /// Members take turns to be the one who does not sign, so each misses some amendments.
    fn sign(&self, number: usize, turns: std::ops::Range<usize>) {
        for member in turns.map(|it| &self.members[(number + it) % self.members.len()]) {
            self.shell.run(&format!("tallyport amend --dir {member} sign {number}.toml"));
        }
    }

    pub fn finish(&mut self, Paper { motion, number }: Paper) {
        self.sign(number, 2..3);
        let folder = if motion == Motion::Auditor { "coop-0" } else { "auditor" };
        let flags = if motion == Motion::Format { self.leave_behind() } else { String::new() };
        let submit = format!("tallyport amend --dir {folder} submit {number}.toml --json {flags}");
        let silent = self.model.silent();
        let lagging = Vec::from_iter(silent.iter().filter(|&&it| !self.next.shards[it].is_halted));
        if lagging.is_empty() || self.model.is_all_lost() {
            self.shell.run(&format!("{submit} {PATIENT}"));
        } else {
            // It waits out its timeout for the silent shards. On a busy machine that may be too short for the others.
            let names_them = |it: &Ran| it.json()["lagging_shards"] == json!(lagging);
            let is_early = |it: &Ran| it.code == Some(3) && !names_them(it);
            let ran = self
                .shell
                .repeat_while(PARTIES, &format!("{submit} --timeout 3"), is_early)
                .exits(3);
            assert!(names_them(&ran), "{ran:#?}");
        }
        self.follow_up(&motion, number);
    }

    pub fn give_up(&self) {
        let without = self.model.silent().iter().map(|it| format!("--without {it}")).join(" ");
        let (number, amend) = (self.number, "tallyport amend --dir auditor");
        self.shell.run(&format!("{amend} give-up {without} --propose {number}.toml"));
        self.sign(number, 0..3);
        self.shell.run(&format!("{amend} submit {number}.toml {PATIENT}"));
    }

    /// Makes a key in `NUMBER-NAME.key`, and returns its public half.
    fn keygen(&self, name: &str) -> String {
        let made = self.shell.json(&format!("tallyport amend keygen {}-{name}.key", self.number));
        made["key"].as_str().unwrap().to_owned()
    }

    /// Does what comes before a proposal, and returns the words for its change.
    fn prepare(&mut self, motion: &Motion) -> String {
        let (number, port) = (self.number, usize::from(self.shell.scratch.port()));
        let both_keys =
            || format!("--key {} --recovery-key {}", self.keygen("new"), self.keygen("recovery"));
        match *motion {
            Motion::Admit(shard) => {
                format!(
                    "admit-cooperative --shard {shard} --accounts 500 --issued 900.00 {}",
                    both_keys()
                )
            }
            Motion::Suspend(it) => format!("suspend {it}"),
            Motion::Reinstate(it) => format!("reinstate {it}"),
            Motion::ReplaceKey(it) => format!("replace-key {it} {}", both_keys()),
            Motion::Limits(it) => format!("limits {it} --issued {}.00", 1_000 + number),
            Motion::Council => {
                self.shell.run("tallyport amend --dir auditor show");
                let network =
                    read_manifest(&self.shell.scratch.path("auditor/network.toml")).unwrap();
                let staying = &network.bylaws().council.as_ref().unwrap().keys[1..];
                format!(
                    "council --key {} --key {}",
                    staying.iter().join(" --key "),
                    self.keygen("new")
                )
            }
            Motion::Auditor => format!("auditor --key {}", self.keygen("new")),
            Motion::Agent => format!("agent --key {}", self.keygen("new")),
            Motion::Currency => "currency EUR".to_owned(),
            Motion::Nominate(seat) => {
                let (id, host) = (self.ids[&seat], new_host(number));
                self.destroy_former_holders(seat);
                self.shell.install(&host, self.model.has_next_format);
                self.shell.on(&host, "mkdir -p $DIR && cp auditor/network.toml $DIR");
                self.shell.on(&host, &format!("tallyport amend --dir $DIR new-replica {id}"));
                self.configure(&host);
                format!(
                    "nominate {id} --key $(cat {host}/replicas/{id}/key.pub) --address {host}:{port}"
                )
            }
            Motion::Seat(seat) => format!("seat {} {PATIENT}", self.ids[&seat]),
            Motion::Address(seat) => {
                let host = &self.hosts[self.model.holder(seat).unwrap()];
                format!("address {} --address {host}:{}", self.ids[&seat], port + MOVED + number)
            }
            Motion::Halt => format!("halt {}", self.model.to_halt().iter().join(" ")),
            Motion::Resume => {
                let files =
                    self.model.lost().iter().map(|it| format!("rebuilt/{it}.backup")).join(" ");
                format!("resume {files} --key {}", self.fresh_keys.join(" "))
            }
            Motion::Format => {
                self.look_at_the_console();
                format!("format {} {}", trial::FORMAT, self.leave_behind())
            }
            Motion::Timing { round_trip_ms } => format!("timing --round-trip-ms {round_trip_ms}"),
            Motion::Rules { retention_days } => {
                format!(
                    "rules --retention-days {retention_days} --block-weight {}",
                    20_000 + number
                )
            }
        }
    }

    /// Names the seats that are empty, or whose machines are down.
    fn leave_behind(&self) -> String {
        let is_out =
            |seat: Seat| self.model.holder(seat).is_none_or(|it| self.model.down.contains(&it));
        let out = self.ids.iter().filter(|(seat, _)| is_out(**seat));
        out.map(|(_, id)| format!("--leave-behind {id}")).join(" ")
    }

    /// Does what comes after an amendment, with the files of the step that proposed it.
    fn follow_up(&mut self, motion: &Motion, number: usize) {
        let put_keys = |it: usize| {
            self.shell.run(&format!(
                "mv {number}-new.key coop-{it}/cooperatives/{it}.key; mv {number}-recovery.key coop-{it}/recovery/{it}.key"
            ));
            self.back_up(&format!("coop-{it}"));
        };
        match *motion {
            Motion::Admit(_) => {
                let it = self.model.homes.len();
                self.shell.run(&format!(
                    "mkdir -p coop-{it}/cooperatives coop-{it}/recovery; cp network.toml coop-{it}"
                ));
                put_keys(it);
            }
            Motion::ReplaceKey(it) => put_keys(it),
            Motion::Council => {
                let it = format!("member-of-{number}");
                self.shell.run(&format!(
                    "mkdir -p {it}/council; cp network.toml {it}; mv {number}-new.key {it}/council"
                ));
                self.members.remove(0);
                self.members.push(it);
            }
            Motion::Auditor => {
                self.shell.run(&format!("mv {number}-new.key auditor/auditor.key"));
                self.back_up("auditor");
            }
            Motion::Agent => _ = self.shell.run(&format!("mv {number}-new.key agent/agent.key")),
            Motion::Nominate(seat) => {
                self.shell.on(&new_host(number), "cp auditor/network.toml $DIR");
                self.back_up(&new_host(number));
                self.hosts.push(new_host(number));
                self.start(self.next.learners[&seat]);
            }
            Motion::Seat(seat) => self.back_up(&self.hosts[self.model.learners[&seat]]),
            Motion::Address(seat) => {
                let machine = self.model.holder(seat).unwrap();
                if self.supervisors.contains_key(&machine) {
                    self.stop(machine);
                    self.start(machine);
                }
            }
            Motion::Resume => self.after_resume(),
            _ => {}
        }
    }
}
