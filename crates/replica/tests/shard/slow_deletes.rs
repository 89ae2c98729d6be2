//! A backup goes on while its old objects are deleted.

use std::{ops::Range, slice, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, stream::BoxStream};
use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::{Archive, MemoryStore, Reply, Store, StoreFailure};
use tallyport_protocol::Outcome;
use tallyport_replica::{Limits, backup::Findings};
use tokio::time::sleep;

use crate::{shard::Shard, wires::SHARD};

const SECOND: Duration = Duration::from_secs(1);

/// Each deletion takes 2 s, so that a few objects stand in for a thousand.
struct Distant(MemoryStore);

impl Store for Distant {
    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        self.0.get_range(name, range)
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        self.0.put(name, bytes)
    }

    fn delete(&self, name: &str) -> Reply<()> {
        let (store, name) = (self.0.clone(), name.to_owned());
        sleep(2 * SECOND).then(move |()| store.delete(&name)).boxed()
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        self.0.list(folder)
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_is_in_the_backup_within_seven_seconds_while_old_uploads_are_deleted() {
    let store = MemoryStore::default();
    let mut shard = Shard::with(0, Limits::default(), Arc::new(Distant(store.clone()))).await;
    let archive = Archive::new(shard.store.clone(), shard.wires.network.clone(), SHARD);
    for _ in 0..30 {
        assert_eq!(shard.pay().await, Some(Outcome::Committed));
        sleep(SECOND).await;
    }
    let mut old = Vec::from_iter(store.objects().keys().cloned());
    old.retain(|name| name.contains("blocks"));
    assert!(old.len() >= 20);
    // Each loss of the head brings a snapshot, and the second makes those uploads needless.
    for _ in 0..2 {
        assert_eq!(shard.pay().await, Some(Outcome::Committed));
        store.objects().remove(&archive.name("backup/head"));
        sleep(8 * SECOND).await;
    }

    assert_eq!(shard.pay().await, Some(Outcome::Committed));
    sleep(7 * SECOND).await;
    let is_left = || old.iter().any(|name| store.objects().contains_key(name));
    assert!(is_left());
    let findings = Findings::of(slice::from_ref(&archive), &mut StdRng::seed_from_u64(0)).await;
    assert_eq!(findings.unwrap().rebuilt.unwrap().ledger.header().decided, 33);
    sleep(100 * SECOND).await;
    assert!(!is_left());
}
