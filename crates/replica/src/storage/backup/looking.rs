//! The last blocks that a store proves to be final, for a replica that must doubt its disk.
//!
//! There are three places to look, and each look stands alone, so that one which hangs or finds
//! junk hides nothing that another finds. No request or decision is decoded, since nothing has proved it.
//!
//! A header of a term that the replica has not heard of is checked by the store's amendments. Without those the look has failed.

use borsh::BorshDeserializeBounded;
use bytes::Bytes;
use rand::CryptoRng;
use tallyport_archive::{Archive, ArchiveError, StoreFailure};
use tallyport_protocol::{
    Certified, Enactment, Header, MAX_AMENDED_BYTES, decode, decode_first, term,
    wire::MAX_SNAPSHOT_BYTES,
};

use super::{Head, MAX_HEAD_BYTES, Object, term_name};

/// How many segments are tried for being there. That finds the last of 2^30.
const MAX_PROBES: usize = 512;

/// How much of a log upload is in memory at once. A usual one is shorter.
const WINDOW_BYTES: u64 = 4 << 20;

/// Where a certificate may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Look {
    /// The backup's head.
    Head,
    /// Its last object, if the head was lost or has yet to be written.
    BeyondHead,
    /// The last segment. On a busy shard that is often later than the backup.
    Segments,
}

/// A verified certificate, with any amendments that it takes to verify it.
pub(crate) struct Trace {
    pub certified: Certified,
    pub amendments: Option<Enactment>,
}

/// What a look has found, if anything.
pub(crate) type Found = Result<Option<Trace>, StoreFailure>;

type Unchecked = Result<Option<Certified>, StoreFailure>;

impl Look {
    pub const ALL: [Self; 3] = [Self::Head, Self::BeyondHead, Self::Segments];

    /// The replica has the blocks up to `height`, and the segments before `open_segment`.
    pub async fn take(
        self,
        archive: Archive,
        height: u64,
        open_segment: u64,
        mut rng: impl CryptoRng,
    ) -> Found {
        let found = match self {
            Self::Head => head(&archive).await?,
            Self::BeyondHead => beyond_head(&archive, height, &mut rng).await?,
            Self::Segments => last_segment(&archive, open_segment).await?,
        };
        check(&archive, found, &mut rng).await
    }
}

async fn check(archive: &Archive, found: Option<Certified>, rng: &mut impl CryptoRng) -> Found {
    let Some(certified) = found else { return Ok(None) };
    let epoch = term::epoch_of_view(certified.header.view);
    let (mut network, mut amendments) = (archive.network().clone(), None);
    if epoch > network.epoch() {
        let most_bytes = MAX_AMENDED_BYTES as u64 + MAX_HEAD_BYTES;
        let bytes = archive.store().get(&term_name(archive, epoch), most_bytes).await?;
        amendments = bytes.and_then(|bytes| decode::<Enactment>(&bytes).ok());
        let amended = amendments.as_ref().and_then(|it| network.enacted(it, rng).ok());
        let lack = || StoreFailure::Failed(format!("it lacks the amendments of term {epoch}"));
        network = amended.ok_or_else(lack)?.into();
    }
    let is_true = certified.verify_in_term(&network, archive.shard(), rng).is_ok();
    Ok(is_true.then_some(Trace { certified, amendments }))
}

async fn head(archive: &Archive) -> Unchecked {
    let bytes = Object::Head.get(archive).await?;
    Ok(bytes.and_then(|bytes| decode::<Head>(&bytes).ok()).map(|head| head.latest))
}

async fn beyond_head(archive: &Archive, height: u64, rng: &mut impl CryptoRng) -> Unchecked {
    let objects = Object::list(archive).await?;
    let head = check(archive, head(archive).await.unwrap_or_default(), rng).await;
    let known =
        head.unwrap_or_default().map_or(height, |it| it.certified.header.height.max(height));
    let later = objects.into_iter().filter(|object| object.last_height() > Some(known));
    Ok(match later.max_by_key(|object| object.last_height()) {
        Some(object @ Object::Snapshot { .. }) => {
            let start = archive.store().get_range(&object.name(archive), 0..MAX_HEAD_BYTES).await?;
            start.and_then(|bytes| decode_first(&mut &bytes[..]).ok())
        }
        Some(object) => last_shipped(archive, object.name(archive)).await?,
        None => None,
    })
}

/// The last of a log upload's [blocks](super::Shipped).
async fn last_shipped(archive: &Archive, name: String) -> Unchecked {
    let mut reader = Reader { archive, name, offset: 0, window: Bytes::new(), is_last: false };
    let mut last = None;
    for _ in 0..reader.next::<u32>().await?.unwrap_or(0) {
        let Some(length) = reader.next::<u32>().await? else { return Ok(None) };
        let end = reader.offset + u64::from(length);
        let start = reader.next::<(u8, Header)>().await?.filter(|_| reader.offset <= end);
        let Some((_kind, header)) = start else { return Ok(None) };
        reader.skip_to(end);
        let Some(certificate) = reader.next::<Option<_>>().await? else { return Ok(None) };
        last = certificate.map(|certificate| Certified { header, certificate });
    }
    Ok(last)
}

/// Reads short values from an object of any length.
struct Reader<'a> {
    archive: &'a Archive,
    name: String,
    offset: u64,
    /// What has been fetched from `offset` on.
    window: Bytes,
    /// Whether the object has no more than that.
    is_last: bool,
}

impl Reader<'_> {
    async fn next<T: BorshDeserializeBounded>(&mut self) -> Result<Option<T>, StoreFailure> {
        if (self.window.len() as u64) < MAX_HEAD_BYTES && !self.is_last {
            let end = self.offset + WINDOW_BYTES;
            let read = self.archive.store().get_range(&self.name, self.offset..end);
            self.window = read.await?.unwrap_or_default();
            self.is_last = (self.window.len() as u64) < WINDOW_BYTES || end > MAX_SNAPSHOT_BYTES;
        }
        let mut rest = &self.window[..];
        let value = decode_first(&mut rest).ok();
        self.skip_to(self.offset + (self.window.len() - rest.len()) as u64);
        Ok(value)
    }

    fn skip_to(&mut self, offset: u64) {
        let skipped = (offset - self.offset).min(self.window.len() as u64);
        (self.window, self.offset) = (self.window.slice(skipped as usize..), offset);
    }
}

/// Listing would take as long as the archive is old, so this goes on from `open` in growing strides.
async fn last_segment(archive: &Archive, open: u64) -> Unchecked {
    let (mut last, mut next, mut stride) = (None, open, 1_u64);
    for _ in 0..MAX_PROBES {
        let number = next.saturating_add(stride - 1);
        if archive.store().get_range(&archive.segment_name(number), 0..1).await?.is_some() {
            (last, next, stride) =
                (Some(number), number.saturating_add(1), stride.saturating_mul(2));
        } else if stride > 1 {
            stride = 1;
        } else {
            break;
        }
    }
    let Some(last) = last else { return Ok(None) };
    match archive.get(last).await {
        Ok(segment) => Ok(segment.last_certified()),
        Err(ArchiveError::Store(failure)) => Err(failure),
        Err(_) => Ok(None),
    }
}
