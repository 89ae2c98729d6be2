//! The last blocks that a store proves to be final, for a replica that must doubt its disk.
//!
//! There are three places to look, and each look stands alone, so that one which hangs or finds
//! junk hides nothing that another finds.

use rand::CryptoRng;
use tallyport_archive::{Archive, ArchiveError, StoreFailure};
use tallyport_protocol::{Certified, decode_first};

use super::{Head, MAX_HEAD_BYTES, Object, rebuilding::unpack};

/// How many segments are tried for being there. That finds the last of 2^30.
const MAX_PROBES: usize = 512;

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
        Ok(found.filter(|it| it.verify(archive.network(), archive.shard(), &mut rng).is_ok()))
    }
}

async fn head(archive: &Archive, rng: &mut impl CryptoRng) -> Found {
    let bytes = Object::Head.get(archive).await?;
    Ok(bytes.and_then(|bytes| Head::load(&bytes, archive, rng)).map(|head| head.latest))
}

async fn beyond_head(archive: &Archive, height: u64, rng: &mut impl CryptoRng) -> Found {
    let objects = Object::list(archive).await?;
    let known = head(archive, rng).await?.map_or(height, |it| it.header.height.max(height));
    let later = objects.into_iter().filter(|object| object.last_height() > Some(known));
    Ok(match later.max_by_key(|object| object.last_height()) {
        Some(object @ Object::Snapshot { .. }) => {
            let start = archive.store().get_range(&object.name(archive), 0..MAX_HEAD_BYTES).await?;
            start.and_then(|bytes| decode_first(&mut &bytes[..]).ok())
        }
        Some(object) => object.get(archive).await?.and_then(|bytes| {
            let (block, certificate) =
                unpack(&bytes, archive.network(), archive.shard(), rng)?.pop()?;
            Some(Certified { header: block.header.clone(), certificate: certificate? })
        }),
        None => None,
    })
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
    let segment = match archive.get(last).await {
        Ok(segment) => segment,
        Err(ArchiveError::Store(failure)) => return Err(failure),
        Err(_) => return Ok(None),
    };
    let end = segment.head().decisions.end;
    let blocks = segment.blocks(archive.network(), |numbers, _| numbers.end == end);
    Ok(blocks.ok().and_then(|mut blocks| blocks.pop()).map(|block| block.finality.certified))
}
