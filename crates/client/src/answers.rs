//! What a client returns. All of it has been verified.

use std::{collections::BTreeMap, sync::Arc};

use tallyport_protocol::{
    Account, Backdated, BalanceProof, Decision, DecisionProof, Departure, Entry, Era, ExtractProof,
    Finality, Header, Holds, Network, Outcome, Receipt, Request, Resident, ShardId, ShardProof,
    Switch,
};

/// A verified [`ShardProof`] that shares its headers with the block's other decisions.
#[derive(Clone, Debug)]
pub(crate) struct Evidence {
    pub finality: Arc<Finality>,
    pub proof: DecisionProof,
}

impl Evidence {
    /// The memory that it keeps in use, if nothing shares its headers.
    pub fn bytes(&self) -> usize {
        let lists = size_of_val(&*self.finality.ancestors) + size_of_val(&*self.proof.path.0);
        size_of::<Self>() + size_of::<Finality>() + lists
    }

    fn to_proof(&self) -> ShardProof {
        ShardProof { finality: Finality::clone(&self.finality), decision: self.proof.clone() }
    }
}

/// A request's outcome, certified by every shard involved if it is a commit, and by home if it is
/// not.
#[derive(Clone, Debug)]
pub struct Decided {
    pub(crate) request: Request,
    /// Never empty; ascending by shard.
    pub(crate) evidence: Vec<Evidence>,
}

impl Decided {
    /// What was asked for.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// How it ended.
    pub fn outcome(&self) -> Outcome {
        self.decision().outcome
    }

    /// The outcome, and the digest of the body that used the id.
    pub fn decision(&self) -> Decision {
        self.evidence[0].proof.decision
    }

    /// The date of the earliest block that recorded the decision.
    pub fn time_ms(&self) -> u64 {
        self.evidence.iter().map(|it| it.finality.header().time_ms).fold(u64::MAX, u64::min)
    }

    /// Whether it was decided by the rules of format 3.
    pub fn has_format_3(&self) -> bool {
        self.evidence.iter().all(|it| it.finality.header().has_format_3())
    }

    /// The block that recorded the decision, on each shard that certified it.
    pub fn heights(&self) -> BTreeMap<ShardId, u64> {
        let headers = self.evidence.iter().map(|evidence| evidence.finality.header());
        headers.map(|header| (header.shard, header.height)).collect()
    }

    /// The block in which it was decided, by the shard that was its submitter's home then.
    pub fn homes_block(&self, network: &Network) -> &Header {
        let mut blocks = self.evidence.iter().map(|it| it.finality.header());
        let home = |it: &Header| network.home_in(self.request.key.submitter, it.epoch());
        blocks.find(|it| home(it) == Some(it.shard)).expect("home certifies every decision")
    }

    /// The proof of all this, which anyone can check offline.
    pub fn receipt(&self) -> Receipt {
        let proofs = self.evidence.iter().map(Evidence::to_proof).collect();
        Receipt { request: self.request.clone(), proofs }
    }

    /// The memory that its proofs keep in use. Decisions of one block may share some of that, while
    /// each [receipt](Self::receipt) is a copy.
    pub fn proof_bytes(&self) -> usize {
        self.evidence.iter().map(Evidence::bytes).sum()
    }
}

/// An account as of a final block.
#[derive(Clone, Debug)]
pub struct Balance {
    /// Its state, whose status is `Unknown` if there is no such account.
    pub account: Account,
    /// Its shard.
    pub shard: ShardId,
    /// The block.
    pub height: u64,
    /// The proof.
    pub proof: BalanceProof,
}

/// What a [`ListingProof`](tallyport_protocol::ListingProof) proves.
pub(crate) struct Listing {
    pub resident: Resident,
    pub accounts: Vec<(u64, Account)>,
}

/// Some of a cooperative's debits and credits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// Consecutive entries. There are more already if the last one's number is below `latest`.
    pub entries: Vec<Entry>,
    /// The verified extracts that they are from. The first may begin with earlier entries.
    pub extracts: Vec<ExtractProof>,
    /// The number of the cooperative's latest entry, or 0.
    pub latest: u64,
    /// The block as of which that was the latest.
    pub height: u64,
    /// The date of the block that proved this answer. In a feed's first statement, that is the block
    /// at `height`. In a later one it may be older.
    pub time_ms: u64,
    /// That block's [booked date](tallyport_protocol::booked).
    pub booked_ms: u64,
    /// The era of the block that proved this answer.
    pub era: Era,
    /// What that block holds of the cooperative's money for ids that are bound to an era.
    pub holds: Option<Holds>,
    /// Its debits for such ids that a search by date would miss.
    pub backdated: Option<Backdated>,
    /// Its switch to format 3, if that block is of format 3. This is all zeros if it has known no earlier format.
    pub switch: Option<Switch>,
    /// How its stays on earlier shards ended. The heights here and in the entries are the
    /// [cooperative's](tallyport_protocol::Directory::height_for).
    pub departures: Vec<Departure>,
}
