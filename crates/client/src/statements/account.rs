//! One account's entries, found without reading all of its cooperative's.
//!
//! The entry that comes next after a cursor is the one whose link points at or before that cursor.
//! If it is not at hand, there are two ways to it:
//!
//! - **Back** along the links, from the account's nearest entry that is at hand, or from its latest.
//!   That takes one small read for each entry that the account has had since.
//! - **Forward** through the cooperative's entries. That takes one large read for every thousand or so.
//!
//! Going back suits a quiet account, and going forward an old stretch of a busy one. Nothing says
//! beforehand which this is, so the two take turns, and cost at most about twice the better one.

use super::{
    Step,
    sources::{Copies, Sources},
};
use crate::Error;

/// How many links are followed for each read forward, which costs about as much as they do.
const LINKS_PER_TURN: usize = 32;

/// A search for one account's entries.
pub(super) struct Trail<'a, C> {
    sources: &'a Sources<C>,
    member: u32,
    /// The number of the account's latest entry, or 0.
    last: u64,
    /// How many more links may be followed before the next read forward.
    links_left: usize,
}

impl<'a, C: Copies> Trail<'a, C> {
    pub fn new(sources: &'a Sources<C>, member: u32, last: u64) -> Self {
        Self { sources, member, last, links_left: LINKS_PER_TURN }
    }

    /// Goes on from `after`, towards `until`. A step back finds nothing itself, but leaves an entry
    /// at hand for the next.
    pub async fn step(&mut self, after: u64, until: u64, room: usize) -> Result<Step, Error> {
        let mut step = Step { entries: Vec::new(), reached: after };
        let mut missing = self.last;
        for entry in self.sources.at_hand(self.member, after, room.saturating_add(1)).await {
            if entry.previous > step.reached {
                missing = entry.previous;
                break;
            }
            if entry.number > until {
                return Ok(Step { reached: until, ..step });
            }
            step.reached = entry.number;
            step.entries.push(entry);
        }
        if missing <= step.reached {
            return Ok(Step { reached: until, ..step });
        }
        if !step.entries.is_empty() {
            return Ok(step);
        }
        if self.links_left == 0 {
            self.links_left = LINKS_PER_TURN;
            return self.go_forward(after, until).await;
        }
        while missing > after && self.links_left > 0 {
            missing = self.sources.entry(missing).await?.previous;
            self.links_left -= 1;
        }
        Ok(step)
    }

    async fn go_forward(&self, after: u64, until: u64) -> Result<Step, Error> {
        let mut entries = match self.sources.consecutive(after, until).await {
            // Those may all be other accounts', which only the links can tell.
            Err(Error::TooOld { .. }) => Vec::new(),
            entries => entries?,
        };
        let reached = after + entries.len() as u64;
        entries.retain(|entry| entry.account.member == self.member);
        Ok(Step { entries, reached })
    }
}
