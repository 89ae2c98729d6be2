//! A scratch folder in which to run commands, and `tallyport dev` running in it.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Condvar, LazyLock, Mutex},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyport::{
    folder::{Genesis, NetworkFolder, Size},
    local::LocalNetwork,
    ports::Ports,
    terms::Terms,
};
use tallyport_protocol::{REPLICAS, ReplicaId, Rules};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_tallyport");

/// What each account of a generated network opens with.
pub const OPENING: u64 = 1_000_000;

/// Even cooperatives are on shard 0, and odd ones on shard 1.
pub const TWO_SHARDS: &str = "--shards 2 --cooperatives 4 --accounts-per-cooperative 20";
pub const ONE_SHARD: &str = "--shards 1 --cooperatives 4 --accounts-per-cooperative 20";

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A payroll's `--date`. It is tomorrow, so that no network of this test can have opened after it.
pub static PAY_DAY: LazyLock<String> = LazyLock::new(|| in_days(1));

/// The day in UTC that is so many from now.
pub fn in_days(days: i64) -> String {
    (jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24 * days))
        .strftime("%F")
        .to_string()
}

/// Two cores carry no more networks than this.
const MAX_NETWORKS: usize = 2;
static NETWORKS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// The right to run one of them.
pub struct Turn;

impl Turn {
    pub fn wait() -> Self {
        let (running, changed) = &NETWORKS;
        *changed.wait_while(running.lock().unwrap(), |count| *count == MAX_NETWORKS).unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *NETWORKS.0.lock().unwrap() -= 1;
        NETWORKS.1.notify_one();
    }
}

/// A working directory, with ports for the network that will be in its `tallyport-dev`.
pub struct Scratch {
    folder: TempDir,
    ports: Ports,
}

impl Scratch {
    pub fn new() -> Self {
        let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        Self { folder, ports: Ports::reserve(4 * REPLICAS).unwrap() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn port(&self) -> u16 {
        self.ports.first()
    }

    /// `tallyport ARGUMENTS`, not yet started.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(shlex::split(arguments).unwrap());
        command.current_dir(self.folder.path()).stdin(Stdio::null());
        command
    }

    /// The same, on a machine whose date is wrong by this much, such as `-3m`. The `faketime`
    /// command would stay as its parent, so it only says what to preload.
    pub fn command_with_clock(&self, arguments: &str, error: &str) -> Command {
        let ask = |_| {
            let ran = Command::new("faketime")
                .args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"])
                .output();
            ran.expect("faketime is not installed; ./test.sh installs it").stdout
        };
        // It fails if a killed process with the same id has left its semaphore behind.
        let library = (0..100).map(ask).find(|it| !it.is_empty()).expect("faketime does not run");
        let mut command = self.command(arguments);
        command.env("LD_PRELOAD", String::from_utf8(library).unwrap().trim());
        command.envs([("FAKETIME", error), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
        command
    }

    /// The same, on a machine whose date is wrong by whatever was [last set](Self::set_clocks).
    pub fn command_with_set_clock(&self, arguments: &str) -> Command {
        let mut command = self.command_with_clock(arguments, "");
        command.env_remove("FAKETIME").env("FAKETIME_TIMESTAMP_FILE", self.path("clocks"));
        command.env("FAKETIME_CACHE_DURATION", "1");
        command
    }

    /// Steps the date of those commands, even while they run. They notice within 2 s.
    pub fn set_clocks(&self, error: &str) {
        fs::write(self.path("clocks.new"), error).unwrap();
        fs::rename(self.path("clocks.new"), self.path("clocks")).unwrap();
    }

    /// Runs `tallyport ARGUMENTS`.
    pub fn run(&self, arguments: &str) -> Ran {
        Ran::of(self.command(arguments))
    }

    /// Runs a line of shell, with `tallyport` on the path.
    pub fn shell(&self, line: &str) -> Ran {
        let binaries = Path::new(BINARY).parent().unwrap().display();
        let mut command = Command::new("sh");
        command.args(["-c", line]).current_dir(self.folder.path());
        command.env("PATH", format!("{binaries}:{}", env::var("PATH").unwrap()));
        Ran::of(command)
    }

    /// Runs `tallyport ARGUMENTS --json`, which must exit with `code`.
    #[track_caller]
    pub fn json(&self, arguments: &str, code: i32) -> Value {
        self.run(&format!("{arguments} --json")).exits(code).json()
    }

    /// The arguments that pay a file as it is now, with the total of the whole numbers in its third column.
    pub fn payroll(&self, file: &str, employer: &str, name: &str) -> String {
        let text = fs::read_to_string(self.path(file)).unwrap();
        let amounts = text.split(['\r', '\n']).filter_map(|it| it.split(',').nth(2)?.parse().ok());
        let total = amounts.fold(0, u64::saturating_add).min(1 << 52);
        let (total, date) = (format!("{}.{:02}", total / 100, total % 100), &*PAY_DAY);
        format!(
            "payroll {file} --employer {employer} --name {name} --date {date} --expect-total {total}"
        )
    }

    /// An account's balance and what is held of it.
    #[track_caller]
    pub fn balance(&self, account: &str) -> (u64, u64) {
        let answer = self.json(&format!("balance {account}"), 0);
        (answer["balance"].as_u64().unwrap(), answer["held"].as_u64().unwrap())
    }

    /// Runs a request that must abort, and returns the reason.
    #[track_caller]
    pub fn abort_reason(&self, arguments: &str) -> String {
        self.json(arguments, 1)["reason"].as_str().unwrap().to_owned()
    }

    /// Creates a network of one shard, and does not start it.
    pub fn create(&self) -> NetworkFolder {
        let size = Size { shards: 1, ..Size::default() };
        NetworkFolder::create(&self.path("tallyport-dev"), &size, self.port()).unwrap()
    }

    /// The same, with its rules changed.
    pub fn create_with_rules(&self, change: impl FnOnce(&mut Rules)) -> NetworkFolder {
        self.create_shards(1, change)
    }

    /// The same, with this many shards.
    pub fn create_shards(&self, shards: u16, change: impl FnOnce(&mut Rules)) -> NetworkFolder {
        let terms = Terms::generate(&Size { shards, ..Size::default() }).unwrap();
        let genesis = Genesis::new(terms, self.port()).unwrap();
        let mut rules = genesis.network().manifest().rules.clone();
        change(&mut rules);
        genesis.with_rules(rules).unwrap().write(&self.path("tallyport-dev")).unwrap()
    }

    /// Starts `tallyport dev FLAGS`, and waits for the word "ready".
    pub fn dev(&self, flags: &str) -> Dev {
        self.start_dev(self.command(&format!("dev --port {} {flags}", self.port())))
    }

    /// The same, with every date wrong by this much.
    pub fn dev_with_clock(&self, flags: &str, error: &str) -> Dev {
        self.start_dev(
            self.command_with_clock(&format!("dev --port {} {flags}", self.port()), error),
        )
    }

    /// The same, with every date as it was [last set](Self::set_clocks).
    pub fn dev_with_set_clock(&self, flags: &str) -> Dev {
        self.start_dev(self.command_with_set_clock(&format!("dev --port {} {flags}", self.port())))
    }

    /// The same, for a command that becomes `tallyport dev`.
    pub fn start_dev(&self, mut command: Command) -> Dev {
        let _turn = Turn::wait();
        let log = File::create(self.path("dev.log")).unwrap();
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        let mut dev = Dev { child, folder: self.folder.path().to_owned(), _turn };
        eventually("the network is ready", || {
            assert!(dev.child.try_wait().unwrap().is_none(), "dev ended");
            dev.output().contains("ready")
        });
        dev
    }

    /// The replicas, as a process other than `dev` finds them.
    pub fn replicas(&self) -> LocalNetwork {
        let folder = NetworkFolder::open(&self.path("tallyport-dev")).unwrap();
        LocalNetwork::attach(BINARY.as_ref(), &folder)
    }

    /// Every folder and file, with its contents.
    pub fn contents(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let mut contents = BTreeMap::new();
        let mut pending = vec![self.folder.path().to_owned()];
        while let Some(path) = pending.pop() {
            pending
                .extend(path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()));
            contents.insert(path.clone(), fs::read(path).unwrap_or_default());
        }
        contents
    }
}

/// A running `tallyport dev`.
pub struct Dev {
    child: Child,
    folder: PathBuf,
    _turn: Turn,
}

impl Dev {
    /// All that it has printed.
    pub fn output(&self) -> String {
        fs::read_to_string(self.folder.join("dev.log")).unwrap()
    }

    /// Sends it a signal, and returns its exit code.
    pub fn end(&mut self, signal: Signal) -> Option<i32> {
        if self.child.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.child), signal).unwrap();
        }
        self.child.wait().unwrap().code()
    }

    fn print_logs(&self) {
        println!("dev said:\n{}", self.output());
        for log in self.folder.join("tallyport-dev/logs").read_dir().into_iter().flatten().flatten()
        {
            let text = fs::read_to_string(log.path()).unwrap_or_default();
            let lines = Vec::from_iter(text.lines());
            let last = lines[lines.len().saturating_sub(5)..].join("\n");
            println!("{}:\n{last}", log.file_name().display());
        }
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        if thread::panicking() {
            self.print_logs();
        }
        self.end(Signal::TERM);
    }
}

/// A command that has ended.
#[derive(Debug)]
pub struct Ran {
    pub command: String,
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    pub fn of(mut command: Command) -> Self {
        let output = command.output().unwrap();
        Self {
            command: format!("{:?}", command.get_args()),
            code: output.status.code(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }

    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{}\n{}{}", self.command, self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn says(self, words: &str) -> Self {
        assert!(self.stdout.contains(words) || self.stderr.contains(words), "{words}: {self:#?}");
        self
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|_| panic!("not JSON: {self:#?}"))
    }
}

pub fn replica(name: &str) -> ReplicaId {
    name.parse().unwrap()
}

/// Waits for something that must come true.
#[track_caller]
pub fn eventually(claim: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true that {claim}");
        thread::sleep(Duration::from_millis(50));
    }
}
