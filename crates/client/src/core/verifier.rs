//! Checks certificates, each header's only once.

use std::collections::{BTreeMap, HashMap, VecDeque};

use rand::CryptoRng;
use tallyport_protocol::{
    Certificate, Certified, Digest, FAULTS, Header, LiveNetwork, ProofError, ReplicaId, ShardId,
    SignatureBatch,
};

/// How many verified headers are remembered: several seconds of a large network's blocks.
const REMEMBERED: usize = 4_096;

pub struct Verifier {
    network: LiveNetwork,
    /// The certificate that was verified, by its header's digest.
    verified: HashMap<Digest, Certificate>,
    oldest_first: VecDeque<Digest>,
    /// For some old headers, a bit for each replica that has [vouched](Self::vouch) for it.
    vouchers: HashMap<Digest, u8>,
}

impl Verifier {
    pub fn new(network: LiveNetwork) -> Self {
        Self {
            network,
            verified: HashMap::new(),
            oldest_first: VecDeque::new(),
            vouchers: HashMap::new(),
        }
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
        let digest = certified.header.digest();
        match self.verified.get(&digest) {
            Some(_) if certified.header.shard != shard => return Err(ProofError::Shard),
            Some(certificate) => certified.certificate = certificate.clone(),
            None => {
                certified.verify(&self.network, shard, rng)?;
                self.remember(digest, certified.certificate.clone());
            }
        }
        Ok(())
    }

    /// Does ahead of [`Self::verify`], in one batch, the work for these headers. If the batch fails
    /// nothing is learnt, and `verify` finds the culprit.
    pub fn verify_together<'a>(
        &mut self,
        headers: impl Iterator<Item = &'a Certified>,
        rng: &mut impl CryptoRng,
    ) {
        let by_digest = headers.map(|certified| (certified.header.digest(), certified));
        let new = BTreeMap::from_iter(by_digest.filter(|(d, _)| !self.verified.contains_key(d)));
        if new.len() < 2 {
            return;
        }
        let mut batch = SignatureBatch::default();
        let well_formed = new.values().all(|certified| {
            certified.check(&self.network, certified.header.shard, &mut batch).is_ok()
        });
        if well_formed && batch.verify(rng) {
            for (digest, certified) in new {
                self.remember(digest, certified.certificate.clone());
            }
        }
    }

    /// Notes who has sent a verified header. Returns whether a correct replica of its shard is among those.
    pub fn vouch(&mut self, from: ReplicaId, header: &Header) -> bool {
        if self.vouchers.len() >= REMEMBERED {
            self.vouchers.clear();
        }
        let vouchers = self.vouchers.entry(header.digest()).or_default();
        *vouchers |= u8::from(from.shard == header.shard) << from.index;
        vouchers.count_ones() as usize > FAULTS
    }

    fn remember(&mut self, digest: Digest, certificate: Certificate) {
        if self.oldest_first.len() == REMEMBERED
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.verified.remove(&oldest);
        }
        self.verified.insert(digest, certificate);
        self.oldest_first.push_back(digest);
    }
}
