//! When a replica that has started may vote.
//!
//! A disk that was rolled back looks like a good one, so on every start a replica assumes that it
//! may have forgotten votes. It draws a nonce, asks its peers to put it in a block, and follows the
//! shard until that block is final. The engine then starts above that final view.
//!
//! That is enough. The block was proposed after the start. Had the replica ever been in a later
//! view, that block's view would already have been nullified, or notarized with another block, and
//! it could not have become final. No peer's claim about views comes into it.
//!
//! A shard that cannot finalize without this replica would wait for ever. So if its log is intact,
//! and four peers keep saying that there is nothing new, it trusts the log. If that log was in fact
//! rolled back, the replica is one of the shard's f faults until it next applies a final block
//! proposed after its start. A replica with [amnesia](crate::recovery) never takes this short cut.
//! Nor does one that has yet to reach a block that its log calls final: it has lost its snapshot,
//! and the log need not have its votes from before that.

use std::time::Duration;

use rand::{Rng, RngExt};
use tallyport_protocol::{Block, Nonce, QUORUM, REPLICAS};

use crate::{messages::PeerMessage, node::Node};

/// For how many leader timeouts the shard must be still before the log is trusted.
const STILL_TIMEOUTS: u32 = 5;

/// How often each of the four peers must say so.
const STILL_ANSWERS: u8 = 2;

pub(crate) struct Rejoin {
    nonce: Nonce,
    is_final: bool,
    /// The height that the shard has been at since this time.
    still: (u64, Duration),
    /// How often each peer has had nothing beyond that.
    answers: [u8; REPLICAS],
}

impl Rejoin {
    pub fn new(height: u64, now: Duration, rng: &mut impl Rng) -> Self {
        Self { nonce: rng.random(), is_final: false, still: (height, now), answers: [0; REPLICAS] }
    }

    pub fn heard_nothing_new(&mut self, peer: u8) {
        let answers = &mut self.answers[usize::from(peer)];
        *answers = answers.saturating_add(1);
    }

    pub fn saw_final(&mut self, block: &Block) {
        self.is_final |= block.inputs.nonces.contains(&self.nonce);
    }
}

impl Node {
    pub(crate) fn ask_to_rejoin(&self) {
        if let Some(rejoin) = &self.rejoin {
            self.post.to_shard(&PeerMessage::Rejoin(rejoin.nonce));
        }
    }

    /// Starts the engine once that is safe, or necessary.
    pub(crate) fn rejoin_if_ready(&mut self) {
        let Some(rejoin) = &mut self.rejoin else { return };
        let (height, now) = (self.chain.tip().height, self.clock.elapsed());
        if height != rejoin.still.0 {
            (rejoin.still, rejoin.answers) = ((height, now), [0; REPLICAS]);
        }
        let timeout = Duration::from_millis(self.network.timing().leader_timeout_ms.into());
        let witnesses = rejoin.answers.iter().filter(|&&answers| answers >= STILL_ANSWERS).count();
        let is_still = rejoin.still.1 + timeout * STILL_TIMEOUTS <= now && !self.chain.is_behind();
        let is_needed = is_still && witnesses >= QUORUM - 1;
        if rejoin.is_final || (is_needed && !self.amnesia) {
            tracing::info!(height, trusting_the_log = !rejoin.is_final, "voting");
            self.rejoin = None;
            self.start_engine();
            if self.amnesia {
                self.checkpoints.owe();
            }
        }
    }
}
