//! What the engine asks of the rest of the replica, and tells it.

use std::{
    collections::VecDeque,
    future::pending,
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tallyport_protocol::{Certificate, Digest, Vote};

use crate::votes::{Notarization, Phase};

/// A question or a report from the engine. A question may wait as long as it must, and
/// [lapses](super::Engine::has_lapsed) when the engine moves on.
pub(crate) enum Call {
    /// We lead this view: build a child of `parent`, send it to the shard, and [name it](super::Engine::notarize).
    Propose { view: u64, parent: Digest },
    /// Is this block a valid child of `parent` in this view? A [yes](super::Engine::notarize) promises that it is in the log.
    Verify { view: u64, parent: Digest, block: Digest },
    /// This block is notarized. [Say so](super::Engine::certify) once it is in the log.
    Certify { view: u64, block: Digest },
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

/// Calls in order. A vote waits until it is saved, and so does all that follows it.
#[derive(Default)]
pub(super) struct Calls {
    queue: VecDeque<(Option<BoxFuture<'static, ()>>, Call)>,
    votes: usize,
    /// Until when the latest vote's sync is [held](super::pairing).
    held_until: Option<Duration>,
}

impl Calls {
    pub fn push(&mut self, call: Call) {
        self.queue.push_back((None, call));
    }

    pub fn push_vote(&mut self, saved: impl Future<Output = ()> + Send + 'static, call: Call) {
        self.votes += 1;
        self.queue.push_back((Some(saved.boxed()), call));
    }

    /// Queues a vote that is not saved until it is [released](Self::release).
    pub fn hold_vote(&mut self, until: Duration, call: Call) {
        self.push_vote(pending(), call);
        self.held_until = Some(until);
    }

    pub fn held_until(&self) -> Option<Duration> {
        self.held_until
    }

    /// Begins to save the vote that is held, if one is.
    pub fn release<F: Future<Output = ()> + Send + 'static>(&mut self, save: impl FnOnce() -> F) {
        if self.held_until.take().is_some() {
            let held = self.queue.iter_mut().rev().find_map(|(saved, _)| saved.as_mut());
            *held.expect("it cannot have left") = save().boxed();
        }
    }

    /// An empty queue wakes nobody.
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Call> {
        if let Some((Some(saved), _)) = self.queue.front_mut() {
            ready!(saved.poll_unpin(context));
            self.votes -= 1;
        }
        self.queue.pop_front().map_or(Poll::Pending, |(_, call)| Poll::Ready(call))
    }

    pub fn has_vote(&self) -> bool {
        self.votes > 0
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }
}
