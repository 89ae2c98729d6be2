//! A set of one shard's accounts, which is copied for every block and seldom changes.

use std::{io, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_format_1 as format_1;
use tallyport_protocol::{AccountId, CooperativeId, Cover, Digest, Domain};

use super::shared::SharedList;

const COVERS: Domain = Domain::new("tallyport covers");

/// A [`Cover`] for each of some cooperatives, ascending. A clone shares them, and their digest.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Covers(SharedList<Entry>);

/// A cover, after as much of it as most credits need. It is encoded as the cover alone.
#[derive(Clone, BorshSerialize)]
struct Entry {
    #[borsh(skip)]
    cooperative: CooperativeId,
    #[borsh(skip)]
    first_run: Option<[u64; 2]>,
    cover: Arc<Cover>,
}

impl From<Arc<Cover>> for Entry {
    fn from(cover: Arc<Cover>) -> Self {
        Self { cooperative: cover.cooperative(), first_run: cover.first_run(), cover }
    }
}

impl BorshDeserializeBounded for Entry {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        Arc::<Cover>::deserialize_bounded_alloc(reader, budget).map(Self::from)
    }
}

impl Covers {
    pub fn contains(&self, AccountId { cooperative, member }: AccountId) -> bool {
        self.place(cooperative).is_ok_and(|place| {
            let Entry { first_run, cover, .. } = &self.0[place];
            first_run.is_some_and(|[first, last]| (first..=last).contains(&member))
                || cover.contains(member)
        })
    }

    /// Those of its covers that `other` does not have as they are.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Arc<Cover>> {
        let candidates = if self.digest() == other.digest() { &[] } else { &self.0[..] };
        candidates.iter().map(|it| &it.cover).filter(|&it| other.of(it.cooperative()) != Some(it))
    }

    /// Puts a cover in the place of its cooperative's.
    pub fn replace(&mut self, cover: Arc<Cover>) {
        match self.place(cover.cooperative()) {
            Ok(place) => self.0.edit()[place] = cover.into(),
            Err(place) => self.0.edit().insert(place, cover.into()),
        }
    }

    pub fn remove(&mut self, cooperative: CooperativeId) {
        if let Ok(place) = self.place(cooperative) {
            self.0.edit().remove(place);
        }
    }

    /// Changes the cover of a cooperative that has one.
    pub fn edit(&mut self, cooperative: CooperativeId, change: impl FnOnce(&mut Cover)) {
        let place = self.place(cooperative).expect("a shard changes only its residents' accounts");
        let Entry { first_run, cover, .. } = &mut self.0.edit()[place];
        change(Arc::make_mut(cover));
        *first_run = cover.first_run();
    }

    pub fn digest(&self) -> Digest {
        self.0.digest(|covers| COVERS.hash(covers))
    }

    pub fn of(&self, cooperative: CooperativeId) -> Option<&Arc<Cover>> {
        Some(&self.0[self.place(cooperative).ok()?].cover)
    }

    fn place(&self, cooperative: CooperativeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&cooperative, |it| it.cooperative)
    }
}

impl From<&format_1::commit::standing::covers::Covers> for Covers {
    fn from(old: &format_1::commit::standing::covers::Covers) -> Self {
        Self(old.0.list.iter().map(|cover| Arc::new(Cover::from(cover.as_ref())).into()).collect())
    }
}
