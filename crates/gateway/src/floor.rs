//! The highest block that the gateway has shown, in a file that is written and never synced.
//!
//! After any start, the shard's pulse keeps reads fresh. But a pulse cannot show that a whole shard
//! has been put back to an old backup. With this block's height the gateway refuses older reads, and
//! with its certified header it [stands witness](tallyport_client::Config::stands_witness). The file
//! outlives the process, and a power cut may take it back by as much as the kernel had not written.

use std::{
    fs::{File, OpenOptions},
    io::Read,
    os::unix::fs::FileExt,
    path::Path,
};

use parking_lot::Mutex;
use tallyport_protocol::{Certified, Network, decode_first, encode};

use crate::Error;

/// More than a certified header takes.
const HEADER_BYTES: u64 = 4 << 10;

pub struct Floor {
    file: File,
    height: Mutex<u64>,
}

impl Floor {
    /// The file has the height and its complement. Anything else counts as 0. The header follows,
    /// and is returned unchecked. A block that a resume has undone counts as 0 too.
    pub fn open(path: &Path, network: &Network) -> Result<(Self, Option<Certified>), Error> {
        let file =
            OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path);
        let mut file = file.map_err(|cause| Error::file(path, cause))?;
        let mut words = [[0; 8]; 2];
        let read = file.read_exact(words.as_flattened_mut());
        let [height, complement] = words.map(u64::from_le_bytes);
        let height = if read.is_ok() && height == !complement { height } else { 0 };
        let mut rest = Vec::new();
        let read = (&file).take(HEADER_BYTES).read_to_end(&mut rest);
        let header = read.ok().and_then(|_| decode_first(&mut &rest[..]).ok());
        let is_undone =
            header.as_ref().is_some_and(|it: &Certified| network.has_undone(&it.header));
        let height = if is_undone { 0 } else { height };
        Ok((Self { file, height: Mutex::new(height) }, header))
    }

    pub fn height(&self) -> u64 {
        *self.height.lock()
    }

    /// Costs one write for each block, however many answers rest on it.
    pub fn raise(&self, to: u64, header: impl FnOnce() -> Option<Certified>) {
        let mut height = self.height.lock();
        if *height < to {
            *height = to;
            let words = [to, !to].map(u64::to_le_bytes);
            let header = header().as_ref().map(encode).unwrap_or_default();
            if let Err(error) = self.file.write_all_at(&[words.as_flattened(), &header].concat(), 0)
            {
                tracing::debug!(%error, "cannot write the latest height");
            }
        }
    }
}
