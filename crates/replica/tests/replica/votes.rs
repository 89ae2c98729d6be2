//! A liar's votes, each of which costs the replica more than it cost the liar.

use std::time::Duration;

use tallyport_net::{Clock, Event, Peer};
use tallyport_protocol::{Digest, Signature, Vote, VoteKind, encode, leaders};
use tallyport_replica::messages::{Channel, PeerMessage, write_vote};
use tokio::{runtime::Builder, time::interval};

use crate::{
    shard::Shard,
    stage::{ME, Stage},
};

const LIAR: u8 = 6;

/// About as many votes as a link lets wait, ahead of what other peers send.
const WAITING_VOTES: usize = 750;

/// A vote for a view long past is answered with four certificates, before its signature is checked.
/// Ten such votes a millisecond ask for four times what this machine can send.
const SEND_TAKES: Duration = Duration::from_micros(100);

/// How many of the correct leaders' blocks become final in four seconds, while the liar forges so
/// many votes a millisecond. Its own proposal is one of its votes, and may go unheard with them.
async fn final_blocks(votes_per_ms: usize) -> usize {
    let mut shard = Shard::join(Stage::open(20, SEND_TAKES).await).await;
    let kind = VoteKind::Notarize { parent_view: 0, block: Digest::ZERO };
    let vote = Vote { shard: ME.shard, zero: 0, view: 1, kind };
    let forged = PeerMessage::Engine(Channel::Votes, write_vote(LIAR, &vote, Signature([1; 64])));
    let (events, frame) = (shard.stage.events.clone(), encode(&forged));
    tokio::spawn(async move {
        let (liar, mut ticks) = (ME.shard.replica(LIAR), interval(Duration::from_millis(1)));
        loop {
            ticks.tick().await;
            let room = WAITING_VOTES.saturating_sub(events.max_capacity() - events.capacity());
            for _ in 0..votes_per_ms.min(room) {
                events.try_send(Event::Frame(Peer::Replica(liar), frame.clone().into())).unwrap();
            }
        }
    });
    let mut blocks = 0;
    while shard.stage.clock.elapsed() < Duration::from_secs(4) {
        let header = shard.play_view(Duration::ZERO).await;
        blocks += usize::from(header.is_some_and(|it| leaders::leader(ME.shard, it.view) != LIAR));
    }
    blocks
}

#[test]
fn attack_26_a_liar_floods_its_peer_with_forged_votes() {
    // A flood ends only with its runtime.
    let blocks = |votes_per_ms| {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(final_blocks(votes_per_ms))
    };
    let (usual, flooded) = (blocks(0), [1, 2, 3, 5, 7, 10, 15, 20, 50, 200].map(blocks));
    let least = usual * 19 / 20;
    assert!(
        flooded.iter().all(|&it| it >= least),
        "{flooded:?} blocks, and {usual} without a flood"
    );
}
