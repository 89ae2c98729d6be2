//! Time, as the client's logic sees it.

/// A reading of [`Clock::elapsed`](crate::Clock::elapsed).
pub(crate) type Moment = std::time::Duration;
