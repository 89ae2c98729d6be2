//! Asks peers for the certificates of views that this replica has missed.
//!
//! A question is a view. It goes to the present view's leader, which must have all that its block rests on, and to f
//! more peers. Each try for a view goes to the next peers, so three tries reach them all.
//! An answer is a certificate like any other, whoever was asked and however late.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{FAULTS, REPLICAS};

/// So many views are asked for at once.
const WINDOW: usize = 64;

/// When each missing view is next to be asked for, and how often it has been.
#[derive(Default)]
pub(super) struct Fetching(BTreeMap<u64, (Duration, u64)>);

impl Fetching {
    /// Takes the views that are missing now, the most urgent first.
    pub fn want(&mut self, views: impl Iterator<Item = u64>) {
        let tries = |view| (view, self.0.get(&view).copied().unwrap_or_default());
        self.0 = views.take(WINDOW).map(tries).collect();
    }

    /// The views to ask for, each with its turn. They are due again at `again`.
    pub fn take_due(&mut self, now: Duration, again: Duration) -> Vec<(u64, u64)> {
        let mut views = Vec::new();
        for (&view, (due, tries)) in self.0.iter_mut().filter(|(_, (due, _))| *due <= now) {
            (*due, *tries) = (again, *tries + 1);
            views.push((view, view + *tries));
        }
        views
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.0.values().map(|&(due, _)| due).min()
    }
}

/// Whom to ask in this turn.
pub(super) fn peers(me: u8, leader: u8, turn: u64) -> impl Iterator<Item = u8> {
    let first = (leader != me).then_some(leader);
    let others = (0..REPLICAS as u8).filter(move |&peer| peer != me && peer != leader);
    let wanted = FAULTS + 1 - first.iter().len();
    let passed = (turn % others.clone().count() as u64) as usize * wanted;
    first.into_iter().chain(others.cycle().skip(passed).take(wanted))
}
