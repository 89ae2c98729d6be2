//! Notarized blocks that a replica fetches before it trusts its log, since any of them may be final.
//!
//! Each replica names its latest. One is followed up if it has a vote that the log has lost, or if
//! [another shard](super::witnesses) has seen more than this replica has. The engine then starts with
//! the block and its notarization, and so goes on from that block.

use tallyport_protocol::{Digest, REPLICAS};
use tallyport_store::Log;

use crate::{
    chain::{Chain, Gap},
    votes::Notarization,
};

/// By the replica that named it. A lead stays until its block is here, so that new blocks cannot put that off.
#[derive(Default)]
pub(super) struct Leads([Option<Lead>; REPLICAS]);

struct Lead {
    notarization: Notarization,
    /// The tip's height when it was last tried, and the block that it lacked. `None` once it lacks none.
    lacked: Option<(u64, Digest)>,
}

impl Leads {
    pub fn has_room(&self, peer: u8, view: u64) -> bool {
        let lead = self.0[usize::from(peer)].as_ref();
        lead.is_none_or(|it| it.lacked.is_none() && it.notarization.view < view)
    }

    /// The notarization must have been verified.
    pub fn add(&mut self, chain: &Chain, peer: u8, notarization: Notarization) {
        let lacked = Some((chain.tip().height, notarization.block));
        self.0[usize::from(peer)] = Some(Lead { notarization, lacked });
    }

    /// Executes and logs the blocks that it can, and adds to `missing` those that it needs for the rest.
    pub fn follow(&mut self, chain: &mut Chain, log: &Log, missing: &mut Vec<Digest>) {
        for Lead { notarization, lacked } in self.0.iter_mut().flatten() {
            let Some((then, digest)) = *lacked else { continue };
            let (height, view) = (chain.tip().height, chain.tip().view);
            // A pile is not walked again for each block of it that comes.
            let found = match chain.missing_from(digest).filter(|_| then == height) {
                _ if notarization.view <= view => Ok(()),
                Some(digest) => Err(Gap::Missing(digest)),
                None => chain.execute(notarization.block, Some(log)).map(drop),
            };
            if let Err(Gap::Missing(digest)) = found {
                *lacked = Some((height, digest));
                missing.extend((!missing.contains(&digest)).then_some(digest));
            } else {
                *lacked = None;
                chain.add_notarization(notarization.clone(), Some(log));
            }
        }
    }

    /// Those whose blocks have yet to come.
    pub fn open(&self) -> impl Iterator<Item = &Notarization> {
        self.0.iter().flatten().filter(|it| it.lacked.is_some()).map(|it| &it.notarization)
    }

    pub fn into_notarizations(self) -> impl Iterator<Item = Notarization> {
        self.0.into_iter().flatten().map(|it| it.notarization)
    }
}
