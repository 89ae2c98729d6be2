//! A flat list that another thread can read as it was at some moment, while this one goes on changing it.
//!
//! The reader shares the list's memory, and may see any mixture of old and new. For as long as it reads, the writer
//! keeps the first value of each row that it overwrites, and the reader puts those back in each run of rows that it has copied. So
//! [freezing](Rows::freeze) copies nothing, and costs the writer only for the rows that it changes meanwhile.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Release},
        },
    },
};

use parking_lot::Mutex;

pub(super) type Row = [u64; 2];

type Cell = [AtomicU64; 2];

/// What the rows that have been overwritten were. A row is overwritten only after it has been put here, under
/// the lock. So whoever takes the lock after reading a row finds it here, unless it had not changed.
type Overwritten = Mutex<BTreeMap<u32, Row>>;

/// A reader copies so many rows, and then takes the lock once.
const RUN_ROWS: usize = 4_096;

#[derive(Default)]
pub(super) struct Rows {
    /// The rows, and then room for more, which is zeros.
    cells: Arc<[Cell]>,
    count: u32,
    readers: Mutex<Vec<Weak<Overwritten>>>,
}

/// The rows as they were.
pub(super) struct FrozenRows {
    cells: Arc<[Cell]>,
    count: u32,
    overwritten: Arc<Overwritten>,
}

impl Rows {
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Any row beyond the last is zeros.
    #[inline]
    pub fn get(&self, row: u32) -> Row {
        self.cells.get(row as usize).map_or([0; 2], load)
    }

    pub fn iter(&self) -> impl Iterator<Item = Row> {
        self.cells[..self.count as usize].iter().map(load)
    }

    /// Replaces a row, or adds the next. A full list grows by a sixteenth, since it is kept for good.
    #[inline]
    pub fn set(&mut self, row: u32, value: Row) {
        assert!(row <= self.count, "a list has no gaps");
        if row as usize == self.cells.len() {
            self.reserve(row + row / 16 + 1);
        }
        self.count = self.count.max(row + 1);
        let cell = &self.cells[row as usize];
        self.readers.get_mut().retain(|reader| {
            reader.upgrade().inspect(|it| _ = it.lock().entry(row).or_insert(load(cell))).is_some()
        });
        cell.iter().zip(value).for_each(|(word, value)| word.store(value, Release));
    }

    /// Makes room for so many rows in all.
    pub fn reserve(&mut self, rows: u32) {
        if rows as usize > self.cells.len() {
            self.cells = (0..rows).map(|row| self.get(row).map(AtomicU64::new)).collect();
        }
    }

    pub fn freeze(&self) -> FrozenRows {
        let (overwritten, mut readers) = (Arc::default(), self.readers.lock());
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(&overwritten));
        FrozenRows { cells: self.cells.clone(), count: self.count, overwritten }
    }
}

impl FromIterator<Row> for Rows {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        let cells = Arc::from_iter(rows.into_iter().map(|[a, b]| [a.into(), b.into()]));
        Self { count: cells.len() as u32, cells, readers: Mutex::default() }
    }
}

impl Clone for Rows {
    fn clone(&self) -> Self {
        self.iter().collect()
    }
}

impl FrozenRows {
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Hands over each row with its number, in order.
    pub fn read(self, mut take: impl FnMut(u32, Row)) {
        let (runs, mut copy) = (self.cells[..self.count as usize].chunks(RUN_ROWS), Vec::new());
        for (first, run) in (0..self.count).step_by(RUN_ROWS).zip(runs) {
            copy.extend(run.iter().map(load));
            let rows = first..first + run.len() as u32;
            for (row, &old) in self.overwritten.lock().range(rows.clone()) {
                copy[(row - first) as usize] = old;
            }
            rows.zip(copy.drain(..)).for_each(|(row, value)| take(row, value));
        }
    }
}

#[inline]
fn load([first, second]: &Cell) -> Row {
    [first.load(Acquire), second.load(Acquire)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_sees_the_rows_as_they_were_although_they_change_and_grow_as_it_reads() {
        let count = 3 * RUN_ROWS as u32 + 1;
        let mut rows = Rows::from_iter((1..count).map(|it| [it.into(); 2]));
        rows.set(count - 1, [100; 2]);
        let (before, frozen, mut seen) = (Vec::from_iter(rows.iter()), rows.freeze(), Vec::new());
        frozen.read(|row, value| {
            seen.push(value);
            rows.set((row * 37 + 1) % count, [7; 2]);
            if row % 4 == 0 {
                rows.set(rows.count(), [8; 2]);
            }
        });
        assert_eq!(seen, before);
        assert_eq!([rows.get(count - 1), rows.get(count)], [[7; 2], [8; 2]]);
    }
}
