//! A set of one shard's accounts, which is copied for every block and seldom changes.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{AccountId, CooperativeId, Cover, Digest, Domain};

use super::shared::SharedList;

const COVERS: Domain = Domain::new("tallyport covers");

/// A [`Cover`] for each of some cooperatives, ascending. A clone shares them, and their digest.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Covers(SharedList<Arc<Cover>>);

impl Covers {
    pub fn contains(&self, id: AccountId) -> bool {
        self.of(id.cooperative).is_some_and(|cover| cover.contains(id.member))
    }

    /// Those of its covers that `other` does not have as they are.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Arc<Cover>> {
        let candidates = if self.digest() == other.digest() { &[] } else { &self.0[..] };
        candidates.iter().filter(|&cover| other.of(cover.cooperative()) != Some(cover))
    }

    /// Puts a cover in the place of its cooperative's.
    pub fn replace(&mut self, cover: Arc<Cover>) {
        match self.place(cover.cooperative()) {
            Ok(place) => self.0.edit()[place] = cover,
            Err(place) => self.0.edit().insert(place, cover),
        }
    }

    pub fn remove(&mut self, cooperative: CooperativeId) {
        if let Ok(place) = self.place(cooperative) {
            self.0.edit().remove(place);
        }
    }

    /// The cover of a cooperative that has one.
    pub fn edit(&mut self, cooperative: CooperativeId) -> &mut Cover {
        let place = self.place(cooperative).expect("a shard changes only its residents' accounts");
        Arc::make_mut(&mut self.0.edit()[place])
    }

    pub fn digest(&self) -> Digest {
        self.0.digest(|covers| COVERS.hash(covers))
    }

    pub fn of(&self, cooperative: CooperativeId) -> Option<&Arc<Cover>> {
        Some(&self.0[self.place(cooperative).ok()?])
    }

    fn place(&self, cooperative: CooperativeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&cooperative, |cover| cover.cooperative())
    }
}

impl From<&format_1::commit::standing::covers::Covers> for Covers {
    fn from(old: &format_1::commit::standing::covers::Covers) -> Self {
        Self(old.0.list.iter().map(|cover| Arc::new(cover.as_ref().into())).collect())
    }
}
