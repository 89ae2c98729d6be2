//! Giving turns to the requests that would [overdraw by much](tallyport_protocol::allowance::Advice::needs_turn).
//!
//! A request has its turn when all that asked before it, and have not ended, weigh less than the ceiling.
//! Nothing proves a weight or a date. So only residents may ask, a neighbour counts for at most half of the
//! ceiling, and each cooperative's first always has a turn.
//!
//! A request that needs a shard which is behind keeps its turn for seconds. It does not count against those
//! that need no such shard, so a shard that stops holds up only the requests that need it.
//!
//! The order is by the clients' own dates. By order of arrival, every replica could choose other requests,
//! and none would have the word of more than f.

use std::{collections::BTreeMap, time::Duration};

use tallyport_net::ClientId;
use tallyport_protocol::{
    CooperativeId, RequestKey,
    allowance::{Grant, PROMISE, ceiling},
    wire::ToClient,
};

use super::Service;
use crate::{host::Host, messages::Post};

/// The most turns that one client may have or wait for. A further one takes the place of its oldest.
const PER_CLIENT: usize = 16;

/// By when each was asked for.
#[derive(Default)]
pub(super) struct Turns(BTreeMap<(u64, RequestKey, ClientId), Turn>);

struct Turn {
    weight: u32,
    /// The other shards that it needs, as in [`Grant::behind`].
    abroad: u64,
    is_given: bool,
    /// In case its client never says that it has ended.
    lapses: Duration,
}

/// The weight of the requests that are earlier in the order.
#[derive(Default)]
struct Earlier {
    by_cooperative: BTreeMap<CooperativeId, u64>,
    /// Of all cooperatives, each as it counts for a neighbour.
    total: u64,
}

impl Earlier {
    /// Adds a request, and returns whether the earlier ones leave it a turn.
    fn add(&mut self, of: CooperativeId, weight: u32, ceiling: u64) -> bool {
        let own = self.by_cooperative.entry(of).or_default();
        let neighbours = self.total - (*own).min(ceiling / 2);
        let has_turn = *own == 0 || neighbours + *own < ceiling;
        *own += u64::from(weight);
        self.total = neighbours + (*own).min(ceiling / 2);
        has_turn
    }
}

impl Turns {
    pub fn left(&mut self, client: ClientId) {
        self.0.retain(|&(.., of), _| of != client);
    }
}

impl Service {
    /// Puts a request of one of the client's cooperatives in the order. One that asks again keeps its place, and is told again.
    pub fn want_turn(
        &mut self,
        host: &Host,
        client: ClientId,
        (key, weight, abroad): (RequestKey, u32, u64),
        asked_ms: u64,
    ) {
        if host.network.shard_of(key.submitter) == Some(host.me.shard)
            && self.rights(client).is_some_and(|it| it.cooperatives.contains(&key.submitter))
        {
            self.turns.0.remove(&(asked_ms, key, client));
            let mut own = self.turns.0.keys().rev().filter(|&&(.., of)| of == client);
            own.nth(PER_CLIENT - 1).copied().inspect(|oldest| _ = self.turns.0.remove(oldest));
            let lapses = host.clock.elapsed() + PROMISE;
            let turn = Turn { weight, abroad, is_given: false, lapses };
            self.turns.0.insert((asked_ms, key, client), turn);
            self.adviser.turns_changed();
        }
    }

    pub fn end_turn(&mut self, client: ClientId, key: RequestKey) {
        self.turns.0.retain(|&(_, its_key, of), _| (its_key, of) != (key, client));
        self.adviser.turns_changed();
    }

    /// Tells the clients whose turn has come.
    pub(super) fn give_turns(&mut self, host: &Host, post: &Post, grant: Grant) {
        let (now, ceiling) = (host.clock.elapsed(), ceiling(&host.network).into());
        let (mut all, mut unhindered) = (Earlier::default(), Earlier::default());
        self.turns.0.retain(|_, turn| now < turn.lapses);
        for (&(_, key, client), turn) in &mut self.turns.0 {
            let mut has_turn = all.add(key.submitter, turn.weight, ceiling);
            if turn.abroad & grant.behind == 0 {
                has_turn = unhindered.add(key.submitter, turn.weight, ceiling);
            }
            if has_turn && !turn.is_given {
                turn.is_given = true;
                post.to_client(client, &ToClient::Turn(key));
            }
        }
    }
}
