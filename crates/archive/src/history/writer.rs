//! History on the replica's own disk.
//!
//! | File | Holds | Is durable |
//! |---|---|---|
//! | `history-NUMBER` | A whole segment, as the store has it | From the next sync |
//! | `history-loose` | The blocks of segments that are not whole, as of the last sync | At once |
//!
//! The log is pruned only behind a sync. So whatever a power cut tears here is in the log, and its
//! replay writes that segment again. Other damage shows when a file is read, and is then repaired.
//!
//! An idle shard may ask for no sync for a long time. So the writer makes one of its own when
//! `history-loose` alone is over the limit, and some of it has since been filed or archived.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use tallyport_store::{Disk, StoreError, checksum};

use super::{History, holdings::Holdings, loose::Loose};
use crate::Segment;

const PREFIX: &str = "history-";
const LOOSE: &str = "history-loose";

/// What [`LOOSE`] holds: the number below which the store had every segment, and the loose blocks.
type Saved = (u64, BTreeMap<u64, Loose>);

pub fn file_name(number: u64) -> String {
    format!("{PREFIX}{number:012}")
}

/// Finds what an earlier run left.
pub async fn recover(disk: &dyn Disk) -> Result<Holdings, StoreError> {
    let mut holdings = Holdings::default();
    for (name, bytes) in disk.list().await? {
        let number = name.strip_prefix(PREFIX).and_then(|digits| digits.parse().ok());
        if let Some(number) = number.filter(|&number| file_name(number) == name) {
            holdings.add_file(number, bytes, Duration::ZERO);
        }
    }
    if let Some(bytes) = disk.read(LOOSE).await? {
        let (archived_below, loose): Saved = checksum::decode(&bytes).unwrap_or_else(|| {
            tracing::warn!("the newest history is damaged; it will be fetched from peers");
            Saved::default()
        });
        holdings.save(&loose, bytes.len() as u64);
        holdings.loose = loose;
        holdings.presume(archived_below);
    }
    Ok(holdings)
}

impl History {
    /// Makes every change to the files, one at a time, until the disk fails.
    pub(super) async fn write(&self) -> StoreError {
        let mut unsynced = BTreeSet::new();
        loop {
            if let Err(error) = self.write_what_is_due(&mut unsynced).await {
                return error;
            }
            self.0.uploading.notify_one();
            self.0.writing.notified().await;
        }
    }

    async fn write_what_is_due(&self, unsynced: &mut BTreeSet<u64>) -> Result<(), StoreError> {
        let (disk, syncs) = (&self.0.setup.disk, mem::take(&mut self.holdings().syncs));
        self.remove_discarded(unsynced).await?;
        for (number, loose) in self.loose(Loose::is_whole) {
            let blocks = Vec::from_iter(loose.blocks().map(|block| &block.contents));
            let indexes = &loose.closing.as_ref().expect("it is whole").indexes;
            let segment = Segment::build(self.network(), number, &blocks, indexes);
            let bytes = segment.bytes().clone();
            let earlier = self.holdings().file(number);
            earlier.into_iter().for_each(|file| self.holdings().discard(file));
            self.remove_discarded(unsynced).await?;
            disk.write_at(&file_name(number), 0, bytes.clone()).await?;
            unsynced.insert(number);
            let free_bytes = disk.free_bytes().await?;
            let (now, mut holdings) = (self.now(), self.holdings());
            holdings.free_bytes = free_bytes;
            let forgotten = holdings.add_file(number, bytes.len() as u64, now);
            holdings.written = holdings.file(number).zip(Some(segment));
            drop((holdings, forgotten));
        }
        if !syncs.is_empty() || self.holdings().is_saved_surplus(self.0.setup.history_bytes) {
            // Only this task turns loose blocks into files, so each block is in one or the other.
            for number in mem::take(unsynced) {
                disk.sync(&file_name(number)).await?;
            }
            let archived_below = self.holdings().archived_below();
            let saved: Saved = (archived_below, self.loose(|_| true));
            let bytes = checksum::encode(&saved);
            self.holdings().save(&saved.1, bytes.len() as u64);
            disk.replace(LOOSE, bytes.into()).await?;
            syncs.into_iter().for_each(|synced| _ = synced.send(()));
        }
        Ok(())
    }

    async fn remove_discarded(&self, unsynced: &mut BTreeSet<u64>) -> Result<(), StoreError> {
        let removals = mem::take(&mut self.holdings().removals);
        for number in removals {
            self.0.setup.disk.remove(&file_name(number)).await?;
            unsynced.remove(&number);
        }
        Ok(())
    }

    fn loose(&self, test: impl Fn(&Loose) -> bool) -> BTreeMap<u64, Loose> {
        let holdings = self.holdings();
        holdings.loose.iter().filter(|(_, it)| test(it)).map(|(&at, it)| (at, it.clone())).collect()
    }
}
