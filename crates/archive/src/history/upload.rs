//! Putting segments in the store, and dropping the files that it is seen to have.
//!
//! A replica first looks whether the store has the segment already. Replicas take turns to be the
//! first to look, so those that share a store write one copy between them, without a word. Each
//! compares what is there with its own file, which takes no signature unless a certificate differs.

use std::{convert::Infallible, future::pending, mem, time::Duration};

use futures::{FutureExt, TryFutureExt, future::join_all};
use tallyport_protocol::{Domain, REPLICAS};

use super::{History, holdings::File};
use crate::{ArchiveError, Segment, StoreFailure};

/// How much later than the one before it each replica looks for a new segment.
const TURN: Duration = Duration::from_millis(500);

/// How many segments are dealt with at once.
pub(super) const AT_ONCE: usize = 4;

/// How many a snapshot waits for. Fewer than that await their turns, unless the store has fallen behind.
const BEFORE_SNAPSHOT: usize = 16;

/// The pause after a failure.
pub(super) const RETRY: Duration = Duration::from_secs(1);

/// The store is told how far this replica has got, each time that it is this many segments further.
const REPORT_SEGMENTS: u64 = 16;

/// How often that is looked at.
const REPORT_PAUSE: Duration = Duration::from_secs(2);

/// For how long the store is taken to have the amendments that it was last seen to have.
const AMENDMENTS_TRUSTED: Duration = Duration::from_secs(60);

const SET_ASIDE: Domain = Domain::new("tallyport set aside");

impl History {
    pub(super) async fn upload(&self) -> Infallible {
        // It moves past a failure, so that files which always fail hold up no others.
        let mut first = 0;
        loop {
            let work = self.due(first);
            let Some(last) = work.iter().map(|(file, _)| file.number).max() else {
                if mem::take(&mut first) == 0 {
                    self.await_work().await;
                }
                continue;
            };
            let secured = work.into_iter().map(async |(file, is_surplus)| {
                let is_safe = self.secure(file).await;
                if is_safe && is_surplus {
                    self.discard(file);
                }
                is_safe
            });
            if join_all(secured).await.contains(&false) {
                first = last + 1;
                self.sleep(RETRY).await;
            }
        }
    }

    /// Uploads every segment that has ended and then the open one, without waiting for its turn, until the store fails.
    /// The backup may name those segments, and nobody else fills the store of a replica that stops.
    pub async fn upload_at_last(&self) {
        self.upload_now(usize::MAX).await;
    }

    /// The same, before a snapshot goes to the store. A backup makes no history again from before its snapshot.
    /// A store that has fallen far behind gets only the newest segments, so that its snapshot is not held up.
    pub async fn upload_for_snapshot(&self) {
        self.upload_now(BEFORE_SNAPSHOT).await;
    }

    async fn upload_now(&self, most_files: usize) {
        let (open, decisions) = self.holdings().open_decisions();
        if self.secure_newest(most_files).await
            && !decisions.is_empty()
            && !self.copy_open(open).await
        {
            // It may have ended meanwhile.
            self.secure_newest(most_files).await;
        }
    }

    /// Returns whether the store has so many of the newest segments that have ended.
    async fn secure_newest(&self, most_files: usize) -> bool {
        if self.holdings().unwritten() > 0 {
            self.sync().await;
        }
        let files = Vec::from_iter(self.holdings().unarchived());
        for some in files[files.len().saturating_sub(most_files)..].chunks(AT_ONCE) {
            if join_all(some.iter().map(|&file| self.secure(file))).await.contains(&false) {
                return false;
            }
        }
        true
    }

    /// Learns from the store how far an earlier run got, and from then on keeps it told. So a
    /// replica that has lost its disk does not verify ten years again, and one with a new store does.
    pub(super) async fn report(&self) -> Infallible {
        let (archive, index, mut reported) = (self.archive(), self.0.setup.index, None::<u64>);
        loop {
            let reached = self.holdings().archived_below();
            let told = match reported {
                None => archive.verified(index).await.inspect(|&it| self.holdings().take_hint(it)),
                Some(told) if (told..told.saturating_add(REPORT_SEGMENTS)).contains(&reached) => {
                    Ok(told)
                }
                Some(_) => archive.set_verified(index, reached).await.map(|()| reached),
            };
            if reported.is_none() {
                self.0.uploading.notify_one();
            }
            reported = told.inspect_err(|failure| self.failed(failure)).ok().or(reported);
            self.sleep(REPORT_PAUSE).await;
        }
    }

    /// Keeps the network's amendments in the store, and now and then reads them back.
    pub(super) async fn archive_amendments(&self) -> Infallible {
        let mut read = self.now();
        loop {
            self.sleep(REPORT_PAUSE).await;
            let doubts = read + AMENDMENTS_TRUSTED <= self.now();
            if doubts {
                read = self.now();
            }
            self.keep_amendments(doubts).await.unwrap_or_else(|failure| self.failed(&failure));
        }
    }

    async fn keep_amendments(&self, doubts: bool) -> Result<(), StoreFailure> {
        if self.network().epoch() == 0 {
            return Ok(());
        }
        self.archive().keep_amendments(doubts, &mut self.rng()).await
    }

    /// Has a file removed.
    pub(super) fn discard(&self, file: File) {
        self.holdings().discard(file);
        self.0.writing.notify_one();
    }

    /// Counts a failure of the store, and logs the first and then ever fewer.
    pub fn failed(&self, failure: &StoreFailure) {
        let mut holdings = self.holdings();
        holdings.last_failure = Some(failure.clone());
        holdings.failures += 1;
        if holdings.failures.is_power_of_two() {
            tracing::warn!(count = holdings.failures, "{failure}");
        }
    }

    /// The latest that was counted.
    pub fn last_failure(&self) -> Option<StoreFailure> {
        self.holdings().last_failure.clone()
    }

    /// Has a segment repaired that is missing or spoiled in the store, or that the store keeps breaking off.
    pub(super) fn lose(&self, number: u64, error: &ArchiveError) {
        if let ArchiveError::Store(failure) = error {
            self.failed(failure);
            self.holdings().denied.remove(number..number + 1);
        }
        if error.needs_repair() && self.holdings().lose(number) {
            tracing::warn!("in the archive, {error}");
            self.0.uploading.notify_one();
        }
    }

    fn turn_for(&self, File { number, written, .. }: File) -> Duration {
        let place = (number + u64::from(self.0.setup.index)) % REPLICAS as u64;
        written + TURN * place as u32
    }

    /// The next files from number `first` on that are to be verified, and whether each may then go.
    fn due(&self, first: u64) -> Vec<(File, bool)> {
        let (holdings, now) = (self.holdings(), self.now());
        let surplus = holdings.surplus(self.0.setup.history_bytes).map(|file| (file, true));
        let new = holdings.unarchived().filter(|&file| self.turn_for(file) <= now);
        let is_ahead = |(file, _): &(File, bool)| file.number >= first;
        let new = new.map(|file| (file, false)).filter(is_ahead).take(AT_ONCE);
        surplus.filter(is_ahead).take(AT_ONCE).chain(new).collect()
    }

    async fn await_work(&self) {
        let next = self.holdings().unarchived().map(|file| self.turn_for(file)).min();
        let turn =
            next.map_or_else(|| pending().boxed(), |next| self.0.setup.clock.sleep_until(next));
        tokio::select! {
            biased;
            () = self.0.uploading.notified() => {}
            () = turn => {}
        }
    }

    /// Sees to it that the store has a file's segment. Returns whether it was just read there, true.
    pub(super) async fn secure(&self, file: File) -> bool {
        let written = self.holdings().written.take_if(|(its, _)| *its == file);
        let own = match written {
            Some((_, segment)) => Some(segment),
            None => self.read_file(file).await,
        };
        let Some(own) = own else { return false };
        let copied = self.archive().copy_indexes(&own).err_into();
        let stored = copied.and_then(|()| self.store_unless_there(&own)).await;
        match &stored {
            Ok(was_put) => self.verified(file.number, *was_put),
            Err(error) => self.lose(file.number, error),
        }
        stored.is_ok()
    }

    /// Returns whether it had to be written.
    async fn store_unless_there(&self, own: &Segment) -> Result<bool, ArchiveError> {
        let (archive, number) = (self.archive(), own.head().number);
        let check = |found: &Segment| {
            let checked = found.check_against(own, self.network(), &mut self.rng());
            checked.map_err(|flaw| ArchiveError::Spoiled(number, flaw))
        };
        match self.get(number).await {
            Ok(found) => {
                let Err(error) = check(&found) else {
                    archive.sync(number).await?;
                    return Ok(false);
                };
                self.lose(number, &error);
                // No accident leaves checksums true, so someone will want to look at it.
                let name = format!("set-aside/{number}-{:?}", SET_ASIDE.hash(&found.bytes()[..]));
                archive.store().put(&archive.name(&name), found.bytes().clone()).await?;
            }
            Err(ArchiveError::Missing(_)) if !self.holdings().is_archived(number) => {}
            Err(error) if !error.needs_repair() => return Err(error),
            Err(error) => self.lose(number, &error),
        }
        // They come first, so that the store never has a segment that genesis cannot verify.
        self.keep_amendments(false).await?;
        archive.put(own).await?;
        check(&self.get(number).await?).map(|()| true)
    }
}
