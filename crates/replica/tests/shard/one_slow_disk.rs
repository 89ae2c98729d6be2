//! Two replicas are down, so every quorum needs the vote of a third, whose syncs take a second each.

use std::{collections::BTreeSet, sync::mpsc, time::Duration};

use tallyport_known_issue::known_issue;
use tallyport_protocol::{VoteKind, leaders};
use tokio::time::sleep;

use crate::{
    shard::Shard,
    wires::{SHARD, vote_in},
};

const DOWN: [u8; 2] = [0, 1];
const SLOW: u8 = 3;
const SYNC: Duration = Duration::from_secs(1);

/// A shard in which that disk has just turned slow.
async fn slowed_shard() -> Shard {
    let mut shard = Shard::new(0).await;
    DOWN.into_iter().for_each(|index| shard.kill(index));
    sleep(Duration::from_secs(3)).await;
    // Saving a vote takes two steps.
    shard.disks[usize::from(SLOW)].set_delay(|| sleep(SYNC / 2));
    shard
}

#[tokio::test(start_paused = true)]
#[known_issue(T27)]
async fn a_transfer_is_in_time_just_after_the_disk_has_turned_slow() {
    slowed_shard().await.must_pay(Duration::from_secs(60)).await;
}

/// A sync that saves no vote would make the slow replica's own block late.
#[tokio::test(start_paused = true)]
async fn no_running_leader_loses_its_turn_once_the_waits_have_grown() {
    let shard = slowed_shard().await;
    sleep(Duration::from_secs(60)).await;
    let (votes, heard) = mpsc::channel();
    shard.wires.tap(move |_, _, _, message| {
        vote_in(message).into_iter().for_each(|(vote, _)| _ = votes.send(vote));
        true
    });
    sleep(Duration::from_secs(60)).await;
    let given_up = heard.try_iter().filter(|vote| vote.kind == VoteKind::Nullify);
    let losers = BTreeSet::from_iter(given_up.map(|vote| leaders::leader(SHARD, vote.view)));
    assert_eq!(losers, DOWN.into());
}
