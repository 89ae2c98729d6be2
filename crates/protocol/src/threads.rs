//! A few threads that help a replica's loop with a heavy block.
//!
//! They get only pure computations, for which the loop waits. So they change how long something takes and
//! nothing else. Light work never wakes them, and the loop itself does whatever none has begun when it is free, so
//! a worker that finds no core holds up nothing. A thread has workers only if it has [asked](allow_workers).

use std::{
    cell::{Cell, LazyCell},
    ops::Range,
};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// The loop's own, and its workers.
pub(crate) const THREADS: usize = 4;

/// A block of this weight takes about 2 ms to execute, and a wake-up a fiftieth of that.
const HEAVY: usize = 2_500;

thread_local! {
    static IS_ALLOWED: Cell<bool> = const { Cell::new(false) };

    /// Started by the first heavy work. Threads that lived for one block spent most of it on page faults.
    static POOL: LazyCell<Option<ThreadPool>> = const { LazyCell::new(start) };
}

fn start() -> Option<ThreadPool> {
    let builder = ThreadPoolBuilder::new().num_threads(THREADS).use_current_thread();
    builder.thread_name(|_| "heavy".to_owned()).build().ok()
}

/// Lets this thread start workers. They last as long as the process, so the thread should too.
pub fn allow_workers() {
    IS_ALLOWED.set(true);
}

/// Whether some work is spread over threads.
#[derive(Clone, Copy)]
pub struct Threads {
    /// Whether it is. Work that only a worker would gain from is otherwise left out.
    pub are_several: bool,
}

impl Threads {
    /// For work like that of so many legs.
    pub fn for_weight(weight: usize) -> Self {
        let has_workers = || {
            rayon::current_thread_index().is_some()
                || (IS_ALLOWED.get() && POOL.with(|it| it.is_some()))
        };
        Self { are_several: weight >= HEAVY && has_workers() }
    }

    /// Does two things, side by side if the work is heavy. The first stays on this thread.
    pub fn join<A: Send, B: Send>(
        self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        if self.are_several { rayon::join(first, second) } else { (first(), second()) }
    }

    /// Makes one list from the places below `count`, in two halves if the work is heavy.
    pub fn in_halves<T: Send>(
        self,
        count: usize,
        make: impl Fn(Range<usize>) -> Vec<T> + Sync,
    ) -> Vec<T> {
        if !self.are_several {
            return make(0..count);
        }
        let (mut first, second) = rayon::join(|| make(0..count / 2), || make(count / 2..count));
        first.extend(second);
        first
    }
}
