//! The start of a segment, which says where its parts are.

use std::ops::Range;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    CooperativeId, Digest, Network, ShardId, catalog::Span, decode, encode, format,
};

use super::Flaw;

const MAGIC: &[u8] = b"tallyport segment 1\n";

/// The magic, the head's length and its checksum.
const PRELUDE_BYTES: usize = MAGIC.len() + 8;

/// No head is longer. That is room for 160,000 cooperatives on one shard.
const MAX_BYTES: u32 = 2 << 20;

/// Something in a segment that can be read without the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Part {
    /// The index with this digest.
    Index(Digest),
    /// Each block's header, certificate and roots.
    Proofs,
    /// One cooperative's requests, decisions and entries.
    Cooperative(CooperativeId),
}

/// What a segment says of itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Head {
    /// The network id.
    pub network: Digest,
    /// Whose history it is.
    pub shard: ShardId,
    /// Its number.
    pub number: u64,
    /// The numbers of its decisions.
    pub decisions: Range<u64>,
    /// The times of its blocks.
    pub dates: Span,
    /// Each with its length and checksum, in the order in which they follow.
    pub(super) parts: Vec<(Part, u32, u32)>,
}

/// Where a part is.
#[derive(Clone, Debug)]
pub struct Place {
    /// Its bytes, counted from the start of the segment.
    pub range: Range<u64>,
    checksum: u32,
}

impl Place {
    /// Checks what was read from there.
    pub fn check(&self, bytes: &[u8]) -> Result<(), Flaw> {
        let is_whole = bytes.len() as u64 == self.range.end - self.range.start;
        if is_whole && crc32fast::hash(bytes) == self.checksum {
            Ok(())
        } else {
            Err(Flaw::Checksum)
        }
    }
}

impl Head {
    /// Enough for a head, unless its shard has hundreds of cooperatives.
    pub const USUAL_BYTES: u64 = 4 << 10;

    /// How much of a segment [`Self::parse`] needs, given its start.
    pub fn needed_bytes(start: &[u8]) -> Result<u64, Flaw> {
        Ok(PRELUDE_BYTES as u64 + u64::from(prelude(start)?.0))
    }

    /// Reads the head from the start of what should be this segment.
    pub fn parse(
        network: &Network,
        shard: ShardId,
        number: u64,
        start: &[u8],
    ) -> Result<Self, Flaw> {
        let (length, checksum) = prelude(start)?;
        let bytes = start[PRELUDE_BYTES..].get(..length as usize);
        let bytes = bytes.filter(|it| crc32fast::hash(it) == checksum).ok_or(Flaw::Checksum)?;
        let head: Self = decode(bytes)?;
        let is_this = (head.network, head.shard, head.number) == (network.id(), shard, number);
        if is_this { Ok(head) } else { Err(Flaw::Misplaced) }
    }

    /// Where a part is, if the segment has it.
    pub fn place(&self, part: Part) -> Option<Place> {
        self.places().find(|(other, _)| *other == part).map(|(_, place)| place)
    }

    pub(super) fn places(&self) -> impl Iterator<Item = (Part, Place)> {
        let head_bytes = borsh::object_length(self).expect("counting cannot fail");
        let mut end = (PRELUDE_BYTES + head_bytes) as u64;
        self.parts.iter().map(move |&(part, length, checksum)| {
            let range = end..end + u64::from(length);
            end = range.end;
            (part, Place { range, checksum })
        })
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        let head = encode(self);
        [MAGIC, &encode(&(head.len() as u32, crc32fast::hash(&head))), &head].concat()
    }
}

fn prelude(start: &[u8]) -> Result<(u32, u32), Flaw> {
    if !has_flipped_digit(start) {
        format::check_first_line("segment", start).map_err(Flaw::Later)?;
    }
    let numbers = start.get(..PRELUDE_BYTES).and_then(|bytes| bytes.strip_prefix(MAGIC));
    let (length, checksum) = decode(numbers.ok_or(Flaw::NotASegment)?)?;
    if length <= MAX_BYTES { Ok((length, checksum)) } else { Err(Flaw::Malformed) }
}

/// Whether this is a head of our format but for one bit of the format's number, as an accident leaves it.
/// So the checksum of a later format's head must cover that number.
fn has_flipped_digit(start: &[u8]) -> bool {
    let (digit, head) = (MAGIC.len() - 2, start.get(PRELUDE_BYTES..).unwrap_or_default());
    let numbers =
        start.get(MAGIC.len()..PRELUDE_BYTES).and_then(|it| decode::<(u32, u32)>(it).ok());
    numbers.is_some_and(|(length, checksum)| {
        (start[digit] ^ MAGIC[digit]).is_power_of_two()
            && head.get(..length as usize).is_some_and(|it| crc32fast::hash(it) == checksum)
    })
}
