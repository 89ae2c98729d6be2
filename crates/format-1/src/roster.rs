//! A sorted map that is copied once for every block, and so lies in one piece.

use std::{io, iter};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

type Run<K, V> = Vec<(K, Option<V>)>;

pub struct Roster<K, V> {
    inherited: Run<K, V>,
    inserted: Run<K, V>,
}

impl<K: Copy + Ord, V> Roster<K, V> {
    pub(crate) fn new() -> Self {
        Self { inherited: Run::new(), inserted: Run::new() }
    }

    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        let mut runs = [&self.inherited, &self.inserted].into_iter();
        runs.find_map(|run| Some(&run[search(run, key).ok()?].1))?.as_ref()
    }

    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.slot(key)?.as_mut()
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        self.slot(key)?.take()
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        if let Some(slot) = self.slot(&key) {
            *slot = Some(value);
        } else if let Err(index) = search(&self.inserted, &key) {
            self.inserted.insert(index, (key, Some(value)));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let (mut old, mut new) = (&self.inherited[..], &self.inserted[..]);
        let merged = iter::from_fn(move || match (old, new) {
            ([a, ..], [b, ..]) if b.0 < a.0 => new.split_off_first(),
            _ => old.split_off_first().or_else(|| new.split_off_first()),
        });
        merged.filter_map(|(key, value)| Some((key, value.as_ref()?)))
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub(crate) fn len(&self) -> usize {
        self.iter().count()
    }

    fn slot(&mut self, key: &K) -> Option<&mut Option<V>> {
        let mut runs = [&mut self.inherited, &mut self.inserted].into_iter();
        runs.find_map(|run| search(run, key).ok().map(|index| &mut run[index].1))
    }
}

fn search<K: Copy + Ord, V>(run: &Run<K, V>, key: &K) -> Result<usize, usize> {
    run.binary_search_by_key(key, |entry| entry.0)
}

impl<K: Copy + Ord, V: Clone> Clone for Roster<K, V> {
    fn clone(&self) -> Self {
        let mut inherited = Run::with_capacity(self.inherited.len() + self.inserted.len());
        inherited.extend(self.iter().map(|(key, value)| (*key, Some(value.clone()))));
        // A block usually inserts about as many as its parent did.
        Self { inherited, inserted: Run::with_capacity(self.inserted.len() * 3 / 2) }
    }
}

impl<K: Copy + Ord + BorshSerialize, V: BorshSerialize> BorshSerialize for Roster<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl<K: Ord + BorshDeserializeBounded, V: BorshDeserializeBounded> BorshDeserializeBounded
    for Roster<K, V>
{
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let entries = Vec::<(K, V)>::deserialize_bounded_alloc(reader, budget)?;
        if !entries.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the keys do not ascend"));
        }
        let inherited = entries.into_iter().map(|(key, value)| (key, Some(value))).collect();
        Ok(Self { inherited, inserted: Run::new() })
    }
}
