//! Whole blocks, sealed together and written as one.
//!
//! ```text
//! page = length:u32  header  filter  blocks
//! ```
//!
//! `length` is the header's. Each of the three parts has a checksum of its own, so that each can be
//! read without the others.

use std::{
    ops::{Range, RangeInclusive},
    sync::{Arc, OnceLock, Weak},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use rangemap::RangeSet;
use tallyport_protocol::{BlockDecisions, RequestId};

use super::{
    block::{Block, Mark},
    coverage::{self, Coverage},
    filter::{self, Filter},
};
use crate::{Disk, StoreError, checksum};

/// Blocks are sealed into pages once this much is waiting.
pub const PAGE_BYTES: u64 = 256 << 10;

/// More than a page of one block needs for all but that block, its filter's bits and its coverage.
const OVERHEAD_BYTES: u64 = 164;

/// Enough for a header, unless its page has the entries of hundreds of cooperatives.
const USUAL_HEADER_BYTES: u64 = 8 << 10;

const LENGTH_BYTES: usize = 4;

/// A page's blocks in memory.
pub type Blocks = Arc<Vec<Arc<Block>>>;

/// The state of the whole history when a page was sealed. Each page carries one, so that history
/// needs no file that must be synced.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Progress {
    /// How many pages had been sealed before: the page's serial number.
    pub sealed: u64,
    /// Every page with a serial number below this was durable.
    pub synced: u64,
    /// Retention had given up on every decision before this.
    pub floor: Mark,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Header {
    pub progress: Progress,
    /// The numbers of the page's decisions.
    pub runs: Vec<Range<u64>>,
    /// The numbers of its entries.
    pub coverage: Coverage,
    /// The end of its newest block.
    pub end: Mark,
    lowest_id: RequestId,
    highest_id: RequestId,
    filter_bytes: u64,
    blocks_bytes: u64,
}

/// What memory keeps of a page.
pub struct Page {
    pub file: String,
    /// Its place in that file.
    pub extent: Range<u64>,
    pub header: Header,
    /// Kept from sealing, or from the first lookup that reads it.
    filter: OnceLock<Filter>,
    /// Alive while the page is recent or waits to be written.
    blocks: Weak<Vec<Arc<Block>>>,
}

/// The most that a block can add to the files.
pub fn cost_bytes(block: &Block) -> u64 {
    let filter_bytes = block.contents.decisions.len() * filter::BYTES_PER_KEY;
    let coverage_bytes = block.contents.entries.extracts.len() * coverage::BYTES_PER_EXTRACT;
    block.encoded_bytes() + (filter_bytes + coverage_bytes) as u64 + OVERHEAD_BYTES
}

impl Page {
    /// Seals one or more blocks. Returns the page, and the bytes to write at `offset` of `file`.
    pub fn seal(file: &str, offset: u64, blocks: &Blocks, progress: Progress) -> (Self, Bytes) {
        const NOT_EMPTY: &str = "a page has a block";
        let newest = blocks.iter().max_by_key(|block| block.end()).expect(NOT_EMPTY);
        let filter = build_filter(blocks, newest);
        let filter_part = checksum::encode(&filter);
        let contents = Vec::from_iter(blocks.iter().map(|block| &block.contents));
        let blocks_part = checksum::encode(&contents);
        let runs = RangeSet::from_iter(blocks.iter().map(|block| block.numbers.clone()));
        let header = Header {
            progress,
            runs: runs.into_iter().collect(),
            coverage: Coverage::of(blocks),
            end: newest.end(),
            lowest_id: blocks.iter().map(|block| *block.ids.start()).min().expect(NOT_EMPTY),
            highest_id: blocks.iter().map(|block| *block.ids.end()).max().expect(NOT_EMPTY),
            filter_bytes: filter_part.len() as u64,
            blocks_bytes: blocks_part.len() as u64,
        };
        let header_part = checksum::encode(&header);
        let length = (header_part.len() as u32).to_le_bytes();
        let bytes = [&length[..], &header_part, &filter_part, &blocks_part].concat();
        let extent = offset..offset + bytes.len() as u64;
        let (filter, blocks) = (filter.into(), Arc::downgrade(blocks));
        (Self { file: file.to_owned(), extent, header, filter, blocks }, bytes.into())
    }

    /// Reads only the header of the page at `offset`, if there is a good one.
    pub async fn open(
        disk: &dyn Disk,
        file: &str,
        offset: u64,
    ) -> Result<Option<Self>, StoreError> {
        let mut bytes = disk.read_at(file, offset..offset + USUAL_HEADER_BYTES).await?;
        let Some(&length) = bytes.first_chunk() else { return Ok(None) };
        let end = LENGTH_BYTES + u32::from_le_bytes(length) as usize;
        if end > bytes.len() {
            bytes = disk.read_at(file, offset..offset + end as u64).await?;
        }
        Ok(bytes.get(LENGTH_BYTES..end).and_then(checksum::decode).map(|header: Header| {
            let bytes = end as u64 + header.filter_bytes + header.blocks_bytes;
            let (file, extent) = (file.to_owned(), offset..offset + bytes);
            Self { file, extent, header, filter: OnceLock::new(), blocks: Weak::new() }
        }))
    }

    /// Makes [`Self::open`] find nothing here.
    pub async fn erase(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        disk.write_at(&self.file, self.extent.start, Bytes::from_static(&[0; LENGTH_BYTES])).await
    }

    pub fn serial(&self) -> u64 {
        self.header.progress.sealed
    }

    pub fn ids(&self) -> RangeInclusive<RequestId> {
        self.header.lowest_id..=self.header.highest_id
    }

    /// `None` if it is damaged or gone.
    pub async fn filter(&self, disk: &dyn Disk) -> Result<Option<&Filter>, StoreError> {
        if let Some(filter) = self.filter.get() {
            return Ok(Some(filter));
        }
        let end = self.extent.end - self.header.blocks_bytes;
        let bytes = disk.read_at(&self.file, end - self.header.filter_bytes..end).await?;
        Ok(checksum::decode(&bytes).map(|filter| self.filter.get_or_init(|| filter)))
    }

    /// `None` if they are damaged or gone.
    pub async fn blocks(&self, disk: &dyn Disk) -> Result<Option<Blocks>, StoreError> {
        if let Some(blocks) = self.blocks.upgrade() {
            return Ok(Some(blocks));
        }
        let end = self.extent.end;
        let bytes = disk.read_at(&self.file, end - self.header.blocks_bytes..end).await?;
        Ok(checksum::decode(&bytes).map(|contents: Vec<BlockDecisions>| {
            Arc::new(contents.into_iter().filter_map(Block::new).map(Arc::new).collect())
        }))
    }
}

/// The seed is the newest block's digest, which depends on every id in the page.
fn build_filter(blocks: &[Arc<Block>], newest: &Block) -> Filter {
    let digest = newest.contents.finality.header().digest();
    let decisions = blocks.iter().map(|block| &block.contents.decisions);
    let seed = std::array::from_fn(|index| digest.0[index]);
    let mut filter = Filter::new(seed, decisions.clone().map(Vec::len).sum());
    decisions.flatten().for_each(|decision| filter.insert(&decision.key));
    filter
}
