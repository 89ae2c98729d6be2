//! The accounts that a standing vote says yes for, in at most 16 KiB.
//!
//! A cover is exact: it never has a number that was not put in. It may lack some, which costs them only time.

use std::cmp::Reverse;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{CooperativeId, numbering::Numbering};

/// Some of one cooperative's members, as runs of consecutive serial numbers.
///
/// Members are mostly numbered in order, with or without check digits. So there is one run for each
/// branch, and another for each frozen or closed account. Beyond [`Self::MAX_RUNS`] the shortest are left out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Cover {
    cooperative: CooperativeId,
    /// By numbering. No member is in two of them.
    runs: [Runs; Numbering::ALL.len()],
}

impl Cover {
    /// The most runs in a cover.
    pub const MAX_RUNS: usize = 1_024;

    /// These members, which are best given in ascending order.
    pub fn new(cooperative: CooperativeId, members: impl IntoIterator<Item = u64>) -> Self {
        let mut cover = Self::of_runs(cooperative, []);
        members.into_iter().for_each(|member| cover.add(member));
        cover.trim();
        cover.runs.iter_mut().for_each(|runs| runs.0.shrink_to_fit());
        cover
    }

    /// The members from each first to each last. The runs ascend, and none touches the next.
    pub fn of_runs(cooperative: CooperativeId, plain: impl IntoIterator<Item = [u64; 2]>) -> Self {
        let mut cover = Self { cooperative, runs: Default::default() };
        let plain = plain.into_iter().map(|[first, last]| Run { first, last });
        cover.runs[Numbering::Plain as usize].0.extend(plain);
        cover
    }

    /// Whose members.
    pub fn cooperative(&self) -> CooperativeId {
        self.cooperative
    }

    /// Whether it has this member.
    pub fn contains(&self, member: u64) -> bool {
        self.find(member).is_some()
    }

    /// Some consecutive members that it has, which are all of them if they are numbered in order.
    pub fn first_run(&self) -> Option<[u64; 2]> {
        self.runs[Numbering::Plain as usize].0.first().map(|run| [run.first, run.last])
    }

    /// Adds a member.
    pub fn insert(&mut self, member: u64) {
        self.add(member);
        self.trim();
    }

    /// Takes a member out.
    pub fn remove(&mut self, member: u64) {
        if let Some((numbering, serial)) = self.find(member) {
            self.runs[numbering as usize].remove(serial);
            self.trim();
        }
    }

    /// What it costs to carry, in legs.
    pub fn weight(&self) -> u32 {
        self.run_count() as u32 / 8
    }

    fn run_count(&self) -> usize {
        self.runs.iter().map(|runs| runs.0.len()).sum()
    }

    fn find(&self, member: u64) -> Option<(Numbering, u64)> {
        Numbering::readings(member)
            .find(|&(numbering, serial)| self.runs[numbering as usize].length_at(serial) > 0)
    }

    /// Adds a member under the numbering in which it joins the most others, which is plain if they tie.
    /// So no cooperative declares its check digits, and one may mix numberings.
    fn add(&mut self, member: u64) {
        if self.prolong(member) || self.contains(member) {
            return;
        }
        let joined = |&(numbering, serial): &(Numbering, u64)| {
            let length = |neighbour| match self.lone_member(numbering, neighbour) {
                Some(_) => 1,
                None => self.runs[numbering as usize].length_at(neighbour),
            };
            Reverse(neighbours(serial).map(length).sum::<u64>())
        };
        let (numbering, serial) =
            Numbering::readings(member).min_by_key(joined).expect("every number is plain");
        for neighbour in neighbours(serial) {
            if let Some(lone) = self.lone_member(numbering, neighbour) {
                self.runs[Numbering::Plain as usize].remove(lone);
                self.runs[numbering as usize].add(neighbour);
            }
        }
        self.runs[numbering as usize].add(serial);
    }

    /// A shortcut for members that are numbered in order, of which a start from genesis adds millions. If all runs
    /// are plain, another numbering joins two members at most, so the last run wins once it has two.
    fn prolong(&mut self, member: u64) -> bool {
        let [plain, checked @ ..] = &mut self.runs;
        let last_run = plain.0.last_mut().filter(|_| checked.iter().all(|it| it.0.is_empty()));
        let is_next =
            |run: &&mut Run| run.first < run.last && run.last.checked_add(1) == Some(member);
        last_run.filter(is_next).map(|run| run.last = member).is_some()
    }

    /// The member with this serial number, if it is here and has joined no other.
    fn lone_member(&self, numbering: Numbering, serial: u64) -> Option<u64> {
        let plain = &self.runs[Numbering::Plain as usize];
        numbering.member(serial).filter(|&member| plain.length_at(member) == 1)
    }

    fn trim(&mut self) {
        let rank = |list: usize, run: &Run| (Reverse(run.last - run.first), list, run.first);
        if self.run_count() > Self::MAX_RUNS {
            let mut ranks = Vec::with_capacity(self.run_count());
            for (list, runs) in self.runs.iter().enumerate() {
                ranks.extend(runs.0.iter().map(|run| rank(list, run)));
            }
            let (_, &mut best_left_out, _) = ranks.select_nth_unstable(Self::MAX_RUNS);
            for (list, runs) in self.runs.iter_mut().enumerate() {
                runs.0.retain(|run| rank(list, run) < best_left_out);
            }
        }
    }
}

fn neighbours(serial: u64) -> impl Iterator<Item = u64> {
    [serial.checked_sub(1), serial.checked_add(1)].into_iter().flatten()
}

/// A set of serial numbers. Its runs ascend, and none touches the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
struct Runs(Vec<Run>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
struct Run {
    first: u64,
    last: u64,
}

impl Runs {
    /// The length of the run that has this number, or 0.
    fn length_at(&self, serial: u64) -> u64 {
        let run =
            self.0.get(self.below(serial)).filter(|it| (it.first..=it.last).contains(&serial));
        run.map_or(0, |run| (run.last - run.first).saturating_add(1))
    }

    fn add(&mut self, serial: u64) {
        let from = self.below(serial.saturating_sub(1));
        let until = self.0.partition_point(|run| run.first <= serial.saturating_add(1));
        let join = |a: Run, b: &Run| Run { first: a.first.min(b.first), last: a.last.max(b.last) };
        let joined = self.0[from..until].iter().fold(Run { first: serial, last: serial }, join);
        self.0.splice(from..until, [joined]);
    }

    /// Takes out a number that it has.
    fn remove(&mut self, serial: u64) {
        let at = self.below(serial);
        let Run { first, last } = self.0[at];
        let lower = (first < serial).then(|| Run { first, last: serial - 1 });
        let upper = (serial < last).then(|| Run { first: serial + 1, last });
        self.0.splice(at..=at, lower.into_iter().chain(upper));
    }

    /// How many runs end below this number.
    fn below(&self, serial: u64) -> usize {
        self.0.partition_point(|run| run.last < serial)
    }
}
