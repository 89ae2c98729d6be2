//! Refilling history from peers, in the background, newest first.
//!
//! Every header counts the decisions so far, so a replica knows exactly which ones it lacks.
//!
//! The refill may well end at a gap that peers have dropped too. Once all have been asked and
//! four have had nothing for it, ids of that age are called too old. It is still asked for.
//!
//! The gap's blocks do not tell that age by themselves: another shard admits its ids by its own
//! time, which can be far ahead. So peers say how far what they dropped reaches, and the replica
//! believes as much as more than f of them say.

use std::{cell::LazyCell, collections::BTreeSet, ops::Range, time::Duration};

use tallyport_ledger::Admission;
use tallyport_protocol::{
    BlockDecisions, FAULTS, QUORUM, REPLICAS, RequestId, RequestKey, SignatureBatch,
};

use super::next_peer;
use crate::{
    messages::PeerMessage,
    meters::Asker,
    node::{Done, Node},
};

/// The size of an answer, which is checked between two blocks.
const ANSWER_BYTES: usize = 256 << 10;

/// Twice the headers that fit an answer. A liar could pad true proofs with ever later ones, and so
/// fill the history.
const MAX_ANCESTORS: usize = 2_048;

/// How long after a question without a useful answer the next is asked.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Refill {
    /// What was asked last, unless it has been answered.
    asked: Option<Range<u64>>,
    peer: u8,
    due: Duration,
    search: Search,
    /// Whose questions are being answered. Each may have one at a time.
    answering: [bool; REPLICAS],
}

/// The search for one gap.
#[derive(Default)]
struct Search {
    gap_end: u64,
    questions: usize,
    /// For each peer that has had nothing for it, until when it says that history was dropped.
    barren: [Option<u64>; REPLICAS],
}

impl Refill {
    fn count_question(&mut self, gap_end: u64) {
        if self.search.gap_end != gap_end {
            self.search = Search { gap_end, ..Search::default() };
        }
        self.search.questions += 1;
    }

    /// In the first round, the next peer is asked at once.
    fn had_nothing(&mut self, peer: u8, dropped_until_ms: u64) {
        self.search.barren[usize::from(peer)] = Some(dropped_until_ms);
        if self.search.questions < REPLICAS {
            self.due = Duration::ZERO;
        }
    }

    /// Where the gap ends that no peer is expected to fill, if there is one.
    pub fn hopeless_end(&self) -> Option<u64> {
        let Search { gap_end, questions, barren } = self.search;
        (questions >= REPLICAS && barren.iter().flatten().count() >= QUORUM - 1).then_some(gap_end)
    }

    /// A block time up to which some correct peer knows that history was dropped.
    fn dropped_until_ms(&self) -> u64 {
        let mut claims = self.search.barren;
        claims.sort_unstable();
        claims[REPLICAS - 1 - FAULTS].unwrap_or(0)
    }
}

impl Node {
    /// Those of these ids on which a decision, if history has none now, is not worth waiting for.
    pub(crate) fn too_old(&self, keys: &[RequestKey]) -> Vec<RequestKey> {
        let tip = self.chain.tip();
        let gap = self.history.missing(tip.decided);
        let lost = gap.as_ref().filter(|gap| self.refill.hopeless_end() == Some(gap.end));
        let lost_until_ms = lost.map(|gap| {
            let gap_ended_ms = self.history.time_after(gap.end).unwrap_or(tip.time_ms);
            gap_ended_ms.max(self.refill.dropped_until_ms())
        });
        let lead_ms = u64::from(self.network.rules().id_lead_ms);
        let is_refilled = gap.is_none() || lost.is_some();
        let is_beyond_history = |id: RequestId| {
            self.history.too_old(id)
                || lost_until_ms
                    .is_some_and(|until_ms| id.time_ms() <= until_ms.saturating_add(lead_ms))
        };
        let settled = self.chain.ledger().settled();
        let undecided = LazyCell::new(|| BTreeSet::from_iter(settled.undecided()));
        let is_awaited = |key: &RequestKey| settled.may_be_held_up(*key) || undecided.contains(key);
        let is_too_old = |key: &RequestKey| match settled.admission(*key, 0) {
            Some(Admission::Fresh | Admission::Premature) => false,
            Some(Admission::Forgotten) if is_refilled => !is_awaited(key),
            _ => is_beyond_history(key.id) && !is_awaited(key),
        };
        keys.iter().copied().filter(is_too_old).collect()
    }

    pub(crate) fn refill_history(&mut self) {
        let (refill, now) = (&mut self.refill, self.clock.elapsed());
        if now < refill.due || !self.consensus.is_voting() {
            return;
        }
        (refill.asked, refill.due) =
            (self.history.missing(self.chain.tip().decided), now + PATIENCE);
        if let Some(gap) = refill.asked.clone() {
            refill.count_question(gap.end);
            refill.peer = next_peer(refill.peer, self.me);
            self.post.to_peers([refill.peer], &PeerMessage::WantHistory(gap.start, gap.end));
        }
    }

    pub(crate) fn on_history(&mut self, peer: u8, mut blocks: Vec<BlockDecisions>) {
        let Some(gap) = self.refill.asked.take_if(|_| peer == self.refill.peer) else { return };
        blocks.retain(|block| {
            !block.decisions.is_empty()
                && (gap.start + 1..=gap.end).contains(&block.finality.header().decided)
        });
        if blocks.is_empty() {
            return self.refill.had_nothing(peer, 0);
        }
        let mut batch = SignatureBatch::default();
        let is_sound =
            |block: &BlockDecisions| block.check(&self.network, self.me.shard, &mut batch).is_ok();
        let ancestors: usize = blocks.iter().map(|block| block.finality.ancestors.len()).sum();
        if ancestors <= MAX_ANCESTORS && blocks.iter().all(is_sound) && batch.verify(&mut self.rng)
        {
            blocks.into_iter().for_each(|block| self.history.record(block));
            self.refill.due = Duration::ZERO;
        }
    }

    pub(crate) fn on_no_history(&mut self, peer: u8, dropped_until_ms: u64) {
        if self.refill.asked.take_if(|_| peer == self.refill.peer).is_some() {
            self.refill.had_nothing(peer, dropped_until_ms);
        }
    }

    pub(crate) fn on_want_history(&mut self, peer: u8, wanted: Range<u64>) {
        if wanted.is_empty()
            || std::mem::replace(&mut self.refill.answering[usize::from(peer)], true)
        {
            return;
        }
        let (blocks, post) = (self.history.fetch(wanted, ANSWER_BYTES), self.post.clone());
        let dropped_until_ms = self.history.dropped_until_ms().max(self.refill.dropped_until_ms());
        let answer = async move {
            let answer = match blocks.await? {
                blocks if blocks.is_empty() => PeerMessage::NoHistory(dropped_until_ms),
                blocks => PeerMessage::History(blocks),
            };
            post.to_peers([peer], &answer);
            Ok(Done::History(peer))
        };
        self.answer_later(Some(Asker::Peer(peer)), answer);
    }

    pub(crate) fn history_answered(&mut self, peer: u8) {
        self.refill.answering[usize::from(peer)] = false;
    }
}
