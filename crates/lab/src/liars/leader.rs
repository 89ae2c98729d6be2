//! The lies of a leader. It tells one in each view that it leads.
//!
//! Some change the plan, and the replica then builds a valid block from it. The others change the
//! block on its way out, and the leader's votes are signed again to match what each peer was shown.

use std::{collections::BTreeMap, iter::zip, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use tallyport_protocol::{
    AccountId, Action, Amount, Block, CooperativeId, Digest, Evidence, Header, Inputs, Leg,
    MAX_LIFETIME_MS, REPLICAS, ReplicaId, Request, RequestId, ShardId, SignedRequest, Transfer,
};
use tallyport_replica::{Plan, Proposer, messages::PeerMessage};

use super::{Liar, Lie, amender::strip, carrier::SPOILED, remember, tagger::spoil};

const LIES: &[Lie] = &[
    Lie::Equivocate,
    Lie::InvalidBlock,
    Lie::WrongRoots,
    Lie::SplitByTags,
    Lie::WithholdBlock,
    Lie::Dawdle,
    Lie::EmptyBlocks,
    Lie::CensorCooperative,
    Lie::CensorStream,
    Lie::JunkPreviews,
    Lie::TimeForward,
    Lie::TimeLeap,
    Lie::TimeBack,
    Lie::HideAmendments,
    Lie::Revive,
];

/// Those that are told by the `planner`.
const MISPAIRINGS: &[Lie] =
    &[Lie::PlanAlone, Lie::TwoPlans, Lie::StrayPlan, Lie::StrayHeader, Lie::FarPlans];

/// How many of its latest turns a leader remembers.
const TURNS: usize = 8;

pub(super) const HOUR_MS: u64 = 3_600_000;

#[derive(Default)]
pub(super) struct Memory {
    turns: BTreeMap<u64, Turn>,
    /// The replica's last plan for each peer, which is held back until its header is known.
    pub plans: BTreeMap<ReplicaId, Arc<Plan>>,
    /// The whole proofs of that plan's deliveries. A peer's copy may have only excerpts.
    proofs: Vec<Evidence>,
}

/// One view that the liar leads.
#[derive(Default)]
struct Turn {
    lie: Option<Lie>,
    /// The peers that do not get the true block.
    victims: Vec<ReplicaId>,
    /// Those of them for whom its tags are true, so that they may vote for it.
    spared: Vec<u8>,
    /// What they get instead, if anything.
    forgery: Option<(Arc<Block>, Vec<Evidence>)>,
}

impl Memory {
    /// The block that `peer` was shown in place of the true one.
    pub fn shown(&self, view: u64, peer: ReplicaId) -> Option<Digest> {
        let turn = self.turns.get(&view).filter(|turn| turn.victims.contains(&peer))?;
        Some(turn.forgery.as_ref()?.0.header.digest())
    }

    /// The turn in which the liar made this block, if it is one that no leader may propose.
    fn invalid(&self, view: u64, block: Digest) -> Option<&Turn> {
        let turn = self.turns.get(&view).filter(|turn| turn.lie != Some(Lie::Equivocate))?;
        (turn.forgery.as_ref()?.0.header.digest() == block).then_some(turn)
    }
}

/// Whether a [sparing](super::Plot::sparing) liar may tell this lie in this view.
fn is_due(lie: Lie, view: u64) -> bool {
    match view / REPLICAS as u64 % 10 {
        4 => lie == Lie::TimeLeap,
        9 => lie == Lie::TimeBack,
        _ => !matches!(lie, Lie::TimeLeap | Lie::TimeBack),
    }
}

/// Leaves out the deliveries of some sources, and their proofs.
pub(super) fn keep_deliveries(
    inputs: &mut Inputs,
    proofs: &mut Vec<Evidence>,
    mut is_taken: impl FnMut(ShardId) -> bool,
) {
    let slices = zip(mem::take(&mut inputs.deliveries), mem::take(proofs));
    (inputs.deliveries, *proofs) = slices.filter(|(it, _)| is_taken(it.source)).unzip();
}

pub(super) struct LyingProposer(pub Arc<Mutex<Liar>>);

impl Proposer for LyingProposer {
    fn delay(&mut self, view: u64) -> Duration {
        let mut liar = self.0.lock();
        let timeout = Duration::from_millis(liar.network.timing().leader_timeout_ms.into());
        let is_sparing = liar.script.plot.sparing;
        match liar.turn(view).lie {
            Some(Lie::Dawdle) if is_sparing => liar.tolerated_delay(),
            Some(Lie::Dawdle) => timeout * 4 / 5,
            _ => liar.procrastinate(view).max(liar.unnoticed_delay()),
        }
    }

    fn amend(&mut self, plan: &mut Plan) {
        let mut liar = self.0.lock();
        if let Some(lie) = liar.turn(plan.view).lie
            && liar.amend(lie, plan)
        {
            liar.count(lie);
        }
        liar.rig(plan);
        liar.weight_down(plan);
        liar.shave(plan);
        liar.leader.proofs = plan.proofs.clone();
    }
}

impl Liar {
    /// Notes who has voted for an invalid block of the liar's. [`Lie::SplitByTags`] counts as told
    /// only once it has won a vote.
    pub(super) fn note_support(&mut self, voter: ReplicaId, view: u64, block: Digest) {
        match self.leader.invalid(view, block) {
            Some(turn) if turn.spared.contains(&voter.index) => self.count(Lie::SplitByTags),
            Some(_) => _ = self.tally.fooled.insert(voter),
            None => {}
        }
    }

    fn turn(&mut self, view: u64) -> &mut Turn {
        if !self.leader.turns.contains_key(&view) {
            let mut lies = self.own(&[LIES, MISPAIRINGS].concat());
            lies.retain(|&lie| !self.script.plot.sparing || is_due(lie, view));
            let lie = lies.choose(&mut self.rng).copied();
            let mut victims = Vec::from_iter(self.me.shard.replicas().filter(|&id| id != self.me));
            victims.shuffle(&mut self.rng);
            // With one or two left out the block may still become final, and they must then take it.
            let spared =
                if lie == Some(Lie::SplitByTags) { self.rng.random_range(2..=5) } else { 0 };
            let spared = victims.iter().take(spared).map(|id| id.index).collect();
            victims.truncate(match lie {
                // With two victims the true block still gets a quorum; with three neither does.
                Some(Lie::Equivocate | Lie::WithholdBlock) => self.rng.random_range(1..=4),
                Some(Lie::InvalidBlock | Lie::WrongRoots | Lie::SplitByTags | Lie::TimeLeap) => {
                    REPLICAS
                }
                Some(Lie::PlanAlone | Lie::TwoPlans | Lie::StrayPlan) => {
                    self.rng.random_range(1..REPLICAS)
                }
                Some(Lie::StrayHeader | Lie::FarPlans) => REPLICAS,
                _ => 0,
            });
            remember(
                &mut self.leader.turns,
                view,
                Turn { lie, victims, spared, forgery: None },
                TURNS,
            );
        }
        self.leader.turns.entry(view).or_default()
    }

    /// Returns whether that made a difference.
    fn amend(&self, lie: Lie, plan: &mut Plan) -> bool {
        let size = |inputs: &Inputs| inputs.frames.len() + inputs.deliveries.len();
        let before = size(&plan.inputs);
        match lie {
            Lie::EmptyBlocks => (plan.inputs, plan.proofs) = Default::default(),
            Lie::CensorCooperative => {
                let victim = self.censored_cooperative();
                plan.inputs.frames.retain(|frame| Some(frame.submitter) != victim);
            }
            Lie::CensorStream => {
                let victim = self.censored_shard();
                keep_deliveries(&mut plan.inputs, &mut plan.proofs, |source| source != victim);
            }
            Lie::JunkPreviews => {
                plan.inputs.previews = self.junk_previews(plan.time_ms).unwrap_or_default()
            }
            Lie::TimeForward => {
                plan.time_ms += u64::from(self.network.timing().clock_tolerance_ms);
                plan.inputs.stopwatch_ms = plan.inputs.stopwatch_ms.map(|it| it.saturating_mul(9));
            }
            Lie::TimeBack => {
                (plan.time_ms, plan.inputs.stopwatch_ms) =
                    (0, plan.inputs.stopwatch_ms.and(Some(0)));
            }
            Lie::HideAmendments => return plan.inputs.amendment.take().is_some(),
            Lie::Revive => return self.revive(&mut plan.inputs),
            _ => {}
        }
        size(&plan.inputs) < before
            || matches!(lie, Lie::Dawdle | Lie::JunkPreviews | Lie::TimeForward | Lie::TimeBack)
    }

    /// As many as a block may hold. Only their signatures are wrong, so every replica checks those.
    fn junk_previews(&self, time_ms: u64) -> Option<Vec<SignedRequest>> {
        let submitter = *self.network.residents(self.censored_shard()).first()?;
        let leg = |of, member, amount| Leg {
            account: AccountId { cooperative: of, member },
            amount: Amount(amount),
        };
        let debits = vec![leg(submitter, 0, 1), leg(self.censored_cooperative()?, 0, 1)].into();
        let credits = vec![leg(submitter, 1, 2)].into();
        let transfer = Transfer { debits, credits, ..Default::default() };
        let id = RequestId((u128::from(time_ms) << 80).to_be_bytes());
        let request = Request::new(submitter, id, MAX_LIFETIME_MS, Action::Transfer(transfer));
        let junk = SignedRequest::new(request, vec![SPOILED]);
        let count = Inputs::preview_limit(&self.network) / Inputs::preview_cost(&junk);
        Some(vec![junk; count as usize])
    }

    fn censored_cooperative(&self) -> Option<CooperativeId> {
        let residents = self.network.residents(self.me.shard);
        residents.get(self.seed.checked_rem(residents.len() as u64)? as usize).copied()
    }

    /// The same shard everywhere, and there the next one.
    fn censored_shard(&self) -> ShardId {
        let shards = self.network.shards().len() as u64;
        let victim = self.seed % shards;
        ShardId(((victim + u64::from(victim == u64::from(self.me.shard.0))) % shards) as u16)
    }

    pub(super) fn send_proposal(&mut self, to: ReplicaId, header: Header) {
        let plan = self.leader.plans.get(&to).expect("a plan comes before its header").clone();
        let mut own = plan.proofs.clone();
        let plan = Plan { proofs: self.leader.proofs.clone(), ..Plan::clone(&plan) };
        let Plan { view, inputs, proofs, .. } = plan.clone();
        let block = Arc::new(Block { header, inputs });
        let turn = self.turn(view);
        let Some(lie) = turn.lie.filter(|_| turn.victims.contains(&to)) else {
            self.spoil_excerpt(&mut own);
            return self.show(to, &block, own);
        };
        let earlier = turn.forgery.take();
        if lie != Lie::SplitByTags {
            self.count(lie);
        }
        if MISPAIRINGS.contains(&lie) {
            let forgery = self.mispair(lie, to, plan, block.header.clone());
            self.turn(view).forgery = forgery.map(|block| (Arc::new(block), proofs));
        } else if lie != Lie::WithholdBlock {
            let (block, proofs) = earlier.unwrap_or_else(|| self.forge(lie, &block, proofs));
            self.show(to, &block, proofs.clone());
            self.turn(view).forgery = Some((block, proofs));
        }
    }

    fn show(&mut self, to: ReplicaId, block: &Block, proofs: Vec<Evidence>) {
        PeerMessage::proposal(block.clone(), proofs).iter().for_each(|part| self.send(to, part));
    }

    fn forge(
        &mut self,
        lie: Lie,
        block: &Block,
        mut proofs: Vec<Evidence>,
    ) -> (Arc<Block>, Vec<Evidence>) {
        let Block { mut header, mut inputs } = block.clone();
        // No nonce changes a root, so this alone makes a valid twin.
        inputs.nonces.push(self.rng.random());
        match lie {
            Lie::InvalidBlock | Lie::SplitByTags => {
                let spared = self.turn(header.view).spared.clone();
                self.invalidate(&mut inputs, &mut proofs, &spared);
            }
            Lie::WrongRoots => self.falsify(&mut header),
            Lie::TimeLeap if self.rng.random() => header.time_ms += HOUR_MS,
            Lie::TimeLeap => header.time_ms = u64::MAX,
            _ => {}
        }
        header.inputs = inputs.digest();
        (Arc::new(Block { header, inputs }), proofs)
    }

    /// A true tag would make up for a bad signature, so only the `spared` are left any.
    fn invalidate(&mut self, inputs: &mut Inputs, proofs: &mut [Evidence], spared: &[u8]) {
        if let Some(step) = inputs.amendment.as_deref_mut().filter(|_| spared.is_empty()) {
            return strip(step);
        }
        let of_frames = inputs.frames.iter_mut().filter_map(|frame| frame.tags.as_mut());
        let mut proofs = Vec::from_iter(proofs.iter_mut().filter_map(|proof| match proof {
            Evidence::Whole(proof) => Some(Arc::make_mut(proof)),
            Evidence::Excerpt(_) => None,
        }));
        let of_slices = proofs.iter_mut().flat_map(|proof| &mut proof.tags).map(|(_, tags)| tags);
        of_frames.chain(of_slices).for_each(|tags| spoil(tags, spared));

        let of_frame = inputs.frames.last_mut().map(|frame| &mut frame.signature);
        let of_slice = proofs.last_mut().map(|p| &mut p.certified.certificate.signatures[0]);
        let signature =
            if self.rng.random() { of_frame.or(of_slice) } else { of_slice.or(of_frame) };
        match signature {
            Some(signature) => *signature = self.key.sign(&Digest::ZERO),
            None => inputs.nonces.resize(REPLICAS + 1, self.rng.random()),
        }
    }

    fn falsify(&mut self, header: &mut Header) {
        let digest = Digest(self.rng.random());
        match self.rng.random_range(0..9) {
            0 => header.residents = digest,
            1 => header.books = digest,
            2 => header.decisions = digest,
            3 => header.streams = digest,
            4 => header.parent = digest,
            5 => header.height += 1,
            6 => header.decided += 1,
            // That would end tomorrow's periods today.
            7 if header.has_format_3() && digest.0[0].is_multiple_of(2) => {
                *header = header.clone().booked_after(header.time_ms.saturating_add(86_400_000), 0);
            }
            // That would believe a leap which no payment has borne out.
            7 if header.booked_ms() < header.time_ms => {
                *header = header.clone().booked_after(header.time_ms, 0);
            }
            7 => header.stamp = tallyport_protocol::Stamp::new(header.epoch() + 1),
            _ => header.absent = !header.absent,
        }
    }
}
