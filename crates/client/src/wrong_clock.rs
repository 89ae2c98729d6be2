//! Telling that this machine's clock is wrong, before it dates a request that can never run.
//!
//! Only a block that was made after the question counts against the clock. So neither a shard that
//! has halted nor a liar with an old block can make a right clock seem wrong.

use std::{fmt, time::Duration};

use tallyport_protocol::{AccountId, CooperativeId, Request};

use crate::Client;

/// Half of a request's life. Less than this costs an abort at worst, and is no reason to refuse.
const TOLERANCE_MS: u64 = 30_000;

/// A shard that proves no read in this time is no judge of clocks.
const READ_PATIENCE: Duration = Duration::from_secs(3);

/// This machine's clock and a shard's are far apart. Nothing says which of them is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct WrongClock {
    shard_ahead_ms: i64,
}

impl WrongClock {
    /// What it means that a shard's [pulse](Client::pulse) is this far ahead of this machine's clock.
    pub fn by(shard_ahead_ms: i64) -> Option<Self> {
        (shard_ahead_ms.unsigned_abs() > TOLERANCE_MS).then_some(Self { shard_ahead_ms })
    }
}

impl fmt::Display for WrongClock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let way = if self.shard_ahead_ms > 0 { "behind" } else { "ahead of" };
        let seconds = self.shard_ahead_ms.unsigned_abs() / 1_000;
        write!(
            f,
            "clock is wrong, or its shard's is: it is {seconds} s {way} the shard's certified time"
        )
    }
}

impl Client {
    /// Whether a request has expired, by this machine's clock or by its home's. It costs a pulse only
    /// if a clock that is within the tolerance could hide that.
    pub async fn has_expired(&self, request: &Request) -> bool {
        let has_expired = |ahead_ms| request.has_expired(self.shared.clock.unix_ms() + ahead_ms);
        let mut ahead_ms = 0;
        if !has_expired(0)
            && has_expired(TOLERANCE_MS)
            && let Some(home) = self.network.shard_of(request.key.submitter)
            && let Ok(pulse) = self.pulse(home).await
        {
            ahead_ms = pulse.ahead_ms.try_into().unwrap_or(0);
        }
        has_expired(ahead_ms)
    }

    /// Fails if a cooperative's shard proves that this machine's clock is wrong. It costs one read,
    /// unless that read's date is suspicious.
    pub async fn check_clock(&self, cooperative: CooperativeId) -> Result<(), WrongClock> {
        let asked_ms = self.shared.clock.unix_ms();
        let clock = &self.shared.clock;
        let read = tokio::select! {
            biased;
            Ok(read) = self.balance(AccountId { cooperative, member: 0 }) => read,
            () = clock.sleep_until(clock.elapsed() + READ_PATIENCE) => return Ok(()),
        };
        if WrongClock::by(self.ahead_ms(read.proof.certified.header.time_ms, asked_ms)).is_none() {
            return Ok(());
        }
        let pulse = self.pulse(read.shard).await.ok();
        pulse.and_then(|pulse| WrongClock::by(pulse.ahead_ms)).map_or(Ok(()), Err)
    }
}
