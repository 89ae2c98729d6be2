//! A list that usually has one item.

use std::{io, ops};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use smallvec::SmallVec;

/// A list that needs no allocation for its first item. It is encoded like any other list.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Few<T>(SmallVec<[T; 1]>);

impl<T> Few<T> {
    /// Adds an item at the end.
    pub fn push(&mut self, item: T) {
        self.0.push(item);
    }

    /// Removes the last item.
    pub fn pop(&mut self) -> Option<T> {
        self.0.pop()
    }

    /// Reads a list's length, and charges its items to the budget.
    pub(crate) fn read_count(reader: &mut impl io::Read, budget: &mut Budget) -> io::Result<usize> {
        let count = u32::deserialize_bounded_alloc(reader, budget)? as usize;
        if count > 1 {
            budget.charge_array::<T>(count.next_power_of_two())?;
        }
        Ok(count)
    }
}

impl<T> Default for Few<T> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T: Clone> Clone for Few<T> {
    fn clone(&self) -> Self {
        match &self[..] {
            [only] => Self(SmallVec::from_buf([only.clone()])),
            _ => Self(self.0.clone()),
        }
    }
}

impl<T> ops::Deref for Few<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T> ops::DerefMut for Few<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.0
    }
}

impl<'a, T> IntoIterator for &'a Few<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<T> FromIterator<T> for Few<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self(items.into_iter().collect())
    }
}

impl<T> From<Vec<T>> for Few<T> {
    fn from(items: Vec<T>) -> Self {
        Self(items.into())
    }
}

impl<T: BorshSerialize> BorshSerialize for Few<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self[..].serialize(writer)
    }
}

impl<T: BorshDeserializeBounded> BorshDeserializeBounded for Few<T> {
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
