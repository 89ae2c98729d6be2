//! The start of a [term](tallyport_protocol::term), whose genesis is the last block of the term before.
//!
//! A repeat has made that block final, and no receipt can carry a repeat's certificate. So the last
//! blocks of a term wait here, *unproved*, for the first final block of the next.

use tallyport_ledger::Ledger;
use tallyport_protocol::{BlockDecisions, Certified, Digest, Finality, Header, catalog::Filing};

use super::Chain;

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
        let Self { ledger, certificate, first_view, unproved, .. } = self;
        Self { first_view, unproved, ..Self::new(ledger, certificate) }
    }

    /// The tip, as the engine starts from it.
    pub fn floor(&self) -> Floor {
        let genesis = Floor::Genesis { view: self.first_view, block: self.tip };
        self.certified().map_or(genesis, |it| Floor::Final(it.into()))
    }

    /// The view in which the tip counts as final. That is its own, unless a term has begun since.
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
