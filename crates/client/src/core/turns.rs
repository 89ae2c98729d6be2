//! Asking home for a turn to overdraw an allowance.
//!
//! A request must be able to go though it is heavier than its allowance. If each of dozens of clients sent
//! such a payroll, their shard would have more than it can do in time, and no client can see the others. So a request that
//! [overdraws by much](tallyport_protocol::allowance::Advice::needs_turn) stays in line until more than f of
//! home's replicas have given it a turn. Liars can neither give one nor withhold it.
//!
//! A client that has just started does not know how many others there are. So until it has heard from a quorum of
//! home, it needs a turn for all but a little. Each replica sends its advice before any turn. A client that cannot
//! reach so many goes on without their advice after [`ADVICE_PATIENCE`].
//!
//! The turn is given back when home has decided the request, or the request has ended.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{FAULTS, ReplicaId, RequestKey, ShardId, wire::ToReplica};

use super::{ReplicaSet, allowances::Path, outbox::Outbox};
use crate::clock::Moment;

const ADVICE_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Turns(BTreeMap<RequestKey, Turn>);

struct Turn {
    home: ShardId,
    since: Moment,
    /// The request's weight, until home has been asked.
    unasked: Option<u32>,
    given_by: ReplicaSet,
}

impl Turns {
    /// Notes that a request waits for nothing but its turn.
    pub fn want(&mut self, now: Moment, key: RequestKey, path: &Path) {
        let (home, unasked, given_by) = (path.home, Some(path.weight), ReplicaSet::default());
        self.0.entry(key).or_insert(Turn { home, since: now, unasked, given_by });
    }

    /// Takes a replica's word that it is a request's turn.
    pub fn give(&mut self, from: ReplicaId, key: RequestKey) {
        if let Some(turn) = self.0.get_mut(&key).filter(|turn| turn.home == from.shard) {
            turn.given_by.insert(from);
        }
    }

    /// The homes that have had the time to give their advice.
    pub fn long_asked(&self, now: Moment) -> Vec<ShardId> {
        self.0.values().filter(|it| it.since + ADVICE_PATIENCE <= now).map(|it| it.home).collect()
    }

    pub fn has(&self, key: RequestKey) -> bool {
        self.0.get(&key).is_some_and(|turn| turn.given_by.len() > FAULTS)
    }

    /// Asks for the turns that are wanted, and gives back those of requests that are no longer `pending`.
    pub fn tend(&mut self, now_ms: u64, is_pending: impl Fn(RequestKey) -> bool, to: &mut Outbox) {
        self.0.retain(|&key, turn| {
            let is_pending = is_pending(key);
            let message = match (is_pending, turn.unasked.take()) {
                (true, Some(weight)) => ToReplica::WantTurn { key, weight, asked_ms: now_ms },
                (false, None) => ToReplica::EndTurn(key),
                _ => return is_pending,
            };
            turn.home.replicas().for_each(|replica| to.send(replica, &message));
            is_pending
        });
    }
}
