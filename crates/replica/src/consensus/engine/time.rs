//! The engine's clock, by which we choose when its views time out.
//!
//! The engine has no call for giving up on a view, so it is given timeouts of days, and its clock
//! leaps past them on demand. Otherwise that clock follows the monotonic one, so its retries keep
//! their pace and setting the date does not disturb it.

use std::{
    future::poll_fn,
    mem,
    sync::Arc,
    task::{Poll, Waker},
    time::{Duration, SystemTime},
};

use commonware_utils::sync::Mutex;
use futures::FutureExt;
use tallyport_net::Clock;

/// A wait at least this long ends only by a leap, so it needs no timer.
pub(super) const FOR_EVER: Duration = Duration::from_secs(86_400);

#[derive(Clone)]
pub(super) struct Time {
    clock: Arc<dyn Clock>,
    leaps: Arc<Mutex<Leaps>>,
}

#[derive(Default)]
struct Leaps {
    total: Duration,
    /// One for each of the engine's tasks that sleeps.
    sleepers: Vec<Waker>,
}

impl Time {
    pub fn new(clock: Arc<dyn Clock>) -> Self {
        Self { clock, leaps: Arc::default() }
    }

    pub fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.clock.elapsed() + self.leaps.lock().total
    }

    pub fn leap(&self, distance: Duration) {
        let sleepers = {
            let mut leaps = self.leaps.lock();
            leaps.total += distance;
            mem::take(&mut leaps.sleepers)
        };
        sleepers.into_iter().for_each(Waker::wake);
    }

    pub fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + use<> {
        let wait = deadline.duration_since(self.now()).unwrap_or_default();
        let mut timer =
            (wait < FOR_EVER).then(|| self.clock.sleep_until(self.clock.elapsed() + wait));
        let time = self.clone();
        poll_fn(move |context| {
            if time.now() >= deadline {
                return Poll::Ready(());
            }
            let sleepers = &mut time.leaps.lock().sleepers;
            if !sleepers.iter().any(|sleeper| sleeper.will_wake(context.waker())) {
                // The engine has four tasks, so any more wakers than this are stale.
                if sleepers.len() >= 32 {
                    sleepers.drain(..).for_each(Waker::wake);
                }
                sleepers.push(context.waker().clone());
            }
            timer.as_mut().map_or(Poll::Pending, |timer| timer.poll_unpin(context))
        })
    }
}
