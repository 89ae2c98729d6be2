//! A shard that has lost all its disks, and goes on from a backup.
//!
//! It may have certified later blocks than the backup has, and anyone may have kept their slices. So the
//! council first *halts* it, after which no shard takes a slice of its. Once the other shards' states show
//! that the backup accounts for all that they took, a second amendment names that block and seven fresh keys.
//!
//! That begins a [term](crate::term) at the block, and *undoes* whatever the earlier keys certified after it.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Change, CooperativeId, Digest, Header, Network, ProofError, PublicKey, REPLICAS, ShardId,
};

/// The block from which a shard goes on, and the keys with which it does.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resume {
    /// Which shard.
    pub shard: ShardId,
    /// The block's height.
    pub height: u64,
    /// Its view.
    pub view: u64,
    /// Its digest.
    pub block: Digest,
    /// By seat. None has had a seat before.
    pub keys: [PublicKey; REPLICAS],
}

impl Change {
    /// Going on from this block.
    pub fn resume(header: &Header, keys: [PublicKey; REPLICAS]) -> Self {
        let &Header { shard, height, view, .. } = header;
        Self::Resume(Resume { shard, height, view, block: header.digest(), keys }.into())
    }

    pub(crate) fn as_resume(&self) -> Option<&Resume> {
        if let Self::Resume(resume) = self { Some(resume) } else { None }
    }
}

impl Network {
    /// A shard's resumes, oldest first, each with the epoch that it began.
    pub fn resumes(&self, shard: ShardId) -> impl DoubleEndedIterator<Item = &(u32, Resume)> {
        self.bylaws().resumes.iter().filter(move |(_, resume)| resume.shard == shard)
    }

    /// The digest of the amendment that last resumed a shard. What was stored of the shard under another may be undone.
    pub fn last_resume(&self, shard: ShardId) -> Option<Digest> {
        Some(self.at(self.resumes(shard).next_back()?.0).ok()?.amendment_digest())
    }

    /// The same for the [resumes](crate::Directory::resumes_of) that may have undone a cooperative's entries.
    pub fn last_resume_of(&self, id: CooperativeId) -> Option<Digest> {
        Some(self.at(self.resumes_of(id).next_back()?.0).ok()?.amendment_digest())
    }

    /// The epoch in which a shard goes on from this block, if a resume names it. The last to do so has undone the others.
    pub fn resumed_from(&self, header: &Header) -> Option<u32> {
        let names_it = |it: &Resume| it.view == header.view && it.block == header.digest();
        self.resumes(header.shard).rfind(|(_, it)| names_it(it)).map(|&(epoch, _)| epoch)
    }

    /// Refuses what a shard's keys of `epoch` signed in `view`, if it has since resumed from an earlier view.
    pub fn check_kept(&self, shard: ShardId, epoch: u32, view: u64) -> Result<(), ProofError> {
        let is_undone = self.resumes(shard).any(|(began, it)| epoch < *began && it.view < view);
        if is_undone { Err(ProofError::Undone) } else { Ok(()) }
    }

    /// Whether a resume has undone this block.
    pub fn has_undone(&self, header: &Header) -> bool {
        self.check_kept(header.shard, header.epoch(), header.view).is_err()
    }

    /// Whether a shard's header can prove the last amendment. A halted shard has no part in giving a proposal
    /// up, and a resumed or an added one signs with keys that the proposal itself names.
    pub fn takes_the_word_of(&self, shard: ShardId) -> bool {
        self.epochs()
            .nth(1)
            .is_none_or(|before| before.has_shard(shard) && !before.is_halted(shard))
    }

    /// Whether the last amendment resumed every shard. No shard was left to execute it, so it
    /// is in force once it is signed, and no member who signs it gives its round up.
    pub fn has_just_resumed_all(&self) -> bool {
        let latest = self.bylaws().resumes.iter().filter(|(epoch, _)| *epoch == self.epoch());
        latest.count() == self.shards().len()
    }

    /// Other shards must have stopped taking a shard's slices before anyone can say what they have taken.
    pub(crate) fn check_resumes(&self, changes: &[Change]) -> Result<(), String> {
        let resumes = Vec::from_iter(changes.iter().filter_map(Change::as_resume));
        for (place, &&Resume { shard, ref keys, .. }) in resumes.iter().enumerate() {
            if resumes[..place].iter().any(|it| it.shard == shard) {
                return Err(format!("it resumes shard {shard} twice"));
            } else if !self.is_halted(shard) && resumes.len() < self.shards().len() {
                return Err(format!("an earlier amendment must halt shard {shard}"));
            }
            keys.iter().try_for_each(|key| self.check_fresh(key))?;
        }
        Ok(())
    }
}
