//! The one way that values become bytes.

use std::{cell::Cell, io};

use borsh::{BorshDeserialize, BorshSerialize};

/// The largest buffer that a thread keeps between uses.
const KEPT_BUFFER_BYTES: usize = 4 << 20;

/// What a list takes besides its items, with the value that holds it.
const LIST_BYTES: usize = 64;

/// How many of a list's items are given memory before they are there.
const BELIEVED_ITEMS: usize = 32;

thread_local! {
    /// What is left of the room of [`decode_within`], while it runs.
    static ROOM_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct DecodeError(#[from] io::Error);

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

/// The same, but it fails as soon as the value's [bulky lists](bulky_list) claim more memory than this.
pub fn decode_within<T: BorshDeserialize>(
    bytes: &[u8],
    room_bytes: usize,
) -> Result<T, DecodeError> {
    ROOM_BYTES.set(Some(room_bytes));
    let value = decode(bytes);
    ROOM_BYTES.set(None);
    value
}

/// Reads a list whose items can take many times their encoding in memory.
pub fn bulky_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if let Some(room) = ROOM_BYTES.get() {
        let left = room.checked_sub(LIST_BYTES + count * size_of::<T>());
        ROOM_BYTES.set(Some(left.ok_or(io::ErrorKind::OutOfMemory)?));
    }
    let mut items = Vec::with_capacity(count.min(BELIEVED_ITEMS));
    for _ in 0..count {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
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
