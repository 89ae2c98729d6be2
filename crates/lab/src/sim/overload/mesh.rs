//! A network on which every frame takes as long, is never lost, and costs both processors time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyport_net::{Clock, Event, Events, Links, Peer, Rights};
use tallyport_protocol::ReplicaId;
use tokio::sync::mpsc;

use super::processor::Processor;
use crate::sim::time::Time;

/// How many events may wait for a process.
const QUEUE: usize = 1 << 20;

#[derive(Clone)]
pub struct Mesh {
    time: Time,
    crossing: Duration,
    plugs: Arc<Mutex<BTreeMap<Peer, Plug>>>,
}

struct Plug {
    events: mpsc::Sender<Event>,
    processor: Option<Processor>,
}

/// Who is plugged in. A client's work takes no time.
pub enum Party {
    Replica(Processor),
    Client(Rights),
}

/// One process's end of the network.
#[derive(Clone)]
pub struct Socket {
    time: Time,
    processor: Option<Processor>,
    /// Each frame with the time at which it leaves.
    sent: mpsc::UnboundedSender<(Duration, Peer, Bytes)>,
}

impl Mesh {
    pub fn new(time: Time, crossing: Duration) -> Self {
        Self { time, crossing, plugs: Arc::default() }
    }

    pub fn plug(&self, name: Peer, party: Party) -> (Socket, Events) {
        let (processor, rights) = match party {
            Party::Replica(processor) => (Some(processor), None),
            Party::Client(rights) => (None, Some(rights)),
        };
        let ((events, received), (sent, mut queue)) =
            (mpsc::channel(QUEUE), mpsc::unbounded_channel::<(_, _, Bytes)>());
        self.plugs.lock().insert(name, Plug { events, processor: processor.clone() });
        let Self { time, crossing, plugs } = self.clone();
        self.time.spawn(async move {
            let mut sessions = BTreeSet::new();
            while let Some((left, to, frame)) = queue.recv().await {
                time.sleep_until(left + crossing).await;
                let plugs = plugs.lock();
                let Plug { events, processor } = &plugs[&to];
                if let (Peer::Client(id), Some(rights)) = (name, &rights)
                    && sessions.insert(to)
                {
                    _ = events.try_send(Event::Joined(id, rights.clone()));
                }
                processor.iter().for_each(|processor| processor.handle_frame(frame.len()));
                _ = events.try_send(Event::Frame(name, frame));
            }
        });
        (Socket { time: self.time.clone(), processor, sent }, received.into())
    }
}

impl Links for Socket {
    fn send(&self, to: Peer, frame: Bytes) {
        self.processor.iter().for_each(|processor| processor.handle_frame(frame.len()));
        let left = self.processor.as_ref().map_or(self.time.now(), Clock::elapsed);
        _ = self.sent.send((left, to, frame));
    }

    fn connect(&self, _: ReplicaId) {}

    fn disconnect(&self, _: Peer) {}
}
