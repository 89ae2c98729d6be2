//! The one way that values become bytes.

use std::cell::Cell;

use borsh::{BorshDeserialize, BorshSerialize};

/// The largest buffer that a thread keeps between uses.
const KEPT_BUFFER_BYTES: usize = 4 << 20;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct DecodeError(#[from] std::io::Error);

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

/// Decodes a value from exactly these bytes. Memory grows with the bytes that are really there,
/// never with what a length prefix claims.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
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
