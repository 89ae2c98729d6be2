//! What is kept of the latest forgotten ids, before the `Spans` take them.

use std::{
    mem,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Digest, Domain, RequestId, Rules};

use super::spans::Spans;

const RUN: Domain = Domain::new("tallyport run of traces");
const FILED: Domain = Domain::new("tallyport filed traces");

const MAX_TRACES: usize = 1 << 18;

const MAX_RUN: usize = 2_048;

const MAX_COPIED: usize = 8;

const MAX_LOOSE: usize = 128;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Traces {
    pub loose: Vec<u64>,
    pub filed: Arc<Filed>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Filed {
    pub runs: Vec<Arc<Run>>,
    #[borsh(skip)]
    pub digest: OnceLock<Digest>,
}

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Run {
    pub traces: Vec<u64>,
    #[borsh(skip)]
    pub digest: OnceLock<Digest>,
}

impl Traces {
    pub(crate) fn contains(&self, id: RequestId) -> bool {
        let (trace, runs) = (trace_of(id), &self.filed.runs);
        // Nearly every id that is asked about is later than all of them.
        let has =
            |traces: &[u64]| Some(&trace) <= traces.last() && traces.binary_search(&trace).is_ok();
        has(&self.loose)
            || (runs.last().is_some_and(|last| Some(&trace) <= last.traces.last())
                && has(&runs[run_for(runs, trace)].traces))
    }

    pub(crate) fn add(&mut self, ids: &[RequestId], spans: &mut Spans, now_ms: u64, rules: &Rules) {
        self.loose.extend(ids.iter().map(|&id| trace_of(id)));
        self.loose.sort();
        if self.loose.len() > MAX_LOOSE.min(room(rules) / 8) {
            let (loose, mut runs) = (mem::take(&mut self.loose), self.filed.runs.clone());
            let mut cover = |&trace: &u64| spans.add(trace >> 16, now_ms);
            file(&mut runs, &loose).iter().for_each(&mut cover);
            trim(&mut runs, room(rules), cover);
            self.filed = Arc::new(Filed { runs, digest: OnceLock::new() });
        }
    }

    pub(crate) fn summary(&self) -> impl BorshSerialize {
        let Filed { runs, digest } = &*self.filed;
        let of_run = |run: &Arc<Run>| *run.digest.get_or_init(|| RUN.hash(&run.traces));
        (&self.loose, digest.get_or_init(|| FILED.hash(&Vec::from_iter(runs.iter().map(of_run)))))
    }
}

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

fn run_for(runs: &[Arc<Run>], trace: u64) -> usize {
    runs.partition_point(|run| run.traces[0] <= trace).saturating_sub(1)
}

impl Run {
    fn shared(traces: &[u64]) -> Arc<Self> {
        Arc::new(Self { traces: traces.to_vec(), digest: OnceLock::new() })
    }
}

fn room(rules: &Rules) -> usize {
    (rules.id_limit.saturating_sub(rules.remembered_ids.saturating_mul(32)) as usize)
        .min(MAX_TRACES)
}

fn trace_of(id: RequestId) -> u64 {
    let (pairs, _) = id.0[6..].as_chunks();
    let fold = |sum: u16, &pair| sum.wrapping_mul(40_503).wrapping_add(u16::from_be_bytes(pair));
    id.time_ms() << 16 | u64::from(pairs.iter().fold(0, fold))
}
