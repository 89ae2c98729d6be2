//! The [sly](Strategy::sly) strategies, which aim at the bench and at early proposals.

use std::time::Duration;

use rand::RngExt;
use tallyport_protocol::{FAULTS, ReplicaId, Vote, VoteKind, leaders};
use tallyport_replica::{Plan, messages::PeerMessage};

use super::{Liar, Strategy, colluder::Fate, leader::keep_deliveries};

/// A block counts as empty with under an eighth of the usual work. One that is skimmed has this part of it, rounded up.
const SKIMMED: usize = 4;

impl Liar {
    /// Decides on a message to a correct replica. `None` leaves it to the other strategies.
    pub(super) fn sneak(&mut self, to: ReplicaId, message: &PeerMessage) -> Option<Fate> {
        if let PeerMessage::Proposal(header) = message {
            let next = leaders::upcoming(header.shard, header.view + 1, header.absent).next();
            let is_hidden = (next == Some(to.index) && self.plays(Strategy::Frame))
                || (self.plays(Strategy::Split) && self.rank(to, header.view) > FAULTS);
            return is_hidden.then_some(Fate::Dropped);
        }
        let Vote { view, kind, .. } =
            self.vote_in(message).filter(|_| self.plays(Strategy::Split))?;
        match kind {
            VoteKind::Nullify => None,
            VoteKind::Notarize { .. } if self.is_ours(view) && self.rank(to, view) % 2 == 1 => {
                let slack = self.slack();
                Some(Fate::Delayed(self.rng.random_range(slack * 2..slack * 4)))
            }
            _ => Some(Fate::Dropped),
        }
    }

    /// Thins or backdates its own plan.
    pub(super) fn shave(&mut self, Plan { inputs, proofs, time_ms, .. }: &mut Plan) {
        if self.plays(Strategy::Skim) {
            inputs.frames.truncate(inputs.frames.len().div_ceil(SKIMMED));
            let mut places = 0..;
            keep_deliveries(inputs, proofs, |_| places.next().is_some_and(|it| it % SKIMMED == 0));
        }
        if self.plays(Strategy::Frame) {
            *time_ms -= u64::from(self.network.timing().block_interval_ms) * 3 / 4;
        }
    }

    /// How long after its parent's notarization a block can leave, and be only half an interval late.
    pub(super) fn unnoticed_delay(&mut self) -> Duration {
        let timing = self.network.timing();
        let late_ms = u64::from(timing.block_interval_ms) * 3 / 2;
        let delay = Duration::from_millis(late_ms.saturating_sub(2 * timing.crossing_ms()));
        if self.plays(Strategy::Skim) { delay } else { Duration::ZERO }
    }

    /// How many correct replicas lead after `view`, and before this one does.
    fn rank(&self, replica: ReplicaId, view: u64) -> usize {
        let correct = (view + 1..).filter(|&view| !self.is_ours(view));
        let mut next = correct.map(|view| leaders::leader(self.me.shard, view));
        next.position(|it| it == replica.index).expect("it is correct")
    }
}
