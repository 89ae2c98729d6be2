//! What the auditor can learn of a network: how far its shards are, and every certified balance.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, ready},
    stream::{self, FuturesUnordered},
};
use rayon::slice::ParallelSliceMut;
use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Config, Heights};
use tallyport_ledger::audit::{self, Position};
use tallyport_protocol::{Account, AccountId, FAULTS, ShardId, wire};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    balances::{Balance, Opening},
    check::{Kind, Verdict},
    history::Record,
    translate,
};

/// How long holds may take to end after the last answer.
const QUIET_TIMEOUT: Duration = Duration::from_secs(15);
const QUIET_POLL: Duration = Duration::from_millis(250);

/// How many shards are downloaded and checked at once.
const SHARDS_AT_ONCE: usize = 20;

/// A client with the auditor's key that accepts no block older than `heights`.
pub fn auditor(folder: &NetworkFolder, heights: Heights) -> Result<Client> {
    let config = Config { heights, ..Config::default() };
    Ok(Client::connect(folder.live_network().clone(), folder.auditor_credentials()?, config)?)
}

/// The furthest of a shard's first three answers: some replicas may be silent, and some behind.
pub async fn progress(client: &Client, shard: ShardId) -> Option<wire::Status> {
    let asked = FuturesUnordered::from_iter(shard.replicas().map(|id| client.status(id)));
    let answers = asked.filter_map(|answer| ready(answer.ok())).take(FAULTS + 1);
    answers.collect::<Vec<_>>().await.into_iter().max_by_key(|status| status.view)
}

/// The height of each shard that answers.
pub async fn tips(client: &Client) -> Heights {
    let statuses = join_all(client.network().shards().map(|shard| progress(client, shard))).await;
    let tips = statuses.into_iter().filter_map(|status| status?.tip);
    tips.map(|tip| (tip.header.shard, tip.header.height)).collect()
}

/// The accounts of a network that has no traffic, and the heights that they are as of.
pub async fn opening(folder: &NetworkFolder, auditor: &Client) -> Result<(Opening, Heights)> {
    let survey = Survey::when_quiet(folder, tips(auditor).await).await?;
    ensure!(survey.is_quiet, "the network has other traffic, so no run could be checked");
    let starts = survey.accounts.into_iter().filter_map(translate::start);
    Ok((Opening::Recorded(starts.collect()), survey.heights))
}

/// The balances after a history, or else the violation that they cannot be had.
pub async fn closing(
    folder: &NetworkFolder,
    auditor: &Client,
    history: impl IntoIterator<Item = &Record>,
) -> (Vec<Balance>, Verdict) {
    let mut heights = tips(auditor).await;
    for &(shard, height) in history.into_iter().flat_map(|record| &record.heights) {
        heights.raise(ShardId(shard), height);
    }
    let mut verdict = Verdict::default();
    let balances = match Survey::when_quiet(folder, heights).await {
        Ok(survey) => survey.accounts.into_iter().map(translate::balance).collect(),
        Err(error) => {
            verdict.add(Kind::Audit, format_args!("{error:#}"));
            Vec::new()
        }
    };
    (balances, verdict)
}

/// Every account, from states that match their certified roots and reconcile with each other.
struct Survey {
    /// The blocks that it is as of.
    heights: Heights,
    /// Whether no transfer was undecided and no money in flight.
    is_quiet: bool,
    /// Ascending.
    accounts: Accounts,
}

type Accounts = Vec<(AccountId, Account)>;

impl Survey {
    /// Surveys the network from `heights` on, until it is quiet or has had long enough.
    async fn when_quiet(folder: &NetworkFolder, mut heights: Heights) -> Result<Self> {
        let deadline = Instant::now() + QUIET_TIMEOUT;
        loop {
            let survey = Self::take(&auditor(folder, heights)?).await?;
            if survey.is_quiet || Instant::now() >= deadline {
                return Ok(survey);
            }
            heights = survey.heights.iter().map(|(shard, height)| (shard, height + 1)).collect();
            sleep(QUIET_POLL).await;
        }
    }

    async fn take(client: &Client) -> Result<Self> {
        let network = Arc::clone(client.network());
        let (mut positions, mut accounts) = (Vec::new(), Vec::new());
        let downloads = stream::iter(network.shards()).map(|shard| download(client, shard));
        let mut shards = downloads.buffer_unordered(SHARDS_AT_ONCE);
        while let Some((position, mut more)) = shards.try_next().await? {
            positions.push(position);
            accounts.append(&mut more);
        }
        let totals = audit::reconcile(&network, &positions)?;
        accounts.par_sort_unstable_by_key(|&(id, _)| id);
        Ok(Self {
            heights: positions.iter().map(|position| (position.shard, position.height)).collect(),
            is_quiet: totals.in_flight == 0 && positions.iter().all(|p| p.undecided == 0),
            accounts,
        })
    }
}

async fn download(client: &Client, shard: ShardId) -> Result<(Position, Accounts)> {
    let ledger = client.state(shard).await?;
    spawn_blocking(move || Ok((ledger.position()?, ledger.accounts().collect()))).await?
}
