//! The accounts by their rows, as a sealed block leaves them. A [copy](crate::moving) reads them so.

use std::ops::Range;

use tallyport_protocol::{Account, IndexPage};

use super::{Changes, Summary, Table, address, locate};

/// The table, under the changes of a block's unfinalized ancestors, under the block's own.
pub(crate) struct View<'a> {
    table: &'a Table,
    /// Oldest first.
    ancestors: Vec<&'a Changes>,
    own: &'a Changes,
}

impl Changes {
    fn rows(&self, slot: usize, rows: Range<u32>) -> impl Iterator<Item = (u32, Account)> {
        let [start, end] = [rows.start, rows.end]
            .map(|row| self.accounts.partition_point(|&(at, _)| at < address(slot, row)));
        self.accounts[start..end].iter().map(|&(at, account)| (locate(at).1, account))
    }

    fn pages(&self, slot: usize, places: Range<u32>) -> impl Iterator<Item = &(u32, IndexPage)> {
        let own = self.index.range((slot, 0)..=(slot, u64::MAX)).map(|(_, page)| page);
        own.filter(move |(place, _)| places.contains(place))
    }
}

impl<'a> View<'a> {
    pub fn new(table: &'a Table, ancestors: Vec<&'a Changes>, own: &'a Changes) -> Self {
        Self { table, ancestors, own }
    }

    pub fn summary(&self, slot: usize) -> &'a Summary {
        &self.own.summaries[slot]
    }

    /// Those of a slot's first `count` rows that the block has changed.
    pub fn changed_rows(&self, slot: usize, count: u32) -> impl Iterator<Item = (u32, Account)> {
        self.own.rows(slot, 0..count)
    }

    /// The same for its index pages.
    pub fn changed_pages(&self, slot: usize, count: u32) -> Vec<(u32, IndexPage)> {
        self.own.pages(slot, 0..count).cloned().collect()
    }

    /// Some of a slot's rows.
    pub fn rows(&self, slot: usize, rows: Range<u32>) -> Vec<(u32, Account)> {
        let mut all = Vec::from_iter(rows.clone().map(|row| (row, self.table.get(slot, row))));
        for (row, account) in self.layers().flat_map(|it| it.rows(slot, rows.clone())) {
            all[(row - rows.start) as usize].1 = account;
        }
        all
    }

    /// Some of its index pages.
    pub fn pages(&self, slot: usize, places: Range<u32>) -> Vec<(u32, IndexPage)> {
        let index = self.table.registers.get(slot).map_or(&[][..], |it| it.index());
        let settled = |place| (place, index.get(place as usize).cloned().unwrap_or_default());
        let mut all = Vec::from_iter(places.clone().map(settled));
        for (place, page) in self.layers().flat_map(|it| it.pages(slot, places.clone())) {
            all[(place - places.start) as usize].1 = page.clone();
        }
        all
    }

    fn layers(&self) -> impl Iterator<Item = &'a Changes> {
        self.ancestors.iter().copied().chain([self.own])
    }
}
