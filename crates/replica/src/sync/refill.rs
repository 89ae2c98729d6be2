//! Carrying the [history](tallyport_archive::history)'s questions to peers, and answering theirs.

use futures::{FutureExt, StreamExt};
use tallyport_archive::history::{Offer, Reach, Want, Wants};
use tallyport_protocol::REPLICAS;

use crate::{
    Error,
    admission::Account,
    messages::PeerMessage,
    node::{Done, Node},
};

#[derive(Default)]
pub(crate) struct Refill {
    /// Whose questions are being answered. Each may have one at a time.
    answering: [bool; REPLICAS],
}

impl Node {
    /// Waits for the history's next question.
    pub(crate) fn await_want(&mut self, mut wants: Wants) {
        let next = async move {
            let (peer, want) = wants.next().await.ok_or(Error::Stopped("history"))?;
            Ok(Done::Wanted(peer, want, wants))
        };
        self.chores.push(next.boxed());
    }

    pub(crate) fn ask_for_history(&mut self, peer: u8, want: Want, wants: Wants) {
        let question = match want {
            Want::Blocks(numbers) => PeerMessage::WantHistory(numbers.start, numbers.end),
            Want::Index(carrier, digest) => PeerMessage::WantIndex(carrier, digest),
            Want::Archived => PeerMessage::WantArchived,
        };
        self.post.to_peers([peer], &question);
        self.await_want(wants);
    }

    pub(crate) fn on_want_history(&mut self, peer: u8, want: Want) {
        if std::mem::replace(&mut self.refill.answering[usize::from(peer)], true) {
            return;
        }
        let (history, catalog) = (self.history.clone(), self.chain.ledger().catalog().clone());
        let offer = async move { Done::Offered(peer, history.offer(&catalog, want).await) };
        self.read_history(Account::Peer(peer), Reach::Store, offer);
    }

    pub(crate) fn send_history(&mut self, peer: u8, offer: Offer) {
        self.refill.answering[usize::from(peer)] = false;
        let answer = match offer {
            Offer::Blocks(blocks) => PeerMessage::History(blocks),
            Offer::Index(index) => PeerMessage::Index(index),
            Offer::Archived(below) => PeerMessage::Archived(below),
        };
        self.post.to_peers([peer], &answer);
    }
}
