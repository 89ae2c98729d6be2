//! Keeps from the engine the votes that it can do nothing with.
//!
//! Each vote that the engine is given costs a turn of its tasks and of the replica's loop. But it acts
//! on votes for a block only when it has a quorum, and then it has no use for the rest. So:
//!
//! - A vote waits here while too few peers have got so far to make a quorum with this replica.
//! - A vote is dropped once the engine has the certificate that it would go into.
//!
//! A leader's vote for its own block names that block, so it always passes. So does a vote to nullify.
//! Nothing here is checked, so a liar can only make the gate open sooner.

use std::mem;

use tallyport_protocol::{QUORUM, REPLICAS, Vote, leaders};

use super::engine::Phase;

/// A peer's index, and its vote in the engine's encoding.
type Ballot = (u8, Vec<u8>);

#[derive(Default)]
pub(crate) struct Gate {
    notarize: Round,
    finalize: Round,
}

/// The votes of one kind.
#[derive(Default)]
struct Round {
    /// The latest view in which each peer has voted, and that vote while it waits.
    latest: [(u64, Option<Vec<u8>>); REPLICAS],
    /// The latest view for which the engine has the certificate.
    certified: u64,
}

impl Gate {
    /// Notes that the engine has a certificate.
    pub fn certified(&mut self, view: u64, phase: Phase) {
        if let Some(round) = self.round(phase) {
            round.certified = round.certified.max(view);
        }
    }

    /// Takes a peer's vote, and returns those that the engine should now be given.
    pub fn pass(&mut self, peer: u8, vote: &Vote, bytes: Vec<u8>) -> Vec<Ballot> {
        let (view, phase) = (vote.view, Phase::of(vote));
        let Some(round) = self.round(phase) else { return vec![(peer, bytes)] };
        let names_block = phase == Phase::Notarize && peer == leaders::leader(vote.shard, view);
        let mut bytes = Some(bytes).filter(|_| names_block || view != round.certified);
        let latest = &mut round.latest[usize::from(peer)];
        let mut passed = Vec::new();
        if latest.0 < view {
            let waiting = bytes.take_if(|_| !names_block);
            passed.extend(mem::replace(latest, (view, waiting)).1.map(|older| (peer, older)));
        }
        passed.extend(bytes.map(|bytes| (peer, bytes)));

        let mut views = round.latest.each_ref().map(|(view, _)| *view);
        let reached = *views.select_nth_unstable(REPLICAS - (QUORUM - 1)).1;
        let due = (0..).zip(&mut round.latest).filter(|(_, (view, _))| *view <= reached);
        passed.extend(due.filter_map(|(peer, (_, waiting))| Some((peer, waiting.take()?))));
        passed
    }

    fn round(&mut self, phase: Phase) -> Option<&mut Round> {
        match phase {
            Phase::Notarize => Some(&mut self.notarize),
            Phase::Nullify => None,
            Phase::Finalize => Some(&mut self.finalize),
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::{Digest, ShardId, VoteKind};

    use super::*;

    /// The peer and the view of each vote that passes when this one comes. Peer 1 leads view 9.
    fn vote(gate: &mut Gate, phase: Phase, peer: u8, view: u8) -> Vec<(u8, u8)> {
        let (parent_view, block) = (0, Digest::ZERO);
        let kind = match phase {
            Phase::Notarize => VoteKind::Notarize { parent_view, block },
            _ => VoteKind::Finalize { parent_view, block },
        };
        let vote = Vote { shard: ShardId(6), zero: 0, view: view.into(), kind };
        let passed = gate.pass(peer, &vote, vec![view]);
        passed.into_iter().map(|(peer, bytes)| (peer, bytes[0])).collect()
    }

    #[test]
    fn votes_pass_together_when_they_could_make_a_quorum_and_none_once_they_have() {
        let mut gate = Gate::default();
        let passed = [2, 1, 3, 4, 5].map(|peer| vote(&mut gate, Phase::Notarize, peer, 9));
        let quorum = vec![(2, 9), (3, 9), (4, 9)];
        assert_eq!(passed, [vec![], vec![(1, 9)], vec![], quorum, vec![(5, 9)]]);
        gate.certified(9, Phase::Notarize);
        assert_eq!(vote(&mut gate, Phase::Notarize, 6, 9), []);
        assert_eq!(
            vote(&mut gate, Phase::Notarize, 6, 8),
            [(6, 8)],
            "that may be a missing parent"
        );
    }

    #[test]
    fn a_peer_that_has_gone_on_still_counts_and_its_vote_is_not_lost() {
        let mut gate = Gate::default();
        let votes = [(1, 9), (1, 200), (2, 9), (3, 9), (4, 9)];
        let passed = votes.map(|(peer, view)| vote(&mut gate, Phase::Finalize, peer, view));
        assert_eq!(passed.concat(), [(1, 9), (2, 9), (3, 9), (4, 9)]);
    }
}
