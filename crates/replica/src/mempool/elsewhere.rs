//! Whether a shard may be the first to execute an amendment.
//!
//! While it was down, the other shards may have given the amendment's round up without it. They would not
//! follow it then. They keep telling it of their fence, so a shard that has been away listens before it amends.

use std::time::Duration;

use tallyport_protocol::{Amendment, Fenced};

/// A shard without a final block for this long may have been taken for lost.
const AWAY_AFTER: Duration = Duration::from_secs(5);

/// How long it listens once it has final blocks again.
const LISTENING: Duration = Duration::from_millis(1_500);

/// What is known of fences on other shards.
#[derive(Default)]
pub(crate) struct Elsewhere {
    /// The latest fence that another shard has proved.
    pub fence: Option<Fenced>,
    /// The tip's height, and when that was first seen.
    tip: Option<(u64, Duration)>,
    back_since: Option<Duration>,
    has_listened: bool,
}

impl Elsewhere {
    /// Old blocks that a replica fetches before it votes do not show that the shard is back. As leader it
    /// would amend too soon for the peers that had them, and lose its view.
    pub fn tick(&mut self, height: u64, is_voting: bool, now: Duration) {
        let (seen, at) = *self.tip.get_or_insert((height, now));
        if at + AWAY_AFTER <= now {
            self.back_since = None;
        }
        if height != seen {
            self.tip = Some((height, now));
            self.back_since = self.back_since.or(is_voting.then_some(now));
        }
        self.has_listened = self.back_since.is_some_and(|since| since + LISTENING <= now);
    }

    pub fn allows(&self, amendment: &Amendment) -> bool {
        self.has_listened && !self.fence.is_some_and(|fence| fence.bars(amendment))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_that_are_fetched_before_the_first_vote_begin_no_listening() {
        let mut it = Elsewhere::default();
        let steps = [(7, false), (8, false), (8, true), (9, true), (10, true)];
        let listened = (0..).zip(steps).map(|(step, (height, is_voting))| {
            it.tick(height, is_voting, LISTENING * step);
            it.has_listened
        });
        assert_eq!(Vec::from_iter(listened), [false, false, false, false, true]);
    }
}
