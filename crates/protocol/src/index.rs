//! Which member numbers a cooperative has, and where their accounts are.
//!
//! An account's **row** is its place in the order of opening. The index gives each number's row. It is cut
//! into pages by ranges of numbers, so one page also proves that a number has no account. Only an open
//! changes the index, so a transfer hashes none of it. `journal/decisions/sparse-accounts.md` has the options.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{Digest, Domain};

const INDEX_PAGE: Domain = Domain::new("tallyport index page");

/// The rows of all of a cooperative's accounts whose numbers are in one range.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct IndexPage {
    from: u64,
    last: u64,
    /// Ascending. A clone shares them.
    runs: Arc<[Run]>,
}

/// Consecutive numbers in consecutive rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
struct Run {
    member: u64,
    row: u32,
    count: u32,
}

impl Run {
    fn is_followed_by(&self, member: u64, row: u32) -> bool {
        member - self.member == self.count.into() && row - self.row == self.count
    }
}

impl Default for IndexPage {
    /// The whole index of a cooperative that has no account.
    fn default() -> Self {
        Self { from: 0, last: u64::MAX, runs: Arc::default() }
    }
}

impl IndexPage {
    /// The most runs in a page. All but one of a cooperative's pages have at least half as many.
    pub const MAX_RUNS: usize = 64;

    /// The index in which these ascending numbers have the rows from 0. Its pages are filled in order.
    pub fn of_all(members: impl IntoIterator<Item = u64>) -> Vec<Self> {
        let (mut pages, mut page) = (Vec::new(), Self::default());
        for (member, row) in members.into_iter().zip(0..) {
            page.add(member, row);
            if let Some(next) = page.split_if_overfull(Self::MAX_RUNS) {
                pages.push(std::mem::replace(&mut page, next));
            }
        }
        pages.push(page);
        pages
    }

    /// The lowest number that it answers for. That never changes.
    pub fn lowest(&self) -> u64 {
        self.from
    }

    /// Whether this number is in its range.
    pub fn answers_for(&self, member: u64) -> bool {
        (self.from..=self.last).contains(&member)
    }

    /// The row of a number that it answers for, unless there is no such account.
    pub fn row(&self, member: u64) -> Option<u32> {
        let run = self.runs[..self.runs_until(member)].last()?;
        let offset = member.checked_sub(run.member).filter(|&it| it < run.count.into())?;
        run.row.checked_add(offset as u32)
    }

    /// The lowest number that the next page answers for, unless this is the last.
    pub fn following(&self) -> Option<u64> {
        self.last.checked_add(1)
    }

    /// Each number with its row, ascending. The page must have been checked against a header.
    pub fn rows(&self) -> impl Iterator<Item = (u64, u32)> {
        self.rows_from(0)
    }

    /// The same, from the number `first` on.
    pub fn rows_from(&self, first: u64) -> impl Iterator<Item = (u64, u32)> {
        let each = move |&Run { member, row, count }| {
            let skipped = first.saturating_sub(member).min(count.into()) as u32;
            (skipped..count).map(move |offset: u32| (member + u64::from(offset), row + offset))
        };
        self.runs.iter().flat_map(each)
    }

    /// Gives the next row to a new number in its range. If the page was full, returns its upper half.
    pub fn insert(&mut self, member: u64, row: u32) -> Option<Self> {
        assert!(self.answers_for(member) && self.row(member).is_none(), "a number has one row");
        self.add(member, row);
        self.split_if_overfull(Self::MAX_RUNS / 2)
    }

    /// The page's leaf.
    pub fn leaf(&self) -> Digest {
        INDEX_PAGE.hash(self)
    }

    fn add(&mut self, member: u64, row: u32) {
        let at = self.runs_until(member);
        if self.runs[..at].last().is_some_and(|run| run.is_followed_by(member, row)) {
            Arc::make_mut(&mut self.runs)[at - 1].count += 1;
        } else {
            let ((lower, upper), new) = (self.runs.split_at(at), Run { member, row, count: 1 });
            self.runs = lower.iter().chain([&new]).chain(upper).copied().collect();
        }
    }

    fn split_if_overfull(&mut self, kept: usize) -> Option<Self> {
        (self.runs.len() > Self::MAX_RUNS).then(|| {
            let (lower, upper) = self.runs.split_at(kept);
            let upper = Self { from: upper[0].member, last: self.last, runs: upper.into() };
            (self.last, self.runs) = (upper.from - 1, lower.into());
            upper
        })
    }

    /// How many runs begin at or below this number.
    fn runs_until(&self, member: u64) -> usize {
        self.runs.partition_point(|run| run.member <= member)
    }
}
