//! The last blocks that a store proves to be final, for a replica that must doubt its disk.
//!
//! There are three places to look, and each look stands alone, so that one which hangs or finds
//! junk hides nothing that another finds. No request or decision is decoded, since nothing has proved it.

use borsh::BorshDeserializeBounded;
use bytes::Bytes;
use rand::CryptoRng;
use tallyport_archive::{Archive, ArchiveError, StoreFailure};
use tallyport_protocol::{Certified, Header, decode_first, wire::MAX_SNAPSHOT_BYTES};

use super::{Head, MAX_HEAD_BYTES, Object};

/// How many segments are tried for being there. That finds the last of 2^30.
const MAX_PROBES: usize = 512;

/// How much of a shipment is in memory at once. A usual one is shorter.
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

/// A verified certificate, if a look found any.
pub(crate) type Found = Result<Option<Certified>, StoreFailure>;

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
            Self::Head => head(&archive, &mut rng).await?,
            Self::BeyondHead => beyond_head(&archive, height, &mut rng).await?,
            Self::Segments => last_segment(&archive, open_segment).await?,
        };
        Ok(found
            .filter(|it| it.verify_in_term(archive.network(), archive.shard(), &mut rng).is_ok()))
    }
}

async fn head(archive: &Archive, rng: &mut impl CryptoRng) -> Found {
    let bytes = Object::Head.get(archive).await?;
    Ok(bytes.and_then(|bytes| Head::load(&bytes, archive, rng)).map(|head| head.latest))
}

async fn beyond_head(archive: &Archive, height: u64, rng: &mut impl CryptoRng) -> Found {
    let objects = Object::list(archive).await?;
    let head = head(archive, rng).await.unwrap_or_default();
    let known = head.map_or(height, |it| it.header.height.max(height));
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

/// The last of a shipment's [blocks](super::Shipped).
async fn last_shipped(archive: &Archive, name: String) -> Found {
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
async fn last_segment(archive: &Archive, open: u64) -> Found {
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
