//! Keeping a folder up with its network's amendments.
//!
//! Every client learns them from the first replica that it talks to, and shares them with the folder. Whoever must
//! know them sooner calls [`follow`](NetworkFolder::follow), and whoever would refuse something by the manifest calls
//! [`judge`](NetworkFolder::judge). They are written to `network.toml`, so that `tallyport verify` and the next
//! command have them too.

use std::{fs, mem, path::PathBuf, sync::mpsc, thread, time::Duration};

use anyhow::{Context, Result, bail};
use tallyport_client::{Client, Credentials};
use tallyport_net::Rights;
use tallyport_protocol::{CooperativeId, Enactment, Network, ShardId};

use super::{AUDITOR_KEY, NetworkFolder, cooperative_key, manifest_file, news, reread_manifest};
use crate::durable;

/// How often a program that serves looks for new amendments and new keys.
const WATCH_PAUSE: Duration = Duration::from_millis(500);

/// How long it waits before it tries again with keys that the network does not list yet.
const UNLISTED_PAUSE: Duration = Duration::from_secs(1);

fn changes(network: &Network) -> u32 {
    network.epoch() + network.rekeys().count()
}

impl NetworkFolder {
    /// Asks the replicas for the latest amendments, which needs no key, and blocks for a few seconds at most.
    /// Returns whether any answered. It fails only if the folder had an amendment that has been abandoned.
    pub fn follow(&self) -> Result<bool> {
        self.follow_with(None)
    }

    /// Rekeys are told only on a link, so it also dials with a key that is listed, and with `unlisted` ones.
    pub(super) fn follow_with(&self, unlisted: Option<&Credentials>) -> Result<bool> {
        let listed = self.each_key_at_hand().find(|it| it.check(&self.network).is_ok());
        let own = listed.or_else(|| self.each_key_at_hand().next().filter(|_| unlisted.is_none()));
        let heard = news::ask(&self.network, own.into_iter().chain(unlisted.cloned()).collect());
        heard.overruling.map_or(Ok(heard.answers > 0), |it| self.give_way_to(&it))
    }

    /// Runs a check that goes by the manifest. It follows the network before it lets that fail.
    pub fn judge<T>(&self, check: impl Fn() -> Result<T>) -> Result<T> {
        check().or_else(|_| self.follow().and_then(|_| check()))
    }

    /// A cooperative's shard, unless the replicas know no such cooperative either.
    pub fn home_of(&self, id: CooperativeId) -> Option<ShardId> {
        self.judge(|| self.network.shard_of(id).context("it is not listed")).ok()
    }

    /// Learns from anyone's list of all the amendments.
    pub fn learn_from_genesis(&self, news: &Enactment) -> Result<()> {
        match news::overruling(&self.network, news) {
            Some(network) => self.give_way_to(&network),
            None => Ok(self.network.learn(news, &mut rand::rng())?),
        }
    }

    /// No program's network ever goes back, so only the file is put right.
    fn give_way_to<T>(&self, overruling: &Network) -> Result<T> {
        self.merge(overruling)?;
        bail!(
            "{} had an amendment that the council has abandoned. That has been put right, so run the command again",
            self.manifest_path().display()
        )
    }

    fn merge(&self, network: &Network) -> Result<()> {
        // Its addresses or its timing may have changed since this program started.
        manifest_file::update(&self.path, |on_file| {
            manifest_file::merged(on_file.context("it is no manifest")?, Some(network))
        })
    }

    /// Adds to `network.toml` the amendments and rekeys that it lacks.
    pub fn save_amendments(&self) -> Result<()> {
        let path = self.manifest_path();
        if changes(&self.network) == 0 {
            return Ok(());
        }
        let on_file = reread_manifest(&path, &self.on_file)?;
        let lacks_rekey = self.network.rekeys().beyond(on_file.rekeys()).next().is_some();
        if on_file.epoch() < self.network.epoch() || lacks_rekey {
            durable::check_replaceable(&path)
                .with_context(|| format!("cannot add the amendments to {}", path.display()))?;
            self.merge(self.network())?;
        }
        Ok(())
    }

    /// Takes up the amendments of a later manifest that has been put in the folder.
    pub fn reread_amendments(&self) -> Result<()> {
        let news =
            reread_manifest(&self.manifest_path(), &self.on_file)?.enactment(self.network.epoch());
        Ok(news.iter().try_for_each(|news| self.network.learn(news, &mut rand::rng()))?)
    }

    /// The keys for these rights, unless all have been [replaced](Self::replaced_key). Any that has not must be listed.
    fn renewed_credentials(&self, rights: &Rights) -> Result<Option<Credentials>> {
        let (mut present, mut replaced) = (rights.clone(), Vec::new());
        for &id in &rights.cooperatives {
            if let Some(key) = self.replaced_key(id) {
                present.cooperatives.remove(&id);
                replaced.push((id, key));
            }
        }
        if present == Rights::default() {
            return Ok(None);
        }
        let mut credentials = self.credentials_for(&present)?;
        credentials.cooperatives.extend(replaced);
        Ok(Some(credentials))
    }

    /// From now on, saves the amendments that `client` learns, and tells it of those that others save. It also
    /// gives it the keys that replace its own in the folder, once the network lists them. The program is
    /// to `start_again` once the folder's manifest overrules an amendment that it has followed.
    ///
    /// It returns after a first look at the keys, since they may have been replaced while the program started.
    pub fn keep_current(
        &self,
        client: Client,
        warn: fn(anyhow::Error),
        start_again: fn(),
    ) -> std::io::Result<()> {
        let (folder, rights) = (self.clone(), client.rights());
        let files = rights.cooperatives.iter().map(|&id| cooperative_key(&self.path, id));
        let files =
            Vec::from_iter(files.chain(rights.auditor.then(|| self.path.join(AUDITOR_KEY))));
        let (mut saved, mut loaded) = (0, Default::default());
        let date = |file: &PathBuf| fs::metadata(file).and_then(|it| it.modified()).ok();
        let mut read = date(&self.manifest_path());
        let (looked, first_look) = mpsc::sync_channel(1);
        let watch = move || loop {
            if folder.network.take_dispute() {
                folder.follow().map(drop).unwrap_or_else(warn);
            }
            let written = date(&folder.manifest_path());
            if mem::replace(&mut read, written) != written {
                let on_file = reread_manifest(&folder.manifest_path(), &folder.on_file);
                if on_file.is_ok_and(|it| it.overrules(&folder.network)) {
                    start_again();
                }
                folder.reread_amendments().unwrap_or_else(warn);
            }
            let seen = (Vec::from_iter(files.iter().map(date)), changes(&folder.network));
            let mut pause = WATCH_PAUSE;
            if seen != loaded {
                match folder.renewed_credentials(&rights) {
                    Ok(credentials) => {
                        credentials.into_iter().for_each(|it| client.replace_keys(it));
                        loaded = seen;
                    }
                    Err(_) => pause += UNLISTED_PAUSE,
                }
            }
            _ = looked.try_send(());
            if saved < changes(&folder.network) {
                saved = changes(&folder.network);
                folder.save_amendments().unwrap_or_else(warn);
            }
            thread::sleep(pause);
        };
        thread::Builder::new().name("folder".to_owned()).spawn(watch)?;
        first_look.recv().map_err(std::io::Error::other)
    }
}
