//! Following cooperatives that move to other shards.
//!
//! | From the epoch of | The client |
//! |---|---|
//! | The copy | Keeps links to the destination and sounds its clocks, so that the move costs no dial |
//! | The move | Signs the open requests again for the new home, and asks that one's replicas what it had asked the old |
//!
//! The old home has decided all that it had started, and may have a decision that has yet to arrive. So it is asked once for each open call.
//! A call takes its outcome from whichever shard was home [in the deciding block's epoch](super::proofs).

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::{
    CooperativeId, ReplicaId, ShardId,
    wire::{MoveReport, Serial},
};
use tokio::sync::oneshot;

use super::{Answer, Core, STATUS_PATIENCE, batcher::Batcher, questions::Question};
use crate::clock::Moment;

impl Core {
    /// Follows the copies and the moves since it was last called.
    pub(super) fn follow_moves(&mut self, now: Moment) {
        let network = self.network.latest();
        if network.epoch() == self.placed_in {
            return;
        }
        let network = network.clone();
        let since = std::mem::replace(&mut self.placed_in, network.epoch());
        let all = (0..network.manifest().cooperatives.len() as u32).map(CooperativeId);
        let moved = BTreeSet::from_iter(all.filter(|&it| network.has_moved_since(it, since)));
        let own = Vec::from_iter(self.signer.cooperatives().copied());
        own.iter().for_each(|&it| self.prepare_for_move(now, it));
        self.sightings.add_homes(self.signer.rights().homes(&network));
        if moved.is_empty() {
            return;
        }
        self.questions.follow_moves(now, &network, &moved, &self.sightings, &mut self.routes);
        let places = self.waits.follow_moves(now, &moved, &mut self.routes);

        let mut arrivals = BTreeMap::<ShardId, Vec<_>>::new();
        for (&from, batcher) in &mut self.batchers {
            let ran = self.routes.progress(from).running_time(now);
            for mut entrant in batcher.hand_over(|it| moved.contains(&it)) {
                let home = network.shard_of(entrant.id.0.submitter).expect("it has moved");
                // It has used up as much of its patience by the new home's clock.
                let waited = ran.saturating_sub(entrant.submitted);
                entrant.submitted =
                    self.routes.progress(home).running_time(now).saturating_sub(waited);
                entrant.place = places.get(&entrant.id).copied();
                arrivals.entry(home).or_default().push(entrant);
            }
        }
        for (home, mut entrants) in arrivals {
            let batcher = self.batchers.entry(home).or_insert_with(|| Batcher::new(home));
            entrants.sort_by_key(|it| (it.place, it.submitted));
            entrants.into_iter().for_each(|it| batcher.take(now, it));
        }
    }

    pub fn move_report(
        &mut self,
        now: Moment,
        replica: ReplicaId,
        cooperative: CooperativeId,
    ) -> Answer<MoveReport> {
        let (reply, answer) = oneshot::channel();
        self.ask(now, Question::Moving { replica, cooperative, reply }, now + STATUS_PATIENCE);
        answer
    }

    pub(super) fn on_move_report(&mut self, from: ReplicaId, serial: Serial, report: MoveReport) {
        if let Some(Question::Moving { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Moving { reply, .. }) = self.questions.close(serial)
        {
            _ = reply.send(report);
        }
    }

    /// Keeps in touch with the shard to which a cooperative is being copied, if there is one.
    pub(super) fn prepare_for_move(&mut self, now: Moment, cooperative: CooperativeId) {
        if let Some(copy) = self.network.copy_of(cooperative) {
            self.routes.follow(now, copy.shard);
        }
    }
}
