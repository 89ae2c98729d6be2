//! Finds out what became of a flood's transfers, since the flooder heeds no answer.
//!
//! It follows every shard on a connection of its own, with the flooder's key, and verifies their
//! decisions.

use std::{
    collections::{BTreeMap, HashMap},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use tallyport_net::{Credentials, Event, Links, Peer, tcp};
use tallyport_protocol::{
    Decision, FAULTS, Header, Network, RequestKey, ShardId, encode,
    wire::{ToClient, ToReplica},
};
use tokio::time::{interval, sleep_until};

use super::clock::RunClock;
use crate::{
    history::{Outcome, Record},
    translate::with_outcome,
};

/// How often it asks to follow, in case a link was lost.
const FOLLOW_PERIOD: Duration = Duration::from_secs(1);

/// Every decision that was proved.
#[derive(Default)]
pub struct Books(HashMap<RequestKey, Certified>);

/// What the shards have certified of one transfer.
struct Certified {
    decision: Decision,
    heights: BTreeMap<ShardId, u64>,
    /// When the last of them was first heard.
    done_us: u64,
}

impl Books {
    /// Keeps them from now until `until_us`.
    pub async fn keep(
        network: &Arc<Network>,
        keys: &Credentials,
        clock: RunClock,
        until_us: u64,
    ) -> Self {
        let (links, mut events) = tcp::client(network.clone(), keys);
        let followed = network.shards().flat_map(|shard| shard.replicas().take(FAULTS + 1));
        let follow = Bytes::from(encode(&ToReplica::Follow(true)));
        let (mut books, mut beat) = (Self::default(), interval(FOLLOW_PERIOD));
        let mut end = pin!(sleep_until(clock.instant(until_us)));
        loop {
            tokio::select! {
                biased;
                _ = beat.tick() => {
                    followed.clone().for_each(|id| links.send(Peer::Replica(id), follow.clone()));
                }
                Some(event) = events.recv() => {
                    if let Event::Frame(_, frame) = event && let Ok(answer) = ToClient::from_frame(&frame) {
                        books.enter(network, answer, clock);
                    }
                }
                () = &mut end => return books,
            }
        }
    }

    /// Takes out the record of a transfer, if it was decided. It has no number yet.
    pub fn take(&mut self, key: RequestKey, sent_us: u64) -> Option<Record> {
        let Certified { decision, heights, done_us } = self.0.remove(&key)?;
        let record = Record { flood: true, ..Record::new(0, sent_us, done_us, Outcome::Unknown) };
        Some(with_outcome(record, decision.outcome, heights))
    }

    /// Enters what is news in an answer, if it is proved.
    fn enter(&mut self, network: &Network, answer: ToClient, clock: RunClock) {
        let ToClient::Decisions { finality, mut proofs } = answer else { return };
        let header @ &Header { shard, height, .. } = finality.header();
        proofs.retain(|proof| {
            let is_known = |certified: &Certified| certified.heights.contains_key(&shard);
            !self.0.get(&proof.decision.key).is_some_and(is_known) && proof.check(header).is_ok()
        });
        if proofs.is_empty()
            || finality.check_chain().is_err()
            || finality.certified.verify(network, shard, &mut rand::rng()).is_err()
        {
            return;
        }
        let done_us = clock.now_us();
        for decision in proofs.into_iter().map(|proof| proof.decision) {
            let new = Certified { decision, heights: BTreeMap::new(), done_us };
            let certified = self.0.entry(decision.key).or_insert(new);
            // A shard that decided otherwise is left out, and the checker then misses its height.
            if certified.decision == decision {
                certified.heights.insert(shard, height);
                certified.done_us = done_us;
            }
        }
    }
}
