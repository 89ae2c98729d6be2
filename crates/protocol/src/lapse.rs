//! Proof that attempts on some ids never started and never will, checkable offline with only the manifest.
//!
//! Release 0.2.0 gave these out, and they are still read. Each of its replicas waited for a final block
//! whose clock was past a [frame's](crate::Frame) deadline, and signed which ids were unused there.
//! At least three of the five signers are correct, and the clock never falls.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;

use crate::{
    CooperativeId, Digest, Domain, Network, ProofError, QUORUM, ReceiptError, RequestId,
    RequestKey, ShardId, Signature, SignatureBatch, decode, encode,
};

const MAGIC: &[u8] = b"tallyport lapse 1\n";

const LAPSE: Domain = Domain::new("tallyport lapse");

/// Which of a cooperative's ids are unused, once home's clock has passed a time?
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct LapseQuestion {
    /// Whose ids they are.
    pub submitter: CooperativeId,
    /// Its shard.
    pub home: ShardId,
    /// The latest [deadline](crate::Frame::start_by_ms) of the attempts that are meant.
    pub until_ms: u64,
    /// At most [`Self::MAX_IDS`].
    pub ids: Vec<RequestId>,
}

impl LapseQuestion {
    /// The most ids in one question.
    pub const MAX_IDS: usize = 256;

    /// Its ids, each with the submitter.
    pub fn keys(&self) -> impl Iterator<Item = RequestKey> {
        self.ids.iter().map(|&id| RequestKey { submitter: self.submitter, id })
    }

    /// What a replica signs to give this answer.
    pub fn digest(&self, network: &Network, unused: &Places) -> Digest {
        LAPSE.hash(&(network.signing_id(self.home, u64::MAX), self, unused))
    }
}

/// A set of places in a list of at most 256. Place `n` is bit `n mod 8` of byte `n / 8`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Places([u8; 32]);

impl Places {
    /// Whether it has this place.
    pub fn contains(&self, place: usize) -> bool {
        self.0.get(place / 8).is_some_and(|byte| byte & (1 << (place % 8)) != 0)
    }

    /// Adds a place, which must be below 256.
    pub fn insert(&mut self, place: usize) {
        self.0[place / 8] |= 1 << (place % 8);
    }
}

impl FromIterator<usize> for Places {
    fn from_iter<I: IntoIterator<Item = usize>>(places: I) -> Self {
        let mut set = Self::default();
        places.into_iter().for_each(|place| set.insert(place));
        set
    }
}

/// One replica's answer to a [`LapseQuestion`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct LapseAnswer {
    /// The places of the ids that are unused.
    pub unused: Places,
    /// The replica's, on [`LapseQuestion::digest`].
    pub signature: Signature,
}

/// A quorum's answers to one question. It ends attempts, and not their ids: a later attempt may commit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Lapse {
    /// What was asked.
    pub question: LapseQuestion,
    /// The epoch whose directory has the signers' keys.
    pub epoch: u32,
    /// A bit for each replica that answered.
    pub signers: u8,
    /// Their answers, lowest index first.
    pub answers: [LapseAnswer; QUORUM],
}

impl Lapse {
    /// The ids that all five call unused. If the lapse [verifies](Self::verify), no attempt on them with a
    /// deadline up to `until_ms` has started, or ever will.
    pub fn lapsed(&self) -> impl Iterator<Item = RequestKey> {
        let is_unused = |place| self.answers.iter().all(|answer| answer.unused.contains(place));
        self.question.keys().enumerate().filter(move |&(at, _)| is_unused(at)).map(|(_, key)| key)
    }

    /// The bytes of its file.
    pub fn to_file(&self) -> Vec<u8> {
        [MAGIC, &encode(self)].concat()
    }

    /// Parses its file, without verifying it.
    pub fn from_file(bytes: &[u8]) -> Result<Self, ReceiptError> {
        Ok(decode(bytes.strip_prefix(MAGIC).ok_or(ReceiptError::NotAReceipt)?)?)
    }

    /// Checks that a quorum of the submitter's home has signed these answers. A [resume](crate::Resume) of home
    /// voids them, since the blocks that passed the deadline may be among the lost ones.
    pub fn verify(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), ReceiptError> {
        let (question, then) = (&self.question, network.at(self.epoch)?);
        if question.ids.len() > LapseQuestion::MAX_IDS {
            return Err(ReceiptError::NotAReceipt);
        }
        if then.shard_of(question.submitter) != Some(question.home) {
            return Err(ProofError::Shard.into());
        }
        network.check_kept(question.home, self.epoch, u64::MAX)?;
        if self.signers.count_ones() as usize != QUORUM {
            return Err(ProofError::Signers.into());
        }
        let mut batch = SignatureBatch::default();
        let signers = (0..8).filter(|index| self.signers & (1 << index) != 0);
        for (index, LapseAnswer { unused, signature }) in signers.zip(&self.answers) {
            let replica = then.replica(question.home.replica(index)).ok_or(ProofError::Signers)?;
            batch.push(&replica.key, question.digest(network, unused), signature);
        }
        if batch.verify(rng) { Ok(()) } else { Err(ProofError::Signature.into()) }
    }
}
