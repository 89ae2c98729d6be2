//! How long a restarted replica has to lead a block.
//!
//! A correct leader that has lost a turn, as after a restore, sits out many more, and that can take minutes.
//! So unless the operator has set a limit, the time in which it is heard to vote does not count, until it has had a few [turns](TURNS).

use std::time::Duration;

use futures::FutureExt;
use tallyport_protocol::REPLICAS;
use tokio::time::{Instant, sleep, timeout_at};

pub const USUAL_TIMEOUT: Duration = Duration::from_secs(120);
pub const ASKING_PAUSE: Duration = Duration::from_millis(100);

/// A leader sits out a minute, which is fewer rotations than this in a quiet shard. In a busy one the usual timeout covers it.
const MAX_BENCHED_ROTATIONS: u64 = 128;

/// A correct replica can lose any one of them.
const TURNS: u64 = 3;

/// What its shard shows of the replica.
pub enum Sign {
    Leads,
    /// In about this view.
    Votes(u64),
    None,
}

/// Looks until the replica leads a block, and returns whether it has. The first look is always whole.
pub async fn leads(timeout: Option<Duration>, look: impl AsyncFn() -> Sign) -> bool {
    let (mut deadline, mut overdue) = (Instant::now() + timeout.unwrap_or(USUAL_TIMEOUT), None);
    let mut sign = look().await;
    loop {
        match sign {
            Sign::Leads => return true,
            Sign::Votes(view) if timeout.is_none() => {
                let wait = TURNS * MAX_BENCHED_ROTATIONS * REPLICAS as u64;
                if view < *overdue.get_or_insert(view.saturating_add(wait)) {
                    deadline = Instant::now() + USUAL_TIMEOUT;
                }
            }
            Sign::Votes(_) | Sign::None => {}
        }
        let next = sleep(ASKING_PAUSE).then(|()| look());
        let Ok(next) = timeout_at(deadline, next).await else { return false };
        sign = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Waits for a replica of a shard with a view a second. Returns whether it led, and after how many seconds that was known.
    async fn wait(timeout_s: Option<u64>, votes_until: u64, leads_in: u64) -> (bool, u64) {
        let began = Instant::now();
        let look = async || {
            sleep(Duration::from_secs(1) - ASKING_PAUSE).await;
            match began.elapsed().as_secs() {
                view if view >= leads_in => Sign::Leads,
                view if view < votes_until => Sign::Votes(view),
                _ => Sign::None,
            }
        };
        (leads(timeout_s.map(Duration::from_secs), look).await, began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_that_votes_has_three_turns() {
        assert_eq!(wait(None, u64::MAX, 3 * 896).await, (true, 3 * 896));
        assert_eq!(wait(None, u64::MAX, u64::MAX).await, (false, 3 * 896 - 1 + 120));
    }

    #[tokio::test(start_paused = true)]
    async fn silence_and_the_operators_limit_end_the_wait() {
        assert_eq!(wait(None, 0, 896).await, (false, 120));
        assert_eq!(wait(None, 31, 896).await, (false, 150));
        assert_eq!(wait(Some(200), u64::MAX, 896).await, (false, 200));
    }
}
