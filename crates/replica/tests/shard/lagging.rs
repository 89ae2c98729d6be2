//! A replica that is far behind its shard is not ready, although it votes and sees blocks become final.

use std::time::Duration;

use tokio::time::sleep;

use crate::shard::Shard;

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
