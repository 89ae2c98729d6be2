//! Taking frames in, from clients and from peers.

use std::collections::BTreeSet;

use rand::CryptoRng;
use tallyport_ledger::{Admission, Branch};
use tallyport_protocol::{CooperativeId, Frame, RequestKey, wire::MAX_ITEMS};

use super::{Mempool, Via, are_signed, queues::Arrival};
use crate::{
    chain::work::cancels,
    host::Host,
    messages::{Envelope, PeerMessage},
    pacemaker::Schedule,
};

/// A queue with more than this is backlogged, however large blocks are. It is 500 simple transfers.
const BACKLOG: u32 = 1_000;

/// What became of one message of a client's frames.
#[derive(Default)]
pub(crate) struct Submitted {
    /// Copies for the replicas that propose next.
    pub passed_on: Option<Envelope>,
    /// The ids that have been used already.
    pub old: Vec<RequestKey>,
    /// How many requests were malformed or not new.
    pub wasted: usize,
}

impl Mempool {
    /// Whether all frames of these cooperatives' clients would be dropped, but for cancellations.
    pub fn is_full_for(&self, cooperatives: &BTreeSet<CooperativeId>) -> bool {
        !cooperatives.is_empty() && cooperatives.iter().all(|&it| self.queues.is_full(it))
    }

    /// Takes the frames of a client that acts for these `cooperatives`.
    pub fn submit(
        &mut self,
        host: &Host,
        schedule: Schedule<'_>,
        settled: Branch<'_>,
        (cooperatives, mut frames): (&BTreeSet<CooperativeId>, Vec<Frame>),
        rng: &mut impl CryptoRng,
    ) -> Submitted {
        let sent = items(&frames);
        frames.retain(|frame| cooperatives.contains(&frame.submitter));
        self.screen(host, Via::Client, &mut frames, rng);
        let mut submitted = Submitted { wasted: sent - items(&frames), ..Submitted::default() };
        let (proposers, now) = (schedule.better_proposers(), host.clock.elapsed());
        let (turn, mut copies) = (schedule.turn_weight().min(BACKLOG), Vec::new());
        let is_lagging = !schedule.pace().leeway().is_zero();
        for frame in frames {
            let (count, before) = (frame.requests().count(), submitted.old.len());
            let keys = frame.requests().map(|signed| signed.request.key);
            submitted.old.extend(keys.filter(|&key| !may_start(settled, key)));
            let unused = count - (submitted.old.len() - before);
            if unused == 0 || !is_in_time(host, settled, schedule.date_ms(), &frame) {
                continue;
            }
            // What must queue gains nothing by being with the next proposer too, unless views
            // are so slow that it could wait many seconds for our own turn.
            let is_urgent =
                is_lagging || self.queues.backlog(frame.submitter, cancels(&frame)) <= turn;
            let copy = (proposers.is_some() && is_urgent).then(|| frame.clone());
            let co_paid = frame.requests().filter(|it| is_urgent && !it.signatures.is_empty());
            let co_paid = Vec::from_iter(co_paid.cloned());
            let arrival = self.queues.insert(Via::Client, frame, now);
            match arrival {
                Arrival::New => co_paid.iter().for_each(|signed| self.preview(host, signed)),
                Arrival::Repeated | Arrival::RepeatedAgain => submitted.wasted += unused,
                Arrival::Dropped => host.setbacks.dropped("queue_full", unused),
            }
            copies.extend(copy.filter(|_| matches!(arrival, Arrival::New | Arrival::Repeated)));
        }
        submitted.wasted += submitted.old.len();
        let proposers = proposers.filter(|_| !copies.is_empty());
        submitted.passed_on =
            proposers.map(|it| Envelope::Peers(it.into(), PeerMessage::Frames(copies)));
        submitted
    }

    /// Takes frames that a peer has passed on.
    pub fn take_frames(
        &mut self,
        host: &Host,
        (settled, date_ms): (Branch<'_>, u64),
        peer: u8,
        mut frames: Vec<Frame>,
        rng: &mut impl CryptoRng,
    ) {
        let is_new = |it: &Frame| it.requests().any(|it| may_start(settled, it.request.key));
        frames.retain(|it| is_new(it) && is_in_time(host, settled, date_ms, it));
        self.screen(host, Via::Peer(peer), &mut frames, rng);
        let now = host.clock.elapsed();
        for frame in frames {
            let count = frame.requests().count();
            if self.queues.insert(Via::Peer(peer), frame, now) == Arrival::Dropped {
                host.setbacks.dropped("peers_queue_full", count);
            }
        }
    }

    /// Drops the frames of one message that no block could hold, and all of a suspect's if any is false.
    fn screen(&mut self, host: &Host, via: Via, frames: &mut Vec<Frame>, rng: &mut impl CryptoRng) {
        let (sent, now, mut count) = (items(frames), host.clock.elapsed(), 0);
        frames.retain(|frame| {
            count += frame.items.len();
            count <= MAX_ITEMS && frame.check(&host.network, host.me.shard).is_ok()
        });
        host.setbacks.dropped("malformed", sent - items(frames));
        let submitters = frames.iter().map(|frame| frame.submitter);
        for submitter in submitters.clone() {
            let (_, &key) = host.network.signing_key(submitter).expect("its frame is checked");
            self.queues.follow_key(submitter, key, now);
        }
        for suspect in
            BTreeSet::from_iter(submitters.filter(|&it| self.queues.suspects(it, via, now)))
        {
            let own = Vec::from_iter(frames.extract_if(.., |frame| frame.submitter == suspect));
            if are_signed(host, &host.network, &own, rng) {
                frames.extend(own);
            } else {
                host.setbacks.dropped("bad_signature", items(&own));
            }
        }
    }
}

/// Whether an id of one of this shard's cooperatives is unused, or its cooperative has yet to arrive here.
fn may_start(settled: Branch<'_>, key: RequestKey) -> bool {
    matches!(settled.admission(key, 0), None | Some(Admission::Fresh | Admission::Premature))
}

/// Whether a frame's deadline is neither past by the final state, nor too far off for a block at this date.
fn is_in_time(host: &Host, settled: Branch<'_>, date_ms: u64, frame: &Frame) -> bool {
    let latest_ms = settled.elapsed_ms(date_ms) + Frame::MAX_LEAD_MS;
    let is_in_time = (settled.clock_ms()..=latest_ms).contains(&frame.start_by_ms);
    if !is_in_time {
        host.setbacks.dropped("untimely", frame.requests().count());
    }
    is_in_time
}

fn items(frames: &[Frame]) -> usize {
    frames.iter().map(|frame| frame.items.len()).sum()
}
