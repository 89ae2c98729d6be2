//! Where a statement's entries come from: the caller's copies, or else the network.

use std::{
    ops::Range,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use futures::future::try_join_all;
use tallyport_protocol::{
    Entry, REPLICAS, ReplicaId, Series, ShardId,
    wire::{MAX_EXTRACTS, MAX_TRAIL, TrailRequest},
};
use tokio::sync::OwnedMutexGuard;

use super::{
    Mark, Order, Shelf, Step,
    trails::Trails,
    turns::{Silence, Turns},
};
use crate::{Client, Error, Ration, clock::Moment};

/// How many single entries are remembered from earlier searches. They take about 4 MB.
const REMEMBERED: usize = 16_384;

/// The same for notices, of which nobody has copies. So all that are read are remembered.
const REMEMBERED_NOTICES: usize = 65_536;

/// The most entries that are read at once.
pub(super) const RUN_ENTRIES: u64 = 2_048;

/// A liar can be first with a part of an answer. So a read goes on, asking other replicas in turn, until
/// it has all that it wants or the entries of as many blocks as a full answer has extracts, or for this long
/// after its first answer.
const FILLING_TIME: Duration = Duration::from_secs(2);

/// How many reads are with the network at once. A replica takes 16 for one cooperative, and the
/// client's feed needs some of those.
const READS: usize = 4;

/// The most that [`Sources::many`] gives.
pub(super) const MANY_ENTRIES: u64 = READS as u64 * RUN_ENTRIES;

/// A read that has taken this long is no longer counted.
const SLOW_READ: Duration = Duration::from_millis(500);

/// The replica that answered first is asked next time. So that one which dawdles cannot keep that
/// place, every so many reads go to a rival as well, each replica in turn.
const READS_PER_RIVAL: usize = 16;

/// Verified entries of one cooperative that the caller has kept: all, none, or any in between.
pub trait Copies: Sync {
    /// The entries from number `after + 1`, up to `until` or to the first that is not kept.
    fn consecutive(&self, after: u64, until: u64) -> impl Future<Output = Vec<Entry>> + Send;

    /// At least the first `limit` of a member's entries after number `after` that are kept, in any order.
    fn of_member(
        &self,
        member: u64,
        after: u64,
        limit: usize,
    ) -> impl Future<Output = Vec<Entry>> + Send;

    /// A step in this order through the entries between two cursors, which has every one that has a mark, and
    /// perhaps others, but at most `limit`. It is `None` unless an index can vouch for at least the first of them.
    fn marked(
        &self,
        _mark: &Mark,
        _cursors: Range<u64>,
        _order: Order,
        _limit: usize,
    ) -> impl Future<Output = Option<Step>> + Send {
        async { None }
    }
}

impl Copies for () {
    async fn consecutive(&self, _: u64, _: u64) -> Vec<Entry> {
        Vec::new()
    }

    async fn of_member(&self, _: u64, _: u64, _: usize) -> Vec<Entry> {
        Vec::new()
    }
}

pub(super) struct Sources<C> {
    client: Client,
    pub series: Series,
    pub shard: ShardId,
    pub copies: C,
    memory: Mutex<Memory>,
    reading: Ration,
    remembering: Turns,
    trails: Trails,
}

struct Memory {
    shelf: Shelf,
    favourite: Option<ReplicaId>,
    reads: usize,
    /// The number of the latest entry that is known to exist.
    latest: u64,
}

impl<C: Copies> Sources<C> {
    pub fn new(client: Client, series: Series, copies: C) -> Result<Self, Error> {
        let shard = client.readable(series.cooperative())?;
        let shelf = Shelf::new(if series.has_notices() { REMEMBERED_NOTICES } else { REMEMBERED });
        let memory = Mutex::new(Memory { shelf, favourite: None, reads: 0, latest: 0 });
        let (reading, remembering) = (Ration::new(READS, SLOW_READ), Turns::default());
        let trails = Trails::new(client.clone());
        Ok(Self { client, series, shard, copies, memory, reading, remembering, trails })
    }

    pub fn now(&self) -> Moment {
        self.client.shared.clock.elapsed()
    }

    /// Notes a proved count of the entries, and returns the greatest so far.
    pub fn note_latest(&self, count: u64) -> u64 {
        let latest = &mut self.memory().latest;
        *latest = count.max(*latest);
        *latest
    }

    /// One entry, which must exist. It is at hand afterwards.
    pub async fn entry(&self, number: u64) -> Result<Entry, Error> {
        Ok(self.remembered(number - 1, number).await?.swap_remove(0))
    }

    /// Whether [`Self::entry`] would ask the network.
    pub async fn lacks(&self, number: u64) -> bool {
        let is_on_shelf = !self.memory().shelf.consecutive(number - 1, number).is_empty();
        !is_on_shelf && self.copies.consecutive(number - 1, number).await.is_empty()
    }

    /// Tries to bring to hand entry `newest` and those that its links lead to, up to `most` and as far back as a
    /// cursor. Returns the oldest that it has brought.
    pub async fn trail(&self, newest: u64, after: u64, most: usize) -> Option<Entry> {
        if self.series.has_notices() {
            return None;
        }
        let (cooperative, most) = (self.series.cooperative(), most.clamp(1, MAX_TRAIL) as u8);
        let mut entries =
            self.trails.follow(TrailRequest { cooperative, newest, after, most }).await;
        self.keep(&entries);
        entries.pop()
    }

    /// All the entries between two cursors, which must exist. They are at hand afterwards.
    pub async fn remembered(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::new();
        while after + (entries.len() as u64) < until {
            entries.extend(self.remember_some(after + entries.len() as u64, until).await?);
        }
        Ok(entries)
    }

    /// Like [`Self::consecutive`], but notices are at hand afterwards.
    pub async fn run(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        match self.series.has_notices() {
            _ if after >= until => Ok(Vec::new()),
            true => self.remember_some(after, until).await,
            false => self.consecutive(after, until).await,
        }
    }

    async fn remember_some(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        let (asked, mut turn) = (self.now(), None::<OwnedMutexGuard<Silence>>);
        loop {
            let mut entries = self.memory().shelf.consecutive(after, until);
            let reached = after + entries.len() as u64;
            if reached == until {
                return Ok(entries);
            } else if let Some(silence) = turn.as_deref_mut() {
                if let Some((_, shard)) = silence.filter(|&(at, _)| asked < at) {
                    return Err(Error::Unavailable(shard));
                }
                let rest = self.consecutive(reached, until).await;
                if let Err(Error::Unavailable(shard)) = rest {
                    *silence = Some((self.now(), shard));
                }
                let rest = rest?;
                self.keep(&rest);
                entries.extend(rest);
                return Ok(entries);
            }
            turn = Some(self.remembering.take(reached).await);
        }
    }

    /// Keeps entries at hand.
    pub fn keep(&self, entries: &[Entry]) {
        let shelf = &mut self.memory().shelf;
        entries.iter().for_each(|entry| shelf.put(entry.clone()));
    }

    /// Entry `after + 1`, which must exist, and some of those that follow it up to `until`.
    pub async fn consecutive(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        let until = until.min(after.saturating_add(RUN_ENTRIES));
        let copies = self.copies.consecutive(after, until).await;
        if copies.is_empty() { self.fetch(after, until).await } else { Ok(copies) }
    }

    /// The same, with as many runs as can be read at once.
    pub async fn many(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        let mut runs = Vec::new();
        for start in (after..until).step_by(RUN_ENTRIES as usize).take(READS) {
            runs.push(self.all(start, until.min(start + RUN_ENTRIES)));
        }
        Ok(try_join_all(runs).await?.into_iter().flatten().collect())
    }

    /// All the entries between two cursors.
    pub async fn all(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        let mut entries = self.consecutive(after, until).await?;
        while let Some(reached) = entries.last().map(|it| it.number).filter(|&it| it < until) {
            entries.extend(self.consecutive(reached, until).await?);
        }
        Ok(entries)
    }

    /// Some of a member's entries after a number, in order, without asking the network.
    pub async fn at_hand(&self, member: u64, after: u64, limit: usize) -> Vec<Entry> {
        let mut entries = self.copies.of_member(member, after, limit).await;
        entries.extend(self.memory().shelf.of_member(member, after, limit));
        entries.sort_by_key(|entry| entry.number);
        entries.dedup_by_key(|entry| entry.number);
        entries
    }

    async fn fetch(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        self.reading.take().await.spend(&*self.client.shared.clock, self.read(after, until)).await
    }

    async fn read(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        let mut feed = self.client.feed(self.series, after)?;
        feed.look_back(until, self.first_to_ask());
        let mut answer = feed.next().await?;
        // A replica that lags can say truly that it has none.
        while answer.entries.is_empty() {
            answer = feed.next().await?;
        }
        let enough = until.min(self.note_latest(answer.latest));
        let (mut entries, filling_ends) = (answer.entries, self.now() + FILLING_TIME);
        let blocks = |entries: &[Entry]| entries.chunk_by(|a, b| a.height == b.height).count();
        while feed.cursor() < enough && blocks(&entries) < MAX_EXTRACTS {
            tokio::select! {
                biased;
                more = feed.next() => match more {
                    Ok(more) => entries.extend(more.entries),
                    Err(_) => break,
                },
                () = self.client.shared.clock.sleep_until(filling_ends) => break,
            }
        }
        self.memory().favourite = feed.favourite();
        entries.retain(|entry| entry.number <= until);
        Ok(entries)
    }

    fn first_to_ask(&self) -> Vec<ReplicaId> {
        let memory = &mut *self.memory();
        memory.reads += 1;
        let turn = memory.reads / READS_PER_RIVAL % REPLICAS;
        let rival = self.shard.replicas().nth(turn).filter(|&it| Some(it) != memory.favourite);
        let rival = rival.filter(|_| memory.reads.is_multiple_of(READS_PER_RIVAL));
        memory.favourite.into_iter().chain(rival).collect()
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics while it holds this")
    }
}
