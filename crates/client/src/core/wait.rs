//! One call's wait for its [proofs](super::proofs): whom it asks for those that are overdue, and when.
//!
//! Decisions come unasked, from the followed replicas of home, of which the [relay](super::relay) brings the other shards'. Until
//! home has decided a submission, the [batcher](super::batcher) does the asking. Otherwise one more replica
//! is asked, then f at a time at growing intervals, as far as the shard's [progress](super::progress) allows.
//! The other shards' turn comes after home's, since until home commits they have nothing to say.
//!
//! | The commit is | For the other shards' proofs, it |
//! |---|---|
//! | Recent | Waits for its relay |
//! | Recent, and a proof is overdue | Asks other replicas of home, which then fetch the proofs |
//! | Overdue for [`DIAL_AFTER`], or overdue and older than its call | Also asks the other shard itself, when it has a [link](super::visits) to spare |
//! | Older than its call and over [`RECENT`] old, or not of the client's own cooperatives | Asks only the other shards, all at once |
//! | Across more shards than there are links, and overdue for [`RECENT`] | Also asks the other shards, all at once |
//!
//! Replicas relay only from memory, and a commit leaves that when its segment ends, however young it is.
//! So a lookup or a repeat of an old commit is a read of history, and does not wait for a spare link.
//!
//! A decision stays on the shard that made it. So if the present home of a cooperative that has moved lacks one, the wait
//! asks each former home too. The id was never decided only if a quorum of every one of them says so.

use std::{collections::BTreeMap, mem, time::Duration};

use tallyport_protocol::{FAULTS, Few, Network, QUORUM, ReplicaId, RequestKey, ShardId, Timing};
use tokio::sync::oneshot::Sender;

use super::{
    long_proofs::{Merit, Offers},
    progress::Place,
    proofs::Proofs,
    replica_set::ReplicaSet,
    routes::Routes,
    visits::LINKS,
};
use crate::{
    Decided, Error, OLD_ID_MS,
    clock::{Moment, on_tick},
};

/// How late a decision may be, beyond two blocks, before it is overdue.
const SLACK: Duration = Duration::from_millis(200);

/// A decision takes two blocks, and those of a shard that has slowed down are uneven too.
const SLOW_BLOCKS: u32 = 4;

/// The interval between retries grows by this, up to [`LONGEST_INTERVAL`].
const INTERVAL_STEP: Duration = Duration::from_millis(250);
const LONGEST_INTERVAL: Duration = Duration::from_secs(1);

/// How long after home's decision a lookup asks for the request, if that has not come.
const BODY_PATIENCE: Duration = Duration::from_millis(40);

/// How long after home's proof another shard's may be fetched through home alone.
const DIAL_AFTER: Duration = Duration::from_millis(1_500);

/// Replicas are unlikely to have in memory a commit that is older than this.
const RECENT: Duration = Duration::from_secs(3);

/// By this long after it was first sent, every shard has heard of a request that committed.
const DELIVERY: Duration = Duration::from_secs(7);

/// The id awaited, and the call's slot among the [waits](super::waits).
pub type WaitId = (RequestKey, slotmap::DefaultKey);

pub type Reply = Sender<Result<Decided, Error>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Call {
    New,
    /// A submission whose decision may be older than the call, so that no followed replica will send it.
    Repeat,
    Lookup,
    /// The auditor's lookup of an id whose key it lacks. No replica relays for it.
    Inquiry,
}

pub struct Wait {
    pub key: RequestKey,
    pub home: ShardId,
    /// The other shards that were known at the start to be involved.
    pub abroad: Few<ShardId>,
    pub proofs: Proofs,
    pub due: Moment,
    pub deadline: Moment,
    call: Call,
    reply: Reply,
    began: Moment,
    /// Its place at each shard whose turn it is. Only a new request has any.
    places: Few<(ShardId, Place)>,
    /// When it last asked, and how often it has since the turn passed to these shards.
    asked_at: Moment,
    retries: u32,
    /// For each shard that has been asked, or has said anything but its proof.
    talks: BTreeMap<ShardId, Talk>,
    /// The shards that its cooperative has left, once it asks them too.
    former_homes: Vec<ShardId>,
    /// Once it awaits relayed proofs.
    relayed: Option<Relayed>,
}

#[derive(Default)]
struct Talk {
    asked: ReplicaSet,
    said_never: ReplicaSet,
    said_too_old: ReplicaSet,
    /// Who has said "too old" since the last retry, when that could not be believed.
    doubted: ReplicaSet,
    /// Who has sent a proof that retired keys could have forged.
    vouched: ReplicaSet,
    offers: Option<Box<Offers>>,
}

#[derive(Clone, Copy)]
struct Relayed {
    /// From when the wait may dial the other shards.
    dials_from: Moment,
    /// From when it need not queue for a link to do so, if ever.
    unrationed_from: Option<Moment>,
    /// Whether the commit is too old to be relayed.
    is_old: bool,
}

impl Wait {
    /// Begins a wait, and follows its home.
    pub fn begin(
        now: Moment,
        (call, key, home): (Call, RequestKey, ShardId),
        proofs: Proofs,
        reply: Reply,
        patience: Duration,
        routes: &mut Routes,
    ) -> Box<Self> {
        routes.follow(now, home);
        let place = (call == Call::New).then(|| (home, routes.progress(home).expect(now)));
        let mut wait = Box::new(Self {
            key,
            home,
            abroad: proofs.lacking().filter(|&it| it != home).collect(),
            proofs,
            due: now,
            deadline: now.saturating_add(patience),
            call,
            reply,
            began: now,
            places: place.into_iter().collect(),
            asked_at: now,
            retries: 0,
            talks: BTreeMap::new(),
            former_homes: Vec::new(),
            relayed: None,
        });
        if wait.is_lookup() {
            wait.sleep_until(now + overdue_after(routes.timing()));
        } else {
            let late = now + Duration::from_millis(routes.timing().decision_delay_ms());
            wait.due = (late + routes.leeway(home, SLOW_BLOCKS)).min(wait.deadline);
        }
        wait
    }

    /// Sends a lookup to the followed replicas. But an old id costs a read of history, so when there are `many`
    /// lookups each replica takes its part of those, and is given longer. Asking others soon would multiply the work.
    pub fn look_up(&mut self, now: Moment, many: bool, routes: &mut Routes) {
        let (home, id_ms) = (self.home, self.key.id.time_ms());
        let is_old = routes.date_ms(now).saturating_sub(id_ms) > OLD_ID_MS;
        let reader = (many && is_old).then(|| routes.reader_of(now, home, id_ms / 1_000)).flatten();
        for replica in
            reader.map_or(routes.followed(home), |it| [Some(it), None]).into_iter().flatten()
        {
            self.talk(home).asked.insert(replica);
            routes.outbox.lookup(replica, self.key);
        }
        if reader.is_some() {
            self.sleep_until(self.due.max(now + LONGEST_INTERVAL));
        }
    }

    /// Turns to the home that its proofs expect now. Nothing that any shard has said so far counts.
    pub fn follow_move(&mut self, now: Moment, routes: &mut Routes) {
        let former = mem::replace(&mut self.home, self.proofs.home());
        let home = self.home;
        routes.follow(now, home);
        let place = (self.call == Call::New).then(|| (home, routes.progress(home).expect(now)));
        (self.places, self.talks) = (place.into_iter().collect(), BTreeMap::new());
        self.former_homes.clear();
        let asked = [former].into_iter().chain(self.is_lookup().then_some(home));
        for replica in Vec::from_iter(asked.flat_map(|it| routes.followed(it)).flatten()) {
            routes.outbox.lookup(replica, self.key);
        }
    }

    /// Begins to ask the shards that its cooperative has left, unless it has home's decision.
    pub fn ask_former_homes(&mut self, now: Moment, network: &Network, routes: &mut Routes) {
        if self.former_homes.is_empty() && self.proofs.lacks(self.home) {
            self.former_homes = network.former_homes(self.key.submitter);
            for shard in self.former_homes.clone() {
                self.ask_next(now, shard, routes);
                self.due = self.due.min(on_tick(now + INTERVAL_STEP + routes.visits.dial_time()));
            }
        }
    }

    /// Whether this is a former home that may have the decision which it lacks.
    fn awaits_former(&self, shard: ShardId) -> bool {
        self.former_homes.contains(&shard) && self.proofs.lacks(self.home)
    }

    fn awaits(&self, shard: ShardId) -> bool {
        self.proofs.lacks(shard) || self.awaits_former(shard)
    }

    pub fn is_lookup(&self) -> bool {
        matches!(self.call, Call::Lookup | Call::Inquiry)
    }

    pub fn is_dropped_lookup(&self) -> bool {
        self.is_lookup() && self.reply.is_closed() && self.proofs.lacks(self.home)
    }

    pub fn is_overdue_abroad(&self) -> bool {
        self.relayed.is_some() && self.retries > 0
    }

    pub fn place(&self, shard: ShardId) -> Option<Place> {
        self.places.iter().find(|it| it.0 == shard).map(|it| it.1)
    }

    /// How long it has waited, if followed replicas should send its decisions unasked.
    pub fn awaited_for(&self, now: Moment) -> Option<Duration> {
        (self.call == Call::New).then(|| now - self.began)
    }

    /// Moves on, now that it has this shard's proof.
    pub fn answered(&mut self, now: Moment, shard: ShardId, routes: &mut Routes) {
        routes.progress(shard).answered(now, self.place(shard));
        if self.proofs.lacks_body() {
            // A decision that was asked for has its request just behind it. One that was not has none.
            self.due = self.due.min(on_tick(now + BODY_PATIENCE));
        } else if shard == self.home {
            self.turn_abroad(now, routes);
        }
    }

    /// Starts the wait for the other shards, if there are any, when home's decision and its request are known.
    pub fn turn_abroad(&mut self, now: Moment, routes: &mut Routes) {
        let Some(commit) = self.proofs.of_home().filter(|_| !self.proofs.is_settled()) else {
            return;
        };
        let is_new = self.call == Call::New;
        let turns = self.proofs.lacking().filter(|_| is_new);
        self.places = turns.map(|shard| (shard, routes.progress(shard).expect(now))).collect();
        (self.asked_at, self.retries) = (now, 0);
        let age_ms = routes.date_ms(now).saturating_sub(commit.finality.header().time_ms);
        let age = match self.call {
            // A former home relays nothing.
            _ if self.proofs.is_of_former_home => Duration::MAX,
            Call::New => Duration::ZERO,
            Call::Repeat | Call::Lookup => Duration::from_millis(age_ms),
            Call::Inquiry => Duration::MAX,
        };
        let (is_old, is_wide) =
            (age > RECENT, usize::from(commit.proof.decision.shards) > 1 + LINKS);
        self.relayed = Some(Relayed {
            dials_from: if age.is_zero() { now + DIAL_AFTER } else { now },
            unrationed_from: (!age.is_zero() || is_wide).then(|| now + RECENT.saturating_sub(age)),
            is_old,
        });
        self.talks.remove(&self.home);
        // The relay asks other replicas when a proof is late, and is given the time for that too.
        let timing = routes.timing();
        let mut patience =
            Duration::from_millis(timing.proof_delay_ms() * 5 / 4 + 4 * timing.crossing_ms());
        if is_old {
            patience = patience.max(routes.visits.dial_time() + INTERVAL_STEP);
            self.chase_relayed(now, routes);
        }
        self.sleep_until(now + patience + routes.leeway(self.home, SLOW_BLOCKS));
    }

    /// Asks again for what is overdue, and sets when it is next due. Returns the shards to which it needs a link.
    pub fn wake(&mut self, now: Moment, routes: &mut Routes) -> Vec<ShardId> {
        let lacks_home = self.proofs.lacks(self.home);
        let is_offered = self.talks.get(&self.home).is_some_and(|talk| talk.offers.is_some());
        if lacks_home && !self.is_lookup() && !is_offered && self.former_homes.is_empty() {
            // The relay may have failed. But if home has decided a later request, this one may await another shard's vote.
            let is_overtaken =
                self.place(self.home).is_some_and(|it| routes.progress(self.home).is_overtaken(it));
            if self.abroad.is_empty() || !is_overtaken {
                routes.alert(now, self.home);
            }
            self.due = self.deadline;
            return Vec::new();
        }
        let mut turns = match lacks_home || self.proofs.lacks_body() {
            true => vec![self.home],
            false => Vec::from_iter(self.proofs.lacking()),
        };
        let unasked_for = now - self.asked_at;
        turns.retain(|&it| routes.progress(it).allows_retry(now, self.place(it), 1, unasked_for));
        if turns.is_empty() {
            self.sleep_until(now + INTERVAL_STEP);
            return Vec::new();
        }
        self.talks.values_mut().for_each(|talk| talk.doubted = ReplicaSet::default());
        let unlinked = self.chase_relayed(now, routes).unwrap_or_else(|| {
            self.chase_home(now, routes);
            Vec::new()
        });
        (self.asked_at, self.retries) = (now, self.retries + 1);
        // Asking again before a dial can have brought anything would only open more links.
        let dial_time = self.is_unrationed(now).then(|| routes.visits.dial_time());
        let interval = (INTERVAL_STEP * self.retries).min(LONGEST_INTERVAL);
        self.sleep_until(now + interval + dial_time.unwrap_or_default());
        unlinked
    }

    /// Asks further replicas of home.
    fn chase_home(&mut self, now: Moment, routes: &mut Routes) {
        if !self.proofs.is_of_former_home {
            routes.follow(now, self.home);
        }
        let former = self.former_homes.iter().copied().filter(|&it| self.awaits_former(it));
        let homes = Vec::from_iter([self.home].into_iter().chain(former));
        // One at a time, two liars would cost two of the long intervals.
        for _ in 0..if self.retries == 0 { 1 } else { FAULTS } {
            homes.iter().for_each(|&shard| self.ask_next(now, shard, routes));
        }
    }

    /// Asks again for relayed proofs, if it awaits any. Returns the shards to which it needs a link.
    fn chase_relayed(&mut self, now: Moment, routes: &mut Routes) -> Option<Vec<ShardId>> {
        let Relayed { dials_from, is_old, .. } = self.relayed?;
        let (key, home, mut unlinked) = (self.key, self.home, Vec::new());
        let (is_first, is_unrationed) = (self.retries == 0, self.is_unrationed(now));
        if !self.proofs.is_of_former_home {
            routes.follow(now, home);
        }
        let is_unasked = self.is_unasked();
        let dialled = self.proofs.lacking().filter(|_| dials_from <= now);
        for shard in (!is_old).then_some(home).into_iter().chain(dialled) {
            let asked = &mut self.talks.entry(shard).or_default().asked;
            if shard == home || is_unrationed {
                // Of the first replica and the next f, one is correct.
                let count = if is_first && asked.len() == 0 { 1 } else { FAULTS };
                if let Some(relay) = routes.relay(home).filter(|_| is_first && shard == home) {
                    asked.insert(relay);
                }
                for _ in 0..count {
                    let Some(replica) = routes.nearest_unasked(now, shard, asked) else { break };
                    routes.look_up(now, replica, key, is_unasked);
                    routes.visits.exempt(replica);
                }
            } else if let Some(replica) = routes.visits.open_to(shard, *asked) {
                asked.insert(replica);
                routes.look_up(now, replica, key, is_unasked);
            } else {
                unlinked.push(shard);
            }
        }
        Some(unlinked)
    }

    /// Asks a shard that has been given a link. The first wait to do so chooses the `host`.
    pub fn visit(
        &mut self,
        now: Moment,
        shard: ShardId,
        host: &mut Option<ReplicaId>,
        routes: &mut Routes,
    ) {
        if self.proofs.lacks(shard) && !self.is_unrationed(now) {
            let asked = &mut self.talk(shard).asked;
            *host = host.or_else(|| routes.rotate(now, shard, asked));
            let Some(replica) = *host else { return };
            asked.insert(replica);
            routes.visits.make_room(replica, &mut routes.outbox);
            routes.look_up(now, replica, self.key, self.is_unasked());
        }
    }

    /// Notes a [long proof](super::long_proofs), and returns why to take it. Without a reason, it asks the next replica at once.
    pub fn offered(
        &mut self,
        now: Moment,
        from: ReplicaId,
        ancestors: usize,
        routes: &mut Routes,
    ) -> Option<Merit> {
        let offers = self.hear(from)?.offers.get_or_insert_with(|| Offers::new(now).into());
        let (is_news, merit) = (offers.note(from, ancestors), offers.merit(now, ancestors));
        if is_news && merit.is_none() {
            self.due = self.due.min(on_tick(now + INTERVAL_STEP));
            self.ask_next(now, from.shard, routes);
        }
        merit
    }

    /// Asks the next replica at once, since this one's proof needs more to vouch for it.
    pub fn vouched(&mut self, now: Moment, from: ReplicaId, routes: &mut Routes) {
        if self.hear(from).is_some_and(|talk| talk.vouched.insert(from)) {
            self.ask_next(now, from.shard, routes);
        }
    }

    /// A quorum of home's word that the id was never decided ends the wait. Until then it asks the next replica at once.
    pub fn never(&mut self, now: Moment, from: ReplicaId, routes: &mut Routes) {
        if (from.shard == self.home || self.awaits_former(from.shard))
            && self
                .hear(from)
                .is_some_and(|talk| talk.said_never.insert(from) && talk.said_never.len() < QUORUM)
            && !self.is_over()
        {
            self.ask_next(now, from.shard, routes);
        }
    }

    /// The word of more than f replicas that the id is too old ends the wait. Until then it asks the next at once.
    ///
    /// A shard cannot tell an id that it has pruned from one whose credit it has yet to take. So its word counts only
    /// once it has certified that it took all that home had sent by its commit. If that must be found out, returns the shard
    /// that made the commit, which may be a former home.
    pub fn too_old(
        &mut self,
        now: Moment,
        from: ReplicaId,
        routes: &mut Routes,
    ) -> Option<ShardId> {
        if from.shard != self.home && !self.awaits_former(from.shard) {
            let is_old = self.call != Call::New || self.began + DELIVERY <= now;
            let commit = self.proofs.of_home().filter(|_| is_old)?.finality.header();
            if !routes.deliveries.has_arrived(commit, from.shard) {
                let home = commit.shard;
                return self.hear(from)?.doubted.insert(from).then_some(home);
            }
        }
        if self.hear(from).is_some_and(|talk| talk.said_too_old.insert(from)) && !self.is_over() {
            self.ask_next(now, from.shard, routes);
        }
        None
    }

    /// Whether it has its outcome, or never will.
    pub fn is_over(&self) -> bool {
        self.proofs.is_settled() || self.is_never() || self.is_pruned()
    }

    /// Tells the caller the outcome, or why there is none.
    pub fn end(self) {
        let (key, too_old) = (self.key, self.is_pruned());
        let answer = if self.proofs.is_settled() {
            self.proofs.conclude()
        } else if self.is_never() {
            Err(Error::NeverDecided(key))
        } else if let Some((request, shards)) = self.proofs.in_flight().filter(|_| !too_old) {
            Err(Error::InFlight { key, action: request.action.clone().into(), shards })
        } else {
            Err(Error::Unknown { key, too_old })
        };
        let _ = self.reply.send(answer);
    }

    pub fn fail(self, error: Error) {
        let _ = self.reply.send(Err(error));
    }

    fn is_never(&self) -> bool {
        let says_never =
            |shard| self.talks.get(shard).is_some_and(|it| it.said_never.len() >= QUORUM);
        self.proofs.lacks(self.home)
            && [&self.home].into_iter().chain(&self.former_homes).all(says_never)
    }

    fn is_pruned(&self) -> bool {
        self.talks
            .iter()
            .any(|(&shard, talk)| talk.said_too_old.len() > FAULTS && self.awaits(shard))
    }

    /// Whether nothing that it lacks can be on its way, since it is not sent unasked and no answer is overdue.
    fn is_unasked(&self) -> bool {
        self.call != Call::New && self.retries == 0
    }

    fn is_unrationed(&self, now: Moment) -> bool {
        self.relayed.and_then(|it| it.unrationed_from).is_some_and(|from| from <= now)
    }

    fn talk(&mut self, shard: ShardId) -> &mut Talk {
        self.talks.entry(shard).or_default()
    }

    /// The talk with a replica that has spoken, if its shard's proof is lacking.
    fn hear(&mut self, from: ReplicaId) -> Option<&mut Talk> {
        let talk = self.awaits(from.shard).then(|| self.talks.entry(from.shard).or_default())?;
        talk.asked.insert(from);
        Some(talk)
    }

    fn ask_next(&mut self, now: Moment, shard: ShardId, routes: &mut Routes) {
        if let Some(next) = routes.rotate(now, shard, &mut self.talk(shard).asked) {
            routes.look_up(now, next, self.key, self.is_unasked());
            if self.is_unrationed(now) || self.former_homes.contains(&shard) {
                routes.visits.exempt(next);
            }
        }
    }

    fn sleep_until(&mut self, due: Moment) {
        self.due = on_tick(due).min(self.deadline);
    }
}

fn overdue_after(timing: &Timing) -> Duration {
    Duration::from_millis(2 * (u64::from(timing.block_interval_ms) + timing.news_delay_ms()))
        + SLACK
}
