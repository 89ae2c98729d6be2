//! Charging each asker for the time that it really takes.
//!
//! [Quotas](crate::quotas) count questions, but the asker chooses what each one costs: an answer can
//! be a thousand times the usual, and a false signature costs as much to check as a true one. So
//! such work is timed too, and whoever has had a fifth of this replica's time is not heard until it
//! has had less. A correct asker stays far below that, and asks again if it is not heard.
//!
//! What a peer only passes on for others is not charged to its votes, or they could have it silenced.
//!
//! Decoding is timed apart, before it is known what a frame says. One of very short items takes
//! many times as long as any that a correct replica sends.

use std::{collections::BTreeMap, future::poll_fn, pin::pin, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use tallyport_archive::history::Reach;
use tallyport_net::{MAX_CLIENT_FRAME_BYTES, Rights};
use tallyport_protocol::{CooperativeId, FAULTS, ReplicaId, decode, wire::MAX_ITEMS};

use crate::{
    Error,
    courier::SLICE_BYTES,
    messages::PeerMessage,
    node::{Done, Node},
};

/// An asker may have one part in this many of the replica's time.
const PARTS: u32 = 5;

/// How much of that time it can save up. No step of a job is charged more, since the process may have paused.
const BURST: Duration = Duration::from_millis(200);

/// How many of an asker's answers may be waiting for the disk, and so not yet paid for.
const UNFINISHED: usize = 32;

/// How many more may be waiting for the archive, which can take long to fail.
const WITH_THE_STORE: usize = 16;

/// A frame this short is always decoded. Every vote and certificate is.
const SHORT_FRAME_BYTES: usize = 4 << 10;

/// The most that decoding a byte is charged, since the process may have paused.
const SLOWEST_BYTE: Duration = Duration::from_nanos(30);

/// A peer's longer frames may take one part in this many to decode. Hashing and freeing come on top.
const DECODING_PARTS: u32 = 15;

/// Those of other shards' liars may take one part in this many, all together.
const OUTSIDE_PARTS: u32 = 5;

/// The most that a relay is charged for one search of memory, since the process may have paused.
const SLOWEST_SEARCH: Duration = Duration::from_millis(1);

/// Whom work is charged to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Asker {
    /// A cooperative, on all its connections together.
    Cooperative(CooperativeId),
    /// A peer, for its part in consensus.
    Voter(u8),
    /// A peer, for its questions, and for proofs that nobody need have asked it for.
    Peer(u8),
    /// A replica of any shard, for decoding what it sends.
    Sender(ReplicaId),
    /// A relay in another shard, for the proofs that it asks for.
    Relay(ReplicaId),
}

impl Asker {
    /// Who pays for a question about this cooperative's business. The auditor does not.
    pub fn client(rights: &Rights, about: CooperativeId) -> Option<Self> {
        rights.cooperatives.contains(&about).then_some(Self::Cooperative(about))
    }

    /// Who pays for a peer's message. Nobody does if it costs little more than its decoding, or
    /// is a leader's work.
    pub fn peer(peer: u8, message: &PeerMessage) -> Option<Self> {
        match message {
            PeerMessage::Engine(..) => Some(Self::Voter(peer)),
            PeerMessage::WantBlock(_)
            | PeerMessage::WantChain(_)
            | PeerMessage::WantChunk(_)
            | PeerMessage::WantHistory(..)
            | PeerMessage::WantIndex(..)
            | PeerMessage::WantArchived
            | PeerMessage::Chain(_)
            | PeerMessage::Hearsay(..)
            | PeerMessage::Slice(_) => Some(Self::Peer(peer)),
            _ => None,
        }
    }
}

/// An answer that is ready, and what it has cost so far.
pub(crate) struct Metered {
    asker: Option<Asker>,
    reach: Reach,
    took: Duration,
    done: Done,
}

#[derive(Default)]
pub(crate) struct Meters {
    meters: BTreeMap<Asker, Meter>,
    /// How many answers wait for the archive, for each asker and for the auditor.
    with_the_store: BTreeMap<Option<Asker>, usize>,
}

#[derive(Default)]
struct Meter {
    spent_until: Duration,
    unfinished: usize,
}

impl Meters {
    pub fn may_go_to_the_store(&self, asker: Option<Asker>) -> bool {
        self.with_the_store.get(&asker).is_none_or(|&count| count < WITH_THE_STORE)
    }

    /// The count that an answer which goes so far is part of, while it is unfinished.
    fn unfinished(&mut self, asker: Option<Asker>, reach: Reach) -> Option<&mut usize> {
        match reach {
            Reach::Store => Some(self.with_the_store.entry(asker).or_default()),
            _ => Some(&mut self.of(asker?).unfinished),
        }
    }

    fn of(&mut self, asker: Asker) -> &mut Meter {
        self.meters.entry(asker).or_default()
    }

    fn has_time_for(&mut self, asker: Asker, now: Duration) -> bool {
        let meter = self.of(asker);
        meter.spent_until <= now + BURST * PARTS && meter.unfinished < UNFINISHED
    }

    fn charge(&mut self, asker: Asker, took: Duration, now: Duration) {
        self.defer(asker, took.min(BURST) * PARTS, now);
    }

    fn defer(&mut self, asker: Asker, by: Duration, now: Duration) {
        let meter = self.of(asker);
        meter.spent_until = meter.spent_until.max(now) + by;
    }
}

impl Node {
    /// Decodes a replica's frame, unless it is long and its sender has had its time.
    pub(crate) fn decode_from(&mut self, sender: ReplicaId, frame: &[u8]) -> Option<PeerMessage> {
        if frame.len() <= SHORT_FRAME_BYTES {
            return decode(frame).ok();
        }
        let (asker, began) = (Asker::Sender(sender), self.clock.elapsed());
        let is_peer = sender.shard == self.me.shard;
        if !self.meters.has_time_for(asker, began) || (!is_peer && frame.len() > SLICE_BYTES) {
            return None;
        }
        let (message, now) = (decode(frame).ok(), self.clock.elapsed());
        let is_a_clients = matches!(&message, Some(PeerMessage::Requests(requests))
            if is_peer && requests.len() <= MAX_ITEMS && frame.len() <= MAX_CLIENT_FRAME_BYTES);
        if !is_a_clients {
            let liars = (FAULTS * self.network.shards().len()) as u32;
            let parts = if is_peer { DECODING_PARTS } else { OUTSIDE_PARTS * liars };
            let took = (now - began).min(SLOWEST_BYTE * frame.len() as u32);
            self.meters.defer(asker, took * parts, now);
        }
        message
    }

    /// Does `work` unless its asker has had its time, and returns whether it did.
    pub(crate) fn metered(&mut self, asker: Option<Asker>, work: impl FnOnce(&mut Self)) -> bool {
        let began = self.clock.elapsed();
        if asker.is_some_and(|asker| !self.meters.has_time_for(asker, began)) {
            return false;
        }
        work(self);
        let now = self.clock.elapsed();
        asker.inspect(|&asker| self.meters.charge(asker, now - began, now));
        true
    }

    /// Does `work` for a relay in another shard, unless it has had its part of what all of those may have.
    pub(crate) fn metered_relay(&mut self, relay: ReplicaId, work: impl FnOnce(&mut Self)) {
        let (asker, began) = (Asker::Relay(relay), self.clock.elapsed());
        if self.meters.has_time_for(asker, began) {
            work(self);
            let (now, liars) = (self.clock.elapsed(), FAULTS * self.network.shards().len());
            let took = (now - began).min(SLOWEST_SEARCH);
            self.meters.defer(asker, took * OUTSIDE_PARTS * liars as u32, now);
        }
    }

    /// Starts an answer that needs the log. Its asker pays for the work, and not for the waiting.
    pub(crate) fn answer_later(
        &mut self,
        asker: Option<Asker>,
        answer: impl Future<Output = Result<Done, Error>> + Send + 'static,
    ) {
        let timed = self.timed(asker, Reach::Disk, answer);
        self.chores.push(timed);
    }

    /// The same for one that needs the history, which is read in the background.
    pub(crate) fn read_history(
        &mut self,
        asker: Option<Asker>,
        reach: Reach,
        answer: impl Future<Output = Done> + Send + 'static,
    ) {
        let timed = self.timed(asker, reach, answer.map(Ok));
        self.in_background(timed);
    }

    /// Deals with an answer that is ready, and charges for all of it.
    pub(crate) fn on_metered(&mut self, Metered { asker, reach, took, done }: Metered) {
        self.meters.unfinished(asker, reach).into_iter().for_each(|count| *count -= 1);
        let began = self.clock.elapsed();
        self.on_done(done);
        if let Some(asker) = asker {
            let now = self.clock.elapsed();
            self.meters.defer(asker, (took + (now - began).min(BURST)) * PARTS, now);
        }
    }

    fn timed(
        &mut self,
        asker: Option<Asker>,
        reach: Reach,
        answer: impl Future<Output = Result<Done, Error>> + Send + 'static,
    ) -> BoxFuture<'static, Result<Done, Error>> {
        self.meters.unfinished(asker, reach).into_iter().for_each(|count| *count += 1);
        let clock = self.clock.clone();
        let timed = async move {
            let (mut answer, mut took) = (pin!(answer), Duration::ZERO);
            let done = poll_fn(|context| {
                let (began, step) = (clock.elapsed(), answer.as_mut().poll(context));
                took += (clock.elapsed() - began).min(BURST);
                step
            });
            let done = done.await?;
            Ok(Done::Metered(Box::new(Metered { asker, reach, took, done })))
        };
        timed.boxed()
    }
}
