//! `tallyport deploy restart`: this machine's replicas, one at a time, as for an upgrade.
//!
//! It only ends each replica, and the supervisor starts whatever binary is installed by then. It
//! goes no further than the first that does not come back, so a bad upgrade costs one replica.
//!
//! A replica counts as in only once it has led a new final block, whatever it says of itself.

use std::{
    env,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use serde_json::json;
use tallyport::{deploy::Supervisor, folder::NetworkFolder, local::LocalNetwork};
use tallyport_client::{Client, PULSE_PATIENCE};
use tallyport_protocol::{QUORUM, REPLICAS, ReplicaId};
use tokio::time::{sleep, timeout_at};

use crate::{
    answer::{Answer, Format, Verdict, keyword},
    deadline::parse_timeout,
    layout::count,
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
    /// How long to wait for each shard to be whole, and then for its replica to lead a block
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
    folder.hear_news().await;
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
    if let Err(out) = until_leading(&client, &others, needed, args.timeout).await {
        bail!("left replica {me} running, because its shard is without {out}");
    }
    let began = Instant::now();
    // A replica has nothing to save, and one that has ended by itself needs no help.
    if local.pid(me).is_some() {
        // That only words the supervisor's log, so a full disk need not stop the restart.
        _ = Supervisor::announce_restart(folder, me);
        local.kill(me)?;
    }
    if until_leading(&client, &[me], 1, args.timeout).await.is_err() {
        bail!("replica {me} has not come back: see {}", folder.log_path(me).display());
    }
    Ok(began.elapsed())
}

/// Waits until `needed` of these replicas have each led a final block within one round of asking, or
/// else names those that did not in the last whole round. The first is always whole.
async fn until_leading(
    client: &Client,
    replicas: &[ReplicaId],
    needed: usize,
    timeout: Duration,
) -> Result<(), String> {
    let deadline = tokio::time::Instant::now() + timeout;
    let round = async || {
        let ask = |&id| async move { (id, client.next_block_of(id, PULSE_PATIENCE).await) };
        let (mut answers, mut out) =
            (FuturesUnordered::from_iter(replicas.iter().map(ask)), replicas.to_vec());
        while let Some((replica, answer)) = answers.next().await {
            out.retain(|&id| id != replica || answer.is_err());
            if replicas.len() - out.len() >= needed {
                return Ok(());
            }
        }
        Err(Vec::from_iter(out.iter().map(ReplicaId::to_string)).join(" and "))
    };
    let mut last = round().await;
    while last.is_err() {
        let next = sleep(ASKING_PAUSE).then(|()| round());
        let Ok(next) = timeout_at(deadline, next).await else { break };
        last = next;
    }
    last
}
