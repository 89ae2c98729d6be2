//! Asks every replica how it is, when someone wants to know and at most once a beat.

use std::{
    collections::VecDeque,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use tallyport_client::{Client, PulseWatch};
use tokio::sync::Mutex;

use crate::{
    picture::{Picture, TrendPoint},
    rates::Rates,
    sample::Sample,
    vigil::Vigil,
};

/// For how long a picture is shown to everyone who asks.
const BEAT: Duration = Duration::from_millis(800);

/// Rates are taken over at most this long.
const WINDOW: Duration = Duration::from_secs(6);

/// For how long rates are remembered.
const TREND_MS: u64 = 120_000;

pub struct Observer {
    client: Client,
    memory: Mutex<Memory>,
    pub vigil: Vigil,
}

#[derive(Default)]
struct Memory {
    /// The latest and those within a window of it, oldest first.
    samples: VecDeque<Sample>,
    watches: Vec<PulseWatch>,
    /// The count of the console's own pauses when those were set up.
    pauses: u64,
    trend: VecDeque<TrendPoint>,
    /// With when it was finished.
    picture: Option<(Instant, Arc<Picture>)>,
}

impl Observer {
    pub fn new(client: Client) -> Self {
        Self { client, memory: Mutex::default(), vigil: Vigil::new() }
    }

    pub async fn look(&self) -> Arc<Picture> {
        let mut memory = self.memory.lock().await;
        if let Some((_, fresh)) = memory.picture.as_ref().filter(|(at, _)| at.elapsed() < BEAT) {
            return fresh.clone();
        }
        let Memory { samples, watches, pauses, trend, picture } = &mut *memory;
        let mut take = async || {
            if mem::replace(pauses, self.vigil.pauses()) != *pauses {
                watches.fill_with(PulseWatch::default);
            }
            (Sample::take(&self.client, samples.back(), watches).await, *pauses)
        };
        let now = match take().await {
            (sample, pauses) if pauses == self.vigil.pauses() => sample,
            _ => take().await.0,
        };
        // Rates and backlogs are of the same shards at two times.
        samples.retain(|sample| sample.shards.len() == now.shards.len());
        let then = samples.iter().find(|sample| now.taken - sample.taken <= WINDOW);
        let rates = then.map(|then| Rates::of_each_shard(then, &now));
        trend.retain(|point| now.time_ms.saturating_sub(point.time_ms) <= TREND_MS);
        trend.extend(rates.iter().map(|rates| TrendPoint::new(now.time_ms, rates)));

        let drawn = Picture::draw(&now.network, samples, &now, rates.as_deref(), trend);
        samples.retain(|sample| now.taken - sample.taken <= WINDOW);
        samples.push_back(now);
        picture.insert((Instant::now(), Arc::new(drawn))).1.clone()
    }
}
