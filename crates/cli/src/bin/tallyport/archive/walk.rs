//! Down a certified catalog to its segments, oldest first.
//!
//! Each index is checked against the digest above it, and each segment against its summary. So
//! whatever a walk does not reach is not in the shard's history.

use std::{num::NonZero, ops::Range, pin::pin, thread};

use futures::{Stream, StreamExt, stream};
use tallyport_archive::{
    Archive, ArchiveError, Flaw,
    segment::{Part, Proved},
};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Digest,
    catalog::{Catalog, Index, Summary},
    decode,
};

/// Consecutive segments that have ended, as the catalog has them.
pub struct Stretch {
    pub summary: Summary,
    /// The digests of the wider indexes that its last segment carries, the narrowest first.
    carried: Vec<Digest>,
}

/// Segments that the catalog cannot tell apart, because the last of them has their index, and its copy is gone too.
pub struct Unindexed {
    pub segments: Range<u64>,
    pub cause: ArchiveError,
}

/// Stretches that cover each ended segment once. One is split for as long as `is_too_wide` says.
pub fn stretches<'a>(
    archive: &'a Archive,
    catalog: &Catalog,
    is_too_wide: &'a impl Fn(&Summary) -> bool,
) -> impl Stream<Item = Result<Stretch, Unindexed>> + 'a {
    let ended = catalog.summaries().rev().skip(1).cloned();
    let pending = Vec::from_iter(ended.map(|summary| Stretch { summary, carried: Vec::new() }));
    stream::unfold(pending, move |mut pending| async move {
        loop {
            let Stretch { summary, mut carried } = pending.pop()?;
            let Some(digest) = summary.index().filter(|_| is_too_wide(&summary)) else {
                return Some((Ok(Stretch { summary, carried }), pending));
            };
            let Index(children) = match index(archive, summary.last_segment(), digest).await {
                Ok(index) => index,
                Err(cause) => {
                    return Some((Err(Unindexed { segments: summary.segments, cause }), pending));
                }
            };
            carried.insert(0, digest);
            for summary in children.into_iter().rev() {
                pending.push(Stretch { summary, carried: std::mem::take(&mut carried) });
            }
        }
    })
}

async fn index(archive: &Archive, number: u64, digest: Digest) -> Result<Index, ArchiveError> {
    if let Some(index) = archive.copied_index(number, digest).await? {
        return Ok(index);
    }
    let part = archive.get(number).await?.part(Part::Index(digest));
    let index = part.and_then(|bytes| decode::<Index>(&bytes).ok());
    index.filter(|it| it.digest() == digest).ok_or(ArchiveError::Spoiled(number, Flaw::Incomplete))
}

/// What a store says was deleted on purpose. Nobody signs that, so it is held to a certified state.
pub struct Pruned {
    /// Segments below this number are gone.
    pub below: u64,
    /// The first moment after all that they had.
    pub until_ms: u64,
    /// Whether some had not ended, or were still within the retention.
    pub is_early: bool,
}

impl Pruned {
    pub async fn of(archive: &Archive, ledger: &Ledger) -> Result<Self, ArchiveError> {
        let (below, mut until_ms) = (archive.pruned().await?, 0);
        let is_split = |it: &Summary| it.segments.start < below && below < it.segments.end;
        let mut stretches = pin!(stretches(archive, ledger.catalog(), &is_split));
        while let Some(found) = stretches.next().await {
            let Summary { segments, dates, .. } = found.map_err(|it| it.cause)?.summary;
            if segments.end <= below {
                until_ms = until_ms.max(dates.latest_ms.saturating_add(1));
            }
        }
        let retention_ms = archive.retention_below_ms(below, &mut rand::rng()).await?;
        let due_ms = until_ms.saturating_add(retention_ms) - 1;
        let is_early = below > ledger.catalog().open_segment()
            || (below > 0 && due_ms > ledger.header().time_ms);
        Ok(Self { below, until_ms, is_early })
    }
}

/// How many segments to prove at once.
pub fn width() -> usize {
    thread::available_parallelism().map_or(2, NonZero::get)
}

/// A segment that is proved, and its size. It is also whole, if its `stretch` is given.
pub async fn prove(
    archive: &Archive,
    number: u64,
    stretch: Option<Stretch>,
) -> Result<(Proved, u64), ArchiveError> {
    let (segment, network) = (archive.get(number).await?, archive.network().clone());
    let bytes = segment.bytes().len() as u64;
    let proving = tokio::task::spawn_blocking(move || segment.prove(&network, &mut rand::rng()));
    let proved = proving.await.expect("proving never panics");
    let proved = proved.map_err(|flaw| ArchiveError::Spoiled(number, flaw))?;
    let is_whole = stretch.is_none_or(|Stretch { summary, carried }| {
        proved.summary == summary && proved.indexes.iter().map(Index::digest).eq(carried)
    });
    if is_whole {
        Ok((proved, bytes))
    } else {
        Err(ArchiveError::Spoiled(number, Flaw::Incomplete))
    }
}
