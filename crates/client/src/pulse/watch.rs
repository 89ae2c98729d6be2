//! A shard's pulse for someone who is asked about it often, and must usually answer at once.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use tallyport_protocol::ShardId;

use super::{PULSE_PATIENCE, Pulse};
use crate::Client;

/// The least time between two takings of the pulse, however often it is read.
const PAUSE: Duration = Duration::from_secs(1);

/// For how long a result stands. A reader who comes every second gets the next before then.
const LIFE: Duration = PULSE_PATIENCE.saturating_add(Duration::from_secs(2));

/// The latest result for one shard. Each read starts the next taking, so an unread watch costs nothing.
#[derive(Default)]
pub struct PulseWatch {
    latest: Option<Pulse>,
    /// When that result lapses.
    lapses: Duration,
    /// When the last taking began.
    asked: Duration,
    taking: Option<BoxFuture<'static, Option<Pulse>>>,
}

impl PulseWatch {
    /// The shard's pulse, or `None` if it is stalled. Waits only if the latest result has lapsed.
    pub async fn read(&mut self, client: &Client, shard: ShardId) -> Option<Pulse> {
        loop {
            let now = client.shared.clock.elapsed();
            self.collect();
            let has_lapsed = self.lapses <= now;
            let is_due = self.taking.is_none() && (has_lapsed || self.asked + PAUSE <= now);
            if is_due {
                let client = client.clone();
                self.asked = now;
                self.taking = Some(async move { client.pulse(shard).await.ok() }.boxed());
                // The first poll sends the questions.
                self.collect();
            }
            if let Some(taking) = self.taking.as_mut().filter(|_| has_lapsed) {
                let result = taking.await;
                self.record(result);
            }
            // A taking that an earlier read began may have lapsed already.
            if is_due || !has_lapsed {
                return self.latest;
            }
        }
    }

    fn collect(&mut self) {
        if let Some(result) = self.taking.as_mut().and_then(FutureExt::now_or_never) {
            self.record(result);
        }
    }

    fn record(&mut self, result: Option<Pulse>) {
        let took = if result.is_some() { Duration::ZERO } else { PULSE_PATIENCE };
        (self.latest, self.lapses, self.taking) = (result, self.asked + took + LIFE, None);
    }
}
