//! Where this replica's votes and certificates go.
//!
//! The engine would send each to everyone: 168 packets a block. Instead votes go to the view's
//! leader, which has just shown that it is alive, and only the leader sends the certificates that it
//! makes of them: 30 packets. A light block travels with its leader's vote, and adds none. The votes to skip
//! a leader that missed its last turn go likewise to the next that did not, its *stand-in*.
//!
//! Over a distance that detour costs more than packets do. So [by the manifest](Voting), every vote
//! goes to everyone, and each replica makes the certificates for itself: 84 packets. The latest
//! certificate travels with the next proposal, for replicas that have fallen behind.
//!
//! Nothing depends on the leader. A replica whose vote brings no certificate in good time
//! sends it to everyone, along with the certificates that it holds, and so does one whose view
//! is late. In trouble, then, everyone hears everything, as the engine expects.
//!
//! Liars can complete a quorum for only some replicas, and so leave the next leader behind. Two rules
//! bring all correct replicas into a view together:
//!
//! | A view that is | Ends for everyone, because |
//! |---|---|
//! | Nullified | A correct replica that has no certificate tells everyone its vote to nullify, and one that cast none tells the certificate |
//! | Notarized | A peer that gives up on it is sent the certificate |
//!
//! The second takes as long as that peer waits. So a leader whose block is a little late is sent the certificates
//! by which its view began. A replica whose view is a heartbeat late, or that is out of time, tells everyone in each
//! heartbeat how it waits, with its certificates and its vote. Its peers so learn that it is there, even if it has nothing to vote for.

use std::{collections::VecDeque, mem, time::Duration};

use tallyport_protocol::{FAULTS, REPLICAS, Vote, VoteKind, Voting, leaders};

use super::{Consensus, Context, resending::send_tip};
use crate::{
    messages::{Channel, PeerMessage, Waiting},
    relay::Turnout,
    votes::Phase,
};

/// How many certificates are kept for peers that may lack them.
const HELD_CERTIFICATES: usize = 4;

/// How many of our votes are. No view has more.
const HELD_VOTES: usize = 3;

/// A view, and which of its votes.
type Stage = (u64, Phase);

#[derive(Default)]
pub(super) struct Ballots {
    /// Votes that only their view's leader has been sent.
    entrusted: Vec<Entrusted>,
    /// Our latest votes, oldest first.
    cast: VecDeque<(Stage, PeerMessage)>,
    /// The latest certificates, oldest first.
    held: VecDeque<(Stage, PeerMessage)>,
    /// How many of them have come since we last told everyone.
    untold: usize,
    /// The latest view whose leader did not make its certificates in time.
    let_down: u64,
    /// The latest view that we have voted to nullify.
    nullified: u64,
    /// The latest view whose leader we have reminded of it.
    reminded: u64,
    /// What we last said of our wait for a view, and when that is to be repeated.
    waiting: Option<(Waiting, Duration)>,
    /// The latest view in which each replica has voted to notarize, and to finalize.
    voted: [[u64; 2]; REPLICAS],
    /// A view of ours, whose proposal leaves with our vote for it.
    rider: Option<u64>,
}

struct Entrusted {
    stage: Stage,
    message: PeerMessage,
    deadline: Duration,
}

impl Ballots {
    fn was_let_down_in(&self, view: u64) -> bool {
        self.let_down == view
    }

    /// Whether we have told our peers that this view is late.
    pub fn is_late(&self, view: u64) -> bool {
        self.waiting.is_some_and(|(told, _)| told.view == view)
    }

    /// Keeps our proposal in `view` back until our vote for it leaves.
    pub fn send_with_vote(&mut self, view: u64) {
        self.rider = Some(view);
    }

    fn entrust(&mut self, cx: &Context<'_>, stage: Stage, message: PeerMessage) {
        let deadline = cx.host.clock.elapsed() + cx.pacemaker.pace().collection_time();
        self.entrusted.push(Entrusted { stage, message, deadline });
    }

    fn hold(&mut self, stage: Stage, certificate: PeerMessage) {
        if self.held.len() == HELD_CERTIFICATES {
            self.held.pop_front();
        }
        self.held.push_back((stage, certificate));
        self.untold = self.held.len().min(self.untold + 1);
    }

    fn keep_vote(&mut self, stage: Stage, vote: &PeerMessage) {
        self.cast.retain(|(kept, _)| *kept != stage);
        self.cast.push_back((stage, vote.clone()));
        self.cast.drain(..self.cast.len().saturating_sub(HELD_VOTES));
    }

    /// Those of our latest votes that are beyond this final view.
    pub fn open_votes(&self, final_view: u64) -> impl Iterator<Item = &PeerMessage> {
        self.cast.iter().filter(move |((view, _), _)| *view > final_view).map(|(_, vote)| vote)
    }

    /// Whether a certificate of this view is kept for peers.
    pub fn holds_end_of(&self, view: u64) -> bool {
        self.held.iter().any(|&((its_view, _), _)| its_view == view)
    }

    fn untold(&self) -> impl Iterator<Item = &(Stage, PeerMessage)> {
        self.held.range(self.held.len() - self.untold..)
    }

    /// Whether its latest vote to notarize was in this view, or in the next.
    pub fn has_just_voted(&self, index: u8, view: u64) -> bool {
        (view..=view + 1).contains(&self.voted[usize::from(index)][0])
    }

    /// Notes a vote for a block, and returns whether its sender had already got so far.
    fn note(&mut self, sender: u8, (view, phase): Stage) -> bool {
        let latest = &mut self.voted[usize::from(sender)][usize::from(phase == Phase::Finalize)];
        mem::replace(latest, view.max(*latest)) >= view
    }
}

impl Consensus {
    /// What is known of the votes for the block of this view.
    pub fn turnout(&self, view: u64) -> Turnout {
        let has_voted = self.ballots.voted.map(|[notarized, _]| notarized >= view);
        Turnout { was_let_down: self.ballots.was_let_down_in(view), has_voted }
    }

    /// The latest view in which each replica has voted to notarize. A vote for a view that is yet to come counts as none.
    pub fn heard_voting_in(&self) -> [u64; REPLICAS] {
        self.ballots.voted.map(|[view, _]| if view <= self.view + 1 { view } else { 0 })
    }

    /// Sends a vote that is on disk.
    pub(super) fn send_vote(&mut self, cx: &mut Context<'_>, vote: Vote, bytes: Vec<u8>) {
        let message = PeerMessage::Engine(Channel::Votes, bytes);
        let leader = leaders::leader(cx.host.me.shard, vote.view);
        self.ballots.keep_vote((vote.view, Phase::of(&vote)), &message);
        let phase = match vote.kind {
            VoteKind::Nullify => return self.send_nullify(cx, vote.view, message),
            VoteKind::Notarize { .. } => Phase::Notarize,
            // A repeat's certificate never leaves the shard, and tags are as good as one.
            VoteKind::Finalize { block, .. } if cx.chain.is_repeat(block, vote.view) => {
                Phase::Finalize
            }
            VoteKind::Finalize { block, .. } => {
                cx.post.deliver(cx.relay.share_tags(cx.host, cx.chain, leader, &vote, block));
                Phase::Finalize
            }
        };
        self.ballots.note(cx.host.me.index, (vote.view, phase));
        // The leader's vote is what names its proposal. A replica that has missed its turn must be
        // heard by all before its next, or it will be skipped again.
        let names_proposal = leader == cx.host.me.index && phase == Phase::Notarize;
        let is_ours =
            |ahead| leaders::leader(cx.host.me.shard, vote.view + ahead) == cx.host.me.index;
        let is_thought_absent = is_absent(cx, cx.host.me.index)
            && phase == Phase::Notarize
            && (1..=FAULTS as u64 + 1).any(is_ours);
        // A slow disk can hold it up until our next turn, whose block has taken the place of this one's.
        if names_proposal && self.ballots.rider > Some(vote.view) {
            return;
        } else if names_proposal {
            self.send_riders(cx, vote.view);
        }
        if self.ballots.was_let_down_in(vote.view) {
            self.tell_everyone(cx, &message);
        } else if names_proposal || is_thought_absent || !is_collected(cx) {
            cx.post.to_shard(&message);
        } else {
            cx.post.to_peers([leader], &message);
        }
        cx.pacemaker.voted(vote.view, cx.host.clock.elapsed());
        self.ballots.entrust(cx, (vote.view, phase), message);
    }

    fn send_nullify(&mut self, cx: &mut Context<'_>, view: u64, message: PeerMessage) {
        if mem::replace(&mut self.ballots.nullified, view) == view {
            save_notarization(cx, view);
            self.tell_everyone(cx, &message);
        } else if let Some(stand_in) = stand_in(cx, view).filter(|_| !self.ballots.is_late(view)) {
            cx.post.to_peers([stand_in], &message);
            self.ballots.entrust(cx, (view, Phase::Nullify), message);
        } else {
            cx.post.to_shard(&message);
        }
    }

    fn send_riders(&mut self, cx: &mut Context<'_>, view: u64) {
        // The reading goes first, or it would wait for the block to be executed.
        cx.post.deliver([cx.pacemaker.tell_clock(&*cx.host.clock)]);
        if !is_collected(cx) {
            let latest = self.ballots.untold().max_by_key(|(stage, _)| *stage);
            latest.into_iter().for_each(|(_, certificate)| cx.post.to_shard(certificate));
        }
        if self.ballots.rider.take() == Some(view) {
            self.briefing.send_proposal(cx, view, 0..REPLICAS as u8);
        }
        cx.post.to_shard(&PeerMessage::Pressure(cx.pacemaker.pressure_ms()));
    }

    /// Sends, or holds, a certificate that the engine has made or been given.
    pub(super) fn send_certificate(
        &mut self,
        cx: &mut Context<'_>,
        view: u64,
        phase: Phase,
        bytes: Vec<u8>,
    ) {
        let message = PeerMessage::Engine(Channel::Certificates, bytes);
        let leader = leaders::leader(cx.host.me.shard, view);
        self.ballots.entrusted.retain(|vote| match phase {
            Phase::Notarize => vote.stage != (view, phase),
            Phase::Nullify => vote.stage.0 != view,
            Phase::Finalize => vote.stage.0 > view,
        });
        let is_for_everyone = match phase {
            Phase::Nullify => {
                let stands_in = stand_in(cx, view) == Some(cx.host.me.index);
                (stands_in || self.ballots.nullified < view) && view + 1 >= self.view
            }
            _ => is_collected(cx) && leader == cx.host.me.index,
        };
        if is_for_everyone {
            cx.post.to_shard(&message);
        } else if phase == Phase::Notarize {
            cx.post.to_peers(cx.pacemaker.timed_out(view), &message);
        }
        self.ballots.hold((view, phase), message);
    }

    /// Goes round leaders that are late with a certificate. Returns when to look again.
    pub fn chase_certificates(&mut self, cx: &mut Context<'_>, now: Duration) -> Option<Duration> {
        let late = self.ballots.entrusted.extract_if(.., |vote| vote.deadline <= now);
        for Entrusted { stage: (view, _), message, .. } in Vec::from_iter(late) {
            tracing::debug!(view, "the leader is late with a certificate");
            self.ballots.let_down = self.ballots.let_down.max(view);
            self.tell_everyone(cx, &message);
        }
        self.ballots.entrusted.iter().map(|vote| vote.deadline).min()
    }

    /// Answers a vote that has brought its sender no certificate. A liar could otherwise keep the
    /// next leader from learning that its turn has come.
    pub(super) fn help_straggler(
        &mut self,
        cx: &mut Context<'_>,
        peer: u8,
        &Vote { view, kind, .. }: &Vote,
    ) {
        let phase = match kind {
            VoteKind::Notarize { .. } | VoteKind::Nullify => Phase::Notarize,
            VoteKind::Finalize { .. } => Phase::Finalize,
        };
        let is_unanswered = if kind == VoteKind::Nullify {
            // The last of a quorum's votes come after its certificate. A peer that is truly stuck says that it waits.
            self.ballots.held.iter().all(|(stage, _)| *stage != (view, Phase::Nullify))
        } else {
            let is_repeat = self.ballots.note(peer, (view, phase));
            let has_come_round = leaders::leader(cx.host.me.shard, view) != cx.host.me.index;
            if is_collected(cx) { has_come_round } else { is_repeat }
        };
        if is_unanswered {
            self.send_held(cx, peer, (view, phase));
        }
    }

    /// Sends a peer the certificates from this stage on, if we have left its view.
    pub(super) fn send_held(&self, cx: &mut Context<'_>, peer: u8, from @ (view, _): Stage) {
        let wanted =
            self.ballots.held.iter().filter(|(stage, _)| *stage >= from && view < self.view);
        wanted.for_each(|(_, certificate)| cx.post.to_peers([peer], certificate));
    }

    /// Sends what the present view may be held up for. Returns when to do so again.
    pub(super) fn remind(
        &mut self,
        cx: &mut Context<'_>,
        is_out_of_time: bool,
        now: Duration,
    ) -> Duration {
        let (view, due) = (self.view, cx.pacemaker.due(cx.chain));
        let (waiting, heartbeat) =
            (Waiting { view, is_out_of_time }, cx.pacemaker.pace().heartbeat());
        let mut next = match self.ballots.waiting.filter(|(told, _)| told.view == view) {
            Some((told, next)) if told.is_out_of_time || !is_out_of_time => next,
            _ if is_out_of_time => now,
            _ => due + heartbeat,
        };
        if next <= now {
            next = now + heartbeat;
            self.ballots.waiting = Some((waiting, next));
            self.tell_certificates(cx);
            let vote = self.ballots.cast.iter().find(|(it, _)| *it == (view, Phase::Notarize));
            vote.into_iter().for_each(|(_, vote)| cx.post.to_shard(vote));
            cx.post.to_shard(&PeerMessage::Waiting(waiting));
            save_notarization(cx, view);
        }
        let has_begun = cx.chain.proposal(view).is_some() || cx.chain.speculated(view).is_some();
        if self.ballots.reminded < view && !has_begun {
            let reminder = due + cx.pacemaker.reminder();
            if now < reminder {
                return next.min(reminder);
            }
            self.ballots.reminded = view;
            self.send_held(
                cx,
                leaders::leader(cx.host.me.shard, view),
                (view - 1, Phase::Notarize),
            );
        }
        next
    }

    /// Takes a peer's word on how it waits.
    pub fn on_waiting(&self, cx: &mut Context<'_>, peer: u8, waiting: Waiting) {
        cx.pacemaker.heard_waiting(peer, waiting, &*cx.host.clock);
        if waiting.view < cx.chain.tip().view {
            send_tip(cx, peer);
        }
        self.send_held(cx, peer, (waiting.view, Phase::Notarize));
    }

    fn tell_everyone(&mut self, cx: &mut Context<'_>, vote: &PeerMessage) {
        self.tell_certificates(cx);
        cx.post.to_shard(vote);
    }

    /// Sends everyone the latest certificates, unless that has been done.
    pub(super) fn tell_certificates(&mut self, cx: &mut Context<'_>) {
        self.ballots.untold().for_each(|(_, certificate)| cx.post.to_shard(certificate));
        self.ballots.untold = 0;
    }
}

/// A replica that is stuck in `view` has no new vote to take a later notarization to the disk.
fn save_notarization(cx: &Context<'_>, view: u64) {
    if cx.chain.notarization().is_some_and(|it| it.view >= view) {
        cx.storage.flush_log();
    }
}

/// Who collects the votes to nullify `view`, if its leader is expected to be skipped.
fn stand_in(cx: &Context<'_>, view: u64) -> Option<u8> {
    let shard = cx.host.me.shard;
    let is_expected = is_collected(cx) && is_absent(cx, leaders::leader(shard, view));
    leaders::upcoming(shard, view + 1, cx.chain.tip().absent).next().filter(|_| is_expected)
}

fn is_absent(cx: &Context<'_>, index: u8) -> bool {
    cx.chain.tip().absent & (1 << index) != 0
}

/// Whether votes for a block are left to its leader to collect.
fn is_collected(cx: &Context<'_>) -> bool {
    cx.host.network.timing().voting == Voting::ThroughLeader
}
