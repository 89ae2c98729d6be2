//! The marker, by which a process knows that it has lost no vote.
//!
//! A disk cannot show that it has not been rolled back, but the machine's memory can. The marker is kept there, and
//! names the contents of the log. A process that finds those contents in its own log has every vote that has left
//! this machine, and goes on as if it had only been paused. Any other [rejoins](crate::sync).
//!
//! - **Only a replica that may vote writes it**, or one with an old disk could earn it by starting twice.
//! - **It is renewed between a vote's sync and its leaving**, and before the engine starts and repeats the votes in
//!   its journal. So a log that goes on beyond the marker has only votes there that never left, and a torn tail is harmless.
//! - **It names the tip at which voting began.** The replica may have cast votes up to there that no log has.
//! - **It expires**, since it knows nothing of what the key has done on another machine.

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use parking_lot::Mutex;
use tallyport_protocol::{decode, with_encoding};
use tallyport_store::{Fingerprint, Log};

use crate::{MarkerStore, chain::Chain};

/// A replica that has been away for longer gains little by a quick start.
pub(crate) const LIFETIME: Duration = Duration::from_secs(30);

/// What a marker says.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Mark {
    /// The machine's [uptime](MarkerStore::uptime) when it was written.
    uptime_us: u64,
    /// The view above which its writer began to vote.
    floor: u64,
    pub log: Fingerprint,
}

impl Mark {
    /// What the last process to vote has left, unless that has expired.
    pub fn read(store: &dyn MarkerStore) -> Option<Self> {
        let mark: Self = decode(&store.read()?).ok()?;
        let age = store.uptime().checked_sub(Duration::from_micros(mark.uptime_us))?;
        (age <= LIFETIME).then_some(mark)
    }

    /// Whether a replay of the log has led to all that its writer knew to be final. Without the snapshot it does not.
    pub fn is_reached_by(&self, chain: &Chain) -> bool {
        !chain.is_behind() && self.floor <= chain.tip().view
    }
}

/// What renews the marker.
#[derive(Clone)]
pub(crate) struct Marker {
    store: Option<Arc<dyn MarkerStore>>,
    log: Log,
    /// `None` until this replica may vote.
    floor: Arc<Mutex<Option<u64>>>,
}

impl Marker {
    pub fn new(store: Option<Arc<dyn MarkerStore>>, log: Log) -> Self {
        Self { store, log, floor: Arc::default() }
    }

    /// Notes that this replica may vote above this view, and writes the marker.
    pub fn begin(&self, floor: u64) {
        *self.floor.lock() = Some(floor);
        self.renew();
    }

    /// Has the marker name all of the log that is durable.
    pub fn renew(&self) {
        let (Some(store), Some(floor)) = (&self.store, *self.floor.lock()) else { return };
        let uptime_us = store.uptime().as_micros() as u64;
        let mark = Mark { uptime_us, floor, log: self.log.fingerprint() };
        let written: io::Result<()> = with_encoding(&mark, |bytes| store.write(bytes));
        written.expect("no vote may leave while an older marker stands");
    }
}
