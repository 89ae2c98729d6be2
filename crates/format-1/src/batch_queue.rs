//! A queue of batches that two hashes commit to, however long it is.

use std::{collections::VecDeque, io, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::Digest;

use crate::data::{Batch, StreamHead};

#[derive(Clone, Default)]
pub struct BatchQueue {
    base: Digest,
    links: VecDeque<Link>,
}

#[derive(Clone)]
pub(crate) struct Link {
    pub batch: Arc<Batch>,
    pub weight: u32,
    hash: Digest,
}

impl BatchQueue {
    pub(crate) fn push(&mut self, batch: Batch, digest: Digest) {
        let (weight, hash) = (batch.weight(), StreamHead::extend(self.head(), digest));
        self.links.push_back(Link { batch: Arc::new(batch), weight, hash });
    }

    pub(crate) fn pop(&mut self) -> Option<Link> {
        self.links.pop_front().inspect(|link| self.base = link.hash)
    }

    pub fn batches(&self) -> impl ExactSizeIterator<Item = &Arc<Batch>> {
        self.links.iter().map(|link| &link.batch)
    }

    pub(crate) fn base(&self) -> Digest {
        self.base
    }

    pub(crate) fn head(&self) -> Digest {
        self.links.back().map_or(self.base, |link| link.hash)
    }
}

impl BorshSerialize for BatchQueue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.base, Vec::from_iter(self.batches())).serialize(writer)
    }
}

impl BorshDeserializeBounded for BatchQueue {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (base, batches) = <(Digest, Vec<Batch>)>::deserialize_bounded_alloc(reader, budget)?;
        budget.charge_array::<(Digest, Link, Batch)>(batches.len())?;
        let mut queue = Self { base, links: VecDeque::with_capacity(batches.len()) };
        let digests = Batch::digests(batches.iter());
        batches.into_iter().zip(digests).for_each(|(batch, digest)| queue.push(batch, digest));
        Ok(queue)
    }
}
