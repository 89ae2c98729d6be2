//! The state machine of one shard: accounts, holds, streams and the commit protocol.
//!
//! It has no I/O and no clock. A block's inputs and time [go in](Branch::execute), and a [`Draft`]
//! comes out: the block's header, its decisions, and the state after it. A draft changes nothing
//! until it is [finalized](Ledger::finalize), so a replica can execute competing blocks before it
//! votes.
//!
//! Start reading at [`commit`].

#![warn(clippy::disallowed_methods)]

mod accounts;
mod amending;
pub mod audit;
mod batch_queue;
mod beginnings;
mod books;
mod branch;
pub mod commit;
mod cooperative;
mod decisions;
mod entries;
mod forecast;
mod format_3;
mod format_4;
mod ids;
mod inheritance;
mod moving;
mod once_keys;
mod records;
mod roster;
mod snapshot;
mod stopwatches;
mod stream;
mod timers;

use std::sync::Arc;

use tallyport_protocol::{
    Account, AccountId, BalanceProof, BookRoots, Certificate, Certified, CertifiedBooks,
    CooperativeId, CountProof, Digest, Header, ListingProof, Message, Network, Opening,
    OpeningBalances, Resident, Rest, Series, ShardId, Slice, Stamp, StreamHead,
    catalog::Catalog,
    merkle::{Place, Tree},
    threads::Threads,
};

pub use crate::{
    accounts::GenesisError,
    branch::Branch,
    decisions::Decisions,
    forecast::Forecast,
    ids::Admission,
    moving::{CopyProgress, MoveProgress},
    snapshot::{Checked, Frozen, SnapshotError},
};
use crate::{
    accounts::{Changes, Table},
    books::Books,
    ids::{Turnover, Used},
};

/// A shard's state as of a final block.
#[derive(Clone)]
pub struct Ledger {
    /// The network that it was opened with. Only its resumes are read, since no block of a lost shard has them.
    known: Arc<Network>,
    /// As of the epoch in the header.
    network: Arc<Network>,
    /// As of the next block's, which differs if this one has executed an amendment.
    next_network: Arc<Network>,
    header: Header,
    accounts: Table,
    /// By [slot](ids::slots).
    ids: Vec<Used>,
    books: Books,
    /// What is under [`Header::books`].
    roots: BookRoots,
    /// The tree under [`Header::residents`].
    residents: Tree,
    /// The tree under [`Header::streams`].
    heads: Tree,
}

/// An executed block that is not final yet.
#[derive(Clone)]
pub struct Draft {
    network: Arc<Network>,
    next_network: Arc<Network>,
    header: Header,
    accounts: Changes,
    /// By [slot](ids::slots).
    ids: Vec<Turnover>,
    books: Books,
    roots: BookRoots,
    residents: Tree,
    heads: Tree,
    decisions: Decisions,
    shelf_life: ShelfLife,
    encoded_inputs: Option<Vec<u8>>,
    /// The slots that end with it.
    vacated: Vec<usize>,
}

/// How soon a block's voters must have it. The ledger has only the leader's word for the time, so
/// they compare this with their own clocks. It is no part of the state.
#[derive(Clone, Copy, Debug)]
pub struct ShelfLife {
    /// The last date at which the requests that it starts have not expired, and the leases that it
    /// uses have not lapsed.
    pub until_ms: u64,
    /// The earliest view from which one of those leases counts, or the greatest number if there is none.
    pub lease_view: u64,
}

impl Draft {
    /// The block's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Where this shard stands with each shard after the block.
    pub fn stream_heads(&self) -> impl Iterator<Item = StreamHead> {
        self.books.streams.iter().map(|stream| stream.head())
    }

    /// The encoding of the block's inputs, which was made for their digest. It is given once.
    pub fn take_encoded_inputs(&mut self) -> Option<Vec<u8>> {
        self.encoded_inputs.take()
    }

    /// How soon its voters must have it.
    pub fn shelf_life(&self) -> ShelfLife {
        self.shelf_life
    }
}

impl Ledger {
    /// The state before the first block. `imported` is needed if the manifest's opening is, and the shard is one of genesis.
    pub fn genesis(
        network: Arc<Network>,
        shard: ShardId,
        imported: Option<&OpeningBalances>,
    ) -> Result<Self, GenesisError> {
        if let Some(added) = network.addition_of(shard) {
            return Ok(Self::of_added_shard(network.clone(), added, shard));
        }
        let (network, known) = (Arc::new(network.at_genesis()), network);
        let accounts = Table::genesis(&network, shard, imported)?;
        let mut books = Books::new(&network, shard, &accounts);
        if let Opening::Inherited { .. } = network.genesis().opening {
            let keys = imported.and_then(|it| it.inheritance.as_ref());
            let keys =
                keys.filter(|_| network.has_format_3()).ok_or(GenesisError::OtherBalances)?;
            books.inherit(network.residents(shard), keys);
        }
        Ok(Self::at_height_0(known, [network.clone(), network], shard, accounts, books))
    }

    /// It is the state of an empty shard whose last block has executed the amendment that began `added`.
    fn of_added_shard(known: Arc<Network>, added: &Network, shard: ShardId) -> Self {
        // What a ledger's network has of rekeys and proofs must not depend on who holds it.
        let next = added.at_genesis().amended_by_all(added.amendments_after(0));
        let next = Arc::new(next.expect("they have been checked"));
        let before = Arc::new(next.epochs().nth(1).expect("an amendment began it").clone());
        let accounts = Table::new(Vec::new());
        let mut books = Books::new(&before, shard, &accounts);
        books.amending.next = next.amendment_digest();
        Self::at_height_0(known, [before, next], shard, accounts, books)
    }

    fn at_height_0(
        known: Arc<Network>,
        [network, next_network]: [Arc<Network>; 2],
        shard: ShardId,
        accounts: Table,
        books: Books,
    ) -> Self {
        let (roots, heads) = (books.roots(), books.heads());
        let residents = books.residents(network.residents(shard), accounts.summaries());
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
            stamp: Stamp::under(&network),
            parent: network.id(),
            inputs: Digest::ZERO,
            residents: residents.root(),
            books: roots.digest(),
            decisions: Digest::ZERO,
            streams: heads.root(),
        };
        let ids = vec![Used::default(); books.ids.len()];
        let next_network = amending::after_resume(&known, &header, next_network);
        Self { known, next_network, network, header, accounts, ids, books, roots, residents, heads }
    }

    /// The state after format 1's last block, in the present format.
    ///
    /// It keeps that block's header, which does not commit to it. So it can be executed on, but gives
    /// no true proof, slice or snapshot until the next block is final.
    pub fn from_format_1(old: &tallyport_format_1::Ledger) -> Self {
        let (network, header) = (Arc::new(old.network.at_genesis()), old.header().clone());
        let cooperatives = network.residents(header.shard);
        let accounts =
            Table::of(cooperatives, old.accounts().map(|(id, it)| (id.into(), it.into())));
        let books = Books::from_format_1(&old.books, &network, &accounts);
        let residents = books.residents(cooperatives, accounts.summaries());
        let ids = ids::from_format_1(&old.ids).into_iter().zip(&books.ids);
        let ids =
            ids.map(|(ids, tally)| Used::restore(ids, tally).expect("the ids are their tally's"));
        let (ids, roots, heads) = (ids.collect(), books.roots(), books.heads());
        Self {
            known: network.clone(),
            next_network: network.clone(),
            network,
            header,
            accounts,
            ids,
            books,
            roots,
            residents,
            heads,
        }
    }

    /// The same state, which goes on as `known` says wherever that has [resumed](tallyport_protocol::Resume) its shard.
    #[must_use]
    pub fn with_resumes_of(self, known: Arc<Network>) -> Self {
        let next_network = amending::after_resume(&known, &self.header, self.next_network);
        Self { known, next_network, ..self }
    }

    /// The header of the latest final block.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Whether any block so far is dated before its parent.
    pub fn has_stepped_back(&self) -> bool {
        self.books.furthest_ms > 0
    }

    /// The date in the id of the oldest reservation that has not ended. Outages can make that any age.
    pub fn oldest_reservation_ms(&self) -> Option<u64> {
        self.books.cooperatives.iter().filter_map(|own| own.reservations.oldest_ms()).min()
    }

    /// The network as of that block's epoch.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// That block with what is under its books, given its certificate.
    pub fn prove_books(&self, certificate: &Certificate) -> CertifiedBooks {
        CertifiedBooks { certified: self.certified(certificate), roots: self.roots }
    }

    /// The state after `drafts`, which descend one from another, the first from this ledger.
    pub fn after<'a>(&'a self, drafts: &'a [&'a Draft]) -> Branch<'a> {
        Branch::new(self, drafts)
    }

    /// The state as it is.
    pub fn settled(&self) -> Branch<'_> {
        self.after(&[])
    }

    /// Makes a child of the latest final block final.
    pub fn finalize(&mut self, draft: Draft) -> Decisions {
        assert_eq!(draft.header.parent, self.header.digest(), "a final block has another parent");
        let threads = Threads::for_weight(2 * draft.decisions.list.len());
        self.ids.resize_with(draft.ids.len(), Used::default);
        threads.join(
            || self.ids.iter_mut().zip(draft.ids).for_each(|(ids, turnover)| ids.apply(turnover)),
            || self.accounts.apply(draft.accounts, threads),
        );
        draft.vacated.iter().for_each(|slot| self.ids[2 * slot..][..2].fill(Used::default()));
        // The paths that the block has replaced are about to be dropped.
        let requests = draft.decisions.requests.iter().map(|it| &it.request);
        self.books.prefetch_keys(&self.network, self.header.shard, requests, false);
        (self.header, self.books, self.heads) = (draft.header, draft.books, draft.heads);
        (self.network, self.next_network) = (draft.network, draft.next_network);
        (self.roots, self.residents) = (draft.roots, draft.residents);
        draft.decisions
    }

    /// Every account that exists, ascending.
    pub fn accounts(&self) -> impl Iterator<Item = (AccountId, Account)> {
        self.accounts.iter(self.held().into_iter())
    }

    /// The proof of an account's state, given the latest block's certificate. `None` if its cooperative
    /// is not on this shard.
    pub fn prove(&self, account: AccountId, certificate: &Certificate) -> Option<BalanceProof> {
        let slot = self.slot(account.cooperative)?;
        let (index, page) = self.accounts.prove(slot, account.member);
        let (certified, resident) = (self.certified(certificate), self.resident(slot));
        Some(BalanceProof { certified, resident, index, page })
    }

    /// The same for a cooperative's accounts from `first` on.
    pub fn prove_listing(
        &self,
        first: AccountId,
        certificate: &Certificate,
    ) -> Option<ListingProof> {
        let slot = self.slot(first.cooperative)?;
        let count = self.prove_entry_count(first.cooperative, certificate)?;
        Some(self.accounts.prove_listing(slot, first.member, count))
    }

    /// The number of a cooperative's latest entry or notice, if it is on this shard.
    pub fn entry_count(&self, series: impl Into<Series>) -> Option<u64> {
        let series = series.into();
        let own = &self.books.cooperatives[self.slot(series.cooperative())?];
        Some(if series.has_notices() { own.notices.count } else { own.entries.count })
    }

    /// The proof of that, given the latest block's certificate.
    pub fn prove_entry_count(
        &self,
        cooperative: CooperativeId,
        certificate: &Certificate,
    ) -> Option<CountProof> {
        let slot = self.slot(cooperative)?;
        let (resident, place) = self.resident(slot);
        Some(CountProof { certified: self.certified(certificate), resident, place })
    }

    fn resident(&self, slot: usize) -> (Resident, Place) {
        let cooperative = self.network.slots(self.header.shard)[slot];
        let resident = self.books.resident(slot, cooperative, &self.accounts.summaries()[slot]);
        let (position, path) = (self.residents.position(slot) as u32, self.residents.path(slot));
        (resident, Place { position, path })
    }

    /// What is under [`Header::books`], but for how history was filed and in which views. Two states
    /// that differ only in that decide everything alike, while no leader calls a view stale and no window has to grow.
    /// Without standing votes it leaves the leases out, which then say only whether a preview is ignored.
    pub fn roots_without_history(&self) -> BookRoots {
        let working = self.books.digest_without_history(self.network.rules());
        let rest = Rest { working, frames: Digest::ZERO, catalog: Digest::ZERO, ..self.roots.rest };
        BookRoots { rest, ..self.roots }
    }

    /// Where history has what, up to the latest final block.
    pub fn catalog(&self) -> &Catalog {
        &self.books.catalog
    }

    /// Where this shard stands with each shard: the leaves under [`Header::streams`].
    pub fn stream_heads(&self) -> impl Iterator<Item = StreamHead> {
        self.books.sealed_heads()
    }

    /// The numbers of the batches that `receiver` has been sent and has not acknowledged.
    pub fn unacknowledged(&self, receiver: ShardId) -> std::ops::Range<u64> {
        self.books.stream(receiver).unacknowledged()
    }

    /// The weight of the oldest `count` of them.
    pub fn unacknowledged_weight(&self, receiver: ShardId, count: usize) -> u32 {
        self.books.stream(receiver).batches().take(count).map(|batch| batch.weight()).sum()
    }

    /// What is in those batches, oldest first.
    pub fn unacknowledged_messages(&self, receiver: ShardId) -> impl Iterator<Item = &Message> {
        self.books.stream(receiver).batches().flat_map(|batch| &batch.messages)
    }

    /// The oldest `room` of weight that `receiver` has not acknowledged, and our acknowledgement
    /// to it, given the latest block's certificate. That block's epoch must have the receiver.
    pub fn slice(&self, receiver: ShardId, room: u32, certificate: &Certificate) -> Slice {
        let (stream, path) =
            (&self.books.streams[receiver.index()], self.heads.path(receiver.index()));
        let blind = self.books.salt.blind(receiver.index(), stream.head().link);
        stream.slice(room, self.certified(certificate), blind, path)
    }

    fn certified(&self, certificate: &Certificate) -> Certified {
        Certified { header: self.header.clone(), certificate: certificate.clone() }
    }
}
