//! Looking up an id that may never have been sent.
//!
//! Home says nothing of an id that it could still decide, so a [lookup](Client::lookup) cannot tell
//! one from a slow answer. A quorum's word that the id is unused can. That word is no outcome: the
//! request may be on its way, or in a block that they do not yet know to be final.

use std::time::Duration;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tallyport_protocol::{QUORUM, RequestKey};

use crate::{Client, Error, Found};

/// The pause before a replica that is behind is asked again.
const LAG_PAUSE: Duration = Duration::from_millis(100);

impl Client {
    /// The decision on an id, or `None` if a quorum of its home has not seen the id used.
    pub async fn find(&self, key: RequestKey) -> Result<Option<Found>, Error> {
        tokio::select! {
            biased;
            found = self.lookup(key) => found.map(Some),
            true = self.is_unused(key) => Ok(None),
        }
    }

    /// Whether a quorum of its home says that no final block has used an id, and that one could.
    /// Each must have got as far as the latest block that this client has seen.
    pub async fn is_unused(&self, key: RequestKey) -> bool {
        let Ok(home) = self.readable(key.submitter) else { return false };
        let (clock, seen) = (&self.shared.clock, self.height(home));
        let deadline = clock.elapsed().saturating_add(self.deadline);
        let ask = |replica| async move {
            while clock.elapsed() < deadline {
                match self.start(|core, now| core.is_unused(now, replica, key)).await {
                    Ok(height) if height < seen => {}
                    answer => return answer.is_ok(),
                }
                clock.sleep_until(clock.elapsed() + LAG_PAUSE).await;
            }
            false
        };
        let answers = FuturesUnordered::from_iter(home.replicas().map(ask));
        answers.filter(|&is_unused| ready(is_unused)).take(QUORUM).count().await == QUORUM
    }
}
