//! Replacing a replica: its successor's folder, the wait until that is ready, and the whole in one command.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use serde_json::json;
use tallyport::{deploy::original, durable, folder::Successor, ports::Ports};
use tallyport_client::Client;
use tallyport_protocol::{Change, FAULTS, Opening, ReplicaId, SecretKey};
use tokio::time::{sleep, timeout};

use super::{
    changes, draft, enact,
    shards::{self, Round},
    signers_enough, words,
};
use crate::{
    answer::{Answer, Verdict, keyword},
    session::Session,
};

const POLL: Duration = Duration::from_millis(50);

/// Makes the folder of a replica that is to be nominated, or added with its shard. It needs no network.
pub fn new_replica(session: &Session, seat: ReplicaId) -> Result<Answer> {
    let (folder, key) = (&session.folder, SecretKey::generate(&mut rand::rng()));
    let network = session.network();
    let is_of_genesis = network.first().has_shard(seat.shard);
    ensure!(seat.seat() == seat, "there is no replica {seat}");
    let (path, public) = (folder.replica_path(seat), key.public());
    ensure!(
        !path.exists(),
        "{} exists already: a new replica needs a folder of its own",
        path.display()
    );
    let is_generated = matches!(network.genesis().opening, Opening::Generated { .. });
    ensure!(
        is_generated || !is_of_genesis || folder.path().join("opening.csv").exists(),
        "a replica needs the network's opening.csv, beside its manifest"
    );
    tallyport_replica::provision(&path, &key)?;
    original::vouch(&path)?;
    durable::replace(&path.join("key.pub"), format!("{public}\n").as_bytes())?;
    let text = format!(
        "{}  a replica in {}. The public half of its key, in key.pub there, is\n  {public}",
        keyword(Verdict::Success, "Made"),
        path.display()
    );
    let answer = Answer::new(Verdict::Success, text, json!({ "replica": seat, "key": public }));
    Ok(match network.has_shard(seat.shard) {
        true => answer,
        false => answer.paragraph(format!(
            "This folder's manifest has no shard {}, so the replica starts once `amend add-shard` has added it.",
            seat.shard
        )),
    })
}

/// Waits until more replicas than can be faulty say that a seat's learner is ready.
pub async fn await_learner(session: &Session, seat: ReplicaId) -> Result<()> {
    let client = shards::connect(session)?;
    let waiting = async {
        while !is_ready(&client, seat).await {
            sleep(POLL).await;
        }
    };
    timeout(session.timeout, waiting).await.ok().with_context(|| {
        format!("the learner for {seat} is not ready. It must be running, and have its shard's state and history. Try again when it has")
    })
}

async fn is_ready(client: &Client, seat: ReplicaId) -> bool {
    let answers = FuturesUnordered::from_iter(seat.shard.replicas().map(|it| client.status(it)));
    let ayes = answers
        .filter(|it| ready(it.as_ref().is_ok_and(|it| it.ready_nominees >> seat.index & 1 == 1)));
    // A replica that is silent must not hold up the next round.
    timeout(POLL * 10, ayes.take(FAULTS + 1).count()).await.is_ok_and(|ayes| ayes > FAULTS)
}

/// Nominates a new replica for each seat, and seats it. A command that was cut short goes on where it was.
pub async fn replace(session: &Session, mut seats: Vec<ReplicaId>) -> Result<Answer> {
    let (folder, network) = (&session.folder, session.network());
    seats.sort();
    ensure!(seats.is_sorted_by(|a, b| a.shard < b.shard), "a shard changes one seat at a time");
    seats.iter().try_for_each(|&seat| changes::holder(folder, seat).map(drop))?;
    let round = Round::ask(session).await?;
    signers_enough(session).context("among several parties, use `nominate` and then `seat`")?;
    if !round.is_heard {
        return Ok(shards::silence(session));
    }
    ensure!(
        folder.is_owned(),
        "`tallyport dev` must be running in {}, to run the new replica",
        folder.path().display()
    );

    let ports = Ports::reserve(seats.len())?;
    let successor = |(&seat, port): (&ReplicaId, u16)| {
        folder
            .successor(seat)
            .map_or_else(|| folder.make_successor(seat, &format!("127.0.0.1:{port}")), Ok)
    };
    let successors: Vec<_> =
        seats.iter().zip(ports.first()..).map(successor).collect::<Result<_>>()?;
    let unseated = || successors.iter().filter(|it| network.replica_with_key(&it.key).is_none());

    let mut nominations = changes::founding(folder)?;
    for &Successor { seat, key, ref address, .. } in unseated() {
        if network.learner(seat).is_none_or(|it| it.key != key) {
            let site = changes::holder(folder, seat)?.site.clone();
            nominations.push(Change::Nominate { seat, key, address: address.clone(), site });
        }
    }
    if let Some(setback) = pass(session, round, nominations).await? {
        return Ok(setback);
    }
    for Successor { seat, .. } in unseated() {
        if let Err(late) = await_learner(session, *seat).await {
            return Ok(Answer::error(Verdict::Unknown, late));
        }
    }
    let round = Round::ask(session).await?;
    let seatings = unseated().map(|it| Change::Seat { seat: it.seat, key: it.key }).collect();
    if let Some(setback) = pass(session, round, seatings).await? {
        return Ok(setback);
    }

    shards::await_terms(session, &seats).await?;
    // An old replica that is down cannot find that out by itself.
    successors.iter().try_for_each(Successor::mark_seated)?;
    let handing_over = async {
        while seats.iter().any(|&seat| folder.successor(seat).is_some()) {
            sleep(POLL).await;
        }
    };
    timeout(session.timeout, handing_over)
        .await
        .ok()
        .context("`tallyport dev` has not put the new replica's folder in place")?;
    Ok(words::of_enacted(Verdict::Success, "Amended", network, network.epoch()))
}

/// Returns what to say if these changes are not in force on every shard.
async fn pass(session: &Session, round: Round, changes: Vec<Change>) -> Result<Option<Answer>> {
    if changes.is_empty() {
        return Ok(None);
    }
    let answer = enact(session, draft(session, round, changes)?).await?;
    Ok(Some(answer).filter(|it| it.verdict() != Verdict::Success))
}
