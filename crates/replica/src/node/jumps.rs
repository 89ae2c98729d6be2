//! Keeping the shard's [jumps](Jumps), and passing them on.
//!
//! A replica notes each as its block becomes final. One that was given a snapshot has missed those before it, and
//! gets them from its peers or its store. A shard whose date has never jumped sends and writes nothing for them.

use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use tallyport_archive::StoreFailure;
use tallyport_net::ClientId;
use tallyport_protocol::{
    Digest, Jump, Jumps, ReplicaId,
    wire::{Serial, ToClient},
};

use super::{Done, Node};
use crate::messages::PeerMessage;

/// How often peers are told which jumps this replica has.
const REMINDER: Duration = Duration::from_secs(5);

impl Node {
    pub(super) fn tend_jumps(&mut self, now: Duration) {
        let (jumps, copies) = (self.chain.jumps(), self.storage.jump_copies());
        if let Some(save) = copies.save(jumps) {
            self.chores.start(save.map_ok(Done::JumpsSaved));
        }
        // One that does not vote yet may lack the keys that prove what the store has.
        if self.consensus.is_voting()
            && (!jumps.is_empty() || self.chain.ledger().has_stepped_back())
            && let Some(fetch) = copies.fetch(jumps, now)
        {
            self.chores.start_in_background(fetch.map(|it| Ok(Done::JumpsFetched(it))));
        }
        if !jumps.is_empty() && self.reminded_of_jumps + REMINDER <= now {
            self.reminded_of_jumps = now;
            self.post.to_shard(&PeerMessage::HasJumps(jumps.digest()));
        }
    }

    pub(super) fn on_stored_jumps(&mut self, found: Result<Vec<Jump>, StoreFailure>) {
        let Self { host, chain, storage, rng, .. } = self;
        let history = storage.history().clone();
        let found = found.inspect_err(|it| history.failed(it)).ok().map(|stored| {
            let mut found = Jumps::default();
            found.recall(&host.network, host.me.shard, stored, rng);
            found.iter().for_each(|it| chain.jumps_mut().insert(it.clone()));
            found
        });
        let now = host.clock.elapsed();
        if let Some(put) = storage.jump_copies().mend(chain.jumps(), found.as_ref(), now) {
            let put = put.inspect_err(move |it| history.failed(it));
            self.chores.start_in_background(put.map(|_| Ok(Done::JumpsStored)));
        }
    }

    pub(super) fn offer_jumps(&self, peer: u8) {
        if !self.chain.jumps().is_empty() {
            self.post.to_peers([peer], &PeerMessage::HasJumps(self.chain.jumps().digest()));
        }
    }

    pub(super) fn on_has_jumps(&self, peer: u8, its: Digest) {
        let jumps = self.chain.jumps();
        let answer = match jumps.news_for(its) {
            _ if its == jumps.digest() => return,
            // With none it sends no reminders, so nothing else would show the peer what it lacks.
            none if none.is_empty() => PeerMessage::HasJumps(jumps.digest()),
            news => PeerMessage::Jumps(news),
        };
        self.post.to_peers([peer], &answer);
    }

    pub(super) fn on_jumps(&mut self, sender: ReplicaId, jumps: Vec<Jump>) {
        // One that does not hold may be of an epoch that is still on its way. It comes again.
        _ = self.chain.jumps_mut().hear(&self.host.network, sender, jumps, &mut self.rng);
    }

    pub(super) fn answer_jumps(&mut self, client: ClientId, serial: Serial, its: Digest) {
        if self.chain.ledger().has_stepped_back() && !self.storage.jump_copies().has_tried_store() {
            return self.decline(client, serial, "history_out_of_reach");
        }
        let (height, news) = (self.chain.tip().height, self.chain.jumps().news_for(its));
        self.post.to_client(client, &ToClient::Jumps(serial, height, news));
    }
}
