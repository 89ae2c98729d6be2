//! Which object store a folder's replicas use.
//!
//! That is each operator's own business, so it is in `replica.toml` and never in the manifest. A
//! bucket's keys are in one file beside the manifest, which only the folder's owner can read. A URL
//! is saved there too, with the variables that describe it, since the replicas may be started without those.

use std::{collections::BTreeMap, env, fs, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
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
        Location::Url(url) if chosen != url => {
            let saved = fs::read_to_string(chosen).unwrap_or_default().parse::<toml::Table>();
            saved.is_ok_and(|it| it.get("url") == Some(&url.into()))
        }
        other => other.resolved(".".as_ref()) == chosen,
    })
}

/// The variables of this process that are saved with a location.
pub fn variables(location: &str) -> Result<BTreeMap<String, String>> {
    let url @ Location::Url(_) = Location::of(location) else { return Ok(BTreeMap::new()) };
    let shell = env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    Location::lasting_variables(shell).map_err(|why| {
        anyhow!(
            "cannot use {url}: {why}. Give a .toml file that describes the bucket. With no keys in \
             it, the machine's own role in its cloud is used"
        )
    })
}

/// Checks that a store does all that a replica will ask of it, and leaves nothing there.
pub async fn try_out(location: &str) -> Result<()> {
    variables(location)?;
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
    let save = |bucket: &[u8]| {
        durable::replace(&folder.path().join(BUCKET), bucket).map(|()| format!("../../{BUCKET}"))
    };
    let location = match Location::of(location) {
        Location::Bucket(path) => save(&fs::read(path)?)?,
        Location::Url(url) => {
            let settings = variables(url)?.into_iter().map(|(name, it)| (name.to_lowercase(), it));
            let settings = BTreeMap::from_iter(settings.chain([("url".into(), url.into())]));
            save(toml::to_string(&settings)?.as_bytes())?
        }
        folder @ Location::Folder(_) => folder.resolved(".".as_ref()),
    };
    for id in folder.held_or_prepared() {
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
