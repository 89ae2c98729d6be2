//! Checks certificates, each recent header's only once.

use std::collections::{BTreeMap, VecDeque};

use rand::CryptoRng;
use tallyport_protocol::{Certified, Header, LiveNetwork, ProofError, ShardId, SignatureBatch};

/// How many verified headers of one shard outlast their turn. A header that comes again does so within a few blocks.
const REMEMBERED: usize = 8;

pub struct Verifier {
    network: LiveNetwork,
    /// The last to be verified first.
    verified: BTreeMap<ShardId, VecDeque<Certified>>,
    /// The shards that have been added to in this turn.
    grown: Vec<ShardId>,
}

impl Verifier {
    pub fn new(network: LiveNetwork) -> Self {
        Self { network, verified: BTreeMap::new(), grown: Vec::new() }
    }

    /// Checks that this is a final header of `shard`.
    ///
    /// If the header is known to be final, the certificate that came with it is not checked but
    /// replaced by the one that was. Otherwise a liar could slip a bad one into a receipt.
    pub fn verify(
        &mut self,
        shard: ShardId,
        certified: &mut Certified,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ProofError> {
        match self.known(&certified.header) {
            Some(_) if certified.header.shard != shard => return Err(ProofError::Shard),
            Some(known) => certified.certificate = known.certificate.clone(),
            None => {
                certified.verify(&self.network, shard, rng)?;
                self.remember(certified);
            }
        }
        Ok(())
    }

    /// Begins a turn. It does ahead of [`Self::verify`], in one batch, the work for these headers. If the batch fails
    /// nothing is learnt, and `verify` finds the culprit.
    pub fn verify_together(&mut self, mut headers: Vec<&Certified>, rng: &mut impl CryptoRng) {
        for shard in self.grown.drain(..) {
            let kept = self.verified.entry(shard).or_default();
            kept.truncate(REMEMBERED);
            kept.shrink_to(2 * REMEMBERED);
        }
        headers.retain(|it| self.known(&it.header).is_none());
        headers.sort_by_key(|it| (it.header.shard, it.header.height));
        headers.dedup_by(|a, b| a.header == b.header);
        let mut batch = SignatureBatch::default();
        if headers.len() > 1
            && headers.iter().all(|it| it.check(&self.network, it.header.shard, &mut batch).is_ok())
            && batch.verify(rng)
        {
            headers.into_iter().for_each(|certified| self.remember(certified));
        }
    }

    fn known(&self, header: &Header) -> Option<&Certified> {
        let known = self.verified.get(&header.shard)?.iter().find(|it| it.header == *header);
        known.filter(|_| !self.network.has_undone(header))
    }

    fn remember(&mut self, certified: &Certified) {
        self.grown.push(certified.header.shard);
        self.verified.entry(certified.header.shard).or_default().push_front(certified.clone());
    }
}
