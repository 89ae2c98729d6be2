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
//!
//! A liar could vote to give up every view, and so bring that work back. So a peer that has raised a false alarm raises no
//! other [for a while](FALSE_ALARM). A view that is lost meanwhile is checked all the same.

use std::{iter::zip, sync::Arc, time::Duration};

use rand::CryptoRng;
use tallyport_protocol::{Block, Evidence, Network, REPLICAS, SignatureBatch};

const WARINESS: Duration = Duration::from_secs(3_600);

/// For how long a peer's votes are no reason to check, after one that was about a block with true certificates.
const FALSE_ALARM: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Trust {
    /// Our latest block, and the proofs that were taken on their tags.
    unchecked: Option<(Arc<Block>, Vec<Evidence>)>,
    wary_until: Duration,
    /// Until when each peer raises no alarm.
    unheeded_until: [Duration; REPLICAS],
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

    /// Notes that a follower may have refused the block of `view`: this `peer`, or any if the view is lost.
    pub fn doubt(
        &mut self,
        view: u64,
        peer: Option<u8>,
        network: &Network,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        let unheeded_until = peer.map(|it| &mut self.unheeded_until[usize::from(it)]);
        let is_heeded = unheeded_until.as_deref().is_none_or(|&until| until <= now);
        let doubted = self.unchecked.take_if(|(block, _)| is_heeded && block.header.view == view);
        let Some((block, proofs)) = doubted else { return };
        let (shard, mut batch) = (block.header.shard, SignatureBatch::default());
        let is_formed = zip(&block.inputs.deliveries, proofs.iter().filter_map(Evidence::whole))
            .all(|(delivery, proof)| proof.check(network, shard, delivery, &mut batch).is_ok());
        if !(is_formed && batch.verify(rng)) {
            tracing::warn!(view, "a slice in our block had true tags and a false certificate");
            self.wary_until = now + WARINESS;
        } else if let Some(until) = unheeded_until {
            *until = now + FALSE_ALARM;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_ledger::Ledger;
    use tallyport_protocol::{
        Amount, Certificate, Digest, Inputs, Manifest, Opening, Rules, ShardId,
    };

    use super::*;

    /// Whether a leader finds a forgery on this alarm, so long after peer 1 has raised a false one.
    fn finds_forgery(peer: Option<u8>, after: Duration) -> bool {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, keyring) = Manifest::generate(2, 2, opening, Rules::new(2, 1), 20_000, rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let [home, source] =
            [0, 1].map(|shard| Ledger::genesis(network.clone(), ShardId(shard), None).unwrap());
        let signatures = [keyring.replicas[0].sign(&Digest::default()); _];
        let forgery = source.slice(ShardId(0), 0, &Certificate { signers: 31, signatures });
        let mut block = Block { header: home.header().clone(), inputs: Inputs::default() };
        let mut trust = Trust::default();
        trust.took(block.clone().into(), Vec::new());
        trust.doubt(0, Some(1), &network, Duration::ZERO, rng);
        block.inputs.deliveries.push(forgery.delivery);
        trust.took(block.into(), vec![forgery.proof.into()]);
        trust.doubt(0, peer, &network, after, rng);
        !trust.takes_tags(after)
    }

    #[test]
    fn a_false_alarm_silences_only_the_peer_that_raised_it_and_only_for_a_while() {
        assert!(!finds_forgery(Some(1), FALSE_ALARM / 2));
        assert!(finds_forgery(Some(1), FALSE_ALARM));
        assert!(finds_forgery(Some(2), Duration::ZERO));
        assert!(finds_forgery(None, Duration::ZERO));
    }
}
