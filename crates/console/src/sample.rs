//! What every replica says at one moment, and each shard's pulse.

use std::{iter::zip, sync::Arc, time::Instant};

use futures::future::{join, join_all};
use tallyport_client::{
    Client, Pulse, PulseWatch,
    health::{ShardHealth, survey},
    unix_ms,
};
use tallyport_protocol::{Header, Network, ShardId, StreamHead};

/// One round of answers.
pub struct Sample {
    /// A network that has just the shards that were asked.
    pub network: Arc<Network>,
    pub taken: Instant,
    pub time_ms: u64,
    pub shards: Vec<ShardHealth>,
    /// Each shard's, unless it is stalled.
    pub pulses: Vec<Option<Pulse>>,
    /// Each shard's highest tip in this round or any before it.
    pub tips: Vec<Option<Arc<Tip>>>,
}

impl Sample {
    pub async fn take(client: &Client, last: Option<&Self>, watches: &mut Vec<PulseWatch>) -> Self {
        let (taken, time_ms) = (Instant::now(), unix_ms());
        let asked = client.network();
        watches.resize_with(asked.shards().len(), PulseWatch::default);
        let watches = zip(watches, asked.shards());
        let pulses = watches.map(|(watch, shard)| watch.read(client, shard));
        let (mut shards, pulses) = join(survey(client), join_all(pulses)).await;
        // A shard that was added meanwhile is left to the next round.
        shards.truncate(pulses.len());
        let is_as_asked = |it: &&Arc<Network>| it.shards().len() == pulses.len();
        let network = Some(client.network()).filter(is_as_asked).unwrap_or(asked).clone();
        if shards.iter().all(|it| it.statuses().next().is_none()) {
            // One of the keys may have been replaced, which is told only on a link.
            client.doubt_network();
        }
        let highest = |shard: &ShardHealth| {
            let whole = shard.statuses().filter(|status| !status.streams.is_empty());
            let told = whole.filter_map(|status| Some((&status.tip.as_ref()?.header, status)));
            let told = told.max_by_key(|(header, _)| header.height).map(|(header, status)| {
                Arc::new(Tip { header: header.clone(), streams: status.streams.clone() })
            });
            let known = last.and_then(|last| last.tips.get(shard.shard.index())?.clone());
            told.into_iter().chain(known).max_by_key(|tip| tip.header.height)
        };
        Self { network, taken, time_ms, tips: shards.iter().map(highest).collect(), shards, pulses }
    }

    pub fn tip(&self, shard: ShardId) -> Option<&Header> {
        self.tips[shard.index()].as_ref().map(|tip| &tip.header)
    }
}

/// A certified header, and the stream heads that it proves.
pub struct Tip {
    pub header: Header,
    pub streams: Vec<StreamHead>,
}
