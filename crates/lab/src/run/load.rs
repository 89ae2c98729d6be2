//! Spreads a trace over several threads, and starts them together.
//!
//! A thread hosts whole cooperatives, so a cooperative's reads follow its own commits. It hosts whole shards of them
//! where it can, each with one client, so a shard's requests travel in as few packets as may be.
//! A *giant*, which sends more than one thread can, gets several clients, each on a thread of its own.
//! Where cooperatives have gateways, those are the clients, and each thread has a [`Caller`].

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZero,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::{OptionFuture, join, try_join_all};
use tallyport::folder::NetworkFolder;
use tallyport_client::{Config, Credentials, Heights};
use tallyport_protocol::CooperativeId;
use tokio::{
    runtime::{self, Runtime},
    sync::{oneshot, watch},
};

use super::{
    Plan,
    clock::RunClock,
    cues::{self, Cue},
    followers::Followers,
    gateways::{Caller, Directory, Findings},
    player::Player,
};
use crate::{
    history::Record,
    size::Size,
    trace::{Action, Op, Trace},
};

/// How many operations a second one thread is given, with room to spare.
const POOLED_PER_S: usize = 3_500;
const CALLED_PER_S: usize = 5_000;

/// A giant gets a client for each so many operations in its busiest second, up to the most. Each is sent all of its decisions.
const GIANT_PER_S: usize = 12_000;
const MOST_GIANT_CLIENTS: usize = 4;

/// Long enough to ride out any scheduled outage.
pub const DEADLINE: Duration = Duration::from_secs(60);

/// Threads that are connected, and wait for the start. They give up when this is dropped.
#[derive(Default)]
pub struct Load {
    start: watch::Sender<Option<RunClock>>,
    readiness: Vec<oneshot::Receiver<Result<()>>>,
    results: Vec<oneshot::Receiver<(Vec<Record>, Findings)>>,
}

impl Load {
    /// Connects the plan's clients, or as many as the trace needs, and starts any `followers` on
    /// them. None will accept a block older than `heights`.
    pub async fn pooled(
        folder: &NetworkFolder,
        trace: &Arc<Trace>,
        plan: &Plan,
        heights: &Heights,
        mut followers: Option<&mut Followers>,
    ) -> Result<Self> {
        let keys = folder.credentials()?;
        let mut config =
            Config { deadline: DEADLINE, heights: heights.clone(), ..Config::default() };
        let peaks = busiest_seconds(trace);
        if plan.floods.is_empty() {
            // A large cooperative gives its client a second of its traffic, as its gateway would need.
            config.window = peaks.values().copied().fold(config.window, usize::max);
        }
        let mut load = Self::default();
        let mut shares = share_out(
            trace,
            plan.clients.map_or_else(|| threads_for(trace, POOLED_PER_S), NonZero::get),
        );
        for flood in &plan.floods {
            set_apart(flood.cooperative, 1, trace, &mut shares);
        }
        let mut giants = BTreeMap::new();
        for (&giant, peak) in peaks.iter().filter(|(_, peak)| **peak > GIANT_PER_S) {
            let clients = peak.div_ceil(GIANT_PER_S).min(MOST_GIANT_CLIENTS);
            set_apart(giant, clients, trace, &mut shares);
            giants.insert(CooperativeId(giant), Mutex::default());
        }
        let giants = Arc::new(giants);
        for (later, ops) in (0..shares.len()).rev().zip(shares) {
            let runtime = new_runtime()?;
            let (player, following) = {
                let _entered = runtime.enter();
                let mut own = credentials_for(trace, &ops, &keys);
                // The last client also follows for the cooperatives that send nothing.
                let idle = followers.iter().filter(|_| later == 0).flat_map(|all| all.unhosted());
                own.cooperatives.extend(idle.map(|id| (id, keys.cooperatives[&id].clone())));
                let hosted = Vec::from_iter(own.cooperatives.keys().copied());
                let mut player = Player::connect(folder.network(), own, keys.clone(), &config)?;
                player.has_once_keys = plan.once_keys;
                player.join(&giants, &hosted)?;
                let hosted =
                    hosted.into_iter().filter_map(|id| Some((id, player.client(id).ok()?)));
                let following = followers.as_mut().map(|all| all.host(hosted));
                (player, OptionFuture::from(following))
            };
            let cues = Cue::all(trace.clone(), ops);
            load.spawn(runtime, move |seat| async {
                let part = async {
                    player.warm_up().await;
                    let play = async |clock, history: &mut Vec<_>| {
                        history.reserve(cues.size_hint().0);
                        player.play(clock, cues, |record| history.push(record)).await;
                        Findings::default()
                    };
                    seat.take(Ok(()), play).await
                };
                join(part, following).await;
            })?;
        }
        load.ready().await
    }

    /// Connects as many callers as the trace needs to these gateways. They will keep about
    /// `plan.receipts` claims.
    pub async fn through(directory: &Directory, trace: &Arc<Trace>, plan: &Plan) -> Result<Self> {
        let (mut load, shares) =
            (Self::default(), share_out(trace, threads_for(trace, CALLED_PER_S)));
        let (callers, stride) = (shares.len(), plan.receipts.stride(trace.operations().len()));
        for ops in shares {
            let mut loads = BTreeMap::new();
            let performers = ops.iter().filter_map(|&op| trace.cooperative(op));
            performers.for_each(|cooperative| *loads.entry(cooperative).or_default() += 1);
            let caller =
                Caller::new(*trace.size(), directory, &loads, callers, stride, plan.calls)?;
            let cues = Cue::all(trace.clone(), ops);
            load.spawn(new_runtime()?, move |seat| async move {
                let play = async |clock, history: &mut Vec<_>| {
                    history.reserve(cues.size_hint().0);
                    let send = |cue| caller.perform(cue, clock);
                    cues::play(clock, cues, send, |record| history.push(record)).await;
                    caller.findings()
                };
                seat.take(caller.warm_up().await, play).await;
            })?;
        }
        load.ready().await
    }

    /// Plays the whole trace, and waits for every answer. Returns each thread's history.
    pub async fn play(self, clock: RunClock) -> Result<(Vec<Vec<Record>>, Findings)> {
        self.start.send_replace(Some(clock));
        let results = try_join_all(self.results).await.context("a client failed")?;
        let (histories, found): (_, Vec<_>) = results.into_iter().unzip();
        let mut findings = Findings::default();
        found.into_iter().for_each(|found| findings.merge(found));
        Ok((histories, findings))
    }

    fn spawn<Part: Future>(
        &mut self,
        runtime: Runtime,
        part: impl FnOnce(Seat) -> Part + Send + 'static,
    ) -> Result<()> {
        let ((ready, is_ready), (done, is_done)) = (oneshot::channel(), oneshot::channel());
        let seat = Seat { ready, start: self.start.subscribe(), done };
        let run = move || drop(runtime.block_on(part(seat)));
        thread::Builder::new().name("client".to_owned()).spawn(run)?;
        self.readiness.push(is_ready);
        self.results.push(is_done);
        Ok(())
    }

    async fn ready(mut self) -> Result<Self> {
        let warmed = try_join_all(self.readiness.drain(..)).await;
        warmed.context("a client failed to start")?.into_iter().collect::<Result<()>>()?;
        Ok(self)
    }
}

/// One thread's side of a [`Load`].
struct Seat {
    ready: oneshot::Sender<Result<()>>,
    start: watch::Receiver<Option<RunClock>>,
    done: oneshot::Sender<(Vec<Record>, Findings)>,
}

impl Seat {
    /// Says how warming up went, waits for the start, and plays.
    async fn take(
        mut self,
        warmed: Result<()>,
        play: impl AsyncFnOnce(RunClock, &mut Vec<Record>) -> Findings,
    ) -> Option<()> {
        self.ready.send(warmed).ok()?;
        let clock = (*self.start.wait_for(Option::is_some).await.ok()?)?;
        let mut history = Vec::new();
        let findings = tokio::select! {
            findings = play(clock, &mut history) => findings,
            _ = self.start.changed() => return None,
        };
        self.done.send((history, findings)).ok()?;
        // Another thread may still be reading through this one's client.
        self.start.changed().await.ok()
    }
}

pub fn new_runtime() -> io::Result<Runtime> {
    runtime::Builder::new_current_thread().enable_all().build()
}

/// Enough for the trace's busiest second, on at most half of the cores.
fn threads_for(trace: &Trace, per_thread: usize) -> usize {
    let seconds = trace.operations().chunk_by(|a, b| a.at_us / 1_000_000 == b.at_us / 1_000_000);
    let peak = seconds.map(<[_]>::len).max().unwrap_or(0);
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    peak.div_ceil(per_thread).min(cores / 2).max(1)
}

/// The most operations that each cooperative performs in one second.
fn busiest_seconds(trace: &Trace) -> BTreeMap<u32, usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    for (operation, op) in trace.operations().iter().zip(0..) {
        *counts.entry((operation.at_us / 1_000_000, trace.cooperative(op))).or_default() += 1;
    }
    let mut peaks = BTreeMap::new();
    for ((_, cooperative), count) in counts {
        let peak = peaks.entry(cooperative.unwrap_or(0)).or_default();
        *peak = count.max(*peak);
    }
    peaks
}

/// Which client hosts which cooperatives.
pub struct Seating {
    /// Each cooperative's client.
    hosts: Vec<usize>,
}

impl Seating {
    /// Spreads the operations that these cooperatives perform. The busiest group goes first, to
    /// whoever has least. A group is a shard's cooperatives, but for any that has the load of two clients by itself.
    pub fn new(size: &Size, clients: usize, performers: impl Iterator<Item = u32>) -> Self {
        let (shards, mut own) = (usize::from(size.shards), vec![0; size.cooperatives as usize]);
        performers.for_each(|cooperative| own[(cooperative % size.cooperatives) as usize] += 1);
        let giant = 2 * own.iter().sum::<usize>() / clients;
        let group = |cooperative: usize| match clients > shards || own[cooperative] > giant {
            true => shards + cooperative,
            false => cooperative % shards,
        };
        let mut loads = BTreeMap::<usize, usize>::new();
        own.iter().enumerate().for_each(|(it, load)| *loads.entry(group(it)).or_default() += load);

        let mut busiest_first = Vec::from_iter(loads);
        busiest_first.sort_by_key(|&(_, load)| Reverse(load));
        let (mut totals, mut hosts) = (vec![0; clients.min(own.len())], BTreeMap::new());
        for (group, load) in busiest_first {
            let host = (0..totals.len()).min_by_key(|&client| totals[client]).unwrap_or(0);
            totals[host] += load;
            hosts.insert(group, host);
        }
        Self { hosts: (0..own.len()).map(|it| hosts[&group(it)]).collect() }
    }

    pub fn host_of(&self, cooperative: u32) -> usize {
        self.hosts[cooperative as usize % self.hosts.len()]
    }
}

/// Each client's operations.
fn share_out(trace: &Trace, clients: usize) -> Vec<Vec<Op>> {
    let performer = |op| trace.cooperative(op).unwrap_or(0);
    let ops = 0..trace.operations().len() as Op;
    let seating = Seating::new(trace.size(), clients, ops.clone().map(performer));
    let mut shares = vec![Vec::new(); clients.min(seating.hosts.len())];
    ops.for_each(|op| shares[seating.host_of(performer(op))].push(op));
    shares.retain(|share| !share.is_empty());
    shares
}

/// Gives a cooperative clients of its own. One that hosts a flooder is sent all of its decisions. A retry goes where its transfer did.
fn set_apart(cooperative: u32, clients: usize, trace: &Trace, shares: &mut Vec<Vec<Op>>) {
    let is_its = |op: &mut Op| trace.cooperative(*op) == Some(cooperative);
    let mut own = vec![Vec::new(); clients];
    for op in shares.iter_mut().flat_map(|share| share.extract_if(.., is_its)) {
        own[trace.transfer(op).map_or(op, |(first, _)| first) as usize % clients].push(op);
    }
    own.iter_mut().for_each(|ops| ops.sort_unstable());
    shares.extend(own);
    shares.retain(|share| !share.is_empty());
}

/// The keys of the cooperatives that perform `ops`, and the auditor's only if those will not do.
fn credentials_for(trace: &Trace, ops: &[Op], keys: &Credentials) -> Credentials {
    let mut hosted = BTreeSet::new();
    hosted.extend(ops.iter().filter_map(|&op| trace.cooperative(op)));
    let own = keys.cooperatives.iter().filter(|(id, _)| hosted.contains(&id.0));
    let cooperatives = BTreeMap::from_iter(own.map(|(id, key)| (*id, key.clone())));
    let reads_others = ops.iter().any(|&op| match trace.operations()[op as usize].action {
        Action::Read { account, by } => {
            account.cooperative != by || !cooperatives.contains_key(&CooperativeId(by))
        }
        _ => false,
    });
    let auditor = keys.auditor.clone().filter(|_| reads_others);
    Credentials { cooperatives, auditor }
}
