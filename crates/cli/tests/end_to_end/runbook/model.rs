//! What the documents say of a network after some steps, and which step they then allow.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::{QUORUM, REPLICAS};

use super::step::{Cooperative, Machine, Motion, Seat, Shard, Step};

/// What is settled before the first step.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub shards: usize,
    /// Whether seven machines have a replica of every shard, or each replica has a machine.
    pub shares_machines: bool,
    /// Whether a store is in its machine's folder, and so is lost with that.
    pub has_stores_within: bool,
    /// Whether replicas keep so little that one which was down needs a snapshot, and old history is only in stores.
    pub keeps_little: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Disks {
    Kept,
    Lost,
    Rebuilt,
}

/// Who has each seat. A resume can leave one empty.
type Holders = [Option<Machine>; REPLICAS];

#[derive(Clone)]
pub struct ShardModel {
    pub holders: Holders,
    /// Earlier holders, oldest first, who have yet to execute the change of seat that ends their term.
    outgoing: Vec<Holders>,
    pub disks: Disks,
    pub is_halted: bool,
    /// Whether it has missed an amendment, which no shard has been able to give it.
    is_behind: bool,
    /// Whether that is its own resume.
    pub awaits_resume: bool,
}

#[derive(Clone)]
pub struct Model {
    pub layout: Layout,
    pub shards: Vec<ShardModel>,
    /// How many machines there have been.
    pub machines: usize,
    pub learners: BTreeMap<Seat, Machine>,
    pub down: BTreeSet<Machine>,
    pub upgraded: BTreeSet<Machine>,
    pub are_parties_upgraded: bool,
    pub has_next_format: bool,
    has_currency: bool,
    /// Each cooperative's shard.
    pub homes: Vec<Shard>,
    pub suspended: BTreeSet<Cooperative>,
    pub epoch: u64,
    pub half_signed: Option<Motion>,
    /// Whether a round of the next amendment has been given up.
    has_given_up: bool,
}

impl Model {
    pub fn new(layout: Layout) -> Self {
        let stride = if layout.shares_machines { 0 } else { REPLICAS };
        let shard = |shard| ShardModel {
            holders: std::array::from_fn(|place| Some(shard * stride + place)),
            outgoing: Vec::new(),
            disks: Disks::Kept,
            is_halted: false,
            is_behind: false,
            awaits_resume: false,
        };
        Self {
            layout,
            shards: (0..layout.shards).map(shard).collect(),
            machines: (layout.shards - 1) * stride + REPLICAS,
            learners: BTreeMap::new(),
            down: BTreeSet::new(),
            upgraded: BTreeSet::new(),
            are_parties_upgraded: false,
            has_next_format: false,
            has_currency: false,
            homes: (0..layout.shards).collect(),
            suspended: BTreeSet::new(),
            epoch: 0,
            half_signed: None,
            has_given_up: false,
        }
    }

    pub fn shards_where(&self, holds: impl Fn(Shard) -> bool) -> Vec<Shard> {
        (0..self.shards.len()).filter(|&it| holds(it)).collect()
    }

    pub fn serves(&self, shard: Shard) -> bool {
        let it = &self.shards[shard];
        it.disks == Disks::Kept && it.outgoing.is_empty() && self.voters(shard).len() >= QUORUM
    }

    pub fn lost(&self) -> Vec<Shard> {
        self.shards_where(|it| self.shards[it].disks != Disks::Kept)
    }

    pub fn is_all_lost(&self) -> bool {
        self.lost().len() == self.shards.len()
    }

    /// The shards that make no blocks, and are not halted.
    pub fn silent(&self) -> Vec<Shard> {
        self.shards_where(|it| !self.serves(it) && !self.shards[it].is_halted)
    }

    pub fn holder(&self, (shard, place): Seat) -> Option<Machine> {
        self.shards[shard].holders[place]
    }

    /// The running machines that have one of a shard's seats.
    pub fn voters(&self, shard: Shard) -> Vec<Machine> {
        self.running_of(&self.shards[shard].holders)
    }

    fn running_of(&self, holders: &Holders) -> Vec<Machine> {
        holders.iter().flatten().copied().filter(|it| !self.down.contains(it)).collect()
    }

    /// The seats that a machine has, has yet to hand over, or is nominated for.
    pub fn seats_of(&self, machine: Machine) -> Vec<Seat> {
        let all = (0..self.shards.len()).flat_map(|it| (0..REPLICAS).map(move |place| (it, place)));
        Vec::from_iter(all.filter(|seat @ &(shard, place)| {
            let ShardModel { holders, outgoing, .. } = &self.shards[shard];
            outgoing.iter().chain([holders]).any(|it| it[place] == Some(machine))
                || self.learners.get(seat) == Some(&machine)
        }))
    }

    /// The machines that still have a part, and are up or down as asked.
    pub fn machines_that_run(&self, runs: bool) -> Vec<Machine> {
        let is_it = |it: &_| self.down.contains(it) != runs && !self.seats_of(*it).is_empty();
        (0..self.machines).filter(is_it).collect()
    }

    fn runs(&self, machine: Machine) -> bool {
        self.machines_that_run(true).contains(&machine)
    }

    /// Whether each of its shards has five other voters.
    pub fn can_spare(&self, machine: Machine) -> bool {
        let others = |shard| self.voters(shard).into_iter().filter(|&it| it != machine).count();
        let seats = self.seats_of(machine);
        !seats.is_empty() && seats.iter().all(|&(it, _)| self.serves(it) && others(it) >= QUORUM)
    }

    pub fn is_current(&self, shard: Shard) -> bool {
        self.serves(shard) && !self.shards[shard].is_behind
    }

    pub fn any_is_current(&self) -> bool {
        (0..self.shards.len()).any(|it| self.is_current(it))
    }

    fn any_serves(&self) -> bool {
        (0..self.shards.len()).any(|it| self.serves(it))
    }

    /// The network after a step, if the documents allow that now.
    pub fn after(&self, step: &Step) -> Option<Self> {
        let mut next = self.allows(step).then(|| self.clone())?;
        next.apply(step);
        next.catch_up();
        // Otherwise it is a matter of timing who has the seat.
        let is_definite = next.any_is_current()
            || next.shards.iter().all(|it| it.outgoing.is_empty() || it.disks != Disks::Kept);
        is_definite.then_some(next)
    }

    fn allows(&self, step: &Step) -> bool {
        let each = |all: &[usize], holds: &dyn Fn(usize) -> bool| {
            !all.is_empty() && all.iter().all(|&it| holds(it))
        };
        let can_restart = |it| self.runs(it) && self.can_spare(it);
        match step {
            Step::Amend(Motion::Resume) if self.is_all_lost() => self.is_apt(&Motion::Resume),
            // These say how the network is at the moment, so nobody leaves one lying.
            Step::HalfSign(Motion::Format | Motion::Halt | Motion::Resume) => false,
            Step::Amend(motion) | Step::HalfSign(motion) => {
                self.any_serves() && self.half_signed.is_none() && self.is_apt(motion)
            }
            Step::Finish => match self.half_signed {
                Some(
                    Motion::Nominate((it, _)) | Motion::Seat((it, _)) | Motion::Address((it, _)),
                ) if self.shards[it].disks == Disks::Rebuilt => false,
                ref motion => motion.is_some() && self.any_serves(),
            },
            // The two members who have signed could not sign a fence that leaves a shard out.
            Step::GiveUp => {
                self.any_serves() && (self.silent().is_empty() || self.half_signed.is_none())
            }
            Step::Rekey(it) => self.is_current(self.homes[*it]),
            Step::Issue(it) => self.is_current(self.homes[*it]) && !self.suspended.contains(it),
            Step::Stop(all) | Step::Crash(all) => each(all, &|it| self.runs(it)),
            Step::Start(all) => each(all, &|it| self.machines_that_run(false).contains(&it)),
            Step::BackUp | Step::RestoreCooperative(_) => true,
            Step::Restore(it) | Step::Wipe(it) | Step::Seed(it) => self.can_spare(*it),
            // A backup may lack the proofs of a fence.
            Step::RestoreAuditor => !self.has_given_up && self.any_is_current(),
            Step::Prune(all) => {
                (0..self.shards.len()).all(|it| self.serves(it)) && each(all, &|it| self.runs(it))
            }
            Step::Lose(all) | Step::LoseBusy(all) => {
                each(all, &|it| self.serves(it))
                    && self.shards.iter().all(|it| it.disks != Disks::Rebuilt)
            }
            Step::Rebuild => {
                let is_ready = |it: Shard| {
                    self.shards[it].disks == Disks::Lost && self.voters(it).len() >= QUORUM
                };
                each(&self.lost(), &is_ready) && self.are_others_aware()
            }
            Step::Upgrade(all) => each(all, &|it| can_restart(it) && !self.upgraded.contains(&it)),
            Step::GoBack(it) => {
                can_restart(*it) && self.upgraded.contains(it) && !self.has_next_format
            }
            Step::UpgradeParties => !self.are_parties_upgraded,
        }
    }

    /// The lost shards that are not halted yet.
    pub fn to_halt(&self) -> Vec<Shard> {
        Vec::from_iter(self.lost().into_iter().filter(|&it| !self.shards[it].is_halted))
    }

    /// Whether every shard that is not lost runs, and knows that the lost ones are halted.
    fn are_others_aware(&self) -> bool {
        self.is_all_lost()
            || (0..self.shards.len()).all(|it| self.shards[it].is_halted || self.is_current(it))
    }

    fn is_apt(&self, motion: &Motion) -> bool {
        match *motion {
            Motion::Admit(shard) => !self.shards[shard].is_halted,
            Motion::Suspend(it) => !self.suspended.contains(&it),
            Motion::Reinstate(it) => self.suspended.contains(&it),
            Motion::Currency => !self.has_currency,
            Motion::Nominate(seat) => {
                self.shards[seat.0].disks == Disks::Kept && !self.learners.contains_key(&seat)
            }
            Motion::Seat(seat) => {
                self.is_current(seat.0) && self.learners.get(&seat).is_some_and(|&it| self.runs(it))
            }
            Motion::Address(seat) => self.holder(seat).is_some(),
            Motion::Halt => !self.to_halt().is_empty(),
            Motion::Resume => {
                self.shards.iter().any(|it| it.disks == Disks::Rebuilt) && self.are_others_aware()
            }
            Motion::Format => {
                !self.has_next_format
                    && self.are_parties_upgraded
                    && (0..self.shards.len()).all(|it| self.serves(it))
                    && self.machines_that_run(true).iter().all(|it| self.upgraded.contains(it))
            }
            _ => true,
        }
    }

    fn apply(&mut self, step: &Step) {
        match step {
            Step::Amend(motion) => self.enact(motion),
            Step::HalfSign(motion) => self.half_signed = Some(motion.clone()),
            Step::Finish => self.enact(&self.half_signed.clone().unwrap()),
            Step::GiveUp => (self.half_signed, self.has_given_up) = (None, true),
            Step::Stop(all) | Step::Crash(all) => self.down.extend(all),
            Step::Start(all) => all.iter().for_each(|&it| self.start(it)),
            Step::Restore(it) | Step::Wipe(it) | Step::Seed(it) => self.start(*it),
            Step::Lose(all) | Step::LoseBusy(all) => {
                all.iter().for_each(|&it| self.shards[it].disks = Disks::Lost);
            }
            Step::Rebuild => {
                for shard in self.lost() {
                    let it = &mut self.shards[shard];
                    it.holders = it.holders.map(|it| it.filter(|it| !self.down.contains(it)));
                    (it.disks, it.outgoing) = (Disks::Rebuilt, Vec::new());
                }
            }
            Step::Upgrade(all) => self.upgraded.extend(all),
            Step::GoBack(it) => _ = self.upgraded.remove(it),
            Step::UpgradeParties => self.are_parties_upgraded = true,
            Step::Rekey(_) | Step::Issue(_) | Step::BackUp | Step::Prune(_) => {}
            Step::RestoreCooperative(_) | Step::RestoreAuditor => {}
        }
    }

    fn start(&mut self, machine: Machine) {
        self.down.remove(&machine);
        self.upgraded.extend(self.has_next_format.then_some(machine));
    }

    fn enact(&mut self, motion: &Motion) {
        (self.epoch, self.half_signed, self.has_given_up) = (self.epoch + 1, None, false);
        for shard in 0..self.shards.len() {
            self.shards[shard].is_behind = !self.serves(shard) && !self.is_all_lost();
        }
        match *motion {
            Motion::Admit(shard) => self.homes.push(shard),
            Motion::Suspend(it) => _ = self.suspended.insert(it),
            Motion::Reinstate(it) => _ = self.suspended.remove(&it),
            Motion::Currency => self.has_currency = true,
            Motion::Format => self.has_next_format = true,
            Motion::Nominate(seat) => {
                self.learners.insert(seat, self.machines);
                self.start(self.machines);
                self.machines += 1;
            }
            Motion::Seat(seat @ (shard, place)) => {
                let it = &mut self.shards[shard];
                it.outgoing.push(it.holders);
                it.holders[place] = self.learners.remove(&seat);
            }
            Motion::Halt => self.lost().into_iter().for_each(|it| self.shards[it].is_halted = true),
            Motion::Resume => {
                for shard in self.lost() {
                    (self.shards[shard].disks, self.shards[shard].is_halted) = (Disks::Kept, false);
                    self.shards[shard].awaits_resume = true;
                    self.learners.retain(|seat, _| seat.0 != shard);
                }
            }
            _ => {}
        }
    }

    /// Shards take the amendments that they missed from one that has them.
    fn catch_up(&mut self) {
        let has_quorum = |it: &ShardModel| {
            let holders = it.outgoing.first().unwrap_or(&it.holders);
            it.disks == Disks::Kept && self.running_of(holders).len() >= QUORUM
        };
        let mut shards = self.shards.clone();
        if shards.iter().any(|it| has_quorum(it) && !it.is_behind) {
            for it in &mut shards {
                while has_quorum(it) && !it.outgoing.is_empty() {
                    it.outgoing.remove(0);
                }
                it.is_behind &= !has_quorum(it);
                it.awaits_resume &= it.is_behind;
            }
        }
        self.shards = shards;
    }
}
