//! Previews, on their way from a transfer's home into a block of each shard that it debits.
//!
//! The replica of home that gets a request from a client sends them at once, to the two likely
//! proposers of each such shard. A receiver that is not about to propose passes them on.
//!
//! A preview is worth something only if it is in a block before its transfer's draw, and losing it
//! costs only that block. So none is retried or kept for long. Each cooperative has a small queue for each
//! way that its previews can come, and queues take turns: a flood crowds out only its own.
//!
//! The ledger ignores a preview with a false signature, but every replica would have checked it. So a
//! leader checks first, and closes the queue that brought one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use tallyport_ledger::Branch;
use tallyport_protocol::{CooperativeId, Inputs, Network, ReplicaId, ShardId, SignedRequest};

use super::Mempool;
use crate::{
    Plan,
    host::Host,
    messages::{Envelope, PeerMessage},
    pacemaker::Schedule,
};

/// After this many blocks' time the draw has come, or is about to.
const LIFE_BLOCKS: u32 = 2;

/// The least time between two frames of previews to one shard.
const SPACING: Duration = Duration::from_millis(4);

/// For how long a queue that brought a false signature takes no previews.
const CLOSURE: Duration = Duration::from_secs(60);

/// A leader looks at few more previews than this for one block, however many queues liars have filled.
const MOST_CONSIDERED: usize = 8_192;

/// The most weight in a queue: some twenty previews of the usual size.
const QUEUE_WEIGHT: u32 = 128;

/// The most weight in a frame.
const FRAME_WEIGHT: u32 = 8 * QUEUE_WEIGHT;

/// A malformed preview may have no legs, and must still take room.
fn weight(preview: &SignedRequest) -> u32 {
    preview.weight().max(1)
}

/// The previews that this replica has yet to send.
#[derive(Default)]
pub(super) struct Outgoing(BTreeMap<ShardId, Bundle>);

#[derive(Default)]
struct Bundle {
    previews: Vec<SignedRequest>,
    weight: u32,
    not_before: Duration,
}

impl Outgoing {
    /// Adds a preview, unless it is more than `shard` would keep. Returns whether it did.
    fn push(&mut self, shard: ShardId, preview: SignedRequest) -> bool {
        let (bundle, weight) = (self.0.entry(shard).or_default(), self::weight(&preview));
        let fits = weight <= QUEUE_WEIGHT && bundle.weight + weight <= FRAME_WEIGHT;
        if fits {
            bundle.weight += weight;
            bundle.previews.push(preview);
        }
        fits
    }

    /// Takes what may go now.
    fn take(&mut self, now: Duration) -> Vec<(ShardId, Vec<SignedRequest>)> {
        self.0.retain(|_, bundle| bundle.weight > 0 || now < bundle.not_before);
        let next = || Bundle { not_before: now + SPACING, ..Bundle::default() };
        let due = self.0.iter_mut().filter(|(_, bundle)| bundle.not_before <= now);
        due.map(|(&shard, bundle)| (shard, mem::replace(bundle, next()).previews)).collect()
    }

    fn next_due(&self) -> Option<Duration> {
        self.0.values().filter(|bundle| bundle.weight > 0).map(|bundle| bundle.not_before).min()
    }
}

/// A submitter, and the replica that its previews came from.
type QueueId = (CooperativeId, ReplicaId);

/// The previews that wait for a block of this shard.
#[derive(Default)]
pub(super) struct Incoming {
    queues: BTreeMap<QueueId, Queue>,
    /// Until when each queue that brought a false signature takes no previews.
    closed: BTreeMap<QueueId, Duration>,
}

#[derive(Default)]
struct Queue {
    /// Oldest first, each with the end of its life.
    previews: VecDeque<(SignedRequest, Duration)>,
    weight: u32,
}

impl Queue {
    fn trim(&mut self, room: u32, now: Duration) {
        while let Some((oldest, end)) = self.previews.front()
            && (*end <= now || self.weight > room)
        {
            self.weight -= weight(oldest);
            self.previews.pop_front();
        }
    }
}

impl Incoming {
    /// Keeps a preview until `end`. In a full queue it displaces the oldest, and returns how many.
    fn insert(&mut self, sender: ReplicaId, preview: SignedRequest, end: Duration) -> usize {
        let queue = self.queues.entry((preview.request.key.submitter, sender)).or_default();
        queue.weight += weight(&preview);
        queue.previews.push_back((preview, end));
        let count = queue.previews.len();
        queue.trim(QUEUE_WEIGHT, Duration::ZERO);
        count - queue.previews.len()
    }

    /// Drops the previews whose life has ended, and opens the queues whose closure has.
    pub fn expire(&mut self, now: Duration) {
        self.closed.retain(|_, until| now < *until);
        self.queues.retain(|_, queue| {
            queue.trim(u32::MAX, now);
            !queue.previews.is_empty()
        });
    }

    /// Whether any is alive that a child of `parent` could act on.
    pub fn any(&self, parent: Branch<'_>, time_ms: u64, now: Duration) -> bool {
        let mut newest = self.queues.values().filter_map(|queue| queue.previews.back());
        newest.any(|(preview, end)| now < *end && parent.wants_preview(preview, time_ms))
    }

    /// Adds to the plan for a child of `parent` the previews that no earlier block has acted on.
    pub fn select(
        &mut self,
        network: &Network,
        parent: Branch<'_>,
        now: Duration,
        plan: &mut Plan,
    ) {
        self.expire(now);
        if self.queues.is_empty() {
            return;
        }
        let (mut chosen, mut room) = (BTreeSet::new(), Inputs::preview_limit(network));
        for (queue, preview) in in_turns(&self.queues, plan.view) {
            let digest = preview.request.digest(network);
            if self.closed.contains_key(&queue)
                || chosen.contains(&digest)
                || !parent.wants_preview(preview, plan.time_ms)
                || !take(&mut room, Inputs::preview_cost(preview))
            {
                continue;
            }
            if preview.unsigned_leg(network, parent.header().shard, &digest).is_none() {
                chosen.insert(digest);
                plan.inputs.previews.push(preview.clone());
            } else {
                self.closed.insert(queue, now + CLOSURE);
            }
        }
    }
}

/// The first preview of each queue, then the second of each, and so on. `turn` says which queue goes first.
fn in_turns(queues: &BTreeMap<QueueId, Queue>, turn: u64) -> Vec<(QueueId, &SignedRequest)> {
    let mut unread = Vec::from_iter(queues.iter().map(|(&id, queue)| (id, queue.previews.iter())));
    unread.rotate_left((turn % queues.len() as u64) as usize);
    let mut previews = Vec::new();
    while !unread.is_empty() && previews.len() < MOST_CONSIDERED {
        unread.retain_mut(|(id, rest)| rest.next().map(|it| previews.push((*id, &it.0))).is_some());
    }
    previews
}

/// Takes `weight` out of `room`, if it is there.
fn take(room: &mut u32, weight: u32) -> bool {
    room.checked_sub(weight).map(|left| *room = left).is_some()
}

impl Mempool {
    /// Previews a request that a client has just submitted here, if it has payers on other shards.
    pub(super) fn preview(&mut self, host: &Host, signed: &SignedRequest) {
        for shard in signed.request.co_paying_shards(&host.network) {
            let fits = self.outgoing_previews.push(shard, signed.clone());
            host.setbacks.dropped("too_many_previews", (!fits).into());
        }
    }

    /// Takes out the previews that may go now, each lot with the shard that it is for.
    pub fn due_previews(&mut self, now: Duration) -> Vec<(ShardId, Vec<SignedRequest>)> {
        self.outgoing_previews.take(now)
    }

    /// When the next may go.
    pub fn next_previews_due(&self) -> Option<Duration> {
        self.outgoing_previews.next_due()
    }

    /// Takes previews from a replica of their home, or from a peer that passes them on. Returns them
    /// if they are to be passed on.
    pub fn take_previews(
        &mut self,
        host: &Host,
        schedule: Schedule<'_>,
        sender: ReplicaId,
        mut previews: Vec<SignedRequest>,
    ) -> Option<Envelope> {
        let is_direct = sender.shard != host.me.shard;
        let mut room = FRAME_WEIGHT;
        previews.retain(|preview| {
            let home = host.network.shard_of(preview.request.key.submitter);
            home.is_some_and(|home| home != host.me.shard && (home == sender.shard || !is_direct))
                && take(&mut room, weight(preview))
        });
        if let Some(proposers) = schedule.better_proposers()
            && is_direct
            && !previews.is_empty()
        {
            return Some(Envelope::Peers(proposers.into(), PeerMessage::Previews(previews)));
        }
        let end = host.clock.elapsed() + schedule.pace().interval() * LIFE_BLOCKS;
        for preview in previews {
            let displaced = self.previews.insert(sender, preview, end);
            host.setbacks.dropped("too_many_previews", displaced);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_ledger::Ledger;
    use tallyport_protocol::{
        AccountId, Action, Amount, Digest, Leg, Manifest, Opening, Request, RequestId, Rules,
        Transfer, Verified,
    };

    use super::*;

    #[test]
    fn a_forged_preview_closes_its_own_queue_and_does_not_shadow_the_true_one() {
        let opening = Opening::Generated { accounts_per_cooperative: 2, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, keyring) = Manifest::generate(2, 2, opening, Rules::new(2, 2), 20_000, rng);
        let network = &Arc::new(Network::new(manifest).unwrap());
        let mut ledger = Ledger::genesis(network.clone(), ShardId(1), None).unwrap();
        // A pledge needs its home's lease, which the first block begins.
        let nothing = Inputs::default();
        ledger.finalize(ledger.settled().execute(1, 1, Verified::vouched_by_quorum(&nothing)));
        let leg = |of, member, amount| Leg {
            account: AccountId::new(of, member),
            amount: Amount(amount),
        };
        let (debits, credits) =
            (vec![leg(0, 0, 1), leg(1, 0, 1)].into(), vec![leg(0, 1, 2)].into());
        let transfer = Transfer { debits, credits, ..Default::default() };
        let [first, second] = [1, 2].map(|time_ms| {
            let (id, action) = (RequestId::new(time_ms, rng), Action::Transfer(transfer.clone()));
            let request = Request::new(CooperativeId(0), id, 1_000, action);
            request.sign(network, |payer| keyring.cooperatives.get(payer.0 as usize)).unwrap()
        });
        let mut forgery = first.clone();
        forgery.signatures[0].0[0] ^= 1;

        let mut incoming = Incoming::default();
        for (sender, signed) in [(0, &forgery), (0, &second), (1, &first), (2, &first)] {
            incoming.insert(ShardId(0).replica(sender), signed.clone(), Duration::MAX);
        }
        let (parent, inputs) = (Digest::ZERO, Inputs::default());
        let mut plan = Plan { view: 0, parent, time_ms: 0, inputs, proofs: Vec::new() };
        incoming.select(network, ledger.settled(), Duration::ZERO, &mut plan);
        assert_eq!(plan.inputs.previews, [first]);
    }
}
