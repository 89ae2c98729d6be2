//! Moving cooperatives to other shards: one amendment copies them, and then one for each source hands them over.
//!
//! The command keeps nothing of its own. The network says which step is next, and a step's amendment is the
//! same each time, so a command that was cut short goes on where it was. The replicas' reports only
//! say when to take a step: the shards themselves hand nothing over before its copy is whole.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::ParseIntError,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use itertools::Itertools;
use serde_json::json;
use tallyport_client::Client;
use tallyport_protocol::{
    Change, CooperativeId, FAULTS, MAX_MOVED, Network, QUORUM, ShardId, wire::MoveReport,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    draft, enact, key_room,
    shards::{self, Round},
    signers_enough,
};
use crate::{
    answer::{Answer, Verdict, keyword, note},
    layout::count,
    session::Session,
};

const POLL: Duration = Duration::from_millis(50);

/// How long the last replicas have to report, once a quorum has.
const STRAGGLERS: Duration = Duration::from_millis(100);

/// The copy's progress is told in steps of so many percent.
const STEP_PERCENT: u8 = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The cooperatives, each with its new shard unless --to names that
    #[arg(value_name = "COOP[=SHARD]", required = true, value_delimiter = ',')]
    #[arg(value_parser = parse_mover)]
    cooperatives: Vec<(CooperativeId, Option<ShardId>)>,
    /// Their new shard. To drop a copy that has begun, name the shard on which the cooperative lives
    #[arg(long, value_name = "SHARD")]
    to: Option<u16>,
}

fn parse_mover(text: &str) -> Result<(CooperativeId, Option<ShardId>), ParseIntError> {
    let (id, to) = text.split_once('=').map_or((text, None), |(id, to)| (id, Some(to)));
    Ok((CooperativeId(id.parse()?), to.map(str::parse).transpose()?.map(ShardId)))
}

/// The arguments that move each of these cooperatives to its shard.
pub fn arguments(homes: &BTreeMap<CooperativeId, ShardId>) -> String {
    match homes.values().all_equal_value() {
        Ok(to) => format!("{} --to {to}", homes.keys().join(" ")),
        Err(_) => homes.iter().map(|(id, to)| format!("{id}={to}")).join(" "),
    }
}

impl Args {
    /// Each cooperative's new shard.
    fn homes(&self) -> Result<BTreeMap<CooperativeId, ShardId>> {
        let mut homes = BTreeMap::new();
        for &(id, to) in &self.cooperatives {
            let to = to.or(self.to.map(ShardId));
            let to = to.with_context(|| {
                format!("name cooperative {id}'s new shard, with --to SHARD or as {id}=SHARD")
            })?;
            ensure!(*homes.entry(id).or_insert(to) == to, "cooperative {id} is given two shards");
        }
        Ok(homes)
    }

    /// The changes of the next amendment that the move needs, which are none if it is made.
    fn next_changes(&self, network: &Network) -> Result<Vec<Change>> {
        ensure!(network.has_format_3(), "a cooperative can move only after `amend format 3`");
        let (mut copies, mut leavers) = (Vec::new(), Vec::new());
        for (cooperative, to) in self.homes()? {
            ensure!(network.has_shard(to), "there is no shard {to}");
            let home = network.shard_of(cooperative);
            let home = home.with_context(|| format!("there is no cooperative {cooperative}"))?;
            if network.copy_of(cooperative).map_or(home, |it| it.shard) != to {
                copies.push(Change::Copy { cooperative, to });
            }
            leavers.extend((home != to).then_some((home, cooperative)));
        }
        if let Some(halted) = network.shards().find(|&it| network.is_halted(it)) {
            ensure!(leavers.is_empty(), "a move needs every shard, and shard {halted} is halted");
        }
        let source = leavers.iter().map(|it| it.0).min();
        let moves = leavers.into_iter().filter(|it| Some(it.0) == source).take(MAX_MOVED);
        let moves = moves.map(|(_, cooperative)| Change::Move { cooperative });
        Ok(if copies.is_empty() { moves.collect() } else { copies })
    }

    /// Refuses a move that would leave any cooperative short of once-keys.
    pub async fn check_room(&self, session: &Session) -> Result<()> {
        for (to, arrivals) in arrivals(&self.homes()?) {
            key_room::check_move(session, &BTreeSet::from_iter(arrivals), to).await?;
        }
        Ok(())
    }

    /// The [next changes](Self::next_changes), for a proposal.
    pub fn changes(&self, network: &Network) -> Result<Vec<Change>> {
        let changes = self.next_changes(network)?;
        ensure!(!changes.is_empty(), "there is nothing left to move");
        Ok(changes)
    }
}

/// The cooperatives that each shard is to get.
fn arrivals(homes: &BTreeMap<CooperativeId, ShardId>) -> BTreeMap<ShardId, Vec<CooperativeId>> {
    homes.iter().map(|(&id, &to)| (to, id)).into_group_map().into_iter().collect()
}

fn moved_by(changes: &[Change]) -> Vec<CooperativeId> {
    let moved = |it: &Change| match *it {
        Change::Move { cooperative } => Some(cooperative),
        _ => None,
    };
    changes.iter().filter_map(moved).collect()
}

fn named(cooperatives: &[CooperativeId]) -> String {
    let plural = if cooperatives.len() == 1 { "" } else { "s" };
    format!("cooperative{plural} {}", cooperatives.iter().join(", "))
}

/// Takes every step that is left, in a folder that holds enough of the signers' keys.
pub async fn run(session: &Session, args: &Args) -> Result<Answer> {
    let (network, homes, mut handovers) = (session.network(), args.homes()?, Vec::new());
    let cooperatives = Vec::from_iter(homes.keys().copied());
    let again = |answer: Answer| {
        let command = session.command("amend move");
        answer.paragraph(format!("To go on:\n  {command} {}", arguments(&homes)))
    };
    loop {
        let round = Round::ask(session).await?;
        let changes = args.next_changes(network)?;
        if changes.is_empty() && round.is_heard {
            break;
        }
        signers_enough(session)?;
        if !round.is_heard {
            return Ok(shards::silence(session));
        }
        let moved = moved_by(&changes);
        let proposal = draft(session, round, changes)?;
        let epoch = network.epoch();
        if let Err(setback) = await_copies(session, &moved).await {
            return Ok(again(Answer::error(Verdict::Unknown, setback)));
        } else if network.epoch() > epoch {
            continue;
        }

        args.check_room(session).await?;
        let began = Instant::now();
        let answer = enact(session, proposal).await?;
        if network.epoch() == epoch {
            return Ok(again(answer).paragraph(of_a_stuck_move(session, &moved).await?));
        } else if answer.verdict() != Verdict::Negative && !moved.is_empty() {
            if let Err(setback) = await_arrivals(session, &moved).await {
                return Ok(again(Answer::error(Verdict::Unknown, setback)));
            }
            let took = began.elapsed();
            note(format!("Handed {} over in {:.1} s.", named(&moved), took.as_secs_f64()));
            handovers.push(json!({ "cooperatives": moved, "ms": took.as_millis() as u64 }));
        }
    }
    if let Err(setback) = await_arrivals(session, &cooperatives).await {
        return Ok(again(Answer::error(Verdict::Unknown, setback)));
    }
    let word = keyword(Verdict::Success, if handovers.is_empty() { "In place" } else { "Moved" });
    let epoch = network.epoch();
    let served =
        arrivals(&homes).into_iter().map(|(to, ids)| format!("Shard {to} serves {}.", named(&ids)));
    let text = format!("{word}  {} The network is in epoch {epoch}.", served.format(" "));
    let json = json!({
        "epoch": epoch,
        "shard": homes.values().all_equal_value().ok(),
        "cooperatives": cooperatives,
        "handovers": handovers,
    });
    Ok(Answer::new(Verdict::Success, text, json))
}

/// What to say if these cooperatives' move is signed, and their shard has not executed it.
async fn of_a_stuck_move(session: &Session, moved: &[CooperativeId]) -> Result<String> {
    let network = session.network();
    let Some((&id, source)) = moved.first().and_then(|it| Some((it, network.shard_of(*it)?)))
    else {
        return Ok(String::new());
    };
    let reports = Reports::ask(&shards::connect(session)?, source, id, network.epoch()).await;
    Ok(format!(
        "Shard {source} goes on trying, and has failed {}. A try needs every shard to answer at once, and the two \
         shards' dates to agree. No other amendment can pass meanwhile. To give the move up:\n  {}",
        count(reports.figure(|it| it.failed_tries) as usize, "time"),
        session.command("amend give-up")
    ))
}

/// Waits until the cooperatives that these changes move are copied. A signed move bars every other amendment, so it should be quick.
pub async fn await_copies_for(session: &Session, changes: &[Change]) -> Result<()> {
    await_copies(session, &moved_by(changes)).await
}

/// It waits for as long as both shards make blocks, or until the network is amended.
async fn await_copies(session: &Session, cooperatives: &[CooperativeId]) -> Result<()> {
    let network = session.network().latest().clone();
    if cooperatives.is_empty() {
        return Ok(());
    }
    let client = shards::connect(session)?;
    for &id in cooperatives {
        let (Some(from), Some(copy)) = (network.shard_of(id), network.copy_of(id)) else {
            continue;
        };
        let (ends, mut told) = ([from, copy.shard], None);
        while session.network().epoch() == network.epoch() {
            let asking = ends.map(|it| Reports::ask(&client, it, id, copy.epoch));
            let [source, destination] = &join_all(asking).await[..] else { unreachable!() };
            ensure!(
                !destination.say(|it| it.differs),
                "shard {}'s copy of cooperative {id} differs from shard {from}'s state, which takes a bug. The cooperative is unharmed",
                copy.shard
            );
            if source.say(|it| it.is_copied) && destination.say(|it| it.is_copied) {
                note(format!("Copied cooperative {id} from shard {from} to shard {}.", copy.shard));
                break;
            }
            let percent = source.figure(|it| it.sent_percent) / STEP_PERCENT * STEP_PERCENT;
            if told.replace(percent) != Some(percent) {
                note(format!("Copying cooperative {id}: {percent}% of its accounts."));
            }
            if let Some(shard) = shards::first_silent(session, &client, &ends).await {
                bail!("shard {shard} makes no blocks, so cooperative {id} is not copied yet");
            }
            sleep(POLL).await;
        }
    }
    let all = Vec::from_iter(network.shards());
    match shards::first_silent(session, &client, &all).await {
        Some(shard) => bail!("a move needs every shard, and shard {shard} makes no blocks"),
        None => Ok(()),
    }
}

/// Waits until each of these cooperatives' present shard serves it.
async fn await_arrivals(session: &Session, cooperatives: &[CooperativeId]) -> Result<()> {
    let client = shards::connect(session)?;
    for &id in cooperatives {
        let stay = *session.network().stays(id).last().context("no such cooperative")?;
        let arriving = async {
            while !Reports::ask(&client, stay.shard, id, stay.epoch).await.say(|it| !it.is_awaited)
            {
                sleep(POLL).await;
            }
        };
        timeout(session.timeout, arriving).await.ok().with_context(|| {
            format!("cooperative {id} belongs to shard {}, which has not shown that it serves it. Its transfers wait until then", stay.shard)
        })?;
    }
    Ok(())
}

/// What one shard's replicas say of a cooperative.
struct Reports(Vec<MoveReport>);

impl Reports {
    /// Those that are of this epoch or a later one.
    async fn ask(client: &Client, shard: ShardId, id: CooperativeId, epoch: u32) -> Self {
        let mut answers =
            FuturesUnordered::from_iter(shard.replicas().map(|it| client.move_report(it, id)))
                .filter_map(async |it| it.ok())
                .boxed();
        let mut reports: Vec<_> = answers.by_ref().take(QUORUM).collect().await;
        reports.extend(answers.take_until(sleep(STRAGGLERS)).collect::<Vec<_>>().await);
        Self(reports.into_iter().filter(|it| it.epoch >= epoch).collect())
    }

    /// Whether a correct replica says so.
    fn say(&self, claim: impl Fn(&MoveReport) -> bool) -> bool {
        self.figure(claim)
    }

    /// A figure that a correct replica has reached.
    fn figure<T: Ord + Default>(&self, of: impl Fn(&MoveReport) -> T) -> T {
        self.0.iter().map(of).sorted().nth_back(FAULTS).unwrap_or_default()
    }
}
