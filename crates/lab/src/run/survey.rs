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
use tallyport_protocol::{Account, AccountId, CooperativeId, FAULTS, ShardId, wire};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    balances::{Balance, Opening},
    check::{Kind, Verdict},
    history::Record,
    moves::Move,
    translate,
};

/// How long holds may take to end after the last answer.
const QUIET_TIMEOUT: Duration = Duration::from_secs(15);
const QUIET_POLL: Duration = Duration::from_millis(250);

/// How many shards are downloaded and checked at once.
const SHARDS_AT_ONCE: usize = 8;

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

/// Where cooperatives have gone, and after which blocks.
pub async fn moves(auditor: &Client) -> Result<Vec<Move>> {
    let (network, mut moves) = (auditor.network(), Vec::new());
    for cooperative in 0..network.manifest().cooperatives.len() as u32 {
        let (id, mut departures) = (CooperativeId(cooperative), Vec::new());
        let later = &network.stays(id)[1..];
        while departures.len() < later.len() {
            departures = auditor.statement(id, u64::MAX).await?.departures;
        }
        let each = later.iter().zip(departures);
        moves.extend(each.map(|(stay, it)| Move {
            cooperative,
            to: stay.shard.0,
            last_height: it.height,
        }));
    }
    Ok(moves)
}

/// The accounts of a network that has no traffic, and the heights that they are as of.
pub async fn opening(folder: &NetworkFolder, auditor: &Client) -> Result<(Opening, Heights)> {
    let survey = Survey::when_quiet(folder, tips(auditor).await, translate::start).await?;
    ensure!(survey.is_quiet, "the network has other traffic, so no run could be checked");
    let mut starts = survey.rows;
    starts.par_sort_unstable_by_key(|start| start.account);
    Ok((Opening::Recorded(starts), survey.heights))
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
    let row = |account| Some(translate::balance(account));
    let mut balances = match Survey::when_quiet(folder, heights, row).await {
        Ok(survey) => survey.rows,
        Err(error) => {
            verdict.add(Kind::Audit, format_args!("{error:#}"));
            Vec::new()
        }
    };
    balances.par_sort_unstable_by_key(|balance| balance.account);
    (balances, verdict)
}

/// Every account, from states that match their certified roots and reconcile with each other.
struct Survey<Row> {
    /// The blocks that it is as of.
    heights: Heights,
    /// Whether no transfer was undecided and no money in flight.
    is_quiet: bool,
    /// In no order.
    rows: Vec<Row>,
}

/// What is kept of an account. Only one copy of half a billion fits in memory.
type ToRow<Row> = fn((AccountId, Account)) -> Option<Row>;

impl<Row: Send + 'static> Survey<Row> {
    /// Surveys the network from `heights` on, until it is quiet or has had long enough.
    async fn when_quiet(
        folder: &NetworkFolder,
        mut heights: Heights,
        row: ToRow<Row>,
    ) -> Result<Self> {
        let deadline = Instant::now() + QUIET_TIMEOUT;
        loop {
            let survey = Self::take(&auditor(folder, heights)?, row).await?;
            if survey.is_quiet || Instant::now() >= deadline {
                return Ok(survey);
            }
            heights = survey.heights.iter().map(|(shard, height)| (shard, height + 1)).collect();
            sleep(QUIET_POLL).await;
        }
    }

    async fn take(client: &Client, row: ToRow<Row>) -> Result<Self> {
        let network = Arc::clone(client.network());
        let (mut positions, mut parts) = (Vec::new(), Vec::new());
        let downloads = stream::iter(network.shards()).map(|shard| download(client, shard, row));
        let mut shards = downloads.buffer_unordered(SHARDS_AT_ONCE);
        while let Some((position, part)) = shards.try_next().await? {
            positions.push(position);
            parts.push(part);
        }
        let totals = audit::reconcile(&network, &positions)?;
        let mut rows = Vec::with_capacity(parts.iter().map(Vec::len).sum());
        parts.into_iter().for_each(|part| rows.extend(part));
        Ok(Self {
            heights: positions.iter().map(|position| (position.shard, position.height)).collect(),
            is_quiet: totals.in_flight == 0 && positions.iter().all(|p| p.undecided == 0),
            rows,
        })
    }
}

async fn download<Row: Send + 'static>(
    client: &Client,
    shard: ShardId,
    row: ToRow<Row>,
) -> Result<(Position, Vec<Row>)> {
    let ledger = tallyport_audit::state(client, shard).await?;
    spawn_blocking(move || Ok((ledger.position()?, ledger.accounts().filter_map(row).collect())))
        .await?
}
