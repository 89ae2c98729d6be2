//! A list of a network's members, which each epoch shares with the one before.
//!
//! Every program keeps a [`Directory`](crate::Directory) for each epoch, and an amendment changes few of its lines.
//! So a list is in pages, and a page is copied only when it is written. A read costs one more pointer than a `Vec`'s.

use std::{
    io,
    iter::FlatMap,
    ops::{Index, IndexMut},
    slice,
    sync::Arc,
};

use borsh::BorshSerialize;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const PAGE_ITEMS: usize = 64;

/// A list whose clones share what neither has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster<T> {
    /// None is empty, and all but the last are full.
    pages: Vec<Arc<[T]>>,
}

type Iter<'a, T> =
    FlatMap<slice::Iter<'a, Arc<[T]>>, slice::Iter<'a, T>, fn(&Arc<[T]>) -> slice::Iter<'_, T>>;

impl<T> Default for Roster<T> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<T> Roster<T> {
    /// How many it lists.
    pub fn len(&self) -> usize {
        self.pages.split_last().map_or(0, |(last, full)| full.len() * PAGE_ITEMS + last.len())
    }

    /// Whether it lists none.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The one at this place, if there is any.
    pub fn get(&self, place: usize) -> Option<&T> {
        self.pages.get(place / PAGE_ITEMS)?.get(place % PAGE_ITEMS)
    }

    /// All, in order.
    pub fn iter(&self) -> Iter<'_, T> {
        self.pages.iter().flat_map(|page| page.iter())
    }
}

impl<T: Clone> Roster<T> {
    /// All, in order. None of those that it reaches is shared afterwards.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.pages.iter_mut().flat_map(Arc::make_mut)
    }

    /// Adds one at the end.
    pub fn push(&mut self, item: T) {
        let last = self.pages.pop_if(|page| page.len() < PAGE_ITEMS).unwrap_or_default();
        self.pages.push(last.iter().cloned().chain([item]).collect());
    }

    /// Keeps only the first `count`.
    pub fn truncate(&mut self, count: usize) {
        *self = self.iter().take(count).cloned().collect();
    }

    /// Exchanges two.
    pub fn swap(&mut self, one: usize, other: usize) {
        (self[one], self[other]) = (self[other].clone(), self[one].clone());
    }
}

impl<T: Clone> FromIterator<T> for Roster<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self { pages: Vec::from_iter(items).chunks(PAGE_ITEMS).map(Arc::from).collect() }
    }
}

impl<'a, T> IntoIterator for &'a Roster<T> {
    type Item = &'a T;
    type IntoIter = Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<T> Index<usize> for Roster<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        &self.pages[place / PAGE_ITEMS][place % PAGE_ITEMS]
    }
}

impl<T: Clone> IndexMut<usize> for Roster<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        &mut Arc::make_mut(&mut self.pages[place / PAGE_ITEMS])[place % PAGE_ITEMS]
    }
}

impl<T: BorshSerialize> BorshSerialize for Roster<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&Vec::from_iter(self), writer)
    }
}

impl<T: Serialize> Serialize for Roster<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self)
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for Roster<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_vec_and_no_change_reaches_a_clone() {
        let (mut roster, mut list, mut past) = (Roster::from_iter([]), Vec::new(), Vec::new());
        for number in 0..3 * PAGE_ITEMS {
            past.push((roster.clone(), list.clone()));
            roster.push(number);
            list.push(number);
            roster.swap(number, number / 3);
            list.swap(number, number / 3);
        }
        for (roster, list) in past {
            assert!(roster.iter().eq(&list) && roster.len() == list.len());
            assert!((0..list.len() + 2).all(|place| roster.get(place) == list.get(place)));
            assert_eq!(roster, Roster::from_iter(list));
        }
    }
}
