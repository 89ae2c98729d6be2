//! How a replica dates its blocks when its peers' clocks differ from its own.

use std::time::Duration;

use tallyport_protocol::VoteKind;
use tallyport_replica::messages::{Channel, PeerMessage, read_vote, write_vote};

use crate::stage::{ME, START_MS, Stage};

const HOUR_MS: i64 = 3_600_000;

/// How many hours ahead of its own clock the replica dates its first block, when these peers tell
/// it that theirs are so many ahead. They give up on every view that it gives up on.
async fn hours_ahead(peers: [i64; 6]) -> i64 {
    let mut stage = Stage::new().await;
    let (network, keys) = (stage.network.clone(), stage.keyring.replicas.clone());
    for (peer, hours) in (1..).zip(peers) {
        stage.say(peer, &PeerMessage::Clock(START_MS.saturating_add_signed(hours * HOUR_MS)));
    }
    let mut dated_ms = None;
    let script = |peer: u8, message| match message {
        PeerMessage::WantChain(_) => Some(PeerMessage::Chain(Vec::new())),
        PeerMessage::Engine(Channel::Votes, bytes) => {
            let (_, vote, _) = read_vote(ME.shard, &bytes).unwrap();
            let signature = keys[usize::from(peer)].sign(&vote.digest(&network));
            let echo = PeerMessage::Engine(Channel::Votes, write_vote(peer, &vote, signature));
            (vote.kind == VoteKind::Nullify).then_some(echo)
        }
        PeerMessage::Plan(plan) => {
            dated_ms.get_or_insert(plan.time_ms);
            None
        }
        _ => None,
    };
    stage.play(Duration::from_secs(20), script).await;
    let ahead_ms = dated_ms.expect("its turn came") as i64 - START_MS as i64;
    (ahead_ms + HOUR_MS / 2).div_euclid(HOUR_MS)
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_clock_is_wrong_dates_its_blocks_by_its_peers() {
    assert_eq!(hours_ahead([-1, -1, -1, -1, 0, 9]).await, -1);
    assert_eq!(hours_ahead([1, 1, 1, 1, -9, -9]).await, 1);
}

#[tokio::test(start_paused = true)]
async fn three_wrong_clocks_do_not_move_a_correct_one() {
    assert_eq!(hours_ahead([0, 0, 0, 5, 5, 5]).await, 0);
    assert_eq!(hours_ahead([0, 0, 0, -5, -5, -5]).await, 0);
}
