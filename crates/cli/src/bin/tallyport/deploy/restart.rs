//! `tallyport deploy restart`: this machine's replicas, one at a time, as for an upgrade.
//!
//! It only ends each replica, and the supervisor starts whatever binary is installed by then. It
//! goes no further than the first that does not come back, so a bad upgrade costs one replica.

use std::{
    env,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use serde_json::json;
use tallyport::{deploy::Supervisor, folder::NetworkFolder, local::LocalNetwork};
use tallyport_client::Client;
use tallyport_protocol::{QUORUM, REPLICAS, ReplicaId};

use crate::{
    answer::{Answer, Format, Verdict, keyword},
    layout::count,
    session::parse_timeout,
};

const ASKING_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// This machine's folder
    #[arg(long)]
    dir: PathBuf,
    /// Go on even if one other replica of a shard is out, which leaves it none to spare
    #[arg(long)]
    degraded: bool,
    /// How long to wait for each shard to be whole, and then for its replica to vote
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_timeout)]
    timeout: Duration,
}

pub async fn run(args: Args, format: Format) -> Result<Answer> {
    let folder = NetworkFolder::open(&args.dir)?;
    ensure!(
        Supervisor::is_running(&folder),
        "no `tallyport supervise` is running in {}, so nothing would start the replicas again",
        args.dir.display()
    );
    let (local, held) = (LocalNetwork::attach(&env::current_exe()?, &folder), folder.held());
    for &replica in &held {
        let took = match restart(&local, replica, &args).await {
            Ok(took) => took,
            Err(error) => return Ok(Answer::error(Verdict::Negative, error)),
        };
        let text = format!("Replica {replica} votes again, after {:.1} s.", took.as_secs_f64());
        let json = json!({ "event": "voting", "replica": replica, "after_ms": took.as_millis() });
        Answer::new(Verdict::Success, text, json).print(format);
    }
    let word = keyword(Verdict::Success, "Restarted");
    let headline = format!("{word}  {}.", count(held.len(), "replica"));
    Ok(Answer::new(Verdict::Success, headline, json!({ "event": "restarted", "replicas": held })))
}

/// Returns how long the replica was out.
async fn restart(local: &LocalNetwork, me: ReplicaId, args: &Args) -> Result<Duration> {
    let folder = local.folder();
    let client =
        Client::connect_as_operator(folder.network().clone(), me, &folder.replica_key(me)?);
    let others = Vec::from_iter(me.shard.replicas().filter(|&id| id != me));
    let needed = if args.degraded { QUORUM } else { REPLICAS - 1 };
    if let Err(out) = until_voting(&client, &others, needed, args.timeout).await {
        bail!("left replica {me} running, because its shard is without {out}");
    }
    let began = Instant::now();
    // A replica has nothing to save, and one that has ended by itself needs no help.
    if local.pid(me).is_some() {
        local.kill(me)?;
    }
    if until_voting(&client, &[me], 1, args.timeout).await.is_err() {
        bail!("replica {me} has not come back: see {}", folder.log_path(me).display());
    }
    Ok(began.elapsed())
}

/// Waits until `needed` of these replicas say that they vote, or else names those that do not.
async fn until_voting(
    client: &Client,
    replicas: &[ReplicaId],
    needed: usize,
    timeout: Duration,
) -> Result<(), String> {
    let began = Instant::now();
    loop {
        let statuses = join_all(replicas.iter().map(|&id| client.status(id))).await;
        let out =
            replicas.iter().zip(statuses).filter(|(_, it)| !it.as_ref().is_ok_and(|it| it.voting));
        let out = Vec::from_iter(out.map(|(id, _)| id.to_string()));
        if replicas.len() - out.len() >= needed {
            return Ok(());
        }
        if began.elapsed() >= timeout {
            return Err(out.join(" and "));
        }
        tokio::time::sleep(ASKING_PAUSE).await;
    }
}
