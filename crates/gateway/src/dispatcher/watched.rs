//! A value that can be waited on.
//!
//! Tokio's `watch` would do, but it wakes its waiters in a random order, and a seed of the simulator
//! must decide everything.

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T: Clone> Watched<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    pub fn get(&self) -> T {
        self.value.lock().clone()
    }

    pub fn update(&self, change: impl FnOnce(&mut T)) {
        change(&mut self.value.lock());
        self.changed.notify_waiters();
    }

    /// The value, once it passes `test`.
    pub async fn once(&self, test: impl Fn(&T) -> bool) -> T {
        loop {
            let (changed, value) = (self.changed.notified(), self.get());
            if test(&value) {
                return value;
            }
            changed.await;
        }
    }
}
