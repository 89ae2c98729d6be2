//! Every cooperative follows its feed, through the client that sends its transfers or its gateway.

use std::{collections::BTreeMap, fmt, thread, time::Duration};

use anyhow::{Context, Result};
use futures::future::{JoinAll, join_all, try_join_all};
use serde::Serialize;
use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Error, Heights, unix_ms};
use tallyport_protocol::{self as protocol, CooperativeId};
use tokio::{
    sync::{oneshot, watch},
    task::JoinHandle,
    time::sleep,
};

use super::{
    gateways::{Directory, Door, Feed},
    load::new_runtime,
    survey,
};
use crate::{
    check::{Kind, Verdict},
    entries::Entry,
    translate::entry,
};

/// The pause before a replica that is a little behind is asked again.
const PAUSE: Duration = Duration::from_millis(50);

/// How the feeds kept up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Following {
    /// How many entries they gave.
    pub entries: usize,
    /// The median time from an entry's block time until its cooperative had verified it.
    pub lag_ms_p50: u32,
    /// The 99th percentile of that.
    pub lag_ms_p99: u32,
}

/// The feeds of one run. They stop when this is dropped.
pub struct Followers {
    /// Where each begins, until a client has taken it on.
    unhosted: BTreeMap<CooperativeId, u64>,
    end: watch::Sender<Option<Heights>>,
    heard: Vec<(CooperativeId, oneshot::Receiver<Result<Heard>>)>,
}

/// What one cooperative has heard.
struct Heard {
    cursor: u64,
    entries: Vec<Entry>,
    lags_ms: Vec<u32>,
}

impl Followers {
    /// Each feed will begin after the latest entry that there is at these heights, or later.
    pub async fn prepare(folder: &NetworkFolder, heights: Heights) -> Result<Self> {
        let auditor = survey::auditor(folder, heights)?;
        let cooperatives = 0..auditor.network().manifest().cooperatives.len() as u32;
        let mut unhosted = BTreeMap::new();
        for cooperative in cooperatives.map(CooperativeId) {
            let statement = auditor.statement(cooperative, u64::MAX).await;
            unhosted.insert(cooperative, statement.context("no feed could be opened")?.latest);
        }
        Ok(Self { unhosted, end: watch::Sender::new(None), heard: Vec::new() })
    }

    /// The cooperatives that no client has taken on.
    pub fn unhosted(&self) -> impl Iterator<Item = CooperativeId> {
        self.unhosted.keys().copied()
    }

    /// Starts, on the current runtime, those of these cooperatives' feeds that nobody follows yet.
    /// The future resolves when they have all ended.
    pub fn host<'a>(
        &mut self,
        cooperatives: impl Iterator<Item = (CooperativeId, &'a Client)>,
    ) -> JoinAll<JoinHandle<()>> {
        let mut tasks = Vec::new();
        for (cooperative, client) in cooperatives {
            let Some(cursor) = self.unhosted.remove(&cooperative) else { continue };
            let (client, end) = (client.clone(), self.end.subscribe());
            let (done, is_done) = oneshot::channel();
            self.heard.push((cooperative, is_done));
            tasks.push(tokio::spawn(async move {
                let _ = done.send(follow(&client, cooperative, cursor, end).await);
            }));
        }
        join_all(tasks)
    }

    /// Starts every feed at its cooperative's gateway, on a thread of their own.
    pub fn through(&mut self, directory: &Directory, auditor: &Client) -> Result<()> {
        let mut feeds = Vec::new();
        for (cooperative, cursor) in std::mem::take(&mut self.unhosted) {
            let door = Door::new(&directory[&cooperative.0][0])?;
            let (done, is_done) = oneshot::channel();
            self.heard.push((cooperative, is_done));
            feeds.push((door, cooperative, cursor, self.end.subscribe(), done));
        }
        let (runtime, auditor) = (new_runtime()?, auditor.clone());
        thread::Builder::new().name("feeds".to_owned()).spawn(move || {
            let feeds = feeds.into_iter().map(async |(door, cooperative, cursor, end, done)| {
                _ = done.send(follow_gateway(&door, &auditor, cooperative, cursor, end).await);
            });
            runtime.block_on(join_all(feeds));
        })?;
        Ok(())
    }

    /// Lets every feed reach these heights, and returns all that they said.
    pub async fn finish(
        self,
        heights: Heights,
        verdict: &mut Verdict,
    ) -> Result<(Vec<Entry>, Following)> {
        self.end.send_replace(Some(heights));
        let (cooperatives, heard): (Vec<_>, Vec<_>) = self.heard.into_iter().unzip();
        let heard = try_join_all(heard).await.context("a client failed")?;
        let (mut entries, mut lags_ms) = (Vec::new(), Vec::new());
        for (cooperative, heard) in cooperatives.into_iter().zip(heard) {
            match heard {
                Ok(heard) => {
                    entries.extend(heard.entries);
                    lags_ms.extend(heard.lags_ms);
                }
                Err(error) => {
                    verdict
                        .add(Kind::WrongFeed, format_args!("cooperative {cooperative}: {error:#}"));
                }
            }
        }
        lags_ms.sort_unstable();
        let [lag_ms_p50, lag_ms_p99] =
            [50, 99].map(|percent| lags_ms.get(lags_ms.len() * percent / 100).map_or(0, |ms| *ms));
        let following = Following { entries: entries.len(), lag_ms_p50, lag_ms_p99 };
        Ok((entries, following))
    }
}

/// Follows a feed until the run ends, and then pages through whatever is left.
async fn follow(
    client: &Client,
    cooperative: CooperativeId,
    cursor: u64,
    mut end: watch::Receiver<Option<Heights>>,
) -> Result<Heard> {
    let mut heard = Heard { cursor, entries: Vec::new(), lags_ms: Vec::new() };
    let mut feed = client.feed(cooperative, cursor)?;
    loop {
        tokio::select! {
            statement = feed.next() => match statement {
                Ok(statement) => heard.take(&statement.entries),
                Err(Error::Unavailable(_)) => {}
                Err(error) => return Err(error.into()),
            },
            _ = end.changed() => break,
        }
    }
    let Some(heights) = end.borrow().clone() else { return Ok(heard) };
    loop {
        let statement = client.statement(cooperative, heard.cursor).await?;
        heard.take(&statement.entries);
        if statement.height < height_of(client, cooperative, &heights) {
            sleep(PAUSE).await;
        } else if heard.cursor >= statement.latest {
            return Ok(heard);
        }
    }
}

/// The same at a gateway. The auditor says where the feed ends.
async fn follow_gateway(
    door: &Door,
    auditor: &Client,
    cooperative: CooperativeId,
    cursor: u64,
    mut end: watch::Receiver<Option<Heights>>,
) -> Result<Heard> {
    let mut heard = Heard { cursor, entries: Vec::new(), lags_ms: Vec::new() };
    let mut feed = Feed::new(door, cursor);
    let mut keep = |entry, time_ms| {
        heard.entries.push(entry);
        heard.lags_ms.push(unix_ms().saturating_sub(time_ms) as u32);
    };
    loop {
        tokio::select! {
            more = feed.next(&mut keep) => more?,
            _ = end.changed() => break,
        }
    }
    let heights = end.borrow().clone();
    if let Some(heights) = heights {
        feed.reach(latest_entry(auditor, cooperative, &heights).await?, &mut keep).await?;
    }
    Ok(heard)
}

/// The number of a cooperative's latest entry, at these heights or later.
pub async fn latest_entry(
    auditor: &Client,
    cooperative: CooperativeId,
    heights: &Heights,
) -> Result<u64> {
    loop {
        let statement = auditor.statement(cooperative, u64::MAX).await?;
        if statement.height >= height_of(auditor, cooperative, heights) {
            return Ok(statement.latest);
        }
        sleep(PAUSE).await;
    }
}

/// The height of a cooperative's present shard, as its statements count that.
fn height_of(client: &Client, cooperative: CooperativeId, heights: &Heights) -> u64 {
    let network = client.network();
    let shard = network.shard_of(cooperative).expect("it has a feed");
    network.height_in(cooperative, network.epoch(), heights.get(shard))
}

impl Heard {
    fn take(&mut self, entries: &[protocol::Entry]) {
        let now_ms = unix_ms();
        self.cursor = entries.last().map_or(self.cursor, |last| last.number);
        self.entries.extend(entries.iter().map(entry));
        self.lags_ms.extend(entries.iter().map(|each| now_ms.saturating_sub(each.time_ms) as u32));
    }
}

impl fmt::Display for Following {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { entries, lag_ms_p50, lag_ms_p99 } = self;
        let lag =
            format_args!("p50 {lag_ms_p50} ms and p99 {lag_ms_p99} ms after their block's time");
        writeln!(f, "feeds       {entries} entries, verified {lag}")
    }
}
