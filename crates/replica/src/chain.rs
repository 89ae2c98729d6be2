//! The shard's blocks: the final state, and the tree of candidates that grows from it.
//!
//! A candidate is executed before anyone votes for it, on top of its unfinalized ancestors. It gets
//! there in one of two ways. A leader's proposal is *examined*: every proof and signature is
//! checked. A block that a quorum has voted for, or an ancestor of one, is *realized* on that
//! quorum's word.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::CryptoRng;
use tallyport_ledger::{Branch, Decisions, Draft, Ledger};
use tallyport_protocol::{
    Block, Certificate, Certified, Digest, Finality, Header, Inputs, Network, SliceProof, TagKeys,
    Verified,
};
use tallyport_store::{Log, Position};

use crate::{
    Plan,
    recovery::Record,
    unvouched::{Unvouched, footprint},
};

/// How many certificates may wait for their blocks. The newest implies the rest.
const WAITING_CERTIFICATES: usize = 4_096;

/// How far beyond the final tip a block with any work in it may be. While more than f replicas fail,
/// blocks can be notarized and not finalized, and the proof of each needs the headers of all after it.
pub(crate) const WORKING_DEPTH: u64 = 64;

pub(crate) struct Chain {
    network: Arc<Network>,
    ledger: Ledger,
    /// The digest of the ledger's header.
    tip: Digest,
    /// Its certificate. Genesis has none.
    certificate: Option<Certificate>,
    /// What the pace goes by.
    sighting: Sighting,
    candidates: BTreeMap<Digest, Candidate>,
    /// The first proposal of each view.
    proposals: BTreeMap<u64, Digest>,
    unvouched: Unvouched,
    /// Certificates of blocks that are final and not yet applied, by view.
    waiting: BTreeMap<u64, (Digest, Certificate)>,
    /// Where the log has the latest final blocks, the tip last.
    archive: VecDeque<Archived>,
}

struct Candidate {
    block: Arc<Block>,
    bytes: usize,
    /// The weight of its requests and deliveries.
    weight: u32,
    arrived: Duration,
    standing: Standing,
    draft: Option<Draft>,
    logged: Option<Position>,
}

enum Standing {
    /// Its leader sent it with these proofs, and it has not been examined.
    Proposed(Vec<SliceProof>),
    Valid,
    Invalid,
    /// It came without proofs, so it cannot be examined.
    Bare,
}

/// What the timing of a block's child depends on.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sighting {
    pub arrived: Duration,
    pub time_ms: u64,
    pub beat: Duration,
    /// Whether it had any work. If so its child follows promptly, with work or without.
    pub is_busy: bool,
    /// The weight of its requests and deliveries.
    pub weight: u32,
}

/// A final block that peers can fetch.
#[derive(Clone)]
pub(crate) struct Archived {
    pub position: Position,
    pub bytes: usize,
    pub certificate: Option<Certificate>,
}

/// Why a block cannot be executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    /// It, or this ancestor of it, is not here.
    Missing(Digest),
    /// It does not descend from the final tip, and never will.
    Forked,
}

/// A block that has just become final.
pub(crate) struct Finalized {
    pub block: Arc<Block>,
    /// Its decisions and their proof, if it has any.
    pub decided: Option<(Decisions, Finality)>,
}

impl Chain {
    pub fn new(network: Arc<Network>, ledger: Ledger, certificate: Option<Certificate>) -> Self {
        Self {
            network,
            tip: ledger.header().digest(),
            ledger,
            certificate,
            sighting: Sighting::default(),
            candidates: BTreeMap::new(),
            proposals: BTreeMap::new(),
            unvouched: Unvouched::default(),
            waiting: BTreeMap::new(),
            archive: VecDeque::new(),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The latest final header.
    pub fn tip(&self) -> &Header {
        self.ledger.header()
    }

    pub fn certificate(&self) -> Option<&Certificate> {
        self.certificate.as_ref()
    }

    pub fn certified(&self) -> Option<Certified> {
        Some(Certified { header: self.tip().clone(), certificate: self.certificate.clone()? })
    }

    /// Whether a block has work in it, and is [too far](WORKING_DEPTH) from the tip for that.
    pub fn is_too_deep(&self, Block { header, inputs }: &Block) -> bool {
        let is_empty =
            inputs.requests.is_empty() && inputs.deliveries.is_empty() && inputs.notices.is_empty();
        header.height > self.tip().height + WORKING_DEPTH && !is_empty
    }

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
        self.candidates.get(digest).map_or(self.sighting, Candidate::sighting)
    }

    /// The sighting of the likeliest parent of a block in `view`.
    pub fn newest_before(&self, view: u64) -> Sighting {
        self.proposals.range(..view).next_back().map_or(self.sighting, |(_, d)| self.sighting(d))
    }

    /// When a view's proposal arrived, and whether it was found invalid.
    pub fn proposal(&self, view: u64) -> Option<(Duration, bool)> {
        let candidate = self.candidates.get(self.proposals.get(&view)?)?;
        Some((candidate.arrived, matches!(candidate.standing, Standing::Invalid)))
    }

    /// A view's proposal, if it has been executed.
    pub fn executed_proposal(&self, view: u64) -> Option<Digest> {
        let digest = self.proposals.get(&view)?;
        self.candidates.get(digest)?.draft.as_ref().map(|_| *digest)
    }

    /// The first view from `view` on whose leader has not been heard from.
    pub fn next_open_view(&self, view: u64) -> u64 {
        (view..).find(|view| !self.proposals.contains_key(view)).unwrap_or(view)
    }

    /// Takes in a block that its view's leader sent, unless that leader has sent another. `draft` is
    /// what [came of](Self::rehearse) these inputs and proofs.
    pub fn add_proposal(
        &mut self,
        block: Arc<Block>,
        proofs: Vec<SliceProof>,
        draft: Option<Draft>,
        bytes: usize,
        now: Duration,
    ) -> Option<Digest> {
        let view = block.header.view;
        if self.proposals.contains_key(&view) || !self.unvouched.admits(self.tip().shard, view) {
            return None;
        }
        let memory_bytes = footprint(&block.inputs, &proofs, bytes);
        let draft = draft.filter(|draft| *draft.header() == block.header);
        let standing = if draft.is_some() { Standing::Valid } else { Standing::Proposed(proofs) };
        let digest =
            self.add(Candidate { draft, ..Candidate::new(block, standing, bytes, now) })?;
        self.proposals.insert(view, digest);
        self.make_room(view, memory_bytes);
        Some(digest)
    }

    /// Takes in a block that the caller knows to be wanted. `logged` says where the log has it.
    pub fn add_bare(&mut self, block: Arc<Block>, logged: Option<Position>, now: Duration) {
        let bytes = borsh::object_length(&block).unwrap_or_default();
        if let Some(digest) = self.add(Candidate::new(block, Standing::Bare, bytes, now))
            && let Some(candidate) = self.candidates.get_mut(&digest)
        {
            candidate.logged = logged.or(candidate.logged);
        }
    }

    /// Takes in, and logs, a block that this replica has just built.
    pub fn add_own(&mut self, block: Arc<Block>, draft: Draft, log: &Log, now: Duration) -> Digest {
        let digest = block.header.digest();
        self.proposals.insert(block.header.view, digest);
        let bytes = borsh::object_length(&block).unwrap_or_default();
        let mut candidate =
            Candidate { draft: Some(draft), ..Candidate::new(block, Standing::Valid, bytes, now) };
        candidate.log(log);
        self.candidates.insert(digest, candidate);
        digest
    }

    fn add(&mut self, candidate: Candidate) -> Option<Digest> {
        let (Block { header, inputs }, tip) = (&*candidate.block, self.tip());
        let is_new = header.height > tip.height && header.view > tip.view;
        // A draft's header was made from these inputs.
        let is_whole = || candidate.draft.is_some() || header.inputs == inputs.digest();
        if !is_new || header.shard != tip.shard || !is_whole() {
            return None;
        }
        let digest = header.digest();
        self.candidates.entry(digest).or_insert(candidate);
        Some(digest)
    }

    /// Counts a new proposal among those that are not in the log, and drops what then has no room.
    fn make_room(&mut self, view: u64, bytes: usize) {
        self.unvouched.insert(self.tip().shard, view, bytes);
        self.unvouched.retain(|view| {
            let candidate = self.proposals.get(&view).and_then(|d| self.candidates.get(d));
            candidate.is_some_and(|candidate| candidate.logged.is_none())
        });
        while let Some(view) = self.unvouched.evict() {
            self.proposals.remove(&view).and_then(|digest| self.candidates.remove(&digest));
        }
    }

    /// The candidates from the tip's child to `digest`.
    fn lineage(&self, mut digest: Digest) -> Result<Vec<Digest>, Gap> {
        let mut lineage = Vec::new();
        while digest != self.tip {
            let header = &self.candidate(&digest).ok_or(Gap::Missing(digest))?.header;
            lineage.push(digest);
            digest = header.parent;
            if header.height == self.tip().height + 1 && digest != self.tip {
                return Err(Gap::Forked);
            }
        }
        lineage.reverse();
        Ok(lineage)
    }

    /// Whether this is a candidate, and all that lies between the tip and it is here.
    pub fn leads_to(&self, digest: Digest) -> bool {
        self.lineage(digest).is_ok_and(|lineage| !lineage.is_empty())
    }

    /// Looks at the state after a block, if it and its ancestors have been executed.
    pub fn on_branch<T>(&self, digest: Digest, look: impl FnOnce(Branch<'_>) -> T) -> Option<T> {
        self.on_branch_or(digest, None, look)
    }

    /// The same, but the block may be one that has only been `rehearsed`, as this draft.
    pub fn on_branch_or<T>(
        &self,
        digest: Digest,
        rehearsed: Option<&Draft>,
        look: impl FnOnce(Branch<'_>) -> T,
    ) -> Option<T> {
        // It may have become final without its header ever coming.
        let rehearsed = rehearsed.filter(|_| digest != self.tip);
        let lineage = self.lineage(rehearsed.map_or(digest, |draft| draft.header().parent)).ok()?;
        let drafts = lineage.iter().map(|digest| self.candidates[digest].draft.as_ref());
        let drafts = drafts.chain(rehearsed.map(Some)).collect::<Option<Vec<_>>>()?;
        Some(look(self.ledger.after(&drafts)))
    }

    /// Whether a proposal is valid, once that can be told. `overhear` is shown its proofs if they
    /// are true. It reads no clock.
    pub fn examine(
        &mut self,
        digest: Digest,
        keys: &TagKeys,
        rng: &mut impl CryptoRng,
        overhear: impl FnOnce(&[SliceProof]),
    ) -> Option<bool> {
        let Candidate { block, standing, draft, .. } = self.candidates.get(&digest)?;
        let proofs = match standing {
            _ if draft.is_some() => return Some(true),
            Standing::Proposed(proofs) => proofs,
            Standing::Valid | Standing::Bare => return None,
            Standing::Invalid => return Some(false),
        };
        let Block { header, inputs } = &**block;
        let draft = self.on_branch(header.parent, |parent| {
            let inputs = self.verify(inputs, proofs, keys, rng, overhear)?;
            execute(parent, header.view, header.time_ms, inputs)
        })?;
        let draft = draft.filter(|draft| draft.header() == header);
        let candidate = self.candidates.get_mut(&digest)?;
        candidate.standing = if draft.is_some() { Standing::Valid } else { Standing::Invalid };
        candidate.draft = draft;
        Some(candidate.draft.is_some())
    }

    /// Examines a block that has no header yet. `None` if it is invalid, or its parent not at hand.
    pub fn rehearse(
        &self,
        Plan { view, parent, time_ms, inputs, proofs }: &Plan,
        rehearsed: Option<&Draft>,
        keys: &TagKeys,
        rng: &mut impl CryptoRng,
        overhear: impl FnOnce(&[SliceProof]),
    ) -> Option<Draft> {
        self.on_branch_or(*parent, rehearsed, |parent| {
            execute(parent, *view, *time_ms, self.verify(inputs, proofs, keys, rng, overhear)?)
        })?
    }

    fn verify<'a>(
        &self,
        inputs: &'a Inputs,
        proofs: &[SliceProof],
        keys: &TagKeys,
        rng: &mut impl CryptoRng,
        overhear: impl FnOnce(&[SliceProof]),
    ) -> Option<Verified<&'a Inputs>> {
        let verified =
            inputs.verify_tagged(&self.network, self.tip().shard, proofs, Some(keys), rng);
        verified.ok().inspect(|_| overhear(proofs))
    }

    /// Executes and logs a block and its ancestors, all of which must be valid: examined here, or
    /// vouched for by a quorum. There is no log while it is being replayed.
    pub fn realize(&mut self, digest: Digest, log: Option<&Log>) -> Result<Vec<Digest>, Gap> {
        let lineage = self.lineage(digest)?;
        for digest in &lineage {
            let Candidate { block, draft, .. } = &self.candidates[digest];
            let Block { header, inputs } = &**block;
            let execute = |parent: Branch<'_>| {
                let inputs = Verified::vouched_by_quorum(inputs);
                let draft = parent.execute(header.view, header.time_ms, inputs);
                assert_eq!(draft.header(), header, "our state differs from that of a quorum");
                draft
            };
            let executed =
                if draft.is_none() { self.on_branch(header.parent, execute) } else { None };
            let candidate = self.candidates.get_mut(digest).expect("it is in the lineage");
            candidate.draft = candidate.draft.take().or(executed);
            if let Some(log) = log.filter(|_| candidate.logged.is_none()) {
                candidate.log(log);
            }
        }
        Ok(lineage)
    }

    /// Notes that a block is final. The certificate must have been verified.
    pub fn add_certificate(&mut self, view: u64, block: Digest, certificate: Certificate) {
        if view > self.tip().view {
            self.waiting.insert(view, (block, certificate));
        }
        if self.waiting.len() > WAITING_CERTIFICATES {
            self.waiting.pop_first();
        }
    }

    /// Applies the oldest waiting certificate, and returns the blocks that it made final: none, if
    /// no certificate waits. The error names a block that is needed first.
    pub fn finalize(&mut self, log: Option<&Log>) -> Result<Vec<Finalized>, Digest> {
        let Some((_, &(digest, _))) = self.waiting.first_key_value() else { return Ok(Vec::new()) };
        let lineage = self.realize(digest, log).map_err(|gap| match gap {
            Gap::Missing(digest) => digest,
            Gap::Forked => panic!("two blocks are final at one height: more than f replicas lied"),
        })?;
        let (_, (_, certificate)) = self.waiting.pop_first().expect("it was there just now");
        let candidates = Vec::from_iter(lineage.iter().filter_map(|d| self.candidates.remove(d)));
        let headers = Vec::from_iter(candidates.iter().map(|c| c.block.header.clone()));
        let (header, ancestors) = headers.split_last().expect("it is beyond the tip");
        let certified = Certified { header: header.clone(), certificate: certificate.clone() };
        if let Some(log) = log {
            Record::Final { view: header.view, block: digest, certificate: certificate.clone() }
                .append_to(log);
        }

        let commit = |(index, candidate): (usize, Candidate)| {
            self.sighting = candidate.sighting();
            let Candidate { block, bytes, draft, logged, .. } = candidate;
            self.archive.push_back(Archived {
                position: logged.expect("it was realized"),
                bytes,
                certificate: (index == ancestors.len()).then(|| certificate.clone()),
            });
            let decisions = self.ledger.finalize(draft.expect("it was realized"));
            let finality = || Finality {
                ancestors: ancestors[index..].to_vec(),
                certified: certified.clone(),
            };
            Finalized {
                block,
                decided: (!decisions.list.is_empty()).then(|| (decisions, finality())),
            }
        };
        let finalized = candidates.into_iter().enumerate().map(commit).collect();
        self.move_tip(certificate);
        Ok(finalized)
    }

    /// Jumps ahead to a verified snapshot.
    pub fn install(&mut self, ledger: Ledger, certificate: Certificate) {
        assert!(ledger.header().height > self.tip().height, "a snapshot would undo final blocks");
        self.ledger = ledger;
        self.archive.clear();
        self.move_tip(certificate);
    }

    fn move_tip(&mut self, certificate: Certificate) {
        let Header { height, view, .. } = *self.tip();
        (self.tip, self.certificate) = (self.tip().digest(), Some(certificate));
        self.candidates.retain(|_, c| c.block.header.height > height && c.block.header.view > view);
        self.proposals = self.proposals.split_off(&(view + 1));
        self.waiting = self.waiting.split_off(&(view + 1));
    }

    /// Writes the logged candidates again, so that the log before this point can be pruned.
    pub fn relog(&mut self, log: &Log) {
        let logged = self.candidates.values_mut().filter(|candidate| candidate.logged.is_some());
        logged.for_each(|candidate| candidate.log(log));
    }

    /// Stops offering what a prune of the log may remove.
    pub fn forget_archive(&mut self, before: Position) {
        let gone = self.archive.iter().rposition(|archived| archived.position < before);
        self.archive.drain(..gone.map_or(0, |last| last + 1));
    }

    /// The final blocks after `height`, unless the log does not reach back so far.
    pub fn archived_after(&self, height: u64) -> Option<impl Iterator<Item = &Archived>> {
        let wanted = usize::try_from(self.tip().height.saturating_sub(height)).ok()?;
        Some(self.archive.range(self.archive.len().checked_sub(wanted)?..))
    }
}

/// A block's view must be after its parent's.
fn execute(
    parent: Branch<'_>,
    view: u64,
    time_ms: u64,
    inputs: Verified<&Inputs>,
) -> Option<Draft> {
    (view > parent.header().view).then(|| parent.execute(view, time_ms, inputs))
}

impl Candidate {
    fn new(block: Arc<Block>, standing: Standing, bytes: usize, arrived: Duration) -> Self {
        let weight = block.inputs.weight();
        Self { block, bytes, weight, arrived, standing, draft: None, logged: None }
    }

    fn sighting(&self) -> Sighting {
        let Block { header, inputs } = &*self.block;
        let has_batches = || inputs.deliveries.iter().any(|delivery| !delivery.batches.is_empty());
        let is_busy = !inputs.requests.is_empty() || !inputs.notices.is_empty() || has_batches();
        Sighting {
            arrived: self.arrived,
            time_ms: header.time_ms,
            beat: Duration::from_millis(header.beat_ms.into()),
            is_busy,
            weight: self.weight,
        }
    }

    fn log(&mut self, log: &Log) {
        self.logged = Some(Record::Block(self.block.clone()).append_to(log));
    }
}
