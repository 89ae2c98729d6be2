//! `tallyport deploy restart`: this machine's replicas, one at a time, as for an upgrade.
//!
//! It only ends each replica, and the supervisor starts whatever binary is installed by then. It
//! goes no further than the first that does not come back, so a bad upgrade costs one replica.
//!
//! What a replica says of itself counts for nothing. The restarted one must lead a new final block. Each of the others
//! must lead one, or be heard to vote by f + 1 that do, since a correct leader that has lost a turn sits out many more.

use std::{
    env, fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail, ensure};
use futures::{
    FutureExt, StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use serde_json::json;
use tallyport::{deploy::Supervisor, folder::NetworkFolder, local::LocalNetwork};
use tallyport_client::{Client, PULSE_PATIENCE};
use tallyport_protocol::{FAULTS, ReplicaId, ShardId};
use tokio::time::{sleep, timeout_at};

use super::comeback::{self, ASKING_PAUSE, Sign, USUAL_TIMEOUT};
use crate::{
    answer::{Answer, Format, Verdict, keyword, warn},
    deadline::parse_timeout,
    layout::count,
};

#[derive(clap::Args)]
pub struct Args {
    /// This machine's folder
    #[arg(long)]
    dir: PathBuf,
    /// Go on even if one other replica of a shard is out, which leaves it none to spare
    #[arg(long)]
    degraded: bool,
    /// How long to wait for each shard to be whole, and then for its replica to lead a block [default: 120, and
    /// longer for a replica that votes and waits for its turn]
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout)]
    timeout: Option<Duration>,
}

impl Args {
    fn timeout(&self) -> Duration {
        self.timeout.unwrap_or(USUAL_TIMEOUT)
    }
}

pub async fn run(args: Args, format: Format) -> Result<Answer> {
    let folder = NetworkFolder::open(&args.dir)?;
    ensure!(
        Supervisor::is_running(&folder),
        "no `tallyport supervise` is running in {}, so nothing would start the replicas again",
        args.dir.display()
    );
    folder.follow()?;
    let local = LocalNetwork::attach(&env::current_exe()?, &folder);
    let (idle, held): (Vec<_>, Vec<_>) =
        folder.held().into_iter().partition(|&it| has_no_role(&local, it));
    for replica in idle {
        warn(format!(
            "{replica} is left out, since the key in its folder is neither seated nor nominated"
        ));
    }
    for &replica in &held {
        let learner = folder.network().learner(replica);
        let (restarted, event, does) =
            if learner.is_some() && learner == folder.entry_of_held(replica) {
                (restart_learner(&local, replica, &args).await, "running", "runs")
            } else {
                (restart(&local, replica, &args).await, "voting", "votes")
            };
        let took = match restarted {
            Ok(_) if local.pid(replica).is_none() => {
                let why = format!(
                    "replica {replica} runs, but its process cannot be seen from here, so it was not \
                     restarted. Run this beside the supervisor: in its container, and as its user and group"
                );
                return Ok(Answer::error(Verdict::Negative, why));
            }
            Ok(took) => took,
            Err(error) => return Ok(Answer::error(Verdict::Negative, error)),
        };
        let text = format!("Replica {replica} {does} again, after {:.1} s.", took.as_secs_f64());
        let json = json!({ "event": event, "replica": replica, "after_ms": took.as_millis() });
        Answer::new(Verdict::Success, text, json).print(format);
    }
    let word = keyword(Verdict::Success, "Restarted");
    let headline = format!("{word}  {}.", count(held.len(), "replica"));
    Ok(Answer::new(Verdict::Success, headline, json!({ "event": "restarted", "replicas": held })))
}

/// Whether it is a learner that was dropped, or a new key that has yet to be nominated.
fn has_no_role(local: &LocalNetwork, me: ReplicaId) -> bool {
    let (folder, network) = (local.folder(), local.folder().network());
    match folder.entry_of_held(me) {
        None => {
            let made = fs::read_to_string(folder.replica_path(me).join("key.pub")).ok();
            let made = made.and_then(|it| it.trim().parse().ok());
            made.is_some_and(|it| network.last_entry_of(&it).is_none()) && local.pid(me).is_none()
        }
        Some(entry) => {
            network.learner(me) != Some(entry)
                && network.epochs().all(|it| it.replica_with_key(&entry.key).is_none())
        }
    }
}

/// Returns how long the replica was out.
async fn restart(local: &LocalNetwork, me: ReplicaId, args: &Args) -> Result<Duration> {
    let folder = local.folder();
    let client =
        Client::connect_as_operator(folder.network().clone(), me, &folder.replica_key(me)?);
    let spare = usize::from(args.degraded);
    if let Err(out) = repeat(args.timeout(), || can_spare(&client, me, spare)).await {
        bail!("left replica {me} running, because its shard is without {out}");
    }
    let began = Instant::now();
    end(local, me)?;
    let look = async || match roll_call(&client, me.shard, vec![me], 0).await.pop() {
        None => Sign::Leads,
        Some((_, sign)) => sign,
    };
    let is_back = comeback::leads(args.timeout, look).await;
    is_back.then(|| began.elapsed()).ok_or_else(|| not_back(folder, me))
}

/// A learner has no vote, so its shard can do without it. It is back once it listens.
async fn restart_learner(local: &LocalNetwork, me: ReplicaId, args: &Args) -> Result<Duration> {
    let began = Instant::now();
    end(local, me)?;
    let back = repeat(args.timeout(), async || local.pid(me).ok_or(())).await;
    back.map(|_| began.elapsed()).map_err(|()| not_back(local.folder(), me))
}

/// A replica has nothing to save, and one that has ended by itself needs no help.
fn end(local: &LocalNetwork, me: ReplicaId) -> Result<()> {
    if local.pid(me).is_some() {
        // That only words the supervisor's log, so a full disk need not stop the restart.
        _ = Supervisor::announce_restart(local.folder(), me);
        local.kill(me)?;
    }
    Ok(())
}

fn not_back(folder: &NetworkFolder, me: ReplicaId) -> anyhow::Error {
    anyhow!("replica {me} has not come back: see {}", folder.log_path(me).display())
}

/// Checks that at most `spare` of the others are out, or else names those that are.
async fn can_spare(client: &Client, me: ReplicaId, spare: usize) -> Result<(), String> {
    let others = me.shard.replicas().filter(|&id| id != me).collect();
    let signs = roll_call(client, me.shard, others, spare).await.into_iter();
    let out =
        Vec::from_iter(signs.filter(|it| matches!(it.1, Sign::None)).map(|it| it.0.to_string()));
    if out.len() <= spare { Ok(()) } else { Err(out.join(" and ")) }
}

/// Those of `called` that lead no new block, each with whether it votes. It returns none once only `spare` are left.
async fn roll_call(
    client: &Client,
    shard: ShardId,
    mut called: Vec<ReplicaId>,
    spare: usize,
) -> Vec<(ReplicaId, Sign)> {
    let ask = |id| async move { Some((id, client.next_block_of(id, PULSE_PATIENCE).await.ok()?)) };
    let mut blocks = FuturesUnordered::from_iter(shard.replicas().map(ask)).filter_map(ready);
    let (mut leaders, mut first_view) = (Vec::new(), u64::MAX);
    while let Some((leader, header)) = blocks.next().await {
        called.retain(|&id| id != leader);
        if called.len() <= spare {
            return Vec::new();
        }
        leaders.push(leader);
        first_view = first_view.min(header.view);
    }
    let statuses = join_all(leaders.into_iter().map(|leader| client.status(leader))).await;
    let sign = |id: ReplicaId| {
        let views = statuses.iter().flatten().map(|it| it.heard_voting_in[usize::from(id.index)]);
        let votes = views.filter(|&view| view >= first_view).count() > FAULTS;
        (id, if votes { Sign::Votes(first_view) } else { Sign::None })
    };
    called.into_iter().map(sign).collect()
}

/// Repeats a round of asking until it succeeds, or else returns the last whole round's error. The first is always whole.
async fn repeat<T, E>(timeout: Duration, round: impl AsyncFn() -> Result<T, E>) -> Result<T, E> {
    let deadline = tokio::time::Instant::now() + timeout;
    let mut last = round().await;
    while last.is_err() {
        let next = sleep(ASKING_PAUSE).then(|()| round());
        let Ok(next) = timeout_at(deadline, next).await else { break };
        last = next;
    }
    last
}
