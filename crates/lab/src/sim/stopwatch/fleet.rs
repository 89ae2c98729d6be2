//! The replicas' processes and disks, and the blows that they take.

use std::{cell::RefCell, collections::BTreeMap, future::poll_fn, mem, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, select},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_archive::MemoryStore;
use tallyport_net::Peer;
use tallyport_protocol::{
    Keyring, Network, REPLICAS, ReplicaId, ShardId, TagKeys, leaders, signatures_checked,
};
use tallyport_replica::{Error, Honest, Limits, MemoryMarker, Parts, format, serve};
use tallyport_store::MemoryDisk;
use tokio::sync::mpsc;

use super::{
    WARMING,
    sites::{Health, Sites, place},
    trouble::Blow,
};
use crate::{faults::Target, liars::corrupt, puppet::Cast};

/// How often a replica that has been started again is looked at.
const POLL: Duration = Duration::from_millis(20);

pub struct Fleet<'a> {
    sites: Sites,
    network: Arc<Network>,
    keys: &'a Keyring,
    liars: Cast,
    machines: RefCell<BTreeMap<ReplicaId, Machine>>,
}

struct Machine {
    disk: MemoryDisk,
    marker: Arc<MemoryMarker>,
    store: Arc<MemoryStore>,
    rng: ChaCha8Rng,
    /// Takes the time until which the process stands still. Dropping it kills the process.
    pauses: Option<mpsc::UnboundedSender<Duration>>,
    is_out: bool,
}

impl<'a> Fleet<'a> {
    /// Shards start at different moments, or their blocks would keep step as no real ones do.
    pub fn start(
        sites: Sites,
        network: Arc<Network>,
        keys: &'a Keyring,
        liars: Cast,
        fsync: Duration,
        rng: &mut ChaCha8Rng,
    ) -> Self {
        let fleet = Self { sites, network, keys, liars, machines: RefCell::default() };
        for shard in fleet.network.shards() {
            let start = Duration::from_micros(rng.random_range(0..500_000));
            for id in shard.replicas() {
                let (disk, time) = (MemoryDisk::new(), fleet.sites.time.clone());
                let formatted = format(Arc::new(disk.clone()), &Limits::default()).now_or_never();
                formatted.and_then(Result::ok).expect("a new disk neither waits nor fails");
                disk.set_delay(move || time.sleep(fsync / 2));
                let (rng, is_out) =
                    (ChaCha8Rng::from_rng(rng), fleet.liars.contains_key(&(shard.0, id.index)));
                let marker = MemoryMarker::new(fleet.sites.clock(Peer::Replica(id)));
                let mut machine =
                    Machine { disk, marker, store: Arc::default(), rng, pauses: None, is_out };
                fleet.boot(id, &mut machine, start);
                fleet.machines.borrow_mut().insert(id, machine);
            }
        }
        fleet
    }

    pub fn fsyncs(&self) -> u64 {
        self.machines.borrow().values().map(|machine| machine.disk.syncs()).sum()
    }

    /// Waits for a blow's time, deals it if there is room, and undoes it when that is due. As in a
    /// real run, a replica that has been killed is out until it votes again.
    pub async fn suffer(&self, blow: Blow) {
        let Blow { at_us, health, back_after_us, .. } = blow;
        let time = &self.sites.time;
        time.sleep_until(WARMING + Duration::from_micros(at_us)).await;
        let Some(id) = self.aim(blow) else { return };
        let end = time.now() + Duration::from_micros(back_after_us.unwrap_or(1 << 40));
        tracing::info!(%id, ?health, ?end);
        self.sites.set_health(id, health);
        self.on_machine(id, |Machine { disk, marker, rng, pauses, is_out, .. }| {
            *is_out = true;
            match health {
                Health::Paused => pauses.iter().for_each(|pauses| _ = pauses.send(end)),
                Health::Killed => (*pauses, *disk) = (None, disk.crash()),
                Health::Unpowered => {
                    (*pauses, *disk) = (None, disk.lose_power(rng));
                    *marker = MemoryMarker::new(self.sites.clock(Peer::Replica(id)));
                }
                Health::CutOff | Health::Starved | Health::Sound => {}
            }
        });
        // All replicas of a machine draw the same pauses.
        let mut rng = ChaCha8Rng::seed_from_u64(at_us);
        while health == Health::Starved && time.now() < end {
            let [stolen, left] =
                [100_000, 150_000].map(|us| Duration::from_micros(rng.random_range(0..us)));
            let until = end.min(time.now() + stolen);
            self.on_machine(id, |it| it.pauses.iter().for_each(|pauses| _ = pauses.send(until)));
            time.sleep_until(end.min(until + left)).await;
        }
        time.sleep_until(end).await;
        self.on_machine(id, |machine| match machine.pauses {
            Some(_) => self.sites.set_health(id, Health::Sound),
            None => self.boot(id, machine, end),
        });
        let is_voting = || self.sites.state.lock().wires.sightings.has_voted_since(id, end);
        while matches!(health, Health::Killed | Health::Unpowered) && !is_voting() {
            time.sleep(POLL).await;
        }
        self.on_machine(id, |machine| machine.is_out = false);
    }

    /// Waits until this time, and then gives a shard's first replica that is not out a disk with such syncs.
    pub async fn slow_one_disk(&self, shard: ShardId, at_us: u64, sync: Duration) {
        let time = self.sites.time.clone();
        time.sleep_until(WARMING + Duration::from_micros(at_us)).await;
        let machines = self.machines.borrow();
        if let Some(machine) = shard.replicas().map(|id| &machines[&id]).find(|it| !it.is_out) {
            machine.disk.set_delay(move || time.sleep(sync / 2));
        }
    }

    fn on_machine(&self, id: ReplicaId, act: impl FnOnce(&mut Machine)) {
        act(self.machines.borrow_mut().get_mut(&id).expect("every replica has one"));
    }

    fn aim(&self, Blow { shard, target, most_out, .. }: Blow) -> Option<ReplicaId> {
        let machines = self.machines.borrow();
        let is_in = |id: &ReplicaId| !machines[id].is_out;
        let has_room = |it: &ShardId| REPLICAS - it.replicas().filter(is_in).count() < most_out;
        match target {
            Target::Replica(index) => {
                Some(ShardId(shard)).filter(has_room).map(|it| it.replica(index)).filter(is_in)
            }
            Target::Leader { views_ahead } => {
                let shards = self.network.shards();
                let shard = shards.clone().skip(shard.into()).chain(shards).find(has_room)?;
                let proposed = self.sites.state.lock().wires.sightings.latest_view(shard);
                let views = proposed + 1 + views_ahead..;
                views.map(|view| shard.replica(leaders::leader(shard, view))).find(is_in)
            }
        }
    }

    fn boot(&self, id: ReplicaId, machine: &mut Machine, start: Duration) {
        let time = self.sites.time.clone();
        let serving = time.sleep_until(start).then({
            let serving = self.serve(id, machine);
            |()| serving
        });
        let mut serving = metered(&self.sites, Peer::Replica(id), serving).boxed();
        let (pauses, mut paused) = mpsc::unbounded_channel();
        machine.pauses = Some(pauses);
        self.sites.time.spawn(async move {
            loop {
                tokio::select! {
                    biased;
                    pause = paused.recv() => match pause {
                        Some(until) => time.sleep_until(until).await,
                        None => return,
                    },
                    error = &mut serving => panic!("replica {id} stopped: {error}"),
                }
            }
        });
    }

    fn serve(&self, id: ReplicaId, machine: &mut Machine) -> BoxFuture<'static, Error> {
        let (links, events) = self.sites.plug_replica(id);
        let key = &self.keys.replicas[place(id)];
        let parts = Parts {
            network: self.network.clone(),
            id,
            opening: None,
            limits: Limits::default(),
            signer: Arc::new(key.clone()),
            tag_keys: TagKeys::new(self.network.clone(), id, key.clone()),
            proposer: Box::new(Honest),
            links,
            events,
            probes: Default::default(),
            disk: Arc::new(machine.disk.clone()),
            marker: Some(machine.marker.clone()),
            store: machine.store.clone(),
            background: None,
            clock: Arc::new(self.sites.clock(Peer::Replica(id))),
            seed: machine.rng.random(),
        };
        let Some(role) = self.liars.get(&(id.shard.0, id.index)) else {
            return serve(parts).boxed();
        };
        let lies = role.lies.iter().copied().collect();
        let (parts, listening) = corrupt(parts, key.clone(), lies, role.plot.clone(), role.seed);
        let listening = listening.map(|()| Error::Stopped("liar's shell"));
        select(serve(parts).boxed(), listening.boxed()).map(|it| it.factor_first().0).boxed()
    }
}

/// A process that suffers the run's noise, counts its work, and has its name on what it logs.
pub fn metered<F: Future + Send + 'static>(
    sites: &Sites,
    name: Peer,
    main: F,
) -> impl Future<Output = F::Output> + Send + use<F> {
    let (sites, mut main, mut last_run) = (sites.clone(), main.boxed(), Duration::ZERO);
    let span = match name {
        Peer::Replica(id) => tracing::error_span!("replica", %id),
        Peer::Client(id) => tracing::error_span!("client", cooperative = id.0),
    };
    let (time, noise) = (sites.time.clone(), sites.noise(name));
    let counting = poll_fn(move |context| {
        let (now, checked) = (sites.time.now(), signatures_checked());
        let poll = span.in_scope(|| main.poll_unpin(context));
        let gap = now - mem::replace(&mut last_run, now);
        sites.state.lock().wires.meter.count_work(name, gap, signatures_checked() - checked);
        poll
    });
    match noise {
        Some(noise) => noise.slow(time, counting).left_future(),
        None => counting.right_future(),
    }
}
