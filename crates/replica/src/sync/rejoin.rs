//! When a replica that has started may vote.
//!
//! A disk that was rolled back looks like a good one, so on every start a replica assumes that it
//! may have forgotten votes. It follows the shard without voting, until one of two things happens.
//!
//! **Its nonce is final.** It draws a nonce, and asks its peers to put it in a block. The engine
//! starts above that block's view. That is safe whatever became of the disk. The block was proposed
//! after the start. Had the replica ever been in a later view, that block's view would already have
//! been nullified, or notarized with another block, and it could not have become final.
//!
//! **It trusts its log.** A shard that needs this replica cannot finalize the nonce, and liars can
//! make any shard need it. So the wait has an end that no liar can put off: four peers have each
//! sent it all the final blocks that they have, twice, with time for a nonce in between. The engine
//! starts above the latest of those blocks. If the log was in fact rolled back, and no block has
//! become final beyond the votes that it lost, the replica is one of the shard's f faults until
//! one does. Whether blocks still come does not matter, since liars decide that too.
//!
//! A replica never trusts a log that it knows to be incomplete:
//!
//! - It has [amnesia](crate::recovery), because the log was lost or damaged.
//! - A certificate has its own signature, in a view later than any that the log has. That gives it
//!   amnesia too. Liars cannot forge this evidence, so they cannot use it to keep a replica out.
//! - It has yet to reach a block that its log calls final. It has then lost its snapshot, and the
//!   log need not have its votes from before that.

use std::{collections::VecDeque, mem, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use rand::{Rng, RngExt};
use tallyport_protocol::{Block, Certificate, Nonce, QUORUM, REPLICAS, Timing};

use crate::{
    engine::MAX_MESSAGE_BYTES,
    messages::{Channel, PeerMessage},
    node::{Done, Node},
    recovery::AMNESIA,
};

/// How many leader timeouts a nonce is given: a faulty leader's, and a correct one's. With a second
/// faulty replica the shard may be waiting for this one.
const NONCE_TIMEOUTS: u32 = 2;

/// How many of each peer's latest certificates are kept for the engine.
const OVERHEARD: usize = 32;

pub(crate) struct Rejoin {
    nonce: Nonce,
    is_final: bool,
    nonce_time: Duration,
    /// The latest view that the log knew of at the start.
    logged_view: u64,
    /// When each peer had first, and when last, sent all the final blocks that it had.
    level: [Option<(Duration, Duration)>; REPLICAS],
    /// Whether the mark of amnesia is on its way to the disk.
    is_marking: bool,
    /// Unchecked. With them the engine starts in its peers' view, and need not fetch its way there.
    overheard: [VecDeque<Vec<u8>>; REPLICAS],
}

impl Rejoin {
    pub fn new(logged_view: u64, timing: &Timing, rng: &mut impl Rng) -> Self {
        let nonce_time = Duration::from_millis(timing.leader_timeout_ms.into()) * NONCE_TIMEOUTS;
        let (nonce, (is_final, level, is_marking, overheard)) = (rng.random(), Default::default());
        Self { nonce, is_final, nonce_time, logged_view, level, is_marking, overheard }
    }

    /// Notes that a peer has no final block which this replica lacks.
    pub fn drew_level(&mut self, peer: u8, now: Duration) {
        self.level[usize::from(peer)].get_or_insert((now, now)).1 = now;
    }

    pub fn saw_final(&mut self, block: &Block) {
        self.is_final |= block.inputs.nonces.contains(&self.nonce);
    }

    pub fn overhear(&mut self, peer: u8, channel: Channel, bytes: Vec<u8>) {
        if channel == Channel::Certificates && bytes.len() <= MAX_MESSAGE_BYTES {
            let overheard = &mut self.overheard[usize::from(peer)];
            overheard.push_back(bytes);
            overheard.drain(..overheard.len().saturating_sub(OVERHEARD));
        }
    }

    pub fn marked(&mut self) {
        self.is_marking = false;
    }

    fn has_waited(&self) -> bool {
        let spans = self.level.iter().flatten().map(|&(first, last)| last - first);
        spans.filter(|&span| span >= self.nonce_time).count() >= QUORUM - 1
    }
}

impl Node {
    pub(crate) fn ask_to_rejoin(&self) {
        if let Some(rejoin) = &self.rejoin {
            self.post.to_shard(&PeerMessage::Rejoin(rejoin.nonce));
            // Once it is nearly there, asking its peers one at a time would only lengthen the wait.
            if rejoin.level.iter().any(Option::is_some) {
                self.post.to_shard(&PeerMessage::WantChain(self.chain.tip().height));
            }
        }
    }

    /// Looks in a verified certificate for a vote of this replica's that its log has lost.
    pub(crate) fn look_for_lost_vote(&mut self, view: u64, certificate: &Certificate) {
        let Some(rejoin) = self.rejoin.as_mut().filter(|_| !self.amnesia) else { return };
        if view > rejoin.logged_view && certificate.signers & (1 << self.me.index) != 0 {
            tracing::warn!(
                view,
                "the log was rolled back; not voting until the shard has moved on"
            );
            (self.amnesia, rejoin.is_marking) = (true, true);
            let disk = self.disk.clone();
            let mark = async move {
                disk.replace(AMNESIA, Bytes::new()).await?;
                Ok(Done::Amnesia)
            };
            self.chores.push(mark.boxed());
        }
    }

    /// Starts the engine once that is safe, or necessary.
    pub(crate) fn rejoin_if_ready(&mut self) {
        // The tip may have come as a snapshot.
        if let Some(tip) = self.rejoin.as_ref().and_then(|_| self.chain.certified()) {
            self.look_for_lost_vote(tip.header.view, &tip.certificate);
        }
        let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| !rejoin.is_marking) else { return };
        let is_needed = rejoin.has_waited() && !self.chain.is_behind();
        if rejoin.is_final || (is_needed && !self.amnesia) {
            let height = self.chain.tip().height;
            tracing::info!(height, trusting_the_log = !rejoin.is_final, "voting");
            let overheard = mem::take(&mut rejoin.overheard);
            self.rejoin = None;
            let engine = self.start_engine();
            for (peer, certificates) in (0..).zip(overheard) {
                certificates
                    .into_iter()
                    .for_each(|it| engine.receive(peer, Channel::Certificates, it));
            }
            if self.amnesia {
                self.checkpoints.owe();
            }
        }
    }
}
