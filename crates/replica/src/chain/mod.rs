//! The shard's blocks: the final state, and the tree of candidates that grows from it.
//!
//! | File | A block |
//! |---|---|
//! | [`candidates`] | Comes from its leader, from a peer, or from the log |
//! | [`pending`] | Waits for a first vote, in a room of bounded size |
//! | [`speculation`] | Is executed from its plan, before its header has come |
//! | [`execution`] | Is executed on top of its unfinalized ancestors, and logged |
//! | [`piles`] | Stays in the log until some block is final, within its leader's share |
//! | [`finality`] | Gets its certificate, and becomes part of the final state |
//! | [`forks`] | Is held against the final chain, if another says that it is final |
//! | [`reach`] | Is notarized, and accounts for what other shards have seen of this one |
//! | [`terms`] | Is the last of its term, and the genesis of the next |
//! | [`work`] | Costs so many legs to execute |

mod candidates;
mod execution;
mod finality;
mod forks;
pub(crate) mod pending;
mod piles;
mod reach;
mod speculation;
mod terms;
pub(crate) mod work;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tallyport_ledger::{Branch, Draft, Ledger};
use tallyport_protocol::{
    Block, Certificate, Certified, CertifiedBooks, Digest, Header, Inputs, Jumps, LiveNetwork,
    REPLICAS,
};

pub use self::reach::Reach;
use self::{candidates::Candidate, pending::PendingProposals, speculation::Speculations};
pub(crate) use self::{
    candidates::Sighting,
    finality::{Finalized, Logged},
    speculation::{LOOKAHEAD, Speculated},
    terms::{Floor, Proved, TermStart, Unproved, prove},
};
use crate::votes::{Finalization, Notarization};

/// How far beyond the final tip a block with any work or nonce in it may be. While more than f replicas fail,
/// blocks can be notarized and not finalized, and the proof of each needs the headers of all after it.
pub(crate) const WORKING_DEPTH: u64 = 64;

pub(crate) struct Chain {
    ledger: Ledger,
    /// The digest of the ledger's header.
    tip: Digest,
    /// Its certificate. A term's genesis has none.
    certificate: Option<Certificate>,
    /// The first view of the term that this chain has begun, or 0.
    first_view: u64,
    /// What ended the term before, while its block is beyond the tip.
    repeat: Option<Finalization>,
    unproved: Vec<Unproved>,
    /// What the pace goes by.
    sighting: Sighting,
    candidates: BTreeMap<Digest, Candidate>,
    /// The first proposal of each view.
    proposals: BTreeMap<u64, Digest>,
    pending: PendingProposals,
    /// The view and the digest of each leader's latest proposal in the log.
    latest_logged: [(u64, Digest); REPLICAS],
    /// The view and the height of the latest block that a quorum has vouched for, of those executed.
    latest_vouched: (u64, u64),
    speculations: Speculations,
    /// Certificates of blocks that are final and not yet applied, by view. One that may be a repeat's has its parent's view.
    waiting: BTreeMap<u64, (Digest, Certificate, Option<u64>)>,
    /// Where the log has the latest final blocks, the tip last.
    logged: VecDeque<Logged>,
    landmark: Option<(Arc<Block>, Certificate)>,
    notarization: Option<Notarization>,
    jumps: Jumps,
}

/// Why a block cannot be executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    /// It, or this ancestor of it, is not here.
    Missing(Digest),
    /// It does not descend from the final tip, and never will.
    Forked,
}

impl Chain {
    pub fn new(ledger: Ledger, certificate: Option<Certificate>) -> Self {
        Self {
            tip: ledger.header().digest(),
            first_view: ledger.settled().next_term().unwrap_or(0),
            ledger,
            certificate,
            repeat: None,
            unproved: Vec::new(),
            sighting: Sighting::default(),
            candidates: BTreeMap::new(),
            proposals: BTreeMap::new(),
            pending: PendingProposals::default(),
            latest_logged: Default::default(),
            latest_vouched: (0, 0),
            speculations: Speculations::default(),
            waiting: BTreeMap::new(),
            logged: VecDeque::new(),
            landmark: None,
            notarization: None,
            jumps: Jumps::default(),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Where the final blocks' dates have jumped, as far as this replica knows.
    pub fn jumps(&self) -> &Jumps {
        &self.jumps
    }

    pub fn jumps_mut(&mut self) -> &mut Jumps {
        &mut self.jumps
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

    pub fn certified_books(&self) -> Option<CertifiedBooks> {
        Some(self.ledger.prove_books(self.certificate.as_ref()?))
    }

    /// Moves `known` on to the tip's epoch, and to that of a term which has just begun, if it is behind.
    pub fn share_epoch(&self, known: &LiveNetwork) {
        if self.tip().epoch() > known.proved().epoch()
            && self.ledger.network().takes_the_word_of(self.tip().shard)
            && let Some(proof) = self.certified_books()
        {
            known.adopt(&Arc::new(self.ledger.network().proved_by(proof)));
        }
        if self.is_between_terms() {
            self.on_branch(self.floor_block(), |last| known.adopt(last.next_network()));
        }
    }

    /// Whether a block has work or a nonce in it, and is [too far](WORKING_DEPTH) from the tip for that.
    pub fn is_too_deep(&self, Block { header, inputs }: &Block) -> bool {
        header.height > self.tip().height + WORKING_DEPTH && needs_finality(inputs)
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

    /// The newest block that is not here, from this one back to the tip.
    pub fn missing_from(&self, digest: Digest) -> Option<Digest> {
        if let Err(Gap::Missing(missing)) = self.lineage(digest) { Some(missing) } else { None }
    }

    /// Whether this is a candidate, and all that lies between the tip and it is here.
    pub fn leads_to(&self, digest: Digest) -> bool {
        self.lineage(digest).is_ok_and(|lineage| !lineage.is_empty())
    }

    /// Looks at the state after a block, if it and its ancestors have been executed.
    pub fn on_branch<T>(&self, digest: Digest, look: impl FnOnce(Branch<'_>) -> T) -> Option<T> {
        self.on_branch_or(digest, None, look)
    }

    /// The same, but the block may be one that has only been executed speculatively.
    pub fn on_speculative_branch<T>(
        &self,
        digest: Digest,
        look: impl FnOnce(Branch<'_>) -> T,
    ) -> Option<T> {
        self.on_branch_or(digest, self.speculations.draft(digest), look)
    }

    fn on_branch_or<T>(
        &self,
        digest: Digest,
        speculated: Option<&Draft>,
        look: impl FnOnce(Branch<'_>) -> T,
    ) -> Option<T> {
        // It may have become final without its header ever coming.
        let speculated = speculated.filter(|_| digest != self.tip);
        let lineage =
            self.lineage(speculated.map_or(digest, |draft| draft.header().parent)).ok()?;
        let drafts = lineage.iter().map(|digest| self.candidates[digest].draft.as_ref());
        let drafts = drafts.chain(speculated.map(Some)).collect::<Option<Vec<_>>>()?;
        Some(look(self.ledger.after(&drafts)))
    }
}

/// Whether a block with these inputs gets a vote only within the [working depth](WORKING_DEPTH).
pub(crate) fn needs_finality(inputs: &Inputs) -> bool {
    has_work(inputs) || !inputs.nonces.is_empty()
}

fn has_work(inputs: &Inputs) -> bool {
    !(inputs.frames.is_empty() && inputs.deliveries.is_empty() && inputs.previews.is_empty())
        || inputs.amendment.is_some()
}
