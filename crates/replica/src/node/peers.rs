//! Which part each message from a replica is for.

use futures::FutureExt;
use tallyport_archive::{
    history::{Custody, Offer, Reach, Want},
    segment::unpack,
};

use tallyport_protocol::{
    Fork, Frame, ReplicaId, SignedRequest, Slice, decode, term,
    wire::{Chunk, ChunkRequest},
};

use super::{Done, Node, chores::Asker, forks};
use crate::{
    admission::Account,
    mempool::Arrived,
    messages::{Envelope, PeerMessage, SLICE_BYTES},
    relay,
    sync::{self, FinalBlock, Sequel},
};

impl Node {
    /// A frame that does not decode is dropped like one that was lost.
    pub(super) fn on_replica(&mut self, sender: ReplicaId, frame: &[u8]) {
        let is_peer = sender.shard == self.host.me.shard;
        match (is_peer || frame.len() <= SLICE_BYTES).then(|| decode(frame)) {
            Some(Ok(message)) if sender.is_guest() && !self.admits_from_guest(sender, &message) => {
            }
            Some(Ok(PeerMessage::Epoch(epoch))) => {
                self.on_epoch(sender, epoch);
                self.show_term_to(sender);
            }
            Some(Ok(PeerMessage::Amended(enactment))) => self.on_amended(sender, &enactment),
            Some(Ok(PeerMessage::Fenced(_))) => {}
            Some(Ok(PeerMessage::Rekeys(news))) => {
                let reply = self.on_rekeys(&news).map(PeerMessage::Rekeys);
                self.post.deliver(reply.map(|it| Envelope::to_outsider(sender, it)));
            }
            Some(Ok(message)) if !is_peer => self.on_outsider(sender, message, frame.len()),
            Some(Ok(message)) if sender != self.host.me => {
                self.on_peer(sender, message, frame.len())
            }
            _ => self.host.setbacks.dropped("malformed", 1),
        }
    }

    fn on_outsider(&mut self, sender: ReplicaId, message: PeerMessage, frame_bytes: usize) {
        match message {
            PeerMessage::Slice(slice) => self.on_slice(sender, slice, frame_bytes),
            PeerMessage::Previews(previews) => self.on_previews(sender, previews),
            PeerMessage::Subscribe(wanted) => {
                let past = (self.storage.history(), self.chain.ledger().catalog());
                let is_voting = self.consensus.is_voting();
                self.post
                    .deliver(self.relay.subscribe(&self.host, past, is_voting, sender, wanted));
            }
            PeerMessage::WantReach => self.on_want_reach(sender),
            PeerMessage::WantTerm(epoch) => self.on_want_term(sender, epoch),
            PeerMessage::Final(finalization) => self.on_term_of(sender.shard, &finalization),
            PeerMessage::Step(step) => self.on_step(step, false),
            PeerMessage::Seen(seen) => self.sync.on_seen(sender, seen),
            PeerMessage::Proofs(blocks) => {
                self.relay.take_proofs(sender, blocks, self.host.clock.elapsed(), &mut self.rng);
            }
            _ => self.host.setbacks.dropped("malformed", 1),
        }
    }

    fn on_peer(&mut self, sender: ReplicaId, message: PeerMessage, frame_bytes: usize) {
        use PeerMessage::*;
        let (peer, now) = (sender.index, self.host.clock.elapsed());
        if matches!(message, Rejoin(_) | Back) {
            self.on_started(peer);
            self.show_term_to(sender);
        }
        if matches!(message, Chain(_) | Pruned) {
            self.sync.heard_answer(sender, frame_bytes, now);
        }
        // It may be about to go on from a snapshot, which has none.
        if matches!(message, Rejoin(_) | WantChunk(ChunkRequest::Start { .. })) {
            self.offer_jumps(peer);
        }
        let Self { host, post, chain, mempool, pacemaker, sync, storage, rng, .. } = self;
        match message {
            // The engine stays in its view, so that its open questions do not pile up.
            Engine(..) if self.halt.fork.is_some() => {}
            // One that ran before its replica had to rejoin hears as little as one that has yet to start.
            Engine(channel, bytes) if sync.is_rejoining() && self.consensus.is_voting() => {
                sync.overhear(peer, channel, bytes);
            }
            Engine(channel, bytes) => {
                let unheard =
                    self.with_consensus(|it, cx| it.on_engine_message(cx, peer, channel, bytes));
                unheard.into_iter().for_each(|bytes| self.sync.overhear(peer, channel, bytes));
            }
            Plan(plan) => self.with_consensus(|it, cx| it.on_plan(cx, peer, plan, frame_bytes)),
            Proposal(header) => self.with_consensus(|it, cx| it.on_proposal(cx, peer, *header)),
            Hearsay(signer, vote) => self.consensus.on_hearsay(host, signer, vote),
            Waiting(waiting) => self.with_consensus(|it, cx| it.on_waiting(cx, peer, waiting)),
            Prompt(view) => self.with_consensus(|it, cx| it.on_prompt(cx, view)),
            Back => self.with_consensus(|it, cx| it.on_back(cx, peer)),
            WantProposal(view) => self.with_consensus(|it, cx| it.on_want_proposal(cx, peer, view)),
            WantSliceProofs(view) => self.consensus.on_want_slice_proofs(post, peer, view, now),
            SliceProofs(view, proofs) => {
                self.with_consensus(|it, cx| {
                    it.on_slice_proofs(cx, peer, view, proofs, frame_bytes)
                });
            }

            Pressure(wish_ms) => pacemaker.heard_pressure(peer, wish_ms),
            Clock(unix_ms) => pacemaker.heard_clock(peer, unix_ms, unix_ms, &*host.clock),
            FastClock(unix_ms, reached_ms) => {
                pacemaker.heard_clock(peer, unix_ms, reached_ms, &*host.clock)
            }

            HasJumps(digest) => self.on_has_jumps(peer, digest),
            Jumps(jumps) => self.on_jumps(sender, jumps),

            Frames(frames) => self.on_frames(peer, frames),
            Previews(previews) => self.on_previews(sender, previews),
            Slice(slice) => self.on_slice(sender, slice, frame_bytes),
            Tags(view, tags) => self.relay.keep_tags(peer, view, tags),
            Final(finalization) => self.on_finalization(*finalization),
            Step(step) => self.on_step(step, true),
            Subscribe(_) | Proofs(_) | WantReach | Seen(_) | Epoch(_) | Amended(_) | Fenced(_)
            | Rekeys(_) | WantTerm(_) => {}

            Rejoin(nonce) => {
                mempool.take_nonce(peer, nonce);
                if host.network.epoch() > 0 {
                    post.to_peers([peer], &Epoch(host.network.proved().epoch()));
                }
                pacemaker.peer_is_rejoining(now);
                if let Some(notarization) = chain.notarization() {
                    post.to_peers([peer], &Notarized(notarization.clone().into()));
                }
                post.to_peers([peer], &Tip(chain.tip().view));
            }
            Tip(view) => sync.on_tip(chain, peer, view, now),
            Notarized(notarization) => sync.on_notarized(host, chain, peer, &notarization, rng),
            WantBlock(digest) => post.deliver(sync::blocks_for(chain, peer, digest)),
            Block(block) => sync.on_block(host, chain, block),
            WantChain(after) => self.on_want_chain(peer, after),
            Chain(blocks) => self.on_chain(peer, blocks),
            WantCustody(wanted) => self.on_want_custody(peer, wanted),
            Custody(custody) => sync.heard_custody(chain, peer, custody),
            Landmark(block, certificate) => sync.heard_landmark(host, (block, certificate), rng),
            Pruned => self.ask_for_state(peer, self.chain.tip().height + 1),
            WantChunk(request) => self.export(Asker::Peer(sender), request),
            Chunk(chunk) => self.on_chunk(peer, chunk),

            Upgrade(message) => post.deliver(storage.aftercare().answer(chain, peer, &message)),

            WantHistory(start, end) => self.on_want_history(peer, Want::Blocks(start..end)),
            WantPiece(first, sent) => self.on_want_history(peer, Want::Piece(first, sent)),
            WantIndex(carrier, digest) => self.on_want_history(peer, Want::Index(carrier, digest)),
            WantArchived => post.to_peers([peer], &Archived(storage.history().archived_below())),
            WantHorizon => self.on_want_history(peer, Want::Horizon),
            WantGivenUp(number) => self.on_want_history(peer, Want::GivenUp(number)),
            GivenUp(number) => storage.history().heard(peer, Offer::GivenUp(number)),
            Horizon(below) => storage.history().heard(peer, Offer::Horizon(below)),
            History(blocks) => storage.history().heard(peer, Offer::Blocks(blocks)),
            PackedHistory(bytes) => {
                let blocks = unpack(&host.network, host.me.shard, bytes).unwrap_or_default();
                storage.history().heard(peer, Offer::Blocks(blocks));
            }
            Piece(piece) => storage.history().heard(peer, Offer::Piece(piece)),
            Index(index) => storage.history().heard(peer, Offer::Index(index)),
            Archived(below) => storage.history().heard(peer, Offer::Archived(below)),
        }
    }

    /// A proof that we have verified may be of a block that a resume has since undone. The final state has none of
    /// those, or the resume would have been refused. We know of the resume, since it names the sender's key.
    fn on_want_reach(&mut self, sender: ReplicaId) {
        let (Self { host, post, chain, relay, .. }, shard) = (&*self, sender.shard);
        let is_kept =
            |&view: &u64| host.network.check_kept(shard, term::epoch_of_view(view), view).is_ok();
        let views = [relay.heard_view(shard), chain.logged_view_of(shard)];
        let view = views.into_iter().filter(is_kept).max().unwrap_or(0);
        post.deliver([Envelope::to_outsider(
            sender,
            PeerMessage::Seen(chain.seen_of(shard, view)),
        )]);
        // It has just started, and must not take slices under our retired keys.
        if host.network.term_epoch(host.me.shard) > 0 {
            self.tell_epoch(sender);
        }
    }

    fn on_frames(&mut self, peer: u8, frames: Vec<Frame>) {
        let now = (self.chain.ledger().settled(), self.schedule().date_ms());
        self.mempool.take_frames(&self.host, now, peer, frames, &mut self.rng);
    }

    fn on_previews(&mut self, sender: ReplicaId, previews: Vec<SignedRequest>) {
        let Self { host, post, chain, mempool, .. } = self;
        let schedule = self.pacemaker.schedule(chain, &*host.clock, self.consensus.progress());
        post.deliver(mempool.take_previews(host, schedule, sender, previews));
    }

    fn on_slice(&mut self, sender: ReplicaId, slice: Box<Slice>, frame_bytes: usize) {
        if slice.delivery.epoch > self.host.network.epoch() {
            return self.tell_epoch(sender);
        }
        let Self { host, post, chain, mempool, rng, .. } = self;
        let arrived = Arrived { sender, slice, frame_bytes, when: host.clock.elapsed() };
        if mempool.hears_slice(host, &arrived) {
            post.deliver(relay::acknowledgement(chain, sender, &arrived.slice.delivery));
            let schedule = self.pacemaker.schedule(chain, &*host.clock, self.consensus.progress());
            post.deliver(mempool.take_slice(
                host,
                schedule,
                chain.ledger().settled(),
                arrived,
                rng,
            ));
        }
    }

    fn on_chain(&mut self, peer: u8, blocks: Vec<FinalBlock>) {
        let Self { host, chain, sync, rng, .. } = self;
        let (next, is_superseded) = (chain.tip().height + 1, chain.is_superseded(&host.network));
        if sync::are_forgeable(host, &blocks) {
            // Only a later state, which present keys certify, can take this replica past such blocks.
            return self.ask_for_state(peer, next);
        }
        let counts = |it: &Fork| !it.0[1].certified.is_in_doubt(&host.network);
        match chain.forked_by(&blocks) {
            Some(fork) if counts(&fork) && forks::holds(host, &fork, rng) => {
                self.on_fork(Some(fork.into()))
            }
            Some(_) if is_superseded => {}
            _ => {
                let is_empty = blocks.is_empty();
                let lost_vote = sync.on_chain(host, chain, peer, blocks, rng);
                if is_empty && is_superseded {
                    // The later term's block may be no higher than the tip.
                    self.ask_for_state(peer, 0);
                }
                return self.on_lost_vote(lost_vote);
            }
        }
        if is_superseded {
            self.ask_for_state(peer, next);
        }
    }

    fn on_chunk(&mut self, peer: u8, chunk: Option<Box<Chunk>>) {
        let was_in_doubt = self.chain.is_in_doubt(&self.host.network);
        // A halt can end only while the tip is the one that it was for.
        if was_in_doubt && self.halt.is_for_a_fork() {
            return;
        }
        match self.sync.on_chunk(&self.host, &mut self.chain, peer, chunk, &mut self.rng) {
            Sequel::Nothing => {}
            Sequel::Ask(next) => self.post.to_peers([peer], &PeerMessage::WantChunk(next)),
            Sequel::Jumped => {
                if was_in_doubt {
                    self.storage.history().doubt();
                }
                self.follow_tip();
                self.storage.jumped(&self.chain);
            }
        }
    }

    fn on_want_chain(&mut self, peer: u8, after: u64) {
        let Self { host, post, chain, storage, sync, admission, .. } = self;
        let Some(answer) = sync.on_want_chain(host, chain, storage, post, peer, after) else {
            return;
        };
        let timed = admission.timed(Account::Peer(peer), Reach::Disk, host.clock.clone(), answer);
        self.chores.start(
            timed.map(move |(bill, sent)| sent.map(|()| Done::billed(bill, Done::ChainSent(peer)))),
        );
    }

    fn on_want_custody(&mut self, peer: u8, wanted: Custody) {
        let Self { host, chain, storage, sync, admission, .. } = self;
        let Some(read) = sync.on_want_custody(chain, storage.history(), peer, wanted) else {
            return;
        };
        let timed = admission.timed(Account::Peer(peer), Reach::Store, host.clock.clone(), read);
        self.chores.start_in_background(
            timed.map(move |(bill, held)| Ok(Done::billed(bill, Done::Vouched(peer, held)))),
        );
    }

    fn on_want_history(&mut self, peer: u8, want: Want) {
        let Self { host, chain, storage, sync, admission, .. } = self;
        let Some(read) = sync.on_want_history(chain, storage.history(), peer, want) else { return };
        let timed = admission.timed(Account::Peer(peer), Reach::Store, host.clock.clone(), read);
        self.chores.start_in_background(
            timed.map(move |(bill, offer)| Ok(Done::billed(bill, Done::Offered(peer, offer)))),
        );
    }

    fn ask_for_state(&mut self, peer: u8, min_height: u64) {
        let Self { host, post, chain, sync, .. } = self;
        post.deliver(sync.ask_for_custody(chain, peer));
        post.deliver(sync.on_pruned(chain, min_height, peer, host.clock.elapsed()));
    }
}
