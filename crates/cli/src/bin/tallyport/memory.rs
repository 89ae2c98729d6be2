//! What the command remembers between calls, in `DIR/client/`.
//!
//! - `heights.json` and `headers` have the [highest blocks](crate::sightings) that any call has seen.
//! - `sent/ID` has a signed request. It is on disk before it is first sent, so that whatever
//!   becomes of the call, the identical request can be asked after or sent again. If one key is used
//!   with further bodies, or by further cooperatives, those are in `sent/ID.1`, `sent/ID.2` and so on.
//!
//! Any number of calls may use the folder at once, and one that is paused holds up no other.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyport::durable;
use tallyport_client::format_mark;
use tallyport_protocol::{RequestId, SignedRequest, decode, encode};

use crate::filed::Filed;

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

    /// Puts a request on file, and forgets the oldest ids beyond [`KEPT_REQUESTS`].
    pub fn keep(&self, signed: &SignedRequest) -> Result<()> {
        let failure = || format!("cannot keep the request in {}", self.path.display());
        let (id, bytes) = (signed.request.key.id, encode(&Filed::from(signed.clone())));
        // Another call may take a place first.
        loop {
            let filed = self.places(id)?;
            if filed.is_empty() {
                self.make_room().with_context(failure)?;
            }
            let path = self.request_path(id, filed.len());
            if filed.iter().any(|it| it.request.action.is_like(&signed.request.action)) {
                return durable::sync_folder_of(&path).with_context(failure);
            }
            durable::create_if_missing(&path, &bytes).with_context(failure)?;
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

    fn folder(&self, name: &str) -> io::Result<PathBuf> {
        let folder = self.path.join(name);
        durable::create_folder(&self.path)?;
        format_mark::put(&self.path, tallyport_protocol::format::FIRST);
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
    fn two_bodies_that_race_for_one_id_are_both_filed_although_the_folder_is_locked() {
        for _ in 0..20 {
            let (bodies, folder) = (two_bodies(), tempfile::tempdir().unwrap());
            let (memory, lock) =
                (Memory::new(folder.path().into()), fs::File::open(&folder).unwrap());
            lock.lock().unwrap();
            thread::scope(|scope| {
                bodies.iter().for_each(|it| _ = scope.spawn(|| memory.keep(it).unwrap()));
            });
            assert_eq!(memory.requests(bodies[0].request.key.id).unwrap().len(), 2);
        }
    }
}
