//! Cut links, enforced by the sender. Connections stay open and frames vanish, as they do when a
//! network fails. Clients still reach everyone, so they meet replicas that have fallen behind.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyport_net::{ClientId, Links, Peer};
use tallyport_protocol::{Contacts, ReplicaId};
use tallyport_replica::Parts;

use super::Role;
use crate::faults::Harm;

/// How often the file is read.
const POLL: Duration = Duration::from_millis(25);

/// The replicas that are cut off. Those cut off in the same way are on one side, and hear each
/// other.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partition(pub BTreeMap<ReplicaId, Harm>);

impl Partition {
    /// Puts it in force, for the puppets that obey this file.
    pub fn impose(&self, file: &Path) -> io::Result<()> {
        // Replaced whole, so that no puppet reads a part of it.
        let partial = file.with_extension("partial");
        fs::write(&partial, serde_json::to_vec(self)?)?;
        fs::rename(partial, file)
    }

    fn cuts(&self, from: ReplicaId, to: ReplicaId) -> bool {
        let [from, to] = [from, to].map(|replica| self.0.get(&replica));
        from != to
            && (matches!(from, Some(Harm::Cut | Harm::Mute))
                || matches!(to, Some(Harm::Cut | Harm::Deafen)))
    }
}

/// Links that obey a partition, and keep out of a twin's way.
#[derive(Clone)]
pub(super) struct CutLinks<L> {
    links: L,
    me: ReplicaId,
    role: Arc<Role>,
    partition: Arc<Mutex<Partition>>,
}

impl<L: Links> CutLinks<L> {
    /// Must be called inside a runtime.
    pub fn wrap(parts: Parts<L>, role: &Role) -> Parts<Self> {
        let (me, partition) = (parts.id, Arc::default());
        if let Some(file) = &role.partition {
            tokio::spawn(follow(file.clone(), Arc::clone(&partition)));
        }
        parts.map_links(|links| Self { links, me, role: Arc::new(role.clone()), partition })
    }

    fn reaches(&self, to: ReplicaId) -> bool {
        let Role { twin_for, only_for, .. } = &*self.role;
        let is_among = |peers: &[u8]| to.shard == self.me.shard && peers.contains(&to.index);
        !is_among(twin_for)
            && (only_for.is_empty() || is_among(only_for))
            && !self.partition.lock().cuts(self.me, to)
    }
}

impl<L: Links> Links for CutLinks<L> {
    fn send(&self, to: Peer, frame: Bytes) {
        if !matches!(to, Peer::Replica(to) if !self.reaches(to)) {
            self.links.send(to, frame);
        }
    }

    fn flush(&self) {
        self.links.flush();
    }

    fn arriving(&self, from: ReplicaId) -> usize {
        self.links.arriving(from)
    }

    fn connect(&self, to: ReplicaId) {
        if self.reaches(to) {
            self.links.connect(to);
        }
    }

    fn disconnect(&self, peer: Peer) {
        self.links.disconnect(peer);
    }

    fn follow(&self, contacts: &Contacts) {
        self.links.follow(contacts);
    }

    fn slow(&self, client: ClientId, by: Duration) {
        self.links.slow(client, by);
    }

    fn coalesce_wakeups(&self, duration: Duration) {
        self.links.coalesce_wakeups(duration);
    }
}

async fn follow(file: PathBuf, partition: Arc<Mutex<Partition>>) {
    loop {
        let bytes = fs::read(&file).unwrap_or_default();
        *partition.lock() = serde_json::from_slice(&bytes).unwrap_or_default();
        tokio::time::sleep(POLL).await;
    }
}
