//! The cache of entries keeps what it is given, says what it lacks, and is only its owner's.

use std::{ops::RangeInclusive, path::Path};

use prometheus_client::metrics::histogram::Histogram;
use tallyport_client::{Copies, Mark, Order, Step};
use tallyport_gateway::entries::cache::Cache;
use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Digest, Entry, Memo, Particulars, RequestId, RequestKey, Side,
};
use tempfile::tempdir;

async fn open(path: &Path, cooperative: u32) -> Cache {
    let cache = Cache::new(path, (Digest::ZERO, CooperativeId(cooperative)), Histogram::new([]));
    cache.open().await.unwrap();
    cache
}

/// Members 0 and 1 are paid in turn, and every tenth entry has the same end-to-end id.
fn entries(numbers: RangeInclusive<u64>) -> Vec<Entry> {
    let entry = |number: u64| Entry {
        number,
        key: RequestKey { submitter: CooperativeId(0), id: RequestId::default() },
        request: None,
        memo: Memo::new(Particulars {
            end_to_end: (number % 10).to_string(),
            ..Particulars::default()
        })
        .unwrap(),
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

#[tokio::test]
async fn the_index_of_marks_vouches_only_for_what_the_disk_holds() {
    let folder = tempdir().unwrap();
    let cache = open(folder.path(), 0).await;
    cache.save(entries(1..=100)).await.unwrap();
    cache.save(entries(201..=300)).await.unwrap();
    cache.forget(50).await.unwrap();
    drop(cache);

    let (cache, mark) = (open(folder.path(), 0).await, Mark::end_to_end("0").unwrap());
    let step = async |cursors, order, limit| {
        let Step { entries, reached } = cache.marked(&mark, cursors, order, limit).await?;
        Some((Vec::from_iter(entries.iter().map(|it| it.number)), reached))
    };
    let (forward, back) = (Order::OldestFirst, Order::NewestFirst);
    assert_eq!(step(49..300, forward, 9).await, None);
    assert_eq!(step(50..300, forward, 9).await, Some((vec![60, 70, 80, 90, 100], 100)));
    assert_eq!(step(60..300, forward, 2).await, Some((vec![70, 80], 80)));
    assert_eq!(step(60..69, forward, 2).await, Some((vec![], 69)));
    assert_eq!(step(100..300, forward, 9).await, None);
    assert_eq!(step(0..301, back, 9).await, None);
    assert_eq!(step(0..300, back, 2).await, Some((vec![300, 290], 289)));
    assert_eq!(step(0..220, back, 9).await, Some((vec![220, 210], 200)));
    assert_eq!(step(0..200, back, 9).await, None);
    cache.close().await;
    assert_eq!(step(50..300, forward, 9).await, None);
}
