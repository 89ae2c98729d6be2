//! What is under a header's `books`. Only the proofs that need it carry it, which keeps it out of the
//! headers that travel between shards.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{Certified, Digest, Domain, Fenced, ProofError};

const BOOKS: Domain = Domain::new("tallyport books 2");
const REST: Domain = Domain::new("tallyport rest");

/// What [`crate::Header::books`] is the digest of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct BookRoots {
    /// The root over this block's entries.
    pub entries: Digest,
    /// All else. An offline proof of an entry needs only its digest.
    pub rest: Rest,
}

impl BookRoots {
    /// [`crate::Header::books`].
    pub fn digest(&self) -> Digest {
        Self::digest_of(self.entries, self.rest.digest())
    }

    /// The same, given only the digest of the rest.
    pub fn digest_of(entries: Digest, rest: Digest) -> Digest {
        BOOKS.hash(&(entries, rest))
    }
}

/// A certified header, with what is under its books.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct CertifiedBooks {
    /// The header.
    pub certified: Certified,
    /// What its `books` is the digest of.
    pub roots: BookRoots,
}

impl CertifiedBooks {
    /// What turns a date into the shard's elapsed time, until the date steps back. The reader must verify the header.
    pub fn offset_ms(&self) -> Result<i64, ProofError> {
        self.check()?;
        Ok(self.roots.rest.elapsed_ms.wrapping_sub(self.certified.header.time_ms) as i64)
    }

    /// Checks that the roots are those of `certified`, which the caller must also verify.
    pub fn check(&self) -> Result<(), ProofError> {
        let are_its = self.roots.digest() == self.certified.header.books;
        if are_its { Ok(()) } else { Err(ProofError::Path) }
    }
}

/// The state after a block, apart from its residents and streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Rest {
    /// An elapsed time that a correct leader has seen come. It never falls.
    pub clock_ms: u64,
    /// The sum of the date's forward steps.
    pub elapsed_ms: u64,
    /// The [digest](crate::Network::amendment_digest) of the amendment that began the block's epoch.
    pub amendment: Digest,
    /// The latest round of the next amendment that the shard has given up.
    pub fence: Option<Fenced>,
    /// The digest of the [frames and signatures](crate::Signing) that this block left to history.
    pub frames: Digest,
    /// The digest of the [catalog](crate::catalog) of history.
    pub catalog: Digest,
    /// The digest of the undecided transfers, the remembered ids and the streams' counters.
    pub working: Digest,
}

impl Rest {
    /// What [`BookRoots::digest`] covers.
    pub fn digest(&self) -> Digest {
        REST.hash(self)
    }
}
