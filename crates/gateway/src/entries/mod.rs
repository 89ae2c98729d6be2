//! The cooperative's entries: its feed, its statements, and the cache that spares the network.
//!
//! The network keeps every entry, and the client proves every statement whole. So the cache is never
//! asked to be complete. Whatever it lacks, because the gateway is new, was stopped or has dropped
//! it, is fetched when a caller asks.
//!
//! - The **follower** starts at the cooperative's latest entry, however much lies before it. It puts
//!   each new entry in memory and wakes the feed's readers. It never waits for the disk.
//! - The **copier** writes to the disk, every few seconds, those of the latest entries that are not
//!   there. It takes the newest first: what the follower has brought, and then the past.
//!
//! The cache keeps a number of entries, and no date makes it drop one.

pub mod cache;

use std::{
    convert::Infallible,
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use prometheus_client::metrics::histogram::Histogram;
use serde::Serialize;
use tallyport_client::{self as client, Client, Statement, Statements};
use tallyport_protocol::CooperativeId;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{Instant, sleep, timeout_at},
};
use utoipa::ToSchema;

use self::cache::{Cache, Owner, RECENT_ENTRIES};
use crate::{Error, dispatcher::PaidKeys};

/// The pause before a shard that gave no answer is asked again.
const FOLLOW_PAUSE: Duration = Duration::from_secs(1);

/// A follower that is this many entries behind leaves them to the copier, and starts afresh.
const MAX_LAG: u64 = 65_536;

/// How often the copier writes what is new, unless that would overflow the memory first.
const COPY_INTERVAL: Duration = Duration::from_secs(5);

/// The most entries that are copied at once.
const COPY_ENTRIES: u64 = RECENT_ENTRIES as u64 / 2;

/// The copier rests this many times as long as a read took. A replica gives a cooperative a fifth of
/// its time, and the cooperative's payments need some of that.
const REST_PER_READ: u32 = 4;

/// How many positions, totals and lists of accounts are worked out at once. Each may read millions of entries.
const REPORTS: usize = 4;

pub struct Entries {
    client: Client,
    cooperative: CooperativeId,
    pub statements: Statements<Cache>,
    pub cache: Cache,
    paid_keys: Arc<PaidKeys>,
    /// How many of the latest entries the disk should have.
    kept: u64,
    /// The network's retention has ended for the entries up to this cursor.
    pruned: AtomicU64,
    /// The cursors between which the follower has brought every entry, once it has started.
    followed: watch::Sender<Option<Range<u64>>>,
    reports: Arc<Semaphore>,
}

/// How far the gateway has got with its own copy of the entries. It serves the others too, but has
/// to fetch them first.
#[derive(Clone, Copy, Serialize, ToSchema)]
pub struct Progress {
    /// The cursor of the latest entry. A feed that begins after it has nothing from before this call.
    pub latest: u64,
    /// How many entries it has.
    pub copied: u64,
    /// How many more it means to copy.
    pub remaining: u64,
    /// Whether none remains.
    pub caught_up: bool,
}

fn owner(client: &Client, cooperative: CooperativeId) -> Owner {
    let network = client.network();
    (network.last_resume_of(cooperative).unwrap_or(network.id()), cooperative)
}

impl Entries {
    pub fn new(
        path: &Path,
        client: Client,
        cooperative: CooperativeId,
        paid_keys: Arc<PaidKeys>,
        kept: u64,
        commit_seconds: Histogram,
    ) -> Result<Self, Error> {
        let cache = Cache::new(path, owner(&client, cooperative), commit_seconds);
        let statements = client.statements(cooperative, cache.clone())?;
        // Until the follower has started, any key may have paid.
        Ok(Self {
            client,
            cooperative,
            statements,
            cache,
            paid_keys,
            kept,
            pruned: AtomicU64::new(0),
            followed: watch::Sender::new(None),
            reports: Semaphore::new(REPORTS).into(),
        })
    }

    /// Waits for a place among the reports that are being worked out.
    pub async fn turn_to_report(&self) -> OwnedSemaphorePermit {
        self.reports.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Follows and copies.
    pub async fn run(&self) -> Infallible {
        tokio::select! {
            never = self.follow() => never,
            never = self.copy() => never,
        }
    }

    /// The latest cursor, once the follower has got to `cursor`.
    pub async fn reaches(&self, cursor: u64) -> u64 {
        let mut followed = self.followed.subscribe();
        let reached = followed.wait_for(|run| run.as_ref().is_some_and(|run| run.end >= cursor));
        reached.await.ok().and_then(|run| run.clone()).expect("the sender is in `self`").end
    }

    /// `None` until the shard has said what its latest entry is.
    pub fn progress(&self) -> Option<Progress> {
        let followed = self.followed.borrow().clone()?;
        let (latest, wanted) = (followed.end, self.obtainable(followed.end));
        let gaps = self.cache.gaps(wanted.start..followed.start.max(wanted.start));
        let remaining = gaps.iter().map(|gap| gap.end - gap.start).sum();
        let copied = wanted.end - wanted.start - remaining;
        Some(Progress { latest, copied, remaining, caught_up: remaining == 0 })
    }

    /// The cursors between which the disk should have every entry.
    fn wanted(&self, latest: u64) -> Range<u64> {
        latest.saturating_sub(self.kept)..latest
    }

    /// The part of that which the network still has.
    fn obtainable(&self, latest: u64) -> Range<u64> {
        self.pruned.load(Relaxed).clamp(self.wanted(latest).start, latest)..latest
    }

    async fn follow(&self) -> Infallible {
        loop {
            if let Err(error) = self.follow_from_now().await {
                tracing::debug!(%error, "the feed has stalled");
                sleep(FOLLOW_PAUSE).await;
            }
        }
    }

    /// Ends when it has fallen far behind.
    async fn follow_from_now(&self) -> Result<(), client::Error> {
        let Statement { latest, time_ms, .. } =
            self.client.statement(self.cooperative, u64::MAX).await?;
        let earlier = self.followed.borrow().clone().filter(|run| run.end >= latest);
        if earlier.is_none() {
            let lead_ms = u64::from(self.client.network().rules().id_lead_ms);
            self.paid_keys.begin_at(time_ms + if latest == 0 { 0 } else { lead_ms + 1 });
        }
        let mut run = earlier.unwrap_or(latest..latest);
        let mut feed = self.client.feed(self.cooperative, run.end)?;
        loop {
            self.followed.send_replace(Some(run.clone()));
            let statement = feed.next().await?;
            run.end = feed.cursor();
            if statement.latest > run.end + MAX_LAG {
                return Ok(());
            }
            let keys = statement.entries.iter().map(|entry| entry.key);
            self.paid_keys.note(keys.filter(|it| it.submitter == self.cooperative).map(|it| it.id));
            self.cache.note(statement.entries);
        }
    }

    /// While the disk fails, the gateway goes on with what the cache has.
    async fn copy(&self) -> Infallible {
        loop {
            let (latest, until) = (self.reaches(0).await, Instant::now() + COPY_INTERVAL);
            let wanted = self.wanted(latest);
            let round = async {
                self.cache.mend().await?;
                self.cache.forget(wanted.start).await?;
                self.fill(self.obtainable(latest), until).await
            };
            match round.await {
                Ok(()) => {}
                Err(Error::Client(client::Error::TooOld { resume_after, .. })) => {
                    self.pruned.store(resume_after, Relaxed);
                }
                Err(Error::Client(error)) => tracing::debug!(%error, "cannot copy entries for now"),
                Err(error) => tracing::warn!(%error, "cannot cache entries for now"),
            }
            let _ = timeout_at(until, self.reaches(latest + COPY_ENTRIES)).await;
        }
    }

    /// Copies what the disk lacks between these cursors, newest first, until the time is up.
    async fn fill(&self, wanted: Range<u64>, until: Instant) -> Result<(), Error> {
        while let Some(gap) = self.cache.gaps(wanted.clone()).pop()
            && Instant::now() < until
        {
            let (mut cursor, mut entries) =
                (gap.start.max(gap.end.saturating_sub(COPY_ENTRIES)), Vec::new());
            let read = async {
                while cursor < gap.end {
                    let began = Instant::now();
                    entries.extend(self.statements.consecutive(cursor, gap.end).await?);
                    cursor = entries.last().map_or(cursor, |last| last.number);
                    sleep((began.elapsed() * REST_PER_READ).min(FOLLOW_PAUSE)).await;
                }
                Ok::<_, client::Error>(())
            };
            let read = read.await;
            self.cache.save(entries).await?;
            read?;
        }
        Ok(())
    }
}
