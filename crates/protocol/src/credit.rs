//! The proof of one credit, checkable offline with only the manifest.
//!
//! A receipt shows a whole request, and so every line of a payroll. A [`CreditProof`] shows one entry, without the balance after it.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;

use crate::{
    AccountId, Amount, BookRoots, CooperativeId, DecodeError, Digest, Domain, Finality, Memo,
    Network, ProofError, RequestKey, Series, Side, SignatureBatch, decode, encode, merkle::Path,
};

const LINE: Domain = Domain::new("tallyport line");
const NOTICE: Domain = Domain::new("tallyport notice");
const MAGIC: &[u8] = b"tallyport credit 1\n";

/// What may be shown of an [`Entry`](crate::Entry), whose fields these are: a leaf under [`BookRoots::entries`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
#[expect(missing_docs, reason = "each field is described at `Entry`")]
pub struct Line {
    pub cooperative: CooperativeId,
    pub number: u64,
    pub key: RequestKey,
    pub request: Option<Digest>,
    pub leg: u16,
    pub side: Side,
    pub member: u64,
    pub amount: Amount,
    pub other: Option<AccountId>,
    pub memo: Memo,
}

impl Line {
    /// Whose money moved.
    pub fn account(&self) -> AccountId {
        AccountId { cooperative: self.cooperative, member: self.member }
    }

    /// Notices are hashed apart, so that none can pass for a credit.
    pub(crate) fn domain(series: Series) -> Domain {
        if series.has_notices() { NOTICE } else { LINE }
    }
}

/// A credit, and proof that a final block applied it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct CreditProof {
    /// The block.
    pub finality: Finality,
    /// The credit.
    pub line: Line,
    /// Its position in the block's tree of entries.
    pub position: u32,
    /// Its path to [`BookRoots::entries`].
    pub path: Path,
    /// The digest of [`BookRoots::rest`].
    pub rest: Digest,
}

/// Why an entry has no proof of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Unprovable {
    #[error("the cooperative has no such entry so far")]
    NoSuchEntry,
    #[error("it is a debit, which its transfer's receipt proves")]
    Debit,
    #[error("it is from before the upgrade to format 2, so only its payer's receipt proves it")]
    Format1,
}

/// Why a credit's proof is not valid.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum CreditError {
    #[error("it is not a Tallyport proof of a credit")]
    NotAProof,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("its line is not a credit to a cooperative of this network")]
    Line,
    #[error(transparent)]
    Proof(#[from] ProofError),
}

impl CreditProof {
    /// The bytes of its file.
    pub fn to_file(&self) -> Vec<u8> {
        [MAGIC, &encode(self)].concat()
    }

    /// Parses a file, without verifying it.
    pub fn from_file(bytes: &[u8]) -> Result<Self, CreditError> {
        Ok(decode(bytes.strip_prefix(MAGIC).ok_or(CreditError::NotAProof)?)?)
    }

    /// The [`Header::books`](crate::Header::books) that it leads to.
    pub fn books(&self) -> Option<Digest> {
        let entries = self.path.root(LINE.hash(&self.line), self.position.into())?;
        Some(BookRoots::digest_of(entries, self.rest))
    }

    /// Checks that the shard of the line's cooperative applied this credit.
    pub fn verify(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), CreditError> {
        let mut batch = SignatureBatch::default();
        self.check(network, &mut batch)?;
        if batch.verify(rng) { Ok(()) } else { Err(ProofError::Signature.into()) }
    }

    /// The same, but leaves the signatures to `batch`.
    pub(crate) fn check(
        &self,
        network: &Network,
        batch: &mut SignatureBatch,
    ) -> Result<(), CreditError> {
        let Self { finality, line, .. } = self;
        let header = finality.header();
        let shard = network.at(header.epoch())?.shard_of(line.cooperative);
        let shard = shard.filter(|_| line.side == Side::Credit).ok_or(CreditError::Line)?;
        if self.books() != Some(header.books) {
            return Err(ProofError::Path.into());
        }
        finality.check_chain()?;
        Ok(finality.certified.check(network, shard, batch)?)
    }
}
