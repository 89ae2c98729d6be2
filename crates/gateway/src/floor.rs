//! The highest block that the gateway has shown, in a file that is written and never synced.
//!
//! No promise rests on it: after any start, the shard's pulse keeps reads fresh. But a pulse cannot
//! show that a whole shard has been put back to an old backup, and this usually can.

use std::{
    fs::{File, OpenOptions},
    os::unix::fs::FileExt,
    path::Path,
};

use parking_lot::Mutex;

use crate::Error;

pub struct Floor {
    file: File,
    height: Mutex<u64>,
}

impl Floor {
    /// The file has the height and its complement. Anything else counts as 0.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let file =
            OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.map_err(|cause| Error::file(path, cause))?;
        let mut words = [[0; 8]; 2];
        let read = file.read_exact_at(words.as_flattened_mut(), 0);
        let [height, complement] = words.map(u64::from_le_bytes);
        let height = if read.is_ok() && height == !complement { height } else { 0 };
        Ok(Self { file, height: Mutex::new(height) })
    }

    pub fn height(&self) -> u64 {
        *self.height.lock()
    }

    pub fn raise(&self, to: u64) {
        let mut height = self.height.lock();
        if *height < to {
            *height = to;
            let words = [to, !to].map(u64::to_le_bytes);
            if let Err(error) = self.file.write_all_at(words.as_flattened(), 0) {
                tracing::debug!(%error, "cannot write the latest height");
            }
        }
    }
}
