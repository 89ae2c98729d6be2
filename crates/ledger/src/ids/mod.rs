//! One outcome per id, for ever, in bounded memory.
//!
//! Home remembers each cooperative's recent ids. Of those before it keeps [`Traces`], and of the rest
//! only the [`Spans`] that they lie in. An id that matches none of these has never been seen, so home can start on it,
//! or certify that it expired. Of one that matches a trace or a span the ledger knows nothing, and so says nothing.
//!
//! After an outage of any length, a cooperative's outstanding requests must still end in certified
//! aborts. So ids are forgotten as later ones are used, and not by the date alone. None is
//! forgotten for a while after the date has jumped, when new requests race the old ones, and when
//! the new date may well be wrong. Nor is one forgotten before its own date has come.
//!
//! An id that is dated ahead waits for its date, and so would a request that was open when a wrong date was put right.
//! So its cancellation need not wait. That id is remembered until its date, so only a few may be [`Early`].
//!
//! Millions can fall due at once, and forgetting is work that no leader can leave out. So a block takes
//! from each queue as many ids as it added to that queue, which its weight has paid for, and an equal
//! part of one small allowance for the whole block. No flood outruns that, or holds up another queue.
//!
//! Like accounts, ids are too many to copy for each draft. The ledger has those [`Used`] as of the
//! last final block, a draft has a [`Turnover`], and the books have only a [`Tally`].

mod queue;
mod spans;
mod traces;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use foldhash::HashSet;
use tallyport_protocol::{
    CooperativeId, Digest, Domain, MAX_LIFETIME_MS, Network, Request, RequestId, Rules, ShardId,
};

pub(crate) use self::queue::Queue;
use self::{spans::Spans, traces::Traces};

const LINK: Domain = Domain::new("tallyport id link");

/// How many ids from the future one block moves to the back of a cooperative's queue.
const MAX_REQUEUED: usize = 64;

/// How many more ids a block may forget than it has used. Each queue's part is at least one.
fn spare_ids(rules: &Rules) -> usize {
    rules.block_weight as usize / 8
}

/// A queue of more ids than this is long. By the usual rules, that is a minute of 8,700 a second.
fn long_queue(rules: &Rules) -> u32 {
    rules.id_limit / 16
}

/// How many queues a shard has. Each cooperative has one for its own ids, and next to it
/// one for the marks of requests that it has co-signed (`../commit/consent.rs`).
pub(crate) fn slots(network: &Network, shard: ShardId) -> usize {
    2 * network.slots(shard).len()
}

/// Where a cooperative's own ids are, if it is on this shard.
pub(crate) fn slot_of_ids(network: &Network, shard: ShardId, id: CooperativeId) -> Option<usize> {
    Some(2 * network.slot(shard, id)?)
}

/// Format 1's queues or their tallies, where all marks came after all ids, in the present order.
pub(crate) fn from_format_1<T: BorshDeserializeBounded>(old: &[impl BorshSerialize]) -> Vec<T> {
    let (ids, marks) = old.split_at(old.len() / 2);
    ids.iter().zip(marks).flat_map(<[_; 2]>::from).map(tallyport_format_1::recode).collect()
}

/// Where a cooperative's marks are, if it is on this shard.
pub(crate) fn slot_of_marks(
    network: &Network,
    shard: ShardId,
    payer: CooperativeId,
) -> Option<usize> {
    Some(slot_of_ids(network, shard, payer)? + 1)
}

/// What home makes of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It has never been used.
    Fresh,
    /// It has been used, and is decided or soon will be.
    Used,
    /// It is too old to tell, and will never be admitted.
    Forgotten,
    /// It cannot be admitted yet: it is dated in the future and may not be early, or its cooperative is at its limit.
    Premature,
}

/// All that a header commits to of one cooperative's ids, and so of those that are remembered.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Tally {
    forgotten: Spans,
    traces: Traces,
    /// How many are remembered.
    count: u32,
    /// The hash chain over the ids that have left the queue, in the order of their use.
    base: Digest,
    /// That chain, continued over the ids remembered.
    head: Digest,
    early: Early,
}

/// All that a shard knows of a queue, apart from its ids and its traces.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Remainder {
    forgotten: Spans,
    early: Early,
}

/// The ids that were cancelled before their dates. There is room for `remembered_ids`, and further ones wait for their
/// dates. Otherwise a cooperative could fill `id_limit` at its leisure, with ids that are never forgotten.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
struct Early {
    count: u32,
    latest_ms: u64,
}

impl Early {
    /// They count until the date of the last of them has come.
    fn as_of(self, now_ms: u64) -> Self {
        if now_ms < self.latest_ms { self } else { Self::default() }
    }
}

/// A queue of ids, in the order of their use.
#[derive(Clone, Default)]
pub(crate) struct Used {
    order: Queue,
    /// No id has been greater. Most that are asked about are, and need no search.
    greatest: RequestId,
    /// Those that were greater than all before them. Ids carry their time, so most of a quiet cooperative's are.
    ascending: VecDeque<RequestId>,
    /// The others, newest first, since the tree searches each of its nodes from the front.
    stragglers: BTreeSet<Reverse<RequestId>>,
}

/// What one block did to one cooperative's queue, in this order.
#[derive(Clone, Default)]
pub(crate) struct Turnover {
    /// Put on the back.
    used: Vec<RequestId>,
    /// The same, for searching.
    is_used: HashSet<RequestId>,
    /// Taken off the front. Ascending, once it is sealed.
    removed: Vec<RequestId>,
    /// Those of the removed that were put on the back again.
    requeued: Vec<RequestId>,
}

impl Turnover {
    /// How many ids the block put on the back.
    pub fn added(&self) -> u32 {
        self.used.len() as u32
    }

    /// The ids that the block took off the front.
    pub fn removed(&self) -> &[RequestId] {
        &self.removed
    }

    /// Those of them that it put on the back again.
    pub fn requeued(&self) -> &[RequestId] {
        &self.requeued
    }
}

impl Tally {
    /// Commits to all of it.
    pub fn summary(&self) -> impl BorshSerialize {
        let Self { forgotten, traces, count, base, head, early } = self;
        (forgotten, traces.summary(), count, base, head, early)
    }

    /// How many ids are remembered.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The traces that are greater than `last`, ascending.
    pub fn traces_after(&self, last: Option<u64>) -> impl Iterator<Item = u64> {
        self.traces.after(last)
    }

    /// Refuses the ids of another shard's traces too.
    pub fn take_traces(&mut self, traces: Vec<u64>, now_ms: u64, rules: &Rules) {
        self.traces.extend(traces, &mut self.forgotten, now_ms, rules);
    }

    pub fn remainder(&self) -> Remainder {
        Remainder { forgotten: self.forgotten.clone(), early: self.early }
    }

    /// Refuses the ids of another shard's spans too, and takes its count of early ones.
    pub fn take_remainder(&mut self, remainder: &Remainder, now_ms: u64) {
        self.forgotten.absorb(&remainder.forgotten, now_ms);
        self.early = remainder.early;
    }

    /// Counts an id that has just been admitted, if it is early.
    pub fn note_if_early(&mut self, id: RequestId, now_ms: u64, rules: &Rules) {
        if is_ahead(id, now_ms, rules) {
            let Early { count, latest_ms } = self.early.as_of(now_ms);
            self.early = Early { count: count + 1, latest_ms: latest_ms.max(id.time_ms()) };
        }
    }
}

impl Used {
    fn contains(&self, id: RequestId) -> bool {
        id <= self.greatest && (self.is_ascending(id) || self.stragglers.contains(&Reverse(id)))
    }

    /// Most ids that are asked about are recent, so the search gallops from the back. One that
    /// began in the middle would miss the cache at every step.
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
        self.order.push(id);
        self.greatest = self.greatest.max(id);
        if Some(&id) > self.ascending.back() {
            self.ascending.push_back(id);
        } else {
            self.stragglers.insert(Reverse(id));
        }
    }

    /// Takes on what a final block did.
    pub fn apply(&mut self, turnover: Turnover) {
        turnover.used.into_iter().for_each(|id| self.push(id));
        for id in self.order.after(0).take(turnover.removed.len()) {
            if self.ascending.pop_front_if(|oldest| *oldest == id).is_none() {
                self.stragglers.remove(&Reverse(id));
            }
        }
        self.order.remove(turnover.removed.len());
        turnover.requeued.into_iter().for_each(|id| self.push(id));
    }

    /// All that a snapshot has of it.
    pub fn order(&self) -> &Queue {
        &self.order
    }

    /// Rebuilds it from that, if these are the ids that `tally` commits to.
    pub fn restore(order: Vec<RequestId>, tally: &Tally) -> Option<Self> {
        if order.iter().copied().fold(tally.base, link) != tally.head {
            return None;
        }
        let mut restored = Self::default();
        order.into_iter().for_each(|id| restored.push(id));
        Some(restored)
    }
}

/// One cooperative's ids after some blocks: those of the last final one, and what each since did.
pub(crate) struct Ids<'a, Turnovers> {
    pub settled: &'a Used,
    /// Oldest first.
    pub since: Turnovers,
}

impl<'a, Turnovers: Iterator<Item = &'a Turnover> + Clone> Ids<'a, Turnovers> {
    /// Whether an id is in the queue.
    #[inline]
    pub fn remembers(&self, id: RequestId) -> bool {
        self.since.clone().fold(self.settled.contains(id), |was, turnover| {
            let Turnover { is_used, removed, requeued, .. } = turnover;
            (was || is_used.contains(&id))
                && (removed.binary_search(&id).is_err() || requeued.contains(&id))
        })
    }

    pub fn admission(&self, tally: &Tally, id: RequestId, now_ms: u64, rules: &Rules) -> Admission {
        if self.remembers(id) {
            Admission::Used
        } else if tally.forgotten.contains(id) || tally.traces.contains(id) {
            Admission::Forgotten
        } else if is_ahead(id, now_ms, rules) || tally.count >= rules.id_limit {
            Admission::Premature
        } else {
            Admission::Fresh
        }
    }

    /// The same, for the id of this request.
    pub fn admission_of(
        &self,
        tally: &Tally,
        request: &Request,
        now_ms: u64,
        network: &Network,
    ) -> Admission {
        let (id, rules) = (request.key.id, network.rules());
        let is_let_in =
            request.may_be_early(network) && tally.early.as_of(now_ms).count < rules.remembered_ids;
        self.admission(tally, id, if is_let_in { id.time_ms() } else { now_ms }, rules)
    }

    /// The queue, but for so many at its front.
    pub fn after(&self, skipped: usize) -> impl Iterator<Item = RequestId> + use<'a, Turnovers> {
        let removed = skipped + self.since.clone().map(|it| it.removed.len()).sum::<usize>();
        let added = self.since.clone().flat_map(|it| it.used.iter().chain(&it.requeued));
        let added = added.skip(removed.saturating_sub(self.settled.order.count()));
        self.settled.order.after(removed).chain(added.copied())
    }

    /// The front of the queue, beyond the ids that the rules keep. It ends before any id so young
    /// that a request dated like it could still be valid.
    ///
    /// [`Early`] ids can be dated to be that young one after another, for days. So beside those, a long queue requeues its young ids.
    fn surplus(
        &self,
        tally: &Tally,
        now_ms: u64,
        rules: &Rules,
    ) -> impl Iterator<Item = RequestId> {
        let beyond = self.after(0).take(tally.count.saturating_sub(rules.remembered_ids) as usize);
        let mut requeued = 0..MAX_REQUEUED;
        let is_held_up = tally.early.as_of(now_ms).count > 0 && tally.count > long_queue(rules);
        let can_move = move |&id: &RequestId| {
            is_old(id, now_ms)
                || ((is_held_up || is_ahead(id, now_ms, rules)) && requeued.next().is_some())
        };
        beyond.take_while(can_move)
    }
}

/// The ids of all the shard's cooperatives, as one block sees them while it executes.
pub(crate) struct Workspace<'a> {
    settled: &'a [Used],
    /// Oldest first.
    ancestors: Vec<&'a [Turnover]>,
    own: Vec<Turnover>,
    /// Stands for the queues of a cooperative that no final block has yet.
    unused: Used,
}

impl<'a> Workspace<'a> {
    pub fn new(slots: usize, settled: &'a [Used], ancestors: Vec<&'a [Turnover]>) -> Self {
        Self { settled, ancestors, own: vec![Turnover::default(); slots], unused: Used::default() }
    }

    pub fn of(&self, slot: usize) -> Ids<'_, impl Iterator<Item = &Turnover> + Clone> {
        let blocks = self.ancestors.iter().copied().chain([&self.own[..]]);
        let settled = self.settled.get(slot).unwrap_or(&self.unused);
        Ids { settled, since: blocks.filter_map(move |block| block.get(slot)) }
    }

    /// Makes room for so many more ids in each queue.
    pub fn expect(&mut self, counts: &[usize]) {
        for (Turnover { used, is_used, .. }, &count) in self.own.iter_mut().zip(counts) {
            used.reserve_exact(count);
            is_used.reserve(count);
        }
    }

    pub fn remember(&mut self, slot: usize, tally: &mut Tally, id: RequestId) {
        self.own[slot].used.push(id);
        self.own[slot].is_used.insert(id);
        tally.count += 1;
    }

    /// Forgets some of each queue's surplus, but for ids that are not yet old, such as those of a wrong
    /// date. Those go to the back of the queue. A block does this last, if at all.
    pub fn forget(&mut self, tallies: &mut [Tally], now_ms: u64, rules: &Rules) {
        let is_due =
            |&slot: &usize| self.of(slot).surplus(&tallies[slot], now_ms, rules).next().is_some();
        let due = Vec::from_iter((0..tallies.len()).filter(is_due));
        for &slot in &due {
            let tally = &mut tallies[slot];
            let most = self.own[slot].used.len() + spare_ids(rules).div_ceil(due.len());
            let surplus = Vec::from_iter(self.of(slot).surplus(tally, now_ms, rules).take(most));
            let mut forgotten = Vec::with_capacity(surplus.len());
            for &id in &surplus {
                if is_old(id, now_ms) {
                    forgotten.push(id);
                    tally.count -= 1;
                } else {
                    self.own[slot].requeued.push(id);
                }
            }
            tally.traces.add(&forgotten, &mut tally.forgotten, now_ms, rules);

            self.own[slot].removed = surplus;
        }
    }

    /// Hashes all that the block did into the tallies' chains.
    pub fn seal(mut self, tallies: &mut [Tally]) -> Vec<Turnover> {
        let mut chains = Vec::with_capacity(2 * tallies.len());
        for (Tally { base, head, .. }, it) in tallies.iter_mut().zip(&self.own) {
            chains.extend([
                (head, it.used.iter().chain(&it.requeued)),
                (base, it.removed.iter().chain(&[])),
            ]);
        }
        // Each link needs the one before, so a round takes one link of every chain.
        let (mut links, mut hashes) = (Vec::with_capacity(chains.len()), Vec::new());
        while !chains.is_empty() {
            links.clear();
            chains.retain_mut(|(hash, ids)| {
                ids.next().map(|&id| links.push([**hash, padded(id)])).is_some()
            });
            LINK.hash_each_pair(links.iter().copied(), |some| hashes.extend_from_slice(some));
            chains.iter_mut().zip(hashes.drain(..)).for_each(|((hash, _), next)| **hash = next);
        }
        self.own.iter_mut().for_each(|turnover| turnover.removed.sort_unstable());
        self.own
    }
}

/// Whether no request that is dated like it can still be valid.
fn is_old(id: RequestId, now_ms: u64) -> bool {
    id.time_ms() + MAX_LIFETIME_MS < now_ms
}

fn is_ahead(id: RequestId, now_ms: u64, rules: &Rules) -> bool {
    id.time_ms().saturating_sub(now_ms) > u64::from(rules.id_lead_ms)
}

fn link(before: Digest, id: RequestId) -> Digest {
    LINK.hash(&(before, id))
}

/// The second half of what a [link] hashes.
fn padded(id: RequestId) -> Digest {
    Digest([id.0, [0; 16]].as_flattened().try_into().expect("an id is half a digest"))
}
