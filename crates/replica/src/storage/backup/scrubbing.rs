//! Reading the backup again, a little in each turn, to find what the store has spoiled.
//!
//! A pass reads the head's snapshot and the log uploads after it, and holds each to the checksum in its
//! name. That catches accidents, and proves nothing. A false alarm costs only a new snapshot.
//!
//! An object that the store refuses to send is not spoiled, and neither is one that is gone: another
//! replica's turn may have deleted it. If it is missed, the next list finds the gap.

use std::collections::{BTreeSet, VecDeque};

use futures::future::join_all;
use tallyport_archive::{Archive, StoreFailure};
use tallyport_protocol::Domain;

use super::{Head, Mark, Object};

/// A turn reads one window of each of so many objects.
const OBJECTS_PER_TURN: usize = 8;
const WINDOW_BYTES: usize = 512 << 10;

/// After so many failures in a row, a pass goes on without the object.
const MAX_FAILURES: u8 = 3;

const CHECKSUM: Domain = Domain::new("tallyport backup checksum");

/// A checksum that can be checked with one window in memory.
pub(super) fn checksum(bytes: &[u8]) -> u64 {
    bytes.chunks(WINDOW_BYTES).fold(0, extend)
}

fn extend(checksum: u64, window: &[u8]) -> u64 {
    let digest = CHECKSUM.hash(&(checksum, window));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// What is left of a pass.
#[derive(Clone, Default)]
pub(crate) struct Scrub {
    /// The snapshot that the head rested on when the pass began.
    snapshot: Option<Object>,
    unread: VecDeque<Reading>,
}

#[derive(Clone)]
struct Reading {
    object: Object,
    offset: u64,
    /// That of the bytes before `offset`.
    checksum: u64,
    failures: u8,
}

impl Scrub {
    /// Begins a pass over those objects that the head speaks of, unless one is under way.
    pub(super) fn begin(&mut self, head: &Head, listed: &BTreeSet<Object>) {
        if self.snapshot == Some(head.base.snapshot()) && !self.unread.is_empty() {
            return;
        }
        let needed = listed.iter().filter(|&&object| head.speaks_of(object));
        let unread = needed.map(|&object| Reading { object, offset: 0, checksum: 0, failures: 0 });
        *self = Self { snapshot: Some(head.base.snapshot()), unread: unread.collect() };
    }

    /// Does a turn's part of the pass, and returns whether the backup needs a new snapshot.
    pub(super) async fn advance(
        &mut self,
        archive: &Archive,
        head: &Head,
        failures: &mut Vec<StoreFailure>,
    ) -> bool {
        if self.snapshot != Some(head.base.snapshot()) {
            self.unread.clear();
        }
        let due = self.unread.drain(..OBJECTS_PER_TURN.min(self.unread.len()));
        let reads = Vec::from_iter(due.map(|reading| reading.next_window(archive)));
        for read in join_all(reads).await {
            let is_lost = match read {
                Read::Partly(reading) => {
                    self.unread.push_front(reading);
                    false
                }
                Read::Done => false,
                Read::Failed(reading, failure) => {
                    let is_given_up = reading.failures == MAX_FAILURES;
                    if !is_given_up {
                        self.unread.push_front(reading);
                    }
                    let is_broken_off = matches!(failure, StoreFailure::BrokenOff(_));
                    failures.push(failure);
                    is_given_up && is_broken_off
                }
                Read::Spoiled(object) => {
                    tracing::warn!("in the backup, {} is spoiled", object.name(archive));
                    true
                }
            };
            if is_lost {
                self.unread.clear();
                return true;
            }
        }
        false
    }
}

enum Read {
    Partly(Reading),
    Failed(Reading, StoreFailure),
    /// It is sound, or gone.
    Done,
    Spoiled(Object),
}

impl Reading {
    async fn next_window(self, archive: &Archive) -> Read {
        let Self { object, offset, checksum, failures } = self;
        let end = offset + WINDOW_BYTES as u64;
        let window = match archive.store().get_range(&object.name(archive), offset..end).await {
            Ok(Some(window)) => window,
            Ok(None) => return Read::Done,
            Err(failure) => return Read::Failed(Self { failures: failures + 1, ..self }, failure),
        };
        let checksum = if window.is_empty() { checksum } else { extend(checksum, &window) };
        if window.len() == WINDOW_BYTES {
            return Read::Partly(Self { object, offset: end, checksum, failures: 0 });
        }
        let is_sound = object.mark().is_some_and(|mark: Mark| mark.checksum == checksum);
        if is_sound { Read::Done } else { Read::Spoiled(object) }
    }
}
