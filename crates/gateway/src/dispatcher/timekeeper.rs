//! What the gateway knows of its shard's present: its date, and that some block is recent.
//!
//! Both come from the shard's [pulse](Client::pulse), which is a block made after it was asked for.
//! An old block is no evidence, so a shard that is halted says nothing against the gateway's clock.
//! The pulse is taken on starting, now and then afterwards, and whenever the machine's clock steps.

use std::{convert::Infallible, time::Duration};

use tallyport_client::{Client, Clock, WrongClock};
use tallyport_protocol::CooperativeId;
use tokio::sync::Notify;

use super::watched::Watched;

/// The pause between pulses while the clock agrees with the shard's.
const USUAL_PAUSE: Duration = Duration::from_secs(30);

/// The same, while the two are a step apart or the shard does not answer.
const SHORT_PAUSE: Duration = Duration::from_secs(1);

/// A clock that has moved this much against the timers has been set.
const STEP_MS: u64 = 5_000;

#[derive(Default)]
pub struct Timekeeper {
    /// `None` until the first attempt has ended.
    latest: Watched<Option<Comparison>>,
    stepped: Notify,
}

#[derive(Clone, Copy)]
struct Comparison {
    /// The [`setting`] of the clock that was compared.
    setting_ms: i64,
    /// By how much the shard's date is ahead of it, if the shard answered.
    ahead_ms: Option<i64>,
    /// Whether this attempt or an earlier one found a pulse.
    has_pulsed: bool,
}

/// The present date, in milliseconds since 1970.
#[derive(Clone, Copy)]
pub struct Now {
    pub local_ms: u64,
    pub shard_ms: u64,
    /// Whether the shard has no pulse, so that its date is only taken to be the local one.
    pub is_guess: bool,
    pub wrong: Option<WrongClock>,
}

impl Now {
    /// `ahead_ms` is how far the shard's date is ahead of the clock, if that is known.
    pub fn by(clock: &dyn Clock, ahead_ms: Option<i64>) -> Self {
        let (is_guess, ahead_ms) = (ahead_ms.is_none(), ahead_ms.unwrap_or(0));
        let local_ms = clock.unix_ms();
        let shard_ms = local_ms.saturating_add_signed(ahead_ms);
        Self { local_ms, shard_ms, is_guess, wrong: WrongClock::by(ahead_ms) }
    }
}

impl Timekeeper {
    pub async fn run(
        &self,
        client: &Client,
        clock: &dyn Clock,
        cooperative: CooperativeId,
    ) -> Infallible {
        let mut has_pulsed = false;
        loop {
            let setting_ms = setting(clock);
            let pulse = client.pulse_of(cooperative).await.ok();
            let ahead_ms = pulse.map(|pulse| pulse.ahead_ms);
            has_pulsed |= pulse.is_some();
            self.latest.update(|it| *it = Some(Comparison { setting_ms, ahead_ms, has_pulsed }));

            let is_well = ahead_ms.is_some_and(|ahead_ms| ahead_ms.unsigned_abs() < STEP_MS);
            let pause = if is_well { USUAL_PAUSE } else { SHORT_PAUSE };
            tokio::select! {
                biased;
                () = self.stepped.notified() => {}
                () = clock.sleep_until(clock.elapsed() + pause) => {}
            }
        }
    }

    /// Waits only while the clock, as it is now set, has never been compared.
    pub async fn now(&self, clock: &dyn Clock) -> Now {
        self.read(clock, true).await
    }

    /// Waits until the date is no guess.
    pub async fn compared(&self, clock: &dyn Clock) -> Now {
        self.read(clock, false).await
    }

    async fn read(&self, clock: &dyn Clock, may_guess: bool) -> Now {
        let is_current = |latest: &Option<Comparison>| {
            let Some(latest) = latest else { return false };
            let has_stepped = latest.setting_ms.abs_diff(setting(clock)) > STEP_MS;
            if has_stepped {
                self.stepped.notify_one();
            }
            !has_stepped && (may_guess || latest.ahead_ms.is_some())
        };
        let ahead_ms = self.latest.once(is_current).await.and_then(|latest| latest.ahead_ms);
        Now::by(clock, ahead_ms)
    }

    /// Resolves once the client has seen a block that was made since the gateway started.
    pub async fn first_pulse(&self) {
        self.latest.once(|latest| latest.is_some_and(|latest| latest.has_pulsed)).await;
    }
}

/// The date at which the clock's timers began. It changes only when the clock is set.
fn setting(clock: &dyn Clock) -> i64 {
    clock.unix_ms() as i64 - clock.elapsed().as_millis() as i64
}
