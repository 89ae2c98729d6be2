//! Fetching a block's accounts and once-keys from memory all at once, and not one miss after another, and making room for what it will add.
//!
//! Nothing here has any effect on the outcome.

use tallyport_protocol::{AccountId, Inputs, Message, Posting, ShardId, Transfer};

use super::Execution;
use crate::ids;

impl Execution<'_> {
    pub fn prefetch(&mut self, inputs: &Inputs, weight: usize) {
        let (mut ids, mut legs) =
            (Vec::with_capacity(weight), vec![0; self.books.cooperatives.len()]);
        let mut note = |id: AccountId| {
            if let Some(slot) = self.network.slot(self.shard, id.cooperative) {
                ids.push((id, slot));
                legs[slot] += 1;
            }
        };
        for delivery in &inputs.deliveries {
            let messages = delivery.batches.iter().flat_map(|batch| &batch.messages);
            let postings = messages.filter_map(|message| self.postings(delivery.source, message));
            postings.flatten().for_each(|posting| note(posting.account));
        }
        let transfers = inputs.requests().filter_map(|signed| signed.request.transfer());
        transfers.flat_map(Transfer::legs).for_each(|leg| note(leg.account));
        self.accounts.prefetch(&ids);
        self.daybook.expect(legs);

        let mut counts = vec![0; self.books.ids.len()];
        for frame in &inputs.frames {
            if let Some(slot) = ids::slot_of_ids(self.network, self.shard, frame.submitter) {
                counts[slot] += frame.items.len();
            }
        }
        self.ids.expect(&counts);
        self.books.frames.reserve(inputs.frames.len());
        let requests = inputs.requests().map(|it| &it.request);
        self.books.prefetch_keys(self.network, self.shard, requests, true);
    }

    /// The legs on this shard that a message is about.
    fn postings<'a>(&'a self, source: ShardId, message: &'a Message) -> Option<&'a [Posting]> {
        Some(match *message {
            Message::Prepare { ref postings, .. } => postings,
            Message::Vote { ticket, .. } => &self.books.undecided.get(&ticket)?.postings,
            Message::Commit(ticket) => &self.books.promises.get(&(source, ticket))?.postings,
            Message::Credit(ref credit) => &credit.postings,
            _ => return None,
        })
    }
}
