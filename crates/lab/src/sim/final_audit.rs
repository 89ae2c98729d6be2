//! What the auditor asks once the network has healed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use tallyport_client::{Client, Credentials, Decided, Error};
use tallyport_ledger::audit;
use tallyport_net::{Event, Events, Links, Peer, Rights};
use tallyport_protocol::{
    Contacts, Digest, ReplicaId, RequestKey, Series, decode, encode,
    wire::{EntriesRequest, ToClient, ToReplica},
};

use super::{
    PROMISE,
    clients::connect,
    findings::RarePath,
    scenario::Machine,
    wire::{Identity, Socket},
    world::{Process, World},
};
use crate::{balances::Balance, translate};

/// How often a replica is asked again.
const ROUND: Duration = Duration::from_millis(250);

/// How many ids that nobody used each replica is asked about.
const UNUSED: usize = 4;

/// Every account, from snapshots that match certified headers and reconcile with each other.
pub async fn balances(world: &World) -> anyhow::Result<Vec<Balance>> {
    let World { scenario, watch, latest, .. } = world;
    let (client, _process) = connect_auditor(world);
    if scenario.added_shard().is_some() {
        follow(&client).await;
    }
    let states = latest.shards().map(|shard| tallyport_audit::state(&client, shard));
    let (mut positions, mut balances) = (Vec::new(), Vec::new());
    for ledger in futures::future::try_join_all(states).await? {
        watch.lock().chains.confirm(ledger.header());
        positions.push(ledger.position()?);
        balances.extend(ledger.accounts().map(translate::balance));
    }
    audit::reconcile(latest, &positions)?;
    balances.sort_unstable_by_key(|balance| balance.account);
    Ok(balances)
}

/// Looks up each shard's oldest id by that id alone, and one beside it that nobody used.
pub async fn look_back(world: &World) {
    let World { time, watch, findings, .. } = world;
    let (client, _process) = connect_auditor(world);
    let look_up = |key| time.by(time.now() + PROMISE, client.lookup(key));
    for shard in world.latest.shards() {
        let oldest = watch.lock().chains.decided(shard).iter().copied().min_by_key(|key| key.id);
        let Some(key) = oldest else { continue };
        // Like a command, it asks the replicas before it says that there is no such cooperative.
        if client.network().shard_of(key.submitter).is_none() {
            follow(&client).await;
        }
        let verify = |it: Decided| it.receipt().verify(&world.latest, &mut world.rng());
        let proved = look_up(key).await.map(|found| found.map(verify));
        let outcome = watch.lock().chains.outcome(key);
        if !matches!(proved, Some(Ok(Ok(it))) if Some(it) == outcome) {
            findings.violation(format_args!("a lookup of {} proved {proved:?}", key.id));
        }
        if watch.lock().chains.is_forgotten(next_to(key)) {
            match look_up(next_to(key)).await {
                Some(Err(Error::NeverDecided(_))) => findings.reached(RarePath::NeverDecided),
                other => findings.violation(format_args!("an unused id was {other:?}")),
            }
        }
    }
}

/// Has a client learn the amendments from the replicas that it knows.
async fn follow(client: &Client) {
    let replicas = client.network().shards().flat_map(|it| it.replicas());
    futures::future::join_all(replicas.map(|it| client.status(it))).await;
}

fn connect_auditor(world: &World) -> (Client, Process) {
    let auditor = Some(world.scenario.keys.auditor.clone());
    let credentials = Credentials { auditor, ..Credentials::default() };
    let heights = world.watch.lock().chains.heights();
    connect(world, world.scenario.auditor_host(), credentials, heights)
}

/// What one replica has yet to show.
struct Debt {
    id: ReplicaId,
    /// It must be voting, and have reached this height.
    height: Option<u64>,
    /// It must prove a decision on each of these.
    keys: BTreeSet<RequestKey>,
    /// It must give the requests with these digests.
    requests: BTreeSet<Digest>,
    /// It must say that these were never decided.
    unused: BTreeSet<RequestKey>,
    /// It must prove each cooperative's entries and notices with these numbers.
    entries: BTreeMap<Series, Range<u64>>,
}

/// Checks that every correct replica that is alive catches up, votes, and has its shard's history.
pub async fn roll_call(world: &World) {
    let World { scenario, time, wire, watch, findings, .. } = world;
    let debt = |&Machine { id, .. }| {
        let chains = &watch.lock().chains;
        let (height, keys) = (Some(chains.tip(id.shard).height), chains.decided(id.shard).clone());
        let residents = world.latest.residents(id.shard).iter();
        let series = residents.flat_map(|&whose| [whose.into(), Series::notices(whose)]);
        let entries = series
            .map(|it| (it, chains.moves.first_number(it)..chains.entry_count(it) + 1))
            .collect();
        let requests = chains.requests(id.shard).clone();
        // No one shard can say that of a cooperative that has moved.
        let is_settled = |key: &&RequestKey| matches!(world.latest.stays(key.submitter), [only] if (only.shard, only.epoch) == (id.shard, 0));
        let own = keys.iter().filter(is_settled);
        let unused = own.map(|&key| next_to(key)).filter(|&key| chains.is_forgotten(key));
        Debt { id, height, requests, unused: unused.take(UNUSED).collect(), keys, entries }
    };
    let serving = (0..).zip(&scenario.machines).filter(|&(host, _)| world.must_serve(host));
    let mut debts = Vec::from_iter(serving.map(|(_, machine)| debt(machine)));
    let rights = Rights { auditor: true, ..Rights::default() };
    let (socket, mut events) = wire.plug(scenario.auditor_host(), Identity::Client(rights));

    socket.follow(&Contacts::of_client(world.latest.latest().clone()));
    let deadline = time.now() + PROMISE;
    while !debts.is_empty() && time.now() < deadline {
        debts.iter().for_each(|debt| debt.ask(&socket));
        time.by(time.now() + ROUND, collect(world, &socket, &mut debts, &mut events)).await;
    }
    for Debt { id, height, keys, requests, unused, entries } in debts {
        findings.violation(match height {
            Some(height) => format!("{id} is not voting at height {height}"),
            None => format!(
                "{id} lacks {:?} decisions, requests and nevers, and entries {entries:?}",
                [keys.len(), requests.len(), unused.len()]
            ),
        });
    }
    wire.unplug(scenario.auditor_host());
}

/// An id that nobody has used.
fn next_to(mut key: RequestKey) -> RequestKey {
    key.id.0[15] ^= 1;
    key
}

async fn collect(world: &World, socket: &Socket, debts: &mut Vec<Debt>, events: &mut Events) {
    while !debts.is_empty()
        && let Some(event) = events.recv().await
    {
        if let Event::Frame(Peer::Replica(id), frame) = event
            && let Ok(answer) = decode(&frame)
        {
            debts.retain_mut(|debt| debt.id != id || !debt.settle(world, socket, &answer));
        }
    }
}

impl Debt {
    fn ask(&self, socket: &Socket) {
        let lookup = ToReplica::Lookup(self.keys.iter().chain(&self.unused).copied().collect());
        for question in [ToReplica::Status(0), lookup] {
            socket.send(Peer::Replica(self.id), encode(&question).into());
        }
        self.entries.keys().for_each(|&series| self.ask_for_entries(socket, series));
    }

    fn ask_for_entries(&self, socket: &Socket, series: Series) {
        let Some(owed) = self.entries.get(&series).filter(|it| !it.is_empty()) else { return };
        let after = owed.start - 1;
        let request = EntriesRequest { series, after, until: u64::MAX, wait: false, sequels: 0 };
        let question = ToReplica::Entries(series.cooperative().0.into(), request);
        socket.send(Peer::Replica(self.id), encode(&question).into());
    }

    /// Returns whether nothing more is owed.
    fn settle(&mut self, world: &World, socket: &Socket, answer: &ToClient) -> bool {
        match answer {
            ToClient::Status(_, status) if status.voting => {
                let reached = status.tip.as_ref().map_or(0, |tip| tip.header.height);
                self.height.take_if(|height| *height <= reached);
            }
            ToClient::Decisions { finality, proofs } => {
                let proved = proofs.iter().filter(|proof| proof.check(finality.header()).is_ok());
                proved.for_each(|proof| _ = self.keys.remove(&proof.decision.key));
            }
            ToClient::Requests(requests) => {
                let network = &world.scenario.network;
                requests
                    .iter()
                    .for_each(|signed| _ = self.requests.remove(&signed.request.digest(network)));
            }
            ToClient::Never(keys)
                if keys.iter().all(|key| world.watch.lock().chains.decision(*key).is_none()) =>
            {
                self.unused.retain(|key| !keys.contains(key));
            }
            ToClient::Never(_) | ToClient::TooOld(_) | ToClient::EntriesGone(..) => {
                world.findings.violation(format_args!("{} said {answer:?}", self.id));
            }
            ToClient::Entries(_, excerpt) => {
                let proved = excerpt.extracts.iter().filter(|proof| proof.check().is_ok());
                let mut advanced = None;
                let entries =
                    proved.flat_map(|it| it.entries().map(|entry| (it.extract.series, entry)));
                for (series, entry) in entries {
                    let owed = self.entries.get_mut(&series);
                    let paid = owed.filter(|it| it.start == entry.number).and_then(Iterator::next);
                    advanced = paid.map(|_| series).or(advanced);
                }
                // One answer spans only some segments, and a slow disk leaves no time to idle between them.
                advanced.into_iter().for_each(|whose| self.ask_for_entries(socket, whose));
            }
            _ => {}
        }
        self.entries.retain(|_, owed| !owed.is_empty());
        self.height.is_none()
            && self.keys.is_empty()
            && self.requests.is_empty()
            && self.unused.is_empty()
            && self.entries.is_empty()
    }
}
