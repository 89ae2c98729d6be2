//! The replica's six peers, played as a shard that has work for every block.
//!
//! Only four of them vote to finalize or to nullify, so no block is final without the replica.

use std::{sync::Arc, time::Duration};

use tallyport_ledger::{Draft, Ledger};
use tallyport_net::{Clock, Event, Peer};
use tallyport_protocol::{
    AccountChange, AccountId, Action, Block, CooperativeId, Header, Inputs, QUORUM, REPLICAS,
    Request, RequestId, SignedRequest, Verified, Vote, VoteKind, encode, leaders,
};
use tallyport_replica::{
    Plan,
    messages::{Channel, PeerMessage, read_vote, write_vote},
};
use tokio::time::sleep;

use crate::stage::{ME, Stage};

pub struct Shard {
    pub stage: Stage,
    ledger: Ledger,
    view: u64,
    /// The replica's latest plan, which may have come early.
    plan: Option<Arc<Plan>>,
}

impl Shard {
    /// Gives the replica a final block with its nonce, after which it votes.
    pub async fn join(mut stage: Stage) -> Self {
        let nonce = stage.hear(|message| match message {
            PeerMessage::Rejoin(nonce) => Some(nonce),
            _ => None,
        });
        let inputs = Inputs { nonces: vec![nonce.await], ..work() };
        let mut shard = Self { ledger: stage.genesis(), stage, view: 1, plan: None };
        shard.ledger.finalize(shard.execute(shard.stage.clock.unix_ms(), &inputs));
        let header = shard.ledger.header().clone();
        let certificate = shard.stage.certify(header.clone()).certificate;
        let block = Arc::new(Block { header, inputs });
        // A peer that has not answered the nonce is taken for gone.
        (1..REPLICAS as u8).for_each(|peer| shard.stage.say(peer, &PeerMessage::Tip(1)));
        shard.stage.say(1, &PeerMessage::Chain(vec![(block, Some(certificate))]));
        shard
    }

    /// Plays the next view, and returns its block unless the replica gave up on it. The peers'
    /// finalize votes come `round_trip` after the replica's, and meanwhile the shard goes on.
    pub async fn play_view(&mut self, round_trip: Duration) -> Option<Header> {
        self.view += 1;
        let draft = match leaders::leader(ME.shard, self.view) {
            leader if leader == ME.index => self.follow().await,
            leader => self.lead(leader).await,
        };
        let mut vote = self.own_vote(|_| true).await;
        if matches!(vote.kind, VoteKind::Notarize { .. }) {
            self.second(vote, Duration::ZERO);
            vote = self.own_vote(|next| *next != vote).await;
        }
        if vote.kind == VoteKind::Nullify {
            self.second(vote, Duration::ZERO);
            return None;
        }
        self.second(vote, round_trip);
        self.ledger.finalize(draft);
        Some(self.ledger.header().clone())
    }

    /// Proposes at the next whole interval, which is this shard's slot.
    async fn lead(&mut self, leader: u8) -> Draft {
        let interval_ms = u64::from(self.stage.network.timing().block_interval_ms);
        let due_ms = (self.ledger.header().time_ms + interval_ms / 2).next_multiple_of(interval_ms);
        sleep(Duration::from_millis(due_ms.saturating_sub(self.stage.clock.unix_ms()))).await;
        let draft = self.execute(self.stage.clock.unix_ms(), &work());
        let header = draft.header().clone();
        let kind = VoteKind::Notarize { parent_view: header.parent_view, block: header.digest() };
        let vote = self.signed(leader, Vote { kind, ..header.finalize_vote() });
        let proposal = PeerMessage::proposal(Block { header, inputs: work() }, Vec::new());
        proposal.iter().chain([&vote]).for_each(|message| self.stage.say(leader, message));
        draft
    }

    /// Executes the replica's plan for this view.
    async fn follow(&mut self) -> Draft {
        let wanted = (self.view, self.ledger.header().digest());
        let pick = |message| match message {
            PeerMessage::Plan(plan) if (plan.view, plan.parent) == wanted => Some(plan),
            _ => None,
        };
        let plan = match self.plan.take().map(PeerMessage::Plan).and_then(pick) {
            Some(early) => early,
            None => self.stage.hear(pick).await,
        };
        self.execute(plan.time_ms, &plan.inputs)
    }

    fn execute(&self, time_ms: u64, inputs: &Inputs) -> Draft {
        self.ledger.settled().execute(self.view, time_ms, Verified::vouched_by_quorum(inputs))
    }

    /// The peers are out of time whenever the replica says that it is.
    async fn own_vote(&mut self, is_new: impl Fn(&Vote) -> bool) -> Vote {
        let view = self.view;
        loop {
            match self.stage.hear(Some).await {
                PeerMessage::Engine(Channel::Votes, bytes) => {
                    let (_, vote, _) = read_vote(ME.shard, &bytes).unwrap();
                    if vote.view == view && is_new(&vote) {
                        return vote;
                    }
                }
                PeerMessage::Plan(plan) => self.plan = Some(plan),
                said @ PeerMessage::Waiting(it) if it.is_out_of_time => {
                    (1..QUORUM as u8).for_each(|peer| self.stage.say(peer, &said));
                }
                _ => {}
            }
        }
    }

    /// Has four peers cast the same vote as the replica. All six vote to notarize, since a peer that
    /// is never heard would lose its turn.
    fn second(&self, vote: Vote, delay: Duration) {
        let voters = if matches!(vote.kind, VoteKind::Notarize { .. }) { REPLICAS } else { QUORUM };
        let frames = Vec::from_iter((1..voters as u8).map(|peer| {
            let from = Peer::Replica(ME.shard.replica(peer));
            Event::Frame(from, encode(&self.signed(peer, vote)).into())
        }));
        let events = self.stage.events.clone();
        tokio::spawn(async move {
            sleep(delay).await;
            frames.into_iter().for_each(|frame| events.try_send(frame).unwrap());
        });
    }

    fn signed(&self, peer: u8, vote: Vote) -> PeerMessage {
        let Stage { keyring, network, .. } = &self.stage;
        let signature = keyring.replicas[usize::from(peer)].sign(&vote.digest(network));
        PeerMessage::Engine(Channel::Votes, write_vote(peer, &vote, signature))
    }
}

/// The least work that keeps blocks coming at their shortest interval.
fn work() -> Inputs {
    let action = Action::Account(AccountId::new(1, 0), AccountChange::Open);
    let preview = |id| {
        SignedRequest::from(Request::new(CooperativeId(1), RequestId([id; 16]), 0, action.clone()))
    };
    Inputs { previews: (0..8).map(preview).collect(), ..Inputs::default() }
}
