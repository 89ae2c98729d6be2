//! The frames that wait for a block.
//!
//! Each cooperative has one queue, whatever the number of its clients. A frame that finds no room there is
//! dropped, and one that no block takes is dropped at its deadline. Either way its attempts lapse.
//!
//! A queue has *lanes* that are bounded apart: one for each way that a frame can come, and as many again for
//! cancellations. So no lying peer crowds out a cooperative's own frames, and no flood its cancellations.
//!
//! Signatures are checked by the leader, all at once. Whoever has spoiled such a batch is a *suspect* for a
//! while, and its frames are checked as they arrive, at its own expense.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use crate::chain::work::cancels;
use tallyport_ledger::Branch;
use tallyport_protocol::{
    CooperativeId, Frame, Item, Network, PublicKey, RequestId, wire::Hindrance,
};

/// For how long a sender of a false signature is a suspect.
const SUSPICION: Duration = Duration::from_secs(60);

/// For how long a queue counts as overloaded after it has been full, or has let a frame lapse.
const OVERLOAD: Duration = Duration::from_secs(2);

/// A correct client repeats a frame to one replica no more often than this.
const ECHO: Duration = Duration::from_secs(1);

/// The way by which a frame has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Via {
    Client,
    /// From the peer with this index.
    Peer(u8),
}

pub(super) struct Queues {
    queues: BTreeMap<CooperativeId, Queue>,
    /// The weight at which a lane is full.
    bound: u32,
    /// Until when each peer is a suspect.
    suspects: BTreeMap<Via, Duration>,
}

#[derive(Default)]
struct Queue {
    /// By the way, and whether it is for cancellations.
    lanes: BTreeMap<(Via, bool), Lane>,
    suspect_until: Duration,
    /// The key that its cooperative had when a frame last came.
    key: Option<PublicKey>,
    /// Until when it counts as overloaded, for each of the two reasons. Peers' copies may be forged, and do not count.
    overloaded: BTreeMap<Hindrance, Duration>,
}

#[derive(Default)]
struct Lane {
    /// Each with the time from which a repeat of it counts.
    frames: BTreeMap<Name, (Frame, Duration)>,
    weight: u32,
}

/// A frame's deadline and its whole signature, since a signer can choose the first half. No item that is left out changes it.
type Name = (u64, [u8; 64]);

fn name(frame: &Frame) -> Name {
    (frame.start_by_ms, frame.signature.0)
}

/// What says how old a frame is. A new attempt has a new deadline, and keeps its ids.
pub(super) fn first_id(frame: &Frame) -> Option<RequestId> {
    frame.requests().next().map(|signed| signed.request.key.id)
}

/// Takes from another copy the items that a frame leaves out, for as long as a block may have it. A
/// submitter can sign more than that, and send it in parts.
fn complete(frame: &mut Frame, copy: Frame) {
    let mut weight = frame.weight();
    for (old, new) in frame.items.iter_mut().zip(copy.items) {
        let with_it = weight - old.weight() + new.weight();
        if matches!(old, Item::LeftOut(_)) && with_it <= Frame::MAX_WEIGHT {
            (*old, weight) = (new, with_it);
        }
    }
}

/// What a queue made of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    New,
    Repeated,
    /// Within [`ECHO`] of the last time. Passing such copies on could fill the links that votes need.
    RepeatedAgain,
    Dropped,
}

impl Queues {
    pub fn new(bound: u32) -> Self {
        Self { queues: BTreeMap::new(), bound, suspects: BTreeMap::new() }
    }

    /// The weight of the frames that a cooperative's clients have left here, of cancellations or of others.
    pub fn backlog(&self, cooperative: CooperativeId, cancels: bool) -> u32 {
        let lane =
            self.queues.get(&cooperative).and_then(|it| it.lanes.get(&(Via::Client, cancels)));
        lane.map_or(0, |lane| lane.weight)
    }

    /// Whether any more of its clients' frames would be dropped, but for cancellations.
    pub fn is_full(&self, cooperative: CooperativeId) -> bool {
        self.backlog(cooperative, false) >= self.bound
    }

    /// Adds a frame that has passed its check, unless its lane is full. The last may overfill it, or a heavy
    /// frame would never find room in a lane that is small, or that light ones keep nearly full.
    pub fn insert(&mut self, via: Via, frame: Frame, now: Duration) -> Arrival {
        let queue = self.queues.entry(frame.submitter).or_default();
        let lane = queue.lanes.entry((via, cancels(&frame))).or_default();
        if lane.weight >= self.bound {
            return Arrival::Dropped;
        }
        if via == Via::Client && lane.weight + frame.weight() >= self.bound {
            queue.overloaded.insert(Hindrance::QueueFull, now + OVERLOAD);
        }
        match lane.frames.entry(name(&frame)) {
            Entry::Vacant(place) => {
                lane.weight += frame.weight();
                place.insert((frame, now));
                Arrival::New
            }
            Entry::Occupied(place) => {
                let (old, counts_from) = place.into_mut();
                lane.weight -= old.weight();
                complete(old, frame);
                lane.weight += old.weight();
                if now < *counts_from {
                    return Arrival::RepeatedAgain;
                }
                *counts_from = now + ECHO;
                Arrival::Repeated
            }
        }
    }

    /// All frames, in no order.
    pub fn frames(&self) -> impl Iterator<Item = &Frame> {
        let lanes = self.queues.values().flat_map(|queue| queue.lanes.values());
        lanes.flat_map(|lane| lane.frames.values()).map(|(frame, _)| frame)
    }

    /// Each cooperative's frames, in the order in which they are served. Cancellations go first, and then the oldest.
    pub fn lines(&self) -> Vec<impl Iterator<Item = (Via, &Frame)>> {
        self.queues.values().filter(|queue| !queue.lanes.is_empty()).map(Queue::line).collect()
    }

    /// Leaves the requests that a final block has started out of every copy of one of its frames.
    pub fn settle(&mut self, network: &Network, settled: Branch<'_>, frame: &Frame) {
        let Some(queue) = self.queues.get_mut(&frame.submitter) else { return };
        for lane in queue.lanes.values_mut() {
            let Some((copy, counts_from)) = lane.frames.remove(&name(frame)) else { continue };
            lane.weight -= copy.weight();
            if has_unused(settled, &copy) {
                let rest = copy.only(network, |_, signed| settled.is_unused(signed.request.key));
                lane.weight += rest.weight();
                lane.frames.insert(name(frame), (rest, counts_from));
            }
        }
    }

    /// Drops the frames whose deadlines a final state has passed. Returns how many of clients' requests never started.
    pub fn sweep(&mut self, settled: Branch<'_>, now: Duration) -> usize {
        let (first_alive, mut count) = ((settled.clock_ms(), [0; 64]), 0);
        for Queue { lanes, overloaded, .. } in self.queues.values_mut() {
            lanes.retain(|&(via, _), Lane { frames, weight }| {
                for (_, (frame, _)) in frames.extract_if(..first_alive, |_, _| true) {
                    *weight -= frame.weight();
                    if via == Via::Client && has_unused(settled, &frame) {
                        count += frame.requests().count();
                        overloaded.insert(Hindrance::BlocksFull, now + OVERLOAD);
                    }
                }
                !frames.is_empty()
            });
        }
        count
    }

    /// The cooperatives whose frames have lately been dropped, each with the reasons.
    pub fn overloaded(&self, now: Duration) -> impl Iterator<Item = (CooperativeId, Hindrance)> {
        self.queues.iter().flat_map(move |(&cooperative, queue)| {
            let lately = queue.overloaded.iter().filter(move |&(_, &until)| now < until);
            lately.map(move |(&why, _)| (cooperative, why))
        })
    }

    /// Notes a cooperative's present key, before a frame of it is taken. If that is new, the old key's frames are
    /// dropped, and kept out as a suspect's are. A leader that met one would drop the true frames with it.
    pub fn follow_key(&mut self, submitter: CooperativeId, key: PublicKey, now: Duration) {
        let queue = self.queues.entry(submitter).or_default();
        if queue.key.replace(key).is_some_and(|old| old != key) {
            queue.lanes.clear();
            queue.suspect_until = now + SUSPICION;
        }
    }

    /// Whether a cooperative's frames must be checked as they arrive by this way.
    pub fn suspects(&self, submitter: CooperativeId, via: Via, now: Duration) -> bool {
        self.queues.get(&submitter).is_some_and(|queue| now < queue.suspect_until)
            || self.suspects.get(&via).is_some_and(|&until| now < until)
    }

    /// Drops all of a cooperative's frames that came by the way of a false one. If that is a peer, either may be
    /// the forger, so all of that peer's copies go too. Their originals are with the replicas that clients chose.
    pub fn blame(&mut self, submitter: CooperativeId, via: Via, now: Duration) {
        if via != Via::Client {
            self.suspects.insert(via, now + SUSPICION);
        }
        for (&cooperative, queue) in &mut self.queues {
            if cooperative == submitter {
                queue.suspect_until = now + SUSPICION;
            }
            if cooperative == submitter || via != Via::Client {
                queue.lanes.retain(|&(its, _), _| its != via);
            }
        }
    }
}

impl Queue {
    fn line(&self) -> impl Iterator<Item = (Via, &Frame)> {
        let frames = self.lanes.iter().flat_map(|(&(via, cancels), lane)| {
            lane.frames.values().map(move |(frame, _)| {
                ((!cancels, first_id(frame).map_or(0, |id| id.time_ms()), via), frame)
            })
        });
        let mut frames = Vec::from_iter(frames);
        frames.sort_by_key(|&(rank, _)| rank);
        frames.into_iter().map(|((_, _, via), frame)| (via, frame))
    }
}

/// Whether any of a frame's requests could still start.
pub(super) fn has_unused(state: Branch<'_>, frame: &Frame) -> bool {
    frame.requests().any(|signed| state.is_unused(signed.request.key))
}
