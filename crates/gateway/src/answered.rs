//! How many writes a request store has answered for, in a file beside its journal.
//!
//! `fjall` ends its journal at whatever it cannot parse, and a last write that is damaged is taken for
//! torn. Only a count from outside tells that something which had a 202 went with it.
//!
//! The count is written after the journal's sync, so it is never too high. It is synced before the 202, since
//! a power cut is when a journal gets damaged. That may garble the count too, so writes go to two sectors
//! in turn. A count that cannot be written fails its request, and stops the store like any other failed write.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use rustix::fs::OFlags;
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::Error;

/// Where the two counts are.
const OFFSETS: [u64; 2] = [0, 4096];

pub struct Answered {
    /// The highest count that waits to be written. One sync serves all that came during the last.
    wanted: AtomicU64,
    written: Arc<Mutex<Written>>,
    has_failed: AtomicBool,
}

struct Written {
    file: File,
    /// The latest that was synced since the opening. One that was only read may be one whose sync failed.
    count: u64,
    /// Which of the two sectors is written next.
    older: usize,
}

impl Answered {
    /// Also returns the count.
    pub fn open(store: &Path) -> io::Result<(Self, u64)> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        options.custom_flags(OFlags::DSYNC.bits().cast_signed());
        let file = options.open(store.join("answered"))?;
        File::open(store)?.sync_all()?;
        let counts = OFFSETS.map(|offset| {
            let mut words = [[0; 8]; 2];
            _ = file.read_exact_at(words.as_flattened_mut(), offset);
            let [count, check] = words.map(u64::from_le_bytes);
            if check == !count { count } else { 0 }
        });
        let written = Written { file, count: 0, older: usize::from(counts[1] < counts[0]) };
        let count = counts[0].max(counts[1]);
        let (wanted, written) = (count.into(), Mutex::new(written).into());
        Ok((Self { wanted, written, has_failed: false.into() }, count))
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(SeqCst)
    }

    pub async fn raise(&self, to: u64) -> Result<(), Error> {
        self.wanted.fetch_max(to, SeqCst);
        let mut written = self.written.clone().lock_owned().await;
        if written.count >= to {
            return Ok(());
        }
        let wanted = self.wanted.load(SeqCst);
        let replaced = spawn_blocking(move || written.replace_older(wanted)).await;
        replaced.map_err(|_| Error::Stopped)?.map_err(|error| {
            tracing::error!(%error, "cannot write");
            self.has_failed.store(true, SeqCst);
            Error::Stopped
        })
    }
}

impl Written {
    fn replace_older(&mut self, count: u64) -> io::Result<()> {
        let words = [count, !count].map(u64::to_le_bytes);
        self.file.write_all_at(words.as_flattened(), OFFSETS[self.older])?;
        (self.count, self.older) = (count, 1 - self.older);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_count_is_synced_as_it_is_written() {
        let folder = tempfile::tempdir().unwrap();
        let (answered, _) = Answered::open(folder.path()).unwrap();
        let flags = rustix::fs::fcntl_getfl(&answered.written.lock().await.file).unwrap();
        assert!(flags.contains(OFlags::DSYNC));
    }

    #[tokio::test]
    async fn a_power_cut_that_garbles_one_count_leaves_the_one_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let (answered, _) = Answered::open(folder.path()).unwrap();
        for count in 1..=3 {
            answered.raise(count).await.unwrap();
        }
        let count = || Answered::open(folder.path()).unwrap().1;
        assert_eq!(count(), 3);
        answered.written.lock().await.file.write_all_at(&[0xa5; 4096], 0).unwrap();
        assert_eq!(count(), 2);
    }

    /// The zeros stand for a count that the cache showed after its sync had failed, and that the disk never had.
    #[tokio::test]
    async fn a_count_that_was_only_read_is_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Answered::open(folder.path()).unwrap();
        open().0.raise(1).await.unwrap();
        let (answered, _) = open();
        answered.written.lock().await.file.write_all_at(&[0; 16], 0).unwrap();
        answered.raise(1).await.unwrap();
        assert_eq!(open().1, 1);
    }
}
