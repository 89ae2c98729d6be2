//! A queue of batches that two hashes commit to, however long it is.

use std::{io, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{Batch, Digest, StreamHead};

/// A first-in, first-out queue under a hash chain. A clone shares it all, so a block pays only for the queues that it adds to.
#[derive(Clone, Default)]
pub(crate) struct BatchQueue {
    /// The hash of all that has left the queue.
    base: Digest,
    /// The hash of all that has entered it.
    head: Digest,
    count: usize,
    /// The last `count` of these are in it.
    links: Option<Arc<[Link]>>,
}

/// A batch, and what is known of it, so that it is read only to be sent.
#[derive(Clone)]
pub(crate) struct Link {
    pub batch: Arc<Batch>,
    pub weight: u32,
    /// The hash of the chain as far as this.
    hash: Digest,
}

impl Link {
    fn new(batch: Batch, hash: Digest) -> Self {
        Self { weight: batch.weight(), batch: Arc::new(batch), hash }
    }
}

impl BatchQueue {
    /// These batches, after a chain that ends in `base`.
    pub fn new(base: Digest, batches: Vec<Batch>) -> Self {
        let (mut head, count, digests) = (base, batches.len(), Batch::digests(batches.iter()));
        let links = batches.into_iter().zip(digests).map(|(batch, digest)| {
            head = StreamHead::extend(head, digest);
            Link::new(batch, head)
        });
        let links = (count > 0).then(|| links.collect());
        Self { base, head, count, links }
    }

    /// Adds a batch to each of some queues. They are hashed side by side.
    pub fn push_each(each: Vec<(&mut Self, Batch)>) {
        let digests = Batch::digests(each.iter().map(|(_, batch)| batch));
        let links = each.iter().zip(digests).map(|((queue, _), digest)| [queue.head, digest]);
        let heads = StreamHead::extend_each(&Vec::from_iter(links));
        for ((queue, batch), head) in each.into_iter().zip(heads) {
            let links = queue.links().iter().cloned().chain([Link::new(batch, head)]).collect();
            (queue.links, queue.head, queue.count) = (Some(links), head, queue.count + 1);
        }
    }

    /// Takes the oldest off, if there is any, and shows it to `read`.
    pub fn pop(&mut self, read: impl FnOnce(&Link)) {
        let Some(link) = self.links().first() else { return };
        read(link);
        (self.base, self.count) = (link.hash, self.count - 1);
        self.links.take_if(|_| self.count == 0);
    }

    pub fn len(&self) -> usize {
        self.count
    }

    fn links(&self) -> &[Link] {
        self.links.as_deref().map_or(&[], |all| &all[all.len() - self.count..])
    }

    pub fn batches(&self) -> impl ExactSizeIterator<Item = &Arc<Batch>> {
        self.links().iter().map(|link| &link.batch)
    }

    pub fn base(&self) -> Digest {
        self.base
    }

    pub fn head(&self) -> Digest {
        self.head
    }
}

impl BorshSerialize for BatchQueue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.base, Vec::from_iter(self.batches())).serialize(writer)
    }
}

impl BorshDeserializeBounded for BatchQueue {
    /// The head is worked out again, so that checking it checks every batch.
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (base, batches) = <(Digest, Vec<Batch>)>::deserialize_bounded_alloc(reader, budget)?;
        budget.charge_array::<(Digest, Link, Batch)>(batches.len())?;
        Ok(Self::new(base, batches))
    }
}
