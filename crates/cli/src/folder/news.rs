//! The one way in which a program asks replicas for amendments, rekeys and fences. What they answer proves itself.
//!
//! It needs no key. A replica's summary nearly always shows that there is nothing to fetch. If there is, or if the
//! replica's wire has no summary, the folder's keys ask as well: anyone can keep a replica too busy for a question without one.

use std::{collections::BTreeSet, sync::OnceLock, thread, time::Duration};

use futures::{
    StreamExt,
    future::{join, join_all},
    stream::FuturesUnordered,
};
use rand::seq::SliceRandom;
use tallyport_client::{Client, Config, Credentials};
use tallyport_net::tcp::Inquiry;
use tallyport_protocol::{
    CertifiedBooks, Enactment, LiveNetwork, Motion, Network, QUORUM, Replica, ReplicaId, ShardId,
};
use tokio::time::timeout;

use super::NetworkFolder;

/// How many shards are asked, beside the home of a key in the folder.
const SHARDS_ASKED: usize = 3;

/// How long the others are waited for once a quorum of one has answered. That one may lag, or be lost.
const GRACE: Duration = Duration::from_millis(200);

/// How long silent replicas may delay a start.
pub(super) const START_PATIENCE: Duration = Duration::from_secs(1);

/// How many of a folder's keys are tried, one after the other. Any may have been replaced elsewhere.
const KEYS_TRIED: usize = 17;

/// How long they have with one replica, all together.
const KEYS_PATIENCE: Duration = Duration::from_secs(3);

/// What came of asking.
#[derive(Default)]
pub struct Heard {
    /// How many replicas gave a sound answer.
    pub answers: usize,
    /// Whether a quorum of one shard did. The network then has every amendment that the shard has executed,
    /// since a quorum executed it too, and the two have a correct replica in common.
    pub is_current: bool,
    /// How many sent a summary, and so would have shown a fence.
    pub summaries: usize,
    /// The headers that they showed, which have not been checked.
    pub fences: Vec<CertifiedBooks>,
    /// The true network, if it [overrules](Network::overrules) the one that asked.
    pub overruling: Option<Network>,
}

impl Heard {
    fn add(&mut self, other: Self) {
        self.answers += other.answers;
        self.is_current |= other.is_current;
        self.summaries += other.summaries;
        self.fences.extend(other.fences);
        self.overruling = self.overruling.take().or(other.overruling);
    }
}

/// A folder's keys, each alone. None is read or dials until it is needed.
#[derive(Default)]
struct Keys<'a> {
    folder: Option<&'a NetworkFolder>,
    clients: OnceLock<Vec<(Credentials, OnceLock<Client>)>>,
}

impl Keys<'_> {
    /// Whether the replica has answered on a link, and so has told all that it knows.
    async fn ask(&self, replica: ReplicaId) -> bool {
        let Some(folder) = self.folder else { return false };
        let network = folder.live_network();
        let is_replaced =
            |it: &Credentials| it.cooperatives.keys().any(|&id| folder.replaced_key(id).is_some());
        let keys = folder.each_key_at_hand().filter(|it| !is_replaced(it)).take(KEYS_TRIED);
        let clients = self.clients.get_or_init(|| keys.map(|it| (it, OnceLock::new())).collect());
        for (key, client) in clients {
            let connect =
                || Client::connect_unlisted(network.clone(), key.clone(), Config::default());
            let client = client.get_or_init(connect);
            if client.status(replica).await.is_ok() {
                // Other cooperatives' rekeys take a second round trip.
                return client.status(replica).await.is_ok();
            }
        }
        false
    }
}

/// Asks the home of a key in the folder, and a few shards at random. It blocks, for `patience` at most.
pub(super) fn ask(folder: &NetworkFolder, patience: Duration) -> Heard {
    let network = folder.live_network();
    let home = folder.cooperatives_at_hand().find_map(|id| network.shard_of(id));
    let shards = BTreeSet::from_iter(a_few_shards(network, None).into_iter().chain(home));
    block_on(async || {
        let keys = Keys { folder: Some(folder), ..Keys::default() };
        let asked = shards.into_iter().map(|it| ask_with(network, it, &keys, patience));
        let (mut shards, mut heard) = (FuturesUnordered::from_iter(asked), Heard::default());
        while !heard.is_current
            && let Some(shard) = shards.next().await
        {
            heard.add(shard);
        }
        while let Ok(Some(shard)) = timeout(GRACE, shards.next()).await {
            heard.add(shard);
        }
        heard
    })
}

/// Some that are not halted, at random.
fn a_few_shards(network: &Network, except: Option<ShardId>) -> Vec<ShardId> {
    let is_fit = |it: &ShardId| !network.is_halted(*it) && Some(*it) != except;
    let mut shards = Vec::from_iter(network.shards().filter(is_fit));
    shards.shuffle(&mut rand::rng());
    shards.truncate(SHARDS_ASKED);
    shards
}

/// Asks the peers of a replica that is about to start, and failing those other shards, since all may have moved. It blocks.
pub fn ask_peers(network: &LiveNetwork, shard: ShardId) {
    let ask = async |it| ask_with(network, it, &Keys::default(), START_PATIENCE).await;
    block_on(async || {
        let heard = ask(shard).await;
        if heard.answers == 0 {
            join_all(a_few_shards(network, Some(shard)).into_iter().map(ask)).await;
        }
        heard
    });
}

/// Asks one shard, without any key, until a quorum has answered.
pub async fn ask_shard(network: &LiveNetwork, shard: ShardId) -> Heard {
    ask_with(network, shard, &Keys::default(), Duration::MAX).await
}

async fn ask_with(
    network: &LiveNetwork,
    shard: ShardId,
    keys: &Keys<'_>,
    patience: Duration,
) -> Heard {
    let (mut replicas, mut heard) = (FuturesUnordered::new(), Heard::default());
    for id in shard.replicas() {
        replicas.extend(network.replica(id).map(|it| ask_replica(network, it, keys)));
    }
    let asking = async {
        while heard.answers < QUORUM
            && let Some(replica) = replicas.next().await
        {
            heard.add(replica);
        }
    };
    _ = timeout(patience, asking).await;
    Heard { is_current: heard.answers >= QUORUM, ..heard }
}

async fn ask_replica(network: &LiveNetwork, replica: &Replica, keys: &Keys<'_>) -> Heard {
    let Ok(inquiry) = Inquiry::open(network, replica).await else { return Heard::default() };
    let summary = inquiry.summary.as_ref();
    let mut heard = Heard {
        summaries: summary.is_some().into(),
        fences: Vec::from_iter(summary.and_then(|it| it.fence.clone())),
        ..Heard::default()
    };
    if summary
        .is_some_and(|it| it.has_no_other_amendment(network) && it.has_no_other_rekey(network))
    {
        return Heard { answers: 1, ..heard };
    }
    let linking = timeout(KEYS_PATIENCE, keys.ask(replica.id));
    let (is_linked, fetched) = join(linking, fetch(network, replica, inquiry)).await;
    let answers = (is_linked == Ok(true)).into();
    heard.add(fetched.unwrap_or(Heard { answers, ..Heard::default() }));
    heard
}

async fn fetch(network: &LiveNetwork, replica: &Replica, inquiry: Inquiry<'_>) -> Option<Heard> {
    let open = async || Inquiry::open(network, replica).await.ok();
    let summary = inquiry.summary.as_ref();
    let lacks_rekey = summary.is_some_and(|it| !it.has_no_other_rekey(network));
    // The last amendment is asked for again, since the replica may have another under its number.
    let before = network.epochs().take(2).last()?;
    if !summary.is_some_and(|it| it.has_no_other_amendment(network))
        && let Some(news) = inquiry.amendments(before).await.ok()?
    {
        if differs(network, &news) {
            let all = open().await?.amendments(network.first()).await.ok()??;
            let overruling = Some(overruling(network, &all)?);
            return Some(Heard { overruling, ..Heard::default() });
        }
        network.learn(&news, &mut rand::rng()).ok()?;
    }
    if lacks_rekey {
        network.learn_rekeys(&open().await?.rekeys().await.ok()?).ok()?;
    }
    Some(Heard { answers: 1, ..Heard::default() })
}

/// The network that a list of all the amendments proves, if that overrules this one.
pub(super) fn overruling(network: &Network, all: &Enactment) -> Option<Network> {
    let proved = differs(network, all).then(|| network.first().enacted(all, &mut rand::rng()));
    proved?.ok().filter(|it| it.overrules(network))
}

fn differs(network: &Network, news: &Enactment) -> bool {
    let mut motions = news.amendments.iter().map(|it| &it.motion);
    motions.any(|it| network.at(it.number).is_ok_and(|own| own.amendment_digest() != it.digest()))
}

/// On a thread of its own, since the caller may be inside a runtime, which cannot run another.
fn block_on(ask: impl AsyncFnOnce() -> Heard + Send) -> Heard {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let heard = runtime.block_on(ask());
        runtime.shutdown_background();
        Some(heard)
    };
    thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, run).ok()?.join().ok()?)
        .unwrap_or_default()
}
