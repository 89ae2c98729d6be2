//! A search ends as found, proved absent or failed, and no entry is read for it twice.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use rand::{SeedableRng, rngs::StdRng};
use tallyport_client::{Error, Selection};
use tallyport_protocol::{
    Entry, RequestId, RequestName, Side,
    wire::{ToClient, ToReplica},
};
use tokio::time::timeout;

use super::{BLOCKS, BUSY, Books, IDLE, OWN, QUIET, START_MS, hourly, wandering};
use crate::stage::Stage;

/// Ten seconds, in which a payroll of fifteen lines pays [`BUSY`] in every block.
fn crowded(stage: &Stage) -> Books {
    Books::paying(
        stage,
        |height| START_MS + 10 * height,
        |height, _| {
            let payer = 1 + height % 15;
            (payer, Vec::from_iter((0..16).filter(|&it| it != payer)))
        },
    )
}

fn credits(books: &Books) -> Vec<Entry> {
    books.select(&Selection::default()).into_iter().filter(|it| it.side == Side::Credit).collect()
}

fn unused(time_ms: u64) -> RequestName {
    RequestName { submitter: None, id: RequestId::new(time_ms, &mut StdRng::seed_from_u64(1)) }
}

/// Serves the books with a pulse, and runs of entries for as long as the returned allowance lasts.
fn serve_alive(mut books: Books, stage: &Stage) -> Arc<AtomicU64> {
    let (allowance, shards) = (Arc::new(AtomicU64::new(u64::MAX)), stage.shards.clone());
    let left = allowance.clone();
    stage.script(move |replica, message| match *message {
        ToReplica::Lead(serial) => {
            Some(ToClient::Led(serial, Box::new(books.lead(&shards, replica))))
        }
        ToReplica::Entries(_, asked) if asked.after.saturating_add(1) < asked.until => {
            left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).ok()?;
            books.answer(message)
        }
        _ => books.answer(message),
    });
    allowance
}

#[tokio::test(start_paused = true)]
async fn a_credit_is_found_by_name_and_by_alias_whatever_the_clocks_have_done() {
    let stage = Stage::new();
    let books = Books::new(&stage, wandering);
    let credits = credits(&books);
    serve_alive(books, &stage);
    for credit in [0, 63, 64, 299, 310, 470, 699, 720, 999].map(|place| &credits[place]) {
        for name in [credit.key.name(), RequestName { submitter: None, id: credit.key.alias() }] {
            let reader = stage.client.statements(OWN, ()).unwrap();
            assert_eq!(reader.of_transfer(name).await.unwrap().len(), 2);
            let found = reader.credit(credit.account.member, name).await.unwrap();
            assert_eq!(found.as_ref(), Some(credit));
            assert_eq!(reader.credit(IDLE, name).await.unwrap(), None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_accounts_credit_takes_few_entries_and_a_crowd_of_searches_shares_them() {
    let stage = Stage::new();
    let (books, reader) =
        (crowded(&stage).serve(&stage), stage.client.statements(OWN, ()).unwrap());
    let wanted = Vec::from_iter(credits(&books).into_iter().filter(|it| it.account.member == BUSY));
    let find = async |credit: &Entry| {
        assert_eq!(reader.credit(BUSY, credit.key.name()).await.unwrap().as_ref(), Some(credit));
    };
    find(&wanted[900]).await;
    let one = books.served.swap(0, Relaxed);
    assert!(one < 600, "one search read {one} of 16,000 entries");
    join_all(wanted.iter().step_by(5).map(find)).await;
    let all = books.served.load(Relaxed);
    assert!(all < 24_000, "200 searches read {all}");
}

#[tokio::test(start_paused = true)]
async fn a_search_that_is_dropped_again_and_again_proves_an_absence_in_the_end() {
    let stage = Stage::new();
    let allowance = serve_alive(crowded(&stage), &stage);
    let reader = stage.client.statements(OWN, ()).unwrap();
    for call in 0..20 {
        allowance.store(20, Relaxed);
        let search = reader.of_transfer(unused(START_MS + 5_000));
        if let Ok(found) = timeout(Duration::from_secs(8), search).await {
            return assert_eq!((found.unwrap(), call > 1), (Vec::new(), true));
        }
    }
    panic!("each call has begun anew");
}

#[tokio::test(start_paused = true)]
async fn a_quiet_accounts_links_prove_an_absence_without_the_other_entries() {
    let stage = Stage::new();
    serve_alive(Books::new(&stage, hourly), &stage).store(0, Relaxed);
    let reader = stage.client.statements(OWN, ()).unwrap();
    assert_eq!(reader.credit(QUIET, unused(hourly(500))).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_shard_without_a_pulse_proves_no_absence() {
    let stage = Stage::new();
    Books::new(&stage, hourly).serve(&stage);
    let found = stage.client.statements(OWN, ()).unwrap().of_transfer(unused(hourly(5))).await;
    assert!(matches!(found, Err(Error::Unavailable(_))), "{found:?}");
}

#[tokio::test(start_paused = true)]
async fn an_id_whose_entries_may_be_pruned_is_not_called_absent() {
    let stage = Stage::new();
    let books = Books { kept_after: 300, ..Books::new(&stage, |height| hourly(100 * height)) };
    let credits = credits(&books);
    serve_alive(books, &stage);
    let reader = stage.client.statements(OWN, ()).unwrap();
    let pruned = reader.of_transfer(credits[149].key.name()).await;
    assert!(matches!(pruned, Err(Error::TooOld { resume_after: 300, .. })), "{pruned:?}");
    assert_eq!(reader.of_transfer(credits[150].key.name()).await.unwrap().len(), 2);
    assert_eq!(reader.of_transfer(unused(hourly(100 * BLOCKS))).await.unwrap(), []);
}
