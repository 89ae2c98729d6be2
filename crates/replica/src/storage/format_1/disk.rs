//! Format 1's files, and the marks that say how far a disk has got.
//!
//! | The disk has | So it | And a replica |
//! |---|---|---|
//! | Format 1's `identity`, and no `format-2` | Is as release 0.1.0 left it | Refuses it |
//! | `format-1` and `format-2` | Has been through `tallyport upgrade` | Ends format 1 |
//! | Only `format-2` | Is done | Starts from its snapshot, or else from its `handover` |
//!
//! Release 0.1.0 knows no marks. It refuses a disk with another's `identity`, and format 2's is another's to it.
//!
//! Nothing else is rewritten. The log goes on, and the node passes over its older records. Format 1's
//! snapshot stays until the first of format 2 replaces it.

use std::sync::Arc;

use bytes::Bytes;
use rand::CryptoRng;
use tallyport_archive::history::History;
use tallyport_net::Clock;
use tallyport_protocol::{
    Certificate, Certified, Network, REPLICAS, ReplicaId, Vote, decode, decode_within, encode,
};
use tallyport_store::{Disk, Fingerprint, Log, Replay};

use super::OldChain;
use crate::{
    Error, Limits, OpeningFile,
    messages::upgrade::Ending,
    records::{Identity, Record},
    storage::recovery::{self, OWN_ROOM_BYTES, SNAPSHOT, log_config},
    votes::{self, Entries},
};

/// Says that format 1 has yet to be ended on this disk.
pub(crate) const DUE: &str = "format-1";

/// Has format 1's last certificate, and its [`Ending`].
const ENDING: &str = "ending";

pub(crate) const HANDOVER: &str = "handover";

/// Prepares a stopped replica's disk of format 1, and returns whether there was anything to do.
/// It can be run again after a crash at any point.
pub async fn upgrade(
    network: &Network,
    me: ReplicaId,
    limits: &Limits,
    disk: &Arc<dyn Disk>,
    clock: &dyn Clock,
) -> Result<bool, Error> {
    let is_needed = needs_upgrade(network, me, limits, disk, clock).await?;
    if is_needed {
        mark_due(&**disk).await?;
        Identity::of(network, me).write(&**disk).await?;
        recovery::mark_format(disk, tallyport_protocol::format::FIRST).await?;
    }
    Ok(is_needed)
}

/// Whether a replica has run on this disk under format 1, and [`upgrade`] has not finished since.
/// A disk on which none has ever run is as good in either format.
pub(crate) async fn needs_upgrade(
    network: &Network,
    me: ReplicaId,
    limits: &Limits,
    disk: &Arc<dyn Disk>,
    clock: &dyn Clock,
) -> Result<bool, Error> {
    let is_marked = recovery::check_format(disk).await?;
    let mut owner = Identity::read(&**disk, clock).await?;
    if owner.is_none()
        && !is_marked
        && let Some(mut log) = Log::open(disk.clone(), log_config(limits)).await?
    {
        while let Some((_, bytes)) = log.next().await? {
            if let Ok(Record::Owner(logged)) = decode(&bytes) {
                owner = Some(logged);
            }
        }
    }
    match owner {
        Some(owner) if owner == Identity::of_format_1(network, me) => Ok(true),
        Some(owner) if owner != Identity::of(network, me) => Err(Error::ForeignData),
        _ => Ok(!is_marked && has(&**disk, DUE).await?),
    }
}

/// Whether format 1 has yet to be ended on this disk. Refuses one that [`upgrade`] has not prepared.
pub(crate) async fn is_due(
    network: &Network,
    me: ReplicaId,
    limits: &Limits,
    disk: &Arc<dyn Disk>,
    clock: &dyn Clock,
) -> Result<bool, Error> {
    if !recovery::check_format(disk).await?
        && needs_upgrade(network, me, limits, disk, clock).await?
    {
        return Err(Error::NotUpgraded);
    }
    has(&**disk, DUE).await
}

pub(crate) async fn has(disk: &dyn Disk, file: &str) -> Result<bool, Error> {
    Ok(disk.list().await?.iter().any(|(name, _)| name == file))
}

pub(crate) async fn mark_due(disk: &dyn Disk) -> Result<(), Error> {
    Ok(disk.replace(DUE, Bytes::new()).await?)
}

/// The history of format 1's blocks must be durable, since nothing replays them after this.
pub(crate) async fn mark_done(disk: &dyn Disk) -> Result<(), Error> {
    Ok(disk.remove(DUE).await?)
}

/// Saves what the node needs, and [marks the disk as done](mark_done).
pub(crate) async fn finish(
    disk: &dyn Disk,
    ending: (Option<Certified>, Option<Ending>),
    handover: Option<Bytes>,
) -> Result<(), Error> {
    disk.replace(ENDING, encode(&ending).into()).await?;
    if let Some(handover) = handover {
        disk.replace(HANDOVER, handover).await?;
    }
    mark_done(disk).await
}

/// Unchecked. Peers have it too, so a file that cannot be read counts as none.
pub(crate) async fn read_ending(disk: &dyn Disk) -> (Option<Certified>, Option<Ending>) {
    let bytes = disk.read(ENDING).await.ok().flatten();
    bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default()
}

/// What format 1's snapshot and log lead to.
pub(crate) struct Replayed {
    pub chain: OldChain,
    /// The engine's journal.
    pub entries: Entries,
    pub votes: LoggedVotes,
    /// The log, if there is one, read as far as it goes.
    pub rest: Option<Replay>,
}

impl Replayed {
    /// The latest view that the log knows of, if there is a log and it has been used.
    pub fn logged_view(&self) -> Option<u64> {
        Some(self.votes.latest_view).filter(|&view| self.rest.is_some() && view > 0)
    }
}

/// What a log shows of the shard's votes.
#[derive(Default)]
pub(crate) struct LoggedVotes {
    /// The latest view that it knows of.
    pub latest_view: u64,
    /// The latest view that it calls final.
    pub final_view: u64,
    /// For each replica, the latest certificate that it has signed.
    pub signed: [Option<(Vote, Certificate)>; REPLICAS],
}

impl LoggedVotes {
    fn note(&mut self, vote: Vote, certificate: &Certificate) {
        for (index, latest) in self.signed.iter_mut().enumerate() {
            let is_later = latest.as_ref().is_none_or(|(it, _)| it.view < vote.view);
            if is_later && certificate.signers & (1 << index) != 0 {
                *latest = Some((vote, certificate.clone()));
            }
        }
    }
}

/// Loads format 1's snapshot, and replays its records on top of that and into the history. It writes
/// nothing, and refuses another's log.
pub(crate) async fn replay(
    network: &Arc<Network>,
    me: ReplicaId,
    opening: Option<&OpeningFile>,
    limits: &Limits,
    (disk, sought): (&Arc<dyn Disk>, Option<Fingerprint>),
    history: &History,
    rng: &mut impl CryptoRng,
) -> Result<Replayed, Error> {
    let saved = history.read_replaceable(SNAPSHOT).await?;
    let saved = saved.map(|bytes| OldChain::load(network, me.shard, &bytes, OWN_ROOM_BYTES, rng));
    if matches!(saved, Some(None)) {
        tracing::warn!("the snapshot is damaged; the state will be fetched from peers");
    }
    let mut chain =
        saved.flatten().map_or_else(|| OldChain::genesis(network, me.shard, opening), Ok)?;
    let (mut entries, mut votes) = (Entries::default(), LoggedVotes::default());
    let owners = [Identity::of_format_1(network, me), Identity::of(network, me)];
    let mut rest = Log::open(disk.clone(), log_config(limits)).await?;
    rest.as_mut().zip(sought).into_iter().for_each(|(log, sought)| log.look_for(sought));
    while let Some(log) = &mut rest
        && let Some((_, bytes)) = log.next().await?
    {
        // Only the blocks are laid out differently in the two formats. A landmark is of no use here.
        if let Some(header) = Record::header(&bytes) {
            if header.height > chain.tip().height {
                OldChain::block_of_record(&bytes, OWN_ROOM_BYTES)
                    .into_iter()
                    .for_each(|it| chain.add(it));
            }
            continue;
        }
        match decode_within(&bytes, OWN_ROOM_BYTES).map_err(|_| Error::ForeignData)? {
            Record::Final { view, block, certificate } => {
                votes.final_view = votes.final_view.max(view);
                chain
                    .header(block)
                    .iter()
                    .for_each(|it| votes.note(it.finalize_vote(), &certificate));
                recovery::record(history, chain.finalize(block, certificate));
                entries.trim(chain.tip().view);
            }
            Record::Notarized(it) => votes.note(it.vote(chain.tip()), &it.certificate),
            Record::Journal(entry) => entries.add(entry),
            Record::OldJournal(files) => {
                votes::format_1::read(me.shard, &files, &mut entries).ok_or(Error::ForeignData)?
            }
            Record::Owner(owner) if !owners.contains(&owner) => return Err(Error::ForeignData),
            Record::Owner(_) | Record::Block(_) | Record::Landmark(..) | Record::Repeat(_) => {}
        }
    }
    votes.final_view = votes.final_view.max(chain.tip().view);
    votes.latest_view = votes.final_view.max(entries.latest_view());
    Ok(Replayed { chain, entries, votes, rest })
}
