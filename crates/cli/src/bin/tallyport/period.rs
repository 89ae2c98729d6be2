//! The dates that a command is given, and the period of a cooperative's entries that they stand for.

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};
use jiff::Timestamp;
use tallyport_client::{Client, Error, Period, Statements};
use tallyport_protocol::CooperativeId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::session::Session;

/// The pause before a shard that had no pulse is tried again.
const PULSE_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, clap::Args)]
pub struct Dates {
    /// Only entries dated this or later: a day in UTC, such as 2027-01-01, or an RFC 3339 time
    #[arg(long, value_name = "DATE", value_parser = parse_moment)]
    pub from: Option<Timestamp>,
    /// Only entries dated before this
    #[arg(long, value_name = "DATE", value_parser = parse_moment)]
    pub before: Option<Timestamp>,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Moment {
    /// Count only what is dated before this: a day in UTC, such as 2027-01-01, or an RFC 3339 time
    #[arg(long, value_name = "DATE", value_parser = parse_moment)]
    pub before: Option<Timestamp>,
}

impl Dates {
    pub fn to_ms(self) -> Result<Range<u64>> {
        let dates_ms = self.from.map_or(0, to_ms)..self.before.map_or(u64::MAX, to_ms);
        ensure!(dates_ms.start <= dates_ms.end, "--from is later than --before");
        Ok(dates_ms)
    }
}

impl Moment {
    /// All the time until then.
    pub fn to_ms(self) -> Range<u64> {
        0..self.before.map_or(u64::MAX, to_ms)
    }
}

pub fn to_ms(moment: Timestamp) -> u64 {
    moment.as_millisecond().try_into().unwrap_or(0)
}

/// Midnight at the start of a day in UTC, or else a moment.
pub fn parse_moment(text: &str) -> Result<Timestamp, &'static str> {
    let moment = text.parse().or_else(|_| format!("{text}T00:00:00Z").parse());
    moment.map_err(
        |_| "expected a day such as 2027-01-31, or a time such as 2027-01-31T17:00:00+01:00",
    )
}

/// Finds a period, and waits up to the session's timeout for a shard that has no pulse.
pub async fn find(
    session: &Session,
    client: &Client,
    statements: &Statements<()>,
    dates_ms: &Range<u64>,
) -> Result<Period, Error> {
    let deadline = Instant::now() + session.timeout;
    loop {
        match statements.period(dates_ms).await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => {
                await_pulse(client, statements.cooperative(), deadline).await?;
            }
            found => return found,
        }
    }
}

/// Tries a cooperative's home until it has a pulse.
pub async fn await_pulse(
    client: &Client,
    at: CooperativeId,
    deadline: Instant,
) -> Result<(), Error> {
    let home = || client.network().shard_of(at).ok_or(Error::NoSuchCooperative(at));
    home()?;
    let trying = async {
        while client.pulse_of(at).await.is_err() {
            sleep(PULSE_PAUSE).await;
        }
    };
    timeout_at(deadline, trying).await.or(Err(Error::Unavailable(home()?)))
}

/// What people are told of figures whose period may not be over.
pub fn finality(is_over: bool) -> &'static str {
    if is_over { "This is final." } else { "This is as of now, and is not final." }
}
