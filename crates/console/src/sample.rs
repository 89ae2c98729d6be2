//! What every replica says at one moment, and each shard's pulse.
//!
//! The console's own links close when one of its keys is replaced, and a pulse that has failed stands for a while. Neither
//! says anything of the shards, so bad news is asked for again before it is shown.

use std::{
    iter::zip,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::{join, join_all};
use tallyport_client::{
    Client, PULSE_PATIENCE, Pulse, PulseWatch,
    health::{ShardHealth, survey},
    unix_ms,
};
use tallyport_protocol::{Header, Network, QUORUM, ShardId, StreamHead};
use tokio::time::sleep;

/// The pause before replicas whose links have closed are asked again. A link rests for half of that.
const REDIAL: Duration = Duration::from_millis(200);

/// For how long that goes on while they turn the console away. It drops a replaced key sooner.
const REDIAL_PATIENCE: Duration = Duration::from_secs(3);

/// One round of answers.
pub struct Sample {
    /// A network that has just the shards that were asked.
    pub network: Arc<Network>,
    pub taken: Instant,
    pub time_ms: u64,
    pub shards: Vec<ShardHealth>,
    /// Each shard's, unless it is stalled.
    pub pulses: Vec<Option<Pulse>>,
    /// Whether each makes blocks, and yet has had no pulse at a second asking.
    are_stalled: Vec<bool>,
    /// Each shard's highest tip in this round or any before it.
    pub tips: Vec<Option<Arc<Tip>>>,
}

impl Sample {
    pub async fn take(client: &Client, last: Option<&Self>, watches: &mut Vec<PulseWatch>) -> Self {
        let (taken, time_ms) = (Instant::now(), unix_ms());
        let asked = client.network();
        watches.resize_with(asked.shards().len(), PulseWatch::default);
        let pulses = zip(&mut *watches, asked.shards()).map(|(watch, it)| watch.read(client, it));
        let (mut shards, pulses) = join(survey_patiently(client, last), join_all(pulses)).await;
        // A shard that was added meanwhile is left to the next round.
        shards.truncate(pulses.len());
        let is_prompt = taken.elapsed() < PULSE_PATIENCE;
        let confirm =
            async |((watch, pulse), health): ((&mut PulseWatch, Option<_>), &ShardHealth)| {
                let place = health.shard.index();
                let is_stalled = last.is_some_and(|it| it.are_stalled.get(place) == Some(&true));
                let before = last.and_then(|it| it.shards.get(place)?.height());
                let moves = health.voting() >= QUORUM && health.height() > before;
                if pulse.is_some() || is_stalled || !moves || !is_prompt {
                    return (pulse, pulse.is_none() && is_stalled && moves);
                }
                *watch = PulseWatch::default();
                let pulse = watch.read(client, health.shard).await;
                (pulse, pulse.is_none())
            };
        let confirmed = join_all(zip(zip(watches, pulses), &shards).map(confirm)).await;
        let (pulses, are_stalled): (Vec<_>, _) = confirmed.into_iter().unzip();
        let is_as_asked = |it: &&Arc<Network>| it.shards().len() == pulses.len();
        let network = Some(client.network()).filter(is_as_asked).unwrap_or(asked).clone();
        let highest = |shard: &ShardHealth| {
            let whole = shard.statuses().filter(|status| !status.streams.is_empty());
            let told = whole.filter_map(|status| Some((&status.tip.as_ref()?.header, status)));
            let told = told.max_by_key(|(header, _)| header.height).map(|(header, status)| {
                Arc::new(Tip { header: header.clone(), streams: status.streams.clone() })
            });
            let known = last.and_then(|last| last.tips.get(shard.shard.index())?.clone());
            told.into_iter().chain(known).max_by_key(|tip| tip.header.height)
        };
        Self {
            network,
            taken,
            time_ms,
            tips: shards.iter().map(highest).collect(),
            shards,
            pulses,
            are_stalled,
        }
    }

    pub fn tip(&self, shard: ShardId) -> Option<&Header> {
        self.tips[shard.index()].as_ref().map(|tip| &tip.header)
    }
}

/// Surveys again if fewer replicas answer than last time, and goes on while they turn the console away.
async fn survey_patiently(client: &Client, last: Option<&Sample>) -> Vec<ShardHealth> {
    let answers = |shards: &[ShardHealth]| shards.iter().flat_map(ShardHealth::statuses).count();
    let (began, before) = (Instant::now(), last.map_or(0, |it| answers(&it.shards)));
    let (mut shards, mut refusals) = (survey(client).await, None);
    // A replica that was waited for is silent, and has not hung up.
    let is_prompt = began.elapsed() < REDIAL_PATIENCE / 2;
    while answers(&shards) < before
        && is_prompt
        && began.elapsed() < REDIAL_PATIENCE
        && refusals.replace(client.refusals()) != Some(client.refusals())
    {
        sleep(REDIAL).await;
        shards = survey(client).await;
    }
    shards
}

/// A certified header, and the stream heads that it proves.
pub struct Tip {
    pub header: Header,
    pub streams: Vec<StreamHead>,
}
