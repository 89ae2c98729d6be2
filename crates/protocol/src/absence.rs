//! Proof that an id was never decided and never will be, checkable offline with only the manifest.
//!
//! Home cannot abort an id whose time it has forgotten, since that id may have committed. So no block has
//! this outcome. Instead each replica searches the history, and signs that the id is not there. At least three
//! of the five signers are correct, and what they sign stays true for as long as their blocks stand.
//!
//! History stays where it was made. So for a cooperative that has moved, each shard on which it has lived signs that its own
//! history lacks the id. All name the same number of stays, and the last of those has closed the id for every later one.

use rand::CryptoRng;

use crate::{
    Certificate, Digest, Domain, Malformed, Network, ProofError, ReceiptError, RequestKey, ShardId,
    SignatureBatch, decode, decode_first, encode,
};

const MAGIC: &[u8] = b"tallyport absence 1\n";
const MAGIC_AFTER_MOVE: &[u8] = b"tallyport absence 2\n";

const ABSENCE: Domain = Domain::new("tallyport absence");
const ABSENCE_AFTER_MOVE: Domain = Domain::new("tallyport absence 2");

/// A certificate of absence, which is the receipt of a request that came too late for any block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absence {
    /// The id, under which no body has applied.
    pub key: RequestKey,
    /// A quorum of its home's signatures on [`Self::digest`].
    pub certificate: Certificate,
    /// The epoch in which the signers' term began. The file ends with it, unless it is 0. After a move, it is
    /// one in which all signers had their seats, and the cooperative the stays that they name.
    pub epoch: u32,
    /// A quorum of each [former home](crate::Directory::former_homes) as of that epoch.
    pub former: Vec<Certificate>,
}

impl Absence {
    /// What a replica signs that has searched its history as of this network's epoch.
    pub fn digest(network: &Network, key: RequestKey) -> Digest {
        match network.stays(key.submitter) {
            [] => ABSENCE.hash(&(network.id(), key)),
            [only] => Self::digest_before_move(network, only.shard, key),
            stays => ABSENCE_AFTER_MOVE.hash(&(network.id(), key, stays.len() as u32)),
        }
    }

    fn digest_before_move(network: &Network, home: ShardId, key: RequestKey) -> Digest {
        ABSENCE.hash(&(network.signing_id(home, u64::MAX), key))
    }

    /// The bytes of its file.
    pub fn to_file(&self) -> Vec<u8> {
        let first = encode(&(self.key, &self.certificate));
        match (self.epoch, &self.former[..]) {
            (0, []) => [MAGIC, &first].concat(),
            (epoch, []) => [MAGIC, &first, &encode(&epoch)].concat(),
            (epoch, former) => [MAGIC_AFTER_MOVE, &first, &encode(&(epoch, former))].concat(),
        }
    }

    /// Parses its file, without verifying it.
    pub fn from_file(bytes: &[u8]) -> Result<Self, ReceiptError> {
        if let Some(rest) = bytes.strip_prefix(MAGIC_AFTER_MOVE) {
            let (key, certificate, epoch, former): (_, _, _, Vec<_>) = decode(rest)?;
            let absence = Self { key, certificate, epoch, former };
            return if absence.former.is_empty() {
                Err(ProofError::Signers.into())
            } else {
                Ok(absence)
            };
        }
        let mut rest = bytes.strip_prefix(MAGIC).ok_or(ReceiptError::NotAReceipt)?;
        let (key, certificate) = decode_first(&mut rest)?;
        let epoch = if rest.is_empty() { 0 } else { decode(rest)? };
        if epoch == 0 {
            decode::<()>(rest)?;
        }
        Ok(Self { key, certificate, epoch, former: Vec::new() })
    }

    /// Each of its certificates, after the shard that must have signed it.
    pub fn quorums(&self, network: &Network) -> Result<Vec<(ShardId, &Certificate)>, ReceiptError> {
        let submitter = self.key.submitter;
        let first =
            network.stays(submitter).first().ok_or(Malformed::UnknownSubmitter(submitter))?;
        if self.former.is_empty() {
            return Ok(vec![(first.shard, &self.certificate)]);
        }
        let then = network.at(self.epoch)?;
        let homes = Vec::from_iter(
            then.shard_of(submitter).into_iter().chain(then.former_homes(submitter)),
        );
        if homes.len() != 1 + self.former.len() {
            return Err(ProofError::Signers.into());
        }
        Ok(homes.into_iter().zip([&self.certificate].into_iter().chain(&self.former)).collect())
    }

    /// Checks that a quorum of each of the id's homes has signed it. A [resume](crate::Resume) of one voids it, since the
    /// blocks that closed the id may be among the lost ones.
    pub fn verify(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), ReceiptError> {
        let (quorums, mut batch) = (self.quorums(network)?, SignatureBatch::default());
        for &(home, _) in &quorums {
            network.check_kept(home, self.epoch, u64::MAX)?;
        }
        let then = network.at(self.epoch)?;
        let digest = match quorums[..] {
            [(home, _)] => Self::digest_before_move(network, home, self.key),
            _ => Self::digest(then, self.key),
        };
        for (home, certificate) in quorums {
            certificate.check_signers(then, home, digest, &mut batch)?;
        }
        if batch.verify(rng) { Ok(()) } else { Err(ProofError::Signature.into()) }
    }
}
