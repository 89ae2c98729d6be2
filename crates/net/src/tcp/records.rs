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

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io, mem,
    os::fd::{AsFd, BorrowedFd},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
    task::yield_now,
    time::Instant,
};

use super::{
    cipher::{Cipher, TAG_BYTES},
    rate_limit::RateLimit,
    refused,
};

const RECORD_PREFIX_BYTES: usize = size_of::<u16>();
const FRAME_PREFIX_BYTES: usize = size_of::<u32>();
const MAX_PLAINTEXT_BYTES: usize = 16 << 10;

/// About the most that one system call reads or writes.
const BURST_BYTES: usize = 128 << 10;

/// Beyond this much of a frame, or an eighth of the longest, other tasks have a turn between reads.
/// Senders that never pause would otherwise each have the thread for a whole frame.
const UNBROKEN_BYTES: usize = 1 << 20;

thread_local! {
    /// All connections read into one buffer, so that a quiet one holds none.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; BURST_BYTES]);
}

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

/// The sending half of a connection. It is of no use after an error or a cancelled call.
pub struct Writer {
    socket: OwnedWriteHalf,
    cipher: Cipher,
}

impl Writer {
    pub fn new(socket: OwnedWriteHalf, cipher: Cipher) -> Self {
        Self { socket, cipher }
    }

    /// Writes a note.
    pub async fn note(&mut self, note: &[u8]) -> io::Result<()> {
        let mut buffer = [&[0; RECORD_PREFIX_BYTES], note].concat();
        seal(&mut self.cipher, &mut buffer, 0)?;
        self.socket.write_all(&buffer).await
    }

    /// Writes frames, with one system call for each burst.
    pub async fn frames(&mut self, frames: &[Bytes]) -> io::Result<()> {
        let total: usize = frames.iter().map(|frame| FRAME_PREFIX_BYTES + frame.len()).sum();
        let mut buffer = Vec::with_capacity(wire_bytes(total.min(BURST_BYTES)));
        let mut record = 0;
        let mut unwritten = total;
        for frame in frames {
            for mut rest in [&(frame.len() as u32).to_le_bytes(), &frame[..]] {
                while !rest.is_empty() {
                    if buffer.len() == record {
                        buffer.extend_from_slice(&[0; RECORD_PREFIX_BYTES]);
                    }
                    let room = record + RECORD_PREFIX_BYTES + MAX_PLAINTEXT_BYTES - buffer.len();
                    let piece = take(&mut rest, room);
                    buffer.extend_from_slice(piece);
                    unwritten -= piece.len();
                    if piece.len() == room || unwritten == 0 {
                        seal(&mut self.cipher, &mut buffer, record)?;
                        if buffer.len() >= BURST_BYTES || unwritten == 0 {
                            self.socket.write_all(&buffer).await?;
                            buffer.clear();
                        }
                        record = buffer.len();
                    }
                }
            }
        }
        Ok(())
    }
}

fn wire_bytes(plaintext_bytes: usize) -> usize {
    let records = plaintext_bytes.div_ceil(MAX_PLAINTEXT_BYTES);
    plaintext_bytes + records * (RECORD_PREFIX_BYTES + TAG_BYTES)
}

/// Splits off up to `count` bytes.
fn take<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    let (head, tail) = bytes.split_at(count.min(bytes.len()));
    *bytes = tail;
    head
}

/// The receiving half of a connection. It is of no use after an error.
pub struct Reader {
    socket: OwnedReadHalf,
    cipher: Cipher,
    /// The start of a record whose end has not arrived.
    partial_record: Vec<u8>,
    assembler: Assembler,
}

impl Reader {
    pub fn new(socket: OwnedReadHalf, cipher: Cipher) -> Self {
        Self { socket, cipher, partial_record: Vec::new(), assembler: Assembler::default() }
    }

    pub fn socket(&self) -> BorrowedFd<'_> {
        self.socket.as_ref().as_fd()
    }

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

    /// Reads the next frame. One longer than `max_bytes` is an error.
    pub async fn frame(&mut self, max_bytes: usize, rate_limit: &RateLimit) -> io::Result<Bytes> {
        loop {
            if let Some(frame) = self.assembler.pop() {
                return Ok(frame);
            }
            if self.assembler.body.len() > UNBROKEN_BYTES.min(max_bytes / 8) {
                yield_now().await;
            }
            let read = poll_fn(|cx| {
                let began = Instant::now();
                let read =
                    SCRATCH.with_borrow_mut(|scratch| self.poll_read(cx, scratch, max_bytes));
                read.map_ok(|bytes| (bytes, began))
            });
            let (bytes, began) = read.await?;
            rate_limit.pay(bytes, began).await;
        }
    }

    /// Reads once, opens every record that is then whole, and returns how many bytes came.
    fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        scratch: &mut [u8],
        max_frame_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let kept = self.partial_record.len();
        let mut space = ReadBuf::new(&mut scratch[kept..]);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut space))?;
        let arrived = space.filled().len();
        if arrived == 0 {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        scratch[..kept].copy_from_slice(&self.partial_record);

        let mut rest = &mut scratch[..kept + arrived];
        while let Some(&prefix) = rest.first_chunk() {
            let length = RECORD_PREFIX_BYTES + sealed_bytes(prefix, MAX_PLAINTEXT_BYTES)?;
            if rest.len() < length {
                break;
            }
            let (record, tail) = rest.split_at_mut(length);
            let plaintext = self.cipher.open(&mut record[RECORD_PREFIX_BYTES..])?;
            self.assembler.feed(plaintext, max_frame_bytes)?;
            rest = tail;
        }
        self.partial_record = rest.to_vec();
        Poll::Ready(Ok(arrived))
    }
}

/// Cuts plaintext into frames. Each gets an allocation of its own, so keeping one pins no others.
#[derive(Default)]
struct Assembler {
    prefix: [u8; FRAME_PREFIX_BYTES],
    prefix_filled: usize,
    body: Vec<u8>,
    whole: VecDeque<Bytes>,
}

impl Assembler {
    /// A frame is given at most this many times the memory that has arrived for it.
    const GROWTH: usize = 4;

    /// The slots for whole frames that are kept between bursts.
    const IDLE_SLOTS: usize = 16;

    fn feed(&mut self, mut plaintext: &[u8], max_bytes: usize) -> io::Result<()> {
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
                self.whole.push_back(mem::take(&mut self.body).into());
                self.prefix_filled = 0;
            }
        }
        Ok(())
    }

    fn pop(&mut self) -> Option<Bytes> {
        if self.whole.is_empty() {
            self.whole.shrink_to(Self::IDLE_SLOTS);
        }
        self.whole.pop_front()
    }
}
