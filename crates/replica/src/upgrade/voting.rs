//! Rejoining format 1's run of Simplex, and voting for repeats.
//!
//! No block can carry a nonce any more, so a replica votes only if it [trusts its log](crate::sync).
//! A repeat needs no execution, so the replica needs no block for that, only certificates:
//!
//! - It has heard four peers, and the others and [the witnesses](super::hearing) have had time. It votes above the latest final block that any has shown.
//! - No peer has shown a certificate with a vote of its own that its log has lost.
//!
//! It takes any notarized block as certified, since three correct replicas have that block on disk.

use std::{
    future::{pending, poll_fn},
    sync::Arc,
    time::Duration,
};

use rand::CryptoRng;
use tallyport_protocol::{Certificate, Certified, REPLICAS, Vote};

use crate::{
    Signer,
    chain::Floor,
    consensus::engine::{Call, Engine, Setup},
    host::Host,
    messages::{
        Channel, PeerMessage, Post,
        upgrade::{Ending, Message},
    },
    storage::{
        Journal,
        format_1::{OldChain, disk::LoggedVotes, handover::is_certified},
    },
    votes::wire::write_finalization,
};

/// The first views last so many leader timeouts.
const FIRST_TIMEOUTS: u32 = 2;

/// The time for a view doubles with each rotation that has not ended format 1, but only so often.
const MAX_DOUBLINGS: u32 = 5;

pub(super) struct Voting {
    stage: Stage,
    post: Post,
    /// What no peer's engine has sent is given in this replica's name, which no liar can have muted.
    own_index: u8,
    votes: LoggedVotes,
    first_timeout: Duration,
    /// The view that the engine is in, and when it entered that, or last gave up on it.
    view: (u64, Duration),
    views_entered: u32,
}

enum Stage {
    Rejoining(Box<Setup>),
    Voting(Box<Engine>),
    /// Format 1 is over, or this replica may not vote in it.
    Out,
}

impl Voting {
    /// Without a signer, the replica never votes.
    pub fn new(
        host: &Host,
        post: &Post,
        signer: Option<Arc<dyn Signer>>,
        journal: Journal,
        votes: LoggedVotes,
    ) -> Self {
        let (network, me, clock) = (host.network.clone(), host.me, host.clock.clone());
        let leader_timeout = Duration::from_millis(network.timing().leader_timeout_ms.into());
        let setup = |signer| Setup {
            network: network.latest().clone(),
            me,
            signer,
            clock,
            post: post.clone(),
            wrap,
            journal,
        };
        Self {
            stage: signer.map(setup).map_or(Stage::Out, |setup| Stage::Rejoining(setup.into())),
            post: post.clone(),
            own_index: me.index,
            votes,
            first_timeout: leader_timeout * FIRST_TIMEOUTS,
            view: (0, Duration::ZERO),
            views_entered: 0,
        }
    }

    pub fn latest_vote_of(&self, peer: u8) -> Option<(Vote, Certificate)> {
        self.votes.signed[usize::from(peer)].clone()
    }

    /// Takes what a peer says that this replica has signed. Returns its view if the log has lost that
    /// vote, and then this replica casts no more.
    #[must_use]
    pub fn find_lost_vote(
        &mut self,
        Host { network, me, .. }: &Host,
        shown: Option<(Vote, Certificate)>,
        rng: &mut impl CryptoRng,
    ) -> Option<u64> {
        let (vote, certificate) = shown.filter(|_| matches!(self.stage, Stage::Rejoining(..)))?;
        let is_lost = (vote.shard == me.shard && vote.view > self.votes.latest_view)
            && certificate.signed().any(|(index, _)| index == me.index)
            && is_certified(network, &vote, &certificate, rng);
        is_lost.then(|| self.stop()).and(Some(vote.view))
    }

    pub fn stop(&mut self) {
        self.stage = Stage::Out;
    }

    /// The engine's next question or report, for [`Self::on_call`].
    pub async fn next_call(&mut self) -> Call {
        let Stage::Voting(engine) = &mut self.stage else { return pending().await };
        poll_fn(|context| engine.poll_call(context)).await
    }

    /// Starts the engine once that is safe, and gives up on a view whose time is over.
    pub fn tick(
        &mut self,
        has_waited: bool,
        latest: Option<&Certified>,
        chain: &OldChain,
        now: Duration,
    ) {
        match &mut self.stage {
            Stage::Rejoining(setup) if has_waited => {
                // The log need not have the votes from before a block that it calls final.
                if self.votes.final_view <= latest.map_or(0, |it| it.header.view) {
                    let genesis = Floor::Genesis { view: 0, block: chain.tip().digest() };
                    let floor = latest.map_or(genesis, |it| Floor::Final(it.clone().into()));
                    let engine = Engine::start(Setup::clone(setup), floor).into();
                    (self.stage, self.view.1) = (Stage::Voting(engine), now);
                }
            }
            Stage::Voting(engine) => {
                engine.retry(now);
                let doublings = (self.views_entered / REPLICAS as u32).min(MAX_DOUBLINGS);
                if self.view.1 + self.first_timeout * (1 << doublings) <= now
                    && !engine.is_saving_vote()
                {
                    engine.give_up();
                    self.view.1 = now;
                }
            }
            Stage::Rejoining(..) | Stage::Out => {}
        }
    }

    pub fn receive(&mut self, peer: u8, channel: Channel, bytes: Vec<u8>) {
        if let Stage::Voting(engine) = &mut self.stage {
            engine.receive(peer, channel, &bytes);
        }
    }

    /// Tells the engine of a verified certificate.
    pub fn show_final(&mut self, Certified { header, certificate }: &Certified) {
        self.receive(
            self.own_index,
            Channel::Certificates,
            write_finalization(header, certificate),
        );
    }

    /// Answers the engine. Returns what a finalization proves, if its block is here. Three correct
    /// replicas have each notarized block, so every quorum has one that can tell a repeat.
    /// That one also refuses a repeat of a block before `seen_view`, which another shard knows to be final.
    pub fn on_call(
        &mut self,
        call: Call,
        chain: &OldChain,
        seen_view: u64,
        now: Duration,
    ) -> (Option<Certified>, Option<Ending>) {
        let Stage::Voting(engine) = &mut self.stage else { return (None, None) };
        match call {
            Call::Propose { parent, .. } | Call::Verify { parent, .. }
                if chain.header(parent).is_some_and(|it| it.view < seen_view) => {}
            Call::Propose { view, parent } => engine.notarize(view, parent),
            Call::Verify { view, parent, block } if block == parent => engine.notarize(view, block),
            Call::Certify { view, .. } => engine.certify(view),
            Call::Vote { bytes, .. } => self.post.to_shard(&wrap(Channel::Votes, bytes)),
            Call::Certificate { bytes, .. } => {
                self.post.to_shard(&wrap(Channel::Certificates, bytes))
            }
            Call::Verify { .. } | Call::Notarized(_) => {}
            Call::Passed { view } => self.enter(view + 1, now),
            Call::Finalized { view, parent_view, block, certificate } => {
                self.enter(view + 1, now);
                return match (chain.header(block).cloned(), *certificate) {
                    (Some(last), certificate) if last.view < view => {
                        (None, Some(Ending { last, view, parent_view, certificate }))
                    }
                    (header, certificate) => {
                        (header.map(|header| Certified { header, certificate }), None)
                    }
                };
            }
        }
        (None, None)
    }

    fn enter(&mut self, view: u64, now: Duration) {
        if view > self.view.0 {
            (self.view, self.views_entered) = ((view, now), self.views_entered.saturating_add(1));
        }
    }
}

fn wrap(channel: Channel, bytes: Vec<u8>) -> PeerMessage {
    Message::Engine(channel, bytes).into()
}
