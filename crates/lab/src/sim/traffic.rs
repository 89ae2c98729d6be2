//! The transfers, retries and reads of a run.

use std::time::Duration;

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::MAX_LEGS;

use super::scenario::{millis, pick};
use crate::{
    size::{Account, Size},
    trace::{Action, Operation, Trace, Transfer},
};

/// How many members of each cooperative a payroll may pay.
pub const STAFF: u32 = MAX_LEGS as u32 / 2;

/// What a seed's traffic is like.
pub struct Custom {
    /// How many members of each cooperative pay each other.
    pub members: u32,
    /// A member number that is never opened.
    pub nobody: u32,
    /// Whether some transfers are payrolls. Each cooperative then has [`STAFF`] members.
    pub has_payrolls: bool,
}

/// Few accounts and large amounts, so that transfers contend for the same money.
pub fn draw(size: Size, custom: &Custom, end: Duration, rng: &mut ChaCha8Rng) -> Trace {
    let mut trace = Trace::new(size).expect("the size is sound");
    let (gap_ms, most) = (pick(rng, [80, 150, 400]), pick(rng, [20, 300]));
    // A long run has no more operations than a short one.
    let gap_ms = gap_ms * (end.as_secs() / 12).max(1);
    let first =
        |members| Vec::from_iter(Size { accounts_per_cooperative: members, ..size }.accounts());
    let (mut accounts, mut staff) = (first(custom.members), first(STAFF));
    let (mut transfers, mut now) = (Vec::new(), Duration::ZERO);
    while now < end {
        accounts.shuffle(rng);
        let action = match (rng.random_range(0..10), transfers.choose(rng)) {
            (0, Some(&of)) => Action::Retry { of },
            (1 | 2, _) => Action::Read { account: accounts[0], by: accounts[0].cooperative },
            _ => {
                transfers.push(trace.operations().len() as u32);
                Action::Transfer(match custom.has_payrolls && rng.random_ratio(1, 16) {
                    true => payroll(&mut staff, rng),
                    false => transfer(&accounts, most, custom.nobody, rng),
                })
            }
        };
        let at_us = now.as_micros() as u64;
        trace.push(Operation { at_us, action }).expect("operations are in order");
        now += if rng.random_bool(0.3) { Duration::ZERO } else { millis(rng, 0..gap_ms) };
    }
    trace
}

/// A transfer among the first of these accounts, of which there are at least four.
fn transfer(accounts: &[Account], most: u64, nobody: u32, rng: &mut ChaCha8Rng) -> Transfer {
    let (payers, payees) = pick(rng, [(1, 1), (1, 1), (1, 3), (2, 1), (2, 2)]);
    let unit = rng.random_range(1..=most);
    let debits = legs(&accounts[..payers], unit * payees as u64);
    let mut credits = legs(&accounts[payers..][..payees], unit * payers as u64);
    if rng.random_ratio(1, 30) {
        credits[0].0.member = u64::from(nobody);
    }
    Transfer { debits: debits.into(), credits: credits.into() }
}

/// One payer and up to as many payees as a transfer can have.
fn payroll(staff: &mut [Account], rng: &mut ChaCha8Rng) -> Transfer {
    let payees = pick(rng, [30, 100, 100, MAX_LEGS - 1]);
    let (drawn, _) = staff.partial_shuffle(rng, 1 + payees);
    Transfer {
        debits: legs(&drawn[..1], payees as u64).into(),
        credits: legs(&drawn[1..], 1).into(),
    }
}

fn legs(accounts: &[Account], amount: u64) -> Vec<(Account, u64)> {
    accounts.iter().map(|&account| (account, amount)).collect()
}
