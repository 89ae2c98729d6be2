//! What the archive forgets, over months of block time.

use std::time::Duration;

use prometheus_client::metrics::histogram::Histogram;
use tallyport_gateway::{
    archive::{Archive, Gap, Selection},
    entry::{Entry, Side},
};
use tallyport_protocol::{AccountId, RequestId};
use tempfile::tempdir;

const DAY_MS: u64 = 86_400_000;
const RETENTION: Duration = Duration::from_millis(30 * DAY_MS);

fn entry(cursor: u64, time_ms: u64) -> Entry {
    Entry {
        cursor,
        account: AccountId::new(0, 0),
        side: Side::Credit,
        amount: 1,
        balance: cursor,
        transfer: RequestId::default(),
        submitter: 0,
        reference: String::new(),
        height: cursor,
        time_ms,
    }
}

#[tokio::test]
async fn a_page_without_a_cursor_begins_with_the_oldest_entry_beyond_any_number_of_gaps() {
    let folder = tempdir().unwrap();
    let archive = Archive::open(folder.path(), Histogram::new([])).await.unwrap();
    archive.append([entry(1, 0)].into_iter()).await.unwrap();
    archive.skip(Gap { after: 1, until: 5 }).await.unwrap();
    archive.skip(Gap { after: 5, until: 9 }).await.unwrap();
    archive.append([entry(10, 31 * DAY_MS)].into_iter()).await.unwrap();
    archive.forget(RETENTION).await.unwrap();

    let page = archive.page(Selection { account: None, after: None, limit: 10 }).await.unwrap();
    assert_eq!(Vec::from_iter(page.unwrap().entries.iter().map(|entry| entry.cursor)), [10]);
}
