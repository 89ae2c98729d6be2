//! Reads whose answers take seconds to arrive.

use std::time::Duration;

use tallyport_protocol::{CooperativeId, wire::ToReplica};
use tokio::spawn;

use crate::stage::{HOME, Stage};

/// A stage on which a frame is arriving from every replica of home.
fn crowded() -> Stage {
    let stage = Stage::new();
    HOME.replicas().for_each(|it| stage.trickle(it, Duration::from_secs(60)));
    stage
}

/// Asks for the proofs of so many old entries, and returns how many questions are out after this time.
async fn questions(stage: &Stage, proofs: u64, ms: u64) -> usize {
    for number in 1..=proofs {
        let client = stage.client.clone();
        spawn(async move { client.credit(CooperativeId(0), number).await });
    }
    stage.heard_after(ms).await.by(|it| matches!(it, ToReplica::Entries(..))).len()
}

#[tokio::test(start_paused = true)]
async fn old_entries_that_are_arriving_are_asked_of_three_replicas_and_no_more() {
    assert_eq!(questions(&crowded(), 1, 5_000).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_thousand_proofs_wait_for_a_few_places() {
    assert_eq!(questions(&crowded(), 1_000, 5_000).await, 12);
}

#[tokio::test(start_paused = true)]
async fn an_auditor_waits_for_a_chunk_that_is_arriving_but_not_for_ever() {
    let stage = crowded();
    let client = stage.client.clone();
    spawn(async move { tallyport_audit::state(&client, HOME).await.is_ok() });
    let is_for_a_chunk = |it: &ToReplica| matches!(it, ToReplica::Snapshot(..));
    assert_eq!(stage.heard_after(10_000).await.by(is_for_a_chunk).len(), 1);
    assert_eq!(stage.heard_after(3_000).await.by(is_for_a_chunk).len(), 1);
}
