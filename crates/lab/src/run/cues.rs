//! The open loop: each operation goes out when it is due, whatever is outstanding.

use std::{collections::HashSet, pin::pin, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{task::yield_now, time::sleep_until};

use super::clock::RunClock;
use crate::{
    history::Record,
    trace::{Action, Op, Operation, Trace},
};

/// A loop that has fallen behind lets the rest of its thread work after this many operations.
const BURST: usize = 128;

/// An operation, with all that it takes to send it.
pub struct Cue {
    pub op: Op,
    pub at_us: u64,
    /// A retry has its transfer here.
    pub action: Action,
    /// For a transfer that is sent more than once, the first operation that sends it.
    pub repeats: Option<Op>,
}

impl Cue {
    /// An operation that neither is a retry nor has one.
    pub fn new(op: Op, Operation { at_us, action }: Operation) -> Self {
        Self { op, at_us, action, repeats: None }
    }

    /// Some of a trace's operations, among which are all the retries of each.
    pub fn all(trace: Arc<Trace>, ops: Vec<Op>) -> impl Iterator<Item = Self> {
        let first = |op| trace.transfer(op).map(|(first, _)| first).filter(|&first| first != op);
        let retried = HashSet::<_>::from_iter(ops.iter().copied().filter_map(first));
        ops.into_iter().map(move |op| {
            let first = trace.transfer(op).map_or(op, |(first, _)| first);
            let action = trace.operations()[first as usize].action.clone();
            Self { op, at_us: trace.due_us(op), action, repeats: retried.get(&first).copied() }
        })
    }
}

/// Takes each cue when it is next, and gives each record to `keep` as soon as there is one.
pub async fn play<Answer: Future<Output = Record>>(
    clock: RunClock,
    cues: impl Iterator<Item = Cue>,
    mut send: impl FnMut(Cue) -> Answer,
    mut keep: impl FnMut(Record),
) {
    let mut cues = cues.peekable();
    let mut outstanding = FuturesUnordered::new();
    let mut alarm = pin!(sleep_until(clock.instant(0)));
    loop {
        tokio::select! {
            biased;
            Some(record) = outstanding.next() => keep(record),
            () = &mut alarm, if cues.peek().is_some() => {
                let now_us = clock.now_us();
                let due = std::iter::from_fn(|| cues.next_if(|cue| cue.at_us <= now_us));
                outstanding.extend(due.take(BURST).map(&mut send));
                alarm.as_mut().reset(clock.instant(cues.peek().map_or(now_us, |cue| cue.at_us)));
                yield_now().await;
            }
            else => return,
        }
    }
}
