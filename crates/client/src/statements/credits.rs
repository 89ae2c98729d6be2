//! The credit that a transfer gave one account.
//!
//! It is nearly always dated just after the transfer's id. But it may have been in flight through an outage of
//! any length, or its shard's clock may have been behind. Unlike a [search](super::search), this says when it gives up.

use std::time::Duration;

use tallyport_protocol::{Entry, MAX_LIFETIME_MS, PROMISE, RequestName, Side};

use super::{Copies, Selection, Statements};
use crate::Error;

/// The longest that it takes.
const PATIENCE: Duration = Duration::from_secs(8);

const PAGE_ENTRIES: usize = 256;

impl<C: Copies> Statements<C> {
    /// A member's credit by the transfer that has this name, or that the cooperative's entries call so.
    /// `None` means that no such credit was made before this call.
    pub async fn credit(&self, member: u64, transfer: RequestName) -> Result<Option<Entry>, Error> {
        let (shard, clock) =
            (self.client.readable(self.series.cooperative())?, &self.client.shared.clock);
        let made_ms = transfer.id.time_ms();
        let from_ms = made_ms.saturating_sub(self.client.network().rules().id_lead_ms.into());
        let usual_ms = from_ms..made_ms + MAX_LIFETIME_MS + PROMISE.as_millis() as u64;
        let among = |dates_ms| {
            self.first_credit(Selection { member: Some(member), after: 0, dates_ms }, transfer)
        };
        let search = async {
            if let Some(credit) = among(usual_ms).await? {
                return Ok(Some(credit));
            }
            self.client.pulse(shard).await?;
            match among(from_ms..u64::MAX).await? {
                // The payee's shard's date may have been behind the payer's by any amount.
                None => among(0..from_ms).await,
                found => Ok(found),
            }
        };
        tokio::select! {
            biased;
            found = search => found,
            () = clock.sleep_until(clock.elapsed() + PATIENCE) => Err(Error::Unavailable(shard)),
        }
    }

    async fn first_credit(
        &self,
        mut selection: Selection,
        transfer: RequestName,
    ) -> Result<Option<Entry>, Error> {
        let is_it = |entry: &Entry| {
            entry.side == Side::Credit
                && entry.key.id.time_ms() == transfer.id.time_ms()
                && (entry.key == transfer.key(self.series.cooperative())
                    || entry.key.alias() == transfer.id)
        };
        loop {
            let page = self.page(&selection, PAGE_ENTRIES).await?;
            let found = page.entries.iter().find(|entry| is_it(entry));
            if found.is_some() || !page.has_more() {
                return Ok(found.cloned());
            }
            selection.after = page.next;
        }
    }
}
