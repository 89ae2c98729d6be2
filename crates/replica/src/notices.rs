//! Advance word of a transfer, on its way from home into a block of each other shard.
//!
//! A shard that is debited gets a preview, and one that is only credited gets a notice, unless its
//! standing vote will do. The replica of home that gets a request from a client sends these at once, to
//! the two likely proposers of each shard. A receiver that is not about to propose passes them on.
//!
//! Word is worth something only if it is in a block before its transfer's prepare, and losing it
//! costs only that block. So none is retried or kept for long. Each cooperative has a small lane for each
//! way that its word can come, and lanes take turns: a flood crowds out only its own.
//!
//! The ledger ignores a preview with a false signature, but every replica would have checked it. So a
//! leader checks first, and closes the lane that brought one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_ledger::Branch;
use tallyport_protocol::{
    CooperativeId, Inputs, Network, Notice, ReplicaId, ShardId, SignedRequest,
};

use crate::{Plan, messages::PeerMessage, node::Node};

/// How many full lanes it takes to use up a stream's room for early votes.
const LANES_PER_STREAM: u32 = 8;

/// After this many blocks' time the prepare has come, or is about to.
const LIFE_BLOCKS: u32 = 2;

/// The least time between two frames of word to one shard.
pub(crate) const SPACING: Duration = Duration::from_millis(4);

/// For how long a lane that brought a false signature takes no previews.
const CLOSURE: Duration = Duration::from_secs(60);

/// A leader looks at little more word than this for one block, however many lanes liars have filled.
const MOST_CONSIDERED: usize = 8_192;

/// What lets a shard vote on a transfer before home asks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Word {
    /// For a shard that is only credited.
    Notice(Notice),
    /// For one that is debited.
    Preview(Box<SignedRequest>),
}

impl Word {
    fn submitter(&self) -> CooperativeId {
        match self {
            Self::Notice(notice) => notice.submitter,
            Self::Preview(signed) => signed.request.key.submitter,
        }
    }

    fn weight(&self) -> u32 {
        match self {
            Self::Notice(notice) => notice.weight(),
            // A malformed one may have no legs, and must still take room.
            Self::Preview(signed) => signed.weight().max(1),
        }
    }
}

fn lane_weight(network: &Network) -> u32 {
    Notice::stream_limit(network) / LANES_PER_STREAM
}

/// The word that this replica has yet to send.
#[derive(Default)]
pub(crate) struct Outgoing(BTreeMap<ShardId, Bundle>);

#[derive(Default)]
struct Bundle {
    words: Vec<Word>,
    weight: u32,
    not_before: Duration,
}

impl Outgoing {
    /// Adds a word, unless it is more than `shard` would keep.
    fn push(&mut self, network: &Network, shard: ShardId, word: Word) {
        let (bundle, weight) = (self.0.entry(shard).or_default(), word.weight());
        if weight <= lane_weight(network) && bundle.weight + weight <= Notice::stream_limit(network)
        {
            bundle.weight += weight;
            bundle.words.push(word);
        }
    }

    /// Takes what may go now.
    fn take(&mut self, now: Duration) -> Vec<(ShardId, Vec<Word>)> {
        self.0.retain(|_, bundle| bundle.weight > 0 || now < bundle.not_before);
        let next = || Bundle { not_before: now + SPACING, ..Bundle::default() };
        let due = self.0.iter_mut().filter(|(_, bundle)| bundle.not_before <= now);
        due.map(|(&shard, bundle)| (shard, mem::replace(bundle, next()).words)).collect()
    }

    fn next_due(&self) -> Option<Duration> {
        self.0.values().filter(|bundle| bundle.weight > 0).map(|bundle| bundle.not_before).min()
    }
}

/// A submitter, and the replica that its word came from.
type LaneId = (CooperativeId, ReplicaId);

/// The word that waits for a block of this shard.
#[derive(Default)]
pub(crate) struct Incoming {
    lanes: BTreeMap<LaneId, Lane>,
    /// Until when each lane that brought a false signature takes no previews.
    closed: BTreeMap<LaneId, Duration>,
}

#[derive(Default)]
struct Lane {
    /// Oldest first, each with the end of its life.
    words: VecDeque<(Word, Duration)>,
    weight: u32,
}

impl Lane {
    fn trim(&mut self, room: u32, now: Duration) {
        while let Some((oldest, end)) = self.words.front()
            && (*end <= now || self.weight > room)
        {
            self.weight -= oldest.weight();
            self.words.pop_front();
        }
    }
}

impl Incoming {
    /// Keeps a word until `end`. In a full lane it displaces the oldest.
    fn insert(&mut self, network: &Network, sender: ReplicaId, word: Word, end: Duration) {
        let lane = self.lanes.entry((word.submitter(), sender)).or_default();
        lane.weight += word.weight();
        lane.words.push_back((word, end));
        lane.trim(lane_weight(network), Duration::ZERO);
    }

    /// Drops the word whose life has ended, and opens the lanes whose closure has.
    pub fn expire(&mut self, now: Duration) {
        self.closed.retain(|_, until| now < *until);
        self.lanes.retain(|_, lane| {
            lane.trim(u32::MAX, now);
            !lane.words.is_empty()
        });
    }

    /// Whether any is alive.
    pub fn any(&self, now: Duration) -> bool {
        self.lanes.values().any(|lane| lane.words.back().is_some_and(|(_, end)| now < *end))
    }

    /// Adds to the plan for a child of `parent` the word that no earlier block has acted on.
    pub fn select(
        &mut self,
        network: &Network,
        parent: Branch<'_>,
        now: Duration,
        plan: &mut Plan,
    ) {
        self.expire(now);
        if self.lanes.is_empty() {
            return;
        }
        let voted = BTreeSet::from_iter(parent.voted());
        let (mut noticed, mut previewed) = (BTreeSet::new(), BTreeSet::new());
        let (mut for_notices, mut for_previews) =
            (Notice::block_limit(network), Inputs::preview_limit(network));
        for (lane, word) in in_turns(&self.lanes, plan.view) {
            match word {
                // A liar's notice can have a true one's digest, so copies are told by all their fields.
                Word::Notice(notice @ Notice { submitter, request, accounts }) => {
                    if !voted.contains(request)
                        && noticed.insert((submitter, request, &accounts[..]))
                        && take(&mut for_notices, notice.weight())
                    {
                        plan.inputs.notices.push(notice.clone());
                    }
                }
                Word::Preview(_) if self.closed.contains_key(&lane) => {}
                Word::Preview(signed) => {
                    let digest = signed.request.digest(network);
                    if previewed.contains(&digest)
                        || !parent.wants_preview(signed, plan.time_ms)
                        || !take(&mut for_previews, Inputs::preview_cost(signed))
                    {
                        continue;
                    }
                    if signed.is_signed_on(network, parent.header().shard, &digest) {
                        previewed.insert(digest);
                        plan.inputs.previews.push(signed.without_tags());
                    } else {
                        self.closed.insert(lane, now + CLOSURE);
                    }
                }
            }
        }
    }
}

/// The first word of each lane, then the second of each, and so on. `turn` says which lane goes first.
fn in_turns(lanes: &BTreeMap<LaneId, Lane>, turn: u64) -> Vec<(LaneId, &Word)> {
    let mut queues = Vec::from_iter(lanes.iter().map(|(&id, lane)| (id, lane.words.iter())));
    queues.rotate_left((turn % lanes.len() as u64) as usize);
    let mut words = Vec::new();
    while !queues.is_empty() && words.len() < MOST_CONSIDERED {
        queues.retain_mut(|(id, queue)| queue.next().map(|it| words.push((*id, &it.0))).is_some());
    }
    words
}

/// Takes `weight` out of `room`, if it is there.
fn take(room: &mut u32, weight: u32) -> bool {
    room.checked_sub(weight).map(|left| *room = left).is_some()
}

impl Node {
    /// Gives the other shards word of a request that a client has just submitted here.
    ///
    /// A client submits to the next two proposers. The second leaves the notices to the first, but
    /// previews are few, and both send them. A shard whose standing vote will do needs no notice.
    pub(crate) fn give_notice(&mut self, signed: &SignedRequest, is_second: bool) {
        let Self { network, chain, outgoing_notices: outgoing, .. } = self;
        if signed.signatures.len() > 1 {
            for shard in signed.request.co_paying_shards(network) {
                outgoing.push(network, shard, Word::Preview(Box::new(signed.without_tags())));
            }
        }
        if !is_second {
            let insists = signed.request.transfer().is_some_and(|transfer| transfer.full_vote);
            for (shard, notice) in Notice::all(network, &signed.request) {
                if insists || !chain.ledger().settled().is_covered(shard, &notice.accounts) {
                    outgoing.push(network, shard, Word::Notice(notice));
                }
            }
        }
    }

    /// Sends the word that may go, and returns when the next may.
    pub(crate) fn send_notices(&mut self, now: Duration) -> Option<Duration> {
        for (shard, words) in self.outgoing_notices.take(now) {
            let message = PeerMessage::Notices(words);
            for index in self.courier.likely_proposers(shard, self.date_ms(), &self.network) {
                self.post.to_replica(shard.replica(index), &message);
            }
        }
        self.outgoing_notices.next_due()
    }

    /// Takes word from a replica of its home, or from a peer that passes it on.
    pub(crate) fn on_notices(&mut self, sender: ReplicaId, mut words: Vec<Word>) {
        let is_direct = sender.shard != self.me.shard;
        let mut room = Notice::stream_limit(&self.network);
        words.retain(|word| {
            let home = self.network.shard_of(word.submitter());
            home.is_some_and(|home| home != self.me.shard && (home == sender.shard || !is_direct))
                && take(&mut room, word.weight())
        });
        match self.better_proposers() {
            Some(proposers) if is_direct && !words.is_empty() => {
                self.post.to_peers(proposers, &PeerMessage::Notices(words));
            }
            _ => {
                let end = self.clock.elapsed() + self.pace.interval() * LIFE_BLOCKS;
                for word in words {
                    self.notices.insert(&self.network, sender, word, end);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_ledger::Ledger;
    use tallyport_protocol::{
        AccountId, Action, Amount, Digest, Leg, Manifest, Opening, Request, RequestId, Rules,
        Transfer,
    };

    use super::*;

    #[test]
    fn a_forged_preview_closes_its_own_lane_and_does_not_shadow_the_true_one() {
        let opening = Opening::Generated { accounts_per_cooperative: 2, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, keyring) = Manifest::generate(2, 2, opening, Rules::new(2, 2), 20_000, rng);
        let network = &Arc::new(Network::new(manifest).unwrap());
        let ledger = Ledger::genesis(network.clone(), ShardId(1), None).unwrap();
        let leg = |of, member, amount| Leg {
            account: AccountId::new(of, member),
            amount: Amount(amount),
        };
        let (debits, credits) =
            (vec![leg(0, 0, 1), leg(1, 0, 1)].into(), vec![leg(0, 1, 2)].into());
        let transfer = Transfer { debits, credits, reference: String::new(), full_vote: false };
        let [first, second] = [1, 2].map(|time_ms| {
            let (id, action) = (RequestId::new(time_ms, rng), Action::Transfer(transfer.clone()));
            let request = Request::new(CooperativeId(0), id, 1_000, action);
            request.sign(network, |payer| keyring.cooperatives.get(payer.0 as usize)).unwrap()
        });
        let mut forgery = first.clone();
        forgery.signatures.reverse();

        let mut incoming = Incoming::default();
        for (sender, signed) in [(0, &forgery), (0, &second), (1, &first), (2, &first)] {
            let word = Word::Preview(Box::new(signed.clone()));
            incoming.insert(network, ShardId(0).replica(sender), word, Duration::MAX);
        }
        let (parent, inputs) = (Digest::ZERO, Inputs::default());
        let mut plan = Plan { view: 0, parent, time_ms: 0, inputs, proofs: Vec::new() };
        incoming.select(network, ledger.settled(), Duration::ZERO, &mut plan);
        assert_eq!(plan.inputs.previews, [first]);
    }
}
