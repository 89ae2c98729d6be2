//! A list with an item for each shard of a network that can grow.

use std::{
    ops::{Deref, DerefMut, Index, IndexMut, Range},
    sync::{Arc, OnceLock},
};

use crate::{Directory, ShardId};

type Make<T> = Arc<dyn Fn(ShardId) -> T + Send + Sync>;

/// An item for each shard, by the shard's index. That of an added shard is made when it is first asked for, so
/// it is there even if another thread has just moved the [network](crate::LiveNetwork) on.
///
/// It dereferences to the items that may have changed since they were made.
pub struct ByShard<T> {
    first: usize,
    items: Vec<T>,
    /// The items that have only been read.
    later: OnceLock<Box<Self>>,
    make: Make<T>,
}

impl<T> ByShard<T> {
    /// Makes the items of this directory's shards.
    pub fn new(directory: &Directory, make: impl Fn(ShardId) -> T + Send + Sync + 'static) -> Self {
        Self::of(0..directory.shards().len(), Arc::new(make))
    }

    fn of(shards: Range<usize>, make: Make<T>) -> Self {
        let items = shards.clone().map(|index| make(ShardId(index as u16))).collect();
        Self { first: shards.start, items, later: OnceLock::new(), make }
    }
}

impl<T> Index<usize> for ByShard<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.items.get(index - self.first).unwrap_or_else(|| {
            let shards = self.first + self.items.len()..index + 1;
            &self.later.get_or_init(|| Self::of(shards, self.make.clone()).into())[index]
        })
    }
}

impl<T> IndexMut<usize> for ByShard<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        if self.items.len() <= index {
            self.later.take();
            let added = Self::of(self.items.len()..index + 1, self.make.clone());
            self.items.extend(added.items);
        }
        &mut self.items[index]
    }
}

impl<T> Deref for ByShard<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<T> DerefMut for ByShard<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_added_shards_item_is_made_on_demand_and_keeps_its_changes() {
        let mut list = ByShard::of(0..2, Arc::new(|shard: ShardId| shard.0));
        assert_eq!([list[1], list[3], list[2], list[5]], [1, 3, 2, 5]);
        list[3] += 10;
        assert_eq!([list[3], list[4]], [13, 4]);
        assert_eq!(*list, [0, 1, 2, 13]);
    }
}
