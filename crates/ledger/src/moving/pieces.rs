//! What the [parts](tallyport_protocol::Part) of a copy say.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Account, Amount, Backdated, Cover, Departure, Digest, Domain, IndexPage, NetPosition, OnceKey,
    OnceTable, PackedOnceRecord, Rekey, RequestId,
};

use super::times::Times;
use crate::{
    accounts::Summary,
    commit::{Reservation, ReturnDays},
    cooperative::{CooperativeState, Numbering},
    ids::Remainder,
};

const TABLES: Domain = Domain::new("tallyport copied tables");

/// Records by their keys. One that is `None` has been dropped.
pub(super) type Edits<K, V> = Vec<(K, Option<V>)>;

/// One of a cooperative's two queues of ids.
#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
pub(super) enum Queue {
    Ids,
    Marks,
}

impl Queue {
    pub const BOTH: [Self; 2] = [Self::Ids, Self::Marks];

    /// Its place among the shard's queues, given its cooperative's slot.
    pub fn at(self, slot: usize) -> usize {
        2 * slot + self as usize
    }
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(super) enum Piece {
    /// The copy begins, or begins again, of a cooperative with so many accounts.
    Begin(u32),
    /// Accounts, each after its row.
    Rows(Vec<(u32, Account)>),
    /// Index pages, each after its place in the index.
    Pages(Vec<(u32, IndexPage)>),
    Reservations(Edits<RequestId, Reservation>),
    /// What has been paid back, by the credit's number.
    Returns(Edits<u64, Amount>),
    Keys(OnceTable, Edits<OnceKey, PackedOnceRecord>),
    Ids(Queue, Vec<RequestId>),
    Traces(Queue, Vec<u64>),
    /// The copy is complete, and its [tables](tables_digest) have this digest.
    Check(Digest),
    Handover(Arc<Handover>),
}

/// All of a cooperative that is small, as it was at the commit point.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Handover {
    /// See [`tables_digest`].
    pub tables: Digest,
    pub issued: i64,
    pub position: NetPosition,
    pub entries: Numbering,
    pub notices: Numbering,
    pub backdated: Option<Backdated>,
    pub return_days: ReturnDays,
    /// Those of its tables of once-keys.
    pub floors_ms: [u64; 2],
    /// By [`Queue`].
    pub ids: [Remainder; 2],
    pub earlier_entries: u64,
    pub switched_ms: u64,
    /// Its earlier departures, and this one.
    pub departures: Vec<Departure>,
    pub offer: Arc<Cover>,
    /// Those that count. A stolen key would work again on a shard that had not heard of them.
    pub rekeys: Vec<Rekey>,
    pub times: Times,
    /// The date of the commit point.
    pub date_ms: u64,
}

/// Commits to the tables that a copy has exactly. It forgets ids by itself, so they are not among them.
pub(super) fn tables_digest(own: &CooperativeState, accounts: &Summary) -> Digest {
    let Summary { index, accounts, account_count, total, .. } = accounts;
    let keys = own.added.once.each_ref().map(|it| it.records.digest());
    let records = (own.reservations.digest(), own.returns.records().digest(), keys);
    TABLES.hash(&(index, accounts, account_count, total, records))
}
