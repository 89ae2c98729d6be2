//! What stops a replica from voting: a final block that it [cannot get](crate::sync), and a fork.
//!
//! A block that it lacks stops it until it has that block. A fork stops it for good, since more than f
//! replicas have then failed, and whatever the shard decided next could spend money twice. The replica
//! keeps the proof in its `fork` file, and gives it to whoever asks for its status.
//!
//! But a tip that is [superseded](crate::chain::Chain::is_superseded) proves no such failure. The proof then moves
//! to `fork-superseded`, and the replica fetches the later term's state. It keeps its log, and so loses no vote.
//! It first [copies its own branch](crate::storage::Storage::keep_branch), in case the fork is a true one.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use rand::CryptoRng;
use tallyport_protocol::{Certified, Digest, Fork, term};
use tallyport_store::Disk;
use tokio::sync::Mutex;

use super::{Done, Node};
use crate::{host::Host, sync::is_current};

const FORK: &str = "fork";
const SUPERSEDED: &str = "fork-superseded";

pub(super) struct Halt {
    disk: Arc<dyn Disk>,
    pub fork: Option<Box<Fork>>,
    /// Whether the log is being read for a proof.
    is_proving: bool,
    /// Held while the proof's file is being written or moved.
    file: Arc<Mutex<()>>,
    /// The view of the tip whose fork has been set aside.
    set_aside: Option<u64>,
    /// Whether a proof has been set aside, by this process or an earlier one. It may be of a true fork, so the alarm stays on.
    pub has_superseded: bool,
    /// Whether a block that a witness has shown is overdue.
    pub lacks_block: bool,
}

impl Halt {
    /// Reads the proof that an earlier process has kept, unless the shard has resumed since.
    pub async fn open(host: &Host, disk: Arc<dyn Disk>, rng: &mut impl CryptoRng) -> Self {
        let kept = disk.read(FORK).await.ok().flatten();
        let fork = kept
            .and_then(|bytes| Fork::from_file(&bytes).ok())
            // The amendments that name a later term's keys have yet to be read.
            .filter(|fork| {
                fork.headers().iter().any(|it| term::epoch_of_view(it.view) > host.network.epoch())
                    || holds(host, fork, rng)
            });
        fork.iter().for_each(raise_alarm);
        let has_superseded = disk.read(SUPERSEDED).await.is_ok_and(|it| it.is_some());
        let (is_proving, file, set_aside, lacks_block) = Default::default();
        Self {
            disk,
            fork: fork.map(Box::new),
            is_proving,
            file,
            set_aside,
            has_superseded,
            lacks_block,
        }
    }

    /// Whether a fork is proved, or is about to be.
    pub fn is_for_a_fork(&self) -> bool {
        self.fork.is_some() || self.is_proving
    }

    /// Whether the replica must not vote for any block.
    pub fn is_on(&self) -> bool {
        self.is_for_a_fork() || self.lacks_block
    }
}

/// Whether an unchecked proof is true of the shard as it is now.
pub(super) fn holds(host: &Host, fork: &Fork, rng: &mut impl CryptoRng) -> bool {
    is_current(host, &fork.0[1].certified.header) && fork.verify(&host.network, rng).is_ok()
}

fn raise_alarm(fork: &Fork) {
    let heights = fork.headers().map(|header| header.height);
    tracing::error!(?heights, "the shard has forked: two final blocks conflict; not voting");
}

impl Node {
    /// Whether it votes, as it says to others.
    pub(super) fn takes_part(&self) -> bool {
        let is_waiting = self.sync.is_rejoining() || self.sync.awaits_shown(&self.chain);
        self.term.is_seated && !is_waiting && !self.halt.is_on()
    }

    /// Goes after the blocks that witnesses have shown.
    pub(super) fn seek_shown(&mut self, missing: &mut Vec<Digest>, now: Duration) {
        if let Some(rival) = self.sync.seek_shown(&mut self.chain, missing, now)
            && !rival.is_in_doubt(&self.host.network)
        {
            self.prove_fork(rival);
        }
        let height = self.sync.lacked_height(now);
        if !mem::replace(&mut self.halt.lacks_block, height.is_some()) && height.is_some() {
            tracing::warn!(height, "not voting without a block that a witness knows to be final");
        }
    }

    pub(super) fn prove_fork(&mut self, rival: Certified) {
        if !mem::replace(&mut self.halt.is_proving, true) {
            let proof = self.chain.prove_fork(rival, self.storage.log());
            self.chores.start(proof.map_ok(|fork| Done::Forked(fork.map(Box::new))));
        }
    }

    /// Takes the proof of a fork, if one could be made.
    pub(super) fn on_fork(&mut self, fork: Option<Box<Fork>>) {
        self.halt.is_proving = false;
        if let Some(fork) = fork.filter(|_| self.halt.fork.is_none() && !self.is_fork_set_aside()) {
            raise_alarm(&fork);
            let (disk, bytes) = (self.halt.disk.clone(), fork.to_file().into());
            let turn = self.halt.file.clone().try_lock_owned().expect("there is no proof yet");
            let keep = async move { disk.replace(FORK, bytes).await.map(|()| drop(turn)) };
            self.chores.start(keep.map(|kept| Ok(kept.map(|()| Done::ForkKept)?)));
            self.halt.fork = Some(fork);
        }
    }

    /// The halt ends only once no restart would bring it back.
    pub(super) fn set_fork_aside_if_superseded(&mut self) {
        let Some(fork) = &self.halt.fork else { return };
        let Ok(turn) = self.halt.file.clone().try_lock_owned() else { return };
        if self.is_fork_set_aside() {
            self.halt.fork = None;
        } else if self.chain.is_superseded(&self.host.network)
            && let Some(tip) = self.chain.certified()
        {
            tracing::warn!(
                height = self.chain.tip().height,
                "a retired key has signed this replica's side of the fork; following the later term"
            );
            let (disk, bytes) = (self.halt.disk.clone(), Bytes::from(fork.to_file()));
            let copy =
                self.storage.keep_branch(&self.host, &self.chain, tip, (FORK, bytes.clone()));
            self.chores.start(async move {
                let _turn = turn;
                copy.await?;
                disk.replace(SUPERSEDED, bytes).await?;
                disk.remove(FORK).await?;
                Ok(Done::ForkKept)
            });
            self.halt.has_superseded = true;
            self.halt.set_aside = Some(self.chain.tip().view);
        }
    }

    fn is_fork_set_aside(&self) -> bool {
        self.halt.set_aside == Some(self.chain.tip().view)
    }
}
