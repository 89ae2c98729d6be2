//! A list that is copied and hashed for every block, and seldom changes.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::Digest;

/// A clone shares the items, and their digest.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct SharedList<T: Clone>(Arc<Items<T>>);

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
struct Items<T> {
    list: Vec<T>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

impl<T: Clone> SharedList<T> {
    pub fn edit(&mut self) -> &mut Vec<T> {
        let items = Arc::make_mut(&mut self.0);
        items.digest.take();
        &mut items.list
    }

    /// What `hash` makes of the items. It is called once after each edit, so it must always be the same function.
    pub fn digest(&self, hash: fn(&[T]) -> Digest) -> Digest {
        *self.0.digest.get_or_init(|| hash(self))
    }
}

impl<T: Clone> Deref for SharedList<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0.list
    }
}

impl<T: Clone> FromIterator<T> for SharedList<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self(Arc::new(Items { list: Vec::from_iter(items), digest: OnceLock::new() }))
    }
}

impl<T: Clone> Default for SharedList<T> {
    fn default() -> Self {
        Self::from_iter([])
    }
}
