//! A Merkle tree for each of a shard's cooperatives. A block rehashes them all together, a level at a time.
//!
//! A *position* numbers one level's nodes of all the trees in a row. Each tree has room for 2^32 leaves,
//! but is only as high as its leaves need.

use std::{hint::black_box, mem};

use tallyport_protocol::{
    Digest, Short,
    merkle::{self, Path, Place},
    threads::Threads,
};

use super::put;

const LEAF_BITS: usize = 32;

/// So many pairs of nodes are fetched and hashed together. They fit the nearest cache.
const PAIRS_AT_ONCE: usize = 64;

/// By slot, then by level from the leaves up.
#[derive(Clone)]
pub(super) struct Forest(Vec<Vec<Vec<Digest>>>);

/// The nodes that one block changed, by level and then by position.
#[derive(Clone)]
pub(super) struct Rehashed(Vec<Vec<(u64, Digest)>>);

/// The position of a tree's leaf.
pub(super) fn position(slot: usize, leaf: u32) -> u64 {
    (slot as u64) << LEAF_BITS | u64::from(leaf)
}

/// The slot of the tree that has a node, and the node's index in its level.
pub(super) fn locate(level: usize, position: u64) -> (usize, usize) {
    let bits = LEAF_BITS - level;
    ((position >> bits) as usize, (position & ((1 << bits) - 1)) as usize)
}

impl Forest {
    pub fn new(leaves: impl Iterator<Item = Vec<Digest>>) -> Self {
        let above = |nodes: &Vec<Digest>| {
            (nodes.len() > 1).then(|| merkle::level_above(nodes, &Digest::ZERO))
        };
        Self(leaves.map(|leaves| std::iter::successors(Some(leaves), above).collect()).collect())
    }

    /// A tree's root, which is zero if it has no leaves.
    pub fn root(&self, slot: usize) -> Digest {
        self.0[slot].last().and_then(|top| top.first().copied()).unwrap_or_default()
    }

    pub fn place(&self, slot: usize, leaf: u32) -> Place {
        let sibling = |level| {
            let position = position(slot, leaf) >> level;
            self.pair(level, position / 2)[1 - position as usize % 2]
        };
        Place { position: leaf, path: Path((0..self.0[slot].len() - 1).map(sibling).collect()) }
    }

    /// Hashes changed leaves, which ascend, up to their roots. `earlier` has the unfinalized ancestors'
    /// changes, oldest first, and `leaf_count` each tree's size. Also returns the new roots, with their slots.
    pub fn rehash(
        &self,
        earlier: &[&Rehashed],
        mut changed: Vec<(u64, Digest)>,
        leaf_count: impl Fn(usize) -> u32,
    ) -> (Rehashed, Vec<(usize, Digest)>) {
        let (mut levels, mut roots) = (Vec::new(), Vec::new());
        let mut parents = Vec::with_capacity(changed.len());
        while !changed.is_empty() {
            let level = levels.len();
            parents.clear();
            for (position, node) in &changed {
                let (slot, _) = locate(level, *position);
                if u64::from(leaf_count(slot)) <= 1 << level {
                    roots.push((slot, *node));
                } else if parents.last() != Some(&(position / 2)) {
                    parents.push(position / 2);
                }
            }
            let layers = earlier.iter().filter_map(|it| Some(&it.0.get(level)?[..]));
            let layers = layers.chain(std::iter::once(&changed[..]));
            let above = Threads::for_weight(2 * parents.len()).in_halves(parents.len(), |it| {
                self.hash_level(level, &parents[it], layers.clone().collect())
            });
            levels.push(mem::replace(&mut changed, above));
        }
        (Rehashed(levels), roots)
    }

    /// Each of these positions with the hash of its two nodes in `level`, under these layers of changes.
    fn hash_level(
        &self,
        level: usize,
        parents: &[u64],
        mut layers: Layers<'_, Digest>,
    ) -> Vec<(u64, Digest)> {
        let (mut above, mut pairs) =
            (Vec::with_capacity(parents.len()), [[Digest::ZERO; 2]; PAIRS_AT_ONCE]);
        for parents in parents.chunks(PAIRS_AT_ONCE) {
            let pairs = &mut pairs[..parents.len()];
            self.fetch(level, parents, pairs);
            layers.iter_mut().for_each(|layer| overlay(parents, pairs, layer, |&it| it));
            let mut parents = parents.iter();
            merkle::each_parent(pairs.iter().copied(), |some| {
                above.extend(some.iter().zip(&mut parents).map(|(&node, &at)| (at, node)));
            });
        }
        above
    }

    /// Takes on a final block's changes, after which there are this many trees.
    pub fn apply(&mut self, trees: usize, changes: Rehashed) {
        self.0.resize_with(trees, || vec![Vec::new()]);
        for (level, nodes) in changes.0.into_iter().enumerate() {
            for (position, node) in nodes {
                let (slot, index) = locate(level, position);
                match self.0[slot].get_mut(level) {
                    Some(nodes) => put(nodes, index, node),
                    None => self.0[slot].push(vec![node]),
                }
            }
        }
    }

    /// Drops a tree's leaves.
    pub fn clear(&mut self, slot: usize) {
        self.0[slot] = vec![Vec::new()];
    }

    /// Copies the pair under each of these parents. It first reads a byte of each, so that their misses overlap.
    fn fetch(&self, level: usize, parents: &[u64], pairs: &mut [[Digest; 2]]) {
        let trees = parents.chunk_by(|a, b| locate(level + 1, *a).0 == locate(level + 1, *b).0);
        let places = trees.flat_map(|parents| {
            let (nodes, _) = self.level(level, 2 * parents[0]);
            parents.iter().map(move |&it| nodes.get(locate(level, 2 * it).1..).unwrap_or_default())
        });
        places.clone().for_each(|nodes| _ = black_box(nodes.first().map(|node| node.0[0])));
        places.enumerate().for_each(|(at, nodes)| pairs[at] = first_two(nodes));
    }

    /// The level of the tree that has a node, and the node's index there.
    #[inline]
    fn level(&self, level: usize, position: u64) -> (&[Digest], usize) {
        let (slot, index) = locate(level, position);
        (self.0.get(slot).and_then(|tree| tree.get(level)).map_or(&[][..], Vec::as_slice), index)
    }

    /// The two nodes of `level` that are under the node at `parent` of the next.
    #[inline]
    fn pair(&self, level: usize, parent: u64) -> [Digest; 2] {
        let (nodes, index) = self.level(level, 2 * parent);
        first_two(nodes.get(index..).unwrap_or_default())
    }
}

/// A node that a level lacks is zero.
#[inline]
fn first_two(nodes: &[Digest]) -> [Digest; 2] {
    nodes
        .first_chunk()
        .copied()
        .unwrap_or_else(|| [nodes.first().copied().unwrap_or_default(), Digest::ZERO])
}

/// The changes of a block's unfinalized ancestors, oldest first, and then its own. Each layer ascends.
pub(super) type Layers<'a, T> = Short<&'a [(u64, T)], 4>;

/// Writes a layer of changes over the children of the nodes at the positions `parents`, and takes off
/// the layer all that is not beyond them.
#[inline]
pub(super) fn overlay<T, Child, const N: usize>(
    parents: &[u64],
    children: &mut [[Child; N]],
    layer: &mut &[(u64, T)],
    to_child: impl Fn(&T) -> Child,
) {
    // Both lists ascend, so one pass over each finds what they have in common.
    for (&parent, children) in parents.iter().zip(children) {
        while let [(at, changed), rest @ ..] = *layer
            && at / N as u64 <= parent
        {
            if at / N as u64 == parent {
                children[*at as usize % N] = to_child(changed);
            }
            *layer = rest;
        }
    }
}
