//! What the commands that talk to a network have in common: its folder, the keys to use, a
//! deadline, and the heights that earlier calls have seen.
//!
//! A folder may have slept through any number of amendments, so a session follows the network as it opens. If no quorum
//! answers in that moment, it goes on with what the folder has. Whatever would be wrong with an old
//! manifest, and not merely refused by the replicas, first asks whether it [is current](Session::is_current).

use std::{
    path::{Path, PathBuf},
    sync::OnceLock,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{
    FutureExt,
    future::{select_ok, try_join_all},
};

use tallyport::folder::{NetworkFolder, news};
use tallyport_client::{Client, Config, Credentials, Error, WrongClock, format_mark};
use tallyport_protocol::{AccountId, CooperativeId, LiveNetwork, SecretKey, ShardId};
use tokio::time::{sleep, timeout};

use crate::{
    answer::{Answer, Verdict},
    deadline::{Deadline, parse_timeout},
    layout::{program, quoted},
    memory::Memory,
    sightings::{Closing, Sightings},
};

pub const DEFAULT_DIR: &str = "./tallyport-dev";

const ASKING_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[group(id = "session")]
pub struct Args {
    /// The network's folder
    #[arg(long, default_value = DEFAULT_DIR, display_order = 90)]
    dir: PathBuf,
    /// Use this cooperative's key and no other [default: whichever keys in DIR are needed]
    #[arg(long = "as", value_name = "COOP", display_order = 91)]
    only: Option<u32>,
    /// How long to wait for the network. A payroll, a statement, an audit or work on the archive
    /// goes on for as long as it gets answers
    #[arg(long, value_name = "SECONDS", default_value = "15", display_order = 92)]
    #[arg(value_parser = parse_timeout)]
    timeout: Duration,
    /// The folder once it has followed, and whether a quorum answered. A command may open several sessions.
    #[arg(skip)]
    followed: OnceLock<(NetworkFolder, bool)>,
}

/// One call's use of a network.
pub struct Session {
    pub folder: NetworkFolder,
    pub memory: Memory,
    /// The one cooperative whose key may be used, if there is such a limit.
    pub only: Option<CooperativeId>,
    /// The longest that it waits for any one answer.
    pub timeout: Duration,
    pub deadline: Deadline,
    has_heard_quorum: bool,
    sightings: Closing,
}

impl Session {
    pub fn open(args: &Args) -> Result<Self> {
        if let Some((folder, has_heard_quorum)) = args.followed.get() {
            return Self::of(args, folder.clone(), *has_heard_quorum);
        }
        let mut session = Self::offline(args)?;
        let patience = session.folder.start_patience().min(session.timeout / 4);
        session.has_heard_quorum = session.folder.follow_within(patience)?.is_current;
        // A command that needs them on file tries again, and says what fails.
        _ = session.folder.save_amendments();
        _ = args.followed.set((session.folder.clone(), session.has_heard_quorum));
        Ok(session)
    }

    /// The same for a command that needs no network, and dials nobody.
    pub fn offline(args: &Args) -> Result<Self> {
        Self::of(args, NetworkFolder::open(&args.dir)?, false)
    }

    fn of(args: &Args, folder: NetworkFolder, has_heard_quorum: bool) -> Result<Self> {
        let path = folder.client_path();
        format_mark::check(&path).with_context(|| format!("cannot use {}", path.display()))?;
        let memory = Memory::new(path);
        let (only, deadline) = (args.only.map(CooperativeId), Deadline::given());
        let sightings = Closing(Sightings::of(&folder));
        Ok(Self {
            folder,
            memory,
            only,
            timeout: args.timeout,
            deadline,
            has_heard_quorum,
            sightings,
        })
    }

    /// Whether the manifest is known to have every amendment. If it is not, the replicas get a second and longer chance.
    pub fn is_current(&self) -> Result<bool> {
        Ok(self.has_heard_quorum || self.folder.follow_within(self.patience() / 2)?.is_current)
    }

    /// Whether it is known to have every amendment that a cooperative's home has executed.
    pub async fn is_current_at_home(&self, cooperative: CooperativeId) -> bool {
        let asking = async {
            while let Some(home) = self.network().shard_of(cooperative)
                && news::ask_shard(self.network(), home).await.is_current
            {
                if self.network().shard_of(cooperative) == Some(home) {
                    return true;
                }
            }
            false
        };
        timeout(self.patience(), asking).await == Ok(true)
    }

    /// How long to wait for something that the command can go on without, so that the rest has time too.
    pub fn patience(&self) -> Duration {
        self.deadline.patience(self.timeout)
    }

    /// Does `work`, however long it takes, unless no replica of one of these shards answers within the timeout,
    /// or a resume may have undone what it has read.
    pub async fn unless_silent<T>(
        &self,
        client: &Client,
        shards: impl IntoIterator<Item = ShardId>,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let hear = async |shard: ShardId| {
            // Most work has ended by then, and asks nobody.
            sleep(self.timeout / 2).await;
            let asking = async {
                let ask = |replica| client.status(replica).boxed();
                while select_ok(shard.replicas().map(ask)).await.is_err() {
                    sleep(ASKING_PAUSE).await;
                }
            };
            timeout(self.timeout / 2, asking).await.or(Err(Error::Unavailable(shard)))
        };
        tokio::select! {
            biased;
            done = client.unless_resumed(client.network(), work) => done?,
            Err(silence) = try_join_all(shards.into_iter().map(hear)) => Err(silence),
        }
    }

    pub fn network(&self) -> &LiveNetwork {
        self.folder.live_network()
    }

    /// Fails if the manifest or `--as` rules out the owner of one of these accounts.
    pub fn check_owners(&self, accounts: &[AccountId]) -> Result<()> {
        for account in accounts {
            let owner = account.cooperative;
            let only = self.only.unwrap_or(owner);
            ensure!(
                owner == only,
                "account {account} belongs to cooperative {owner}, and --as {only} has no key for it"
            );
            ensure!(self.folder.home_of(owner).is_some(), "there is no cooperative {owner}");
        }
        Ok(())
    }

    /// A client with the keys of these accounts' cooperatives.
    pub fn connect_for(&self, accounts: &[AccountId]) -> Result<Client> {
        self.check_owners(accounts)?;
        self.connect(self.folder.credentials_of(accounts.iter().map(|a| a.cooperative))?)
    }

    /// A client that may read an account: with its cooperative's key, or failing that the auditor's.
    pub fn connect_to_read(&self, account: AccountId) -> Result<Client> {
        let is_known = self.folder.home_of(account.cooperative).is_some();
        if is_known && self.only.is_none() && self.folder.only_auditor_reads(account.cooperative) {
            return self.connect_as_auditor();
        }
        self.connect_for(&[account])
    }

    /// A client with one cooperative's key.
    pub fn connect_as(&self, cooperative: CooperativeId) -> Result<Client> {
        self.connect(self.folder.credentials_of([cooperative])?)
    }

    /// A client with the auditor's key.
    pub fn connect_as_auditor(&self) -> Result<Client> {
        self.connect(self.auditor_credentials()?)
    }

    /// The auditor's key alone.
    pub fn auditor_credentials(&self) -> Result<Credentials> {
        ensure!(self.only.is_none(), "this needs the auditor's key, which --as rules out");
        self.folder.auditor_credentials()
    }

    /// A client with these keys. It gives no answer before all that it has seen is on file.
    pub fn connect(&self, credentials: Credentials) -> Result<Client> {
        Ok(Client::connect(self.network().clone(), credentials, self.config()?)?)
    }

    /// The same, with the settlement agent's key.
    pub fn connect_as_agent(&self, key: &SecretKey) -> Result<Client> {
        Ok(Client::connect_as_agent(self.network().clone(), key, self.config()?))
    }

    fn config(&self) -> Result<Config> {
        Ok(Config { deadline: self.timeout, ..self.sightings.0.config()? })
    }

    /// Fails if this machine's clock is wrong, since ids made by it could never run.
    pub async fn check_clock(
        check: impl Future<Output = Result<(), WrongClock>>,
        patience: Duration,
    ) -> Result<()> {
        let checked = timeout(patience, check).await;
        checked
            .unwrap_or(Ok(()))
            .map_err(|wrong| anyhow!("this machine's {wrong}. This call sent nothing"))
    }

    /// `tallyport VERB` on this network, ready to be pasted.
    pub fn command(&self, verb: &str) -> String {
        format!("{} {verb}{}", program(), dir_flag(self.folder.path()))
    }

    /// The answer to a question that got no proof.
    pub fn unanswered(&self, error: Error) -> Result<Answer> {
        if error.is_bad_input() {
            return Err(error.into());
        }
        if let Error::Undone { resume_after } = error {
            return Ok(Answer::error(Verdict::Negative, error).field("resume_after", resume_after));
        }
        Ok(Answer::error(Verdict::Unknown, error)
            .paragraph(format!("To see what is running:\n  {}", self.command("status"))))
    }
}

/// ` --dir DIR`, unless that goes without saying.
pub fn dir_flag(dir: &Path) -> String {
    if dir == Path::new(DEFAULT_DIR) { String::new() } else { format!(" --dir {}", quoted(dir)) }
}
