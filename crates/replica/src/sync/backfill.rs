//! Carrying the [history](tallyport_archive::history)'s questions to peers, and answering theirs.

use std::mem;

use futures::StreamExt;
use tallyport_archive::{
    history::{Custody, History, Offer, Want, Wants},
    segment::pack,
};
use tallyport_net::window::LONG_BYTES;
use tallyport_protocol::{CONTACTS, Network};

use super::Synchronizer;
use crate::{
    Error,
    chain::Chain,
    messages::{Envelope, PeerMessage},
};

#[derive(Default)]
pub(super) struct Backfill {
    /// Whose questions are being answered. Each may have one at a time.
    answering: [bool; CONTACTS],
    /// Each peer's question about custody, while that is being answered.
    vouching: [Option<Custody>; CONTACTS],
}

/// Waits for the history's next question, and for whom it is.
pub(crate) async fn next_want(mut wants: Wants) -> Result<(u8, Want, Wants), Error> {
    let (peer, want) = wants.next().await.ok_or(Error::Stopped("history"))?;
    Ok((peer, want, wants))
}

pub(crate) fn ask_for_history(peer: u8, want: Want) -> Envelope {
    let question = match want {
        Want::Blocks(numbers) => PeerMessage::WantHistory(numbers.start, numbers.end),
        Want::Piece(first, sent) => PeerMessage::WantPiece(first, sent),
        Want::Index(carrier, digest) => PeerMessage::WantIndex(carrier, digest),
        Want::Archived => PeerMessage::WantArchived,
        Want::Horizon => PeerMessage::WantHorizon,
        Want::GivenUp(number) => PeerMessage::WantGivenUp(number),
    };
    Envelope::to_peer(peer, question)
}

impl Synchronizer {
    /// Returns the read that answers a peer, unless one is under way for it.
    pub fn on_want_history(
        &mut self,
        chain: &Chain,
        history: &History,
        peer: u8,
        want: Want,
    ) -> Option<impl Future<Output = Offer> + use<>> {
        if mem::replace(&mut self.backfill.answering[usize::from(peer)], true) {
            return None;
        }
        let (history, catalog) = (history.clone(), chain.ledger().catalog().clone());
        Some(async move { history.offer(&catalog, want).await })
    }

    /// Returns the work of finding how much of a stretch is held, unless some is under way for this peer.
    pub fn on_want_custody(
        &mut self,
        chain: &Chain,
        history: &History,
        peer: u8,
        wanted: Custody,
    ) -> Option<impl Future<Output = Custody> + use<>> {
        let vouching = &mut self.backfill.vouching[usize::from(peer)];
        if vouching.is_some() {
            return None;
        }
        *vouching = Some(wanted);
        let (history, catalog) = (history.clone(), chain.ledger().catalog().clone());
        Some(async move { history.vouch(&catalog, wanted).await })
    }

    /// The answer to that, and a landmark if it falls short.
    pub fn offer_custody(
        &mut self,
        chain: &Chain,
        peer: u8,
        held: Custody,
    ) -> impl Iterator<Item = Envelope> + use<> {
        let wanted = self.backfill.vouching[usize::from(peer)].take();
        let is_short = wanted.is_some_and(|wanted| held.until_decision < wanted.until_decision);
        let landmark = chain.landmark().filter(|_| is_short).cloned();
        let landmark = landmark.map(|(block, proof)| PeerMessage::Landmark(block, proof));
        let answers = [PeerMessage::Custody(held)].into_iter().chain(landmark);
        answers.map(move |answer| Envelope::to_peer(peer, answer))
    }

    /// The answer, once it has been read.
    pub fn offer_history(&mut self, network: &Network, peer: u8, offer: Offer) -> Envelope {
        self.backfill.answering[usize::from(peer)] = false;
        let answer = match offer {
            Offer::Blocks(blocks) => {
                let is_long = borsh::object_length(&blocks).is_ok_and(|it| it >= LONG_BYTES);
                let packed = (is_long && network.has_format_4()).then(|| pack(network, &blocks));
                packed.flatten().map_or(PeerMessage::History(blocks), PeerMessage::PackedHistory)
            }
            Offer::Piece(piece) => PeerMessage::Piece(piece),
            Offer::Index(index) => PeerMessage::Index(index),
            Offer::Archived(below) => PeerMessage::Archived(below),
            Offer::Horizon(below) => PeerMessage::Horizon(below),
            Offer::GivenUp(number) => PeerMessage::GivenUp(number),
        };
        Envelope::to_peer(peer, answer)
    }
}
