//! Whether another shard has taken a commit of home's, by the certified heads of their streams.

use std::collections::BTreeMap;

use tallyport_protocol::{Header, ShardId, StreamHead};

#[derive(Default)]
pub struct Deliveries {
    /// By source and receiver.
    streams: BTreeMap<(ShardId, ShardId), Stream>,
}

#[derive(Default)]
struct Stream {
    /// The receiver has taken all that the source's blocks up to this height sent.
    arrived_height: u64,
    /// A later height, and how many batches had been sent by then. It stays until they have arrived, since
    /// a busy stream always has newer ones on the way.
    awaited: Option<(u64, u64)>,
    received: u64,
}

impl Deliveries {
    /// Whether `receiver` has taken what this block sent it. From now on it takes note of that stream.
    pub fn has_arrived(&mut self, block: &Header, receiver: ShardId) -> bool {
        self.streams.entry((block.shard, receiver)).or_default().arrived_height >= block.height
    }

    /// Takes the verified heads of a block's streams.
    pub fn saw(&mut self, block: &Header, heads: &[StreamHead]) {
        for (&(source, receiver), stream) in &mut self.streams {
            if let Some(head) = heads.get(receiver.index()).filter(|_| source == block.shard) {
                stream.awaited.get_or_insert((block.height, head.sent));
            } else if let Some(head) = heads.get(source.index()).filter(|_| receiver == block.shard)
            {
                stream.received = stream.received.max(head.received);
            }
            if let Some((height, _)) = stream.awaited.take_if(|(_, sent)| *sent <= stream.received)
            {
                stream.arrived_height = stream.arrived_height.max(height);
            }
        }
    }
}
