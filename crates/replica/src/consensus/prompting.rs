//! Tells the pacemaker of work that waits for a block on demand, and sends its prompts. `pacemaker/demand.rs` has the rules.

use std::time::Duration;

use tallyport_protocol::{Digest, leaders};

use super::{Consensus, Context};
use crate::messages::PeerMessage;

impl Consensus {
    /// Prompts everyone if our work has waited too long for the present view's block. Returns when to look again.
    pub(super) fn prompt_if_due(&self, cx: &mut Context<'_>, now: Duration) -> Option<Duration> {
        let view = self.view;
        let has_begun = cx.chain.proposal(view).is_some() || cx.chain.speculated(view).is_some();
        if has_begun || leaders::leader(cx.host.me.shard, view) == cx.host.me.index {
            return None;
        }
        let parent = cx.chain.likeliest_parent(view);
        cx.look_for_work(parent, view);
        let time = cx.pacemaker.prompt_time(&cx.chain.sighting(&parent), view)?;
        if now < time {
            return Some(time);
        }
        cx.pacemaker.prompted(view, now);
        // The leader may never have got the work, and if it has failed, those after it need that.
        let schedule = cx.pacemaker.schedule(cx.chain, &*cx.host.clock, self.progress());
        let work =
            cx.chain.on_branch(parent, |it| cx.mempool.leftovers(cx.host, schedule, it, cx.rng));
        cx.post.deliver(work.unwrap_or_default());
        cx.post.to_shard(&PeerMessage::Prompt(view));
        None
    }

    /// A leader may hear of its view before it has entered it.
    pub fn on_prompt(&self, cx: &mut Context<'_>, view: u64) {
        let leader = leaders::leader(cx.host.me.shard, view);
        let is_near = view == self.view || (view, leader) == (self.view + 1, cx.host.me.index);
        if is_near && cx.pacemaker.prompted(view, cx.host.clock.elapsed()) {
            cx.post.to_peers([leader], &PeerMessage::Prompt(view));
        }
    }
}

impl Context<'_> {
    pub(super) fn look_for_work(&mut self, parent: Digest, view: u64) {
        let (sighting, clock) = (self.chain.sighting(&parent), &*self.host.clock);
        if self.pacemaker.awaits_work(&sighting, view) {
            let when = (self.pacemaker.date_ms(clock), clock.elapsed());
            if self
                .chain
                .on_branch(parent, |it| self.mempool.has_work(it, when, !sighting.has_work))
                == Some(true)
            {
                self.pacemaker.found_work(&sighting, view, when.1);
            }
        }
    }
}
