//! Frames over TLS.
//!
//! ```text
//! frame = length: u32, little-endian | body: length bytes
//! ```
//!
//! The plaintexts of a connection's records, end to end, are a sequence of frames. Many small frames
//! thus share one record, and a large one is authenticated piece by piece before any memory is given
//! to it. A record that is altered, replayed or reordered ends the connection.
//!
//! The few messages that open a connection are *notes*: a record each, and not framed.
//!
//! rustls does no I/O here, because by itself it would read 4 KiB with each system call.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io::{self, BufRead, IoSlice, Read, Write},
    mem,
    os::fd::{AsFd, BorrowedFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    task::yield_now,
    time::Instant,
};

use super::{meter::Meter, refused};

const FRAME_PREFIX_BYTES: usize = size_of::<u32>();

/// A record begins with its type, a version and its length (RFC 8446, section 5.2).
const RECORD_HEADER_BYTES: usize = 5;

/// What encryption adds to a record: the true type, and a tag.
const SEAL_BYTES: usize = 1 + 16;

/// About the most that one system call reads or writes.
const BURST_BYTES: usize = 128 << 10;

/// Beyond this much of a frame, or an eighth of the longest, other tasks have a turn between reads.
/// Senders that never pause would otherwise each have the thread for a whole frame.
const UNBROKEN_BYTES: usize = 1 << 20;

thread_local! {
    /// All connections read into one buffer, so that a quiet one holds only the 4 KiB that rustls keeps.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; BURST_BYTES]);
}

/// Both halves run in one task, so nobody ever waits for this lock.
type Session = Arc<Mutex<rustls::Connection>>;

/// Makes the two halves of a connection whose handshake is done.
pub fn split(stream: TcpStream, mut session: rustls::Connection) -> (Reader, Writer) {
    session.set_buffer_limit(Some(BURST_BYTES));
    let (session, (read_half, write_half)) = (Arc::new(Mutex::new(session)), stream.into_split());
    let assembler = Assembler::default();
    (
        Reader { socket: read_half, session: session.clone(), assembler },
        Writer { socket: write_half, session },
    )
}

/// Reads a record with a body of at most `max_bytes`, and nothing beyond it.
pub async fn read_one(
    socket: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<Vec<u8>> {
    let mut record = vec![0; RECORD_HEADER_BYTES];
    socket.read_exact(&mut record).await?;
    let length = usize::from(u16::from_be_bytes([record[3], record[4]]));
    if length > max_bytes {
        return Err(refused("a record is too long"));
    }
    record.resize(RECORD_HEADER_BYTES + length, 0);
    socket.read_exact(&mut record[RECORD_HEADER_BYTES..]).await?;
    Ok(record)
}

/// The sending half of a connection. It is of no use after an error or a cancelled call.
pub struct Writer {
    socket: OwnedWriteHalf,
    session: Session,
}

impl Writer {
    /// Writes a note.
    pub async fn note(&mut self, note: &[u8]) -> io::Result<()> {
        self.write(&mut [IoSlice::new(note)]).await
    }

    /// Writes frames, with one system call for each burst.
    pub async fn frames(&mut self, frames: &[Bytes]) -> io::Result<()> {
        let lengths = Vec::from_iter(frames.iter().map(|frame| (frame.len() as u32).to_le_bytes()));
        let pieces = lengths.iter().zip(frames).flat_map(|(length, frame)| [length, &frame[..]]);
        self.write(&mut Vec::from_iter(pieces.map(IoSlice::new))).await
    }

    async fn write(&mut self, mut pieces: &mut [IoSlice<'_>]) -> io::Result<()> {
        while !pieces.is_empty() {
            let sealed_bytes = self.session.lock().writer().write_vectored(pieces)?;
            if sealed_bytes == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut pieces, sealed_bytes);
            while self.session.lock().wants_write() {
                self.socket.writable().await?;
                match self.session.lock().write_tls(&mut Unblocking(&self.socket)) {
                    Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

/// A socket as rustls writes to it.
struct Unblocking<'a>(&'a OwnedWriteHalf);

impl Write for Unblocking<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            // `send` is cheaper than `writev`, and most bursts are one record.
            [record] => self.0.try_write(record),
            _ => self.0.try_write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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
    session: Session,
    assembler: Assembler,
}

impl Reader {
    pub fn socket(&self) -> BorrowedFd<'_> {
        self.socket.as_ref().as_fd()
    }

    /// Reads a note of at most `max_bytes`, and nothing beyond it.
    pub async fn note(&mut self, max_bytes: usize) -> io::Result<Vec<u8>> {
        let record = read_one(&mut self.socket, max_bytes + SEAL_BYTES).await?;
        let mut session = self.session.lock();
        session.read_tls(&mut &record[..])?;
        let bytes = session.process_new_packets().map_err(refused)?.plaintext_bytes_to_read();
        let mut note = vec![0; bytes];
        session.reader().read_exact(&mut note)?;
        Ok(note)
    }

    /// Reads the next frame. One longer than `max_bytes` is an error.
    pub async fn frame(&mut self, max_bytes: usize, meter: &Meter) -> io::Result<Bytes> {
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
            meter.pay(bytes, began).await;
        }
    }

    /// Reads once, opens every record that is then whole, and returns how many bytes came.
    fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        scratch: &mut [u8],
        max_frame_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let mut space = ReadBuf::new(scratch);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut space))?;
        let (mut rest, arrived) = (space.filled(), space.filled().len());
        if arrived == 0 {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        let mut session = self.session.lock();
        while !rest.is_empty() {
            session.read_tls(&mut rest)?;
            let state = session.process_new_packets().map_err(refused)?;
            if state.peer_has_closed() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            let mut plaintext = session.reader();
            while let Ok(piece) = plaintext.fill_buf() {
                let bytes = piece.len();
                self.assembler.feed(piece, max_frame_bytes)?;
                plaintext.consume(bytes);
            }
        }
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
