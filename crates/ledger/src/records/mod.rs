//! A sorted map under one digest, for what is too much to copy or to hash in every block.
//!
//! It is a binary trie over its keys' bits. Up to [`Key::LEAF_RECORDS`] records make a leaf, and more are parted at the first
//! bit in which their keys differ. So its shape and its digest follow from its records alone, whatever their order of
//! coming and going, and no choice of keys makes it deeper than a key has bits.
//!
//! A change copies as much of its path as is shared. So a draft shares all else with its parent, and hashes only the nodes
//! that it has made. A path is a chain of cache misses, so a block [fetches](Records::prefetch) and
//! [hashes](Records::hash_all) all of its paths together, a level at a time.

mod hashing;
mod key;

use std::{collections::BTreeMap, hint::black_box, io, iter, mem, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

use self::hashing::KnownDigest;
pub use self::key::Key;

/// Records by their keys. A clone shares them.
#[derive(Clone)]
pub struct Records<K, V>(Option<Tree<K, V>>);

/// One record or more. Two of these and their counts of references fill two cache lines.
#[derive(Clone)]
struct Tree<K, V> {
    count: u32,
    /// The first bit in which its keys differ, if it is a fork.
    parting: u8,
    digest: KnownDigest,
    node: Node<K, V>,
}

#[derive(Clone)]
enum Node<K, V> {
    /// Ascending.
    Leaf(Arc<[(K, V)]>),
    Fork(Arc<[Tree<K, V>; 2]>),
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
        let (_, records) = self.0.as_ref()?.leaf(|parting, _| key.bit(parting));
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
        let (before, records) = root.leaf(|_, high| usize::from(high.lowest() <= key));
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
                Node::Fork(halves) => unseen[side].extend(halves.iter().rev()),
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
        self.update(key, |_| value);
    }

    /// The same, given any that it replaces.
    pub fn update(&mut self, key: K, make: impl FnOnce(Option<&V>) -> V) {
        let Some(root) = &mut self.0 else {
            return self.0 = Some(Tree::over(&[(key, make(None))]));
        };
        let (_, records) = root.leaf(|parting, _| key.bit(parting));
        let old = records.binary_search_by_key(&key, |it| it.0).ok().map(|at| &records[at].1);
        let (value, shared_bits, is_new) =
            (make(old), key.shared_bits(records[0].0), old.is_none());
        root.insert((key, value), shared_bits, is_new);
    }

    /// Takes a record out.
    pub fn remove(&mut self, key: K) -> Option<V> {
        let value = self.get(key)?.clone();
        self.0.take_if(|root| root.count == 1);
        self.0.iter_mut().for_each(|root| root.remove(key));
        Some(value)
    }

    /// Brings the paths to these keys into the cache, with what is beside them. Dropping a path needs no records.
    pub fn prefetch<'a>(keys: impl Iterator<Item = (&'a Self, K)>, with_records: bool)
    where
        Self: 'a,
    {
        let roots = keys.filter_map(|(it, key)| it.0.as_ref().map(|root| ([root; 2], key)));
        let mut ways = Vec::from_iter(roots);
        while !ways.is_empty() {
            // No branch here depends on what is read, so the misses overlap.
            for ([tree, sibling], _) in &ways {
                black_box([tree.node.sharers(), sibling.node.sharers()]);
                match &tree.node {
                    Node::Fork(halves) => _ = black_box(halves[1].count),
                    Node::Leaf(all) if with_records => {
                        all.iter().for_each(|it| _ = black_box(it.0))
                    }
                    Node::Leaf(_) => {}
                }
            }
            ways.retain_mut(|(trees, key)| {
                let Node::Fork(halves) = &trees[0].node else { return false };
                let side = key.bit(trees[0].parting);
                *trees = [&halves[side], &halves[1 - side]];
                true
            });
        }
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
        let parting = records[0].0.shared_bits(records[records.len() - 1].0);
        let (low, high) = records.split_at(records.partition_point(|it| it.0.bit(parting) == 0));
        Self::of_fork(parting, [low, high].map(Self::over))
    }

    fn of_leaf(records: Arc<[(K, V)]>) -> Self {
        Self {
            count: records.len() as u32,
            parting: 0,
            digest: KnownDigest::default(),
            node: Node::Leaf(records),
        }
    }

    fn of_fork(parting: u8, halves: [Self; 2]) -> Self {
        let count = halves[0].count + halves[1].count;
        Self { count, parting, digest: KnownDigest::default(), node: Node::Fork(Arc::new(halves)) }
    }

    fn len(&self) -> usize {
        self.count as usize
    }

    fn lowest(&self) -> K {
        self.leaf(|_, _| 0).1[0].0
    }

    /// The leaf that these turns lead to, after the number of records before it. Each turn is given a fork's bit and its upper half.
    fn leaf(&self, side: impl Fn(u8, &Self) -> usize) -> (usize, &[(K, V)]) {
        let (mut before, mut tree) = (0, self);
        loop {
            match &tree.node {
                Node::Leaf(records) => return (before, records),
                Node::Fork(halves) => {
                    let side = side(tree.parting, &halves[1]);
                    (before, tree) = (before + side * halves[0].len(), &halves[side]);
                }
            }
        }
    }

    /// Adds or replaces a record, whose key shares so many bits with one in the leaf that it leads to.
    fn insert(&mut self, record: (K, V), shared_bits: u8, is_new: bool) {
        let key = record.0;
        match &mut self.node {
            Node::Leaf(records) => {
                let (lower, rest) = records.split_at(records.partition_point(|it| it.0 < key));
                let upper = &rest[usize::from(!is_new)..];
                let all = Arc::from_iter(lower.iter().chain([&record]).chain(upper).cloned());
                *self = if all.len() <= K::LEAF_RECORDS {
                    Self::of_leaf(all)
                } else {
                    Self::over(&all)
                };
            }
            Node::Fork(_) if shared_bits < self.parting => {
                let mut halves = [Self::over(&[record]), self.clone()];
                halves.rotate_left(key.bit(shared_bits));
                *self = Self::of_fork(shared_bits, halves);
            }
            Node::Fork(halves) => {
                Arc::make_mut(halves)[key.bit(self.parting)].insert(record, shared_bits, is_new);
                (self.count, self.digest) =
                    (self.count + u32::from(is_new), KnownDigest::default());
            }
        }
    }

    /// Takes out a record that it has, and that is not its only one.
    fn remove(&mut self, key: K) {
        let (side, is_large) = (key.bit(self.parting), self.len() > K::LEAF_RECORDS + 1);
        match &mut self.node {
            Node::Fork(halves) if is_large && halves[side].count == 1 => {
                *self = halves[1 - side].clone()
            }
            Node::Fork(halves) if is_large => {
                Arc::make_mut(halves)[side].remove(key);
                (self.count, self.digest) = (self.count - 1, KnownDigest::default());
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
                    Node::Fork(halves) => unseen.extend(halves.iter().rev()),
                }
            }
        });
        leaves.flatten()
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
    use tallyport_protocol::{OnceName, RequestId, decode, encode};

    use super::*;

    fn is_a_sorted_map<K>(changes: impl Iterator<Item = (K, Option<u8>)>)
    where
        K: Key + BorshSerialize + BorshDeserializeBounded + std::fmt::Debug,
    {
        let (mut records, mut map) = (Records::default(), BTreeMap::new());
        for (step, (key, value)) in changes.enumerate() {
            let (before, map_before, skipped) = (records.clone(), map.clone(), step % 12);
            Records::prefetch([(&before, key)].into_iter(), true);
            match value {
                Some(value) => {
                    records.insert(key, value);
                    map.insert(key, value);
                }
                None => assert_eq!(records.remove(key), map.remove(&key)),
            }
            assert_eq!([encode(&before), encode(&records)], [encode(&map_before), encode(&map)]);
            assert_eq!(
                (records.get(key), records.first()),
                (map.get(&key), map.keys().next().copied())
            );
            Records::hash_all([&records, &before].into_iter());
            assert_eq!(records.digest() == before.digest(), map == map_before);
            assert!(records.iter_after(skipped).copied().eq(map.clone().into_iter().skip(skipped)));
            assert_eq!(
                records.pruned::<u8>(key..=key, 1).root(),
                Some(records.digest().unwrap_or_default())
            );
            assert_eq!(records.count_up_to(key), map.range(..=key).count());
            assert_eq!(
                records.edits_since(&before),
                Vec::from_iter((map != map_before).then_some((key, value)))
            );
            let all = map.iter().map(|(&key, &it)| (key, Some(it)));
            assert_eq!(records.edits_since(&Records::default()), Vec::from_iter(all));
            let rebuilt: Records<K, u8> = decode(&encode(&map)).unwrap();
            assert_eq!(rebuilt.digest(), records.digest());
        }
    }

    proptest! {
        #[test]
        fn it_is_a_sorted_map_whose_digest_follows_from_its_records_alone(
            changes in vec(((0..3_u64, 0..12_u64, 0..4_u32), any::<Option<u8>>()), 0..200),
        ) {
            let id = |bits: u64, shift: u32| (u128::from(bits) << (40 * shift)).to_be_bytes();
            is_a_sorted_map(changes.iter().map(|&((first, second, shift), value)| {
                ((first, RequestId(id(second, shift))), value)
            }));
            is_a_sorted_map(changes.iter().map(|&((first, second, shift), value)| {
                (OnceName(id(first, shift)).line(second << (20 * shift)), value)
            }));
        }
    }

    #[test]
    fn a_list_with_a_repeated_key_is_refused() {
        assert!(decode::<Records<u64, u8>>(&encode(&vec![(7_u64, 0_u8); 9])).is_err());
    }
}
