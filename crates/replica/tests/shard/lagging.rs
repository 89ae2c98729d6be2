//! A replica that is far behind its shard is not ready, although it votes and sees blocks become final.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use tallyport_archive::MemoryStore;
use tallyport_protocol::encode;
use tallyport_replica::{Limits, messages::PeerMessage};
use tokio::time::sleep;

use crate::shard::{ALL, Shard};

const LATE: u8 = 3;
const LAG: Duration = Duration::from_secs(12);

#[tokio::test(start_paused = true)]
async fn a_replica_that_hears_everything_late_is_not_ready_until_it_is_level() {
    let mut shard = Shard::new(0).await;
    shard.must_pay(LAG).await;
    sleep(LAG).await;
    assert!(shard.gauges(LATE).await.is_ready);

    shard.wires.tap(|wires, from, to, message| {
        if to == LATE {
            wires.say(from, to, message, LAG);
        }
        to != LATE
    });
    sleep(LAG * 2).await;
    for _ in 0..10 {
        sleep(LAG / 10).await;
        assert!(!shard.gauges(LATE).await.is_ready);
        assert!(shard.gauges(0).await.is_ready);
    }

    shard.wires.untap();
    sleep(LAG * 2).await;
    assert!(shard.gauges(LATE).await.is_ready);
}

#[tokio::test(start_paused = true)]
async fn a_peers_first_answer_is_short_and_later_ones_grow_as_the_replica_keeps_up() {
    let limits = Limits { snapshot_interval_bytes: 1 << 30, ..Limits::default() };
    let mut shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
    shard.kill(LATE);
    sleep(Duration::from_secs(600)).await;
    let answers = Arc::new(Mutex::new(Vec::new()));
    let noted = answers.clone();
    shard.wires.tap(move |_, from, to, message| {
        let is_answer = to == LATE && matches!(message, PeerMessage::Chain(_));
        noted.lock().unwrap().extend(is_answer.then(|| (from, encode(message).len())));
        true
    });
    shard.start(LATE);
    sleep(LAG).await;
    assert!(shard.gauges(LATE).await.is_ready);
    let answers = answers.lock().unwrap();
    let mut firsts = ALL.filter_map(|peer| answers.iter().find(|it| it.0 == peer));
    assert!(
        firsts.all(|it| it.1 < 100_000) && answers.iter().any(|it| it.1 > 200_000),
        "{answers:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_distant_replica_catches_up_in_time_for_a_shard_that_needs_it() {
    const CROSSING: Duration = Duration::from_millis(195);
    let limits = Limits { snapshot_interval_bytes: 1 << 30, ..Limits::default() };
    let mut shard = Shard::with(200, limits, Arc::new(MemoryStore::default())).await;
    shard.kill(LATE);
    // Each block is as long as a peer's first answer.
    for _ in 0..50 {
        let date_ms = shard.wires.true_date_ms();
        let payrolls = Vec::from_iter((0..8).map(|_| shard.transfer(date_ms, 999)));
        shard.submit(payrolls);
        sleep(Duration::from_millis(250)).await;
    }
    shard.wires.tap(|wires, from, to, message| {
        let is_far = [from, to].contains(&LATE);
        if is_far {
            wires.say(from, to, message, CROSSING);
        }
        !is_far
    });
    shard.start(LATE);
    shard.kill(5);
    shard.kill(6);
    shard.must_pay(LAG * 5).await;
}
