//! The highest block of each shard that any command, or the console, has seen in a folder.
//!
//! No later call accepts a proof below `client/heights.json`, so a read reflects every transfer seen
//! committed before it. Each shows the replicas `client/headers`, which has those blocks' certified headers.
//! This is every such client's [`Keeper`], so both are on disk before a command has any answer to print.
//! The amendments go first, to `network.toml`.

use std::{
    path::PathBuf,
    sync::{Arc, Once},
};

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tallyport::{durable, folder::NetworkFolder};
use tallyport_client::{Config, Heights, Keeper, Seen};
use tallyport_protocol::{Certified, decode, encode};
use tokio::task::spawn_blocking;

use crate::{
    answer::warn,
    memory::{Memory, read_if_there},
};

const HEIGHTS: &str = "heights.json";
const HEADERS: &str = "headers";

#[derive(Debug)]
pub struct Sightings {
    folder: NetworkFolder,
    /// It is held during a write.
    is_closed: Mutex<bool>,
    warning: Once,
}

/// Dropping it waits for a write that is under way and begins no other, so that a command leaves no draft behind.
pub struct Closing(pub Arc<Sightings>);

impl Drop for Closing {
    fn drop(&mut self) {
        *self.0.is_closed.lock() = true;
    }
}

impl Sightings {
    pub fn of(folder: &NetworkFolder) -> Arc<Self> {
        Arc::new(Self { folder: folder.clone(), is_closed: false.into(), warning: Once::new() })
    }

    /// The settings of a client that begins with these, and adds to them.
    pub fn config(self: &Arc<Self>) -> Result<Config> {
        let (heights, headers) = self.read()?;
        Ok(Config::kept_by(self.clone(), Seen::restored(self.folder.network(), heights, headers)))
    }

    /// In the reverse order of their writing. Headers that are damaged prove nothing, and are replaced.
    fn read(&self) -> Result<(Heights, Vec<Certified>)> {
        let headers = read_if_there(&self.path(HEADERS))?.and_then(|it| decode(&it).ok());
        let headers: Vec<Certified> = headers.unwrap_or_default();
        let path = self.path(HEIGHTS);
        let heights = read_if_there(&path)?.map(|it| serde_json::from_slice(&it)).transpose();
        let heights = heights.with_context(|| format!("{} is damaged", path.display()))?;
        if headers.iter().any(|it| it.header.epoch() > self.folder.network().epoch()) {
            // Another call has learnt more, and perhaps that a resume has undone what this one has seen.
            self.folder.reread_amendments()?;
        }
        Ok((heights.unwrap_or_default(), headers))
    }

    fn add(&self, seen: Seen) -> Result<()> {
        let folder = self.folder.client_path();
        let failure = || format!("cannot write {}", self.path(HEIGHTS).display());
        if !self.path(HEIGHTS).exists() {
            durable::create_folder(&folder).with_context(failure)?;
        }
        let _lock = Memory::new(folder).lock().with_context(failure)?;
        let ((heights, headers), network) = (self.read()?, self.folder.network());
        let mut all = Seen::restored(network, heights.clone(), headers.clone());
        all.merge(&Seen::restored(network, seen.heights, seen.headers.into_values()));
        if all.heights != heights {
            self.replace(HEIGHTS, &serde_json::to_vec(&all.heights)?)?;
        }
        if !all.headers.values().eq(&headers) {
            self.replace(HEADERS, &encode(&Vec::from_iter(all.headers.into_values())))?;
        }
        Ok(())
    }

    fn write(&self, seen: Seen) -> Result<()> {
        let is_closed = self.is_closed.lock();
        if *is_closed {
            return Ok(());
        }
        let amended = self.folder.save_amendments();
        if seen != Seen::default() {
            self.add(seen).context("a later call may accept a balance older than this answer")?;
        }
        amended
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.path(name);
        durable::replace(&path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.client_path().join(name)
    }
}

impl Keeper for Sightings {
    fn keep(self: Arc<Self>, seen: Seen) -> BoxFuture<'static, Result<(), String>> {
        let write = move || {
            let written = self.write(seen).map_err(|error| format!("{error:#}"));
            written.inspect_err(|fault| self.warning.call_once(|| warn(fault)))
        };
        spawn_blocking(write).map(|it| it.unwrap_or_else(|panic| Err(panic.to_string()))).boxed()
    }
}
