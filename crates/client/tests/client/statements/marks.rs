//! A statement of one payment, or with the newest entry first, is as whole as any other.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyport_client::{Copies, Error, Horizon, Mark, Order, Selection, Step};
use tallyport_protocol::Entry;

use super::{BLOCKS, BUSY, Books, IDLE, IDS, OWN, QUIET, hourly, of, read, wandering};
use crate::stage::Stage;

/// Copies that have only an index, of the entries between these cursors.
struct Indexed(Vec<Entry>, Range<u64>);

impl Copies for Indexed {
    async fn consecutive(&self, _: u64, _: u64) -> Vec<Entry> {
        Vec::new()
    }

    async fn of_member(&self, _: u64, _: u64, _: usize) -> Vec<Entry> {
        Vec::new()
    }

    async fn marked(
        &self,
        mark: &Mark,
        cursors: Range<u64>,
        order: Order,
        _: usize,
    ) -> Option<Step> {
        let (after, until) = (cursors.start.max(self.1.start), cursors.end.min(self.1.end));
        let within = self.0.get(after as usize..until as usize).filter(|it| !it.is_empty())?;
        // As if those shared the mark's hash.
        let found = within.iter().filter(|it| mark.is_on(it) || it.number % 500 == 0).cloned();
        match order {
            Order::OldestFirst => {
                (after == cursors.start).then(|| Step { entries: found.collect(), reached: until })
            }
            Order::NewestFirst => (until == cursors.end)
                .then(|| Step { entries: found.rev().collect(), reached: after }),
        }
    }
}

fn with_id(number: u64, order: Order) -> Selection {
    Selection { mark: Mark::end_to_end(&format!("ID-{number}")), order, ..Selection::default() }
}

#[tokio::test(start_paused = true)]
async fn any_search_in_either_order_is_whole_whatever_the_index_covers() {
    let (stage, rng) = (Stage::new(), &mut StdRng::seed_from_u64(1));
    let books = Books::new(&stage, wandering).serve(&stage);
    let (all, mut found_some) = (books.select(&Selection::default()), 0);
    for case in 0..120 {
        let mut two = |most| {
            let mut both = [(); 2].map(|()| rng.random_range(0..=most));
            both.sort_unstable();
            both[0]..both[1]
        };
        let (indexed, heights, cursors) = (two(2 * BLOCKS), two(BLOCKS), two(2 * BLOCKS));
        let order = [Order::OldestFirst, Order::NewestFirst][rng.random_range(0..2)];
        let mut selection = with_id(rng.random_range(0..=IDS), order);
        selection.member =
            [None, Some(BUSY), None, Some(QUIET), Some(IDLE), Some(5), None][case % 7];
        selection.mark.take_if(|_| case % 2 == 0);
        if rng.random_bool(0.3) {
            selection.dates_ms = hourly(heights.start)..hourly(heights.end);
        }
        if rng.random_bool(0.3) {
            (selection.after, selection.until) = (cursors.start, cursors.end);
        }
        let statements = stage.client.statements(OWN, Indexed(all.clone(), indexed)).unwrap();
        let found = read(&statements, &selection, [3, 70, 1_000][case % 3]).await.unwrap();
        assert!(found == books.select(&selection), "{selection:?}");
        found_some += usize::from(!found.is_empty());
    }
    assert!(found_some > 60);
}

#[tokio::test(start_paused = true)]
async fn an_index_spares_the_network_and_the_newest_entries_cost_only_themselves() {
    let stage = Stage::new();
    let books = Books::new(&stage, hourly).serve(&stage);
    let copies = Indexed(books.select(&Selection::default()), 0..2 * BLOCKS);
    let statements = stage.client.statements(OWN, copies).unwrap();
    for order in [Order::OldestFirst, Order::NewestFirst] {
        assert_eq!(read(&statements, &with_id(7, order), 100).await.unwrap().len(), 8);
    }
    assert_eq!(books.served.load(Relaxed), 0);
    for selection in [Selection::default(), of(QUIET)] {
        let selection = Selection { order: Order::NewestFirst, ..selection };
        let page = statements.page(&selection, 4).await.unwrap();
        assert_eq!(page.entries, books.select(&selection)[..4]);
        assert!(books.served.swap(0, Relaxed) <= 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_of_what_is_kept_says_since_when_it_knows() {
    let stage = Stage::new();
    let books = Books { kept_after: 150, ..Books::new(&stage, hourly) }.serve(&stage);
    for order in [Order::OldestFirst, Order::NewestFirst] {
        for member in [None, Some(BUSY)] {
            let statements = stage.client.statements(OWN, ()).unwrap();
            let mut selection = Selection { member, ..with_id(7, order) };
            let whole = read(&statements, &selection, 100).await;
            assert!(matches!(whole, Err(Error::TooOld { resume_after: 150, .. })), "{whole:?}");

            let kept = books.select(&Selection { after: 150, ..selection.clone() });
            let (mut entries, mut horizons) = (Vec::new(), Vec::new());
            loop {
                let (page, horizon) = statements.page_of_kept(&selection, 100).await.unwrap();
                selection.advance(&page);
                entries.extend_from_slice(&page.entries);
                horizons.extend(horizon);
                if !page.has_more() {
                    break;
                }
            }
            assert_eq!(entries, kept);
            assert_eq!(horizons, [Horizon { after: 150, time_ms: hourly(76) }]);
        }
    }
}
