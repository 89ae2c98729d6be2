//! The pacemaker alone, told what happens by hand.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use rand::{SeedableRng, rngs::StdRng};
use tallyport_ledger::Ledger;
use tallyport_net::{Clock, CoreTimes};
use tallyport_protocol::{
    Amount, FAULTS, Manifest, Network, Opening, Rules, ShardId, Vote, VoteKind, leaders,
};

use super::{Pacemaker, Progress, Verdict};
use crate::chain::Chain;

const SHARD: ShardId = ShardId(0);

/// A replica is in its first view, which another leads.
const PROGRESS: Progress = Progress { view: 1, is_voting: true, can_show_entry: true, built: None };

/// A clock that stands at this time.
struct At(Duration);

impl Clock for At {
    fn unix_ms(&self) -> u64 {
        self.0.as_millis() as u64
    }

    fn elapsed(&self) -> Duration {
        self.0
    }

    fn sleep_until(&self, _: Duration) -> BoxFuture<'static, ()> {
        unreachable!("the pacemaker never sleeps")
    }
}

struct Follower {
    pacemaker: Pacemaker,
    chain: Chain,
}

fn leader(view: u64) -> u8 {
    leaders::leader(SHARD, view)
}

impl Follower {
    fn new() -> Self {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, _) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 20_000, rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let ledger = Ledger::genesis(network.clone(), SHARD, None).unwrap();
        let pacemaker = Pacemaker::new(network.clone(), SHARD.replica(leader(7)), 10_000);
        Self { pacemaker, chain: Chain::new(ledger, None) }
    }

    fn watch(&mut self, now: Duration) -> Verdict {
        self.pacemaker.watch_view(&self.chain, &At(now), PROGRESS, now)
    }

    fn hear_nullify(&mut self, peer: u8, view: u64) {
        let vote = Vote { shard: SHARD, zero: 0, view, kind: VoteKind::Nullify };
        self.pacemaker.heard_vote(peer, &vote, PROGRESS.view, &self.chain, Duration::ZERO);
    }

    fn proposers(&self) -> [u8; 2] {
        self.pacemaker.schedule(&self.chain, &At(Duration::ZERO), PROGRESS).reachable_proposers()
    }
}

#[test]
fn a_silent_leader_is_waited_for_until_its_timeout_and_then_given_up_on_once() {
    let mut follower = Follower::new();
    let pace = follower.pacemaker.pace();
    let timeout = pace.heartbeat() + pace.patience();
    assert_eq!(follower.watch(timeout - Duration::from_millis(1)), Verdict::WaitUntil(timeout));
    assert_eq!(follower.watch(timeout), Verdict::GiveUp);
    assert_eq!(follower.watch(timeout), Verdict::WaitUntil(2 * timeout));
}

#[test]
fn a_leader_whose_link_has_closed_is_skipped_at_once_until_it_is_heard_again() {
    let mut follower = Follower::new();
    follower.pacemaker.hung_up(leader(1));
    assert_eq!(follower.proposers(), [leader(2), leader(3)]);
    assert_eq!(follower.watch(Duration::ZERO), Verdict::GiveUp);
    follower.hear_nullify(leader(1), 0);
    assert_eq!(follower.proposers(), [leader(1), leader(2)]);
}

#[test]
fn f_peers_cannot_end_a_view_but_one_more_can() {
    let mut follower = Follower::new();
    for turn in 0..=FAULTS as u64 {
        assert_ne!(follower.watch(Duration::ZERO), Verdict::GiveUp);
        follower.hear_nullify(leader(2 + turn), 1);
    }
    assert_eq!(follower.watch(Duration::ZERO), Verdict::GiveUp);
}

#[test]
fn a_starved_replica_does_not_shrink_its_blocks_for_the_time_that_it_waited_for_a_core() {
    let (Follower { mut pacemaker, .. }, waited) = (Follower::new(), Duration::from_millis(400));
    pacemaker.executed(1_000, waited);
    let shrunk = pacemaker.room();
    pacemaker.read_core_times(CoreTimes::default(), Duration::ZERO);
    pacemaker.read_core_times(CoreTimes { ran: waited / 100, waited }, waited);
    assert_eq!((shrunk, pacemaker.room()), (super::LEAST_ROOM, 3_000));
}

#[test]
fn a_load_that_begins_at_once_is_not_judged_by_the_idle_blocks_before_it() {
    let Follower { mut pacemaker, chain } = Follower::new();
    let quick = Duration::from_millis(5);
    let mut header = chain.ledger().header().clone();
    let mut patience_after = |weights: &[u32]| {
        for &weight in weights {
            (header.parent_view, header.view) = (header.view, header.view + 1);
            pacemaker.executed(weight, quick);
            pacemaker.finalized(leader(header.view), quick, true);
            pacemaker.score(&header, weight, Duration::ZERO);
        }
        pacemaker.pace().patience()
    };
    let idle = patience_after(&[0; 7]);
    assert_eq!(patience_after(&[100]), idle);
    assert!(patience_after(&[400; 13]) > 3 * idle);
    assert_eq!(patience_after(&[400]), idle);
    // Nor does the block that makes up for a few lost views begin a load.
    assert_eq!(patience_after(&[2_000]), idle);
}
