//! All of a shard's state but its accounts.
//!
//! Each draft has a copy of its own. That is cheap, because the undecided transfers are as few as
//! arrive during one commit, and they lie flat, with no pointer to follow for each.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{
    Amount, Backdated, BookRoots, CooperativeId, Digest, Domain, Era, Holds, KeptFrame,
    MAX_LIFETIME_MS, Network, Posting, Resident, Rest, Rules, Salt, ShardId, Side, StreamHead,
    Ticket, catalog::Catalog, merkle::Tree,
};

use crate::{
    accounts::{Summary, Table},
    amending::Amending,
    commit::{Closing, Promise, Reservations, Returns, Standing, Turns, Undecided, Waiting},
    converting::TrialState,
    ids::{self, Tally},
    roster::Roster,
    stream::Stream,
    timers::Timers,
};

const BOOKS: Domain = Domain::new("tallyport books");
const WORKING: Domain = Domain::new("tallyport working books");

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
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
    /// The most accounts of each cooperative that has no stated limits, by slot. No admitted one is such.
    pub default_limits: Vec<u64>,
    /// Each cooperative's [`Resident::issued`], by its slot.
    pub issued: Vec<i64>,
    /// Each cooperative's reservations, by its slot.
    pub reservations: Vec<Reservations>,
    /// What has been paid back of recent credits.
    pub returns: Returns,
    /// How many entries each cooperative has had, by its slot.
    pub entry_counts: Vec<u64>,
    /// How many it had had when block time last stepped back.
    pub eras: Vec<u64>,
    /// The same two numbers for its notices.
    pub notice_counts: Vec<u64>,
    pub notice_eras: Vec<u64>,
    /// How often block time has stepped back.
    pub era: Era,
    /// The latest date from which block time has stepped back.
    pub furthest_ms: u64,
    /// A bound id that is dated before this may be from before the count of eras last started again.
    pub ambiguous_until_ms: u64,
    /// What the transfers above hold for bound ids, by slot. It is noted once in each block, so that
    /// no cooperative can make another's proofs dear.
    pub holds: Vec<Option<Holds>>,
    /// The debits for bound ids that are dated before their ids, by slot.
    pub backdated: Vec<Option<Backdated>>,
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
    #[borsh(skip)]
    pub trial: TrialState,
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
            default_limits: accounts.default_limits(network),
            issued: vec![0; network.residents(shard).len()],
            returns: Returns::new(network.residents(shard).len()),
            entry_counts: vec![0; network.residents(shard).len()],
            eras: vec![0; network.residents(shard).len()],
            reservations: vec![Reservations::default(); network.residents(shard).len()],
            notice_counts: vec![0; network.residents(shard).len()],
            notice_eras: vec![0; network.residents(shard).len()],
            era: Era::default(),
            furthest_ms: 0,
            ambiguous_until_ms: 0,
            holds: vec![None; network.residents(shard).len()],
            backdated: vec![None; network.residents(shard).len()],
            extracts: Digest::ZERO,
            signatures: Digest::ZERO,
            frames: Vec::new(),
            amending: Amending::new(network),
            catalog: Catalog::default(),
            salt: Salt::default(),
            trial: TrialState::default(),
        }
    }

    /// Begins the books of each cooperative that is new in `network`. Residents are only ever appended.
    pub fn admit(&mut self, network: &Network, shard: ShardId) {
        for &cooperative in &network.residents(shard)[self.entry_counts.len()..] {
            self.entry_counts.push(0);
            self.eras.push(0);
            self.notice_counts.push(0);
            self.notice_eras.push(0);
            self.reservations.push(Reservations::default());
            self.issued.push(0);
            self.returns.admit();
            self.holds.push(None);
            self.backdated.push(None);
            self.standing.admit(cooperative);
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
        self.eras.clone_from(&self.entry_counts);
        self.notice_eras.clone_from(&self.notice_counts);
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

    /// Brings [`Self::holds`] up to date, at the end of a block.
    pub fn note_holds(&mut self, residents: &[CooperativeId]) {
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

    /// The leaf of the cooperative in a slot.
    pub fn resident(&self, slot: usize, cooperative: CooperativeId, summary: &Summary) -> Resident {
        Resident {
            cooperative,
            index: summary.index,
            accounts: summary.accounts,
            account_count: summary.account_count.into(),
            total: Amount(summary.total),
            issued: self.issued[slot],
            entries: self.entry_counts[slot],
            notices: self.notice_counts[slot],
            reservations: self.reservations[slot].digest(),
            era: self.era,
            holds: self.holds[slot],
            backdated: self.backdated[slot],
            once: None,
        }
    }

    /// The tree under [`tallyport_protocol::Header::residents`].
    pub fn residents(&self, cooperatives: &[CooperativeId], summaries: &[Summary]) -> Tree {
        let each = cooperatives.iter().zip(summaries).enumerate();
        Resident::tree(each.map(|(slot, (&id, it))| self.resident(slot, id, it)), self.salt)
    }

    /// What is under [`tallyport_protocol::Header::books`].
    pub fn roots(&self) -> BookRoots {
        let earnings = Vec::from_iter(self.streams.iter().map(|it| it.window().earnings()));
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
                self.trial,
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
        let streams = Vec::from_iter(self.streams.iter().map(Stream::summary));
        let Self { tickets_issued, undecided, promises, ids, timers, eras, era, .. } = self;
        let ids = Vec::from_iter(ids.iter().map(Tally::summary));
        let standing = (self.standing.summary(), &self.closings);
        let notice_eras = Vec::from_iter((0_u32..).zip(&self.notice_eras).filter(|it| *it.1 > 0));
        BOOKS.hash(&(
            tickets_issued,
            (undecided, &self.waiting, &self.turns),
            (promises, &self.pledges),
            standing,
            streams,
            ids,
            timers,
            (eras, notice_eras, &self.default_limits, self.returns.digest()),
            (era, self.furthest_ms, self.ambiguous_until_ms),
        ))
    }
}

impl Books {
    /// The same books in the present format.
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
            default_limits: accounts.default_limits(network),
            issued: vec![0; old.entry_counts.len()],
            returns: Returns::new(old.entry_counts.len()),
            entry_counts: old.entry_counts.clone(),
            eras: old.eras.clone(),
            reservations: vec![Reservations::default(); old.eras.len()],
            notice_counts: vec![0; old.eras.len()],
            notice_eras: vec![0; old.eras.len()],
            era: old.era,
            furthest_ms: old.furthest_ms,
            ambiguous_until_ms: old.ambiguous_until_ms,
            holds: old.holds.clone(),
            backdated: old.backdated.clone(),
            extracts: old.extracts,
            signatures: old.signatures,
            frames: Vec::new(),
            amending: Amending::new(network),
            catalog: format_1::recode(&old.catalog),
            salt: old.salt,
            trial: TrialState::default(),
        };
        books.undecided.values().for_each(|undecided| books.waiting.add(&undecided.signed));
        for ((home, _), pledge) in books.pledges.iter() {
            books.streams[home.index()].reserve(pledge.weight());
        }
        books
    }
}
