//! What a shard spends of the ten seconds before it works again, after an outage.

use std::{collections::BTreeSet, sync::mpsc, time::Duration};

use tallyport_protocol::{VoteKind, leaders};
use tallyport_replica::messages::{PeerMessage, Waiting};
use tokio::time::sleep;

use crate::{
    shard::{ALL, Shard},
    turns::{LIARS, withhold_blocks},
    wires::{SHARD, vote_in},
};

const ROUND_TRIP: Duration = Duration::from_millis(200);

/// A shard whose latest final block is this replica's.
async fn led_by(leader: u8, round_trip: Duration) -> Shard {
    let shard = Shard::new(round_trip.as_millis() as u16).await;
    while leaders::leader(SHARD, shard.status(0).await.tip.unwrap().header.view) != leader {}
    shard
}

/// The views in which any replica runs out of time, once the power is back for all but these.
async fn timeouts_after_a_power_cut(mut shard: Shard, dead: &[u8]) -> BTreeSet<u64> {
    ALL.for_each(|index| shard.kill(index));
    sleep(Duration::from_secs(4)).await;
    let (late, views) = mpsc::channel();
    shard.wires.tap(move |_, _, _, message| {
        if let PeerMessage::Waiting(Waiting { view, is_out_of_time: true }) = message {
            _ = late.send(*view);
        }
        true
    });
    ALL.filter(|it| !dead.contains(it)).for_each(|index| shard.start(index));
    sleep(Duration::from_secs(7)).await;
    let views = views.try_iter().collect();
    shard.must_pay(Duration::from_secs(60)).await;
    views
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_a_block_that_a_power_cut_has_lost() {
    let shard = led_by(0, ROUND_TRIP).await;
    let blocks = withhold_blocks(&shard, None);
    while blocks.try_recv().is_err() {
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(timeouts_after_a_power_cut(shard, &[]).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn nor_for_a_leader_that_has_not_come_back() {
    assert_eq!(timeouts_after_a_power_cut(led_by(1, ROUND_TRIP).await, &[5, 6]).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_rejoins_is_sent_the_open_block_that_needs_its_vote() {
    let mut shard = led_by(0, ROUND_TRIP).await;
    shard.kill(6);
    sleep(Duration::from_millis(500)).await;
    [4, 5].into_iter().for_each(|index| shard.kill(index));
    sleep(Duration::from_secs(1)).await;
    let (sent, votes) = mpsc::channel();
    shard.wires.tap(move |_, from, _, message| {
        vote_in(message).filter(|_| from == 6).into_iter().for_each(|it| _ = sent.send(it.0.kind));
        true
    });
    shard.start(6);
    sleep(Duration::from_secs(6)).await;
    let first = votes.try_iter().find(|it| !matches!(it, VoteKind::Finalize { .. })).unwrap();
    assert!(matches!(first, VoteKind::Notarize { .. }), "{first:?}");
}

#[tokio::test(start_paused = true)]
async fn liars_that_had_a_clean_record_waste_only_one_turn_after_an_outage() {
    let mut shard = led_by(2, Duration::ZERO).await;
    ALL.for_each(|index| shard.kill(index));
    sleep(Duration::from_secs(4)).await;
    let turns = withhold_blocks(&shard, None);
    ALL.for_each(|index| shard.start(index));
    sleep(Duration::from_secs(12)).await;
    let turns = BTreeSet::from_iter(turns.try_iter());
    assert_eq!(turns.len(), LIARS.len(), "they were waited for in views {turns:?}");
}
