//! What the engine asks of the rest of the replica, and tells it.

use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        types::{Activity, Context},
    },
    types::Round,
};
use commonware_utils::channel::oneshot;
use futures::channel::mpsc;
use tallyport_protocol::{Certificate, Digest, Vote, VoteKind};

use super::scheme::{Label, Payload, Scheme, is_genesis, payload};
use crate::chain::Notarization;

/// A question or a report from the engine. A question may wait as long as it must, and lapses when
/// the engine moves on.
pub(crate) enum Call {
    /// We lead this view: build a child of `parent`, send it to the shard, and name it.
    Propose { view: u64, parent: Digest, reply: Reply<Digest> },
    /// Is this block a valid child of `parent` in this view? A yes promises that it is in the log.
    Verify { view: u64, parent: Digest, block: Digest, reply: Reply<bool> },
    /// This block is notarized. Say yes once it is in the log.
    Certify { block: Digest, reply: Reply<bool> },
    /// This vote of ours is on disk, and these bytes say it to a peer.
    Vote { vote: Vote, bytes: Vec<u8> },
    /// The engine has a quorum of votes, and these bytes show it to a peer.
    Certificate { view: u64, phase: Phase, bytes: Vec<u8> },
    /// This comes before the engine asks to certify that block.
    Notarized(Box<Notarization>),
    /// This view is over.
    Passed { view: u64 },
    /// This block is final, and so are its ancestors.
    Finalized { view: u64, parent_view: u64, block: Digest, certificate: Box<Certificate> },
}

/// Which of a view's three votes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    Notarize,
    Nullify,
    Finalize,
}

impl Phase {
    pub fn of(vote: &Vote) -> Self {
        match vote.kind {
            VoteKind::Notarize { .. } => Self::Notarize,
            VoteKind::Nullify => Self::Nullify,
            VoteKind::Finalize { .. } => Self::Finalize,
        }
    }
}

/// Where an answer goes.
pub(crate) struct Reply<T>(Box<dyn Answerable<T>>);

trait Answerable<T>: Send {
    fn send(self: Box<Self>, answer: T);
    fn has_lapsed(&self) -> bool;
}

impl Answerable<bool> for oneshot::Sender<bool> {
    fn send(self: Box<Self>, answer: bool) {
        _ = (*self).send(answer);
    }

    fn has_lapsed(&self) -> bool {
        self.is_closed()
    }
}

impl Answerable<Digest> for oneshot::Sender<Payload> {
    fn send(self: Box<Self>, answer: Digest) {
        _ = (*self).send(payload(answer));
    }

    fn has_lapsed(&self) -> bool {
        self.is_closed()
    }
}

impl Call {
    /// Whether it is a question whose answer the engine no longer waits for.
    pub fn has_lapsed(&self) -> bool {
        match self {
            Self::Propose { reply, .. } => reply.0.has_lapsed(),
            Self::Verify { reply, .. } | Self::Certify { reply, .. } => reply.0.has_lapsed(),
            _ => false,
        }
    }
}

impl<T> Reply<T> {
    pub fn send(self, answer: T) {
        self.0.send(answer);
    }
}

#[derive(Clone)]
pub(super) struct Application {
    calls: mpsc::UnboundedSender<Call>,
}

impl Application {
    pub fn new(calls: mpsc::UnboundedSender<Call>) -> Self {
        Self { calls }
    }

    fn tell(&self, call: Call) {
        _ = self.calls.unbounded_send(call);
    }

    fn ask<T, A>(&self, question: impl FnOnce(Reply<T>) -> Call) -> oneshot::Receiver<A>
    where
        oneshot::Sender<A>: Answerable<T> + 'static,
    {
        let (reply, answer) = oneshot::channel();
        self.tell(question(Reply(Box::new(reply))));
        answer
    }
}

impl Automaton for Application {
    type Context = Context<Payload, Label>;
    type Digest = Payload;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Payload> {
        let (view, parent) = (context.view().get(), Digest(context.parent.1.0));
        self.ask(|reply| Call::Propose { view, parent, reply })
    }

    async fn verify(&mut self, context: Self::Context, block: Payload) -> oneshot::Receiver<bool> {
        let (view, parent) = (context.view().get(), Digest(context.parent.1.0));
        self.ask(|reply| Call::Verify { view, parent, block: Digest(block.0), reply })
    }
}

impl CertifiableAutomaton for Application {
    async fn certify(&mut self, _: Round, block: Payload) -> oneshot::Receiver<bool> {
        self.ask(|reply| Call::Certify { block: Digest(block.0), reply })
    }
}

impl Relay for Application {
    type Digest = Payload;
    type PublicKey = Label;
    type Plan = Plan<Label>;

    /// A block is sent as it is proposed, and whoever misses it asks for it.
    fn broadcast(&mut self, _: Payload, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Application {
    type Activity = Activity<Scheme, Payload>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match activity {
            Activity::Certification(_) | Activity::Nullification(_) => {
                self.tell(Call::Passed { view: activity.view().get() });
            }
            Activity::Notarization(it) => self.tell(Call::Notarized(Box::new(Notarization {
                view: it.view().get(),
                parent_view: it.proposal.parent.get(),
                block: Digest(it.proposal.payload.0),
                certificate: it.certificate.0,
            }))),
            Activity::Finalization(it) if is_genesis(it.view().get()) => {}
            Activity::Finalization(finalization) => self.tell(Call::Finalized {
                view: finalization.view().get(),
                parent_view: finalization.proposal.parent.get(),
                block: Digest(finalization.proposal.payload.0),
                certificate: Box::new(finalization.certificate.0),
            }),
            _ => {}
        }
        Feedback::Ok
    }
}
