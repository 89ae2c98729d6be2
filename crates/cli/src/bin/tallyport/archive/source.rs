//! Which store to read, and the certified state that its segments are held to.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::join_all;
use serde_json::json;
use tallyport::archive::location_of;
use tallyport_archive::{Archive, ArchiveError, Location, MemoryStore, Store, StoreFailure};
use tallyport_client::Client;
use tallyport_ledger::Ledger;
use tallyport_protocol::{Header, Jump, ShardId};
use tallyport_replica::{backup::Findings, stored_jumps};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

use crate::{
    answer::Answer,
    session::{self, Session},
};

const POLL: Duration = Duration::from_millis(250);

/// Segments reach a store out of order. So many of the newest may still be on their way.
pub const IN_TRANSIT: usize = 64;

/// One that had ended this long before a later block is not.
const TRANSIT_MS: u64 = 30_000;

#[derive(clap::Args)]
#[group(id = "source")]
pub struct Args {
    /// A folder, s3://BUCKET/PREFIX, or a .toml file that describes a bucket [default: the archive
    /// of DIR's replicas]
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// Only this shard; may be repeated [default: those of DIR's replicas, or else all]
    #[arg(long, value_name = "SHARD")]
    shard: Vec<u16>,
    /// Hold the archive to the running shards' latest state, and not to the latest in the archive
    /// itself. It takes the auditor's key
    #[arg(long)]
    live: bool,
    #[command(flatten)]
    session: session::Args,
}

pub struct Source {
    pub session: Session,
    /// Each shard's part of the store.
    pub archives: Vec<Archive>,
    /// Whether the caller has named those shards.
    pub is_chosen: bool,
    /// Whether it reads every shard, and not only those of the flags or of the folder's replicas.
    is_whole: bool,
    is_live: bool,
    running: OnceCell<Running>,
}

impl Source {
    pub fn open(args: &Args) -> Result<Self> {
        let session = Session::open(&args.session)?;
        let store = open_store(&session, args.archive.as_deref())?;
        Self::of(args, session, store, args.archive.is_none())
    }

    /// The same for [states](Self::state) alone. Running shards give theirs without any store.
    pub fn open_for_states(args: &Args) -> Result<Self> {
        if !args.live {
            return Self::open(args);
        }
        Self::of(args, Session::open(&args.session)?, Arc::new(MemoryStore::default()), false)
    }

    fn of(args: &Args, session: Session, store: Arc<dyn Store>, is_own: bool) -> Result<Self> {
        let mut shards = existing_shards(&session, &args.shard)?;
        if shards.is_empty() && is_own {
            shards.extend(session.folder.held().iter().map(|replica| replica.shard));
            shards.dedup();
        }
        let is_whole = shards.is_empty();
        if is_whole {
            shards.extend(session.network().shards());
        }
        let archive =
            |shard| Archive::new(store.clone(), session.folder.live_network().clone(), shard);
        let archives = shards.into_iter().map(archive).collect();
        Ok(Self {
            session,
            archives,
            is_chosen: !args.shard.is_empty(),
            is_whole,
            is_live: args.live,
            running: OnceCell::new(),
        })
    }

    /// Learns the amendments that any shard's part of the store has.
    pub async fn follow(&self) -> Result<(), StoreFailure> {
        let (store, network) = (self.archives[0].store(), self.session.network());
        for shard in network.shards() {
            Archive::new(store.clone(), network.clone(), shard).follow(&mut rand::rng()).await?;
        }
        Ok(())
    }

    /// Reads just these shards from now on. The store may have told of some since it was opened.
    pub fn keep_only(&mut self, shards: &BTreeSet<ShardId>) -> Result<()> {
        let lacking = self.lacking().into_iter().find(|it| shards.contains(it) && !self.is_whole);
        if let Some(shard) = lacking {
            ensure!(!self.is_chosen, "shard {shard} is needed too, and --shard leaves it out");
            let dir = self.session.folder.path().display();
            bail!("{dir} has no replica of shard {shard}: give --archive");
        }
        let (store, network) = (self.archives[0].store().clone(), self.session.network());
        let archive = |&shard| Archive::new(store.clone(), network.clone(), shard);
        self.archives = shards.iter().map(archive).collect();
        Ok(())
    }

    /// The shard's latest state, and what the backup holds.
    pub async fn state(&self, archive: &Archive) -> Result<(Option<Ledger>, Findings)> {
        let findings = Findings::of(std::slice::from_ref(archive), &mut rand::rng()).await?;
        let ledger = if self.is_live {
            let shards = self.archives.iter().map(Archive::shard);
            let ask = || Running::ask(&self.session, shards, self.session.timeout);
            self.running.get_or_try_init(ask).await?.state(archive.shard()).await
        } else {
            findings.rebuilt.as_ref().map(|rebuilt| rebuilt.ledger.clone())
        };
        Ok((ledger, findings))
    }

    /// The same, as the state whose catalog says which segments there must be. It may be ahead of
    /// the segments by a moment, so this waits for the newest of them.
    pub async fn anchor(&self, archive: &Archive) -> Result<(Option<Ledger>, Findings)> {
        let (ledger, findings) = self.state(archive).await?;
        let deadline = Instant::now() + self.session.timeout;
        if let Some(ledger) = &ledger {
            let first = first_in_transit(ledger).max(archive.pruned().await?);
            let newest = (first..ledger.catalog().open_segment()).rev();
            self.await_segments(archive, newest.collect()).await;
        }
        let epoch = ledger.as_ref().map_or(0, |it| it.header().epoch());
        while archive.follow(&mut rand::rng()).await? < epoch && Instant::now() < deadline {
            sleep(POLL).await;
        }
        Ok((ledger, findings))
    }

    /// How far a shard's leaps up to its [state](Self::state) have [put off](Jump::leapt_ms) the end of a period.
    pub async fn leapt_ms(&self, state: &Header, end_ms: u64) -> Result<u64> {
        if let Some(running) = self.running.get() {
            return Ok(running.client.leapt_ms(state.shard, state.height, end_ms).await?);
        }
        let archive = self.archives.iter().find(|it| it.shard() == state.shard);
        let jumps = stored_jumps(archive.expect("its state was read")).await?;
        Ok(Jump::leapt_ms(&jumps, end_ms))
    }

    /// Waits until none of these segments is missing, or else for the timeout. Returns those that are there.
    pub async fn await_segments(&self, archive: &Archive, numbers: Vec<u64>) -> Vec<u64> {
        let (deadline, mut arrived) = (Instant::now() + self.session.timeout, Vec::new());
        for number in numbers {
            loop {
                if !matches!(archive.get(number).await, Err(ArchiveError::Missing(_))) {
                    break arrived.push(number);
                } else if Instant::now() >= deadline {
                    break;
                }
                sleep(POLL).await;
            }
        }
        arrived
    }

    /// The network's shards that are not read.
    pub fn lacking(&self) -> Vec<ShardId> {
        let is_read = |shard| self.archives.iter().any(|archive| archive.shard() == shard);
        self.session.network().shards().filter(|&shard| !is_read(shard)).collect()
    }

    /// ` of shards 0, 2`, unless all are read.
    pub fn of_which(&self) -> String {
        let read = Vec::from_iter(self.archives.iter().map(Archive::shard));
        if self.lacking().is_empty() { String::new() } else { format!(" of {}", named(&read)) }
    }

    /// Adds to an answer which shards it says nothing of.
    pub fn qualify(&self, answer: Answer) -> Answer {
        let lacking = self.lacking();
        let answer = answer.field("lacking_shards", json!(lacking));
        if lacking.is_empty() {
            return answer;
        }
        answer.paragraph(format!(
            "This is not the whole network: it lacks {}. Choose shards with --shard, and a store \
             that has them with --archive.",
            named(&lacking)
        ))
    }

    /// Why there is no anchor.
    pub fn without_anchor(&self, shard: ShardId) -> String {
        if self.is_live {
            format!("shard {shard} does not answer")
        } else {
            format!("the archive has no sound snapshot of shard {shard}")
        }
    }
}

/// The oldest segment that may still have been on its way to a store when the shard had this state.
pub fn first_in_transit(ledger: &Ledger) -> u64 {
    let (catalog, since_ms) =
        (ledger.catalog(), ledger.header().time_ms.saturating_sub(TRANSIT_MS));
    let (open, recent) =
        (catalog.open_segment(), catalog.summaries().filter(|it| it.dates.latest_ms >= since_ms));
    let first = recent.map(|it| it.segments.start).fold(open.saturating_sub(1), u64::min);
    first.max(open.saturating_sub(IN_TRANSIT as u64))
}

/// `shard 1`, or `shards 0, 2`.
pub fn named(shards: &[ShardId]) -> String {
    let numbers = Vec::from_iter(shards.iter().map(ShardId::to_string)).join(", ");
    format!("{} {numbers}", if shards.len() == 1 { "shard" } else { "shards" })
}

/// The states of running shards. A pulse takes three blocks, so all shards' pulses are taken at once.
pub struct Running {
    client: Client,
    with_pulse: Vec<ShardId>,
}

impl Running {
    pub async fn ask(
        session: &Session,
        shards: impl Iterator<Item = ShardId>,
        patience: Duration,
    ) -> Result<Self> {
        let client = session.connect_as_auditor()?;
        let pulses = shards.map(|shard| {
            let client = &client;
            timeout(patience, async move {
                while client.pulse(shard).await.is_err() {
                    sleep(POLL).await;
                }
                shard
            })
        });
        let with_pulse = join_all(pulses).await.into_iter().flatten().collect();
        Ok(Self { client, with_pulse })
    }

    /// A shard's state as of a block that it made after it was asked, unless it made none in time.
    pub async fn state(&self, shard: ShardId) -> Option<Ledger> {
        self.with_pulse.contains(&shard).then_some(())?;
        tallyport_audit::state(&self.client, shard).await.ok()
    }
}

pub fn open_store(session: &Session, location: Option<&str>) -> Result<Arc<dyn Store>> {
    let location = location.map_or_else(|| location_of(&session.folder), |it| Ok(it.to_owned()))?;
    open_location(&location)
}

/// A store that must be there already. A mistyped folder is bad input, and not an empty archive.
pub fn open_location(location: &str) -> Result<Arc<dyn Store>> {
    let exists = !matches!(Location::of(location), Location::Folder(path) if !path.exists());
    ensure!(exists, "there is no archive at {}", Location::of(location));
    tallyport_archive::open_store(location).map_err(|failure| match failure {
        StoreFailure::Failed(why) => anyhow!(why),
        other => other.into(),
    })
}

/// The shards with these numbers, ascending.
pub fn existing_shards(session: &Session, numbers: &[u16]) -> Result<Vec<ShardId>> {
    let count = session.network().shards().len();
    for &number in numbers {
        ensure!(usize::from(number) < count, "there is no shard {number}");
    }
    Ok(session.network().shards().filter(|shard| numbers.contains(&shard.0)).collect())
}
