//! How records lie in sectors.
//!
//! ```text
//! sector   = checksum:u32  number:u64  durable:u64  fragment*  zeros
//! fragment = tag:u32  bytes
//! ```
//!
//! A tag says whether its fragment starts a record or continues one, and how many of the record's
//! bytes remain. The fragment holds as many of those as the sector has room for.

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::{SECTOR_BYTES, checksum, disk::aligned_buffer};

const HEADER_BYTES: usize = checksum::BYTES + 16;
const TAG_BYTES: usize = 4;
const STARTS: u32 = 1 << 31;
const CONTINUES: u32 = 1 << 30;

/// What a sector says about itself.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// Its place in the log, counted from the log's creation.
    pub number: u64,
    /// Every sector below this number was durable before this one was written.
    pub durable: u64,
}

impl Stamp {
    /// Fills in a sector's header.
    pub fn write(self, sector: &mut [u8]) {
        let fields = [self.number.to_le_bytes(), self.durable.to_le_bytes()];
        sector[checksum::BYTES..HEADER_BYTES].copy_from_slice(fields.as_flattened());
        checksum::stamp(sector);
    }

    /// A sector's header, if the sector is whole.
    pub fn read(sector: &[u8]) -> Option<Self> {
        let (number, rest) = checksum::check(sector)?.split_first_chunk()?;
        let durable = rest.first_chunk()?;
        Some(Self { number: u64::from_le_bytes(*number), durable: u64::from_le_bytes(*durable) })
    }

    /// Whether this is sector `number`, and whole.
    pub fn matches(sector: &[u8], number: u64) -> bool {
        Self::read(sector).is_some_and(|stamp| stamp.number == number)
    }
}

/// Adds a record to unstamped sectors, of which the last may be partial. Returns its offset.
pub fn pack(sectors: &mut BytesMut, mut record: impl Buf) -> usize {
    reserve(sectors, span(record.remaining()) as usize + 1);
    let offset = make_room(sectors);
    let mut kind = STARTS;
    loop {
        sectors.extend_from_slice(&(kind | record.remaining() as u32).to_le_bytes());
        let fragment = (&mut record).take(room(sectors));
        sectors.put(fragment);
        if !record.has_remaining() {
            return offset;
        }
        kind = CONTINUES;
        make_room(sectors);
    }
}

/// Makes sure of room for so many more, in memory that the disk can be written from directly.
fn reserve(sectors: &mut BytesMut, count: usize) {
    let needed = sectors.len().next_multiple_of(SECTOR_BYTES) + count * SECTOR_BYTES;
    if sectors.capacity() < needed {
        // The votes and certificates that follow a block must not make it move.
        let mut larger = aligned_buffer((needed + 2 * SECTOR_BYTES).max(2 * sectors.len()));
        larger.extend_from_slice(sectors);
        *sectors = larger;
    }
}

/// Starts a new sector unless the last has room for a fragment. Returns where that will go.
fn make_room(sectors: &mut BytesMut) -> usize {
    if room(sectors) <= TAG_BYTES {
        sectors.resize(sectors.len().next_multiple_of(SECTOR_BYTES) + HEADER_BYTES, 0);
    }
    sectors.len()
}

fn room(sectors: &[u8]) -> usize {
    sectors.len().next_multiple_of(SECTOR_BYTES) - sectors.len()
}

/// How many sectors it takes to hold this much of a record.
pub fn span(bytes: usize) -> u64 {
    bytes.div_ceil(SECTOR_BYTES - HEADER_BYTES - TAG_BYTES) as u64
}

/// The part of a record that lies in one sector.
pub struct Fragment<'a> {
    /// Where its tag is in the sector.
    pub offset: usize,
    /// Whether it is the record's first.
    pub starts: bool,
    pub bytes: &'a [u8],
    /// How much of the record lies in later sectors.
    pub bytes_to_come: usize,
}

/// A sector's fragments, in order.
pub fn fragments(sector: &[u8]) -> impl Iterator<Item = Fragment<'_>> {
    let at = |offset: usize| {
        let (tag, rest) = sector.get(offset..)?.split_first_chunk()?;
        let tag = Some(u32::from_le_bytes(*tag)).filter(|&tag| tag != 0)?;
        let remaining = (tag & !(STARTS | CONTINUES)) as usize;
        let bytes = &rest[..remaining.min(rest.len())];
        let starts = tag & STARTS != 0;
        Some(Fragment { offset, starts, bytes, bytes_to_come: remaining - bytes.len() })
    };
    std::iter::successors(at(HEADER_BYTES), move |last| {
        at(last.offset + TAG_BYTES + last.bytes.len())
    })
}

/// The first fragment of the record that starts at `offset`, if one does.
pub fn start_at(sector: &[u8], offset: usize) -> Option<Fragment<'_>> {
    fragments(sector).find(|fragment| fragment.offset == offset && fragment.starts)
}

/// The record that starts at `offset` in these sectors, if one does and it ends in them.
pub fn unpack(sectors: &[u8], offset: usize) -> Option<Bytes> {
    let mut sectors = sectors.chunks(SECTOR_BYTES).skip(offset / SECTOR_BYTES);
    let mut fragment = start_at(sectors.next()?, offset % SECTOR_BYTES)?;
    let mut record = Vec::with_capacity(fragment.bytes.len() + fragment.bytes_to_come);
    record.extend_from_slice(fragment.bytes);
    while fragment.bytes_to_come > 0 {
        fragment = fragments(sectors.next()?).next()?;
        record.extend_from_slice(fragment.bytes);
    }
    Some(record.into())
}
