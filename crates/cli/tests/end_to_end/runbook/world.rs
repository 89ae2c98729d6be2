//! A running network with all of its parties, which takes one step after another.

use std::{collections::BTreeMap, mem};

use tallyport_protocol::ReplicaId;

use super::{
    council::Paper,
    machines::Supervisor,
    model::Model,
    sequence::Sequence,
    shell::Shell,
    step::{Machine, Seat, Step},
    tills::Tills,
};
use crate::gateway::caller::Process;

/// Its fields are dropped in this order, so that the shell tells of processes that have ended.
pub struct World {
    pub tills: Tills,
    /// Those of the first cooperatives.
    pub gateways: Vec<Process>,
    pub supervisors: BTreeMap<Machine, Supervisor>,
    pub shell: Shell,
    /// As it was before the step that is being taken.
    pub model: Model,
    /// As it will be after it.
    pub next: Model,
    /// That step's number, which also makes the names of its files.
    pub number: usize,
    /// Each machine's address, which also names its folder.
    pub hosts: Vec<String>,
    pub ids: BTreeMap<Seat, ReplicaId>,
    /// The folders of the council's members.
    pub members: Vec<String>,
    pub half_signed: Option<Paper>,
    /// What `archive resume` has printed for the next resume.
    pub fresh_keys: Vec<String>,
    pub has_pruned: bool,
}

impl World {
    pub fn after(sequence: &Sequence) -> Self {
        let mut world = Self::found(sequence);
        sequence.steps.iter().for_each(|step| world.take(step));
        world
    }

    fn take(&mut self, step: &Step) {
        self.number += 1;
        self.shell.note(format_args!("{}. {step:?}", self.number));
        self.next = self.model.after(step).expect("the documents allow the step");
        match step {
            Step::Amend(motion) => {
                let paper = self.half_sign(motion);
                self.finish(paper);
            }
            Step::HalfSign(motion) => self.half_signed = Some(self.half_sign(motion)),
            Step::Finish => {
                let paper = mem::take(&mut self.half_signed).unwrap();
                self.finish(paper);
            }
            Step::GiveUp => self.give_up(),
            Step::Rekey(it) => self.rekey(*it),
            Step::Issue(it) => self.issue(*it),
            Step::Stop(all) | Step::Crash(all) => {
                self.look_at_the_console();
                let is_crash = matches!(step, Step::Crash(_));
                all.iter().for_each(|&it| if is_crash { self.crash(it) } else { self.stop(it) });
            }
            Step::Start(all) => {
                all.iter().for_each(|&it| self.start(it));
                self.tell_of_resumes();
            }
            Step::BackUp => self.back_up_everyone(),
            Step::Restore(it) => self.restore_machine(*it),
            Step::Wipe(it) => self.wipe(*it, false),
            Step::Seed(it) => self.wipe(*it, true),
            Step::RestoreCooperative(it) => self.restore_cooperative(*it),
            Step::RestoreAuditor => self.restore_auditor(),
            Step::Prune(all) => self.prune(all),
            Step::Lose(all) => self.lose(all, false),
            Step::LoseBusy(all) => self.lose(all, true),
            Step::Rebuild => self.rebuild(),
            Step::Upgrade(all) => self.change_version(all),
            Step::GoBack(it) => self.change_version(&[*it]),
            Step::UpgradeParties => self.upgrade_parties(),
        }
        self.model = self.next.clone();
    }
}
