//! Notices when this process has not been running, as when it was stopped or its machine was paused.
//!
//! The questions that were open by then have run out of time, and that says nothing of the replicas.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(250);

/// Two ticks that are further apart show a pause.
const LONGEST_GAP: Duration = Duration::from_millis(1_500);

#[derive(Clone)]
pub struct Vigil(Arc<Mutex<Ticks>>);

struct Ticks {
    latest: Instant,
    pauses: u64,
}

impl Vigil {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Ticks { latest: Instant::now(), pauses: 0 })))
    }

    pub async fn keep(self) -> Infallible {
        loop {
            self.pauses();
            sleep(TICK).await;
        }
    }

    /// How many there have been. This is a tick too, so it counts one that has only just ended.
    pub fn pauses(&self) -> u64 {
        let ticks = &mut *self.0.lock();
        ticks.pauses += u64::from(ticks.latest.elapsed() > LONGEST_GAP);
        ticks.latest = Instant::now();
        ticks.pauses
    }
}
