//! One cooperative's accounts and their index, as of a final block.

use std::{collections::BTreeMap, hint::black_box, sync::Arc};

use tallyport_protocol::{
    Account, AccountStatus, Amount, Digest, EncodedPage, EntryLink, IndexPage, PAGE_ACCOUNTS, Page,
};

use super::{
    put,
    rows::{FrozenRows, Row, Rows},
    stored::encoded,
};

#[derive(Clone, Default)]
pub(crate) struct Register {
    /// Each has a balance, and then a byte of flags under the number of the last entry. The flags are the
    /// status's place in [`STATUSES`], and [`HAS_HOLD`].
    rows: Rows,
    /// What is held, by row. Few accounts have a hold at any time.
    holds: BTreeMap<u32, Amount>,
    /// In the order in which they were made.
    index: Arc<Vec<IndexPage>>,
    /// Each index page's place in that order, by the lowest number that it answers for.
    ranges: BTreeMap<u64, u32>,
}

/// A register as it was at some block.
pub(crate) struct FrozenRegister {
    rows: FrozenRows,
    holds: BTreeMap<u32, Amount>,
    index: Arc<Vec<IndexPage>>,
}

const STATUSES: [AccountStatus; 5] = {
    use AccountStatus::*;
    [Unknown, Open, Frozen, Closed, Blocked]
};
const HAS_HOLD: u64 = 8;

/// So many pages are encoded and hashed together. They fit the nearest cache.
const PAGES_AT_ONCE: usize = 256;

/// An account's [encoding](Account::to_bytes): its balance, what is held, and its last entry over its status.
pub(super) type Words = [u64; 3];

/// The words of the account in a row. Without a hold, the row's own are among them as they are.
#[inline]
fn words(row: u32, [balance, rest]: Row, holds: &BTreeMap<u32, Amount>) -> Words {
    let held = if rest & HAS_HOLD == 0 { None } else { holds.get(&row) };
    [balance, held.map_or(0, |it| it.0), rest & !HAS_HOLD]
}

#[inline]
fn account(row: u32, [balance, rest]: Row, holds: &BTreeMap<u32, Amount>) -> Account {
    let held = if rest & HAS_HOLD == 0 { None } else { holds.get(&row) };
    Account {
        balance: Amount(balance),
        held: held.copied().unwrap_or_default(),
        status: STATUSES[(rest % HAS_HOLD) as usize],
        last_entry: EntryLink::to(rest >> 8).expect("it has seven bytes"),
    }
}

impl Register {
    /// A register of these accounts, which ascend by their numbers.
    pub fn new(accounts: impl Iterator<Item = (u64, Account)>) -> Self {
        let mut register = Self::default();
        register.reserve(accounts.size_hint().0 as u32);
        let index = IndexPage::of_all(accounts.map(|(member, account)| {
            register.set(register.account_count(), account);
            member
        }));
        register.with_index(index)
    }

    /// A register of these rows, which must be true accounts.
    pub(super) fn of_words(rows: impl Iterator<Item = Words>, index: Vec<IndexPage>) -> Self {
        let mut holds = BTreeMap::new();
        let rows = Rows::from_iter(rows.enumerate().map(|(row, [balance, held, rest])| {
            if held == 0 {
                return [balance, rest];
            }
            holds.insert(row as u32, Amount(held));
            [balance, rest | HAS_HOLD]
        }));
        Self { rows, holds, ..Self::default() }.with_index(index)
    }

    fn with_index(self, mut index: Vec<IndexPage>) -> Self {
        index.shrink_to_fit();
        let ranges = index.iter().map(IndexPage::lowest).zip(0..).collect();
        Self { index: Arc::new(index), ranges, ..self }
    }

    pub fn account_count(&self) -> u32 {
        self.rows.count()
    }

    /// The sum of the balances.
    pub fn total(&self) -> u64 {
        self.rows.iter().fold(0, |sum, [balance, _]| sum.wrapping_add(balance))
    }

    /// Every account with its number, ascending.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Account)> {
        let rows = self.ranges.values().flat_map(|&page| self.index[page as usize].rows());
        rows.map(|(member, row)| (member, self.get(row)))
    }

    /// The account in a row. Those beyond the last row are unknown.
    #[inline]
    pub fn get(&self, row: u32) -> Account {
        account(row, self.rows.get(row), &self.holds)
    }

    /// Replaces a row, or adds the next.
    #[inline]
    pub fn set(&mut self, row: u32, Account { balance, held, status, last_entry }: Account) {
        let mut flags = status as u64;
        if held != Amount::ZERO {
            self.holds.insert(row, held);
            flags |= HAS_HOLD;
        } else if self.rows.get(row)[1] & HAS_HOLD != 0 {
            self.holds.remove(&row);
        }
        self.rows.set(row, [balance.0, last_entry.number() << 8 | flags]);
    }

    /// Makes room for so many rows at once.
    pub fn reserve(&mut self, rows: u32) {
        self.rows.reserve(rows);
    }

    pub fn page(&self, number: usize) -> Page {
        Page(std::array::from_fn(|offset| self.get((number * PAGE_ACCOUNTS + offset) as u32)))
    }

    #[inline]
    pub fn encoded_page(&self, number: usize) -> EncodedPage {
        std::array::from_fn(|offset| {
            let row = (number * PAGE_ACCOUNTS + offset) as u32;
            encoded(words(row, self.rows.get(row), &self.holds))
        })
    }

    /// Brings a row into the cache.
    #[inline]
    pub fn prefetch(&self, row: u32) {
        black_box(self.rows.get(row));
    }

    /// The leaf of each page.
    pub fn leaves(&self) -> Vec<Digest> {
        let count = (self.rows.count() as usize).div_ceil(PAGE_ACCOUNTS);
        let some = |first: usize| {
            let numbers = first..count.min(first + PAGES_AT_ONCE);
            Page::leaves_of_encoded(&Vec::from_iter(numbers.map(|it| self.encoded_page(it))))
        };
        let mut leaves = Vec::with_capacity(count);
        leaves.extend((0..count).step_by(PAGES_AT_ONCE).flat_map(some));
        leaves
    }

    #[cfg(test)]
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        (0..(self.rows.count() as usize).div_ceil(PAGE_ACCOUNTS)).map(|number| self.page(number))
    }

    pub fn index(&self) -> &[IndexPage] {
        &self.index
    }

    /// The index page that answers for a number, after its place in the index.
    pub fn index_page(&self, member: u64) -> (u32, &IndexPage) {
        if let [only] = &self.index[..] {
            return (0, only);
        }
        let (_, &page) = self.ranges.range(..=member).next_back().expect("a page begins at 0");
        (page, &self.index[page as usize])
    }

    /// Replaces an index page, or adds the next.
    pub fn set_index_page(&mut self, number: u32, page: IndexPage) {
        self.ranges.insert(page.lowest(), number);
        put(Arc::make_mut(&mut self.index), number as usize, page);
    }

    pub fn freeze(&self) -> FrozenRegister {
        FrozenRegister {
            rows: self.rows.freeze(),
            holds: self.holds.clone(),
            index: self.index.clone(),
        }
    }
}

impl FrozenRegister {
    pub(super) fn count(&self) -> u32 {
        self.rows.count()
    }

    pub(super) fn index(&self) -> &[IndexPage] {
        &self.index
    }

    /// Hands over every account, by row, and returns the index.
    pub(super) fn read(self, mut take: impl FnMut(Words)) -> Arc<Vec<IndexPage>> {
        self.rows.read(|row, value| take(words(row, value, &self.holds)));
        self.index
    }
}
