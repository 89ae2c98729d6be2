//! The [lasting](Strategy::lasting) strategies, which aim at the pacemaker's shortcuts.
//!
//! Each goes by what the colluders see: who is out, whom the headers call absent, and who has given up on a view.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{
    Block, Digest, FAULTS, Frame, Header, Inputs, QUORUM, REPLICAS, ReplicaId, Signature, Vote,
    VoteKind, decode, leaders,
};
use tallyport_replica::{
    Plan,
    messages::{Channel, PeerMessage, Waiting, read_vote, write_vote},
};

use super::{Liar, Strategy, colluder::Fate, leader::HOUR_MS, remember};

/// A peer that has cast no vote for this many leader timeouts is out.
const OUT_TIMEOUTS: u32 = 4;

/// How many of the latest views' votes to nullify are remembered.
const VIEWS: usize = 64;

/// A block that is dated this far ahead looks new, however late it arrives.
const AHEAD_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Memory {
    /// When each peer last voted.
    heard_at: [Duration; REPLICAS],
    /// The first frame that was seen in a plan. Any block may have it again, and then counts as busy.
    ballast: Option<Frame>,
    /// The votes to nullify each view, by signer.
    quitters: BTreeMap<u64, BTreeMap<u8, Signature>>,
    /// The latest view in which the replica has voted to finalize.
    finalized_in: u64,
    /// The latest view for which it has said that it is out of time.
    hurried: u64,
    /// The replica's latest view as leader, and who is not shown its block.
    unshown: (u64, Vec<u8>),
    /// The height from which their headers have called every correct leader absent.
    all_absent_from: Option<u64>,
    /// The height at which they began to rush the views, while they do.
    rushing_from: Option<u64>,
    /// The replica's latest header in a rush, made invalid.
    dud: Option<Header>,
}

impl Liar {
    /// Reacts to a message from a correct replica. Returns whether ours may hear it.
    pub(super) fn reconnoitre(&mut self, from: ReplicaId, message: &PeerMessage) -> bool {
        if from.shard != self.me.shard {
            return true;
        }
        if let Some(vote) = self.vote_in(message) {
            self.hurry(vote.view + 1);
            self.campaign.heard_at[usize::from(from.index)] = self.clock.elapsed();
        }
        match message {
            PeerMessage::Plan(plan) if self.campaign.ballast.is_none() => {
                self.campaign.ballast = plan.inputs.frames.first().cloned();
            }
            // The shard has gone on, so the rush has failed.
            PeerMessage::Proposal(header) => {
                self.campaign
                    .rushing_from
                    .take_if(|height| header.height > *height + QUORUM as u64);
            }
            _ => self.count_quitter(from, message),
        }
        let is_ignored = match message {
            // The shard needs their votes then, and gets none.
            PeerMessage::Plan(_) | PeerMessage::Proposal(_) => self.is_anyone_out(),
            PeerMessage::WantBlock(_) | PeerMessage::WantChain(_) => true,
            _ => false,
        };
        !(is_ignored && self.hides_blocks())
    }

    pub(super) fn overhear_accomplice(&mut self, from: ReplicaId, frame: &[u8]) {
        if self.script.follows(Strategy::Race) {
            match decode(frame) {
                Ok(PeerMessage::Proposal(header)) => self.consider_rushing(&header),
                Ok(message) => self.count_quitter(from, &message),
                Err(_) => {}
            }
        }
    }

    /// Decides on a message to a correct replica, and may change it. `None` leaves it to the other strategies.
    pub(super) fn manoeuvre(&mut self, to: ReplicaId, message: &mut PeerMessage) -> Option<Fate> {
        let vote = self.vote_in(message);
        if let Some(Vote { view, kind: VoteKind::Finalize { .. }, .. }) = vote {
            self.campaign.finalized_in = self.campaign.finalized_in.max(view);
        }
        if let PeerMessage::Waiting(waiting) = message {
            waiting.is_out_of_time &= !self.plays(Strategy::HoldOut);
        }
        if let PeerMessage::Proposal(header) = message
            && self.script.follows(Strategy::Race)
        {
            self.consider_rushing(header);
            if self.campaign.rushing_from.is_some() {
                // Nobody waits for a block that is invalid.
                header.residents = Digest::ZERO;
                self.campaign.dud = Some(Header::clone(header));
            }
        }
        if to.shard != self.me.shard || !self.hides_blocks() || self.is_anyone_out() {
            return None;
        }
        match (message, vote) {
            (PeerMessage::Proposal(header), _) => {
                if self.campaign.unshown.0 < header.view {
                    self.campaign.unshown = (header.view, self.choose_unshown(header));
                }
                let is_unshown = self.campaign.unshown.1.contains(&to.index);
                if is_unshown {
                    // Such a header gets no vote, and only keeps its receiver waiting.
                    header.time_ms += HOUR_MS;
                }
                if !is_unshown && to.index != leaders::leader(to.shard, header.view + 1) {
                    return None;
                }
                // The others count from now. For these, a plan earns the time to hold the header back.
                let plan = PeerMessage::Plan(self.leader.plans.get(&to)?.clone());
                self.dispatch(Fate::Delayed(self.hesitation() / 2), |liar| liar.send(to, &plan));
                Some(Fate::Delayed(self.hesitation()))
            }
            (_, Some(Vote { kind: VoteKind::Nullify, .. })) => None,
            (_, Some(Vote { view, kind, .. })) => {
                let (is_leading, unshown) = match &self.campaign.unshown {
                    (led, unshown) if *led == view => (true, unshown.clone()),
                    _ => (false, self.next_victims(view)),
                };
                if !self.is_ours(view) || unshown.contains(&to.index) {
                    return Some(Fate::Dropped);
                }
                let names_proposal = is_leading && matches!(kind, VoteKind::Notarize { .. });
                names_proposal.then(|| Fate::Delayed(self.hesitation()))
            }
            (PeerMessage::Engine(..) | PeerMessage::Tags(..), _) => {
                self.campaign.unshown.1.contains(&to.index).then_some(Fate::Dropped)
            }
            _ => None,
        }
    }

    /// Makes its own plan one that decides nothing, and whose child is due as early as followers may
    /// expect it, and as late as its leader may think.
    pub(super) fn weight_down(&mut self, plan: &mut Plan) {
        if self.hides_blocks() && !self.script.follows(Strategy::Smear) {
            (plan.inputs, plan.proofs) = Default::default();
            plan.inputs.frames.extend(self.campaign.ballast.clone());
            plan.time_ms += AHEAD_MS;
        }
    }

    fn hides_blocks(&mut self) -> bool {
        self.plays(Strategy::Eclipse) || self.plays(Strategy::Ration) || self.plays(Strategy::Smear)
    }

    /// Says that a correct leader's view is over before it has begun.
    fn hurry(&mut self, view: u64) {
        if self.campaign.hurried < view && !self.is_ours(view) && self.plays(Strategy::Smear) {
            self.campaign.hurried = view;
            self.send_to_shard(&PeerMessage::Waiting(Waiting { view, is_out_of_time: true }));
        }
    }

    /// With one replica out, a block needs the votes of all the rest.
    fn is_anyone_out(&self) -> bool {
        let patience = self.leader_timeout() * OUT_TIMEOUTS;
        let heard_at = |index| self.campaign.heard_at[usize::from(index)];
        self.correct().any(|index| heard_at(index) + patience < self.clock.elapsed())
    }

    /// Those that ration the turns spoil no leader's twice running, and leave four leaders in each rotation.
    fn choose_unshown(&self, header: &Header) -> Vec<u8> {
        let mut victims = self.next_victims(header.view);
        if self.script.follows(Strategy::Ration) {
            let others = victims.iter().fold(header.absent, |absent, it| absent & !(1 << it));
            victims.retain(|victim| header.absent & (1 << victim) == 0);
            victims.truncate((FAULTS + 1).saturating_sub(others.count_ones() as usize));
        }
        victims
    }

    /// The two correct leaders that are not shown a block. Where three lead in a row, the first is shown it last instead.
    fn next_victims(&self, view: u64) -> Vec<u8> {
        let has_three = (view + 1..=view + 3).all(|view| !self.is_ours(view));
        let views = (view + 1..).filter(|&view| !self.is_ours(view)).skip(has_three.into());
        views.take(FAULTS).map(|view| leaders::leader(self.me.shard, view)).collect()
    }

    /// Longer than a leader may be late, and shorter than its votes may take.
    fn hesitation(&self) -> Duration {
        self.slack() * 7 / 4
    }

    /// The rush begins once a header that calls every correct leader absent has a grandchild, and so is probably final.
    fn consider_rushing(&mut self, header: &Header) {
        if self.correct().any(|index| header.absent & (1 << index) == 0) {
            self.campaign.all_absent_from = None;
        } else if *self.campaign.all_absent_from.get_or_insert(header.height) + 2 <= header.height {
            self.campaign.rushing_from.get_or_insert(header.height);
        }
    }

    /// Seconds the first vote to give up a correct leader's view. In a rush, also completes the quorum
    /// and sends it round.
    fn count_quitter(&mut self, from: ReplicaId, message: &PeerMessage) {
        let PeerMessage::Engine(Channel::Votes, bytes) = message else { return };
        let Some((_, Vote { view, kind: VoteKind::Nullify, .. }, signature)) =
            read_vote(self.me.shard, bytes)
        else {
            return;
        };
        let is_rushing = self.campaign.rushing_from.is_some() && self.plays(Strategy::Race);
        if !(is_rushing || (!self.is_ours(view) && self.hides_blocks())) {
            return;
        }
        self.quit(view);
        let Some(signed) = self.campaign.quitters.get_mut(&view) else { return };
        if signed.insert(from.index, signature).is_none() && signed.len() == QUORUM && is_rushing {
            let certificate = nullification(&nullify(self.me, view), signed);
            self.send_to_shard(&certificate);
            self.throw_away(view + 1);
        }
    }

    /// Ends a view that it leads, sooner than its replica could.
    fn throw_away(&mut self, view: u64) {
        let is_leader = leaders::leader(self.me.shard, view) == self.me.index;
        let Some(dud) = self.campaign.dud.clone().filter(|_| is_leader) else { return };
        let inputs = Inputs::default();
        let block = Block { header: Header { view, inputs: inputs.digest(), ..dud }, inputs };
        PeerMessage::proposal(block, Vec::new()).iter().for_each(|part| self.send_to_shard(part));
    }

    fn quit(&mut self, view: u64) {
        if view > self.campaign.finalized_in && !self.campaign.quitters.contains_key(&view) {
            let own = self.key.sign(&nullify(self.me, view).digest(&self.network));
            remember(&mut self.campaign.quitters, view, [(self.me.index, own)].into(), VIEWS);
            self.overrule(view, VoteKind::Nullify);
        }
    }

    /// Whether a colluder leads this view.
    pub(super) fn is_ours(&self, view: u64) -> bool {
        let leader = leaders::leader(self.me.shard, view);
        self.correct().all(|index| index != leader)
    }

    fn correct(&self) -> impl Iterator<Item = u8> {
        (0..REPLICAS as u8).filter(|&it| it != self.me.index && !self.script.is_accomplice(it))
    }
}

fn nullify(me: ReplicaId, view: u64) -> Vote {
    Vote { shard: me.shard, zero: 0, view, kind: VoteKind::Nullify }
}

/// The engine's encoding of a quorum. It is that of a vote, with a set of signers in place of one.
fn nullification(vote: &Vote, signed: &BTreeMap<u8, Signature>) -> PeerMessage {
    let mut bytes = write_vote(0, vote, Signature([0; 64]));
    bytes.truncate(bytes.len() - 1 - size_of::<Signature>());
    bytes.push(signed.keys().map(|index| 1 << index).sum());
    bytes.extend(signed.values().flat_map(|signature| signature.0));
    PeerMessage::Engine(Channel::Certificates, bytes)
}
