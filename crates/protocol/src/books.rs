//! What is under a header's `books`. Only the proofs that need it carry it, which keeps it out of the
//! headers that travel between shards.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{Certified, Digest, Domain, ProofError};

const BOOKS: Domain = Domain::new("tallyport books 2");
const REST: Domain = Domain::new("tallyport rest");

/// What [`crate::Header::books`] is the digest of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BookRoots {
    /// The root over this block's entries.
    pub entries: Digest,
    /// All else. An offline proof of an entry needs only its digest.
    pub rest: Rest,
}

impl BookRoots {
    /// [`crate::Header::books`].
    pub fn digest(&self) -> Digest {
        BOOKS.hash(&(self.entries, self.rest.digest()))
    }
}

/// The state after a block, apart from its residents and streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Rest {
    /// An elapsed time that a correct leader has seen come. It never falls.
    pub clock_ms: u64,
    /// The sum of the date's forward steps.
    pub elapsed_ms: u64,
    /// The digest of the [signatures](crate::SignedRequest::digest_of_signatures) on the requests
    /// that this block decided as their home.
    pub signatures: Digest,
    /// The digest of the [catalog](crate::catalog) of history.
    pub catalog: Digest,
    /// The root over how many entries each of the shard's residents has had.
    pub counts: Digest,
    /// The digest of the undecided transfers, the remembered ids and the streams' counters.
    pub working: Digest,
}

impl Rest {
    /// What [`BookRoots::digest`] covers.
    pub fn digest(&self) -> Digest {
        REST.hash(self)
    }
}

/// A certified header with what is under its `books`, which shows the ledger's clock.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ClockProof {
    /// The header, which the reader must verify.
    pub certified: Certified,
    /// What is under it.
    pub roots: BookRoots,
}

impl ClockProof {
    /// What turns a date into the shard's elapsed time, until the date steps back.
    pub fn offset_ms(&self) -> Result<i64, ProofError> {
        let header = &self.certified.header;
        let offset_ms = self.roots.rest.elapsed_ms.wrapping_sub(header.time_ms) as i64;
        if self.roots.digest() == header.books { Ok(offset_ms) } else { Err(ProofError::Path) }
    }
}
