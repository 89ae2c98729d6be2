//! Whether a leader takes other shards' slices on their tags, as its followers do.
//!
//! A slice whose [tags](tallyport_protocol::Tags) convince the leader is true. But a liar that
//! carries it can spoil its path or certificate, and the followers' tags, so that they refuse the block.
//! Checking every certificate would prevent that, and would be half of a leader's work.
//!
//! So a leader checks its block's certificates only once somebody has voted to give up its view, or the view has ended without
//! a notarization: those votes may have gone only to a [stand-in](super::ballots). If one certificate
//! is false, it checks them all in advance for an hour. However many liars there are, they can
//! therefore waste one view of each leader in an hour, and one more for each restart.

use std::{iter::zip, sync::Arc, time::Duration};

use rand::CryptoRng;
use tallyport_protocol::{Block, Evidence, Network, SignatureBatch};

const WARINESS: Duration = Duration::from_secs(3_600);

#[derive(Default)]
pub(super) struct Trust {
    /// Our latest block, and the proofs that were taken on their tags.
    unchecked: Option<(Arc<Block>, Vec<Evidence>)>,
    wary_until: Duration,
}

impl Trust {
    /// Whether a block that is built now may take slices on their tags.
    pub fn takes_tags(&self, now: Duration) -> bool {
        now >= self.wary_until
    }

    /// Notes that a block of ours has taken these proofs on their tags.
    pub fn took(&mut self, block: Arc<Block>, proofs: Vec<Evidence>) {
        self.unchecked = Some((block, proofs));
    }

    /// Notes that a follower may have refused the block of `view`.
    pub fn doubt(&mut self, view: u64, network: &Network, now: Duration, rng: &mut impl CryptoRng) {
        let doubted = self.unchecked.take_if(|(block, _)| block.header.view == view);
        let Some((block, proofs)) = doubted else { return };
        let (shard, mut batch) = (block.header.shard, SignatureBatch::default());
        let is_formed = zip(&block.inputs.deliveries, proofs.iter().filter_map(Evidence::whole))
            .all(|(delivery, proof)| proof.check(network, shard, delivery, &mut batch).is_ok());
        if !(is_formed && batch.verify(rng)) {
            tracing::warn!(view, "a slice in our block had true tags and a false certificate");
            self.wary_until = now + WARINESS;
        }
    }
}
