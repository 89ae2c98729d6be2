//! The request store on disk: the requests that were shown without an outcome, until they have one.
//!
//! Losing it loses no money and no outcome. Such a request then goes on only when it is repeated.
//!
//! A new store is made under another name, and renamed once it is whole. So one that is in its place has
//! been in use, and is never deleted for failing to open.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use prometheus_client::metrics::histogram::Histogram;
use tallyport_protocol::{Digest, Network, Request, RequestId};

use crate::{
    Error,
    answered::Answered,
    dispatcher::{Consents, Record, RequestStore},
    journal,
    store::{Keeping, Slot, Store, Table, Transaction},
};

/// The key of the count of writes that were kept. It is before every id, and in their table, so
/// that it is written out only together with them.
const KEPT: [u8; 1] = [0];

pub struct DiskRequestStore {
    pub path: PathBuf,
    owner: (Digest, u32),
    commit_seconds: Histogram,
    disk: Slot<Disk>,
}

struct Disk {
    store: Store,
    /// By id.
    open: Arc<Table<Filed>>,
    kept: Arc<Table<u64>>,
    answered: Answered,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Filed {
    key: String,
    request: Request,
    consents: Consents,
}

impl DiskRequestStore {
    /// A cooperative's request store, which is not open yet. `owner` names it and its network.
    pub fn new(path: PathBuf, owner: (Digest, u32), commit_seconds: Histogram) -> Self {
        Self { path, owner, commit_seconds, disk: Slot::empty() }
    }

    /// Opens it, for the first time or after a failure, and returns the requests that it has.
    pub async fn open(&self, network: &Network) -> Result<Vec<Record>, Error> {
        self.disk.close().await;
        let (path, owner, timer) = (self.path.clone(), self.owner, self.commit_seconds.clone());
        let disk = self.disk.open(async move { Disk::open(&path, owner, timer).await }).await?;
        let unsettled = disk.unsettled(network).await;
        drop(disk);
        if unsettled.is_err() {
            self.disk.close().await;
        }
        unsettled
    }

    /// Whether it is open, and no write has failed since.
    pub fn is_open(&self) -> bool {
        self.disk.get().is_ok_and(|disk| !disk.store.has_stopped() && !disk.answered.has_failed())
    }

    pub fn disk_bytes(&self) -> Result<u64, Error> {
        self.disk.get()?.store.disk_bytes()
    }
}

impl Disk {
    async fn open(
        path: &Path,
        owner: (Digest, u32),
        commit_seconds: Histogram,
    ) -> Result<Self, Error> {
        let (draft, failure) = (path.with_extension("new"), |cause| Error::file(path, cause));
        let folder = lock_folder_of(path).map_err(failure)?;
        if path.try_exists().map_err(failure)? {
            journal::rewrite(path)?;
        } else {
            match fs::remove_dir_all(&draft) {
                Err(cause) if cause.kind() != ErrorKind::NotFound => return Err(failure(cause)),
                _ => drop(Self::open_in_place(&draft, owner, commit_seconds.clone()).await?),
            }
            fs::rename(&draft, path).map_err(failure)?;
        }
        // Even if it was there: whoever renamed it may have been killed before this step.
        folder.sync_all().map_err(failure)?;
        Self::open_in_place(path, owner, commit_seconds).await
    }

    async fn open_in_place(
        path: &Path,
        owner: (Digest, u32),
        commit_seconds: Histogram,
    ) -> Result<Self, Error> {
        let store = Store::open(path, Keeping::Durable, commit_seconds)?;
        let owners = store.table("owner")?;
        let claim = move |transaction: &mut Transaction| {
            let first = owners.get(transaction, "owner")?.unwrap_or(owner);
            owners.put(transaction, "owner", &first);
            Ok(first)
        };
        if store.write(claim).await? != owner {
            return Err(Error::Foreign(path.to_owned()));
        }
        let (answered, least) = Answered::open(path).map_err(|cause| Error::file(path, cause))?;
        let kept = Arc::new(store.table("unsettled")?);
        let table = kept.clone();
        let count = store.read(move |view| table.get(view, KEPT)).await?.unwrap_or(0);
        if count < least {
            return Err(Error::Lost(path.to_owned()));
        }
        // A repeat of any request that is on file gets its 202 with no write.
        answered.raise(count).await?;
        Ok(Self { open: store.table("unsettled")?.into(), kept, answered, store })
    }

    async fn unsettled(&self, network: &Network) -> Result<Vec<Record>, Error> {
        let open = self.open.clone();
        let filed: Vec<_> =
            self.store.read(move |view| open.range(view, [0; 16]..).collect()).await?;
        let restore = |Filed { key, request, consents }| {
            let key = key.parse().unwrap_or_else(|_| request.key.id.into());
            Record::new(network, key, request, consents)
        };
        Ok(filed.into_iter().map(restore).collect())
    }
}

/// Makes the folder that a store is in, and keeps other gateways from opening a store there meanwhile.
fn lock_folder_of(store: &Path) -> io::Result<File> {
    let path = store.parent().expect("a store is in a gateway's folder");
    fs::create_dir_all(path)?;
    File::open(path.join(".."))?.sync_all()?;
    let folder = File::open(path)?;
    folder.lock()?;
    Ok(folder)
}

impl RequestStore for DiskRequestStore {
    fn keep(&self, record: Arc<Record>) -> BoxFuture<'_, Result<(), Error>> {
        let Ok(disk) = self.disk.get() else { return ready(Err(Error::Stopped)).boxed() };
        let (open, kept) = (disk.open.clone(), disk.kept.clone());
        let file = move |transaction: &mut Transaction| {
            let Record { key, request, mut consents, .. } = Arc::unwrap_or_clone(record);
            let id = request.key.id;
            let earlier = open.get(transaction, id.0)?.filter(|filed| filed.request == request);
            consents.extend(earlier.into_iter().flat_map(|filed| filed.consents));
            open.put(transaction, id.0, &Filed { key: key.to_string(), request, consents });
            let count = kept.get(transaction, KEPT)?.unwrap_or(0) + 1;
            kept.put(transaction, KEPT, &count);
            Ok(count)
        };
        async move {
            let count = disk.store.write(file).await?;
            disk.answered.raise(count).await
        }
        .boxed()
    }

    fn remove(&self, id: RequestId) -> BoxFuture<'_, ()> {
        let Ok(disk) = self.disk.get() else { return ready(()).boxed() };
        let open = disk.open.clone();
        let remove = move |transaction: &mut Transaction| {
            open.remove(transaction, id.0);
            Ok(())
        };
        async move { _ = disk.store.write(remove).await }.boxed()
    }
}
