//! Holding the newest history against the catalog, where a certificate is not enough.
//!
//! A retired key and two liars can certify a block that the shard never had. A replica may have executed
//! such blocks before it jumped to the true state, and a liar may offer them for a gap. The catalog commits to the true ones.
//!
//! A review goes down from the segment in doubt to the first that is true, which vouches for all before it. It then
//! replaces the others, oldest first, so that a restart can begin again. Nothing goes until its replacement is proved.

use std::sync::Arc;

use tallyport_protocol::{
    Finality,
    catalog::{Filed, Summary},
};

use super::{History, backfill::Asking, loose::Block};

impl History {
    /// Has all that was recorded so far reviewed. It comes before the [catalog](Self::follow) that it is to be held against.
    pub fn doubt(&self) {
        let mut holdings = self.holdings();
        let newest = holdings.newest_below(holdings.catalog.open_segment() + 1);
        holdings.in_doubt = holdings.in_doubt.max(newest);
    }

    /// Whether a review may yet replace this block. No client is sent it meanwhile, since that would vouch for it.
    pub fn may_replace(&self, block: &Finality) -> bool {
        block.certified.is_in_doubt(self.network()) && self.holdings().in_doubt.is_some()
    }

    /// Gets as far as peers and the store let it.
    pub(super) async fn review(&self, asking: &mut Asking) -> Option<()> {
        loop {
            let newest = self.holdings().in_doubt?;
            let (mut unproved, mut end) = (Vec::new(), newest + 1);
            let next = |end| self.holdings().newest_below(end);
            while let Some(number) = next(end) {
                let has_begun = number <= self.holdings().catalog.open_segment();
                let summary = match has_begun {
                    true => self.describe(number, Some(asking)).await?.0,
                    false => Summary::empty(number, 0),
                };
                if !self.has_truly(&summary).await? {
                    unproved.push(summary);
                } else if self.holdings().vouches_for_earlier(number) {
                    break;
                }
                end = number;
            }
            if unproved.is_empty() {
                return self.holdings().in_doubt.take_if(|it| *it == newest).map(drop);
            }
            for summary in unproved.iter().rev() {
                self.replace(summary, asking).await?;
            }
        }
    }

    /// Whether retired keys have signed one of these blocks, which are all of a segment, and the catalog has others.
    pub(super) fn are_forged(&self, summary: &Summary, blocks: &[Arc<Block>]) -> bool {
        blocks.iter().any(|it| self.is_in_doubt(it)) && !self.add_up_to(summary, blocks)
    }

    fn is_in_doubt(&self, block: &Block) -> bool {
        block.contents.finality.certified.is_in_doubt(self.network())
    }

    /// Whether a block is one that the ledger has added to the open segment since this summary.
    fn is_later(&self, summary: &Summary, block: &Block) -> bool {
        block.contents.numbers().start >= summary.decisions.end && !self.is_in_doubt(block)
    }

    fn add_up_to(&self, summary: &Summary, blocks: &[Arc<Block>]) -> bool {
        let mut sum = Summary::empty(summary.last_segment(), summary.decisions.start);
        for block in blocks.iter().filter(|it| !self.is_later(summary, it)) {
            sum.add(self.network(), self.shard(), Filed::of(&block.contents));
        }
        sum == *summary
    }

    /// Whether the nearest copy of a segment is whole and true, if that can be told.
    async fn has_truly(&self, summary: &Summary) -> Option<bool> {
        let number = summary.last_segment();
        let (loose, file, has_ended) = {
            let holdings = self.holdings();
            let has_ended = number < holdings.catalog.open_segment();
            (holdings.in_memory(number).cloned(), holdings.file(number), has_ended)
        };
        let is_ended_here = file.is_some() || loose.as_ref().is_none_or(|it| it.closing.is_some());
        let blocks = match (loose, file) {
            _ if is_ended_here && !has_ended => return Some(false),
            (Some(loose), _) => Vec::from_iter(loose.blocks().cloned()),
            (None, Some(file)) => {
                let blocks = self.read_file(file).await?.blocks(self.network(), |_, _| true);
                blocks.unwrap_or_default().into_iter().map(Block::new).collect()
            }
            (None, None) => {
                let is_found = self.find_in_store(number).await;
                return (is_found == self.holdings().is_archived(number)).then_some(is_found);
            }
        };
        Some(self.add_up_to(summary, &blocks))
    }

    async fn replace(&self, summary: &Summary, asking: &mut Asking) -> Option<()> {
        let (number, mut rest) = (summary.last_segment(), summary.decisions.clone());
        let mut blocks = Vec::new();
        asking.most_entries = summary.entry_count();
        while !rest.is_empty() {
            let found = self.ask_for_blocks(number, &rest, asking).await?;
            rest.start = found.last()?.numbers().end;
            blocks.extend(found.into_iter().map(Block::new));
        }
        if !self.add_up_to(summary, &blocks) {
            asking.pass_over();
            return None;
        }
        self.holdings().replace(number, blocks, |it| self.is_later(summary, it));
        *self.0.caches.lock() = Default::default();
        *self.0.bookmarks.lock() = Default::default();
        self.0.writing.notify_one();
        Some(())
    }
}
