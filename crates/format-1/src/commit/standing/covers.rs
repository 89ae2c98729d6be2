//! A set of one shard's accounts, which is copied for every block and seldom changes.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{CooperativeId, Digest, Domain};

use crate::data::{AccountId, Cover};

const COVERS: Domain = Domain::new("tallyport covers");

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Covers(pub Arc<Shared>);

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Shared {
    pub list: Vec<Arc<Cover>>,
    #[borsh(skip)]
    pub digest: OnceLock<Digest>,
}

impl Covers {
    pub(crate) fn contains(&self, id: AccountId) -> bool {
        self.of(id.cooperative).is_some_and(|cover| cover.contains(id.member))
    }

    pub(crate) fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Arc<Cover>> {
        let candidates = if self.digest() == other.digest() { &[] } else { &self.0.list[..] };
        candidates.iter().filter(|&cover| other.of(cover.cooperative()) != Some(cover))
    }

    pub(crate) fn replace(&mut self, cover: Arc<Cover>) {
        match self.place(cover.cooperative()) {
            Ok(place) => self.list_mut()[place] = cover,
            Err(place) => self.list_mut().insert(place, cover),
        }
    }

    pub(crate) fn edit(&mut self, cooperative: CooperativeId) -> &mut Cover {
        let place = self.place(cooperative).expect("a shard changes only its residents' accounts");
        Arc::make_mut(&mut self.list_mut()[place])
    }

    pub(crate) fn digest(&self) -> Digest {
        *self.0.digest.get_or_init(|| COVERS.hash(&self.0.list))
    }

    pub(crate) fn of(&self, cooperative: CooperativeId) -> Option<&Arc<Cover>> {
        Some(&self.0.list[self.place(cooperative).ok()?])
    }

    fn place(&self, cooperative: CooperativeId) -> Result<usize, usize> {
        self.0.list.binary_search_by_key(&cooperative, |cover| cover.cooperative())
    }

    fn list_mut(&mut self) -> &mut Vec<Arc<Cover>> {
        let shared = Arc::make_mut(&mut self.0);
        shared.digest.take();
        &mut shared.list
    }
}
