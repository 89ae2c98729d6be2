//! What becomes of a request while a shard that it needs has enough to do.

use std::time::Duration;

/// How long a request may usually wait in the client before it is sent.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// How long a request is deferred at most, and what happens then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    /// After this long it is refused.
    Limited(Duration),
    /// Somebody has been promised its outcome, so after [`PATIENCE`] it is sent all the same. Such a promise
    /// should be made only after [`check_room`](crate::Client::check_room), which is then stricter.
    Promised,
}

impl Patience {
    pub(crate) fn duration(self) -> Duration {
        match self {
            Self::Limited(duration) => duration,
            Self::Promised => PATIENCE,
        }
    }
}

impl Default for Patience {
    fn default() -> Self {
        Self::Limited(PATIENCE)
    }
}
