//! Blocks that are not final yet: taking them in, and what is known of each.
//!
//! A view has at most one proposal, the first that its leader sent. That may have come early, on a parent which has
//! then failed, so one on another parent may replace it, once. Until a proposal is in the log it has only the [room](crate::chain::pending) for those that nobody has voted for.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyport_archive::history::Custody;
use tallyport_ledger::{Draft, ShelfLife};
use tallyport_protocol::{
    Block, Delivery, Digest, Evidence, FAULTS, Header, Versions, encode, with_encoding,
};
use tallyport_store::{Log, Position};

use super::{Chain, Speculated, WORKING_DEPTH};
use crate::{
    chain::{pending::footprint, work::work_of},
    records::{self, Record},
};

pub(super) struct Candidate {
    pub block: Arc<Block>,
    pub bytes: usize,
    pub sighting: Sighting,
    pub standing: Standing,
    pub draft: Option<Draft>,
    pub logged: Option<Position>,
    /// Whether a quorum has voted for it, or for a descendant.
    pub is_vouched: bool,
    /// Whether it has replaced its leader's first proposal.
    is_second: bool,
}

pub(super) enum Standing {
    /// Its leader sent it with these proofs, and it has not been validated.
    Proposed(Vec<Evidence>),
    Valid,
    Invalid,
    /// It came without proofs, or with tags that have failed, so it cannot be validated.
    Bare,
}

/// What the timing of a block's child depends on.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sighting {
    pub arrived: Duration,
    pub view: u64,
    pub absent: u8,
    pub time_ms: u64,
    pub beat: Duration,
    /// Whether it had any work.
    pub has_work: bool,
    /// How many requests and previews it had, and steps of other shards' transfers.
    pub transfers: usize,
    /// The weight of its requests and deliveries.
    pub weight: u32,
    /// Whether it is valid, and tops a pile of blocks that are not final and [have no work](WORKING_DEPTH).
    pub is_piled: bool,
}

impl Chain {
    /// A block that is not final yet.
    pub fn candidate(&self, digest: &Digest) -> Option<&Arc<Block>> {
        self.candidates.get(digest).map(|candidate| &candidate.block)
    }

    /// A candidate that is no longer than this, or that this replica or a quorum has vouched for.
    pub fn short_or_vouched(&self, digest: &Digest, bytes: usize) -> Option<&Arc<Block>> {
        let candidate = self.candidates.get(digest)?;
        (candidate.bytes <= bytes || candidate.logged.is_some()).then_some(&candidate.block)
    }

    /// A candidate's sighting, or else the tip's.
    pub fn sighting(&self, digest: &Digest) -> Sighting {
        self.candidates.get(digest).map_or(self.sighting, |candidate| {
            let is_deep = candidate.block.header.height > self.tip().height + WORKING_DEPTH;
            Sighting { is_piled: is_deep && candidate.draft.is_some(), ..candidate.sighting }
        })
    }

    /// Whether the latest block that a quorum has vouched for [tops a pile](Sighting::is_piled), however it came here.
    pub fn is_piled(&self) -> bool {
        let (view, height) = self.latest_vouched;
        view > self.tip().view && height > self.tip().height + WORKING_DEPTH
    }

    /// The likeliest parent of a block in `view`.
    pub fn likeliest_parent(&self, view: u64) -> Digest {
        self.proposals.range(..view).next_back().map_or(self.tip, |(_, &digest)| digest)
    }

    /// Its sighting.
    pub fn newest_before(&self, view: u64) -> Sighting {
        self.sighting(&self.likeliest_parent(view))
    }

    /// The sightings of the blocks that a correct leader of `view` may build on. The latest f
    /// proposals may be liars', which nobody has voted for.
    pub fn possible_parents(&self, view: u64) -> impl Iterator<Item = Sighting> {
        let proposed = self.proposals.range(..view).rev().map(|(_, digest)| self.sighting(digest));
        proposed.chain([self.sighting]).take(FAULTS + 1)
    }

    /// When a view's proposal arrived, and whether it was found invalid.
    pub fn proposal(&self, view: u64) -> Option<(Duration, bool)> {
        let candidate = self.candidates.get(self.proposals.get(&view)?)?;
        Some((candidate.sighting.arrived, matches!(candidate.standing, Standing::Invalid)))
    }

    /// An executed candidate's [`Draft::shelf_life`], and when it arrived.
    pub fn timeliness(&self, digest: &Digest) -> Option<(ShelfLife, Duration)> {
        let candidate = self.candidates.get(digest)?;
        Some((candidate.draft.as_ref()?.shelf_life(), candidate.sighting.arrived))
    }

    /// A view's proposal, if it has been executed.
    pub fn executed_proposal(&self, view: u64) -> Option<Digest> {
        let digest = self.proposals.get(&view)?;
        self.candidates.get(digest)?.draft.as_ref().map(|_| *digest)
    }

    /// How many decisions the shard has made if all goes well for a block that is in the log and
    /// not final here: the most, over all such blocks.
    pub fn logged_decisions(&self) -> u64 {
        self.logged_headers().map(|header| header.decided).max().unwrap_or(0)
    }

    /// The height of the highest such block.
    pub fn logged_height(&self) -> u64 {
        self.logged_headers().map(|header| header.height).max().unwrap_or(0)
    }

    /// A block that does not follow from the tip is left out, since this replica cannot execute it.
    fn logged_headers(&self) -> impl Iterator<Item = &Header> {
        let mut candidates = Vec::from_iter(&self.candidates);
        candidates.sort_by_key(|(_, candidate)| candidate.block.header.height);
        let mut reached = BTreeSet::from([self.tip]);
        candidates.retain(|(digest, candidate)| {
            reached.contains(&candidate.block.header.parent) && reached.insert(**digest)
        });
        let logged = candidates.into_iter().filter(|(_, candidate)| candidate.logged.is_some());
        let unproved = self.unproved.iter().map(|block| &block.header);
        logged.map(|(_, candidate)| &candidate.block.header).chain(unproved)
    }

    /// The stretch of history that a jump over those blocks could lose.
    pub fn at_risk(&self) -> Custody {
        Custody { from_segment: self.unproved_segment(), until_decision: self.logged_decisions() }
    }

    /// A view's proposal.
    pub fn proposed(&self, view: u64) -> Option<(Digest, &Header)> {
        let digest = self.proposals.get(&view)?;
        Some((*digest, &self.candidate(digest)?.header))
    }

    /// Takes in a block that its view's leader sent, unless that leader has sent another. `done` is
    /// what [came of](Self::speculate) these inputs and proofs.
    pub(super) fn add_proposal(
        &mut self,
        block: Arc<Block>,
        proofs: Vec<Evidence>,
        done: Option<Speculated>,
        bytes: usize,
        present_view: u64,
        now: Duration,
    ) -> Option<Digest> {
        let view = block.header.view;
        let first = self.proposals.get(&view).copied();
        let stays = |it: &Candidate| {
            it.is_second || it.logged.is_some() || it.block.header.parent == block.header.parent
        };
        if first.and_then(|it| self.candidates.get(&it)).is_some_and(stays)
            || !self.pending.admits(self.tip().shard, view)
        {
            return None;
        }
        let memory_bytes = footprint(&block.inputs, &proofs, bytes);
        let weight = done.as_ref().map_or_else(|| work_of(&block.inputs), |it| it.weight);
        let draft = done.map(|it| it.draft).filter(|draft| *draft.header() == block.header);
        let standing = if draft.is_some() { Standing::Valid } else { Standing::Proposed(proofs) };
        let (is_second, new) =
            (first.is_some(), Candidate::new(block, standing, (bytes, weight), now));
        let digest = self.add(Candidate { draft, is_second, ..new })?;
        first.and_then(|it| self.candidates.remove(&it));
        self.proposals.insert(view, digest);
        self.make_room(view, memory_bytes, present_view.max(self.tip().view + 1));
        Some(digest)
    }

    /// Takes the whole proofs of a proposal whose tags have failed, from its leader.
    pub fn add_proofs(
        &mut self,
        view: u64,
        proofs: Vec<Evidence>,
        bytes: usize,
        present_view: u64,
    ) {
        let candidate = self.proposals.get(&view).and_then(|it| self.candidates.get_mut(it));
        let Some(candidate) = candidate.filter(|it| matches!(it.standing, Standing::Bare)) else {
            return;
        };
        let memory_bytes = footprint(&candidate.block.inputs, &proofs, candidate.bytes + bytes);
        candidate.standing = Standing::Proposed(proofs);
        self.make_room(view, memory_bytes, present_view.max(self.tip().view + 1));
    }

    /// Takes in a block that the caller knows to be wanted. `logged` says where the log has it.
    pub fn add_bare(&mut self, block: Arc<Block>, logged: Option<Position>, now: Duration) {
        let size = size_of_block(&block);
        if let Some(digest) = self.add(Candidate::new(block, Standing::Bare, size, now))
            && let Some(candidate) = self.candidates.get_mut(&digest)
        {
            candidate.logged = logged.or(candidate.logged);
        }
    }

    /// Takes in a block that this replica has just built.
    pub fn add_own(&mut self, block: Arc<Block>, draft: Draft, now: Duration) -> Digest {
        let digest = block.header.digest();
        self.proposals.insert(block.header.view, digest);
        let size = size_of_block(&block);
        let candidate =
            Candidate { draft: Some(draft), ..Candidate::new(block, Standing::Valid, size, now) };
        self.candidates.insert(digest, candidate);
        digest
    }

    fn add(&mut self, candidate: Candidate) -> Option<Digest> {
        let (Block { header, inputs }, tip) = (&*candidate.block, self.tip());
        let is_new = header.height > tip.height && header.view > tip.view;
        // A draft's header was made from these inputs.
        let is_whole = || candidate.draft.is_some() || header.inputs == inputs.digest();
        let is_ours = header.shard == tip.shard && Versions::of_formats().has(header.format());
        if !is_new || !is_ours || !is_whole() {
            return None;
        }
        let digest = header.digest();
        self.candidates.entry(digest).or_insert(candidate);
        Some(digest)
    }

    /// Counts a new proposal among those that are not in the log, and drops what then has no room.
    /// One that a final block has ruled out still has its view, and so it still counts.
    fn make_room(&mut self, view: u64, bytes: usize, present_view: u64) {
        self.pending.insert(self.tip().shard, view, bytes);
        self.pending.retain(|view| {
            let is_unlogged =
                |digest| self.candidates.get(digest).is_none_or(|c| c.logged.is_none());
            self.proposals.get(&view).is_some_and(is_unlogged)
        });
        while let Some(view) = self.pending.evict(present_view) {
            self.proposals.remove(&view).and_then(|digest| self.candidates.remove(&digest));
        }
    }

    /// Writes the landmark, the logged candidates, any repeat and the latest notarization again, so that the log before
    /// this point can be pruned.
    pub fn relog(&mut self, log: &Log) {
        if let Some((block, certificate)) = self.landmark.clone() {
            Record::Landmark(block, certificate).append_to(log);
        }
        let logged = self.candidates.values_mut().filter(|candidate| candidate.logged.is_some());
        logged.for_each(|candidate| candidate.log(log));
        self.log_repeat(log);
        self.log_notarization(log);
    }
}

/// Its length and its weight.
fn size_of_block(block: &Block) -> (usize, u32) {
    (borsh::object_length(block).unwrap_or_default(), work_of(&block.inputs))
}

impl Candidate {
    fn new(
        block: Arc<Block>,
        standing: Standing,
        (bytes, weight): (usize, u32),
        arrived: Duration,
    ) -> Self {
        let Block { header, inputs } = &*block;
        let has_batches = || inputs.deliveries.iter().any(|delivery| !delivery.batches.is_empty());
        let has_work = !inputs.frames.is_empty() || !inputs.previews.is_empty() || has_batches();
        let requests =
            inputs.frames.iter().map(|frame| frame.items.len()).chain([inputs.previews.len()]);
        let sighting = Sighting {
            arrived,
            view: header.view,
            absent: header.absent,
            time_ms: header.time_ms,
            beat: Duration::from_millis(header.beat_ms.into()),
            has_work,
            transfers: requests.chain(inputs.deliveries.iter().map(Delivery::transfers)).sum(),
            weight,
            is_piled: false,
        };
        let (draft, logged, is_vouched, is_second) = Default::default();
        Self { block, bytes, sighting, standing, draft, logged, is_vouched, is_second }
    }

    pub fn log(&mut self, log: &Log) {
        let Block { header, inputs } = &*self.block;
        let encoded = self.draft.as_mut().and_then(Draft::take_encoded_inputs);
        let inputs = encoded.unwrap_or_else(|| encode(inputs));
        with_encoding(&(records::BLOCK, header), |start| {
            // Until now the length may have been that of a frame, with proofs that are not kept.
            self.bytes = start[1..].len() + inputs.len();
            self.logged = Some(log.append_joined(start, &inputs));
        });
    }
}
