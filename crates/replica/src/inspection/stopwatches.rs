//! How long this shard's own requests wait for their decisions.
//!
//! An id's time says nothing of that, since a submitter may date its keys as it likes. A wait begins when the request's
//! frame was signed, which its deadline shows. A client signs again while it waits, so an earlier attempt that
//! reached this replica counts instead. A few requests of each block are timed, at even steps, and stand for the rest.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{Decision, Frame, RequestKey, Work};

/// The most requests that are remembered as heard, and the most that are timed.
const MOST: usize = 16_384;

/// The most that are timed in one block.
const SAMPLES: usize = 8;

/// A request that is not decided within this long, or twice that at most, is forgotten.
const KEPT_MS: i64 = 30_000;

/// Its times are milliseconds of the replica's running, and are negative before its start.
#[derive(Default)]
pub(super) struct Stopwatches {
    /// When each frame's first request first came from a client.
    heard: BTreeMap<RequestKey, i64>,
    running: BTreeMap<RequestKey, Running>,
    swept_ms: i64,
}

struct Running {
    since_ms: i64,
    stands_for: u64,
}

fn first_key(frame: &Frame) -> Option<RequestKey> {
    Some(frame.requests().next()?.request.key)
}

impl Stopwatches {
    pub fn heard(&mut self, frames: &[Frame], now: Duration) {
        for key in frames.iter().filter_map(first_key).take(MOST - self.heard.len()) {
            self.heard.entry(key).or_insert(now.as_millis() as i64);
        }
    }

    /// Takes a final block's frames. `elapsed_ms` is what the ledger's elapsed time is by now.
    pub fn start(&mut self, height: u64, frames: &[Frame], elapsed_ms: u64, now: Duration) {
        let items: usize = frames.iter().map(|it| it.items.len()).sum();
        let step = items.div_ceil(SAMPLES).max(1);
        // The next to be timed, counted from the present frame's first.
        let mut next = (height % step as u64) as usize;
        for frame in frames {
            let heard_ms = first_key(frame).and_then(|key| self.heard.remove(&key));
            let age_ms = (elapsed_ms + Frame::START_WITHIN_MS).saturating_sub(frame.start_by_ms);
            let signed_ms = (now.as_millis() as i64).saturating_sub_unsigned(age_ms);
            let since_ms = heard_ms.map_or(signed_ms, |it| it.min(signed_ms));
            while let Some(item) = frame.items.get(next) {
                if let Some(picked) = item.whole().filter(|_| self.running.len() < MOST) {
                    let running = Running { since_ms, stands_for: step as u64 };
                    self.running.entry(picked.request.key).or_insert(running);
                }
                next += step;
            }
            next -= frame.items.len();
        }
    }

    /// Counts the waits that a final block's decisions end.
    pub fn stop(&mut self, decisions: &[Decision], work: &mut Work, now: Duration) {
        let now_ms = now.as_millis() as i64;
        for it in decisions.iter().filter_map(|it| self.running.remove(&it.key)) {
            work.count_waits(it.stands_for, now_ms.abs_diff(it.since_ms));
        }
        if self.swept_ms + KEPT_MS <= now_ms {
            self.swept_ms = now_ms;
            self.heard.retain(|_, since_ms| now_ms - KEPT_MS < *since_ms);
            self.running.retain(|_, it| now_ms - KEPT_MS < it.since_ms);
        }
    }
}
