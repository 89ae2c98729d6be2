//! What keeps a process on a real machine from running when it could.
//!
//! Every wake-up waits a little, which stands for the scheduler and for the work itself. Now and then the host also
//! takes a process's core away. Those *stalls* have no typical length, and some machines have far more than others.
//! The figures imitate rented machines: see `journal/runs/the-time-of-the-main-job.md`.

use std::{future::poll_fn, task::ready, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::sim::time::Time;

/// The mean wait of a wake-up.
const WAKING: Duration = Duration::from_micros(800);

/// Each doubling of a stall's length, between these, takes an equal share of the time.
const SHORTEST_STALL: Duration = Duration::from_millis(2);
const LONGEST_STALL: Duration = Duration::from_millis(300);

/// What the hosts of any eight machines take from them, as multiples of the mean.
const HOSTS: [f64; 8] = [0.3, 0.5, 1.0, 0.3, 0.7, 4.0, 0.4, 0.8];

/// The noise of one process.
pub struct Noise {
    rng: ChaCha8Rng,
    /// The mean time between two stalls.
    calm: Duration,
    /// The present stall, or the next.
    stall: (Duration, Duration),
}

impl Noise {
    /// Hosts take this share of all machines' time.
    pub fn new(steal_percent: u8, machine: usize, rng: ChaCha8Rng) -> Self {
        let stolen = f64::from(steal_percent) / 100.0 * HOSTS[machine % HOSTS.len()];
        let spread = LONGEST_STALL.div_duration_f64(SHORTEST_STALL);
        let mean_stall = SHORTEST_STALL.mul_f64(spread.ln() / (1.0 - 1.0 / spread));
        let calm = mean_stall.mul_f64((1.0 - stolen) / stolen.max(1e-9));
        Self { rng, calm, stall: Default::default() }
    }

    /// Polls a process that has been woken only once it has a core.
    pub fn slow<F: Future + Send + 'static>(
        mut self,
        time: Time,
        process: F,
    ) -> impl Future<Output = F::Output> + Send {
        let (mut process, mut waiting) = (process.boxed(), None::<BoxFuture<'static, ()>>);
        let mut ran_at = Duration::MAX;
        poll_fn(move |context| {
            if ran_at != time.now() {
                let wait = || time.sleep_until(self.runs_at(time.now())).boxed();
                ready!(waiting.get_or_insert_with(wait).poll_unpin(context));
                (waiting, ran_at) = (None, time.now());
            }
            process.poll_unpin(context)
        })
    }

    fn runs_at(&mut self, woken: Duration) -> Duration {
        let ready = woken + self.around(WAKING);
        while self.stall.1 <= ready {
            let from = self.stall.1 + self.around(self.calm);
            let least = SHORTEST_STALL.div_duration_f64(LONGEST_STALL);
            self.stall = (from, from + SHORTEST_STALL.div_f64(self.rng.random_range(least..1.0)));
        }
        if self.stall.0 <= ready { self.stall.1 } else { ready }
    }

    /// An exponentially distributed time.
    fn around(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(1.0 - self.rng.random::<f64>()).ln())
    }
}
