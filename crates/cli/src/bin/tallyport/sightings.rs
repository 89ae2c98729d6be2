//! The highest block of each shard that any command, or the console, has seen in a folder.
//!
//! No later call accepts a proof below `client/heights.json`, so a read reflects every transfer seen
//! committed before it. Each shows the replicas `client/headers`, which has those blocks' certified headers.
//! This is every such client's [`Keeper`], so both are on disk before a command has any answer to print.
//! The amendments go first, to `network.toml`. `client/network-id` says which network's blocks they are.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, Once},
};

use anyhow::{Context, Result, ensure};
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
const NETWORK_ID: &str = "network-id";

const UNLOCKED_TRIES: usize = 3;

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
        let folder = &self.0.folder;
        // Its advice to run the command again is not for one that may have paid.
        if folder.live_network().take_dispute() && folder.follow().is_err() {
            warn("this call went by an amendment that the council has abandoned");
        }
    }
}

impl Sightings {
    pub fn of(folder: &NetworkFolder) -> Arc<Self> {
        Arc::new(Self { folder: folder.clone(), is_closed: false.into(), warning: Once::new() })
    }

    /// The settings of a client that begins with these, and adds to them.
    pub fn config(self: &Arc<Self>) -> Result<Config> {
        let id = read_if_there(&self.path(NETWORK_ID))?;
        ensure!(
            id.is_none_or(|it| it == self.folder.network().id().0),
            "{} has what was seen and sent on another network, so move it away",
            self.folder.client_path().display()
        );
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
        // A call may be paused at any moment, so it syncs under the folder's lock only if others keep overtaking it.
        let lock = || Memory::new(folder.clone()).lock();
        for _ in 0..UNLOCKED_TRIES {
            if self.try_to_add(&seen, lock).with_context(failure)? {
                return Ok(());
            }
        }
        let _lock = lock().with_context(failure)?;
        while !self.try_to_add(&seen, || Ok(())).with_context(failure)? {}
        Ok(())
    }

    /// Returns false if another call has changed the files before `lock` was had.
    fn try_to_add<L>(&self, seen: &Seen, lock: impl Fn() -> io::Result<L>) -> Result<bool> {
        let (before, network) = (self.read()?, self.folder.network());
        let mut all = Seen::restored(network, before.0.clone(), before.1.clone());
        all.merge(&Seen::restored(network, seen.heights.clone(), seen.headers.values().cloned()));
        let headers = Vec::from_iter(all.headers.into_values());
        let mut drafts = Vec::new();
        for (name, is_new, bytes) in [
            (NETWORK_ID, !self.path(NETWORK_ID).exists(), network.id().0.to_vec()),
            (HEIGHTS, all.heights != before.0, serde_json::to_vec(&all.heights)?),
            (HEADERS, headers != before.1, encode(&headers)),
        ] {
            if is_new {
                let draft = durable::draft_of(&self.path(name), &bytes)?;
                draft.sync()?;
                drafts.push((draft, self.path(name)));
            }
        }
        if !drafts.is_empty() {
            let _lock = lock()?;
            if self.read()? != before {
                return Ok(false);
            }
            drafts.into_iter().try_for_each(|(draft, path)| draft.rename(&path))?;
        }
        // Even with nothing new, since whoever wrote it may not have got this far.
        durable::sync_folder_of(&self.path(HEIGHTS))?;
        Ok(true)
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
