//! Holding earlier blocks against a rebuilt state, however long before its backup they are.
//!
//! A backup has only the latest blocks, but each header counts the decisions so far, and the catalog names the segment
//! of each decision. So the blocks that decide just before and just after a witness can be read, and must leave room for it.

use std::{collections::BTreeSet, ops::Range, pin::pin};

use futures::StreamExt;
use tallyport_archive::{
    Archive, ArchiveError, StoreFailure, history::unended_blocks, segment::Proved,
};
use tallyport_ledger::Ledger;
use tallyport_protocol::{BlockDecisions, Header, catalog::Summary, term::Rank};
use tallyport_replica::backup::Lineage;

use super::walk::{self, Stretch, Unindexed};

/// So many of a store's last segments are tried for a sound one.
const MAX_TRIED_SEGMENTS: usize = 16;

/// What some stores show of the past of a rebuilt state.
#[derive(Default)]
pub struct Ancestry {
    /// A height at which its term has two blocks.
    pub fork: Option<u64>,
    /// The numbers of its own decisions whose segments have been read.
    pub compared: Vec<Range<u64>>,
}

impl Ancestry {
    /// The witnesses are the `tips`, the blocks of `receipts`, and each store's last decisions. All must be proved.
    pub async fn of(
        archives: &[Archive],
        ledger: &Ledger,
        lineage: &mut Lineage,
        tips: &[Header],
        receipts: &[Header],
    ) -> Result<Self, StoreFailure> {
        let rebuilt = ledger.header();
        tips.iter().for_each(|it| lineage.add(it));
        receipts.iter().for_each(|it| lineage.add_deciding(it, 1));
        let mut ancestry = Self { fork: lineage.fork(rebuilt), compared: Vec::new() };
        if ancestry.fork.is_some() {
            return Ok(ancestry);
        }
        let mut deciding = receipts.to_vec();
        for archive in archives {
            let unended = unended_blocks(archive, &mut rand::rng()).await?;
            for blocks in unended.into_iter().chain(last_segment(archive).await?) {
                add(lineage, &blocks);
                deciding.extend(blocks.last().map(|it| it.finality.header().clone()));
            }
        }
        let is_of_term = |it: &&Header| Rank::of(it).term == Rank::of(rebuilt).term;
        let witnesses = tips.iter().chain(&deciding).filter(is_of_term);
        let mut wanted = BTreeSet::from_iter(
            witnesses.flat_map(|it| [it.decided.saturating_sub(1), it.decided]),
        );
        for archive in archives {
            let read = read_segments(archive, ledger, &wanted, lineage).await?;
            wanted.retain(|number| !read.iter().any(|it| it.contains(number)));
            ancestry.compared.extend(read);
        }
        // Without any segment, the catalog still says when each decision was made.
        let is_stray = |block: &&Header| {
            let has_it = |it: &&Summary| it.decisions.contains(&block.decided.wrapping_sub(1));
            let summary = ledger.catalog().summaries().find(has_it);
            summary.is_some_and(|it| !it.dates.contains(block.time_ms))
        };
        let stray = deciding.iter().filter(is_of_term).find(is_stray);
        ancestry.fork = lineage.fork(rebuilt).or(stray.map(|it| it.height));
        Ok(ancestry)
    }

    /// Whether the rebuilt chain's block with the last decision by this one has been compared with it.
    pub fn has_compared(&self, block: &Header) -> bool {
        let last = block.decided.checked_sub(1);
        last.is_none_or(|last| self.compared.iter().any(|it| it.contains(&last)))
    }
}

fn add(lineage: &mut Lineage, blocks: &[BlockDecisions]) {
    blocks.iter().for_each(|it| lineage.add_deciding(it.finality.header(), it.decisions.len()));
}

async fn last_segment(archive: &Archive) -> Result<Option<Vec<BlockDecisions>>, StoreFailure> {
    let numbers = archive.list().await?.into_iter().rev().flat_map(Iterator::rev);
    for number in numbers.take(MAX_TRIED_SEGMENTS) {
        if let Some(proved) = if_sound(archive, number).await? {
            return Ok(Some(proved.blocks));
        }
    }
    Ok(None)
}

/// Adds the store's segments in the places of these decisions. Returns the decisions of those that are the ledger's own.
async fn read_segments(
    archive: &Archive,
    ledger: &Ledger,
    wanted: &BTreeSet<u64>,
    lineage: &mut Lineage,
) -> Result<Vec<Range<u64>>, StoreFailure> {
    let is_wanted = |it: &Summary| wanted.range(it.decisions.clone()).next().is_some();
    let mut stretches = pin!(walk::stretches(archive, ledger.catalog(), &is_wanted));
    let mut read = Vec::new();
    while let Some(found) = stretches.next().await {
        match found {
            Ok(Stretch { summary, .. }) if is_wanted(&summary) => {
                if let Some(proved) = if_sound(archive, summary.last_segment()).await? {
                    add(lineage, &proved.blocks);
                    read.extend((proved.summary == summary).then_some(summary.decisions));
                }
            }
            Err(Unindexed { cause: ArchiveError::Store(failure), .. }) => return Err(failure),
            _ => {}
        }
    }
    Ok(read)
}

async fn if_sound(archive: &Archive, number: u64) -> Result<Option<Proved>, StoreFailure> {
    match walk::prove(archive, number, None).await {
        Ok((proved, _)) => Ok(Some(proved)),
        Err(ArchiveError::Store(failure)) => Err(failure),
        Err(_) => Ok(None),
    }
}
