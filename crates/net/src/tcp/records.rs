//! Frames over an encrypted byte stream.
//!
//! ```text
//! record = length: u16 | ciphertext: length bytes | tag: 16 bytes
//! frame  = length: u32 | body: length bytes
//! ```
//!
//! Lengths are little-endian. Records are sealed with AES-256-GCM under one key per direction
//! and a counter, so one that is altered, replayed or reordered ends the connection. Their
//! plaintexts, end to end, are a sequence of frames. Many small frames thus share one seal, and a
//! large one is authenticated piece by piece before any memory is given to it.
//!
//! The few messages that open a connection are *notes*: a record each, and not framed.

use std::{collections::VecDeque, io, mem};

use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
};

use super::{
    cipher::{Cipher, TAG_BYTES},
    refused,
};

const RECORD_PREFIX_BYTES: usize = size_of::<u16>();
const FRAME_PREFIX_BYTES: usize = size_of::<u32>();
const MAX_PLAINTEXT_BYTES: usize = 16 << 10;

/// About the most that one system call reads or writes.
pub const BURST_BYTES: usize = 128 << 10;

/// Seals the record that begins at `start` and runs to the end of the buffer.
fn seal(cipher: &mut Cipher, buffer: &mut Vec<u8>, start: usize) -> io::Result<()> {
    let (prefix, plaintext) = buffer[start..].split_at_mut(RECORD_PREFIX_BYTES);
    prefix.copy_from_slice(&(plaintext.len() as u16).to_le_bytes());
    let tag = cipher.seal(plaintext)?;
    buffer.extend_from_slice(tag.as_ref());
    Ok(())
}

/// How many bytes follow a record's prefix.
fn sealed_bytes(prefix: [u8; RECORD_PREFIX_BYTES], max_bytes: usize) -> io::Result<usize> {
    let length = usize::from(u16::from_le_bytes(prefix));
    if length <= max_bytes { Ok(length + TAG_BYTES) } else { Err(refused("a record is too long")) }
}

/// Frames on their way into records.
#[derive(Default)]
pub struct Unsealed {
    frames: VecDeque<Bytes>,
    /// How much of the first, with its prefix, is in records already.
    done: usize,
}

impl From<Vec<Bytes>> for Unsealed {
    fn from(frames: Vec<Bytes>) -> Self {
        Self { frames: frames.into(), done: 0 }
    }
}

impl Unsealed {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Replaces what `buffer` holds with the next burst of records. All are full, but for the very last.
    pub fn seal_burst(&mut self, cipher: &mut Cipher, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.clear();
        while !self.is_empty() && buffer.len() < BURST_BYTES {
            let start = buffer.len();
            buffer.extend_from_slice(&[0; RECORD_PREFIX_BYTES]);
            let end = buffer.len() + MAX_PLAINTEXT_BYTES;
            while let Some(frame) = self.frames.front().filter(|_| buffer.len() < end) {
                let prefix = (frame.len() as u32).to_le_bytes();
                let mut rest = match self.done.checked_sub(FRAME_PREFIX_BYTES) {
                    Some(done) => &frame[done..],
                    None => &prefix[self.done..],
                };
                let piece = take(&mut rest, end - buffer.len());
                buffer.extend_from_slice(piece);
                self.done += piece.len();
                if self.done == FRAME_PREFIX_BYTES + frame.len() {
                    self.frames.pop_front();
                    self.done = 0;
                }
            }
            seal(cipher, buffer, start)?;
        }
        Ok(())
    }
}

/// The sending half of a connection that is being opened. It is of no use after an error or a cancelled call.
pub struct Writer {
    pub socket: OwnedWriteHalf,
    pub cipher: Cipher,
}

impl Writer {
    /// Writes a note.
    pub async fn note(&mut self, note: &[u8]) -> io::Result<()> {
        let mut buffer = [&[0; RECORD_PREFIX_BYTES], note].concat();
        seal(&mut self.cipher, &mut buffer, 0)?;
        self.socket.write_all(&buffer).await
    }

    /// Writes a frame in records of its own.
    pub async fn lone_frame(&mut self, frame: Bytes) -> io::Result<()> {
        let (mut unsealed, mut buffer) = (Unsealed::from(vec![frame]), Vec::new());
        while !unsealed.is_empty() {
            unsealed.seal_burst(&mut self.cipher, &mut buffer)?;
            self.socket.write_all(&buffer).await?;
        }
        Ok(())
    }
}

/// Splits off up to `count` bytes.
fn take<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    let (head, tail) = bytes.split_at(count.min(bytes.len()));
    *bytes = tail;
    head
}

/// The receiving half of a connection that is being opened. It is of no use after an error.
pub struct Reader {
    pub socket: OwnedReadHalf,
    pub cipher: Cipher,
}

impl Reader {
    /// Reads a note of at most `max_bytes`, and nothing beyond it.
    pub async fn note(&mut self, max_bytes: usize) -> io::Result<Vec<u8>> {
        let mut prefix = [0; RECORD_PREFIX_BYTES];
        self.socket.read_exact(&mut prefix).await?;
        let mut sealed = vec![0; sealed_bytes(prefix, max_bytes)?];
        self.socket.read_exact(&mut sealed).await?;
        Ok(self.cipher.open(&mut sealed)?.to_vec())
    }

    /// Reads a frame that was written alone, and nothing beyond it. Only its last record may be short,
    /// so `max_bytes` also bounds how many there are.
    pub async fn lone_frame(&mut self, max_bytes: usize) -> io::Result<Vec<u8>> {
        let mut frame = self.note(MAX_PLAINTEXT_BYTES.min(FRAME_PREFIX_BYTES + max_bytes)).await?;
        let length = frame.first_chunk().map(|&prefix| u32::from_le_bytes(prefix) as usize);
        let length = length.filter(|&length| length <= max_bytes);
        let end = FRAME_PREFIX_BYTES + length.ok_or_else(|| refused("a frame is too long"))?;
        for whole_bytes in (MAX_PLAINTEXT_BYTES..end).step_by(MAX_PLAINTEXT_BYTES) {
            if frame.len() == whole_bytes {
                frame.extend(self.note(MAX_PLAINTEXT_BYTES).await?);
            }
        }
        if frame.len() != end {
            return Err(refused("a frame does not fill its records"));
        }
        Ok(frame.split_off(FRAME_PREFIX_BYTES))
    }
}

/// Makes frames of the bytes that arrive. It is of no use after an error.
pub struct Opener {
    cipher: Cipher,
    /// The start of a record whose end has not arrived.
    partial_record: Vec<u8>,
    assembler: Assembler,
}

impl Opener {
    pub fn new(cipher: Cipher) -> Self {
        Self { cipher, partial_record: Vec::new(), assembler: Assembler::default() }
    }

    /// How much has been opened of a frame that is not whole.
    pub fn partial_bytes(&self) -> usize {
        self.assembler.body.len()
    }

    /// The same, with the record that is not whole either.
    pub fn held_bytes(&self) -> usize {
        self.partial_bytes() + self.partial_record.len()
    }

    /// The part of `scratch` that the next bytes must be read into.
    pub fn space_in<'a>(&self, scratch: &'a mut [u8]) -> &'a mut [u8] {
        &mut scratch[self.partial_record.len()..]
    }

    /// Opens every record that is whole now that so many bytes have arrived there, and hands over each frame that is.
    pub fn open(
        &mut self,
        scratch: &mut [u8],
        arrived: usize,
        max_frame_bytes: usize,
        mut take: impl FnMut(Bytes),
    ) -> io::Result<()> {
        let kept = self.partial_record.len();
        scratch[..kept].copy_from_slice(&self.partial_record);
        let mut rest = &mut scratch[..kept + arrived];
        while let Some(&prefix) = rest.first_chunk() {
            let length = RECORD_PREFIX_BYTES + sealed_bytes(prefix, MAX_PLAINTEXT_BYTES)?;
            if rest.len() < length {
                break;
            }
            let (record, tail) = rest.split_at_mut(length);
            let plaintext = self.cipher.open(&mut record[RECORD_PREFIX_BYTES..])?;
            self.assembler.feed(plaintext, max_frame_bytes, &mut take)?;
            rest = tail;
        }
        self.partial_record = rest.to_vec();
        Ok(())
    }
}

/// Cuts plaintext into frames. Each gets an allocation of its own, so keeping one pins no others.
#[derive(Default)]
struct Assembler {
    prefix: [u8; FRAME_PREFIX_BYTES],
    prefix_filled: usize,
    body: Vec<u8>,
}

impl Assembler {
    /// A frame is given at most this many times the memory that has arrived for it.
    const GROWTH: usize = 4;

    fn feed(
        &mut self,
        mut plaintext: &[u8],
        max_bytes: usize,
        whole: &mut impl FnMut(Bytes),
    ) -> io::Result<()> {
        while !plaintext.is_empty() {
            let piece = take(&mut plaintext, FRAME_PREFIX_BYTES - self.prefix_filled);
            self.prefix[self.prefix_filled..][..piece.len()].copy_from_slice(piece);
            self.prefix_filled += piece.len();
            if self.prefix_filled < FRAME_PREFIX_BYTES {
                break;
            }
            let length = u32::from_le_bytes(self.prefix) as usize;
            if length > max_bytes {
                return Err(refused("a frame is too long"));
            }

            let piece = take(&mut plaintext, length - self.body.len());
            let arrived = self.body.len() + piece.len();
            if arrived > self.body.capacity() {
                self.body.reserve_exact(length.min(arrived * Self::GROWTH) - self.body.len());
            }
            self.body.extend_from_slice(piece);
            if arrived == length {
                whole(mem::take(&mut self.body).into());
                self.prefix_filled = 0;
            }
        }
        Ok(())
    }
}
