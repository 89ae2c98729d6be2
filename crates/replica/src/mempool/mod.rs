//! The inputs that wait for a block.
//!
//! The [`Mempool`] takes them in, fills a leader's plan, and forgets what has become final. It sends
//! nothing itself: what is to be passed on, it returns.
//!
//! | File | Is about |
//! |---|---|
//! | `submissions` | Which requests are taken in |
//! | `requests` | Their queues, one for each cooperative |
//! | `inbox` | Slices of other shards' streams |
//! | `previews` | Copies of requests that will debit another shard, or this one |
//! | `steps` | The council's amendments and fences |
//! | `leftovers` | Handing on what a slow view has passed by |

mod inbox;
mod leftovers;
mod previews;
mod requests;
mod steps;
mod submissions;

use std::{collections::BTreeSet, time::Duration};

use rand::CryptoRng;
use tallyport_ledger::{Admission, Branch};
use tallyport_protocol::{Inputs, MAX_LEGS, Nonce, REPLICAS};

pub(crate) use self::{
    inbox::Arrived,
    requests::{Selection, Via},
    submissions::Submitted,
};
use self::{inbox::Inbox, requests::RequestQueues};
use crate::{Plan, admission::Throttle, host::Host, pacemaker::fullness_percent};

pub(crate) struct Mempool {
    requests: RequestQueues,
    inbox: Inbox,
    pub steps: steps::Steps,
    previews: previews::Incoming,
    outgoing_previews: previews::Outgoing,
    /// The nonce of each peer that waits to rejoin.
    nonces: [Option<Nonce>; REPLICAS],
    /// The first view whose inputs are not known to be chosen, and since when that is so.
    open_view: (u64, Duration),
}

/// How a leader wants its plan filled.
pub(crate) struct Filling {
    /// The weight of requests and deliveries that the block may have.
    pub room: u32,
    pub throttle: Throttle,
    /// Whether each source of inputs is to be checked by itself.
    pub is_wary: bool,
    pub now: Duration,
}

impl Mempool {
    pub fn new(host: &Host) -> Self {
        Self {
            requests: RequestQueues::new(
                host.network.latest().clone(),
                host.me.shard,
                host.limits.queue_weight,
            ),
            inbox: Inbox::default(),
            steps: steps::Steps::new(host.network.clone()),
            previews: Default::default(),
            outgoing_previews: Default::default(),
            nonces: [None; REPLICAS],
            open_view: Default::default(),
        }
    }

    pub fn take_nonce(&mut self, peer: u8, nonce: Nonce) {
        self.nonces[usize::from(peer)] = Some(nonce);
    }

    /// Those that go into any block that is near the final tip, however little room it has.
    pub fn nonces(&self) -> impl Iterator<Item = Nonce> {
        self.nonces.iter().flatten().copied()
    }

    /// Whether a child of `parent` would have anything in it.
    pub fn has_work(&self, parent: Branch<'_>, (time_ms, now): (u64, Duration)) -> bool {
        let sample = self.requests.select(parent, (time_ms, now), MAX_LEGS as u32, 0);
        !sample.is_empty()
            || self.inbox.has_batches(parent)
            || self.previews.any(now)
            || self.steps.has_work(parent)
    }

    /// Chooses the inputs of a child of `parent`. If that is full, returns up to a block of the
    /// requests that it had no room for.
    pub fn fill(
        &mut self,
        host: &Host,
        parent: Branch<'_>,
        plan: &mut Plan,
        Filling { room, throttle, is_wary, now }: Filling,
        rng: &mut impl CryptoRng,
    ) -> Selection {
        let Self { requests, inbox, previews, .. } = self;
        let (network, view, time_ms) = (parent.next_network(), plan.view, plan.time_ms);
        plan.inputs.amendment = self.steps.next(parent).map(Box::new);
        if is_wary {
            inbox.purge(&host.network, host.me.shard, now, rng);
        }
        // Deliveries and requests each have half of the room, and whatever the other leaves.
        let mut slices = inbox.select(parent, room, view);
        if slices.iter().map(|slice| slice.delivery.weight()).sum::<u32>() > room / 2 {
            let waiting = requests.select(parent, (time_ms, now), room / 2, view);
            let weight = waiting.iter().map(|(_, signed)| signed.request.weight()).sum();
            slices = inbox.select(parent, room.saturating_sub(weight), view);
        }
        (plan.inputs.deliveries, plan.proofs) =
            slices.into_iter().map(|slice| (slice.delivery, slice.proof)).unzip();
        let delivered = plan.inputs.delivery_weight();
        let left = throttle.of(room.saturating_sub(delivered).max(room / 2));
        let mut selection = requests.select(parent, (time_ms, now), left, view);
        let selected = selection.len();
        requests.screen(&mut selection, network, now, rng);
        if is_wary {
            requests.blame(&mut selection, network, now, rng);
        }
        host.setbacks.dropped("bad_signature", selected - selection.len());
        plan.inputs.requests = selection.into_iter().map(|(_, signed)| signed).collect();
        let weight = plan.inputs.weight();
        plan.inputs.fullness_percent =
            fullness_percent(weight, room).max(fullness_percent(weight - delivered, left));
        let mut left_out = Vec::new();
        if plan.inputs.fullness_percent == 100 {
            left_out = requests.select(parent, (time_ms, now), 2 * left, view);
            let taken = BTreeSet::from_iter(plan.inputs.requests.iter().map(|it| it.request.key));
            left_out.retain(|(_, signed)| !taken.contains(&signed.request.key));
        }
        previews.select(network, parent, now, plan);
        left_out
    }

    /// Forgets the inputs of a final block. A request that it deferred is still fresh, and waits for another.
    pub fn finalized(&mut self, host: &Host, settled: Branch<'_>, inputs: &Inputs) {
        let (time_ms, now) = (settled.header().time_ms, host.clock.elapsed());
        for request in inputs.requests.iter().map(|signed| &signed.request) {
            match settled.admission_of(request, time_ms) {
                Some(Admission::Fresh) => host.setbacks.deferred("window_full", 1),
                _ => self.requests.remove(request, now),
            }
        }
        self.nonces.iter_mut().for_each(|nonce| _ = nonce.take_if(|n| inputs.nonces.contains(n)));
    }

    /// Drops whatever else the final state has no use for, and requests that are dated too far ahead.
    pub fn sweep(&mut self, host: &Host, settled: Branch<'_>, date_ms: u64) {
        self.requests.sweep(settled, date_ms, host.clock.elapsed());
        self.inbox.sweep(settled);
    }

    pub fn tick(&mut self, now: Duration) {
        self.previews.expire(now);
    }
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
