//! What a block leaves to history: its decisions, their requests and frames, and its entries.

use std::{mem, sync::Arc};

use tallyport_protocol::{
    BlockDecisions, BlockEntries, BookRoots, Decision, DecisionTree, Digest, Finality, Header,
    KeptFrame, Memos, Network, PackedExtract, Request, Roots, Salt, SignedRequest, Signing,
    catalog::{Filed, Filing},
    merkle::Tree,
    threads::Threads,
};

use crate::books::Books;

/// What a block decided.
#[derive(Clone, Debug)]
pub struct Decisions {
    /// The decisions, in order.
    pub list: Vec<Decision>,
    /// The tree under [`Header::decisions`].
    pub tree: DecisionTree,
    /// The requests of those whose home is this shard, in the same order.
    pub requests: Vec<SignedRequest>,
    /// [`BlockDecisions::frames`].
    pub frames: Vec<KeptFrame>,
    /// What its commits did to the accounts.
    pub entries: BlockEntries,
    /// Where in history the block belongs.
    pub filing: Filing,
}

impl Decisions {
    /// What history keeps of them, given the proof that their block is final.
    pub fn with_finality(self, finality: Finality) -> BlockDecisions {
        let Self { list: decisions, requests, frames, entries, .. } = self;
        BlockDecisions { finality, decisions, requests, frames, entries }
    }
}

/// A request that a block has decided. It is copied for history only as the block is sealed, which any thread can do.
pub(crate) enum Decided<'a> {
    /// It is among the block's inputs.
    AtOnce(&'a SignedRequest),
    /// It has waited in the books, as history keeps it.
    Later(Arc<SignedRequest>),
}

impl Decided<'_> {
    pub fn request(&self) -> &Request {
        match self {
            Self::AtOnce(signed) => &signed.request,
            Self::Later(signed) => &signed.request,
        }
    }

    pub fn kept(self) -> SignedRequest {
        match self {
            Self::AtOnce(signed) => signed.kept(),
            Self::Later(signed) => Arc::unwrap_or_clone(signed),
        }
    }
}

/// A block's decisions and entries, with their hashes.
pub(crate) struct Hashed {
    list: Vec<Decision>,
    tree: DecisionTree,
    extracts: Vec<PackedExtract>,
    leaves: Vec<Digest>,
    memos: Memos,
}

impl Hashed {
    pub fn new(
        list: Vec<Decision>,
        (extracts, memos): (Vec<PackedExtract>, Memos),
        salt: Salt,
        threads: Threads,
    ) -> Self {
        let (leaves, tree) = threads.join(
            || PackedExtract::roots(&extracts, &memos, &list, salt),
            || Decision::salted_tree(&list, salt),
        );
        Self { list, tree, extracts, leaves, memos }
    }
}

impl Books {
    /// Enters what the child of `parent` leaves to history in the catalog. That is a block's
    /// last change to the books, so it also returns their roots.
    pub fn file(
        &mut self,
        network: &Network,
        parent: &Header,
        time_ms: u64,
        Hashed { list, tree, extracts, leaves, memos }: Hashed,
        requests: Vec<SignedRequest>,
    ) -> (Decisions, BookRoots) {
        let salt = self.salt;
        let mut frames = if list.is_empty() { Vec::new() } else { mem::take(&mut self.frames) };
        frames.sort_by_key(|frame| frame.submitter);
        self.extracts = Tree::new(leaves.iter().copied()).root();
        let filed = Filed {
            height: parent.height + 1,
            time_ms,
            epoch: network.epoch(),
            root: tree.root(),
            decisions: &list,
            requests: &requests,
            frames: &frames,
            extracts: &extracts,
            memos: &memos,
            entries: Some(self.extracts),
        };
        let filing;
        (filing, self.signatures) = Threads::for_weight(2 * list.len()).join(
            || self.catalog.file(network, parent.shard, filed),
            || Signing::of(&frames, &requests).seal(salt),
        );
        let roots = self.roots();
        let entries = BlockEntries { roots: Roots::Format2(roots), extracts, leaves, memos, salt };
        (Decisions { list, tree, requests, frames, entries, filing }, roots)
    }
}
