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
//! named their latest final block twice, with time for a nonce in between, and it has those blocks.
//! The engine starts above them. If the log was in fact rolled back, and no block has
//! become final beyond the votes that it lost, the replica is one of the shard's f faults until
//! one does. Whether blocks still come does not matter, since liars decide that too.
//!
//! A replica never trusts a log that it knows to be incomplete:
//!
//! - It has [amnesia](crate::storage::recovery), because the log was lost or damaged.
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
    consensus::engine::MAX_MESSAGE_BYTES,
    messages::{Channel, PeerMessage},
    node::{Done, Node},
    storage::recovery::AMNESIA,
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
    witnesses: [Witness; REPLICAS],
    /// Whether the mark of amnesia is on its way to the disk.
    is_marking: bool,
    /// Unchecked. With them the engine starts in its peers' view, and need not fetch its way there.
    overheard: [VecDeque<Vec<u8>>; REPLICAS],
}

/// What a peer has said of its latest final block.
#[derive(Clone, Copy, Default)]
enum Witness {
    #[default]
    Unheard,
    /// It was at this view. Later claims are ignored, since liars can keep new blocks coming.
    First { view: u64 },
    /// This replica has had that block since this time.
    Level { since: Duration },
    /// After the wait for the nonce, it was at this view.
    Second { view: u64 },
}

impl Rejoin {
    pub fn new(logged_view: u64, timing: &Timing, rng: &mut impl Rng) -> Self {
        let nonce_time = Duration::from_millis(timing.leader_timeout_ms.into()) * NONCE_TIMEOUTS;
        let (nonce, (is_final, witnesses, is_marking, overheard)) =
            (rng.random(), Default::default());
        Self { nonce, is_final, nonce_time, logged_view, witnesses, is_marking, overheard }
    }

    fn heard_tip(&mut self, peer: u8, view: u64, own_view: u64, now: Duration) {
        let witness = &mut self.witnesses[usize::from(peer)];
        *witness = match *witness {
            Witness::Unheard if view > own_view => Witness::First { view },
            Witness::Unheard => Witness::Level { since: now },
            Witness::First { view } if view <= own_view => Witness::Level { since: now },
            Witness::Level { since } if since + self.nonce_time <= now => Witness::Second { view },
            unchanged => unchanged,
        };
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

    fn has_waited(&self, own_view: u64) -> bool {
        let is_reached =
            |it: &&Witness| matches!(it, Witness::Second { view } if *view <= own_view);
        self.witnesses.iter().filter(is_reached).count() >= QUORUM - 1
    }
}

impl Node {
    pub(crate) fn ask_to_rejoin(&self) {
        if let Some(rejoin) = &self.rejoin {
            self.post.to_shard(&PeerMessage::Rejoin(rejoin.nonce));
        }
    }

    /// Takes a peer's word that it has no final block beyond this view.
    pub(crate) fn on_tip(&mut self, peer: u8, view: u64) {
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.heard_tip(peer, view, self.chain.tip().view, self.clock.elapsed());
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
        let is_needed = rejoin.has_waited(self.chain.tip().view) && !self.chain.is_behind();
        if rejoin.is_final || (is_needed && !self.amnesia) {
            let height = self.chain.tip().height;
            tracing::info!(height, trusting_the_log = !rejoin.is_final, "voting");
            let overheard = mem::take(&mut rejoin.overheard);
            self.rejoin = None;
            let engine = self.start_engine();
            for (peer, certificates) in (0..).zip(overheard) {
                certificates
                    .into_iter()
                    .for_each(|it| _ = engine.receive(peer, Channel::Certificates, it));
            }
            if self.amnesia {
                self.checkpoints.owe();
            }
        }
    }
}
