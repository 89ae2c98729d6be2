//! A shard's state machine as it was in format 1. **It is frozen.**
//!
//! A replica's log has only its blocks' inputs. So an upgrade must execute format 1's last blocks exactly
//! as their voters did, before it can convert the state. This crate does that and nothing else. It checks
//! no proof, and a block counts only if it arrives at the roots in that block's header.
//!
//! The files are those of the ledger and the protocol at commit 02298fda, which has their comments. The
//! state's fields are public, so that the present ledger can convert them.

#![warn(clippy::disallowed_methods)]
#![expect(
    missing_docs,
    reason = "nobody changes this code, and the present ledger explains its ideas"
)]

mod accounts;
pub mod batch_queue;
pub mod books;
pub mod commit;
mod conversions;
pub mod data;
mod entries;
pub mod ids;
pub mod roster;
mod snapshot;
pub mod stream;
pub mod timers;

use std::sync::Arc;

use tallyport_protocol::{
    Decision, Digest, Domain, Header, Network, OpeningBalances, REPLICAS, ShardId, Stamp,
};

pub use crate::{
    accounts::GenesisError,
    conversions::recode,
    data::{Block, Inputs},
    snapshot::SnapshotError,
};
use crate::{
    accounts::{Changes, Table, Workspace},
    books::Books,
    commit::{Closes, Execution},
    data::{Account, AccountId, BlockEntries, Delivery, SignedRequest, catalog::Filing},
    entries::Daybook,
    ids::{Admission, Turnover, Used},
};

const DECISION: Domain = Domain::new("tallyport decision");

/// A shard's state after a block.
#[derive(Clone)]
pub struct Ledger {
    pub network: Arc<Network>,
    header: Header,
    accounts: Table,
    /// Each resident's own ids, and then each one's marks.
    pub ids: Vec<Used>,
    pub books: Books,
}

/// What a block decided.
#[derive(Clone, Debug)]
pub struct Decisions {
    pub list: Vec<Decision>,
    /// The requests of those whose home is this shard, in the same order.
    pub requests: Vec<SignedRequest>,
    pub entries: BlockEntries,
    /// Where in history the block belongs.
    pub filing: Filing,
}

/// A block is not a child of the ledger's, or its inputs do not lead to its header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {0} of format 1 does not follow from the state before it")]
pub struct Mismatch(pub u64);

/// An executed block that has changed nothing yet.
struct Draft {
    header: Header,
    accounts: Changes,
    ids: Vec<Turnover>,
    books: Books,
    decisions: Decisions,
}

impl Ledger {
    /// The state before the first block. `imported` is needed if the manifest's opening is.
    pub fn genesis(
        network: Arc<Network>,
        shard: ShardId,
        imported: Option<&OpeningBalances>,
    ) -> Result<Self, GenesisError> {
        let accounts = Table::genesis(&network, shard, imported)?;
        let books = Books::new(&network, shard, &accounts);
        let header = Header {
            shard,
            zero: 0,
            height: 0,
            view: 0,
            parent_view: 0,
            time_ms: 0,
            absent: 0,
            beat_ms: 0,
            decided: 0,
            stamp: Stamp::of_format_1(100, books.behind(network.rules())),
            parent: network.id(),
            inputs: Digest::ZERO,
            residents: accounts.root(),
            books: books.roots().digest(),
            decisions: Digest::ZERO,
            streams: books.heads().root(),
        };
        let ids = vec![Used::default(); books.ids.len()];
        Ok(Self { network, header, accounts, ids, books })
    }

    /// The header of the latest block.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Every account that exists, ascending.
    pub fn accounts(&self) -> impl Iterator<Item = (AccountId, Account)> {
        self.accounts.iter(self.network.residents(self.header.shard))
    }

    /// Executes the next block, which a quorum has voted for. One that does not fit changes nothing.
    pub fn replay(&mut self, Block { header, inputs }: &Block) -> Result<Decisions, Mismatch> {
        let follows = header.parent == self.header.digest() && header.inputs == inputs.digest();
        let draft = follows.then(|| self.draft(header, inputs)).filter(|it| it.header == *header);
        Ok(self.finalize(draft.ok_or(Mismatch(header.height))?))
    }

    /// Makes the next block from valid inputs, so that a test can build a chain of format 1.
    pub fn extend(&mut self, view: u64, time_ms: u64, inputs: Inputs) -> (Block, Decisions) {
        let draft = self.draft(&Header { view, time_ms, ..self.header.clone() }, &inputs);
        (Block { header: draft.header.clone(), inputs }, self.finalize(draft))
    }

    /// All that `receiver` has not acknowledged, as an input of such a test's.
    pub fn delivery(&self, receiver: ShardId) -> Delivery {
        let stream = &self.books.streams[receiver.index()];
        Delivery {
            source: self.header.shard,
            first: stream.unacknowledged().start,
            batches: stream.batches().cloned().collect(),
            acknowledged: stream.received(),
            sent: stream.unacknowledged().end,
            view: self.header.view,
        }
    }

    fn finalize(&mut self, draft: Draft) -> Decisions {
        self.accounts.apply(draft.accounts);
        self.ids.iter_mut().zip(draft.ids).for_each(|(ids, turnover)| ids.apply(turnover));
        (self.header, self.books) = (draft.header, draft.books);
        draft.decisions
    }

    /// The view, the time and the pacemaker's fields are taken from `claimed`.
    fn draft(&self, claimed: &Header, inputs: &Inputs) -> Draft {
        let (network, parent, shard) = (&*self.network, &self.header, self.header.shard);
        let &Header { view, time_ms, .. } = claimed;
        let mut execution = Execution {
            network,
            shard,
            now_ms: time_ms,
            view,
            stale_view: inputs.stale_view,
            accounts: Workspace::new(network, shard, &self.accounts, Vec::new()),
            ids: ids::Workspace::new(&self.ids, Vec::new()),
            books: self.books.clone(),
            decisions: Vec::new(),
            requests: Vec::new(),
            daybook: Daybook::new(network.residents(shard)),
            shares: None,
            closes: Closes::default(),
        };
        let leader = leader(shard, view);
        execution.run(parent, leader, inputs);

        let Execution { accounts, ids, mut books, decisions, requests, daybook, .. } = execution;
        books.fullness_percent[usize::from(leader)] = inputs.fullness_percent;
        books.salt = inputs.salt.or(books.salt);
        let (accounts, ids) = (accounts.seal(books.salt), ids.seal());
        let mut entries = daybook.close(&mut books, &decisions);
        books.signatures = SignedRequest::digest_of_signatures(&requests, books.salt);
        let filing = books.catalog.file(network, shard, time_ms, &decisions, &requests, &entries);
        books.note_holds(network.residents(shard));
        entries.roots = books.roots();
        let header = Header {
            shard,
            height: parent.height + 1,
            parent_view: parent.view,
            decided: parent.decided + decisions.len() as u64,
            parent: parent.digest(),
            inputs: inputs.digest(),
            residents: accounts.root(),
            books: entries.roots.digest(),
            decisions: books.salt.root(DECISION.hash_each(&decisions)),
            streams: books.heads().root(),
            ..*claimed
        };
        let decisions = Decisions { list: decisions, requests, entries, filing };
        Draft { header, accounts, ids, books, decisions }
    }
}

/// The index of a view's leader in format 1.
pub fn leader(shard: ShardId, view: u64) -> u8 {
    let count = REPLICAS as u64;
    ((u64::from(shard.0) + view % count) % count) as u8
}
