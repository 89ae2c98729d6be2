//! Two replicas are down, so every quorum needs the vote of a third, whose syncs take a second each.

use std::time::Duration;

use tokio::time::sleep;

use crate::shard::Shard;

const DOWN: [u8; 2] = [0, 1];
const SLOW: u8 = 3;
const SYNC: Duration = Duration::from_secs(1);

/// A shard in which that disk has just turned slow.
async fn slowed_shard() -> Shard {
    let mut shard = Shard::new(0).await;
    DOWN.into_iter().for_each(|index| shard.kill(index));
    sleep(Duration::from_secs(3)).await;
    // Saving a vote takes two steps.
    shard.disks[usize::from(SLOW)].set_delay(|| sleep(SYNC / 2));
    shard
}

#[tokio::test(start_paused = true)]
async fn a_transfer_is_in_time_just_after_the_disk_has_turned_slow() {
    slowed_shard().await.must_pay(Duration::from_secs(60)).await;
}
