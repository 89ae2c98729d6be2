//! The names of things.

use std::{cmp::Ordering, fmt, str::FromStr};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::Rng;
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use uuid::Uuid;

use crate::REPLICAS;

/// Text that does not name what it should.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{text}` is not {expected}")]
pub struct ParseError {
    text: String,
    expected: &'static str,
}

impl ParseError {
    pub(crate) fn new(text: &str, expected: &'static str) -> Self {
        Self { text: text.to_owned(), expected }
    }
}

/// A shard, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    /// This shard's place in a table of all shards.
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// One of this shard's replicas.
    pub fn replica(self, index: u8) -> ReplicaId {
        ReplicaId { shard: self, index }
    }

    /// All of this shard's replicas.
    pub fn replicas(self) -> impl Iterator<Item = ReplicaId> + Clone {
        (0..REPLICAS as u8).map(move |index| self.replica(index))
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A replica, written `SHARD-INDEX`. That is its only spelling: `03-0` and `+3-0` are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, SerializeDisplay, DeserializeFromStr)]
pub struct ReplicaId {
    /// The shard that it replicates.
    pub shard: ShardId,
    /// Its place in that shard, below [`REPLICAS`].
    pub index: u8,
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.shard, self.index)
    }
}

impl FromStr for ReplicaId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        pair(text, '-')
            .filter(|&(_, index): &(u16, u8)| usize::from(index) < REPLICAS)
            .map(|(shard, index)| ShardId(shard).replica(index))
            .filter(|id| id.to_string() == text)
            .ok_or_else(|| ParseError::new(text, "a replica such as 3-0"))
    }
}

/// A cooperative, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
pub struct CooperativeId(pub u32);

impl fmt::Display for CooperativeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An account, written `COOP:MEMBER`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, SerializeDisplay, DeserializeFromStr)]
pub struct AccountId {
    /// The cooperative that keeps it.
    pub cooperative: CooperativeId,
    /// The member's number at that cooperative.
    pub member: u64,
}

impl AccountId {
    /// The account `cooperative:member`.
    pub const fn new(cooperative: u32, member: u64) -> Self {
        Self { cooperative: CooperativeId(cooperative), member }
    }
}

impl fmt::Display for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.cooperative, self.member)
    }
}

impl FromStr for AccountId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        pair(text, ':')
            .map(|(cooperative, member)| Self::new(cooperative, member))
            .ok_or_else(|| ParseError::new(text, "an account such as 1:7"))
    }
}

fn pair<A: FromStr, B: FromStr>(text: &str, separator: char) -> Option<(A, B)> {
    let (first, second) = text.split_once(separator)?;
    Some((first.parse().ok()?, second.parse().ok()?))
}

/// A UUID that begins with the time at which it was made, so ids sort by that time.
///
/// Most are UUIDv7. A UUIDv8 is **bound to an era**, which is the blocks of its home between two
/// steps back of block time. It commits in that era or never, so once it has expired it stays so.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, SerializeDisplay, DeserializeFromStr)]
pub struct RequestId(pub [u8; 16]);

/// The order of the bytes. As a number it takes two instructions, and as an array a call.
impl Ord for RequestId {
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for RequestId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl RequestId {
    /// A new id, made at `now_ms` since the Unix epoch.
    pub fn new(now_ms: u64, rng: &mut impl Rng) -> Self {
        let mut random = [0; 10];
        rng.fill_bytes(&mut random);
        Self(uuid::Builder::from_unix_timestamp_millis(now_ms, &random).into_uuid().into_bytes())
    }

    /// When the id says that it was made.
    pub fn time_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }

    /// An id of the same time, whose other 80 bits are the first of `hash`.
    pub fn with_tail(mut self, hash: &crate::Digest) -> Self {
        self.0[6..].copy_from_slice(&hash.0[..10]);
        self
    }

    /// The era that the id is bound to, if it is a UUIDv8. That is the 12 bits after the version.
    pub fn era(self) -> Option<Era> {
        let bits = u16::from_be_bytes([self.0[6], self.0[7]]);
        (bits >> 12 == 8).then_some(Era(bits % Era::CYCLE))
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_bytes(self.0).fmt(f)
    }
}

impl fmt::Debug for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for RequestId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let uuid = Uuid::try_parse(text).map_err(|_| ParseError::new(text, "a UUID"))?;
        Ok(Self(uuid.into_bytes()))
    }
}

/// How often a shard's block time has stepped back, as far as an id has room to say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Era(u16);

impl Era {
    /// The count starts again after this many steps, each of which takes a quorum's clocks.
    const CYCLE: u16 = 1 << 12;

    /// The era that the next step back begins.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1) % Self::CYCLE)
    }

    /// The same id as a UUIDv8 that is bound to this era.
    pub fn bind(self, mut id: RequestId) -> RequestId {
        id.0[6..8].copy_from_slice(&((8 << 12) | (self.0 % Self::CYCLE)).to_be_bytes());
        id
    }
}

/// What has one outcome for ever. An id belongs to the cooperative that submits it, so no other
/// can squat on it, and it has one home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct RequestKey {
    /// Who submits the request.
    pub submitter: CooperativeId,
    /// The id that it chose.
    pub id: RequestId,
}
