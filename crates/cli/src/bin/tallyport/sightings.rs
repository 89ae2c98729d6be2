//! The highest block of each shard that any command, or the console, has seen in a folder.
//!
//! No later call accepts a proof below `client/heights.json`, so a read reflects every transfer seen
//! committed before it. Each shows the replicas `client/headers`, which has those blocks' certified headers.
//! This is every such client's [`Keeper`], so both are on disk before a command has any answer to print.
//! The amendments go first, to `network.toml`. `client/network-id` says which network's blocks they are.
//!
//! Those two files are replaced under the folder's lock, whose holder may be paused. A call that cannot get its turn
//! leaves a *note* instead, `client/headers-note-ID`. Every call reads the notes too, and the next to write takes them in.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
    sync::{Arc, Once},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tallyport::{durable, folder::NetworkFolder};
use tallyport_client::{Config, Heights, Keeper, Seen, format_mark};
use tallyport_protocol::{Certified, ShardId, decode, encode};
use tokio::task::spawn_blocking;

use crate::{answer::warn, memory::read_if_there};

const HEIGHTS: &str = "heights.json";
const HEADERS: &str = "headers";
const NETWORK_ID: &str = "network-id";
const NOTE: &str = "headers-note-";
const DRAFT: &str = ".tmp-seen-";

/// How often a call tries to replace the files, and how long it waits for the lock each time.
const TRIES: usize = 3;
const LOCK_PATIENCE: Duration = Duration::from_millis(30);

/// What the folder had at one reading.
struct OnFile {
    files: (Heights, Vec<Certified>),
    notes: Vec<PathBuf>,
    /// All of that together.
    seen: Seen,
}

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
        Ok(Config::kept_by(self.clone(), self.read_all()?.seen))
    }

    /// A note goes only once the files or a later note have all of it. So the notes are read first, and again if one has gone.
    fn read_all(&self) -> Result<OnFile> {
        let (notes, contents) = loop {
            let notes = self.list(NOTE).context("cannot list what earlier calls have seen")?;
            let contents = notes.iter().map(|it| read_if_there(it));
            if let Some(contents) = contents.collect::<Result<Option<Vec<_>>>>()? {
                break (notes, contents);
            }
        };
        let files = self.read()?;
        let mut parts = vec![files.clone()];
        for (path, bytes) in notes.iter().zip(contents) {
            let (heights, headers): (Vec<(ShardId, u64)>, _) =
                decode(&bytes).with_context(|| format!("{} is damaged", path.display()))?;
            parts.push((Heights::from_iter(heights), headers));
        }
        let mut headers = parts.iter().flat_map(|(_, headers)| headers);
        if headers.any(|it| it.header.epoch() > self.folder.network().epoch()) {
            // Another call has learnt more, and perhaps that a resume has undone what this one has seen.
            self.folder.reread_amendments()?;
        }
        let mut seen = Seen::default();
        for (heights, headers) in parts {
            seen.merge(&Seen::restored(self.folder.network(), heights, headers));
        }
        Ok(OnFile { files, notes, seen })
    }

    /// The same, with what this call has seen.
    fn read_with(&self, seen: &Seen) -> Result<OnFile> {
        let (mut all, headers) = (self.read_all()?, seen.headers.values().cloned());
        all.seen.merge(&Seen::restored(self.folder.network(), seen.heights.clone(), headers));
        Ok(all)
    }

    fn list(&self, prefix: &str) -> Result<Vec<PathBuf>> {
        let files = match fs::read_dir(self.folder.client_path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            files => files?.collect::<Result<Vec<_>, _>>()?,
        };
        let found = files.iter().filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
        Ok(found.map(|it| it.path()).collect())
    }

    /// In the reverse order of their writing. Headers that are damaged prove nothing, and are replaced.
    fn read(&self) -> Result<(Heights, Vec<Certified>)> {
        let headers = read_if_there(&self.path(HEADERS))?.and_then(|it| decode(&it).ok());
        let headers: Vec<Certified> = headers.unwrap_or_default();
        let path = self.path(HEIGHTS);
        let heights = read_if_there(&path)?.map(|it| serde_json::from_slice(&it)).transpose();
        let heights = heights.with_context(|| format!("{} is damaged", path.display()))?;
        Ok((heights.unwrap_or_default(), headers))
    }

    fn add(&self, seen: Seen) -> Result<()> {
        let folder = self.folder.client_path();
        let failure = || format!("cannot write {}", self.path(HEIGHTS).display());
        if !self.path(HEIGHTS).exists() {
            durable::create_folder(&folder).with_context(failure)?;
        }
        format_mark::put(&folder, self.folder.network().format());
        self.add_or_note(&seen).with_context(failure)
    }

    fn add_or_note(&self, seen: &Seen) -> Result<()> {
        let forget = |notes: &[PathBuf]| notes.iter().for_each(|it| _ = fs::remove_file(it));
        for _ in 0..TRIES {
            let all = self.read_with(seen)?;
            if self.try_to_replace(&all)? {
                forget(&all.notes);
                return Ok(());
            }
        }
        let all = self.read_with(seen)?;
        self.leave_note(all.seen)?;
        forget(&all.notes);
        Ok(())
    }

    fn leave_note(&self, Seen { heights, headers }: Seen) -> Result<()> {
        durable::create_if_missing(&self.path(NETWORK_ID), &self.folder.network().id().0)?;
        let bytes = encode(&(Vec::from_iter(heights.iter()), Vec::from_iter(headers.values())));
        let name = format!("{NOTE}{:032x}", rand::random::<u128>());
        Ok(durable::replace(&self.path(&name), &bytes)?)
    }

    /// Returns false if another call keeps the lock, or has come in between. Nothing is synced under the lock.
    fn try_to_replace(&self, on_file: &OnFile) -> Result<bool> {
        let (OnFile { files: before, notes, seen: all }, network) =
            (on_file, self.folder.network());
        let headers = Vec::from_iter(all.headers.values().cloned());
        let mut drafts = Vec::new();
        for (name, is_new, bytes) in [
            (NETWORK_ID, !self.path(NETWORK_ID).exists(), network.id().0.to_vec()),
            (HEIGHTS, all.heights != before.0, serde_json::to_vec(&all.heights)?),
            (HEADERS, headers != before.1, encode(&headers)),
        ] {
            if is_new {
                let mut draft = durable::Draft::with_prefix(&self.folder.client_path(), DRAFT)?;
                draft.write_all(&bytes)?;
                draft.sync()?;
                drafts.push((draft, self.path(name)));
            }
        }
        if !drafts.is_empty() || !notes.is_empty() {
            let lock = File::open(self.folder.client_path())?;
            match durable::lock_within(&lock, LOCK_PATIENCE) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                locked => locked?,
            }
            // The first reading keeps a call that has lost its turn from spoiling another's.
            if self.read()? != *before {
                return Ok(false);
            }
            self.remove_drafts(&Vec::from_iter(drafts.iter().map(|(it, _)| it.path())))?;
            if self.read()? != *before {
                return Ok(false);
            }
            match drafts.into_iter().try_for_each(|(draft, path)| draft.rename(&path)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
                renamed => renamed?,
            }
        }
        // Even with nothing new, since whoever wrote it may not have got this far.
        durable::sync_folder_of(&self.path(HEIGHTS))?;
        Ok(true)
    }

    /// Removes every other call's drafts, which are outdated, or were left by a call that was killed.
    fn remove_drafts(&self, own: &[&Path]) -> Result<()> {
        let is_foreign = |path: &PathBuf| own.iter().all(|it| it.file_name() != path.file_name());
        for path in self.list(DRAFT)?.into_iter().filter(is_foreign) {
            match fs::remove_file(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed?,
            }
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
