//! The one share of time that all calls without a token have among them.

use std::{pin::pin, task::Poll, time::Duration};

use futures::poll;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

/// They have one part in this many of a thread's time.
const PARTS: u32 = 10;

/// How long a stretch of their share they can save up.
const SAVED: Duration = Duration::from_secs(1);

/// What a call is charged for its connection, and for the writing of its answer.
const OVERHEAD: Duration = Duration::from_micros(100);

/// A call that took longer has waited for a core, and is charged only this.
const DEAREST: Duration = Duration::from_millis(10);

/// The moment up to which the share has been spent. Calls wait for it in their order.
pub struct Share(Mutex<Instant>);

impl Share {
    pub fn new() -> Self {
        let now = Instant::now();
        Self(Mutex::new(now.checked_sub(SAVED).unwrap_or(now)))
    }

    /// Starts `work` in its turn, and charges for all that it does before it first has to wait.
    pub async fn spend_on<F: Future>(&self, work: F) -> F::Output {
        let (mut work, mut spent) = (pin!(work), self.0.lock().await);
        if *spent > Instant::now() {
            sleep_until(*spent).await;
        }
        let began = Instant::now();
        let first = poll!(&mut work);
        let cost = (began.elapsed() + OVERHEAD).min(DEAREST);
        *spent = spent.max(began.checked_sub(SAVED).unwrap_or(began)) + cost * PARTS;
        drop(spent);
        match first {
            Poll::Ready(output) => output,
            Poll::Pending => work.await,
        }
    }
}
