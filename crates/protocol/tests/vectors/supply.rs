//! Issues and redemptions, and the shapes that are neither.

use tallyport_protocol::{
    AccountId, Action, Amount, Leg,
    Purpose::{Issue, Payment, Redeem},
    Transfer,
};

use crate::{
    Cases,
    mint::{Mint, request},
};

pub fn add(cases: &mut Cases, mint: &Mint) {
    let leg = |cooperative, member, amount| Leg {
        account: AccountId::new(cooperative, member),
        amount: Amount(amount),
    };
    let (own, other, foreign) = (leg(1, 7, 5), leg(1, 8, 5), leg(2, 7, 5));
    let commit = |purpose, debits: &[Leg], credits: &[Leg]| {
        let (debits, credits) = (debits.to_vec().into(), credits.to_vec().into());
        let transfer = Transfer { debits, credits, purpose, ..Transfer::default() };
        mint.commit(request(Action::Transfer(transfer)))
    };
    cases.valid("an issue", &commit(Issue, &[], &[own]));
    cases.valid("a redemption", &commit(Redeem, &[own], &[]));
    for (name, receipt) in [
        ("an issue with a debit", commit(Issue, &[own], &[other])),
        ("an issue with two credits", commit(Issue, &[], &[own, other])),
        ("an issue with no leg", commit(Issue, &[], &[])),
        ("an issue to another cooperative", commit(Issue, &[], &[foreign])),
        ("an issue of 2^53", commit(Issue, &[], &[leg(1, 7, 1 << 53)])),
        ("a redemption that credits", commit(Redeem, &[], &[own])),
        ("a payment shaped like an issue", commit(Payment, &[], &[own])),
    ] {
        cases.forged(name, "request", &receipt);
    }
}
