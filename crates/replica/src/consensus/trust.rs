//! Whether a leader takes other shards' slices on their tags, as its followers do.
//!
//! A slice whose [tags](tallyport_protocol::Tags) convince the leader is true. But a liar that
//! carries it can spoil its certificate and the followers' tags, so that they refuse the block.
//! Checking every certificate would prevent that, and would be half of a leader's work.
//!
//! So a leader checks its block's certificates only once somebody has voted to give up its view. If
//! one is false, it checks them all in advance for an hour. However many liars there are, they can
//! therefore waste one view of each leader in an hour, and one more for each restart.

use std::time::Duration;

use rand::CryptoRng;
use tallyport_protocol::{Network, SignatureBatch, SliceProof};

const WARINESS: Duration = Duration::from_secs(3_600);

#[derive(Default)]
pub(super) struct Trust {
    /// Our latest view, and the proofs in its block that were taken on their tags.
    unchecked: Option<(u64, Vec<SliceProof>)>,
    wary_until: Duration,
}

impl Trust {
    /// Whether a block that is built now may take slices on their tags.
    pub fn takes_tags(&self, now: Duration) -> bool {
        now >= self.wary_until
    }

    /// Notes that our block in `view` has taken these proofs on their tags.
    pub fn took(&mut self, view: u64, proofs: Vec<SliceProof>) {
        self.unchecked = Some((view, proofs));
    }

    /// Notes a vote to nullify `view`.
    pub fn doubt(&mut self, view: u64, network: &Network, now: Duration, rng: &mut impl CryptoRng) {
        let Some((_, proofs)) = self.unchecked.take_if(|(ours, _)| *ours == view) else { return };
        let mut batch = SignatureBatch::default();
        let mut certified = proofs.iter().map(|proof| &proof.certified);
        let is_formed = certified.all(|it| it.check(network, it.header.shard, &mut batch).is_ok());
        if !(is_formed && batch.verify(rng)) {
            tracing::warn!(view, "a slice in our block had true tags and a false certificate");
            self.wary_until = now + WARINESS;
        }
    }
}
