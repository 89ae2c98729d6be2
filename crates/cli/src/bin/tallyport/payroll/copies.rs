//! Telling from the payers' debits that a file's payments have been made under another name.
//!
//! A debit does not name its payee, but it has its request's digest. So the file has a payment if
//! some of its lines, under that debit's id, make that digest. The file is a copy of a payroll:
//!
//! - If it has all that the payroll has paid: line by line, in any order, or as one transfer of its first lines.
//! - If it has any payment that the payroll has made [lately](LATELY_MS). It may then be a corrected copy.

use std::collections::BTreeMap;

use tallyport_protocol::{Entry, Network, RequestKey, Transfer};

use super::{
    attempts::{Name, Place},
    plan::Plan,
};

/// A correction comes within days. Next month's payroll, which has many of the same lines, comes later.
pub const LATELY_MS: u64 = 20 * 86_400_000;

/// Each search may hash every line. After this many for one payroll, it is judged by payer, amount and
/// reference alone whether the file has all of its debits, and by their own lines whether it has any.
const MAX_SEARCHES: u16 = 32;

pub struct Copies<'a> {
    network: &'a Network,
    plan: &'a Plan,
    /// What was paid from this time on was paid lately.
    lately_ms: u64,
    others: BTreeMap<Name, Other>,
}

/// What a payroll of another name has paid.
struct Other {
    /// The time of its latest debit.
    paid_ms: u64,
    /// Whether each of its transfers is a line of this file.
    is_among_lines: bool,
    /// Whether this file has a payment that it has made lately.
    is_repeated: bool,
    searches: u16,
    /// A debit of its transfer, if it has only one, with the sum of those that have been seen.
    only: Option<(Place, Entry, u128)>,
    /// Its transfer, if that lately debited a payer of this file, and its payees have yet to be compared.
    unread: Option<RequestKey>,
}

impl<'a> Copies<'a> {
    pub fn new(network: &'a Network, plan: &'a Plan, now_ms: u64) -> Self {
        Self { network, plan, lately_ms: now_ms.saturating_sub(LATELY_MS), others: BTreeMap::new() }
    }

    /// Takes in a debit of another payroll, once.
    pub fn note(&mut self, place: Place, debit: &Entry) {
        let other = self.others.entry(place.name).or_insert_with(|| Other {
            paid_ms: 0,
            is_among_lines: true,
            is_repeated: false,
            searches: 0,
            only: Some((place, debit.clone(), 0)),
            unread: None,
        });
        other.paid_ms = other.paid_ms.max(debit.time_ms);
        let only = other.only.take().filter(|(_, first, _)| first.request == debit.request);
        other.only = only.map(|(at, first, sum)| (at, first, sum + u128::from(debit.amount.0)));
        let is_late =
            debit.time_ms >= self.lately_ms && self.plan.accounts.contains(&debit.account);
        if is_late && place.transfer == 0 && self.plan.payers.contains_key(&debit.key.submitter) {
            other.unread = Some(debit.key);
        }
        if other.is_repeated || !(other.is_among_lines || is_late) {
            return;
        }

        let is_it = |&line: &usize| {
            let line = self.plan.sheet.lines.get(line);
            line.is_some_and(|it| has_paid(self.network, place, debit, it.transfer()))
        };
        let (alike, may_search) = (self.plan.lines_like(debit), other.searches < MAX_SEARCHES);
        let is_found = is_it(&place.transfer.into())
            || (may_search && !alike.is_empty() && {
                other.searches += 1;
                alike.iter().any(is_it)
            });
        other.is_among_lines &= is_found || !(may_search || alike.is_empty());
        other.is_repeated = is_found && is_late;
    }

    /// The transfers whose payees must be [compared](Self::compare), since their debits are only sums.
    pub fn unread(&self) -> Vec<(Name, RequestKey)> {
        let open = self.others.iter().filter(|(_, other)| !other.is_repeated);
        open.filter_map(|(&name, other)| Some((name, other.unread?))).collect()
    }

    /// Takes in one of the [unread](Self::unread) transfers, unless it has been pruned.
    pub fn compare(&mut self, name: Name, transfer: Option<&Transfer>) {
        let other = self.others.get_mut(&name).expect("it has been noted");
        other.unread = None;
        other.is_repeated = transfer.is_some_and(|it| self.plan.shares_a_credit_with(it));
    }

    /// Each payroll of which the file is a copy, and when that last paid.
    pub fn originals(&self) -> Vec<(Name, u64)> {
        let sheet = &self.plan.sheet;
        let is_the_beginning = |(place, debit, sum): &(Place, Entry, u128)| {
            let mut sums = sheet.lines.iter().scan(0, |sum, line| {
                *sum += u128::from(line.amount.0);
                Some(*sum)
            });
            let count = sums.position(|it| it == *sum).map(|last| last + 1);
            // Another shard may apply its payers' debits later, and then the sum is short.
            let counts = count.into_iter().chain([sheet.lines.len()]);
            let mut transfers = counts.flat_map(|count| sheet.as_one_transfer(count));
            transfers.any(|transfer| has_paid(self.network, *place, debit, transfer))
        };
        let originals = self.others.iter().filter(|(_, it)| {
            it.is_repeated || it.is_among_lines || it.only.as_ref().is_some_and(is_the_beginning)
        });
        originals.map(|(&name, it)| (name, it.paid_ms)).collect()
    }
}

/// Whether a debit is of this payment. A file that is exported again may have new end-to-end ids, so those do not count.
fn has_paid(network: &Network, place: Place, debit: &Entry, payment: Transfer) -> bool {
    place.explains(
        network,
        debit,
        &Transfer { end_to_end: debit.memo.end_to_end.clone(), ..payment },
    )
}
