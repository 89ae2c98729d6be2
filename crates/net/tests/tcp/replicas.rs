//! Links between replicas.

use std::time::Duration;

use commonware_runtime::Runner;
use tallyport_net::{
    Event, Links, MAX_CROSS_SHARD_FRAME_BYTES, MAX_FRAME_BYTES, Peer,
    tcp::{self, ListenError},
};
use tallyport_protocol::SecretKey;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    time::sleep,
};

use crate::fixture::{A, B, FAR, Fixture, eventually, free_address, numbered};

#[tokio::test]
async fn frames_of_every_size_arrive_whole_and_in_order() {
    let fixture = Fixture::new();
    let (a, mut b) = (fixture.replica(A).await, fixture.replica(B).await);
    let sizes = (0..40).chain(16_360..16_400).chain([131_068, 131_072, 0, MAX_FRAME_BYTES, 1]);
    let frames = Vec::from_iter(sizes.enumerate().map(|(number, bytes)| numbered(number, bytes)));
    frames.iter().for_each(|frame| a.send(B, frame.clone()));
    for frame in &frames {
        assert!(b.frame_from(A).await == frame);
    }
}

#[tokio::test]
async fn a_frame_may_start_anywhere_near_the_end_of_a_record() {
    let fixture = Fixture::new();
    let (a, mut b) = (fixture.replica(A).await, fixture.replica(B).await);
    for bytes in 16_370..16_390 {
        a.send(B, numbered(1, bytes));
        a.send(B, "next");
        assert!(b.frame_from(A).await == numbered(1, bytes));
        assert_eq!(b.frame_from(A).await, "next");
    }
}

#[tokio::test]
async fn one_connection_serves_both_directions() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    let mut far = fixture.replica(FAR).await;
    let mut unreachable = fixture.moved(B, free_address()).replica(B).await;
    a.send(FAR, "out");
    assert_eq!(far.frame_from(A).await, "out");
    unreachable.send(A, "in");
    assert_eq!(a.frame_from(B).await, "in");
    a.send(B, "back");
    assert_eq!(unreachable.frame_from(A).await, "back");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn simultaneous_dials_lose_nothing() {
    let fixture = Fixture::new();
    let (mut a, mut b) = (fixture.replica(A).await, fixture.replica(B).await);
    for round in 0..200 {
        let mut order = [(&a, B), (&b, A)];
        order.rotate_left(round % 2);
        for (from, to) in order {
            from.send(to, numbered(round, 8));
            std::thread::sleep(Duration::from_micros(round as u64 * 3));
        }
        assert_eq!(a.frame_from(B).await, numbered(round, 8));
        assert_eq!(b.frame_from(A).await, numbered(round, 8));
        a.links.disconnect(Peer::Replica(B));
        assert_eq!(a.left().await, Peer::Replica(B));
        assert_eq!(b.left().await, Peer::Replica(A));
    }
}

#[tokio::test]
async fn dials_that_start_in_the_same_turn_both_deliver() {
    let fixture = Fixture::new();
    let (mut a, mut b) = (fixture.replica(A).await, fixture.replica(B).await);
    a.send(B, "from a");
    b.send(A, "from b");
    assert_eq!(a.frame_from(B).await, "from b");
    assert_eq!(b.frame_from(A).await, "from a");
}

#[tokio::test]
async fn a_restarted_replica_replaces_its_old_connection_whoever_dialled_it() {
    for (stays, restarts) in [(A, B), (B, A)] {
        for old_dialled in [true, false] {
            let fixture = Fixture::new();
            let (mut end, mut old) =
                (fixture.replica(stays).await, fixture.replica(restarts).await);
            if old_dialled {
                old.send(stays, "old");
                end.frame_from(restarts).await;
            } else {
                end.send(restarts, "old");
                old.frame_from(stays).await;
            }

            let mut new = fixture.moved(restarts, free_address()).replica(restarts).await;
            new.send(stays, "new");
            assert_eq!(end.left().await, Peer::Replica(restarts));
            assert_eq!(end.frame_from(restarts).await, "new");
            end.send(restarts, "reply");
            assert_eq!(new.frame_from(stays).await, "reply");
            assert_eq!(old.left().await, Peer::Replica(stays));
        }
    }
}

#[tokio::test]
async fn a_stuck_dial_gives_way_to_one_that_comes_in() {
    let fixture = Fixture::new();
    let black_hole = TcpListener::bind(fixture.address(B)).await.unwrap();
    let mut a = fixture.replica(A).await;
    a.send(B, "waiting");
    let _stuck = black_hole.accept().await.unwrap();
    let mut b = fixture.moved(B, free_address()).replica(B).await;
    b.send(A, "hello");
    assert_eq!(a.frame_from(B).await, "hello");
    assert_eq!(b.frame_from(A).await, "waiting");
}

#[tokio::test]
async fn a_failed_dial_drops_its_queue_and_a_later_send_dials_again() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    a.send(B, "lost");
    assert_eq!(a.left().await, Peer::Replica(B));
    let mut b = fixture.replica(B).await;
    eventually(async || {
        a.send(B, "again");
        !b.events.is_empty()
    })
    .await;
    assert_eq!(b.frame_from(A).await, "again");
}

#[tokio::test]
async fn every_frame_that_is_dropped_is_counted_with_its_reason() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    a.send(FAR, vec![0; MAX_CROSS_SHARD_FRAME_BYTES + 1]);
    // Two of these fill the queue, and go with it when the dial fails.
    (0..5).for_each(|_| a.send(FAR, numbered(0, 1 << 20)));
    assert_eq!(a.left().await, Peer::Replica(FAR));
    let counts = [("link_down", 2), ("link_frame_too_large", 1), ("link_queue_full", 3)];
    let counts = counts.map(|(reason, count)| ([("fate", "dropped"), ("reason", reason)], count));
    assert_eq!(a.links.setbacks().counts(), counts.into());
}

#[tokio::test]
async fn a_dead_replica_is_not_dialled_for_every_frame() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    let started = std::time::Instant::now();
    for _ in 0..200 {
        a.send(B, "anyone?");
        sleep(Duration::from_millis(1)).await;
    }
    let dials = std::iter::from_fn(|| a.events.try_recv().ok()).count();
    assert!((1..=1 + started.elapsed().as_millis() as usize / 50).contains(&dials), "{dials}");
}

#[tokio::test]
async fn a_dial_that_is_never_answered_times_out() {
    let fixture = Fixture::new();
    let _silent = TcpListener::bind(fixture.address(B)).await.unwrap();
    let mut a = fixture.replica(A).await;
    a.links.connect(B);
    assert_eq!(a.left().await, Peer::Replica(B));
}

#[tokio::test]
async fn a_frame_too_large_for_its_link_is_dropped_and_the_link_lives() {
    let fixture = Fixture::new();
    let (a, mut far) = (fixture.replica(A).await, fixture.replica(FAR).await);
    a.send(FAR, vec![0; MAX_CROSS_SHARD_FRAME_BYTES + 1]);
    a.send(FAR, vec![0; MAX_CROSS_SHARD_FRAME_BYTES]);
    assert_eq!(far.frame_from(A).await.len(), MAX_CROSS_SHARD_FRAME_BYTES);
}

#[tokio::test]
async fn a_replica_that_stops_reading_costs_bounded_memory_and_delays_nobody() {
    let fixture = Fixture::new();
    let (a, mut b) = (fixture.replica(A).await, fixture.replica(B).await);
    let mut paused = fixture.replica(FAR).await;
    let megabyte = numbered(0, 1 << 20);
    for round in 0..300 {
        a.send(FAR, megabyte.clone());
        a.send(B, numbered(round, 8));
        assert_eq!(b.frame_from(A).await, numbered(round, 8));
    }

    let mut megabytes_kept = 0;
    eventually(async || {
        a.send(FAR, "end");
        while let Ok(event) = paused.events.try_recv() {
            match event {
                Event::Frame(_, frame) if frame == "end" => return true,
                _ => megabytes_kept += 1,
            }
        }
        false
    })
    .await;
    // Most of these were in the kernel's buffers.
    assert!((1..64).contains(&megabytes_kept), "{megabytes_kept}");
}

#[tokio::test]
async fn dropping_both_ends_stops_every_task_and_frees_the_port() {
    let fixture = Fixture::new();
    let (a, mut b) = (fixture.replica(A).await, fixture.replica(B).await);
    let client = fixture.client(&fixture.credentials([0]));
    a.send(B, "hello");
    b.frame_from(A).await;
    client.links.connect(B);
    b.joined().await;
    let _stranger = TcpStream::connect(fixture.address(B)).await.unwrap();

    drop((b, a, client));
    eventually(async || Handle::current().metrics().num_alive_tasks() == 0).await;
    fixture.replica(B).await;
}

#[tokio::test]
async fn a_port_in_use_and_an_unlisted_key_are_clear_errors() {
    let fixture = Fixture::new();
    let _first = fixture.replica(A).await;
    let error = tcp::listen(fixture.network.clone(), fixture.key(A)).await.err().unwrap();
    let message = error.to_string();
    assert!(message.contains(fixture.address(A)) && message.contains("in use"), "{message}");

    let unlisted = SecretKey::generate(&mut rand::rng());
    let error = tcp::listen(fixture.network.clone(), unlisted).await.err().unwrap();
    assert!(matches!(error, ListenError::UnknownKey(_)));
}

#[tokio::test]
async fn host_names_resolve() {
    let fixture = Fixture::new().moved(B, free_address().replace("127.0.0.1", "localhost"));
    let (a, mut b) = (fixture.replica(A).await, fixture.replica(B).await);
    a.send(B, "by name");
    assert_eq!(b.frame_from(A).await, "by name");
}

#[test]
fn links_work_inside_the_engines_runtime() {
    let folder = tempfile::tempdir().unwrap();
    let config = commonware_runtime::tokio::Config::new()
        .with_worker_threads(1)
        .with_storage_directory(folder.path());
    commonware_runtime::tokio::Runner::new(config).start(|_| async {
        let fixture = Fixture::new();
        let (a, mut b) = (fixture.replica(A).await, fixture.replica(B).await);
        a.send(B, "hello");
        assert_eq!(b.frame_from(A).await, "hello");
    });
}
