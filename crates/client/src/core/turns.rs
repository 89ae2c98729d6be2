//! Asking home for a turn to overdraw an allowance.
//!
//! A request must be able to go though it is heavier than its allowance. If each of dozens of clients sent
//! such a payroll, their shard would have more than it can do in time, and no client can see the others. So a request that
//! [overdraws by much](tallyport_protocol::allowance::Advice::needs_turn) stays in line until more than f of
//! home's replicas have given it a turn. Liars can neither give one nor withhold it. A client that has lost
//! its links to more than f needs fewer, so one correct replica is still enough.
//!
//! A client that has just started does not know how many others there are. So until it has heard from a quorum of
//! home, it needs a turn for all but a little. Each replica sends its advice before any turn. A client that cannot
//! reach so many goes on without their advice after [`ADVICE_PATIENCE`].
//!
//! Only the first in a line asks. It asks again while it waits, since a link may drop a frame and a replica may restart.
//!
//! The turn is given back when home has decided the request, or the request has ended.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{
    FAULTS, REPLICAS, ReplicaId, RequestKey, ShardId,
    allowance::{PATIENCE, bits},
    wire::ToReplica,
};

use super::{ReplicaSet, allowances::Path, outbox::Outbox};
use crate::clock::Moment;

const ADVICE_PATIENCE: Duration = Duration::from_secs(1);

/// How long a replica has to give a turn before it is asked again.
const REPEAT: Duration = Duration::from_millis(300);

pub struct Turns {
    wanted: BTreeMap<RequestKey, Turn>,
    /// By shard: the replicas that have said nothing since their links went down.
    gone: Vec<ReplicaSet>,
}

struct Turn {
    home: ShardId,
    since: Moment,
    weight: u32,
    abroad: u64,
    /// The date on which home was first asked, and when it was last.
    asked: Option<(u64, Moment)>,
    given_by: ReplicaSet,
}

impl Turn {
    /// It takes the word of more than f, or of fewer if liars could otherwise withhold it.
    fn is_given(&self, gone: &[ReplicaSet]) -> bool {
        let correct = (REPLICAS - FAULTS).saturating_sub(gone[self.home.index()].len());
        self.given_by.len() >= correct.clamp(1, FAULTS + 1)
    }
}

impl Turns {
    pub fn new(shards: usize) -> Self {
        Self { wanted: BTreeMap::new(), gone: vec![ReplicaSet::default(); shards] }
    }

    pub fn gone(&mut self, shard: ShardId) -> &mut ReplicaSet {
        &mut self.gone[shard.index()]
    }

    /// Notes that a request waits for nothing but its turn.
    pub fn want(&mut self, now: Moment, key: RequestKey, path: &Path) {
        let (home, weight, given_by) = (path.home, path.weight, ReplicaSet::default());
        let (abroad, asked) = (bits(path.abroad()), None);
        self.wanted.entry(key).or_insert(Turn {
            home,
            since: now,
            weight,
            abroad,
            asked,
            given_by,
        });
    }

    /// Takes a replica's word that it is a request's turn.
    pub fn give(&mut self, from: ReplicaId, key: RequestKey) {
        if let Some(turn) = self.wanted.get_mut(&key).filter(|turn| turn.home == from.shard) {
            turn.given_by.insert(from);
        }
    }

    /// The homes that have had the time to give their advice.
    pub fn long_asked(&self, now: Moment) -> Vec<ShardId> {
        self.wanted
            .values()
            .filter(|it| it.since + ADVICE_PATIENCE <= now)
            .map(|it| it.home)
            .collect()
    }

    pub fn has(&self, key: RequestKey) -> bool {
        self.wanted.get(&key).is_some_and(|turn| turn.is_given(&self.gone))
    }

    /// Asks for the turns that are wanted, and gives back those of requests that are no longer `pending`.
    /// One that is no longer `deferred` has been sent without its turn, and soon asks no more.
    pub fn tend(
        &mut self,
        now: Moment,
        now_ms: u64,
        is_pending: impl Fn(RequestKey) -> bool,
        is_deferred: impl Fn(RequestKey) -> bool,
        to: &mut Outbox,
    ) {
        self.wanted.retain(|&key, turn| {
            if !is_pending(key) {
                let told = turn.home.replicas().filter(|_| turn.asked.is_some());
                told.for_each(|replica| to.send(replica, &ToReplica::EndTurn(key)));
                return false;
            }
            let waits =
                !turn.is_given(&self.gone) && (now < turn.since + PATIENCE || is_deferred(key));
            if turn.asked.is_none_or(|(_, last)| waits && last + REPEAT <= now) {
                let asked_ms = turn.asked.map_or(now_ms, |(first_ms, _)| first_ms);
                turn.asked = Some((asked_ms, now));
                let Turn { weight, abroad, .. } = *turn;
                let want = ToReplica::WantTurn { key, weight, abroad, asked_ms };
                let silent = turn.home.replicas().filter(|&it| !turn.given_by.contains(it));
                silent.for_each(|replica| to.send(replica, &want));
            }
            true
        });
    }
}
