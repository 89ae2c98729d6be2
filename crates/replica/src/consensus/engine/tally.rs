//! Counts votes, and checks as few signatures as make a certificate.
//!
//! A link shows who sent a vote, so its signature matters only once it is to be shown to others. None is checked
//! until a quorum has cast the same vote, and none of this replica's own. A quorum's are checked in one batch.

use std::collections::BTreeMap;

use tallyport_protocol::{Certificate, Network, QUORUM, REPLICAS, Signature, SignedVote, Vote};

use super::Phase;

/// Each replica's first vote, for each view and phase.
#[derive(Default)]
pub(super) struct Tally(BTreeMap<(u64, Phase), Box<[Option<Ballot>; REPLICAS]>>);

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Ballot {
    pub signed: SignedVote,
    pub is_checked: bool,
}

impl Tally {
    /// Takes a vote from its signer, and returns the certificate that it completes. Tells of each signer whose signature is false.
    pub fn add(
        &mut self,
        network: &Network,
        signer: u8,
        ballot: Ballot,
        mut on_forger: impl FnMut(u8),
    ) -> Option<Certificate> {
        let vote = ballot.signed.vote;
        let ballots = &mut **self.0.entry((vote.view, Phase::of(&vote))).or_default();
        ballots[usize::from(signer)].get_or_insert(ballot);
        loop {
            let same = (0..).zip(&*ballots).filter_map(|(signer, it)| Some((signer, (*it)?)));
            let same = same.filter(|(_, it)| it.signed.vote == vote);
            same.clone().nth(QUORUM - 1)?;
            let checked = Vec::from_iter(same.clone().filter(|(_, it)| it.is_checked));
            if let Some(quorum) = checked.first_chunk::<QUORUM>() {
                let signers = quorum.iter().map(|(signer, _)| 1 << signer).sum();
                let signatures = quorum.map(|(_, it)| it.signed.signature);
                return Some(Certificate { signers, signatures });
            }
            let unchecked = same.filter(|(_, it)| !it.is_checked).take(QUORUM - checked.len());
            let unchecked = Vec::from_iter(unchecked.map(|(signer, it)| (signer, it.signed)));
            let signatures = unchecked.iter().map(|(signer, it)| (*signer, &it.signature));
            let true_signers = vote.true_signers(network, signatures);
            for (signer, signed) in unchecked {
                let is_checked = true_signers & 1 << signer != 0;
                ballots[usize::from(signer)] = is_checked.then_some(Ballot { signed, is_checked });
                if !is_checked {
                    on_forger(signer);
                }
            }
        }
    }

    /// Whether a peer's certificate is true.
    pub fn verify(&self, network: &Network, vote: Vote, certificate: &Certificate) -> bool {
        let is_new = |&(signer, &signature): &(u8, &Signature)| {
            let known = Ballot { signed: SignedVote { vote, signature }, is_checked: true };
            self.ballot(signer, vote.view, Phase::of(&vote)) != Some(known)
        };
        let new = || certificate.signed().filter(is_new);
        certificate.signers.count_ones() as usize == QUORUM
            && vote.true_signers(network, new()).count_ones() as usize == new().count()
    }

    pub fn ballot(&self, signer: u8, view: u64, phase: Phase) -> Option<Ballot> {
        *self.0.get(&(view, phase))?.get(usize::from(signer))?
    }

    pub fn forget_before(&mut self, view: u64) {
        self.0.retain(|&(its_view, _), _| its_view >= view);
    }
}
