//! Leading a view: building a block, and proposing it.

use std::sync::Arc;

use rand::RngExt;
use tallyport_ledger::{Branch, Draft};
use tallyport_protocol::{
    Block, Digest, Frame, Inputs, REPLICAS, Request, Salt, leaders, wire::MAX_ITEMS,
};

use super::{Consensus, Context};
use crate::{
    Plan,
    admission::Throttle,
    chain::{WORKING_DEPTH, work::work_of},
    host::{Host, chores::yield_now, timeline::Step},
    mempool::Filling,
    messages::PeerMessage,
};

/// A view that this replica leads, and whose block is to be built now.
pub(crate) struct Turn {
    pub view: u64,
    pub(super) parent: Digest,
    pub(super) stage: Stage,
}

/// What is done with a block once it is built.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// It is kept until the engine asks.
    Ahead,
    /// It is proposed [early](super::early).
    Early,
    /// It is proposed, and gets our vote.
    Asked,
}

/// A block of ours whose header has not been sent.
pub(super) struct Built {
    block: Arc<Block>,
    weight: u32,
    draft: Draft,
}

impl Built {
    pub fn view_and_weight(&self) -> (u64, u32) {
        (self.block.header.view, self.weight)
    }
}

/// A block of up to this weight executes in about a millisecond. Sending its plan and its header
/// ahead of the leader's vote would gain no more than that, and wake every follower three times.
const LIGHT: u32 = 512;

impl Consensus {
    /// Our turn, if a block is to be built now.
    pub fn next_turn(&mut self, cx: &Context<'_>) -> Option<Turn> {
        self.turn.take().or_else(|| self.turn_ahead(cx))
    }

    /// Our turn, if it is next and the present view's block is full. Ours can then be built while
    /// the others vote on that one, which will nearly always be its parent.
    fn turn_ahead(&self, cx: &Context<'_>) -> Option<Turn> {
        let view = self.view + 1;
        if leaders::leader(cx.host.me.shard, view) != cx.host.me.index || self.ahead.0 >= view {
            return None;
        }
        let (parent, weight) = match cx.chain.executed_proposal(view - 1) {
            Some(digest) => (digest, cx.chain.sighting(&digest).weight),
            None => cx.chain.speculated(view - 1).map(|plan| (plan.digest, plan.weight))?,
        };
        let is_due = self.is_voting() && cx.pacemaker.is_full(weight);
        (is_due && !cx.chain.must_repeat(parent, view)).then_some(Turn {
            view,
            parent,
            stage: Stage::Ahead,
        })
    }

    /// Builds a block, unless that was done ahead. If the engine has asked, proposes it. Returns whether
    /// it has chosen inputs for one.
    pub async fn take_turn(
        &mut self,
        cx: &mut Context<'_>,
        Turn { view, parent, stage }: Turn,
    ) -> bool {
        // One that was built before a stall may be overdue, and would lose the view.
        let fits = |Built { block, draft, .. }: &Built| {
            let clock = &*cx.host.clock;
            (block.header.view, block.header.parent) == (view, parent)
                && !cx.pacemaker.is_overdue(clock, draft.shelf_life(), clock.elapsed())
        };
        let (mut built, mut has_planned) = (self.ahead.1.take().filter(fits), false);
        // The first try trusts what is waiting. The second checks each source by itself.
        for is_wary in [false, true] {
            if built.is_some() {
                break;
            }
            let Some(plan) = self.plan(cx, view, parent, is_wary) else { break };
            has_planned = true;
            built = self.build(cx, plan).await;
        }
        match (stage, built) {
            (Stage::Asked, None) => {}
            (Stage::Ahead, built) | (_, built @ None) => self.ahead = (view, built),
            (_, Some(Built { block, weight, draft })) => {
                let (frames, room) = (block.inputs.frames.len(), cx.pacemaker.room());
                tracing::debug!(view, beat_ms = block.header.beat_ms, weight, frames, room, pace = ?cx.pacemaker.pace(), "proposing");
                Step::Proposed.note(view);
                // We may not have heard yet that this view has begun, and must not build for it again.
                self.ahead = (view, None);
                self.briefing.keep_header(&block.header);
                if weight > LIGHT {
                    cx.post.to_shard(&PeerMessage::Proposal(Box::new(block.header.clone())));
                } else if stage == Stage::Early || self.asker().do_blocks_go_ahead() {
                    self.briefing.send_proposal(cx, view, 0..REPLICAS as u8);
                } else {
                    self.ballots.send_with_vote(view);
                }
                let digest = cx.chain.add_own(block, draft, cx.host.clock.elapsed());
                if stage == Stage::Asked {
                    self.vote_for_own(cx, view, digest);
                }
            }
        }
        has_planned
    }

    pub(super) fn vote_for_own(&mut self, cx: &mut Context<'_>, view: u64, block: Digest) {
        cx.chain.log_proposal(block, cx.storage.log());
        self.asker().notarize(view, block);
    }

    fn plan(
        &mut self,
        cx: &mut Context<'_>,
        view: u64,
        parent: Digest,
        is_wary: bool,
    ) -> Option<Plan> {
        Step::Building.note(view);
        let (room, now) = (cx.pacemaker.room(), cx.host.clock.elapsed());
        let (parent_ms, absent) = cx.chain.on_speculative_branch(parent, |it| {
            (it.header().time_ms, leaders::absent(it.header(), view))
        })?;
        let stale_view = cx.pacemaker.stale_view(view, absent, now);
        let time_ms = cx.pacemaker.block_date_ms(&*cx.host.clock, parent_ms);
        let throttle = Throttle::new(cx.storage.history().health());
        let nonces = cx.mempool.nonces().collect();
        let salt = Salt(cx.rng.random());
        let inputs = Inputs { nonces, stale_view, salt, ..Inputs::default() };
        let mut plan = Plan { view, parent, time_ms, inputs, proofs: Vec::new() };
        let left_out = cx.chain.on_speculative_branch(parent, |parent| {
            plan.inputs.ahead_ms = parent.header().ahead_of_ms(time_ms);
            plan.inputs.stopwatch_ms =
                parent.next_network().has_format_4().then_some(now.as_millis() as u64);
            // Half, since the others may have seen less become final than we have.
            if parent.header().height >= cx.chain.tip().height + WORKING_DEPTH / 2 {
                plan.inputs.nonces.clear();
                return Vec::new();
            }
            if cx.chain.is_pile_half_full(view) || throttle.is_shut() {
                return Vec::new();
            }
            let is_risky =
                &|it: &Request| cx.pacemaker.risks_being_overdue(it, view, parent_ms, time_ms);
            let takes_tags = self.trust.takes_tags(now);
            let filling = Filling { room, throttle, is_wary, takes_tags, is_risky, now };
            cx.mempool.fill(cx.host, parent, &mut plan, filling, cx.rng)
        })?;
        plan.inputs.amendment.take_if(|_| !cx.chain.may_amend_in(view));
        hand_over(cx, view, left_out);
        self.proposer.amend(&mut plan);
        Some(plan)
    }

    /// Checks and executes a plan. `None` if something in it is false.
    async fn build(&mut self, cx: &mut Context<'_>, plan: Plan) -> Option<Built> {
        let weight = work_of(&plan.inputs);
        self.briefing.keep_plan(&plan);
        if weight > LIGHT {
            // The plan leaves first, so that the others work on it while we do.
            self.briefing.send_plan(cx, 0..REPLICAS as u8);
            yield_now().await;
        }
        let Host { me, clock, tag_keys, .. } = cx.host;
        let network =
            &cx.chain.on_speculative_branch(plan.parent, |it| it.next_network().clone())?;
        let takes_tags = self.trust.takes_tags(clock.elapsed());
        let keys = takes_tags.then_some(tag_keys);
        let inputs = plan.inputs.verify_as_leader(network, me.shard, &plan.proofs, keys, cx.rng);
        let inputs = inputs.ok()?;
        let execute = |parent: Branch<'_>| parent.execute(plan.view, plan.time_ms, inputs);
        let draft = cx.chain.on_speculative_branch(plan.parent, execute)?;
        clock.worked(weight, plan.inputs.frames.len());
        cx.relay.overhear(&plan.inputs.deliveries, &plan.proofs);
        let block = Arc::new(Block { header: draft.header().clone(), inputs: plan.inputs });
        if takes_tags {
            self.trust.took(block.clone(), plan.proofs);
        }
        Some(Built { block, weight, draft })
    }
}

/// Gives the next leader the frames that wait for a turn in a stream. Each is with only a few replicas, so
/// its turn could otherwise come while a leader lacked it.
fn hand_over(cx: &Context<'_>, view: u64, frames: Vec<Frame>) {
    let next = leaders::upcoming(cx.host.me.shard, view + 1, cx.chain.tip().absent).next();
    let mut frames = frames.into_iter().peekable();
    while frames.peek().is_some() {
        let (mut lot, mut room) = (Vec::new(), MAX_ITEMS);
        while let Some(frame) = frames.next_if(|frame| frame.items.len() <= room) {
            room -= frame.items.len();
            lot.push(frame);
        }
        cx.post.to_peers(next, &PeerMessage::Frames(lot));
    }
}
