//! Each cooperative's [allowances](tallyport_protocol::allowance), and the requests that wait for them.
//!
//! A request is sent while less than the allowance is outstanding, at its home and at each other shard on
//! its path. Otherwise it is *deferred*: it stands in the line of an allowance that is used
//! up, where it costs the replicas nothing and can still be refused.
//!
//! Nothing is refused here until a request has run out of patience in a line. That line is then *standing*:
//! it takes only half an allowance's worth, until it has gone a whole patience without refusing any.
//!
//! What has been earned fades only with the next outcome, or while nothing is outstanding. So a stall does
//! not shrink an allowance, and a shard that has become slower does.
//!
//! What is outstanding at a shard beyond its allowance, as that would have faded, is an *overdraft*. A
//! request may overdraw by as much as a shard that it avoids is overdrawn. So a shard that stops holds up
//! only the requests that need it, and the worst overdraft never grows.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use tallyport_protocol::{
    CooperativeId, Header, Network, REPLICAS, ReplicaId, ShardId,
    allowance::{Advice, Earned, Grant, PATIENCE},
};

use super::waits::WaitId;
use crate::{Holdback, clock::Moment};

/// Where a request goes, and how much of each allowance it takes.
#[derive(Clone)]
pub struct Path {
    pub submitter: CooperativeId,
    pub home: ShardId,
    /// Ascending, with home among them.
    pub shards: Vec<ShardId>,
    pub weight: u32,
}

/// Whose allowance, and for which shard.
type Holding = (CooperativeId, ShardId);

pub struct Allowances {
    network: Arc<Network>,
    /// By shard: the newest verified grant, and its block's height.
    grants: Vec<(u64, Grant)>,
    /// By shard: each replica's latest advice, and what they agree on.
    advice: Vec<([Advice; REPLICAS], Advice)>,
    uses: BTreeMap<Holding, Use>,
    /// The lines that are not empty.
    lines: BTreeSet<Holding>,
    /// The cooperatives whose lines may now move.
    eased: BTreeSet<CooperativeId>,
}

/// The use that is made of one allowance.
#[derive(Default)]
struct Use {
    /// The weight that has been sent and has no outcome.
    outstanding: u32,
    earned: Earned,
    /// A moving average of how long outcomes took, while any were outstanding.
    delay: Duration,
    /// By the numbers of their calls.
    line: BTreeMap<u64, (WaitId, Path)>,
    line_weight: u32,
    standing_until: Moment,
}

impl Allowances {
    pub fn new(network: Arc<Network>) -> Self {
        let grants = vec![Default::default(); network.shards().len()];
        let advice = vec![Default::default(); network.shards().len()];
        let (uses, lines, eased) = Default::default();
        Self { network, grants, advice, uses, lines, eased }
    }

    /// Takes the grant of a verified header, unless a newer one is known.
    pub fn grant(&mut self, header: &Header) {
        let known = &mut self.grants[header.shard.index()];
        if known.0 < header.height
            && mem::replace(known, (header.height, header.grant)).1 != header.grant
        {
            self.eased.extend(self.lines.iter().map(|&(cooperative, _)| cooperative));
        }
    }

    /// Takes a replica's advice in place of its last. Returns what its shard's replicas now agree on.
    pub fn advise(&mut self, from: ReplicaId, advice: Advice) -> Advice {
        let (said, agreed) = &mut self.advice[from.shard.index()];
        said[usize::from(from.index)] = advice;
        if mem::replace(agreed, Advice::agreed(said)) != *agreed {
            self.eased.extend(self.lines.iter().map(|&(cooperative, _)| cooperative));
        }
        *agreed
    }

    /// Why a new request could not be sent at once, if it could not.
    pub fn holdback(&mut self, now: Moment, path: &Path) -> Option<Holdback> {
        let shard = self.obstacle_to_new(now, path)?;
        let Use { standing_until, line_weight, earned, .. } = self.uses[&(path.submitter, shard)];
        let is_full =
            now < standing_until && line_weight >= self.allowance(path, shard, earned.at(now)) / 2;
        if is_full {
            self.use_of((path.submitter, shard)).standing_until = now + PATIENCE;
        }
        Some(match shard == path.home {
            _ if is_full => Holdback::LineFull,
            true => Holdback::HomeBusy,
            false => Holdback::ShardBusy,
        })
    }

    /// Puts a new request in a line if it may not be sent yet, and returns whether it did.
    pub fn defer(&mut self, now: Moment, id: WaitId, path: &Path) -> bool {
        let obstacle = self.obstacle_to_new(now, path);
        obstacle.inspect(|&shard| self.join(shard, id, path.clone())).is_some()
    }

    pub fn has_deferred(&self) -> bool {
        !self.lines.is_empty()
    }

    /// The homes of the cooperatives that have requests in another shard's line.
    pub fn homes_that_wait_for_others(&self) -> BTreeSet<ShardId> {
        let home = |&(of, shard): &Holding| self.network.shard_of(of).filter(|&it| it != shard);
        self.lines.iter().filter_map(home).collect()
    }

    /// Takes a request out of the line that it has stood in `since` then.
    pub fn withdraw(&mut self, now: Moment, id: WaitId, path: &Path, since: Moment) {
        for holding in path.holdings() {
            // A caller's patience may have been partly used up elsewhere.
            if self.take(holding, id.1).is_some() && since + PATIENCE / 2 <= now {
                self.use_of(holding).standing_until = now + PATIENCE;
            }
        }
    }

    /// Moves the lines. Returns the requests that may now be sent, which have [entered](Self::enter).
    pub fn release(&mut self, now: Moment) -> Vec<WaitId> {
        let mut released = Vec::new();
        for cooperative in mem::take(&mut self.eased) {
            // Home's line moves last, since the others' requests may join it and are older.
            let mut lines = Vec::from_iter(self.lines.range(all_of(cooperative)).copied());
            lines.sort_by_key(|&(_, shard)| self.network.shard_of(cooperative) == Some(shard));
            for holding @ (_, shard) in lines {
                while let Some((&call, (_, path))) = self.uses[&holding].line.first_key_value()
                    && !self.is_used_up(now, path, shard)
                    && let Some((id, path)) = self.take(holding, call)
                {
                    match path.obstacle(|shard| self.is_used_up(now, &path, shard)) {
                        Some(other) => self.join(other, id, path),
                        None => {
                            self.enter(now, &path);
                            released.push(id);
                        }
                    }
                }
            }
        }
        released
    }

    /// Counts a request as outstanding.
    pub fn enter(&mut self, now: Moment, path: &Path) {
        for holding in path.holdings() {
            let used = self.use_of(holding);
            if used.outstanding == 0 {
                used.earned.add(now, 0);
            }
            used.outstanding += path.weight;
        }
    }

    /// Removes a request that has entered. It earns at each shard that has `decided` it.
    pub fn leave(
        &mut self,
        now: Moment,
        path: &Path,
        took: Duration,
        decided: impl Fn(ShardId) -> bool,
    ) {
        for holding in path.holdings() {
            let used = self.use_of(holding);
            used.outstanding -= path.weight;
            if decided(holding.1) {
                used.earned.add(now, path.weight);
                used.delay = (used.delay * 15 + took) / 16;
            }
            if used.outstanding == 0 {
                used.delay = Duration::ZERO;
            }
        }
        if self.has_deferred() {
            self.eased.insert(path.submitter);
        }
    }

    /// How long requests on this path have lately taken.
    pub fn delay(&self, path: &Path) -> Duration {
        let uses = path.holdings().filter_map(|holding| self.uses.get(&holding));
        uses.map(|used| used.delay).max().unwrap_or_default()
    }

    /// The shard in whose line a new request must stand. It passes nobody who is there already.
    fn obstacle_to_new(&self, now: Moment, path: &Path) -> Option<ShardId> {
        path.obstacle(|shard| {
            self.lines.contains(&(path.submitter, shard)) || self.is_used_up(now, path, shard)
        })
    }

    fn is_used_up(&self, now: Moment, path: &Path, shard: ShardId) -> bool {
        let Some(used) = self.uses.get(&(path.submitter, shard)) else { return false };
        if used.outstanding < self.allowance(path, shard, used.earned.latest()) {
            return false;
        }
        let overdraft = |shard: ShardId, used: &Use| {
            used.outstanding.saturating_sub(self.allowance(path, shard, used.earned.at(now)))
        };
        let (own, all) = (overdraft(shard, used), self.uses.range(all_of(path.submitter)));
        let mut avoided = all.filter(|((_, other), _)| !path.shards.contains(other));
        !avoided.any(|(&(_, other), used)| overdraft(other, used) > own)
    }

    fn allowance(&self, path: &Path, shard: ShardId, earned: u32) -> u32 {
        let (grant, advice) = (self.grants[path.home.index()].1, self.advice[path.home.index()].1);
        grant.advised_allowance(advice, &self.network, path.home, shard, earned)
    }

    fn join(&mut self, shard: ShardId, id: WaitId, path: Path) {
        let holding = (path.submitter, shard);
        self.lines.insert(holding);
        let used = self.use_of(holding);
        used.line_weight += path.weight;
        used.line.insert(id.1, (id, path));
    }

    fn take(&mut self, holding: Holding, call: u64) -> Option<(WaitId, Path)> {
        let used = self.uses.get_mut(&holding)?;
        let (id, path) = used.line.remove(&call)?;
        used.line_weight -= path.weight;
        if used.line.is_empty() {
            self.lines.remove(&holding);
        }
        Some((id, path))
    }

    fn use_of(&mut self, holding: Holding) -> &mut Use {
        self.uses.entry(holding).or_default()
    }
}

impl Path {
    /// The shards besides home.
    pub fn abroad(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().copied().filter(|&shard| shard != self.home)
    }

    fn holdings(&self) -> impl Iterator<Item = Holding> {
        self.shards.iter().map(|&shard| (self.submitter, shard))
    }

    /// The first shard that is `in_the_way`. Home comes last, so that its line has only what it holds up.
    fn obstacle(&self, in_the_way: impl Fn(ShardId) -> bool) -> Option<ShardId> {
        self.abroad().chain([self.home]).find(|&shard| in_the_way(shard))
    }
}

fn all_of(cooperative: CooperativeId) -> std::ops::RangeInclusive<Holding> {
    (cooperative, ShardId(0))..=(cooperative, ShardId(u16::MAX))
}
