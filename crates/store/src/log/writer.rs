//! The two loops that change the log's files. One writes sectors. The other keeps a segment ready
//! ahead of it and prunes behind it, so that a sync waits for neither.

use std::{
    convert::Infallible,
    future::pending,
    iter, mem,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::Notify;

use super::{
    Log, SECTOR, State, Syncs,
    layout::{Extent, Layout},
    seal,
    sector::Stamp,
};
use crate::{SECTOR_BYTES, StoreError};

/// The largest buffer that is filled again once it has been written.
const KEPT_BUFFER_BYTES: usize = 1 << 20;

/// Does a [`Log`]'s writing.
#[must_use = "nothing is written unless the writer runs"]
pub struct Writer {
    log: Log,
    /// Signals that [`State::upkeep_is_due`].
    upkeep_due: Notify,
    layout_changed: Notify,
    clock: Box<dyn Fn() -> Duration + Send + Sync>,
}

impl Writer {
    pub(super) fn new(log: Log) -> Self {
        let clock = Box::new(Duration::default);
        Self { log, upkeep_due: Notify::new(), layout_changed: Notify::new(), clock }
    }

    /// Without a clock, [`Log::syncs`] take no time.
    pub fn timed_by(self, clock: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { clock: Box::new(clock), ..self }
    }

    /// Runs until the disk fails. After that no sync resolves: what a failed write left on the
    /// disk is unknown, so the only safe way on is to replay.
    pub async fn run(self) -> StoreError {
        let Err(error) = self.run_beside(pending::<Infallible>()).await;
        error
    }

    /// Runs until `work` is done, and then ends every write that is due or under way. So the same
    /// process can open the log again.
    pub async fn run_beside<T>(self, work: impl Future<Output = T>) -> Result<T, StoreError> {
        let (has_worked, has_written) = (AtomicBool::new(false), AtomicBool::new(false));
        let writing = async {
            self.write_batches(&has_worked).await?;
            has_written.store(true, Relaxed);
            self.upkeep_due.notify_one();
            Ok(())
        };
        let working = async {
            let output = work.await;
            has_worked.store(true, Relaxed);
            self.log.0.write_due.notify_one();
            Ok(output)
        };
        Ok(tokio::try_join!(biased; writing, self.keep_segments(&has_written), working)?.2)
    }

    async fn write_batches(&self, may_end: &AtomicBool) -> Result<(), StoreError> {
        loop {
            while !self.log.state().write_is_due(&self.log.0.config) {
                if may_end.load(Relaxed) {
                    return Ok(());
                }
                self.log.0.write_due.notified().await;
            }
            let (first, batch, unwanted) = {
                let mut state = self.log.state();
                (state.durable, state.begin_write((self.clock)()), state.unwanted)
            };
            self.write(first, batch).await?;
            let mut state = self.log.state();
            state.finish_write(unwanted, (self.clock)());
            if state.upkeep_is_due() {
                self.upkeep_due.notify_one();
            }
        }
    }

    /// Writes sectors from number `next` on, one segment at a time, and seals them.
    async fn write(&self, mut next: u64, mut batch: Bytes) -> Result<(), StoreError> {
        let end = next + batch.len() as u64 / SECTOR;
        while next < end {
            let extent = self.log.state().layout.extent(next..end);
            let Some(Extent { file, sectors, bytes }) = extent else {
                self.upkeep_due.notify_one();
                self.layout_changed.notified().await;
                continue;
            };
            let piece = batch.split_to((bytes.end - bytes.start) as usize);
            self.log.0.disk.write_sectors(&file, bytes.start, piece).await?;
            next = sectors.end;
        }
        seal::write(&*self.log.0.disk, end).await
    }

    async fn keep_segments(&self, may_end: &AtomicBool) -> Result<(), StoreError> {
        let disk = &*self.log.0.disk;
        loop {
            while !self.log.state().upkeep_is_due() {
                if may_end.load(Relaxed) {
                    return Ok(());
                }
                self.upkeep_due.notified().await;
            }
            let (mut layout, prunable, end) = {
                let state = self.log.state();
                (state.layout.clone(), state.prunable, state.buffer_start())
            };
            let reuse = self.log.0.config.spare_segments.saturating_sub(layout.spares(end));
            let freed = layout.prune(prunable, reuse);
            // All at once, or a write of many segments would wait for a new layout at each.
            let bytes = layout.segment_bytes();
            let added = iter::from_fn(|| (layout.spares(end) == 0).then(|| layout.grow()));
            try_join_all(added.map(|file| disk.allocate(&file, bytes))).await?;
            self.publish(layout).await?;
            try_join_all(freed.iter().map(|file| disk.remove(file))).await?;
        }
    }

    /// No sector goes into a file before the disk knows which segment that file holds.
    async fn publish(&self, layout: Layout) -> Result<(), StoreError> {
        layout.save(&*self.log.0.disk).await?;
        self.log.state().layout = layout;
        self.layout_changed.notify_one();
        Ok(())
    }
}

impl State {
    fn upkeep_is_due(&self) -> bool {
        self.prunable > self.layout.sectors().start || self.layout.spares(self.buffer_start()) == 0
    }

    /// Pads and stamps the buffer, which becomes the batch being written.
    fn begin_write(&mut self, now: Duration) -> Bytes {
        self.writing_since = Some(now);
        let mut batch = mem::take(&mut self.buffer);
        batch.resize(batch.len().next_multiple_of(SECTOR_BYTES), 0);
        for (number, sector) in (self.durable..).zip(batch.chunks_mut(SECTOR_BYTES)) {
            // A batch's part in one segment is durable before its part in the next is written.
            let durable = self.durable.max(self.layout.segment_start(number));
            Stamp { number, durable }.write(sector);
        }
        self.writing = batch.freeze();
        self.writing_waiters = mem::take(&mut self.buffer_waiters);
        self.writing.clone()
    }

    fn finish_write(&mut self, prunable: u64, now: Duration) {
        self.syncs = Syncs { count: self.syncs.count + 1, time: self.time_writing(now) };
        self.writing_since = None;
        self.fingerprint.extend(&self.layout, self.durable, &self.writing);
        self.durable = self.buffer_start();
        // The next records go where these were, unless some have come meanwhile.
        if let Ok(mut written) = mem::take(&mut self.writing).try_into_mut()
            && self.buffer.is_empty()
            && written.capacity() <= KEPT_BUFFER_BYTES
        {
            written.clear();
            self.buffer = written;
        }
        self.prunable = prunable;
        mem::take(&mut self.writing_waiters).release();
    }
}
