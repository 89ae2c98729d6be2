//! The one durable log of a replica: opaque records, in order.
//!
//! The log is a sequence of numbered, checksummed [sectors](sector), kept in segment files of one
//! size that are allocated ahead and reused once pruned. A sync pads the last sector and writes
//! all that is new in one durable operation. One write is in flight at a time, within one segment.
//!
//! - **A torn write damages nothing older**, because no sector is written twice. Without direct I/O
//!   a replay copies the last write's segment, and fails if the disk has no room for that.
//! - **Stale sectors are never valid**, because a reused file's old sectors bear old numbers.
//! - **A payload cannot pass for the log's own structure**, because every sector starts with a
//!   header of ours, and only a valid sector is parsed, from its start.
//! - **Damage is told from a torn write**, because each sector says how much of the log was durable
//!   when it was written. A bad sector is damage if any other vouches for it. For the very
//!   last write the [seal] does, unless a power cut has taken that.

mod fingerprint;
mod layout;
mod replay;
mod seal;
mod sector;
mod writer;

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::{Buf, Bytes, BytesMut};
pub use fingerprint::Fingerprint;
use layout::Layout;
use parking_lot::{Mutex, MutexGuard};
pub use replay::Replay;
use sector::Stamp;
use tokio::sync::Notify;
pub use writer::Writer;

use crate::{Disk, SECTOR_BYTES, StoreError, waiters::Waiters};

/// The longest record.
pub const MAX_RECORD_BYTES: usize = 32 << 20;

const SECTOR: u64 = SECTOR_BYTES as u64;

/// How many sectors [`Log::read_all`] reads at once. A write may have to wait behind that many.
const SECTORS_AT_ONCE: u64 = (256 << 10) / SECTOR;

/// How a [`Log`] uses its disk and memory.
#[derive(Clone, Copy, Debug)]
pub struct LogConfig {
    /// The size of a segment, in whole sectors. A log keeps the size that it was created with.
    /// Records may span segments.
    pub segment_bytes: u64,
    /// How many pruned segments may wait to be reused.
    pub spare_segments: usize,
    /// Once this much is buffered, it is written without waiting for a sync.
    pub buffer_bytes: usize,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self { segment_bytes: 4 << 20, spare_segments: 8, buffer_bytes: 1 << 20 }
    }
}

/// A place in the log. A record keeps its position across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position(u64);

impl Position {
    /// How much log lies between `earlier` and this, padding included. Zero if it is not earlier.
    pub fn bytes_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// The place so much log earlier, or else the very first. No record need begin there.
    #[must_use]
    pub fn back(self, bytes: u64) -> Self {
        Self(self.0.saturating_sub(bytes))
    }

    fn new(sector: u64, offset: usize) -> Self {
        Self(sector * SECTOR + offset as u64)
    }

    fn sector(self) -> u64 {
        self.0 / SECTOR
    }

    fn offset_from(self, sector: u64) -> usize {
        (self.0 - sector * SECTOR) as usize
    }
}

/// The durable writes of a [`Log`], since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Syncs {
    /// How many have finished.
    pub count: u64,
    /// How long they have taken, and the one in flight so far.
    pub time: Duration,
}

/// A handle to the log. Nothing reaches the disk unless its [`Writer`] runs.
#[derive(Clone)]
pub struct Log(Arc<Shared>);

struct Shared {
    disk: Box<dyn Disk>,
    config: LogConfig,
    state: Mutex<State>,
    /// Signals that [`State::write_is_due`].
    write_due: Notify,
}

/// In order, the log is: durable sectors, `writing`, `buffer`. No record lies in two of them.
struct State {
    layout: Layout,
    /// Every sector below this number is durable.
    durable: u64,
    /// Names those sectors.
    fingerprint: Fingerprint,
    writing: Bytes,
    writing_waiters: Waiters,
    buffer: BytesMut,
    buffer_waiters: Waiters,
    /// The caller has no more use for sectors below this number, the first of a segment.
    unwanted: u64,
    /// What `unwanted` was when the last finished write began: these sectors may now go.
    prunable: u64,
    /// Those that have finished.
    syncs: Syncs,
    writing_since: Option<Duration>,
}

impl State {
    fn buffer_start(&self) -> u64 {
        self.durable + self.writing.len() as u64 / SECTOR
    }

    fn end(&self) -> Position {
        Position::new(self.buffer_start(), self.buffer.len())
    }

    fn time_writing(&self, now: Duration) -> Duration {
        self.syncs.time + now.saturating_sub(self.writing_since.unwrap_or(now))
    }

    fn write_is_due(&self, config: &LogConfig) -> bool {
        !self.buffer_waiters.is_empty()
            || self.buffer.len() > config.buffer_bytes
            || self.unwanted > self.prunable
    }

    /// Reads a record that is not yet durable.
    fn read_backlog(&self, position: Position) -> Option<Bytes> {
        if position.sector() < self.buffer_start() {
            sector::unpack(&self.writing, position.offset_from(self.durable))
        } else {
            sector::unpack(&self.buffer, position.offset_from(self.buffer_start()))
        }
    }
}

impl Log {
    /// Starts an empty log, and discards any that is there. A crash leaves the one or the other.
    pub async fn create(disk: impl Disk, config: LogConfig) -> Result<(Self, Writer), StoreError> {
        let layout = Layout::empty(config);
        disk.remove(seal::SEAL_FILE).await?;
        layout.save(&disk).await?;
        layout.remove_litter(&disk).await?;
        Ok(Self::resume(Box::new(disk), config, layout, 0, Fingerprint::default()))
    }

    /// Starts to replay the log, if there is one.
    pub async fn open(disk: impl Disk, config: LogConfig) -> Result<Option<Replay>, StoreError> {
        Replay::start(Box::new(disk), config).await
    }

    fn resume(
        disk: Box<dyn Disk>,
        config: LogConfig,
        layout: Layout,
        end: u64,
        fingerprint: Fingerprint,
    ) -> (Self, Writer) {
        let start = layout.sectors().start;
        let state = Mutex::new(State {
            layout,
            durable: end,
            fingerprint,
            writing: Bytes::new(),
            writing_waiters: Waiters::default(),
            buffer: BytesMut::new(),
            buffer_waiters: Waiters::default(),
            unwanted: start,
            prunable: start,
            syncs: Syncs::default(),
            writing_since: None,
        });
        let log = Self(Arc::new(Shared { disk, config, state, write_due: Notify::new() }));
        (log.clone(), Writer::new(log))
    }

    /// Buffers a record of at most [`MAX_RECORD_BYTES`]. It never waits, so a caller that can
    /// outrun the disk must watch [`Self::backlog_bytes`].
    pub fn append(&self, record: &[u8]) -> Position {
        self.append_joined(record, &[])
    }

    /// The same for a record that is in two pieces.
    pub fn append_joined(&self, start: &[u8], rest: &[u8]) -> Position {
        let record = start.chain(rest);
        assert!(record.remaining() <= MAX_RECORD_BYTES, "a record of {} bytes", record.remaining());
        self.update(|state| {
            let offset = sector::pack(&mut state.buffer, record);
            Position::new(state.buffer_start(), offset)
        })
    }

    /// Resolves once all that was appended before this call is durable, and never if the disk
    /// fails. The write starts whether or not the future is polled.
    pub fn sync(&self) -> impl Future<Output = ()> + Send + use<> {
        let waiter = self.update(|state| {
            if !state.buffer.is_empty() {
                Some(state.buffer_waiters.join())
            } else if !state.writing.is_empty() {
                Some(state.writing_waiters.join())
            } else {
                None
            }
        });
        async {
            if let Some(waiter) = waiter {
                waiter.released().await;
            }
        }
    }

    /// The record at `position`, durable or not, unless it has been pruned.
    pub fn read(
        &self,
        position: Position,
    ) -> impl Future<Output = Result<Option<Bytes>, StoreError>> + Send + use<> {
        let log = self.clone();
        async move {
            {
                let state = log.state();
                if position.sector() >= state.durable {
                    return Ok(state.read_backlog(position));
                }
            }
            log.read_durable(position).await
        }
    }

    /// The records at these positions, unless any has been pruned. Those that lie close together, in
    /// order, share a read of the disk.
    pub async fn read_all(&self, positions: &[Position]) -> Result<Option<Vec<Bytes>>, StoreError> {
        let (mut records, mut first, mut sectors) = (Vec::new(), 0, Vec::new());
        for &position in positions {
            let unpack = |first, sectors: &[u8]| {
                (position.sector() >= first)
                    .then(|| sector::unpack(sectors, position.offset_from(first)))?
            };
            let mut record = unpack(first, &sectors);
            if record.is_none() {
                first = position.sector();
                let end = self.state().durable.min(first + SECTORS_AT_ONCE);
                sectors = self.read_sectors(first..end).await?.unwrap_or_default();
                record = unpack(first, &sectors);
            }
            if record.is_none() {
                record = self.read(position).await?;
            }
            let Some(record) = record else { return Ok(None) };
            records.push(record);
        }
        Ok(Some(records))
    }

    /// A position after every record so far, and not after any to come.
    pub fn end(&self) -> Position {
        self.state().end()
    }

    /// Names all that is durable, for a later replay to [look for](Replay::look_for).
    pub fn fingerprint(&self) -> Fingerprint {
        self.state().fingerprint.clone()
    }

    /// How much is held in memory because it is not yet durable.
    pub fn backlog_bytes(&self) -> u64 {
        let state = self.state();
        (state.writing.len() + state.buffer.len()) as u64
    }

    /// How slow the disk is. `now` is by the clock that the writer is [timed by](Writer::timed_by).
    pub fn syncs(&self, now: Duration) -> Syncs {
        let state = self.state();
        Syncs { time: state.time_writing(now), ..state.syncs }
    }

    /// Frees the segments that lie wholly before `before`, in the background, and only once all
    /// that was appended before this call is durable. Replay may still yield earlier records.
    pub fn prune(&self, before: Position) {
        self.update(|state| {
            let start = state.layout.segment_start(before.min(state.end()).sector());
            state.unwanted = state.unwanted.max(start);
        });
    }

    async fn read_durable(&self, position: Position) -> Result<Option<Bytes>, StoreError> {
        let (first, offset) = (position.sector(), position.offset_from(position.sector()));
        let Some(mut sectors) = self.read_sectors(first..first + 1).await? else { return Ok(None) };
        let Some(start) = sector::start_at(&sectors, offset) else { return Ok(None) };
        let rest = first + 1..first + 1 + sector::span(start.bytes_to_come);
        let Some(rest) = self.read_sectors(rest).await? else { return Ok(None) };
        sectors.extend(rest);
        Ok(sector::unpack(&sectors, offset))
    }

    /// Reads and checks durable sectors, unless they have been pruned.
    async fn read_sectors(&self, mut wanted: Range<u64>) -> Result<Option<Vec<u8>>, StoreError> {
        let mut sectors = Vec::new();
        while !wanted.is_empty() {
            let Some(extent) = self.state().layout.extent(wanted.clone()) else { return Ok(None) };
            let bytes = self.0.disk.read_sectors(&extent.file, extent.bytes).await?;
            let mut read = bytes.chunks(SECTOR_BYTES);
            let is_whole = |number| read.next().is_some_and(|read| Stamp::matches(read, number));
            if !extent.sectors.clone().all(is_whole) {
                // The file may have been reused or removed under the read.
                let pruned = wanted.start < self.state().layout.sectors().start;
                let file = extent.file.into();
                return if pruned { Ok(None) } else { Err(StoreError::Corrupt { file }) };
            }
            sectors.extend_from_slice(&bytes);
            wanted.start = extent.sectors.end;
        }
        Ok(Some(sectors))
    }

    /// Changes the state, and wakes the writer only if that leaves it something to do.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state();
        let result = change(&mut state);
        if state.write_is_due(&self.0.config) {
            self.0.write_due.notify_one();
        }
        result
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }
}
