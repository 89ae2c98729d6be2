//! The lies of a replica that carries slices, requests and proofs for others.

use std::sync::Arc;

use rand::RngExt;
use tallyport_protocol::{
    Batch, CooperativeId, DecisionProof, Finality, Frame, Message, Pausing, ReplicaId, Signature,
    SignedRequest, Slice, StreamHead, Ticket,
};
use tallyport_replica::messages::PeerMessage;

use super::{Liar, Lie};

/// How many tickets an invented batch commits.
const INVENTED_COMMITS: u64 = 64;

/// Well formed, and nobody's.
pub(super) const SPOILED: Signature = Signature([1; 64]);

impl Liar {
    /// A forgery goes to the whole receiving shard, and claims more than any true slice can, so
    /// that every leader there prefers it.
    pub(super) fn send_slice(&mut self, to: ReplicaId, mut slice: Box<Slice>) {
        self.tamper(slice.proof.tags.iter_mut().map(|(_, tags)| tags));
        match self.pick(&[Lie::SwallowSlices, Lie::ForgeSlices, Lie::ForgeAcknowledgements]) {
            None => return self.send(to, &PeerMessage::Slice(slice)),
            Some(Lie::ForgeSlices) => self.forge_batches(&mut slice),
            Some(Lie::ForgeAcknowledgements) => {
                let more = if self.rng.random() { 1 } else { u64::MAX };
                slice.delivery.acknowledged = slice.delivery.acknowledged.saturating_add(more);
            }
            Some(_) => return,
        }
        if self.rng.random() {
            mend_root(&mut slice, to);
        }
        let (me, forgery) = (self.me, PeerMessage::Slice(slice));
        to.shard.replicas().filter(|&id| id != me).for_each(|id| self.send(id, &forgery));
    }

    fn forge_batches(&mut self, Slice { delivery, .. }: &mut Slice) {
        let batches = &mut delivery.batches;
        match self.rng.random_range(0..4) {
            0 => batches.iter_mut().for_each(|batch| {
                Arc::make_mut(batch).messages.iter_mut().for_each(reverse);
            }),
            1 => batches.reverse(),
            2 => batches.extend(batches.clone()),
            _ => drop(batches.drain(..batches.len().min(1))),
        }
        let messages = (0..INVENTED_COMMITS).map(|n| Message::Commit(Ticket(n))).collect();
        let invented = Arc::new(Batch { messages, paid: i128::MAX });
        batches.extend([invented.clone(), invented]);
    }

    pub(super) fn pass_on(&mut self, to: ReplicaId, mut frames: Vec<Frame>) {
        self.tamper(frames.iter_mut().filter_map(|frame| frame.tags.as_mut()));
        // Its peers have had spoiled copies, which these would replace.
        if !self.lies.contains(&Lie::SpoilRequests) {
            self.send(to, &PeerMessage::Frames(frames));
        }
    }

    /// Sends spoiled copies of its previews to the whole receiving shard, in place of the true ones.
    pub(super) fn send_previews(&mut self, to: ReplicaId, mut previews: Vec<SignedRequest>) {
        if !self.tells(Lie::SpoilRequests) {
            return self.send(to, &PeerMessage::Previews(previews));
        }
        previews.iter_mut().for_each(|preview| preview.signatures.fill(SPOILED));
        let (me, spoiled) = (self.me, PeerMessage::Previews(previews));
        to.shard.replicas().filter(|&id| id != me).for_each(|id| self.send(id, &spoiled));
    }

    /// Does what it likes with proofs on their way to a relay, or from one. Returns whether any are left.
    pub(super) fn mishandle(
        &mut self,
        finality: &mut Finality,
        proofs: &mut Vec<DecisionProof>,
    ) -> bool {
        match self.pick(&[Lie::WithholdProofs, Lie::SpoilProofs]) {
            Some(Lie::WithholdProofs) => proofs.retain(|_| self.rng.random()),
            // Only a false certificate gets past a relay that has no reason to be wary.
            Some(_) if self.rng.random_ratio(3, 4) => {
                finality.certified.certificate.signatures[0] = SPOILED;
            }
            Some(_) => proofs.iter_mut().for_each(|proof| proof.position ^= 1),
            None => {}
        }
        !proofs.is_empty()
    }

    /// Returns whether the replica may have them.
    pub(super) fn hear_frames(&mut self, frames: &[Frame]) -> bool {
        // What an accomplice has spoiled is left alone, or the two would echo each other for ever.
        let mut copies = frames.to_vec();
        copies.retain(|frame| frame.signature.0[32..] != SPOILED.0[32..]);
        if !copies.is_empty() && self.tells(Lie::SpoilRequests) {
            // The first half stays, by which a replica tells one frame from another.
            copies.iter_mut().for_each(|it| it.signature.0[32..].copy_from_slice(&SPOILED.0[32..]));
            self.send_to_shard(&PeerMessage::Frames(copies));
        }
        !self.tells(Lie::SwallowRequests)
    }
}

/// Makes the header agree with the forgery, so that only its certificate gives it away.
fn mend_root(Slice { delivery, proof }: &mut Slice, to: ReplicaId) {
    delivery.sent = delivery.end().saturating_add(proof.later.len() as u64);
    let digests = delivery.batches.iter().map(|batch| batch.digest());
    let link = digests.chain(proof.later.iter().copied()).fold(proof.link, StreamHead::extend);
    let head = StreamHead {
        sent: delivery.sent,
        link: StreamHead::seal(link, proof.blind),
        received: delivery.acknowledged,
    };
    let root = proof.path.root(head.leaf(), to.shard.0.into());
    proof.certified.header.streams = root.unwrap_or_default();
}

fn reverse(message: &mut Message) {
    match message {
        Message::Prepare { postings, .. } => postings.iter_mut().for_each(|p| p.amount.0 ^= 1),
        Message::Vote { refusal, .. } => *refusal = None,
        Message::Commit(ticket) => *message = Message::Abort(*ticket),
        Message::Abort(ticket) => *message = Message::Commit(*ticket),
        Message::Standing(vote) => vote.number += 1,
        Message::Heeded(number) => *number += 1,
        Message::Credit(credit) => credit.postings.iter_mut().for_each(|p| p.amount.0 ^= 1),
        Message::Draw { ticket, .. } => ticket.0 += 1,
        Message::Pledge(request) => *message = Message::Release(*request),
        Message::Release(request) => *message = Message::Pledge(*request),
        Message::Pausing(step) => {
            *step = match *step {
                Pausing::Pause { attempt, .. } | Pausing::Quiet(attempt) => Pausing::Go(attempt),
                Pausing::Flushed(it) | Pausing::Declined(it) | Pausing::Go(it) => {
                    Pausing::Quiet(it)
                }
                Pausing::Arrived(id) => Pausing::Arrived(CooperativeId(id.0 ^ 1)),
            }
        }
        Message::Part(part) => part.slot ^= 1,
        Message::Booked { booked_ms, .. } => *booked_ms = 0,
        Message::Heartbeat => *message = Message::Heeded(1),
    }
}
