//! A shard with little work makes its blocks on demand.

use std::{collections::BTreeSet, sync::mpsc, time::Duration};

use tallyport_protocol::{Timing, VoteKind, leaders};
use tallyport_replica::messages::PeerMessage;
use tokio::time::{Instant, sleep};

use crate::{
    shard::{ALL, Shard},
    wires::{SHARD, vote_in},
};

const MS: Duration = Duration::from_millis(1);

/// How long one transfer takes.
async fn time_a_payment(shard: &mut Shard) -> Duration {
    let (signed, began) = (shard.transfer(shard.wires.true_date_ms(), 1), Instant::now());
    let key = signed.request.key;
    shard.submit([signed]);
    while shard.wires.state().decisions.iter().all(|it| it.key != key) {
        assert!(began.elapsed() < MS * 10_000, "it was never decided");
        sleep(MS).await;
    }
    began.elapsed()
}

/// A shard whose leaders have all had a block in good time.
async fn settled() -> Shard {
    let mut shard = Shard::new(0).await;
    sleep(MS * 3_000).await;
    time_a_payment(&mut shard).await;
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
        sleep(interval * 3).await;
        let took = time_a_payment(&mut shard).await;
        assert!(took <= interval + MS * 10, "{took:?}");
    }
    assert_eq!(BTreeSet::from_iter(heard.try_iter()).len(), 20);
}

#[tokio::test(start_paused = true)]
async fn a_silent_leader_is_not_given_a_heartbeat_once_work_waits() {
    let mut shard = settled().await;
    let leader = leaders::leader(SHARD, shard.status(0).await.tip.unwrap().header.view + 1);
    shard.wires.tap(move |_, from, _, _| from != leader);
    let took = time_a_payment(&mut shard).await;
    assert!((MS * 50..MS * Timing::HEARTBEAT_MS * 3 / 4).contains(&took), "{took:?}");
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
    assert!(views.len() > 3 * ALL.len(), "the prompts were not heard: {views:?}");
    assert!(views.iter().all(|&(_, is_given_up)| !is_given_up), "{views:?}");
}
