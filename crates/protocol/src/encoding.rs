//! The one way that values become bytes, and bytes become values.
//!
//! A short item can take many times its encoding in memory. So every decoding has a *room*. Each
//! list, box and string is charged to it before it is allocated, and decoding fails when the room is
//! used up. No type here has any other decoder, so the compiler holds a new message to this too.
//! Within the room, memory grows with the items that are really there, whatever a length claims.

use std::{cell::Cell, io};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget, error::LimitExceeded};

/// The largest buffer that a thread keeps between uses.
const KEPT_BUFFER_BYTES: usize = 4 << 20;

/// The room beyond twice an encoding's length. A commit message takes 13 times its nine bytes, and
/// this holds eight full blocks of them.
const SPARE_BYTES: usize = 32 << 20;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct DecodeError(#[from] io::Error);

impl DecodeError {
    /// Whether the value had too little room. Its bytes may be well formed all the same.
    pub fn is_out_of_room(&self) -> bool {
        LimitExceeded::from_io_error(&self.0).is_some()
    }
}

/// Encodes a value.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    with_encoding(value, <[u8]>::to_vec)
}

/// Encodes a value of many megabytes, which is worth measuring first so that it is never copied.
pub fn encode_large(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or_default());
    append(value, &mut bytes);
    bytes
}

/// Lends a value's encoding.
pub fn with_encoding<T>(
    value: &(impl BorshSerialize + ?Sized),
    read: impl FnOnce(&[u8]) -> T,
) -> T {
    with_buffer(|buffer| {
        append(value, buffer);
        read(buffer)
    })
}

pub(crate) fn append(value: &(impl BorshSerialize + ?Sized), buffer: &mut Vec<u8>) {
    value.serialize(buffer).expect("writing to memory cannot fail");
}

/// Some items, which are encoded as a list of them is, without being gathered into one.
#[derive(Debug)]
pub struct Listed<I>(pub I);

impl<I: ExactSizeIterator<Item: BorshSerialize> + Clone> BorshSerialize for Listed<I> {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.0.len() as u32).serialize(out)?;
        self.0.clone().try_for_each(|item| item.serialize(out))
    }
}

/// The memory that the value in so many bytes may take, unless its reader knows better.
pub fn usual_room(encoded_bytes: usize) -> usize {
    encoded_bytes.saturating_mul(2).saturating_add(SPARE_BYTES)
}

/// Decodes a value from exactly these bytes, within the [usual room](usual_room).
pub fn decode<T: BorshDeserializeBounded>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_within(bytes, usual_room(bytes.len()))
}

/// Decodes a value from exactly these bytes, unless it would take more memory than `room_bytes`.
pub fn decode_within<T: BorshDeserializeBounded>(
    bytes: &[u8],
    room_bytes: usize,
) -> Result<T, DecodeError> {
    Ok(borsh::from_slice_bounded(bytes, &mut Budget::from_bytes(room_bytes))?)
}

/// Decodes the value at the start of these bytes, within the usual room, and leaves the rest.
pub fn decode_first<T: BorshDeserializeBounded>(bytes: &mut &[u8]) -> Result<T, DecodeError> {
    let budget = &mut Budget::from_bytes(usual_room(bytes.len()));
    Ok(T::deserialize_bounded_alloc(bytes, budget)?)
}

/// Lends an empty buffer that the thread keeps, so that it seldom has to grow.
pub(crate) fn with_buffer<T>(work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut buffer = BUFFER.take();
    buffer.clear();
    let result = work(&mut buffer);
    if buffer.capacity() <= KEPT_BUFFER_BYTES {
        BUFFER.set(buffer);
    }
    result
}
