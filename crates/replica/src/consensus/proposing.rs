//! Leading a view: when to propose, and what.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use itertools::{Either, Itertools};
use tallyport_ledger::{Branch, Draft};
use tallyport_protocol::{
    Block, Digest, Inputs, MAX_LEGS, REPLICAS, leaders,
    wire::{Hindrance, MAX_ITEMS},
};

use super::engine::Reply;
use crate::{
    Plan,
    admission::Throttle,
    chain::{Sighting, WORKING_DEPTH},
    mempool::{Selection, Via},
    messages::PeerMessage,
    node::{Node, yield_now},
};

/// Smaller blocks would be mostly overhead. A request or a batch that is heavier goes in by itself.
const LEAST_ROOM: u32 = 500;

/// A view that this replica leads, and whose block is to be built now.
pub(crate) struct Turn {
    pub view: u64,
    pub parent: Digest,
    /// `None` if the engine has not asked yet.
    pub reply: Option<Reply<Digest>>,
}

/// A block of ours whose header has not been sent.
pub(crate) struct Built {
    block: Arc<Block>,
    draft: Draft,
    /// Its plan, if that has not been sent either.
    unsent: Option<Arc<Plan>>,
}

/// A block of up to this weight executes in about a millisecond. Sending its plan and its header
/// ahead of the leader's vote would gain no more than that, and wake every follower three times.
const LIGHT: u32 = 512;

impl Node {
    /// The two replicas that are likely to propose next.
    pub(crate) fn next_proposers(&self) -> [u8; 2] {
        let mut upcoming = self.upcoming_leaders();
        [(); 2].map(|()| upcoming.next().expect("the rotation has no end"))
    }

    /// The first two that a message from here can reach before they propose. A busy shard's leader
    /// proposes on time, and the news of that is itself a crossing late. The child of a full block is
    /// [built ahead](Self::turn_ahead), as soon as its leader has executed what we have.
    pub(crate) fn reachable_proposers(&self) -> [u8; 2] {
        let view = self.open_view();
        let parent = self.chain.newest_before(view);
        let is_built_ahead = self.planned_weight(view - 1).is_some_and(|it| self.is_full(it));
        let mut upcoming = self.upcoming_leaders().peekable();
        upcoming.next_if(|&leader| {
            let way_ms = self.network.way_ms(self.me, self.me.shard.replica(leader));
            let arrival = self.clock.elapsed() + Duration::from_millis(way_ms);
            (is_built_ahead && leader != self.me.index)
                || (way_ms > 0 && parent.is_busy && self.due_after(&parent, view) <= arrival)
        });
        [(); 2].map(|()| upcoming.next().expect("the rotation has no end"))
    }

    /// The first view whose block is not known to have been chosen.
    fn open_view(&self) -> u64 {
        let mut view =
            self.chain.next_open_view(self.consensus.view.max(self.chain.tip().view + 1));
        while self.planned_weight(view).is_some() {
            view = self.chain.next_open_view(view + 1);
        }
        view
    }

    /// The weight of a view's block, from the moment at which it has been executed here.
    fn planned_weight(&self, view: u64) -> Option<u32> {
        let built = self.consensus.ahead.1.as_ref().filter(|it| it.block.header.view == view);
        (self.chain.executed_proposal(view).map(|digest| self.chain.sighting(&digest).weight))
            .or_else(|| self.speculations.valid(view).map(|plan| plan.weight))
            .or_else(|| built.map(|it| it.block.inputs.weight()))
    }

    /// Without those that missed their last turn, or will be skipped in their next.
    fn upcoming_leaders(&self) -> impl Iterator<Item = u8> + use<> {
        let gone = (0..REPLICAS as u8).filter(|&index| self.is_gone(index));
        let absent = gone.fold(self.chain.tip().absent, |absent, index| absent | 1 << index);
        leaders::upcoming(self.me.shard, self.open_view(), absent)
    }

    /// The two reachable proposers, unless this replica is one of them and work can stay here.
    pub(crate) fn better_proposers(&self) -> Option<[u8; 2]> {
        let proposers = self.reachable_proposers();
        (!proposers.contains(&self.me.index) || !self.consensus.is_voting()).then_some(proposers)
    }

    /// When a block was proposed, by our monotonic clock. Going by its own time keeps the beat
    /// regular, so that others can foresee it, but its leader's clock may be wrong either way.
    fn birth(&self, block: &Sighting) -> Duration {
        let age = Duration::from_millis(self.date_ms().saturating_sub(block.time_ms));
        let earliest =
            block.arrived.saturating_sub(self.pace.interval() / 2 + self.pace.crossing());
        self.clock.elapsed().saturating_sub(age).clamp(earliest, block.arrived)
    }

    /// When this block's child in `view` is due, if there is work for it.
    pub(crate) fn due_after(&self, parent: &Sighting, view: u64) -> Duration {
        if self.is_full(parent.weight) {
            return parent.arrived;
        }
        self.birth(parent) + self.pace.interval_after(parent) + self.pace.vacancy(parent, view)
    }

    /// When to propose a child of `parent`, which has been executed: when it is due, unless the
    /// parent had no work and there is still none.
    pub(crate) fn proposal_time(&self, parent: Digest, view: u64) -> Duration {
        let (now, sighting) = (self.clock.elapsed(), self.chain.sighting(&parent));
        let has_work = |parent: Branch<'_>| {
            let sample = self.mempool.select(parent, (self.date_ms(), now), MAX_LEGS as u32, 0);
            !sample.is_empty() || self.inbox.has_batches(parent) || self.previews.any(now)
        };
        let paced = self.due_after(&sighting, view);
        if now < paced || sighting.is_busy || self.chain.on_branch(parent, has_work) == Some(true) {
            paced
        } else {
            paced.max(self.birth(&sighting) + self.pace.heartbeat())
        }
    }

    /// Whether a block is so large that waiting would not make its child any cheaper. One
    /// cooperative's share is less, unless blocks have had to shrink.
    pub(crate) fn is_full(&self, weight: u32) -> bool {
        fullness_percent(weight, self.room().min(self.limits.proposal_weight)) == 100
    }

    /// The weight of requests and deliveries that we would put in a block.
    fn room(&self) -> u32 {
        let room = self.pace.room(self.limits.proposal_weight);
        room.clamp(LEAST_ROOM, self.network.rules().block_weight)
    }

    /// The weight that each cooperative can count on in a block. While blocks have room, that is all of it.
    pub(crate) fn turn_weight(&self) -> u32 {
        // A shortage shows in this replica's own lag long before it does in a header.
        let is_short = self.chain.tip().grant.spare_percent == 0 || !self.pace.leeway().is_zero();
        let takers = if is_short { self.network.residents(self.me.shard).len() } else { 1 };
        self.room() / takers.max(1) as u32
    }

    /// Our turn, if it is next and the present view's block is full. Ours can then be built while
    /// the others vote on that one, which will nearly always be its parent.
    pub(crate) fn turn_ahead(&mut self) -> Option<Turn> {
        let view = self.consensus.view + 1;
        if leaders::leader(self.me.shard, view) != self.me.index || self.consensus.ahead.0 >= view {
            return None;
        }
        let (parent, weight) = match self.chain.executed_proposal(view - 1) {
            Some(digest) => (digest, self.chain.sighting(&digest).weight),
            None => self.speculations.valid(view - 1).map(|plan| (plan.digest, plan.weight))?,
        };
        (self.consensus.is_voting() && self.is_full(weight)).then_some(Turn {
            view,
            parent,
            reply: None,
        })
    }

    /// Builds a block, unless that was done ahead. If the engine has asked, proposes it.
    pub(crate) async fn take_turn(&mut self, Turn { view, parent, reply }: Turn) {
        let fits = |Built { block, .. }: &Built| {
            (block.header.view, block.header.parent) == (view, parent)
        };
        let built = match self.consensus.ahead.1.take().filter(fits) {
            None => self.build(view, parent).await,
            built => built,
        };
        match (reply, built) {
            (None, built) => self.consensus.ahead = (view, built),
            (Some(reply), Some(Built { block, draft, unsent })) => {
                let (weight, requests, room) =
                    (block.inputs.weight(), block.inputs.requests.len(), self.room());
                tracing::debug!(view, beat_ms = block.header.beat_ms, weight, requests, room, spare = block.header.grant.spare_percent, pace = ?self.pace, "proposing");
                let header = PeerMessage::Proposal(Box::new(block.header.clone()));
                match unsent.map(PeerMessage::Plan) {
                    Some(plan) => self.ballots.send_with_vote(view, vec![plan, header]),
                    None => self.post.to_shard(&header),
                }
                reply.send(self.chain.add_own(block, draft, &self.log, self.clock.elapsed()));
            }
            // Without an answer the engine gives the view up at once.
            (Some(_), None) => {}
        }
    }

    async fn build(&mut self, view: u64, parent: Digest) -> Option<Built> {
        // The first try trusts what is waiting. The second checks each source by itself.
        for is_wary in [false, true] {
            let plan = Arc::new(self.plan(view, parent, is_wary)?);
            let unsent = (plan.inputs.weight() <= LIGHT).then(|| plan.clone());
            if unsent.is_none() {
                // The plan leaves first, so that the others work on it while we do.
                self.post.to_shard(&PeerMessage::Plan(plan.clone()));
                yield_now().await;
            }
            let Self { network, me, rng, .. } = self;
            let takes_tags = self.trust.takes_tags(self.clock.elapsed());
            let keys = takes_tags.then_some(&self.tag_keys);
            let inputs = plan.inputs.verify_as_leader(network, me.shard, &plan.proofs, keys, rng);
            let Ok(inputs) = inputs else { continue };
            let execute = |parent: Branch<'_>| parent.execute(view, plan.time_ms, inputs);
            let draft =
                self.chain.on_branch_or(parent, self.speculations.draft(parent), execute)?;
            self.clock.worked(plan.inputs.weight(), plan.inputs.requests.len());
            self.relayer.overhear(&plan.proofs);
            let (header, Plan { inputs, proofs, .. }) =
                (draft.header().clone(), Arc::unwrap_or_clone(plan));
            if takes_tags {
                self.trust.took(view, proofs);
            }
            return Some(Built { block: Arc::new(Block { header, inputs }), draft, unsent });
        }
        None
    }

    /// Gives the next leader up to a block of the requests that ours had no room for. Each is with only
    /// two replicas, so it could otherwise wait a whole round while other leaders had nothing to propose.
    fn hand_over(&mut self, view: u64, left_out: Selection) {
        let now = self.clock.elapsed();
        self.setbacks.deferred("block_full", left_out.len());
        for ((submitter, _), _) in &left_out {
            self.held_back.note(*submitter, Hindrance::BlocksFull, now);
        }
        let next = leaders::upcoming(self.me.shard, view + 1, self.chain.tip().absent).next();
        let (own, copies): (Vec<_>, Vec<_>) =
            left_out.into_iter().partition_map(|((_, via), it)| {
                if via == Via::Client { Either::Left(it) } else { Either::Right(it) }
            });
        let own = own.chunks(MAX_ITEMS).map(|it| PeerMessage::Requests(it.to_vec()));
        let copies = copies.chunks(MAX_ITEMS).map(|it| PeerMessage::SecondHand(it.to_vec()));
        copies.chain(own).for_each(|message| self.post.to_peers(next, &message));
    }

    fn plan(&mut self, view: u64, parent: Digest, is_wary: bool) -> Option<Plan> {
        let (room, now, time_ms) = (self.room(), self.clock.elapsed(), self.date_ms());
        let throttle = Throttle::new(self.history.health());
        let Self { network, chain, mempool, previews, inbox, rng, me, .. } = self;
        let nonces = self.nonces.iter().flatten().copied().collect();
        let inputs = Inputs { nonces, fullness_percent: 100, ..Inputs::default() };
        let mut plan = Plan { view, parent, time_ms, inputs, proofs: Vec::new() };
        let mut left_out = Vec::new();
        chain.on_branch_or(parent, self.speculations.draft(parent), |parent| {
            plan.inputs.ahead_ms = parent.header().ahead_of_ms(time_ms);
            // Half, since the others may have seen less become final than we have.
            if parent.header().height >= chain.tip().height + WORKING_DEPTH / 2
                || throttle.is_shut()
            {
                return;
            }
            if is_wary {
                inbox.purge(network, me.shard, now, rng);
            }
            // Deliveries and requests each have half of the room, and whatever the other leaves.
            let mut slices = inbox.select(parent, room, view);
            if slices.iter().map(|slice| slice.delivery.weight()).sum::<u32>() > room / 2 {
                let waiting = mempool.select(parent, (time_ms, now), room / 2, view);
                let weight = waiting.iter().map(|(_, signed)| signed.request.weight()).sum();
                slices = inbox.select(parent, room.saturating_sub(weight), view);
            }
            (plan.inputs.deliveries, plan.proofs) =
                slices.into_iter().map(|slice| (slice.delivery, slice.proof)).unzip();
            let delivered = plan.inputs.delivery_weight();
            let left = throttle.of(room.saturating_sub(delivered).max(room / 2));
            let mut selection = mempool.select(parent, (time_ms, now), left, view);
            let selected = selection.len();
            mempool.screen(&mut selection, network, now, rng);
            if is_wary {
                mempool.blame(&mut selection, network, now, rng);
            }
            self.setbacks.dropped("bad_signature", selected - selection.len());
            plan.inputs.requests = selection.into_iter().map(|(_, signed)| signed).collect();
            let weight = plan.inputs.weight();
            plan.inputs.fullness_percent =
                fullness_percent(weight, room).max(fullness_percent(weight - delivered, left));
            if plan.inputs.fullness_percent == 100 {
                let mut next = mempool.select(parent, (time_ms, now), 2 * left, view);
                let taken =
                    BTreeSet::from_iter(plan.inputs.requests.iter().map(|it| it.request.key));
                next.retain(|(_, signed)| !taken.contains(&signed.request.key));
                left_out = next;
            }
            previews.select(network, parent, now, &mut plan);
        })?;
        self.hand_over(view, left_out);
        self.pulse.planning(view);
        self.proposer.amend(&mut plan);
        Some(plan)
    }
}

/// Requests and batches come whole, so three quarters of the room count as all of it.
fn fullness_percent(weight: u32, room: u32) -> u8 {
    (u64::from(weight) * 100)
        .checked_div(u64::from(room) * 3 / 4)
        .map_or(100, |it| it.min(100) as u8)
}
