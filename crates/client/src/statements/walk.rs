//! Reading all the entries between two cursors, at a file's pace and not a page's.
//!
//! A walk asks for no count and no balance on its way, and has several reads under way at once. For one account
//! it follows the [trail](Trail), except where the account has so many of the entries that no link is worth a read.

use std::ops::Range;

use tallyport_protocol::Entry;

use super::{Copies, Statements, Step, account::Trail, sources::MANY_ENTRIES};
use crate::Error;

/// How many of an account's entries are taken from the copies at once.
const STEP_ENTRIES: usize = 1_000;

/// A reader's place among some entries.
pub struct Walk {
    cursors: Range<u64>,
    trail: Option<Trail>,
}

impl Walk {
    /// `last` is the number of the member's latest entry.
    pub(super) fn of_member(member: u64, last: u64, cursors: Range<u64>) -> Self {
        Self { cursors, trail: Some(Trail::for_walk(member, last)) }
    }

    /// The most entries that its next step can read.
    pub fn most_in_a_step(&self) -> u64 {
        self.cursors.end.saturating_sub(self.cursors.start).min(MANY_ENTRIES)
    }

    /// Whether it has given every entry.
    pub fn is_over(&self) -> bool {
        self.cursors.is_empty()
    }
}

impl<C: Copies> Statements<C> {
    /// A walk through a member's entries, or all, between two cursors that the client has seen proved.
    pub async fn walk(&self, member: Option<u64>, cursors: Range<u64>) -> Result<Walk, Error> {
        let Some(member) = member else { return Ok(Walk { cursors, trail: None }) };
        let account = self.client.balance(self.account(member)).await?.account;
        Ok(Walk::of_member(member, account.last_entry.number(), cursors))
    }

    /// The next entries of a walk, some thousands at most. There are none only at its end.
    pub async fn next(&self, walk: &mut Walk) -> Result<Vec<Entry>, Error> {
        self.advance(walk, STEP_ENTRIES).await
    }

    /// The same, for a caller that has use for only `room` of them.
    pub(super) async fn advance(&self, walk: &mut Walk, room: usize) -> Result<Vec<Entry>, Error> {
        while !walk.is_over() {
            let Range { start: after, end: until } = walk.cursors;
            let Step { entries, reached } = match &mut walk.trail {
                Some(trail) => trail.step(&self.sources, after, until, room).await?,
                None => {
                    let entries = self.sources.many(after, until).await?;
                    Step { reached: after + entries.len() as u64, entries }
                }
            };
            walk.cursors.start = reached;
            if !entries.is_empty() {
                return Ok(entries);
            }
        }
        Ok(Vec::new())
    }
}
