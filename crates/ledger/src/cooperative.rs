//! What a shard keeps of one cooperative, apart from its accounts, its ids and its standing votes.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Backdated, Holds, Network};

use crate::{
    accounts::Table,
    commit::{Payee, Reservations},
    format_3::CooperativeAdditions,
};

/// Each draft has a copy, so whatever is large here is shared.
#[derive(Clone, Default)]
pub(crate) struct CooperativeState {
    /// The most accounts that it may have while it has no stated limits. An admitted cooperative always has those.
    pub default_limit: Option<u64>,
    /// Its [`tallyport_protocol::Resident::issued`].
    pub issued: i64,
    pub reservations: Reservations,
    /// What it has paid back of its recent credits.
    pub returns: Arc<Payee>,
    pub entries: Numbering,
    pub notices: Numbering,
    /// What undecided transfers hold of its money for bound ids. It is noted once in each block, so that
    /// no cooperative can make another's proofs dear.
    pub holds: Option<Holds>,
    /// Its debits for bound ids that are dated before their ids.
    pub backdated: Option<Backdated>,
    pub added: CooperativeAdditions,
}

impl CooperativeState {
    /// Those of a shard's first cooperatives, by their slots.
    pub fn founders(network: &Network, accounts: &Table) -> Vec<Self> {
        let limits = accounts.default_limits(network).into_iter();
        limits.map(|limit| Self { default_limit: Some(limit), ..Self::default() }).collect()
    }
}

/// How far a cooperative's entries, or its notices, have been numbered.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Numbering {
    /// How many there have been.
    pub count: u64,
    /// How many there had been when block time last stepped back.
    pub era: u64,
}
