//! One cooperative's accounts and their index, as of a final block.

use std::{collections::BTreeMap, hint::black_box, io, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{
    Account, AccountStatus, Amount, EncodedPage, EntryLink, IndexPage, PAGE_ACCOUNTS, Page,
};

use super::{
    put,
    rows::{FrozenRows, Row, Rows},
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

/// The length of an account's encoding.
const ACCOUNT_BYTES: usize = size_of::<Account>();

/// The [encoding](Account::to_bytes) of the account in a row. Without a hold, the row's words are in it as they are.
#[inline]
fn encoded(
    row: u32,
    value @ [balance, rest]: Row,
    holds: &BTreeMap<u32, Amount>,
) -> [u8; ACCOUNT_BYTES] {
    if rest & HAS_HOLD != 0 {
        return account(row, value, holds).to_bytes();
    }
    [balance, 0, rest]
        .map(u64::to_le_bytes)
        .as_flattened()
        .try_into()
        .expect("they are three words")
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
        let rows = accounts.iter().map(|_| Row::default()).collect();
        let mut register = Self { rows, holds: BTreeMap::new(), index: Arc::new(index), ranges };
        accounts.into_iter().zip(0..).for_each(|(account, row)| register.set(row, account));
        register
    }

    pub fn account_count(&self) -> u32 {
        self.rows.count()
    }

    /// The sum of the balances, which wraps only in a forged snapshot.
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
            encoded(row, self.rows.get(row), &self.holds)
        })
    }

    /// Brings a row into the cache.
    #[inline]
    pub fn prefetch(&self, row: u32) {
        black_box(self.rows.get(row));
    }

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
    /// The length of what it [appends](Self::append_to). That is at most 41 bytes for an account.
    pub fn encoded_bytes(&self) -> io::Result<usize> {
        let count = self.rows.count();
        Ok(borsh::object_length(&(count, &self.index))? + count as usize * ACCOUNT_BYTES)
    }

    /// Appends a list of its accounts by row, and a list of its index pages.
    pub fn append_to(self, out: &mut Vec<u8>) -> io::Result<()> {
        let Self { rows, holds, index } = self;
        rows.count().serialize(out)?;
        let start = out.len();
        out.resize(start + rows.count() as usize * ACCOUNT_BYTES, 0);
        let (places, _) = out[start..].as_chunks_mut::<ACCOUNT_BYTES>();
        rows.read(|row, value| places[row as usize] = encoded(row, value, &holds));
        index.serialize(out)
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
