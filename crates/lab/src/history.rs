//! What clients got back: `history.jsonl`, one [`Record`] per operation, in any order.
//!
//! ```text
//! {"op":0,"sent_us":125,"done_us":80000,"outcome":"committed","heights":{"17":412,"18":398}}
//! {"op":1,"sent_us":131,"done_us":900,"outcome":"read","heights":{"18":390},"balance":7,"held":0}
//! {"op":2,"sent_us":140,"done_us":9000,"outcome":"aborted","reason":"funds_held","leg":0,"heights":{"17":410}}
//! ```
//!
//! A read that proves that there is no such account is a `read` of 0 with the reason
//! `unknown_account`. One that no shard could answer, because the account can have no place on any,
//! is `refused` for that reason. One that got no proof in time is `unknown`.
//!
//! A transfer that is `refused` as `expired` has its gateway's word that it never paid, and never will.

use std::{
    fmt,
    ops::{Not, Range},
};

use serde::{Deserialize, Serialize};
use serde_with::{Map, serde_as};

use crate::trace::Op;

/// How an operation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Every shard involved certified the commit.
    Committed,
    /// Home certified the abort.
    Aborted,
    /// The client never sent it.
    Refused,
    /// It was sent, and no certified answer came.
    Unknown,
    /// A balance came with its proof.
    Read,
}

/// Why an operation was aborted or refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The balance is below the debit.
    InsufficientFunds,
    /// The balance would do, but for holds.
    FundsHeld,
    /// There is no such account.
    UnknownAccount,
    /// The account is frozen.
    AccountFrozen,
    /// The account is blocked for debits.
    AccountBlocked,
    /// The account is closed.
    AccountClosed,
    /// The transfer reached its home after its expiry.
    Expired,
    /// Another shard did not vote in time.
    ShardUnavailable,
    /// The client's window was full, or home had no room to start it in time.
    Overloaded,
    /// The transfer could never be valid.
    Malformed,
}

impl Reason {
    /// Every reason.
    pub const ALL: [Self; 10] = [
        Self::InsufficientFunds,
        Self::FundsHeld,
        Self::UnknownAccount,
        Self::AccountFrozen,
        Self::AccountBlocked,
        Self::AccountClosed,
        Self::Expired,
        Self::ShardUnavailable,
        Self::Overloaded,
        Self::Malformed,
    ];

    /// Whether this is a true decline: an answer about an account, and no failure of the system.
    pub fn is_decline(self) -> bool {
        !matches!(self, Self::Expired | Self::ShardUnavailable | Self::Overloaded | Self::Malformed)
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

/// One operation's line.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Which operation.
    pub op: Op,
    /// A moment before it was sent, from the start of the run.
    pub sent_us: u64,
    /// A moment after its answer was verified, or the client gave up.
    pub done_us: u64,
    /// How it ended.
    pub outcome: Outcome,
    /// Why it was aborted or refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// The number of the leg that an abort blames.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leg: Option<u16>,
    /// For each shard that answered, the block that applied the decision or was read.
    #[serde(default)]
    #[serde_as(as = "Map<_, _>")]
    pub heights: Vec<(u16, u64)>,
    /// The balance read, including what is held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub balance: Option<u64>,
    /// The held amount read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<u64>,
    /// If its gateway was stopped before it answered: from then until another was started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub away_us: Option<Range<u64>>,
    /// Whether it was part of a flood, and so went round its cooperative's client.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub flood: bool,
}

impl Record {
    /// A record with nothing but its times and outcome.
    pub fn new(op: Op, sent_us: u64, done_us: u64, outcome: Outcome) -> Self {
        let heights = Vec::new();
        let (reason, leg, balance, held, away_us, flood) = Default::default();
        Self { op, sent_us, done_us, outcome, reason, leg, heights, balance, held, away_us, flood }
    }

    /// Whether it has a gateway's word that the transfer never paid, and never will.
    pub fn is_void(&self) -> bool {
        (self.outcome, self.reason) == (Outcome::Refused, Some(Reason::Expired))
    }

    /// The height that it gives for a shard.
    pub fn height(&self, shard: u16) -> Option<u64> {
        self.heights.iter().find(|entry| entry.0 == shard).map(|entry| entry.1)
    }

    /// Whether it got what it asked for, or a true decline.
    pub fn is_answered(&self) -> bool {
        matches!(self.outcome, Outcome::Committed | Outcome::Read)
            || self.reason.is_some_and(Reason::is_decline)
    }

    /// Whether it may have reached the network.
    pub fn was_sent(&self) -> bool {
        self.outcome != Outcome::Refused
    }

    /// Whether it is a certified commit or abort.
    pub fn is_decision(&self) -> bool {
        matches!(self.outcome, Outcome::Committed | Outcome::Aborted)
    }
}
