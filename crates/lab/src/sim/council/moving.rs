//! The council moves the scenario's movers about, by choice just before a fault begins.
//!
//! It tells the liars of every shard of a move, so that they can propose it where it must not be executed. It gives some moves
//! up at a random moment, and goes on as soon as any one shard has fenced the round. Some of its movers replace their keys meanwhile.
//!
//! With quorums on every shard, a move must be made within [`MOVE_TIME`] of when a copy last advanced, unless its shards' booked
//! dates disagree.

use std::time::Duration;

use futures::future::join;
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::{
    Amendment, Change, CooperativeId, Network, ShardId, Step, wire::ToReplica,
};

use super::Council;
use crate::sim::{
    PROMISE,
    bookings::soon_booked_ms,
    clients::PAUSE,
    findings::RarePath,
    scenario::{Role, millis},
    storm::Episode,
    world::World,
};

/// A try that has just failed rests for up to 9 s, and liars can make the next fail too.
const MOVE_TIME: Duration = Duration::from_secs(40);

impl Council<'_> {
    /// Begins or changes some copies, or else moves all that one shard is copying.
    pub(super) async fn advance_moves(&self, episodes: &[Episode], rng: &mut ChaCha8Rng) {
        let World { scenario, latest, .. } = self.world;
        let copied = scenario.movers.keys().copied().filter(|&it| latest.copy_of(it).is_some());
        let Some(first) = copied.clone().choose(rng).filter(|_| !rng.random_ratio(1, 8)) else {
            self.pass(self.copies(rng), rng).await;
            return;
        };
        let moved =
            Vec::from_iter(copied.filter(|&it| latest.shard_of(it) == latest.shard_of(first)));
        self.aim_at_a_fault(episodes, 0..1_500, rng).await;
        let mut rekeying = self.world.rng();
        let rekey = async {
            if rekeying.random_ratio(1, 3) {
                self.world.time.sleep(millis(&mut rekeying, 0..1_000)).await;
                self.rekey(first, &mut rekeying).await;
            }
        };
        join(self.make_move(&moved, rng), rekey).await;
    }

    /// A new destination for each mover. It may be its own shard, which ends a copy.
    pub(super) fn copies(&self, rng: &mut ChaCha8Rng) -> Vec<Change> {
        let World { scenario, latest, .. } = self.world;
        let copy = |(&cooperative, shards): (_, &Vec<ShardId>)| {
            let (home, copy) = (latest.shard_of(cooperative), latest.copy_of(cooperative));
            let others =
                shards.iter().copied().filter(|&it| Some(it) != home && latest.has_shard(it));
            let to = if copy.is_some() && rng.random() { home } else { others.choose(rng) };
            to.map(|to| Change::Copy { cooperative, to })
        };
        scenario.movers.iter().filter_map(copy).collect()
    }

    /// Uses up the next number, for a move unless that is given up.
    async fn make_move(&self, moved: &[CooperativeId], rng: &mut ChaCha8Rng) {
        let World { scenario, watch, time, findings, latest, .. } = self.world;
        let (network, mut round) = (latest.latest().clone(), 0);
        let source = network.shard_of(moved[0]).expect("it exists");
        let changes = Vec::from_iter(moved.iter().map(|&cooperative| Change::Move { cooperative }));
        let seats = |shard: ShardId| Vec::from_iter(shard.replicas());
        let is_spent = || latest.epoch() > network.epoch();
        while !is_spent() {
            let amendment = Amendment::after(&network, round, changes.clone());
            let (fence, step) = (amendment.fence(), self.step(&network, amendment));
            let liars = scenario.machines.iter().filter(|machine| machine.role == Role::Liar);
            self.offer(&step, liars.map(|machine| machine.id));
            tracing::info!("the council moves {moved:?} from shard {source} in round {round}");

            let began = time.now();
            let odds = if self.seats().is_empty() { 4 } else { 2 };
            let patience = rng.random_ratio(1, odds).then(|| millis(rng, 0..1_200));
            while !is_spent()
                && patience.is_none_or(|it| time.now() < began + it)
                && !self.do_dates_disagree(&network, moved)
            {
                let copied = began.max(watch.lock().chains.last_copy_step);
                if self.is_overdue_by(copied, MOVE_TIME - PROMISE) {
                    return findings
                        .violation(format_args!("a move of {began:.3?} has not been made"));
                }
                self.offer(&step, seats(source).into_iter().choose(rng));
                time.sleep(PAUSE / 4).await;
            }
            if is_spent() {
                break;
            }

            // A shard that has answered a try fences nothing until that is over, so the source is told soon after.
            let first = network.shards().choose(rng).expect("there are shards");
            let step_of_fence =
                ToReplica::Step(Step::Fence(self.sign(&network, fence.clone())).into());
            let began = time.now();
            let told =
                || seats(if time.now() < began + Duration::from_secs(2) { first } else { source });
            let is_fenced =
                |shard| watch.lock().chains.fence(shard).is_some_and(|it| it.covers(&fence));
            if !self
                .urge(&step_of_fence, told, || is_spent() || network.shards().any(is_fenced))
                .await
            {
                return;
            }
            findings.reached(if is_spent() {
                RarePath::MoveOutranFence
            } else {
                RarePath::MoveGivenUp
            });
            self.offer(&step, scenario.machines.iter().map(|machine| machine.id));
            round += 1;
            if !is_spent() && (rng.random() || self.do_dates_disagree(&network, moved)) {
                let mut changes = self.seats();
                changes.push(Change::Agent { key: self.key() });
                self.pass_from(round, changes, rng).await;
                return;
            }
        }
        self.note_enacted();
    }

    /// Whether a wrong clock or a long outage has left the source booked so far ahead that a destination may decline.
    fn do_dates_disagree(&self, network: &Network, moved: &[CooperativeId]) -> bool {
        let chains = &self.world.watch.lock().chains;
        moved.iter().filter_map(|&it| network.shard_of(it).zip(network.copy_of(it))).any(
            |(from, to)| {
                let (source, destination) = (chains.tip(from), chains.tip(to.shard));
                let date_ms = self.world.time.date_ms(self.world.scenario.auditor_host());
                soon_booked_ms(source, date_ms, 5) > soon_booked_ms(destination, date_ms, 9)
            },
        )
    }
}
