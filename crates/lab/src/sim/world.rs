//! What the parts of a run share.

use std::{collections::BTreeSet, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyport_archive::MemoryStore;
use tallyport_client::{Client, Credentials};
use tallyport_protocol::{
    CooperativeId, Frame, LiveNetwork, Network, Request, RequestKey, SecretKey, ShardId,
};
use tokio::sync::mpsc;
use tracing::{Instrument, Span};

use super::{
    PROMISE,
    clients::RECOVERY,
    findings::{Findings, RarePath},
    hosts::Host,
    lines::Lines,
    quorums::{Age, Quorums},
    scenario::Scenario,
    time::{SKEW_MS, Time},
    watch::Watch,
    wire::{Weather, Wire},
};

pub struct World {
    pub scenario: Scenario,
    pub quorums: Arc<Quorums>,
    pub time: Time,
    pub wire: Wire,
    pub watch: Arc<Mutex<Watch>>,
    pub findings: Findings,
    /// The store of every replica, in a seed where they share one.
    pub shared_store: MemoryStore,
    /// The network in the latest epoch that any shard has reached. No replica or client is told by this.
    pub latest: LiveNetwork,
    /// Every key that a cooperative has had, or may get.
    pub keys: Mutex<Vec<SecretKey>>,
    rng: Mutex<ChaCha8Rng>,
}

/// A running replica or client. Dropping this kills it: its future is never polled again.
pub struct Process {
    host: Host,
    wire: Wire,
    pauses: mpsc::UnboundedSender<Duration>,
}

impl World {
    /// Judges a request that was sent at `sent` and has just been cancelled for want of room. However small its limits, a network with
    /// quorums may let that happen only while home is starting others.
    pub fn judge_idleness(&self, key: RequestKey, client: Host, sent: Duration) {
        let Self { quorums, time, latest, watch, findings, .. } = self;
        findings.reached(RarePath::Lapsed);
        let idle = watch.lock().chains.longest_idle(&self.homes(key.submitter), sent..time.now());
        let shards = Vec::from_iter(latest.shards());
        if idle > Duration::from_millis(Frame::START_WITHIN_MS)
            && quorums.held(client, &shards, sent.saturating_sub(RECOVERY)..time.now())
        {
            let id = key.id;
            findings.violation(format_args!(
                "{id}, sent at {sent:.3?}, lapsed, and home was idle for {idle:.3?}"
            ));
        }
    }

    /// The shards on which a cooperative lives, has lived or may live.
    pub fn homes(&self, cooperative: CooperativeId) -> Vec<ShardId> {
        let present = || Vec::from_iter(self.latest.shard_of(cooperative));
        self.scenario.movers.get(&cooperative).cloned().unwrap_or_else(present)
    }

    /// The same for all that a request names.
    pub fn shards(&self, request: &Request) -> Vec<ShardId> {
        let legs = request.transfer().into_iter().flat_map(|it| it.legs());
        let named = legs.map(|leg| leg.account.cooperative).chain([request.key.submitter]);
        Vec::from_iter(BTreeSet::from_iter(named.flat_map(|it| self.homes(it))))
    }

    /// Whether a host's replica has its seat in the latest epoch, and must be as good as new once the faults have healed.
    pub fn must_serve(&self, host: Host) -> bool {
        self.scenario.machines[host].role.must_recover()
            && self.latest.replica_with_key(&self.scenario.key(host).public()).is_some()
    }

    /// The key that a network lists for a cooperative.
    pub fn key_in(&self, network: &Network, cooperative: CooperativeId) -> SecretKey {
        let (_, listed) = network.signing_key(cooperative).expect("it exists");
        self.keys.lock().iter().find(|key| key.public() == *listed).expect("all are kept").clone()
    }

    /// The key that a cooperative's own shard takes now.
    pub fn key(&self, cooperative: CooperativeId) -> SecretKey {
        let home = self.latest.shard_of(cooperative).expect("it exists");
        let network = self.watch.lock().chains.network_of(home);
        self.key_in(&network, cooperative)
    }

    pub fn credentials(&self, cooperative: CooperativeId) -> Credentials {
        Credentials { cooperatives: [(cooperative, self.key(cooperative))].into(), auditor: None }
    }

    /// Gives a cooperative's running client its present key.
    pub fn renew_key(&self, cooperative: CooperativeId, client: &Client) {
        client.replace_keys(self.credentials(cooperative));
    }

    pub fn new(
        scenario: Scenario,
        quorums: Quorums,
        weather: Vec<Weather>,
        time: Time,
        mut rng: ChaCha8Rng,
    ) -> Self {
        let findings = Findings::new(time.clone());
        let wire_rng = ChaCha8Rng::from_rng(&mut rng);
        let quorums = Arc::new(quorums);
        let watch = Watch::new(&scenario, quorums.clone(), findings.clone(), time.clone());
        let latest = watch.chains.epochs.latest.clone();
        let watch = Arc::new(Mutex::new(watch));
        let watcher = watch.clone();
        let tap = move |host, from, frame: &_| watcher.lock().delivered(host, from, frame);
        // Colluders hear first, and are heard first.
        let swift =
            (0..scenario.machines.len()).filter(|&it| scenario.plot(it).is_some()).collect();
        let tricklers = scenario.lies.keys().copied().filter(|host| host % 2 == 1).collect();
        let machines = scenario.machines.iter().map(|it| it.id.index.into()).collect();
        let lines = scenario.ground.line_mbit_s().map(|it| Lines::new(it, machines, tricklers));
        Self {
            wire: Wire::start(
                &time,
                scenario.network.clone(),
                scenario.latency.clone(),
                swift,
                weather,
                wire_rng,
                tap,
            )
            .with_lines(lines, scenario.auditor_host()),
            watch,
            shared_store: MemoryStore::default(),
            latest,
            keys: Mutex::new(scenario.keys.cooperatives.clone()),
            rng: Mutex::new(rng),
            scenario,
            quorums,
            time,
            findings,
        }
    }

    /// A new stream of randomness.
    pub fn rng(&self) -> ChaCha8Rng {
        ChaCha8Rng::from_rng(&mut *self.rng.lock())
    }

    /// By when a client must have the answer to a key, as far as is known now.
    pub fn deadline(
        &self,
        key: RequestKey,
        client: Host,
        shards: &[ShardId],
        from: Duration,
    ) -> Duration {
        let deadline = |age| self.quorums.deadline(client, shards, age, from);
        let is_old = self.watch.lock().chains.was_settled_by(key, deadline(Age::New) - PROMISE);
        deadline(if is_old { Age::Old } else { Age::New })
    }

    /// Whether a request that was sent at `sent`, and is now aborted as expired, cannot have expired by any
    /// date that a correct replica would vote for. A clock that was wrong a moment before may have dated the block.
    pub fn is_unexpired(&self, request: &Request, client: Host, sent: Duration) -> bool {
        let Self { scenario, quorums, time, .. } = self;
        let lead_ms = u64::from(scenario.network.timing().clock_tolerance_ms) + 2 * SKEW_MS as u64;
        let homes = self.homes(request.key.submitter);
        !request.has_expired(time.date_ms(scenario.auditor_host()) + lead_ms)
            && quorums.held(client, &homes, sent.saturating_sub(RECOVERY)..time.now())
    }

    /// Runs `main` on a host that has been plugged in. A panic in it is a violation.
    pub fn spawn(
        &self,
        host: Host,
        span: Span,
        main: impl Future<Output = ()> + Send + 'static,
    ) -> Process {
        let (pauses, mut paused) = mpsc::unbounded_channel();
        let (time, findings, wire) = (self.time.clone(), self.findings.clone(), self.wire.clone());
        let mut main = AssertUnwindSafe(main.instrument(span)).catch_unwind().boxed();
        self.time.spawn(async move {
            let ended = loop {
                tokio::select! {
                    biased;
                    pause = paused.recv() => match pause {
                        Some(until) => time.sleep_until(until).await,
                        None => return,
                    },
                    ended = &mut main => break ended,
                }
            };
            wire.unplug(host);
            if let Err(panic) = ended {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
                findings.violation(format_args!("host {host} panicked: {text}"));
            }
        });
        Process { host, wire: self.wire.clone(), pauses }
    }
}

impl Process {
    pub fn pause_until(&self, time: Duration) {
        _ = self.pauses.send(time);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.wire.unplug(self.host);
    }
}
