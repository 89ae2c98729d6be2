//! Why a transaction is rejected, in ISO 20022's external status reason codes.

use std::fmt::Display;

use tallyport_protocol::{Malformed, Reason};

use crate::api::shapes::AbortReason;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code(pub &'static str);

pub const TIMEOUT: Code = Code("AB01");
pub const CREDITOR_AGENT_OFFLINE: Code = Code("AB08");
pub const DEBTOR_ACCOUNT: Code = Code("AC02");
pub const CREDITOR_ACCOUNT: Code = Code("AC03");
pub const CLOSED_ACCOUNT: Code = Code("AC04");
pub const BLOCKED_ACCOUNT: Code = Code("AC06");
pub const FORBIDDEN: Code = Code("AG01");
pub const AGENT_SUSPENDED: Code = Code("AG10");
pub const WRONG_AGENT: Code = Code("AGNT");
pub const ZERO_AMOUNT: Code = Code("AM01");
pub const AMOUNT_TOO_LARGE: Code = Code("AM02");
pub const WRONG_CURRENCY: Code = Code("AM03");
pub const INSUFFICIENT_FUNDS: Code = Code("AM04");
pub const KEY_REUSED: Code = Code("AM05");
pub const BLOCKED_AMOUNT: Code = Code("AM07");
pub const WRONG_AMOUNT: Code = Code("AM09");
pub const CONTROL_SUM: Code = Code("AM10");
pub const INVALID_AMOUNT: Code = Code("AM12");
pub const COUNT: Code = Code("AM18");
pub const OVER_SETTLEMENT_LIMIT: Code = Code("AM23");
pub const INVALID_CONTENT: Code = Code("CH16");
pub const NOT_ADMITTED: Code = Code("CH17");
pub const TOO_MANY_DECIMALS: Code = Code("CH20");
pub const MISSING: Code = Code("CH21");
pub const INVALID_DATE: Code = Code("DT01");
pub const DUPLICATE_TRANSACTION: Code = Code("DU03");
pub const INVALID_FILE: Code = Code("FF01");
pub const WRONG_END_TO_END: Code = Code("FF08");
pub const NARRATIVE: Code = Code("NARR");
pub const NO_ORIGINAL: Code = Code("NOOR");

/// A code, and the same in words.
#[derive(Clone, Debug)]
pub struct Fault {
    pub code: Code,
    pub words: String,
}

impl Code {
    pub fn because(self, words: impl Display) -> Fault {
        Fault { code: self, words: words.to_string() }
    }

    pub fn unless(self, holds: bool, words: impl Display) -> Result<(), Fault> {
        if holds { Ok(()) } else { Err(self.because(words)) }
    }

    /// That of an abort, which may be over the debtor's account.
    pub fn of_abort(reason: AbortReason, is_debtors: bool) -> Self {
        let AbortReason::Certified(reason) = reason else { return TIMEOUT };
        match reason {
            Reason::InsufficientFunds => INSUFFICIENT_FUNDS,
            Reason::FundsHeld => BLOCKED_AMOUNT,
            Reason::UnknownAccount if is_debtors => DEBTOR_ACCOUNT,
            Reason::UnknownAccount => CREDITOR_ACCOUNT,
            Reason::AccountFrozen | Reason::AccountBlocked => BLOCKED_ACCOUNT,
            Reason::OverMaxPayment => AMOUNT_TOO_LARGE,
            Reason::OverNetDebitCap => OVER_SETTLEMENT_LIMIT,
            Reason::AccountClosed => CLOSED_ACCOUNT,
            Reason::NotReturnable => WRONG_AMOUNT,
            Reason::Expired => TIMEOUT,
            Reason::CooperativeSuspended => AGENT_SUSPENDED,
            Reason::ShardUnavailable => CREDITOR_AGENT_OFFLINE,
            Reason::LimitReached
            | Reason::AccountExists
            | Reason::AccountInUse
            | Reason::NotSigned
            | Reason::NoSuchReservation => NARRATIVE,
        }
    }
}

impl From<Malformed> for Fault {
    fn from(malformed: Malformed) -> Self {
        let code = match malformed {
            Malformed::ZeroAmount(_) => ZERO_AMOUNT,
            Malformed::Overflow => AMOUNT_TOO_LARGE,
            Malformed::RepeatedAccount(_) => CREDITOR_ACCOUNT,
            Malformed::ForeignAccount(_) | Malformed::NoPayer => FORBIDDEN,
            _ => INVALID_CONTENT,
        };
        code.because(malformed)
    }
}
