//! One cooperative's part of a segment: its **share** of each block that concerns it.
//!
//! ```text
//! share = block extract first count era length record* length frame*
//! ```
//!
//! `block` is the block's place in the segment. The share has `count` entries from number `first`,
//! and the first of their extracts has place `extract` in the block. A reader skips by `length`.
//! In a block of format 1 a share ends with its records.
//!
//! Its notices are a second part of the same form, which has no request and no frame. [`layout`](super::layout) writes shares.

use std::{iter, ops::Range};

use tallyport_protocol::{Extract, ExtractProof, Network, PackedExtract, RequestId, Series};

use super::{BlockProof, Flaw, compact::Reader, record::Record};

/// A share whose records have not been read.
pub struct Share<'a> {
    pub series: Series,
    pub block: usize,
    extract: usize,
    pub entries: Range<u64>,
    era: u64,
    records: Reader<'a>,
    pub frames: Reader<'a>,
    /// That of its block.
    format: u32,
    /// The most entries in one of that block's extracts.
    extract_lines: usize,
}

impl<'a> Share<'a> {
    /// The shares in a cooperative's part of a segment with these blocks. Each has one at most.
    pub fn read_all(
        series: Series,
        part: &'a [u8],
        blocks: &[BlockProof],
    ) -> Result<Vec<Self>, Flaw> {
        let (mut from, mut later) = (Reader(part), 0..blocks.len());
        let mut read = |from: &mut Reader<'a>| {
            let (block, extract, first) =
                (from.number::<usize>()?, from.number()?, from.number::<u64>()?);
            later.find(|&it| it == block).ok_or(Flaw::Malformed)?;
            let entries = first..first.checked_add(from.number()?).ok_or(Flaw::Malformed)?;
            let (era, records) = (from.number()?, Reader(from.bytes()?));
            let BlockProof { finality, roots, .. } = &blocks[block];
            let (format, extract_lines) = (finality.header().format(), roots.extract_lines());
            let frames = Reader(if format > 1 { from.bytes()? } else { &[] });
            Ok(Self {
                series,
                block,
                extract,
                entries,
                era,
                records,
                frames,
                format,
                extract_lines,
            })
        };
        iter::from_fn(|| (!from.is_done()).then(|| read(&mut from))).collect()
    }

    /// The length of its records.
    pub fn bytes(&self) -> usize {
        self.records.0.len()
    }

    /// Whether it may have a record with this id. It has none if not.
    pub fn may_have(&self, id: RequestId) -> bool {
        memchr::memmem::find(self.records.0, &id.0).is_some()
    }

    /// Hands over its records, of which few are in memory at a time. Each is of a later decision than
    /// the one before, and together they have all its entries.
    pub fn each_record(
        &self,
        network: &Network,
        mut take: impl FnMut(Record) -> Result<(), Flaw>,
    ) -> Result<(), Flaw> {
        let (mut from, mut last) = (self.records, None);
        let mut left = self.entries.end - self.entries.start;
        while !from.is_done() {
            for record in
                Record::read_some(network, self.format, self.series.cooperative(), &mut from)?
            {
                left = left.checked_sub(record.movements.len() as u64).ok_or(Flaw::Malformed)?;
                let is_idle = record.signed.is_none() && record.movements.is_empty();
                if is_idle || last.replace(record.position) >= Some(record.position) {
                    return Err(Flaw::Malformed);
                }
                take(record)?;
            }
        }
        if left == 0 { Ok(()) } else { Err(Flaw::Malformed) }
    }

    /// How many extracts its entries make.
    pub fn extracts(&self) -> usize {
        ((self.entries.end - self.entries.start) as usize).div_ceil(self.extract_lines)
    }

    /// Its extracts as a block keeps them, given its records.
    pub fn packed(&self, records: &[Record]) -> Vec<PackedExtract> {
        let placed = records.iter().flat_map(|it| it.movements.iter().map(|&m| (it.position, m)));
        let series = self.series;
        self.split(0, placed)
            .map(|(first, movements)| PackedExtract { series, first, era: self.era, movements })
            .collect()
    }

    /// The proofs of up to `limit` of its extracts that have any of these entries, given its block's.
    /// They have not been checked. No other is built, since each has a copy of the block's finality.
    pub fn proofs(
        &self,
        network: &Network,
        block: &BlockProof,
        numbers: &Range<u64>,
        limit: usize,
    ) -> Result<Vec<ExtractProof>, Flaw> {
        if self.extracts() > block.leaves.len().saturating_sub(self.extract) {
            return Err(Flaw::Malformed);
        }
        let place_of = |number: u64| number.saturating_sub(self.entries.start) as usize;
        let skipped = place_of(numbers.start) / self.extract_lines;
        let end = place_of(numbers.end.min(self.entries.end)).div_ceil(self.extract_lines);
        let wanted = skipped * self.extract_lines..end.min(skipped + limit) * self.extract_lines;
        let (mut lines, mut places) = (Vec::new(), 0..);
        self.each_record(network, |record| {
            let placed = record.lines(block.finality.header().format()).zip(&mut places);
            lines.extend(placed.filter(|(_, at)| wanted.contains(at)).map(|(line, _)| line));
            Ok(())
        })?;
        let (series, era) = (self.series, self.era);
        let prover = block.roots.prover(&block.finality, &block.leaves, block.salt, self.extract);
        let prove = |((first, lines), place)| prover(place, Extract { series, first, era, lines });
        Ok(self
            .split(skipped, lines.into_iter())
            .zip(self.extract + skipped..)
            .map(prove)
            .collect())
    }

    /// Cuts the entries after so many extracts into more of them, each with its first number.
    fn split<T>(
        &self,
        skipped: usize,
        mut entries: impl Iterator<Item = T>,
    ) -> impl Iterator<Item = (u64, Vec<T>)> {
        let firsts = self.entries.clone().step_by(self.extract_lines).skip(skipped);
        let chunks =
            iter::repeat_with(move || Vec::from_iter(entries.by_ref().take(self.extract_lines)));
        firsts.zip(chunks.take_while(|chunk| !chunk.is_empty()))
    }
}
