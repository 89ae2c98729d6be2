//! Every [`Backlog`], and the line of requests that are deferred for each.
//!
//! A request needs the backlog at its home, and that of each shard that it visits. While any of them is
//! shut it stands in that one's line, in the order of the calls. A line moves when a request leaves.
//!
//! A request that visits two shards does not say which of them it waits for. So a new request overlooks
//! those that also need a shut backlog that it does not, and a slow shard holds up only those who need it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use tallyport_protocol::{CooperativeId, ShardId};

use super::{backlog::Backlog, waits::WaitId};
use crate::{Patience, clock::Moment};

/// Where a request goes.
#[derive(Clone)]
pub struct Path {
    pub submitter: CooperativeId,
    pub home: ShardId,
    /// Ascending, with home among them.
    pub shards: Vec<ShardId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// A cooperative's requests on its home alone. They speak for its others, which may be waiting for
    /// any shard.
    Home(CooperativeId),
    /// All the requests of one home that visit another shard.
    Visit { home: ShardId, shard: ShardId },
}

impl Place {
    /// A visited shard has a backlog with every home, so its floor is the lower.
    fn floor(self) -> usize {
        match self {
            Self::Home(_) => 64,
            Self::Visit { .. } => 8,
        }
    }
}

/// Deferred requests, by the numbers of their calls.
type Line = BTreeMap<u64, (WaitId, Path)>;

pub struct Backlogs {
    block_time: Duration,
    sent: BTreeMap<Place, Backlog>,
    /// No line is empty.
    lines: BTreeMap<Place, Line>,
    /// The lines for which there may now be room.
    eased: BTreeSet<Place>,
    /// When all lines will next count as eased, in case there is now more to overlook.
    next_sweep: Moment,
}

impl Backlogs {
    pub fn new(block_time: Duration) -> Self {
        let (sent, lines, eased, next_sweep) = Default::default();
        Self { block_time, sent, lines, eased, next_sweep }
    }

    /// Whether a new request may be sent or deferred. Fewer than `share` may be waiting for any one shard
    /// that it visits.
    pub fn have_room(&self, now: Moment, path: &Path, share: usize, patience: Patience) -> bool {
        let overlooked = self.overlooked(now, path);
        self.on(path).all(|(shard, backlog)| {
            let line = || self.lines.get(&path.place(shard)).map_or(0, Line::len);
            let deferred = backlog.is_shut(now, &overlooked).then(line);
            let fits = |sent: usize| sent + deferred.unwrap_or(0) < share;
            (shard == path.home || fits(backlog.len()) || fits(backlog.len_without(&overlooked)))
                && !deferred.is_some_and(|deferred| backlog.is_full(now, deferred, patience))
        })
    }

    /// Counts a request towards the load, once it is accepted or refused.
    pub fn offer(&mut self, now: Moment, path: &Path) {
        for &shard in &path.shards {
            self.sent.entry(path.place(shard)).and_modify(|backlog| backlog.offer(now));
        }
    }

    /// How long requests on this path have lately taken.
    pub fn delay(&self, path: &Path) -> Duration {
        self.on(path).map(|(_, backlog)| backlog.delay()).max().unwrap_or_default()
    }

    pub fn has_deferred(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Defers a request if it may not be sent yet, and returns whether it did.
    pub fn defer(&mut self, now: Moment, id: WaitId, path: &Path) -> bool {
        let Some(place) = self.obstacle(now, path) else { return false };
        self.lines.entry(place).or_default().insert(id.1, (id, path.clone()));
        true
    }

    /// Takes a request out of its line.
    pub fn withdraw(&mut self, id: WaitId, path: &Path) {
        path.shards.iter().for_each(|&shard| _ = take(&mut self.lines, path.place(shard), id));
    }

    /// Moves the lines. Returns the requests that may now be sent, which have [entered](Self::enter).
    pub fn release(&mut self, now: Moment) -> Vec<WaitId> {
        if self.next_sweep <= now {
            self.next_sweep = now + self.block_time;
            self.eased.extend(self.lines.keys());
        }
        let mut released = Vec::new();
        for place in mem::take(&mut self.eased) {
            while let Some((_, &(id, ref path))) =
                self.lines.get(&place).and_then(BTreeMap::first_key_value)
                && self.obstacle(now, path) != Some(place)
                && let Some(path) = take(&mut self.lines, place, id)
            {
                if !self.defer(now, id, &path) {
                    self.enter(now, &path);
                    released.push(id);
                }
            }
        }
        released
    }

    /// Counts a request as sent.
    pub fn enter(&mut self, now: Moment, path: &Path) {
        for (place, others) in path.counted_at() {
            let new = || Backlog::new(place.floor(), self.block_time);
            self.sent.entry(place).or_insert_with(new).enter(now, others);
        }
    }

    /// Removes a request that entered at `sent`, and was decided or given up on.
    pub fn leave(&mut self, path: &Path, sent: Moment, decided: Option<Moment>) {
        for (place, others) in path.counted_at() {
            let backlog = self.sent.get_mut(&place).expect("it has entered");
            if let Some(now) = decided {
                backlog.decide(now, sent);
            }
            backlog.leave(sent, others);
        }
        for place in path.shards.iter().map(|&shard| path.place(shard)) {
            let has_line = self.lines.contains_key(&place);
            if let Some((now, backlog)) = decided.zip(self.sent.get_mut(&place)) {
                backlog.serve(now, sent, has_line);
            }
            self.eased.extend(has_line.then_some(place));
        }
    }

    /// The shut backlog that is likeliest to stay so: the one that has not moved for longest.
    fn obstacle(&self, now: Moment, path: &Path) -> Option<Place> {
        let overlooked = self.overlooked(now, path);
        let shut = self.on(path).filter(|(_, backlog)| backlog.is_shut(now, &overlooked));
        let (shard, _) = shut.min_by_key(|(_, backlog)| backlog.moved())?;
        Some(path.place(shard))
    }

    fn overlooked(&self, now: Moment, path: &Path) -> impl Fn(ShardId) -> bool {
        move |shard| {
            let backlog = self.sent.get(&path.place(shard));
            !path.shards.contains(&shard) && backlog.is_some_and(|it| it.is_shut(now, |_| false))
        }
    }

    fn on(&self, path: &Path) -> impl Iterator<Item = (ShardId, &Backlog)> {
        path.shards.iter().filter_map(|&shard| Some((shard, self.sent.get(&path.place(shard))?)))
    }
}

impl Path {
    fn place(&self, shard: ShardId) -> Place {
        let Self { submitter, home, .. } = *self;
        if shard == home { Place::Home(submitter) } else { Place::Visit { home, shard } }
    }

    /// The backlogs in which a request counts, each with the other shards that it visits.
    fn counted_at(&self) -> impl Iterator<Item = (Place, impl Iterator<Item = ShardId>)> {
        let is_counted = |&shard: &ShardId| shard != self.home || self.shards.len() == 1;
        let counted = self.shards.iter().copied().filter(is_counted);
        let others = counted.clone();
        counted.map(move |shard| (self.place(shard), others.clone().filter(move |&it| it != shard)))
    }
}

fn take(lines: &mut BTreeMap<Place, Line>, place: Place, id: WaitId) -> Option<Path> {
    let line = lines.get_mut(&place)?;
    let path = line.remove(&id.1).map(|(_, path)| path);
    if line.is_empty() {
        lines.remove(&place);
    }
    path
}
