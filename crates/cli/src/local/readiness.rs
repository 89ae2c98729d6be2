//! Waiting until a network serves.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tallyport_client::{Client, Config, health};
use tallyport_protocol::QUORUM;

use super::{Exit, LocalNetwork};

/// The pause between asking all replicas whether they are ready.
const SURVEY_PAUSE: Duration = Duration::from_millis(100);

/// How long a network that serves waits for its last replicas before it counts as ready.
const STRAGGLER_GRACE: Duration = Duration::from_secs(10);

/// How long another process's replicas may take to write the pid files by which they are found.
const PID_GRACE: Duration = Duration::from_secs(10);

/// How far a network is from being ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Replicas that take part in consensus.
    pub voting: usize,
    /// Shards that have proved, by their pulse, that they decide.
    pub serving: usize,
}

impl LocalNetwork {
    /// Waits until every shard serves and every running replica votes, but not long for stragglers.
    ///
    /// Fails if a shard has too few processes to serve, and with an [`Exit`] for a replica that
    /// ends meanwhile. After that the caller may choose to wait again.
    pub async fn wait_ready(
        &self,
        timeout: Duration,
        mut progress: impl FnMut(Progress),
    ) -> Result<()> {
        let (network, credentials) = (self.folder.network(), self.folder.auditor_credentials()?);
        let client = Client::connect(network.clone(), credentials, Config::default())?;
        let began = Instant::now();
        let (mut serving, mut serving_since) = (BTreeSet::new(), None);
        loop {
            let starting = self.ownership.is_none() && began.elapsed() < PID_GRACE;
            let running = match self.count_running() {
                Err(error) if starting && !error.is::<Exit>() => {
                    tokio::time::sleep(SURVEY_PAUSE).await;
                    continue;
                }
                running => running?,
            };
            let shards = health::survey(&client).await;
            let voting = shards.iter().map(|shard| shard.voting()).sum();
            let likely = shards.iter().filter(|it| it.voting() >= QUORUM).map(|it| it.shard);
            let unproved = Vec::from_iter(likely.filter(|shard| !serving.contains(shard)));
            let pulses = join_all(unproved.iter().map(|&shard| client.pulse(shard))).await;
            serving.extend(
                unproved.iter().zip(pulses).filter_map(|(&it, pulse)| pulse.ok().and(Some(it))),
            );
            progress(Progress { voting, serving: serving.len() });
            if let Some(late) = shards.iter().find(|it| !serving.contains(&it.shard)) {
                ensure!(
                    began.elapsed() < timeout,
                    "shard {} is not serving after {timeout:?}: see the logs in {}",
                    late.shard,
                    self.folder.logs_path().display()
                );
            } else if voting >= running
                || serving_since.get_or_insert_with(Instant::now).elapsed() >= STRAGGLER_GRACE
            {
                return Ok(());
            }
            tokio::time::sleep(SURVEY_PAUSE).await;
        }
    }

    /// How many replicas have a process, provided that they can make a quorum in every shard.
    fn count_running(&self) -> Result<usize> {
        // In this order, whichever is missed here is explained by an exit.
        let pids = self.pids();
        if let Some(exit) = self.next_exit() {
            return Err(exit.into());
        }
        for shard in self.folder.network().shards() {
            let running = shard.replicas().filter(|id| pids.contains_key(id)).count();
            ensure!(running >= QUORUM, "shard {shard} has {running} replicas, and needs {QUORUM}");
        }
        Ok(pids.len())
    }
}
