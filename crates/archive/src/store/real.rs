//! A folder or an S3 bucket, through the `object_store` crate.

use std::{fmt::Display, io, iter::successors, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream::BoxStream};
use object_store::{
    Error, GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt,
    client::{HttpError, HttpErrorKind},
    path::Path,
};

use super::{Location, Reply, Store, StoreFailure, folder::Folder, rationed::Rationed};

/// Opens the store at a [`Location`], which need not be up. Its operations need a tokio runtime.
pub fn open_store(location: &str) -> Result<Arc<dyn Store>, StoreFailure> {
    let place = Location::of(location);
    let objects = place.open().map_err(|why| StoreFailure::Failed(format!("{place}: {why}")))?;
    let Location::Folder(path) = place else {
        return Ok(Arc::new(RealStore { objects, folder: None }));
    };
    let folder = Some(Arc::new(Folder::new(std::path::absolute(path).map_err(failure)?)));
    Ok(Arc::new(Rationed::new(Arc::new(RealStore { objects, folder }))))
}

struct RealStore {
    objects: Arc<dyn ObjectStore>,
    folder: Option<Arc<Folder>>,
}

impl RealStore {
    fn object(&self, name: &str) -> (Arc<dyn ObjectStore>, Path) {
        (self.objects.clone(), name.into())
    }

    /// Does something about an object, if the store is a folder.
    #[expect(clippy::disallowed_methods, reason = "only a real folder takes a thread")]
    fn in_folder(&self, name: &str, work: fn(&Folder, &str) -> io::Result<()>) -> Reply<()> {
        let (folder, name) = (self.folder.clone(), name.to_owned());
        let done = async move {
            let Some(folder) = folder else { return Ok(()) };
            let work = move || work(&folder, &name).map_err(|it| failure(format!("{name}: {it}")));
            tokio::task::spawn_blocking(work).await.map_err(failure)?
        };
        done.boxed()
    }
}

impl Store for RealStore {
    fn get(&self, name: &str, most_bytes: u64) -> Reply<Option<Bytes>> {
        let (store, path) = self.object(name);
        async move { read(&store, &path, None, most_bytes).await }.boxed()
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        let (store, path) = self.object(name);
        let most_bytes = range.end.saturating_sub(range.start);
        let read = async move {
            let read = read(&store, &path, Some(range.clone()), most_bytes).await;
            // Stores refuse a range with none of the object in it, and a caller must be able to
            // tell an object that was cut short from a store that is down.
            let is_beyond = async || {
                range.is_empty() || store.head(&path).await.is_ok_and(|it| it.size <= range.start)
            };
            if read.is_err() && is_beyond().await { Ok(Some(Bytes::new())) } else { read }
        };
        read.boxed()
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        let (store, path) = self.object(name);
        let (folder, rooting) = (self.folder.clone(), self.in_folder(name, Folder::root_folder_of));
        let put = async move {
            let put = store.put(&path, bytes.into()).await;
            put.inspect_err(|_| folder.iter().for_each(|it| it.doubt())).map_err(failure)?;
            rooting.await
        };
        put.boxed()
    }

    fn sync(&self, name: &str) -> Reply<()> {
        self.in_folder(name, Folder::sync)
    }

    fn delete(&self, name: &str) -> Reply<()> {
        let (store, path) = self.object(name);
        let sweep = self.in_folder(name, |folder, name| {
            folder.sweep(name);
            Ok(())
        });
        let delete = async move {
            sweep.await?;
            if_found(store.delete(&path).await).map(drop)
        };
        delete.boxed()
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        let objects = self.objects.list(Some(&folder.into()));
        objects.map(|it| it.map(|it| (it.location.into(), it.size)).map_err(failure)).boxed()
    }

    fn has_timeout(&self) -> bool {
        self.folder.is_none()
    }
}

/// An object is [broken off](StoreFailure::BrokenOff) if that happens twice, and the store then still answers.
async fn read(
    store: &Arc<dyn ObjectStore>,
    path: &Path,
    range: Option<Range<u64>>,
    most_bytes: u64,
) -> Result<Option<Bytes>, StoreFailure> {
    let mut is_second = false;
    loop {
        let answer = store.get_opts(path, GetOptions::new().with_range(range.clone())).await;
        let Some(answer) = if_found(answer)? else { return Ok(None) };
        match read_body(answer, most_bytes).await {
            Ok(body) => return Ok(Some(body)),
            Err(error) if is_timeout(&error) || store.head(path).await.is_err() => {
                return Err(failure(format!("{path}: {error}")));
            }
            Err(error) if is_second => {
                return Err(StoreFailure::BrokenOff(format!("{path}: {error}")));
            }
            Err(_) => is_second = true,
        }
    }
}

/// It is empty if the store says that it has more than `most_bytes`, or sends more than it said.
async fn read_body(answer: GetResult, most_bytes: u64) -> Result<Bytes, Error> {
    let promised_bytes = answer.range.end.saturating_sub(answer.range.start);
    if promised_bytes > most_bytes {
        return Ok(Bytes::new());
    }
    let GetResultPayload::Stream(mut chunks) = answer.payload else { return answer.bytes().await };
    let mut body = Vec::new();
    while let Some(chunk) = chunks.try_next().await? {
        if (body.len() + chunk.len()) as u64 > promised_bytes {
            return Ok(Bytes::new());
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}

fn is_timeout(error: &Error) -> bool {
    let mut causes = successors(Some(error as &dyn std::error::Error), |error| error.source());
    causes.any(|it| it.downcast_ref().map(HttpError::kind) == Some(HttpErrorKind::Timeout))
}

fn if_found<T>(result: Result<T, Error>) -> Result<Option<T>, StoreFailure> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some).map_err(failure),
    }
}

fn failure(cause: impl Display) -> StoreFailure {
    StoreFailure::Failed(cause.to_string())
}
