//! The copies of the shard's [jumps](tallyport_protocol::Jumps) on the disk and in the store.
//!
//! No snapshot has them, since they are no part of the ledger's state. The store's copy is for a shard that loses every disk.

use std::{sync::Arc, time::Duration};

use tallyport_archive::{Archive, StoreFailure};
use tallyport_net::MAX_FRAME_BYTES;
use tallyport_protocol::{Digest, Jump, Jumps, decode, encode};
use tallyport_store::Disk;

use crate::Error;

pub(super) const JUMPS: &str = "jumps";

/// How often the store's copy is read back. A replica that shares the store may have replaced it with fewer.
const CHECK_PAUSE: Duration = Duration::from_secs(60);

/// The same after a failure.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

pub(crate) struct JumpCopies {
    disk: Arc<dyn Disk>,
    archive: Archive,
    /// The digest of what the file has. `None` while it is being written.
    on_disk: Option<Digest>,
    /// The digest of those with which the store's were last compared, and when that is due anyway.
    compared: (Digest, Duration),
    /// Whether the store has been asked once, with or without success.
    has_tried_store: bool,
}

pub(super) fn read(bytes: Option<impl AsRef<[u8]>>) -> Vec<Jump> {
    bytes.and_then(|bytes| decode(bytes.as_ref()).ok()).unwrap_or_default()
}

/// Reads a store's copy.
pub fn stored(archive: &Archive) -> impl Future<Output = Result<Vec<Jump>, StoreFailure>> + use<> {
    let bytes = archive.store().get(&archive.name(JUMPS), MAX_FRAME_BYTES as u64);
    async move {
        match bytes.await {
            Err(StoreFailure::BrokenOff(_)) => Ok(Vec::new()),
            bytes => bytes.map(read),
        }
    }
}

fn write(jumps: &Jumps) -> Vec<u8> {
    encode(&Vec::from_iter(jumps.iter()))
}

impl JumpCopies {
    pub fn new(disk: Arc<dyn Disk>, archive: Archive) -> Self {
        let none = Jumps::default().digest();
        let compared = (none, Duration::ZERO);
        Self { disk, archive, on_disk: Some(none), compared, has_tried_store: false }
    }

    /// Returns the write of the file, if one is due. What it gives is for [`Self::saved`].
    pub fn save(
        &mut self,
        jumps: &Jumps,
    ) -> Option<impl Future<Output = Result<Digest, Error>> + use<>> {
        let digest = jumps.digest();
        self.on_disk.take_if(|it| *it != digest)?;
        let written = self.disk.replace(JUMPS, write(jumps).into());
        Some(async move { Ok(written.await.map(|()| digest)?) })
    }

    pub fn saved(&mut self, digest: Digest) {
        self.on_disk = Some(digest);
    }

    /// Until they are, no snapshot may spare a restart the replay of their blocks.
    pub fn are_saved(&self, jumps: &Jumps) -> bool {
        self.on_disk == Some(jumps.digest())
    }

    /// Returns the read of the store's copy, if one is due. What it gives is for [`Self::mend`].
    pub fn fetch(
        &mut self,
        jumps: &Jumps,
        now: Duration,
    ) -> Option<impl Future<Output = Result<Vec<Jump>, StoreFailure>> + use<>> {
        let (digest, due) = self.compared;
        (due <= now || (due < Duration::MAX && digest != jumps.digest())).then_some(())?;
        self.compared.1 = Duration::MAX;
        Some(stored(&self.archive))
    }

    /// Returns the write of the store's copy, if that lacks one of `jumps`. `found` is `None` if it could not be read.
    pub fn mend(
        &mut self,
        jumps: &Jumps,
        found: Option<&Jumps>,
        now: Duration,
    ) -> Option<impl Future<Output = Result<(), StoreFailure>> + use<>> {
        let pause = if found.is_some() { CHECK_PAUSE } else { RETRY_PAUSE };
        (self.compared, self.has_tried_store) = ((jumps.digest(), now + pause), true);
        let put = || self.archive.store().put(&self.archive.name(JUMPS), write(jumps).into());
        (found?.digest() != jumps.digest()).then(put)
    }

    pub fn has_tried_store(&self) -> bool {
        self.has_tried_store
    }
}
