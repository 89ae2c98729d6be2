//! The promised time.

use std::time::Duration;

/// Within this long, shards that have quorums certify the commit, abort or lapse of every request that is sent.
pub const PROMISE: Duration = Duration::from_secs(10);

/// What is left of the promise for the blocks that a transfer needs even with no queue.
pub const COMMIT_BLOCKS: Duration = Duration::from_millis(1_500);
