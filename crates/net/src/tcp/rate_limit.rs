//! A rate limit: how much of a thread's time a sender may take by sheer volume.
//!
//! A frame is read and decrypted before anyone can decide to drop it, so a sender that never pauses
//! could keep the thread busy with frames that all go unheard. Long reads are therefore timed, and a
//! link that has had its share rests, while TCP slows its sender. Nothing is lost.
//!
//! The reader of the frames can add to the charge, for those that it found to be a waste.
//!
//! It goes by the clock and not by bytes, so that it also holds on a slow or a crowded machine.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Setbacks;

/// A sender may have one part in this many of the time.
const PARTS: u32 = 16;

/// How much of that time it can save up. No read is charged more, since the process may have paused.
const BURST: Duration = Duration::from_millis(50);

/// A shorter read is free: the thread is keeping up with that sender, and has turns for the others.
const LONG_READ_BYTES: usize = 64 << 10;

/// The time that one sender has had. Clones share it.
#[derive(Clone)]
pub struct RateLimit {
    spent_until: Arc<Mutex<Instant>>,
    setbacks: Setbacks,
}

impl RateLimit {
    pub fn new(setbacks: Setbacks) -> Self {
        Self { spent_until: Arc::new(Mutex::new(Instant::now())), setbacks }
    }

    /// Charges for a read that has just ended, and waits until the sender may have another.
    pub async fn pay(&self, bytes: usize, began: Instant) {
        if bytes >= LONG_READ_BYTES {
            self.defer(began.elapsed().min(BURST) * PARTS);
        }
        let debt = self.spent_until.lock().saturating_duration_since(began);
        if debt > BURST * PARTS {
            self.setbacks.deferred("link_over_share", 1);
            // Boxed, or every link would carry a timer for life.
            Box::pin(sleep_until(began + (debt - BURST * PARTS))).await;
        }
    }

    /// Adds to the time that it will take the sender to earn all that it has spent.
    pub fn defer(&self, by: Duration) {
        let mut spent_until = self.spent_until.lock();
        *spent_until = Instant::now().max(*spent_until) + by;
    }
}
