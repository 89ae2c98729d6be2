//! A few threads that help with a heavy block.
//!
//! They get only pure computations, for which the caller waits. So they change how long something takes and
//! nothing else, and the simulator stays deterministic. Light work never wakes them.

use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

pub(crate) const THREADS: usize = 4;

/// A block of this weight takes about 2 ms to execute, and a wake-up a fiftieth of that.
const HEAVY: usize = 2_500;

/// Started by the first heavy work. Threads that lived for one block spent most of it on page faults.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(THREADS).thread_name(|_| "heavy".to_owned()).build().ok()
});

/// The threads that some work may use.
#[derive(Clone, Copy)]
pub struct Threads(pub(crate) Option<&'static ThreadPool>);

impl Threads {
    /// Those for work like that of so many legs.
    pub fn for_weight(weight: usize) -> Self {
        Self(if weight < HEAVY { None } else { POOL.as_ref() })
    }

    /// Does two things, side by side if the work is heavy. The first stays on this thread.
    pub fn join<A, B: Send>(
        self,
        first: impl FnOnce() -> A,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        let Some(pool) = self.0 else { return (first(), second()) };
        let mut done = None;
        let first = pool.in_place_scope(|scope| {
            scope.spawn(|_| done = Some(second()));
            first()
        });
        (first, done.expect("a scope waits for its work"))
    }
}
