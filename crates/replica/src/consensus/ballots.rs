//! Where this replica's votes and certificates go.
//!
//! The engine would send each to everyone: 168 packets a block. Instead votes go to the view's
//! leader, which has just shown that it is alive, and only the leader sends the certificates that it
//! makes of them: 24 packets.
//!
//! Nothing depends on the leader doing so. A replica whose vote brings no certificate in good time
//! sends it to everyone, along with the certificates that it holds, and so does one that gives up on
//! a view. In trouble, then, everyone hears everything, as the engine expects.

use std::{collections::VecDeque, time::Duration};

use tallyport_protocol::{Vote, VoteKind, leaders};

use super::engine::Phase;
use crate::{
    messages::{Channel, PeerMessage},
    node::Node,
};

/// How many certificates are kept for peers that may lack them.
const HELD_CERTIFICATES: usize = 4;

#[derive(Default)]
pub(crate) struct Ballots {
    /// Votes that only their view's leader has been sent.
    entrusted: Vec<Entrusted>,
    /// The latest certificates that we have sent to nobody.
    held: VecDeque<PeerMessage>,
    /// The latest view whose leader did not make its certificates in time.
    let_down: u64,
}

struct Entrusted {
    stage: (u64, Phase),
    message: PeerMessage,
    sent: Duration,
    deadline: Duration,
}

impl Ballots {
    pub fn was_let_down_in(&self, view: u64) -> bool {
        self.let_down == view
    }
}

impl Node {
    /// Sends a vote that is on disk.
    pub(crate) fn send_vote(&mut self, vote: Vote, bytes: Vec<u8>) {
        let message = PeerMessage::Engine(Channel::Votes, bytes);
        let leader = leaders::leader(self.me.shard, vote.view);
        let phase = match vote.kind {
            VoteKind::Nullify => return self.tell_everyone(&message),
            VoteKind::Notarize { .. } => Phase::Notarize,
            VoteKind::Finalize { block, .. } => {
                self.send_tags(leader, &vote, block);
                Phase::Finalize
            }
        };
        // The leader's vote is what names its proposal. A replica that has missed its turn must be
        // heard by all, or it will be skipped again.
        let names_proposal = leader == self.me.index && phase == Phase::Notarize;
        let is_thought_absent = self.chain.tip().absent & (1 << self.me.index) != 0;
        if self.ballots.was_let_down_in(vote.view) {
            self.tell_everyone(&message);
        } else if names_proposal || is_thought_absent {
            self.post.to_shard(&message);
        } else {
            self.post.to_peers([leader], &message);
        }
        let sent = self.clock.elapsed();
        let deadline = sent + self.pace.collection_time();
        self.ballots.entrusted.push(Entrusted {
            stage: (vote.view, phase),
            message,
            sent,
            deadline,
        });
    }

    /// Sends, or holds, a certificate that the engine has made or been given.
    pub(crate) fn send_certificate(&mut self, view: u64, phase: Phase, bytes: Vec<u8>) {
        let message = PeerMessage::Engine(Channel::Certificates, bytes);
        let leader = leaders::leader(self.me.shard, view);
        let Ballots { entrusted, held, .. } = &mut self.ballots;
        let own = entrusted.iter().find(|vote| vote.stage == (view, phase));
        if let Some(vote) = own.filter(|_| phase == Phase::Finalize) {
            self.pace.vote_came_back(leader, self.clock.elapsed() - vote.sent);
        }
        entrusted.retain(|vote| match phase {
            Phase::Notarize => vote.stage != (view, phase),
            Phase::Nullify => vote.stage.0 != view,
            Phase::Finalize => vote.stage.0 > view,
        });
        if phase != Phase::Nullify && leader == self.me.index {
            self.post.to_shard(&message);
        }
        held.push_back(message);
        if held.len() > HELD_CERTIFICATES {
            held.pop_front();
        }
    }

    /// Goes round leaders that are late with a certificate. Returns when to look again.
    pub(crate) fn chase_certificates(&mut self, now: Duration) -> Option<Duration> {
        let late = self.ballots.entrusted.extract_if(.., |vote| vote.deadline <= now);
        for Entrusted { stage: (view, phase), message, sent, .. } in Vec::from_iter(late) {
            if phase == Phase::Finalize {
                self.pace.vote_came_back(leaders::leader(self.me.shard, view), now - sent);
            }
            tracing::debug!(view, "the leader is late with a certificate");
            self.ballots.let_down = self.ballots.let_down.max(view);
            self.tell_everyone(&message);
        }
        self.ballots.entrusted.iter().map(|vote| vote.deadline).min()
    }

    /// Answers a vote that its leader should have answered. A liar could otherwise keep the next
    /// leader from learning that its turn has come.
    pub(crate) fn help_straggler(&self, peer: u8, vote: &Vote) {
        if vote.view < self.consensus.view
            && vote.kind != VoteKind::Nullify
            && leaders::leader(self.me.shard, vote.view) != self.me.index
        {
            self.ballots
                .held
                .iter()
                .for_each(|certificate| self.post.to_peers([peer], certificate));
        }
    }

    fn tell_everyone(&mut self, vote: &PeerMessage) {
        self.ballots.held.drain(..).for_each(|certificate| self.post.to_shard(&certificate));
        self.post.to_shard(vote);
    }
}
