//! Fetching blocks that this replica missed.

use std::{iter, sync::Arc, time::Duration};

use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use tallyport_archive::history::History;
use tallyport_protocol::{Block, Certificate, Digest, REPLICAS, SignatureBatch, decode};

use super::next_peer;
use crate::{
    admission::Account,
    chain::WORKING_DEPTH,
    chain::pending,
    messages::{PeerMessage, Post},
    node::{Done, Node},
    storage::recovery::Record,
};

/// How long a block may be missing before it is asked for. Usually it is on its way.
const GRACE: Duration = Duration::from_millis(15);

/// How long a peer has to answer before the next is asked. A late answer still counts.
const PATIENCE: Duration = Duration::from_millis(60);

/// An answer ends at the first certificate after this many bytes.
const ANSWER_BYTES: usize = 1 << 20;

/// If there is no certificate within this many, the asker is told to fetch a snapshot.
const MAX_ANSWER_BYTES: usize = 12 << 20;

/// The same, within this many blocks that have none. Each is proved by all the headers up to the
/// next certificate, so a liar that left certificates out could take memory by the square.
const MAX_UNCERTIFIED: usize = 128;

/// The most blocks in an answer. A liar's could otherwise have all the signatures that fit a frame.
const MAX_BLOCKS: usize = 2_048;

/// The most blocks that answer a question about one.
const MAX_PILED: usize = 64;

/// The most blocks that are asked for at once. A replica that returns to a pile lacks them all, and
/// each answer brings those below it too.
const MAX_WANTED: usize = 4;

/// A block, and its certificate if it has one of its own.
type FinalBlock = (Arc<Block>, Option<Certificate>);

#[derive(Default)]
pub(crate) struct Fetcher {
    /// Blocks that a quorum has vouched for and that are not here.
    missing: Vec<Digest>,
    /// When to ask next, while there is anything to ask.
    due: Option<Duration>,
    /// Who was asked last.
    peer: u8,
    /// Whose questions are being answered from the log. Each may have one at a time.
    answering: [bool; REPLICAS],
}

impl Node {
    /// Asks for what is missing, and returns when to ask again. A replica that does not vote yet
    /// hears nothing from the engine, so it asks all the time.
    pub(crate) fn fetch(&mut self, missing: Vec<Digest>) -> Option<Duration> {
        let (fetcher, now) = (&mut self.fetcher, self.clock.elapsed());
        fetcher.missing = missing;
        if fetcher.missing.is_empty() && self.consensus.is_voting() {
            fetcher.due = None;
        } else if *fetcher.due.get_or_insert(now + GRACE) <= now {
            (fetcher.peer, fetcher.due) = (next_peer(fetcher.peer, self.me), Some(now + PATIENCE));
            let wanted = match &fetcher.missing[..] {
                few if few.len() <= MAX_WANTED => few.to_vec(),
                many => many.sample(&mut self.rng, MAX_WANTED).copied().collect(),
            };
            let blocks = wanted.into_iter().map(PeerMessage::WantBlock);
            for question in blocks.chain([PeerMessage::WantChain(self.chain.tip().height)]) {
                self.post.to_peers([fetcher.peer], &question);
            }
        }
        fetcher.due
    }

    pub(crate) fn on_block(&mut self, block: Arc<Block>) {
        let (digest, parent) = (block.header.digest(), block.header.parent);
        if self.fetcher.missing.contains(&digest) && !self.chain.is_too_deep(&block) {
            self.chain.add_bare(block, None, self.clock.elapsed());
            if self.chain.candidate(&digest).is_some() {
                // It may be in the next frame.
                self.fetcher.missing.push(parent);
                self.fetcher.due = Some(Duration::ZERO);
            }
        }
    }

    pub(crate) fn on_chain(&mut self, peer: u8, blocks: Vec<FinalBlock>) {
        let height = self.chain.tip().height;
        let Some(((first, _), (last, Some(_)))) = blocks.first().zip(blocks.last()) else {
            return self.on_tip(peer, self.chain.tip().view);
        };
        let is_useful = first.header.height <= height + 1 && height < last.header.height;
        let uncertified = blocks.iter().filter(|(_, certificate)| certificate.is_none()).count();
        let is_bounded = blocks.len() <= MAX_BLOCKS && uncertified <= MAX_UNCERTIFIED;
        if !is_useful || !is_bounded || !self.is_final(&blocks) {
            return;
        }
        for (block, certificate) in blocks {
            if let Some(certificate) = certificate {
                self.look_for_lost_vote(block.header.view, &certificate);
                self.chain.add_certificate(block.header.view, block.header.digest(), certificate);
            }
            self.chain.add_bare(block, None, self.clock.elapsed());
        }
        self.fetcher.due = Some(Duration::ZERO);
    }

    /// Whether the blocks are a chain, whole, and every certificate among them true.
    fn is_final(&mut self, blocks: &[FinalBlock]) -> bool {
        let mut batch = SignatureBatch::default();
        let is_sound = |(block, certificate): &FinalBlock| {
            let vote = block.header.finalize_vote();
            vote.shard == self.me.shard
                && block.header.inputs == block.inputs.digest()
                && certificate.iter().all(|c| c.check(&self.network, &vote, &mut batch).is_ok())
        };
        blocks.iter().all(is_sound)
            && blocks.is_sorted_by(|(a, _), (b, _)| a.header.digest() == b.header.parent)
            && batch.verify(&mut self.rng)
    }

    /// A long block that nobody has vouched for could be a liar's own, sent only to be asked for.
    /// A correct peer wants only one that has a quorum's votes, so it can have that from the voters.
    ///
    /// Blocks pile up while none becomes final, and a peer that lacks one may lack them all. Those
    /// beyond the working depth are empty, so some of them follow unasked.
    pub(crate) fn on_want_block(&self, peer: u8, digest: Digest) {
        let deep = self.chain.tip().height + WORKING_DEPTH;
        let wanted = self.chain.short_or_vouched(&digest, ANSWER_BYTES);
        let lineage = iter::successors(wanted, |block| {
            let parent = self.chain.short_or_vouched(&block.header.parent, 0)?;
            (parent.header.height > deep).then_some(parent)
        });
        for block in lineage.take(MAX_PILED) {
            self.post.to_peers([peer], &PeerMessage::Block(block.clone()));
        }
    }

    pub(crate) fn on_want_chain(&mut self, peer: u8, after: u64) {
        if self.fetcher.answering[usize::from(peer)] {
            return;
        }
        let (mut bytes, mut uncertified, mut is_enough) = (0, 0, false);
        let wanted = self.chain.logged_after(after).map(|logged| {
            Vec::from_iter(logged.take(MAX_BLOCKS).map_while(|logged| {
                uncertified += usize::from(logged.certificate.is_none());
                let is_wanted = !is_enough
                    && bytes + logged.bytes <= MAX_ANSWER_BYTES
                    && uncertified <= MAX_UNCERTIFIED;
                bytes += logged.bytes + size_of::<Certificate>();
                is_enough = bytes >= ANSWER_BYTES && logged.certificate.is_some();
                is_wanted.then(|| logged.clone())
            }))
        });
        let mut wanted = wanted.unwrap_or_default();
        wanted.truncate(wanted.iter().rposition(|a| a.certificate.is_some()).map_or(0, |i| i + 1));
        if wanted.is_empty() && after < self.chain.tip().height {
            return say_pruned(&self.post, peer, &self.history);
        }

        self.fetcher.answering[usize::from(peer)] = true;
        let records = try_join_all(wanted.iter().map(|logged| self.log.read(logged.position)));
        let (post, history) = (self.post.clone(), self.history.clone());
        let answer = async move {
            // The asker decodes nothing that takes more memory than this.
            let mut room = pending::BYTES;
            let blocks = records.await?.into_iter().zip(wanted).map(|(bytes, logged)| {
                let Ok(Record::Block(block)) = decode(&bytes?) else { return None };
                room = room.checked_sub(pending::footprint(&block.inputs, &[], logged.bytes))?;
                Some((block, logged.certificate))
            });
            match blocks.collect() {
                Some(blocks) => post.to_peers([peer], &PeerMessage::Chain(blocks)),
                None => say_pruned(&post, peer, &history),
            }
            Ok(Done::Chain(peer))
        };
        self.answer_later(Account::Peer(peer), answer);
    }

    pub(crate) fn chain_answered(&mut self, peer: u8) {
        self.fetcher.answering[usize::from(peer)] = false;
    }

    /// Whether this replica knows, or must assume, that it lacks blocks.
    pub(crate) fn is_fetching(&self) -> bool {
        self.fetcher.due.is_some()
    }
}

/// Tells a peer that it needs a snapshot, and what it may jump over.
fn say_pruned(post: &Post, peer: u8, history: &History) {
    post.to_peers([peer], &PeerMessage::Custody(history.custody()));
    post.to_peers([peer], &PeerMessage::Pruned);
}
