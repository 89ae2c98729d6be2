//! Giving turns to the requests that would [overdraw by much](tallyport_protocol::allowance::Advice::needs_turn).
//!
//! A request has its turn when all that asked before it, and have not ended, weigh less than the ceiling.
//! Each cooperative's first always has one, so that no neighbour can shut it out.
//!
//! The order is by the clients' own dates. By order of arrival, every replica could choose other requests,
//! and none would have the word of more than f.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_net::ClientId;
use tallyport_protocol::{
    RequestKey,
    allowance::{PROMISE, ceiling},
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
    is_given: bool,
    /// In case its client never says that it has ended.
    lapses: Duration,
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
        (key, weight): (RequestKey, u32),
        asked_ms: u64,
    ) {
        if self.rights(client).is_some_and(|it| it.cooperatives.contains(&key.submitter)) {
            self.turns.0.remove(&(asked_ms, key, client));
            let mut own = self.turns.0.keys().rev().filter(|&&(.., of)| of == client);
            own.nth(PER_CLIENT - 1).copied().inspect(|oldest| _ = self.turns.0.remove(oldest));
            let turn = Turn { weight, is_given: false, lapses: host.clock.elapsed() + PROMISE };
            self.turns.0.insert((asked_ms, key, client), turn);
            self.adviser.turns_changed();
        }
    }

    pub fn end_turn(&mut self, client: ClientId, key: RequestKey) {
        self.turns.0.retain(|&(_, its_key, of), _| (its_key, of) != (key, client));
        self.adviser.turns_changed();
    }

    /// Tells the clients whose turn has come.
    pub(super) fn give_turns(&mut self, host: &Host, post: &Post) {
        let (now, mut room) = (host.clock.elapsed(), ceiling(&host.network));
        let mut served = BTreeSet::new();
        self.turns.0.retain(|_, turn| now < turn.lapses);
        for (&(_, key, client), turn) in &mut self.turns.0 {
            if (served.insert(key.submitter) || room > 0) && !turn.is_given {
                turn.is_given = true;
                post.to_client(client, &ToClient::Turn(key));
            }
            room = room.saturating_sub(turn.weight);
        }
    }
}
