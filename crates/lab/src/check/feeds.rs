//! The feeds tell of every committed leg, once and in order, and of nothing else.
//!
//! A history has no ids, so an entry is matched with a leg by its account, number, side, amount and
//! height. The number is left out if any entry lacks it. The legs of a transfer whose outcome nobody heard
//! may be there or not, at any height.

use std::collections::HashMap;

use rayon::slice::ParallelSliceMut;

use super::{Kind, Verdict, fates::Case};
use crate::{
    balances::{Balance, Opening},
    entries::Entry,
    history::Outcome,
    size::Account,
    trace::Transfer,
};

/// A leg's account, its number, whether it is a credit, and its amount.
type Leg = (Account, Option<u16>, bool, u64);

/// With `only`, no other cooperative's entries are expected.
pub fn check(
    case: &Case<'_>,
    entries: &[Entry],
    only: Option<u32>,
    balances: &[Balance],
    verdict: &mut Verdict,
) {
    let is_followed = |account: Account| only.is_none_or(|only| account.cooperative == only);
    check_order(case, entries, verdict);
    check_balances(case, entries, balances.iter().filter(|row| is_followed(row.account)), verdict);
    check_legs(case, entries, is_followed, verdict);
}

/// A fresh network's numbers start at 1. A used one's start anywhere.
fn check_order(case: &Case<'_>, entries: &[Entry], verdict: &mut Verdict) {
    let is_fresh = matches!(case.opening, Opening::Generated(_));
    let mut latest = HashMap::new();
    for &Entry { number, account: Account { cooperative, .. }, height, .. } in entries {
        let before = latest.get(&cooperative).copied().or(is_fresh.then_some((0, 0)));
        // An entry does not name its shard, so it gets the first position that it can have.
        let stays = case.homes.stays(cooperative).iter().filter(|it| height <= it.last_height);
        let mut positions = stays.map(|it| height.saturating_add(it.offset));
        let position = positions.find(|&it| before.is_none_or(|(_, last)| last <= it));
        latest.insert(cooperative, (number, position.unwrap_or(height)));
        if let Some((last, _)) = before
            && (number.checked_sub(last) != Some(1) || position.is_none())
        {
            let detail = format!("cooperative {cooperative} got entry {number} after {last}");
            verdict.add(Kind::WrongFeed, detail);
        }
    }
}

/// Each entry's balance follows from the one before, and the last is the final balance.
fn check_balances<'a>(
    case: &Case<'_>,
    entries: &[Entry],
    closing: impl Iterator<Item = &'a Balance>,
    verdict: &mut Verdict,
) {
    let mut running = HashMap::new();
    for &Entry { number, account, is_credit, amount, balance, .. } in entries {
        let opening = || case.opening.get(account).map(|start| start.balance);
        let before = running.insert(account, balance).or_else(opening);
        let apply = if is_credit { u64::checked_add } else { u64::checked_sub };
        if before.and_then(|before| apply(before, amount)) != Some(balance) {
            let detail = format!("entry {number} cannot have left {account} with {balance}");
            verdict.add(Kind::WrongFeed, detail);
        }
    }
    for Balance { account, balance, .. } in closing {
        let opening = || case.opening.get(*account).map(|start| start.balance);
        if running.get(account).copied().or_else(opening).is_some_and(|last| last != *balance) {
            let detail = format!("the entries of {account} do not end at its balance, {balance}");
            verdict.add(Kind::WrongFeed, detail);
        }
    }
}

fn check_legs(
    case: &Case<'_>,
    entries: &[Entry],
    is_followed: impl Fn(Account) -> bool,
    verdict: &mut Verdict,
) {
    let is_numbered = entries.iter().all(|entry| entry.leg.is_some());
    let plain = |(account, number, is_credit, amount): Leg| {
        (account, number.filter(|_| is_numbered), is_credit, amount)
    };
    let legs = |transfer| legs(transfer).filter(|leg| is_followed(leg.0)).map(plain);
    let (mut owed, mut possible) = (Vec::new(), HashMap::<Leg, usize>::new());
    for (_, fate) in case.fates() {
        match fate.decision {
            Some(record) if record.outcome == Outcome::Committed => {
                let height = |leg: Leg| Some(case.homes.place(leg.0.cooperative, record)?.1);
                owed.extend(legs(fate.transfer).filter_map(|leg| Some((leg, height(leg)?))));
            }
            Some(_) => {}
            None => legs(fate.transfer).for_each(|leg| *possible.entry(leg).or_default() += 1),
        }
    }
    let told = entries.iter().map(|e| (plain((e.account, e.leg, e.is_credit, e.amount)), e.height));
    let mut told = Vec::from_iter(told);
    rayon::join(|| owed.par_sort_unstable(), || told.par_sort_unstable());

    let mut complain = |what: &str, ((account, _, _, amount), height): (Leg, u64)| {
        let detail = format_args!("a leg of {amount} on {account} at height {height} {what}");
        verdict.add(Kind::WrongFeed, detail);
    };
    let mut told = told.into_iter().peekable();
    let mut unowed = Vec::new();
    for leg in owed {
        unowed.extend(std::iter::from_fn(|| told.next_if(|entry| *entry < leg)));
        if told.next_if_eq(&leg).is_none() {
            complain("is not in its feed", leg);
        }
    }
    for entry in unowed.into_iter().chain(told) {
        match possible.get_mut(&entry.0) {
            Some(left @ 1..) => *left -= 1,
            _ => complain("is in its feed, and was never committed", entry),
        }
    }
}

fn legs(transfer: &Transfer) -> impl Iterator<Item = Leg> {
    let is_credit = |number: u16| usize::from(number) >= transfer.debits.len();
    let numbered = transfer.legs().zip(0..=u16::MAX);
    numbered
        .map(move |((account, amount), number)| (account, Some(number), is_credit(number), amount))
}
