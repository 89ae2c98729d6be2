//! One outcome per id, for ever, in bounded memory.

pub mod spans;
pub mod traces;

use std::collections::{BTreeSet, VecDeque};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    CooperativeId, Digest, Domain, MAX_LIFETIME_MS, Network, RequestId, Rules, ShardId,
};

use crate::data::Request;

use self::{spans::Spans, traces::Traces};

const LINK: Domain = Domain::new("tallyport id link");

const MAX_REQUEUED: usize = 64;

fn spare_ids(rules: &Rules) -> usize {
    rules.block_weight as usize / 8
}

fn long_queue(rules: &Rules) -> u32 {
    rules.id_limit / 16
}

pub(crate) fn slots(network: &Network, shard: ShardId) -> usize {
    2 * network.residents(shard).len()
}

pub(crate) fn slot_of_marks(
    network: &Network,
    shard: ShardId,
    payer: CooperativeId,
) -> Option<usize> {
    Some(network.residents(shard).len() + network.slot(shard, payer)?)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Fresh,
    Used,
    Forgotten,
    Premature,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Tally {
    pub forgotten: Spans,
    pub traces: Traces,
    pub count: u32,
    pub base: Digest,
    pub head: Digest,
    pub early: Early,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Early {
    pub count: u32,
    pub latest_ms: u64,
}

impl Early {
    fn as_of(self, now_ms: u64) -> Self {
        if now_ms < self.latest_ms { self } else { Self::default() }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Used {
    pub order: VecDeque<RequestId>,
    #[borsh(skip)]
    pub ascending: VecDeque<RequestId>,
    #[borsh(skip)]
    pub stragglers: BTreeSet<RequestId>,
}

#[derive(Clone, Default)]
pub(crate) struct Turnover {
    used: Used,
    removed: Vec<RequestId>,
    requeued: Vec<RequestId>,
}

impl Tally {
    pub(crate) fn summary(&self) -> impl BorshSerialize {
        let Self { forgotten, traces, count, base, head, early } = self;
        (forgotten, traces.summary(), count, base, head, early)
    }

    pub(crate) fn note_if_early(&mut self, id: RequestId, now_ms: u64, rules: &Rules) {
        if is_ahead(id, now_ms, rules) {
            let Early { count, latest_ms } = self.early.as_of(now_ms);
            self.early = Early { count: count + 1, latest_ms: latest_ms.max(id.time_ms()) };
        }
    }

    fn push(&mut self, id: RequestId) {
        (self.count, self.head) = (self.count + 1, link(self.head, id));
    }
}

impl Used {
    fn contains(&self, id: RequestId) -> bool {
        self.is_ascending(id)
            || (Some(&id) <= self.stragglers.last() && self.stragglers.contains(&id))
    }

    fn is_ascending(&self, id: RequestId) -> bool {
        let (older, newer) = self.ascending.as_slices();
        let ids = if newer.first().is_some_and(|&first| first <= id) { newer } else { older };
        let mut count = 1;
        while count < ids.len() && id < ids[ids.len() - count] {
            count *= 4;
        }
        ids[ids.len().saturating_sub(count)..].binary_search(&id).is_ok()
    }

    fn push(&mut self, id: RequestId) {
        self.order.push_back(id);
        if Some(&id) > self.ascending.back() {
            self.ascending.push_back(id);
        } else {
            self.stragglers.insert(id);
        }
    }

    pub(crate) fn apply(&mut self, turnover: Turnover) {
        turnover.used.order.into_iter().for_each(|id| self.push(id));
        for id in self.order.drain(..turnover.removed.len()) {
            if self.ascending.pop_front_if(|oldest| *oldest == id).is_none() {
                self.stragglers.remove(&id);
            }
        }
        turnover.requeued.into_iter().for_each(|id| self.push(id));
    }

    pub(crate) fn restore(self, tally: &Tally) -> Option<Self> {
        if self.order.iter().copied().fold(tally.base, link) != tally.head {
            return None;
        }
        let mut restored = Self::default();
        self.order.into_iter().for_each(|id| restored.push(id));
        Some(restored)
    }
}

pub(crate) struct Ids<'a, Turnovers> {
    pub settled: &'a Used,
    pub since: Turnovers,
}

impl<'a, Turnovers: Iterator<Item = &'a Turnover> + Clone> Ids<'a, Turnovers> {
    pub(crate) fn admission(
        &self,
        tally: &Tally,
        id: RequestId,
        now_ms: u64,
        rules: &Rules,
    ) -> Admission {
        let is_remembered = self.since.clone().fold(self.settled.contains(id), |was, turnover| {
            let Turnover { used, removed, requeued } = turnover;
            (was || used.contains(id))
                && (removed.binary_search(&id).is_err() || requeued.contains(&id))
        });
        if is_remembered {
            Admission::Used
        } else if tally.forgotten.contains(id) || tally.traces.contains(id) {
            Admission::Forgotten
        } else if is_ahead(id, now_ms, rules) || tally.count >= rules.id_limit {
            Admission::Premature
        } else {
            Admission::Fresh
        }
    }

    pub(crate) fn admission_of(
        &self,
        tally: &Tally,
        request: &Request,
        now_ms: u64,
        rules: &Rules,
    ) -> Admission {
        let id = request.key.id;
        let is_let_in =
            request.may_be_early() && tally.early.as_of(now_ms).count < rules.remembered_ids;
        self.admission(tally, id, if is_let_in { id.time_ms() } else { now_ms }, rules)
    }

    fn surplus(
        &self,
        tally: &Tally,
        now_ms: u64,
        rules: &Rules,
    ) -> impl Iterator<Item = RequestId> {
        let removed = self.since.clone().map(|turnover| turnover.removed.len()).sum();
        let added = self.since.clone().flat_map(|it| it.used.order.iter().chain(&it.requeued));
        let queue = self.settled.order.iter().chain(added).skip(removed).copied();
        let beyond = queue.take(tally.count.saturating_sub(rules.remembered_ids) as usize);
        let mut requeued = 0..MAX_REQUEUED;
        let is_held_up = tally.early.as_of(now_ms).count > 0 && tally.count > long_queue(rules);
        let can_move = move |&id: &RequestId| {
            is_old(id, now_ms)
                || ((is_held_up || is_ahead(id, now_ms, rules)) && requeued.next().is_some())
        };
        beyond.take_while(can_move)
    }
}

pub(crate) struct Workspace<'a> {
    settled: &'a [Used],
    ancestors: Vec<&'a [Turnover]>,
    own: Vec<Turnover>,
}

impl<'a> Workspace<'a> {
    pub(crate) fn new(settled: &'a [Used], ancestors: Vec<&'a [Turnover]>) -> Self {
        Self { settled, ancestors, own: vec![Turnover::default(); settled.len()] }
    }

    pub(crate) fn of(&self, slot: usize) -> Ids<'_, impl Iterator<Item = &Turnover> + Clone> {
        let blocks = self.ancestors.iter().copied().chain([&self.own[..]]);
        Ids { settled: &self.settled[slot], since: blocks.map(move |block| &block[slot]) }
    }

    pub(crate) fn remember(&mut self, slot: usize, tally: &mut Tally, id: RequestId) {
        self.own[slot].used.push(id);
        tally.push(id);
    }

    pub(crate) fn forget(&mut self, tallies: &mut [Tally], now_ms: u64, rules: &Rules) {
        let is_due =
            |&slot: &usize| self.of(slot).surplus(&tallies[slot], now_ms, rules).next().is_some();
        let due = Vec::from_iter((0..tallies.len()).filter(is_due));
        for &slot in &due {
            let tally = &mut tallies[slot];
            let most = self.own[slot].used.order.len() + spare_ids(rules).div_ceil(due.len());
            let mut surplus =
                Vec::from_iter(self.of(slot).surplus(tally, now_ms, rules).take(most));
            let mut forgotten = Vec::with_capacity(surplus.len());
            for &id in &surplus {
                (tally.count, tally.base) = (tally.count - 1, link(tally.base, id));
                if is_old(id, now_ms) {
                    forgotten.push(id);
                } else {
                    self.own[slot].requeued.push(id);
                    tally.push(id);
                }
            }
            tally.traces.add(&forgotten, &mut tally.forgotten, now_ms, rules);
            surplus.sort_unstable();
            self.own[slot].removed = surplus;
        }
    }

    pub(crate) fn seal(self) -> Vec<Turnover> {
        self.own
    }
}

fn is_old(id: RequestId, now_ms: u64) -> bool {
    id.time_ms() + MAX_LIFETIME_MS < now_ms
}

fn is_ahead(id: RequestId, now_ms: u64, rules: &Rules) -> bool {
    id.time_ms().saturating_sub(now_ms) > u64::from(rules.id_lead_ms)
}

fn link(before: Digest, id: RequestId) -> Digest {
    LINK.hash(&(before, id))
}
