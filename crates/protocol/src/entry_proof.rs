//! The proof of one whole entry, for its own cooperative.
//!
//! An [extract](crate::ExtractProof) has up to 256 entries, of which an account's statement wants one. Unlike a
//! [`CreditProof`](crate::CreditProof), this also opens the entry's blind, and so proves its balance and its link.

use std::iter;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    BookRoots, CooperativeId, Digest, Entry, ExtractLine, Finality, Line, ProofError, Seed,
    merkle::Path,
};

/// An entry, and proof that a final block made it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct EntryProof {
    /// The block.
    pub finality: Finality,
    /// The entry, less its cooperative and its number, which the reader knows.
    pub line: ExtractLine,
    /// Its [`Entry::era`].
    pub era: u64,
    /// Its group's seed.
    pub seed: Seed,
    /// Its place in that group.
    pub place: u32,
    /// Its position in the block's tree of entries.
    pub position: u32,
    /// Its path to [`BookRoots::entries`], which begins with its blind.
    pub path: Path,
    /// The digest of [`BookRoots::rest`].
    pub rest: Digest,
}

impl EntryProof {
    /// The entry, if it is this one and leads to `finality.certified`, which the caller must also verify.
    pub fn open(&self, cooperative: CooperativeId, number: u64) -> Result<Entry, ProofError> {
        let Self { finality, line, era, seed, place, position, path, rest } = self;
        finality.check_chain()?;
        let blind = Seed::blinds(1, iter::once((*seed, *place, line.movement.private(*era))));
        let leaf = Line::domain(cooperative.into()).hash(&line.clone().shown(cooperative, number));
        let books = path.root(leaf, (*position).into()).map(|it| BookRoots::digest_of(it, *rest));
        if path.0.starts_with(&blind) && books == Some(finality.header().books) {
            Ok(line.clone().entry(cooperative, number, *era, finality.header()))
        } else {
            Err(ProofError::Path)
        }
    }
}
