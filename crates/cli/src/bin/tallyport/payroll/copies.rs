//! Telling from the payers' debits that a file's payments have been made under another name.
//!
//! A debit does not name its payee, but it has its request's digest. So the file has a payment if
//! some of its lines, under that debit's id, make that digest. The file is a copy of a payroll if it
//! has all that the payroll has paid: line by line, in any order, or as one transfer of its first lines.

use std::collections::BTreeMap;

use tallyport_protocol::{AccountId, Amount, Digest, Entry, Network, Transfer};

use super::{
    attempts::{Name, Place},
    sheet::{Line, Sheet},
};

/// Each search may hash every line. A payroll of which this many debits were found among other lines
/// than their own is judged from then on by payer, amount and reference alone.
const MAX_SEARCHES: u16 = 32;

pub struct Copies<'a> {
    network: &'a Network,
    sheet: &'a Sheet,
    /// The lines by all that a debit shows of them.
    lines: BTreeMap<(AccountId, Amount, &'a str), Vec<&'a Line>>,
    others: BTreeMap<Name, Other>,
}

/// What a payroll of another name has paid.
struct Other {
    /// Whether each of its transfers is a line of this file.
    is_among_lines: bool,
    searches: u16,
    /// Its transfer, if it has only one, with the sum of those debits that have been seen.
    only: Option<(Place, Digest, u128)>,
}

impl<'a> Copies<'a> {
    pub fn new(network: &'a Network, sheet: &'a Sheet) -> Self {
        let mut lines = BTreeMap::<_, Vec<_>>::new();
        for line in &sheet.lines {
            lines.entry((line.from, line.amount, &*line.reference)).or_default().push(line);
        }
        Self { network, sheet, lines, others: BTreeMap::new() }
    }

    /// Takes in a debit of another payroll, once.
    pub fn note(&mut self, place: Place, debit: &Entry) {
        let other = self.others.entry(place.name).or_insert(Other {
            is_among_lines: true,
            searches: 0,
            only: Some((place, debit.request, 0)),
        });
        let only = other.only.filter(|&(_, digest, _)| digest == debit.request);
        other.only = only.map(|(at, digest, sum)| (at, digest, sum + u128::from(debit.amount.0)));

        let is_it = |line: &Line| makes(self.network, place, &line.transfer(), debit.request);
        if !other.is_among_lines
            || self.sheet.lines.get(usize::from(place.transfer)).is_some_and(is_it)
        {
            return;
        }
        other.searches = other.searches.saturating_add(1);
        let alike = self.lines.get(&(debit.account, debit.amount, &*debit.reference));
        other.is_among_lines = alike
            .is_some_and(|lines| other.searches > MAX_SEARCHES || lines.iter().copied().any(is_it));
    }

    /// Whether the file is a copy of any payroll that has been noted.
    pub fn is_found(&self) -> bool {
        let is_the_beginning = |(place, digest, sum): (Place, Digest, u128)| {
            let mut sums = self.sheet.lines.iter().scan(0, |sum, line| {
                *sum += u128::from(line.amount.0);
                Some(*sum)
            });
            let count = sums.position(|it| it == sum).map(|last| last + 1);
            // Another shard may apply its payers' debits later, and then the sum is short.
            let counts = count.into_iter().chain([self.sheet.lines.len()]);
            let mut transfers = counts.flat_map(|count| self.sheet.as_one_transfer(count));
            transfers.any(|transfer| makes(self.network, place, &transfer, digest))
        };
        self.others.values().any(|it| it.is_among_lines || it.only.is_some_and(is_the_beginning))
    }
}

fn makes(network: &Network, place: Place, transfer: &Transfer, digest: Digest) -> bool {
    place.request(transfer).digest(network) == digest
}
