//! What is asked outside the shard before a log is trusted.
//!
//! Four peers can be as forgetful as this replica. But a final block leaves traces elsewhere:
//!
//! | Witness | Shows | The replica trusts its log only once |
//! |---|---|---|
//! | Its own store | [The last certificates](crate::storage::backup::Look) that it has | It has those blocks |
//! | Each other shard | How many of this shard's batches and acknowledgements it has taken, and the view of their latest proof, which is in its state and its log | It has a notarized block that [reaches](Reach) so far |
//! | Each client | The latest [certified header](super::shown) that it has | It has that block. Its nonce does not let it vote before that either |
//!
//! None can keep an intact replica out. A certificate cannot be forged, and a count is believed only
//! from three replicas of one shard. So each speaks of a block that is final, which three correct
//! replicas of this shard have logged. With a certificate that block can be fetched from them. A count comes with none, and
//! a restart may have taken the certificate from all seven, so it is enough to have the block with a [notarization](super::leads),
//! which each of the three has logged before its vote to finalize.
//! Each witness is heard once, and one that is silent is waited for only for [`PATIENCE`].
//!
//! A replica cannot know which gateways there are, so it waits for none by name. It gives them all
//! [`GATEWAY_TIME`], in which any that is up has dialled it again. A client may show ever later headers
//! until the silent have had their time, and after that each cooperative is heard once more.

use std::{collections::BTreeSet, time::Duration};

use tallyport_net::Rights;
use tallyport_protocol::{CooperativeId, FAULTS, Network, REPLICAS, ReplicaId, ShardId};

use crate::{
    chain::{Chain, Reach},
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

/// So many shards are asked in a tick, or all within so many ticks. Each question may need a new link.
/// Those ticks fit in the time that a nonce is given, so they add nothing to the stall of a shard that needs this replica.
const SHARDS_PER_TICK: usize = 5;
const TICKS: usize = 4;

pub(super) struct Witnesses {
    me: ShardId,
    patience: Duration,
    gateway_time: Duration,
    /// Since when silence counts.
    began: Option<Duration>,
    /// The looks at the store that have neither answered nor failed.
    looking: Vec<Look>,
    /// When each look is to begin, once the wait has.
    due: Vec<(Look, Duration)>,
    /// By shard, what each of its replicas first said that it has seen of ours.
    seen: Vec<[Option<Reach>; REPLICAS]>,
    /// The shard to ask next.
    next: usize,
    /// The view of the latest block that a client has shown in time.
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
            looking: Look::ALL.into(),
            due: Look::ALL.map(|look| (look, Duration::ZERO)).into(),
            seen: vec![Default::default(); shards],
            next: me.index(),
            shown_view: 0,
            latecomers: BTreeSet::new(),
        }
    }

    /// Notes that the peers have no more to give. So the network works, and a witness that is up can be heard.
    pub fn start_waiting(&mut self, now: Duration) {
        self.began.get_or_insert(now);
    }

    /// This tick's questions, once the wait has begun.
    pub fn ask(&mut self, chain: &Chain) -> Vec<Envelope> {
        if self.began.is_none() {
            return Vec::new();
        }
        let (shards, is_heard) = (self.seen.len(), self.have_heard(chain));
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

    /// A store that has failed is not waited for, but is tried again.
    pub fn looked(&mut self, look: Look, has_failed: bool, now: Duration) {
        self.looking.retain(|&it| it != look);
        self.due.extend(has_failed.then_some((look, now + LOOK_PAUSE)));
    }

    pub fn heard_outsider(&mut self, ReplicaId { shard, index }: ReplicaId, seen: Reach) {
        self.seen[shard.index()][usize::from(index)].get_or_insert(seen);
    }

    /// Takes the view of a verified header, which is the latest that any client has shown.
    pub fn heard_client(&mut self, client: &Rights, view: u64, now: Duration) {
        if !self.is_overdue(now) || self.latecomers.insert(client.cooperatives.first().copied()) {
            self.shown_view = view;
        }
    }

    /// Whether a client has shown a block that this replica must have before it votes, and lacks.
    pub fn is_behind_a_client(&self, chain: &Chain) -> bool {
        chain.tip().view < self.shown_view
    }

    pub fn have_answered(&self, chain: &Chain, now: Duration) -> bool {
        self.began.is_some_and(|began| began + self.gateway_time <= now)
            && self.looking.is_empty()
            && self.have_heard(chain).into_iter().all(|is_heard| is_heard)
    }

    /// Whether the silent have had their time.
    pub fn is_overdue(&self, now: Duration) -> bool {
        self.began.is_some_and(|began| began + self.patience <= now)
    }

    /// The shards that have seen more than this replica's notarized blocks account for.
    pub fn objectors(&self, chain: &Chain) -> Vec<ShardId> {
        let shards = (0..).map(ShardId).zip(chain.reach().into_iter().zip(&self.seen));
        let objects = |own: Reach, seen| !own.covers(proved(seen, Reach::default()));
        shards.filter(|&(_, (own, seen))| objects(own, seen)).map(|(shard, _)| shard).collect()
    }

    /// By shard, whether it would not object whatever its silent replicas said, or has none. Five answers
    /// are not enough: two may be behind, and two may lie.
    fn have_heard(&self, chain: &Chain) -> Vec<bool> {
        let most = Reach { sent: u64::MAX, received: u64::MAX, view: u64::MAX };
        let shards = (0..).map(ShardId).zip(chain.reach().into_iter().zip(&self.seen));
        Vec::from_iter(shards.map(|(shard, (own, seen))| {
            shard == self.me || !seen.contains(&None) || own.covers(proved(seen, most))
        }))
    }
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
