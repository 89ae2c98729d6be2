//! Telling that this machine's clock is wrong, before it dates a request that can never run.
//!
//! Only a block that was made after the question counts against the clock. So neither a shard that
//! has halted nor a liar with an old block can make a right clock seem wrong.

use std::{fmt, future::pending, time::Duration};

use tallyport_protocol::{AccountId, CooperativeId, MAX_LIFETIME_MS, Network, Request, RequestKey};

use crate::Client;

/// Half of a request's life. Less than this is no reason to refuse a request that home would take.
const TOLERANCE_MS: u64 = 30_000;

/// An id that home would take within this time is still sent again, before the client's patience ends in its cancellation.
const EARLINESS_MS: u64 = 4_000;

/// A shard that proves no read in this time is no judge of clocks.
const READ_PATIENCE: Duration = Duration::from_secs(3);

/// How often an open request is held against the clock.
const WATCH_PAUSE: Duration = Duration::from_secs(1);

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

    /// Whether home still admits an id that this machine dates by its own clock. The shard's date may be the slow one.
    pub fn is_within_lead(self, network: &Network) -> bool {
        (-i64::from(network.rules().id_lead_ms)..0).contains(&self.shard_ahead_ms)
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
            && let Ok(pulse) = self.pulse_of(request.key.submitter).await
        {
            ahead_ms = pulse.ahead_ms.try_into().unwrap_or(0);
        }
        has_expired(ahead_ms)
    }

    /// Resolves if the clocks are put back so far that home will not take this id yet. Only its cancellation then has an outcome in time.
    ///
    /// `taken_ms` is the date at which the request was taken up, if that is known. One that was early then may stay as early.
    /// This machine's clock must say so as well as home's pulse, which a liar can date behind after a stall.
    pub async fn until_misdated(&self, key: RequestKey, taken_ms: Option<u64>) {
        if key.id.era().is_some() {
            return pending().await;
        }
        let due_ms = key.id.time_ms().saturating_sub(self.network.rules().id_lead_ms.into());
        let (clock, limit_ms) = (&self.shared.clock, due_ms.min(taken_ms.unwrap_or(due_ms)));
        loop {
            clock.sleep_until(clock.elapsed() + WATCH_PAUSE).await;
            if clock.unix_ms() < limit_ms
                && Box::pin(self.pulse_of(key.submitter))
                    .await
                    .is_ok_and(|pulse| pulse.time_ms < limit_ms)
            {
                return;
            }
        }
    }

    /// Fails if a cooperative's shard proves that this machine's clock is wrong. It costs one read,
    /// unless that read's date is suspicious.
    pub async fn check_clock(&self, cooperative: CooperativeId) -> Result<(), WrongClock> {
        let judge = |ms| WrongClock::by(ms).filter(|it| !it.is_within_lead(self.network()));
        self.judge_clock(cooperative, judge).await
    }

    /// The same, and also if the clock is so fast that this id would be cancelled before home takes it.
    pub async fn check_clock_for(&self, key: RequestKey) -> Result<(), WrongClock> {
        let lead_ms = u64::from(self.network.rules().id_lead_ms) + EARLINESS_MS;
        let judge = |shard_ahead_ms| {
            let now_ms = self.shared.clock.unix_ms();
            let latest_ms = now_ms.saturating_add_signed(shard_ahead_ms).saturating_add(lead_ms);
            let is_early = key.id.time_ms().min(now_ms) > latest_ms;
            // A clock that may be fast must not have a key cancelled as late.
            let is_young = now_ms + TOLERANCE_MS < key.id.time_ms() + MAX_LIFETIME_MS;
            let wrong = WrongClock::by(shard_ahead_ms);
            let wrong = wrong.filter(|it| !(is_young && it.is_within_lead(self.network())));
            wrong.or(is_early.then_some(WrongClock { shard_ahead_ms }))
        };
        self.judge_clock(key.submitter, judge).await
    }

    async fn judge_clock(
        &self,
        cooperative: CooperativeId,
        judge: impl Fn(i64) -> Option<WrongClock>,
    ) -> Result<(), WrongClock> {
        let asked_ms = self.shared.clock.unix_ms();
        let clock = &self.shared.clock;
        let read = tokio::select! {
            biased;
            Ok(read) = self.balance(AccountId { cooperative, member: 0 }) => read,
            () = clock.sleep_until(clock.elapsed() + READ_PATIENCE) => return Ok(()),
        };
        if judge(self.ahead_ms(read.proof.certified.header.time_ms, asked_ms)).is_none() {
            return Ok(());
        }
        let pulse = self.pulse(read.shard).await.ok();
        pulse.and_then(|pulse| judge(pulse.ahead_ms)).map_or(Ok(()), Err)
    }
}
