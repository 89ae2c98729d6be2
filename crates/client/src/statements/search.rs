//! The entries that a transfer has made, found by its id or its alias.
//!
//! Only its submitter may look a request up, and nothing indexes entries by transfer. But both have a time, and
//! a transfer nearly always applies soon after that. So a search reads the entries from then on, within bounds.
//! What it finds is certified. That it finds nothing proves nothing.

use std::time::Duration;

use tallyport_protocol::{Entry, MAX_LIFETIME_MS, PROMISE, RequestName};

use super::{Copies, Selection, Statements};

/// The most entries that a search reads.
const SEARCH_ENTRIES: usize = 100_000;

/// The longest that it takes, with its wait for those before it.
const SEARCH_TIME: Duration = Duration::from_secs(2);

const PAGE_ENTRIES: usize = 1_000;

impl<C: Copies> Statements<C> {
    /// The entries of the transfer with this alias, or of the first with this name or bare id that another
    /// cooperative submitted.
    pub async fn search(&self, name: RequestName) -> Vec<Entry> {
        let (made_ms, rules) = (name.id.time_ms(), self.client.network().rules());
        let dates_ms = made_ms.saturating_sub(rules.id_lead_ms.into())
            ..made_ms + MAX_LIFETIME_MS + PROMISE.as_millis() as u64;
        let mut selection = Selection { dates_ms, ..Selection::default() };
        let mut found = Vec::<Entry>::new();
        let search = async {
            let _turn = self.searching.lock().await;
            for _ in 0..SEARCH_ENTRIES / PAGE_ENTRIES {
                let Ok(page) = self.page(&selection, PAGE_ENTRIES).await else { return };
                let has_more = page.has_more();
                for entry in page.entries {
                    let is_wanted = match found.first() {
                        // One block applies all of a cooperative's legs.
                        Some(first) if first.height != entry.height => return,
                        Some(first) => first.key == entry.key,
                        None if name.is_alias() => {
                            entry.key.id.time_ms() == made_ms && entry.key.alias() == name.id
                        }
                        None => {
                            entry.key.submitter != self.series.cooperative()
                                && name.key(entry.key.submitter) == entry.key
                        }
                    };
                    found.extend(is_wanted.then_some(entry));
                }
                if !has_more {
                    return;
                }
                selection.after = page.next;
            }
        };
        let clock = &self.client.shared.clock;
        tokio::select! {
            biased;
            () = search => {}
            () = clock.sleep_until(clock.elapsed() + SEARCH_TIME) => {}
        }
        found
    }
}
