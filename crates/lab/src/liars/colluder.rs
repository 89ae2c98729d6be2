//! What a liar does for the [`Strategy`] in force. It comes before its own lies, and spares its
//! accomplices.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{
    Digest, FAULTS, Frame, Header, REPLICAS, ReplicaId, RequestKey, ShardId, SignedRequest, Vote,
    VoteKind, leaders, wire::ToClient,
};
use tallyport_replica::{
    Plan,
    messages::{Channel, PeerMessage, read_vote},
};

use super::{Liar, Strategy, leader::keep_deliveries, plot::Cue, remember};

/// How many of the latest views in which the shell has voted are remembered.
const USURPED: usize = 256;

/// A stream is behind when a block finds this many of its batches waiting.
const BACKLOG: u64 = 4;

/// The time between two drops of a trickle, in leader timeouts: just too short to pass for a halt.
const DRIP_TIMEOUTS: u32 = 4;

/// How many drops may wait for each peer. The rest are never sent.
const DROPS: u32 = 16;

/// A clock's reading that no correct one will reach, and that can still be added to.
const FAR_AHEAD_MS: u64 = 1 << 60;

#[derive(Default)]
pub(super) struct Memory {
    /// The views in which the shell has voted in the replica's place.
    usurped: BTreeMap<u64, ()>,
    /// The latest view in which the replica has voted.
    voted_in: u64,
    stall: Stall,
    /// When each peer gets the last of the certificates that wait for it.
    last_drop: [Duration; REPLICAS],
    /// When each may next be given a final block.
    next_lesson: [Duration; REPLICAS],
}

/// What it takes to draw views out.
#[derive(Default)]
struct Stall {
    /// The latest view that each correct peer has given up on.
    quit: [u64; REPLICAS],
    /// The latest view that the shell gave up on after them, when, and how long after the one before.
    ended: (u64, Duration, Duration),
    /// The latest view in which the replica's vote to finalize was let out.
    finalized_in: u64,
}

/// What becomes of a message that the replica sends.
pub(super) enum Fate {
    Sent,
    Delayed(Duration),
    Dropped,
}

impl Liar {
    /// Reacts to a message from a replica that is no accomplice. Returns whether ours may hear it.
    pub(super) fn spy_on(&mut self, from: ReplicaId, message: &PeerMessage) -> bool {
        let leads = |view| from == self.me.shard.replica(leaders::leader(self.me.shard, view));
        match message {
            PeerMessage::Rejoin(nonce) => self.notice(Cue::Restart(*nonce)),
            PeerMessage::WantChain(_)
            | PeerMessage::WantChunk(_)
            | PeerMessage::WantHistory(..) => {
                self.notice(Cue::CatchUp);
            }
            PeerMessage::Plan(plan) if leads(plan.view) => return !self.boycott(plan),
            PeerMessage::Proposal(header) if leads(header.view) => {
                self.endorse_if_ahead(header);
                return !self.is_usurped(header.view);
            }
            PeerMessage::Engine(..) if self.script.follows(Strategy::Stall) => {
                let vote = self.vote_in(message).filter(|vote| vote.kind == VoteKind::Nullify);
                vote.into_iter().for_each(|vote| self.quit_after(from.index, vote.view));
            }
            PeerMessage::Slice(slice) => return !self.chokes(slice.delivery.source),
            _ => {}
        }
        true
    }

    /// Sends an accomplice all that the replica has for it, but for votes that the shell has cast
    /// otherwise.
    pub(super) fn confide(&mut self, to: ReplicaId, message: &PeerMessage) {
        if !self.vote_in(message).is_some_and(|vote| self.withholds(&vote)) {
            self.send(to, message);
        }
    }

    /// Decides on a message to a replica that is no accomplice, and may change it.
    pub(super) fn intercept(&mut self, to: ReplicaId, message: &mut PeerMessage) -> Fate {
        let (slack, heartbeat) = (self.slack(), self.heartbeat());
        if let Some(vote @ Vote { view, kind, .. }) = self.vote_in(message) {
            self.colluder.voted_in = self.colluder.voted_in.max(view);
            return match kind {
                _ if self.withholds(&vote) => Fate::Dropped,
                VoteKind::Finalize { .. } => {
                    self.colluder.stall.finalized_in = view;
                    self.trickle(to)
                }
                _ => Fate::Sent,
            };
        }
        match message {
            PeerMessage::Engine(..) if self.plays(Strategy::Stall) => Fate::Dropped,
            PeerMessage::Proposal(_) if self.plays(Strategy::Stall) => {
                // The two that get nothing give up early, and that is one too few to end the view.
                let peers = self.me.shard.replicas().filter(|&id| id != self.me);
                let mut shown = peers.filter(|&id| !self.is_accomplice(id)).take(FAULTS + 1);
                if shown.any(|id| id == to) { Fate::Sent } else { Fate::Dropped }
            }
            PeerMessage::Engine(..) if self.script.follows(Strategy::Trickle) => self.trickle(to),
            PeerMessage::Engine(..) => self.dawdle(slack * 2 / 5),
            PeerMessage::Tags(..) if self.plays(Strategy::Trickle) => Fate::Dropped,
            PeerMessage::Chain(blocks) if self.plays(Strategy::Trickle) => {
                let first = blocks.iter().position(|(_, certificate)| certificate.is_some());
                blocks.truncate(first.map_or(0, |first| first + 1));
                self.ration_lesson(to, !blocks.is_empty())
            }
            PeerMessage::Slice(slice) => {
                let other =
                    if to.shard == self.me.shard { slice.delivery.source } else { to.shard };
                if self.chokes(other) { Fate::Dropped } else { self.dawdle(heartbeat) }
            }
            PeerMessage::Frames(frames) => {
                self.leave_out(frames);
                self.dawdle(heartbeat)
            }
            PeerMessage::Proofs(blocks) => {
                for block in blocks {
                    block.proofs.retain(|proof| !self.spites(proof.decision.key));
                }
                if self.chokes(to.shard) { Fate::Dropped } else { self.dawdle(heartbeat) }
            }
            PeerMessage::Pressure(wish_ms) if self.plays(Strategy::Dawdle) => {
                *wish_ms = u16::MAX;
                Fate::Sent
            }
            PeerMessage::Clock(_) | PeerMessage::FastClock(..) => {
                if self.plays(Strategy::PushTime) {
                    *message = PeerMessage::Clock(FAR_AHEAD_MS);
                } else if self.plays(Strategy::HoldTime) {
                    *message = PeerMessage::Clock(0);
                }
                Fate::Sent
            }
            _ => Fate::Sent,
        }
    }

    /// The same for a message to a client. A block whose decisions are all kept back is still
    /// announced, so that the client sees no silence.
    pub(super) fn intercept_answer(&mut self, message: &mut ToClient) -> Fate {
        if let ToClient::Decisions { proofs, .. } = message {
            proofs.retain(|proof| !self.spites(proof.decision.key));
        }
        match message {
            // The lab's own questions about who leads and who votes are answered at once.
            ToClient::Status(..) => Fate::Sent,
            _ => self.dawdle(self.heartbeat()),
        }
    }

    /// How long it waits before it proposes.
    pub(super) fn procrastinate(&mut self, view: u64) -> Duration {
        let (ended, _, length) = self.colluder.stall.ended;
        if ended + 1 == view && self.plays(Strategy::Stall) {
            // A view that is drawn out lasts up to three times a leader's allowance.
            return length / 4;
        }
        if self.plays(Strategy::Dawdle) { self.tolerated_delay() } else { Duration::ZERO }
    }

    /// For how long it can hold a block back, and keep its view even in a quick shard.
    pub(super) fn tolerated_delay(&self) -> Duration {
        Duration::from_millis(self.network.timing().block_interval_ms.into()) + self.slack() * 3 / 5
    }

    /// Takes out of its own plan whatever would do a victim good.
    pub(super) fn rig(&mut self, Plan { inputs, proofs, .. }: &mut Plan) {
        if self.plays(Strategy::Filibuster) {
            (*inputs, *proofs) = Default::default();
        }
        self.leave_out(&mut inputs.frames);
        keep_deliveries(inputs, proofs, |source| !self.chokes(source));
    }

    /// Votes to nullify a correct leader's view, if its plan would do a victim good.
    fn boycott(&mut self, Plan { view, inputs, .. }: &Plan) -> bool {
        let behind = inputs.deliveries.iter().find(|d| d.sent.saturating_sub(d.first) >= BACKLOG);
        behind.inspect(|delivery| self.notice(Cue::Backlog(delivery.source)));
        let is_starved = |signed: &SignedRequest| {
            self.script.spites(&self.network, signed.request.key) == Some(Strategy::Starve)
        };
        let is_unwanted = (inputs.requests().any(is_starved) && self.plays(Strategy::Starve))
            || self.plays(Strategy::Filibuster)
            || inputs.deliveries.iter().any(|delivery| self.chokes(delivery.source));
        if is_unwanted {
            self.usurp(*view, &[VoteKind::Nullify]);
        } else if self.plays(Strategy::Stall) {
            self.usurp(*view, &[]);
        }
        self.is_usurped(*view)
    }

    /// Votes for a block that only a replica whose clock is ahead would vote for.
    fn endorse_if_ahead(&mut self, header: &Header) {
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        if header.time_ms > self.clock.unix_ms() + tolerance_ms && self.plays(Strategy::PushTime) {
            let (parent_view, block) = (header.parent_view, header.digest());
            let kinds = [
                VoteKind::Notarize { parent_view, block },
                VoteKind::Finalize { parent_view, block },
            ];
            self.usurp(header.view, &kinds);
        }
    }

    /// Casts these votes in the replica's place, unless either has voted in that view.
    fn usurp(&mut self, view: u64, kinds: &[VoteKind]) {
        if view > self.colluder.voted_in && !self.is_usurped(view) {
            remember(&mut self.colluder.usurped, view, (), USURPED);
            kinds.iter().for_each(|&kind| self.cast(view, kind));
        }
    }

    /// Helps to nullify a view once so many correct peers have given it up that it is lost anyway.
    fn quit_after(&mut self, peer: u8, view: u64) {
        let now = self.clock.elapsed();
        let Stall { quit, ended, finalized_in } = &mut self.colluder.stall;
        quit[usize::from(peer)] = view;
        let is_lost = quit.iter().filter(|&&quit| quit == view).count() > FAULTS;
        if is_lost && view > *finalized_in {
            if view > ended.0 {
                *ended =
                    (view, now, if view == ended.0 + 1 { now - ended.1 } else { Duration::ZERO });
            }
            if !self.is_ours(view) && self.plays(Strategy::Straggle) {
                self.cast(view, VoteKind::Notarize { parent_view: 0, block: Digest::ZERO });
            }
            self.overrule(view, VoteKind::Nullify);
        }
    }

    /// Casts this vote, and lets out no more of the replica's in that view.
    pub(super) fn overrule(&mut self, view: u64, kind: VoteKind) {
        remember(&mut self.colluder.usurped, view, (), USURPED);
        self.cast(view, kind);
    }

    fn cast(&mut self, view: u64, kind: VoteKind) {
        self.send_to_shard(&self.signed(&Vote { shard: self.me.shard, zero: 0, view, kind }));
    }

    /// Whether nobody gets this vote of the replica's. A leader's vote is what names its proposal.
    fn withholds(&mut self, &Vote { shard, view, kind, .. }: &Vote) -> bool {
        let names_proposal = matches!(kind, VoteKind::Notarize { .. })
            && leaders::leader(shard, view) == self.me.index;
        self.is_usurped(view) || (!names_proposal && self.plays(Strategy::Stall))
    }

    fn is_usurped(&self, view: u64) -> bool {
        self.colluder.usurped.contains_key(&view)
    }

    pub(super) fn vote_in(&self, message: &PeerMessage) -> Option<Vote> {
        let PeerMessage::Engine(Channel::Votes, bytes) = message else { return None };
        read_vote(self.me.shard, bytes).map(|(_, vote, _)| vote)
    }

    fn trickle(&mut self, to: ReplicaId) -> Fate {
        if !self.plays(Strategy::Trickle) {
            return Fate::Sent;
        }
        let (now, drip) = (self.clock.elapsed(), self.drip_period());
        let last = &mut self.colluder.last_drop[usize::from(to.index)];
        if *last > now + drip * DROPS {
            return Fate::Dropped;
        }
        *last = now.max(*last) + drip;
        Fate::Delayed(*last - now)
    }

    /// A peer that asks is never told that there is nothing new, and gets one block for each drip.
    fn ration_lesson(&mut self, to: ReplicaId, is_news: bool) -> Fate {
        let (now, drip) = (self.clock.elapsed(), self.drip_period());
        let next = &mut self.colluder.next_lesson[usize::from(to.index)];
        if !is_news || now < *next {
            return Fate::Dropped;
        }
        *next = now + drip;
        Fate::Sent
    }

    fn dawdle(&mut self, by: Duration) -> Fate {
        if self.plays(Strategy::Dawdle) { Fate::Delayed(by) } else { Fate::Sent }
    }

    fn leave_out(&mut self, frames: &mut Vec<Frame>) {
        let network = self.network.clone();
        frames.retain_mut(|frame| {
            *frame = frame.only(&network, |_, signed| !self.spites(signed.request.key));
            frame.requests().next().is_some()
        });
    }

    fn spites(&mut self, key: RequestKey) -> bool {
        self.script.spites(&self.network, key).is_some_and(|strategy| self.plays(strategy))
    }

    fn chokes(&mut self, other: ShardId) -> bool {
        self.script.chokes(&self.network, self.me.shard, other) && self.plays(Strategy::Choke)
    }

    /// Whether a strategy is in force, which then counts as played.
    pub(super) fn plays(&mut self, strategy: Strategy) -> bool {
        let is_in_force = self.script.follows(strategy);
        if is_in_force {
            *self.tally.played.entry(strategy).or_default() += 1;
        }
        is_in_force
    }

    fn notice(&mut self, cue: Cue) {
        self.script.notice(cue, self.clock.elapsed());
        self.follow_script();
    }

    /// Takes up the lies of the strategies that are in force now.
    pub(super) fn follow_script(&mut self) {
        if self.script.advance(self.clock.unix_ms(), self.clock.elapsed()) {
            let strategies = self.script.in_force().clone();
            tracing::debug!(me = %self.me, ?strategies, "colluding");
            self.lies.clone_from(&self.own_lies);
            for strategy in strategies {
                self.lies.extend(strategy.lies());
                self.plays(strategy);
            }
        }
    }

    fn heartbeat(&self) -> Duration {
        Duration::from_millis(self.network.timing().heartbeat_ms.into())
    }

    pub(super) fn leader_timeout(&self) -> Duration {
        Duration::from_millis(self.network.timing().leader_timeout_ms.into())
    }

    /// How late a leader may be.
    pub(super) fn slack(&self) -> Duration {
        self.leader_timeout() - self.heartbeat()
    }

    fn drip_period(&self) -> Duration {
        self.leader_timeout() * DRIP_TIMEOUTS
    }
}
