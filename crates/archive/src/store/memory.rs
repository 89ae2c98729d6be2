//! A store for tests and the simulator.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::{Mutex, MutexGuard};

use super::{Reply, Store, StoreFailure};

/// A [`Store`] in memory, which answers at once. Clones share it.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<BTreeMap<String, Bytes>>>);

impl MemoryStore {
    /// Its objects, to look at or to damage.
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock()
    }

    fn reply<T>(
        &self,
        name: &str,
        act: impl FnOnce(&mut BTreeMap<String, Bytes>, String) -> T + Send + 'static,
    ) -> Reply<T> {
        let (store, name) = (self.clone(), name.to_owned());
        async move { Ok(act(&mut store.objects(), name)) }.boxed()
    }
}

impl Store for MemoryStore {
    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        self.reply(name, move |objects, name| {
            let bytes = objects.get(&name)?;
            let within = |offset: u64| offset.min(bytes.len() as u64) as usize;
            Some(bytes.slice(within(range.start)..within(range.end)))
        })
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        self.reply(name, |objects, name| _ = objects.insert(name, bytes))
    }

    fn delete(&self, name: &str) -> Reply<()> {
        self.reply(name, |objects, name| _ = objects.remove(&name))
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        let (objects, prefix) = (self.objects(), format!("{}/", folder.trim_end_matches('/')));
        let under = objects.iter().filter(|(name, _)| prefix == "/" || name.starts_with(&prefix));
        let listed = under.map(|(name, bytes)| Ok((name.clone(), bytes.len() as u64)));
        stream::iter(Vec::from_iter(listed)).boxed()
    }
}
