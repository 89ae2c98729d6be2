//! What is under a block's `books`, and all the hashing that differs from one format to the next.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use super::{KeptFrame, Signing};
use crate::{
    Binding, BookRoots, CooperativeId, Decision, DecisionTree, Digest, Extract, ExtractProof,
    Finality, GROUP_LEAVES, Header, ProofError, Salt, Seed, SignedRequest, format_1,
    group::{self, Kind},
    merkle::Tree,
};

/// What [`Header::books`] is the digest of, in a block of any format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
#[expect(missing_docs, reason = "each is named for its format")]
pub enum Roots {
    Format1(format_1::BookRoots),
    Format2(BookRoots),
}

impl Roots {
    /// [`Header::books`].
    pub fn digest(&self) -> Digest {
        match self {
            Self::Format1(roots) => roots.digest(),
            Self::Format2(roots) => roots.digest(),
        }
    }

    /// Checks that these are a header's, and that these are the digests of all its extracts.
    pub fn check(&self, header: &Header, leaves: &[Digest], salt: Salt) -> Result<(), ProofError> {
        let leads = match self {
            Self::Format1(roots) => salt.root(leaves.to_vec()) == roots.extracts,
            Self::Format2(roots) => Tree::new(leaves.iter().copied()).root() == roots.entries,
        };
        if leads && self.digest() == header.books { Ok(()) } else { Err(ProofError::Path) }
    }

    /// Whether these are the frames and the signatures that the block left to history.
    pub fn are_signed_by(
        &self,
        frames: &[KeptFrame],
        requests: &[SignedRequest],
        salt: Salt,
    ) -> bool {
        match self {
            Self::Format1(roots) => {
                frames.is_empty()
                    && format_1::digest_of_signatures(requests, salt) == roots.signatures
            }
            Self::Format2(roots) => Signing::of(frames, requests).seal(salt) == roots.rest.frames,
        }
    }

    /// How many items the block's frames have, if these roots and `signing` are the header's.
    pub fn frame_items(&self, header: &Header, signing: Signing, salt: Salt) -> Option<u64> {
        match self {
            _ if self.digest() != header.books => None,
            Self::Format1(_) => Some(0),
            Self::Format2(roots) => {
                (signing.seal(salt) == roots.rest.frames).then_some(signing.items)
            }
        }
    }

    /// A block that gives a cooperative more entries than this starts another extract.
    pub fn extract_lines(&self) -> usize {
        match self {
            Self::Format1(_) => format_1::EXTRACT_LINES,
            Self::Format2(_) => GROUP_LEAVES,
        }
    }

    /// The tree over the block's decisions.
    pub fn tree(&self, decisions: &[Decision], salt: Salt) -> DecisionTree {
        match self {
            Self::Format1(_) => format_1::tree(decisions, salt),
            Self::Format2(_) => Decision::salted_tree(decisions, salt),
        }
    }

    /// That tree's root, given each decision's submitter and leaf. It takes little more memory than they do, so
    /// they may be a forger's.
    pub fn root_of_decisions(&self, leaves: Vec<(CooperativeId, Digest)>, salt: Salt) -> Digest {
        match self {
            Self::Format1(_) => salt.root(leaves.into_iter().map(|(_, leaf)| leaf).collect()),
            Self::Format2(_) => DecisionTree::root_over(leaves, salt),
        }
    }

    /// What proves an extract by its place in the block, for the cooperative whose extracts begin at place `first`.
    pub fn prover(
        &self,
        finality: &Finality,
        leaves: &[Digest],
        salt: Salt,
        first: usize,
    ) -> impl Fn(usize, Extract) -> ExtractProof {
        let tree = match self {
            Self::Format1(_) => salt.tree(leaves.to_vec()),
            Self::Format2(_) => Tree::new(leaves.iter().copied()),
        };
        move |place, extract| {
            let binding = match self {
                Self::Format1(roots) => Binding::Format1(*roots),
                Self::Format2(roots) => Binding::Group {
                    seed: Seed::new(salt, Kind::Entries, extract.series, (place - first) as u32),
                    rest: roots.rest.digest(),
                },
            };
            let (position, path) = group::prove(&tree, place);
            ExtractProof { finality: finality.clone(), binding, extract, position, path }
        }
    }
}
