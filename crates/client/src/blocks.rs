//! The auditor's view of the recent past: whole blocks, each proved by the hash in its child.

use std::{sync::Arc, time::Duration};

use tallyport_protocol::{Block, Digest, ShardId};

use crate::{Client, Error};

/// The longest wait for one replica.
const PATIENCE: Duration = Duration::from_secs(1);

impl Client {
    /// Downloads the block at `height`, which the caller knows to have this digest. Needs the
    /// auditor's key. Each replica is asked once, and keeps a block only until it prunes its log.
    pub async fn block(
        &self,
        shard: ShardId,
        height: u64,
        digest: Digest,
    ) -> Result<Arc<Block>, Error> {
        self.rights.auditor.then_some(()).ok_or(Error::NotAuditor)?;
        self.network.replica(shard.replica(0)).ok_or(Error::NoSuchReplica)?;
        for replica in self.shared.with_core(|core, now| core.ranked(now, shard)) {
            let ask = |until| self.start(|core, now| core.block(now, replica, height, until));
            let Some((block, _)) = self.long_answer(replica, PATIENCE, ask).await else { continue };
            if block.header.digest() == digest && block.header.inputs == block.inputs.digest() {
                return Ok(block);
            }
            self.start(|core, now| core.shun(now, replica));
        }
        Err(Error::Unavailable(shard))
    }
}
