//! Proofs of equivocation outlast the process that found them.

use tallyport_protocol::{Digest, Vote, VoteKind};
use tallyport_replica::messages::{Channel, PeerMessage, write_vote};
use tokio::time::sleep;

use crate::{puppets::MS, shard::Shard, wires::nullify};

#[tokio::test(start_paused = true)]
async fn a_proof_of_a_double_vote_outlasts_a_restart() {
    let (mut shard, liar) = (Shard::new(0).await, 6);
    shard.kill(liar);
    let view = shard.status(0).await.view + 2;
    for kind in [VoteKind::Nullify, VoteKind::Finalize { parent_view: 1, block: Digest::ZERO }] {
        let vote = Vote { kind, ..nullify(view) };
        let signature = shard.keys[usize::from(liar)].sign(&vote.digest(&shard.wires.network));
        let message = PeerMessage::Engine(Channel::Votes, write_vote(liar, &vote, signature));
        shard.wires.say(liar, 0, &message, MS);
    }
    sleep(MS * 500).await;
    let proofs = shard.status(0).await.equivocations;
    assert_eq!(proofs.len(), 1);
    shard.restart(0).await;
    assert_eq!(shard.status(0).await.equivocations, proofs);
}
