//! A bound on the reads of history that are with the replicas at once.

use std::{pin::pin, time::Duration};

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Clock;

/// An id is *old* once the promised time has passed for it, with some to spare. Only then may its lookup be delayed to
/// save work, since until then its payer may be waiting.
pub const OLD_ID_MS: u64 = 15_000;

/// So many places, which readers get in the order of their coming.
pub struct Ration {
    places: Semaphore,
    slow: Duration,
}

/// The right to one read.
pub struct Portion<'a> {
    place: SemaphorePermit<'a>,
    slow: Duration,
}

impl Ration {
    /// A read that has taken as long as `slow` is no longer counted. It may be waiting for an archive that is
    /// down, and must not hold up reads of what the replicas have themselves.
    pub fn new(places: usize, slow: Duration) -> Self {
        Self { places: Semaphore::new(places), slow }
    }

    /// Waits for a place.
    pub async fn take(&self) -> Portion<'_> {
        Portion { place: self.places.acquire().await.expect("it is never closed"), slow: self.slow }
    }
}

impl Portion<'_> {
    /// Does the read, and gives its place up when it ends or turns out to be slow.
    pub async fn spend<F: Future>(self, clock: &dyn Clock, read: F) -> F::Output {
        let mut read = pin!(read);
        tokio::select! {
            biased;
            output = &mut read => return output,
            () = clock.sleep_until(clock.elapsed() + self.slow) => drop(self.place),
        }
        read.await
    }
}
