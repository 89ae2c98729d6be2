//! The share of a client's line that long answers may take: old entries, trails, chunks of snapshots, and blocks.
//!
//! Decisions wait behind those on the same links. So each such read needs a [`Place`], and there are only as many as the line
//! carries within [`CROWDED`]. Their number halves when an answer is seen to arrive for longer, and otherwise grows.
//! A read for which nothing arrives gives its place up, since it may be waiting for an archive that is down.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyport_net::{Links, Window};
use tallyport_protocol::{CooperativeId, FAULTS, ReplicaId};
use tokio::sync::{self, Semaphore, SemaphorePermit};

use crate::{Client, clock::Moment, core::Answer};

/// The most places that there can be, and how many there are at first.
const MOST_PLACES: u32 = 64;
const FIRST_PLACES: u32 = 4;

/// An answer that arrives for longer has had too little of the line.
const CROWDED: Duration = Duration::from_millis(300);

/// How long a read keeps its place if nothing arrives.
pub(crate) const IDLE_PLACE: Duration = Duration::from_millis(500);

/// How often a read looks at what is arriving.
pub(crate) const LOOK: Duration = Duration::from_millis(100);

/// The time in which an answer is arriving counts for one part in so many of its replica's patience.
const ARRIVING_DISCOUNT: u32 = 4;

/// Readers of one kind wait in one queue, and the queues take turns. A cooperative's feeds are apart from its reads of the past.
pub(crate) type Kind = Option<(CooperativeId, bool)>;

pub(crate) struct Line {
    arriving: Box<dyn Fn(ReplicaId) -> usize + Send + Sync>,
    window: Window,
    queues: Mutex<BTreeMap<Kind, Arc<sync::Mutex<()>>>>,
    permits: Semaphore,
    /// How many of those a place takes.
    weight: AtomicU32,
    /// How many answers have been crowded.
    crowded: AtomicUsize,
}

/// The right to have one long answer on its way.
pub(crate) struct Place<'a> {
    line: &'a Line,
    permits: SemaphorePermit<'a>,
}

impl Line {
    /// It does not keep the links open.
    pub fn new(links: &Arc<impl Links>) -> Self {
        let links = Arc::downgrade(links);
        Self {
            arriving: Box::new(move |from| links.upgrade().map_or(0, |it| it.arriving(from))),
            window: Window::new(Duration::ZERO),
            queues: Mutex::default(),
            permits: Semaphore::new(MOST_PLACES as usize),
            weight: AtomicU32::new(MOST_PLACES / FIRST_PLACES),
            crowded: AtomicUsize::new(0),
        }
    }

    /// A window for the questions of one read.
    pub fn window(&self) -> Window {
        self.window.sibling()
    }

    pub fn look(&self, window: &mut Window, now: Moment) {
        window.look(&self.arriving, now);
    }

    /// How many of a shard's best replicas a read passes over. It changes with each crowded answer, so that a liar cannot keep the places few.
    pub fn passed_over(&self) -> usize {
        self.crowded.load(Relaxed) % (FAULTS + 1)
    }

    /// Waits for a place.
    pub async fn place(&self, kind: Kind) -> Place<'_> {
        let queue = self.queues.lock().expect("it is sound").entry(kind).or_default().clone();
        let _first = queue.lock().await;
        let permits = self.permits.acquire_many(self.weight.load(Relaxed)).await;
        Place { line: self, permits: permits.expect("it is never closed") }
    }
}

impl Place<'_> {
    /// Gives it up, after an answer that was seen to arrive for so long.
    pub fn leave(self, arriving: Duration) {
        let Line { weight, crowded, .. } = self.line;
        let own = self.permits.num_permits() as u32;
        if arriving > CROWDED {
            weight.fetch_max((2 * own).min(MOST_PLACES), Relaxed);
            crowded.fetch_add(1, Relaxed);
        } else if arriving <= CROWDED / 2 && own >= weight.load(Relaxed) {
            weight.store((own * 3 / 4).max(1), Relaxed);
        }
    }
}

impl Client {
    /// Asks one replica for a long answer once there is a place, and awaits it for `patience`, or longer while it is arriving.
    /// `ask` is given the latest time. Returns the answer, and how much of the patience it took.
    pub(crate) async fn long_answer<T>(
        &self,
        replica: ReplicaId,
        patience: Duration,
        ask: impl FnOnce(Moment) -> Answer<T>,
    ) -> Option<(T, Duration)> {
        let (clock, line) = (&self.shared.clock, &self.line);
        let (mut place, mut window) = (Some(line.place(None).await), line.window());
        let began = clock.elapsed();
        let mut answer = pin!(ask(began + patience * ARRIVING_DISCOUNT));
        window.asked(replica, began);
        let (mut looked, mut arriving) = (began, Duration::ZERO);
        loop {
            let spared = arriving - arriving / ARRIVING_DISCOUNT;
            let spent = || (clock.elapsed() - began).saturating_sub(spared);
            let rest = patience.checked_sub(spent()).filter(|it| !it.is_zero())?;
            tokio::select! {
                biased;
                answer = &mut answer => {
                    place.into_iter().for_each(|it| it.leave(arriving));
                    return Some((answer.ok()?, spent()));
                }
                () = clock.sleep_until(clock.elapsed() + rest.min(LOOK)) => {}
            }
            let now = clock.elapsed();
            line.look(&mut window, now);
            if window.is_arriving(replica, now) {
                arriving += now - looked;
            } else {
                place.take_if(|_| began + IDLE_PLACE <= now);
            }
            looked = now;
        }
    }
}
