//! What a replica does with a full disk before it ends, so that its next start gets further.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tallyport_archive::Archive;
use tallyport_net::{Clock, Links};
use tallyport_protocol::ReplicaId;
use tallyport_store::{Disk, StoreError};
use tokio::runtime::Handle;

use crate::{Error, Limits, Parts, host::chores::Chores, storage::recovery::open_history};

/// How often the wait is logged.
const WARNING_PAUSE: Duration = Duration::from_secs(10);

/// The parts that outlast the loop.
pub(super) struct Ending {
    me: ReplicaId,
    limits: Limits,
    disk: Arc<dyn Disk>,
    archive: Archive,
    clock: Arc<dyn Clock>,
    background: Option<Handle>,
    rng: ChaCha20Rng,
    is_making_room: Arc<AtomicBool>,
}

impl Ending {
    pub fn new(parts: &Parts<impl Links>) -> Self {
        let mut rng = ChaCha20Rng::from_seed(parts.seed);
        // The loop has the first stream.
        rng.set_stream(1);
        Self {
            me: parts.id,
            limits: parts.limits,
            disk: parts.disk.clone(),
            archive: Archive::new(parts.store.clone(), parts.network.clone(), parts.id.shard),
            clock: parts.clock.clone(),
            background: parts.background.clone(),
            rng,
            is_making_room: parts.probes.is_making_room(),
        }
    }

    /// [Makes room](tallyport_archive::history::History::make_room), if the loop ended for want of that.
    pub async fn after(self, error: &Error) {
        let Self { me, limits, disk, archive, clock, background, mut rng, is_making_room } = self;
        if !matches!(error, Error::Store(StoreError::Full { .. })) {
            return;
        }
        is_making_room.store(true, Relaxed);
        let (mut chores, own_clock) = (Chores::new(background), clock.clone());
        chores.start_in_background(async move {
            let opened = open_history(&archive, me, &limits, &disk, &own_clock, &mut rng).await;
            Ok(opened?.0.make_room().await?)
        });
        loop {
            tracing::warn!("{error}; moving history to the store before stopping");
            tokio::select! {
                biased;
                ended = chores.next() => {
                    if let Some(Err(error)) = ended {
                        tracing::warn!(%error, "could not make room");
                    }
                    return;
                }
                () = clock.sleep_until(clock.elapsed() + WARNING_PAUSE) => {}
            }
        }
    }
}
