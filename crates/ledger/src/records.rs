//! A sorted map under one digest, for what is too much to copy or to hash in every block.
//!
//! It is a binary trie over its keys' bits. Up to [`Key::LEAF_RECORDS`] records make a leaf, and more are parted at the first
//! bit in which their keys differ. So its shape and its digest follow from its records alone, whatever their order of
//! coming and going, and no choice of keys makes it deeper than a key has bits.
//!
//! A change copies as much of its path as is shared. So a draft shares all else with its parent, and hashes only the nodes
//! that it has made. A path is a chain of cache misses, so a block [fetches](Records::prefetch) and
//! [hashes](Records::hash_all) all of its paths together, a level at a time.

use std::{
    collections::BTreeMap,
    hint::black_box,
    io, iter, mem,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{Digest, OnceKey, PrunedTree, RECORDS, RequestId, merkle};

/// A string of bits, in whose order it sorts.
pub trait Key: Copy + Ord {
    /// The most records in a leaf. Format 2 has fixed this for its keys.
    const LEAF_RECORDS: usize = 8;

    /// How many bits it has in common with another before they differ.
    fn shared_bits(self, other: Self) -> u32;
}

impl Key for u64 {
    fn shared_bits(self, other: Self) -> u32 {
        (self ^ other).leading_zeros()
    }
}

impl Key for RequestId {
    fn shared_bits(self, other: Self) -> u32 {
        (u128::from_be_bytes(self.0) ^ u128::from_be_bytes(other.0)).leading_zeros()
    }
}

impl Key for OnceKey {
    /// The tree then takes about 8 bytes for each record.
    const LEAF_RECORDS: usize = 32;

    fn shared_bits(self, other: Self) -> u32 {
        let [own, other] = [self, other].map(|it| (RequestId(it.name.0), it.line));
        own.shared_bits(other)
    }
}

impl<A: Key, B: Key> Key for (A, B) {
    fn shared_bits(self, other: Self) -> u32 {
        self.0.shared_bits(other.0) + u32::from(self.0 == other.0) * self.1.shared_bits(other.1)
    }
}

/// Records by their keys. A clone shares them.
#[derive(Clone)]
pub struct Records<K, V>(Option<Tree<K, V>>);

/// One record or more.
#[derive(Clone)]
struct Tree<K, V> {
    count: u32,
    digest: OnceLock<Digest>,
    node: Node<K, V>,
}

#[derive(Clone)]
enum Node<K, V> {
    /// Ascending.
    Leaf(Arc<[(K, V)]>),
    Fork(Arc<Fork<K, V>>),
}

#[derive(Clone)]
struct Fork<K, V> {
    /// How many bits all of its keys have in common.
    shared_bits: u32,
    /// A key that is in the upper half, or once was.
    upper: K,
    halves: [Tree<K, V>; 2],
}

impl<K: Key, V> Fork<K, V> {
    /// The half that is nearer to a key.
    fn side(&self, key: K) -> usize {
        let shared_bits = key.shared_bits(self.upper);
        usize::from(if shared_bits < self.shared_bits {
            key > self.upper
        } else {
            shared_bits > self.shared_bits
        })
    }
}

impl<K, V> Default for Records<K, V> {
    fn default() -> Self {
        Self(None)
    }
}

impl<K: Key, V: Clone> Records<K, V> {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, Tree::len)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The record with this key.
    pub fn get(&self, key: K) -> Option<&V> {
        let (_, records) = self.0.as_ref()?.leaf(|fork| fork.side(key));
        Some(&records[records.binary_search_by_key(&key, |it| it.0).ok()?].1)
    }

    /// The lowest key.
    pub fn first(&self) -> Option<K> {
        self.0.as_ref().map(Tree::lowest)
    }

    /// The records, ascending.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.iter_after(0)
    }

    /// The same, without the first `count`.
    pub fn iter_after(&self, count: usize) -> impl Iterator<Item = &(K, V)> {
        self.0.iter().flat_map(move |root| root.records(count))
    }

    /// How many have this key or a lower one.
    pub fn count_up_to(&self, key: K) -> usize {
        let Some(root) = &self.0 else { return 0 };
        let (before, records) = root.leaf(|fork| usize::from(fork.halves[1].lowest() <= key));
        before + records.partition_point(|it| it.0 <= key)
    }

    /// What would [turn](Self::set) `earlier` into these, ascending. It passes over the nodes that the two share.
    pub fn edits_since(&self, earlier: &Self) -> Vec<(K, Option<V>)>
    where
        V: PartialEq,
    {
        let mut unseen = [earlier, self].map(|it| Vec::from_iter(&it.0));
        let mut differing = BTreeMap::<K, [Option<&V>; 2]>::new();
        loop {
            let side = match unseen.each_ref().map(|it| it.last()) {
                [None, None] => break,
                [Some(old), Some(new)] if old.node.is(&new.node) => {
                    unseen.iter_mut().for_each(|it| _ = it.pop());
                    continue;
                }
                // The one that begins lower, or else the larger, cannot be the next that they share.
                [Some(old), Some(new)] => {
                    usize::from((new.lowest(), old.count) < (old.lowest(), new.count))
                }
                [old, _] => usize::from(old.is_none()),
            };
            match &unseen[side].pop().expect("that side has a node").node {
                Node::Fork(fork) => unseen[side].extend(fork.halves.iter().rev()),
                Node::Leaf(records) => {
                    records
                        .iter()
                        .for_each(|(key, it)| differing.entry(*key).or_default()[side] = Some(it));
                }
            }
        }
        let edits = differing.into_iter().filter(|(_, [old, new])| old != new);
        edits.map(|(key, [_, new])| (key, new.cloned())).collect()
    }

    /// Gives a key this record, or none.
    pub fn set(&mut self, key: K, record: Option<V>) {
        match record {
            Some(record) => self.insert(key, record),
            None => _ = self.remove(key),
        }
    }

    /// Adds or replaces a record.
    pub fn insert(&mut self, key: K, value: V) {
        match &mut self.0 {
            Some(root) => root.insert(key, value),
            None => self.0 = Some(Tree::over(&[(key, value)])),
        }
    }

    /// Takes a record out.
    pub fn remove(&mut self, key: K) -> Option<V> {
        let value = self.get(key)?.clone();
        self.0.take_if(|root| root.count == 1);
        self.0.iter_mut().for_each(|root| root.remove(key));
        Some(value)
    }

    /// Brings into the cache all that changing these keys would read, or dropping their paths.
    pub fn prefetch<'a>(keys: impl Iterator<Item = (&'a Self, K)>)
    where
        Self: 'a,
    {
        let roots = keys.filter_map(|(it, key)| it.0.as_ref().map(|root| ([&root.node; 2], key)));
        let mut ways = Vec::from_iter(roots);
        while !ways.is_empty() {
            // No branch here depends on what is read, so the misses overlap.
            for ([node, sibling], _) in &ways {
                black_box([node.sharers(), sibling.sharers()]);
                match node {
                    Node::Leaf(records) => records.iter().for_each(|it| _ = black_box(it.0)),
                    Node::Fork(fork) => {
                        black_box((fork.upper, fork.halves.each_ref().map(|it| it.count)));
                    }
                }
            }
            ways.retain_mut(|(nodes, key)| {
                let Node::Fork(fork) = nodes[0] else { return false };
                let side = fork.side(*key);
                *nodes = [side, 1 - side].map(|it| &fork.halves[it].node);
                true
            });
        }
    }
}

impl<K: BorshSerialize, V: BorshSerialize> Records<K, V> {
    /// Commits to all of them, if there are any.
    pub fn digest(&self) -> Option<Digest> {
        self.0.as_ref().map(Tree::digest)
    }

    /// Works out the [digests](Self::digest) of several side by side.
    pub fn hash_all<'a>(all: impl Iterator<Item = &'a Self>)
    where
        Self: 'a,
    {
        Tree::hash_all(all.flat_map(|it| &it.0));
    }
}

impl<K: Key + BorshSerialize, V: Clone + BorshSerialize> Records<K, V> {
    /// The tree with only the leaves that prove the records of a range, or its first `most` or so.
    pub fn pruned<Shown: From<V>>(
        &self,
        range: RangeInclusive<K>,
        most: usize,
    ) -> PrunedTree<K, Shown> {
        let mut pruned = PrunedTree { before: Vec::new(), leaves: Vec::new(), after: Vec::new() };
        let mut unseen = Vec::from_iter(self.0.as_ref().map(|root| (0, root)));
        let (mut count, mut is_done) = (0, false);
        while let Some((depth, tree)) = unseen.pop() {
            match &tree.node {
                _ if is_done => pruned.after.push((depth, tree.digest())),
                _ if unseen.last().is_some_and(|(_, next)| next.lowest() <= *range.start()) => {
                    pruned.before.push((depth, tree.digest()));
                }
                Node::Fork(fork) => {
                    unseen.extend(fork.halves.iter().rev().map(|it| (depth + 1, it)))
                }
                Node::Leaf(records) => {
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

impl<K, V> Node<K, V> {
    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Leaf(own), Self::Leaf(other)) => Arc::ptr_eq(own, other),
            (Self::Fork(own), Self::Fork(other)) => Arc::ptr_eq(own, other),
            _ => false,
        }
    }

    fn sharers(&self) -> usize {
        match self {
            Self::Leaf(records) => Arc::strong_count(records),
            Self::Fork(fork) => Arc::strong_count(fork),
        }
    }
}

impl<K: Key, V: Clone> Tree<K, V> {
    /// The tree over records that ascend.
    fn over(records: &[(K, V)]) -> Self {
        if records.len() <= K::LEAF_RECORDS {
            return Self::of_leaf(records.into());
        }
        let (lowest, upper) = (records[0].0, records[records.len() - 1].0);
        let shared_bits = lowest.shared_bits(upper);
        let (low, high) =
            records.split_at(records.partition_point(|it| lowest.shared_bits(it.0) > shared_bits));
        Self::of_fork(Fork { shared_bits, upper, halves: [low, high].map(Self::over) })
    }

    fn of_leaf(records: Arc<[(K, V)]>) -> Self {
        Self { count: records.len() as u32, digest: OnceLock::new(), node: Node::Leaf(records) }
    }

    fn of_fork(fork: Fork<K, V>) -> Self {
        let count = fork.halves[0].count + fork.halves[1].count;
        Self { count, digest: OnceLock::new(), node: Node::Fork(Arc::new(fork)) }
    }

    fn len(&self) -> usize {
        self.count as usize
    }

    fn lowest(&self) -> K {
        self.leaf(|_| 0).1[0].0
    }

    /// The leaf that these turns lead to, after the number of records before it.
    fn leaf(&self, side: impl Fn(&Fork<K, V>) -> usize) -> (usize, &[(K, V)]) {
        let (mut before, mut node) = (0, &self.node);
        loop {
            match node {
                Node::Leaf(records) => return (before, records),
                Node::Fork(fork) => {
                    let side = side(fork);
                    before += side * fork.halves[0].len();
                    node = &fork.halves[side].node;
                }
            }
        }
    }

    fn insert(&mut self, key: K, value: V) {
        match &mut self.node {
            Node::Leaf(records) => {
                let (lower, rest) = records.split_at(records.partition_point(|it| it.0 < key));
                let upper = &rest[usize::from(rest.first().is_some_and(|it| it.0 == key))..];
                let all = Arc::from_iter(lower.iter().chain([&(key, value)]).chain(upper).cloned());
                *self = if all.len() <= K::LEAF_RECORDS {
                    Self::of_leaf(all)
                } else {
                    Self::over(&all)
                };
            }
            Node::Fork(fork) if key.shared_bits(fork.upper) < fork.shared_bits => {
                let (shared_bits, upper) = (key.shared_bits(fork.upper), key.max(fork.upper));
                let (old, new) = (self.clone(), Self::over(&[(key, value)]));
                let halves = if key == upper { [old, new] } else { [new, old] };
                *self = Self::of_fork(Fork { shared_bits, upper, halves });
            }
            Node::Fork(fork) => {
                let (side, Fork { halves, .. }) = (fork.side(key), Arc::make_mut(fork));
                halves[side].insert(key, value);
                (self.count, self.digest) = (halves[0].count + halves[1].count, OnceLock::new());
            }
        }
    }

    /// Takes out a record that it has, and that is not its only one.
    fn remove(&mut self, key: K) {
        let is_large = self.len() > K::LEAF_RECORDS + 1;
        match &mut self.node {
            Node::Fork(fork) if is_large && fork.halves[fork.side(key)].count == 1 => {
                *self = fork.halves[1 - fork.side(key)].clone();
            }
            Node::Fork(fork) if is_large => {
                let side = fork.side(key);
                Arc::make_mut(fork).halves[side].remove(key);
                (self.count, self.digest) = (self.count - 1, OnceLock::new());
            }
            _ => *self = Self::of_leaf(self.records(0).filter(|it| it.0 != key).cloned().collect()),
        }
    }

    /// Its records, but for the first `skipped`.
    fn records(&self, mut skipped: usize) -> impl Iterator<Item = &(K, V)> {
        let mut unseen = vec![self];
        let leaves = iter::from_fn(move || {
            loop {
                let tree = unseen.pop()?;
                match &tree.node {
                    _ if tree.len() <= skipped => skipped -= tree.len(),
                    Node::Leaf(records) => return Some(&records[mem::take(&mut skipped)..]),
                    Node::Fork(fork) => unseen.extend(fork.halves.iter().rev()),
                }
            }
        });
        leaves.flatten()
    }
}

impl<K: BorshSerialize, V: BorshSerialize> Tree<K, V> {
    fn digest(&self) -> Digest {
        if self.digest.get().is_none() {
            Self::hash_all(iter::once(self));
        }
        *self.digest.get().expect("it has been hashed")
    }

    /// Hashes the nodes that have no digest yet: first all leaves, and then the forks, from the deepest up.
    fn hash_all<'a>(roots: impl Iterator<Item = &'a Self>)
    where
        Self: 'a,
    {
        let is_new = |it: &&Self| it.digest.get().is_none();
        let (mut level, mut levels, mut leaves) =
            (Vec::from_iter(roots.filter(is_new)), Vec::new(), Vec::new());
        while !level.is_empty() {
            let mut forks = Vec::with_capacity(level.len());
            for tree in level.drain(..) {
                match &tree.node {
                    Node::Leaf(records) => leaves.push((tree, records)),
                    Node::Fork(fork) => forks.push((tree, &fork.halves)),
                }
            }
            level.extend(forks.iter().flat_map(|it| it.1).filter(is_new));
            levels.push(forks);
        }
        let digests = RECORDS.hash_each(leaves.iter().map(|it| it.1));
        leaves.iter().zip(digests).for_each(|((tree, _), it)| _ = tree.digest.set(it));
        for forks in levels.iter().rev() {
            let pairs = Vec::from_iter(forks.iter().map(|it| it.1.each_ref().map(Self::digest)));
            let digests = merkle::parents(&pairs);
            forks.iter().zip(digests).for_each(|((tree, _), it)| _ = tree.digest.set(it));
        }
    }
}

impl<K: Key, V: Clone> Records<K, V> {
    fn of_ascending(records: &[(K, V)]) -> Self {
        Self((!records.is_empty()).then(|| Tree::over(records)))
    }
}

impl<K: Key, V: Clone> FromIterator<(K, V)> for Records<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(records: I) -> Self {
        Self::of_ascending(&Vec::from_iter(BTreeMap::from_iter(records)))
    }
}

/// A list of the records, ascending.
impl<K: Key + BorshSerialize, V: Clone + BorshSerialize> BorshSerialize for Records<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|record| record.serialize(writer))
    }
}

impl<K, V> BorshDeserializeBounded for Records<K, V>
where
    K: Key + BorshDeserializeBounded,
    V: Clone + BorshDeserializeBounded,
{
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let records = Vec::<(K, V)>::deserialize_bounded_alloc(reader, budget)?;
        if !records.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the keys do not ascend"));
        }
        Ok(Self::of_ascending(&records))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use tallyport_protocol::{decode, encode};

    use super::*;

    proptest! {
        #[test]
        fn it_is_a_sorted_map_whose_digest_follows_from_its_records_alone(
            changes in vec(((0..3_u64, 0..12_u64, 0..4_u32), any::<Option<u8>>()), 0..200),
        ) {
            let (mut records, mut map) = (Records::default(), BTreeMap::new());
            for ((first, second, shift), value) in changes {
                let (key, before, map_before) = ((first, second << (20 * shift)), records.clone(), map.clone());
                match value {
                    Some(value) => {
                        records.insert(key, value);
                        map.insert(key, value);
                    }
                    None => assert_eq!(records.remove(key), map.remove(&key)),
                }
                assert_eq!([encode(&before), encode(&records)], [encode(&map_before), encode(&map)]);
                assert_eq!((records.get(key), records.first()), (map.get(&key), map.keys().next().copied()));
                assert_eq!(records.digest() == before.digest(), map == map_before);
                assert!(records.iter_after(second as usize).copied().eq(map.clone().into_iter().skip(second as usize)));
                assert_eq!(records.pruned::<u8>(key..=key, 1).root(), Some(records.digest().unwrap_or_default()));
                assert_eq!(records.count_up_to(key), map.range(..=key).count());
                assert_eq!(records.edits_since(&before), Vec::from_iter((map != map_before).then_some((key, value))));
                let all = map.iter().map(|(&key, &it)| (key, Some(it)));
                assert_eq!(records.edits_since(&Records::default()), Vec::from_iter(all));
                let rebuilt: Records<(u64, u64), u8> = decode(&encode(&map)).unwrap();
                assert_eq!(rebuilt.digest(), records.digest());
            }
        }
    }

    #[test]
    fn a_list_with_a_repeated_key_is_refused() {
        assert!(decode::<Records<u64, u8>>(&encode(&vec![(7_u64, 0_u8); 9])).is_err());
    }
}
