//! The decisions that are awaited.
//!
//! A request goes to two likely proposers of its home, and a notice of it, once, to those of each
//! shard that it only credits. Its decision comes from the followed replicas of each shard involved.
//! When that is overdue, one more replica is asked, then another, at growing intervals, until the
//! deadline. A request is not overdue while others like it take as long: it is in a queue, and asking
//! again would lengthen that. Each call has a wait of its own, so repeats need no special care.

mod wait;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use tallyport_protocol::{
    CooperativeId, Decision, FAULTS, Network, ReplicaId, RequestKey, Rules, ShardId,
};
use tokio::sync::oneshot;

pub use self::wait::Submission;
use self::wait::{Call, Part, Wait};
use super::{Answer, congestion::Congestion, routes::Routes, window::Window};
use crate::{Config, Decided, Error, Found, answers::Evidence, clock::Moment};

/// How late a decision may be, beyond the blocks that it takes, before it is overdue.
const SLACK: Duration = Duration::from_millis(200);

/// However long the queue, a request that has waited this long is overdue.
const LONGEST_QUEUE: Duration = Duration::from_secs(3);

/// The interval between retries grows by this, up to [`LONGEST_INTERVAL`].
const INTERVAL_STEP: Duration = Duration::from_millis(250);
const LONGEST_INTERVAL: Duration = Duration::from_secs(1);

/// Retries fall on multiples of this, so that they share frames and wake-ups.
const TICK_MS: u64 = 20;

/// A request dated this long ago may have been sent by an earlier client.
const FRESH_FOR_MS: u64 = 1_000;

/// By this long after it was first sent, every shard has heard of a request that committed.
const DELIVERY: Duration = Duration::from_secs(7);

/// The most lookups by id at one time.
const MAX_LOOKUPS: usize = 65_536;

/// The id awaited, and the number of the call.
type WaitId = (RequestKey, u64);

pub struct Waits {
    waits: BTreeMap<WaitId, Box<Wait>>,
    schedule: BTreeSet<(Moment, WaitId)>,
    shards: Vec<ShardId>,
    calls: u64,
    lookups: usize,
    windows: BTreeMap<CooperativeId, Window>,
    congestion: Congestion,
    window_size: usize,
    rules: Rules,
    /// From one block of a commit to the next.
    block_time: Duration,
    deadline: Duration,
}

impl Waits {
    pub fn new(network: &Network, config: &Config) -> Self {
        Self {
            waits: BTreeMap::new(),
            schedule: BTreeSet::new(),
            shards: network.shards().collect(),
            calls: 0,
            lookups: 0,
            windows: BTreeMap::new(),
            congestion: Congestion::new(network),
            window_size: config.window,
            rules: network.rules().clone(),
            block_time: Duration::from_millis(
                u64::from(network.timing().block_interval_ms) + network.timing().news_delay_ms(),
            ),
            deadline: config.deadline,
        }
    }

    pub fn has_room(
        &self,
        now: Moment,
        submitter: CooperativeId,
        home: ShardId,
        shards: &[ShardId],
    ) -> bool {
        self.congestion.has_room(now, home, shards)
            && self.windows.get(&submitter).is_none_or(|window| window.has_room(now, shards))
    }

    pub fn submit(
        &mut self,
        now: Moment,
        now_ms: u64,
        submission: Submission,
        routes: &mut Routes,
    ) -> Result<Answer<Result<Decided, Error>>, Error> {
        let key = submission.key();
        let Submission { signed, home, shards, digest, notices } = submission;
        let new_window = || Window::new(home, self.window_size, &self.rules);
        let window = self.windows.entry(key.submitter).or_insert_with(new_window);
        let sent_before = window.may_have_sent(key.id);
        let may_go = sent_before || self.congestion.has_room(now, home, &shards);
        if !(may_go && window.enter(now, key.id, &shards)) {
            let unknown = Error::Unknown { key, too_old: false };
            return Err(if sent_before { unknown } else { Error::Refused });
        }
        self.congestion.enter(home, &shards);
        shards.iter().for_each(|&shard| routes.follow(now, shard));
        let proposers = routes.proposers(now, now_ms, home);
        for (replica, due) in proposers.into_iter().flatten() {
            routes.outbox.submit(replica, &signed, due);
        }
        for (shard, notice) in &notices {
            for (replica, due) in routes.proposers(now, now_ms, *shard).into_iter().flatten() {
                routes.outbox.notify(replica, notice, due);
            }
        }

        let (reply, answer) = oneshot::channel();
        let mut wait = self.wait(now, Call::Submit { signed, digest, reply }, key, home, shards);
        wait.repeat = sent_before || key.id.time_ms() + FRESH_FOR_MS < now_ms;
        self.begin(wait, proposers.map(|proposer| Some(proposer?.0)));
        Ok(answer)
    }

    pub fn lookup(
        &mut self,
        now: Moment,
        home: ShardId,
        key: RequestKey,
        routes: &mut Routes,
    ) -> Result<Answer<Result<Found, Error>>, Error> {
        if self.lookups == MAX_LOOKUPS {
            return Err(Error::Unknown { key, too_old: false });
        }
        self.lookups += 1;
        routes.follow(now, home);
        let followed = routes.followed(home);
        followed.iter().flatten().for_each(|&replica| routes.outbox.lookup(replica, key));

        let (reply, answer) = oneshot::channel();
        self.begin(self.wait(now, Call::Lookup { reply }, key, home, vec![home]), followed);
        Ok(answer)
    }

    /// Whether any wait needs this decision from `shard`.
    pub fn wants(&self, shard: ShardId, decision: &Decision) -> bool {
        self.waits.range(all_on(decision.key)).any(|(_, wait)| wait.wants(shard, decision))
    }

    /// Gives a verified decision of `shard` to every wait that needs it. If it is one that the
    /// followed replicas should send unasked, returns how long it was awaited.
    pub fn record(
        &mut self,
        now: Moment,
        shard: ShardId,
        evidence: Evidence,
        routes: &mut Routes,
    ) -> Option<Duration> {
        let decision = evidence.proof.decision;
        let (mut settled, mut news) = (Vec::new(), None);
        for (&id, wait) in self.waits.range_mut(all_on(decision.key)) {
            if wait.wants(shard, &decision)
                && let Some(part) = wait.missing(shard)
            {
                part.evidence = Some(evidence.clone());
                news = news.or((!wait.repeat).then(|| now - wait.began));
                if wait.is_settled() {
                    settled.push(id);
                } else if shard == wait.home && (wait.repeat || wait.retries > 0) {
                    wait.widen(self.shards.iter().copied());
                    wait.chase(now, routes);
                }
            }
        }
        settled.into_iter().for_each(|id| self.end(id, Some(now)).conclude());
        news
    }

    /// Ends a wait when more than f replicas of a shard that it needs say that its id is too old,
    /// and until then asks the next at once.
    pub fn too_old(
        &mut self,
        now: Moment,
        from: ReplicaId,
        keys: &[RequestKey],
        routes: &mut Routes,
    ) {
        let mut hopeless = BTreeSet::new();
        for &key in keys {
            for (&id, wait) in self.waits.range_mut(all_on(key)) {
                // Until home's commit has reached it, another shard may not have heard of the request.
                let is_old = wait.repeat || wait.began + DELIVERY <= now;
                if (from.shard == wait.home || (is_old && !wait.lacks(wait.home)))
                    && let Some(part) = wait.missing(from.shard)
                    && part.said_too_old.insert(from)
                {
                    if part.said_too_old.len() <= FAULTS
                        && let Some(next) = routes.rotate(now, from.shard, &mut part.asked)
                    {
                        routes.outbox.lookup(next, key);
                    }
                    hopeless.extend(wait.is_hopeless().then_some(id));
                }
            }
        }
        hopeless.into_iter().for_each(|id| self.end(id, None).give_up(true));
    }

    /// Counts a busy answer against the window. The requests stay outstanding: the replica may
    /// have passed them on.
    pub fn busy(&mut self, now: Moment, from: ReplicaId, keys: &[RequestKey]) {
        for &key in keys {
            if self.waits.range(all_on(key)).any(|(_, wait)| wait.was_submitted_to(from.shard))
                && let Some(window) = self.windows.get_mut(&key.submitter)
            {
                window.busy(now, from);
            }
        }
    }

    pub fn tick(&mut self, now: Moment, routes: &mut Routes) {
        while let Some(&(due, id)) = self.schedule.first()
            && due <= now
        {
            let wait = self.waits.get_mut(&id).expect("only waits are scheduled");
            if wait.deadline <= now {
                self.end(id, None).give_up(false);
                continue;
            }
            let window = self.windows.get(&wait.key.submitter).filter(|_| !wait.repeat);
            let usual = window.map_or(Duration::ZERO, |window| window.delay(&wait.shards));
            let overdue = wait.began + (usual * 2).min(LONGEST_QUEUE);
            let next = if now < overdue {
                overdue.min(now + LONGEST_INTERVAL)
            } else {
                wait.chase(now, routes);
                wait.retries += 1;
                now + (INTERVAL_STEP * wait.retries).min(LONGEST_INTERVAL)
            };
            wait.due = on_tick(next).min(wait.deadline);
            self.schedule.pop_first();
            self.schedule.insert((wait.due, id));
        }
        self.ask_replacements(routes);
    }

    pub fn next_due(&self) -> Option<Moment> {
        self.schedule.first().map(|&(due, _)| due)
    }

    /// Drops every wait.
    pub fn abandon(&mut self) {
        self.waits.clear();
        self.schedule.clear();
    }

    /// Asks newly followed replicas for what their predecessors may have failed to send. This is
    /// the only scan of all waits, and there is one per failed replica.
    fn ask_replacements(&self, routes: &mut Routes) {
        for (shard, replicas) in routes.take_replacements() {
            for wait in self.waits.values().filter(|wait| wait.lacks(shard)) {
                replicas.iter().for_each(|&replica| routes.outbox.lookup(replica, wait.key));
            }
        }
    }

    fn wait(
        &self,
        now: Moment,
        call: Call,
        key: RequestKey,
        home: ShardId,
        shards: Vec<ShardId>,
    ) -> Wait {
        // One block on one shard and four across shards, after waiting for the first to start.
        let blocks = if shards.len() == 1 { 2 } else { 5 };
        let deadline = now.saturating_add(self.deadline);
        let due = on_tick(now + self.block_time * blocks + SLACK).min(deadline);
        let parts = shards.iter().copied().map(Part::new).collect();
        Wait { call, key, home, shards, parts, repeat: true, retries: 0, began: now, due, deadline }
    }

    /// Files a wait for which these replicas of home have just been asked.
    fn begin(&mut self, mut wait: Wait, asked: [Option<ReplicaId>; 2]) {
        let home = wait.missing(wait.home).expect("home is always involved");
        for replica in asked.into_iter().flatten() {
            home.asked.insert(replica);
        }
        self.calls += 1;
        let id = (wait.key, self.calls);
        self.schedule.insert((wait.due, id));
        self.waits.insert(id, Box::new(wait));
    }

    fn end(&mut self, id: WaitId, decided: Option<Moment>) -> Wait {
        let wait = *self.waits.remove(&id).expect("a wait ends once");
        self.schedule.remove(&(wait.due, id));
        match wait.call {
            Call::Submit { .. } => {
                let window = self.windows.get_mut(&wait.key.submitter).expect("it entered one");
                window.leave(&wait.shards, wait.began, decided);
                let committed = decided.filter(|_| wait.has_committed());
                self.congestion.leave((wait.home, &wait.shards), wait.began, committed);
            }
            Call::Lookup { .. } => self.lookups -= 1,
        }
        wait
    }
}

fn all_on(key: RequestKey) -> RangeInclusive<WaitId> {
    (key, 0)..=(key, u64::MAX)
}

fn on_tick(moment: Moment) -> Moment {
    Moment::from_millis((moment.as_nanos().div_ceil(1_000_000) as u64).next_multiple_of(TICK_MS))
}
