//! Each cooperative's [allowances](tallyport_protocol::allowance), and the requests that wait for them.
//!
//! A request is sent while less than the allowance is outstanding, at its home and at each other shard on
//! its path. Otherwise it is *deferred*: it stands in the line of an allowance that is used
//! up, where it costs the replicas nothing and can still be refused.
//!
//! The last request may overdraw, and it makes no difference which came last. So lighter ones can follow a payroll.
//! Where a cooperative has many clients, a heavy one also waits for its [turn](super::turns). It does so in home's line,
//! unless it needs a shard that is behind. Such turns come slowly, so it then stands in that shard's.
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
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    mem,
    time::Duration,
};

use tallyport_net::tcp::MAX_CLIENTS_PER_GRANTOR;
use tallyport_protocol::{
    CooperativeId, Header, LiveNetwork, MAX_LEGS, QUORUM, REPLICAS, ReplicaId, RequestKey, ShardId,
    allowance::{Advice, Earned, Earnings, Grant, PATIENCE, ceiling},
};

use super::{ReplicaSet, turns::Turns, waits::WaitId};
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
    network: LiveNetwork,
    /// By shard: the newest verified grant, and its block's height.
    grants: Vec<(u64, Grant)>,
    /// By shard: each replica's latest advice, and what they agree on.
    advice: Vec<([Advice; REPLICAS], Advice)>,
    /// By shard: the replicas whose advice is known, or cannot be had.
    heard: Vec<ReplicaSet>,
    uses: BTreeMap<Holding, Use>,
    /// The lines that are not empty.
    lines: BTreeSet<Holding>,
    /// The cooperatives whose lines may now move.
    eased: BTreeSet<CooperativeId>,
    pub turns: Turns,
}

/// The use that is made of one allowance.
#[derive(Default)]
struct Use {
    /// The weight that has been sent and has no outcome.
    outstanding: u32,
    /// How many of those requests have each weight.
    weights: BTreeMap<u32, u32>,
    earned: Earned,
    /// The same, over the time that outcomes take while their shards have room.
    in_transit: Earned,
    /// A moving average of how long outcomes took, while any were outstanding.
    delay: Duration,
    /// By the numbers of their calls.
    line: BTreeMap<u64, (WaitId, Path)>,
    line_weight: u32,
    standing_until: Moment,
}

impl Use {
    /// What would be outstanding with a request of this weight, but for the heaviest of all.
    fn before(&self, weight: u32) -> u32 {
        let heaviest = self.weights.last_key_value().map_or(0, |(&heaviest, _)| heaviest);
        self.outstanding - heaviest.saturating_sub(weight)
    }
}

impl Allowances {
    pub fn new(network: LiveNetwork) -> Self {
        let grants = vec![Default::default(); network.shards().len()];
        let advice = vec![Default::default(); network.shards().len()];
        let heard = vec![Default::default(); network.shards().len()];
        let turns = Turns::new(network.shards().len());
        let (uses, lines, eased) = Default::default();
        Self { network, grants, advice, heard, uses, lines, eased, turns }
    }

    /// Takes the grant of a verified header, unless a newer one is known.
    pub fn grant(&mut self, header: &Header) {
        let known = &mut self.grants[header.shard.index()];
        if known.0 < header.height
            && mem::replace(known, (header.height, header.grant())).1 != header.grant()
        {
            self.eased.extend(self.lines.iter().map(|&(cooperative, _)| cooperative));
        }
    }

    /// Takes a replica's advice in place of its last. Returns what its shard's replicas now agree on.
    pub fn advise(&mut self, from: ReplicaId, advice: Advice) -> Advice {
        self.heard(from);
        let (said, agreed) = &mut self.advice[from.shard.index()];
        said[usize::from(from.index)] = advice;
        if mem::replace(agreed, Advice::agreed(said)) != *agreed {
            self.eased.extend(self.lines.iter().map(|&(cooperative, _)| cooperative));
        }
        *agreed
    }

    /// Notes that a replica's link is down. Returns what is left of its advice. The other clients are still
    /// there, and may all have lost their links too.
    pub fn left(&mut self, replica: ReplicaId) -> Advice {
        if self.turns.gone(replica.shard).insert(replica) {
            self.eased.extend(self.lines.iter().map(|&(cooperative, _)| cooperative));
        }
        let Advice { others, .. } =
            self.advice[replica.shard.index()].0[usize::from(replica.index)];
        Advice { others, ..Advice::default() }
    }

    /// Notes that no more advice is to be awaited from a replica.
    fn heard(&mut self, from: ReplicaId) {
        if self.heard[from.shard.index()].insert(from) {
            self.eased.extend(self.lines.iter().map(|&(cooperative, _)| cooperative));
        }
    }

    /// Takes a replica's word that it is a request's turn.
    pub fn give_turn(&mut self, from: ReplicaId, key: RequestKey) {
        self.heard(from);
        self.turns.give(from, key);
        self.eased.extend(self.turns.has(key).then_some(key.submitter));
    }

    /// Why a new request could not be sent at once, if it could not.
    pub fn holdback(&mut self, now: Moment, path: &Path) -> Option<Holdback> {
        let shard = self.obstacle_to_new(now, path)?;
        let unused = Use::default();
        let used = self.uses.get(&(path.submitter, shard)).unwrap_or(&unused);
        let is_full = now < used.standing_until
            && used.line_weight >= self.allowance(path, shard, used, Some(now)) / 2;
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
        if let Some(shard) = obstacle
            && !self.lines.contains(&(path.submitter, shard))
            && !self.is_used_up(now, path, shard)
        {
            self.turns.want(now, id.0, path);
        }
        obstacle.inspect(|&shard| self.join(shard, id, path.clone())).is_some()
    }

    /// How long a request of this home is deferred, unless its caller says otherwise.
    pub fn patience(&self, home: ShardId) -> Duration {
        self.advice[home.index()].1.patience()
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
        // What held it up may not hold up a lighter one that stood behind it.
        self.eased.insert(path.submitter);
    }

    /// Moves the lines. Returns the requests that may now be sent, which have [entered](Self::enter).
    pub fn release(&mut self, now: Moment) -> Vec<WaitId> {
        for home in self.turns.long_asked(now) {
            home.replicas().for_each(|replica| self.heard(replica));
        }
        let mut released = Vec::new();
        for cooperative in mem::take(&mut self.eased) {
            // Home's line moves last, since the others' requests may join it and are older.
            let home = self.network.shard_of(cooperative).map(|home| (cooperative, home));
            let abroad = self.lines.range(all_of(cooperative)).filter(|&&it| Some(it) != home);
            for holding @ (_, shard) in Vec::from_iter(abroad.copied().chain(home)) {
                while let Some(used) = self.uses.get(&holding)
                    && let Some((&call, (id, path))) = used.line.first_key_value()
                    && !self.is_used_up(now, path, shard)
                {
                    let lacks_turn = self.needs_turn(path) && !self.turns.has(id.0);
                    let turn_line = lacks_turn.then(|| self.turn_line(path));
                    if turn_line == Some(shard) {
                        self.turns.want(now, id.0, path);
                        break;
                    }
                    let (id, path) = self.take(holding, call).expect("it is first in line");
                    let obstacle = path.obstacle(|shard| self.is_used_up(now, &path, shard));
                    if obstacle.is_none() && turn_line.is_some_and(|it| it != path.home) {
                        // That line may have moved already, and its first must ask.
                        self.eased.insert(cooperative);
                    }
                    match obstacle.or(turn_line) {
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
                used.in_transit.add(now, 0);
            }
            *used.weights.entry(path.weight).or_default() += 1;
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
        let has_room = path.shards.iter().all(|shard| self.grants[shard.index()].1.has_room());
        for holding in path.holdings() {
            let is_queue =
                holding.1 != path.home && self.grants[holding.1.index()].1.is_nearly_full();
            let queued = if is_queue { took } else { Duration::ZERO };
            let used = self.use_of(holding);
            used.outstanding -= path.weight;
            if let Entry::Occupied(mut count) = used.weights.entry(path.weight) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
            if decided(holding.1) {
                used.earned.add_late(now, path.weight, queued);
                used.delay = (used.delay * 15 + took) / 16;
                used.in_transit.stretch(if has_room {
                    took.max(used.delay)
                } else {
                    Duration::ZERO
                });
                used.in_transit.add(now, path.weight);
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
            self.lines.contains(&(path.submitter, shard))
                || self.is_used_up(now, path, shard)
                || (shard == self.turn_line(path) && self.needs_turn(path))
        })
    }

    /// The shard in whose line a request waits for its turn.
    fn turn_line(&self, path: &Path) -> ShardId {
        let grant = self.grants[path.home.index()].1;
        path.obstacle(|shard| grant.is_behind(shard)).unwrap_or(path.home)
    }

    /// Whether a request would overdraw its allowance at home by more than it may without a turn.
    fn needs_turn(&self, path: &Path) -> bool {
        let advice = self.advice[path.home.index()].1;
        if advice.others == 0 && self.heard[path.home.index()].len() < QUORUM {
            let outstanding = self.uses.get(&(path.submitter, path.home)).map(|it| it.outstanding);
            let little =
                (ceiling(&self.network) + MAX_LEGS as u32) / MAX_CLIENTS_PER_GRANTOR as u32;
            return outstanding.unwrap_or(0) + path.weight > little;
        }
        advice.needs_turn(path.weight) && {
            let unused = Use::default();
            let used = self.uses.get(&(path.submitter, path.home)).unwrap_or(&unused);
            let allowance = self.allowance(path, path.home, used, None);
            advice.needs_turn((used.before(path.weight) + path.weight).saturating_sub(allowance))
        }
    }

    fn is_used_up(&self, now: Moment, path: &Path, shard: ShardId) -> bool {
        let Some(used) = self.uses.get(&(path.submitter, shard)) else { return false };
        // At a starved shard one payroll is many allowances, and nothing follows it.
        let is_starved = self.advice[path.home.index()].1.is_starved;
        let before = if is_starved { used.outstanding } else { used.before(path.weight) };
        if before < self.allowance(path, shard, used, None) {
            return false;
        }
        let overdraft = |shard: ShardId, used: &Use| {
            used.outstanding.saturating_sub(self.allowance(path, shard, used, Some(now)))
        };
        let (own, all) = (overdraft(shard, used), self.uses.range(all_of(path.submitter)));
        let mut avoided = all.filter(|((_, other), _)| !path.shards.contains(other));
        !avoided.any(|(&(_, other), used)| overdraft(other, used) > own)
    }

    /// An allowance as of its last outcome, or as it would have `faded` by then.
    fn allowance(&self, path: &Path, shard: ShardId, used: &Use, faded: Option<Moment>) -> u32 {
        let [earned, in_transit] = [used.earned, used.in_transit].map(|mut earned| {
            faded.inspect(|&now| earned.add(now, 0));
            earned
        });
        let there = self.grants[shard.index()].1;
        let earnings = Earnings { earned: earned.latest(), in_transit, there };
        let (grant, advice) = (self.grants[path.home.index()].1, self.advice[path.home.index()].1);
        advice.cut(grant.advised_allowance(advice, &self.network, path.home, shard, earnings))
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
