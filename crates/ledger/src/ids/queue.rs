//! A queue of millions of ids, which a snapshot can share, and which never moves them as it grows.

use std::{collections::VecDeque, io, mem, sync::Arc};

use borsh::BorshSerialize;
use tallyport_protocol::RequestId;

const CHUNK: usize = 1_024;

#[derive(Clone, Default)]
pub(crate) struct Queue {
    /// Oldest first. Each has [`CHUNK`] ids.
    chunks: VecDeque<Arc<Vec<RequestId>>>,
    /// Those that follow.
    rest: Vec<RequestId>,
    /// How many at the front have left, which is less than a chunk.
    gone: usize,
}

impl Queue {
    pub fn count(&self) -> usize {
        self.chunks.len() * CHUNK + self.rest.len() - self.gone
    }

    pub fn push(&mut self, id: RequestId) {
        self.rest.push(id);
        if self.rest.len() == CHUNK {
            self.chunks
                .push_back(Arc::new(mem::replace(&mut self.rest, Vec::with_capacity(CHUNK))));
        }
    }

    /// Takes so many off the front.
    pub fn remove(&mut self, count: usize) {
        assert!(count <= self.count(), "only an id that is there can leave");
        self.chunks.drain(..(self.gone + count) / CHUNK);
        self.gone = (self.gone + count) % CHUNK;
    }

    /// All but the first so many, oldest first.
    pub fn after(&self, skipped: usize) -> impl Iterator<Item = RequestId> {
        (self.gone + skipped..self.gone + self.count())
            .map(|at| self.chunks.get(at / CHUNK).map_or(&self.rest, |it| it)[at % CHUNK])
    }
}

/// As a list.
impl BorshSerialize for Queue {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.count() as u32).serialize(out)?;
        self.after(0).try_for_each(|id| id.serialize(out))
    }
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::encode;

    use super::*;

    #[test]
    fn it_is_a_plain_queue_across_the_ends_of_its_chunks() {
        let (mut queue, mut plain) = (Queue::default(), VecDeque::new());
        let mut ids = (0u128..).map(|it| RequestId(it.to_be_bytes()));
        for (added, removed) in [(5, 5), (CHUNK - 5, 1), (3 * CHUNK, CHUNK - 6), (7, 3 * CHUNK + 2)]
        {
            for id in ids.by_ref().take(added) {
                queue.push(id);
                plain.push_back(id);
            }
            assert!(queue.after(removed).eq(plain.range(removed..).copied()));
            queue.remove(removed);
            plain.drain(..removed);
            assert_eq!(encode(&queue), encode(&plain));
        }
    }
}
