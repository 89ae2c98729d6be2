//! Asks peers for the certificates of views that this replica has missed.
//!
//! A question is a view. It goes to the present view's leader, which must have all that its block rests on, and to f
//! more peers in turn, so one is correct. An answer is a certificate like any other, whoever was asked and however late.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{FAULTS, REPLICAS};

/// So many views are asked for at once.
const WINDOW: usize = 64;

#[derive(Default)]
pub(super) struct Fetching {
    /// When each missing view is next to be asked for.
    due: BTreeMap<u64, Duration>,
    /// The peer that was asked last.
    latest: u8,
}

impl Fetching {
    /// Takes the views that are missing now, the most urgent first.
    pub fn want(&mut self, views: impl Iterator<Item = u64>) {
        let due = |view| (view, self.due.get(&view).copied().unwrap_or_default());
        self.due = views.take(WINDOW).map(due).collect();
    }

    /// The views to ask for, which are due again at `again`.
    pub fn take_due(&mut self, now: Duration, again: Duration) -> Vec<u64> {
        let mut views = Vec::new();
        for (&view, due) in self.due.iter_mut().filter(|(_, due)| **due <= now) {
            *due = again;
            views.push(view);
        }
        views
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.due.values().copied().min()
    }

    /// Whom to ask the next question.
    pub fn next_peers(&mut self, me: u8, leader: u8) -> Vec<u8> {
        let mut peers = Vec::from_iter((leader != me).then_some(leader));
        while peers.len() <= FAULTS {
            self.latest = (self.latest + 1) % REPLICAS as u8;
            peers.extend((self.latest != me && self.latest != leader).then_some(self.latest));
        }
        peers
    }
}
