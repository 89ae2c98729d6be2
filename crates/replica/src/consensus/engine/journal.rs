//! What the engine must not forget: its own votes, and the certificates since the latest final block.
//!
//! Each goes into the replica's one log, which is synced only before a vote leaves. A certificate can be fetched again
//! until then. The block that a vote is for went into the log earlier, so the same fsync makes it durable too.
//! The [marker](crate::storage::marker) is renewed between that sync and the vote's leaving.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use parking_lot::Mutex;
use tallyport_protocol::{Certificate, SignedVote, Vote};
use tallyport_store::{Log, Syncs};

use super::Phase;
use crate::storage::{marker::Marker, recovery::Record};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Entry {
    /// A vote of this replica's.
    Cast(SignedVote),
    /// A vote that a quorum has cast.
    Quorum(Vote, Box<Certificate>),
}

/// The entries from some final view on.
#[derive(Default)]
pub(crate) struct Entries {
    cast: BTreeMap<(u64, Phase), SignedVote>,
    quorums: BTreeMap<(u64, Phase), (Vote, Box<Certificate>)>,
}

impl Entries {
    pub fn add(&mut self, entry: Entry) {
        match entry {
            Entry::Cast(it) => _ = self.cast.insert((it.vote.view, Phase::of(&it.vote)), it),
            Entry::Quorum(vote, certificate) => {
                if Phase::of(&vote) == Phase::Finalize {
                    self.trim(vote.view);
                }
                self.quorums.insert((vote.view, Phase::of(&vote)), (vote, certificate));
            }
        }
    }

    /// Drops what is below a final view.
    pub fn trim(&mut self, final_view: u64) {
        let below = ..(final_view, Phase::Notarize);
        self.cast.extract_if(below, |_, _| true).for_each(drop);
        self.quorums.extract_if(below, |_, _| true).for_each(drop);
    }

    /// No vote of a later view has been saved.
    pub fn latest_view(&self) -> u64 {
        let latest = self.cast.keys().next_back().max(self.quorums.keys().next_back());
        latest.map_or(0, |&(view, _)| view)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Entry> {
        let quorums = self.quorums.values().cloned().map(|(vote, it)| Entry::Quorum(vote, it));
        quorums.chain(self.cast.values().copied().map(Entry::Cast))
    }
}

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

    pub(super) fn add(&self, entry: Entry) {
        Record::Journal(entry.clone()).append_to(&self.log);
        self.entries.lock().add(entry);
    }

    /// Resolves once every vote so far may leave.
    pub(super) fn save(&self) -> impl Future<Output = ()> + use<> {
        let (durable, marker) = (self.log.sync(), self.marker.clone());
        async move {
            durable.await;
            marker.renew();
        }
    }

    pub(super) fn syncs(&self, now: Duration) -> Syncs {
        self.log.syncs(now)
    }

    /// Drops what is below a final view, and returns the rest: first the certificates, and each kind oldest first.
    pub(super) fn since(&self, final_view: u64) -> Vec<Entry> {
        let mut entries = self.entries.lock();
        entries.trim(final_view);
        entries.all().collect()
    }

    pub(super) fn cast(&self, view: u64, phase: Phase) -> Option<SignedVote> {
        self.entries.lock().cast.get(&(view, phase)).copied()
    }

    pub(super) fn has_quorum(&self, view: u64, phase: Phase) -> bool {
        self.entries.lock().quorums.contains_key(&(view, phase))
    }

    /// A certificate, as a message.
    pub(super) fn write_quorum(&self, view: u64, phase: Phase) -> Option<Vec<u8>> {
        let entries = self.entries.lock();
        entries.quorums.get(&(view, phase)).map(|(vote, it)| super::wire::write(vote, it))
    }
}
