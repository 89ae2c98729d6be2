//! The trees over a block's decisions and over its entries.
//!
//! Each is a tree over **groups**. A group is up to [`GROUP_LEAVES`] leaves that belong to one cooperative, and is a
//! tree in which each leaf's sibling is its *blind*. All of a group's blinds come from one [`Seed`].
//!
//! So a cooperative that has a group's leaves, its seed and one path can prove any leaf alone. Nobody without the seed
//! can check a guess at a leaf, or at a group's root, so the tree above the groups needs no blinds of its own.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    Digest, Domain, Salt,
    merkle::{self, Path, Tree},
};

const SEED: Domain = Domain::new("tallyport seed");
const BLIND: Domain = Domain::new("tallyport blind 2");

/// The most leaves in a group.
pub const GROUP_LEAVES: usize = 256;

/// What a group's leaves are.
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum Kind {
    Decisions,
    Entries,
}

/// The secret of one group, which only its own cooperative is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Seed(pub Digest);

impl Seed {
    /// The seed of each of a block's groups, given whose they are. One cooperative's must be consecutive.
    pub(crate) fn of_each(
        salt: Salt,
        kind: Kind,
        owners: impl IntoIterator<Item = impl BorshSerialize + Copy + PartialEq>,
    ) -> Vec<Self> {
        let (mut last, mut number) = (None, 0u32);
        let numbered = owners.into_iter().map(|owner| {
            number = if last.replace(owner) == Some(owner) { number + 1 } else { 0 };
            (salt, kind, owner, number)
        });
        SEED.hash_each(numbered).into_iter().map(Self).collect()
    }

    /// The seed of a cooperative's group with this number.
    pub(crate) fn new(salt: Salt, kind: Kind, owner: impl BorshSerialize, number: u32) -> Self {
        Self(SEED.hash(&(salt, kind, owner, number)))
    }

    /// The blind of each leaf, given its group's seed, its place there, and what only its owner may see.
    pub(crate) fn blinds<Private: BorshSerialize>(
        count: usize,
        leaves: impl Iterator<Item = (Self, u32, Private)>,
    ) -> Vec<Digest> {
        // Each is one block, so it needs no buffer and no sorting by length.
        let blocks = leaves.map(|(Self(seed), place, private)| {
            let mut half = Digest::ZERO;
            (place, private).serialize(&mut &mut half.0[..]).expect("they fit in 32 bytes");
            [seed, half]
        });
        let mut blinds = Vec::with_capacity(count);
        BLIND.hash_each_pair(blocks, |some| blinds.extend_from_slice(some));
        blinds
    }
}

/// The trees of several groups. Most groups are small, so each level of all of them is hashed together.
#[derive(Clone, Debug)]
pub(crate) struct Groups {
    /// Every two siblings. Each leaf with its blind comes first, and then level upon level.
    pairs: Vec<[Digest; 2]>,
    /// Where each pair's parent is.
    parents: Vec<Parent>,
    roots: Vec<Digest>,
}

#[derive(Clone, Copy, Debug)]
enum Parent {
    /// Twice the place of a pair, and one more for its right half.
    Half(u32),
    /// The root of the group with this place.
    Root(u32),
}

impl Groups {
    /// Builds groups of these sizes, none of which is 0, over consecutive leaves.
    pub fn new(
        leaves: &[Digest],
        blinds: &[Digest],
        sizes: impl IntoIterator<Item = usize>,
    ) -> Self {
        let mut widths = Vec::from_iter((0..).zip(sizes));
        assert_eq!(widths.iter().map(|(_, width)| width).sum::<usize>(), leaves.len());
        let mut pairs = Vec::with_capacity(2 * leaves.len() + widths.len());
        pairs.extend(leaves.iter().zip(blinds).map(|(&leaf, &blind)| [leaf, blind]));
        let mut parents = Vec::with_capacity(pairs.capacity());
        let mut roots = vec![Digest::ZERO; widths.len()];
        let mut level = Vec::with_capacity(leaves.len());
        while parents.len() < pairs.len() {
            level.clear();
            merkle::each_parent(pairs[parents.len()..].iter().copied(), |some| {
                level.extend_from_slice(some)
            });
            let mut rest = &level[..];
            widths.retain_mut(|(group, width)| {
                let nodes = rest.split_off(..*width).expect("the widths add up");
                if let [root] = *nodes {
                    roots[*group as usize] = root;
                    parents.push(Parent::Root(*group));
                    return false;
                }
                let first = 2 * pairs.len() as u32;
                parents.extend((first..first + *width as u32).map(Parent::Half));
                let (whole, odd) = nodes.as_chunks();
                pairs.extend_from_slice(whole);
                pairs.extend(odd.iter().map(|&last| [last, Digest::ZERO]));
                *width = width.div_ceil(2);
                true
            });
        }
        Self { pairs, parents, roots }
    }

    /// The [roots](Self::roots) of the same groups, which take a quarter of the memory to find.
    pub fn only_roots(
        leaves: Vec<Digest>,
        blinds: &[Digest],
        sizes: impl Iterator<Item = usize>,
    ) -> Vec<Digest> {
        let (mut widths, mut level) =
            (Vec::from_iter(sizes.enumerate()), Vec::with_capacity(leaves.len()));
        let pairs = leaves.iter().zip(blinds).map(|(&leaf, &blind)| [leaf, blind]);
        merkle::each_parent(pairs, |some| level.extend_from_slice(some));
        let (mut roots, mut above) = (vec![Digest::ZERO; widths.len()], leaves);
        while !level.is_empty() {
            let mut rest = &level[..];
            let pairs = widths.iter_mut().filter(|it| it.1 > 0).flat_map(|(group, width)| {
                let mut nodes = rest.split_off(..*width).expect("the widths add up");
                if let [root] = *nodes {
                    (roots[*group], nodes) = (root, &[]);
                }
                *width = nodes.len().div_ceil(2);
                merkle::pairs(nodes, Digest::ZERO)
            });
            above.clear();
            merkle::each_parent(pairs, |some| above.extend_from_slice(some));
            (level, above) = (above, level);
        }
        roots
    }

    /// One group of all these leaves.
    pub fn one(leaves: &[Digest], blinds: &[Digest]) -> Self {
        Self::new(leaves, blinds, [leaves.len()])
    }

    /// Each group's root.
    pub fn roots(&self) -> &[Digest] {
        &self.roots
    }

    /// The position and the path of a leaf, given those of its group by that group's place.
    pub fn prove(&self, place: usize, above: impl FnOnce(usize) -> (u32, Path)) -> (u32, Path) {
        let (mut half, mut position, mut path) = (2 * place, 0, Vec::with_capacity(16));
        loop {
            position |= (half as u32 & 1) << path.len();
            path.push(self.pairs[half / 2][1 - half % 2]);
            match self.parents[half / 2] {
                Parent::Half(next) => half = next as usize,
                Parent::Root(group) => {
                    let (upper, Path(rest)) = above(group as usize);
                    position |= upper << path.len();
                    path.extend(rest);
                    return (position, Path(path));
                }
            }
        }
    }
}

/// The position and the path of a group in the tree over a block's groups.
pub(crate) fn prove(groups: &Tree, place: usize) -> (u32, Path) {
    (groups.position(place) as u32, groups.path(place))
}
