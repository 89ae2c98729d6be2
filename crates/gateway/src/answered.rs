//! How many writes a request store has answered for, in a file beside its journal.
//!
//! `fjall` ends its journal at whatever it cannot parse, and a last write that is damaged is taken for
//! torn. Only a count from outside tells that something which had a 202 went with it.
//!
//! The count is written after the journal's sync, so it is never too high. It may be too low, since it
//! is never synced itself, and failing to write it fails no request.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use parking_lot::Mutex;

pub struct Answered {
    file: File,
    count: Mutex<u64>,
}

impl Answered {
    pub fn open(store: &Path) -> io::Result<Self> {
        let path = store.join("answered");
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut words = [[0; 8]; 2];
        _ = file.read_exact_at(words.as_flattened_mut(), 0);
        let [count, check] = words.map(u64::from_le_bytes);
        Ok(Self { file, count: Mutex::new(if check == !count { count } else { 0 }) })
    }

    pub fn count(&self) -> u64 {
        *self.count.lock()
    }

    /// It may wait for the disk.
    pub fn raise(&self, to: u64) {
        let mut count = self.count.lock();
        if *count < to {
            *count = to;
            _ = self.file.write_all_at([to, !to].map(u64::to_le_bytes).as_flattened(), 0);
        }
    }
}
