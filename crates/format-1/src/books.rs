//! All of a shard's state but its accounts.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Backdated, CooperativeId, Digest, Domain, Era, Holds, MAX_LIFETIME_MS, Network, REPLICAS,
    Rules, Salt, ShardId, Side, Ticket, merkle::Tree,
};

use crate::data::{BookRoots, Posting, StreamHead, catalog::Catalog};

use crate::{
    accounts::Table,
    commit::{Closing, HomeLegs, Promise, Standing, Undecided},
    ids::{self, Tally},
    roster::Roster,
    stream::Stream,
    timers::Timers,
};

const BOOKS: Domain = Domain::new("tallyport books");
const WORKING: Domain = Domain::new("tallyport working books");

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Books {
    pub tickets_issued: u64,
    pub undecided: Roster<Ticket, Undecided>,
    pub home_legs: HomeLegs,
    pub promises: Roster<(ShardId, Ticket), Promise>,
    pub pledges: Roster<(ShardId, Digest), Promise>,
    pub standing: Standing,
    pub closings: Vec<Closing>,
    pub streams: Vec<Stream>,
    pub ids: Vec<Tally>,
    pub timers: Timers,
    pub fullness_percent: [u8; REPLICAS],
    pub entry_counts: Vec<u64>,
    pub eras: Vec<u64>,
    pub era: Era,
    pub furthest_ms: u64,
    pub ambiguous_until_ms: u64,
    pub holds: Vec<Option<Holds>>,
    pub backdated: Vec<Option<Backdated>>,
    pub extracts: Digest,
    pub signatures: Digest,
    pub catalog: Catalog,
    pub salt: Salt,
}

impl Books {
    pub(crate) fn new(network: &Network, shard: ShardId, accounts: &Table) -> Self {
        Self {
            tickets_issued: 0,
            undecided: Roster::new(),
            home_legs: HomeLegs::default(),
            promises: Roster::new(),
            pledges: Roster::new(),
            standing: Standing::new(network, shard, accounts),
            closings: Vec::new(),
            streams: vec![Stream::default(); network.shards().len()],
            ids: vec![Tally::default(); ids::slots(network, shard)],
            timers: Timers::default(),
            fullness_percent: [0; REPLICAS],
            entry_counts: vec![0; network.residents(shard).len()],
            eras: vec![0; network.residents(shard).len()],
            era: Era::default(),
            furthest_ms: 0,
            ambiguous_until_ms: 0,
            holds: vec![None; network.residents(shard).len()],
            backdated: vec![None; network.residents(shard).len()],
            extracts: Digest::ZERO,
            signatures: Digest::ZERO,
            catalog: Catalog::default(),
            salt: Salt::default(),
        }
    }

    pub(crate) fn next_ticket(&mut self) -> Ticket {
        self.tickets_issued += 1;
        Ticket(self.tickets_issued)
    }

    pub(crate) fn begin_era(&mut self, parent_ms: u64, rules: &Rules) {
        self.eras.clone_from(&self.entry_counts);
        self.era = self.era.next();
        self.furthest_ms = self.furthest_ms.max(parent_ms);
        if self.era == Era::default() {
            // A payroll sends an id only once this shard has admitted a claim of the id's minute.
            let lead_ms = u64::from(rules.id_lead_ms) + MAX_LIFETIME_MS;
            self.ambiguous_until_ms = self.furthest_ms.saturating_add(lead_ms);
        }
    }

    pub(crate) fn postings(&self) -> impl Iterator<Item = &Posting> {
        let own = self.undecided.values().flat_map(|undecided| &undecided.postings);
        own.chain(self.yeses().flat_map(|promise| &promise.postings))
    }

    pub(crate) fn yeses(&self) -> impl Iterator<Item = &Promise> {
        self.promises.values().chain(self.pledges.values())
    }

    pub(crate) fn behind(&self, rules: &Rules) -> u64 {
        let shards = (0..).map(ShardId).zip(&self.streams);
        let behind = shards
            .filter(|&(shard, stream)| stream.is_behind(rules) || self.is_short_of_window(shard));
        behind.fold(0, |bits, (shard, _)| bits | 1 << (shard.0 % 64))
    }

    pub(crate) fn heads(&self) -> Tree {
        Tree::new(StreamHead::leaves(self.sealed_heads()))
    }

    pub(crate) fn sealed_heads(&self) -> impl Iterator<Item = StreamHead> {
        let heads = self.streams.iter().map(Stream::head);
        let links = Vec::from_iter(heads.clone().map(|head| head.link));
        let sealed = StreamHead::seal_each(&links, self.salt);
        heads.zip(sealed).map(|(head, link)| StreamHead { link, ..head })
    }

    pub(crate) fn note_holds(&mut self, residents: &[CooperativeId]) {
        let own = self.undecided.values().map(|undecided| (undecided.key.id, &undecided.postings));
        let held = own.chain(self.yeses().map(|promise| (promise.key.id, &promise.postings)));
        let mut holds = vec![None; residents.len()];
        for (id, postings) in held.filter(|(id, _)| id.era().is_some()) {
            let debits = postings.iter().filter(|posting| posting.side == Side::Debit);
            for slot in debits.flat_map(|it| residents.binary_search(&it.account.cooperative)) {
                let Holds { earliest_ms, latest_ms } =
                    holds[slot].get_or_insert(Holds { earliest_ms: u64::MAX, latest_ms: 0 });
                *earliest_ms = id.time_ms().min(*earliest_ms);
                *latest_ms = id.time_ms().max(*latest_ms);
            }
        }
        self.holds = holds;
    }

    pub(crate) fn counts(&self) -> Tree {
        BookRoots::tree_of_counts(
            &self.entry_counts,
            self.era,
            &self.holds,
            &self.backdated,
            self.salt,
        )
    }

    pub(crate) fn roots(&self) -> BookRoots {
        let rest = (self.catalog.digest(), self.fullness_percent, self.standing.leases());
        let working = WORKING.hash(&(self.working_digest(), rest, self.salt));
        let counts = self.counts().root();
        BookRoots { working, counts, extracts: self.extracts, signatures: self.signatures }
    }

    fn working_digest(&self) -> Digest {
        let streams = Vec::from_iter(self.streams.iter().map(Stream::summary));
        let Self { tickets_issued, undecided, promises, ids, timers, eras, era, .. } = self;
        let ids = Vec::from_iter(ids.iter().map(Tally::summary));
        let standing = (self.standing.summary(), &self.closings);
        BOOKS.hash(&(
            tickets_issued,
            (undecided, &self.home_legs),
            (promises, &self.pledges),
            standing,
            streams,
            ids,
            timers,
            eras,
            (era, self.furthest_ms, self.ambiguous_until_ms),
        ))
    }
}
