//! Proof that an id was never decided and never will be, checkable offline with only the manifest.
//!
//! Home cannot abort an id whose time it has forgotten, since that id may have committed. So no block has
//! this outcome. Instead each replica searches the history, and signs that the id is not there. At least three
//! of the five signers are correct, and what they sign stays true for as long as their blocks stand.

use rand::CryptoRng;

use crate::{
    Certificate, Digest, Domain, Malformed, Network, ProofError, ReceiptError, RequestKey,
    SignatureBatch, decode, decode_first, encode,
};

const MAGIC: &[u8] = b"tallyport absence 1\n";

const ABSENCE: Domain = Domain::new("tallyport absence");

/// A certificate of absence, which is the receipt of a request that came too late for any block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absence {
    /// The id, under which no body has applied.
    pub key: RequestKey,
    /// A quorum of its home's signatures on [`Self::digest`].
    pub certificate: Certificate,
    /// The epoch in which the signers' term began. The file ends with it, unless it is 0.
    pub epoch: u32,
}

impl Absence {
    /// What a replica signs.
    pub fn digest(network: &Network, key: RequestKey) -> Digest {
        let home = network.shard_of(key.submitter);
        ABSENCE.hash(&(home.map_or(network.id(), |home| network.signing_id(home, u64::MAX)), key))
    }

    /// The bytes of its file.
    pub fn to_file(&self) -> Vec<u8> {
        let epoch = if self.epoch == 0 { Vec::new() } else { encode(&self.epoch) };
        [MAGIC, &encode(&(self.key, &self.certificate)), &epoch].concat()
    }

    /// Parses its file, without verifying it.
    pub fn from_file(bytes: &[u8]) -> Result<Self, ReceiptError> {
        let mut rest = bytes.strip_prefix(MAGIC).ok_or(ReceiptError::NotAReceipt)?;
        let (key, certificate) = decode_first(&mut rest)?;
        let epoch = if rest.is_empty() { 0 } else { decode(rest)? };
        if epoch == 0 {
            decode::<()>(rest)?;
        }
        Ok(Self { key, certificate, epoch })
    }

    /// Checks that a quorum of the id's home has signed it. A [resume](crate::Resume) of home voids it, since the
    /// blocks that closed the id may be among the lost ones.
    pub fn verify(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), ReceiptError> {
        let submitter = self.key.submitter;
        let home = network.shard_of(submitter).ok_or(Malformed::UnknownSubmitter(submitter))?;
        network.check_kept(home, self.epoch, u64::MAX)?;
        let mut batch = SignatureBatch::default();
        self.certificate.check_signers(
            network.at(self.epoch)?,
            home,
            Self::digest(network, self.key),
            &mut batch,
        )?;
        if batch.verify(rng) { Ok(()) } else { Err(ProofError::Signature.into()) }
    }
}
