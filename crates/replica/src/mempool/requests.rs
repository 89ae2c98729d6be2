//! The requests that wait for a block.
//!
//! Signatures are not checked on arrival but by the leader, all at once. So requests wait in
//! *queues*, one for each cooperative and each way that its requests can come. Cooperatives take turns,
//! each with its oldest requests. Queues are bounded apart, and answer for their own bad signatures: neither a flooding cooperative nor a
//! lying peer can crowd out or spoil anyone else's.
//!
//! A queue holds the most that its cooperative's [allowance](tallyport_protocol::allowance) could be. So a
//! client that ignores its allowance is told that the replica is busy, and leaves no long backlog behind.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use itertools::{Itertools, kmerge_by};
use rand::CryptoRng;
use tallyport_ledger::{Admission, Branch};
use tallyport_protocol::{
    CooperativeId, MAX_LEGS, Network, Request, RequestId, RequestKey, ShardId, SignatureBatch,
    SignedRequest,
    allowance::{Earned, Grant},
};

/// How many requests a suspect queue gives in a block, and how many show whether a queue is one.
const HANDFUL: usize = 16;

/// The most that one cooperative's requests may [`cost`] in a block. Without it one flood would fill
/// every block, and a shard that is short of CPU would take seconds over each for everyone.
const SHARE: u32 = 16 * MAX_LEGS as u32;

/// Any queue holds a share's weight of simple transfers. After a restart nothing is known to have been
/// earned, and clients send again all that they had outstanding.
const LEAST_QUEUE: u32 = SHARE / 4;

/// A queue with more than this is backlogged, however large blocks are. It is 500 simple transfers.
const BACKLOG: u32 = 1_000;

/// Requests that are dated this long ago have up to half of a block, oldest first, before the turns begin.
/// By turns alone, a cooperative that had much outstanding when its shard filled up would wait far longest.
const OLD_MS: u64 = 2_000;

/// How many of a queue's requests are checked together in the search for a bad one.
const SAMPLE: usize = 256;

/// For how long a queue that held a bad signature is checked request by request, and gives only
/// a handful in a block.
const PROBATION: Duration = Duration::from_secs(2);

/// For how long it is closed instead, if it is for a peer's copies. The client has others to ask.
const CLOSURE: Duration = Duration::from_secs(60);

/// A correct client repeats a request to one replica no more often than this.
const ECHO: Duration = Duration::from_secs(1);

/// The way by which a request has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Via {
    Client,
    /// From the peer with this index, which had it from a client.
    Peer(u8),
    /// From a peer that had it from another. That one may have forged it, so these have queues of their own.
    SecondHand(u8),
}

type QueueId = (CooperativeId, Via);

type Queued<'a> = (QueueId, &'a SignedRequest);

pub(super) struct RequestQueues {
    network: Arc<Network>,
    shard: ShardId,
    queues: BTreeMap<QueueId, Queue>,
    /// The operator's bound on a queue, whatever the allowance.
    queue_weight: u32,
    earned: BTreeMap<CooperativeId, Earned>,
}

#[derive(Default)]
struct Queue {
    /// Oldest first.
    requests: BTreeMap<RequestId, Box<SignedRequest>>,
    weight: u32,
    suspect_until: Duration,
    /// The requests that have been repeated lately, and until when that is remembered.
    repeated: (BTreeSet<RequestId>, Duration),
}

/// What a queue made of a request.
pub(super) enum Arrival {
    New,
    Repeated,
    /// Within [`ECHO`] of the last time. Passing such copies on could fill the links that votes need.
    RepeatedAgain,
    Refused,
}

/// Requests chosen for a block, each with its queue.
pub(crate) type Selection = Vec<(QueueId, SignedRequest)>;

impl RequestQueues {
    pub fn new(network: Arc<Network>, shard: ShardId, queue_weight: u32) -> Self {
        let (queues, earned) = Default::default();
        Self { network, shard, queues, queue_weight, earned }
    }

    /// The weight at which a queue of this cooperative is full.
    fn bound(&self, submitter: CooperativeId, now: Duration) -> u32 {
        let earned = self.earned.get(&submitter).map_or(0, |earned| earned.at(now));
        let most_allowed =
            Grant::default().allowance(&self.network, self.shard, self.shard, earned);
        most_allowed.max(LEAST_QUEUE).min(self.queue_weight)
    }

    /// Adds a well-formed request whose home is this shard, unless its queue is full or closed.
    pub fn insert(&mut self, via: Via, signed: SignedRequest, now: Duration) -> Arrival {
        let (RequestKey { submitter, id }, weight) = (signed.request.key, signed.request.weight());
        let bound = self.bound(submitter, now);
        let queue = self.queues.entry((submitter, via)).or_default();
        if via != Via::Client && now < queue.suspect_until {
            return Arrival::Refused;
        }
        match queue.requests.entry(id) {
            // The last request may overfill it. A heavy one would otherwise never find room in a
            // queue that is small, or that light ones keep nearly full.
            Entry::Vacant(place) if queue.weight < bound => {
                queue.weight += weight;
                place.insert(Box::new(signed));
                Arrival::New
            }
            // A new copy replaces the old, which may have had a co-payer's signature wrong. It may
            // not be lighter, or its cooperative could make room for new requests without end.
            Entry::Occupied(mut old) if old.get().request.weight() == weight => {
                **old.get_mut() = signed;
                if queue.repeated.1 <= now {
                    queue.repeated = (BTreeSet::new(), now + ECHO);
                }
                if queue.repeated.0.insert(id) { Arrival::Repeated } else { Arrival::RepeatedAgain }
            }
            _ => Arrival::Refused,
        }
    }

    /// Whether a request is behind more of its cooperative's than `turn`, the weight that a block takes of them.
    pub fn must_queue(&self, RequestKey { submitter, id }: RequestKey, turn: u32) -> bool {
        self.queues.get(&(submitter, Via::Client)).is_some_and(|queue| {
            let is_oldest = queue.requests.first_key_value().is_none_or(|(first, _)| id <= *first);
            queue.weight > turn.min(BACKLOG) && !is_oldest
        })
    }

    /// The request that a client has left here under this key.
    pub fn get(&self, RequestKey { submitter, id }: RequestKey) -> Option<&SignedRequest> {
        self.queues.get(&(submitter, Via::Client))?.requests.get(&id).map(|it| &**it)
    }

    /// Whether there is one.
    pub fn has(&self, key: RequestKey) -> bool {
        self.get(key).is_some()
    }

    /// Drops every copy of a request that is in a final block, and counts what it has earned.
    pub fn remove(&mut self, request: &Request, now: Duration) {
        let RequestKey { submitter, id } = request.key;
        self.earned.entry(submitter).or_default().add(now, request.weight());
        let queues =
            self.queues.range_mut((submitter, Via::Client)..=(submitter, Via::SecondHand(u8::MAX)));
        queues.for_each(|(_, queue)| queue.remove(&id));
    }

    /// Drops, from the front of each queue, what a final state has used or forgotten. That finds the
    /// requests of blocks that this replica jumped over. From the back it drops what is too far ahead
    /// of `date_ms` to be admitted, which a wrong clock let in, and which would keep its room until its date.
    pub fn sweep(&mut self, settled: Branch<'_>, date_ms: u64, now: Duration) {
        let latest_ms = date_ms.saturating_add(self.network.rules().id_lead_ms.into());
        self.queues.retain(|_, queue| {
            while let Some((&id, newest)) = queue.requests.last_key_value()
                && id.time_ms() > latest_ms
                && settled.admission_of(&newest.request, date_ms) != Some(Admission::Fresh)
            {
                queue.remove(&id);
            }
            while let Some((&id, oldest)) = queue.requests.first_key_value()
                && let Some(Admission::Used | Admission::Forgotten) =
                    settled.admission(oldest.request.key, 0)
            {
                queue.remove(&id);
            }
            !queue.requests.is_empty() || now < queue.suspect_until
        });
    }

    /// Chooses up to `room` of weight for a child of `parent`. The work depends on the room and
    /// not on the backlog. `turn` says which queue goes first.
    pub fn select(
        &self,
        parent: Branch<'_>,
        (time_ms, now): (u64, Duration),
        mut room: u32,
        turn: u64,
    ) -> Selection {
        let is_fresh = |signed: &&SignedRequest| {
            parent.admission_of(&signed.request, time_ms) == Some(Admission::Fresh)
                && !parent.defers(&signed.request, time_ms)
        };
        // A suspect queue takes turns by itself, and a cooperative's other queues together.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (&id, queue) in self.queues.iter().filter(|(_, queue)| !queue.requests.is_empty()) {
            let is_suspect = queue.suspect_until > now;
            let requests = queue.oldest_first().filter(is_fresh);
            let requests = requests.take(if is_suspect { HANDFUL } else { usize::MAX });
            let group = groups.entry((id.0, is_suspect.then_some(id.1))).or_default();
            group.push(requests.map(move |signed| (id, signed)));
        }
        let mut groups = Vec::from_iter(groups.into_iter().map(|((_, suspect), queues)| {
            let merged = kmerge_by(queues, |a: &Queued<'_>, b: &Queued<'_>| order(a) < order(b));
            let distinct = merged.dedup_by(|a, b| a.1.request.key == b.1.request.key);
            (suspect.is_some(), distinct.peekable())
        }));
        let first = super::opener(turn, groups.len());
        groups.rotate_left(first);
        // Suspects get only what is left: their copies may be spoiled, or made up to waste the room.
        let mut suspects = Vec::from_iter(groups.extract_if(.., |(is_suspect, _)| *is_suspect));

        let (mut chosen, mut shares) = (BTreeMap::new(), BTreeMap::new());
        let date_ms = |next: Option<&Queued<'_>>| Some(next?.1.request.key.id.time_ms());
        // What is kept for the turns must hold the first of them, or keys that are dated back could keep a
        // heavy request out of every block.
        let opener = groups.first_mut().and_then(|(_, requests)| requests.peek());
        let kept = (room - room / 2).max(opener.map_or(0, |(_, signed)| signed.request.weight()));
        let old_ms = time_ms.saturating_sub(OLD_MS);
        while let Some((_, at)) = (groups.iter_mut().enumerate())
            .filter_map(|(at, (_, requests))| Some((date_ms(requests.peek())?, at)))
            .min()
            .filter(|&(date_ms, _)| date_ms < old_ms)
            && let Some((queue, signed)) = groups[at].1.next_if(|(queue, signed)| {
                kept + signed.request.weight() <= room
                    && cost(signed) <= *shares.entry(queue.0).or_insert(SHARE)
            })
        {
            room -= signed.request.weight();
            shares.entry(queue.0).and_modify(|share| *share -= cost(signed));
            chosen.insert((signed.request.key.id, queue.0), (queue, signed));
        }
        while !groups.is_empty() || !suspects.is_empty() {
            let groups = if groups.is_empty() { &mut suspects } else { &mut groups };
            groups.retain_mut(|(_, requests)| {
                let Some(&(queue, signed)) = requests.peek() else { return false };
                let (share, weight) =
                    (shares.entry(queue.0).or_insert(SHARE), signed.request.weight());
                // Any request must fit some block, so the first may overfill a small one.
                let fits = weight <= room || (chosen.is_empty() && room > 0);
                if !fits || cost(signed) > *share {
                    return false;
                }
                chosen.entry((signed.request.key.id, queue.0)).or_insert_with(|| {
                    room = room.saturating_sub(weight);
                    *share -= cost(signed);
                    (queue, signed)
                });
                requests.next().is_some()
            });
        }
        chosen.into_values().map(|(queue, signed)| (queue, signed.clone())).collect()
    }

    /// Checks the requests that suspect queues gave one by one, and drops the bad ones.
    pub fn screen(
        &mut self,
        selection: &mut Selection,
        network: &Network,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        selection.retain(|(id, signed)| {
            let Some(queue) = self.queues.get_mut(id) else { return false };
            let passes = queue.suspect_until <= now || all_signed([signed], network, rng);
            if !passes {
                queue.remove(&signed.request.key.id);
                queue.suspect_until = now + PROBATION;
            }
            passes
        });
    }

    /// Checks what each queue gave by itself, and drops all that came from one with a bad signature.
    /// That queue is a suspect, and so is any other of its cooperative's or its peer's that starts as
    /// badly: their copies were passed over this time, and would each spoil a later batch.
    pub fn blame(
        &mut self,
        selection: &mut Selection,
        network: &Network,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        let mut given = BTreeMap::<QueueId, Vec<&SignedRequest>>::new();
        selection.iter().for_each(|(id, signed)| given.entry(*id).or_default().push(signed));
        given.retain(|_, requests| {
            !requests.chunks(SAMPLE).all(|some| all_signed(some.iter().copied(), network, rng))
        });
        let guilty = BTreeSet::from_iter(given.into_keys());
        selection.retain(|(id, _)| !guilty.contains(id));

        let is_involved = |&(cooperative, via): &QueueId| {
            guilty
                .iter()
                .any(|other| other.0 == cooperative || (via != Via::Client && other.1 == via))
        };
        for (id, queue) in self.queues.iter_mut().filter(|(id, _)| is_involved(id)) {
            if guilty.contains(id) || !all_signed(queue.oldest_first().take(HANDFUL), network, rng)
            {
                match id.1 {
                    Via::Client => queue.suspect_until = now + PROBATION,
                    _ => *queue = Queue { suspect_until: now + CLOSURE, ..Queue::default() },
                }
            }
        }
    }
}

impl Queue {
    fn oldest_first(&self) -> impl Iterator<Item = &SignedRequest> {
        self.requests.values().map(Box::as_ref)
    }

    fn remove(&mut self, id: &RequestId) {
        if let Some(signed) = self.requests.remove(id) {
            self.weight -= signed.request.weight();
        }
    }
}

/// Oldest first, and a client's own copy before a peer's.
fn order(&((_, via), signed): &Queued<'_>) -> (RequestId, Via) {
    (signed.request.key.id, via)
}

/// Roughly the work of checking and executing a request, in half legs. Any one request fits a share.
fn cost(signed: &SignedRequest) -> u32 {
    2 * signed.request.weight() + 4 * signed.signatures.len() as u32
}

fn all_signed<'a>(
    requests: impl IntoIterator<Item = &'a SignedRequest>,
    network: &Network,
    rng: &mut impl CryptoRng,
) -> bool {
    let mut batch = SignatureBatch::default();
    requests.into_iter().all(|signed| signed.check(network, &mut batch).is_ok())
        && batch.verify(rng)
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_ledger::Ledger;
    use tallyport_protocol::{AccountId, Action, Amount, Leg, Manifest, Opening, Rules, Transfer};

    use super::*;

    const NOW_MS: u64 = 100_000;

    /// The weight that each of four cooperatives gets of a block, in each of four turns. Each has queued
    /// so many requests of so many legs, which are dated this long ago.
    fn weights(room: u32, queued: [(usize, u32, u64); 4]) -> [[u32; 4]; 4] {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, _) = Manifest::generate(1, 4, opening, Rules::new(1, 4), 20_000, rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let ledger = Ledger::genesis(network.clone(), ShardId(0), None).unwrap();
        let mut queues = RequestQueues::new(network, ShardId(0), u32::MAX);
        for (payer, (count, legs, age_ms)) in (0..).zip(queued) {
            let leg = |member| Leg { account: AccountId::new(payer, member), amount: Amount(1) };
            for _ in 0..count {
                let [debits, credits] =
                    [0..1, 1..u64::from(legs)].map(|members| members.map(leg).collect());
                let transfer = Transfer { debits, credits, ..Default::default() };
                let id = RequestId::new(NOW_MS - age_ms, rng);
                let request =
                    Request::new(CooperativeId(payer), id, 60_000, Action::Transfer(transfer));
                let signed = SignedRequest { request, signatures: Default::default(), tags: None };
                queues.insert(Via::Client, signed, Duration::ZERO);
            }
        }
        [0, 1, 2, 3].map(|turn| {
            let mut weights = [0; 4];
            let chosen = queues.select(ledger.settled(), (NOW_MS, Duration::ZERO), room, turn);
            for ((payer, _), signed) in chosen {
                weights[payer.0 as usize] += signed.request.weight();
            }
            weights
        })
    }

    #[test]
    fn the_oldest_requests_have_half_of_a_block_and_all_take_turns_in_the_rest() {
        let queued = |ages_ms: [u64; 4]| ages_ms.map(|age_ms| (500, 2, age_ms));
        assert_eq!(weights(800, queued([0, 0, OLD_MS, 0])), [[200; 4]; 4]);
        assert_eq!(weights(800, queued([0, 3_000, 30_000, 0])), [[100, 100, 500, 100]; 4]);
    }

    #[test]
    fn requests_that_are_dated_back_do_not_keep_a_neighbours_payroll_out_of_small_blocks() {
        for room in [500, 1_500] {
            let queued = [(500, 2, 30_000), (1, 1_000, 9_000), (1, 2, 0), (1, 2, 0)];
            let payroll = weights(room, queued).map(|weights| weights[1]);
            assert_eq!(payroll, [0, 1_000, 0, 0], "with room for {room}");
        }
    }
}
