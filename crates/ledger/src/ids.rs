//! One outcome per id, for ever, in bounded memory.
//!
//! Home remembers each cooperative's recent ids and forgets the rest behind a watermark. An id
//! above the watermark that is not remembered has never been seen, so home can start on it, or
//! certify that it expired. Of an id below it the ledger knows nothing, and so says nothing.
//!
//! After an outage of any length, a cooperative's outstanding requests must still end in certified
//! aborts. So the watermark moves with its volume and not with the clock alone, and it stands still
//! for a while after an outage, when new requests race the old ones.
//!
//! Like accounts, ids are too many to copy for each draft. The ledger has those [`Used`] as of the
//! last final block, a draft has a [`Turnover`], and the books have only a [`Tally`].

use std::{
    collections::{BTreeSet, VecDeque},
    iter,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tallyport_protocol::{Digest, Domain, MAX_LIFETIME_MS, RequestId, Rules};

const LINK: Domain = Domain::new("tallyport id link");

/// A longer gap between two blocks is an outage: a shard with a quorum answers within this.
const OUTAGE_MS: u64 = 10_000;

/// What home makes of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It has never been used.
    Fresh,
    /// It has been used, and is decided or soon will be.
    Used,
    /// It is too old to tell, and will never be admitted.
    Forgotten,
    /// It cannot be admitted yet: it is dated in the future, or its cooperative is at its limit.
    Premature,
}

/// All that a header commits to of one cooperative's ids, and so of those that are remembered.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    /// The greatest id forgotten.
    watermark: RequestId,
    /// How many are remembered.
    count: u32,
    /// The hash chain over the ids forgotten, in the order of their use.
    base: Digest,
    /// That chain, continued over the ids remembered.
    head: Digest,
}

/// Ids in the order of their use.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Used {
    order: VecDeque<RequestId>,
    /// Those that were greater than all before them. Ids carry their time, so most are.
    #[borsh(skip)]
    ascending: VecDeque<RequestId>,
    /// The others.
    #[borsh(skip)]
    stragglers: BTreeSet<RequestId>,
}

/// What one block did to one cooperative's ids.
#[derive(Clone, Default)]
pub(crate) struct Turnover {
    used: Used,
    /// Ascending.
    forgotten: Vec<RequestId>,
}

impl Used {
    fn contains(&self, id: RequestId) -> bool {
        let is_ascending = || self.ascending.binary_search(&id).is_ok();
        (Some(&id) <= self.ascending.back() && is_ascending())
            || (Some(&id) <= self.stragglers.last() && self.stragglers.contains(&id))
    }

    fn push(&mut self, id: RequestId) {
        self.order.push_back(id);
        if Some(&id) > self.ascending.back() {
            self.ascending.push_back(id);
        } else {
            self.stragglers.insert(id);
        }
    }

    /// Takes on what a final block did.
    pub fn apply(&mut self, turnover: Turnover) {
        turnover.used.order.into_iter().for_each(|id| self.push(id));
        for id in self.order.drain(..turnover.forgotten.len()) {
            if self.ascending.pop_front_if(|oldest| *oldest == id).is_none() {
                self.stragglers.remove(&id);
            }
        }
    }

    /// Rebuilds what a snapshot leaves out, if these are the ids that `tally` commits to.
    pub fn restore(self, tally: &Tally) -> Option<Self> {
        let head = self.order.iter().copied().fold(tally.base, link);
        let mut restored = Self::default();
        self.order.into_iter().for_each(|id| restored.push(id));
        (head == tally.head).then_some(restored)
    }
}

/// One cooperative's ids after some blocks: those of the last final one, and what each since did.
pub(crate) struct Ids<'a, Turnovers> {
    pub settled: &'a Used,
    /// Oldest first.
    pub since: Turnovers,
}

impl<'a, Turnovers: Iterator<Item = &'a Turnover> + Clone> Ids<'a, Turnovers> {
    pub fn admission(&self, tally: &Tally, id: RequestId, now_ms: u64, rules: &Rules) -> Admission {
        let was_used = self.layers().any(|used| used.contains(id));
        let forgot = |turnover: &Turnover| turnover.forgotten.binary_search(&id).is_ok();
        if was_used && !self.since.clone().any(forgot) {
            Admission::Used
        } else if id <= tally.watermark {
            Admission::Forgotten
        } else if id.time_ms() > now_ms.saturating_add(rules.id_lead_ms.into())
            || tally.count >= rules.id_limit
        {
            Admission::Premature
        } else {
            Admission::Fresh
        }
    }

    /// The oldest ids beyond those that the rules keep, but none so young that a request below it
    /// could still be valid.
    pub fn surplus(&self, tally: &Tally, now_ms: u64, rules: &Rules) -> Vec<RequestId> {
        let forgotten = self.since.clone().map(|turnover| turnover.forgotten.len()).sum();
        let remembered = self.layers().flat_map(|used| &used.order).skip(forgotten).copied();
        let beyond = remembered.take(tally.count.saturating_sub(rules.remembered_ids) as usize);
        beyond.take_while(|id| id.time_ms() + MAX_LIFETIME_MS < now_ms).collect()
    }

    fn layers(&self) -> impl Iterator<Item = &'a Used> {
        iter::once(self.settled).chain(self.since.clone().map(|turnover| &turnover.used))
    }
}

/// The ids of all the shard's cooperatives, as one block sees them while it executes.
pub(crate) struct Workspace<'a> {
    settled: &'a [Used],
    /// Oldest first.
    ancestors: Vec<&'a [Turnover]>,
    own: Vec<Turnover>,
}

impl<'a> Workspace<'a> {
    pub fn new(settled: &'a [Used], ancestors: Vec<&'a [Turnover]>) -> Self {
        Self { settled, ancestors, own: vec![Turnover::default(); settled.len()] }
    }

    pub fn of(&self, slot: usize) -> Ids<'_, impl Iterator<Item = &Turnover> + Clone> {
        let blocks = self.ancestors.iter().copied().chain([&self.own[..]]);
        Ids { settled: &self.settled[slot], since: blocks.map(move |block| &block[slot]) }
    }

    pub fn remember(&mut self, slot: usize, tally: &mut Tally, id: RequestId) {
        self.own[slot].used.push(id);
        (tally.count, tally.head) = (tally.count + 1, link(tally.head, id));
    }

    /// Forgets each cooperative's surplus. A block does so at most once.
    pub fn forget(&mut self, tallies: &mut [Tally], now_ms: u64, rules: &Rules) {
        for (slot, tally) in tallies.iter_mut().enumerate() {
            let mut surplus = self.of(slot).surplus(tally, now_ms, rules);
            for &id in &surplus {
                (tally.count, tally.base) = (tally.count - 1, link(tally.base, id));
                tally.watermark = tally.watermark.max(id);
            }
            surplus.sort_unstable();
            self.own[slot].forgotten = surplus;
        }
    }

    pub fn seal(self) -> Vec<Turnover> {
        self.own
    }
}

/// How much is left of the time after an outage in which no id is forgotten.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Grace {
    left_ms: u64,
}

impl Grace {
    /// Notes that block time has moved on, and returns whether ids may be forgotten.
    pub fn has_passed(&mut self, elapsed_ms: u64, rules: &Rules) -> bool {
        self.left_ms = match elapsed_ms {
            ..=OUTAGE_MS => self.left_ms.saturating_sub(elapsed_ms),
            _ => rules.outage_grace_ms.into(),
        };
        self.left_ms == 0
    }
}

fn link(before: Digest, id: RequestId) -> Digest {
    LINK.hash(&(before, id))
}
