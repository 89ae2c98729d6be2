//! What the command remembers between calls, in `DIR/client/`.
//!
//! - `heights.json` and `headers` have the [highest blocks](crate::sightings) that any call has seen.
//! - `sent/ID` has a signed request. It is on disk before it is first sent, so that whatever
//!   becomes of the call, the identical request can be asked after or sent again. If one key is used
//!   with further bodies, or by further cooperatives, those are in `sent/ID.1`, `sent/ID.2` and so on.
//! - `payrolls/NAME/` has all that was sent for a payroll, and what came of it.
//!
//! Any number of calls may use the folder at once, and one that is paused holds up no other.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use tallyport::durable;
use tallyport_client::format_mark;
use tallyport_protocol::{RequestId, SignedRequest, decode, encode};

use crate::filed::Filed;

/// How many of the latest requests stay on file.
const KEPT_REQUESTS: usize = 10_000;

/// How long the holder of the folder's lock is waited for, before it is taken to be paused.
pub const HOLDER_PATIENCE: Duration = Duration::from_millis(500);

/// The folder `DIR/client/`, which is created when there is first something to remember.
pub struct Memory {
    path: PathBuf,
}

impl Memory {
    pub fn new(path: PathBuf) -> Self {
        Self { path }
    }

    /// Puts a request on file, and forgets the oldest ids beyond [`KEPT_REQUESTS`].
    pub fn keep(&self, signed: &SignedRequest) -> Result<()> {
        self.keep_within(signed, HOLDER_PATIENCE)
    }

    fn keep_within(&self, signed: &SignedRequest, patience: Duration) -> Result<()> {
        let failure = || format!("cannot keep the request in {}", self.path.display());
        let (id, bytes) = (signed.request.key.id, encode(&Filed::from(signed.clone())));
        let mut copies = 1;
        // Another call may take a place first.
        loop {
            let filed = self.places(id)?;
            if filed.is_empty() {
                self.make_room().with_context(failure)?;
            }
            let path = self.request_path(id, filed.len());
            if filed.iter().filter(|it| it.request.action == signed.request.action).count()
                >= copies
            {
                return durable::sync_folder_of(&path).with_context(failure);
            }
            durable::create_if_missing(&path, &bytes).with_context(failure)?;
            // A command of 0.2.0 that has the lock may have chosen the same place, and will replace that one file.
            if copies == 1
                && File::open(&self.path)
                    .and_then(|it| durable::lock_within(&it, patience))
                    .is_err()
            {
                copies = 2;
            }
        }
    }

    /// The requests with this id that are on file, one for each body.
    pub fn requests(&self, id: RequestId) -> Result<Vec<SignedRequest>> {
        let mut requests = Vec::<SignedRequest>::new();
        for filed in self.places(id)? {
            if requests.iter().all(|it| it.request != filed.request) {
                requests.push(filed);
            }
        }
        Ok(requests)
    }

    /// What each file of this id has.
    fn places(&self, id: RequestId) -> Result<Vec<SignedRequest>> {
        let mut requests = Vec::new();
        loop {
            let path = self.request_path(id, requests.len());
            let Some(bytes) = read_if_there(&path)? else { return Ok(requests) };
            let filed: Filed =
                decode(&bytes).with_context(|| format!("{} is damaged", path.display()))?;
            requests.push(filed.signed());
        }
    }

    /// The folder of every payroll's record.
    pub fn payrolls(&self) -> Result<PathBuf> {
        self.folder("payrolls").with_context(|| format!("cannot write in {}", self.path.display()))
    }

    /// Whether a payroll has been run here under this key.
    pub fn has_payroll(&self, key: RequestId) -> bool {
        self.path.join("payrolls").join(key.to_string()).exists()
    }

    fn folder(&self, name: &str) -> io::Result<PathBuf> {
        let folder = self.path.join(name);
        durable::create_folder(&self.path)?;
        format_mark::put(&self.path);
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
            let paths = (0..).map(|place| self.request_path(id, place));
            // The last goes first, so that a crash leaves no gap.
            for path in Vec::from_iter(paths.take_while(|path| path.exists())).iter().rev() {
                let _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    fn request_path(&self, id: RequestId, place: usize) -> PathBuf {
        let name = if place == 0 { id.to_string() } else { format!("{id}.{place}") };
        self.path.join("sent").join(name)
    }
}

pub fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tallyport_protocol::{Action, CooperativeId, Request, Transfer};

    use super::*;

    fn two_bodies() -> [SignedRequest; 2] {
        ["own", "other"].map(|it| {
            let action = Action::Transfer(Transfer { reference: it.into(), ..Default::default() });
            SignedRequest::new(
                Request::new(CooperativeId(5), RequestId([1; 16]), 1, action),
                Default::default(),
            )
        })
    }

    #[test]
    fn a_request_stays_on_file_if_a_paused_holder_takes_its_place_later() {
        let ([own, other], folder) = (two_bodies(), tempfile::tempdir().unwrap());
        let (memory, id) = (Memory::new(folder.path().into()), own.request.key.id);
        let lock = File::open(&folder).unwrap();
        lock.lock().unwrap();
        memory.keep_within(&own, Duration::ZERO).unwrap();
        assert_eq!(memory.requests(id).unwrap().len(), 1);
        durable::replace(&memory.request_path(id, 0), &encode(&Filed::from(other))).unwrap();
        assert_eq!(memory.requests(id).unwrap().len(), 2);
    }

    #[test]
    fn a_request_is_filed_again_if_the_locks_holder_takes_its_place() {
        let [own, other] = two_bodies();
        let folder = tempfile::tempdir().unwrap();
        let (memory, id) = (Memory::new(folder.path().into()), own.request.key.id);
        let (path, lock) = (memory.request_path(id, 0), File::open(&folder).unwrap());
        lock.lock().unwrap();
        thread::scope(|scope| {
            scope.spawn(|| memory.keep_within(&own, Duration::from_secs(600)).unwrap());
            while !path.exists() {
                thread::sleep(Duration::from_millis(200));
            }
            durable::replace(&path, &encode(&Filed::from(other))).unwrap();
            lock.unlock().unwrap();
        });
        assert_eq!(memory.requests(id).unwrap().len(), 2);
    }
}
