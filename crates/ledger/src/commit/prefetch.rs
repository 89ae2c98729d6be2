//! Fetching a block's accounts and once-keys from memory all at once, and not one miss after another.
//!
//! Nothing here has any effect on the outcome.

use tallyport_protocol::{Inputs, Message, Posting, ShardId, Transfer};

use super::Execution;

impl Execution<'_> {
    pub fn prefetch(&mut self, inputs: &Inputs) {
        let transfers = inputs.requests().filter_map(|signed| signed.request.transfer());
        let postings = inputs.deliveries.iter().flat_map(|delivery| {
            let messages = delivery.batches.iter().flat_map(|batch| &batch.messages);
            messages.filter_map(|message| self.postings(delivery.source, message)).flatten()
        });
        let requested = transfers.flat_map(Transfer::legs).map(|leg| leg.account);
        let ids = Vec::from_iter(requested.chain(postings.map(|p| p.account)));
        self.accounts.prefetch(&ids);
        let requests = inputs.requests().map(|it| &it.request);
        self.books.prefetch_keys(self.network, self.shard, requests);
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
