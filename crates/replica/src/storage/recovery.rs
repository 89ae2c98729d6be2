//! What is on disk, and how a replica starts from it.
//!
//! | File | Holds | If it is lost |
//! |---|---|---|
//! | `format-1` | Nothing. It is the [mark](format::MARK) of the other files' format | Written again |
//! | `identity` | The shard's [signing id](Network::signing_id) and the replica's id | Written again, unless the log or the history is another's |
//! | `log*` | [`Record`]s: blocks, certificates, and the engine's journal | Amnesia |
//! | `snapshot` | A certified header, and the state after it | Fetched from peers, or read again if it could not be |
//! | `history*` | The newest segments of history | Read from the archive, or refilled from peers |
//! | `amnesia` | Nothing. It says that votes may have been forgotten | |

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use rand::{CryptoRng, RngExt};
use tallyport_archive::{
    Archive,
    history::{History, Setup, Wants, read_replaceable},
};
use tallyport_ledger::Ledger;
use tallyport_net::Clock;
use tallyport_protocol::{
    Block, Certificate, Certified, Digest, Domain, Header, Network, OpeningBalances, ReplicaId,
    ShardId, decode, decode_first, decode_within, encode, format, with_encoding,
};
use tallyport_store::{Disk, Fingerprint, Log, LogConfig, Position, Replay, StoreError, Writer};

use crate::{
    Error, Limits,
    chain::{Chain, Finalized, Notarization},
    consensus::engine::{Journal, Sections},
};

/// What this replica once held in memory is never too large to load. Whoever else can write to its
/// disk has its key as well.
pub(crate) const OWN_ROOM_BYTES: usize = usize::MAX;

pub(crate) const IDENTITY: &str = "identity";
pub(crate) const SNAPSHOT: &str = "snapshot";
pub(crate) const AMNESIA: &str = "amnesia";

/// Tells a damaged identity from a foreign one.
const IDENTITY_DOMAIN: Domain = Domain::new("tallyport data folder");

/// What the log holds.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Record {
    /// A block that this replica may vote for, or that a quorum has.
    Block(Arc<Block>),
    /// An earlier block is final.
    Final { view: u64, block: Digest, certificate: Certificate },
    /// New contents for some of the engine's files.
    Journal(Sections),
    /// The [landmark](Chain::landmark) of the snapshot that follows.
    Landmark(Arc<Block>, Certificate),
    /// The latest notarization. It comes before any vote to finalize its block, and can be read without the engine.
    Notarized(Notarization),
    /// Whose log this is. It is logged at each start and with each snapshot.
    Owner(Identity),
}

impl Record {
    pub fn append_to(&self, log: &Log) -> Position {
        with_encoding(self, |bytes| log.append(bytes))
    }

    /// The height of an encoded [`Self::Block`], without decoding its inputs.
    fn block_height(bytes: &[u8]) -> Option<u64> {
        let header: Header = decode_first(&mut bytes.strip_prefix(&[0])?).ok()?;
        Some(header.height)
    }
}

/// What a replica knows when it starts.
pub(crate) struct Recovered {
    pub chain: Chain,
    pub log: Log,
    pub writer: Writer,
    /// The engine's journal.
    pub sections: Sections,
    /// Where the log goes on from the snapshot; `None` if it is new, and a snapshot is owed.
    pub checkpoint: Option<Position>,
    /// Whether it knows that it may have forgotten votes.
    pub amnesia: bool,
    pub is_snapshot_unread: bool,
}

/// Prepares the disk of a replica whose key has never signed a vote. On a disk that is merely
/// empty, a replica assumes that it has lost its memory.
pub async fn format(disk: Arc<dyn Disk>, limits: &Limits) -> Result<(), StoreError> {
    Log::create(disk, log_config(limits)).await.map(drop)
}

fn log_config(limits: &Limits) -> LogConfig {
    LogConfig { segment_bytes: limits.log_segment_bytes, ..LogConfig::default() }
}

/// Refuses a disk of a later format, before any file is read. Returns whether it has this format's mark.
pub(crate) async fn check_format(disk: &Arc<dyn Disk>) -> Result<bool, Error> {
    let files = disk.list().await?;
    files.iter().try_for_each(|(name, _)| format::check_name(name))?;
    Ok(files.iter().any(|(name, _)| name == format::MARK))
}

pub(crate) async fn mark_format(disk: &Arc<dyn Disk>) -> Result<(), StoreError> {
    disk.replace(format::MARK, Bytes::new()).await
}

/// Whose a disk is: a shard's latest signing id, and one of its replicas.
///
/// So a disk from before its shard's resume is another's, since it may have the lost blocks. So is
/// one from after a resume that the manifest lacks.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Identity(Digest, ReplicaId);

impl Identity {
    pub fn of(network: &Network, me: ReplicaId) -> Self {
        Self(network.signing_id(me.shard, u64::MAX), me)
    }

    /// Refuses a disk whose `identity` file names another. Returns whether it names anyone.
    pub async fn check(self, disk: &dyn Disk, clock: &dyn Clock) -> Result<bool, Error> {
        let found: Option<(Self, Digest)> =
            read_replaceable(disk, clock, IDENTITY).await?.and_then(|bytes| decode(&bytes).ok());
        match found.filter(|(identity, seal)| IDENTITY_DOMAIN.hash(identity) == *seal) {
            Some((found, _)) if found != self => Err(Error::ForeignData),
            found => Ok(found.is_some()),
        }
    }

    /// Writes that file, unless the history is another's. The log must have been [replayed](replay), since it may name another.
    pub async fn claim(self, disk: &dyn Disk, history: &History) -> Result<(), Error> {
        if history.has_foreign_blocks().await {
            return Err(Error::ForeignData);
        }
        Ok(disk.replace(IDENTITY, encode(&(self, IDENTITY_DOMAIN.hash(&self))).into()).await?)
    }
}

/// Opens the history that is on the disk, or an empty one.
pub(crate) async fn open_history(
    archive: &Archive,
    me: ReplicaId,
    limits: &Limits,
    disk: &Arc<dyn Disk>,
    clock: &Arc<dyn Clock>,
    rng: &mut impl CryptoRng,
) -> Result<(History, Wants), StoreError> {
    History::open(Setup {
        index: me.index,
        disk: disk.clone(),
        archive: archive.clone(),
        clock: clock.clone(),
        seed: rng.random(),
        history_bytes: limits.history_bytes,
        unarchived_bytes: limits.unarchived_bytes,
        scrub_bytes_per_s: limits.scrub_bytes_per_s,
    })
    .await
}

/// Makes a log that has been replayed ready for more, or else begins a new one.
pub(crate) async fn recover(
    Replayed { mut chain, mut sections, mut checkpoint, rest, is_snapshot_unread }: Replayed,
    limits: &Limits,
    disk: &Arc<dyn Disk>,
    history: &History,
) -> Result<Recovered, Error> {
    let mut amnesia = disk.read(AMNESIA).await?.is_some();
    let intact = match rest {
        Some(rest) => rest.finish().await?,
        None => None,
    };
    let (log, writer) = match intact {
        Some((log, writer)) => {
            checkpoint.get_or_insert(log.end());
            (log, writer)
        }
        None => {
            tracing::warn!(
                "the log is missing or damaged; not voting until the shard has moved on"
            );
            // The mark comes first, or a crash here would leave a new log that looks complete.
            disk.replace(AMNESIA, Bytes::new()).await?;
            // What could be replayed is about to be in no log.
            history.flush().await?;
            (amnesia, checkpoint, sections) = (true, None, Sections::new());
            chain = Chain::new(chain.ledger().clone(), chain.certificate().cloned());
            Log::create(disk.clone(), log_config(limits)).await?
        }
    };
    Ok(Recovered { chain, log, writer, sections, checkpoint, amnesia, is_snapshot_unread })
}

/// What a disk's snapshot and log lead to.
pub(crate) struct Replayed {
    chain: Chain,
    sections: Sections,
    /// Where the log has the first block beyond the snapshot.
    checkpoint: Option<Position>,
    /// The log, if there is one, read as far as it goes.
    rest: Option<Replay>,
    is_snapshot_unread: bool,
}

impl Replayed {
    /// The latest view that the log knows of, if there is a log and it has been used.
    pub fn logged_view(&self) -> Option<u64> {
        let view = self.chain.latest_final_view().max(Journal::latest_view_in(&self.sections));
        (self.rest.is_some() && view > 0).then_some(view)
    }

    /// Whether the log has the contents that were sought.
    pub fn has_found(&self) -> bool {
        self.rest.as_ref().is_some_and(Replay::has_found)
    }

    /// Lets go of the log.
    pub fn into_chain(self) -> Chain {
        self.chain
    }
}

/// Loads the snapshot, and replays the log on top of it and into the history. It writes nothing,
/// and refuses another's log.
pub(crate) async fn replay(
    network: &Arc<Network>,
    me: ReplicaId,
    opening: Option<OpeningBalances>,
    limits: &Limits,
    (disk, sought): (&Arc<dyn Disk>, Option<Fingerprint>),
    history: &History,
    rng: &mut impl CryptoRng,
) -> Result<Replayed, Error> {
    let saved = history.read_replaceable(SNAPSHOT).await?;
    let is_snapshot_unread = saved.as_ref().is_some_and(Bytes::is_empty);
    let saved = saved.map(|bytes| load_snapshot(network, me.shard, &bytes, OWN_ROOM_BYTES, rng));
    if matches!(saved, Some(None)) {
        tracing::warn!("the snapshot is damaged; the state will be fetched from peers");
    }
    let mut chain = match saved.flatten() {
        Some((ledger, certificate)) => Chain::new(ledger, Some(certificate)),
        None => {
            let ledger = Ledger::genesis(network.clone(), me.shard, opening.as_ref())?;
            Chain::new(ledger, None)
        }
    };

    let (mut sections, mut checkpoint) = (Sections::new(), None);
    let mut rest = Log::open(disk.clone(), log_config(limits)).await?;
    if let Some(replay) = &mut rest {
        sought.into_iter().for_each(|it| replay.look_for(it));
        let saved_height = chain.tip().height;
        while let Some((position, bytes)) = replay.next().await? {
            // Most of the log is blocks that the snapshot covers, and that are kept only for peers.
            if Record::block_height(&bytes).is_some_and(|height| height <= saved_height) {
                continue;
            }
            match decode_within(&bytes, OWN_ROOM_BYTES).map_err(|_| Error::ForeignData)? {
                Record::Block(block) => {
                    checkpoint.get_or_insert(position);
                    chain.add_bare(block, Some(position), Duration::ZERO);
                }
                Record::Final { view, block, certificate } => {
                    chain.add_certificate(view, block, certificate);
                    let finalized = chain.finalize(None).unwrap_or_default();
                    finalized.into_iter().for_each(|block| record(history, block));
                    Journal::trim(&mut sections, chain.tip().view);
                }
                Record::Owner(owner) if owner == Identity::of(network, me) => {}
                Record::Owner(_) => return Err(Error::ForeignData),
                Record::Journal(changed) => sections.extend(changed),
                Record::Landmark(block, certificate) => chain.restore_landmark(block, certificate),
                Record::Notarized(notarization) => chain.add_notarization(notarization, None),
            }
        }
    }
    chain.share_epoch(history.archive().live_network());
    Ok(Replayed { chain, sections, checkpoint, rest, is_snapshot_unread })
}

/// Keeps a final block's decisions and entries.
pub(crate) fn record(history: &History, finalized: Finalized) {
    let decided = finalized.decided.map(|(decisions, finality)| decisions.with_finality(finality));
    history.record(finalized.filing, decided);
}

/// The contents of the `snapshot` file.
pub(crate) fn save_snapshot(certified: &Certified, ledger: &Ledger) -> Bytes {
    ledger.snapshot_after(certified).into()
}

/// Checks the file as it would a peer's snapshot, with so much memory for the state.
pub(crate) fn load_snapshot(
    network: &Arc<Network>,
    shard: ShardId,
    mut bytes: &[u8],
    room_bytes: usize,
    rng: &mut impl CryptoRng,
) -> Option<(Ledger, Certificate)> {
    let certified: Certified = decode_first(&mut bytes).ok()?;
    certified.verify_in_term(network, shard, rng).ok()?;
    let ledger = Ledger::restore_within(network.clone(), certified.header, bytes, room_bytes);
    Some((ledger.ok()?, certified.certificate))
}
