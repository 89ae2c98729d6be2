//! The ids of a payroll's requests, which every run on every machine makes alike.
//!
//! An id must be used within a minute of its time, and a payroll may be finished days after it was
//! begun. So each transfer has one chain of attempts, and an attempt's id spells out where it belongs:
//!
//! ```text
//! | a whole minute, 48 bits | 7 | attempt, 12 | 0b10 | hash of the name, 46 | transfer, 16 |
//! ```
//!
//! A run sends an attempt only if it knows that no earlier one paid. It knows that from home's abort,
//! whose reason says which attempt is [next](Attempt::after), or from the [trail](super::trail). Two
//! runs at once therefore send the same requests, and the ledger decides each only once.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_client::IdempotencyKey;
use tallyport_protocol::{Action, Domain, Reason, Request, RequestId, Rules, Transfer};

const NAME: Domain = Domain::new("tallyport payroll name");

/// When one minute's attempts expire, the next minute's can run.
const MINUTE_MS: u64 = IdempotencyKey::LIFETIME_MS;

const LAST_NUMBER: u16 = 0xfff;
const NAME_MASK: u64 = (1 << 46) - 1;

/// What makes an id a UUIDv7.
const MARKS: u128 = (0x7 << 76) | (0b10 << 62);

/// A payroll's name, as its ids have it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(u64);

impl Name {
    pub fn of(name: &OsStr) -> Self {
        let hash = NAME.hash(name.as_bytes()).0;
        Self(u64::from_be_bytes(*hash.first_chunk().expect("a hash is longer")) & NAME_MASK)
    }
}

/// A link of a transfer's chain. Later links are greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Attempt {
    minute: u64,
    number: u16,
}

impl Attempt {
    pub fn of(id: RequestId) -> Self {
        let number = (u128::from_be_bytes(id.0) >> 64) as u16 & LAST_NUMBER;
        Self { minute: id.time_ms() / MINUTE_MS, number }
    }

    /// The link that follows one which was aborted for this reason.
    pub fn after(self, reason: Reason) -> Self {
        match reason {
            _ if self.number == LAST_NUMBER => Self { minute: self.minute + 1, number: 0 },
            Reason::Expired => Self { minute: self.minute + 1, number: 0 },
            _ => Self { number: self.number + 1, ..self },
        }
    }

    /// The first link that no block before this date could admit.
    pub fn first_from(time_ms: u64, rules: &Rules) -> Self {
        Self { minute: (time_ms + u64::from(rules.id_lead_ms)).div_ceil(MINUTE_MS), number: 0 }
    }

    /// The first link that could commit after a block of this date. Every earlier one has expired,
    /// and its votes are overdue.
    pub fn first_open(time_ms: u64, rules: &Rules) -> Self {
        let longest_ms = IdempotencyKey::LIFETIME_MS + u64::from(rules.vote_deadline_ms);
        Self { minute: time_ms.saturating_sub(longest_ms).div_ceil(MINUTE_MS), number: 0 }
    }
}

/// All that an id says.
#[derive(Clone, Copy)]
pub struct Place {
    pub name: Name,
    /// Which of the payroll's transfers, from 0.
    pub transfer: u16,
    pub attempt: Attempt,
}

impl Place {
    /// `None` if no payroll made this id.
    pub fn of(id: RequestId) -> Option<Self> {
        let bits = u128::from_be_bytes(id.0);
        let name = Name((bits >> 16) as u64 & NAME_MASK);
        let place = Self { name, transfer: bits as u16, attempt: Attempt::of(id) };
        (place.id() == id).then_some(place)
    }

    pub fn request(self, transfer: &Transfer) -> Request {
        let submitter = transfer.debits[0].account.cooperative;
        IdempotencyKey::from(self.id()).request(submitter, Action::Transfer(transfer.clone()))
    }

    fn id(self) -> RequestId {
        let Self { name, transfer, attempt: Attempt { minute, number } } = self;
        let [time_ms, number, name] = [minute * MINUTE_MS, number.into(), name.0].map(u128::from);
        let bits = (time_ms << 80) | (number << 64) | (name << 16) | u128::from(transfer);
        RequestId((bits | MARKS).to_be_bytes())
    }
}
