//! How long a block is waited for: the slack, and what recent views took.
//!
//! Each leader's latest view leaves a *need*, and the wait is the third highest of the seven, so two liars can
//! neither raise it above the correct leaders' needs nor keep it below them all. A lost view needs twice the time that
//! it took. So the wait doubles with every three lost views, has no limit, and a shard that is slower than declared goes on.
//!
//! Liars can lose views on purpose while a correct replica is out, to spend the long wait when it is back. But a
//! wait that grew without a peer says nothing of a quorum that has it. So each peer has a *share* of the wait, which
//! grows only while it is present, and it limits every view in which it is heard to that share.
//! A liar that cuts views short in this way earns its share by doing so.

use std::time::Duration;

use tallyport_protocol::{FAULTS, REPLICAS};

/// The most that is allowed without evidence: beyond what a view took, to a block that has begun, or beyond a peer's share.
pub(super) const MARGIN: Duration = Duration::from_millis(250);

/// A need doubles up to this, and from there grows by a sixteenth.
const DOUBLED: Duration = Duration::from_secs(30);

/// A share grows by one part in so many of the time for which its peer is present. The wait grows by about one in four.
const SHARE_PARTS: u32 = 3;

#[derive(Debug)]
pub(super) struct Waits {
    /// How late the manifest lets a leader be.
    pub slack: Duration,
    needs: [Duration; REPLICAS],
    shares: [Duration; REPLICAS],
}

impl Waits {
    pub fn new(slack: Duration) -> Self {
        Self { slack, needs: [MARGIN; REPLICAS], shares: [Duration::ZERO; REPLICAS] }
    }

    /// How long after it is due a block is waited for.
    pub fn wait(&self) -> Duration {
        self.slack + *{ self.needs }.select_nth_unstable(REPLICAS - 1 - FAULTS).1
    }

    /// The most that it is waited for once this peer is present.
    pub fn wait_beside(&self, peer: usize) -> Duration {
        self.slack + MARGIN + self.shares[peer]
    }

    /// Notes that a view's block had its quorum so long after it was due.
    pub fn won(&mut self, leader: usize, took: Duration) {
        self.needs[leader] = took + (took / 4).min(MARGIN);
    }

    /// Notes that a view ended without that. One that was skipped took no time, and leaves the need that it found, within the margin.
    pub fn lost(&mut self, leader: usize, took: Duration) {
        let grown = (took * 2).min(DOUBLED).max(took + took / 16);
        self.needs[leader] = grown.max(self.needs[leader].min(MARGIN));
    }

    /// Notes for how long a peer was present in the view that has just ended.
    pub fn was_present(&mut self, peer: usize, span: Duration) {
        self.shares[peer] = (self.shares[peer] + span / SHARE_PARTS).min(self.wait() - self.slack);
    }
}
