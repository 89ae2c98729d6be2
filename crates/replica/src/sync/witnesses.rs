//! What is asked outside the shard before a log is trusted.
//!
//! Four peers can be as forgetful as this replica. But a final block leaves traces elsewhere:
//!
//! | Witness | Shows | The replica trusts its log only once |
//! |---|---|---|
//! | Its own store | [The last certificates](crate::storage::backup::Look) that it has | It has those blocks |
//! | Each other shard | How many of this shard's batches and acknowledgements it has taken, and the view of their latest proof, which is in its state and its log | It has a notarized block that [reaches](Reach) so far |
//! | Each client, and the proof of an amendment | A [certified header](super::shown) | It has that block |
//!
//! None can keep an intact replica out. A certificate cannot be forged, and a count is believed only
//! from three replicas of one shard. So each speaks of a block that is final, which three correct
//! replicas of this shard have logged. With a certificate that block can be fetched from them. A count comes with none, and
//! a restart may have taken the certificate from all seven, so it is enough to have the block with a [notarization](super::leads),
//! which each of the three has logged before its vote to finalize.
//!
//! Silence proves nothing, but a shard must decide within 10 s whatever else is down. So a silent witness is waited for
//! for [`PATIENCE`], and asked until it answers, even after the replica votes. If more than f replicas have started
//! together, their disks alone can undo a block. They then also wait for a store that fails, and for every peer.
//!
//! A replica cannot know which gateways there are, so it waits for none by name. It gives them all
//! [`GATEWAY_TIME`], in which any that is up has dialled it again. A client may show ever later headers
//! until the silent have had their time, and after that each cooperative is heard once more.

use std::{collections::BTreeSet, iter, time::Duration};

use tallyport_net::Rights;
use tallyport_protocol::{CooperativeId, FAULTS, Network, QUORUM, REPLICAS, ReplicaId, ShardId};

use crate::{
    chain::Reach,
    messages::{Envelope, PeerMessage},
    storage::backup::Look,
};

/// How long the witnesses have from when this replica is level with four peers, besides the round trips of a dial.
pub(super) const PATIENCE: Duration = Duration::from_millis(1_500);
const DIAL_ROUND_TRIPS: u32 = 4;

/// How long gateways have from then, besides two round trips. A gateway's dials are at most 400 ms and a
/// round trip apart, and take no longer than this replica took to hear its peers. With the usual timing
/// a nonce is given just as long, so this delays no start.
const GATEWAY_TIME: Duration = Duration::from_millis(500);

/// The pause before a store that has failed is looked at again.
const LOOK_PAUSE: Duration = Duration::from_millis(500);

/// The pause between two questions for witnesses whose time is over.
const LATE_PAUSE: Duration = Duration::from_secs(1);

/// So many shards are asked in a tick, or all within so many ticks. Each question may need a new link.
/// Those ticks fit in the time that a nonce is given, so they add nothing to the stall of a shard that needs this replica.
const SHARDS_PER_TICK: usize = 5;
const TICKS: usize = 4;

pub(crate) struct Witnesses {
    me: ShardId,
    patience: Duration,
    gateway_time: Duration,
    /// Since when silence counts.
    began: Option<Duration>,
    /// How many peers have no more to give.
    level_peers: usize,
    /// A bit for each peer that has said that it has started.
    started_peers: u8,
    /// The latest epoch, and when it was learnt. A gateway may have been turned away until then.
    epoch: (u32, Duration),
    /// The looks at the store that have not answered, and whether each has failed.
    looking: Vec<(Look, bool)>,
    /// When each look is to begin, once the wait has.
    due: Vec<(Look, Duration)>,
    /// By shard, what each of its replicas first said that it has seen of ours.
    seen: Vec<[Option<Reach>; REPLICAS]>,
    /// The shard to ask next, and when.
    next: usize,
    next_due: Duration,
    /// The view of the latest block that has been shown in time.
    shown_view: u64,
    /// Those who have shown one late. The auditor and the operators count as one.
    latecomers: BTreeSet<Option<CooperativeId>>,
}

impl Witnesses {
    pub fn new(network: &Network, me: ShardId) -> Self {
        let shards = network.shards().len();
        let round_trip = Duration::from_millis(network.timing().round_trip_ms.into());
        Self {
            me,
            patience: PATIENCE + round_trip * DIAL_ROUND_TRIPS,
            gateway_time: GATEWAY_TIME + round_trip * 2,
            began: None,
            level_peers: 0,
            started_peers: 0,
            epoch: Default::default(),
            looking: Look::ALL.map(|look| (look, false)).into(),
            due: Look::ALL.map(|look| (look, Duration::ZERO)).into(),
            seen: vec![Default::default(); shards],
            next: me.index(),
            next_due: Duration::ZERO,
            shown_view: 0,
            latecomers: BTreeSet::new(),
        }
    }

    /// Notes how many peers have no more to give. With four the network works, and a witness that is up can be heard.
    pub fn heard_peers(&mut self, level: usize, now: Duration) {
        self.level_peers = level;
        if level >= QUORUM - 1 {
            self.start_waiting(now);
        }
    }

    pub fn start_waiting(&mut self, now: Duration) {
        self.began.get_or_insert(now);
    }

    /// Gives those that have not answered their whole time again.
    pub fn wait_again(&mut self) {
        (self.began, self.level_peers, self.next_due) = Default::default();
    }

    /// Notes that a peer has started, and returns how many have.
    pub fn heard_start(&mut self, peer: u8) -> usize {
        self.started_peers |= 1 << peer;
        self.started_peers.count_ones() as usize
    }

    /// Returns whether this network's epoch is news. Each shard that it has added is a witness too.
    pub fn heard_epoch(&mut self, network: &Network, now: Duration) -> bool {
        let is_new = self.epoch.0 < network.epoch();
        if is_new {
            self.epoch = (network.epoch(), now);
            self.seen.resize(self.seen.len().max(network.shards().len()), Default::default());
        }
        is_new
    }

    pub fn lack_a_shard(&self, network: &Network) -> bool {
        self.seen.len() < network.shards().len()
    }

    /// This tick's questions, once the wait has begun. `own` is how far this replica reaches, by shard.
    pub fn ask(&mut self, own: &[Reach], now: Duration) -> Vec<Envelope> {
        if self.began.is_none() || now < self.next_due {
            return Vec::new();
        } else if self.is_overdue(now) {
            self.next_due = now + LATE_PAUSE;
        }
        let (shards, is_heard) = (self.seen.len(), self.have_heard(own));
        let in_turn = (self.next..self.next + shards).map(|at| ShardId((at % shards) as u16));
        let unheard = in_turn.filter(|shard| !is_heard[shard.index()]);
        let asked = Vec::from_iter(unheard.take(shards.div_ceil(TICKS).max(SHARDS_PER_TICK)));
        self.next = asked.last().map_or(self.next, |shard| shard.index() + 1);
        let outsiders = asked.into_iter().map(|shard| {
            let silent = (0..).zip(&self.seen[shard.index()]).filter(|(_, seen)| seen.is_none());
            Envelope::Outsiders(shard, silent.map(|it| it.0).collect(), PeerMessage::WantReach)
        });
        outsiders.collect()
    }

    /// The looks at the store that are to begin now.
    pub fn due_looks(&mut self, now: Duration) -> Vec<Look> {
        let due = self.due.extract_if(.., |(_, due)| self.began.is_some() && *due <= now);
        due.map(|(look, _)| look).collect()
    }

    /// A store that has failed is tried again.
    pub fn looked(&mut self, look: Look, has_failed: bool, now: Duration) {
        self.looking.retain(|&(it, _)| it != look);
        if has_failed {
            self.looking.push((look, true));
            self.due.push((look, now + if self.is_overdue(now) { LATE_PAUSE } else { LOOK_PAUSE }));
        }
    }

    pub fn heard_outsider(&mut self, ReplicaId { shard, index }: ReplicaId, seen: Reach) {
        if let Some(replicas) = self.seen.get_mut(shard.index()) {
            replicas[usize::from(index)].get_or_insert(seen);
        }
    }

    /// Takes the view of a verified header, which is the latest that anyone has shown.
    pub fn heard_header(&mut self, client: Option<&Rights>, view: u64, now: Duration) {
        let is_late = self.is_overdue(now);
        if client
            .is_none_or(|it| !is_late || self.latecomers.insert(it.cooperatives.first().copied()))
        {
            self.shown_view = view;
        }
    }

    /// The view of a block that has been shown, and that this replica must have before it votes.
    pub fn shown_view(&self) -> u64 {
        self.shown_view
    }

    /// The view of the latest block that another shard has seen.
    pub fn seen_view(&self) -> u64 {
        self.seen.iter().map(|seen| proved(seen, Reach::default()).view).max().unwrap_or(0)
    }

    /// Whether all that are waited for have answered, or have had their time.
    pub fn is_wait_over(&self, own: &[Reach], now: Duration) -> bool {
        let have_answered = match self.have_many_started() {
            true => self.level_peers == REPLICAS - 1 && self.looking.is_empty(),
            false => self.looking.iter().all(|&(_, has_failed)| has_failed),
        };
        let have_gateways_dialled =
            self.began.is_some_and(|began| began.max(self.epoch.1) + self.gateway_time <= now);
        (have_answered && have_gateways_dialled && !self.have_heard(own).contains(&false))
            || self.is_overdue(now)
    }

    /// Whether the store and every shard have answered, and no shard objects.
    pub fn are_satisfied(&self, own: &[Reach]) -> bool {
        self.looking.is_empty()
            && !self.have_heard(own).contains(&false)
            && self.objectors(own).is_empty()
    }

    /// Whether the silent have had their time.
    pub fn is_overdue(&self, now: Duration) -> bool {
        self.began.is_some_and(|began| began + self.patience <= now)
    }

    /// Whether more than f replicas have started, with this one.
    fn have_many_started(&self) -> bool {
        self.started_peers.count_ones() as usize >= FAULTS
    }

    /// The shards that have seen more than this replica's notarized blocks account for.
    pub fn objectors(&self, own: &[Reach]) -> Vec<ShardId> {
        let shards = (0..).map(ShardId).zip(padded(own).zip(&self.seen));
        let objects = |own: Reach, seen| !own.covers(proved(seen, Reach::default()));
        shards.filter(|&(_, (own, seen))| objects(own, seen)).map(|(shard, _)| shard).collect()
    }

    /// By shard, whether it would not object whatever its silent replicas said, or has none. Five answers
    /// are not enough: two may be behind, and two may lie.
    fn have_heard(&self, own: &[Reach]) -> Vec<bool> {
        let most = Reach { sent: u64::MAX, received: u64::MAX, view: u64::MAX };
        let shards = (0..).map(ShardId).zip(padded(own).zip(&self.seen));
        Vec::from_iter(shards.map(|(shard, (own, seen))| {
            shard == self.me || !seen.contains(&None) || own.covers(proved(seen, most))
        }))
    }
}

/// A replica reaches nowhere with a shard that was added after its last block.
fn padded(own: &[Reach]) -> impl Iterator<Item = Reach> {
    own.iter().copied().chain(iter::repeat(Reach::default()))
}

/// The most that three replicas of a shard have said, if the silent ones are taken to say `presumed`.
fn proved(seen: &[Option<Reach>; REPLICAS], presumed: Reach) -> Reach {
    let third = |count: fn(Reach) -> u64| {
        let mut counts = seen.map(|seen| count(seen.unwrap_or(presumed)));
        counts.sort_unstable();
        counts[REPLICAS - 1 - FAULTS]
    };
    Reach {
        sent: third(|it| it.sent),
        received: third(|it| it.received),
        view: third(|it| it.view),
    }
}
