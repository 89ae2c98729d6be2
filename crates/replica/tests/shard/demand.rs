//! A shard with little work makes its blocks on demand.

use std::{collections::BTreeSet, sync::mpsc, time::Duration};

use tallyport_protocol::{Timing, VoteKind, leaders};
use tallyport_replica::messages::PeerMessage;
use tokio::time::{Instant, sleep};

use crate::{
    shard::Shard,
    wires::{SHARD, vote_in},
};

const MS: Duration = Duration::from_millis(1);

/// How long one transfer takes to be final at this replica, to within 10 ms.
async fn time_a_payment(shard: &mut Shard, index: u8) -> Duration {
    let decided = async |shard: &Shard| shard.status(index).await.tip.unwrap().header.decided;
    let (signed, before) = (shard.transfer(shard.wires.true_date_ms(), 1), decided(shard).await);
    let began = Instant::now();
    shard.submit([signed]);
    while decided(shard).await == before {
        assert!(began.elapsed() < MS * 10_000, "it was never decided");
    }
    // An answer is read 10 ms after it was given.
    began.elapsed() - MS * 10
}

/// A shard whose leaders have all had a block in good time.
async fn settled() -> Shard {
    let mut shard = Shard::new(0).await;
    sleep(MS * 3_000).await;
    time_a_payment(&mut shard, 0).await;
    shard
}

#[tokio::test(start_paused = true)]
async fn each_of_a_few_transfers_costs_one_block_and_waits_no_longer_than_for_a_slot() {
    let mut shard = settled().await;
    let (views, heard) = mpsc::channel();
    shard.wires.tap(move |_, _, _, message| {
        if let PeerMessage::Proposal(header) = message {
            _ = views.send(header.view);
        }
        true
    });
    let interval = MS * shard.wires.network.timing().block_interval_ms;
    for _ in 0..20 {
        sleep(interval * 3 / 2).await;
        let took = time_a_payment(&mut shard, 0).await;
        assert!(took <= interval, "{took:?}");
    }
    assert_eq!(BTreeSet::from_iter(heard.try_iter()).len(), 20);
}

#[tokio::test(start_paused = true)]
async fn a_silent_leader_is_not_given_a_heartbeat_once_work_waits() {
    let mut shard = settled().await;
    let leader = leaders::leader(SHARD, shard.status(0).await.tip.unwrap().header.view + 1);
    shard.wires.tap(move |_, from, _, _| from != leader);
    let took = time_a_payment(&mut shard, (leader + 1) % 7).await;
    assert!((MS * 100..MS * Timing::HEARTBEAT_MS).contains(&took), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_prompts_all_but_the_leader_costs_no_view() {
    const LIAR: u8 = 0;
    let shard = settled().await;
    let (views, heard) = mpsc::channel();
    shard.wires.tap(move |wires, from, _, message| {
        let Some((vote, _)) = vote_in(message) else { return true };
        _ = views.send((vote.view, vote.kind == VoteKind::Nullify));
        if matches!(vote.kind, VoteKind::Finalize { .. })
            && ![LIAR, leaders::leader(SHARD, vote.view + 1)].contains(&from)
        {
            wires.say(LIAR, from, &PeerMessage::Prompt(vote.view + 1), MS * 5);
        }
        true
    });
    sleep(MS * 1_000).await;
    let views = BTreeSet::from_iter(heard.try_iter());
    assert!(
        views.len() > 2 * 1_000 / Timing::HEARTBEAT_MS as usize,
        "the prompts were not heard: {views:?}"
    );
    assert!(views.iter().all(|&(_, is_given_up)| !is_given_up), "{views:?}");
}
