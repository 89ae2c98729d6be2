//! A replica's own thread: what wakes it while it coalesces its wake-ups, and what does not.

use std::{
    thread,
    time::{Duration, Instant},
};

use futures::FutureExt;
use tallyport_net::{
    Clock, Links, MAX_FRAME_BYTES, Peer,
    tcp::{self, Reactor},
};
use tallyport_protocol::ReplicaId;
use tokio::runtime::{Builder, Runtime};

use crate::fixture::{A, B, End, FAR, Fixture, PATIENCE, eventually, numbered};

const NAP: Duration = Duration::from_millis(300);

/// A sleep that no test outlasts.
const FOR_EVER: Duration = Duration::from_secs(3_600);

/// Replica `A` on the test's own thread, so that it reads nothing while that sleeps.
struct Sleeper {
    end: End,
    reactor: Reactor,
    fixture: Fixture,
    /// Opens its connections, and runs everyone else.
    others: Runtime,
}

fn runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

impl Sleeper {
    fn new() -> Self {
        let (others, fixture) = (runtime(), Fixture::new());
        let listening =
            tcp::listen_with_reactor(fixture.address(A), fixture.network.clone(), fixture.key(A));
        let (links, events, reactor) = others.block_on(listening).unwrap();
        Self { end: End { links, events }, reactor, fixture, others }
    }

    fn run<T>(&mut self, work: impl AsyncFnOnce(&mut End) -> T) -> T {
        let _runtime = self.others.enter();
        self.reactor.run(work(&mut self.end))
    }

    /// Starts a replica, and waits until its link to the sleeper is open.
    fn meet(&mut self, id: ReplicaId) -> End {
        let peer = self.others.block_on(self.fixture.replica(id));
        peer.send(A, "hello");
        self.hear("hello");
        peer
    }

    fn meet_client(&mut self) -> (End, Peer) {
        let credentials = self.fixture.credentials([0]);
        let client = self.others.block_on(async { self.fixture.client(&credentials) });
        client.send(A, "hello");
        let (id, _) = self.run(End::joined);
        self.hear("hello");
        (client, Peer::Client(id))
    }

    fn hear(&mut self, frame: &str) {
        assert_eq!(self.run(End::frame).1, frame);
    }

    /// Whether a frame from this sender is heard only once a sleep of this length is over.
    fn sleeps_through(&mut self, duration: Duration, sender: &End) -> bool {
        // A wake-up that came while the reactor was waking anyway would end the sleep's first wait.
        self.run(async |_| tokio::task::yield_now().await);
        let start = Instant::now();
        self.end.links.coalesce_wakeups(duration);
        sender.send(A, "wake up");
        self.hear("wake up");
        start.elapsed() >= duration
    }
}

#[test]
fn frames_from_other_shards_and_clients_wait_for_the_end_of_a_sleep() {
    let mut sleeper = Sleeper::new();
    let (_quiet, far, (client, _)) = (sleeper.meet(B), sleeper.meet(FAR), sleeper.meet_client());
    for sender in [&far, &client] {
        assert!(sleeper.sleeps_through(NAP, sender));
    }
}

#[test]
fn a_frame_from_the_shard_wakes_a_sleeper_which_then_sleeps_on() {
    let mut sleeper = Sleeper::new();
    let (peer, far) = (sleeper.meet(B), sleeper.meet(FAR));
    assert!(!sleeper.sleeps_through(PATIENCE, &peer));
    assert!(!sleeper.sleeps_through(PATIENCE, &peer));
    assert!(sleeper.sleeps_through(NAP, &far));
}

#[test]
fn a_peer_that_hangs_up_ends_one_sleep_and_is_urgent_again_when_it_returns() {
    let mut sleeper = Sleeper::new();
    let (peer, far) = (sleeper.meet(B), sleeper.meet(FAR));
    sleeper.end.links.coalesce_wakeups(FOR_EVER);
    drop(peer);
    assert_eq!(sleeper.run(End::left), Peer::Replica(B));
    assert!(sleeper.sleeps_through(NAP, &far));

    let peer = sleeper.meet(B);
    assert!(!sleeper.sleeps_through(PATIENCE, &peer));
}

#[test]
fn a_later_sleep_replaces_an_earlier_one_and_zero_cancels_it() {
    let mut sleeper = Sleeper::new();
    let far = sleeper.meet(FAR);
    for duration in [Duration::ZERO, NAP] {
        sleeper.end.links.coalesce_wakeups(FOR_EVER);
        assert!(sleeper.sleeps_through(duration, &far));
    }
}

#[test]
fn a_sleeper_goes_on_writing_a_frame_that_its_socket_had_no_room_for() {
    let mut sleeper = Sleeper::new();
    let (mut peer, frame) = (sleeper.meet(B), numbered(1, MAX_FRAME_BYTES));
    sleeper.end.links.coalesce_wakeups(FOR_EVER);
    sleeper.end.send(B, frame.clone());
    assert!(sleeper.run(async |_| peer.frame_from(A).await) == frame);
}

#[test]
fn a_flush_writes_what_is_queued_while_the_reactors_thread_is_busy() {
    let mut sleeper = Sleeper::new();
    let mut peer = sleeper.meet(B);
    sleeper.end.send(B, "before the sync");
    sleeper.end.links.flush();
    assert_eq!(sleeper.others.block_on(peer.frame_from(A)), "before the sync");
}

#[test]
fn a_connection_opens_while_the_reactors_thread_is_busy() {
    let mut sleeper = Sleeper::new();
    let mut peer = sleeper.others.block_on(sleeper.fixture.replica(B));
    peer.send(A, "waiting");
    sleeper.end.send(B, "opened");
    sleeper.others.block_on(eventually(async || {
        sleeper.end.links.flush();
        !peer.events.is_empty()
    }));
    assert_eq!(sleeper.others.block_on(peer.frame_from(A)), "opened");
    sleeper.hear("waiting");
}

#[test]
fn what_another_thread_sends_leaves_while_the_reactor_sleeps() {
    for sleep in [Duration::ZERO, FOR_EVER] {
        let mut sleeper = Sleeper::new();
        let (mut peer, links) = (sleeper.meet(FAR), sleeper.end.links.clone());
        links.coalesce_wakeups(sleep);
        let sender = sleeper.others.spawn(async move {
            for number in 0..1_000 {
                links.send(Peer::Replica(FAR), numbered(number, 8));
                assert_eq!(peer.frame_from(A).await, numbered(number, 8));
            }
        });
        sleeper.run(async |_| sender.await.unwrap());
    }
}

#[test]
fn a_client_that_is_slowed_is_read_again_though_nothing_else_wakes_the_reactor() {
    let mut sleeper = Sleeper::new();
    let ((client, Peer::Client(id)), began) = (sleeper.meet_client(), Instant::now()) else {
        unreachable!()
    };
    sleeper.end.links.slow(id, Duration::from_secs(2));
    client.send(A, "late");
    sleeper.hear("late");
    assert!((Duration::from_secs(1)..PATIENCE).contains(&began.elapsed()));
}

#[test]
fn timers_ring_in_order_on_the_reactors_thread_and_on_any_other() {
    let mut sleeper = Sleeper::new();
    let (clock, runtime) = (sleeper.reactor.clock(), sleeper.others.handle().clone());
    sleeper.end.links.coalesce_wakeups(FOR_EVER);
    let due = clock.elapsed() + NAP;
    sleeper.run(async |_| {
        tokio::select! {
            biased;
            () = clock.sleep_until(due + PATIENCE) => panic!("the later one rang"),
            () = clock.sleep_until(due) => assert!(clock.elapsed() >= due),
        }
    });
    // The reactor is not running now.
    let elsewhere = clock.sleep_until(due + NAP).map(move |()| clock.elapsed());
    assert!(thread::spawn(move || runtime.block_on(elsewhere)).join().unwrap() >= due + NAP);
}

#[test]
fn a_frame_from_any_replica_ends_a_clients_sleep() {
    let (fixture, others) = (Fixture::new(), runtime());
    let own = Builder::new_current_thread().enable_all().build().unwrap();
    let mut replica = others.block_on(fixture.replica(FAR));
    let mut client = own.block_on(async { fixture.client(&fixture.credentials([1])) });
    let coalescer = client.links.coalescer();
    let sleeps_through = |duration| {
        let start = Instant::now();
        coalescer.wait_for(duration);
        start.elapsed() >= duration
    };
    client.send(FAR, "hello");
    let caller = Peer::Client(own.block_on(replica.joined()).0);
    assert_eq!(own.block_on(replica.frame()).1, "hello");
    assert!(sleeps_through(NAP));
    replica.links.send(caller, "decided".into());
    assert!(!sleeps_through(PATIENCE));
    assert_eq!(own.block_on(client.frame()).1, "decided");
}
