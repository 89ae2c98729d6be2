//! Asks every replica how it is, when someone wants to know and at most once a beat.

use std::{
    collections::VecDeque,
    iter::zip,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::{join, join_all};
use tallyport_client::{
    Client, Pulse, PulseWatch,
    health::{ShardHealth, survey},
    unix_ms,
};
use tallyport_protocol::{Header, ShardId, StreamHead};
use tokio::sync::Mutex;

use crate::{
    picture::{Picture, TrendPoint},
    rates::Rates,
};

/// For how long a picture is shown to everyone who asks.
const BEAT: Duration = Duration::from_millis(800);

/// Rates are taken over at most this long.
const WINDOW: Duration = Duration::from_secs(6);

/// For how long rates are remembered.
const TREND_MS: u64 = 120_000;

/// One round of answers.
pub struct Sample {
    pub taken: Instant,
    pub time_ms: u64,
    pub shards: Vec<ShardHealth>,
    /// Each shard's, unless it is stalled.
    pub pulses: Vec<Option<Pulse>>,
    /// Each shard's highest tip in this round or any before it.
    pub tips: Vec<Option<Arc<Tip>>>,
}

impl Sample {
    pub fn tip(&self, shard: ShardId) -> Option<&Header> {
        self.tips[shard.index()].as_ref().map(|tip| &tip.header)
    }
}

/// A certified header, and the stream heads that it proves.
pub struct Tip {
    pub header: Header,
    pub streams: Vec<StreamHead>,
}

pub struct Observer {
    client: Client,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    /// The latest and those within a window of it, oldest first.
    samples: VecDeque<Sample>,
    watches: Vec<PulseWatch>,
    trend: VecDeque<TrendPoint>,
    /// With when it was finished.
    picture: Option<(Instant, Arc<Picture>)>,
}

impl Observer {
    pub fn new(client: Client) -> Self {
        let watches = client.network().shards().map(|_| PulseWatch::default()).collect();
        Self { client, memory: Mutex::new(Memory { watches, ..Memory::default() }) }
    }

    pub async fn look(&self) -> Arc<Picture> {
        let mut memory = self.memory.lock().await;
        if let Some((_, fresh)) = memory.picture.as_ref().filter(|(at, _)| at.elapsed() < BEAT) {
            return fresh.clone();
        }
        let Memory { samples, watches, trend, picture } = &mut *memory;
        let now = self.sample(samples.back(), watches).await;
        let then = samples.iter().find(|sample| now.taken - sample.taken <= WINDOW);
        let rates = then.map(|then| Rates::of_each_shard(then, &now));
        trend.retain(|point| now.time_ms.saturating_sub(point.time_ms) <= TREND_MS);
        trend.extend(rates.iter().map(|rates| TrendPoint::new(now.time_ms, rates)));

        let drawn = Picture::draw(self.client.network(), samples, &now, rates.as_deref(), trend);
        samples.retain(|sample| now.taken - sample.taken <= WINDOW);
        samples.push_back(now);
        picture.insert((Instant::now(), Arc::new(drawn))).1.clone()
    }

    async fn sample(&self, last: Option<&Sample>, watches: &mut [PulseWatch]) -> Sample {
        let (taken, time_ms) = (Instant::now(), unix_ms());
        let watches = zip(watches, self.client.network().shards());
        let pulses = watches.map(|(watch, shard)| watch.read(&self.client, shard));
        let (shards, pulses) = join(survey(&self.client), join_all(pulses)).await;
        let highest = |shard: &ShardHealth| {
            let whole = shard.statuses().filter(|status| !status.streams.is_empty());
            let told = whole.filter_map(|status| Some((&status.tip.as_ref()?.header, status)));
            let told = told.max_by_key(|(header, _)| header.height).map(|(header, status)| {
                Arc::new(Tip { header: header.clone(), streams: status.streams.clone() })
            });
            let known = last.and_then(|last| last.tips[shard.shard.index()].clone());
            told.into_iter().chain(known).max_by_key(|tip| tip.header.height)
        };
        Sample { taken, time_ms, tips: shards.iter().map(highest).collect(), shards, pulses }
    }
}
