//! Callers of one client share their takings of a shard's pulse.
//!
//! A replica keeps eight of a client's questions, and drops the oldest. So while any taking is under way, the
//! next begins only [`SPACING`] after the last, and none is displaced within its [patience](super::PULSE_PATIENCE).
//!
//! A caller joins only a taking whose questions have yet to be sent. The block of an earlier one may be
//! older than what the caller must see.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use tallyport_protocol::ShardId;

use super::Pulse;
use crate::{Client, clock::Moment};

const SPACING: Duration = Duration::from_secs(1);

/// How often a taking that waits looks whether the others have ended.
const PAUSE: Duration = Duration::from_millis(20);

type Taking = BoxFuture<'static, Option<Pulse>>;

/// Those of each shard.
#[derive(Default)]
pub struct Takings(Mutex<BTreeMap<ShardId, Queue>>);

#[derive(Default)]
struct Queue {
    /// The one that has yet to begin, while any caller waits for it.
    next: Option<WeakShared<Taking>>,
    /// Each one that is under way has a clone of this.
    under_way: Arc<()>,
    /// When the last began.
    began: Moment,
}

impl Takings {
    fn with<T>(&self, shard: ShardId, act: impl FnOnce(&mut Queue) -> T) -> T {
        act(self.0.lock().expect("nothing panics with the lock").entry(shard).or_default())
    }
}

impl Queue {
    /// Lets the next one begin, if it is its turn. It is under way until it drops the result.
    fn begin(&mut self, now: Moment) -> Option<Arc<()>> {
        (Arc::strong_count(&self.under_way) == 1 || self.began + SPACING <= now).then(|| {
            (self.next, self.began) = (None, now);
            self.under_way.clone()
        })
    }
}

impl Client {
    pub(super) fn next_taking(&self, shard: ShardId) -> Shared<Taking> {
        self.takings.with(shard, |queue| {
            queue.next.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let taking = self.clone().take_in_turn(shard).boxed().shared();
                queue.next = taking.downgrade();
                taking
            })
        })
    }

    async fn take_in_turn(self, shard: ShardId) -> Option<Pulse> {
        let clock = &self.shared.clock;
        loop {
            match self.takings.with(shard, |queue| queue.begin(clock.elapsed())) {
                Some(_under_way) => return self.take_pulse(shard).await,
                None => clock.sleep_until(clock.elapsed() + PAUSE).await,
            }
        }
    }
}
