//! Senders that never pause.
//!
//! The replica has the test's thread to itself, so all the time that it runs goes on receiving. A
//! busy machine can add to the time that passes, and not to the time that the thread runs.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tallyport_net::{Event, Links, MAX_CLIENT_FRAME_BYTES, Peer};
use tokio::runtime::{Builder, Runtime};

use crate::fixture::{A, B, End, Fixture, numbered};

/// A flood goes on until the thread has run for this long, which is far more than can be saved up.
const WORK: Duration = Duration::from_millis(400);

/// How many frames each sender keeps on their way.
const AHEAD: usize = 2;

/// Where the senders' links run.
static ELSEWHERE: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());

fn time_on_this_thread() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Floods a replica, which must get every frame whole, and asserts that its thread is mostly idle.
async fn assert_rests(replica: &mut End, senders: &[End]) {
    let frame = numbered(1, MAX_CLIENT_FRAME_BYTES);
    let send_from_each = || senders.iter().for_each(|sender| sender.send(A, frame.clone()));
    (1..AHEAD).for_each(|_| send_from_each());
    let (began, ran_before) = (Instant::now(), time_on_this_thread());
    while time_on_this_thread() < ran_before + WORK {
        send_from_each();
        for _ in senders {
            assert!(replica.frame().await.1 == frame);
        }
    }
    for _ in 0..(AHEAD - 1) * senders.len() {
        assert!(replica.frame().await.1 == frame);
    }
    let (ran, passed) = (time_on_this_thread() - ran_before, began.elapsed());
    assert!(ran < passed / 5, "the thread ran for {ran:?} of {passed:?}");
}

#[tokio::test]
async fn a_peer_that_never_pauses_is_slowed_and_loses_nothing() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let peer = ELSEWHERE.spawn(async move { fixture.replica(B).await }).await.unwrap();
    assert_rests(&mut replica, &[peer]).await;
}

#[tokio::test]
async fn a_cooperative_gets_no_more_of_the_thread_by_flooding_on_many_connections() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let open =
        async move { Vec::from_iter((0..32).map(|_| fixture.client(&fixture.credentials([0])))) };
    let flooders = ELSEWHERE.spawn(open).await.unwrap();
    for flooder in &flooders {
        flooder.links.connect(A);
        replica.joined().await;
    }
    assert_rests(&mut replica, &flooders).await;
}

#[tokio::test]
async fn a_client_that_is_slowed_holds_up_no_other_and_loses_nothing() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let [wasteful, other] = [0, 1].map(|own| fixture.client(&fixture.credentials([own])));
    wasteful.links.connect(A);
    let (id, _) = replica.joined().await;
    other.links.connect(A);
    replica.joined().await;

    let began = Instant::now();
    replica.links.slow(id, Duration::from_secs(3));
    wasteful.send(A, "first");
    other.send(A, "second");
    assert_eq!(replica.frame().await.1, "second");
    assert_eq!(replica.frame().await.1, "first");
    assert!(began.elapsed() > Duration::from_secs(2));
}

#[tokio::test]
async fn a_holder_of_every_key_that_dials_without_pause_has_only_its_share_of_the_thread() {
    let fixture = Fixture::with_cooperatives(400);
    let mut replica = fixture.replica(A).await;
    let open = async move { [(); 2].map(|()| fixture.client(&fixture.credentials(0..400))) };
    let diallers = ELSEWHERE.spawn(open).await.unwrap().map(|mut dialler| {
        ELSEWHERE.spawn(async move {
            loop {
                dialler.links.connect(A);
                dialler.left().await;
            }
        })
    });
    let (began, ran_before) = (Instant::now(), time_on_this_thread());
    while time_on_this_thread() < ran_before + WORK {
        if let Event::Joined(client, _) = replica.next().await {
            replica.links.disconnect(Peer::Client(client));
        }
    }
    let (ran, passed) = (time_on_this_thread() - ran_before, began.elapsed());
    diallers.iter().for_each(|dialler| dialler.abort());
    assert!(ran < passed / 5, "the thread ran for {ran:?} of {passed:?}");
}
