//! What a flood costs the cooperatives that share the flooder's shard.

use std::fmt;

use serde::Serialize;

use super::{Phases, transfers};
use crate::{
    faults::Flood,
    history::Record,
    trace::{Action, Trace},
};

/// How the other cooperatives of a flooded shard were served.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Neighbours {
    /// The transfers that they submitted.
    pub transfers: Phases,
    /// Their reads.
    pub reads: Phases,
}

impl Neighbours {
    /// Measures them, if there were any floods. Those are all of one shard and one time.
    pub fn measure(trace: &Trace, history: &[Record], floods: &[Flood]) -> Option<Self> {
        let flood = floods.first()?;
        let shard_of = |cooperative| trace.size().shard_of(cooperative);
        let is_neighbour = |c| {
            floods.iter().all(|it| it.cooperative != c)
                && shard_of(c) == shard_of(flood.cooperative)
        };
        let theirs = transfers(trace, history, |_, t| t.submitter().is_some_and(is_neighbour));
        let reads = history.iter().filter(|record| {
            let action = &trace.operations()[record.op as usize].action;
            matches!(*action, Action::Read { by, .. } if is_neighbour(by))
        });
        let event_us = flood.from_us..flood.until_us;
        Some(Self {
            transfers: Phases::of(trace, &theirs, &event_us),
            reads: Phases::of(trace, &Vec::from_iter(reads), &event_us),
        })
    }
}

impl fmt::Display for Neighbours {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "            the others' transfers: {}", self.transfers)?;
        writeln!(f, "            the others' reads: {}", self.reads)
    }
}
