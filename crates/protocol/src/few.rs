//! Lists that are usually short.

use std::{io, ops};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use smallvec::{Array, SmallVec};

/// A list that needs no allocation for its first `N` items. It is encoded like any other list.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Short<T, const N: usize>(SmallVec<[T; N]>)
where
    [T; N]: Array<Item = T>;

/// One that usually has one item.
pub type Few<T> = Short<T, 1>;

impl<T, const N: usize> Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    /// Adds an item at the end.
    pub fn push(&mut self, item: T) {
        self.0.push(item);
    }

    /// Adds an item before the one at this place.
    pub fn insert(&mut self, place: usize, item: T) {
        self.0.insert(place, item);
    }

    /// Removes the item at this place.
    pub fn remove(&mut self, place: usize) -> T {
        self.0.remove(place)
    }

    /// Keeps only some items.
    pub fn retain(&mut self, mut keeps: impl FnMut(&T) -> bool) {
        self.0.retain(|item| keeps(item));
    }

    /// Removes the last item.
    pub fn pop(&mut self) -> Option<T> {
        self.0.pop()
    }

    /// Reads a list's length, and charges its items to the budget.
    pub(crate) fn read_count(reader: &mut impl io::Read, budget: &mut Budget) -> io::Result<usize> {
        let count = u32::deserialize_bounded_alloc(reader, budget)? as usize;
        if count > N {
            budget.charge_array::<T>(count.next_power_of_two())?;
        }
        Ok(count)
    }
}

impl<T, const N: usize> Default for Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T: Clone, const N: usize> Clone for Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    fn clone(&self) -> Self {
        let mut items = SmallVec::with_capacity(self.len());
        self.iter().for_each(|item| items.push(item.clone()));
        Self(items)
    }
}

impl<T, const N: usize> ops::Deref for Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T, const N: usize> ops::DerefMut for Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.0
    }
}

impl<'a, T, const N: usize> IntoIterator for &'a Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<T, const N: usize> FromIterator<T> for Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self(items.into_iter().collect())
    }
}

impl<T, const N: usize> From<Vec<T>> for Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    fn from(items: Vec<T>) -> Self {
        Self(items.into())
    }
}

impl<T: BorshSerialize, const N: usize> BorshSerialize for Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self[..].serialize(writer)
    }
}

impl<T: BorshDeserializeBounded, const N: usize> BorshDeserializeBounded for Short<T, N>
where
    [T; N]: Array<Item = T>,
{
    /// The list grows with the items that are really there, whatever its length claims.
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let mut items = Self::default();
        for _ in 0..Self::read_count(reader, budget)? {
            items.push(T::deserialize_bounded_alloc(reader, budget)?);
        }
        Ok(items)
    }
}
