//! A council that amends the network all through the storm.
//!
//! The replicas sign the first amendment, which names the council and admits a *newcomer*. The council then suspends and
//! reinstates cooperatives, replaces their keys, and passes amendments that cannot apply. It gives some rounds up, after it has
//! let their amendments race the fence. It goes on as soon as one shard has executed an amendment, so others fall several epochs behind.
//!
//! It also nominates the scenario's successors, and seats each once that is ready, by choice just before a fault begins.
//! It may [add a shard](super::growth), most often in the first amendment and as the newcomer's home.
//! If the network has begun in an earlier format, it switches each later one on at such a moment too, alone or together with a change of seat.
//! `moving` has what it does if the scenario has movers, and `agent` what its settlement agent does.
//!
//! With quorums, a motion must take effect on one shard within 10 s, and an amendment on all within 10 s more, with no further
//! submission. `epochs` checks what the shards make of it.

mod agent;
mod moving;

use std::{cell::RefCell, collections::BTreeMap, mem, ops::Range, sync::Arc, time::Duration};

use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tallyport_net::{Links, Peer, Rights};
use tallyport_protocol::{
    self as protocol, Amendment, Change, Contacts, CooperativeId, Limits, Motion, Network,
    PublicKey, Rekey, ReplicaId, SecretKey, Signed, Step, encode, wire::ToReplica,
};

use super::{
    PROMISE,
    clients::PAUSE,
    findings::RarePath,
    growth,
    hosts::Host,
    quorums::Age,
    scenario::{Role, millis},
    storm::Episode,
    wire::{Identity, Socket},
    world::World,
};

const MEMBERS: usize = 4;

pub struct Council<'a> {
    world: &'a World,
    host: Host,
    socket: Socket,
    members: [SecretKey; MEMBERS],
    /// When each amendment was first seen executed.
    enacted: RefCell<Vec<Duration>>,
    settlements: RefCell<agent::Settlements>,
}

impl<'a> Council<'a> {
    pub fn new(world: &'a World) -> Self {
        let (host, mut rng) = (world.scenario.council_host(), world.rng());
        let rights = Rights { auditor: true, ..Rights::default() };
        let (socket, _) = world.wire.plug(host, Identity::Client(rights));
        let members = [(); MEMBERS].map(|()| SecretKey::generate(&mut rng));
        Self {
            world,
            host,
            socket,
            members,
            enacted: RefCell::default(),
            settlements: RefCell::default(),
        }
    }

    /// Amends until the storm is over. It leaves nobody suspended, and every shard in the last epoch.
    pub async fn sit(&self, episodes: &[Episode]) {
        let (World { scenario, time, latest, .. }, mut rng) = (self.world, self.world.rng());
        time.sleep(millis(&mut rng, 0..if scenario.successors.is_empty() { 3_000 } else { 300 }))
            .await;
        self.pass(self.founding(&mut rng), &mut rng).await;
        let switch_at =
            (!latest.has_format_4()).then(|| scenario.calm.mul_f64(rng.random_range(0.1..0.8)));
        let switch =
            || (!latest.has_format_4()).then_some(Change::Format { format: latest.format() + 1 });
        let growth = || growth::addition(self.world).filter(|_| latest.has_format_3());
        while time.now() < scenario.calm {
            if let Some((_, addition)) = growth().filter(|_| rng.random_ratio(1, 3)) {
                self.pass(vec![addition], &mut rng).await;
            }
            let mut new_terms = self.seats();
            new_terms.extend(switch().filter(|_| Some(time.now()) >= switch_at));
            if !scenario.movers.is_empty()
                && latest.has_format_3()
                && rng.random_ratio(if new_terms.is_empty() { 3 } else { 2 }, 4)
            {
                self.advance_moves(episodes, &mut rng).await;
                continue;
            }
            if new_terms.is_empty() || rng.random_ratio(1, 4) {
                time.sleep(millis(&mut rng, 0..1_000)).await;
                self.pass(vec![self.draw(&mut rng)], &mut rng).await;
                let able = self.cooperatives().filter(|&it| self.recovery(it).is_some());
                if let Some(cooperative) = able.choose(&mut rng) {
                    self.rekey(cooperative, &mut rng).await;
                }
                continue;
            }
            self.aim_at_a_fault(episodes, 0..400, &mut rng).await;
            self.pass(new_terms, &mut rng).await;
        }
        while let Some(switch) = switch()
            && self.pass(vec![switch], &mut rng).await
        {}
        while let Some((_, addition)) = growth()
            && self.pass(vec![addition], &mut rng).await
        {}
        self.seat_the_rest(&mut rng).await;
        let amnesty = Vec::from_iter(self.reinstatements());
        // An amendment that is given up may take its place.
        while self.reinstatements().next().is_some() && self.pass(amnesty.clone(), &mut rng).await {
        }
        self.await_epoch(latest.epoch()).await;
    }

    /// Waits until so long before a fault, if one begins soon.
    async fn aim_at_a_fault(
        &self,
        episodes: &[Episode],
        lead_ms: Range<u64>,
        rng: &mut ChaCha8Rng,
    ) {
        let time = &self.world.time;
        let soon = time.now()..time.now() + Duration::from_millis(1_100 + lead_ms.end);
        let faults = episodes.iter().map(|it| it.during.start).filter(|it| soon.contains(it));
        if let Some(fault) = faults.choose(rng) {
            time.sleep_until(fault.saturating_sub(millis(rng, lead_ms))).await;
        }
    }

    /// Once the faults have healed, each learner that is no liar must get ready.
    async fn seat_the_rest(&self, rng: &mut ChaCha8Rng) {
        let World { scenario, time, latest, findings, .. } = self.world;
        let mut since = time.now();
        let honest = scenario
            .successors
            .keys()
            .map(|&host| &scenario.machines[host])
            .filter(|it| it.role != Role::Liar);
        while let Some(seat) =
            honest.clone().map(|it| it.id).find(|&it| latest.learner(it).is_some())
        {
            let seats = self.seats();
            if !seats.is_empty() && self.pass(seats, rng).await {
                since = time.now();
            } else if self.is_overdue(since + PROMISE) {
                return findings.violation(format_args!("the learner for {seat} is not ready"));
            }
            time.sleep(PAUSE).await;
        }
    }

    /// A change for each shard that has a learner which is ready.
    fn seats(&self) -> Vec<Change> {
        let World { scenario, latest, watch, .. } = self.world;
        let ready = scenario.successors.keys().filter(|&&host| watch.lock().is_ready(host));
        let learners = ready.filter_map(|&host| latest.learner(scenario.machines[host].id));
        let changes = learners.map(|it| (it.id.shard, Change::Seat { seat: it.id, key: it.key }));
        BTreeMap::from_iter(changes).into_values().collect()
    }

    /// Returns whether every shard has got this epoch in force, which is awaited until well after the storm.
    pub async fn await_epoch(&self, epoch: u32) -> bool {
        let World { scenario, time, .. } = self.world;
        let end = time.now().max(scenario.calm) + 4 * PROMISE;
        while self.least_epoch() < epoch && time.now() < end {
            time.sleep(PAUSE).await;
        }
        self.least_epoch() >= epoch
    }

    /// Calls `renew_keys` soon after any shard has reached a new epoch or executed a rekey, and holds the shards to their 10 s. Never ends.
    pub async fn oversee(&self, renew_keys: impl Fn()) {
        let World { time, findings, latest, watch, .. } = self.world;
        let mut known = 0;
        loop {
            time.sleep(PAUSE).await;
            let reached: u32 = latest
                .shards()
                .map(|it| watch.lock().chains.network_of(it))
                .map(|it| it.epoch() + it.rekeys().count())
                .sum();
            if mem::replace(&mut known, reached) < reached {
                renew_keys();
            }
            let epoch = self.least_epoch();
            if self.enacted.borrow().get(epoch as usize).is_some_and(|&at| self.is_overdue(at)) {
                findings.violation(format_args!("a shard is still in epoch {epoch}"));
            }
        }
    }

    fn least_epoch(&self) -> u32 {
        let chains = &self.world.watch.lock().chains;
        self.world.latest.shards().map(|it| chains.tip(it).epoch()).min().unwrap_or(0)
    }

    fn is_overdue(&self, since: Duration) -> bool {
        self.is_overdue_by(since, Duration::ZERO)
    }

    /// Whether every shard has had a quorum for 10 s since then, and so much more time has passed.
    fn is_overdue_by(&self, since: Duration, more: Duration) -> bool {
        let World { quorums, time, latest, .. } = self.world;
        time.now()
            > quorums.deadline(self.host, &Vec::from_iter(latest.shards()), Age::New, since) + more
    }

    fn founding(&self, rng: &mut ChaCha8Rng) -> Vec<Change> {
        let network = &self.world.latest;
        let limits = Limits {
            accounts: network.rules().member_limit.into(),
            records: 1_000,
            ..Limits::default()
        };
        let shard = network.shards().choose(rng).expect("there are shards");
        let growth = growth::addition(self.world).filter(|_| network.has_format_3());
        let growth = growth.filter(|_| rng.random_ratio(3, 4));
        let shard = growth.as_ref().map_or(shard, |&(added, _)| added);
        let council = protocol::Council::new(self.members.iter().map(SecretKey::public).collect());
        let admission = Change::Admit { shard, key: self.key(), recovery: self.key(), limits };
        let stated = self.cooperatives().map(|cooperative| Change::Limits { cooperative, limits });
        let scenario = &self.world.scenario;
        let nominations = scenario.successors.iter().map(|(&host, key)| {
            let holder = network.replica(scenario.machines[host].id).expect("it is a seat");
            Change::Nominate {
                seat: holder.id,
                key: key.public(),
                address: format!("host-{host}:1"),
                site: holder.site.clone(),
            }
        });
        // A mover needs a recovery key to replace its own.
        let keys = scenario.movers.keys().map(|&cooperative| {
            let key = network.cooperative(cooperative).expect("it exists").key;
            Change::Keys { cooperative, key, recovery: self.key() }
        });
        let copies = if network.has_format_3() { self.copies(rng) } else { Vec::new() };
        let first = stated
            .chain(growth.map(|(_, addition)| addition))
            .chain([Change::Council(council), admission]);
        let agent = scenario.has_agent.then(|| Change::Agent { key: self.key() });
        first.chain(agent).chain(nominations).chain(keys).chain(copies).collect()
    }

    fn draw(&self, rng: &mut ChaCha8Rng) -> Change {
        let cooperative = self.cooperatives().choose(rng).expect("there are cooperatives");
        match (rng.random_range(0..8), self.reinstatements().next()) {
            (0..4, Some(reinstatement)) => reinstatement,
            (0..3, None) => Change::Suspend { cooperative },
            (7, _) => Change::Suspend { cooperative: CooperativeId(u32::MAX) },
            _ => Change::Keys { cooperative, key: self.key(), recovery: self.key() },
        }
    }

    fn cooperatives(&self) -> impl Iterator<Item = CooperativeId> + use<> {
        (0..self.world.latest.manifest().cooperatives.len() as u32).map(CooperativeId)
    }

    fn reinstatements(&self) -> impl Iterator<Item = Change> {
        let suspended = self.cooperatives().filter(|&it| self.world.latest.is_suspended(it));
        suspended.map(|cooperative| Change::Reinstate { cooperative })
    }

    fn recovery(&self, cooperative: CooperativeId) -> Option<PublicKey> {
        self.world.latest.membership(cooperative)?.recovery
    }

    /// A new key, which its cooperative will find.
    fn key(&self) -> PublicKey {
        let key = SecretKey::generate(&mut self.world.rng());
        self.world.keys.lock().push(key.clone());
        key.public()
    }

    /// Has a cooperative replace its own key, by telling one replica at a time, and waits until every shard has that.
    async fn rekey(&self, cooperative: CooperativeId, rng: &mut ChaCha8Rng) {
        let World { scenario, watch, latest, keys, findings, .. } = self.world;
        let Some(recovery) = self.recovery(cooperative) else { return };
        let recovery =
            keys.lock().iter().find(|it| it.public() == recovery).cloned().expect("all are kept");
        let Ok(rekey) = Rekey::sign(latest, cooperative, self.key(), 0, &recovery) else { return };
        let one = || Vec::from_iter(scenario.machines.iter().choose(rng).map(|it| it.id));
        let has_it =
            |shard| watch.lock().chains.network_of(shard).rekey_of(cooperative) == Some(&rekey);
        let news = ToReplica::Rekeys(latest.rekeys().news([&rekey]));
        if self.urge(&news, one, || latest.shards().all(has_it)).await {
            findings.reached(RarePath::Rekeyed);
        }
    }

    /// Uses up the next number, for these changes unless a rival wins. Returns whether that was in time.
    async fn pass(&self, changes: Vec<Change>, rng: &mut ChaCha8Rng) -> bool {
        self.pass_from(0, changes, rng).await
    }

    /// The same, once the rounds before this one have been given up.
    async fn pass_from(&self, mut round: u32, changes: Vec<Change>, rng: &mut ChaCha8Rng) -> bool {
        let World { scenario, watch, time, findings, latest, .. } = self.world;
        let network = latest.latest().clone();
        let is_spent = || latest.epoch() > network.epoch();
        let step = |motion| self.step(&network, motion);
        while !is_spent() && rng.random_ratio(1, 4) {
            let mut changes = if network.epoch() == 0 { changes.clone() } else { Vec::new() };
            changes.push(Change::Agent { key: self.key() });
            let rival = Amendment::after(&network, round, changes);
            let (fence, rival) = (rival.fence(), step(rival));
            let liars = scenario.machines.iter().filter(|machine| machine.role == Role::Liar);
            let other = scenario.machines.iter().choose(rng).filter(|_| rng.random());
            self.offer(&rival, liars.chain(other).map(|machine| machine.id));
            time.sleep(millis(rng, 0..100)).await;
            let is_fenced = |shard| watch.lock().chains.fence(shard).as_ref() == Some(&fence);
            let is_over = || is_spent() || network.shards().all(is_fenced);
            let everyone = || scenario.machines.iter().map(|machine| machine.id).collect();
            let fence = ToReplica::Step(Step::Fence(self.sign(&network, fence.clone())).into());
            if !self.urge(&fence, everyone, is_over).await {
                return false;
            }
            if !is_spent() {
                findings.reached(RarePath::RoundGivenUp);
                self.offer(&rival, everyone());
            }
            round += 1;
        }
        let step = step(Amendment::after(&network, round, changes));
        let one = || Vec::from_iter(scenario.machines.iter().choose(rng).map(|it| it.id));
        let is_passed = self.urge(&step, one, is_spent).await;
        self.note_enacted();
        is_passed
    }

    fn note_enacted(&self) {
        self.enacted.borrow_mut().resize(self.world.latest.epoch() as usize, self.world.time.now());
    }

    fn step(&self, network: &Network, amendment: Amendment) -> ToReplica {
        let signed = Arc::new(self.sign(network, amendment));
        ToReplica::Step(Box::new(Step::Amendment { signed, executed_by: None }))
    }

    /// Offers a step again and again until it `is_done`. Returns whether that was in time.
    async fn urge(
        &self,
        step: &ToReplica,
        mut replicas: impl FnMut() -> Vec<ReplicaId>,
        is_done: impl Fn() -> bool,
    ) -> bool {
        let (World { time, findings, .. }, began) = (self.world, self.world.time.now());
        tracing::info!("the council urges {:.600}", format!("{step:?}"));
        while !is_done() {
            if self.is_overdue(began) {
                findings.violation(format_args!("a motion of {began:.3?} has had no effect"));
                return false;
            }
            self.offer(step, replicas());
            time.sleep(PAUSE).await;
        }
        true
    }

    fn offer(&self, step: &ToReplica, replicas: impl IntoIterator<Item = ReplicaId>) {
        self.socket.follow(&Contacts::of_client(self.world.latest.latest().clone()));
        let frame = encode(step);
        replicas
            .into_iter()
            .for_each(|to| self.socket.send(Peer::Replica(to), frame.clone().into()));
    }

    fn sign<T: Motion>(&self, network: &Network, motion: T) -> Signed<T> {
        let replicas = &self.world.scenario.keys.replicas[..network.manifest().replicas.len()];
        let keys = if network.epoch() == 0 { replicas } else { &self.members[1..] };
        Signed::by(motion, network, keys).expect("these are its signers")
    }
}
