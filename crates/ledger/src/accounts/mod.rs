//! The accounts: flat tables under Merkle trees, and a block's changes to them.
//!
//! A block edits copies of accounts in a [`Workspace`]. Sealing it hashes each changed node once,
//! however many transfers touched it, and gives the [`Changes`] that the [`Table`] takes on when
//! the block is final.
//!
//! A cooperative has a [slot](tallyport_protocol::Directory::slots), and an account's *row* is its place in
//! its cooperative's order of opening. An [index](IndexPage) leads from member numbers to rows.
//!
//! The table is far larger than any cache. So it is read in short loops that do nothing else, in
//! which the processor waits for many misses at once.

mod forest;
mod opening;
mod register;
mod rows;
mod stored;
mod view;
mod workspace;

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::{
    Account, AccountId, CooperativeId, CountProof, Digest, IndexPage, ListingProof, PAGE_ACCOUNTS,
    Page, merkle::Place, threads::Threads,
};

use self::forest::{Forest, Rehashed};
pub use self::opening::GenesisError;
pub(crate) use self::{
    register::{FrozenRegister, Register},
    stored::{StoredRegister, StoredTable},
    view::View,
    workspace::Workspace,
};

const PAGE: u32 = PAGE_ACCOUNTS as u32;

/// The accounts as of a final block. Everything is by slot.
#[derive(Clone)]
pub(crate) struct Table {
    registers: Vec<Register>,
    page_trees: Forest,
    index_trees: Forest,
    summaries: Vec<Summary>,
}

/// What one cooperative's accounts come to.
#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    pub index: Digest,
    pub accounts: Digest,
    pub account_count: u32,
    /// The sum of the balances. It wraps only in a block that will never be final.
    pub total: u64,
    pub index_pages: u32,
}

/// What one block changed.
#[derive(Clone)]
pub(crate) struct Changes {
    /// Ascending by [address].
    accounts: Vec<(u64, Account)>,

    index: IndexChanges,
    page_trees: Rehashed,
    index_trees: Rehashed,
    pub summaries: Vec<Summary>,
    /// Slots that will soon have so many rows.
    reserved: Vec<(usize, u32)>,
    /// Slots that end with the block.
    vacated: Vec<usize>,
}

impl Changes {
    /// Drops all of a slot's accounts. No later block reads or writes it.
    pub fn vacate(&mut self, slot: usize) {
        self.summaries[slot] = Summary::default();
        self.vacated.push(slot);
    }
}

/// Index pages, by slot and lowest number, each after its place in the index.
type IndexChanges = BTreeMap<(usize, u64), (u32, IndexPage)>;

/// Numbers the rows of all slots so that a page's accounts are the children of its position.
fn address(slot: usize, row: u32) -> u64 {
    forest::position(slot, row / PAGE) * u64::from(PAGE) + u64::from(row % PAGE)
}

/// The slot and the row at an [address].
fn locate(address: u64) -> (usize, u32) {
    (forest::locate(0, address / u64::from(PAGE)).0, address as u32)
}

impl Table {
    /// Hashes whole registers.
    pub fn new(registers: Vec<Register>) -> Self {
        let page_trees = Forest::new(registers.iter().map(Register::leaves));
        let parts = registers.iter().map(|it| (it.index(), it.account_count(), it.total()));
        let table = Self::without_registers(page_trees, parts);
        Self { registers, ..table }
    }

    /// The rest of a table, given each register's index, count of accounts and total.
    fn without_registers<'a>(
        page_trees: Forest,
        parts: impl Iterator<Item = (&'a [IndexPage], u32, u64)> + Clone,
    ) -> Self {
        let index_leaves =
            |(index, ..): (&[IndexPage], _, _)| index.iter().map(IndexPage::leaf).collect();
        let index_trees = Forest::new(parts.clone().map(index_leaves));
        let summaries =
            Vec::from_iter(parts.enumerate().map(|(slot, (index, account_count, total))| {
                Summary {
                    index: index_trees.root(slot),
                    accounts: page_trees.root(slot),
                    account_count,
                    total,
                    index_pages: index.len() as u32,
                }
            }));
        Self { registers: Vec::new(), page_trees, index_trees, summaries }
    }

    pub fn registers(&self) -> &[Register] {
        &self.registers
    }

    pub fn summaries(&self) -> &[Summary] {
        &self.summaries
    }

    /// The account in a row. Those beyond the last row or slot are unknown.
    fn get(&self, slot: usize, row: u32) -> Account {
        self.registers.get(slot).map(|it| it.get(row)).unwrap_or_default()
    }

    /// Every account of these slots with their cooperatives.
    pub fn iter(
        &self,
        slots: impl Iterator<Item = (usize, CooperativeId)>,
    ) -> impl Iterator<Item = (AccountId, Account)> {
        slots.flat_map(|(slot, cooperative)| {
            self.registers[slot]
                .iter()
                .map(move |(member, it)| (AccountId { cooperative, member }, it))
        })
    }

    /// The index page that answers for a number, and its account's page if it has an account.
    pub fn prove(&self, slot: usize, member: u64) -> ((IndexPage, Place), Option<(Page, Place)>) {
        let register = &self.registers[slot];
        let (leaf, index) = register.index_page(member);
        let page = index.row(member).map(|row| row / PAGE);
        let page = page.map(|it| (register.page(it as usize), self.page_trees.place(slot, it)));
        ((index.clone(), self.index_trees.place(slot, leaf)), page)
    }

    /// The proof of the accounts from a number on, given that of their cooperative's leaf.
    pub fn prove_listing(&self, slot: usize, first: u64, count: CountProof) -> ListingProof {
        let register = &self.registers[slot];
        let (mut index, mut rows, mut next) = (Vec::new(), Vec::new(), Some(first));
        while let Some(member) = next.filter(|_| rows.len() < ListingProof::ACCOUNTS) {
            let (leaf, page) = register.index_page(member);
            rows.extend(page.rows_from(member).take(ListingProof::ACCOUNTS - rows.len()));
            index.push((page.clone(), self.index_trees.place(slot, leaf)));
            next = page.following();
        }
        let pages = BTreeSet::from_iter(rows.iter().map(|(_, row)| row / PAGE)).into_iter();
        let pages = pages.map(|it| (register.page(it as usize), self.page_trees.place(slot, it)));
        ListingProof { count, index, pages: pages.collect() }
    }

    pub fn apply(&mut self, changes: Changes, threads: Threads) {
        let slots = changes.summaries.len();
        self.registers.resize_with(slots, Register::default);
        changes.reserved.iter().for_each(|&(slot, rows)| self.registers[slot].reserve(rows));
        let set_rows = || {
            for (address, account) in changes.accounts {
                let (slot, row) = locate(address);
                self.registers[slot].set(row, account);
            }
        };
        threads.join(set_rows, || self.page_trees.apply(slots, changes.page_trees));
        let mut index = Vec::from_iter(changes.index);
        index.sort_unstable_by_key(|&(_, (leaf, _))| leaf);
        for ((slot, _), (leaf, page)) in index {
            self.registers[slot].set_index_page(leaf, page);
        }
        self.index_trees.apply(slots, changes.index_trees);
        self.summaries = changes.summaries;
        for slot in changes.vacated {
            self.registers[slot] = Register::default();
            self.page_trees.clear(slot);
            self.index_trees.clear(slot);
        }
    }
}

/// Replaces an item, or adds the next. A full list grows by a sixteenth, since it is kept for good.
#[inline]
fn put<T>(items: &mut Vec<T>, index: usize, item: T) {
    if let Some(old) = items.get_mut(index) {
        *old = item;
        return;
    }
    assert_eq!(index, items.len(), "a list has no gaps");
    if index == items.capacity() {
        items.reserve_exact(1 + index / 16);
    }
    items.push(item);
}
