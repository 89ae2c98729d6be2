//! Numbering each cooperative's debits and credits.

use std::{collections::BTreeMap, mem};

use tallyport_protocol::{CooperativeId, Decision, EntryLink};

use crate::data::{Account, BlockEntries, Extract, Movement, PackedExtract, Posting};

use crate::books::Books;

pub(crate) struct Daybook<'a> {
    residents: &'a [CooperativeId],
    movements: Vec<Vec<(u32, Movement)>>,
    references: BTreeMap<u32, String>,
}

impl<'a> Daybook<'a> {
    pub(crate) fn new(residents: &'a [CooperativeId]) -> Self {
        let movements = vec![Vec::new(); residents.len()];
        Self { residents, movements, references: BTreeMap::new() }
    }

    pub(crate) fn describe(&mut self, position: u32, reference: &str) {
        if !reference.is_empty() {
            self.references.insert(position, reference.to_owned());
        }
    }

    pub(crate) fn enter(
        &mut self,
        books: &Books,
        position: u32,
        posting: &Posting,
        after: &mut Account,
    ) {
        let &Posting { leg, side, account, amount } = posting;
        let slot = self.residents.binary_search(&account.cooperative).expect("it was applied here");
        let number = books.entry_counts[slot] + self.movements[slot].len() as u64 + 1;
        let link = EntryLink::to(number).expect("entries are counted one by one");
        let previous = mem::replace(&mut after.last_entry, link);
        let movement = Movement {
            leg,
            side,
            member: account.member,
            amount,
            balance: after.balance,
            previous,
        };
        self.movements[slot].push((position, movement));
    }

    pub(crate) fn close(self, books: &mut Books, decisions: &[Decision]) -> BlockEntries {
        let mut extracts = Vec::new();
        let accounts = self.residents.iter().zip(&mut books.entry_counts).zip(&books.eras);
        for (((&cooperative, count), &era), movements) in accounts.zip(&self.movements) {
            for movements in movements.chunks(Extract::MAX_LINES).map(<[_]>::to_vec) {
                let first = *count + 1;
                *count += movements.len() as u64;
                extracts.push(PackedExtract { cooperative, first, era, movements });
            }
        }
        let entries = BlockEntries::new(extracts, self.references, decisions, books.salt);
        books.extracts = entries.roots.extracts;
        entries
    }
}
