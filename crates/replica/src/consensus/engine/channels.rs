//! The engine's ends of our links. Where its votes and certificates go is for
//! [`ballots`](crate::consensus::ballots) to say.
//!
//! A replica that has missed views cannot vote until it has their certificates. The engine asks one peer for
//! each, waits for a fixed time, and ignores an answer that comes later. So each question goes to f more peers,
//! and every answer counts as a certificate that its sender has passed on, whoever was asked and however late.

use std::{
    convert::Infallible,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Copying, DecodeRangeExt};
use commonware_p2p::{BlockedSubscription, CheckedSender, LimitedSender, Message, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::{channel::ring, ordered::Set, sync::Mutex};
use futures::{StreamExt, channel::mpsc};
use tallyport_net::Clock;
use tallyport_protocol::{FAULTS, REPLICAS, ReplicaId};

use super::{
    Call, Journal, QUEUE,
    scheme::{Label, index, is_genesis, label, read_certificate, read_vote},
};
use crate::messages::{Channel, PeerMessage, Post};

/// For how long a peer is ignored once the engine has caught it lying.
const MUTE: Duration = Duration::from_secs(2);

/// No message of the engine's is longer.
pub(crate) const MAX_MESSAGE_BYTES: usize = 1024;

/// A message on [`Channel::Resolver`] has an id of this many bytes, and then one of these tags.
const ID_BYTES: usize = 8;
const QUESTION: u8 = 0;
const ANSWER: u8 = 1;

#[derive(Clone)]
pub(super) struct Sender {
    pub channel: Channel,
    pub me: ReplicaId,
    pub post: Post,
    pub wrap: fn(Channel, Vec<u8>) -> PeerMessage,
    pub journal: Journal,
    pub calls: mpsc::UnboundedSender<Call>,
}

pub(super) struct Addressed<'a>(&'a Sender, Vec<u8>);

impl LimitedSender for Sender {
    type PublicKey = Label;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<Label>) -> Result<Addressed<'_>, SystemTime> {
        let indices = match recipients {
            Recipients::All => (0..REPLICAS as u8).collect(),
            Recipients::Some(labels) => labels.iter().map(index).collect(),
            Recipients::One(label) => vec![index(&label)],
        };
        Ok(Addressed(self, indices))
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = Label;

    fn recipients(&self) -> Vec<Label> {
        self.1.iter().copied().map(label).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let Self(Sender { channel, me, post, wrap, journal, calls }, mut indices) = self;
        let bytes = message.into().coalesce().as_ref().to_vec();
        match channel {
            Channel::Votes => {
                journal.vote_sent();
                let (_, vote, _) = read_vote(me.shard, &bytes).expect("the engine wrote it");
                _ = calls.unbounded_send(Call::Vote { vote, bytes });
            }
            Channel::Certificates => {
                let (view, phase) = read_certificate(&bytes).expect("the engine wrote it");
                if !is_genesis(view) {
                    _ = calls.unbounded_send(Call::Certificate { view, phase, bytes });
                }
            }
            Channel::Resolver => {
                if let (Some(&QUESTION), &[asked]) = (bytes.get(ID_BYTES), &indices[..]) {
                    let next = (1..REPLICAS as u8).map(|step| (asked + step) % REPLICAS as u8);
                    indices.extend(next.filter(|&peer| peer != me.index).take(FAULTS));
                }
                post.to_peers(indices, &wrap(*channel, bytes));
            }
        }
        Unreliable::new(Feedback::Ok)
    }
}

/// How many messages each peer has in one queue.
type Waiting = Arc<Mutex<[usize; REPLICAS]>>;

pub(super) struct Inbound {
    queues: [(mpsc::UnboundedSender<Message<Label>>, Waiting); 3],
    blocker: Blocker,
}

impl Inbound {
    /// Also returns the engine's end of each [`Channel`], in order.
    pub fn new(clock: Arc<dyn Clock>) -> (Self, [Receiver; 3]) {
        let [a, b, c] = [(); 3].map(|()| {
            let ((sender, receiver), waiting) = (mpsc::unbounded(), Waiting::default());
            ((sender, waiting.clone()), Receiver(receiver, waiting))
        });
        let blocker = Blocker { clock, muted_until: Arc::default(), subscribers: Arc::default() };
        (Self { queues: [a.0, b.0, c.0], blocker }, [a.1, b.1, c.1])
    }

    pub fn blocker(&self) -> Blocker {
        self.blocker.clone()
    }

    /// Drops the message, and says no, if its sender has filled its own part of the queue. The engine
    /// repeats what matters.
    pub fn deliver(&mut self, from: u8, channel: Channel, bytes: Vec<u8>) -> bool {
        if channel == Channel::Resolver
            && let Some([ANSWER, value @ ..]) = bytes.get(ID_BYTES..)
            && let Ok(certificate) = Vec::decode_range(Copying(value), ..=MAX_MESSAGE_BYTES)
        {
            self.deliver(from, Channel::Certificates, certificate);
        }
        let Blocker { clock, muted_until, .. } = &self.blocker;
        let is_muted = muted_until.lock()[usize::from(from)] > clock.elapsed();
        let (queue, waiting) = &self.queues[channel as usize];
        let waiting = &mut waiting.lock()[usize::from(from)];
        let has_room = bytes.len() <= MAX_MESSAGE_BYTES && *waiting < QUEUE.get();
        let is_taken =
            !is_muted && has_room && queue.unbounded_send((label(from), bytes.into())).is_ok();
        *waiting += usize::from(is_taken);
        is_taken
    }
}

#[derive(Debug)]
pub(super) struct Receiver(mpsc::UnboundedReceiver<Message<Label>>, Waiting);

impl commonware_p2p::Receiver for Receiver {
    type Error = Infallible;
    type PublicKey = Label;

    async fn recv(&mut self) -> Result<Message<Label>, Infallible> {
        let Some(message) = self.0.next().await else { return std::future::pending().await };
        self.1.lock()[usize::from(index(&message.0))] -= 1;
        Ok(message)
    }

    fn capacity(&self) -> NonZeroUsize {
        QUEUE
    }
}

/// Mutes liars for a while. Never for good: the shard may need that replica once it is repaired.
#[derive(Clone)]
pub(super) struct Blocker {
    clock: Arc<dyn Clock>,
    muted_until: Arc<Mutex<[Duration; REPLICAS]>>,
    /// Kept open and told nothing, since no peer is ever cut off.
    subscribers: Arc<Mutex<Vec<ring::Sender<Set<Label>>>>>,
}

impl commonware_p2p::Blocker for Blocker {
    type PublicKey = Label;

    fn block(&mut self, peer: Label) -> Feedback {
        self.muted_until.lock()[usize::from(index(&peer))] = self.clock.elapsed() + MUTE;
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<Label> {
        let (subscriber, subscription) = ring::channel(NonZeroUsize::MIN);
        self.subscribers.lock().push(subscriber);
        subscription
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use commonware_p2p::Receiver as _;
    use futures::FutureExt;
    use tallyport_net::TokioClock;

    use super::*;

    /// The engine gets no turn while a leader reads its links before proposing.
    #[tokio::test]
    async fn a_liars_flood_drops_only_its_own_votes_and_only_until_they_are_read() {
        let (mut inbound, [mut votes, ..]) = Inbound::new(Arc::new(TokioClock::default()));
        for _ in 0..2 {
            for sender in iter::repeat_n(6, 10 * QUEUE.get()).chain([1]) {
                inbound.deliver(sender, Channel::Votes, vec![0]);
            }
            let heard = iter::from_fn(|| votes.recv().now_or_never());
            let senders = heard.map(|Ok((sender, _))| index(&sender));
            assert!(senders.eq(iter::repeat_n(6, QUEUE.get()).chain([1])));
        }
    }
}
