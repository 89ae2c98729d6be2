//! The decisions that are awaited.
//!
//! Each call has a [wait](super::wait) of its own, so repeats need no special care. This is their table: it
//! gives each what replicas say of its id, wakes it when it is due, and answers its caller at the end.
//! Every step goes by an index, so none takes longer for the waits that it does not concern.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    iter,
    time::Duration,
};

use slotmap::{DefaultKey, SlotMap};
use tallyport_protocol::{
    CooperativeId, Decision, Few, Header, LiveNetwork, Network, ReplicaId, Request, RequestKey,
    ShardId,
};

use super::{
    leftovers::Leftovers,
    long_proofs::Merit,
    progress::Place,
    quota::Quota,
    routes::Routes,
    wait::{Wait, WaitId},
    window::{FlightId, Windows},
};
use crate::{Error, answers::Evidence, clock::Moment};

/// The most lookups by id at one time, for each cooperative.
const MAX_LOOKUPS: usize = 65_536;

/// From so many on, those of old ids are [spread](Routes::reader_of) over the replicas.
const MANY_LOOKUPS: usize = 2;

pub struct Waits {
    network: LiveNetwork,
    waits: SlotMap<DefaultKey, Slot>,
    /// Only ever searched, so its order decides nothing.
    by_key: HashMap<RequestKey, Few<DefaultKey>>,
    schedule: BTreeSet<(Moment, WaitId)>,
    /// The shards that wait for a [link](super::visits), the next one first, each with the waits that need it.
    visit_queue: Vec<(ShardId, BTreeSet<WaitId>)>,
    leftovers: Leftovers,
    senders: BTreeMap<CooperativeId, Sender>,
    quota_size: usize,
    lookups: usize,
}

/// What bounds one cooperative's requests.
pub struct Sender {
    pub quota: Quota,
    pub windows: Windows,
}

struct Slot {
    wait: Box<Wait>,
    /// The batcher asks this of whole frames, again and again, and each wait is a cache miss.
    needs_home: bool,
    /// If it takes room in the windows.
    flight: Option<FlightId>,
}

impl Waits {
    pub fn new(network: LiveNetwork, quota_size: usize) -> Self {
        let (waits, schedule, visit_queue, leftovers, senders, by_key, lookups) =
            Default::default();
        Self {
            network,
            waits,
            schedule,
            visit_queue,
            leftovers,
            senders,
            quota_size,
            by_key,
            lookups,
        }
    }

    pub fn sender(&mut self, submitter: CooperativeId) -> &mut Sender {
        let new = || Sender { quota: Quota::new(self.quota_size), windows: Windows::default() };
        self.senders.entry(submitter).or_insert_with(new)
    }

    /// How many more calls any quota has room for, while none waits unsent.
    pub fn sure_room(&self) -> usize {
        Quota::sure_size(self.quota_size).saturating_sub(self.waits.len() - self.lookups)
    }

    pub fn has_room_for_a_lookup(&self, cooperatives: usize) -> bool {
        self.lookups < MAX_LOOKUPS * cooperatives.max(1)
    }

    /// Whether so many lookups are open that one replica should not have them all.
    pub fn has_many_lookups(&self) -> bool {
        self.lookups >= MANY_LOOKUPS
    }

    pub fn len(&self) -> usize {
        self.waits.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    /// Takes a wait that has begun. That of a submission has its place in the quota.
    pub fn add(&mut self, wait: Box<Wait>, flight: Option<FlightId>) -> WaitId {
        self.lookups += usize::from(wait.is_lookup());
        let id = (wait.key, self.waits.insert(Slot { wait, needs_home: true, flight }));
        self.schedule.insert((self.waits[id.1].wait.due, id));
        self.by_key.entry(id.0).or_default().push(id.1);
        id
    }

    /// Whether this call still waits for home's decision.
    pub fn needs_home(&self, id: WaitId) -> bool {
        self.waits.get(id.1).is_some_and(|slot| slot.needs_home)
    }

    pub fn is_open(&self, key: RequestKey) -> bool {
        self.by_key.contains_key(&key)
    }

    /// Whether any wait needs this decision of this block.
    pub fn wants(&self, block: &Header, decision: &Decision) -> bool {
        self.on(decision.key).any(|wait| wait.proofs.wants(&self.network, block, decision))
    }

    /// Whether a wait for this id has had to ask again for relayed proofs.
    pub fn is_overdue(&self, key: RequestKey) -> bool {
        self.on(key).any(Wait::is_overdue_abroad)
    }

    /// Home's block, and the shards for which some wait on this id still waits, if it has home's commit of this body.
    pub fn in_flight_to(&self, request: &Request) -> Option<(Header, Vec<ShardId>)> {
        self.on(request.key).find_map(|Wait { proofs, .. }| {
            let (_, shards) =
                proofs.in_flight().filter(|(it, _)| it.action.is_like(&request.action))?;
            Some((proofs.of_home()?.finality.header().clone(), shards))
        })
    }

    /// Gives a verified decision of `shard` to every wait that needs it. If it is one that the
    /// followed replicas should send unasked, returns how long it was awaited.
    pub fn record(
        &mut self,
        now: Moment,
        shard: ShardId,
        evidence: Evidence,
        routes: &mut Routes,
    ) -> Option<Duration> {
        let (decision, mut news) = (evidence.proof.decision, None);
        let block = evidence.finality.header();
        if self.network.home_in(decision.key.submitter, block.epoch()) == Some(shard) {
            self.follow_home(now, &decision, block);
        }
        // The last is no copy.
        let mut copies = iter::repeat_n(evidence, self.on(decision.key).count());
        for &slot in self.slots(decision.key).iter() {
            let (Slot { wait, flight, .. }, network) = (&mut self.waits[slot], &self.network);
            let Some(evidence) = copies
                .next()
                .filter(|it| wait.proofs.wants(network, it.finality.header(), &decision))
            else {
                continue;
            };
            let due = wait.due;
            news = news.or(wait.awaited_for(now));
            wait.proofs.add(network, evidence);
            wait.home = wait.proofs.home();
            if shard == wait.home {
                self.leftovers.give_to(network, decision.key, &mut wait.proofs);
            }
            wait.answered(now, shard, routes);
            if let Some((flight, sender)) =
                flight.zip(self.senders.get_mut(&decision.key.submitter))
            {
                let is_settled = wait.proofs.is_settled();
                sender.windows.measure(now, flight, |it| !is_settled && wait.proofs.lacks(it));
            }
            self.updated((decision.key, slot), due);
        }
        news
    }

    /// Notes that a replica has sent a [long proof](super::long_proofs) of its shard's decisions on these
    /// ids. Returns the best reason to take it.
    pub fn offered(
        &mut self,
        now: Moment,
        from: ReplicaId,
        keys: impl Iterator<Item = RequestKey>,
        ancestors: usize,
        routes: &mut Routes,
    ) -> Option<Merit> {
        let mut best = None;
        for key in keys {
            self.update_all(key, |wait, _, _| {
                best = best.max(wait.offered(now, from, ancestors, routes))
            });
        }
        best
    }

    /// Gives a request to the lookups that have home's decision on it.
    pub fn body(&mut self, now: Moment, request: &Request, routes: &mut Routes) {
        self.update_all(request.key, |wait, network, leftovers| {
            if wait.proofs.take_body(network, request) {
                leftovers.give_to(network, request.key, &mut wait.proofs);
                wait.turn_abroad(now, routes);
            }
        });
    }

    /// Notes a replica's proof of a decision, which too few have vouched for.
    pub fn vouched(&mut self, now: Moment, from: ReplicaId, key: RequestKey, routes: &mut Routes) {
        self.update_all(key, |wait, _, _| wait.vouched(now, from, routes));
    }

    /// Notes a replica's word that an id was never decided.
    pub fn never(&mut self, now: Moment, from: ReplicaId, key: RequestKey, routes: &mut Routes) {
        self.update_all(key, |wait, _, _| wait.never(now, from, routes));
    }

    /// The same for a cooperative that has moved, as of an epoch. It counts if the cooperative was then where it is now.
    pub fn not_here(
        &mut self,
        now: Moment,
        from: ReplicaId,
        (key, epoch): (RequestKey, u32),
        routes: &mut Routes,
    ) {
        if epoch <= self.network.epoch() && !self.network.has_moved_since(key.submitter, epoch) {
            self.ask_former_homes(now, key, routes);
            self.never(now, from, key, routes);
        }
    }

    /// Has the waits on an id ask the shards that its cooperative has left too.
    pub fn ask_former_homes(&mut self, now: Moment, key: RequestKey, routes: &mut Routes) {
        self.update_all(key, |wait, network, _| wait.ask_former_homes(now, network, routes));
    }

    /// Notes a replica's word that an id is too old. Returns whether that word cannot count until more is
    /// known of the stream from home to its shard.
    pub fn too_old(
        &mut self,
        now: Moment,
        from: ReplicaId,
        key: RequestKey,
        routes: &mut Routes,
    ) -> Option<ShardId> {
        let mut home = None;
        self.update_all(key, |wait, _, _| home = wait.too_old(now, from, routes).or(home));
        home
    }

    /// Ends the lookups of an id that nobody awaits, and that have nothing from home.
    pub fn end_dropped_lookups(&mut self, key: RequestKey) {
        for &slot in self.slots(key).iter() {
            if self.waits[slot].wait.is_dropped_lookup() {
                self.remove((key, slot));
            }
        }
    }

    pub fn tick(&mut self, now: Moment, routes: &mut Routes) {
        while let Some(&(due, id)) = self.schedule.first()
            && due <= now
        {
            let wait = &mut self.waits[id.1].wait;
            if wait.deadline <= now || wait.is_dropped_lookup() {
                self.leftovers.keep(id.0, &wait.proofs);
                self.remove(id).end();
                continue;
            }
            // Home says nothing of an id that it could still decide, as it could a reservation's expiry.
            if wait.is_lookup() {
                wait.ask_former_homes(now, &self.network, routes);
            }
            let unlinked = wait.wake(now, routes);
            assert!(now < wait.due, "a wait that is woken moves on");
            self.schedule.pop_first();
            self.schedule.insert((wait.due, id));
            for shard in unlinked {
                match self.visit_queue.iter_mut().find(|(queued, _)| *queued == shard) {
                    Some((_, waits)) => _ = waits.insert(id),
                    None => self.visit_queue.push((shard, [id].into())),
                }
            }
        }
        self.ask_replacements(routes);
        self.pay_visits(now, routes);
    }

    pub fn next_due(&self, routes: &Routes) -> Option<Moment> {
        let visit = (!self.visit_queue.is_empty()).then(|| routes.visits.room_at());
        self.schedule.first().map(|&(due, _)| due).into_iter().chain(visit).min()
    }

    /// Ends, as unknown, every call that has gathered a proof which a resume has undone.
    pub fn forget_undone(&mut self) {
        self.leftovers = Leftovers::default();
        let undone = self.waits.iter().filter(|(_, Slot { wait, .. })| {
            let mut proofs = wait.proofs.abroad().chain(wait.proofs.of_home());
            proofs.any(|it| self.network.has_undone(&it.finality.certified.header))
        });
        for id in Vec::from_iter(undone.map(|(slot, it)| (it.wait.key, slot))) {
            self.remove(id).fail(Error::Unknown { key: id.0, too_old: false });
        }
    }

    /// Has every call that lacks home's decision expect it under the present placement. Returns the places that new requests
    /// of the cooperatives that have `moved` get at their new homes.
    pub fn follow_moves(
        &mut self,
        now: Moment,
        moved: &BTreeSet<CooperativeId>,
        routes: &mut Routes,
    ) -> BTreeMap<WaitId, Place> {
        let open = self.waits.iter().filter(|(_, it)| it.needs_home);
        let mut open = Vec::from_iter(open.map(|(slot, it)| (it.wait.place(it.wait.home), slot)));
        open.sort_unstable();
        let mut places = BTreeMap::new();
        for (_, slot) in open {
            let wait = &mut self.waits[slot].wait;
            wait.proofs.follow_placement(&self.network);
            if moved.contains(&wait.key.submitter) {
                wait.follow_move(now, routes);
                places.extend(wait.place(wait.home).map(|it| ((wait.key, slot), it)));
            }
        }
        places
    }

    /// Drops every wait.
    pub fn abandon(&mut self) {
        *self = Self::new(self.network.clone(), self.quota_size);
    }

    /// Tells a window what home has made of one of its requests.
    fn follow_home(
        &mut self,
        now: Moment,
        &Decision { key, outcome, .. }: &Decision,
        block: &Header,
    ) {
        let Some(Sender { windows, .. }) = self.senders.get_mut(&key.submitter) else { return };
        for &slot in self.by_key.get(&key).into_iter().flat_map(|it| it.iter()) {
            if let Some(flight) = self.waits[slot].flight {
                windows.decided(now, flight, (block, outcome));
            }
        }
    }

    /// Asks newly followed replicas for what their predecessors may have failed to send.
    fn ask_replacements(&self, routes: &mut Routes) {
        for (home, replicas) in routes.take_replacements() {
            let relay = routes.relay(home);
            for Slot { wait, .. } in self.waits.values().filter(|it| it.wait.home == home) {
                let able =
                    replicas.iter().filter(|&&it| wait.proofs.lacks(home) || Some(it) == relay);
                able.for_each(|&replica| routes.outbox.lookup_again(replica, wait.key));
            }
        }
    }

    /// Dials the shards at the head of the queue, for as long as there are links to spare.
    fn pay_visits(&mut self, now: Moment, routes: &mut Routes) {
        routes.visits.close_idle(now, &mut routes.outbox);
        while !self.visit_queue.is_empty() && routes.visits.room_at() <= now {
            let ((shard, ids), mut host) = (self.visit_queue.remove(0), None);
            for id in ids {
                if let Some(Slot { wait, .. }) = self.waits.get_mut(id.1) {
                    wait.visit(now, shard, &mut host, routes);
                }
            }
        }
    }

    fn on(&self, key: RequestKey) -> impl Iterator<Item = &Wait> {
        self.by_key.get(&key).into_iter().flat_map(|it| it.iter()).map(|&it| &*self.waits[it].wait)
    }

    fn slots(&self, key: RequestKey) -> Few<DefaultKey> {
        self.by_key.get(&key).cloned().unwrap_or_default()
    }

    /// Changes every wait on an id.
    fn update_all(
        &mut self,
        key: RequestKey,
        mut change: impl FnMut(&mut Wait, &Network, &Leftovers),
    ) {
        for &slot in self.slots(key).iter() {
            let wait = &mut self.waits[slot].wait;
            let due = wait.due;
            change(wait, &self.network, &self.leftovers);
            self.updated((key, slot), due);
        }
    }

    /// Keeps the schedule true after a change of a wait that was `due`, and ends it if it is over.
    fn updated(&mut self, id: WaitId, due: Moment) {
        let Slot { wait, needs_home, .. } = &mut self.waits[id.1];
        *needs_home = wait.proofs.lacks(wait.home);
        if wait.due != due {
            self.schedule.remove(&(due, id));
            self.schedule.insert((wait.due, id));
        }
        if wait.is_over() {
            self.remove(id).end();
        }
    }

    fn remove(&mut self, id: WaitId) -> Box<Wait> {
        let Slot { wait, flight, .. } = self.waits.remove(id.1).expect("a wait ends once");
        if let Some(slots) = self.by_key.remove(&id.0).filter(|slots| slots.len() > 1) {
            self.by_key.insert(id.0, slots.iter().copied().filter(|&it| it != id.1).collect());
        }
        self.schedule.remove(&(wait.due, id));
        if wait.is_lookup() {
            self.lookups -= 1;
        } else {
            let Sender { quota, windows } = self.sender(id.0.submitter);
            quota.leave(&wait.abroad);
            flight.into_iter().for_each(|flight| windows.leave(flight));
        }
        wait
    }
}
