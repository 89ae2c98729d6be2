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
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Amount, Digest, Domain, Network, RETURN_WINDOW_DAYS, Reason, Refusal, Request, ShardId,
    SignedRequest,
};

use super::Execution;
use crate::records::Records;

const RETURNS: Domain = Domain::new("tallyport returns");

const DAY_MS: u64 = 86_400_000;

/// The most records that one block drops.
const DROPS_PER_BLOCK: usize = 256;

/// What a shard remembers of returns. Most blocks change none of it, and neither copy it nor hash it.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Returns {
    /// Whole days of elapsed time.
    day: u64,
    /// By the cooperative's slot.
    payees: Arc<Vec<Payee>>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
struct Payee {
    /// What its committed and undecided returns add up to, by the number of their credit.
    returned: Records<u64, Amount>,
    /// How many entries it had as each day of the window began, oldest first.
    daily_counts: VecDeque<u64>,
    /// Only later entries are in the window.
    returnable_after: u64,
}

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

impl Returns {
    pub fn new(residents: usize) -> Self {
        Self { day: 0, payees: vec![Payee::default(); residents].into(), digest: OnceLock::new() }
    }

    /// Adds the slot of a new resident.
    pub fn admit(&mut self) {
        self.edit().push(Payee::default());
    }

    /// How many credits of a slot's cooperative have a record.
    pub fn count(&self, slot: usize) -> u64 {
        self.payees[slot].returned.len() as u64
    }

    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let each = self
                .payees
                .iter()
                .map(|it| (it.returned.digest(), &it.daily_counts, it.returnable_after));
            RETURNS.hash(&(self.day, Vec::from_iter(each)))
        })
    }

    /// Whether an undecided request counts against its credit, if it must.
    pub fn covers(&self, network: &Network, home: ShardId, request: &Request) -> bool {
        Portion::of(network, home, request).is_none_or(|Portion { slot, entry, amount }| {
            entry <= self.payees[slot].returnable_after || amount <= self.returned(slot, entry)
        })
    }

    /// Moves the window at the start of a block, and drops some of the records that have left it.
    pub(super) fn age(&mut self, elapsed_ms: u64, entry_counts: &[u64]) {
        let days = elapsed_ms / DAY_MS - self.day;
        self.day += days;
        for _ in (0..days).take(RETURN_WINDOW_DAYS + 1) {
            for (payee, &count) in self.edit().iter_mut().zip(entry_counts) {
                payee.daily_counts.push_back(count);
                if payee.daily_counts.len() > RETURN_WINDOW_DAYS {
                    payee.returnable_after = payee.daily_counts.pop_front().expect("it has some");
                }
            }
        }
        for _ in 0..DROPS_PER_BLOCK {
            let Some((slot, entry)) = self.first_outdated() else { break };
            self.set(slot, entry, Amount::ZERO);
        }
    }

    fn first_outdated(&self) -> Option<(usize, u64)> {
        self.payees.iter().enumerate().find_map(|(slot, payee)| {
            let entry = payee.returned.first()?;
            (entry <= payee.returnable_after).then_some((slot, entry))
        })
    }

    fn returned(&self, slot: usize, entry: u64) -> Amount {
        self.payees[slot].returned.get(entry).copied().unwrap_or(Amount::ZERO)
    }

    fn set(&mut self, slot: usize, entry: u64, total: Amount) {
        let returned = &mut self.edit()[slot].returned;
        if total == Amount::ZERO {
            returned.remove(entry);
        } else {
            returned.insert(entry, total);
        }
    }

    fn edit(&mut self) -> &mut Vec<Payee> {
        self.digest.take();
        Arc::make_mut(&mut self.payees)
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
        let returns = &self.books.returns;
        let before = returns.returned(slot, entry);
        if entry <= returns.payees[slot].returnable_after || before.0 + amount.0 > credited.0 {
            return Err(Refusal { reason: Reason::NotReturnable, leg: 0 });
        }
        if before == Amount::ZERO && !self.has_room_for_record(signed.request.key.submitter) {
            return Err(Refusal { reason: Reason::LimitReached, leg: 0 });
        }
        Ok(())
    }

    /// Counts a return that nothing can now keep from starting.
    pub(super) fn count_return(&mut self, request: &Request) {
        let returns = &mut self.books.returns;
        if let Some(Portion { slot, entry, amount }) =
            Portion::of(self.network, self.shard, request)
        {
            returns.set(slot, entry, returns.returned(slot, entry) + amount);
        }
    }

    /// Gives an aborted return's part back to its credit, unless that has left the window.
    pub(super) fn discount_return(&mut self, request: &Request) {
        let returns = &mut self.books.returns;
        if let Some(Portion { slot, entry, amount }) =
            Portion::of(self.network, self.shard, request)
            && entry > returns.payees[slot].returnable_after
        {
            returns.set(slot, entry, returns.returned(slot, entry) - amount);
        }
    }
}
