//! Running the [successors](crate::folder::Successor) that a folder has made for its replicas. Each is a child
//! under the name of its seat's guest, until it takes the seat's own.

use anyhow::Result;
use tallyport_protocol::ReplicaId;
use tallyport_replica::is_retired;

use super::LocalNetwork;
use crate::folder::read_manifest;

impl LocalNetwork {
    /// Starts each successor that has been nominated, once. Puts it in the place of a replica that is retired,
    /// and returns the seats for which it has done that.
    pub fn tend_successors(&self) -> Result<Vec<ReplicaId>> {
        let mut replaced = Vec::new();
        for successor in self.folder.successors() {
            let (seat, holder) = (successor.seat, self.folder.replica_path(successor.seat));
            if !self.successors.lock().contains(&successor.key)
                && read_manifest(&self.folder.manifest_path())?
                    .last_entry_of(&successor.key)
                    .is_some()
            {
                self.successors.lock().insert(successor.key);
                self.spawn_in(seat.guest(), &successor.path)?;
            }
            if is_retired(&holder) || successor.is_seated() {
                _ = self.kill(seat);
                self.folder.hand_over(&successor)?;
                let children = &mut *self.children.lock();
                children.remove(&seat);
                if let Some(started) = children.remove(&seat.guest()) {
                    children.insert(seat, started);
                }
                replaced.push(seat);
            }
        }
        Ok(replaced)
    }
}
