//! All that a gateway has read of its cooperative's entries and notices.
//!
//! It is [remembered](tallyport_client::Remembered) only until a resume, and then made anew just as at a start.
//! So a gateway that has kept running answers as a new one does, and nothing in here looks for resumes.

use std::{convert::Infallible, sync::Arc};

use tallyport_client::{Reservations, Statements};
use tallyport_protocol::{Network, Series};

use crate::{Error, Gateway, entries::Entries};

pub struct Knowledge {
    /// The network when it was made. It has every resume for as long as this is in use.
    pub network: Arc<Network>,
    pub entries: Entries,
    pub reservations: Reservations,
    /// For the cursors of notices.
    pub notices: Statements<()>,
}

impl Gateway {
    /// Whoever holds this across a wait must do so [unless resumed](tallyport_client::Client::unless_resumed). Every `GET` does.
    pub(crate) fn known(&self) -> Arc<Knowledge> {
        let make =
            || Arc::new(self.know_nothing().expect("a gateway may read its own cooperative"));
        self.knowledge.lock().get(make).clone()
    }

    /// Follows and copies the entries, of whichever knowledge is the present one.
    pub(crate) async fn follow_entries(&self) -> Infallible {
        let mut known = self.known();
        loop {
            let Err(_resumed) =
                self.client().unless_resumed(&known.network, known.entries.run()).await;
            known.entries.cache.close().await;
            known = self.known();
            _ = known.entries.cache.open().await;
        }
    }

    fn know_nothing(&self) -> Result<Knowledge, Error> {
        let (client, cooperative) = (self.client(), self.dispatcher.cooperative);
        Ok(Knowledge {
            network: client.network().clone(),
            // A store of its own, so that no request waits for a batch of entries to be written.
            entries: Entries::new(
                &self.data.join("entries"),
                client.clone(),
                cooperative,
                self.dispatcher.paid_keys(),
                self.limits.cached_entries,
                self.metrics.commit_seconds("entries"),
            )?,
            reservations: client.reservations(cooperative)?,
            notices: client.statements(Series::notices(cooperative), ())?,
        })
    }
}
