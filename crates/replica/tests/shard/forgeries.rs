//! Requests that a lying peer has made up.

use std::{sync::Arc, time::Duration};

use tallyport_archive::MemoryStore;
use tallyport_protocol::wire::{MAX_ITEMS, ToReplica};
use tallyport_replica::{Limits, messages::PeerMessage};
use tokio::time::sleep;

use crate::shard::{ALL, Shard};

const LIAR: u8 = 0;

/// Whoever passes a forgery on is a suspect for a minute, and a liar could have that befall every leader.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_block_a_liar_fills_with_forgeries_is_still_heard_by_the_next() {
    let limits = Limits { proposal_weight: 1_000, ..Limits::default() };
    let mut shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
    let forgeries = Vec::from_iter((0..MAX_ITEMS).map(|_| {
        let signed = shard.transfer(shard.wires.true_date_ms(), 1);
        let mut frame = shard.wires.frames([signed]).remove(0);
        frame.signature.0[40] ^= 1;
        frame
    }));
    let lie = PeerMessage::Frames(forgeries);
    ALL.for_each(|to| shard.wires.say(LIAR, to, &lie, Duration::ZERO));
    sleep(Duration::from_secs(3)).await;

    shard.ask_all(&ToReplica::Follow(true));
    for leader in ALL.filter(|&index| index != LIAR) {
        let signed = shard.transfer(shard.wires.true_date_ms(), 1);
        let (key, next) = (signed.request.key, (leader + 1) % ALL.end);
        shard.wires.say(
            leader,
            next,
            &PeerMessage::Frames(shard.wires.frames([signed])),
            Duration::ZERO,
        );
        sleep(Duration::from_secs(3)).await;
        let is_decided = shard.wires.state().decisions.iter().any(|it| it.key == key);
        assert!(is_decided, "replica {next} does not hear replica {leader}");
    }
}
