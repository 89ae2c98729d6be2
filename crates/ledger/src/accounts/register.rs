//! One cooperative's accounts and their index, as of a final block.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{
    Account, AccountStatus, Amount, EntryLink, IndexPage, PAGE_ACCOUNTS, Page,
};

use super::put;

#[derive(Clone, Default)]
pub(crate) struct Register {
    rows: Vec<Row>,
    /// What is held, by row. Few accounts have a hold at any time.
    holds: BTreeMap<u32, Amount>,
    /// In the order in which they were made.
    index: Vec<IndexPage>,
    /// Each index page's place in that order, by the lowest number that it answers for.
    ranges: BTreeMap<u64, u32>,
}

/// An account without the amount that is held.
#[derive(Clone, Copy)]
struct Row {
    balance: Amount,
    last_entry: EntryLink,
    /// Its status's place in [`STATUSES`], and [`HAS_HOLD`].
    flags: u8,
}

const _: () = assert!(size_of::<Row>() == 16);

const STATUSES: [AccountStatus; 4] =
    [AccountStatus::Unknown, AccountStatus::Open, AccountStatus::Frozen, AccountStatus::Closed];
const HAS_HOLD: u8 = 4;

impl Register {
    /// A register of these accounts, which ascend by their numbers.
    pub fn new(accounts: impl Iterator<Item = (u64, Account)>) -> Self {
        let mut rows = Vec::new();
        let index = IndexPage::of_all(accounts.map(|(member, account)| {
            rows.push(account);
            member
        }));
        Self::of(rows, index)
    }

    fn of(accounts: Vec<Account>, mut index: Vec<IndexPage>) -> Self {
        index.shrink_to_fit();
        let ranges = index.iter().map(IndexPage::lowest).zip(0..).collect();
        let rows = Vec::with_capacity(accounts.len());
        let mut register = Self { rows, holds: BTreeMap::new(), index, ranges };
        accounts.into_iter().zip(0..).for_each(|(account, row)| register.set(row, account));
        register
    }

    pub fn account_count(&self) -> u32 {
        self.rows.len() as u32
    }

    /// The sum of the balances, which wraps only in a forged snapshot.
    pub fn total(&self) -> u64 {
        self.rows.iter().fold(0, |sum, row| sum.wrapping_add(row.balance.0))
    }

    /// Every account with its number, ascending.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Account)> {
        let rows = self.ranges.values().flat_map(|&page| self.index[page as usize].rows());
        rows.map(|(member, row)| (member, self.get(row)))
    }

    /// The account in a row. Those beyond the last row are unknown.
    #[inline]
    pub fn get(&self, row: u32) -> Account {
        self.rows.get(row as usize).map_or_else(Account::default, |it| Account {
            balance: it.balance,
            held: if it.flags & HAS_HOLD == 0 { Amount::ZERO } else { self.holds[&row] },
            status: STATUSES[usize::from(it.flags % HAS_HOLD)],
            last_entry: it.last_entry,
        })
    }

    /// Replaces a row, or adds the next.
    pub fn set(&mut self, row: u32, Account { balance, held, status, last_entry }: Account) {
        let mut flags = status as u8;
        if held != Amount::ZERO {
            self.holds.insert(row, held);
            flags |= HAS_HOLD;
        } else if self.rows.get(row as usize).is_some_and(|old| old.flags & HAS_HOLD != 0) {
            self.holds.remove(&row);
        }
        put(&mut self.rows, row as usize, Row { balance, last_entry, flags });
    }

    pub fn page(&self, number: usize) -> Page {
        Page(std::array::from_fn(|offset| self.get((number * PAGE_ACCOUNTS + offset) as u32)))
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        (0..self.rows.len().div_ceil(PAGE_ACCOUNTS)).map(|number| self.page(number))
    }

    pub fn index(&self) -> &[IndexPage] {
        &self.index
    }

    /// The index page that answers for a number, after its place in the index.
    pub fn index_page(&self, member: u64) -> (u32, &IndexPage) {
        let (_, &page) = self.ranges.range(..=member).next_back().expect("a page begins at 0");
        (page, &self.index[page as usize])
    }

    /// Replaces an index page, or adds the next.
    pub fn set_index_page(&mut self, number: u32, page: IndexPage) {
        self.ranges.insert(page.lowest(), number);
        put(&mut self.index, number as usize, page);
    }
}

/// A list of its accounts by row, and a list of its index pages. That is at most 41 bytes for an account.
impl BorshSerialize for Register {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        self.account_count().serialize(out)?;
        (0..self.account_count()).try_for_each(|row| self.get(row).serialize(out))?;
        self.index.serialize(out)
    }
}

impl BorshDeserializeBounded for Register {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (accounts, index) =
            <(Vec<Account>, Vec<IndexPage>)>::deserialize_bounded_alloc(reader, budget)?;
        // An empty page takes several times its bytes once it is hashed.
        if index.len() > 1 + accounts.len() / (IndexPage::MAX_RUNS / 2) {
            return Err(io::Error::other("an index has more pages than its accounts can fill"));
        }
        Ok(Self::of(accounts, index))
    }
}
