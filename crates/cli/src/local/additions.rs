//! Finding the replicas of shards that have been added since the start.

use anyhow::Result;
use tallyport_protocol::ReplicaId;

use super::LocalNetwork;

impl LocalNetwork {
    /// The replicas whose folders are here, of the shards that have been added since the last call. The manifest on
    /// file then has those shards. A folder that comes later is not one of them, since it may be only half moved.
    pub(crate) fn take_added(&self) -> Result<Vec<ReplicaId>> {
        let (folder, mut known) = (&self.folder, self.shards.lock());
        folder.reread_amendments()?;
        let added = *known..folder.network().shards().len();
        if added.is_empty() {
            return Ok(Vec::new());
        }
        folder.save_amendments()?;
        *known = added.end;
        Ok(folder.held().into_iter().filter(|it| added.contains(&it.shard.index())).collect())
    }

    /// Starts those replicas, and returns them. A manifest that cannot be read now is read at the next call.
    pub fn start_added(&self) -> Result<Vec<ReplicaId>> {
        let added = self.take_added().unwrap_or_default();
        for &id in &added {
            self.rotate_log_of(id);
            self.spawn(id)?;
        }
        Ok(added)
    }
}
