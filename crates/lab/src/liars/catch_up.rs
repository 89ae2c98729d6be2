//! The lies of a replica to a peer that is catching up.

use std::{mem, sync::Arc};

use rand::{RngExt, seq::IndexedRandom};
use tallyport_archive::segment::unpack;
use tallyport_protocol::{
    Block, BlockDecisions, Certificate, Certified, Digest, QUORUM, ReplicaId, Vote, VoteKind,
    wire::{Chunk, ChunkRequest},
};
use tallyport_replica::messages::PeerMessage;

use super::{Liar, Lie, outcomes};

/// How far ahead an inflated view is.
const INFLATION: u64 = 1 << 40;

/// What an endless snapshot claims to weigh: little enough to be believed.
const ENDLESS_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub(super) struct Memory {
    /// The true header of the endless snapshot.
    endless: Option<Certified>,
}

impl Liar {
    /// Returns whether the replica may hear it.
    pub(super) fn hear_pupil(&mut self, from: ReplicaId, message: PeerMessage) -> bool {
        let answer = match message {
            PeerMessage::Rejoin(_) => {
                self.inflate_votes(from);
                // It has not asked, so it hears this before it has heard from anyone honest.
                self.lure(from);
                None
            }
            PeerMessage::WantBlock(_) => return !self.tells(Lie::WithholdBlock),
            PeerMessage::WantChain(_) if self.tells(Lie::NothingNew) => {
                Some(PeerMessage::Chain(Vec::new()))
            }
            PeerMessage::WantChain(_) => return !self.lure(from),
            PeerMessage::WantChunk(request) => self.drip(request).map(Some).map(PeerMessage::Chunk),
            _ => None,
        };
        answer.inspect(|answer| self.send(from, answer)).is_none()
    }

    pub(super) fn send_lesson(&mut self, to: ReplicaId, mut message: PeerMessage) {
        match &mut message {
            PeerMessage::Chunk(Some(chunk)) => self.spoil_chunk(chunk),
            PeerMessage::Chain(blocks) => {
                if let Some((block, certificate)) = blocks.last_mut() {
                    self.inflate_block(block, certificate);
                }
            }
            PeerMessage::History(blocks) => self.rewrite_history(blocks),
            PeerMessage::PackedHistory(bytes) => {
                let blocks = unpack(&self.network, self.me.shard, mem::take(bytes));
                let mut blocks = blocks.expect("its own replica has packed them");
                self.rewrite_history(&mut blocks);
                message = PeerMessage::History(blocks);
            }
            _ => {}
        }
        self.send(to, &message);
    }

    /// A lie counts as told only if there was something for it to change.
    fn rewrite_history(&mut self, blocks: &mut [BlockDecisions]) {
        let lies = self.own(&[Lie::ReversedHistory, Lie::AlteredHistory]);
        let Some(&lie) = lies.choose(&mut self.rng) else { return };
        let mut is_changed = false;
        for BlockDecisions { decisions, entries, .. } in blocks {
            if lie == Lie::ReversedHistory {
                is_changed |= !decisions.is_empty();
                decisions.iter_mut().for_each(outcomes::reverse);
            } else {
                is_changed |= !entries.extracts.is_empty();
                entries.extracts.iter_mut().for_each(|one| one.movements[0].1.amount.0 += 1);
            }
        }
        if is_changed {
            self.count(lie);
        }
    }

    /// Invites a peer to fetch a snapshot, if this liar has a bad one to give.
    fn lure(&mut self, pupil: ReplicaId) -> bool {
        let has_bait = !self.own(&[Lie::FalseSnapshot, Lie::EndlessSnapshot]).is_empty();
        if has_bait {
            self.send(pupil, &PeerMessage::Pruned);
        }
        has_bait
    }

    pub(super) fn spoil_chunk(&mut self, chunk: &mut Chunk) {
        if chunk.offset != 0 || chunk.bytes.is_empty() {
            return;
        }
        match self.pick(&[Lie::FalseSnapshot, Lie::EndlessSnapshot]) {
            Some(Lie::FalseSnapshot) => {
                let at = self.rng.random_range(0..chunk.bytes.len());
                chunk.bytes[at] ^= self.rng.random_range(1..=u8::MAX);
            }
            Some(_) => {
                self.catch_up.endless = Some(chunk.certified.clone());
                chunk.total_bytes = ENDLESS_BYTES;
            }
            None => {}
        }
    }

    /// One more byte of the endless snapshot, if that is what is asked for.
    pub(super) fn drip(&self, request: ChunkRequest) -> Option<Box<Chunk>> {
        let ChunkRequest::Continue { height, offset } = request else { return None };
        let certified = self.catch_up.endless.clone().filter(|c| c.header.height == height)?;
        Some(Box::new(Chunk { certified, total_bytes: ENDLESS_BYTES, offset, bytes: vec![0] }))
    }

    fn inflate_votes(&mut self, pupil: ReplicaId) {
        if self.tells(Lie::InflatedView) {
            let (shard, view) = (self.me.shard, self.voter.view + INFLATION);
            let (parent_view, block) = (view - 1, Digest(self.rng.random()));
            for kind in [VoteKind::Nullify, VoteKind::Finalize { parent_view, block }] {
                self.send(pupil, &self.signed(&Vote { shard, zero: 0, view, kind }));
            }
        }
    }

    /// Moves a final block to a far later view, and signs for the whole quorum.
    fn inflate_block(&mut self, block: &mut Arc<Block>, certificate: &mut Option<Certificate>) {
        if let Some(certificate) = certificate
            && self.tells(Lie::InflatedView)
        {
            let header = &mut Arc::make_mut(block).header;
            header.view += INFLATION;
            let signature = self.key.sign(&header.finalize_vote().digest(&self.network));
            certificate.signatures = [signature; QUORUM];
        }
    }
}
