//! Checks certificates, each recent header's only once.

use rand::CryptoRng;
use tallyport_protocol::{
    Certificate, Certified, Header, LiveNetwork, ProofError, ShardId, SignatureBatch,
};

use crate::Certificates;

pub struct Verifier {
    network: LiveNetwork,
    recent: Certificates,
    /// This turn's batch, by shard and height. It may have more of one shard than are recent.
    batch: Vec<Certified>,
}

impl Verifier {
    pub fn new(network: LiveNetwork, recent: Certificates) -> Self {
        Self { network, recent, batch: Vec::new() }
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
            Some(known) => certified.certificate = known,
            None => {
                certified.verify(&self.network, shard, rng)?;
                self.recent.add(&self.network, certified);
            }
        }
        Ok(())
    }

    /// Begins a turn. It does ahead of [`Self::verify`], in one batch, the work for these headers. If the batch fails
    /// nothing is learnt, and `verify` finds the culprit.
    pub fn verify_together(&mut self, mut headers: Vec<&Certified>, rng: &mut impl CryptoRng) {
        self.batch = Vec::new();
        if headers.len() < 2 {
            return;
        }
        headers.retain(|it| self.known(&it.header).is_none());
        headers.sort_by_key(|it| place(&it.header));
        headers.dedup_by(|a, b| a.header == b.header);
        let mut batch = SignatureBatch::default();
        if headers.len() > 1
            && headers.iter().all(|it| it.check(&self.network, it.header.shard, &mut batch).is_ok())
            && batch.verify(rng)
        {
            headers.iter().for_each(|certified| self.recent.add(&self.network, certified));
            self.batch = headers.into_iter().cloned().collect();
        }
    }

    fn known(&self, header: &Header) -> Option<Certificate> {
        let at = self.batch.partition_point(|it| place(&it.header) < place(header));
        let known = match self.batch.get(at).filter(|it| it.header == *header) {
            Some(batched) => Some(batched.certificate.clone()),
            None => self.recent.of(&self.network, header),
        };
        known.filter(|_| !self.network.has_undone(header))
    }
}

fn place(header: &Header) -> (ShardId, u64) {
    (header.shard, header.height)
}
