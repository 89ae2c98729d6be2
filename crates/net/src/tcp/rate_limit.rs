//! A rate limit: how much of a thread's time a sender may take by sheer volume.
//!
//! A frame is read and decrypted before anyone can decide to drop it, so a sender that never pauses
//! could keep the thread busy with frames that all go unheard. Long reads are therefore timed, and a
//! link that has had its share rests, while TCP slows its sender. Nothing is lost.
//!
//! The reader of the frames can add to the charge, for those that it found to be a waste.
//!
//! It goes by the clock and not by bytes, so that it also holds on a slow or a crowded machine.

use std::{future::poll_fn, pin::pin, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Setbacks;

/// A sender may have one part in this many of the time.
const PARTS: u32 = 16;

/// How much of that time it can save up. No read is charged more, since the process may have paused.
const BURST: Duration = Duration::from_millis(50);

/// A shorter read is free: the thread is keeping up with that sender, and has turns for the others.
const LONG_READ_BYTES: usize = 64 << 10;

/// The time that one sender has had.
pub struct RateLimit {
    parts: u32,
    spent_until: Mutex<Instant>,
    setbacks: Setbacks,
}

impl RateLimit {
    pub fn new(setbacks: Setbacks) -> Self {
        Self::one_part_in(PARTS, setbacks)
    }

    /// A limit with another share than one sender's.
    pub fn one_part_in(parts: u32, setbacks: Setbacks) -> Self {
        Self { parts, spent_until: Mutex::new(Instant::now()), setbacks }
    }

    /// Charges for a read that has just ended.
    pub fn pay(&self, bytes: usize, began: Instant) {
        if bytes >= LONG_READ_BYTES {
            self.charge(began);
        }
    }

    /// Charges for all the time that `work` has the thread, and not for its waits.
    pub async fn timed<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|cx| {
            let (began, poll) = (Instant::now(), work.as_mut().poll(cx));
            self.charge(began);
            poll
        })
        .await
    }

    /// When the sender will be within its share, unless it is now. Asking counts as making it wait.
    pub fn rests_until(&self, now: Instant) -> Option<Instant> {
        let debt = self.spent_until.lock().saturating_duration_since(now);
        let rest = debt.checked_sub(BURST * self.parts).filter(|it| !it.is_zero())?;
        self.setbacks.deferred("link_over_share", 1);
        Some(now + rest)
    }

    /// Waits until the sender is within its share.
    pub async fn rest(&self, now: Instant) {
        if let Some(end) = self.rests_until(now) {
            sleep_until(end).await;
        }
    }

    fn charge(&self, began: Instant) {
        self.defer(began.elapsed().min(BURST) * self.parts);
    }

    /// Adds to the time that it will take the sender to earn all that it has spent.
    pub fn defer(&self, by: Duration) {
        let mut spent_until = self.spent_until.lock();
        *spent_until = Instant::now().max(*spent_until) + by;
    }
}
