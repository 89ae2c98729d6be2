//! What was lost on its way is sent again.
//!
//! A peer that has restarted has missed how the present view began, and the shard may be waiting for it. So as soon as
//! it says that it is back, it is sent the latest certificates, our block if we lead, and our votes.
//!
//! A block can also be lost on an open link, and its view would then last all of a wait that may be long.
//! A leader repeats its vote for as long as its view lasts. A link keeps the order of its frames, so a replica that
//! hears that vote and lacks the block has lost it, and asks. A link that is only slow gets no second copy.

use std::time::Duration;

use tallyport_protocol::{REPLICAS, Vote, VoteKind, leaders};

use super::{Consensus, Context};
use crate::{
    messages::{Channel, PeerMessage},
    votes::{Phase, wire::write_finalization},
};

/// No peer is sent a copy more often.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Resending {
    /// When each peer may next have a copy.
    due: [Duration; REPLICAS],
}

impl Consensus {
    pub fn on_back(&mut self, cx: &mut Context<'_>, peer: u8) {
        send_tip(cx, peer);
        self.send_held(cx, peer, (cx.chain.tip().view + 1, Phase::Notarize));
        self.on_want_proposal(cx, peer, self.view);
        self.ballots.open_votes(cx.chain.tip().view).for_each(|it| cx.post.to_peers([peer], it));
    }

    /// Takes a peer's vote, which may show that we have lost its block.
    pub(super) fn ask_for_lost_block(&self, cx: &Context<'_>, peer: u8, vote: &Vote) {
        let names_proposal = matches!(vote.kind, VoteKind::Notarize { .. })
            && (vote.view, peer) == (self.view, leaders::leader(cx.host.me.shard, self.view));
        let is_lacking = cx.chain.proposal(self.view).is_none();
        if names_proposal && is_lacking && self.ballots.is_late(self.view) {
            cx.post.to_peers([peer], &PeerMessage::WantProposal(self.view));
        }
    }

    pub fn on_want_proposal(&mut self, cx: &Context<'_>, peer: u8, view: u64) {
        let (due, now) = (&mut self.resending.due[usize::from(peer)], cx.host.clock.elapsed());
        if self.view == view && *due <= now && self.briefing.send_proposal(cx, view, peer..=peer) {
            *due = now + PAUSE;
        }
    }
}

/// Sends a peer the certificate of our final tip. One that we started from is not among those that are held.
pub(super) fn send_tip(cx: &Context<'_>, peer: u8) {
    if let Some(certificate) = cx.chain.certificate() {
        let bytes = write_finalization(cx.chain.tip(), certificate);
        cx.post.to_peers([peer], &PeerMessage::Engine(Channel::Certificates, bytes));
    }
}
