//! What becomes of a request that is beyond its cooperative's allowance.

use std::time::Duration;

use tallyport_protocol::allowance::PATIENCE;

/// How long a request is deferred at most, and what happens then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    /// After this long it is refused.
    Limited(Duration),
    /// Somebody has been promised its outcome, so after [`PATIENCE`] it is sent all the same. Such a promise
    /// should be made only after [`reserve`](crate::Client::reserve), and then there is no wait.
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

/// Why a client did not send a request when it was asked to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holdback {
    /// Deferred, since the cooperative has its whole allowance outstanding.
    HomeBusy,
    /// Deferred, since it has its whole allowance for another shard outstanding.
    ShardBusy,
    /// Refused, having been deferred for all of its patience.
    OutOfPatience,
    /// Refused at once, since others have run out of patience and half an allowance's worth still wait.
    LineFull,
    /// Refused at once, since [`Config::window`](crate::Config::window) is full.
    WindowFull,
}

impl Holdback {
    /// Whether the request was refused, and not just deferred.
    pub fn is_refusal(self) -> bool {
        !matches!(self, Self::HomeBusy | Self::ShardBusy)
    }

    /// Its name in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::HomeBusy => "home_busy",
            Self::ShardBusy => "shard_busy",
            Self::OutOfPatience => "out_of_patience",
            Self::LineFull => "line_full",
            Self::WindowFull => "window_full",
        }
    }
}
