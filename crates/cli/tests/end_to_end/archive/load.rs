//! Payments that go on in the background, and the check that a network remembers every one.

use std::{
    collections::BTreeSet,
    fs,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use rand::RngExt;
use tallyport::folder::{NetworkFolder, Size};
use tallyport_client::{Client, Config};
use tallyport_protocol::{CooperativeId, Entry, Network, Outcome, SignedRequest};
use tokio::{runtime::Runtime, task::JoinHandle, time::sleep};

use super::past::transfer;
use crate::harness::{OPENING, Scratch, eventually};

const COOPERATIVES: u32 = 4;
const MEMBERS: u32 = 100;

/// How many transfers are outstanding, and how long each sender rests between two.
const SENDERS: usize = 32;
const REST: Duration = Duration::from_millis(20);

/// Creates a network of two shards with small segments, whose replicas have these `[limits]`.
pub fn create(scratch: &Scratch, limits: &[(&str, i64)]) -> NetworkFolder {
    let (path, accounts_per_cooperative) = (scratch.path("tallyport-dev"), MEMBERS);
    let size =
        Size { shards: 2, cooperatives: COOPERATIVES, accounts_per_cooperative, ..Size::default() };
    let folder = NetworkFolder::create(&path, &size, scratch.port()).unwrap();
    let mut manifest = folder.network().manifest().clone();
    manifest.rules.segment_bytes = 32 << 10;
    fs::write(folder.manifest_path(), Network::new(manifest).unwrap().to_toml()).unwrap();
    for file in folder.replicas().map(|id| folder.replica_path(id).join("replica.toml")) {
        let mut settings: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
        limits.iter().for_each(|&(name, value)| settings["limits"][name] = value.into());
        fs::write(&file, settings.to_string()).unwrap();
    }
    NetworkFolder::open(&path).unwrap()
}

pub struct Load {
    folder: NetworkFolder,
    runtime: Runtime,
    shared: Arc<Shared>,
    senders: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    is_stopping: AtomicBool,
    /// What each attempt goes through.
    client: Mutex<Option<Client>>,
    decided: Mutex<Vec<(SignedRequest, Outcome)>>,
    errors: Mutex<Vec<String>>,
}

impl Load {
    pub fn start(folder: &NetworkFolder) -> Self {
        let (folder, runtime) = (folder.clone(), Runtime::new().unwrap());
        let mut load = Self { folder, runtime, shared: Arc::default(), senders: Vec::new() };
        load.resume();
        load
    }

    pub fn resume(&mut self) {
        self.shared.is_stopping.store(false, Relaxed);
        *self.shared.client.lock().unwrap() = Some(self.client());
        let sender = |_| self.runtime.spawn(send(self.shared.clone()));
        self.senders = (0..SENDERS).map(sender).collect();
    }

    /// Goes on with the manifest that the folder has now, as a gateway does that is restarted.
    pub fn reread_manifest(&mut self) {
        self.folder = NetworkFolder::open(self.folder.path()).unwrap();
        *self.shared.client.lock().unwrap() = Some(self.client());
    }

    /// Waits for the outcome of all that was sent.
    pub fn stop(&mut self) {
        self.shared.is_stopping.store(true, Relaxed);
        eventually("all is decided", || self.senders.iter().all(JoinHandle::is_finished));
        self.runtime
            .block_on(join_all(self.senders.drain(..)))
            .into_iter()
            .for_each(Result::unwrap);
    }

    pub fn commits(&self) -> usize {
        self.shared.decided.lock().unwrap().iter().filter(|it| it.1 == Outcome::Committed).count()
    }

    /// Each submission that got no outcome, and each abort but for want of money.
    pub fn failures(&self) -> Vec<String> {
        let decided = self.shared.decided.lock().unwrap();
        let aborts = decided.iter().filter(|it| it.1 != Outcome::Committed);
        let aborts = aborts.map(|it| format!("{:?}", it.1));
        let errors = self.shared.errors.lock().unwrap().clone();
        aborts.filter(|it| !it.contains("InsufficientFunds")).chain(errors).collect()
    }

    #[track_caller]
    pub fn commit(&self, more: usize) {
        let wanted = self.commits() + more;
        eventually("commits carry on", || self.commits() >= wanted);
    }

    /// A new client gets every receipt and request, and exactly the entries of the commits.
    pub fn assert_nothing_is_lost(&self) {
        self.assert_nothing_is_lost_beside(0);
    }

    /// The same, if other senders have made so many entries.
    pub fn assert_nothing_is_lost_beside(&self, other_entries: usize) {
        let (client, decided) = (self.client(), self.shared.decided.lock().unwrap().clone());
        let lookups = stream::iter(&decided).for_each_concurrent(256, async |(signed, outcome)| {
            let found = client.lookup(signed.request.key).await.unwrap();
            assert_eq!(found.request(), &signed.request);
            assert_eq!(
                found.receipt().verify(client.network(), &mut rand::rng()).unwrap(),
                *outcome
            );
        });
        self.runtime.block_on(lookups);

        let commits = decided.iter().filter(|(_, outcome)| *outcome == Outcome::Committed);
        let mut legs =
            BTreeSet::from_iter(commits.flat_map(|(SignedRequest { request, .. }, _)| {
                request.transfer().unwrap().legs().map(|leg| (request.key, leg.account, leg.amount))
            }));
        let feeds = join_all((0..COOPERATIVES).map(|it| entries(&client, CooperativeId(it))));
        let mut others = self.runtime.block_on(feeds).concat();
        others.retain(|entry| !legs.remove(&(entry.key, entry.account, entry.amount)));
        assert_eq!(others.len(), other_entries, "{:?}", others.first());
        assert_eq!(legs, BTreeSet::new());
    }

    fn client(&self) -> Client {
        let (_inside, credentials) = (self.runtime.enter(), self.folder.credentials().unwrap());
        let config = Config { deadline: Duration::from_secs(60), ..Config::default() };
        Client::connect(self.folder.network().clone(), credentials, config).unwrap()
    }
}

async fn entries(client: &Client, cooperative: CooperativeId) -> Vec<Entry> {
    let (mut feed, mut entries) = (client.feed(cooperative, 0).unwrap(), Vec::new());
    loop {
        let page = feed.next().await.unwrap();
        entries.extend(page.entries);
        if feed.cursor() == page.latest {
            return entries;
        }
    }
}

/// Three in four cross shards, and one in twenty is more than the payer has.
async fn send(shared: Arc<Shared>) {
    let client = || shared.client.lock().unwrap().clone().unwrap();
    while !shared.is_stopping.load(Relaxed) {
        let action = {
            let mut rng = rand::rng();
            let [payer, payees @ ..] = [0, 1, 2].map(|part| {
                let member = 3 * rng.random_range(0..MEMBERS / 3) + part;
                format!("{}:{member}", rng.random_range(0..COOPERATIVES))
            });
            let amount = if rng.random_ratio(1, 20) { OPENING } else { rng.random_range(1..100) };
            transfer(&payer, &payees.each_ref().map(String::as_str), amount, &"r".repeat(140))
        };
        let signed = client().sign(action).unwrap();
        let outcome = loop {
            sleep(REST).await;
            let used = client();
            let replaced = async {
                while Arc::ptr_eq(used.network(), client().network()) {
                    sleep(REST * 10).await;
                }
            };
            tokio::select! {
                answer = used.submit(signed.clone()) => match answer {
                    Ok(decided) => break decided.outcome(),
                    Err(error) => shared.errors.lock().unwrap().push(error.to_string()),
                },
                () = replaced => {}
            }
        };
        shared.decided.lock().unwrap().push((signed, outcome));
    }
}
