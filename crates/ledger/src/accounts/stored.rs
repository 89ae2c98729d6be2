//! The accounts as a snapshot has them.
//!
//! A register is the number of its rows, the rows, and the list of its index pages. In format 2 a row is an account's
//! [encoding](Account::to_bytes), of three words. Format 3 packs the rows into about a quarter of that. First comes
//! one *shape* for each row, and then each row's values without their leading zero bytes:
//!
//! | Value | Its length in the shape |
//! |---|---|
//! | The balance | Bits 0 to 2, plus one |
//! | What is held | Eight times bit 3 |
//! | The last entry over three bits of status, with the lowest bit flipped so that an unused open account has zero | Bits 4 to 7 |
//!
//! The rows are hashed where they lie, and become a [`Table`] only once the roots are known to be true. So a false
//! snapshot costs a third of a true one's memory, and a replica can drop its old table before it builds the new.

use std::io;

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{
    Account, Digest, EncodedPage, IndexPage, PAGE_ACCOUNTS, Page, threads::Threads,
};

use super::{
    Summary, Table,
    forest::Forest,
    register::{FrozenRegister, Register, Words},
};

/// The length of an account's encoding.
const ACCOUNT_BYTES: usize = size_of::<Account>();

/// The bit of a shape which says that something is held.
const HELD: u8 = 8;

/// So many rows are unpacked and hashed together. They fit the second cache.
const ROWS_AT_ONCE: usize = 512 * PAGE_ACCOUNTS;

/// A row's shape, and its three values.
#[inline]
fn pack([balance, held, rest]: Words) -> (u8, [u64; 3]) {
    let length = |value: u64| (u64::BITS - value.leading_zeros()).div_ceil(8) as u8;
    let rest = (rest >> 8 << 3 | rest & 7) ^ 1;
    let shape = (length(balance | 1) - 1) | (HELD * u8::from(held != 0)) | (length(rest) << 4);
    (shape, [balance, held, rest])
}

/// The lengths of a row's three values.
#[inline]
fn lengths(shape: u8) -> [u8; 3] {
    [shape % HELD + 1, shape & HELD, u8::min(shape >> 4, 8)]
}

fn values_length(shapes: &[u8]) -> usize {
    shapes.iter().map(|&shape| lengths(shape)).map(|[a, b, c]| usize::from(a + b + c)).sum()
}

/// Reading a whole word and masking it needs no branch that could be mispredicted.
#[inline]
fn take(values: &mut &[u8], length: u8) -> u64 {
    let word = match values.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => values.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    *values = &values[length.into()..];
    word & !u64::MAX.unbounded_shl(8 * u32::from(length))
}

#[inline]
pub(super) fn encoded([balance, held, rest]: Words) -> [u8; ACCOUNT_BYTES] {
    let words = [balance.to_le_bytes(), held.to_le_bytes(), rest.to_le_bytes()];
    words.as_flattened().try_into().expect("they are three words")
}

/// Takes a row's values off the front of a list that has them.
#[inline]
fn unpack(shape: u8, values: &mut &[u8]) -> Words {
    let [balance, held, rest] = lengths(shape);
    let (balance, held, rest) = (take(values, balance), take(values, held), take(values, rest));
    // The top five bits are spare. They go above the status, so that no root is true unless they are zeros.
    [balance, held, rest >> 3 << 8 | rest >> 59 << 3 | (rest ^ 1) & 7]
}

impl FrozenRegister {
    /// The most that it [appends](Self::append_to).
    pub fn most_bytes(&self) -> io::Result<usize> {
        let count = self.count();
        Ok(borsh::object_length(&(count, self.index()))? + count as usize * (ACCOUNT_BYTES + 1))
    }

    pub fn append_to(self, is_packed: bool, out: &mut Vec<u8>) -> io::Result<()> {
        self.count().serialize(out)?;
        let index = if is_packed {
            let mut place = out.len();
            out.resize(place + self.count() as usize, 0);
            self.read(|words| {
                let (shape, values) = pack(words);
                (out[place], place) = (shape, place + 1);
                for (value, length) in values.into_iter().zip(lengths(shape)) {
                    let end = out.len() + usize::from(length);
                    out.extend_from_slice(&value.to_le_bytes());
                    out.truncate(end);
                }
            })
        } else {
            self.read(|words| out.extend_from_slice(&encoded(words)))
        };
        index.serialize(out)
    }
}

/// Rows that are still in a snapshot's bytes.
#[derive(Clone, Copy)]
enum StoredRows<'a> {
    Plain(&'a [[u8; ACCOUNT_BYTES]]),
    /// The shapes, and then the values.
    Packed(&'a [u8], &'a [u8]),
}

impl<'a> StoredRows<'a> {
    fn count(self) -> usize {
        match self {
            Self::Plain(rows) => rows.len(),
            Self::Packed(shapes, _) => shapes.len(),
        }
    }

    fn split_at(self, row: usize) -> [Self; 2] {
        match self {
            Self::Plain(rows) => [Self::Plain(&rows[..row]), Self::Plain(&rows[row..])],
            Self::Packed(shapes, values) => {
                let (first, second) = values.split_at(values_length(&shapes[..row]));
                [Self::Packed(&shapes[..row], first), Self::Packed(&shapes[row..], second)]
            }
        }
    }

    fn iter(self) -> impl ExactSizeIterator<Item = Words> + use<'a> {
        let mut values = if let Self::Packed(_, values) = self { values } else { &[] };
        (0..self.count()).map(move |row| match self {
            Self::Plain(rows) => {
                std::array::from_fn(|word| u64::from_le_bytes(rows[row].as_chunks().0[word]))
            }
            Self::Packed(shapes, _) => unpack(shapes[row], &mut values),
        })
    }

    /// Writes each page's leaf, and returns the sum of the balances. `None` if the rows are not as [`pack`] would
    /// write them, so that a state has only one snapshot.
    fn hash(self, leaves: &mut [Digest], threads: Threads) -> Option<u64> {
        if self.count() > ROWS_AT_ONCE {
            let (first_leaves, second_leaves) = leaves.split_at_mut(leaves.len() / 2);
            let [first, second] = self.split_at(first_leaves.len() * PAGE_ACCOUNTS);
            let totals = threads
                .join(|| first.hash(first_leaves, threads), || second.hash(second_leaves, threads));
            return Some(totals.0?.wrapping_add(totals.1?));
        }
        let mut pages = vec![EncodedPage::default(); leaves.len()];
        let (mut total, mut is_tight) = (0_u64, true);
        for (row, (words, place)) in self.iter().zip(pages.as_flattened_mut()).enumerate() {
            *place = encoded(words);
            total = total.wrapping_add(words[0]);
            if let Self::Packed(shapes, _) = self {
                is_tight &= pack(words).0 == shapes[row];
            }
        }
        leaves.copy_from_slice(&Page::leaves_of_encoded(&pages));
        is_tight.then_some(total)
    }
}

/// A register that is still in a snapshot's bytes, but for its index.
pub(crate) struct StoredRegister<'a> {
    rows: StoredRows<'a>,
    index: Vec<IndexPage>,
}

impl<'a> StoredRegister<'a> {
    /// Takes a list of them off the front of these bytes.
    pub fn read_all(
        bytes: &mut &'a [u8],
        is_packed: bool,
        budget: &mut Budget,
    ) -> io::Result<Vec<Self>> {
        let count = u32::deserialize_bounded_alloc(bytes, budget)? as usize;
        budget.charge_array::<Self>(count)?;
        (0..count).map(|_| Self::read(bytes, is_packed, budget)).collect()
    }

    fn read(bytes: &mut &'a [u8], is_packed: bool, budget: &mut Budget) -> io::Result<Self> {
        let count = u32::deserialize_bounded_alloc(bytes, budget)? as usize;
        let mut take = |length| bytes.split_off(..length).ok_or(io::ErrorKind::UnexpectedEof);
        let rows = if is_packed {
            let shapes = take(count)?;
            StoredRows::Packed(shapes, take(values_length(shapes))?)
        } else {
            StoredRows::Plain(take(count * ACCOUNT_BYTES)?.as_chunks().0)
        };
        budget.charge_array::<Digest>(count / PAGE_ACCOUNTS)?;
        let index = Vec::<IndexPage>::deserialize_bounded_alloc(bytes, budget)?;
        // An empty page takes several times its bytes once it is hashed.
        if index.len() > 1 + count / (IndexPage::MAX_RUNS / 2) {
            return Err(io::Error::other("an index has more pages than its accounts can fill"));
        }
        Ok(Self { rows, index })
    }
}

/// Stored registers, and the trees over them.
pub(crate) struct StoredTable<'a> {
    registers: Vec<StoredRegister<'a>>,
    /// It has everything but the registers.
    table: Table,
}

impl<'a> StoredTable<'a> {
    /// `None` unless the rows are written in the one way that is allowed.
    pub fn hash(registers: Vec<StoredRegister<'a>>) -> Option<Self> {
        let (mut leaves, mut totals) = (Vec::new(), Vec::new());
        for &StoredRegister { rows, .. } in &registers {
            let mut own = vec![Digest::ZERO; rows.count().div_ceil(PAGE_ACCOUNTS)];
            totals.push(rows.hash(&mut own, threads_for(rows.count()))?);
            leaves.push(own);
        }
        let page_trees = Forest::new(leaves.into_iter());
        let parts = registers.iter().zip(totals);
        let parts = parts.map(|(it, total)| (&it.index[..], it.rows.count() as u32, total));
        Some(Self { table: Table::without_registers(page_trees, parts), registers })
    }

    pub fn summaries(&self) -> &[Summary] {
        self.table.summaries()
    }

    /// Builds the table. The summaries must have been found true, since nothing else checks the rows.
    pub fn into_table(self) -> Table {
        Table { registers: build(self.registers), ..self.table }
    }
}

/// Most of the time goes to touching new memory, which threads can do side by side.
fn build(mut stored: Vec<StoredRegister<'_>>) -> Vec<Register> {
    if stored.len() <= 1 {
        return Vec::from_iter(stored.pop().map(|it| Register::of_words(it.rows.iter(), it.index)));
    }
    let threads = threads_for(stored.iter().map(|it| it.rows.count()).sum());
    let second = stored.split_off(stored.len() / 2);
    let (mut first, second) = threads.join(|| build(stored), || build(second));
    first.extend(second);
    first
}

/// Only a large state is worth starting the workers for.
fn threads_for(rows: usize) -> Threads {
    Threads::for_weight(rows / 256)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_of_every_length_come_back_as_they_were_packed() {
        let values =
            || (0..=64).flat_map(|bits| [1_u64.unbounded_shl(bits), u64::MAX.unbounded_shr(bits)]);
        let pairs = values().flat_map(|balance| values().map(move |entry| (balance, entry)));
        let rows = pairs.zip(0..).map(|((balance, entry), row): (_, u64)| {
            [balance, [0, 1, u64::MAX][row as usize % 3], entry << 8 | (row / 3 % 4)]
        });
        let (rows, index) = (Vec::from_iter(rows), IndexPage::of_all([]));
        let register = Register::of_words(rows.iter().copied(), index);
        let leaves = Page::leaves(register.pages());
        for is_packed in [false, true] {
            let (mut bytes, budget) = (Vec::new(), &mut Budget::from_bytes(usize::MAX));
            register.freeze().append_to(is_packed, &mut bytes).unwrap();
            let stored = StoredRegister::read(&mut &bytes[..], is_packed, budget).unwrap().rows;
            assert!(stored.iter().eq(rows.iter().copied()));
            let mut found = vec![Digest::ZERO; leaves.len()];
            assert_eq!(stored.hash(&mut found, Threads::for_weight(0)), Some(register.total()));
            assert!(found == leaves);
        }
    }
}
