//! Looking up an id that may never have been sent.
//!
//! Home says nothing of an id that it could still decide, so a [lookup](Client::lookup) cannot tell
//! one from a slow answer. A quorum's word that the id is unused can. That word is no outcome: the
//! request may be on its way, or in a block that they do not yet know to be final.

use std::time::Duration;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tallyport_protocol::{Network, QUORUM, RequestKey};

use crate::{Client, Decided, Error, OLD_ID_MS};

/// The pause before a replica that is behind is asked again.
const LAG_PAUSE: Duration = Duration::from_millis(100);

/// How often one that has not said yes is asked. It may have been away, or not yet voting.
const ROUND: Duration = Duration::from_secs(2);

/// An old id is rarely unused. Its lookup asks one replica, and has a head start on the
/// question whether it is unused, which goes to all seven.
const HEAD_START: Duration = Duration::from_millis(100);

/// Ends a lookup when its caller is answered, or leaves. No replica answers that of an unused id, so it
/// would be repeated until its deadline.
struct Search<'a>(&'a Client, RequestKey);

impl Drop for Search<'_> {
    fn drop(&mut self) {
        self.0.shared.with_core(|core, _| core.end_dropped_lookups(self.1));
    }
}

impl Client {
    /// The decision on an id, or `None` if a quorum of its home has not seen the id used.
    pub async fn find(&self, key: RequestKey) -> Result<Option<Decided>, Error> {
        self.find_as_of(key, 0).await
    }

    /// Like [`Self::find`], and each of that quorum must have got as far as this one of the
    /// [cooperative's heights](tallyport_protocol::Directory::height_for).
    pub async fn find_as_of(&self, key: RequestKey, height: u64) -> Result<Option<Decided>, Error> {
        let _search = Search(self, key);
        let is_unused = async {
            let clock = &self.shared.clock;
            if key.id.time_ms().saturating_add(OLD_ID_MS) < clock.unix_ms() {
                clock.sleep_until(clock.elapsed() + HEAD_START).await;
            }
            self.is_unused_as_of(key, height).await
        };
        tokio::select! {
            biased;
            found = self.lookup(key) => found.map(Some),
            true = is_unused => Ok(None),
        }
    }

    /// Whether a quorum of its home says that no final block has used an id, and that one could.
    /// Each must have got as far as the latest block that this client has seen.
    pub async fn is_unused(&self, key: RequestKey) -> bool {
        self.is_unused_as_of(key, 0).await
    }

    /// Like [`Self::is_unused`], and each must have got as far as this height too.
    pub async fn is_unused_as_of(&self, key: RequestKey, height: u64) -> bool {
        let Ok(height) = self.unless_undone(key.submitter, height).await else { return false };
        loop {
            let network = self.network();
            let is_unused = self.is_unused_in(network, key, height).await;
            if !self.network.has_moved_since(key.submitter, network.epoch()) {
                return is_unused;
            }
        }
    }

    /// Asks the home that the cooperative has in `network`, for as long as it stays there.
    async fn is_unused_in(&self, network: &Network, key: RequestKey, height: u64) -> bool {
        let (id, epoch) = (key.submitter, network.epoch());
        let Ok(home) = self.readable(id) else { return false };
        // An answer names only a height, which must be above any of an earlier stay on this shard.
        let seen_in = self.latest(home).map_or(0, |it| it.header.epoch());
        if network.has_moved_since(id, seen_in) && self.pulse(home).await.is_err() {
            return false;
        }
        let (clock, own) = (&self.shared.clock, self.height_of(id));
        // Its own height goes back if it learns of a resume meanwhile.
        let seen = move || own.min(self.height_of(id)).max(height);
        let may_be_moving = network.copy_of(id).is_some() || network.stays(id).len() > 1;
        let began = clock.elapsed();
        let deadline = began.saturating_add(self.deadline);
        let ask = |replica| async move {
            while clock.elapsed() < deadline && !self.network.has_moved_since(id, epoch) {
                let asked = clock.elapsed();
                let again =
                    match self.start(|core, now| core.is_unused(now, replica, key, ROUND)).await {
                        Ok(its) if network.height_in(id, epoch, its) >= seen() => return true,
                        Ok(_) => clock.elapsed() + LAG_PAUSE,
                        // Neither shard says yes during a handover.
                        Err(_) if may_be_moving => asked + (asked - began).clamp(LAG_PAUSE, ROUND),
                        Err(_) => asked + ROUND,
                    };
                clock.sleep_until(again).await;
            }
            false
        };
        let answers = FuturesUnordered::from_iter(home.replicas().map(ask));
        answers.filter(|&is_unused| ready(is_unused)).take(QUORUM).count().await == QUORUM
    }
}
