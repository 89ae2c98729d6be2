//! Finding a cooperative's entries by number.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_protocol::{
    ExtractProof, ProofError, Series, SignatureBatch,
    catalog::{Catalog, Summary},
    wire::MAX_EXTRACTS,
};

use super::{
    History, Reach,
    loose::Block,
    walk::{Step, Walk},
};
use crate::{
    Flaw,
    segment::{self, ANSWER_ANCESTORS, Part},
};

/// An answer ends once it has this many entries, or is from this many segments.
const ANSWER_ENTRIES: u64 = 2_048;
const ANSWER_SEGMENTS: usize = 16;

/// It also ends after this long, so that a slow store gives short answers. A long one would come
/// after the reader had given up on it, every time.
const ANSWER_TIME: Duration = Duration::from_millis(500);

/// What came of asking for entries.
#[derive(Debug, PartialEq, Eq)]
pub enum Entries {
    /// The extract that has the first of them, and some of those that follow it without a gap.
    Proved(Vec<ExtractProof>),
    /// The first has been pruned. All after this number are kept.
    Pruned(u64),
    /// The first is out of reach.
    Unavailable,
}

impl History {
    /// Proves some of a series' entries with these numbers, which the catalog must have.
    pub async fn entries(
        &self,
        catalog: &Catalog,
        series: impl Into<Series>,
        numbers: Range<u64>,
        reach: Reach,
    ) -> Entries {
        let series = series.into();
        let mut wanted =
            numbers.start..numbers.end.min(numbers.start.saturating_add(ANSWER_ENTRIES));
        let whole = wanted.clone();
        let has_some = |summary: &Summary| overlap(&summary.entries(series), &whole);
        let (mut walk, mut proofs) = (Walk::oldest_first(catalog, reach, has_some), Vec::new());
        let deadline = self.now() + ANSWER_TIME;
        for _ in 0..ANSWER_SEGMENTS {
            let summary = match walk.next(self, has_some).await {
                Some(Step::Segment(summary, reach)) => {
                    let room = MAX_EXTRACTS - proofs.len();
                    let check = |it: &[ExtractProof]| self.check_extracts(it, wanted.start);
                    proofs
                        .extend(self.extracts(&summary, series, &wanted, room, reach, check).await);
                    shorten(&mut proofs);
                    wanted.start = proofs.last().map_or(wanted.start, end);
                    summary
                }
                Some(Step::Blocked(summary)) => summary,
                None => break,
            };
            if proofs.is_empty() && summary.last_segment() < self.holdings().horizon {
                return self.oldest_kept(catalog, series, reach).await;
            }
            let is_enough = proofs.len() == MAX_EXTRACTS || deadline <= self.now();
            if wanted.start < summary.entries(series).end || is_enough {
                break;
            }
        }
        if proofs.is_empty() && !numbers.is_empty() {
            Entries::Unavailable
        } else {
            Entries::Proved(proofs)
        }
    }

    /// Up to `room` consecutive extracts of one segment, from the one with the first entry wanted.
    /// Those from the store must pass `check`.
    pub(super) async fn extracts(
        &self,
        summary: &Summary,
        series: Series,
        wanted: &Range<u64>,
        room: usize,
        reach: Reach,
        check: impl Fn(&[ExtractProof]) -> Result<(), Flaw>,
    ) -> Vec<ExtractProof> {
        let (mut proofs, mut next) = (Vec::new(), wanted.start);
        for block in self.blocks_with_entries(summary.last_segment(), series, wanted) {
            let block = &block.contents;
            while next < wanted.end
                && proofs.len() < room
                && let Some(proof) =
                    block.entries.prove(series, next, &block.decisions, &block.finality)
            {
                next = end(proofs.push_mut(proof));
            }
        }
        if !proofs.is_empty() {
            return proofs;
        }
        let parse = |[blocks, own]: [Bytes; 2], source| {
            let proofs =
                segment::extracts(self.network(), series, wanted.clone(), room, [&blocks, &own])?;
            if source == Reach::Store {
                check(&proofs)?;
            }
            Ok(proofs)
        };
        let parts = [Part::Proofs, Part::Series(series)];
        self.parts(summary.last_segment(), parts, reach, parse).await.unwrap_or_default()
    }

    /// Checks all that a client will, since it would take this replica for a liar.
    fn check_extracts(&self, proofs: &[ExtractProof], mut next: u64) -> Result<(), Flaw> {
        let mut batch = SignatureBatch::default();
        for proof in proofs {
            proof.check()?;
            proof.finality.certified.check(self.network(), self.shard(), &mut batch)?;
            if !(proof.extract.first..end(proof)).contains(&next) {
                return Err(Flaw::Incomplete);
            }
            next = end(proof);
        }
        if proofs.is_empty() {
            return Err(Flaw::Incomplete);
        }
        if batch.verify(&mut self.rng()) { Ok(()) } else { Err(ProofError::Signature.into()) }
    }

    fn blocks_with_entries(
        &self,
        segment: u64,
        series: Series,
        wanted: &Range<u64>,
    ) -> Vec<Arc<Block>> {
        let holdings = self.holdings();
        let mut found = Vec::new();
        // Most readers want the newest, so the search goes back from there.
        for block in holdings.in_memory(segment).into_iter().flat_map(|it| it.blocks().rev()) {
            let extracts = &block.contents.entries.extracts;
            let Some(first) = extracts.iter().find(|it| it.series == series) else {
                continue;
            };
            found.extend((first.first < wanted.end).then(|| block.clone()));
            if first.first <= wanted.start {
                break;
            }
        }
        found.reverse();
        found
    }

    async fn oldest_kept(&self, catalog: &Catalog, series: Series, reach: Reach) -> Entries {
        let horizon = self.holdings().horizon;
        let reaches_back =
            |it: &Summary| it.segments.start < horizon && !it.entries(series).is_empty();
        match Walk::newest_first(catalog, reach, reaches_back).next(self, reaches_back).await {
            Some(Step::Segment(last, _) | Step::Blocked(last)) if last.last_segment() < horizon => {
                Entries::Pruned(last.entries(series).end - 1)
            }
            _ => Entries::Unavailable,
        }
    }
}

/// Keeps the first extract, and as many more as [`ANSWER_ANCESTORS`] allows.
fn shorten(proofs: &mut Vec<ExtractProof>) {
    let mut ancestors = 0;
    proofs.retain(|proof| {
        let fits = ancestors < ANSWER_ANCESTORS;
        ancestors += proof.finality.ancestors.len();
        fits
    });
}

/// One past the number of its last entry.
fn end(proof: &ExtractProof) -> u64 {
    proof.extract.first.saturating_add(proof.extract.lines.len() as u64)
}

pub(super) fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}
