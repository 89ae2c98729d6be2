//! Links that lose blocks for minutes and then heal. Nobody lies, and nobody is seen to come back.

use std::time::Duration;

use tallyport_protocol::wire::ToReplica;
use tallyport_replica::messages::PeerMessage;
use tokio::time::{Instant, sleep};

use crate::shard::Shard;

const DOWN: [u8; 2] = [0, 3];

const SECOND: Duration = Duration::from_secs(1);

/// Views turn and overtime grows. The links heal when a view has lasted `open`, and would last twice that at least.
async fn assert_recovers(open: Duration, is_loaded: bool) {
    let mut shard = Shard::new(0).await;
    DOWN.into_iter().for_each(|index| shard.kill(index));
    // Each leader's block misses one replica.
    shard.wires.tap(|_, from, to, message| {
        !matches!(message, PeerMessage::Plan(_))
            || ![(1, 2), (2, 4), (4, 5), (5, 6), (6, 1)].contains(&(from, to))
    });
    for least in [open * 2, open] {
        let (mut view, mut entered) = (shard.status(2).await.view, Instant::now());
        let (first, began) = (view, entered);
        while (view == first && least == open) || entered.elapsed() < least {
            assert!(began.elapsed() < SECOND * 3_600, "no view lasts {least:?}");
            if is_loaded {
                let request = shard.transfer(shard.wires.true_date_ms(), 1);
                shard.ask_all(&ToReplica::Submit(vec![request]));
            }
            sleep(SECOND).await;
            let now_in = shard.status(2).await.view;
            if now_in > view {
                (view, entered) = (now_in, Instant::now());
            }
        }
    }
    shard.wires.untap();
    shard.must_pay(SECOND * 120).await;
}

#[tokio::test(start_paused = true)]
async fn a_view_whose_block_was_lost_does_not_last_all_of_overtime() {
    assert_recovers(SECOND * 15, false).await;
}

/// A block that started such a request would be overdue for the replica that gets it last.
#[tokio::test(start_paused = true)]
async fn nor_does_it_if_requests_have_expired_meanwhile() {
    assert_recovers(SECOND * 20, true).await;
}
