//! The one way in which a program asks replicas for amendments. What they answer proves itself.

use std::{collections::BTreeSet, thread, time::Duration};

use futures::{
    StreamExt,
    future::{join, join_all},
    stream::FuturesUnordered,
};
use rand::seq::SliceRandom;
use tallyport_client::{Client, Config, Credentials};
use tallyport_net::tcp;
use tallyport_protocol::{Enactment, LiveNetwork, Motion, Network, QUORUM, Replica, ShardId};
use tokio::time::timeout;

/// How many shards are asked, beside the homes of the keys that ask.
const SHARDS_ASKED: usize = 3;

/// How long the others are waited for once a quorum of one has answered. That one may lag, or be lost.
const GRACE: Duration = Duration::from_millis(200);

/// How long silent peers may delay a replica's start.
const START_PATIENCE: Duration = Duration::from_secs(1);

/// What came of asking.
#[derive(Default)]
pub struct Heard {
    /// How many replicas gave a sound answer.
    pub answers: usize,
    /// The true network, if it [overrules](Network::overrules) the one that asked.
    pub overruling: Option<Network>,
}

impl Heard {
    fn add(&mut self, other: Self) {
        self.answers += other.answers;
        self.overruling = self.overruling.take().or(other.overruling);
    }
}

/// Asks the homes of these keys, and a few shards at random. It blocks.
pub(super) fn ask(network: &LiveNetwork, keys: Vec<Credentials>) -> Heard {
    let home = |it: &Credentials| it.cooperatives.keys().find_map(|&id| network.shard_of(id));
    let homes = keys.iter().filter_map(home);
    let shards = BTreeSet::from_iter(a_few_shards(network, None).into_iter().chain(homes));
    block_on(async || {
        let connect = |it| Client::connect_unlisted(network.clone(), it, Config::default());
        let clients = Vec::from_iter(keys.into_iter().map(connect));
        let asked = shards.into_iter().map(|it| ask_shard(network, it, &clients));
        let (mut shards, mut heard) = (FuturesUnordered::from_iter(asked), Heard::default());
        while let Some(shard) = shards.next().await {
            let is_quorum = shard.answers >= QUORUM;
            heard.add(shard);
            if is_quorum {
                break;
            }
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
    let ask = async |it| timeout(START_PATIENCE, ask_shard(network, it, &[])).await;
    block_on(async || {
        let heard = ask(shard).await.unwrap_or_default();
        if heard.answers == 0 {
            join_all(a_few_shards(network, Some(shard)).into_iter().map(ask)).await;
        }
        heard
    });
}

/// Asks until a quorum has answered. `network` then has every amendment that the shard has executed,
/// since a quorum executed it too, and the two have a correct replica in common.
pub async fn ask_shard(network: &LiveNetwork, shard: ShardId, clients: &[Client]) -> Heard {
    let mut replicas = FuturesUnordered::new();
    for id in shard.replicas() {
        replicas.extend(network.replica(id).map(|it| ask_replica(network, it, clients)));
    }
    let mut heard = Heard::default();
    while heard.answers < QUORUM
        && let Some(replica) = replicas.next().await
    {
        heard.add(replica);
    }
    heard
}

/// Anyone can keep a replica too busy for a question without a key, so the `clients` ask as well.
async fn ask_replica(network: &LiveNetwork, replica: &Replica, clients: &[Client]) -> Heard {
    let statuses = join_all(clients.iter().map(|it| it.status(replica.id)));
    let (statuses, heard) = join(statuses, ask_without_a_key(network, replica)).await;
    heard.unwrap_or(Heard { answers: statuses.iter().any(Result::is_ok).into(), overruling: None })
}

async fn ask_without_a_key(network: &LiveNetwork, replica: &Replica) -> Option<Heard> {
    // The last amendment is asked for again, since the replica may have another under its number.
    let before = network.epochs().take(2).last()?;
    if let Some(news) = tcp::ask_for_news(before, replica).await.ok()? {
        if differs(network, &news) {
            let all = tcp::ask_for_news(network.first(), replica).await.ok()??;
            return Some(Heard { answers: 0, overruling: Some(overruling(network, &all)?) });
        }
        network.learn(&news, &mut rand::rng()).ok()?;
    }
    Some(Heard { answers: 1, overruling: None })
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
