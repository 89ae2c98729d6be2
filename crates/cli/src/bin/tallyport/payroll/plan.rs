//! What a run has been asked to pay, and the once-keys under which it does.

use std::collections::BTreeMap;

use tallyport_protocol::{AccountId, Amount, Once, OnceName, OnceTable, Transfer};

pub const DAY_MS: u64 = 86_400_000;

/// How long before its date a payroll can be run. That bounds what an earlier network can have paid.
pub const EARLIEST_MS: u64 = 7 * DAY_MS;

/// How long after its date it can be run, and the ledger keeps its keys.
pub const LIFETIME_MS: u64 = 90 * DAY_MS;

/// The line of the key that a run's opening takes.
pub const OPENING: u64 = 0;

/// Which payroll it is. The caller states this, since nothing in a file can show it.
#[derive(Clone)]
pub struct Occasion {
    pub employer: AccountId,
    pub name: String,
    /// It is no part of the identity, so a slip in it is refused and does not pay again.
    pub date_ms: u64,
}

pub struct Plan {
    pub occasion: Occasion,
    /// Never empty.
    pub lines: Vec<Line>,
    /// The places of each set of [equal payments](super::equal_lines) whose transfers differ, in the order of their keys.
    pub groups: Vec<Vec<usize>>,
    /// The digest of its transfers, in whatever order.
    pub tag: u64,
    /// What the caller says is unpaid, if the file is a correction.
    pub unpaid: Option<Amount>,
}

/// One transfer.
pub struct Line {
    pub transfer: Transfer,
    /// The digest of its payees, their amounts and its reference. Its payers, its end-to-end id and its
    /// place may change, and it is still the same payment.
    pub due: u64,
    /// The digest of that, and of how many equal payments come before it. Lines of one group may exchange theirs.
    pub key: u64,
    /// The digest of that payment from those payers, against which a decline stands.
    pub tag: u64,
}

impl Line {
    /// It has no key yet.
    pub fn new(transfer: Transfer) -> Self {
        let due = Once::hash(&(&transfer.credits, &transfer.reference));
        Self { due, key: OPENING, tag: Once::hash(&(due, &transfer.debits)), transfer }
    }
}

impl Plan {
    pub fn new(occasion: Occasion, transfers: Vec<Transfer>, unpaid: Option<Amount>) -> Self {
        let mut lines = Vec::from_iter(transfers.into_iter().map(Line::new));
        let digest = |it: &Line| Once::hash(&(it.tag, &it.transfer.end_to_end));
        // Runs of one file agree on each key's transfer, however the file was sorted.
        let mut order = Vec::from_iter(lines.iter().map(digest).zip(0..));
        order.sort_unstable();
        let mut equal = BTreeMap::<u64, Vec<usize>>::new();
        for &(_, number) in &order {
            let Line { due, key, .. } = &mut lines[number];
            let group = equal.entry(*due).or_default();
            group.push(number);
            *key = Once::hash(&(*due, group.len() as u32)).max(OPENING + 1);
        }
        let differs = |it: &Vec<usize>| digest(&lines[it[0]]) != digest(&lines[it[it.len() - 1]]);
        let groups = equal.into_values().filter(differs).collect();
        let tag = Once::hash(&Vec::from_iter(order.iter().map(|it| it.0)));
        Self { occasion, lines, groups, tag, unpaid }
    }

    /// What the lines with some keys add up to.
    pub fn sum(&self, has_key: impl Fn(u64) -> bool) -> Amount {
        let lines = self.lines.iter().filter(|it| has_key(it.key));
        lines.flat_map(|it| &it.transfer.credits).map(|it| it.amount).sum()
    }

    /// The key that a correction takes before it pays anything, to show that its figure has been exact for its file.
    pub fn figure_key(&self) -> Option<u64> {
        Some(Once::hash(&("unpaid", self.tag, self.unpaid?)).max(OPENING + 1))
    }

    /// What its opening carries. A line's attempt differs only in its line, its tag, and its links.
    pub fn once(&self) -> Once {
        let Occasion { employer, name, date_ms } = &self.occasion;
        let name = OnceName::of(&("payroll", employer, name));
        Once::new(OnceTable::Payrolls, name, self.tag, date_ms + LIFETIME_MS)
    }
}
