//! What a leader does when it wakes from a stall, in a shard that needs all five that are left.

use std::{sync::mpsc, time::Duration};

use tallyport_protocol::{VoteKind, leaders};
use tokio::time::{Instant, sleep};

use crate::{
    shard::Shard,
    wires::{SHARD, vote_in},
};

const SLEEPER: u8 = 1;

/// It stands still from just before its view until all the others are out of time.
#[tokio::test(start_paused = true)]
async fn a_leader_that_wakes_late_proposes_and_its_block_becomes_final() {
    let mut shard = Shard::new(20).await;
    [5, 6].into_iter().for_each(|it| shard.kill(it));
    sleep(Duration::from_secs(10)).await;

    let ((tell, told), mut own_view) = (mpsc::channel(), None);
    shard.wires.tap(move |wires, from, _, message| {
        let Some((vote, _)) = vote_in(message).filter(|_| from == SLEEPER) else { return true };
        let is_next = leaders::leader(SHARD, vote.view + 1) == SLEEPER;
        if own_view.is_none() && is_next && matches!(vote.kind, VoteKind::Finalize { .. }) {
            own_view = Some(vote.view + 1);
            wires.state().stalled_until[usize::from(SLEEPER)] =
                Some(Instant::now() + Duration::from_millis(600));
        } else if own_view == Some(vote.view) {
            tell.send(vote.kind).unwrap();
        }
        true
    });
    sleep(Duration::from_secs(5)).await;
    let mut votes = Vec::from_iter(told.try_iter());
    votes.dedup();
    assert!(
        matches!(votes[..], [VoteKind::Notarize { .. }, VoteKind::Finalize { .. }]),
        "{votes:?}"
    );
}
