//! What a run has been asked to pay, and under which name.

use std::{
    collections::{BTreeSet, HashMap},
    ffi::OsString,
};

use anyhow::Result;
use tallyport_protocol::{AccountId, CooperativeId, Digest, Domain, Few, Lasting, Leg, Transfer};

use super::sheet::{Line, Sheet};

const PLAN: Domain = Domain::new("tallyport payroll plan");

/// A payment's identity within its payroll: who gets how much, and for what. Its payer, its end-to-end
/// id and its place in the file may change, and it is still the same payment.
#[derive(PartialEq, Eq, Hash)]
pub struct Due(Few<Leg>, String);

impl Due {
    pub fn of(transfer: &Transfer) -> Self {
        Self(transfer.credits.clone(), transfer.reference.clone())
    }
}

pub struct Plan {
    pub name: OsString,
    /// Whether the caller has said that the name was used with another file.
    pub is_correction: bool,
    pub sheet: Sheet,
    /// Never empty.
    pub transfers: Vec<Transfer>,
    /// The digest of the transfers, in their order.
    pub digest: Digest,
    pub payers: BTreeSet<AccountId>,
    pub payees: BTreeSet<AccountId>,
    numbers: HashMap<Due, Vec<usize>>,
}

impl Plan {
    /// Fails only if the lines are to be one transfer, and cannot be.
    pub fn new(name: OsString, is_correction: bool, sheet: Sheet, by_line: bool) -> Result<Self> {
        let transfers = if by_line {
            Vec::from_iter(sheet.lines.iter().map(Line::transfer))
        } else {
            vec![sheet.as_one_transfer()?]
        };
        let digest = PLAN.hash(&Vec::from_iter(transfers.iter().map(Lasting)));
        let (payers, payees) = sheet.lines.iter().map(|line| (line.from, line.to)).unzip();
        let mut numbers = HashMap::<_, Vec<_>>::new();
        for (number, transfer) in transfers.iter().enumerate() {
            numbers.entry(Due::of(transfer)).or_default().push(number);
        }
        Ok(Self { name, is_correction, sheet, transfers, digest, payers, payees, numbers })
    }

    /// The numbers of its transfers that are the same payment as this one.
    pub fn numbers_of(&self, transfer: &Transfer) -> &[usize] {
        self.numbers.get(&Due::of(transfer)).map_or(&[], Vec::as_slice)
    }

    /// Whether a transfer of its name may be another employer's: it has none of the plan's payers or payees.
    pub fn is_anothers(&self, Transfer { debits, credits, .. }: &Transfer) -> bool {
        !debits.iter().any(|leg| self.payers.contains(&leg.account))
            && !credits.iter().any(|leg| self.payees.contains(&leg.account))
    }
}

/// The cooperative whose ids a transfer's attempts have.
pub fn submitter(transfer: &Transfer) -> CooperativeId {
    transfer.debits[0].account.cooperative
}
