//! All of a shard's state but its accounts.
//!
//! Each draft has a copy of its own. That is cheap, because the undecided transfers are as few as
//! arrive during one commit, and they lie flat, with no pointer to follow for each.

mod stored;

use std::sync::LazyLock;

use tallyport_format_1 as format_1;
use tallyport_protocol::{
    Amount, BookRoots, CooperativeId, Digest, Domain, Era, Holds, KeptFrame, Listed,
    MAX_LIFETIME_MS, Network, Posting, Resident, Rest, Rules, Salt, ShardId, Side, StreamHead,
    Ticket, catalog::Catalog, merkle::Tree,
};

pub(crate) use self::stored::Stored;
use crate::{
    accounts::{Summary, Table},
    amending::Amending,
    commit::{Closing, KeyTable, Promise, ReturnWindow, Standing, Turns, Undecided, Waiting},
    cooperative::{CooperativeState, Numbering},
    format_3::ShardAdditions,
    format_4::Format4,
    ids::{self, Tally},
    moving::Role,
    roster::Roster,
    stream::Stream,
    timers::Timers,
};

const BOOKS: Domain = Domain::new("tallyport books");
const WORKING: Domain = Domain::new("tallyport working books");

#[derive(Clone)]
pub(crate) struct Books {
    tickets_issued: u64,
    /// Transfers whose home is here.
    pub undecided: Roster<Ticket, Undecided>,
    /// How many legs they have.
    pub waiting: Waiting,
    /// Who is next for the last of a stream's room.
    pub turns: Turns,
    /// Yes votes given to other homes.
    pub promises: Roster<(ShardId, Ticket), Promise>,
    /// Yes votes with a hold, given before their homes asked, by the request's digest.
    pub pledges: Roster<(ShardId, Digest), Promise>,
    /// Standing votes, given and held.
    pub standing: Standing,
    /// Closes that wait for standing votes to be withdrawn, oldest first.
    pub closings: Vec<Closing>,
    /// By shard. This shard's own is never used.
    pub streams: Vec<Stream>,
    /// By [slot](ids::slots).
    pub ids: Vec<Tally>,
    pub timers: Timers,
    /// By the cooperative's slot.
    pub cooperatives: Vec<CooperativeState>,
    pub return_window: ReturnWindow,
    /// How often block time has stepped back.
    pub era: Era,
    /// The latest date from which block time has stepped back.
    pub furthest_ms: u64,
    /// A bound id that is dated before this may be from before the count of eras last started again.
    pub ambiguous_until_ms: u64,
    /// The root over the latest block's entries, which the state does not keep.
    pub extracts: Digest,
    /// The digest of the frames and signatures that the latest block left to history.
    pub signatures: Digest,
    /// The frames that have started something since history last took a block. It takes none without a decision.
    pub frames: Vec<KeptFrame>,
    pub amending: Amending,
    /// Where history has what.
    pub catalog: Catalog,
    /// The latest salt that a block has had.
    pub salt: Salt,
    /// Whether they are in format 3. They are converted a block later than the network's next epoch is known.
    pub has_format_3: bool,
    pub added: ShardAdditions,
    /// It is there once they are in format 4.
    pub format_4: Option<Format4>,
}

impl Books {
    pub fn new(network: &Network, shard: ShardId, accounts: &Table) -> Self {
        Self {
            tickets_issued: 0,
            undecided: Roster::new(),
            waiting: Waiting::default(),
            turns: Turns::default(),
            promises: Roster::new(),
            pledges: Roster::new(),
            standing: Standing::new(network, shard, accounts),
            closings: Vec::new(),
            streams: vec![Stream::default(); network.shards().len()],
            ids: vec![Tally::default(); ids::slots(network, shard)],
            timers: Timers::default(),
            cooperatives: CooperativeState::founders(network, accounts),
            return_window: ReturnWindow::default(),
            era: Era::default(),
            furthest_ms: 0,
            ambiguous_until_ms: 0,
            extracts: Digest::ZERO,
            signatures: Digest::ZERO,
            frames: Vec::new(),
            amending: Amending::new(network),
            catalog: Catalog::default(),
            salt: Salt::default(),
            has_format_3: network.has_format_3(),
            added: ShardAdditions::default(),
            format_4: network.has_format_4().then(Format4::default),
        }
    }

    /// The streams with a shard. They are empty if it was added in a later epoch than these books'.
    pub fn stream(&self, shard: ShardId) -> &Stream {
        static EMPTY: LazyLock<Stream> = LazyLock::new(Stream::default);
        self.streams.get(shard.index()).unwrap_or_else(|| &EMPTY)
    }

    /// Begins the books of each shard and each slot that is new in `network`. Both are only ever appended.
    pub fn admit(&mut self, network: &Network, shard: ShardId) {
        self.streams.resize_with(network.shards().len(), Stream::default);
        self.standing.grow(network.shards().len());
        for (slot, &id) in network.slots(shard).iter().enumerate().skip(self.cooperatives.len()) {
            let mut own = CooperativeState::default();
            own.added.role = Role::of_new(network, shard, slot, id);
            if !own.is_shadow() {
                self.standing.admit(id);
            }
            self.cooperatives.push(own);
            self.return_window.forget_digest();
        }
        self.ids.resize_with(ids::slots(network, shard), Tally::default);
    }

    /// No input sets this counter, so only 2^64 transfers could overflow it.
    pub fn next_ticket(&mut self) -> Ticket {
        self.tickets_issued += 1;
        Ticket(self.tickets_issued)
    }

    /// Notes that block time has stepped back from `parent_ms`, so that later entries are dated before earlier ones.
    pub fn begin_era(&mut self, parent_ms: u64, rules: &Rules) {
        for own in &mut self.cooperatives {
            (own.entries.era, own.notices.era) = (own.entries.count, own.notices.count);
        }
        self.era = self.era.next();
        self.furthest_ms = self.furthest_ms.max(parent_ms);
        if self.era == Era::default() {
            // A payroll sends an id only once this shard has admitted a claim of the id's minute.
            let lead_ms = u64::from(rules.id_lead_ms) + MAX_LIFETIME_MS;
            self.ambiguous_until_ms = self.furthest_ms.saturating_add(lead_ms);
        }
    }

    /// Every leg on this shard that has been voted for and is not decided.
    pub fn postings(&self) -> impl Iterator<Item = &Posting> {
        let own = self.undecided.values().flat_map(|undecided| &undecided.postings);
        own.chain(self.yeses().flat_map(|promise| &promise.postings))
    }

    /// The promises and the pledges.
    pub fn yeses(&self) -> impl Iterator<Item = &Promise> {
        self.promises.values().chain(self.pledges.values())
    }

    /// The tree under [`tallyport_protocol::Header::streams`].
    pub fn heads(&self) -> Tree {
        Tree::new(StreamHead::leaves(self.sealed_heads()))
    }

    /// Its leaves.
    pub fn sealed_heads(&self) -> impl Iterator<Item = StreamHead> {
        let heads = self.streams.iter().map(Stream::head);
        let links = Vec::from_iter(heads.clone().map(|head| head.link));
        let sealed = StreamHead::seal_each(&links, self.salt);
        heads.zip(sealed).map(|(head, link)| StreamHead { link, ..head })
    }

    /// Brings each [`CooperativeState::holds`] up to date, at the end of a block.
    pub fn note_holds(&mut self, network: &Network, shard: ShardId) {
        let own = self.undecided.values().map(|undecided| (undecided.key.id, &undecided.postings));
        let yeses = self.promises.values().chain(self.pledges.values());
        let held = own.chain(yeses.map(|promise| (promise.key.id, &promise.postings)));
        self.cooperatives.iter_mut().for_each(|own| own.holds = None);
        for (id, postings) in held.filter(|(id, _)| id.era().is_some()) {
            let debits = postings.iter().filter(|posting| posting.side == Side::Debit);
            for slot in debits.flat_map(|it| network.slot(shard, it.account.cooperative)) {
                let Holds { earliest_ms, latest_ms } = self.cooperatives[slot]
                    .holds
                    .get_or_insert(Holds { earliest_ms: u64::MAX, latest_ms: 0 });
                *earliest_ms = id.time_ms().min(*earliest_ms);
                *latest_ms = id.time_ms().max(*latest_ms);
            }
        }
    }

    /// The leaf of the cooperative in a slot.
    pub fn resident(&self, slot: usize, cooperative: CooperativeId, summary: &Summary) -> Resident {
        let own = &self.cooperatives[slot];
        Resident {
            cooperative,
            index: summary.index,
            accounts: summary.accounts,
            account_count: summary.account_count.into(),
            total: Amount(summary.total),
            issued: own.issued,
            entries: own.entries.count,
            notices: own.notices.count,
            reservations: own.reservations.digest(),
            era: self.era,
            holds: own.holds,
            backdated: own.backdated,
            switch: own.added.switch(),
            once: KeyTable::summaries(&own.added.once),
            departures: own.added.departures.clone(),
            position: own.added.position,
        }
    }

    /// The tree under [`tallyport_protocol::Header::residents`], given the cooperative in each slot.
    pub fn residents(&self, cooperatives: &[CooperativeId], summaries: &[Summary]) -> Tree {
        let each = cooperatives.iter().zip(summaries).enumerate();
        let leaves = each.map(|(slot, (&id, it))| self.resident(slot, id, it));
        Resident::tree_with_shadows(leaves, |slot| self.is_shadow(slot), self.salt)
    }

    /// What is under [`tallyport_protocol::Header::books`].
    pub fn roots(&self) -> BookRoots {
        let earnings = Listed(self.streams.iter().map(|it| it.window().earnings()));
        let others = (self.standing.leases(), earnings, self.amending.next, self.amending.rekeys);
        let rest = Rest {
            clock_ms: self.timers.witnessed_ms(),
            elapsed_ms: self.timers.elapsed_ms(),
            frames: self.signatures,
            amendment: self.amending.in_force,
            fence: self.amending.fence.as_ref().map(tallyport_protocol::Fence::shown),
            catalog: self.catalog.digest(),
            working: WORKING.hash(&(
                self.working_digest(),
                others,
                &self.frames,
                self.salt,
                self.additions_digest(),
                self.additions_of_format_4(),
            )),
        };
        BookRoots { entries: self.extracts, rest }
    }

    /// See [`crate::Ledger::roots_without_history`].
    pub fn digest_without_history(&self, rules: &Rules) -> Digest {
        let leases = (rules.standing_vote_ms > 0).then(|| self.standing.lease_times());
        WORKING.hash(&(self.working_digest(), leases))
    }

    /// The digest of all that the commit protocol goes by, but for the leases.
    fn working_digest(&self) -> Digest {
        let streams = Listed(self.streams.iter().map(Stream::summary));
        let Self { tickets_issued, undecided, promises, ids, timers, cooperatives, era, .. } = self;
        let ids = Listed(ids.iter().map(Tally::summary));
        let standing = (self.standing.summary(), &self.closings);
        let eras = Listed(cooperatives.iter().map(|own| own.entries.era));
        let notice_eras = (0_u32..).zip(cooperatives.iter().map(|own| own.notices.era));
        let notice_eras = Vec::from_iter(notice_eras.filter(|&(_, era)| era > 0));
        let default_limits = Vec::from_iter(cooperatives.iter().map_while(|own| own.default_limit));
        BOOKS.hash(&(
            tickets_issued,
            (undecided, &self.waiting, &self.turns),
            (promises, &self.pledges),
            standing,
            streams,
            ids,
            timers,
            (eras, notice_eras, default_limits, self.return_window.digest(cooperatives)),
            (era, self.furthest_ms, self.ambiguous_until_ms),
        ))
    }
}

impl Books {
    /// The same books in format 2.
    pub fn from_format_1(
        old: &format_1::books::Books,
        network: &Network,
        accounts: &Table,
    ) -> Self {
        let mut books = Self {
            tickets_issued: old.tickets_issued,
            undecided: (&old.undecided).into(),
            waiting: Waiting::default(),
            turns: Turns::default(),
            promises: (&old.promises).into(),
            pledges: (&old.pledges).into(),
            standing: (&old.standing).into(),
            closings: old.closings.iter().map(From::from).collect(),
            streams: old.streams.iter().map(From::from).collect(),
            ids: ids::from_format_1(&old.ids),
            timers: format_1::recode(&old.timers),
            cooperatives: CooperativeState::founders(network, accounts),
            return_window: ReturnWindow::default(),
            era: old.era,
            furthest_ms: old.furthest_ms,
            ambiguous_until_ms: old.ambiguous_until_ms,
            extracts: old.extracts,
            signatures: old.signatures,
            frames: Vec::new(),
            amending: Amending::new(network),
            catalog: format_1::recode(&old.catalog),
            salt: old.salt,
            has_format_3: false,
            added: ShardAdditions::default(),
            format_4: None,
        };
        for (slot, own) in books.cooperatives.iter_mut().enumerate() {
            own.entries = Numbering { count: old.entry_counts[slot], era: old.eras[slot] };
            (own.holds, own.backdated) = (old.holds[slot], old.backdated[slot]);
        }
        books.undecided.values().for_each(|undecided| books.waiting.add(&undecided.signed));
        for ((home, _), pledge) in books.pledges.iter() {
            books.streams[home.index()].reserve(pledge.weight());
        }
        books
    }
}
