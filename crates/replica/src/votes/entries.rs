//! What the engine's [journal](crate::storage::Journal) holds.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Certificate, SignedVote, Vote};

use super::Phase;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Entry {
    /// A vote of this replica's.
    Cast(SignedVote),
    /// A vote that a quorum has cast.
    Quorum(Vote, Box<Certificate>),
}

/// The entries from some final view on.
#[derive(Default)]
pub(crate) struct Entries {
    cast: BTreeMap<(u64, Phase), SignedVote>,
    quorums: BTreeMap<(u64, Phase), (Vote, Box<Certificate>)>,
}

impl Entries {
    pub fn add(&mut self, entry: Entry) {
        match entry {
            Entry::Cast(it) => _ = self.cast.insert((it.vote.view, Phase::of(&it.vote)), it),
            Entry::Quorum(vote, certificate) => {
                if Phase::of(&vote) == Phase::Finalize {
                    self.trim(vote.view);
                }
                self.quorums.insert((vote.view, Phase::of(&vote)), (vote, certificate));
            }
        }
    }

    /// Drops what is below a final view.
    pub fn trim(&mut self, final_view: u64) {
        let below = ..(final_view, Phase::Notarize);
        self.cast.extract_if(below, |_, _| true).for_each(drop);
        self.quorums.extract_if(below, |_, _| true).for_each(drop);
    }

    /// No vote of a later view has been saved.
    pub fn latest_view(&self) -> u64 {
        let latest = self.cast.keys().next_back().max(self.quorums.keys().next_back());
        latest.map_or(0, |&(view, _)| view)
    }

    pub fn cast(&self, view: u64, phase: Phase) -> Option<SignedVote> {
        self.cast.get(&(view, phase)).copied()
    }

    pub fn quorum(&self, view: u64, phase: Phase) -> Option<&(Vote, Box<Certificate>)> {
        self.quorums.get(&(view, phase))
    }

    pub fn all(&self) -> impl Iterator<Item = Entry> {
        let quorums = self.quorums.values().cloned().map(|(vote, it)| Entry::Quorum(vote, it));
        quorums.chain(self.cast.values().copied().map(Entry::Cast))
    }
}
