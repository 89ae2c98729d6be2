//! A shard's state in the archive: snapshots, and the final blocks that came after them.
//!
//! | Object, in `NETWORK/SHARD/backup/` | Holds |
//! |---|---|
//! | `snapshot-MARK-HEIGHT` | A certified header and the state after it, like the `snapshot` file |
//! | `blocks-FIRST-MARK-LAST` | A *log upload*: consecutive blocks, of which the last has a certificate |
//! | `head` | How far the log uploads reach, so that replicas which share a store keep one copy |
//! | `term-EPOCH` | The amendments that name the keys of the term which began then, with their proof |
//! | `format-2` | Nothing. It is the [mark](format::MARK) of the latest format among them. Each header names its own |
//!
//! [`shipping`] writes them, a few seconds behind the shard. [`rebuilding`] reads them, believes
//! only what a certificate proves, and executes the blocks again. [`looking`] finds only how far they go.
//! [`scrubbing`] finds what has been spoiled since.
//!
//! A backup proves that the shard *reached* a block, and never that it went no further. So a rebuilt
//! state may always be given to a replica to catch up from, but a shard may go on from one only if
//! its operators accept that risk. `docs/runbook.md` says what they accept.

mod installing;
mod lineage;
mod looking;
mod rebuilding;
mod replaying;
mod scrubbing;
mod shipping;

use std::{collections::BTreeSet, fmt, future::ready};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use rand::CryptoRng;
use tallyport_archive::{Archive, StoreFailure};
use tallyport_protocol::{Certificate, Certified, decode, format, wire::MAX_SNAPSHOT_BYTES};

pub use self::{
    installing::{Installer, Purpose},
    lineage::Lineage,
    rebuilding::{Backup, Findings, Rebuilt, has_had_cooperatives, may_never_have_started},
};
pub(crate) use self::{
    looking::{Found, Look, Trace},
    shipping::{Shipper, Step},
};

const FOLDER: &str = "backup";

/// A backup has about 2,000 objects at most, and a hundred times that if it was long refused deletions.
const MAX_OBJECTS: usize = 1 << 18;

/// No more than this is read of the object `head`.
const MAX_HEAD_BYTES: u64 = 4 << 10;

/// One of a backup's objects. A rebuild reads those without a mark too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Object {
    Snapshot { height: u64, mark: Option<Mark> },
    Blocks { first: u64, last: u64, mark: Option<Mark> },
    Head,
}

/// Gives each write a name of its own, so that one which the store spoils replaces no good copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Mark {
    /// Of two snapshots of one block, the later has the greater serial. A log upload's is 0.
    serial: u32,
    /// Drawn by a replica each time that it starts.
    writer: u32,
    checksum: u64,
}

impl Mark {
    fn parse(text: &str) -> Option<Self> {
        let number = u128::from_str_radix(text, 16).ok()?;
        let (serial, writer) = ((number >> 96) as u32, (number >> 64) as u32);
        Some(Self { serial, writer, checksum: number as u64 })
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:08x}{:08x}{:016x}", self.serial, self.writer, self.checksum)
    }
}

impl Object {
    fn name(self, archive: &Archive) -> String {
        let mark = self.mark().map(|mark| format!("{mark}-")).unwrap_or_default();
        archive.name(&match self {
            Self::Snapshot { height, .. } => format!("{FOLDER}/snapshot-{mark}{height:012}"),
            Self::Blocks { first, last, .. } => {
                format!("{FOLDER}/blocks-{first:012}-{mark}{last:012}")
            }
            Self::Head => format!("{FOLDER}/head"),
        })
    }

    fn named(name: &str) -> Option<Self> {
        let mut parts = Vec::from_iter(name.rsplit('/').next()?.split('-'));
        let last = parts.pop()?.parse().ok()?;
        let mark = match parts[..] {
            ["snapshot", mark] | ["blocks", _, mark] => Some(Mark::parse(mark)?),
            _ => None,
        };
        match parts[..] {
            ["snapshot"] | ["snapshot", _] => Some(Self::Snapshot { height: last, mark }),
            ["blocks", first] | ["blocks", first, _] => {
                Some(Self::Blocks { first: first.parse().ok()?, last, mark })
            }
            _ => None,
        }
    }

    fn mark(self) -> Option<Mark> {
        match self {
            Self::Snapshot { mark, .. } | Self::Blocks { mark, .. } => mark,
            Self::Head => None,
        }
    }

    /// The last block that it has, by its name. A head names none.
    fn last_height(self) -> Option<u64> {
        match self {
            Self::Snapshot { height: last, .. } | Self::Blocks { last, .. } => Some(last),
            Self::Head => None,
        }
    }

    /// The snapshots and then the log uploads, each oldest first. It refuses a backup of a later format.
    async fn list(archive: &Archive) -> Result<BTreeSet<Self>, StoreFailure> {
        let names = archive.store().list(&archive.name(FOLDER));
        let objects = names.try_filter_map(|(name, _)| {
            let checked = format::check_name(name.rsplit('/').next().unwrap_or_default());
            let object = Self::named(&name);
            ready(checked.map(|()| object).map_err(|later| StoreFailure::Later(name, later)))
        });
        let objects: BTreeSet<_> = objects.take(MAX_OBJECTS + 1).try_collect().await?;
        if objects.len() > MAX_OBJECTS {
            return Err(StoreFailure::Failed(format!("its backup has over {MAX_OBJECTS} objects")));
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

fn term_name(archive: &Archive, epoch: u32) -> String {
    archive.name(&format!("{FOLDER}/term-{epoch:06}"))
}

async fn mark_format(archive: &Archive, format: u32) -> Result<(), StoreFailure> {
    archive
        .store()
        .put(&archive.name(&format!("{FOLDER}/{}", format::mark(format))), Bytes::new())
        .await
}

/// A block of a log upload. It stays as the log has it, so that shipping decodes nothing.
#[derive(BorshSerialize)]
struct Shipped {
    record: Vec<u8>,
    certificate: Option<Certificate>,
}

/// How far a backup reaches. It is written after all that it speaks of.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Head {
    /// The last block. Its certificate keeps a damaged head from stopping the log uploads for good.
    latest: Certified,
    base: Base,
}

/// The latest snapshot, and what has been shipped since.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Base {
    height: u64,
    mark: Mark,
    snapshot_bytes: u64,
    shipped_bytes: u64,
    shipments: u32,
}

impl Base {
    fn snapshot(self) -> Object {
        Object::Snapshot { height: self.height, mark: Some(self.mark) }
    }
}

impl Head {
    /// Whether this is its snapshot, or a log upload on the way from there to its last block.
    fn speaks_of(&self, object: Object) -> bool {
        match object {
            Object::Blocks { last, mark: Some(_), .. } => {
                self.base.height < last && last <= self.latest.header.height
            }
            _ => object == self.base.snapshot(),
        }
    }

    fn load(bytes: &[u8], archive: &Archive, rng: &mut impl CryptoRng) -> Option<Self> {
        let head: Self = decode(bytes).ok()?;
        head.latest.verify_in_term(archive.network(), archive.shard(), rng).ok()?;
        (head.base.height <= head.latest.header.height).then_some(head)
    }
}
