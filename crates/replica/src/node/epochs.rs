//! Following amendments, and passing them on.
//!
//! A replica learns of an epoch from its own tip, or from anyone's [`Enactment`]. It then tells its peers, its clients
//! and the relays that subscribe to it before it sends them anything else, so no decision's proof arrives ahead of its epoch.
//! If the proof is its own shard's, it also tells the replica with its own index in every other shard. Three of those seven pairs have no liar.
//!
//! Such a frame may be lost, and its receiver may be down. So replicas also exchange bare epoch numbers: now
//! and then, when one starts, and when a slice is of an unknown epoch. Whoever is ahead sends what the
//! other lacks. A network that has never been amended sends none of this.

use std::time::Duration;

use futures::TryFutureExt;
use rand::RngExt;
use tallyport_protocol::{AmendmentError, Change, Enactment, Fence, ReplicaId, Step};

use super::{Done, Node};
use crate::messages::{Envelope, PeerMessage};

/// How often a replica tells its epoch to its peers, and to one replica at random.
const REMINDER: Duration = Duration::from_secs(1);

/// What the others have been told.
#[derive(Default)]
pub(super) struct Told {
    epoch: u32,
    fence: Option<Fence>,
    reminded: Duration,
}

impl Node {
    /// Moves on to the tip's epoch and term. It must come before anything is done with a final block.
    pub(super) fn follow_tip(&mut self) {
        self.chain.share_epoch(&self.host.network);
        if let Some(mark) = self.storage.mark_format(self.host.network.format()) {
            self.chores.start(mark.map_ok(Done::FormatMarked));
        }
        self.follow_term();
        self.tell_of_new_epoch();
        self.follow_rekeys();
        self.show_fence();
    }

    /// Whoever proposes the next amendment needs its round, and may have no key that opens a link.
    fn show_fence(&mut self) {
        let fence = self.chain.ledger().settled().fence();
        if fence != self.told.fence.as_ref()
            && let Some(proof) = self.chain.certified_books()
        {
            self.told.fence = fence.cloned();
            self.post.show_fence(proof);
        }
    }

    /// Goes on in the epoch that the disk had. The others have been told of that before.
    pub(super) fn resume_epoch(&mut self) {
        self.told.epoch = self.host.network.proved().epoch();
        self.follow_tip();
    }

    /// It is no part of hearing an enactment, whose sender would be charged for it.
    fn tell_of_new_epoch(&mut self) {
        let (network, post) = (self.host.network.proved(), &self.post);
        if self.told.epoch == network.epoch() {
            return;
        }
        let news =
            network.enactment(self.told.epoch).expect("a replica adopts only what is proved");
        let (me, message) = (self.host.me, || PeerMessage::Amended(news.clone().into()));
        let is_ours = news.proof.as_ref().is_some_and(|it| it.certified.header.shard == me.shard);
        let others = network.shards().filter(|&shard| is_ours && shard != me.shard);
        let outsiders = others.map(|it| it.replica(me.index)).chain(self.relay.subscribers());
        post.deliver(outsiders.map(|it| Envelope::to_outsider(it, message())));
        post.to_shard(&message());
        self.service.tell_all_of_epoch(network, post);
        tracing::info!(
            epoch = network.epoch(),
            flaw = network.amendment_flaw(),
            "the network has been amended"
        );
        self.told.epoch = network.epoch();
    }

    pub(super) fn remind_of_epoch(&mut self, now: Duration) {
        let network = self.host.network.proved();
        let has_rekeys = self.host.network.rekeys().count() > 0;
        if (network.epoch() > 0 || has_rekeys) && self.told.reminded + REMINDER <= now {
            self.told.reminded = now;
            self.post.to_shard(&PeerMessage::Epoch(network.epoch()));
            let replicas = &network.manifest().replicas;
            let other = replicas[self.rng.random_range(0..replicas.len())].id;
            if other.shard != self.host.me.shard {
                self.tell_epoch(other);
            }
            if has_rekeys && other != self.host.me {
                self.remind_of_rekeys(other);
            }
        }
    }

    pub(super) fn tell_epoch(&self, to: ReplicaId) {
        let message = PeerMessage::Epoch(self.host.network.proved().epoch());
        self.post.deliver([Envelope::to_outsider(to, message)]);
    }

    pub(super) fn on_epoch(&mut self, sender: ReplicaId, epoch: u32) {
        let network = self.host.network.proved();
        if epoch > network.epoch() {
            self.tell_epoch(sender);
        } else if epoch < network.epoch() {
            let news = network.enactment(epoch).map(|it| PeerMessage::Amended(it.into()));
            self.post.deliver(news.map(|it| Envelope::to_outsider(sender, it)));
        }
    }

    /// Follows anyone's enactment, unless our fence bars it, and leaves out the shard on whose word it rests.
    pub(super) fn learn(&mut self, enactment: &Enactment) -> Result<(), AmendmentError> {
        let is_of_later_round = |fence: &Fence| {
            let mut motions = enactment.amendments.iter().map(|it| &it.motion);
            self.host.network.epoch() < fence.number
                && motions.any(|it| it.number == fence.number && it.round > fence.round)
        };
        match self.chain.ledger().settled().fence() {
            Some(fence) if !fence.yields_to(enactment) && !is_of_later_round(fence) => Ok(()),
            _ => self.host.network.learn(enactment, &mut self.rng),
        }
    }

    pub(super) fn on_amended(&mut self, sender: ReplicaId, enactment: &Enactment) {
        match self.learn(enactment) {
            Ok(()) => {}
            Err(AmendmentError::Early { .. }) => self.tell_epoch(sender),
            Err(_) => self.host.setbacks.dropped("malformed", 1),
        }
    }

    /// Takes a step from a client, and passes it on to the other leaders.
    pub(super) fn on_submitted_step(&mut self, step: Box<Step>) {
        // The only shard that has executed it may be lost, and then tells nobody.
        if let Step::Amendment { signed, executed_by: Some(mut enactment) } = *step {
            enactment.amendments.insert(0, signed);
            _ = self.learn(&enactment);
        } else {
            self.on_step(step, false);
        }
    }

    /// A change of seat also goes to the other shards, since a stream stands still while only one of its ends has executed that.
    pub(super) fn on_step(&mut self, step: Box<Step>, is_from_peer: bool) {
        if !self.mempool.steps.take(&step, self.chain.ledger().settled(), &mut self.rng) {
            return;
        }
        let changes_seat = matches!(&*step, Step::Amendment { signed, .. }
            if signed.motion.changes.iter().any(|it| matches!(it, Change::Seat { .. })));
        let (me, message) = (self.host.me, PeerMessage::Step(step));
        let others = self.host.network.shards().filter(|&it| changes_seat && it != me.shard);
        self.post
            .deliver(others.map(|it| Envelope::to_outsider(it.replica(me.index), message.clone())));
        if !is_from_peer {
            self.post.to_shard(&message);
        }
    }
}
