//! A small running network, in which some replicas may lie.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::Arc,
    time::{Duration, SystemTime},
};

use serde_json::Value;
use tallyport::{
    folder::{NetworkFolder, Size},
    local::LocalNetwork,
    ports::Ports,
};
use tallyport_client::{Client, Config, Heights, health};
use tallyport_lab::{
    evidence::Evidence,
    liars::{Lie, Tally},
    puppet::{self, Role},
};
use tallyport_net::{Credentials, Event, Links, Peer, tcp};
use tallyport_protocol::{
    AccountId, Action, Amount, Frame, Leg, Network, ReplicaId, ShardId, Transfer, decode, encode,
    wire::{ToClient, ToReplica},
};
use tallyport_replica::Limits;
use tallyport_store::FileDisk;
use tempfile::TempDir;
use tokio::{
    sync::{Mutex, MutexGuard},
    task::spawn_blocking,
    time::{sleep, timeout},
};

const LAB: &str = env!("CARGO_BIN_EXE_tallyport-lab");

/// Only a network that is stuck takes this long over anything.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// The liars of each shard. They lead one after the other.
pub const LIARS: [u8; 2] = [2, 3];

pub const HOME: ShardId = ShardId(0);

/// How an arena differs from an honest network of two shards.
#[derive(Default)]
pub struct Setup {
    /// The roles of the [`LIARS`].
    pub liars: Option<[Role; 2]>,
    /// The limits of every replica.
    pub limits: Limits,
}

/// Limits under which a log is pruned within seconds.
pub fn short_log() -> Limits {
    Limits { snapshot_interval_bytes: 200_000, log_segment_bytes: 65_536, ..Limits::default() }
}

/// There is one at a time, so that small machines carry one network at a time.
pub struct Arena {
    pub replicas: LocalNetwork,
    liars: BTreeSet<ReplicaId>,
    scratch: TempDir,
    _ports: Ports,
    _turn: MutexGuard<'static, ()>,
}

pub async fn turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::const_new(());
    TURN.lock().await
}

pub fn liar(lies: &[Lie]) -> Role {
    Role { lies: lies.to_vec(), ..Role::default() }
}

impl Arena {
    /// Both liars of each shard tell these lies.
    pub async fn with_lies(lies: &[Lie]) -> Self {
        Self::new(Setup { liars: Some([liar(lies), liar(lies)]), ..Setup::default() }).await
    }

    pub async fn new(Setup { liars, limits }: Setup) -> Self {
        // A liar that sat out a whole minute would tell too few of its lies.
        let limits = Limits { bench_ms: limits.bench_ms.min(3_000), ..limits };
        let (_turn, scratch) = (turn().await, tempfile::tempdir().unwrap());
        let size = Size { shards: 2, cooperatives: 4, ..Size::default() };
        let _ports = Ports::reserve(size.replicas()).unwrap();
        let folder = NetworkFolder::create(&scratch.path().join("net"), &size, _ports.first());
        let folder = with_streams_of_a_large_network(folder.unwrap());
        for id in folder.replicas() {
            impose(&limits, &folder.replica_path(id)).await;
        }
        let stand_in = |id: ReplicaId| {
            let role = &liars.as_ref()?[LIARS.iter().position(|&index| index == id.index)?];
            Some((id, role.stand_in(Path::new(LAB))))
        };
        let stand_ins = Vec::from_iter(folder.replicas().filter_map(stand_in));
        let liars = stand_ins.iter().map(|(id, _)| *id).collect();
        let replicas =
            LocalNetwork::start_with(&tallyport(), &folder, stand_ins.into_iter().collect());
        let replicas = replicas.unwrap();
        replicas.wait_ready(PATIENCE, |_| {}).await.unwrap();
        Self { replicas, liars, scratch, _ports, _turn }
    }

    pub fn folder(&self) -> &NetworkFolder {
        self.replicas.folder()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// A new client, with every cooperative's key.
    pub fn client(&self) -> Client {
        self.client_since(Heights::default())
    }

    /// One that accepts no older blocks than these.
    pub fn client_since(&self, heights: Heights) -> Client {
        let (credentials, config) =
            (self.folder().credentials(), Config { heights, ..Config::default() });
        Client::connect(self.folder().network().clone(), credentials.unwrap(), config).unwrap()
    }

    /// How far the shards are.
    pub async fn heights(&self) -> Heights {
        let client = self.client();
        health::survey(&client).await;
        client.heights()
    }

    /// Plays traffic that the checker must find nothing wrong with, and returns the report.
    pub async fn checked_load(&self, arguments: &str) -> (Value, Evidence) {
        clean_run(self.scratch.path(), &format!("--dir net {arguments}")).await
    }

    /// Plays traffic that must all be served, and checks that no correct replica went wrong.
    pub async fn serve_everyone(&self) {
        let (report, _) = self.checked_load("--seconds 4").await;
        assert_eq!(report["failed_share"], 0.0, "{report}");
        self.assert_unharmed().await;
    }

    /// No replica has ended, and no correct one was fooled or has equivocated.
    pub async fn assert_unharmed(&self) {
        if let Some(exit) = self.replicas.next_exit() {
            panic!("{exit}");
        }
        assert!(self.tally().fooled.is_subset(&self.liars), "{:?}", self.tally());
        assert!(self.caught().await.is_subset(&self.liars));
    }

    pub fn liars(&self) -> &BTreeSet<ReplicaId> {
        &self.liars
    }

    pub fn tally(&self) -> Tally {
        let mut tally = Tally::default();
        self.liars
            .iter()
            .for_each(|&id| tally.merge(puppet::tally(&self.folder().replica_path(id))));
        tally
    }

    pub fn has_told(&self, lies: &[Lie]) -> bool {
        let told = self.tally().told;
        lies.iter().all(|lie| told.contains_key(lie))
    }

    /// Those against whom there is a proof of equivocation.
    pub async fn caught(&self) -> BTreeSet<ReplicaId> {
        let shards = health::survey(&self.client()).await;
        shards.iter().flat_map(|shard| shard.equivocations()).map(|proof| proof.replica).collect()
    }

    pub fn log(&self, replica: ReplicaId) -> String {
        fs::read_to_string(self.folder().log_path(replica)).unwrap()
    }

    /// Runs the `tallyport` command.
    pub async fn command(&self, arguments: &str) -> Output {
        run(tallyport(), self.scratch.path(), arguments).await
    }
}

/// A log keeps the size of segment that it was made with, so it is made again.
async fn impose(limits: &Limits, replica: &Path) {
    let settings = format!("[limits]\n{}", toml::to_string(limits).unwrap());
    fs::write(replica.join("replica.toml"), settings).unwrap();
    let disk = Arc::new(FileDisk::open(replica.join("data")).unwrap());
    tallyport_replica::format(disk, limits).await.unwrap();
}

/// The more shards there are, the less each stream holds, and the easier it is to fill.
fn with_streams_of_a_large_network(folder: NetworkFolder) -> NetworkFolder {
    let mut manifest = folder.network().manifest().clone();
    manifest.rules.stream_weight = tallyport_protocol::Rules::new(40, 0).stream_weight;
    fs::write(folder.manifest_path(), Network::new(manifest).unwrap().to_toml()).unwrap();
    NetworkFolder::open(folder.path()).unwrap()
}

/// A run in `folder` with no violation and no unknown outcome, by its own word and by its files.
pub async fn clean_run(folder: &Path, arguments: &str) -> (Value, Evidence) {
    let play = format!("run --json --out out --workload clearing --rate 150 {arguments}");
    let mut printed = Vec::new();
    for arguments in [&play, "check out"] {
        let Output { status, stdout, stderr } = run(LAB.into(), folder, arguments).await;
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(status.success(), "{arguments}: {status}\n{stdout}{stderr}");
        printed.push(stdout);
    }
    let report: Value = serde_json::from_str(&printed[0]).unwrap();
    assert_eq!((&report["violations"], &report["outcomes"]["unknown"]), (&0.into(), &0.into()));
    assert!(report["outcomes"]["committed"].as_u64() > Some(0), "{report}");
    (report, Evidence::read(&folder.join("out")).unwrap())
}

async fn run(binary: PathBuf, folder: &Path, arguments: &str) -> Output {
    let mut command = Command::new(binary);
    command.current_dir(folder).args(arguments.split_whitespace());
    spawn_blocking(move || command.output()).await.unwrap().unwrap()
}

fn tallyport() -> PathBuf {
    Path::new(LAB).with_file_name("tallyport")
}

/// Tries again and again until `is_done`.
pub async fn until(what: &str, mut is_done: impl AsyncFnMut() -> bool) {
    let trying = async {
        while !is_done().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, trying).await.unwrap_or_else(|_| panic!("never saw that {what}"));
}

/// Pays one minor unit to each payee.
pub fn payment(payer: AccountId, payees: impl IntoIterator<Item = AccountId>) -> Action {
    let credits =
        Vec::from_iter(payees.into_iter().map(|account| Leg { account, amount: Amount(1) }));
    let debits = vec![Leg { account: payer, amount: Amount(credits.len() as u64) }];
    Action::Transfer(Transfer {
        debits: debits.into(),
        credits: credits.into(),
        ..Default::default()
    })
}

/// What turns a date into [`HOME`]'s elapsed time, by the word of its first replica.
pub async fn clock_offset_ms(network: &Arc<Network>, keys: &Credentials) -> i64 {
    let (links, mut events) = tcp::client(network.clone(), keys);
    loop {
        links.send(Peer::Replica(HOME.replica(0)), encode(&ToReplica::Ping(0)).into());
        if let Ok(Some(Event::Frame(_, frame))) =
            timeout(Duration::from_secs(1), events.recv()).await
            && let Ok(ToClient::Pong(_, _, Some(tip))) = decode(&frame)
        {
            return tip.offset_ms().unwrap();
        }
    }
}

/// A deadline for a frame that is signed now, given that offset.
pub fn start_by_ms(offset_ms: i64) -> u64 {
    let date_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    date_ms.saturating_add_signed(offset_ms) + Frame::MAX_LEAD_MS - 1_000
}
