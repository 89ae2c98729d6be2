//! What is kept of the latest forgotten ids, before the [`Spans`] take them.
//!
//! A span also refuses the unused ids between its ends. That costs nothing while their dates are past,
//! but the date may be wrong, and then they are yet to be made. So a forgotten id first leaves a
//! **trace** of 8 bytes: its time, and 16 bits of the rest. That refuses the id itself, and one in
//! 65,536 of the others of its millisecond. When there are too many, the earliest go into the spans.
//! So those that are ahead of a corrected date are kept the longest.
//!
//! A span has whole milliseconds, and refuses every id that its traces did, so none ever becomes fresh again.

use std::{
    iter, mem,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Digest, Domain, RequestId, Rules};

use super::spans::Spans;

const RUN: Domain = Domain::new("tallyport run of traces");
const FILED: Domain = Domain::new("tallyport filed traces");

/// The most in one queue, which is 2 MiB.
const MAX_TRACES: usize = 1 << 18;

/// A longer run is split.
const MAX_RUN: usize = 2_048;

/// How many runs one block may copy to add to. Ids that are scattered more widely leave no trace.
const MAX_COPIED: usize = 8;

/// So many wait to be filed together, so that most blocks copy and hash little.
const MAX_LOOSE: usize = 128;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Traces {
    /// Ascending.
    loose: Vec<u64>,
    filed: Arc<Filed>,
}

/// Drafts share all that they have not changed.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
struct Filed {
    /// Ascending.
    runs: Vec<Arc<Run>>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

/// Ascending, and never empty.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
struct Run {
    traces: Vec<u64>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

impl Traces {
    pub fn contains(&self, id: RequestId) -> bool {
        let (trace, runs) = (trace_of(id), &self.filed.runs);
        // Nearly every id that is asked about is later than all of them.
        let has =
            |traces: &[u64]| Some(&trace) <= traces.last() && traces.binary_search(&trace).is_ok();
        has(&self.loose)
            || (runs.last().is_some_and(|last| Some(&trace) <= last.traces.last())
                && has(&runs[run_for(runs, trace)].traces))
    }

    /// Takes the ids that one block forgets, and leaves to `spans` what it has no room for.
    pub fn add(&mut self, ids: &[RequestId], spans: &mut Spans, now_ms: u64, rules: &Rules) {
        self.extend(ids.iter().map(|&id| trace_of(id)), spans, now_ms, rules);
    }

    /// The same, given their traces.
    pub fn extend(
        &mut self,
        traces: impl IntoIterator<Item = u64>,
        spans: &mut Spans,
        now_ms: u64,
        rules: &Rules,
    ) {
        self.loose.extend(traces);
        self.loose.sort();
        if self.loose.len() > MAX_LOOSE.min(room(rules) / 8) {
            let (loose, mut runs) = (mem::take(&mut self.loose), self.filed.runs.clone());
            let mut cover = |&trace: &u64| spans.add(trace >> 16, now_ms);
            file(&mut runs, &loose).iter().for_each(&mut cover);
            trim(&mut runs, room(rules), cover);
            self.filed = Arc::new(Filed { runs, digest: OnceLock::new() });
        }
    }

    /// Those that are greater than `last`, ascending.
    pub fn after(&self, last: Option<u64>) -> impl Iterator<Item = u64> {
        let runs = &self.filed.runs[last.map_or(0, |it| run_for(&self.filed.runs, it))..];
        let mut filed = runs.iter().flat_map(|run| &run.traces).peekable();
        let mut loose = self.loose.iter().peekable();
        let merged = iter::from_fn(move || {
            loose.next_if(|it| filed.peek().is_none_or(|other| it < other)).or_else(|| filed.next())
        });
        merged.copied().skip_while(move |&it| Some(it) <= last)
    }

    /// Commits to all of it. Only what is new is hashed.
    pub fn summary(&self) -> impl BorshSerialize {
        let Filed { runs, digest } = &*self.filed;
        let of_run = |run: &Arc<Run>| *run.digest.get_or_init(|| RUN.hash(&run.traces));
        (&self.loose, digest.get_or_init(|| FILED.hash(&Vec::from_iter(runs.iter().map(of_run)))))
    }
}

/// Merges ascending traces into the runs, and returns those that would take too many copies.
fn file<'a>(runs: &mut Vec<Arc<Run>>, mut traces: &'a [u64]) -> &'a [u64] {
    for _ in 0..MAX_COPIED {
        let Some(&last) = traces.last() else { break };
        let at = run_for(runs, last);
        let old = runs.get(at).map_or(&[][..], |run| &run.traces);
        let (rest, new) = traces.split_at(traces.partition_point(|&it| at > 0 && it < old[0]));
        let mut merged = [old, new].concat();
        merged.sort();
        merged.dedup();
        let length = merged.len().div_ceil(merged.len().div_ceil(MAX_RUN));
        runs.splice(at..runs.len().min(at + 1), merged.chunks(length).map(Run::shared));
        traces = rest;
    }
    traces
}

/// Takes out the earliest traces, until only `room` are left.
fn trim(runs: &mut Vec<Arc<Run>>, room: usize, mut take: impl FnMut(&u64)) {
    let mut excess = runs.iter().map(|run| run.traces.len()).sum::<usize>().saturating_sub(room);
    while excess > 0 {
        let run = runs.remove(0);
        let (gone, kept) = run.traces.split_at(excess.min(run.traces.len()));
        gone.iter().for_each(&mut take);
        excess -= gone.len();
        if !kept.is_empty() {
            runs.insert(0, Run::shared(kept));
        }
    }
}

/// The last run that begins no later than this trace, or else the first.
fn run_for(runs: &[Arc<Run>], trace: u64) -> usize {
    runs.partition_point(|run| run.traces[0] <= trace).saturating_sub(1)
}

impl Run {
    fn shared(traces: &[u64]) -> Arc<Self> {
        Arc::new(Self { traces: traces.to_vec(), digest: OnceLock::new() })
    }
}

/// How many a queue keeps. Rules that are tight on whole ids leave no room for any.
fn room(rules: &Rules) -> usize {
    (rules.id_limit.saturating_sub(rules.remembered_ids.saturating_mul(32)) as usize)
        .min(MAX_TRACES)
}

/// Only an id's own cooperative could gain by a collision, and it gains a refusal.
fn trace_of(id: RequestId) -> u64 {
    let (pairs, _) = id.0[6..].as_chunks();
    let fold = |sum: u16, &pair| sum.wrapping_mul(40_503).wrapping_add(u16::from_be_bytes(pair));
    id.time_ms() << 16 | u64::from(pairs.iter().fold(0, fold))
}
