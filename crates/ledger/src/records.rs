//! A sorted map under one digest, for what is too much to copy or to hash in every block.
//!
//! It is a binary trie over its keys' bits. Up to [`LEAF_RECORDS`] records make a leaf, and more are parted at the first
//! bit in which their keys differ. So its shape and its digest follow from its records alone, whatever their order of
//! coming and going, and no choice of keys makes it deeper than a key has bits.
//!
//! A change copies one path. So a draft shares all else with its parent, and hashes only the nodes that it has made.

use std::{
    collections::BTreeMap,
    io, iter, mem,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{Digest, OnceKey, PrunedTree, RECORDS, RequestId, merkle};

const LEAF_RECORDS: usize = 8;

/// A string of bits, in whose order it sorts.
pub trait Key: Copy + Ord {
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
pub struct Records<K, V>(Tree<K, V>);

type Tree<K, V> = Option<Arc<Node<K, V>>>;

struct Node<K, V> {
    lowest: K,
    count: usize,
    below: Below<K, V>,
    digest: OnceLock<Digest>,
}

enum Below<K, V> {
    /// Ascending, and never empty.
    Leaf(Box<[(K, V)]>),
    Fork([Arc<Node<K, V>>; 2]),
}

impl<K, V> Default for Records<K, V> {
    fn default() -> Self {
        Self(None)
    }
}

impl<K: Key, V: Clone> Records<K, V> {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |root| root.count)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The record with this key.
    pub fn get(&self, key: K) -> Option<&V> {
        let mut node = self.0.as_ref()?;
        loop {
            match &node.below {
                Below::Leaf(records) => {
                    return records.iter().find(|it| it.0 == key).map(|it| &it.1);
                }
                Below::Fork(halves) => node = &halves[usize::from(halves[1].lowest <= key)],
            }
        }
    }

    /// The lowest key.
    pub fn first(&self) -> Option<K> {
        self.0.as_ref().map(|root| root.lowest)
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
        let (mut count, mut next) = (0, self.0.as_ref());
        while let Some(node) = next {
            (count, next) = match &node.below {
                Below::Leaf(records) => (count + records.partition_point(|it| it.0 <= key), None),
                Below::Fork([low, high]) if high.lowest <= key => (count + low.count, Some(high)),
                Below::Fork([low, _]) => (count, Some(low)),
            };
        }
        count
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
                [Some(old), Some(new)] if Arc::ptr_eq(old, new) => {
                    unseen.iter_mut().for_each(|it| _ = it.pop());
                    continue;
                }
                // The one that begins lower, or else the larger, cannot be the next that they share.
                [Some(old), Some(new)] => {
                    usize::from((new.lowest, old.count) < (old.lowest, new.count))
                }
                [old, _] => usize::from(old.is_none()),
            };
            match &unseen[side].pop().expect("that side has a node").below {
                Below::Fork([low, high]) => unseen[side].extend([high, low]),
                Below::Leaf(records) => {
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
        self.0 = match &self.0 {
            Some(root) => root.with(key, Some(value)),
            None => Node::over(&[(key, value)]),
        };
    }

    /// Takes a record out.
    pub fn remove(&mut self, key: K) -> Option<V> {
        let value = self.get(key)?.clone();
        self.0 = self.0.as_ref()?.with(key, None);
        Some(value)
    }
}

impl<K: BorshSerialize, V: BorshSerialize> Records<K, V> {
    /// Commits to all of them, if there are any.
    pub fn digest(&self) -> Option<Digest> {
        self.0.as_deref().map(Node::digest)
    }
}

impl<K: Key + BorshSerialize, V: Clone + BorshSerialize> Records<K, V> {
    /// The tree with only the leaves that prove the records of a range, or its first `most` or so.
    pub fn pruned(&self, range: RangeInclusive<K>, most: usize) -> PrunedTree<K, V> {
        let mut tree = PrunedTree { before: Vec::new(), leaves: Vec::new(), after: Vec::new() };
        let mut unseen = Vec::from_iter(self.0.as_deref().map(|root| (0, root)));
        let (mut count, mut is_done) = (0, false);
        while let Some((depth, node)) = unseen.pop() {
            match &node.below {
                _ if is_done => tree.after.push((depth, node.digest())),
                _ if unseen.last().is_some_and(|(_, next)| next.lowest <= *range.start()) => {
                    tree.before.push((depth, node.digest()));
                }
                Below::Fork([low, high]) => unseen.extend([(depth + 1, &**high), (depth + 1, low)]),
                Below::Leaf(records) => {
                    count += records.iter().filter(|it| range.contains(&it.0)).count();
                    is_done = count >= most || records.iter().any(|it| it.0 >= *range.end());
                    tree.leaves.push((depth, records.to_vec()));
                }
            }
        }
        tree
    }
}

impl<K: Key, V: Clone> Node<K, V> {
    fn new(lowest: K, count: usize, below: Below<K, V>) -> Arc<Self> {
        Arc::new(Self { lowest, count, below, digest: OnceLock::new() })
    }

    /// The tree over records that ascend.
    fn over(records: &[(K, V)]) -> Tree<K, V> {
        let (lowest, highest) = (records.first()?.0, records.last()?.0);
        if records.len() <= LEAF_RECORDS {
            return Some(Self::new(lowest, records.len(), Below::Leaf(records.into())));
        }
        let is_low = |it: &(K, V)| lowest.shared_bits(it.0) > lowest.shared_bits(highest);
        let (low, high) = records.split_at(records.partition_point(is_low));
        Self::join(Self::over(low), Self::over(high))
    }

    /// The tree over two whose keys part at one bit.
    fn join(low: Tree<K, V>, high: Tree<K, V>) -> Tree<K, V> {
        match (low, high) {
            (Some(low), Some(high)) if low.count + high.count <= LEAF_RECORDS => {
                Self::over(&Vec::from_iter(low.records(0).chain(high.records(0)).cloned()))
            }
            (Some(low), Some(high)) => {
                Some(Self::new(low.lowest, low.count + high.count, Below::Fork([low, high])))
            }
            (low, high) => low.or(high),
        }
    }

    /// This tree, but that a key has this record or none.
    fn with(self: &Arc<Self>, key: K, value: Option<V>) -> Tree<K, V> {
        let [low, high] = match &self.below {
            Below::Fork(halves) => halves,
            Below::Leaf(records) => {
                let others = records.iter().filter(|it| it.0 != key).cloned();
                let mut records = Vec::from_iter(others.chain(value.map(|it| (key, it))));
                records.sort_by_key(|it| it.0);
                return Self::over(&records);
            }
        };
        let parting = low.lowest.shared_bits(high.lowest);
        if key.shared_bits(low.lowest) > parting {
            Self::join(low.with(key, value), Some(high.clone()))
        } else if key.shared_bits(high.lowest) > parting {
            Self::join(Some(low.clone()), high.with(key, value))
        } else {
            let (old, new) = (Some(self.clone()), Self::over(value.map(|it| (key, it)).as_slice()));
            if key < self.lowest { Self::join(new, old) } else { Self::join(old, new) }
        }
    }

    /// Its records, but for the first `skipped`.
    fn records(&self, mut skipped: usize) -> impl Iterator<Item = &(K, V)> {
        let mut unseen = vec![self];
        let leaves = iter::from_fn(move || {
            loop {
                let node = unseen.pop()?;
                match &node.below {
                    _ if node.count <= skipped => skipped -= node.count,
                    Below::Leaf(records) => return Some(&records[mem::take(&mut skipped)..]),
                    Below::Fork([low, high]) => unseen.extend([&**high, &**low]),
                }
            }
        });
        leaves.flatten()
    }
}

impl<K: BorshSerialize, V: BorshSerialize> Node<K, V> {
    fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| match &self.below {
            Below::Leaf(records) => RECORDS.hash(records),
            Below::Fork([low, high]) => merkle::parent(&low.digest(), &high.digest()),
        })
    }
}

impl<K: Key, V: Clone> FromIterator<(K, V)> for Records<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(records: I) -> Self {
        Self(Node::over(&Vec::from_iter(BTreeMap::from_iter(records))))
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
        Ok(Self(Node::over(&records)))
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
                assert_eq!(records.pruned(key..=key, 1).root(), Some(records.digest().unwrap_or_default()));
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
