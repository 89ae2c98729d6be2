//! Catching peers that equivocate.
//!
//! The votes of the latest views are kept as they came, and signatures are checked only when two of
//! one peer's differ. A leader can avoid that by showing each peer just one of its blocks. But the
//! peers then vote for different blocks, so whoever sees such a vote shows its sender the leader's
//! vote that it holds itself. If one of the blocks wins, nobody need hear the others' votes, so
//! whoever was shown another then shows everyone.

use std::collections::BTreeMap;

use tallyport_protocol::{
    Certified, Equivocation, Header, Network, REPLICAS, ReplicaId, SignedVote, VoteKind, leaders,
};

use super::{Consensus, Context};
use crate::{
    host::Host,
    messages::{Envelope, PeerMessage},
    votes::Phase,
};

/// Votes are kept for this many views either side of the present one.
const VIEWS: u64 = 16;

#[derive(Default)]
pub(super) struct Watch {
    /// By view, then signer, then [`Phase`].
    votes: BTreeMap<u64, Box<[[Option<SignedVote>; 3]; REPLICAS]>>,
    /// The first proof against each peer.
    caught: BTreeMap<ReplicaId, Equivocation>,
}

impl Watch {
    /// Holds a vote, from whomever it came, against those that its signer has sent here.
    fn compare(&mut self, network: &Network, replica: ReplicaId, signed: SignedVote) {
        let view = self.votes.get(&signed.vote.view);
        let its = view.and_then(|all| all.get(usize::from(replica.index)));
        for &held in its.into_iter().flatten().flatten() {
            let proof = Equivocation { replica, votes: [held, signed] };
            if !self.caught.contains_key(&replica) && proof.verify(network).is_ok() {
                tracing::warn!(%replica, view = proof.view(), "a replica equivocated");
                self.caught.insert(replica, proof);
            }
        }
    }

    /// Does the same with the votes in a certificate, which only their view's leader was sent, and
    /// keeps them: what contradicts one may come later.
    fn compare_all(&mut self, network: &Network, Certified { header, certificate }: &Certified) {
        let vote = header.finalize_vote();
        self.forget_before(vote.view.saturating_sub(VIEWS));
        for (index, &signature) in certificate.signed() {
            let (replica, signed) = (header.shard.replica(index), SignedVote { vote, signature });
            self.compare(network, replica, signed);
            self.keep(network, replica, signed);
        }
    }

    /// Keeps a vote that its signer sent, unless it has one of that kind that is truly signed.
    fn keep(&mut self, network: &Network, replica: ReplicaId, signed: SignedVote) -> bool {
        let its = &mut self.votes.entry(signed.vote.view).or_default()[usize::from(replica.index)];
        let place = &mut its[Phase::of(&signed.vote) as usize];
        let stays = |held: &SignedVote| *held == signed || held.is_by(network, replica);
        let is_new = !place.as_ref().is_some_and(stays);
        if is_new {
            *place = Some(signed);
        }
        is_new
    }

    /// A seat's new holder does not answer for the old one.
    pub fn forget_retired(&mut self, network: &Network) {
        self.caught.retain(|_, proof| proof.is_of_holder(network));
    }

    fn forget_before(&mut self, view: u64) {
        while let Some(oldest) = self.votes.first_entry().filter(|entry| *entry.key() < view) {
            oldest.remove();
        }
    }

    /// The leader's vote for its block, and those who voted for another.
    fn dissent(&self, view: u64, leader: u8) -> Option<(SignedVote, impl Iterator<Item = u8>)> {
        let all = self.votes.get(&view)?.each_ref().map(|its| &its[Phase::Notarize as usize]);
        let led = (*all[usize::from(leader)])?;
        let differs = move |other: &Option<SignedVote>| other.is_some_and(|it| it.vote != led.vote);
        Some((led, (0..).zip(all).filter(move |(_, other)| differs(other)).map(|(index, _)| index)))
    }
}

impl Consensus {
    /// The first proof against each peer that has equivocated.
    pub fn caught(&self) -> Vec<Equivocation> {
        self.watch.caught.values().cloned().collect()
    }

    /// Takes the verified proofs that an earlier process has kept.
    pub fn recall(&mut self, proofs: Vec<Equivocation>) {
        self.watch.caught.extend(proofs.into_iter().map(|proof| (proof.replica, proof)));
    }

    /// Looks at a vote that a peer says another has sent it.
    pub fn on_hearsay(&mut self, host: &Host, signer: u8, signed: SignedVote) {
        self.watch.compare(&host.network, host.me.shard.replica(signer), signed);
    }

    /// Looks at the votes in a final block's certificate.
    pub fn watch_certificate(&mut self, host: &Host, certified: &Certified) {
        self.watch.compare_all(&host.network, certified);
    }

    /// What everyone must be told, if this final block is not the one that its leader showed us.
    pub fn watch_final(&self, header: &Header) -> Option<Envelope> {
        let leader = leaders::leader(header.shard, header.view);
        let (led, _) = self.watch.dissent(header.view, leader)?;
        matches!(led.vote.kind, VoteKind::Notarize { block, .. } if block != header.digest())
            .then(|| Envelope::Shard(PeerMessage::Hearsay(leader, led)))
    }

    /// Looks at a vote that a peer has sent as its own.
    pub(super) fn watch_vote(&mut self, cx: &mut Context<'_>, peer: u8, signed: SignedVote) {
        let (Host { network, me, .. }, watch) = (cx.host, &mut self.watch);
        let present = self.view.max(cx.chain.tip().view);
        let vote = signed.vote;
        if vote.view.abs_diff(present) > VIEWS {
            return;
        }
        let replica = me.shard.replica(peer);
        watch.forget_before(present.saturating_sub(VIEWS));
        watch.compare(network, replica, signed);
        let leader = leaders::leader(me.shard, vote.view);
        if watch.keep(network, replica, signed)
            && Phase::of(&vote) == Phase::Notarize
            && let Some((led, dissenters)) = watch.dissent(vote.view, leader)
        {
            for untold in dissenters.filter(|&dissenter| peer == leader || peer == dissenter) {
                cx.post.to_peers([untold], &PeerMessage::Hearsay(leader, led));
            }
        }
    }
}
