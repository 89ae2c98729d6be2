//! Bytes behind their CRC-32. It catches accidents; nobody hostile writes to our own disk.

use borsh::{BorshDeserializeBounded, BorshSerialize};

/// The size of a checksum.
pub const BYTES: usize = 4;

/// Overwrites the start of `bytes` with the checksum of the rest.
pub fn stamp(bytes: &mut [u8]) {
    let (checksum, rest) = bytes.split_at_mut(BYTES);
    checksum.copy_from_slice(&crc32fast::hash(rest).to_le_bytes());
}

/// What follows the checksum, if it matches.
pub fn check(bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    (u32::from_le_bytes(*checksum) == crc32fast::hash(rest)).then_some(rest)
}

/// Encodes a value behind its checksum.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = tallyport_protocol::encode(&([0u8; BYTES], value));
    stamp(&mut bytes);
    bytes
}

/// The value that [`encode`] was given, unless the bytes have changed. It was in memory before, so it is
/// never too large.
pub fn decode<T: BorshDeserializeBounded>(bytes: &[u8]) -> Option<T> {
    tallyport_protocol::decode_within(check(bytes)?, usize::MAX).ok()
}
