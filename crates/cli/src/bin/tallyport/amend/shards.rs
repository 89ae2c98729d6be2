//! Asking the shards how far they are with the council's motions, and waiting for them.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use serde_json::json;
use tallyport::{
    council::{Fences, Proposal, Proposed},
    folder::news,
};
use tallyport_client::{Client, Credentials};
use tallyport_protocol::{
    CertifiedBooks, FAULTS, LiveNetwork, Network, QUORUM, ReplicaId, ShardId, Step, term,
};
use tokio::time::{sleep, timeout};

use super::{settle, words};
use crate::{
    answer::{Answer, Verdict, keyword, warn},
    layout::quoted,
    refusal,
    session::Session,
};

/// The pause before a shard that has not taken a motion is given it again.
const PAUSE: Duration = Duration::from_millis(50);

/// The round of the next amendment that may be signed.
pub struct Round {
    pub number: u32,
    /// The shards' proof that the round before has been given up. The first round needs none.
    pub fences: Fences,
    /// If some shard has fenced this round too, those that are not proved to have.
    pub unfinished: Vec<ShardId>,
    /// Whether any shard has answered.
    pub is_heard: bool,
}

impl Round {
    /// Asks the shards, which also brings the folder up to date.
    pub async fn ask(session: &Session) -> Result<Self> {
        let is_heard = session.folder.follow()?;
        settle(session)?;
        let tips = match listed_key(session) {
            _ if !is_heard => {
                warn("no replica answered, so the folder may lack the latest amendments");
                Vec::new()
            }
            Ok(key) => running_tips(&session.connect(key)?, session.network()).await,
            Err(_) => public_fences(session.network()).await,
        };
        let fences = keep_fences(session, tips);
        let last = fences.last_round();
        let unfinished = last.map(|it| fences.unproved(it)).unwrap_or_default();
        let number = last.map_or(0, |it| it.saturating_add(unfinished.is_empty().into()));
        Ok(Self { number, fences, unfinished, is_heard })
    }
}

fn keep_fences(session: &Session, tips: Vec<CertifiedBooks>) -> Fences {
    let fences = Fences::known(&session.folder, tips);
    fences.keep(&session.folder).unwrap_or_else(warn);
    fences
}

/// The fences that the shards show to a folder without any key that opens a link, such as a member's.
async fn public_fences(network: &LiveNetwork) -> Vec<CertifiedBooks> {
    let running = network.shards().filter(|&it| !network.is_halted(it));
    let heard = join_all(running.map(|it| news::ask_shard(network, it))).await;
    if heard.iter().all(|it| it.summaries <= FAULTS) {
        warn(
            "the replicas did not say whether a round has been given up. If one has, propose from a cooperative's folder or the auditor's",
        );
    }
    heard.into_iter().flat_map(|it| it.fences).collect()
}

/// Any of the folder's keys that the network lists.
pub fn listed_key(session: &Session) -> Result<Credentials> {
    let key = session.folder.each_key_at_hand().find(|it| it.check(session.network()).is_ok());
    key.context("asking the shards needs a cooperative's key or the auditor's")
}

/// A client with that key.
pub fn connect(session: &Session) -> Result<Client> {
    session.connect(listed_key(session)?)
}

/// Waits until each of these seats' shards has a final block of its latest term.
pub async fn await_terms(session: &Session, seats: &[ReplicaId]) -> Result<()> {
    let client = connect(session)?;
    for &ReplicaId { shard, .. } in seats {
        timeout(session.timeout, await_term(&client, shard))
            .await
            .ok()
            .with_context(|| format!("shard {shard} has not shown the change yet"))?;
    }
    Ok(())
}

async fn await_term(client: &Client, shard: ShardId) {
    while client.network().term_epoch(shard) > 0
        && tip(client, shard)
            .await
            .is_none_or(|it| term::is_over(&it.certified.header, client.network()))
    {
        sleep(PAUSE).await;
    }
}

/// The latest final block that a quorum of a shard's replicas show.
async fn tip(client: &Client, shard: ShardId) -> Option<CertifiedBooks> {
    let answers = FuturesUnordered::from_iter(shard.replicas().map(|it| client.status(it)));
    let tips = answers.filter_map(|status| ready(status.ok().and_then(|it| it.certified_books())));
    let tips: Vec<_> = tips.take(QUORUM).collect().await;
    tips.into_iter().max_by_key(|it| it.certified.header.height)
}

/// Those of the shards that answer, and are not halted.
async fn running_tips(client: &Client, network: &Network) -> Vec<CertifiedBooks> {
    let running = network.shards().filter(|&it| !network.is_halted(it));
    join_all(running.map(|it| tip(client, it))).await.into_iter().flatten().collect()
}

/// The first of these shards that makes no blocks in all of the command's timeout.
pub async fn first_silent(
    session: &Session,
    client: &Client,
    shards: &[ShardId],
) -> Option<ShardId> {
    let pulse = async |shard| {
        while client.pulse(shard).await.is_err() {
            sleep(PAUSE).await;
        }
    };
    let waits =
        shards.iter().map(async |&it| timeout(session.timeout, pulse(it)).await.err().map(|_| it));
    join_all(waits).await.into_iter().flatten().next()
}

/// Hands a complete proposal to every shard, and waits until each shows it. `files` have its signatures.
/// An amendment that is in force already is only waited for.
pub async fn submit(session: &Session, proposal: &Proposal, files: &[PathBuf]) -> Result<Answer> {
    let (latest, step) = (session.folder.network().clone(), proposal.step());
    let (before, after): (&Network, Arc<Network>) = match &proposal.proposed {
        Proposed::Amendment(signed) => {
            let before = latest.at(signed.motion.number - 1)?;
            let after = latest.at(signed.motion.number).cloned();
            (before, after.or_else(|_| before.amended(signed.clone().into()))?.into())
        }
        Proposed::Fence(_) => (&latest, latest.clone()),
    };
    let is_in_force = latest.epoch() > before.epoch();
    if after.epoch() > before.epoch() && after.has_just_resumed_all() {
        session.folder.live_network().adopt(&after);
        session.folder.save_amendments()?;
        refusal::has_submitted(format!("amendment {}", after.epoch()));
        settle(session)?;
        let (manifest, epoch) = (session.folder.manifest_path(), session.network().epoch());
        return Ok(words::of_enacted(Verdict::Success, "Amended", &after, epoch).paragraph(
            format!(
                "No shard is left to tell of it, so copy {} to each machine's folder.",
                manifest.display()
            ),
        ));
    }
    let mut keys = session.folder.each_key_at_hand();
    let key =
        keys.find(|it| it.check(&latest).is_ok() && (is_in_force || it.check(&after).is_ok()));
    let key = key.context(
        "submitting needs a cooperative's key or the auditor's, and one that the amendment does not replace",
    )?;
    let client = session.connect(key)?;
    let (fence, source) = match &step {
        Step::Amendment { signed, .. } => {
            Fences::keep_move(&session.folder, signed)?;
            (None, before.source_of(&signed.motion))
        }
        Step::Fence(signed) => (Some(&signed.motion), None),
        Step::Rekey(_) | Step::Order(_) => (None, None),
    };
    let fences = Fences::known(&session.folder, Vec::new());
    let needs_all = fence.is_some_and(|it| it.without.is_empty() && !fences.is_of_a_move(it.round));
    let shows_it = |tip: &CertifiedBooks| {
        tip.certified.header.epoch() > before.epoch() || fence.is_some_and(|it| it.is_shown_by(tip))
    };
    // The only shard that has executed an earlier amendment may be lost.
    let missed = |tip: CertifiedBooks| {
        let next = latest.at(tip.certified.header.epoch() + 1).ok()?;
        let executed_by = Some(latest.enactment(next.epoch())?.into());
        Some(Step::Amendment { signed: next.amendment()?.clone(), executed_by })
    };
    let insist = async |shard| loop {
        match tip(&client, shard).await {
            Some(tip) if shows_it(&tip) => break tip,
            // A fence that has lost its race could keep a shard from following the winner.
            _ if fence.is_some() && session.network().epoch() > before.epoch() => {}
            tip => match tip.and_then(missed) {
                Some(missed) => client.offer_step(shard, &missed),
                // The others take a move from its source.
                None if source.is_some_and(|it| it != shard) => {}
                None => client.offer_step(shard, &step),
            },
        }
        sleep(PAUSE).await;
    };
    let is_lost = |shard| {
        latest.is_halted(shard)
            || after.is_halted(shard)
            || fence.is_some_and(|it| it.without.contains(&shard))
    };
    let needed = Vec::from_iter(before.shards().filter(|&it| !is_lost(it)));
    // Half a give-up would bar the round's amendment and open no other round, until every shard is back.
    if needs_all && let Some(shard) = first_silent(session, &client, &needed).await {
        let doubt = format!(
            "shard {shard} makes no blocks, and a give-up needs every shard, so it was not submitted now"
        );
        return Ok(Answer::error(Verdict::Unknown, doubt));
    }
    let what = if fence.is_some() { "a give-up of amendment" } else { "amendment" };
    refusal::has_submitted(format!("{what} {}", before.epoch() + 1));
    let waits = needed
        .into_iter()
        .map(async |it| timeout(session.timeout, insist(it)).await.map_err(|_| it));
    let shown = join_all(waits).await;
    let lagging = Vec::from_iter(shown.iter().filter_map(|it| it.as_ref().err().copied()));
    let fences = keep_fences(session, shown.into_iter().flatten().collect());
    let is_given_up = fence
        .is_some_and(|it| fences.is_of_a_move(it.round) && fences.unproved(it.round).is_empty());
    settle(session).unwrap_or_else(warn);

    let enacted = session.network().at(before.epoch() + 1).ok();
    let answer = match enacted {
        Some(network) if network.amendment_digest() == proposal.digest() => {
            let verdict = if lagging.is_empty() { Verdict::Success } else { Verdict::Unknown };
            words::of_enacted(verdict, "Amended", network, session.network().epoch())
        }
        Some(network) => {
            words::of_enacted(Verdict::Negative, "Overtaken", network, session.network().epoch())
                .paragraph("That amendment came first, so this proposal changes nothing.")
        }
        None if lagging.is_empty() || is_given_up => {
            let word = keyword(Verdict::Success, "Given up");
            let text = match lagging.is_empty() && fence.is_some_and(|it| it.without.is_empty()) {
                true => {
                    format!("{word}  Every shard has fenced the round, so the next one is open.")
                }
                false => format!(
                    "{word}  The other shards have fenced the round, so the next one is open."
                ),
            };
            Answer::new(Verdict::Success, text, json!({ "epoch": before.epoch() }))
        }
        None => {
            let files = Vec::from_iter(files.iter().map(|it| quoted(it))).join(" ");
            Answer::error(
                Verdict::Unknown,
                "the proposal is not known to be in force, and may still take effect",
            )
            .paragraph(format!("To try again:\n  {} {files}", session.command("amend submit")))
        }
    };
    let notes = lagging.iter().map(|shard| match enacted {
        Some(_) => {
            format!("Shard {shard} has not shown it yet, and will take it from the others.\n")
        }
        None => format!("Shard {shard} has not shown it.\n"),
    });
    Ok(answer.paragraph(String::from_iter(notes)).field("lagging_shards", json!(lagging)))
}

pub fn silence(session: &Session) -> Answer {
    Answer::error(Verdict::Unknown, "no replica answers, so nothing was signed")
        .paragraph(format!("To see what is running:\n  {}", session.command("status")))
}
