//! Adding shards: on machines that their operators have prepared, or in a folder that `dev` runs.

use std::{iter::zip, str::FromStr};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use serde_json::json;
use tallyport::{council::incoming, folder::NetworkFolder, ports::Ports};
use tallyport_client::unix_ms;
use tallyport_protocol::{Change, Network, NewReplica, NewShard, REPLICAS, ShardId};

use super::shards;
use crate::{
    answer::{Answer, Verdict},
    session::Session,
};

/// The most shards that one command adds.
pub const MOST_ADDED: u16 = 64;

#[derive(clap::Args)]
pub struct Args {
    /// Each of its seven replicas, in the order of their seats. Its operator makes the key with `new-replica`
    /// [default: new replicas on this machine, which `dev` runs]
    #[arg(long = "replica", value_name = "PUBLIC,HOST:PORT,SITE")]
    replicas: Vec<Named>,
    /// How many shards `dev` is to add
    #[arg(long, default_value_t = 1, conflicts_with = "replicas", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MOST_ADDED)))]
    count: u16,
}

#[derive(Clone)]
struct Named(NewReplica);

impl FromStr for Named {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [key, address, site] = Vec::from_iter(text.splitn(3, ','))[..] else {
            anyhow::bail!("give the replica's public key, its address and its site, with commas")
        };
        Ok(Self(NewReplica { key: key.parse()?, address: address.into(), site: site.into() }))
    }
}

impl Args {
    /// Whether `dev` is to run the replicas.
    pub fn is_local(&self) -> bool {
        self.replicas.is_empty()
    }

    /// The changes that add the shards to `network`. A command that is run again finds the same keys and date.
    pub fn changes(
        &self,
        folder: &NetworkFolder,
        network: &Network,
        makes_keys: bool,
    ) -> Result<Vec<Change>> {
        ensure!(network.has_format_3(), "a shard can be added only after `amend format 3`");
        let given = self.replicas.len();
        ensure!(
            given == REPLICAS || (given == 0 && makes_keys),
            "a shard needs {REPLICAS} replicas, and --replica names {given}. Each operator makes a key with `tallyport amend new-replica`"
        );
        let replicas = match given {
            0 => self.make_replicas(folder, network)?,
            _ => self.replicas.iter().map(|it| it.0.clone()).collect(),
        };
        let planned_ms = match makes_keys {
            _ if network.has_format_4() => 0,
            true => incoming::date_ms(folder)?,
            false => unix_ms(),
        };
        let (shards, _) = replicas.as_chunks();
        let add = |it: &[_; REPLICAS]| NewShard { planned_ms, replicas: it.clone() };
        Ok(shards.iter().map(|it| Change::AddShard(add(it).into())).collect())
    }

    fn make_replicas(&self, folder: &NetworkFolder, network: &Network) -> Result<Vec<NewReplica>> {
        let (dir, first) = (folder.path().display(), network.shards().len() as u16);
        ensure!(
            folder.is_owned() && folder.held().len() == folder.replicas().len(),
            "`tallyport dev` must be running in {dir}, to run the new replicas. In a deployment, name them with --replica"
        );
        let ports = Ports::reserve(usize::from(self.count) * REPLICAS)?;
        let seats = (first..first + self.count).map(ShardId).flat_map(ShardId::replicas);
        let make = |(seat, port): (tallyport_protocol::ReplicaId, u16)| {
            let model = network.replica(ShardId(0).replica(seat.index)).context("it is a seat")?;
            let (key, address) = folder.make_first_holder(seat, &format!("127.0.0.1:{port}"))?;
            Ok(NewReplica { key, address, site: model.site.clone() })
        };
        zip(seats, ports.first()..).map(make).collect()
    }
}

/// Adds to the answer of an amendment that is in force whether the shards from number `first` on make blocks.
pub async fn await_service(session: &Session, first: usize, answer: Answer) -> Result<Answer> {
    let client = shards::connect(session)?;
    let added = session.network().shards().skip(first);
    let silent =
        join_all(added.map(async |it| shards::first_silent(session, &client, &[it]).await));
    let silent = Vec::from_iter(silent.await.into_iter().flatten());
    let Some(shard) = silent.first() else { return Ok(answer) };
    let why = format!("shard {shard} has been added, and makes no blocks yet");
    Ok(Answer::error(Verdict::Unknown, why).field("lagging_shards", json!(silent)).paragraph(
        format!("Do not add it again. To see it start:\n  {}", session.command("status")),
    ))
}
