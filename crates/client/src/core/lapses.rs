//! Collecting the proof that attempts have lapsed, for the calls that have made their last.
//!
//! One question covers all that a cooperative has given up on in a [`GATHERING`], and goes to all of home.
//! A call ends when five replicas have signed that its id is unused. Liars may call any id used, so
//! each id takes whichever five agree on it. A call whose id is used goes on waiting for its decision.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use tallyport_protocol::{
    CooperativeId, Lapse, LapseAnswer, LapseQuestion, Network, ProofError, QUORUM, ReplicaId,
    ShardId,
    wire::{Serial, ToReplica},
};

use super::{outbox::Outbox, wait::WaitId};
use crate::clock::{Moment, round_up};

const GATHERING: Duration = Duration::from_millis(250);

/// How often a replica that has not answered is asked. It may have been away, or had no room for the question.
const ROUND: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub struct Lapses {
    /// The calls that have yet to be asked about, each with the deadline of its last attempt.
    gathered: BTreeMap<(CooperativeId, ShardId), Vec<(WaitId, u64)>>,
    gathered_until: Option<Moment>,
    open: BTreeMap<Serial, Inquiry>,
    /// When each is asked next, the earliest first.
    rounds: VecDeque<(Moment, Serial)>,
    last_serial: Serial,
}

struct Inquiry {
    question: LapseQuestion,
    /// The calls that have not lapsed yet, each with the place of its id in the question.
    calls: Vec<(usize, WaitId)>,
    /// By the replica's index.
    answers: BTreeMap<u8, LapseAnswer>,
    /// The epoch that began the term whose keys have signed those.
    term_epoch: u32,
}

impl Lapses {
    /// Takes a call that will make no attempt after the one with this deadline.
    pub fn add(&mut self, now: Moment, home: ShardId, id: WaitId, until_ms: u64) {
        self.gathered.entry((id.0.submitter, home)).or_default().push((id, until_ms));
        self.gathered_until.get_or_insert(round_up(now, GATHERING));
    }

    pub fn next_due(&self) -> Option<Moment> {
        let round = self.rounds.front().filter(|_| !self.open.is_empty());
        round.map(|&(due, _)| due).into_iter().chain(self.gathered_until).min()
    }

    /// Asks what is due. A call `is_open` until home has decided its id.
    pub fn tick(&mut self, now: Moment, is_open: impl Fn(WaitId) -> bool, outbox: &mut Outbox) {
        if self.gathered_until.take_if(|until| *until <= now).is_some() {
            for ((submitter, home), calls) in mem::take(&mut self.gathered) {
                for some in calls.chunks(LapseQuestion::MAX_IDS) {
                    self.last_serial += 1;
                    self.open.insert(self.last_serial, Inquiry::new(submitter, home, some));
                    self.rounds.push_front((now, self.last_serial));
                }
            }
        }
        while let Some((_, serial)) = self.rounds.pop_front_if(|(due, _)| *due <= now) {
            let inquiry = self.open.get(&serial);
            let Some(Inquiry { question, answers, calls, .. }) =
                inquiry.filter(|it| it.calls.iter().any(|&(_, id)| is_open(id)))
            else {
                self.open.remove(&serial);
                continue;
            };
            let message = ToReplica::AskLapse(serial, question.clone());
            let silent = question.home.replicas().filter(|it| !answers.contains_key(&it.index));
            silent.for_each(|replica| outbox.send(replica, &message));
            // Whoever calls an id used sends its decision too, but that may have been lost.
            // It may be the only one, if the id was used between the others' answers and its own.
            for &(place, (key, _)) in calls.iter().filter(|&&(_, id)| is_open(id)) {
                let knowing = answers.iter().filter(|(_, it)| !it.unused.contains(place));
                knowing.for_each(|(&index, _)| outbox.lookup(question.home.replica(index), key));
            }
            self.rounds.push_back((now + ROUND, serial));
        }
    }

    /// Takes one replica's answer, and returns the calls that have lapsed by it.
    pub fn answered(
        &mut self,
        network: &Network,
        from: ReplicaId,
        serial: Serial,
        answer: LapseAnswer,
    ) -> Result<Vec<(WaitId, Arc<Lapse>)>, ProofError> {
        let is_awaited = |it: &&mut Inquiry| {
            it.question.home == from.shard && !it.answers.contains_key(&from.index)
        };
        let Some(inquiry) = self.open.get_mut(&serial).filter(is_awaited) else {
            return Ok(Vec::new());
        };
        let digest = inquiry.question.digest(network, &answer.unused);
        if !network.replica(from).is_some_and(|it| it.key.signed(&digest, &answer.signature)) {
            return Err(ProofError::Signature);
        }
        let term_epoch = network.term_epoch(from.shard);
        if mem::replace(&mut inquiry.term_epoch, term_epoch) != term_epoch {
            inquiry.answers.clear();
        }
        inquiry.answers.insert(from.index, answer);
        let lapsed = inquiry.take_lapsed(network.epoch());
        if inquiry.calls.is_empty() {
            self.open.remove(&serial);
        }
        Ok(lapsed)
    }
}

impl Inquiry {
    fn new(submitter: CooperativeId, home: ShardId, calls: &[(WaitId, u64)]) -> Self {
        let until_ms = calls.iter().map(|&(_, until_ms)| until_ms).max().unwrap_or(0);
        let ids = calls.iter().map(|((key, _), _)| key.id).collect();
        let calls = calls.iter().map(|&(id, _)| id).enumerate().collect();
        Self {
            question: LapseQuestion { submitter, home, until_ms, ids },
            calls,
            answers: BTreeMap::new(),
            term_epoch: 0,
        }
    }

    /// Takes out the calls whose ids a quorum calls unused. Those with the same signers share their proof.
    fn take_lapsed(&mut self, epoch: u32) -> Vec<(WaitId, Arc<Lapse>)> {
        let (mut lapsed, mut proofs) = (Vec::new(), BTreeMap::<u8, Arc<Lapse>>::new());
        self.calls.retain(|&(place, id)| {
            let agreeing =
                self.answers.iter().filter(|(_, it)| it.unused.contains(place)).take(QUORUM);
            let signers: u8 = agreeing.clone().map(|(index, _)| 1 << index).sum();
            if (signers.count_ones() as usize) < QUORUM {
                return true;
            }
            let proof = proofs.entry(signers).or_insert_with(|| {
                let answers = Vec::from_iter(agreeing.map(|(_, &answer)| answer));
                let answers = answers.try_into().expect("they are a quorum");
                Lapse { question: self.question.clone(), epoch, signers, answers }.into()
            });
            lapsed.push((id, proof.clone()));
            false
        });
        lapsed
    }
}
