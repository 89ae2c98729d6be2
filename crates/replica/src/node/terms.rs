//! Changes of seat. The [chain](crate::chain) says when a term has ended, and this is what follows from that.
//!
//! | A replica that is | Until the term's last block is final | From then on |
//! |---|---|---|
//! | Staying | Votes, and serves the learner | Votes in a new engine, and takes the learner for the seat's holder |
//! | The learner | Fetches final blocks, gets its nonce into one, and says when it is ready | Votes, by that nonce |
//! | Leaving | Votes, even if other shards have its successor already | Shows the ending to its peers, and stops at the next term's first final block |
//!
//! A replica that has missed the ending learns of it from [`PeerMessage::Final`]. Its peers repeat that on every
//! tick until the new term has a final block, and then once a second. A shard that has never changed sends none.

use std::{mem, time::Duration};

use tallyport_protocol::{Contacts, REPLICAS, ReplicaId, ShardId, term};

use super::Node;
use crate::{
    chain::Chain,
    host::Host,
    messages::{Envelope, PeerMessage},
    votes::Finalization,
};

const REMINDER: Duration = Duration::from_secs(1);

/// A learner is level if it is at most so many views behind. Its word for that counts for [`REMINDER`].
const LEVEL_VIEWS: u64 = 64;

/// The term that the parts have been told of.
pub(super) struct Term {
    first_view: u64,
    /// Whether this replica's key counts in it.
    pub is_seated: bool,
    /// The epoch, whether that is proved, the count of rekeys and the term that the links go by. That term is a later one while the chain is behind.
    linked: Option<(u32, bool, u32, u64)>,
    reminded: Duration,
    /// Until when each seat's learner counts as ready.
    ready_until: [Duration; REPLICAS],
}

impl Term {
    pub fn new(host: &Host, chain: &Chain) -> Self {
        let (first_view, (linked, reminded, ready_until)) =
            (term::start_of(chain.floor_view()), Default::default());
        Self { first_view, is_seated: host.is_seated_in(first_view), linked, reminded, ready_until }
    }

    /// A bit for each seat whose learner is ready.
    pub fn ready_nominees(&self, now: Duration) -> u8 {
        (0..)
            .zip(self.ready_until)
            .filter(|&(_, until)| now < until)
            .map(|(index, _)| 1 << index)
            .sum()
    }
}

impl Node {
    /// Tells the parts of a new epoch or a new term. The engine starts again [later](Self::advance).
    pub(super) fn follow_term(&mut self) {
        let (network, known_view) = (self.host.network.latest(), self.chain.latest_final_view());
        let linked = Some((
            network.epoch(),
            network.is_proved(),
            network.rekeys().count(),
            term::start_of(known_view),
        ));
        if mem::replace(&mut self.term.linked, linked) != linked {
            self.post.follow(&Contacts::of_replica(
                network.clone(),
                self.host.me,
                &self.host.key,
                known_view,
            ));
            self.host.tag_keys.follow(network);
            self.pacemaker.follow_epoch(network);
        }

        let (ended, first_view) = (self.term.first_view, term::start_of(self.chain.floor_view()));
        if ended == first_view {
            return;
        }
        self.term = Term { linked, ..Term::new(&self.host, &self.chain) };
        self.consensus.end_term(&self.host);
        let holder =
            |seat, view| Some(network.at(term::epoch_of_view(view)).ok()?.replica(seat)?.key);
        for seat in
            self.host.me.shard.replicas().filter(|&it| holder(it, ended) != holder(it, first_view))
        {
            self.pacemaker.seated(seat.index, self.host.clock.elapsed());
        }
        let (epoch, is_seated) = (term::epoch_of_view(first_view), self.term.is_seated);
        tracing::info!(epoch, is_seated, "a term has begun");
        self.show_term(self.host.me.shard.replicas());
    }

    /// Whether this replica has had its seat, and a later term has a final block. Three correct replicas of
    /// that term then have all that it needs of the earlier ones.
    pub(super) fn is_relieved(&self) -> bool {
        let (Host { network, key, .. }, view) = (&self.host, self.chain.latest_final_view());
        let is_in_doubt = !self.term.is_seated || term::start_of(view) > self.term.first_view;
        is_in_doubt
            && view > term::start_of(view)
            && network.at(term::epoch_of_view(view)).is_ok_and(|then| {
                let mut was_seated = then.epochs().map(|it| it.replica_with_key(key).is_some());
                was_seated.position(|it| it).is_some_and(|epochs_ago| epochs_ago > 0)
            })
    }

    /// Whether the shard has resumed under other keys. This replica may have blocks which that has undone.
    pub(super) fn is_from_before_a_resume(&self) -> bool {
        let Host { network, key, me, .. } = &self.host;
        network.resumes(me.shard).next_back().is_some_and(|(epoch, resume)| {
            self.chain.tip().epoch() < *epoch
                && !resume.keys.contains(key)
                && network.at(*epoch).is_ok_and(|then| then.last_entry_of(key).is_some())
        })
    }

    pub(super) fn remind_of_term(&mut self, now: Duration) {
        let Host { network, me, .. } = &self.host;
        let is_due = self.chain.is_between_terms() || self.term.reminded + REMINDER <= now;
        if network.term_epoch(me.shard) > 0 && is_due {
            self.term.reminded = now;
            self.show_term(me.shard.replicas().chain(self.successors()));
            // A learner may not know of this term. And a replica that is leaving may know none of the holders that are left.
            let epoch = PeerMessage::Epoch(network.proved().epoch());
            self.post.to_peers(self.successors().map(|it| it.index), &epoch);
        }
        // The last holder of a stretch of history may be the next to go, so a learner must have all that is left.
        let is_whole = || !self.storage.has_amnesia() && self.storage.has_all_that_is_left();
        if !self.term.is_seated && self.sync.is_past_lost_votes() && is_whole() {
            self.post.to_shard(&PeerMessage::Tip(self.chain.tip().view));
        }
    }

    /// Follows the amendments for a replica that has named its epoch. It may be a peer on a disk from before this term.
    pub(super) fn show_term_to(&self, asker: ReplicaId) {
        let Host { network, me, .. } = &self.host;
        if asker.shard == me.shard && network.term_epoch(me.shard) > 0 {
            self.show_term([asker]);
        }
    }

    /// The guests that are yet to have their seats, as far as this replica knows.
    pub(super) fn successors(&self) -> impl Iterator<Item = ReplicaId> {
        self.host.me.shard.replicas().filter(|&it| self.has_successor(it)).map(ReplicaId::guest)
    }

    fn show_term(&self, to: impl IntoIterator<Item = ReplicaId>) {
        if let Some(latest) = self.chain.latest_finalization() {
            self.post
                .to_peers(to.into_iter().map(|it| it.index), &PeerMessage::Final(latest.into()));
        }
    }

    pub(super) fn on_finalization(&mut self, finalization: Finalization) {
        let Finalization { view, certificate, .. } = &finalization;
        if *view > self.chain.latest_final_view()
            && !self.host.is_forgeable(*view, certificate)
            && finalization.is_signed(&self.host.network, self.host.me.shard, &mut self.rng)
        {
            self.on_lost_vote(self.sync.lost_vote(&self.host, *view, certificate));
            self.chain.add_finalization(finalization);
        }
    }

    pub(super) fn on_want_term(&self, outsider: ReplicaId, epoch: u32) {
        let tip = self.chain.certified().filter(|it| term::epoch_of_view(it.header.view) >= epoch);
        let answer = tip.map(|it| PeerMessage::Final(Box::new(it.into())));
        self.post.deliver(answer.map(|it| Envelope::to_outsider(outsider, it)));
    }

    /// Takes another shard's answer to that.
    pub(super) fn on_term_of(&mut self, shard: ShardId, finalization: &Finalization) {
        let seating = &mut self.mempool.steps.seating;
        if seating.is_news(shard, finalization.view)
            && finalization.is_signed(&self.host.network, shard, &mut self.rng)
        {
            seating.note_final(shard, finalization.view);
        }
    }

    /// Whether a seat's guest is yet to have it, and not one that has been retired.
    fn has_successor(&self, seat: ReplicaId) -> bool {
        let network = &self.host.network;
        let then = network.at(term::epoch_of_view(self.chain.latest_final_view()));
        let [holder, latest] =
            [then.unwrap_or(network), network].map(|it| it.replica(seat).map(|it| it.key));
        network.learner(seat).is_some() || holder != latest
    }

    /// Takes a message from a seat's guest. Returns whether it is to be handled like a peer's.
    pub(super) fn admits_from_guest(&mut self, guest: ReplicaId, message: &PeerMessage) -> bool {
        use PeerMessage::*;
        match *message {
            Amended(_) | Final(_) => return true,
            // A retired replica may read nothing more, but must be able to find out that it is retired.
            _ if !self.has_successor(guest.seat()) => {
                self.show_term([guest]);
                if matches!(message, Rejoin(_) | Waiting(_)) {
                    self.tell_epoch(guest);
                }
                return matches!(message, Epoch(_));
            }
            Epoch(_) | WantChain(_) | WantBlock(_) | WantChunk(_) | WantCustody(_)
            | WantHistory(..) | WantPiece(..) | WantIndex(..) | WantArchived | WantHorizon
            | WantGivenUp(_) => {
                return true;
            }
            Rejoin(nonce) => self.mempool.take_nonce(guest.index, nonce),
            Tip(view) if view.saturating_add(LEVEL_VIEWS) >= self.chain.tip().view => {
                self.term.ready_until[usize::from(guest.seat().index)] =
                    self.host.clock.elapsed() + REMINDER;
            }
            _ => {}
        }
        false
    }
}
