//! A block that was lost on its way is sent again, or its view would last all of [overtime](crate::pacemaker).
//!
//! A leader repeats its vote for as long as its view lasts. A link keeps the order of its frames, so a replica that
//! hears that vote and lacks the block has lost it, and asks. A link that is only slow gets no second copy.

use std::{sync::Arc, time::Duration};

use tallyport_protocol::{Header, REPLICAS, Vote, VoteKind, leaders};

use super::{Consensus, Context};
use crate::{Plan, messages::PeerMessage};

/// No peer is sent a copy more often.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Resending {
    /// Our latest block, if we made it in plain mode.
    proposal: Option<(Arc<Plan>, Header)>,
    /// When each peer may next have a copy.
    due: [Duration; REPLICAS],
}

impl Resending {
    pub fn keep(&mut self, proposal: Option<(Arc<Plan>, Header)>) {
        self.proposal = proposal;
    }
}

impl Consensus {
    /// Takes a peer's vote, which may show that we have lost its block.
    pub(super) fn ask_for_lost_block(&self, cx: &Context<'_>, peer: u8, vote: &Vote) {
        let names_proposal = matches!(vote.kind, VoteKind::Notarize { .. })
            && (vote.view, peer) == (self.view, leaders::leader(cx.host.me.shard, self.view));
        let is_lacking = cx.chain.proposal(self.view).is_none();
        if names_proposal && is_lacking && cx.pacemaker.waiting(self.view).is_some() {
            cx.post.to_peers([peer], &PeerMessage::WantProposal(self.view));
        }
    }

    pub fn on_want_proposal(&mut self, cx: &Context<'_>, peer: u8, view: u64) {
        let Resending { proposal: Some((plan, header)), due } = &mut self.resending else { return };
        let (due, now) = (&mut due[usize::from(peer)], cx.host.clock.elapsed());
        if (header.view, self.view) == (view, view) && *due <= now {
            *due = now + PAUSE;
            cx.post.to_peers([peer], &PeerMessage::Plan(plan.clone()));
            cx.post.to_peers([peer], &PeerMessage::Proposal(Box::new(header.clone())));
        }
    }
}
