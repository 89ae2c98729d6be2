//! What happens to more transfers than a network can take, and how soon it is itself again.

use std::{fmt, ops::Range};

use serde::Serialize;

use super::{Phases, in_seconds, longest_ms, transfers};
use crate::{
    history::{Outcome, Record},
    latency::{Latency, Milliseconds},
    service::{SECOND_US, per_s},
    trace::Trace,
};

/// A second is *normal* if its p99 is at most this many times the p99 before the surge.
const NORMAL_TIMES: f64 = 2.0;

/// The time for which the rate was raised, and how clients were served around it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Surge {
    /// When it began and ended.
    pub between_s: [f64; 2],
    /// The rate of the transfers that were due in it.
    pub offered_per_s: f64,
    /// The rate of the commits that were verified in it.
    pub committed_per_s: f64,
    /// The fewest in any whole second of it.
    pub least_committed_per_s: Option<usize>,
    /// How many of the transfers due in it were never sent.
    pub refused: usize,
    /// The longest that any transfer of the run that was sent waited for its certified outcome,
    /// from when it was due. `None` if one never had it.
    pub longest_wait_ms: Option<f64>,
    /// The latency of the transfers that were sent.
    pub sent: Phases,
    /// The highest p99 that a normal second has. A refusal counts against it, as never answered.
    pub normal_p99_ms: Option<f64>,
    /// How long after the surge every remaining second was normal. `None` if the last was not.
    pub normal_after_s: Option<usize>,
}

impl Surge {
    /// Measures a surge that lasted for `surge_us`.
    pub fn measure(trace: &Trace, history: &[Record], surge_us: &Range<u64>) -> Self {
        let all = transfers(trace, history, |_, _| true);
        let all = all.iter().copied();
        let due_us = |record: &Record| trace.due_us(record.op);
        let is_sent = |record: &&Record| record.was_sent();
        let (during, sent) =
            (all.clone().filter(|r| surge_us.contains(&due_us(r))), all.clone().filter(is_sent));
        let commits = all.clone().filter(|record| record.outcome == Outcome::Committed);
        let commits = commits.filter(|commit| surge_us.contains(&commit.done_us));
        let length_us = surge_us.end - surge_us.start;
        let mut commits_by_second = by_second(commits.clone(), surge_us.start, |r| r.done_us);
        commits_by_second.resize((length_us / SECOND_US) as usize, Vec::new());
        let wait_us = |r: &Record| r.is_decision().then(|| r.done_us.saturating_sub(due_us(r)));

        let before = Latency::of(trace, all.clone().filter(|r| due_us(r) < surge_us.start));
        let normal_p99_ms = before.p99.map(|p99| p99 * NORMAL_TIMES);
        let is_normal = |second: &Vec<&Record>| {
            let p99 = Latency::of(trace, second.iter().copied()).p99;
            second.is_empty() || p99.is_some_and(|p99| Some(p99) <= normal_p99_ms)
        };
        let after = by_second(all, surge_us.end, due_us);
        let normal_s = after.iter().rev().take_while(|second| is_normal(second)).count();
        Self {
            between_s: in_seconds(surge_us),
            offered_per_s: per_s(during.clone().count(), length_us),
            committed_per_s: per_s(commits.count(), length_us),
            least_committed_per_s: commits_by_second.iter().map(Vec::len).min(),
            refused: during.filter(|record| !is_sent(record)).count(),
            longest_wait_ms: longest_ms(sent.clone().map(wait_us)),
            sent: Phases::of(trace, &Vec::from_iter(sent), surge_us),
            normal_p99_ms,
            normal_after_s: (normal_s > 0).then(|| after.len() - normal_s),
        }
    }
}

/// The records of each second from `from_us` on.
fn by_second<'a>(
    records: impl Iterator<Item = &'a Record>,
    from_us: u64,
    time_us: impl Fn(&Record) -> u64,
) -> Vec<Vec<&'a Record>> {
    let mut seconds = Vec::new();
    for record in records.filter(|record| time_us(record) >= from_us) {
        let second = ((time_us(record) - from_us) / SECOND_US) as usize;
        seconds.resize(seconds.len().max(second + 1), Vec::new());
        seconds[second].push(record);
    }
    seconds
}

impl fmt::Display for Surge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { between_s: [from_s, until_s], offered_per_s, committed_per_s, .. } = self;
        write!(f, "surge       from {from_s:.1} s to {until_s:.1} s: ")?;
        write!(f, "{committed_per_s:.0} committed/s of {offered_per_s:.0} offered/s")?;
        self.least_committed_per_s
            .iter()
            .try_for_each(|n| write!(f, ", {n} in the worst second"))?;
        writeln!(f, "; {} refused unsent", self.refused)?;
        writeln!(f, "            what was sent: {}", self.sent)?;
        let [longest, normal] = [self.longest_wait_ms, self.normal_p99_ms].map(Milliseconds);
        let when =
            self.normal_after_s.map_or("never".to_owned(), |s| format!("{s} s after its end"));
        writeln!(f, "            longest wait {longest}; p99 within {normal} again {when}")
    }
}
