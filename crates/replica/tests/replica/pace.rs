//! How soon a replica proposes, given how it fares for a core.

use std::{iter::repeat_n, time::Duration};

use tallyport_net::CoreTimes;
use tallyport_protocol::leaders;
use tallyport_replica::messages::PeerMessage;

use crate::{
    shard::Shard,
    stage::{CORE_TIMES, ME, Stage},
};

/// What the manifest declares.
const ROUND_TRIP_MS: u16 = 20;

/// The interval that follows from it.
const INTERVAL_MS: u16 = 40;

/// What a view takes: the loop's run, its wait for a core, and the round trip of its vote.
#[derive(Clone, Copy)]
struct View {
    ran_ms: u64,
    waited_ms: u64,
    trip_ms: u64,
}

const CALM: View = View { ran_ms: 4, waited_ms: 4, trip_ms: 20 };
const STARVED: View = View { waited_ms: 60, ..CALM };

/// Returns what the replica leaves between a block and each of its own.
async fn play(shard: &mut Shard, views: impl IntoIterator<Item = View>) -> Vec<u16> {
    let mut beats_ms = Vec::new();
    for View { ran_ms, waited_ms, trip_ms } in views {
        let [ran, waited, trip] = [ran_ms, waited_ms, trip_ms].map(Duration::from_millis);
        CORE_TIMES.set(CoreTimes {
            ran: CORE_TIMES.get().ran + ran,
            waited: CORE_TIMES.get().waited + waited,
        });
        let header = shard.play_view(trip).await.expect("nobody is late");
        if leaders::leader(ME.shard, header.view) == ME.index {
            beats_ms.push(header.beat_ms);
        }
    }
    beats_ms
}

async fn join() -> Shard {
    Shard::join(Stage::apart(ROUND_TRIP_MS).await).await
}

/// The most that it leaves, in ten rotations of such views after two calm ones.
async fn slowest_beat_ms(view: View) -> u16 {
    let views = repeat_n(CALM, 14).chain(repeat_n(view, 70));
    play(&mut join().await, views).await.into_iter().fold(0, u16::max)
}

#[tokio::test(start_paused = true)]
async fn peers_whose_votes_are_slow_do_not_slow_the_beat() {
    assert_eq!(slowest_beat_ms(View { trip_ms: 60, ..CALM }).await, INTERVAL_MS);
}

#[tokio::test(start_paused = true)]
async fn the_shards_own_work_does_not_slow_the_beat() {
    assert_eq!(slowest_beat_ms(View { ran_ms: 30, waited_ms: 30, trip_ms: 50 }).await, INTERVAL_MS);
}

#[tokio::test(start_paused = true)]
async fn distant_shards_that_wake_together_do_not_slow_the_beat() {
    assert_eq!(slowest_beat_ms(View { waited_ms: 25, ..CALM }).await, INTERVAL_MS);
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_core_doubles_the_beat_within_a_rotation_and_is_soon_forgotten() {
    let mut shard = join().await;
    play(&mut shard, repeat_n(CALM, 12)).await;
    let beats_ms = play(&mut shard, repeat_n(STARVED, 8)).await;
    assert!(beats_ms.last() >= Some(&(2 * INTERVAL_MS)), "{beats_ms:?}");
    let beats_ms = play(&mut shard, repeat_n(CALM, 28)).await;
    assert_eq!(beats_ms.last(), Some(&INTERVAL_MS), "{beats_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn the_beat_slows_for_four_peers_that_wish_it_and_not_for_three() {
    for (wishers, is_slowed) in [(3, false), (4, true)] {
        let mut shard = join().await;
        (1..=wishers).for_each(|peer| shard.stage.say(peer, &PeerMessage::Pressure(u16::MAX)));
        let slowest_ms = play(&mut shard, repeat_n(CALM, 21)).await.into_iter().fold(0, u16::max);
        assert_eq!(slowest_ms > INTERVAL_MS * 3 / 2, is_slowed, "{slowest_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_waits_for_a_core_tells_its_peers_so() {
    let mut shard = join().await;
    // Its turn comes in view 28.
    play(&mut shard, repeat_n(CALM, 14).chain(repeat_n(STARVED, 12))).await;
    let wish_ms = shard.stage.hear(|message| match message {
        PeerMessage::Pressure(wish_ms) => Some(wish_ms),
        _ => None,
    });
    assert!(wish_ms.await > INTERVAL_MS / 2);
}
