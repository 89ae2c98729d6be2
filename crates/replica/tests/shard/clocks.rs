//! Wrong clocks cost time only while they are wrong.

use std::{ops::Range, sync::mpsc, time::Duration};

use tallyport_protocol::{Action, Outcome::Committed, Purpose};
use tallyport_replica::messages::PeerMessage;
use tokio::time::{Instant, sleep};

use crate::shard::{ALL, Shard};

const MONTH_MS: i64 = 30 * 86_400_000;

async fn set_wrong_for_two_seconds(shard: &Shard, replicas: Range<usize>, skew_ms: i64) {
    shard.wires.state().skews_ms[replicas].fill(skew_ms);
    sleep(Duration::from_secs(2)).await;
    shard.wires.state().skews_ms.fill(0);
}

/// How far the shard's latest block is dated ahead of the true date.
async fn lead_ms(shard: &Shard) -> i64 {
    let tip = shard.status(6).await.tip.unwrap();
    tip.header.time_ms as i64 - shard.wires.true_date_ms() as i64
}

#[tokio::test(start_paused = true)]
async fn a_shard_goes_on_once_its_clocks_are_right_again() {
    let far_ms = 8_000 * 12 * MONTH_MS;
    for skew_ms in [MONTH_MS, -MONTH_MS, 4_000, 6_000, 20_000, far_ms, i64::MAX, i64::MIN] {
        for wrong in 1..=7 {
            let mut shard = Shard::new(20).await;
            set_wrong_for_two_seconds(&shard, 0..wrong, skew_ms).await;
            assert_eq!(shard.pay().await, Some(Committed), "{wrong} clocks {skew_ms} ms ahead");
            ALL.for_each(|index| shard.kill(index));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_restarts_on_a_block_from_the_future() {
    let mut shard = Shard::new(0).await;
    set_wrong_for_two_seconds(&shard, 0..7, MONTH_MS).await;
    assert!(lead_ms(&shard).await > MONTH_MS - 1_000);
    ALL.for_each(|index| shard.kill(index));
    ALL.for_each(|index| shard.start(index));
    assert_eq!(shard.pay().await, Some(Committed));
    assert!(lead_ms(&shard).await.abs() < 1_000);
}

#[tokio::test(start_paused = true)]
async fn and_one_whose_liars_do_not_help() {
    let mut shard = Shard::new(20).await;
    set_wrong_for_two_seconds(&shard, 0..5, MONTH_MS).await;
    shard.wires.state().liars = vec![0, 1];
    shard.wires.state().skews_ms[0..2].fill(MONTH_MS);
    assert_eq!(shard.pay().await, Some(Committed));
}

#[tokio::test(start_paused = true)]
async fn a_true_outage_of_a_month_ends_well() {
    let mut shard = Shard::new(0).await;
    ALL.for_each(|index| shard.kill(index));
    sleep(Duration::from_millis(MONTH_MS as u64)).await;
    ALL.for_each(|index| shard.start(index));
    assert_eq!(shard.pay().await, Some(Committed));
    assert!(lead_ms(&shard).await.abs() < 1_000);
}

#[tokio::test(start_paused = true)]
async fn two_leaders_cannot_take_block_time_back_or_far_ahead() {
    for skew_ms in [-MONTH_MS, -6_000, 6_000, MONTH_MS] {
        let shard = Shard::new(0).await;
        shard.wires.state().misdating = (vec![0, 1], skew_ms);
        for _ in 0..200 {
            let lead_ms = lead_ms(&shard).await;
            assert!(lead_ms.abs() < 2_500, "a block is dated {lead_ms} ms ahead");
            sleep(Duration::from_millis(20)).await;
        }
    }
}

/// Otherwise a standing vote's lease would stand still for as long as block time does.
#[tokio::test(start_paused = true)]
async fn a_correct_leader_says_how_far_a_liar_has_put_block_time_ahead() {
    let shard = Shard::new(0).await;
    shard.wires.state().misdating = (vec![0], 2_000);
    let (plans, heard) = mpsc::channel();
    shard.wires.tap(move |wires, from, _, message| {
        if let PeerMessage::Plan(plan) = message
            && from != 0
            && plan.inputs.ahead_ms > 0
        {
            _ = plans.send((plan.time_ms.abs_diff(wires.true_date_ms()), plan.inputs.ahead_ms));
        }
        true
    });
    sleep(Duration::from_secs(5)).await;
    let told = Vec::from_iter(heard.try_iter());
    assert!(told.iter().all(|&(error_ms, ahead_ms)| error_ms < 100 && ahead_ms <= 2_000));
    assert!(told.iter().any(|&(_, ahead_ms)| ahead_ms > 1_500), "{told:?}");
}

#[tokio::test(start_paused = true)]
async fn a_reservation_lasts_its_time_however_the_clocks_jump() {
    let nine = [0, 300, 2_000, 7_000, 9_000, 30_000, -7_000].map(|it| (vec![it; 9], 30));
    let swings = [([-3_000, 3_000].repeat(50), 10)];
    for (round_trip_ms, (jumps_ms, gap_tenths)) in
        [0, 20].into_iter().flat_map(|it| nine.iter().chain(&swings).map(move |case| (it, case)))
    {
        let (jump_ms, mut jumps_ms) = (jumps_ms[0], jumps_ms.iter());
        let mut shard = Shard::new(round_trip_ms).await;
        sleep(Duration::from_secs(10)).await;
        let mut request = shard.transfer(shard.wires.true_date_ms(), 1).request;
        let Action::Transfer(transfer) = &mut request.action else { unreachable!() };
        transfer.purpose = Purpose::Reserve { seconds: 60 };
        let secret = &shard.wires.keyring.cooperatives[0];
        shard.submit(request.sign(&shard.wires.network, |_| Some(secret)));
        let began = Instant::now();
        // Its expiry is the second decision.
        for tenths in 1.. {
            sleep(Duration::from_millis(100)).await;
            if shard.status(6).await.tip.unwrap().header.decided == 2 {
                break;
            } else if tenths % gap_tenths == 0
                && let Some(jump_ms) = jumps_ms.next()
            {
                shard.wires.state().skews_ms.iter_mut().for_each(|it| *it += jump_ms);
            }
            assert!(tenths < 1_000, "it does not end, with jumps of {jump_ms} ms");
        }
        let lasted_ms = began.elapsed().as_millis();
        println!("{round_trip_ms} ms apart, jumps of {jump_ms} ms: {lasted_ms} ms");
        // Under swings the date stands still for half of the time, and some of that is lost.
        let most_ms = if *gap_tenths < 30 { 80_000 } else { 70_000 };
        assert!((60_000..most_ms).contains(&lasted_ms));
        ALL.for_each(|index| shard.kill(index));
    }
}

/// The cooperative's machines share the replicas' time source. Its payrolls of that moment are
/// still queued when the clocks are put right, and their date is then a month away.
#[tokio::test(start_paused = true)]
async fn requests_that_a_wrong_clock_dated_do_not_keep_the_queue_full() {
    let mut shard = Shard::new(0).await;
    shard.wires.state().skews_ms.fill(MONTH_MS);
    sleep(Duration::from_secs(2)).await;
    let date_ms = shard.wires.true_date_ms() + MONTH_MS as u64;
    let payrolls = Vec::from_iter((0..64).map(|_| shard.transfer(date_ms, 511)));
    shard.submit(payrolls);
    sleep(Duration::from_millis(1)).await;
    shard.wires.state().skews_ms.fill(0);
    sleep(Duration::from_secs(10)).await;
    shard.must_pay(Duration::from_secs(120)).await;
}
