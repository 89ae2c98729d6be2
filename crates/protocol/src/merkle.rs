//! Binary Merkle trees. A level with an odd number of nodes is padded with [`Digest::ZERO`].
//!
//! Leaves are hashed in their own domains and inner nodes in this one, so neither can be offered
//! as the other.
//!
//! In a [blinded](crate::Salt) tree every other leaf is a blind. To whoever checks a path, it is a
//! tree like any other.

use std::{iter, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{Digest, Domain, ProofError};

const NODE: Domain = Domain::new("tallyport node");

/// The inner node above two others.
pub fn parent(left: &Digest, right: &Digest) -> Digest {
    NODE.hash_bytes([left.0, right.0].as_flattened())
}

/// The [parent] of each pair.
pub fn parents(pairs: &[[Digest; 2]]) -> Vec<Digest> {
    NODE.hash_pairs(pairs)
}

/// Hands over the same, a few at a time.
#[inline]
pub fn each_parent(pairs: impl Iterator<Item = [Digest; 2]>, take: impl FnMut(&[Digest])) {
    NODE.hash_each_pair(pairs, take);
}

/// The level above `nodes`. If they are odd in number, the last one's sibling is `filler`.
pub fn level_above(nodes: &[Digest], filler: &Digest) -> Vec<Digest> {
    let mut above = Vec::with_capacity(nodes.len().div_ceil(2));
    each_parent(pairs(nodes, *filler), |some| above.extend_from_slice(some));
    above
}

/// The same nodes as pairs of siblings.
pub(crate) fn pairs(nodes: &[Digest], filler: Digest) -> impl Iterator<Item = [Digest; 2]> {
    let (pairs, odd) = nodes.as_chunks();
    pairs.iter().copied().chain(odd.iter().map(move |&last| [last, filler]))
}

/// The siblings between a leaf and the root, lowest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Path(pub Vec<Digest>);

impl Path {
    /// The root that this path reaches from `leaf` at `position`, if the position fits the path.
    pub fn root(&self, leaf: Digest, position: u64) -> Option<Digest> {
        let climb = |node, level| {
            let [left, right] = self.pair(level, node, position);
            parent(&left, &right)
        };
        self.fits(position).then(|| (0..self.0.len()).fold(leaf, climb))
    }

    fn fits(&self, position: u64) -> bool {
        self.0.len() <= 64 && u128::from(position) >> self.0.len() == 0
    }

    /// `node` and its sibling, in order, at one level of the way up from `position`.
    fn pair(&self, level: usize, node: Digest, position: u64) -> [Digest; 2] {
        if position >> level & 1 == 0 { [node, self.0[level]] } else { [self.0[level], node] }
    }
}

/// Where a leaf is in its tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Place {
    /// Its position in the lowest level.
    pub position: u32,
    /// Its path to the root.
    pub path: Path,
}

impl Place {
    /// Checks that the tree with this root has `leaf` here.
    pub fn check(&self, leaf: Digest, root: Digest) -> Result<(), ProofError> {
        let leads = self.path.root(leaf, self.position.into()) == Some(root);
        if leads { Ok(()) } else { Err(ProofError::Path) }
    }
}

/// The [root](Path::root) that each path reaches from its leaf and its position.
pub(crate) fn roots<'a>(
    paths: impl Iterator<Item = (&'a Path, u64)> + Clone,
    leaves: Vec<Digest>,
) -> Vec<Option<Digest>> {
    let starts = paths.clone().zip(leaves).map(|((path, at), leaf)| path.fits(at).then_some(leaf));
    let mut nodes = Vec::from_iter(starts);
    for level in 0.. {
        let climbing = paths.clone().zip(&mut nodes).filter(|((path, _), _)| level < path.0.len());
        let (pairs, nodes): (Vec<_>, Vec<_>) = climbing
            .filter_map(|((path, at), node)| Some((path.pair(level, (*node)?, at), node)))
            .unzip();
        if pairs.is_empty() {
            break;
        }
        nodes.into_iter().zip(parents(&pairs)).for_each(|(node, above)| *node = Some(above));
    }
    nodes
}

/// A whole tree, built once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tree {
    /// Level after level, from the lowest to the root.
    nodes: Vec<Digest>,
    /// How many the lowest has.
    width: usize,
    /// Whether each leaf is followed by its blind.
    is_blinded: bool,
}

impl Tree {
    /// Builds the tree over these leaves.
    pub fn new(leaves: impl IntoIterator<Item = Digest>) -> Self {
        let mut nodes = Vec::from_iter(leaves);
        let width = nodes.len();
        let count = Self::levels(width).last().map_or(0, |top| top.end);
        nodes.reserve_exact(count - width);
        nodes.resize(count, Digest::ZERO);
        for level in Self::levels(width).filter(|it| it.len() > 1) {
            let (below, mut above) = nodes.split_at_mut(level.end);
            each_parent(pairs(&below[level], Digest::ZERO), |some| {
                above
                    .split_off_mut(..some.len())
                    .expect("each has its place")
                    .copy_from_slice(some);
            });
        }
        Self { nodes, width, is_blinded: false }
    }

    /// Where each level lies among the nodes.
    fn levels(width: usize) -> impl Iterator<Item = Range<usize>> {
        iter::successors(Some(0..width), |it| {
            (it.len() > 1).then(|| it.end..it.end + it.len().div_ceil(2))
        })
    }

    /// Builds the tree in which each leaf's sibling is its blind.
    pub(crate) fn blinded(leaves: Vec<Digest>, blinds: Vec<Digest>) -> Self {
        let pairs = Vec::from_iter(leaves.into_iter().zip(blinds).map(<[Digest; 2]>::from));
        Self { is_blinded: true, ..Self::new(pairs.into_flattened()) }
    }

    /// The position of a blinded tree's leaf, given its place among the leaves.
    pub fn blinded_position(place: usize) -> u64 {
        2 * place as u64
    }

    /// The position of a leaf, given its place among the leaves.
    pub fn position(&self, place: usize) -> u64 {
        if self.is_blinded { Self::blinded_position(place) } else { place as u64 }
    }

    /// The root, which is zero if there are no leaves.
    pub fn root(&self) -> Digest {
        self.nodes.last().copied().unwrap_or_default()
    }

    /// The leaves, without any blinds.
    pub fn leaves(&self) -> Vec<Digest> {
        self.nodes[..self.width].iter().step_by(self.position(1) as usize).copied().collect()
    }

    /// The path from the leaf at this place among the leaves.
    pub fn path(&self, place: usize) -> Path {
        let position = self.position(place) as usize;
        let below_root = Self::levels(self.width).filter(|it| it.len() > 1).enumerate();
        let siblings =
            below_root.map(|(depth, level)| self.nodes[level].get((position >> depth) ^ 1));
        Path(siblings.map(|sibling| sibling.copied().unwrap_or_default()).collect())
    }
}
