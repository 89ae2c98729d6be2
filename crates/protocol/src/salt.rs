//! Blinding, so that a proof shows nothing of its neighbours.
//!
//! A Merkle path has the hashes of other cooperatives' balances, counts, entries and decisions, and
//! whoever can guess such a value could check the guess. So each leaf is hashed with a **blind** before
//! it enters its tree, and a proof has only its own leaf's.
//!
//! Blinds come from the block's [`Salt`]. Its leader draws that, and it is one of the block's inputs, so
//! every replica has the same one, in its log, its snapshots and its history. No cooperative is sent any of those.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    Digest, Domain,
    merkle::{self, Tree},
};

const BLIND: Domain = Domain::new("tallyport blind");

/// How many leaves are blinded at once, where only the root is wanted.
const CHUNK: usize = 1_024;

/// A block's secret. The default is none, and a block without one keeps its parent's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Salt(pub [u8; 16]);

impl Salt {
    /// This salt, unless it is none.
    pub fn or(self, other: Self) -> Self {
        if self == Self::default() { other } else { self }
    }

    /// The blind of a leaf. It depends on the leaf and on its place, so one blind is of no use
    /// for any other leaf, in this tree or another, even if a salt serves twice.
    pub fn blind(self, place: usize, leaf: Digest) -> Digest {
        BLIND.hash(&[self.at(place), leaf])
    }

    /// The [blind](Self::blind) of each leaf.
    pub fn blinds(self, leaves: &[Digest]) -> Vec<Digest> {
        self.blinds_from(0, leaves)
    }

    /// The tree in which each leaf has its blind as its sibling.
    pub fn tree(self, leaves: Vec<Digest>) -> Tree {
        let blinds = self.blinds(&leaves);
        Tree::blinded(leaves, blinds)
    }

    /// The root of that tree. It takes no more memory than a plain tree, so the leaves may be a forger's.
    pub fn root(self, mut leaves: Vec<Digest>) -> Digest {
        for (first, chunk) in (0..).step_by(CHUNK).zip(leaves.chunks_mut(CHUNK)) {
            let pairs = self.blinds_from(first, chunk).into_iter().zip(&*chunk);
            let pairs = Vec::from_iter(pairs.map(|(blind, &leaf)| [leaf, blind]));
            chunk.copy_from_slice(&merkle::parents(&pairs));
        }
        Tree::new(leaves).root()
    }

    fn blinds_from(self, first: usize, leaves: &[Digest]) -> Vec<Digest> {
        let pairs = (first..).zip(leaves).map(|(place, &leaf)| [self.at(place), leaf]);
        let mut blinds = Vec::with_capacity(leaves.len());
        BLIND.hash_each_pair(pairs, |some| blinds.extend_from_slice(some));
        blinds
    }

    fn at(self, place: usize) -> Digest {
        let mut half = Digest::ZERO;
        half.0[..16].copy_from_slice(&self.0);
        half.0[16..24].copy_from_slice(&(place as u64).to_le_bytes());
        half
    }
}
