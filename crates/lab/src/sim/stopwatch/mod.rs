//! Latency for a given round trip, and where it goes, with no noise: a seed gives the same figures.
//!
//! Real replicas, and a real client for each cooperative, play a workload in simulated time with no
//! faults. So two designs can be compared before they go on real machines.
//!
//! Only distance, timers and disks take time here. Computing takes none and links have no limit, so the
//! figures are those of idle machines, whatever the rate. Co-payers sign at once, and there is no HTTP.
//!
//! | File | Is about |
//! |---|---|
//! | `sites` | The network: a few sites, all equally far apart |
//! | `sightings` | When each transfer was seen in frames and blocks |
//! | `path` | The chain of steps that one transfer waited for |

mod path;
mod sightings;
mod sites;

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tallyport_client::{Client, Config, Credentials};
use tallyport_protocol::{
    Amount, CooperativeId, Digest, Keyring, Manifest, Network, Opening, REPLICAS, Request,
    RequestId, Rules, TagKeys, Timing,
};
use tallyport_replica::{Honest, Limits, Parts, format, serve};
use tallyport_store::MemoryDisk;

pub use self::path::{Path, Stage, Step};
use self::sites::Sites;
use super::time::Time;
use crate::{
    history::{Outcome, Record},
    latency::{Latency, Milliseconds},
    service::Service,
    size::Size,
    trace::{Action, Op, Trace, Transfer},
    translate::{action, with_decision},
};

/// How long the shards have to find their pace, and clients to find the shards.
const WARMING: Duration = Duration::from_secs(3);

/// How long a request is valid.
const LIFETIME_MS: u64 = 30_000;

/// Where everything is, and how long that makes things take.
#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
pub struct Geography {
    /// The round trip between any two sites
    #[arg(long, value_name = "MS", default_value_t = 20)]
    pub round_trip_ms: u16,
    /// How many sites share the replicas and the cooperatives
    #[arg(long, value_name = "N", default_value_t = 4)]
    pub sites: u8,
    /// How long a write and its fsync take together
    #[arg(long, value_name = "US", default_value_t = 1_000)]
    pub fsync_us: u32,
    /// The least time between blocks [default: to suit the shards and the round trip]
    #[arg(long, value_name = "MS")]
    pub block_interval_ms: Option<u32>,
}

/// What was measured.
#[derive(Clone, Debug, Serialize)]
pub struct Timed {
    /// Where.
    pub geography: Geography,
    /// The network's size.
    pub size: Size,
    /// Its timing.
    pub timing: Timing,
    /// The latency of all transfers.
    pub latency_ms: Latency,
    /// That of those which touch more than one shard.
    pub cross_shard_latency_ms: Latency,
    /// Their median, in round trips.
    pub cross_shard_round_trips: Option<f64>,
    /// The path of the median transfer among those that were decided.
    pub median: Option<Path>,
    /// The same among the cross-shard ones.
    pub cross_shard_median: Option<Path>,
    /// The path of the transfer at the 99th percentile.
    pub p99: Option<Path>,
}

/// Plays a trace's transfers.
pub fn time(geography: Geography, trace: &Trace, seed: u64) -> Result<Timed> {
    ensure!(geography.sites > 0, "a network needs a site");
    let (size, mut rng) = (*trace.size(), ChaCha8Rng::seed_from_u64(seed));
    let (network, keys) = found(geography, size, &mut rng)?;
    let timing = network.timing().clone();
    let (played, sightings) = Time::run(seed, async |time| {
        let sites = Sites::start(&time, geography, network.clone());
        let mut scene = Scene { time, sites, network, keys, rng };
        scene.start_replicas(Duration::from_micros(geography.fsync_us.into()));
        let clients = Vec::from_iter((0..size.cooperatives).map(|number| scene.connect(number)));
        (scene.play(trace, &clients).await, scene.sites.take_sightings())
    });

    let history = Vec::from_iter(played.iter().map(|(record, _)| record.clone()));
    let Service { latency_ms, cross_shard_latency_ms, .. } =
        Service::measure(trace, &history, trace.last_us());
    let paths = played.iter().filter(|(record, _)| record.is_decision()).map(|(record, digest)| {
        let [due, done] = [trace.due_us(record.op), record.done_us].map(Duration::from_micros);
        let (_, transfer) = trace.transfer(record.op).expect("only transfers are played");
        let shards = transfer.shards(&size).len();
        (shards, sightings.trace(*digest, WARMING + due, WARMING + done))
    });
    let mut paths = Vec::from_iter(paths);
    paths.sort_by_key(|(_, steps)| steps.iter().map(|step| step.us).sum::<u64>());
    let at = |percent, least_shards| {
        let paths = paths.iter().filter(|(shards, _)| *shards >= least_shards);
        Path::at(percent, &Vec::from_iter(paths.map(|(_, steps)| &steps[..])))
    };
    let round_trip_ms = Some(f64::from(geography.round_trip_ms)).filter(|&ms| ms > 0.0);
    Ok(Timed {
        geography,
        size,
        timing,
        cross_shard_round_trips: (cross_shard_latency_ms.p50.zip(round_trip_ms))
            .map(|(median_ms, round_trip_ms)| median_ms / round_trip_ms),
        latency_ms,
        cross_shard_latency_ms,
        median: at(50, 1),
        cross_shard_median: at(50, 2),
        p99: at(99, 1),
    })
}

/// The network that a deployment at this distance would have.
fn found(
    geography: Geography,
    size: Size,
    rng: &mut ChaCha8Rng,
) -> Result<(Arc<Network>, Keyring)> {
    let Size { shards, cooperatives, accounts_per_cooperative, opening_balance } = size;
    let opening = Opening::Generated { accounts_per_cooperative, balance: Amount(opening_balance) };
    let rules = Rules::new(shards, accounts_per_cooperative);
    let (manifest, keys) = Manifest::generate(shards, cooperatives, opening, rules, 1, rng);
    let mut timing = Timing::for_round_trip(shards, geography.round_trip_ms);
    timing.block_interval_ms = geography.block_interval_ms.unwrap_or(timing.block_interval_ms);
    Ok((Arc::new(Network::new(Manifest { timing, ..manifest })?), keys))
}

struct Scene {
    time: Time,
    sites: Sites,
    network: Arc<Network>,
    keys: Keyring,
    rng: ChaCha8Rng,
}

impl Scene {
    /// Shards start at different moments, or their blocks would keep step as no real ones do.
    fn start_replicas(&mut self, fsync: Duration) {
        let Self { time, sites, network, keys, rng } = self;
        for (shard, keys) in network.shards().zip(keys.replicas.chunks(REPLICAS)) {
            let start = Duration::from_micros(rng.random_range(0..500_000));
            for (id, key) in shard.replicas().zip(keys) {
                let (disk, limits) = (MemoryDisk::new(), Limits::default());
                let formatted = format(Arc::new(disk.clone()), &limits).now_or_never();
                formatted.and_then(Result::ok).expect("a new disk neither waits nor fails");
                let timer = time.clone();
                disk.set_delay(move || timer.sleep(fsync / 2));
                let (links, events) = sites.plug_replica(id);
                let parts = Parts {
                    network: network.clone(),
                    id,
                    opening: None,
                    limits,
                    signer: Arc::new(key.clone()),
                    tag_keys: TagKeys::new(network.clone(), id, key.clone()),
                    proposer: Box::new(Honest),
                    links,
                    events,
                    probes: Default::default(),
                    disk: Arc::new(disk),
                    store: Arc::new(tallyport_archive::MemoryStore::default()),
                    background: None,
                    clock: Arc::new(time.clock(0, 100)),
                    seed: rng.random(),
                };
                let serving = time.sleep_until(start).then(|()| serve(parts));
                time.spawn(serving.map(move |error| panic!("replica {id} stopped: {error}")));
            }
        }
    }

    fn connect(&mut self, number: u32) -> Client {
        let key = self.keys.cooperatives[number as usize].clone();
        let credentials =
            Credentials { cooperatives: [(CooperativeId(number), key)].into(), auditor: None };
        let (links, events) = self.sites.plug_client(number, credentials.rights());
        let (network, clock) = (self.network.clone(), self.time.clock(0, 100));
        let rng = ChaCha8Rng::from_rng(&mut self.rng);
        let (client, driver) =
            Client::over(network, credentials, Config::default(), links, events, clock, rng);
        self.time.spawn(driver);
        client
    }

    /// Each transfer's record, and the digest by which frames name it.
    async fn play(&mut self, trace: &Trace, clients: &[Client]) -> Vec<(Record, Digest)> {
        self.time.sleep_until(WARMING - Duration::from_secs(1)).await;
        clients.iter().for_each(Client::warm_up);
        let answers = FuturesUnordered::new();
        for (op, operation) in (0..).zip(trace.operations()) {
            if let Action::Transfer(transfer) = &operation.action {
                answers.push(self.submit(op, operation.at_us, transfer, clients));
            }
        }
        answers.collect().await
    }

    fn submit<'a>(
        &mut self,
        op: Op,
        at_us: u64,
        transfer: &'a Transfer,
        clients: &'a [Client],
    ) -> impl Future<Output = (Record, Digest)> + use<'a> {
        let Self { time, network, keys, rng, .. } = self;
        let submitter = transfer.submitter().expect("a workload's transfers have payers");
        let due = WARMING + Duration::from_micros(at_us);
        let id = RequestId::new(time.date_ms(0) + (due - time.now()).as_millis() as u64, rng);
        let request = Request::new(CooperativeId(submitter), id, LIFETIME_MS, action(transfer));
        let digest = request.digest(network);
        let key_of = |payer: CooperativeId| keys.cooperatives.get(payer.0 as usize);
        let (signed, time) =
            (request.sign(network, key_of).expect("all keys are here"), time.clone());
        async move {
            time.sleep_until(due).await;
            let answer = clients[submitter as usize].submit(signed).await;
            let done_us = (time.now() - WARMING).as_micros() as u64;
            (with_decision(Record::new(op, at_us, done_us, Outcome::Unknown), answer), digest)
        }
    }
}

impl fmt::Display for Timed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Geography { round_trip_ms, sites, .. } = self.geography;
        let Latency { count, failed, p50, p99, .. } = self.latency_ms;
        writeln!(
            f,
            "{count} transfers, {failed} failed, on {} shards in {sites} sites {round_trip_ms} ms \
             apart, with a block every {} ms",
            self.size.shards, self.timing.block_interval_ms
        )?;
        write!(f, "p50 {}, p99 {}", Milliseconds(p50), Milliseconds(p99))?;
        if let Some((median_ms, round_trips)) =
            self.cross_shard_latency_ms.p50.zip(self.cross_shard_round_trips)
        {
            write!(f, "; cross-shard p50 {median_ms:.1} ms, or {round_trips:.1} round trips")?;
        }
        for (name, path) in [
            ("The median transfer", &self.median),
            ("The median cross-shard transfer", &self.cross_shard_median),
            ("The transfer at p99", &self.p99),
        ] {
            path.iter().try_for_each(|path| write!(f, "\n\n{name}: {path}"))?;
        }
        Ok(())
    }
}
