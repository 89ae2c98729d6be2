//! The inputs that wait for a block.
//!
//! The [`Mempool`] takes them in, fills a leader's plan, and forgets what has become final. It sends
//! nothing itself: what is to be passed on, it returns.
//!
//! | File | Is about |
//! |---|---|
//! | `submissions` | Which frames are taken in |
//! | `queues` | Their queues, one for each cooperative |
//! | `serving` | Which of them go into a block |
//! | `inbox` | Slices of other shards' streams |
//! | `previews` | Copies of requests that will debit another shard, or this one |
//! | `steps` | The council's amendments and fences |
//! | `seating` | When a change of seat may follow the last |
//! | `leftovers` | Handing on what a slow view has passed by |

mod inbox;
mod leftovers;
mod previews;
mod queues;
mod seating;
mod serving;
mod steps;
mod submissions;

use std::{collections::BTreeMap, time::Duration};

use rand::CryptoRng;
use tallyport_ledger::{Admission, Branch};
use tallyport_protocol::{
    CONTACTS, CooperativeId, Frame, Inputs, Network, Nonce, REPLICAS, Request, SignatureBatch,
    threads::Threads, wire::Hindrance,
};

pub(crate) use self::{inbox::Arrived, submissions::Submitted};
use self::{
    inbox::Inbox,
    queues::{Queues, Via},
    serving::Serving,
};
use crate::{Plan, admission::Throttle, host::Host};

/// Deliveries may fill a block, and frames then have one part in so many more. With none, other shards'
/// cooperatives could shut out this one's.
const LEAST_FRAME_PARTS: u32 = 8;

pub(crate) struct Mempool {
    queues: Queues,
    inbox: Inbox,
    pub steps: steps::Steps,
    previews: previews::Incoming,
    outgoing_previews: previews::Outgoing,
    /// The nonce of each peer that waits to rejoin, and of each learner that has started.
    nonces: [Option<Nonce>; CONTACTS],
    /// The first view whose inputs are not known to be chosen, and since when that is so.
    open_view: (u64, Duration),
}

/// How a leader wants its plan filled.
pub(crate) struct Filling<'a> {
    /// The weight of frames and deliveries that the block may have.
    pub room: u32,
    pub throttle: Throttle,
    /// Whether each source of inputs is to be checked by itself.
    pub is_wary: bool,
    /// Whether the leader takes slices on their tags.
    pub takes_tags: bool,
    /// Whether a request must wait for a quicker block, or for one that can abort it.
    pub is_risky: &'a dyn Fn(&Request) -> bool,
    pub now: Duration,
}

impl Mempool {
    pub fn new(host: &Host) -> Self {
        Self {
            queues: Queues::new(host.limits.queue_weight),
            inbox: Inbox::default(),
            steps: steps::Steps::new(host.network.clone()),
            previews: Default::default(),
            outgoing_previews: Default::default(),
            nonces: [None; CONTACTS],
            open_view: Default::default(),
        }
    }

    pub fn take_nonce(&mut self, peer: u8, nonce: Nonce) {
        self.nonces[usize::from(peer)] = Some(nonce);
    }

    /// Those that go into any block that is near the final tip, however little room it has.
    pub fn nonces(&self) -> impl Iterator<Item = Nonce> {
        self.nonces.iter().flatten().copied().take(REPLICAS)
    }

    /// See [`Queues::overloaded`].
    pub fn overloaded(&self, now: Duration) -> impl Iterator<Item = (CooperativeId, Hindrance)> {
        self.queues.overloaded(now)
    }

    /// Whether anything waits for a child of `parent`. A request that has no room in a stream
    /// does, since a block must take the acknowledgement that makes some. A shard `is_idle` if `parent` had no work.
    pub fn has_work(
        &self,
        parent: Branch<'_>,
        (time_ms, now): (u64, Duration),
        is_idle: bool,
    ) -> bool {
        let is_alive = |frame: &Frame| {
            !parent.has_passed(frame.start_by_ms)
                && frame.requests().any(|signed| is_fresh(parent, &signed.request, time_ms))
        };
        self.queues.frames().any(is_alive)
            || self.inbox.has_batches(parent, is_idle)
            || self.previews.any(parent, time_ms, now)
            || self.steps.has_work(parent, time_ms)
            || parent.has_reservations_to_time(time_ms)
            || parent.is_copy_due()
    }

    /// Chooses the inputs of a child of `parent`. Returns the frames that wait for a turn in a stream.
    pub fn fill(
        &mut self,
        host: &Host,
        parent: Branch<'_>,
        plan: &mut Plan,
        Filling { room, throttle, is_wary, takes_tags, is_risky, now }: Filling<'_>,
        rng: &mut impl CryptoRng,
    ) -> Vec<Frame> {
        let Self { queues, inbox, previews, .. } = self;
        let (network, view, time_ms) = (parent.next_network(), plan.view, plan.time_ms);
        let room = room.min(network.rules().block_weight);
        plan.inputs.amendment = self.steps.next(parent, time_ms).map(Box::new);
        if is_wary {
            inbox.purge(
                &host.network,
                host.me.shard,
                takes_tags.then_some(&host.tag_keys),
                now,
                rng,
            );
        }
        // What other shards have started cannot lapse, so it goes first.
        let slices = inbox.select(parent, room, view).into_iter();
        let slices = slices.filter(|it| !it.delivery.is_outdated(&host.network));
        (plan.inputs.deliveries, plan.proofs) =
            slices.map(|it| (it.delivery, it.proof.into())).unzip();
        let left = room.saturating_sub(plan.inputs.delivery_weight());
        let left = throttle.of(left.max(room / LEAST_FRAME_PARTS));

        let is_wanted =
            |request: &Request| is_fresh(parent, request, time_ms) && !is_risky(request);
        let forecast = parent.forecast(view, time_ms, &plan.inputs);
        let share = serving::share(room, time_ms.saturating_sub(parent.header().time_ms));
        let weights = [left, throttle.of(room / 2), network.rules().block_weight, share];
        let Serving { picks, unserved, is_full, stayed, .. } =
            Serving::new(queues.lines(), (forecast, &is_wanted), view, weights);
        host.setbacks.deferred("window_full", stayed);
        host.setbacks.deferred("block_full", is_full.into());
        let next = Vec::from_iter(unserved.iter().map(|pick| pick.frame.clone()));
        let threads = Threads::for_weight(picks.iter().map(|it| 2 * it.frame.items.len()).sum());
        let mut frames = threads.in_halves(picks.len(), |some| {
            picks[some].iter().map(|pick| (pick.via, pick.to_frame(network))).collect()
        });
        // A frame that has overtaken its rekey is no forgery.
        frames.retain(|(_, it)| {
            network.signing_key(it.submitter).is_none_or(|(number, _)| it.key_number <= number)
        });
        if is_wary {
            drop_forgeries(host, network, queues, &mut frames, rng);
        }
        plan.inputs.frames = frames.into_iter().map(|(_, frame)| frame).collect();
        previews.select(network, parent, now, plan);
        next
    }

    /// Forgets the inputs of a final block. A request that it did not start waits for another.
    pub fn finalized(&mut self, host: &Host, settled: Branch<'_>, inputs: &Inputs) {
        inputs.frames.iter().for_each(|frame| self.queues.settle(&host.network, settled, frame));
        self.nonces.iter_mut().for_each(|nonce| _ = nonce.take_if(|n| inputs.nonces.contains(n)));
    }

    /// Drops whatever else the final state has no use for.
    pub fn sweep(&mut self, host: &Host, settled: Branch<'_>) {
        host.setbacks.dropped("lapsed", self.queues.sweep(settled, host.clock.elapsed()));
        self.inbox.sweep(settled);
    }

    pub fn tick(&mut self, now: Duration) {
        self.previews.expire(now);
    }
}

/// A frame may be for a cooperative's former home, or have overtaken its move. No block may have it then.
fn is_fresh(parent: Branch<'_>, request: &Request, time_ms: u64) -> bool {
    parent.next_network().shard_of(request.key.submitter) == Some(parent.header().shard)
        && parent.admission_of(request, time_ms) == Some(Admission::Fresh)
}

/// Checks the frames of each cooperative and way by themselves, and blames those that have a false one.
fn drop_forgeries(
    host: &Host,
    network: &Network,
    queues: &mut Queues,
    frames: &mut Vec<(Via, Frame)>,
    rng: &mut impl CryptoRng,
) {
    let mut guilty = BTreeMap::<_, Vec<_>>::new();
    frames
        .iter()
        .for_each(|(via, it)| guilty.entry((it.submitter, *via)).or_default().push(it.clone()));
    guilty.retain(|_, given| !are_signed(host, network, given, rng));
    frames.retain(|(via, frame)| !guilty.contains_key(&(frame.submitter, *via)));
    for ((submitter, via), given) in guilty {
        host.setbacks.dropped("bad_signature", given.iter().flat_map(Frame::requests).count());
        queues.blame(submitter, via, host.clock.elapsed());
    }
}

/// Whether a block could hold all of these frames.
fn are_signed(host: &Host, network: &Network, frames: &[Frame], rng: &mut impl CryptoRng) -> bool {
    let mut batch = SignatureBatch::default();
    host.clock.worked(0, frames.len());
    Frame::check_each(frames, network, host.me.shard, None, &mut batch).is_ok() && batch.verify(rng)
}

/// Which of so many senders goes first in this view, and so may overfill a small block. If their number is a multiple of
/// the replicas', each would always fall to the same leader, which may be down. So then each round starts one further on.
fn opener(view: u64, senders: usize) -> usize {
    let senders = senders.max(1) as u64;
    let shift = if senders.is_multiple_of(REPLICAS as u64) { view / senders } else { 0 };
    ((view % senders + shift) % senders) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_sender_goes_first_with_every_leader() {
        for senders in 1..50 {
            let own_views = (3..).step_by(REPLICAS).take(senders);
            let openers = BTreeSet::from_iter(own_views.map(|view| opener(view, senders)));
            assert_eq!(openers.len(), senders, "of {senders}");
        }
    }
}
