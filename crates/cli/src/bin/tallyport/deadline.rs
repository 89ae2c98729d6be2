//! `--timeout`, which bounds the whole of a command that asks one thing. A job of any length has no such
//! deadline, and gives up only when the network has kept it waiting for that long.
//!
//! A command that can say how far it has come ends its own waits at the [`Deadline`]. Any other is
//! [cut short](cut_short) a moment later. One that is stuck in the system, as on a mount that hangs,
//! is ended by [another thread](watch). Each of them may be killed at any time, so none is harmed.

use std::{mem, process, sync::OnceLock, thread, time::Duration};

use anyhow::Result;
use clap::ArgMatches;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    answer::{Answer, Format, Verdict},
    ending,
    new_network::is_given,
};

/// How long after its deadline a command is cut short, and how long after it the process is ended.
const CUT_AFTER: Duration = Duration::from_millis(250);
const END_AFTER: Duration = Duration::from_secs(2);

const MAX_TIMEOUT_SECONDS: f64 = 86_400.0;

/// When the command began, and the `--timeout` that was typed.
static GIVEN: OnceLock<(Instant, Duration)> = OnceLock::new();

/// Whoever takes this gives the answer.
static LAST_WORD: Mutex<()> = Mutex::new(());

/// When a command must end, if it must.
#[derive(Clone, Copy)]
pub struct Deadline(Option<Instant>);

impl Deadline {
    /// That of the `--timeout` that was typed.
    pub fn given() -> Self {
        Self(GIVEN.get().map(|&(began, timeout)| began + timeout))
    }

    /// The same, or else one this far from now.
    pub fn or_in(self, timeout: Duration) -> Self {
        Self(self.0.or_else(|| Some(Instant::now() + timeout)))
    }

    /// How long there is until then.
    pub fn left(self) -> Option<Duration> {
        self.0.map(|end| end.saturating_duration_since(Instant::now()))
    }

    /// Half of what is left, or else `timeout`.
    pub fn patience(self, timeout: Duration) -> Duration {
        self.left().map_or(timeout, |left| left / 2)
    }

    /// Does `work`, unless the deadline comes first.
    pub async fn unless_passed<T>(self, work: impl Future<Output = T>) -> Option<T> {
        match self.0 {
            Some(end) => timeout_at(end, work).await.ok(),
            None => Some(work.await),
        }
    }
}

pub fn parse_timeout(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|s| 0.0 < *s && *s <= MAX_TIMEOUT_SECONDS);
    let expected = || format!("expected seconds, more than 0 and at most {MAX_TIMEOUT_SECONDS}");
    seconds.map(Duration::from_secs_f64).ok_or_else(expected)
}

/// Runs a command, with the clock running if these flags have a `--timeout`.
pub fn watch(matches: &ArgMatches, format: Format, run: impl FnOnce() -> Answer) -> Answer {
    if let Ok(Some(&timeout)) = matches.try_get_one::<Duration>("timeout")
        && is_given(matches, "timeout")
    {
        GIVEN.get_or_init(|| (Instant::now(), timeout));
        let may_send = matches.try_contains_id("ending").is_ok();
        // Without the thread, the command still ends at each of its waits.
        _ = thread::Builder::new().spawn(move || {
            thread::sleep(timeout + END_AFTER);
            let _last_word = LAST_WORD.lock();
            let overdue = if may_send { ending::left_open(excuse()) } else { unfinished() };
            overdue.print(format);
            process::exit(Verdict::Unknown as i32);
        });
    }
    let answer = run();
    mem::forget(LAST_WORD.lock());
    answer
}

/// Runs a command, but not for long after its deadline.
pub async fn cut_short(command: impl Future<Output = Result<Answer>>) -> Result<Answer> {
    let overdue = async {
        Deadline::given().unless_passed(std::future::pending::<()>()).await;
        sleep(CUT_AFTER).await;
    };
    tokio::select! {
        biased;
        answer = command => answer,
        () = overdue => Ok(unfinished()),
    }
}

fn unfinished() -> Answer {
    Answer::error(Verdict::Unknown, excuse())
}

fn excuse() -> String {
    let timeout = GIVEN.get().map(|&(_, timeout)| timeout).unwrap_or_default();
    format!("the command did not finish within its --timeout of {timeout:?}")
}
