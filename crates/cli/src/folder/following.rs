//! Keeping a folder up with its network's amendments.
//!
//! A program [follows](NetworkFolder::follow_within) before it acts, and its clients learn of later amendments from their
//! links. Whoever would refuse something by the manifest calls [`judge`](NetworkFolder::judge), which asks again, and waits
//! longer. The amendments are written to `network.toml`, so that `tallyport verify` and the next command have them too.

use std::{fs, mem, path::PathBuf, sync::mpsc, thread, time::Duration};

use anyhow::{Context, Result, bail};
use tallyport_client::{Client, Credentials};
use tallyport_protocol::{CooperativeId, Enactment, Network, PublicKey, SecretKey, ShardId};

use super::{
    AUDITOR_KEY, NetworkFolder, cooperative_key, manifest_file,
    news::{self, Heard},
    read_secret, reread_manifest,
};
use crate::durable;

/// How often a program that serves looks for new amendments and new keys.
const WATCH_PAUSE: Duration = Duration::from_millis(500);

/// How much longer it waits while it has a key that the network does not list yet, or turns away.
const UNLISTED_PAUSE: Duration = Duration::from_secs(1);

/// How many round trips it takes to fetch both amendments and rekeys.
const START_ROUND_TRIPS: u32 = 6;

fn changes(network: &Network) -> u32 {
    network.epoch() + network.rekeys().count()
}

impl NetworkFolder {
    /// Asks the replicas for the latest amendments and rekeys, which needs no key, and blocks for `patience` at most.
    /// It fails only if the folder had an amendment that has been abandoned.
    pub fn follow_within(&self, patience: Duration) -> Result<Heard> {
        let mut heard = news::ask(self, patience);
        heard.overruling.take().map_or(Ok(heard), |it| self.give_way_to(&it))
    }

    /// The same, for as long as the dials take, which is a few seconds at most. Returns whether any replica answered.
    pub fn follow(&self) -> Result<bool> {
        Ok(self.follow_within(Duration::MAX)?.answers > 0)
    }

    /// How long a silent network may delay a program's start.
    pub fn start_patience(&self) -> Duration {
        let round_trip = Duration::from_millis(self.network.timing().round_trip_ms.into());
        news::START_PATIENCE + START_ROUND_TRIPS * round_trip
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

    /// Gives a client those of its keys' successors that are here, and has it stop dialling with any that has been replaced.
    /// Returns false while a key here is not listed yet. A file that is gone or damaged changes nothing.
    fn renew_keys(&self, client: &Client) -> bool {
        let (mut keys, mut are_known): (Credentials, _) = (client.credentials(), true);
        let mut renew = |held: &mut SecretKey, file: PathBuf, listed: Option<&PublicKey>| {
            let Ok(key) = read_secret(&file, "its owner") else { return };
            if Some(&key.public()) == listed {
                *held = key;
            } else {
                are_known &= key.public() == held.public();
            }
        };
        for (&id, held) in &mut keys.cooperatives {
            let listed = self.network.signing_key(id).map(|(_, key)| key);
            renew(held, cooperative_key(&self.path, id), listed);
        }
        if let Some(held) = &mut keys.auditor {
            renew(held, self.path.join(AUDITOR_KEY), Some(&self.network.manifest().auditor));
        }
        client.replace_keys(keys);
        are_known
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
        let (mut saved, mut loaded, mut awaits_news) = (0, Default::default(), false);
        let date = |file: &PathBuf| fs::metadata(file).and_then(|it| it.modified()).ok();
        let (mut read, mut refusals, mut has_asked) = (date(&self.manifest_path()), 0, false);
        let (looked, first_look) = mpsc::sync_channel(1);
        let watch = move || loop {
            let is_turned_away = mem::replace(&mut refusals, client.refusals()) != refusals;
            let is_asking = folder.network.take_dispute() || is_turned_away || awaits_news;
            if is_asking {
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
            if seen != loaded {
                let renew = || folder.renew_keys(&client).then_some(()).context("it is not listed");
                (awaits_news, loaded) = (folder.judge(renew).is_err(), seen);
            }
            _ = looked.try_send(());
            if saved < changes(&folder.network) {
                saved = changes(&folder.network);
                folder.save_amendments().unwrap_or_else(warn);
            }
            let is_in_vain = mem::replace(&mut has_asked, is_asking) && is_asking;
            thread::sleep(if is_in_vain { WATCH_PAUSE + UNLISTED_PAUSE } else { WATCH_PAUSE });
        };
        thread::Builder::new().name("folder".to_owned()).spawn(watch)?;
        first_look.recv().map_err(std::io::Error::other)
    }
}
