//! Keeping a folder up with its network's amendments.
//!
//! Every client learns them from the first replica that it talks to, and shares them with the folder.
//! They are written to `network.toml`, so that `tallyport verify` and the next command have them too.

use std::{collections::BTreeSet, fs, mem, path::PathBuf, thread, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tallyport_client::{Client, Credentials};
use tallyport_net::tcp;
use tallyport_protocol::{CooperativeId, Network, QUORUM, REPLICAS, ShardId};

use super::{AUDITOR_KEY, NetworkFolder, cooperative_key, manifest_file, reread_manifest};
use crate::durable;

/// How often a program that serves looks for new amendments and new keys.
const WATCH_PAUSE: Duration = Duration::from_millis(500);

/// How long it waits before it tries again with keys that the network does not list yet.
const UNLISTED_PAUSE: Duration = Duration::from_secs(1);

/// How many shards are asked for amendments, beside the home of the keys that ask.
const SHARDS_ASKED: usize = 3;

fn changes(network: &Network) -> u32 {
    network.epoch() + network.rekeys().count()
}

impl NetworkFolder {
    /// Asks the replicas for the latest amendments, with keys that only those may list. Returns
    /// whether any replica answered. It blocks for about two seconds at most.
    pub fn follow_with(&self, credentials: &Credentials) -> bool {
        let ask = async {
            let client = Client::connect_unlisted(self.network.clone(), credentials.clone());
            let ask = async |replica| client.status(replica).await.map(|_| replica.shard);
            let home = credentials.cooperatives.keys().find_map(|&id| self.network.shard_of(id));
            let shards = BTreeSet::from_iter(self.network.shards().take(SHARDS_ASKED).chain(home));
            let mut answers =
                FuturesUnordered::from_iter(shards.iter().flat_map(|it| it.replicas()).map(ask));
            let mut heard = vec![0; self.network.shards().len()];
            while !heard.contains(&QUORUM)
                && let Some(answer) = answers.next().await
            {
                answer.into_iter().for_each(|shard| heard[shard.index()] += 1);
            }
            heard.iter().any(|&count| count > 0)
        };
        // The caller may be inside a runtime, which cannot run another.
        let run = || {
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
            let has_heard = runtime.block_on(ask);
            runtime.shutdown_background();
            Some(has_heard)
        };
        thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, run).ok()?.join().ok()?)
            .unwrap_or(false)
    }

    /// The same, with the auditor's key or else a cooperative's.
    pub fn follow(&self) -> bool {
        self.each_key_at_hand().take(2).any(|credentials| self.follow_with(&credentials))
    }

    /// A cooperative's shard. It asks the replicas before it says that there is no such cooperative.
    pub fn home_of(&self, id: CooperativeId) -> Option<ShardId> {
        let listed = || self.network.shard_of(id);
        listed().or_else(|| self.follow().then(listed)?)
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
            // Its addresses or its timing may have changed since this program started.
            manifest_file::update(&self.path, |on_file| {
                manifest_file::merged(on_file.context("it is no manifest")?, Some(self.network()))
            })?;
        }
        Ok(())
    }

    /// Learns amendments without a key, from as many replicas as a shard has. A machine's folder has no other way.
    pub async fn hear_news(&self) {
        let network = self.network.latest();
        let replicas = &network.manifest().replicas;
        let asked = replicas.iter().step_by(replicas.len() / REPLICAS);
        let answers = FuturesUnordered::from_iter(asked.map(|it| tcp::ask_for_news(network, it)));
        let mut answers = answers.filter_map(|it| ready(it.ok())).take(QUORUM);
        while let Some(answer) = answers.next().await {
            answer.iter().for_each(|news| _ = self.network.learn(news, &mut rand::rng()));
        }
    }

    /// Learns every amendment that a shard has executed, without a key. Returns whether a quorum of it answered.
    /// A quorum executed the amendment too, and the two have a correct replica in common.
    pub async fn hear_all_news_of(&self, shard: ShardId) -> bool {
        let network = self.network.latest();
        let asked = shard.replicas().filter_map(|it| network.replica(it));
        let answers = FuturesUnordered::from_iter(asked.map(|it| tcp::ask_for_news(network, it)));
        let holds = |news| self.network.learn(&news, &mut rand::rng()).is_ok();
        let sound =
            answers.filter_map(|it| ready(it.is_ok_and(|it| it.is_none_or(holds)).then_some(())));
        sound.take(QUORUM).count().await == QUORUM
    }

    /// Takes up the amendments of a later manifest that has been put in the folder.
    pub fn reread_amendments(&self) -> Result<()> {
        let news =
            reread_manifest(&self.manifest_path(), &self.on_file)?.enactment(self.network.epoch());
        Ok(news.iter().try_for_each(|news| self.network.learn(news, &mut rand::rng()))?)
    }

    /// From now on, saves the amendments that `client` learns, and tells it of those that others save. It also
    /// gives it the keys that replace its own in the folder, once the network lists them.
    pub fn keep_current(&self, client: Client, warn: fn(anyhow::Error)) -> std::io::Result<()> {
        let (folder, rights) = (self.clone(), client.rights());
        let files = rights.cooperatives.iter().map(|&id| cooperative_key(&self.path, id));
        let files =
            Vec::from_iter(files.chain(rights.auditor.then(|| self.path.join(AUDITOR_KEY))));
        let (mut saved, mut loaded) = (0, Vec::new());
        let date = |file: &PathBuf| fs::metadata(file).and_then(|it| it.modified()).ok();
        let mut read = date(&self.manifest_path());
        let watch = move || loop {
            thread::sleep(WATCH_PAUSE);
            let written = date(&folder.manifest_path());
            if mem::replace(&mut read, written) != written {
                folder.reread_amendments().unwrap_or_else(warn);
            }
            let dates = Vec::from_iter(files.iter().map(date));
            if dates != loaded {
                match folder.credentials_for(&rights) {
                    Ok(credentials) => {
                        client.replace_keys(credentials);
                        loaded = dates;
                    }
                    Err(_) => thread::sleep(UNLISTED_PAUSE),
                }
            }
            if saved < changes(&folder.network) {
                saved = changes(&folder.network);
                folder.save_amendments().unwrap_or_else(warn);
            }
        };
        thread::Builder::new().name("folder".to_owned()).spawn(watch).map(drop)
    }
}
