//! Which cooperatives' entries are in a page.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::CooperativeId;

use super::block::Block;

/// The most that one extract adds to a coverage's encoding.
pub const BYTES_PER_EXTRACT: usize = 20;

/// Runs of entry numbers, by cooperative and then by number. No two of them touch.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Coverage(Vec<(CooperativeId, Range<u64>)>);

impl Coverage {
    pub fn of(blocks: &[Arc<Block>]) -> Self {
        let extracts = blocks.iter().flat_map(|block| &block.contents.entries.extracts);
        let mut runs = Vec::from_iter(extracts.map(|each| (each.cooperative, each.numbers())));
        runs.sort_unstable_by_key(|(cooperative, run)| (*cooperative, run.start));
        runs.dedup_by(|(cooperative, run), (previous, merged)| {
            let continues = cooperative == previous && run.start == merged.end;
            if continues {
                merged.end = run.end;
            }
            continues
        });
        runs.shrink_to_fit();
        Self(runs)
    }

    /// One cooperative's runs.
    pub fn runs(&self, cooperative: CooperativeId) -> impl Iterator<Item = Range<u64>> {
        let from = &self.0[self.0.partition_point(|(other, _)| *other < cooperative)..];
        from.iter().take_while(move |(other, _)| *other == cooperative).map(|(_, run)| run.clone())
    }
}
