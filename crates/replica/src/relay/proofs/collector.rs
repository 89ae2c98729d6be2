//! The proofs that a relay owes its clients.
//!
//! Home's commit says which other shards will record it. So the relay knows what is missing without
//! being told, and takes from a source only proofs of those very decisions.
//!
//! A client can do nothing with half a receipt, so it is not woken for one. Its proofs are held until
//! some transfer has all of them, or a block of home wakes it anyway, or a proof is overdue.
//! A [busy](BUSY) client that coalesces its wake-ups is not woken for a whole one either, until home's next block is due.
//! The slowest proofs take that long anyway, and the client then checks all of a block's certificates in one batch.
//!
//! A certificate costs more to check than to carry, and the client checks it in any case. So the
//! relay checks only the paths, until a client says that it got a false proof.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::repeat_n,
    mem,
    ops::RangeInclusive,
    time::Duration,
};

use foldhash::HashMap;
use rand::CryptoRng;
use smallvec::SmallVec;
use tallyport_net::{ClientId, Setbacks};
use tallyport_protocol::{
    ByShard, CooperativeId, Decision, DecisionProof, Finality, LiveNetwork, PROMISE, ProofError,
    ReplicaId, Request, RequestKey, ShardId, Timing,
    wire::{MAX_ITEMS, WARY_FOR},
};

use super::source::Source;
use crate::messages::{Proofs, Subscription};

/// The most commits whose proofs are awaited. A client asks again for any beyond that.
const MAX_COMMITS: usize = 65_536;

/// For how long they are awaited.
const LIFETIME: Duration = PROMISE;

/// How often those that have been awaited for so long are dropped.
const SWEEP_PERIOD: Duration = Duration::from_secs(1);

/// How many headers and proofs of one shard are kept in case this replica has yet to apply their
/// commits, and for how long.
const EARLY_ITEMS: usize = 256;
const EARLY_FOR: Duration = Duration::from_secs(1);

/// How many clients of one cooperative get its proofs here. A further one finds another relay.
const CLIENTS_PER_COOPERATIVE: usize = 8;

/// The decisions in one block of a *busy* client. With fewer it may have none in the next, and with more its wake-ups cost little.
const BUSY: RangeInclusive<usize> = 3..=64;

/// Those of one cooperative, of which there are seldom more.
type Clients = SmallVec<[ClientId; 2]>;

#[expect(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub(crate) enum Effect {
    Subscribe(ReplicaId, Subscription),
    PassOn(ClientId, Proofs),
}

pub(crate) struct Collector {
    network: LiveNetwork,
    home: ShardId,
    setbacks: Setbacks,
    /// By shard.
    sources: ByShard<Source>,
    early: ByShard<Vec<Early>>,
    /// Each cooperative's clients that have made this replica their relay.
    relayed: BTreeMap<CooperativeId, Clients>,
    /// Until when certificates are checked, for each client that has had a false proof.
    wary: BTreeMap<ClientId, Duration>,
    commits: HashMap<RequestKey, Commit>,
    held: BTreeMap<ClientId, Vec<Proofs>>,
    /// The busy clients of the latest block, and when the next block is late.
    busy: Vec<ClientId>,
    late_at: Duration,
    /// Those of them that have a whole transfer among their held proofs.
    put_off: BTreeSet<ClientId>,
    effects: Vec<Effect>,
    /// No source has anything to do before this.
    due: Option<Duration>,
    next_sweep: Duration,
}

/// A commit of home, and who waits for which shards' proofs of it.
struct Commit {
    decision: Decision,
    lacking: SmallVec<[ShardId; 4]>,
    clients: Clients,
    since: Duration,
}

/// Proofs that were not owed when they came.
struct Early {
    from: ReplicaId,
    block: Proofs,
    arrived: Duration,
}

impl Collector {
    pub fn new(network: &LiveNetwork, me: ReplicaId, setbacks: Setbacks) -> Self {
        let live = network.clone();
        Self {
            network: network.clone(),
            home: me.shard,
            setbacks,
            sources: ByShard::new(network, move |shard| Source::new(&live, me, shard)),
            early: ByShard::new(network, |_| Vec::new()),
            relayed: BTreeMap::new(),
            wary: BTreeMap::new(),
            commits: HashMap::default(),
            held: BTreeMap::new(),
            busy: Vec::new(),
            late_at: Duration::ZERO,
            put_off: BTreeSet::new(),
            effects: Vec::new(),
            due: None,
            next_sweep: Duration::ZERO,
        }
    }

    /// Becomes the relay of a client that acts for these cooperatives.
    pub fn serve(&mut self, client: ClientId, cooperatives: &BTreeSet<CooperativeId>) {
        cooperatives.iter().for_each(|&it| enrol(self.relayed.entry(it).or_default(), client));
    }

    /// Awaits no further commit's proofs for a client.
    pub fn release(&mut self, client: ClientId) {
        self.relayed.retain(|_, clients| {
            clients.retain(|it| *it != client);
            !clients.is_empty()
        });
    }

    /// Checks certificates for a while, and drops the client's proofs that are unchecked.
    pub fn distrust(&mut self, client: ClientId, now: Duration) {
        self.wary.insert(client, now + WARY_FOR);
        self.held.remove(&client);
    }

    pub fn client_left(&mut self, client: ClientId) {
        self.release(client);
        self.wary.remove(&client);
        self.held.remove(&client);
    }

    pub fn source_left(&mut self, replica: ReplicaId, now: Duration) {
        self.sources[replica.shard.index()].left(replica, now);
        self.reschedule();
    }

    /// Awaits the proofs of a final block's commits, for the clients whose relay this is.
    pub fn decided<'a>(
        &mut self,
        own: impl Iterator<Item = (&'a Decision, &'a Request)>,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        if self.relayed.is_empty() {
            return;
        }
        let mut woken = BTreeMap::from_iter(self.put_off.iter().map(|&client| (client, 0)));
        for (decision, request) in own {
            let clients = self.relayed.get(&decision.key.submitter).cloned().unwrap_or_default();
            self.owe(&clients, decision, request, false, now);
            clients.into_iter().for_each(|client| *woken.entry(client).or_default() += 1);
        }
        self.busy = woken.iter().filter(|it| BUSY.contains(it.1)).map(|it| *it.0).collect();
        self.late_at = now + self.longest_put_off();
        for shard in 0..self.early.len() {
            let (source, early) = (&self.sources[shard], &mut self.early[shard]);
            early.retain(|it| now < it.arrived + EARLY_FOR);
            let is_owed =
                |it: &mut Early| it.block.proofs.iter().any(|it| source.owes(&it.decision.key));
            for Early { from, block, .. } in Vec::from_iter(early.extract_if(.., is_owed)) {
                self.take(from, block, now, rng);
            }
        }
        woken.into_keys().for_each(|client| self.pass_on(client));
        self.reschedule();
    }

    /// Fetches the proofs of those commits that a client has looked up.
    pub fn looked_up<'a>(
        &mut self,
        client: ClientId,
        found: impl Iterator<Item = (&'a Decision, &'a Request)>,
        now: Duration,
    ) {
        found.for_each(|(decision, request)| self.owe(&[client], decision, request, true, now));
        self.reschedule();
    }

    /// Takes what a replica of another shard has sent.
    pub fn received(
        &mut self,
        from: ReplicaId,
        blocks: Vec<Proofs>,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        if !self.sources[from.shard.index()].is_subscribed_to(from) {
            return self.effects.push(Effect::Subscribe(from, Subscription::default()));
        }
        blocks.into_iter().take(MAX_ITEMS).for_each(|block| self.take(from, block, now, rng));
        self.reschedule();
    }

    pub fn allow_for_lag(&mut self, leeway: Duration) {
        self.sources.iter_mut().for_each(|source| source.allow_for_lag(leeway));
    }

    pub fn owes_anything(&self) -> bool {
        !self.commits.is_empty()
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.due
    }

    /// Takes out all that there is to do now.
    pub fn poll(&mut self, now: Duration) -> Vec<Effect> {
        if self.due.is_some_and(|due| due <= now) {
            self.sweep(now);
            if self.late_at <= now {
                mem::take(&mut self.put_off).into_iter().for_each(|it| self.pass_on(it));
            }
            let subscriptions = self.sources.iter_mut().flat_map(|source| source.poll(now));
            self.effects.extend(subscriptions.map(|(to, it)| Effect::Subscribe(to, it)));
            if self.sources.iter().any(|source| source.is_overdue(now)) {
                Vec::from_iter(self.held.keys().copied())
                    .into_iter()
                    .for_each(|it| self.pass_on(it));
            }
            self.reschedule();
        }
        mem::take(&mut self.effects)
    }

    fn owe(
        &mut self,
        clients: &[ClientId],
        &decision: &Decision,
        request: &Request,
        may_exist: bool,
        now: Duration,
    ) {
        if decision.shards == 1 || clients.is_empty() {
            return;
        }
        if self.commits.len() == MAX_COMMITS {
            return self.setbacks.dropped("too_many_commits", 1);
        }
        let mut others = request.shards(&self.network);
        others.retain(|&shard| shard != self.home);
        others.iter().for_each(|it| self.sources[it.index()].owe(decision.key, may_exist, now));
        let commit = self.commits.entry(decision.key).or_insert_with(|| Commit {
            decision,
            lacking: SmallVec::new(),
            clients: Clients::new(),
            since: now,
        });
        // A payee may have moved since it was first owed, and its former shard's source still owes it.
        commit.lacking.retain(|it| !others.contains(it));
        commit.lacking.extend_from_slice(&others);
        clients.iter().for_each(|&client| enrol(&mut commit.clients, client));
    }

    fn take(&mut self, from: ReplicaId, block: Proofs, now: Duration, rng: &mut impl CryptoRng) {
        let (Proofs { finality, proofs }, shard) = (block, from.shard);
        let source = &self.sources[shard.index()];
        // Each client gets a copy. Those of a block that was under a pile ask its shard themselves.
        if !source.is_subscribed_to(from) || finality.ancestors.len() > Finality::USUAL_ANCESTORS {
            return;
        }
        let proofs = proofs.into_iter().take(MAX_ITEMS);
        let (owed, others): (Vec<_>, _) = proofs.partition(|it| source.owes(&it.decision.key));
        if !others.is_empty() {
            self.keep(from, Proofs { finality: finality.clone(), proofs: others }, now);
        }
        let block = Proofs { finality, proofs: owed };
        if block.proofs.is_empty() {
            return;
        }
        if let Err(error) = self.check(shard, &block, now, rng) {
            tracing::warn!(replica = %from, "shunning a source of proofs: {error}");
            return self.sources[shard.index()].shun(from, now);
        }
        let keys = Vec::from_iter(block.proofs.iter().map(|proof| proof.decision.key));
        self.sources[shard.index()].delivered(from, &keys, now);
        self.hold(shard, block, now);
    }

    /// Keeps proofs that may be early, and stops those that nobody here wants.
    fn keep(&mut self, from: ReplicaId, mut block: Proofs, now: Duration) {
        let is_relayed = |it: &CooperativeId| self.relayed.contains_key(it);
        let submitters =
            BTreeSet::from_iter(block.proofs.iter().map(|it| it.decision.key.submitter));
        let source = &mut self.sources[from.shard.index()];
        submitters.into_iter().filter(|it| !is_relayed(it)).for_each(|it| source.unsubscribe(it));
        block.proofs.retain(|it| is_relayed(&it.decision.key.submitter));
        block.proofs.retain(|it| it.check(block.finality.header()).is_ok());
        block.proofs.shrink_to_fit();

        let early = &mut self.early[from.shard.index()];
        early.extend((!block.proofs.is_empty()).then_some(Early { from, block, arrived: now }));
        let items = |it: &Early| 1 + it.block.finality.ancestors.len() + it.block.proofs.len();
        while early.iter().map(items).sum::<usize>() > EARLY_ITEMS {
            early.remove(0);
        }
    }

    fn check(
        &self,
        shard: ShardId,
        Proofs { finality, proofs }: &Proofs,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ProofError> {
        let commit = |proof: &DecisionProof| &self.commits[&proof.decision.key];
        if finality.header().shard != shard || finality.certified.header.shard != shard {
            return Err(ProofError::Shard);
        }
        if proofs.iter().any(|proof| proof.decision != commit(proof).decision) {
            return Err(ProofError::Path);
        }
        finality.check_chain()?;
        DecisionProof::check_all(proofs, finality.header())?;
        let is_wary = |client| self.wary.get(client).is_some_and(|&until| now < until);
        let mut clients = proofs.iter().flat_map(|proof| &commit(proof).clients);
        if !self.wary.is_empty() && clients.any(is_wary) {
            finality.certified.verify(&self.network, shard, rng)?;
        }
        Ok(())
    }

    /// Sorts a block's proofs by client, and passes on to those for whom a transfer is now whole.
    fn hold(&mut self, shard: ShardId, Proofs { finality, proofs }: Proofs, now: Duration) {
        let (mut by_client, mut woken) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for proof in proofs {
            let key = proof.decision.key;
            let Some(commit) = self.commits.get_mut(&key) else { continue };
            let Some(place) = commit.lacking.iter().position(|&it| it == shard) else { continue };
            commit.lacking.swap_remove(place);
            for (&client, proof) in commit.clients.iter().zip(repeat_n(proof, commit.clients.len()))
            {
                by_client.entry(client).or_default().push(proof);
            }
            if commit.lacking.is_empty()
                && let Some(Commit { clients, since, .. }) = self.commits.remove(&key)
            {
                let can_wait = now < self.late_at && self.late_at <= since + self.longest_put_off();
                for client in clients {
                    let is_put_off = can_wait && self.busy.contains(&client);
                    if is_put_off { &mut self.put_off } else { &mut woken }.insert(client);
                }
            }
        }
        for (client, proofs) in by_client {
            self.held
                .entry(client)
                .or_default()
                .push(Proofs { finality: finality.clone(), proofs });
        }
        woken.into_iter().for_each(|client| self.pass_on(client));
    }

    /// Shards that are in step send their proofs with home's next block in any case.
    fn longest_put_off(&self) -> Duration {
        let Timing { block_interval_ms, read_ahead_ms, in_step, .. } = *self.network.timing();
        let is_wanted = read_ahead_ms > 0 && !in_step;
        Duration::from_millis(if is_wanted { block_interval_ms + read_ahead_ms } else { 0 }.into())
    }

    fn pass_on(&mut self, client: ClientId) {
        self.put_off.remove(&client);
        let held = self.held.remove(&client).into_iter().flatten();
        self.effects.extend(held.map(|block| Effect::PassOn(client, block)));
    }

    fn sweep(&mut self, now: Duration) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + SWEEP_PERIOD;
        let old = self.commits.extract_if(|_, commit| commit.since + LIFETIME <= now);
        let keys = Vec::from_iter(old.map(|(key, _)| key));
        if !keys.is_empty() {
            self.sources.iter_mut().for_each(|source| _ = source.forget(&keys));
            Vec::from_iter(self.held.keys().copied()).into_iter().for_each(|it| self.pass_on(it));
        }
    }

    fn reschedule(&mut self) {
        let late = (!self.put_off.is_empty()).then_some(self.late_at);
        self.due = self.sources.iter().filter_map(Source::next_due).chain(late).min();
    }
}

/// Adds a client to those of one cooperative that get some proofs, if there is room.
fn enrol(clients: &mut Clients, client: ClientId) {
    if clients.len() < CLIENTS_PER_COOPERATIVE && !clients.contains(&client) {
        clients.push(client);
    }
}
