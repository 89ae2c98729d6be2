//! What is on disk, and how a replica starts from it.
//!
//! | File | Holds | If it is lost |
//! |---|---|---|
//! | `format-N` | Nothing. There is one [mark](format::mark) for each format that the other files may have | Written again |
//! | `identity` | The shard's [signing id](Network::signing_id) or its latest resume, and the replica's id | Written again, unless the log or the history is another's |
//! | `log*` | [`Record`]s: blocks, certificates, and the engine's journal | Amnesia |
//! | `snapshot` | A certified header, and the state after it | Fetched from peers, or read again if it could not be |
//! | `history*` | The newest segments of history | Read from the archive, or backfilled from peers |
//! | `handover`, `ending` | What [the upgrade](super::format_1) has left | The state is fetched from peers |
//! | `equivocations` | The [proofs against peers](super::accusations) | Peers may have them too |
//! | `jumps` | [Where the date has jumped](super::jumps) | Fetched from peers, or from the store |
//! | `rolled-back` | Which [marker](super::marker) has given it amnesia | That marker may do so again |
//! | `amnesia` | Nothing. It says that votes may have been forgotten | |

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use rand::{CryptoRng, RngExt};
use tallyport_archive::{
    Archive,
    history::{History, Setup, Wants},
};
use tallyport_ledger::{Checked, Ledger};
use tallyport_net::Clock;
use tallyport_protocol::{
    Certificate, Certified, Header, Network, ReplicaId, ShardId, decode_first, decode_within,
    format,
};
use tallyport_store::{Disk, Fingerprint, Log, LogConfig, Position, Replay, StoreError, Writer};

use crate::{
    Error, Limits, OpeningFile,
    chain::{Chain, Finalized, Proved, TermStart},
    host::chores::Aside,
    records::{BLOCK, Identity, Record},
    storage::format_1::{Aftercare, OldChain},
    votes::{Entries, format_1},
};

/// What this replica once held in memory is never too large to load. Whoever else can write to its
/// disk has its key as well.
pub(crate) const OWN_ROOM_BYTES: usize = usize::MAX;

pub(crate) const SNAPSHOT: &str = "snapshot";
pub(crate) const AMNESIA: &str = "amnesia";

/// What a replica knows when it starts.
pub(crate) struct Recovered {
    pub chain: Chain,
    pub log: Log,
    pub writer: Writer,
    /// The engine's journal.
    pub entries: Entries,
    /// Where the log goes on from the snapshot; `None` if it is new, and a snapshot is owed.
    pub checkpoint: Option<Position>,
    /// Whether it knows that it may have forgotten votes.
    pub amnesia: bool,
    pub is_snapshot_unread: bool,
    pub aftercare: Aftercare,
}

/// Prepares the disk of a replica whose key has never signed a vote. On a disk that is merely
/// empty, a replica assumes that it has lost its memory.
pub async fn format(disk: Arc<dyn Disk>, limits: &Limits) -> Result<(), StoreError> {
    Log::create(disk, log_config(limits)).await.map(drop)
}

pub(crate) fn log_config(limits: &Limits) -> LogConfig {
    LogConfig { segment_bytes: limits.log_segment_bytes, ..LogConfig::default() }
}

/// Refuses a disk of a later format, before any file is read. Returns whether it has this format's mark.
pub(crate) async fn check_format(disk: &Arc<dyn Disk>) -> Result<bool, Error> {
    let files = disk.list().await?;
    files.iter().try_for_each(|(name, _)| format::check_name(name))?;
    Ok(files.iter().any(|(name, _)| name == format::MARK))
}

/// Refuses a format that is in force, unless this program knows it.
pub(crate) fn check_in_force(in_force: u32) -> Result<(), Error> {
    format::check(in_force).map_err(|_| Error::LeftBehind(in_force))
}

/// Writes the marks that the disk lacks, up to that of a format which is in force.
pub(crate) async fn mark_format(disk: &Arc<dyn Disk>, in_force: u32) -> Result<(), Error> {
    check_in_force(in_force)?;
    let files = disk.list().await?;
    for mark in (format::FIRST..=in_force).rev().map(format::mark) {
        if files.iter().all(|(name, _)| *name != mark) {
            disk.replace(&mark, Bytes::new()).await?;
        }
    }
    Ok(())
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

/// Goes on from a replay, with a log that is ready for more.
pub(crate) async fn recover(
    Replayed { mut chain, mut entries, mut checkpoint, rest, is_snapshot_unread, aftercare }: Replayed,
    limits: &Limits,
    disk: &Arc<dyn Disk>,
    history: &History,
) -> Result<Recovered, Error> {
    let mut amnesia = disk.read(AMNESIA).await?.is_some();
    let (log, writer, is_intact) = reopen_log(rest, limits, disk, history).await?;
    if is_intact {
        checkpoint.get_or_insert(log.end());
    } else {
        (amnesia, checkpoint, entries, chain) =
            (true, None, Entries::default(), chain.without_log());
    }
    Ok(Recovered {
        chain,
        log,
        writer,
        entries,
        checkpoint,
        amnesia,
        is_snapshot_unread,
        aftercare,
    })
}

/// Makes a log that has been replayed ready for more, or else marks amnesia and begins a new one. Says whether it was intact.
pub(crate) async fn reopen_log(
    rest: Option<Replay>,
    limits: &Limits,
    disk: &Arc<dyn Disk>,
    history: &History,
) -> Result<(Log, Writer, bool), Error> {
    if let Some(rest) = rest
        && let Some((log, writer)) = rest.finish().await?
    {
        return Ok((log, writer, true));
    }
    tracing::warn!("the log is missing or damaged; not voting until the shard has moved on");
    // The mark comes first, or a crash here would leave a new log that looks complete.
    disk.replace(AMNESIA, Bytes::new()).await?;
    // What could be replayed is about to be in no log.
    history.flush().await?;
    let (log, writer) = Log::create(disk.clone(), log_config(limits)).await?;
    Ok((log, writer, false))
}

/// What a disk's snapshot and log lead to.
pub(crate) struct Replayed {
    chain: Chain,
    entries: Entries,
    /// Where the log has the first block beyond the snapshot.
    checkpoint: Option<Position>,
    /// The log, if there is one, read as far as it goes.
    rest: Option<Replay>,
    is_snapshot_unread: bool,
    aftercare: Aftercare,
}

impl Replayed {
    /// The latest view that the log knows of, if there is a log and it has been used.
    pub fn logged_view(&self) -> Option<u64> {
        let view = self.chain.latest_final_view().max(self.entries.latest_view());
        (self.rest.is_some() && view > 0).then_some(view)
    }

    /// Whether the log has the contents that were sought.
    pub fn has_found(&self) -> bool {
        self.rest.as_ref().is_some_and(Replay::has_found)
    }

    /// Whether the log begins beyond them, and leads to a final block after this view.
    pub fn has_outgrown(&self, view: u64) -> bool {
        self.rest.as_ref().is_some_and(Replay::begins_beyond_sought) && view < self.chain.tip().view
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
    opening: Option<OpeningFile>,
    limits: &Limits,
    (disk, sought): (&Arc<dyn Disk>, Option<Fingerprint>),
    history: &History,
    rng: &mut impl CryptoRng,
) -> Result<Replayed, Error> {
    let saved = history.read_replaceable(SNAPSHOT).await?;
    let is_snapshot_unread = saved.as_ref().is_some_and(Bytes::is_empty);
    let resumed =
        saved.as_ref().and_then(|bytes| resumed_from_format_1(network, me.shard, bytes, rng));
    let saved = saved.filter(|bytes| !is_of_format_1(bytes));
    let saved = saved.map(|bytes| {
        let (state, certificate) = load_snapshot(network, me.shard, &bytes, OWN_ROOM_BYTES, rng)?;
        Some(Chain::new(state.into_ledger(), Some(certificate)))
    });
    if matches!(saved, Some(None)) {
        tracing::warn!("the snapshot is damaged; the state will be fetched from peers");
    }
    let aftercare = Aftercare::open(disk, history).await?;
    let mut chain = match saved.flatten() {
        Some(chain) => chain,
        None => match resumed.or(aftercare.term_start(network, me.shard, opening.as_ref(), rng)?) {
            Some(start) => Chain::begin_term(start),
            None => {
                let ledger = Ledger::genesis(
                    network.clone(),
                    me.shard,
                    opening.as_ref().map(|read| read()).transpose()?.as_ref(),
                )?;
                Chain::new(ledger, None)
            }
        },
    };

    let (mut entries, mut checkpoint) = (Entries::default(), None);
    let mut rest = Log::open(disk.clone(), log_config(limits)).await?;
    if let Some(replay) = &mut rest {
        sought.into_iter().for_each(|it| replay.look_for(it));
        let saved_height = chain.tip().height;
        while let Some((position, bytes)) = replay.next().await? {
            // Most of the log is blocks that the snapshot covers, and that are kept only for peers.
            let is_covered = |header: &Header| bytes[0] == BLOCK && header.height <= saved_height;
            if Record::header(&bytes).is_some_and(|it| is_covered(&it) || it.format() == 1) {
                continue;
            }
            match decode_within(&bytes, OWN_ROOM_BYTES).map_err(|_| Error::ForeignData)? {
                Record::Block(block) => {
                    checkpoint.get_or_insert(position);
                    chain.add_bare(block, Some(position), Duration::ZERO);
                }
                Record::Final { view, block, certificate } => {
                    chain.add_certificate(view, block, certificate);
                    apply_final(&mut chain, history);
                    entries.trim(chain.floor_view());
                }
                Record::Owner(owner) if owner == Identity::of(network, me) => {}
                Record::Owner(owner) if owner == Identity::of_format_1(network, me) => {}
                Record::Owner(_) => return Err(Error::ForeignData),
                Record::Journal(entry) => entries.add(entry),
                Record::OldJournal(files) => {
                    format_1::read(me.shard, &files, &mut entries).ok_or(Error::ForeignData)?
                }
                Record::Repeat(repeat) => {
                    chain.add_finalization(repeat);
                    apply_final(&mut chain, history);
                }
                Record::Landmark(block, certificate) => chain.restore_landmark(block, certificate),
                Record::Notarized(notarization) => chain.add_notarization(notarization, None),
            }
        }
    }
    entries.trim(chain.floor_view());
    chain.share_epoch(history.archive().live_network());
    Ok(Replayed { chain, entries, checkpoint, rest, is_snapshot_unread, aftercare })
}

/// What a shard begins from, if this snapshot is of format 1 and a resume names its block. The resume ends that format.
fn resumed_from_format_1(
    network: &Arc<Network>,
    shard: ShardId,
    snapshot: &[u8],
    rng: &mut impl CryptoRng,
) -> Option<TermStart> {
    let header = decode_first(&mut &*snapshot).ok().filter(|it: &Header| it.format() == 1)?;
    network.resumed_from(&header)?;
    let ledger = OldChain::load(network, shard, snapshot, OWN_ROOM_BYTES, rng)?.converted();
    let ledger = ledger.with_resumes_of(network.clone());
    Some(TermStart { view: ledger.settled().next_term()?, ledger, unproved: Vec::new() })
}

/// Applies a certificate of the log's, unless the snapshot that its blocks follow is lost.
fn apply_final(chain: &mut Chain, history: &History) {
    let finalized = chain.finalize(None).unwrap_or_default();
    record(history, finalized.into_iter().flat_map(Finalized::into_proved));
}

/// Keeps final blocks' decisions and entries.
pub(crate) fn record(history: &History, blocks: impl IntoIterator<Item = Proved>) {
    blocks.into_iter().for_each(|(filing, decided)| history.record(filing, decided));
}

/// The contents of the `snapshot` file.
pub(crate) fn save_snapshot(certified: &Certified, ledger: &Ledger) -> Bytes {
    ledger.freeze().snapshot_after(certified).into()
}

/// The same, of the state as it is now, but made beside the loop.
pub(crate) fn save_snapshot_aside(
    aside: &Aside,
    certified: Certified,
    ledger: &Ledger,
) -> BoxFuture<'static, Bytes> {
    let frozen = ledger.freeze();
    aside.run(move || frozen.snapshot_after(&certified).into())
}

/// Whether a snapshot file is of format 1, by its header.
pub(crate) fn is_of_format_1(mut snapshot: &[u8]) -> bool {
    decode_first(&mut snapshot).is_ok_and(|it: Header| it.format() == 1)
}

/// Checks the file as it would a peer's snapshot, with so much memory for the state.
pub(crate) fn load_snapshot<'a>(
    network: &Arc<Network>,
    shard: ShardId,
    mut bytes: &'a [u8],
    room_bytes: usize,
    rng: &mut impl CryptoRng,
) -> Option<(Checked<'a>, Certificate)> {
    let certified: Certified = decode_first(&mut bytes).ok()?;
    let header = Some(certified.header.clone()).filter(|it| it.shard == shard)?;
    let state = Ledger::check(network.clone(), header, bytes, room_bytes).ok()?;
    // Only its own amendments may name its signers.
    certified.verify_in_term(state.network(), shard, rng).ok()?;
    Some((state, certified.certificate))
}
