//! The cache of entries keeps what it is given, says what it lacks, and is only its owner's.

use std::{ops::RangeInclusive, path::Path};

use prometheus_client::metrics::histogram::Histogram;
use tallyport_client::Copies;
use tallyport_gateway::entries::cache::Cache;
use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Digest, Entry, Memo, RequestId, RequestKey, Side,
};
use tempfile::tempdir;

async fn open(path: &Path, cooperative: u32) -> Cache {
    let cache = Cache::new(path, (Digest::ZERO, CooperativeId(cooperative)), Histogram::new([]));
    cache.open().await.unwrap();
    cache
}

/// Members 0 and 1 are paid in turn.
fn entries(numbers: RangeInclusive<u64>) -> Vec<Entry> {
    let entry = |number: u64| Entry {
        number,
        key: RequestKey { submitter: CooperativeId(0), id: RequestId::default() },
        request: None,
        memo: Memo::default(),
        other: None,
        leg: 1,
        side: Side::Credit,
        account: AccountId::new(0, u64::from(number as u32 % 2)),
        amount: Amount(1),
        balance: Amount(number),
        previous: number.saturating_sub(2),
        height: number,
        time_ms: number,
        booked_ms: number + 1,
        era: 0,
    };
    numbers.map(entry).collect()
}

#[tokio::test]
async fn a_reopened_cache_has_what_was_saved_and_not_forgotten_and_knows_its_gaps() {
    let folder = tempdir().unwrap();
    let cache = open(folder.path(), 0).await;
    cache.save(entries(9_001..=9_004)).await.unwrap();
    cache.save(entries(1..=8_990)).await.unwrap();
    cache.forget(8_986).await.unwrap();
    cache.note(entries(9_005..=9_006));
    assert_eq!(cache.consecutive(9_004, 9_999).await, entries(9_005..=9_006));
    drop(cache);

    let cache = open(folder.path(), 0).await;
    assert_eq!(cache.gaps(0..9_006), [0..8_986, 8_990..9_000, 9_004..9_006]);
    assert_eq!(cache.consecutive(8_986, 9_999).await, entries(8_987..=8_990));
    assert_eq!(cache.consecutive(8_985, 9_999).await, []);
    let odd = cache.of_member(1, 0, 3).await.into_iter().map(|entry| entry.number);
    assert_eq!(Vec::from_iter(odd), [8_987, 8_989, 9_001]);
    drop(cache);

    let anothers = open(folder.path(), 1).await;
    assert_eq!(anothers.of_member(1, 0, 3).await, []);
}
