//! A shard's state in the archive: snapshots, and the final blocks that came after them.
//!
//! | Object, in `NETWORK/SHARD/backup/` | Holds |
//! |---|---|
//! | `snapshot-HEIGHT` | A certified header and the state after it, like the `snapshot` file |
//! | `blocks-FIRST-LAST` | A *shipment*: consecutive blocks, of which the last has a certificate |
//! | `head` | How far the shipments reach, so that replicas which share a store keep one copy |
//!
//! [`shipping`] writes them, a few seconds behind the shard. [`rebuilding`] reads them, believes
//! only what a certificate proves, and executes the blocks again. [`looking`] finds only how far they go.
//!
//! A backup proves that the shard *reached* a block, and never that it went no further. So a rebuilt
//! state may always be given to a replica to catch up from, but a shard may go on from one only if
//! its operators accept that risk. `docs/runbook.md` says what they accept.

mod installing;
mod looking;
mod rebuilding;
mod shipping;

use std::{collections::BTreeSet, future::ready};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use rand::CryptoRng;
use tallyport_archive::{Archive, StoreFailure};
use tallyport_protocol::{Certificate, Certified, decode, wire::MAX_SNAPSHOT_BYTES};

pub use self::{
    installing::{Installer, Purpose},
    rebuilding::{Backup, Findings, Rebuilt},
};
pub(crate) use self::{
    looking::{Found, Look},
    shipping::{Shipper, Step},
};

const FOLDER: &str = "backup";

/// A backup has about 2,000 objects at most, and a hundred times that if it was long refused deletions.
const MAX_OBJECTS: usize = 1 << 18;

const MAX_HEAD_BYTES: u64 = 4 << 10;

/// One of a backup's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Object {
    Snapshot { height: u64 },
    Blocks { first: u64, last: u64 },
    Head,
}

impl Object {
    fn name(self, archive: &Archive) -> String {
        archive.name(&match self {
            Self::Snapshot { height } => format!("{FOLDER}/snapshot-{height:012}"),
            Self::Blocks { first, last } => format!("{FOLDER}/blocks-{first:012}-{last:012}"),
            Self::Head => format!("{FOLDER}/head"),
        })
    }

    fn named(name: &str) -> Option<Self> {
        match Vec::from_iter(name.rsplit('/').next()?.split('-'))[..] {
            ["snapshot", height] => Some(Self::Snapshot { height: height.parse().ok()? }),
            ["blocks", first, last] => {
                Some(Self::Blocks { first: first.parse().ok()?, last: last.parse().ok()? })
            }
            _ => None,
        }
    }

    /// The last block that it has, by its name. A head names none.
    fn last_height(self) -> Option<u64> {
        match self {
            Self::Snapshot { height: last } | Self::Blocks { last, .. } => Some(last),
            Self::Head => None,
        }
    }

    /// The snapshots and then the shipments, each oldest first.
    async fn list(archive: &Archive) -> Result<BTreeSet<Self>, StoreFailure> {
        let names = archive.store().list(&archive.name(FOLDER));
        let objects = names.try_filter_map(|(name, _)| ready(Ok(Self::named(&name))));
        let objects: BTreeSet<_> = objects.take(MAX_OBJECTS + 1).try_collect().await?;
        if objects.len() > MAX_OBJECTS {
            return Err(StoreFailure(format!("its backup has over {MAX_OBJECTS} objects")));
        }
        Ok(objects)
    }

    async fn get(self, archive: &Archive) -> Result<Option<Bytes>, StoreFailure> {
        let most_bytes = if self == Self::Head { MAX_HEAD_BYTES } else { MAX_SNAPSHOT_BYTES };
        archive.store().get(&self.name(archive), most_bytes).await
    }

    async fn put(self, archive: &Archive, bytes: Bytes) -> Result<(), StoreFailure> {
        archive.store().put(&self.name(archive), bytes).await
    }
}

/// A block of a shipment. It stays as the log has it, so that shipping decodes nothing.
#[derive(BorshSerialize)]
struct Shipped {
    record: Vec<u8>,
    certificate: Option<Certificate>,
}

/// How far a backup reaches. It is written after all that it speaks of.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
struct Head {
    /// The last block. Its certificate keeps a damaged head from stopping the shipments for good.
    latest: Certified,
    base: Base,
}

/// The latest snapshot, and what has been shipped since.
#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
struct Base {
    height: u64,
    snapshot_bytes: u64,
    shipped_bytes: u64,
    shipments: u32,
}

impl Head {
    fn load(bytes: &[u8], archive: &Archive, rng: &mut impl CryptoRng) -> Option<Self> {
        let head: Self = decode(bytes).ok()?;
        head.latest.verify(archive.network(), archive.shard(), rng).ok()?;
        (head.base.height <= head.latest.header.height).then_some(head)
    }
}
