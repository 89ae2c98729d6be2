//! What wakes a thread that coalesces its wake-ups, and what does not.

use std::time::{Duration, Instant};

use tallyport_net::{Links, Peer};
use tallyport_protocol::ReplicaId;
use tokio::runtime::{Builder, Runtime};

use crate::fixture::{A, B, End, FAR, Fixture, PATIENCE};

const NAP: Duration = Duration::from_millis(300);

/// Replica `A` on the test's own thread, so that it reads nothing while that sleeps.
struct Sleeper {
    end: End,
    fixture: Fixture,
    own: Runtime,
    /// Runs everyone else.
    others: Runtime,
}

impl Sleeper {
    fn new() -> Self {
        let own = Builder::new_current_thread().enable_all().build().unwrap();
        let others = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let fixture = Fixture::new();
        Self { end: own.block_on(fixture.replica(A)), fixture, own, others }
    }

    /// Starts a replica, and waits until its link to the sleeper is open.
    fn meet(&mut self, id: ReplicaId) -> End {
        let peer = self.others.block_on(self.fixture.replica(id));
        peer.send(A, "hello");
        self.hear("hello");
        peer
    }

    fn hear(&mut self, frame: &str) {
        assert_eq!(self.own.block_on(self.end.frame()).1, frame);
    }

    fn sleeps_through(&self, duration: Duration) -> bool {
        let start = Instant::now();
        self.end.links.coalesce_wakeups(duration);
        self.end.links.coalescer().wait();
        start.elapsed() >= duration
    }
}

#[test]
fn frames_from_other_shards_and_clients_wait_for_the_end_of_a_sleep() {
    let mut sleeper = Sleeper::new();
    let (_quiet, far) = (sleeper.meet(B), sleeper.meet(FAR));
    let credentials = sleeper.fixture.credentials([0]);
    let client = sleeper.others.block_on(async { sleeper.fixture.client(&credentials) });
    client.send(A, "hello");
    sleeper.own.block_on(sleeper.end.joined());
    sleeper.hear("hello");

    for sender in [far, client].iter() {
        sender.send(A, "it can wait");
        assert!(sleeper.sleeps_through(NAP));
        sleeper.hear("it can wait");
    }
}

#[test]
fn a_frame_from_the_shard_ends_a_sleep_until_it_is_read() {
    let mut sleeper = Sleeper::new();
    let peer = sleeper.meet(B);
    peer.send(A, "vote");
    assert!(!sleeper.sleeps_through(PATIENCE));
    assert!(!sleeper.sleeps_through(PATIENCE));
    sleeper.hear("vote");
    assert!(sleeper.sleeps_through(NAP));
}

#[test]
fn a_frame_from_any_replica_ends_a_clients_sleep() {
    let Sleeper { fixture, own, others, .. } = Sleeper::new();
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

#[test]
fn a_peer_that_hangs_up_ends_one_sleep_and_is_urgent_again_when_it_returns() {
    let mut sleeper = Sleeper::new();
    drop(sleeper.meet(B));
    assert!(!sleeper.sleeps_through(PATIENCE));
    assert_eq!(sleeper.own.block_on(sleeper.end.left()), Peer::Replica(B));
    assert!(sleeper.sleeps_through(NAP));

    let peer = sleeper.meet(B);
    peer.send(A, "vote");
    assert!(!sleeper.sleeps_through(PATIENCE));
}

#[test]
fn a_later_sleep_replaces_an_earlier_one_and_zero_cancels_it() {
    let (sleeper, start) = (Sleeper::new(), Instant::now());
    sleeper.end.links.coalescer().wait();
    for duration in [Duration::ZERO, NAP] {
        sleeper.end.links.coalesce_wakeups(PATIENCE);
        assert!(sleeper.sleeps_through(duration));
        sleeper.end.links.coalescer().wait();
    }
    assert!(start.elapsed() < PATIENCE);
}
