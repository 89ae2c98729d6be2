//! What passes between two real shards, which have two liars each and no other trouble.

mod pair;

use std::time::Duration;

use tallyport_protocol::Outcome;
use tokio::{spawn, time::sleep};

use self::pair::{Pair, Plot};

const PROMISE: Duration = Duration::from_secs(10);

/// They only drop slices.
const DROPPING: Plot = Plot { liars: [&[0, 1], &[2, 3]], lead_ms: 0, displaces: false };

/// They also date their blocks ahead, within the tolerance.
const STEERING: Plot = Plot { liars: [&[0, 3], &[1, 4]], lead_ms: 2_400, displaces: false };

/// They also displace the slices that correct replicas pass on.
const DISPLACING: Plot = Plot { displaces: true, ..STEERING };

/// Sends sixty transfers that ought to commit, so far apart.
async fn must_commit_in_time(round_trip_ms: u16, gap_ms: u64, plot: Plot) {
    let (pair, mut calls) = (Pair::new(round_trip_ms, plot).await, Vec::new());
    for _ in 0..60 {
        let pair = pair.clone();
        calls.push(spawn(async move { pair.pay().await }));
        sleep(Duration::from_millis(gap_ms)).await;
    }
    let ends = futures::future::try_join_all(calls).await.unwrap();
    let aborted = ends.iter().filter(|(outcome, _)| *outcome != Outcome::Committed).count();
    let late = ends.iter().filter(|(_, took)| *took > PROMISE).count();
    let longest = ends.iter().map(|(_, took)| took).max().unwrap();
    let report = format!("{aborted} aborted, {late} late, and the longest took {longest:.1?}");
    println!("{report}");
    assert!(aborted + late == 0, "of 60 transfers: {report}");
}

/// It passes, and is here for comparison.
#[tokio::test(start_paused = true)]
async fn transfers_commit_in_time_without_liars() {
    must_commit_in_time(200, 3_100, Plot::default()).await;
}

/// So does this.
#[tokio::test(start_paused = true)]
async fn and_among_liars_20_ms_apart() {
    must_commit_in_time(20, 3_100, DISPLACING).await;
}

#[tokio::test(start_paused = true)]
async fn liars_that_drop_slices_abort_nothing_200_ms_apart() {
    must_commit_in_time(200, 3_100, DROPPING).await;
}

#[tokio::test(start_paused = true)]
async fn liars_that_also_date_ahead_abort_and_delay_nothing_200_ms_apart() {
    must_commit_in_time(200, 3_100, STEERING).await;
}

#[tokio::test(start_paused = true)]
async fn liars_that_also_displace_slices_abort_and_delay_nothing_200_ms_apart() {
    must_commit_in_time(200, 1_100, DISPLACING).await;
}

#[tokio::test(start_paused = true)]
async fn liars_that_also_displace_slices_abort_nothing_100_ms_apart() {
    must_commit_in_time(100, 1_100, DISPLACING).await;
}
