//! Answers the engine's questions, each as soon as it can be answered.
//!
//! The engine orders digests, and a vote of its own says nothing about the block. These answers
//! give it meaning: this replica notarizes only a block that it has checked, executed and logged,
//! and finalizes only one that it has executed and logged.

mod ballots;
pub(crate) mod engine;
mod equivocation;
mod gate;
mod proposing;
mod trust;

use std::{mem, time::Duration};

use tallyport_protocol::{Digest, SignedVote, VoteKind, leaders};

pub(crate) use self::{ballots::Ballots, equivocation::Watch, trust::Trust};
use self::{
    engine::{Call, Engine, read_vote},
    gate::Gate,
    proposing::{Built, Turn},
};
use crate::{chain::Gap, messages::Channel, node::Node};

/// This replica's part in consensus.
#[derive(Default)]
pub(crate) struct Consensus {
    /// `None` until it is safe to vote.
    pub engine: Option<Engine>,
    /// The view that the engine is in.
    pub view: u64,
    /// The latest view that the engine has seen finalized.
    final_view: u64,
    /// Our turn to propose, once it has come.
    pub turn: Option<Turn>,
    /// The latest view for which we tried to build ahead of our turn, and what came of it.
    pub ahead: (u64, Option<Built>),
    questions: Vec<Question>,
    gate: Gate,
}

/// An open question of the engine's.
struct Question {
    call: Call,
    asked: Duration,
    /// The tip's height when it was last tried, and the ancestor that it lacked. A replica that
    /// returns to a pile of blocks is asked about each, and must not walk the pile for each in every turn.
    lacked: Option<(u64, Digest)>,
}

impl Consensus {
    pub fn start(&mut self, engine: Engine, final_view: u64) -> &mut Engine {
        *self = Self { view: final_view + 1, final_view, ..Self::default() };
        self.engine.insert(engine)
    }

    pub fn is_voting(&self) -> bool {
        self.engine.is_some()
    }
}

/// Why a question stays open.
enum Wait {
    /// For this block to be fetched.
    Block(Digest),
    /// For this time.
    Time(Duration),
    /// For anything else to happen.
    Event,
}

impl From<Gap> for Wait {
    fn from(gap: Gap) -> Self {
        match gap {
            Gap::Missing(digest) => Self::Block(digest),
            Gap::Forked => Self::Event,
        }
    }
}

impl Node {
    /// Takes what a peer's engine says to ours.
    pub(crate) fn on_engine_message(&mut self, peer: u8, channel: Channel, bytes: Vec<u8>) {
        let read = (channel == Channel::Votes).then(|| read_vote(self.me.shard, &bytes)).flatten();
        let own = read.filter(|&(signer, ..)| signer == peer);
        if let Some((_, vote, signature)) = own {
            self.note_vote(peer, SignedVote { vote, signature });
        }
        let Some(engine) = &mut self.consensus.engine else {
            if let Some(rejoin) = &mut self.rejoin {
                rejoin.overhear(peer, channel, bytes);
            }
            return;
        };
        let passed = match own {
            Some((_, vote, _)) => self.consensus.gate.pass(peer, &vote, bytes),
            None => vec![(peer, bytes)],
        };
        for (peer, bytes) in passed {
            let is_taken = engine.receive(peer, channel, bytes);
            self.setbacks.dropped("engine_not_listening", (!is_taken).into());
        }
    }

    /// Learns what it can from a vote that a peer has sent as its own, and that is not checked.
    fn note_vote(&mut self, peer: u8, signed @ SignedVote { vote, .. }: SignedVote) {
        self.timeouts.heard(peer, &vote, self.consensus.view, self.clock.elapsed());
        self.time_leader(peer, &vote);
        self.help_straggler(peer, &vote);
        self.watch_vote(peer, signed);
        if vote.kind == VoteKind::Nullify {
            self.trust.doubt(vote.view, &self.network, self.clock.elapsed(), &mut self.rng);
        }
    }

    pub(crate) fn on_call(&mut self, call: Call) {
        match call {
            Call::Vote { vote, bytes } => self.send_vote(vote, bytes),
            Call::Certificate { view, phase, bytes } => {
                self.consensus.gate.certified(view, phase);
                self.send_certificate(view, phase, bytes);
            }
            Call::Passed { view } => self.enter_view(view + 1),
            Call::Finalized { view, block, certificate } => {
                if let Some((arrived, _)) = self.chain.proposal(view) {
                    let leader = leaders::leader(self.me.shard, view);
                    let has_voted = self.ballots.has_just_voted(self.me.index, view);
                    self.pace.finalized(leader, self.clock.elapsed() - arrived, has_voted);
                }
                self.chain.add_certificate(view, block, *certificate);
                self.consensus.final_view = self.consensus.final_view.max(view);
                self.enter_view(view + 1);
            }
            call => {
                let asked = self.clock.elapsed();
                self.consensus.questions.push(Question { call, asked, lacked: None });
            }
        }
    }

    fn enter_view(&mut self, view: u64) {
        if view > self.consensus.view {
            let now = self.clock.elapsed();
            let took = now.saturating_sub(self.timeouts.entered);
            (self.consensus.view, self.timeouts.entered) = (view, now);
            self.pace.entered_view(view.saturating_sub(self.consensus.final_view), took);
        }
    }

    /// Answers what it can. Adds to `missing` the blocks that it needs for the rest, and returns
    /// when to try again at the latest.
    pub(crate) fn answer_engine(&mut self, missing: &mut Vec<Digest>) -> Option<Duration> {
        if !self.checkpoints.cover_the_state() {
            return None;
        }
        let (mut wake, height) = (None, self.chain.tip().height);
        for Question { call, asked, lacked } in mem::take(&mut self.consensus.questions) {
            let lacked = lacked.filter(|&(then, _)| then == height && !call.has_lapsed());
            let open = match lacked.and_then(|(_, digest)| self.chain.missing_from(digest)) {
                Some(digest) => Some((call, Wait::Block(digest))),
                None => self.answer(call, asked),
            };
            let Some((call, wait)) = open else { continue };
            let mut lacked = None;
            match wait {
                Wait::Block(digest) => {
                    lacked = Some((height, digest));
                    missing.extend((!missing.contains(&digest)).then_some(digest));
                }
                Wait::Time(time) => wake = Some(wake.unwrap_or(time).min(time)),
                Wait::Event => {}
            }
            self.consensus.questions.push(Question { call, asked, lacked });
        }
        wake
    }

    /// Gives the question back if it must wait.
    fn answer(&mut self, question: Call, asked: Duration) -> Option<(Call, Wait)> {
        match question {
            _ if question.has_lapsed() => {}
            Call::Propose { view, parent, reply } => match self.await_turn(view, parent, asked) {
                Ok(()) => self.consensus.turn = Some(Turn { view, parent, reply: Some(reply) }),
                Err(wait) => return Some((Call::Propose { view, parent, reply }, wait)),
            },
            Call::Verify { view, parent, block, reply } => match self.verify(view, parent, block) {
                Ok(verdict) => reply.send(verdict),
                Err(wait) => return Some((Call::Verify { view, parent, block, reply }, wait)),
            },
            Call::Certify { block, reply } => match self.chain.execute(block, Some(&self.log)) {
                Ok(_) => reply.send(true),
                Err(gap) => return Some((Call::Certify { block, reply }, gap.into())),
            },
            _ => {}
        }
        None
    }

    fn await_turn(&mut self, view: u64, parent: Digest, asked: Duration) -> Result<(), Wait> {
        self.chain.execute(parent, Some(&self.log))?;
        let time = self.proposal_time(parent, view).max(asked + self.proposer.delay(view));
        if time > self.clock.elapsed() { Err(Wait::Time(time)) } else { Ok(()) }
    }

    fn verify(&mut self, view: u64, parent: Digest, digest: Digest) -> Result<bool, Wait> {
        self.chain.execute(parent, Some(&self.log))?;
        let header = &self.chain.candidate(&digest).ok_or(Wait::Event)?.header;
        if (header.view, header.parent) != (view, parent) {
            return Ok(false);
        }
        let is_valid = self.validate(digest).ok_or(Wait::Event)?;
        if is_valid {
            self.chain.execute(digest, Some(&self.log))?;
        }
        Ok(is_valid)
    }

    /// A block whose date is not acceptable may yet become so, so it is not refused. One that
    /// is too deep waits likewise.
    pub(crate) fn validate(&mut self, digest: Digest) -> Option<bool> {
        let block = self.chain.candidate(&digest)?;
        let parent_ms = self.chain.on_branch(block.header.parent, |it| it.header().time_ms)?;
        if !self.accepts_date(parent_ms, block.header.time_ms) || self.chain.is_too_deep(block) {
            return None;
        }
        let overhear = |proofs: &[_]| self.relayer.overhear(proofs);
        self.chain.validate(digest, &self.tag_keys, &mut self.rng, overhear)
    }
}
