//! What the command remembers between calls, in `DIR/client/`.
//!
//! - `heights.json` has the highest block that any call has seen of each shard. No later call
//!   accepts an older proof, so a read reflects every transfer seen committed before it.
//! - `sent/ID` has a signed request. It is on disk before it is first sent, so that whatever
//!   becomes of the call, the identical request can be asked after or sent again.
//! - `payrolls/NAME/` has all that was sent for a payroll, and what came of it.
//!
//! Any number of calls may use the folder at once.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyport::durable;
use tallyport_client::Heights;
use tallyport_protocol::{RequestId, SignedRequest, decode, encode};

/// How many of the latest requests stay on file.
const KEPT_REQUESTS: usize = 10_000;

/// The folder `DIR/client/`, which is created when there is first something to remember.
pub struct Memory {
    path: PathBuf,
}

impl Memory {
    pub fn new(path: PathBuf) -> Self {
        Self { path }
    }

    pub fn heights(&self) -> Result<Heights> {
        let path = self.heights_path();
        let Some(bytes) = read_if_there(&path)? else { return Ok(Heights::default()) };
        serde_json::from_slice(&bytes).with_context(|| format!("{} is damaged", path.display()))
    }

    /// Raises the heights on file to these. It lowers none.
    pub fn raise_heights(&self, seen: &Heights) -> Result<()> {
        let failure = || format!("cannot write {}", self.heights_path().display());
        fs::create_dir_all(&self.path).with_context(failure)?;
        let lock = File::open(&self.path).with_context(failure)?;
        lock.lock().with_context(failure)?;
        let known = self.heights()?;
        let mut heights = known.clone();
        heights.merge(seen);
        if heights != known {
            let bytes = serde_json::to_vec(&heights)?;
            durable::replace(&self.heights_path(), &bytes).with_context(failure)?;
        }
        Ok(())
    }

    /// Puts a request on file, and forgets the oldest beyond [`KEPT_REQUESTS`].
    pub fn keep(&self, signed: &SignedRequest) -> Result<()> {
        let path = self.request_path(signed.request.key.id);
        (self.make_room().and_then(|()| durable::replace(&path, &encode(signed))))
            .with_context(|| format!("cannot keep the request in {}", path.display()))
    }

    /// The request with this id, if it is on file.
    pub fn request(&self, id: RequestId) -> Result<Option<SignedRequest>> {
        let path = self.request_path(id);
        let signed = read_if_there(&path)?.map(|bytes| decode(&bytes)).transpose();
        signed.with_context(|| format!("{} is damaged", path.display()))
    }

    /// The folder of every payroll's record.
    pub fn payrolls(&self) -> Result<PathBuf> {
        self.folder("payrolls").with_context(|| format!("cannot write in {}", self.path.display()))
    }

    fn folder(&self, name: &str) -> io::Result<PathBuf> {
        let folder = self.path.join(name);
        durable::create_folder(&self.path)?;
        durable::create_folder(&folder)?;
        Ok(folder)
    }

    fn make_room(&self) -> io::Result<()> {
        let sent = self.folder("sent")?;
        let names = fs::read_dir(&sent)?.filter_map(|entry| Some(entry.ok()?.file_name()));
        let mut ids = Vec::<RequestId>::from_iter(names.filter_map(|n| n.to_str()?.parse().ok()));
        // Ids sort by their time.
        ids.sort_unstable();
        for &id in ids.iter().rev().skip(KEPT_REQUESTS - 1) {
            // Another call may have been first.
            let _ = fs::remove_file(self.request_path(id));
        }
        Ok(())
    }

    fn heights_path(&self) -> PathBuf {
        self.path.join("heights.json")
    }

    fn request_path(&self, id: RequestId) -> PathBuf {
        self.path.join("sent").join(id.to_string())
    }
}

pub fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}
