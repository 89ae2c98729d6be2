//! Which reservations in a shard's history may still be open. An answer needs its notice, so a prune keeps those.
//!
//! Outages lengthen a reservation without limit, so no date proves that one has ended. Only two things do: a later
//! state of the payer's shard that lacks it, and the notice of its end.

use std::{collections::BTreeMap, pin::pin};

use futures::StreamExt;
use tallyport_archive::{Archive, ArchiveError};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    BlockDecisions, CooperativeId, Network, Purpose, RequestKey,
    catalog::{Catalog, Summary},
};

use super::walk;

/// A reservation's id and its notices are taken to be dated no further apart, whichever shards have them.
const NOTICE_LEAD_MS: u64 = 86_400_000;

/// What the states that have been read say of reservations.
#[derive(Default)]
pub struct Payers {
    /// The date in the id of the oldest that is open in any of them.
    oldest_ms: Option<u64>,
    /// The date of the state that has each cooperative's reservations.
    known_ms: BTreeMap<CooperativeId, u64>,
}

impl Payers {
    pub fn learn(&mut self, ledger: &Ledger) {
        self.oldest_ms = self.oldest_ms.into_iter().chain(ledger.oldest_reservation_ms()).min();
        let header = ledger.header();
        let residents = ledger.network().residents(header.shard);
        // One that has moved in has no count until its handover has come, which brings its last reservations.
        let served = residents.iter().filter(|&&id| ledger.entry_count(id).is_some());
        self.known_ms.extend(served.map(|&id| (id, header.time_ms)));
    }

    /// Whether history of this date is older than every reservation that they show open.
    pub fn is_before_all(&self, time_ms: u64) -> bool {
        self.oldest_ms.is_none_or(|it| time_ms.saturating_add(NOTICE_LEAD_MS) < it)
    }

    /// Whether they would show a reservation of this payer's that has a notice of this date.
    fn covers(&self, payer: CooperativeId, time_ms: u64) -> bool {
        self.known_ms.get(&payer).is_some_and(|&it| time_ms.saturating_add(NOTICE_LEAD_MS) < it)
    }

    /// Whether they cover every payer up to this date, so that no segment need be read.
    pub fn covers_all(&self, network: &Network, time_ms: u64) -> bool {
        let mut all = network.shards().flat_map(|shard| network.residents(shard));
        all.all(|&payer| self.covers(payer, time_ms))
    }

    /// The first segment below `end` with a reservation that they do not cover, and whose end this history does not show.
    pub async fn first_in_doubt(
        &self,
        archive: &Archive,
        catalog: &Catalog,
        end: u64,
    ) -> Result<Option<(u64, RequestKey)>, ArchiveError> {
        let pruned = archive.pruned().await?;
        let is_wanted = |it: &Summary| it.segments.end > pruned && it.has_notices();
        let mut stretches = pin!(walk::stretches(archive, catalog, &is_wanted));
        let mut open = BTreeMap::new();
        while let Some(stretch) = stretches.next().await {
            let stretch = stretch.map_err(|it| it.cause)?;
            let number = stretch.summary.segments.start;
            if number >= end && open.is_empty() {
                break;
            } else if !is_wanted(&stretch.summary) {
                continue;
            }
            let blocks = match walk::prove(archive, number, Some(stretch)).await {
                // It has no notice to lose, and shows no end.
                Err(ArchiveError::Missing(_)) => continue,
                proved => proved?.0.blocks,
            };
            for block in &blocks {
                let time_ms = block.finality.header().time_ms;
                for (key, purpose) in steps(block) {
                    if !matches!(purpose, Purpose::Reserve { .. }) {
                        open.remove(&key);
                    } else if number < end && !self.covers(key.submitter, time_ms) {
                        open.insert(key, number);
                    }
                }
            }
        }
        Ok(open.into_iter().map(|(key, number)| (number, key)).min())
    }
}

/// Each reservation that a block makes or ends, and how, in order.
fn steps(block: &BlockDecisions) -> impl Iterator<Item = (RequestKey, Purpose)> {
    block.entries.memos.iter().filter_map(|(&position, memo)| {
        let key = block.decisions.get(position as usize)?.key;
        Some((memo.purpose.reservation(key)?, memo.purpose))
    })
}
