//! Which object store a folder's replicas use.
//!
//! That is each operator's own business, so it is in `replica.toml` and never in the manifest. A
//! bucket's keys are in one file beside the manifest, which only the folder's owner can read.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use tallyport_archive::{Location, open_store};
use tallyport_replica::archive_location;

use crate::{
    durable,
    folder::{BUCKET, NetworkFolder},
};

/// The store of the folder's replicas.
pub fn location_of(folder: &NetworkFolder) -> Result<String> {
    let dir = folder.path().display();
    let locations = folder.held().into_iter().map(|id| archive_location(&folder.replica_path(id)));
    let mut locations = locations.collect::<Result<Vec<_>, _>>()?;
    locations.dedup();
    ensure!(
        locations.len() < 2,
        "the replicas in {dir} have different stores: name one with --archive"
    );
    locations.pop().with_context(|| format!("{dir} has no replica: name a store with --archive"))
}

/// Whether that is this store.
pub fn is_chosen(folder: &NetworkFolder, location: &str) -> Result<bool> {
    let chosen = location_of(folder)?;
    Ok(match Location::of(location) {
        Location::Bucket(path) => fs::read(chosen).ok() == Some(fs::read(path)?),
        other => other.resolved(".".as_ref()) == chosen,
    })
}

/// Checks that a store does all that a replica will ask of it, and leaves nothing there.
pub async fn try_out(location: &str) -> Result<()> {
    let (store, mark) = (open_store(location)?, rand::random::<u64>().to_string());
    let name = format!("trial/{mark}");
    store.put(&name, mark.clone().into()).await?;
    let found = store.get(&name, 1 << 10).await?;
    let listed: Vec<_> = store.list("trial").try_collect().await?;
    store.delete(&name).await?;
    let is_kept = found.is_some_and(|it| it == mark) && listed.iter().any(|(it, _)| *it == name);
    ensure!(is_kept, "{location} does not show what was just put there");
    Ok(())
}

/// Makes the folder's replicas use a store, from their next start.
pub fn choose(folder: &NetworkFolder, location: &str) -> Result<()> {
    let location = match Location::of(location) {
        Location::Bucket(path) => {
            durable::replace(&folder.path().join(BUCKET), &fs::read(path)?)?;
            format!("../../{BUCKET}")
        }
        other => other.resolved(".".as_ref()),
    };
    for id in folder.held() {
        let path = folder.replica_path(id).join("replica.toml");
        set_archive(&path, &location)
            .with_context(|| format!("cannot change {}", path.display()))?;
    }
    Ok(())
}

/// Changes one line, so that the operator's comments stay.
fn set_archive(path: &Path, location: &str) -> Result<()> {
    let is_old = |line: &str| line.split('=').next().is_some_and(|name| name.trim() == "archive");
    let settings = fs::read_to_string(path)?;
    let others: String = settings.split_inclusive('\n').filter(|line| !is_old(line)).collect();
    let settings = format!("archive = {}\n{others}", toml::Value::from(location));
    Ok(durable::replace(path, settings.as_bytes())?)
}
