//! Links that lose blocks for minutes and then heal. Nobody lies, and nobody is seen to come back.

use std::{mem, time::Duration};

use tallyport_protocol::{VoteKind, leaders};
use tallyport_replica::messages::PeerMessage;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    shard::Shard,
    wires::{SHARD, vote_in},
};

const DOWN: [u8; 2] = [0, 3];

const SECOND: Duration = Duration::from_secs(1);

/// Views turn and overtime grows. The links heal when a view has lasted `open`, and would last twice that at least.
async fn assert_recovers(open: Duration, is_loaded: bool) {
    let mut shard = Shard::new(0).await;
    DOWN.into_iter().for_each(|index| shard.kill(index));
    // Each leader's block misses one replica.
    shard.wires.tap(|_, from, to, message| {
        !matches!(message, PeerMessage::Plan(_))
            || ![(1, 2), (2, 4), (4, 5), (5, 6), (6, 1)].contains(&(from, to))
    });
    for least in [open * 2, open] {
        let (mut view, mut entered) = (shard.status(2).await.view, Instant::now());
        let (first, began) = (view, entered);
        while (view == first && least == open) || entered.elapsed() < least {
            assert!(began.elapsed() < SECOND * 3_600, "no view lasts {least:?}");
            if is_loaded {
                let request = shard.transfer(shard.wires.true_date_ms(), 1);
                shard.submit([request]);
            }
            sleep(SECOND).await;
            let now_in = shard.status(2).await.view;
            if now_in > view {
                (view, entered) = (now_in, Instant::now());
            }
        }
    }
    shard.wires.untap();
    shard.must_pay(SECOND * 120).await;
}

#[tokio::test(start_paused = true)]
async fn a_view_whose_block_was_lost_does_not_last_all_of_overtime() {
    assert_recovers(SECOND * 15, false).await;
}

/// A block that started such a request would be overdue for the replica that gets it last.
#[tokio::test(start_paused = true)]
async fn nor_does_it_if_requests_have_expired_meanwhile() {
    assert_recovers(SECOND * 20, true).await;
}

/// Two leaders' blocks get through again, so the second sees no long gap, and starts requests that are about to expire.
/// Then its block is lost, and the copy is overdue.
#[tokio::test(start_paused = true)]
async fn nor_if_the_lost_block_has_become_overdue() {
    let mut shard = Shard::new(0).await;
    DOWN.into_iter().for_each(|index| shard.kill(index));
    let lose_blocks_of = |shard: &Shard, leaders: &'static [u8]| {
        shard.wires.tap(move |_, from, to, message| {
            let is_lost = leaders.contains(&from) && to == if from == 4 { 5 } else { 4 };
            !(is_lost && matches!(message, PeerMessage::Plan(_)))
        });
    };
    let await_turn_of = async |shard: &Shard, leader| {
        while leaders::leader(SHARD, shard.status(2).await.view) != leader {
            sleep(SECOND).await;
        }
    };
    lose_blocks_of(&shard, &[1, 2, 4, 5, 6]);
    sleep(SECOND * 400).await;
    await_turn_of(&shard, 6).await;
    lose_blocks_of(&shard, &[4, 5, 6]);
    await_turn_of(&shard, 4).await;
    await_turn_of(&shard, 6).await;
    lose_blocks_of(&shard, &[2, 4, 5, 6]);
    while leaders::leader(SHARD, shard.status(2).await.view) == 6 {
        let request = shard.transfer(shard.wires.true_date_ms() - 55_000, 1);
        shard.submit([request]);
        sleep(SECOND).await;
    }
    sleep(SECOND * 9).await;
    shard.wires.untap();
    shard.must_pay(SECOND * 600).await;
}

/// One replica gets no block and no vote for one, while its peers also get each vote again 10 s late. So it has less overtime.
/// The links heal as it gives up on a view, or says that it is out of time, which would leave that view no quorum.
async fn assert_no_wait_in_vain(are_its_blocks_lost: bool) {
    let mut shard = Shard::new(0).await;
    DOWN.into_iter().for_each(|index| shard.kill(index));
    assert_heals_in_time(shard, are_its_blocks_lost).await;
}

async fn assert_heals_in_time(mut shard: Shard, are_its_blocks_lost: bool) {
    const HASTY: u8 = 6;
    let (given_up, mut news) = watch::channel(0);
    shard.wires.tap(move |wires, from, to, message| match vote_in(message) {
        Some((vote, _)) => {
            let leader = leaders::leader(SHARD, vote.view);
            if (from, leader, vote.kind) == (HASTY, 2, VoteKind::Nullify) {
                given_up.send_if_modified(|view| mem::replace(view, vote.view) < vote.view);
            }
            if to != HASTY && matches!(vote.kind, VoteKind::Notarize { .. }) {
                wires.say(from, to, message, SECOND * 10);
            }
            to != HASTY
                || (leader == HASTY && !are_its_blocks_lost)
                || vote.kind == VoteKind::Nullify
        }
        None => {
            if let PeerMessage::Waiting(waiting) = message
                && (from, leaders::leader(SHARD, waiting.view)) == (HASTY, 2)
                && waiting.is_out_of_time
            {
                given_up.send_if_modified(|view| mem::replace(view, waiting.view) < waiting.view);
            }
            let is_lost = to == HASTY || (from == HASTY && are_its_blocks_lost);
            !(is_lost && matches!(message, PeerMessage::Plan(_)))
        }
    });
    sleep(SECOND * 400).await;
    news.mark_unchanged();
    timeout(SECOND * 3_600, news.changed()).await.expect("the views turn").unwrap();
    shard.wires.untap();
    shard.must_pay(SECOND * 600).await;
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_overtime_for_a_view_that_has_no_quorum_left() {
    assert_no_wait_in_vain(false).await;
}

/// The views are then slowed for the sake of the two that are down.
#[tokio::test(start_paused = true)]
async fn nor_after_a_long_run_of_views_with_no_block() {
    assert_no_wait_in_vain(true).await;
}

/// They close no link, and have been heard since the pulse was lost.
#[tokio::test(start_paused = true)]
async fn nor_if_the_two_lost_power_during_the_stall() {
    let shard = Shard::new(0).await;
    shard.wires.tap(|_, _, _, message| !matches!(message, PeerMessage::Plan(_)));
    sleep(SECOND * 15).await;
    shard.wires.state().cut_off = DOWN.to_vec();
    assert_heals_in_time(shard, false).await;
}
