//! Wake-up coalescing: leaving new calls unread, and then reading them together.
//!
//! A transfer leaves in the next frame for home, however early it is read. Waking for it costs more
//! than reading it, and the code that reads it is cold each time. So between frames a [quiet](tallyport_client::Config::quiet_calls) gateway
//! wakes only for replicas. It reads its callers then, and once more just before each frame leaves.
//!
//! That delays no plain transfer. Any other call may wait, for less than one block. While its shard is short of CPU, a gateway
//! [sleeps through](tallyport_client::Nap::Deep) its replicas' news too.

use std::sync::{
    Weak,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::Dispatcher;

/// Counts the requests that wait for a caller or for the disk, and so forbid coalescing.
#[derive(Default)]
pub struct Vigils(AtomicUsize);

/// One of those, until it is dropped.
pub struct Vigil<'a>(&'a Vigils);

impl Vigils {
    pub fn keep(&self) -> Vigil<'_> {
        self.0.fetch_add(1, Relaxed);
        Vigil(self)
    }
}

impl Drop for Vigil<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

/// Blocks the thread that these share, with their client, for as long as that allows.
pub fn coalesce_wakeups(dispatchers: &[Weak<Dispatcher>]) {
    let mut all = dispatchers.iter().filter_map(Weak::upgrade);
    let may_block = all.clone().all(|it| it.vigils.0.load(Relaxed) == 0);
    all.next().into_iter().for_each(|first| first.client.coalesce_wakeups(may_block));
}
