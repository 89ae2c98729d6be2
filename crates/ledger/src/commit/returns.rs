//! Returns: home counts what has been paid back of each credit.
//!
//! A return's home is the shard that applied its credit, and its [evidence](tallyport_protocol::ReturnEvidence) says what
//! that credit was worth. A return counts from its start until any abort, so two that are undecided cannot both
//! take the same part. Only a credit that has a return has a record.
//!
//! Records are dropped when their credits leave the window. The window goes by entries' numbers and only moves
//! forward, so no change of the date reopens a credit whose record is gone.

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Amount, Digest, Domain, Network, RETURN_WINDOW_DAYS, Reason, Refusal, Request, ShardId,
    SignedRequest,
};

use super::Execution;
use crate::{books::Books, cooperative::CooperativeState, records::Records};

const RETURNS: Domain = Domain::new("tallyport returns");

const DAY_MS: u64 = 86_400_000;

/// The most records that one block drops.
const DROPS_PER_BLOCK: usize = 256;

/// What the cooperatives' windows have in common.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct ReturnWindow {
    /// Whole days of the steady clock.
    day: u64,
    /// That of every [`Payee`]. Most blocks change none, and neither copy them nor hash them.
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

/// What a shard remembers of one cooperative's returns.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Payee {
    /// What its committed and undecided returns add up to, by the number of their credit.
    returned: Records<u64, Amount>,
    /// How many entries it had as each day of the window began, oldest first.
    daily_counts: VecDeque<u64>,
    /// Only later entries are in the window.
    returnable_after: u64,
}

/// All of a [`Payee`] but its records.
pub(crate) type ReturnDays = (VecDeque<u64>, u64);

/// The part of a credit that one return takes.
struct Portion {
    slot: usize,
    entry: u64,
    amount: Amount,
}

impl Portion {
    fn of(network: &Network, home: ShardId, request: &Request) -> Option<Self> {
        let entry = request.as_return()?.entry;
        let slot = network.slot(home, request.key.submitter).expect("this is its home");
        Some(Self { slot, entry, amount: request.transfer()?.debits[0].amount })
    }
}

impl ReturnWindow {
    pub fn digest(&self, cooperatives: &[CooperativeState]) -> Digest {
        *self.digest.get_or_init(|| {
            let payees = cooperatives.iter().map(|own| &own.returns);
            let each =
                payees.map(|it| (it.returned.digest(), &it.daily_counts, it.returnable_after));
            RETURNS.hash(&(self.day, Vec::from_iter(each)))
        })
    }

    /// The day of the cooperatives that have never moved.
    pub fn day(&self) -> u64 {
        self.day
    }

    /// Whoever adds or changes a [`Payee`] calls this.
    pub fn forget_digest(&mut self) {
        self.digest.take();
    }
}

impl Payee {
    /// How many of its credits have a record.
    pub fn count(&self) -> u64 {
        self.returned.len() as u64
    }

    fn returned(&self, entry: u64) -> Amount {
        self.returned.get(entry).copied().unwrap_or(Amount::ZERO)
    }

    pub fn records(&self) -> &Records<u64, Amount> {
        &self.returned
    }

    pub fn days(&self) -> ReturnDays {
        (self.daily_counts.clone(), self.returnable_after)
    }

    pub fn set_days(&mut self, days: ReturnDays) {
        (self.daily_counts, self.returnable_after) = days;
    }

    pub fn set(&mut self, entry: u64, total: Amount) {
        if total == Amount::ZERO {
            self.returned.remove(entry);
        } else {
            self.returned.insert(entry, total);
        }
    }
}

impl Books {
    /// Whether an undecided request counts against its credit, if it must.
    pub fn counts_return(&self, network: &Network, home: ShardId, request: &Request) -> bool {
        Portion::of(network, home, request).is_none_or(|Portion { slot, entry, amount }| {
            let payee = &self.cooperatives[slot].returns;
            entry <= payee.returnable_after || amount <= payee.returned(entry)
        })
    }

    /// Moves the window at the start of a block, and drops some of the records that have left it.
    pub(super) fn age_returns(&mut self, steady_ms: u64) {
        let days = steady_ms / DAY_MS - self.return_window.day;
        self.return_window.day += days;
        if days > 0 {
            self.return_window.forget_digest();
        }
        for own in self.cooperatives.iter_mut().filter(|own| !own.is_shadow()) {
            let today = own.added.clock.at(steady_ms) / DAY_MS;
            let own_days = |day: &mut u64| today.saturating_sub(mem::replace(day, today.max(*day)));
            let days = own.added.clock.day.as_mut().map_or(days, own_days);
            for _ in (0..days).take(RETURN_WINDOW_DAYS + 1) {
                self.return_window.forget_digest();
                let payee = Arc::make_mut(&mut own.returns);
                payee.daily_counts.push_back(own.entries.count);
                if payee.daily_counts.len() > RETURN_WINDOW_DAYS {
                    payee.returnable_after = payee.daily_counts.pop_front().expect("it has some");
                }
            }
        }
        for _ in 0..DROPS_PER_BLOCK {
            let Some((slot, entry)) = self.first_outdated_return() else { break };
            self.edit_payee(slot).set(entry, Amount::ZERO);
        }
    }

    fn first_outdated_return(&self) -> Option<(usize, u64)> {
        self.cooperatives.iter().enumerate().find_map(|(slot, own)| {
            let entry = own.returns.returned.first()?;
            (entry <= own.returns.returnable_after && !own.is_shadow()).then_some((slot, entry))
        })
    }

    fn edit_payee(&mut self, slot: usize) -> &mut Payee {
        self.return_window.forget_digest();
        Arc::make_mut(&mut self.cooperatives[slot].returns)
    }
}

impl Execution<'_> {
    /// Refuses a return that its credit or its cooperative has no room for.
    pub(super) fn check_return(&self, signed: &SignedRequest) -> Result<(), Refusal> {
        let Some(Portion { slot, entry, amount }) =
            Portion::of(self.network, self.shard, &signed.request)
        else {
            return Ok(());
        };
        let credited = signed.evidence.as_ref().expect("inputs are verified").credited();
        let payee = &self.books.cooperatives[slot].returns;
        let before = payee.returned(entry);
        if entry <= payee.returnable_after || before.0 + amount.0 > credited.0 {
            return Err(Refusal { reason: Reason::NotReturnable, leg: 0 });
        }
        if before == Amount::ZERO && !self.has_room_for_record(signed.request.key.submitter) {
            return Err(Refusal { reason: Reason::LimitReached, leg: 0 });
        }
        Ok(())
    }

    /// Counts a return that nothing can now keep from starting.
    pub(super) fn count_return(&mut self, request: &Request) {
        if let Some(Portion { slot, entry, amount }) =
            Portion::of(self.network, self.shard, request)
        {
            let payee = self.books.edit_payee(slot);
            payee.set(entry, payee.returned(entry) + amount);
        }
    }

    /// Gives an aborted return's part back to its credit, unless that has left the window.
    pub(super) fn discount_return(&mut self, request: &Request) {
        if let Some(Portion { slot, entry, amount }) =
            Portion::of(self.network, self.shard, request)
            && entry > self.books.cooperatives[slot].returns.returnable_after
        {
            let payee = self.books.edit_payee(slot);
            payee.set(entry, payee.returned(entry) - amount);
        }
    }
}
