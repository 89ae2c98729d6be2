//! The end of a [term], whose last block is the genesis of the next.
//!
//! The term is over when that block is finalized, in its own view or as a *repeat* in a later one. No receipt
//! can carry a repeat's certificate. So after a repeat the block stays a candidate, the next term builds
//! on it, and that term's first final block applies and proves it like any other ancestor.
//!
//! Only the upgrade applies such blocks at once, since it converts the state. They then wait here, *unproved*.

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    BlockDecisions, Certified, Digest, Finality, Header, Network, catalog::Filing, term,
};
use tallyport_store::Log;

use super::Chain;
use crate::{records::Record, votes::Finalization};

/// The block above which a replica votes.
#[derive(Clone)]
pub(crate) enum Floor {
    /// A term's genesis, which counts as final in the term's first view.
    Genesis {
        view: u64,
        block: Digest,
    },
    Final(Box<Certified>),
}

/// What a term begins from.
pub(crate) struct TermStart {
    /// The term's first view.
    pub view: u64,
    /// The state after its genesis.
    pub ledger: Ledger,
    /// The blocks since the last certificate, up to its genesis.
    pub unproved: Vec<Unproved>,
}

/// A final block that no certificate proves yet.
pub(crate) struct Unproved {
    pub header: Header,
    /// How many decisions the shard had made before it.
    pub decided_before: u64,
    pub filing: Filing,
    /// Gives its decisions their proof.
    pub with_finality: Box<dyn FnOnce(Finality) -> BlockDecisions + Send + Sync>,
}

/// What history keeps of a final block.
pub(crate) type Proved = (Filing, Option<BlockDecisions>);

/// Proves consecutive blocks. `later` has the headers between the last of them and `certified`, which may be that very block.
pub(crate) fn prove(blocks: Vec<Unproved>, later: &[Header], certified: &Certified) -> Vec<Proved> {
    let headers = blocks.iter().map(|it| &it.header).chain(later);
    let ancestors = Vec::from_iter(headers.filter(|it| **it != certified.header).cloned());
    let prove = |(index, block): (usize, Unproved)| {
        let finality =
            || Finality { ancestors: ancestors[index..].to_vec(), certified: certified.clone() };
        let has_decided = block.header.decided > block.decided_before;
        (block.filing, has_decided.then(|| (block.with_finality)(finality())))
    };
    blocks.into_iter().enumerate().map(prove).collect()
}

impl Chain {
    pub fn begin_term(TermStart { view, ledger, unproved }: TermStart) -> Self {
        Self { first_view: view, unproved, ..Self::new(ledger, None) }
    }

    /// The same final state, without all that rests on the log.
    pub fn without_log(self) -> Self {
        let Self { ledger, certificate, first_view, unproved, jumps, .. } = self;
        let bare = Self { unproved, jumps, ..Self::new(ledger, certificate) };
        // A term that a repeat has begun rests on the log too.
        if self.repeat.is_some() { bare } else { Self { first_view, ..bare } }
    }

    /// The tip, as the engine starts from it.
    pub fn floor(&self) -> Floor {
        let genesis = Floor::Genesis { view: self.first_view, block: self.floor_block() };
        let certified = self.certified().filter(|_| !self.is_between_terms());
        certified.map_or(genesis, |it| Floor::Final(it.into()))
    }

    /// The latest block that is known to be final, and has been executed.
    pub(super) fn floor_block(&self) -> Digest {
        self.repeat.as_ref().map_or(self.tip, |it| it.block)
    }

    /// Whether a term has ended, and no block of the next is final here.
    pub fn is_between_terms(&self) -> bool {
        self.tip().view < self.first_view
    }

    /// Whether the only proposal that may follow this executed block in `view` is that block again.
    pub fn must_repeat(&self, block: Digest, view: u64) -> bool {
        self.on_speculative_branch(block, |it| it.next_term())
            .flatten()
            .is_some_and(|next| view < next)
    }

    /// Whether a vote for this block in `view` is one for a repeat.
    pub fn is_repeat(&self, block: Digest, view: u64) -> bool {
        let header =
            self.candidate(&block).map(|it| &it.header).or((block == self.tip).then(|| self.tip()));
        header.is_some_and(|it| it.view < view)
    }

    /// Whether a block of this view may have an amendment. So each term has a certified header before it
    /// ends, which proves its keys to whoever has missed it.
    pub fn may_amend_in(&self, view: u64) -> bool {
        self.tip().view >= term::start_of(view)
    }

    /// Whether a final block of this view counts for more than the tip, should the two conflict. That takes a later
    /// term, and a tip that a retired key has signed: beside two liars, that key can have gone on with replicas that missed its end.
    pub fn yields_to(&self, network: &Network, view: u64) -> bool {
        self.tip().view < term::start_of(view)
            && view > self.first_view.max(term::start_of(view))
            && self.is_in_doubt(network)
    }

    /// Whether such a block is known.
    pub fn is_superseded(&self, network: &Network) -> bool {
        self.yields_to(network, self.latest_final_view())
    }

    /// Whether a retired key has signed the tip.
    pub fn is_in_doubt(&self, network: &Network) -> bool {
        self.certified().is_some_and(|tip| tip.is_in_doubt(network))
    }

    /// What shows a peer how far this chain is final, and so which term it is in.
    pub fn latest_finalization(&self) -> Option<Finalization> {
        self.repeat.clone().or_else(|| self.certified().map(Finalization::from))
    }

    /// Begins the next term at an executed block, of which this is a repeat.
    pub(super) fn end_term(&mut self, repeat: Finalization, log: Option<&Log>) {
        let next = self.on_branch(repeat.block, |it| it.next_term()).flatten();
        if let Some(view) = next.filter(|&view| view > self.first_view) {
            (self.first_view, self.repeat) = (view, Some(repeat));
            log.into_iter().for_each(|log| self.log_repeat(log));
        }
    }

    pub(super) fn log_repeat(&self, log: &Log) {
        if let Some(repeat) = &self.repeat {
            Record::Repeat(repeat.clone()).append_to(log);
        }
    }

    /// Begins the next term if the new tip is a last block, and forgets a repeat that the tip has made needless.
    pub(super) fn follow_tip(&mut self) {
        let reached = self.ledger.settled().next_term().unwrap_or(self.tip().view);
        if reached >= self.first_view {
            (self.first_view, self.repeat) = (term::start_of(reached), None);
        }
    }

    /// The tip's view, or the first of a term that has begun since.
    pub fn floor_view(&self) -> u64 {
        self.tip().view.max(self.first_view)
    }

    /// How many of the shard's decisions have a proof here, or had.
    pub fn proved_decisions(&self) -> u64 {
        self.unproved.first().map_or(self.tip().decided, |it| it.decided_before)
    }

    /// The segment that the next decision to be proved is in, or an earlier one.
    pub fn unproved_segment(&self) -> u64 {
        self.unproved.first().map_or(self.ledger.catalog().open_segment(), |it| it.filing.segment)
    }
}
