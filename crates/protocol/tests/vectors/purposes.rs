//! Transfers that have a purpose, and the shapes that fit none.

use serde_json::{Value, json};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Leg, MAX_RESERVATION_S, Outcome,
    Purpose::{self, Accept, Expire, Issue, Payment, Redeem, Reject, Reserve},
    Reason, RequestId, RequestKey, Return, ShardId, Transfer,
};

use crate::{
    Cases,
    mint::{Mint, request},
};

const OF: RequestKey = RequestKey { submitter: CooperativeId(2), id: RequestId([7; 16]) };

pub fn a_return() -> Purpose {
    Purpose::Return(Return { of: OF, entry: 41, reason: "AC04".parse().unwrap() })
}

pub fn proved(purpose: Purpose) -> Value {
    let mut json = match purpose {
        Payment | Issue | Redeem => json!({}),
        Purpose::Return(Return { of, entry, reason }) => {
            json!({ "of": of.name(), "entry": entry, "reason": reason })
        }
        Reserve { seconds } => json!({ "seconds": seconds }),
        Accept { of } | Reject { of } | Expire { of } => json!({ "of": of.name() }),
    };
    json["kind"] = purpose.name().into();
    json
}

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
    let (back, accept, reject) = (a_return(), Accept { of: OF }, Reject { of: OF });
    let reserve = |seconds| commit(Reserve { seconds }, &[own], &[foreign]);
    let (returned, accepted) =
        (commit(back, &[own], &[foreign]), commit(accept, &[foreign], &[own]));
    cases.valid("a return", &returned);
    cases.valid("the longest reservation", &reserve(MAX_RESERVATION_S));
    cases.valid("an acceptance", &accepted);
    cases.valid("a rejection", &commit(reject, &[foreign], &[own]));
    cases.valid("an expiry", &commit(Expire { of: OF }, &[own], &[foreign]));
    for (receipt, reason) in
        [(&returned, Reason::NotReturnable), (&accepted, Reason::NoSuchReservation)]
    {
        let outcome = Outcome::Aborted { reason, leg: 0 };
        let abort = mint.decide(receipt.request.clone(), outcome, &[ShardId(1)]);
        cases.valid(&format!("an abort: {reason}"), &abort);
    }
    let mut file = returned.to_file();
    let code = file.windows(4).position(|it| it == b"AC04").unwrap();
    file[code] = b'a';
    cases.garbled("a return whose reason is no code", "encoding", &file);
    for (name, receipt) in [
        ("a return to two accounts", commit(back, &[leg(1, 7, 10)], &[other, foreign])),
        ("a return by the payer", commit(back, &[foreign], &[own])),
        ("a return that does not balance", commit(back, &[leg(1, 7, 4)], &[foreign])),
        ("a reservation for no time", reserve(0)),
        ("a reservation for too long", reserve(MAX_RESERVATION_S + 1)),
        ("an acceptance by the payer", commit(accept, &[own], &[foreign])),
        ("a rejection with no credit", commit(reject, &[own], &[])),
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
