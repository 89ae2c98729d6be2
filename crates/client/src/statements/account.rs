//! One account's entries, found without reading all of its cooperative's.
//!
//! The entry that comes next after a cursor is the one whose link points at or before that cursor.
//! If it is not at hand, there are two ways to it:
//!
//! - **Back** along the links, from the account's nearest entry that is at hand, or from its latest.
//!   That takes a certificate for each entry that the account has had since, and one [question](super::trails) for 32 of them.
//! - **Forward** through the cooperative's entries. That takes one large read for every thousand or so.
//!
//! Going back suits a quiet account, and going forward an old stretch of a busy one. Nothing says
//! beforehand which this is, so the two take turns, and cost at most about twice the better one.
//! Each step has a turn of both, so a page that ends after any step has moved its cursor.
//! The exception is a cursor beyond the retention, from which only the links lead on.
//!
//! A [walk](super::walk) wants every entry, so it gives the links no turn where reading forward finds plenty.

use std::time::Duration;

use tallyport_protocol::{Entry, wire::MAX_TRAIL};

use super::{
    Step,
    sources::{Copies, Sources},
};
use crate::Error;

/// How many trails of a quiet account are asked for before each read forward.
const TRAILS_PER_TURN: usize = 4;

/// If no trail is to be had, so many links are followed one by one for each read forward, which costs about as much as they do.
const LINKS_PER_TURN: usize = 32;

/// At a distance a small read takes as long as a large one, so the links' turn also ends after this long.
const LINKS_TIME: Duration = Duration::from_millis(250);

/// An account is busy where it has an entry for every so many of its cooperative's, and for every so many
/// of their blocks. Following a link costs a certificate, and a replica the work of a whole extract.
const BUSY_ENTRIES: usize = 256;
const BUSY_BLOCKS: usize = 16;

/// A search for one account's entries.
pub(super) struct Trail {
    member: u64,
    /// The number of the account's latest entry, or 0.
    last: u64,
    /// A cursor from which there is no way forward. Finding that out takes a quorum's answers.
    too_old: Option<u64>,
    /// For a walk: whether the account was busy in the last read forward.
    is_busy: Option<bool>,
}

impl Trail {
    pub fn new(member: u64, last: u64) -> Self {
        Self { member, last, too_old: None, is_busy: None }
    }

    pub fn for_walk(member: u64, last: u64) -> Self {
        Self { is_busy: Some(false), ..Self::new(member, last) }
    }

    /// Whether an entry is the account's.
    pub fn has(&self, entry: &Entry) -> bool {
        entry.account.member == self.member
    }

    /// Goes on from `after`, towards `until`. The entries that it passes on the way back stay at hand
    /// for later steps.
    pub async fn step(
        &mut self,
        sources: &Sources<impl Copies>,
        after: u64,
        until: u64,
        room: usize,
    ) -> Result<Step, Error> {
        let mut step = Step { entries: Vec::new(), reached: after };
        let mut missing = self.last;
        for entry in sources.at_hand(self.member, after, room.saturating_add(1)).await {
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
        if self.is_busy == Some(true) {
            return self.go_forward(sources, after, until).await;
        }
        let entry = go_back(sources, missing, after).await?;
        if entry.previous > after {
            return self.go_forward(sources, after, until).await;
        }
        let reached = until.min(entry.number);
        step.entries.extend((entry.number <= until).then_some(entry));
        Ok(Step { reached, ..step })
    }

    async fn go_forward(
        &mut self,
        sources: &Sources<impl Copies>,
        after: u64,
        until: u64,
    ) -> Result<Step, Error> {
        if self.too_old == Some(after) {
            return Ok(Step { entries: Vec::new(), reached: after });
        }
        let read = match self.is_busy {
            Some(true) => sources.many(after, until).await,
            _ => sources.consecutive(after, until).await,
        };
        let mut entries = match read {
            // Those may all be other accounts', which only the links can tell.
            Err(Error::TooOld { .. }) => {
                self.too_old = Some(after);
                Vec::new()
            }
            entries => entries?,
        };
        let reached = after + entries.len() as u64;
        let blocks = entries.chunk_by(|a, b| a.height == b.height).count();
        let plenty = (entries.len() / BUSY_ENTRIES).max(blocks / BUSY_BLOCKS);
        entries.retain(|entry| self.has(entry));
        self.is_busy = self.is_busy.map(|_| entries.len() > plenty);
        // The page may have no room for them all.
        sources.keep(&entries);
        Ok(Step { entries, reached })
    }
}

/// The links' turn, from entry `missing` back towards a cursor. Returns the oldest entry that it has come to.
async fn go_back(
    sources: &Sources<impl Copies>,
    mut missing: u64,
    after: u64,
) -> Result<Entry, Error> {
    let mut trails = 0;
    while let Some(entry) = sources.trail(missing, after, MAX_TRAIL).await {
        trails += 1;
        let is_slow_going = missing - entry.previous < (MAX_TRAIL * BUSY_ENTRIES) as u64;
        if entry.previous <= after || is_slow_going || trails == TRAILS_PER_TURN {
            return Ok(entry);
        }
        missing = entry.previous;
    }
    let (turn_ends, mut links) = (sources.now() + LINKS_TIME, 0);
    loop {
        let entry = sources.entry(missing).await?;
        links += 1;
        if entry.previous <= after || links == LINKS_PER_TURN || sources.now() >= turn_ends {
            return Ok(entry);
        }
        missing = entry.previous;
    }
}
