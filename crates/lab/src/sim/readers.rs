//! Each cooperative follows its feed throughout, and keeps its cursor when its client dies.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use tallyport_client::{Error, Statement};
use tallyport_protocol::{self as protocol, Outcome, RequestId};

use super::{PROMISE, clients::Cooperative, world::World};
use crate::{entries::Entry, translate::entry};

/// How long a wait for entries lasts before it is dropped, to see whether the client is still there.
const GLANCE: Duration = Duration::from_millis(300);

/// What one cooperative has read.
#[derive(Default)]
pub struct Reader {
    pub cursor: Cell<u64>,
    pub entries: RefCell<Vec<Entry>>,
}

/// What the transfer with this id is for. About half say nothing.
pub fn reference(id: RequestId) -> String {
    if id.0[15].is_multiple_of(2) { String::new() } else { format!("invoice {}", id.0[14]) }
}

impl Reader {
    /// Never ends.
    pub async fn follow(&self, world: &World, cooperative: &Cooperative<'_>) {
        loop {
            let client = cooperative.next_client().await;
            let started = cooperative.started.get();
            let mut feed = client.feed(cooperative.id, self.cursor.get()).expect("it has the key");
            while cooperative.is_present() && cooperative.started.get() == started {
                match world.time.by(world.time.now() + GLANCE, feed.next()).await {
                    None | Some(Err(Error::Unavailable(_))) => {}
                    Some(Ok(Statement { entries, .. })) => {
                        entries.iter().for_each(|entry| self.take(world, entry));
                    }
                    Some(Err(error)) => return world.findings.violation(error),
                }
            }
        }
    }

    /// Asks for the first page again, as a cooperative would that had lost its own records.
    pub async fn reread(&self, world: &World, cooperative: &Cooperative<'_>) {
        let asked = cooperative.next_client().await.statement(cooperative.id, 0);
        let is_as_before = |page: &Statement| {
            let entries = Vec::from_iter(page.entries.iter().map(entry));
            self.entries.borrow().starts_with(&entries)
        };
        match world.time.by(world.time.now() + PROMISE, asked).await {
            Some(Ok(page)) if is_as_before(&page) => {}
            other => world.findings.violation(format_args!("a first page was {other:?}")),
        }
    }

    /// Checks what the history checker cannot, since it knows no ids.
    fn take(&self, world: &World, told: &protocol::Entry) {
        let decision = world.watch.lock().chains.decision(told.key);
        let decided = decision.map(|decision| (decision.request, decision.outcome));
        if told.number != self.cursor.replace(told.number) + 1
            || decided != Some((told.request, Outcome::Committed))
            || told.reference != reference(told.key.id)
        {
            world.findings.violation(format_args!("a feed gave {told:?}"));
        }
        self.entries.borrow_mut().push(entry(told));
    }
}
