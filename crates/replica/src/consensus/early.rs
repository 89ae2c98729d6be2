//! Early proposals: between sites, a leader proposes in its slot even if the engine has yet to reach its view.
//!
//! Distant votes, and the views of absent leaders, can outlast an interval. A block that waited for them would leave
//! the timetable, at which every sender aims. So the leader builds on the block that will nearly always be its parent,
//! and the others execute that while they wait. Nobody votes for it before its view has begun, so the
//! [rules](super::engine) are the same, and the vote then takes one crossing.
//!
//! If the parent fails, the leader sends a second block. A liar whose block is both notarized and nullified can split
//! the votes between the two. That loses a view, so no block is early while views are slow, and the bench counts it against the liar.

use std::time::Duration;

use tallyport_protocol::{Digest, REPLICAS, Voting, leaders};

use super::{
    Consensus, Context, Wait,
    proposing::{Stage, Turn},
};
use crate::chain::LOOKAHEAD;

impl Consensus {
    /// Takes our next turn if its slot has come, and otherwise returns when that will be.
    pub(super) fn await_early_turn(&mut self, cx: &mut Context<'_>) -> Option<Duration> {
        let (time, turn) = self.foresee(cx)?;
        if time > cx.host.clock.elapsed() {
            return Some(time);
        }
        if Some(turn.parent) == self.engine.as_ref()?.best_parent()
            || cx.validate(turn.parent) == Some(true)
        {
            self.turn.get_or_insert(turn);
        }
        None
    }

    fn foresee(&mut self, cx: &Context<'_>) -> Option<(Duration, Turn)> {
        let (me, tip, engine) = (cx.host.me, cx.chain.tip(), self.engine.as_ref()?);
        let mut coming = self.view + 1..=self.view + LOOKAHEAD;
        let view = coming.find(|&view| leaders::leader(me.shard, view) == me.index)?;
        // A replica that knows only format 2 takes no second block.
        let may = cx.host.network.timing().voting == Voting::Broadcast
            && tip.has_format_3()
            && tip.absent & (1 << me.index) == 0
            && (self.ahead.0 < view || self.ahead.1.is_some())
            && view <= tip.view + REPLICAS as u64
            && engine.view() < view
            && cx.pacemaker.are_views_quick();
        let certified = may.then(|| engine.best_parent())??;
        let mut before = (engine.view()..view).rev();
        let parent = match before.find(|&it| !cx.pacemaker.expects_skip(cx.chain, it)) {
            Some(view) => cx.chain.proposed(view).filter(|it| it.1.parent == certified)?.0,
            None => certified,
        };
        let is_due = cx.pacemaker.pace().is_busy(&cx.chain.sighting(&parent))
            && !cx.chain.must_repeat(parent, view)
            && self.proposer.delay(view).is_zero();
        let time = self.schedule(cx).proposal_time(parent, view, cx.host.clock.elapsed());
        is_due.then_some((time, Turn { view, parent, stage: Stage::Early }))
    }

    /// Answers the engine with the block that we have proposed early, if that has this parent.
    pub(super) fn vote_for_early_block(
        &mut self,
        cx: &mut Context<'_>,
        view: u64,
        parent: Digest,
    ) -> Result<bool, Wait> {
        let has_parent =
            |it: &Digest| cx.chain.candidate(it).is_some_and(|it| it.header.parent == parent);
        let early = cx.chain.executed_proposal(view).filter(|_| self.ahead.0 == view);
        let Some(block) = early.filter(has_parent) else { return Ok(false) };
        cx.chain.execute(parent, Some(cx.storage.log()))?;
        self.vote_for_own(cx, view, block);
        Ok(true)
    }
}
