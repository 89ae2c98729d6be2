//! The ids of a payroll's requests, which every run on every machine makes alike.
//!
//! An id must be used within a minute of its time, and a payroll may be finished days after it was
//! begun. So each transfer has one chain of attempts, and an attempt's id spells out where it belongs:
//!
//! ```text
//! | a minute + attempt ms, 48 bits | 8 | era, 12 | 0b10 | hash of the name, 46 | transfer, 16 |
//! ```
//!
//! A run sends an attempt only if it knows that no earlier one paid. It knows that from home's abort,
//! whose reason says which attempt is [next](Attempt::after), or from the [trail](super::trail). Two
//! runs of one plan therefore send the same requests, and the ledger decides each only once. Runs of
//! different plans are kept apart by [claims](super::claims).
//!
//! A chain is in order of [`Era`], then of minute, then of number. Block time never goes back within
//! an era, and home commits no attempt outside its own. So one that is over stays over, whatever
//! the clocks do.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_client::IdempotencyKey;
pub use tallyport_client::payrolls::Name;
use tallyport_protocol::{
    Action, Entry, Era, Network, Reason, Request, RequestId, Rules, Transfer,
};

/// When one minute's attempts expire, the next minute's can run.
pub const MINUTE_MS: u64 = IdempotencyKey::LIFETIME_MS;

/// An attempt's number is the milliseconds of its id's time.
const LAST_NUMBER: u16 = 999;

/// A link of a transfer's chain.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Attempt {
    pub era: Era,
    pub minute: u64,
    number: u16,
}

impl Attempt {
    /// The first link of a minute.
    pub fn first(era: Era, minute: u64) -> Self {
        Self { era, minute, number: 0 }
    }

    pub fn of(id: RequestId) -> Self {
        let (minute, number) = (id.time_ms() / MINUTE_MS, (id.time_ms() % MINUTE_MS) as u16);
        Self { era: id.era().unwrap_or_default(), minute, number: number.min(LAST_NUMBER) }
    }

    pub fn in_era(self, era: Era) -> Self {
        Self { era, ..self }
    }

    /// The link that follows one which was aborted for this reason.
    pub fn after(self, reason: Reason) -> Self {
        self.next(reason == Reason::Expired)
    }

    /// The same if another body has used this link. A withdrawal expires at any date, and so ends no minute.
    pub fn after_abort(self, body: &Request, reason: Reason) -> Self {
        self.next(reason == Reason::Expired && !body.is_withdrawal())
    }

    /// The same if another employer's payroll of this name has paid by this link.
    pub fn after_another(self) -> Self {
        self.next(false)
    }

    fn next(self, ends_minute: bool) -> Self {
        if ends_minute || self.number == LAST_NUMBER {
            Self { minute: self.minute + 1, number: 0, ..self }
        } else {
            Self { number: self.number + 1, ..self }
        }
    }

    /// This link, unless it is before `open` or of another era.
    pub fn at_least(self, open: Self) -> Self {
        if self.era == open.era && self.minute >= open.minute { self } else { open }
    }

    /// The first link for which a shard would still hold a debit, after a block of this era and date.
    /// Home starts no earlier one, and a co-payer's shard votes no. One that it holds already may
    /// commit at any later date.
    ///
    /// It is also late enough that no block dated before `since_ms` could admit it.
    pub fn first_admitted(era: Era, time_ms: u64, since_ms: u64, rules: &Rules) -> Self {
        let longest_ms = IdempotencyKey::LIFETIME_MS + u64::from(rules.vote_deadline_ms);
        let from_ms =
            time_ms.saturating_sub(longest_ms).max(since_ms + u64::from(rules.id_lead_ms));
        Self::first(era, from_ms.div_ceil(MINUTE_MS))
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
        let (name, transfer) = Name::in_id(id);
        let place = Self { name, transfer, attempt: Attempt::of(id) };
        (place.id() == id).then_some(place)
    }

    pub fn request(self, transfer: &Transfer) -> Request {
        let submitter = transfer.debits[0].account.cooperative;
        // All of a minute's attempts expire together.
        let lifetime_ms = MINUTE_MS - u64::from(self.attempt.number);
        Request::new(submitter, self.id(), lifetime_ms, Action::Transfer(transfer.clone()))
    }

    /// Whether the debit that has this id is of that transfer.
    pub fn explains(self, network: &Network, debit: &Entry, transfer: &Transfer) -> bool {
        Some(self.request(transfer).digest(network)) == debit.request
    }

    fn id(self) -> RequestId {
        let Self { name, transfer, attempt: Attempt { era, minute, number } } = self;
        era.bind(name.note(minute * MINUTE_MS + u64::from(number), transfer))
    }
}
