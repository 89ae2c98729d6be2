//! What a run has been asked to pay, and under which name.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
};

use anyhow::Result;
use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Digest, Domain, Entry, Lasting, Transfer,
};

use super::sheet::{Line, Sheet};

const PLAN: Domain = Domain::new("tallyport payroll plan");
const PAYMENTS: Domain = Domain::new("tallyport payroll payments");

pub struct Plan {
    pub name: OsString,
    /// Whether the name was chosen, which says that the payments are due even if another has made them.
    pub may_repeat: bool,
    pub sheet: Sheet,
    /// Never empty.
    pub transfers: Vec<Transfer>,
    /// The digest of the transfers, in their order.
    pub digest: Digest,
    /// The digest of what each account pays and gets for each reference. It is the same for the lines
    /// in any order, as one transfer or as many.
    pub payments: Digest,
    /// An account of each cooperative that pays.
    pub payers: BTreeMap<CooperativeId, AccountId>,
    /// Every account that pays. A name belongs to these.
    pub accounts: BTreeSet<AccountId>,
    /// The places of the lines in the sheet, by all that a debit shows of them.
    alike: BTreeMap<(AccountId, Amount, String), Vec<usize>>,
    /// By reference, what a payee gets of one line, and of its lines so far.
    dues: BTreeMap<String, BTreeSet<(AccountId, u128)>>,
}

impl Plan {
    /// Fails only if the lines are to be one transfer, and cannot be.
    pub fn new(name: OsString, may_repeat: bool, sheet: Sheet, by_line: bool) -> Result<Self> {
        let transfers = if by_line {
            Vec::from_iter(sheet.lines.iter().map(Line::transfer))
        } else {
            vec![sheet.as_one_transfer(sheet.lines.len())?]
        };
        let mut totals = BTreeMap::<_, (u128, u128)>::new();
        let mut dues = BTreeMap::<_, BTreeSet<_>>::new();
        for Line { from, to, amount, reference, .. } in &sheet.lines {
            totals.entry((from, reference)).or_default().0 += u128::from(amount.0);
            let (_, total) = totals.entry((to, reference)).or_default();
            *total += u128::from(amount.0);
            dues.entry(reference.clone())
                .or_default()
                .extend([(*to, amount.0.into()), (*to, *total)]);
        }
        let digest = PLAN.hash(&Vec::from_iter(transfers.iter().map(Lasting)));
        let totals = totals.into_iter().map(|((id, text), sums)| (Lasting(id), text, sums));
        let payments = PAYMENTS.hash(&Vec::from_iter(totals));
        let payers = sheet.lines.iter().map(|line| (line.from.cooperative, line.from)).collect();
        let accounts = sheet.lines.iter().map(|line| line.from).collect();
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for (place, line) in sheet.lines.iter().enumerate() {
            alike.entry((line.from, line.amount, line.reference.clone())).or_default().push(place);
        }
        Ok(Self {
            name,
            may_repeat,
            sheet,
            transfers,
            digest,
            payments,
            payers,
            accounts,
            alike,
            dues,
        })
    }

    /// Whether a transfer paid any payee what this plan would, for the same reference.
    pub fn shares_a_credit_with(&self, Transfer { credits, reference, .. }: &Transfer) -> bool {
        let Some(dues) = self.dues.get(reference) else { return false };
        credits.iter().any(|leg| dues.contains(&(leg.account, leg.amount.0.into())))
    }

    /// The places of the lines that could have made a debit, which does not name its payee.
    pub fn lines_like(&self, debit: &Entry) -> &[usize] {
        let shown = (debit.account, debit.amount, debit.memo.reference.clone());
        self.alike.get(&shown).map_or(&[], Vec::as_slice)
    }
}

/// The cooperative whose ids a transfer's attempts have.
pub fn submitter(transfer: &Transfer) -> CooperativeId {
    transfer.debits[0].account.cooperative
}
