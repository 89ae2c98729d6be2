//! How large a batch may be. No receiver's limit may stop a stream, as long as it takes one event.
//!
//! A 413 halves the size for good. A receiver may also hang up on a large body, or run out of time, so a batch that
//! keeps failing in any other way is halved too. Then the size grows again by an eighth with each success.

use super::{message::Message, post::Failure};

/// nginx takes 1 MiB by default.
const MAX_BYTES: usize = 1_000_000;

/// How often a batch is sent unchanged before its size is suspected.
const TRIES: u32 = 3;

pub struct Sizing {
    /// The most bytes of the next batch.
    pub bytes: usize,
    ceiling: usize,
    /// Those since the last success.
    failures: u32,
}

impl Default for Sizing {
    fn default() -> Self {
        Self { bytes: MAX_BYTES, ceiling: MAX_BYTES, failures: 0 }
    }
}

impl Sizing {
    pub fn note_success(&mut self) {
        (self.bytes, self.failures) = (self.ceiling.min(self.bytes + self.bytes / 8), 0);
    }

    /// Returns whether a smaller batch is to take the message's place.
    pub fn note_failure(&mut self, message: &Message, failure: &Failure) -> bool {
        self.failures = self.failures.saturating_add(1);
        let is_cut = message.events > 1 && (failure.is_too_large || self.failures >= TRIES);
        if is_cut {
            self.bytes = message.body.len() / 2;
            self.ceiling = if failure.is_too_large { self.bytes } else { self.ceiling };
        }
        is_cut
    }
}
