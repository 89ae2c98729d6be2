//! What a shard's headers say of the room that it has.

use std::{sync::Arc, time::Duration};

use tallyport_archive::MemoryStore;
use tallyport_protocol::{allowance::Grant, wire::ToReplica};
use tallyport_replica::Limits;
use tokio::time::sleep;

use crate::shard::Shard;

async fn grant(shard: &Shard) -> Grant {
    shard.status(0).await.tip.expect("it has a final block").header.grant()
}

#[tokio::test(start_paused = true)]
async fn a_shard_has_no_room_to_grant_while_it_is_sent_more_than_its_blocks_hold() {
    let limits = Limits { proposal_weight: 1_000, ..Limits::default() };
    let mut shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
    assert_eq!(grant(&shard).await.spare_percent, 100);

    for _ in 0..30 {
        let date_ms = shard.wires.true_date_ms();
        let transfers = (0..30).map(|_| shard.transfer(date_ms, 99)).collect();
        shard.ask_all(&ToReplica::Submit(transfers));
        sleep(Duration::from_millis(100)).await;
    }
    let busy = grant(&shard).await;
    assert!(busy.is_nearly_full(), "{busy:?}");

    sleep(Duration::from_secs(30)).await;
    assert_eq!(grant(&shard).await.spare_percent, 100);
}
