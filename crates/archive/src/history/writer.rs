//! History on the replica's own disk.
//!
//! | File | Holds | Is durable |
//! |---|---|---|
//! | `history-NUMBER` | A whole segment, as the store has it | From the next sync |
//! | `history-loose` | The last sync's [`Inventory`], with the blocks of segments that are not whole | At once |
//! | `history-loose-NUMBER` | The same, once so many of those could not be read | At once |
//! | `history-in-doubt` | The number of the newest segment that awaits a [review](super::review), if any does | From the next sync |
//!
//! An inventory that cannot be read is never written over, since the error may pass. The next gets a
//! new name, and the old one is [tried again](History::salvage) whenever some history is missing.
//!
//! The log is pruned only behind a sync. So whatever a power cut tears here is in the log, and its
//! replay writes that segment again, or else it was backfilled and did not count as held yet. A file that
//! the inventory does not name is read, and copied, before it counts. Other damage shows when a file is read, and is then repaired.
//!
//! Snapshots ask for syncs. The writer makes one of its own when one is owed, as after a backfill, or
//! a peer waits for it. It also does when `history-loose` alone is over the limit, and some of it has since
//! been filed or archived, because an idle shard may save no snapshot for a long time.

use std::{collections::BTreeMap, future::pending, mem, time::Duration};

use bytes::Bytes;
use tallyport_net::Clock;
use tallyport_protocol::ProofError;
use tallyport_store::{Disk, StoreError, checksum};

use super::{History, held::Inventory, holdings::Holdings, loose::Loose};
use crate::Segment;

const PREFIX: &str = "history-";
const LOOSE: &str = "history-loose";
const IN_DOUBT: &str = "history-in-doubt";

/// Each sync writes the whole open segment. So those that a long backfill owes, or that a liar asks
/// for, are at least this far apart.
const SYNC_PAUSE: Duration = Duration::from_millis(500);

/// How often the disk's room is measured while there is nothing to write.
const MEASURE_PAUSE: Duration = Duration::from_secs(1);

/// The pause between two tries of an inventory that could not be read.
const SALVAGE_PAUSE: Duration = Duration::from_secs(30);

/// The pauses between the reads of a file, all of which must fail before a start goes on without it.
const READ_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];

/// A whole file that can be had again from elsewhere. One that the disk cannot read is empty, and so
/// is taken for damaged.
pub async fn read_replaceable(
    disk: &dyn Disk,
    clock: &dyn Clock,
    name: &str,
) -> Result<Option<Bytes>, StoreError> {
    let mut pauses = READ_PAUSES.into_iter();
    loop {
        match disk.read(name).await {
            Err(error) if error.is_of_the_medium() => tracing::warn!("{error}"),
            read => return read,
        }
        let Some(pause) = pauses.next() else { return Ok(Some(Bytes::new())) };
        clock.sleep_until(clock.elapsed() + pause).await;
    }
}

pub fn file_name(number: u64) -> String {
    format!("{PREFIX}{number:012}")
}

fn inventory_name(number: u64) -> String {
    if number == 0 { LOOSE.to_owned() } else { format!("{LOOSE}-{number}") }
}

/// Finds what an earlier run left.
pub async fn recover(disk: &dyn Disk, clock: &dyn Clock) -> Result<Holdings, StoreError> {
    let mut holdings = Holdings::default();
    for (name, bytes) in disk.list().await? {
        let number = name.strip_prefix(PREFIX).and_then(|digits| digits.parse().ok());
        if let Some(number) = number.filter(|&number| file_name(number) == name) {
            holdings.add_file(number, bytes, None);
        }
        let number = name.rsplit('-').next().and_then(|digits| digits.parse().ok()).unwrap_or(0);
        holdings.unread.extend((inventory_name(number) == name).then_some(number));
    }
    holdings.inventory_number = holdings.unread.pop_last().unwrap_or(0);
    let bytes = read_replaceable(disk, clock, &inventory_name(holdings.inventory_number)).await?;
    if bytes.as_ref().is_some_and(Bytes::is_empty) {
        holdings.unread.insert(holdings.inventory_number);
        holdings.inventory_number += 1;
    }
    let inventory = bytes.as_ref().map_or_else(Inventory::default, |bytes| {
        checksum::decode(bytes).unwrap_or_else(|| {
            tracing::warn!(
                "the newest history is damaged or unreadable; it will be fetched from peers"
            );
            Inventory::default()
        })
    });
    holdings.resume(inventory, bytes.map_or(0, |bytes| bytes.len() as u64));
    let doubt = read_replaceable(disk, clock, IN_DOUBT).await?;
    holdings.in_doubt =
        doubt.and_then(|it| checksum::decode(&it).or(holdings.newest_below(u64::MAX)));
    holdings.saved_doubt = holdings.in_doubt;
    Ok(holdings)
}

impl History {
    /// [Reads](read_replaceable) another file of the same disk.
    pub async fn read_replaceable(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        read_replaceable(&*self.0.setup.disk, &*self.0.setup.clock, name).await
    }

    /// Whether the disk has a block that is not final in this shard, such as one that a resume has voided.
    /// Those would be the newest, so of the files only the last that can be read is checked.
    pub async fn has_foreign_blocks(&self) -> bool {
        let loose = self.holdings().loose.clone();
        let blocks = loose.values().filter_map(|loose| loose.blocks().next_back());
        let mut newest = Vec::from_iter(blocks.map(|it| it.contents.finality.certified.clone()));
        let files = Vec::from_iter(self.holdings().files_round_from(0));
        for file in files.into_iter().rev() {
            if let Some(last) = self.read_file(file).await.and_then(|it| it.last_certified()) {
                newest.push(last);
                break;
            }
        }
        // After a power cut a block may be of an epoch that the replica has yet to learn again.
        newest.iter().any(|it| {
            let verdict = it.verify_in_term(self.network(), self.shard(), &mut self.rng());
            verdict.is_err_and(|it| it != ProofError::Epoch)
        })
    }

    /// Makes all that was recorded durable. It is for when [`History::keep`] does not run.
    pub async fn flush(&self) -> Result<(), StoreError> {
        self.write_files().await?;
        self.write_inventory().await
    }

    /// Makes every change to the files, one at a time, until the disk fails.
    pub(super) async fn write(&self) -> StoreError {
        let mut rested = Duration::ZERO;
        loop {
            if let Err(error) = self.write_what_is_due(&mut rested).await {
                return error;
            }
            self.0.uploading.notify_one();
            self.0.backfilling.notify_one();
            if let Err(error) = self.await_writing(rested).await {
                return error;
            }
        }
    }

    /// Takes the blocks of the inventories that could not be read, once they can, and then removes those.
    pub(super) async fn salvage(&self) -> StoreError {
        let (disk, mut unread) = (&self.0.setup.disk, mem::take(&mut self.holdings().unread));
        while !unread.is_empty() {
            self.sleep(SALVAGE_PAUSE).await;
            if self.health().missing_segments == 0 {
                continue;
            }
            for number in unread.clone() {
                let name = inventory_name(number);
                let Ok(bytes) = disk.read(&name).await else { continue };
                let inventory = bytes.and_then(|bytes| checksum::decode::<Inventory>(&bytes));
                self.holdings().add_salvaged(inventory.unwrap_or_default().loose);
                self.sync().await;
                if let Err(error) = disk.remove(&name).await {
                    return error;
                }
                unread.remove(&number);
            }
        }
        pending().await
    }

    /// Waits for work, and meanwhile keeps measuring the disk's room. Others take and free room too,
    /// and a shard that has none left writes nothing.
    async fn await_writing(&self, rested: Duration) -> Result<(), StoreError> {
        loop {
            let free_bytes = self.0.setup.disk.free_bytes().await?;
            self.holdings().free_bytes = free_bytes;
            let is_sync_due = self.holdings().is_sync_due();
            tokio::select! {
                biased;
                () = self.0.writing.notified() => return Ok(()),
                () = self.0.setup.clock.sleep_until(rested), if is_sync_due => return Ok(()),
                () = self.sleep(MEASURE_PAUSE), if free_bytes.is_some() => {}
            }
        }
    }

    /// Until it is `rested`, the writer leaves the syncs that nobody waits for.
    async fn write_what_is_due(&self, rested: &mut Duration) -> Result<(), StoreError> {
        let syncs = mem::take(&mut self.holdings().syncs);
        self.write_files().await?;
        let is_due = *rested <= self.now() && self.holdings().is_sync_due();
        let is_surplus = self.holdings().is_saved_surplus(self.0.setup.history_bytes);
        if is_due || is_surplus || !syncs.is_empty() {
            self.write_inventory().await?;
            syncs.into_iter().for_each(|synced| _ = synced.send(()));
        }
        if is_due {
            *rested = self.now() + SYNC_PAUSE;
        }
        Ok(())
    }

    /// Removes the files that are discarded, and writes those of the segments that have become whole.
    async fn write_files(&self) -> Result<(), StoreError> {
        let (disk, whole) = (&self.0.setup.disk, self.whole());
        whole.keys().for_each(|&number| self.holdings().discard_any(number));
        // A file that is written again can be torn, so the inventory must have its blocks, and not its name.
        if whole.keys().any(|&number| self.holdings().held.names(number)) {
            self.write_inventory().await?;
        }
        self.remove_files().await?;
        for (number, loose) in whole {
            let blocks = Vec::from_iter(loose.blocks().map(|block| &block.contents));
            let indexes = &loose.closing.as_ref().expect("it is whole").indexes;
            let segment = Segment::build(self.network(), number, &blocks, indexes);
            let bytes = segment.bytes().clone();
            disk.write_at(&file_name(number), 0, bytes.clone()).await?;
            let free_bytes = disk.free_bytes().await?;
            let (now, mut holdings) = (self.now(), self.holdings());
            holdings.free_bytes = free_bytes;
            let forgotten = holdings.add_file(number, bytes.len() as u64, Some(now));
            holdings.written = holdings.file(number).zip(Some(segment));
            drop((holdings, forgotten));
        }
        Ok(())
    }

    /// Removes the files that are discarded.
    pub(super) async fn remove_files(&self) -> Result<(), StoreError> {
        let removals = mem::take(&mut self.holdings().removals);
        for number in removals {
            self.0.setup.disk.remove(&file_name(number)).await?;
        }
        Ok(())
    }

    /// One sync. Only the writer turns loose blocks into files, so each block is in one or the other.
    pub(super) async fn write_inventory(&self) -> Result<(), StoreError> {
        let (disk, unsynced) = (&self.0.setup.disk, self.holdings().unsynced());
        let mut synced = Vec::new();
        for &file in &unsynced {
            let name = file_name(file.number);
            // A power cut may have torn what an earlier run wrote. Or its sync may have failed, after
            // which the kernel still shows those bytes, and no later sync writes them. Or it may
            // be durable and in no log, if the inventory was lost, so it is not written in place.
            if file.is_inherited {
                let Some(segment) = self.read_file(file).await else { continue };
                disk.renew(&name, 0, segment.bytes().clone()).await?;
            }
            disk.sync(&name).await?;
            synced.push(file);
        }
        let in_doubt = self.holdings().in_doubt;
        let (inventory, debts) = self.holdings().take_inventory(&synced);
        if synced.len() < unsynced.len() {
            self.holdings().held.owe();
        }
        let bytes = checksum::encode(&inventory);
        let length = bytes.len() as u64;
        let name = inventory_name(self.holdings().inventory_number);
        disk.replace(&name, bytes.into()).await?;
        self.holdings().synced(&inventory, debts, length);
        let saved_doubt = mem::replace(&mut self.holdings().saved_doubt, in_doubt);
        match in_doubt {
            _ if in_doubt == saved_doubt => {}
            Some(number) => disk.replace(IN_DOUBT, checksum::encode(&number).into()).await?,
            None => {
                self.remove_files().await?;
                disk.remove(IN_DOUBT).await?;
            }
        }
        Ok(())
    }

    fn whole(&self) -> BTreeMap<u64, Loose> {
        let holdings = self.holdings();
        let whole = holdings.loose.iter().filter(|(_, loose)| loose.is_whole());
        whole.map(|(&number, loose)| (number, loose.clone())).collect()
    }
}
