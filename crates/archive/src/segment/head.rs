//! The start of a segment, which says where its parts are.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Digest, Network, Series, ShardId, catalog::Span, decode, encode, format};

use super::Flaw;

/// The first line, but for its end.
const MAGIC: &[u8] = b"tallyport segment ";

/// The first line, the head's length and its checksum.
const PRELUDE_BYTES: usize = MAGIC.len() + 2 + 8;

/// The formats that can be read, in ASCII.
fn digits() -> RangeInclusive<u8> {
    b'1'..=b'0' + format::newest() as u8
}

/// No head is longer. That is room for 160,000 cooperatives on one shard.
const MAX_BYTES: u32 = 2 << 20;

/// Something in a segment that can be read without the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Part {
    /// The index with this digest.
    Index(Digest),
    /// Each block's header, certificate and roots.
    Proofs,
    /// One cooperative's requests, decisions and entries, or else its notices.
    Series(Series),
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
        Ok(PRELUDE_BYTES as u64 + u64::from(Prelude::parse(start)?.length))
    }

    /// Reads the head from the start of what should be this segment.
    pub fn parse(
        network: &Network,
        shard: ShardId,
        number: u64,
        start: &[u8],
    ) -> Result<Self, Flaw> {
        let head: Self = decode(Prelude::parse(start)?.head(start).ok_or(Flaw::Checksum)?)?;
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

    /// The start of a segment of this format.
    pub(super) fn to_bytes(&self, format: u32) -> Vec<u8> {
        let (head, digit) = (encode(self), b'0' + format as u8);
        let (length, checksum) = (head.len() as u32, checksum(digit, &head));
        [MAGIC, &encode(&Prelude { digit, newline: b'\n', length, checksum }), &head].concat()
    }
}

/// What lies between the magic and the head.
#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
struct Prelude {
    /// The segment's format, in ASCII.
    digit: u8,
    newline: u8,
    length: u32,
    checksum: u32,
}

impl Prelude {
    fn parse(start: &[u8]) -> Result<Self, Flaw> {
        let bytes = start.get(..PRELUDE_BYTES).and_then(|bytes| bytes.strip_prefix(MAGIC));
        let prelude = bytes.and_then(|bytes| decode::<Self>(bytes).ok());
        if !prelude.is_some_and(|it| digits().contains(&it.digit) || it.has_flipped_digit(start)) {
            format::check_first_line("segment", start).map_err(Flaw::Later)?;
        }
        let prelude = prelude.filter(|it| digits().contains(&it.digit) && it.newline == b'\n');
        let prelude = prelude.ok_or(Flaw::NotASegment)?;
        if prelude.length <= MAX_BYTES { Ok(prelude) } else { Err(Flaw::Malformed) }
    }

    /// The head's bytes, if their checksum holds.
    fn head(self, start: &[u8]) -> Option<&[u8]> {
        let head = start[PRELUDE_BYTES..].get(..self.length as usize)?;
        (checksum(self.digit, head) == self.checksum).then_some(head)
    }

    /// Whether this is of a known format but for one bit of the format's number, as an accident leaves it.
    fn has_flipped_digit(self, start: &[u8]) -> bool {
        let mut near = digits().filter(|digit| (digit ^ self.digit).is_power_of_two());
        near.any(|digit| Self { digit, ..self }.head(start).is_some())
    }
}

/// After format 1 it covers the format's number, so that no program takes a later format for a flipped bit.
fn checksum(digit: u8, head: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(digit.wrapping_sub(b'1').into());
    hasher.update(head);
    hasher.finalize()
}
