//! A wait costs only the transfers that touch its cause.

use std::time::Duration;

use futures::FutureExt;
use tallyport_protocol::{Change, CooperativeId, ShardId, wire::ToReplica};
use tokio::time::Instant;

use crate::{
    home::Home,
    moves,
    stage::{HOME, frames_in},
};

/// Offers so many transfers to the slow payee in each block. In every `period` blocks, one to the bystander must commit within three.
async fn assert_unharmed(home: &mut Home, offered: usize, bystander: u32, period: u64) {
    let payee = home.slow_payee.unwrap().0.0;
    home.may_refuse = true;
    for round in 0..200 / period {
        home.run(period - 3, offered, &[payee]).await;
        let call = home.stage.client.submit(home.stage.transfer(&[bystander]));
        home.run(3, offered, &[payee]).await;
        let answer = call.now_or_never().map(|it| it.map(|it| it.outcome()));
        assert!(matches!(answer, Some(Ok(_))), "to {bystander}, in round {round}: {answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_shard_holds_up_no_transfer_that_avoids_it() {
    for (bystander, period, blocks) in [(0, 3, 8), (2, 3, 25), (0, 40, 25), (2, 40, 8)] {
        let mut home = Home::new(usize::MAX);
        home.slow_payee = Some((CooperativeId(1), blocks));
        assert_unharmed(&mut home, 100, bystander, period).await;
    }
}

/// A home with other cooperatives' payments, at which a payroll to cooperative 1 has just waited for 5 s.
async fn after_a_slow_payroll() -> Home {
    let mut home = Home::new(usize::MAX);
    (home.slow_payee, home.decided_per_block) = (Some((CooperativeId(1), 50)), Some(5));
    home.submit(home.stage.transfer(&[1; 150]));
    home.run(52, 0, &[]).await;
    home.slow_payee = None;
    home
}

#[tokio::test(start_paused = true)]
async fn a_payroll_that_has_waited_for_another_shard_holds_up_none_that_avoids_it() {
    let mut home = after_a_slow_payroll().await;
    let call = home.stage.client.submit(home.stage.transfer(&[0; 150]));
    home.run(3, 1, &[0]).await;
    assert!(matches!(call.now_or_never(), Some(Ok(_))));
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_such_wait_get_the_next_payroll_to_that_shard_refused() {
    let mut home = after_a_slow_payroll().await;
    let call = home.stage.client.submit(home.stage.transfer(&[1; 150]));
    home.run(45, 1, &[0]).await;
    assert!(matches!(call.now_or_never(), Some(Ok(_))));
}

#[tokio::test(start_paused = true)]
async fn a_cooperative_that_is_moving_holds_up_no_transfer_to_its_neighbours() {
    for (mover, to, neighbour) in [(3, ShardId(1), 0), (4, HOME, 1)] {
        let (mut home, cooperative) = (Home::new(usize::MAX), CooperativeId(mover));
        home.stage = moves::stage();
        moves::amend(&home.stage, Change::Copy { cooperative, to });
        home.slow_payee = Some((cooperative, 50));
        assert_unharmed(&mut home, 50, neighbour, 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_request_is_withdrawn_early_for_having_been_handed_over_with_an_older_one() {
    let (stage, mut calls) = (moves::stage(), Vec::new());
    for height in 1..=30 {
        stage.set_tip(height);
        let request = stage.transfer(&[3]);
        calls.push((request.request.key, Instant::now(), stage.client.submit(request)));
        stage.heard_after(100).await;
    }
    moves::move_to(&stage, ShardId(1));
    let mut withdrawn = 0;
    for height in 1..=70 {
        stage.set_tip_of(ShardId(1), height);
        let heard = stage.heard_after(100).await.0;
        let withdrawals = heard.iter().filter(|it| matches!(it.1, ToReplica::Withdrawals(_)));
        for signed in withdrawals.flat_map(|it| frames_in(&it.1)).flat_map(|it| it.requests()) {
            let waited = calls.iter().find(|it| it.0 == signed.request.key).unwrap().1.elapsed();
            assert!(waited >= Duration::from_secs(5), "withdrawn after {waited:?}");
            withdrawn += 1;
        }
    }
    assert!(withdrawn >= calls.len());
}
