//! Reading a log back, and deciding whether it is intact.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::future::{FutureExt, poll_immediate, ready};
use tracing::warn;

use super::{
    Fingerprint, Log, LogConfig, Position, Writer,
    layout::{self, LAYOUT_FILE, Layout},
    seal,
    sector::{self, Stamp},
};
use crate::{Disk, Io, SECTOR_BYTES, StoreError, checksum};

/// A log being read from its oldest record. It holds two segments and one record in memory.
pub struct Replay {
    disk: Box<dyn Disk>,
    config: LogConfig,
    layout: Layout,
    layout_is_lost: bool,
    /// The next sector's number. It stops at the first that is not valid: the log's end.
    sector: u64,
    /// The rest of the current segment, from that sector on.
    unread: Bytes,
    /// The read of the next segment, which goes on while the caller works on this one.
    ahead: Option<Io<Bytes>>,
    /// The sectors of the last write, as far as it has been read.
    last_write: Vec<Bytes>,
    /// A record whose last fragment is still to come.
    partial: Option<(Position, Vec<u8>)>,
    /// Records that ended in the last sector read.
    ready: VecDeque<(Position, Bytes)>,
    /// Names the sectors that have been read.
    fingerprint: Fingerprint,
    sought: Option<Fingerprint>,
    has_found: bool,
}

impl Replay {
    pub(super) async fn start(
        disk: Box<dyn Disk>,
        config: LogConfig,
    ) -> Result<Option<Self>, StoreError> {
        let layout: Option<Layout> = match disk.read(LAYOUT_FILE).await? {
            Some(bytes) => checksum::decode(&bytes),
            None if disk.list().await?.iter().any(|(name, _)| layout::is_segment(name)) => None,
            None => return Ok(None),
        };
        let layout_is_lost = layout.is_none();
        let layout = layout.unwrap_or_else(|| Layout::empty(config));
        Ok(Some(Self {
            disk,
            config,
            sector: layout.sectors().start,
            layout,
            layout_is_lost,
            unread: Bytes::new(),
            ahead: None,
            last_write: Vec::new(),
            partial: None,
            ready: VecDeque::new(),
            fingerprint: Fingerprint::default(),
            sought: None,
            has_found: false,
        }))
    }

    /// Has the replay watch for what a log once held. It must not have begun.
    pub fn look_for(&mut self, fingerprint: Fingerprint) {
        self.sought = Some(fingerprint);
    }

    /// Whether it has read all that was looked for, but for segments that have been pruned. More may have followed.
    pub fn has_found(&self) -> bool {
        self.has_found
    }

    /// Whether the log begins beyond the end of what was looked for, so that it cannot be found.
    pub fn begins_beyond_sought(&self) -> bool {
        let start = Position::new(self.layout.sectors().start, 0);
        self.sought.as_ref().is_some_and(|it| it.ends_before(start))
    }

    /// The next record, until the log ends or is damaged.
    pub async fn next(&mut self) -> Result<Option<(Position, Bytes)>, StoreError> {
        while self.ready.is_empty() {
            if self.unread.is_empty() {
                let Some(extent) = self.layout.extent(self.sector..u64::MAX) else { break };
                let read = || self.disk.read_sectors(&extent.file, extent.bytes);
                self.unread = self.ahead.take().unwrap_or_else(read).await?;
                self.read_ahead(extent.sectors.end).await;
            }
            let stamp = self.unread.get(..SECTOR_BYTES).and_then(Stamp::read);
            let Some(stamp) = stamp.filter(|stamp| stamp.number == self.sector) else { break };
            if stamp.durable == self.sector {
                self.last_write.clear();
            }
            let sector = self.unread.split_to(SECTOR_BYTES);
            self.assemble(&sector);
            self.fingerprint.extend(&self.layout, self.sector, &sector);
            self.has_found |= self.sought.as_ref().is_some_and(|it| it.matches(&self.fingerprint));
            self.last_write.push(sector);
            self.sector += 1;
        }
        Ok(self.ready.pop_front())
    }

    /// Skips any records that are left, and makes all of them durable. Returns the log, ready to
    /// append to, or `None` if it is damaged, in which case the disk is left as it was.
    pub async fn finish(mut self) -> Result<Option<(Log, Writer)>, StoreError> {
        while self.next().await?.is_some() {}
        (self.unread, self.ahead) = (Bytes::new(), None);
        if let Some(file) = self.find_damage().await? {
            warn!(file, "the log is damaged");
            return Ok(None);
        }
        // First, since it may have the room that a copy needs.
        self.layout.remove_litter(&*self.disk).await?;
        self.settle_last_write().await?;
        seal::write(&*self.disk, self.sector).await?;
        Ok(Some(Log::resume(self.disk, self.config, self.layout, self.sector, self.fingerprint)))
    }

    async fn read_ahead(&mut self, first: u64) {
        if let Some(extent) = self.layout.extent(first..u64::MAX) {
            let mut read = self.disk.read_sectors(&extent.file, extent.bytes);
            let done = poll_immediate(&mut read).await;
            self.ahead = Some(done.map_or(read, |done| ready(done).boxed()));
        }
    }

    /// A record that lost its start to pruning, or its end to a crash, is passed over.
    fn assemble(&mut self, sector: &[u8]) {
        for fragment in sector::fragments(sector) {
            if fragment.starts {
                let record = Vec::with_capacity(fragment.bytes.len() + fragment.bytes_to_come);
                self.partial = Some((Position::new(self.sector, fragment.offset), record));
            }
            let Some((position, mut record)) = self.partial.take() else { continue };
            record.extend_from_slice(fragment.bytes);
            if fragment.bytes_to_come == 0 {
                self.ready.push_back((position, record.into()));
            } else {
                self.partial = Some((position, record));
            }
        }
    }

    /// The damaged file, if a segment is missing or short, or if the sector at which replay
    /// stopped was once durable.
    async fn find_damage(&mut self) -> Result<Option<String>, StoreError> {
        if self.layout_is_lost {
            return Ok(Some(LAYOUT_FILE.to_owned()));
        }
        let stopped_in = self.layout.extent(self.sector..u64::MAX);
        let stopped_in = Some(stopped_in.map_or(LAYOUT_FILE.to_owned(), |extent| extent.file));
        if seal::read(&*self.disk).await > self.sector {
            return Ok(stopped_in);
        }
        let mut next = self.sector;
        while let Some(extent) = self.layout.extent(next..u64::MAX) {
            let bytes = self.disk.read_sectors(&extent.file, extent.bytes.clone()).await?;
            if bytes.len() as u64 != extent.bytes.end - extent.bytes.start {
                return Ok(Some(extent.file));
            }
            let mut stamps = bytes.chunks(SECTOR_BYTES).filter_map(Stamp::read);
            if stamps.any(|stamp| stamp.durable > self.sector) {
                return Ok(stopped_in);
            }
            next = extent.sectors.end;
        }
        Ok(None)
    }

    /// The last write may be readable and yet not durable, so its good part is synced. If it was read
    /// from a cache its file is copied, since no sync saves what an earlier one has failed to. Without room
    /// for that the replay fails. The write is never made again in place: it may be durable, and a tear could damage it.
    ///
    /// Whatever lies beyond a tear is erased, or it would come back once new sectors closed the gap.
    async fn settle_last_write(&mut self) -> Result<(), StoreError> {
        let good = self.sector - self.last_write.len() as u64..self.sector;
        if let Some(good) = self.layout.extent(good).filter(|good| !good.sectors.is_empty()) {
            if self.disk.is_direct(&good.file).await? {
                self.disk.sync(&good.file).await?;
            } else {
                let sectors = self.last_write.concat().into();
                self.disk.renew(&good.file, good.bytes.start, sectors).await?;
            }
        }
        if let Some(rest) = self.layout.extent(self.sector..u64::MAX) {
            let zeros = vec![0; (rest.bytes.end - rest.bytes.start) as usize];
            self.disk.write_sectors(&rest.file, rest.bytes.start, zeros.into()).await?;
        }
        Ok(())
    }
}
