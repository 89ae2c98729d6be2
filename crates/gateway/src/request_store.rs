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
use tallyport_protocol::{Digest, Network, Request, RequestId, encode};

use crate::{
    Error,
    answered::Answered,
    data_folder,
    dispatcher::{Consents, Record, RequestStore},
    journal,
    store::{Keeping, Slot, Store, Table, Transaction},
};

/// The key of the count of writes that were kept. It is before every id, and in their table, so
/// that it is written out only together with them.
const KEPT: [u8; 1] = [0];

/// The key of the checksum of all that is on file, which is beside the count. `fjall` silently ends a
/// journal at damage, and goes on with the next. That one has the latest count, so only this shows the loss.
const CHECKSUM: [u8; 2] = [0, 0];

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
    /// The count and the checksum.
    kept: Arc<Table<u64>>,
    answered: Answered,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Filed {
    key: String,
    request: Request,
    consents: Consents,
}

impl Filed {
    /// Its part of the store's checksum, which is the XOR of all parts.
    fn checksum(&self) -> u64 {
        let mut bytes = [0; 8];
        blake3::Hasher::new().update(&encode(self)).finalize_xof().fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}

/// Adds requests to the store's checksum, or takes them out if they are in it.
fn toggle<'a>(
    kept: &Table<u64>,
    transaction: &mut Transaction,
    requests: impl IntoIterator<Item = &'a Filed>,
) -> Result<(), Error> {
    let before = kept.get(transaction, CHECKSUM)?.unwrap_or(0);
    let after = requests.into_iter().fold(before, |sum, filed| sum ^ filed.checksum());
    kept.put(transaction, CHECKSUM, &after);
    Ok(())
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

    /// It waits for any write that is under way, on a thread that may.
    pub async fn disk_bytes(&self) -> Result<u64, Error> {
        let disk = self.disk.get()?;
        let bytes = tokio::task::spawn_blocking(move || disk.store.disk_bytes());
        bytes.await.map_err(|_| Error::Stopped)?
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
            tallyport_durable::rename(&draft, path).map_err(failure)?;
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
        let open = Arc::new(store.table::<Filed>("unsettled")?);
        let (table, requests) = (kept.clone(), open.clone());
        let tally = store.read(move |view| {
            let mut found = 0;
            for filed in requests.range(view, [0; 16]..) {
                found ^= filed?.checksum();
            }
            Ok((table.get(view, KEPT)?.unwrap_or(0), table.get(view, CHECKSUM)?, found))
        });
        let (count, noted, found) = tally.await?;
        if count < least || noted.is_some_and(|noted| noted != found) {
            return Err(Error::Lost(path.to_owned()));
        }
        if noted.is_none() && found != 0 {
            // It is from before stores had a checksum.
            let table = kept.clone();
            let note = move |transaction: &mut Transaction| {
                table.put(transaction, CHECKSUM, &found);
                Ok(())
            };
            store.write(note).await?;
        }
        // A repeat of any request that is on file gets its 202 with no write.
        answered.raise(count).await?;
        Ok(Self { open, kept, answered, store })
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
    data_folder::make(path)?;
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
            let earlier = open.get(transaction, id.0)?;
            let same = earlier.iter().filter(|filed| filed.request == request);
            consents.extend(same.flat_map(|filed| &filed.consents));
            let filed = Filed { key: key.to_string(), request, consents };
            open.put(transaction, id.0, &filed);
            toggle(&kept, transaction, earlier.iter().chain([&filed]))?;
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
        let (open, kept) = (disk.open.clone(), disk.kept.clone());
        let remove = move |transaction: &mut Transaction| {
            let earlier = open.get(transaction, id.0)?;
            open.remove(transaction, id.0);
            toggle(&kept, transaction, &earlier)
        };
        async move { _ = disk.store.write(remove).await }.boxed()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tallyport_protocol::{AccountId, Action, Amount, CooperativeId, Leg, Transfer};

    use super::*;
    use crate::dispatcher::Stage;

    async fn open(path: &Path) -> DiskRequestStore {
        let store =
            DiskRequestStore::new(path.to_owned(), (Digest::ZERO, 0), Histogram::new([1.0]));
        let (path, owner, timer) = (store.path.clone(), store.owner, store.commit_seconds.clone());
        store.disk.open(async move { Disk::open(&path, owner, timer).await }).await.unwrap();
        store
    }

    fn record(id: RequestId, reference: String) -> Arc<Record> {
        let cooperative = CooperativeId(0);
        let [debits, credits] = [0, 1].map(|member| {
            vec![Leg { account: AccountId { cooperative, member }, amount: Amount(1) }].into()
        });
        let transfer = Transfer { debits, credits, reference, ..Default::default() };
        let request = Request::new(cooperative, id, 0, Action::Transfer(transfer));
        Record { key: id.into(), request, consents: Consents::new(), stage: Stage::Sending }.into()
    }

    /// Each round gives one id four writes at once: any order of two bodies and a removal.
    #[tokio::test]
    async fn a_store_that_is_intact_opens_after_any_order_of_writes_and_removals() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("data/requests");
        for round in 0..2 {
            let store = open(&path).await;
            let write = async |id: u8, step| {
                let choice = (id + round) / 3_u8.pow(step) % 3;
                let id = RequestId([id; 16]);
                match choice {
                    0 => store.remove(id).await,
                    body => store.keep(record(id, body.to_string())).await.unwrap(),
                }
            };
            let steps = (0..81).flat_map(|id| (0..4).map(move |step| (id, step)));
            join_all(steps.map(|(id, step)| write(id, step))).await;
        }
        assert!(open(&path).await.is_open());
    }
}
