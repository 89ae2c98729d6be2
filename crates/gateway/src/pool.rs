//! Some cooperatives of one shard, which share a thread, and a client and its links.
//!
//! A block then costs them one wake-up and one check of each certificate. A lone cooperative is a pool of one.
//!
//! | One cannot | Because |
//! |---|---|
//! | See or spend another's | Its gateway has a client that [acts only for it](Client::only_for) |
//! | Use up another's room | Each has its own window, places for calls, and stores |
//! | Hold up another with its disk | Its answers wait only for its own [floor](crate::floor) |
//! | Get another refused | Each has its own [line](crate::dispatcher::line), which refuses nothing while its calls are few |
//! | Take the thread from another | Once the thread is [pressed](Press), each has its calls served by [workers](crate::threads) of its own |
//!
//! A cooperative that moves to another shard stays in its pool, whose client then has two homes.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, OnceLock, Weak},
    thread,
};

use futures::future::try_join_all;
use tallyport_client::{Certificates, Client, Config, Credentials};
use tallyport_protocol::{LiveNetwork, SecretKey};
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

use crate::{
    Error, Gateway, Neighbours, Settings,
    dispatcher::{self, Dispatcher, MAX_OPEN},
    floor::Floor,
    gateway::Stores,
    threads::Press,
};

/// The most cooperatives in one pool. They share what a replica allows one link, and more would save little.
const MOST: usize = 16;

/// Dropping it stops its gateways, which is the same as a crash.
pub struct Pool {
    runtime: Handle,
    client: Client,
    _alive: oneshot::Sender<()>,
}

/// Set once the pool's gateways are open.
type Members = OnceLock<Vec<Weak<Dispatcher>>>;

impl Pool {
    /// Opens these cooperatives' gateways in as few pools as can be.
    pub async fn open_all(
        network: &LiveNetwork,
        settings: Vec<Settings>,
    ) -> Result<Vec<(Self, Vec<Gateway>)>, Error> {
        let (mut by_shard, mut pools) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for each in settings {
            let shard = network.shard_of(each.cooperative);
            let shard =
                shard.ok_or(tallyport_client::Error::NoSuchCooperative(each.cooperative))?;
            by_shard.entry(shard).or_default().push(each);
        }
        let neighbours = Neighbours::default();
        for mut rest in by_shard.into_values() {
            while !rest.is_empty() {
                let members = rest.drain(..rest.len().min(MOST)).collect();
                pools.push(Self::open(network.clone(), members, neighbours.clone()));
            }
        }
        try_join_all(pools).await
    }

    /// Its thread, on which its gateways' [work](Gateway::start) must run.
    pub fn thread(&self) -> &Handle {
        &self.runtime
    }

    /// The client with all of its keys.
    pub fn client(&self) -> &Client {
        &self.client
    }

    async fn open(
        network: LiveNetwork,
        settings: Vec<Settings>,
        neighbours: Neighbours,
    ) -> Result<(Self, Vec<Gateway>), Error> {
        let (members, press) =
            (Arc::<Members>::default(), (settings.len() > 1).then(Press::default));
        let (runtime, _alive) =
            start_thread(members.clone(), press.clone()).map_err(Error::Thread)?;
        let opening = runtime.spawn(async move {
            let stores = try_join_all(settings.iter().map(|it| Stores::open(it, &network))).await?;
            let client = connect(network, &settings, neighbours.certificates.clone())?;
            neighbours.add(client.clone());
            let open = |(settings, stores): (Settings, _)| {
                let own = client.only_for(settings.cooperative);
                Gateway::open(settings, stores, own, press.clone(), neighbours.clone())
            };
            let gateways = try_join_all(settings.into_iter().zip(stores).map(open)).await?;
            members
                .get_or_init(|| gateways.iter().map(|it| Arc::downgrade(&it.dispatcher)).collect());
            Ok::<_, Error>((client, gateways))
        });
        let (client, gateways) = opening.await.map_err(|_| Error::Stopped)??;
        Ok((Self { runtime, client, _alive }, gateways))
    }
}

fn connect(
    network: LiveNetwork,
    settings: &[Settings],
    certificates: Certificates,
) -> Result<Client, Error> {
    let folders = settings.iter().map(|it| (it.cooperative, it.data()));
    let (own_keepers, seen) = Floor::open_all(folders, network.clone())?;
    let window = settings.iter().map(|it| it.limits.pending_requests).fold(MAX_OPEN, usize::min);
    let config = Config {
        stands_witness: true,
        coalesces_wakeups: true,
        window,
        certificates,
        own_keepers,
        ..Config::having(seen)
    };
    let keys = settings.iter().map(|it| (it.cooperative, it.key.clone()));
    let credentials = Credentials { cooperatives: keys.collect(), auditor: None };
    // One whose key has been replaced waits for the new one, as it would have if it had kept running.
    let mut unknown = credentials.clone();
    (unknown.cooperatives)
        .retain(|&id, key: &mut SecretKey| !network.has_signed_with(id, &key.public()));
    if !unknown.cooperatives.is_empty() {
        unknown.check(&network).map_err(tallyport_client::Error::from)?;
    }
    Ok(Client::connect_unlisted(network, credentials, config))
}

/// Starts a thread that runs until the sender is dropped.
fn start_thread(
    members: Arc<Members>,
    press: Option<Press>,
) -> io::Result<(Handle, oneshot::Sender<()>)> {
    let (mut builder, waking) = (Builder::new_current_thread(), press.clone());
    builder.on_thread_unpark(move || waking.iter().for_each(Press::woke));
    builder.on_thread_park(move || {
        press.iter().for_each(Press::rests);
        members.get().into_iter().for_each(|all| dispatcher::coalesce_wakeups(all));
    });
    let runtime = builder.enable_all().build()?;
    let (handle, (alive, dropped)) = (runtime.handle().clone(), oneshot::channel());
    thread::Builder::new().name("gateway".to_owned()).spawn(move || {
        let _ = runtime.block_on(dropped);
        runtime.shutdown_background();
    })?;
    Ok((handle, alive))
}
