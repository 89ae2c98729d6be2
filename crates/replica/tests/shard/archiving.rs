//! A shard whose object store hangs.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, stream::BoxStream};
use tallyport_archive::{MemoryStore, Reply, Store, StoreFailure};
use tallyport_protocol::{Outcome, catalog::SEGMENT_AGE_MS};
use tallyport_replica::Limits;
use tokio::{sync::watch, time::sleep};

use crate::shard::Shard;

/// A store that answers nothing until it is told that it is up.
pub struct Hanging(pub MemoryStore, pub watch::Receiver<bool>);

impl Hanging {
    fn once_up<T: 'static>(&self, reply: Reply<T>) -> Reply<T> {
        let mut is_up = self.1.clone();
        async move { drop(is_up.wait_for(|&is_up| is_up).await) }.then(|()| reply).boxed()
    }
}

impl Store for Hanging {
    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        self.once_up(self.0.get_range(name, range))
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        self.once_up(self.0.put(name, bytes))
    }

    fn delete(&self, name: &str) -> Reply<()> {
        self.once_up(self.0.delete(name))
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        self.0.list(folder)
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_commits_until_its_room_for_history_is_used_and_then_drops_nothing() {
    // Each payment has a segment to itself, and each of those counts as 4 KiB.
    const SEGMENTS: usize = 4;
    let (is_up, told) = watch::channel(false);
    let limits =
        Limits { history_bytes: 0, unarchived_bytes: (SEGMENTS as u64) << 12, ..Limits::default() };
    let mut shard = Shard::with(0, limits, Arc::new(Hanging(MemoryStore::default(), told))).await;
    let files = |shard: &Shard| {
        shard.disks[0].files().iter().filter(|(name, _)| name.starts_with("history-0")).count()
    };
    for _ in 0..SEGMENTS {
        assert_eq!(shard.pay().await, Some(Outcome::Committed));
        sleep(Duration::from_millis(SEGMENT_AGE_MS + 1_000)).await;
    }
    assert_eq!(shard.pay().await, None);
    assert_eq!(files(&shard), SEGMENTS);

    is_up.send_replace(true);
    assert_eq!(shard.pay().await, Some(Outcome::Committed));
    sleep(Duration::from_secs(5)).await;
    assert_eq!(files(&shard), 0);
}
