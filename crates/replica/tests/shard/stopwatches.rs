//! A replica counts how long requests have waited, whatever their ids say.

use std::time::Duration;

use tallyport_protocol::Outcome::Committed;
use tokio::time::sleep;

use crate::shard::Shard;

#[tokio::test(start_paused = true)]
async fn a_quick_decision_is_counted_as_quick_however_old_its_id() {
    let mut shard = Shard::new(20).await;
    let date_ms = shard.wires.true_date_ms() - 20_000;
    let requests = [(); 3].map(|()| shard.transfer(date_ms, 1));
    shard.submit(requests);
    sleep(Duration::from_secs(1)).await;
    let work = shard.status(0).await.work;
    assert_eq!(work.waits.iter().sum::<u64>(), 3);
    assert!((1..1_000).contains(&work.waited_ms), "{work:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_one_is_counted_from_its_first_attempt() {
    let mut shard = Shard::new(20).await;
    let wires = shard.wires.clone();
    wires.tap(|_, _, _, _| false);
    tokio::spawn(async move {
        sleep(Duration::from_secs(6)).await;
        wires.untap();
    });
    assert_eq!(shard.pay_within(Duration::from_secs(20)).await, Some(Committed));
    let work = shard.status(0).await.work;
    assert_eq!(work.waits.iter().sum::<u64>(), 1);
    assert!(work.waited_ms >= 6_000, "{work:?}");
}
