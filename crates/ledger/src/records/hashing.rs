//! The Merkle tree over some records, which is their trie with its long leaves halved, and the proofs that it gives.

use std::{
    ops::RangeInclusive,
    sync::atomic::{
        AtomicU64,
        Ordering::{Acquire, Relaxed, Release},
    },
};

use borsh::BorshSerialize;
use tallyport_protocol::{Digest, PrunedTree, RECORDS, merkle};

use super::{Key, Node, Records, Tree};

/// A digest that any thread may work out, since all find the same. A lock would wait for every store that has missed the cache.
///
/// The first word is written last, and is 0 until then. A digest that begins with such a word is worked out each time.
#[derive(Default)]
pub(super) struct KnownDigest([AtomicU64; 4]);

impl KnownDigest {
    fn get(&self) -> Option<Digest> {
        (self.0[0].load(Acquire) != 0).then(|| {
            let words = self.0.each_ref().map(|word| word.load(Relaxed).to_ne_bytes());
            Digest(words.as_flattened().try_into().expect("a digest has four words"))
        })
    }

    fn set(&self, digest: Digest) {
        let words = self.0.iter().zip(digest.0.as_chunks().0);
        words.rev().for_each(|(word, &bytes)| word.store(u64::from_ne_bytes(bytes), Release));
    }
}

impl Clone for KnownDigest {
    fn clone(&self) -> Self {
        let copy = Self::default();
        self.get().inspect(|&digest| copy.set(digest));
        copy
    }
}

/// A node of the Merkle tree.
enum Part<'a, K, V> {
    Tree(&'a Tree<K, V>),
    /// Some of a leaf.
    Run(&'a [(K, V)]),
}

impl<'a, K: Key + BorshSerialize, V: Clone + BorshSerialize> Part<'a, K, V> {
    /// The two parts under it, or else the list that it is the hash of.
    fn halves(&self) -> Result<[Self; 2], &'a [(K, V)]> {
        let records = match *self {
            Self::Tree(Tree { node: Node::Fork(halves), .. }) => {
                return Ok(halves.each_ref().map(Self::Tree));
            }
            Self::Tree(Tree { node: Node::Leaf(records), .. }) => records,
            Self::Run(records) => records,
        };
        let (low, high) = records.split_at(records.len() / 2);
        if records.len() > K::HASHED_RECORDS {
            Ok([low, high].map(Self::Run))
        } else {
            Err(records)
        }
    }

    fn lowest(&self) -> K {
        match self {
            Self::Tree(tree) => tree.lowest(),
            Self::Run(records) => records[0].0,
        }
    }

    fn known(&self) -> Option<Digest> {
        if let Self::Tree(tree) = self { tree.digest.get() } else { None }
    }

    fn digest(self) -> Digest {
        self.known().unwrap_or_else(|| Self::digests(vec![self])[0])
    }

    /// The digest of each. It hashes all new lists together, and then each level of the parts above them.
    fn digests(mut parts: Vec<Self>) -> Vec<Digest> {
        let (count, mut digests) = (parts.len(), Vec::new());
        // Each list has its place among the parts. So has each part that is halved, with that of its first half.
        let (mut lists, mut halved, mut levels) = (Vec::new(), Vec::new(), Vec::new());
        while digests.len() < parts.len() {
            levels.push(halved.len());
            for place in digests.len()..parts.len() {
                let known = parts[place].known();
                digests.push(known.unwrap_or_default());
                match known.is_none().then(|| parts[place].halves()) {
                    Some(Ok(halves)) => {
                        halved.push((place, parts.len()));
                        parts.extend(halves);
                    }
                    Some(Err(records)) => lists.push((place, records)),
                    None => {}
                }
            }
        }
        let note = |digests: &mut [Digest], place: usize, digest| {
            digests[place] = digest;
            if let Self::Tree(tree) = parts[place] {
                tree.digest.set(digest);
            }
        };
        let hashes = RECORDS.hash_each(lists.iter().map(|it| it.1));
        lists.iter().zip(hashes).for_each(|(it, hash)| note(&mut digests, it.0, hash));
        let mut hashes = Vec::new();
        for &start in levels.iter().rev() {
            let pairs =
                halved[start..].iter().map(|&(_, first)| [digests[first], digests[first + 1]]);
            merkle::each_parent(pairs, |some| hashes.extend_from_slice(some));
            halved
                .drain(start..)
                .zip(hashes.drain(..))
                .for_each(|(it, hash)| note(&mut digests, it.0, hash));
        }
        digests.truncate(count);
        digests
    }
}

/// A new tree of more records is hashed in halves, which bounds the memory that it takes.
const HASHED_AT_ONCE: u32 = 1 << 14;

impl<K: Key + BorshSerialize, V: Clone + BorshSerialize> Tree<K, V> {
    fn digest(&self) -> Digest {
        if let Node::Fork(halves) = &self.node
            && self.count > HASHED_AT_ONCE
            && self.digest.get().is_none()
        {
            halves.iter().for_each(|half| _ = half.digest());
        }
        Part::Tree(self).digest()
    }
}

impl<K: Key + BorshSerialize, V: Clone + BorshSerialize> Records<K, V> {
    /// Commits to all of them, if there are any.
    pub fn digest(&self) -> Option<Digest> {
        self.0.as_ref().map(Tree::digest)
    }

    /// Works out the [digests](Self::digest) of several side by side, after a block's changes.
    pub fn hash_all<'a>(all: impl Iterator<Item = &'a Self>)
    where
        Self: 'a,
    {
        let roots = all.flat_map(|it| &it.0).map(Part::Tree);
        Part::digests(roots.filter(|it| it.known().is_none()).collect());
    }

    /// The tree with only the lists that prove the records of a range, or its first `most` or so.
    pub fn pruned<Shown: From<V>>(
        &self,
        range: RangeInclusive<K>,
        most: usize,
    ) -> PrunedTree<K, Shown> {
        let mut pruned = PrunedTree { before: Vec::new(), leaves: Vec::new(), after: Vec::new() };
        let mut unseen = Vec::from_iter(self.0.as_ref().map(|root| (0, Part::Tree(root))));
        let (mut count, mut is_done) = (0, false);
        while let Some((depth, part)) = unseen.pop() {
            match part.halves() {
                _ if is_done => pruned.after.push((depth, part.digest())),
                _ if unseen.last().is_some_and(|(_, next)| next.lowest() <= *range.start()) => {
                    pruned.before.push((depth, part.digest()));
                }
                Ok([low, high]) => unseen.extend([(depth + 1, high), (depth + 1, low)]),
                Err(records) => {
                    count += records.iter().filter(|it| range.contains(&it.0)).count();
                    is_done = count >= most || records.iter().any(|it| it.0 >= *range.end());
                    let shown = records.iter().map(|(key, it)| (*key, it.clone().into()));
                    pruned.leaves.push((depth, shown.collect()));
                }
            }
        }
        pruned
    }
}
