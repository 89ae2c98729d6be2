//! How clients were served around the one event of a run: an [`Outage`], a [`Surge`] or a flood.
//!
//! A transfer belongs to the time at which it was due, and counts as it does in [`crate::latency`].

mod flood;
mod outage;
mod surge;

use std::{fmt, ops::Range};

use rayon::prelude::*;
use serde::Serialize;

pub use self::{flood::Neighbours, outage::Outage, surge::Surge};
use crate::{
    history::Record,
    latency::{Latency, Milliseconds},
    trace::{Action, Trace, Transfer},
};

/// The latency of some operations on either side of an event, and during it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Phases {
    /// Those due before it.
    pub before: Latency,
    /// Those due during it.
    pub during: Latency,
    /// Those due after it.
    pub after: Latency,
    /// Those before and after, together.
    pub outside: Latency,
    /// The p99 during it, over the p99 outside it.
    pub p99_ratio: Option<f64>,
    /// The same over the lower of those before and after, which the event's wake cannot flatter.
    pub p99_ratio_to_calmer: Option<f64>,
}

impl Phases {
    fn of(trace: &Trace, records: &[&Record], event_us: &Range<u64>) -> Self {
        let due = |counts: &dyn Fn(u64) -> bool| {
            Latency::of(trace, records.iter().copied().filter(|r| counts(trace.due_us(r.op))))
        };
        let during = due(&|at_us| event_us.contains(&at_us));
        let outside = due(&|at_us| !event_us.contains(&at_us));
        let before = due(&|at_us| at_us < event_us.start);
        let after = due(&|at_us| at_us >= event_us.end);
        let ratio_to = |p99: Option<f64>| Some(during.p99? / p99?);
        Self {
            p99_ratio: ratio_to(outside.p99),
            p99_ratio_to_calmer: ratio_to(before.p99.into_iter().chain(after.p99).reduce(f64::min)),
            before,
            after,
            during,
            outside,
        }
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let p99 = |latency: &Latency| match latency.count {
            0 => "none".to_owned(),
            _ => Milliseconds(latency.p99).to_string(),
        };
        let [before, during, after, outside] =
            [&self.before, &self.during, &self.after, &self.outside].map(p99);
        write!(f, "p99 {during} during, {outside} outside ({before} before, {after} after)")?;
        self.p99_ratio.iter().try_for_each(|ratio| write!(f, ": {ratio:.2} times"))?;
        let mut to_calmer = self.p99_ratio_to_calmer.iter();
        to_calmer.try_for_each(|ratio| write!(f, ", {ratio:.2} times the calmer side"))?;
        match (self.during.failed, self.outside.failed) {
            (0, 0) => Ok(()),
            (during, outside) => write!(f, "; {during} failed during, {outside} outside"),
        }
    }
}

/// The records of the transfers that `counts`. Retries are not transfers.
fn transfers<'a>(
    trace: &Trace,
    history: &'a [Record],
    counts: impl Fn(&Record, &Transfer) -> bool + Sync,
) -> Vec<&'a Record> {
    let counts = |record: &&Record| match &trace.operations()[record.op as usize].action {
        Action::Transfer(transfer) => counts(record, transfer),
        _ => false,
    };
    history.par_iter().filter(counts).collect()
}

/// The longest of some times, or `None` if one of them never ended.
fn longest_ms(mut times_us: impl Iterator<Item = Option<u64>>) -> Option<f64> {
    times_us.try_fold(0, |longest_us, us| Some(us?.max(longest_us))).map(|us| us as f64 / 1e3)
}

fn in_seconds(event_us: &Range<u64>) -> [f64; 2] {
    [event_us.start, event_us.end].map(|at_us| at_us as f64 / 1e6)
}
