//! Once-keys: the ledger's "insert if absent".
//!
//! A request's id names one attempt. A [`Once`] names the payment itself, by any key that its submitter chooses. Home keeps a
//! [record](OnceRecord) of each key, which says what request *holds* it and how that ended. Any other request with the key is
//! [void](Void): it moves nothing, and says nothing of the payment. The ledger's `commit/once.rs` has the rule.

use std::{cmp::Ordering, fmt, io};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use serde::{Deserialize, Serialize};

use crate::{Digest, Domain, Outcome, Reason, RequestId, decode};

const ONCE: Domain = Domain::new("tallyport once");

/// One of a cooperative's two tables. Each has its own keys, limit and floor, so that other payments never stop wages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OnceTable {
    /// Single payments, such as ISO 20022 transactions.
    Payments,
    /// The lines of payrolls.
    Payrolls,
}

impl OnceTable {
    /// Both, in the order of their [indexes](Self::index).
    pub const ALL: [Self; 2] = [Self::Payments, Self::Payrolls];

    /// Its place in a pair of tables.
    pub fn index(self) -> usize {
        self as usize
    }

    /// The keys that a shard's cooperatives share equally, unless the council states a limit.
    pub fn shared_keys(self) -> u64 {
        match self {
            Self::Payments => 15_000_000,
            Self::Payrolls => 7_500_000,
        }
    }

    /// The most keys of all of a shard's cooperatives. With its accounts they fit a snapshot.
    pub fn shard_keys(self) -> u64 {
        match self {
            Self::Payments => 30_000_000,
            Self::Payrolls => 10_000_000,
        }
    }
}

impl fmt::Display for OnceTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

/// The first part of a key. A name's lines can be listed together.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct OnceName(pub [u8; 16]);

/// The order of their bytes, with no call to `memcmp`.
impl Ord for OnceName {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for OnceName {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl OnceName {
    /// The name of anything. Callers begin it with a word of their own, so that their names never meet.
    pub fn of(value: &impl BorshSerialize) -> Self {
        Self(*ONCE.hash(value).0.first_chunk().expect("a digest is longer"))
    }

    /// The key of one of its lines.
    pub fn line(self, line: u64) -> OnceKey {
        OnceKey { name: self, line }
    }
}

impl fmt::Display for OnceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for OnceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// What at most one request holds at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
// A replica has millions, each beside a record of an odd length.
#[repr(C, packed)]
pub struct OnceKey {
    /// Its name.
    pub name: OnceName,
    /// Its line under that name, which is 0 for an ISO 20022 transaction and 1 for an idempotency key.
    pub line: u64,
}

impl BorshSerialize for OnceKey {
    #[inline]
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.name, self.line).serialize(out)
    }
}

impl BorshDeserializeBounded for OnceKey {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        <_>::deserialize_bounded_alloc(reader, budget).map(|(name, line)| Self { name, line })
    }
}

impl OnceKey {
    /// The key that sorts next, unless this is the last of all.
    pub fn following(self) -> Option<Self> {
        let Self { name, line } = self;
        line.checked_add(1).map(|line| name.line(line)).or_else(|| {
            Some(OnceName(u128::from_be_bytes(name.0).checked_add(1)?.to_be_bytes()).line(0))
        })
    }
}

/// What makes a transfer happen at most once, under whatever ids it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Once {
    /// Which of the submitter's tables has its keys.
    pub table: OnceTable,
    /// Its key's name.
    pub name: OnceName,
    /// Its key's line.
    pub line: u64,
    /// The name of a second key, which has the same line.
    pub also: Option<OnceName>,
    /// The submitter's own summary of the payment. The ledger only keeps it.
    pub tag: u64,
    /// The date until which its keys are remembered, and from which it is void.
    pub until_ms: u64,
    /// An aborted holder whose keys it takes over.
    pub after: Option<RequestId>,
    /// The request that must hold line 0 of its name.
    pub under: Option<RequestId>,
}

impl Once {
    /// How far `until_ms` may be ahead of home's date.
    pub const MAX_AHEAD_MS: u64 = 400 * 24 * 3_600_000;

    /// The least that a request with a once-key weighs, in legs.
    pub const WEIGHT: u32 = 8;

    /// Line 0 of one name.
    pub fn new(table: OnceTable, name: OnceName, tag: u64, until_ms: u64) -> Self {
        Self { table, name, line: 0, also: None, tag, until_ms, after: None, under: None }
    }

    /// A tag or a line for anything.
    pub fn hash(value: &impl BorshSerialize) -> u64 {
        u64::from_le_bytes(*ONCE.hash(value).0.last_chunk().expect("a digest is longer"))
    }

    /// Its first key.
    pub fn key(&self) -> OnceKey {
        self.name.line(self.line)
    }

    /// That key, and then its second if it has one.
    pub fn keys(&self) -> impl Iterator<Item = OnceKey> + Clone + use<> {
        [self.key()].into_iter().chain(self.also.map(|name| name.line(self.line)))
    }
}

/// Why a request did not get its once-key. It has moved nothing, and **the payment may have been made** by another request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Void {
    /// Its `until_ms` is not beyond both the date and the table's floor.
    TooOld,
    /// Its `until_ms` is more than [`Once::MAX_AHEAD_MS`] ahead, or beyond [`OnceRecord::LAST_MS`].
    TooFar,
    /// The request that it is `under` does not hold line 0 of its name.
    Superseded,
    /// Another request of the same submitter holds one of its keys.
    Held {
        /// That request, whose outcome is the payment's. It is never void itself.
        holder: RequestId,
    },
    /// The table has no room for its keys.
    Full,
}

impl Void {
    /// What it means, as a sentence for people.
    pub fn explanation(self) -> String {
        match self {
            Self::TooOld => "The ledger no longer answers for once-keys of its date.".to_owned(),
            Self::TooFar => "Its once-key would be kept for more than 400 days.".to_owned(),
            Self::Superseded => "A later run has taken its payroll over.".to_owned(),
            Self::Held { holder } => {
                format!("Request {holder} holds its once-key, and has the payment's outcome.")
            }
            Self::Full => {
                "The cooperative has as many once-keys as its limit allows. The council can raise that."
                    .to_owned()
            }
        }
    }
}

impl fmt::Display for Void {
    /// Writes the name that files and APIs use, such as `too_old`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::TooOld => "too_old",
            Self::TooFar => "too_far",
            Self::Superseded => "superseded",
            Self::Held { .. } => "held",
            Self::Full => "full",
        })
    }
}

/// What home knows of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OnceRecord {
    /// The request that holds it.
    pub holder: RequestId,
    /// What has become of that request.
    pub state: OnceState,
    /// The holder's [`Once::tag`].
    pub tag: u64,
    /// The holder's [`Once::until_ms`].
    pub until_ms: u64,
    /// The latest `until_ms` of any request that has met this record. It is kept until the date has passed that.
    pub kept_until_ms: u64,
    /// It is also kept until home's steady clock has passed this.
    pub steady_until_ms: u64,
}

impl OnceRecord {
    /// A record has no later time, and a later one is kept as this. Like an id's, it is in the year 10889.
    pub const LAST_MS: u64 = (1 << 48) - 1;
}

/// A record as a replica keeps it, which is also its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedOnceRecord {
    holder: RequestId,
    /// Undecided, committed, an alias, and then each [`Reason`].
    state: u8,
    tag: [u8; 8],
    times_ms: [[u8; 6]; 3],
}

impl PackedOnceRecord {
    fn state(self) -> Option<OnceState> {
        Some(match self.state {
            0 => OnceState::Undecided,
            1 => OnceState::Committed,
            2 => OnceState::Alias,
            code => OnceState::Aborted(decode(&[code - 3]).ok()?),
        })
    }
}

impl From<OnceRecord> for PackedOnceRecord {
    #[inline]
    fn from(record: OnceRecord) -> Self {
        let OnceRecord { holder, state, tag, until_ms, kept_until_ms, steady_until_ms } = record;
        let state = match state {
            OnceState::Undecided => 0,
            OnceState::Committed => 1,
            OnceState::Alias => 2,
            OnceState::Aborted(reason) => 3 + reason as u8,
        };
        let times_ms = [until_ms, kept_until_ms, steady_until_ms].map(|ms| {
            let [low @ .., _, _] = ms.min(OnceRecord::LAST_MS).to_le_bytes();
            low
        });
        Self { holder, state, tag: tag.to_le_bytes(), times_ms }
    }
}

impl From<PackedOnceRecord> for OnceRecord {
    #[inline]
    fn from(packed: PackedOnceRecord) -> Self {
        let [until_ms, kept_until_ms, steady_until_ms] =
            packed.times_ms.map(|[a, b, c, d, e, f]| u64::from_le_bytes([a, b, c, d, e, f, 0, 0]));
        let (holder, tag) = (packed.holder, u64::from_le_bytes(packed.tag));
        let state = packed.state().expect("its state was checked as it was decoded");
        Self { holder, state, tag, until_ms, kept_until_ms, steady_until_ms }
    }
}

impl BorshSerialize for PackedOnceRecord {
    /// It is one write, since each new key has its whole leaf encoded.
    #[inline]
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let mut bytes = [self.state; size_of::<Self>()];
        bytes[..16].copy_from_slice(&self.holder.0);
        bytes[17..25].copy_from_slice(&self.tag);
        bytes[25..].copy_from_slice(self.times_ms.as_flattened());
        out.write_all(&bytes)
    }
}

impl BorshDeserializeBounded for PackedOnceRecord {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (holder, state, tag, times_ms) = <_>::deserialize_bounded_alloc(reader, budget)?;
        let packed = Self { holder, state, tag, times_ms };
        packed
            .state()
            .map(|_| packed)
            .ok_or_else(|| io::Error::other("a once-key is in no known state"))
    }
}

impl BorshSerialize for OnceRecord {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        PackedOnceRecord::from(*self).serialize(out)
    }
}

impl BorshDeserializeBounded for OnceRecord {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        PackedOnceRecord::deserialize_bounded_alloc(reader, budget).map(Self::from)
    }
}

/// What has become of a key's holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OnceState {
    /// It waits for votes, and may commit.
    Undecided,
    /// Home has committed it.
    Committed,
    /// It has moved nothing, and a request may take the key over [after](Once::after) it.
    Aborted(Reason),
    /// A request came with this key and with another that the holder had. The holder's receipt says how it ended.
    Alias,
}

impl OnceState {
    /// The state of a holder that has this outcome. A void request is no holder.
    pub fn of(outcome: Outcome) -> Option<Self> {
        match outcome {
            Outcome::Committed => Some(Self::Committed),
            Outcome::Aborted { reason, .. } => Some(Self::Aborted(reason)),
            Outcome::Void(_) => None,
        }
    }
}

/// What a cooperative's [leaf](crate::Resident) says of one of its tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct OnceSummary {
    /// The root over its records, which is zero if it has none.
    pub root: Digest,
    /// How many records it has.
    pub count: u64,
    /// The latest [`OnceRecord::kept_until_ms`] of any record that has been dropped, or 0.
    pub floor_ms: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn a_record_of_each_known_state_comes_back_from_its_43_bytes_and_no_other_does() {
        let record = OnceRecord {
            holder: RequestId([1; 16]),
            state: OnceState::Committed,
            tag: u64::MAX - 1,
            until_ms: 1 << 40,
            kept_until_ms: OnceRecord::LAST_MS,
            steady_until_ms: 3,
        };
        let reasons = (0..=u8::MAX).map_while(|code| decode(&[code]).ok()).map(OnceState::Aborted);
        let mut states = [OnceState::Undecided, OnceState::Committed, OnceState::Alias]
            .into_iter()
            .chain(reasons);
        let mut bytes = <[u8; 43]>::try_from(encode(&record)).unwrap();
        for code in 0..=u8::MAX {
            bytes[16] = code;
            let expected = states.next().map(|state| OnceRecord { state, ..record });
            assert_eq!(decode(&bytes).ok(), expected);
            assert!(expected.is_none_or(|it| encode(&it) == bytes));
        }
        assert_eq!(encode(&OnceRecord { kept_until_ms: u64::MAX, ..record }), encode(&record));
    }
}
