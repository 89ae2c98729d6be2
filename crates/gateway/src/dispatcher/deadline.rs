//! How long a call may take.
//!
//! A call's [`Deadline`] is made once the call has arrived whole, and each of its waits for the network ends by it.
//! So its waits do not add up. One that is cut short has proved nothing, and the caller is told to try again.

use std::time::Duration;

use tallyport_client as client;
use tallyport_protocol::PROMISE;

use super::Dispatcher;

/// How long a `POST` waits for its outcome unless told otherwise. The network promises 10 s.
pub const USUAL_WAIT: Duration = Duration::from_secs(15);

/// How long a call may take to find its answer, however short its `wait` is.
pub(super) const LEAST_TIME: Duration = Duration::from_secs(3);

/// How long it may take to hear about an old key or id. The answer may be only in an archive that
/// is away, so the caller is then told to try again, within the 10 s that the network promises.
const HISTORY_TIME: Duration = Duration::from_secs(8);
const _: () =
    assert!(HISTORY_TIME.as_secs() < PROMISE.as_secs() && PROMISE.as_secs() < USUAL_WAIT.as_secs());

/// One call's times, by the timers of its dispatcher's clock.
#[derive(Clone, Copy)]
pub struct Deadline {
    arrived: Duration,
    /// When an outcome is no longer waited for, and the answer is that the request is pending.
    pub(crate) wait_ends: Duration,
    /// When a call that has no answer yet fails.
    pub(crate) ends: Duration,
}

impl Deadline {
    /// For a read whose caller has not asked for a quick answer.
    #[must_use]
    pub fn with_time_for_history(self) -> Self {
        Self { ends: self.ends.max(self.arrived + HISTORY_TIME), ..self }
    }

    /// For a step that needs a request as it stands, and not its outcome.
    pub(crate) fn without_wait(self) -> Self {
        Self { wait_ends: self.arrived, ..self }
    }

    /// For a call that waits for its outcome for all the time that it has.
    pub(crate) fn with_longest_wait(self) -> Self {
        Self { wait_ends: self.ends, ..self }
    }

    /// Whether the call waits for longer than history should take.
    pub(super) fn outwaits_history(self) -> bool {
        self.wait_ends > self.arrived + HISTORY_TIME
    }

    /// When the sender of an old key is told to try again. One who asks for a longer wait than the usual gets it.
    pub(crate) fn history_ends(self) -> Duration {
        let is_long = self.ends > self.arrived + USUAL_WAIT;
        if is_long { self.ends } else { self.ends.min(self.arrived + HISTORY_TIME) }
    }
}

impl Dispatcher {
    /// That of a call which has just arrived, and waits this long for an outcome.
    pub fn deadline(&self, wait: Duration) -> Deadline {
        let arrived = self.clock.elapsed();
        Deadline { arrived, wait_ends: arrived + wait, ends: arrived + wait.max(LEAST_TIME) }
    }

    /// The output of a step that a call has no answer without.
    pub(crate) async fn in_time<F: Future>(
        &self,
        deadline: Deadline,
        step: F,
    ) -> Result<F::Output, client::Error> {
        self.by(deadline.ends, step).await.ok_or(client::Error::Unavailable(self.shard()))
    }

    /// The future's output, if that comes by this time.
    pub(crate) async fn by<F: Future>(&self, time: Duration, future: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            output = future => Some(output),
            // Most steps are ready at once, and need no timer.
            () = async { self.clock.sleep_until(time).await } => None,
        }
    }

    pub(crate) fn left_until(&self, time: Duration) -> Duration {
        time.saturating_sub(self.clock.elapsed())
    }

    /// When a step ends that begins now, and that gets only a share of the call's time.
    pub(super) fn after(&self, share: Duration, deadline: Deadline) -> Duration {
        deadline.ends.min(self.clock.elapsed() + share)
    }
}
