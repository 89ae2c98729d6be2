//! What the engine must not forget: its own votes, and the certificates since the latest final block.
//!
//! Each goes into the replica's one log, which is synced only before a vote leaves. A certificate can be fetched again
//! until then. The block that a vote is for went into the log earlier, so the same fsync makes it durable too.
//! The [marker](crate::storage::marker) is renewed between that sync and the vote's leaving.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyport_protocol::SignedVote;
use tallyport_store::{Log, Syncs};

use super::marker::Marker;
use crate::{
    records::Record,
    votes::{Entries, Entry, Phase, wire},
};

/// The entries, and the log that keeps them.
#[derive(Clone)]
pub(crate) struct Journal {
    log: Log,
    marker: Marker,
    entries: Arc<Mutex<Entries>>,
}

impl Journal {
    pub fn new(log: Log, marker: Marker, entries: Entries) -> Self {
        Self { log, marker, entries: Arc::new(Mutex::new(entries)) }
    }

    /// Writes all of it to the log again, so that the log before this point can be pruned.
    pub fn relog(&self) {
        self.entries.lock().all().for_each(|entry| _ = Record::Journal(entry).append_to(&self.log));
    }

    /// No vote of a later view has been saved.
    pub fn latest_view(&self) -> u64 {
        self.entries.lock().latest_view()
    }

    pub fn add(&self, entry: Entry) {
        Record::Journal(entry.clone()).append_to(&self.log);
        self.entries.lock().add(entry);
    }

    /// Resolves once every vote so far may leave.
    pub fn save(&self) -> impl Future<Output = ()> + use<> {
        let (durable, marker) = (self.log.sync(), self.marker.clone());
        async move {
            durable.await;
            marker.renew();
        }
    }

    pub fn syncs(&self, now: Duration) -> Syncs {
        self.log.syncs(now)
    }

    /// Drops what is below a final view, and returns the rest: first the certificates, and each kind oldest first.
    pub fn since(&self, final_view: u64) -> Vec<Entry> {
        let mut entries = self.entries.lock();
        entries.trim(final_view);
        entries.all().collect()
    }

    pub fn cast(&self, view: u64, phase: Phase) -> Option<SignedVote> {
        self.entries.lock().cast(view, phase)
    }

    pub fn has_quorum(&self, view: u64, phase: Phase) -> bool {
        self.entries.lock().quorum(view, phase).is_some()
    }

    /// A certificate, as a message.
    pub fn write_quorum(&self, view: u64, phase: Phase) -> Option<Vec<u8>> {
        self.entries.lock().quorum(view, phase).map(|(vote, it)| wire::write(vote, it))
    }
}
