//! Senders that never pause.
//!
//! Both ends of each link share the test's one thread, so it is idle only while the links rest. A
//! busy machine can add to the time that passes, and not to the time that the thread runs.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tallyport_net::{Links, MAX_CLIENT_FRAME_BYTES};

use crate::fixture::{A, B, End, Fixture, numbered};

/// A flood goes on until the thread has run for this long, which is far more than can be saved up.
const WORK: Duration = Duration::from_millis(400);

fn time_on_this_thread() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Floods a replica, which must get every frame whole, and asserts that its thread is mostly idle.
async fn assert_rests(replica: &mut End, senders: &[End]) {
    let frame = numbered(1, MAX_CLIENT_FRAME_BYTES);
    let (began, ran_before) = (Instant::now(), time_on_this_thread());
    while time_on_this_thread() < ran_before + WORK {
        senders.iter().for_each(|sender| sender.send(A, frame.clone()));
        for _ in senders {
            assert!(replica.frame().await.1 == frame);
        }
    }
    let (ran, passed) = (time_on_this_thread() - ran_before, began.elapsed());
    assert!(ran < passed / 2, "the thread ran for {ran:?} of {passed:?}");
}

#[tokio::test]
async fn a_peer_that_never_pauses_is_slowed_and_loses_nothing() {
    let fixture = Fixture::new();
    assert_rests(&mut fixture.replica(A).await, &[fixture.replica(B).await]).await;
}

#[tokio::test]
async fn a_cooperative_gets_no_more_of_the_thread_by_flooding_on_many_connections() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let flooders = Vec::from_iter((0..32).map(|_| fixture.client(&fixture.credentials([0]))));
    for flooder in &flooders {
        flooder.links.connect(A);
        replica.joined().await;
    }
    assert_rests(&mut replica, &flooders).await;
}
