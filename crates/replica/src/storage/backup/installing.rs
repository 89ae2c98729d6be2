//! Putting a backup on a stopped replica's disk.
//!
//! The history comes first, then the snapshot, and last of all any new log. So a crash on the way
//! leaves a replica that knows less, and never one that votes on too little.
//!
//! A later snapshot is a jump, after which no replay reaches the blocks in the disk's own log. So
//! their history is synced first. For those that the log does not call final, it comes from the store.
//!
//! A state of format 1 goes on the disk as it is, and the replica then [ends that format](mod@crate::upgrade) with its peers,
//! unless a resume does.

use std::sync::Arc;

use bytes::Bytes;
use rand::CryptoRng;
use tallyport_archive::Archive;
use tallyport_net::Clock;
use tallyport_protocol::{Certified, ReplicaId, encode, format};
use tallyport_store::Disk;

use super::{Backup, replaying::AnyChain};
use crate::{
    Error, Limits, OpeningFile,
    records::{IDENTITY, Identity},
    storage::{
        format_1::disk::{self as old, DUE, HANDOVER},
        jumps::JUMPS,
        recovery::{self, AMNESIA, OWN_ROOM_BYTES, SNAPSHOT},
    },
};

/// Why a replica is given a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To catch up from. A certified state is as good from a store as from a peer.
    Seed,
    /// To vote from, under a fresh key, once an amendment names that key and the backup's last block.
    Resume,
}

/// A stopped replica's parts.
pub struct Installer {
    pub(crate) me: ReplicaId,
    pub(crate) opening: Option<OpeningFile>,
    pub(crate) limits: Limits,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) archive: Archive,
    pub(crate) clock: Arc<dyn Clock>,
    pub(crate) purpose: Purpose,
}

impl Installer {
    /// The replica's own archive.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Has it read another archive than the replica's own. It writes to neither.
    #[must_use]
    pub fn reading(self, archive: Archive) -> Self {
        Self { archive, ..self }
    }

    /// Only a disk with nothing but its marks can resume. Any other may know of later blocks or votes.
    pub(crate) async fn if_fit(self) -> Result<Self, Error> {
        recovery::check_format(&self.disk).await?;
        let is_used = |(name, _): &(String, u64)| {
            ![IDENTITY, DUE].contains(&name.as_str())
                && !["format-", "original"].iter().any(|it| name.starts_with(it))
        };
        if self.purpose == Purpose::Resume && self.disk.list().await?.iter().any(is_used) {
            return Err(Error::NotEmpty(self.me));
        }
        Ok(self)
    }

    /// Gives the disk the backup's history, and its state unless the disk has a later one.
    pub async fn install(&self, backup: &Backup, rng: &mut impl CryptoRng) -> Result<(), Error> {
        let Self { me, opening, limits, disk, archive, clock, .. } = self;
        let (me, opening) = (*me, opening.clone());
        let network = archive.network();
        if backup.shard() != me.shard {
            return Err(Error::ForeignData);
        }
        let is_due = old::is_due(network, me, limits, disk, &**clock).await?;
        let identity = Identity::of(network, me);
        let is_named = self.purpose == Purpose::Seed && identity.check(disk, &**clock).await?;
        let (history, _) = recovery::open_history(archive, me, limits, disk, clock, rng).await?;
        let (logged_view, mut own) = if is_due {
            let replayed =
                old::replay(network, me, opening.as_ref(), limits, (disk, None), &history, rng)
                    .await?;
            (replayed.logged_view(), AnyChain::Old(replayed.chain.into()))
        } else {
            let replayed =
                recovery::replay(network, me, opening, limits, (disk, None), &history, rng).await?;
            (replayed.logged_view(), AnyChain::Present(replayed.into_chain().into()))
        };
        if self.purpose == Purpose::Resume {
            // Its owner is an amendment that has yet to be written, so its first start names it.
            disk.remove(IDENTITY).await?;
        } else if !is_named {
            identity.claim(disk, &history).await?;
        }
        if backup.is_of_genesis() {
            return recovery::mark_format(disk, network.format()).await;
        }
        let Certified { header: base, certificate } =
            backup.base(network, rng).ok_or(Error::ForeignData)?;
        recovery::mark_format(disk, base.format().max(format::FIRST)).await?;
        recovery::record(&history, own.finalize(base.view, base.digest(), certificate));
        let chain = backup.replay(network, rng, |block| recovery::record(&history, [block]));
        let chain = chain.ok_or(Error::ForeignData)?;
        let (catalog, unproved) = (chain.ledger().catalog().clone(), own.unproved_decisions());
        archive.live_network().adopt(chain.ledger().network());
        history.follow(&catalog);
        let at_risk = unproved.start..unproved.end.min(base.decided);
        if !at_risk.is_empty() && !history.take_custody(&catalog, at_risk).await {
            return Err(history.last_failure().map_or(Error::WouldLoseHistory(me), Error::Archive));
        }
        history.flush().await?;
        if self.purpose == Purpose::Resume && !backup.jumps.is_empty() {
            disk.replace(JUMPS, encode(&backup.jumps).into()).await?;
        }

        let certified = chain.certified().expect("a backup begins with a certificate");
        // The later state would hide from the replica that its log has lost this vote.
        let is_signer = certified.certificate.signed().any(|(index, _)| index == me.index);
        if is_signer && logged_view.is_some_and(|view| view < certified.header.view) {
            disk.replace(AMNESIA, Bytes::new()).await?;
        }
        let saved = history.read_replaceable(SNAPSHOT).await?;
        let saved =
            saved.and_then(|it| AnyChain::load(network, me.shard, &it, OWN_ROOM_BYTES, rng));
        if saved.is_some_and(|saved| saved.tip().height >= certified.header.height) {
            return Ok(());
        }
        match chain {
            AnyChain::Old(_) if old::has(disk, HANDOVER).await? => return Ok(()),
            AnyChain::Old(_) if self.purpose == Purpose::Seed => old::mark_due(disk).await?,
            _ => old::mark_done(disk).await?,
        }
        disk.replace(SNAPSHOT, chain.snapshot().expect("it has a certificate")).await?;
        Ok(())
    }

    /// Ends a resume, with a new log. The replica's key must be one that has never voted.
    pub async fn begin_log(self) -> Result<(), Error> {
        assert_eq!(self.purpose, Purpose::Resume, "only an empty disk may get a new log");
        Ok(recovery::format(self.disk, &self.limits).await?)
    }
}
