//! Steps through a statement that has the newest entry first.
//!
//! An account's links point that way, so each leads straight to the next entry.

use std::ops::Range;

use tallyport_protocol::wire::MAX_TRAIL;

use super::{Copies, Statements, Step, Walk, sources::RUN_ENTRIES};
use crate::Error;

/// An account's latest entry that a statement has not come to yet.
pub(super) struct Link {
    member: u64,
    number: u64,
    /// How many more links are followed one by one, since no trail was to be had.
    singly: usize,
}

impl Link {
    /// `last` is the number of the member's latest entry.
    pub fn new(member: u64, last: u64) -> Self {
        Self { member, number: last, singly: 0 }
    }
}

impl<C: Copies> Statements<C> {
    /// The last `room` or so of the entries between two cursors.
    pub(super) async fn step_back(&self, cursors: Range<u64>, room: usize) -> Result<Step, Error> {
        let most = (room as u64).clamp(1, RUN_ENTRIES);
        let mut reached = cursors.start.max(cursors.end.saturating_sub(most));
        loop {
            match self.sources.all(reached, cursors.end).await {
                Err(Error::TooOld { resume_after, .. })
                    if (reached + 1..cursors.end).contains(&resume_after) =>
                {
                    reached = resume_after;
                }
                entries => {
                    return Ok(Step { entries: entries?.into_iter().rev().collect(), reached });
                }
            }
        }
    }

    /// An account's last entry between two cursors, if it has one. It fetches up to `room` entries for the next steps.
    pub(super) async fn follow(
        &self,
        link: &mut Link,
        cursors: Range<u64>,
        room: usize,
    ) -> Result<Step, Error> {
        if link.number > cursors.end {
            // After an earlier page, that entry is the last one shown, and is at hand.
            let mut later = Walk::of_member(link.member, link.number, cursors.end..link.number);
            link.number = self.advance(&mut later, 1).await?.first().map_or(0, |it| it.previous);
        }
        let mut entries = Vec::new();
        if link.number > cursors.start {
            if link.singly > 0 {
                link.singly -= 1;
            } else if self.sources.lacks(link.number).await
                && self
                    .sources
                    .trail(link.number, cursors.start, room.saturating_add(1))
                    .await
                    .is_none()
            {
                link.singly = MAX_TRAIL;
            }
            link.number = entries.push_mut(self.sources.entry(link.number).await?).previous;
        }
        Ok(Step { entries, reached: link.number.max(cursors.start) })
    }
}
