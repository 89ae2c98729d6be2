//! A backup makes history again only from its first snapshot on, so the store must have all before that.

use std::{slice, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::{Archive, MemoryStore, history::has_unended};
use tallyport_protocol::Outcome;
use tallyport_replica::backup::{Findings, Rebuilt};
use tokio::time::sleep;

use crate::{
    shard::{ALL, Shard},
    wires::SHARD,
};

/// The shard never idles, and any moment may be that at which it loses every disk.
#[tokio::test(start_paused = true)]
async fn a_new_store_of_a_busy_shard_never_has_a_state_without_its_history() {
    let rng = &mut StdRng::seed_from_u64(0);
    // One replica's turn comes 7 s after its start, so these put it before, at and after a segment's end.
    for earlier_payments in [0, 10, 14, 18, 25] {
        let mut shard = Shard::new(0).await;
        for _ in 0..earlier_payments {
            pay(&mut shard).await;
        }
        let store = Arc::new(MemoryStore::default());
        shard.store = store.clone();
        shard.restart(ALL.end - 1).await;
        let archive = Archive::new(store, shard.wires.network.clone(), SHARD);
        let Rebuilt { begun, .. } = loop {
            pay(&mut shard).await;
            let findings = Findings::of(slice::from_ref(&archive), rng).await.unwrap();
            if let Some(rebuilt) = findings.rebuilt {
                break rebuilt;
            }
        };
        let listed = archive.list().await.unwrap();
        let open = begun.last_segment();
        assert!((0..open).all(|it| listed.contains(&it)), "after {earlier_payments} payments");
        let is_kept = listed.contains(&open) || has_unended(&archive, &begun, rng).await.unwrap();
        assert!(is_kept, "the open segment is lost after {earlier_payments} payments");
    }
}

async fn pay(shard: &mut Shard) {
    assert_eq!(shard.pay().await, Some(Outcome::Committed));
    sleep(Duration::from_millis(100)).await;
}
