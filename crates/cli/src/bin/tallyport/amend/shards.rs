//! Asking the shards how far they are with the council's motions, and waiting for them.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use serde_json::json;
use tallyport::council::{GivenUp, Proposal, Proposed};
use tallyport_client::Client;
use tallyport_protocol::{
    Amendment, CertifiedBooks, Change, Fence, Network, QUORUM, ReplicaId, ShardId, Step, term,
};
use tokio::time::{sleep, timeout};

use super::{settle, words};
use crate::{
    answer::{Answer, Verdict, keyword, warn},
    layout::quoted,
    session::Session,
};

/// The pause before a shard that has not taken a motion is given it again.
const PAUSE: Duration = Duration::from_millis(50);

/// The round of the next amendment that may be signed.
#[derive(Default)]
pub struct Round {
    pub number: u32,
    /// Each shard's proof that it has given the round before up. The first round needs none.
    pub fences: GivenUp,
    /// Whether some shard has fenced this round too.
    pub is_being_given_up: bool,
    /// Whether any shard has answered.
    pub is_heard: bool,
}

impl Round {
    /// Asks the shards, which also brings the folder up to date.
    pub async fn ask(session: &Session) -> Result<Self> {
        Self::ask_without(session, Vec::new()).await
    }

    /// The same, but a round also counts as given up if the fence leaves out just these shards.
    pub async fn ask_without(session: &Session, without: Vec<ShardId>) -> Result<Self> {
        let is_heard = session.folder.follow();
        settle(session)?;
        let mut keys = session.folder.each_key_at_hand();
        let Some(key) = keys.find(|it| is_heard && it.check(session.network()).is_ok()) else {
            warn("no replica answered, so the folder may lack the latest amendments");
            return Ok(Self::default());
        };
        let client = session.connect(key)?;
        let network = session.network();
        let running = network.shards().filter(|&it| !network.is_halted(it));
        let mut tips = join_all(running.map(async |it| (it, tip(&client, it).await))).await;
        let mut fence = Fence { without, ..Amendment::after(network, 0, Vec::new()).fence() };
        let mut others = tips.iter().filter(|(shard, _)| !fence.without.contains(shard));
        if !others.all(|(_, tip)| tip.as_ref().is_some_and(|it| fence.is_shown_by(it))) {
            fence.without.clear();
        }
        tips.retain(|(shard, _)| !fence.without.contains(shard));
        let (next, tips) = (fence.number, Vec::from_iter(tips.into_iter().map(|(_, tip)| tip)));

        let rounds = tips.iter().map(|tip| {
            let fence = tip.as_ref().and_then(|it| it.roots.rest.fence);
            fence.filter(|it| it.number == next).map_or(0, |it| it.round.saturating_add(1))
        });
        let [least, most] = [rounds.clone().min(), rounds.max()].map(Option::unwrap_or_default);
        let is_being_given_up = least < most;
        let fences = (fence.without, tips.into_iter().flatten().filter(|_| least > 0).collect());
        Ok(Self {
            number: most - u32::from(is_being_given_up),
            fences,
            is_being_given_up,
            is_heard,
        })
    }
}

/// A client with any of the folder's keys that the network lists.
pub fn connect(session: &Session) -> Result<Client> {
    let key = session.folder.each_key_at_hand().find(|it| it.check(session.network()).is_ok());
    session.connect(key.context("asking the shards needs a cooperative's key or the auditor's")?)
}

/// Waits until each of these seats' shards has a final block of its latest term.
pub async fn await_terms(session: &Session, seats: &[ReplicaId]) -> Result<()> {
    let client = connect(session)?;
    for &ReplicaId { shard, .. } in seats {
        let waiting = async {
            while tip(&client, shard)
                .await
                .is_none_or(|it| term::is_over(&it.certified.header, session.network()))
            {
                sleep(PAUSE).await;
            }
        };
        timeout(session.timeout, waiting)
            .await
            .ok()
            .with_context(|| format!("shard {shard} has not shown the change yet"))?;
    }
    Ok(())
}

/// The latest final block that a quorum of a shard's replicas show.
async fn tip(client: &Client, shard: ShardId) -> Option<CertifiedBooks> {
    let answers = FuturesUnordered::from_iter(shard.replicas().map(|it| client.status(it)));
    let tips = answers.filter_map(|status| ready(status.ok().and_then(|it| it.certified_books())));
    let tips: Vec<_> = tips.take(QUORUM).collect().await;
    tips.into_iter().max_by_key(|it| it.certified.header.height)
}

/// A shard that would get a new seat before its last has taken effect. After three such, too many of those who
/// signed its tip would be retired, and replicas that are behind would not believe it.
async fn still_changing(
    session: &Session,
    client: &Client,
    proposal: &Proposal,
    network: &Network,
) -> Option<ShardId> {
    let Proposed::Amendment(signed) = &proposal.proposed else { return None };
    for change in &signed.motion.changes {
        let Change::Seat { seat: ReplicaId { shard, .. }, .. } = *change else { continue };
        let term = network.term_epoch(shard);
        let has_begun = async {
            while term > 0
                && tip(client, shard).await.is_none_or(|it| it.certified.header.epoch() < term)
            {
                sleep(PAUSE).await;
            }
        };
        if timeout(session.timeout, has_begun).await.is_err() {
            return Some(shard);
        }
    }
    None
}

/// Hands a complete proposal to every shard, and waits until each shows it. `files` have its signatures.
pub async fn submit(session: &Session, proposal: &Proposal, files: &[PathBuf]) -> Result<Answer> {
    let (before, step) = (session.folder.network().clone(), proposal.step());
    let after: Arc<Network> = match &proposal.proposed {
        Proposed::Amendment(signed) => before.amended(signed.clone().into())?.into(),
        Proposed::Fence(_) => before.clone(),
    };
    if after.epoch() > before.epoch() && after.has_just_resumed_all() {
        session.folder.live_network().adopt(&after);
        session.folder.save_amendments()?;
        settle(session)?;
        let manifest = session.folder.manifest_path();
        return Ok(words::of_enacted(Verdict::Success, "Amended", &after).paragraph(format!(
            "No shard is left to tell of it, so copy {} to each machine's folder.",
            manifest.display()
        )));
    }
    let mut keys = session.folder.each_key_at_hand();
    let key = keys.find(|it| it.check(&before).and(it.check(&after)).is_ok()).context(
        "submitting needs a cooperative's key or the auditor's, and one that the amendment does not replace",
    )?;
    let client = session.connect(key)?;
    if let Some(shard) = still_changing(session, &client, proposal, &before).await {
        let doubt = format!(
            "shard {shard} has shown no block since its last change of seat, so another was not submitted now"
        );
        return Ok(Answer::error(Verdict::Unknown, doubt));
    }
    let fence = if let Step::Fence(signed) = &step { Some(&signed.motion) } else { None };
    let shows_it = |tip: &CertifiedBooks| {
        tip.certified.header.epoch() > before.epoch() || fence.is_some_and(|it| it.is_shown_by(tip))
    };
    // The only shard that has executed an earlier amendment may be lost.
    let missed = |tip: CertifiedBooks| {
        let next = before.at(tip.certified.header.epoch() + 1).ok()?;
        let executed_by = Some(before.enactment(next.epoch())?.into());
        Some(Step::Amendment { signed: next.amendment()?.clone(), executed_by })
    };
    let insist = async |shard| loop {
        let tip = tip(&client, shard).await;
        if tip.as_ref().is_some_and(shows_it) {
            break;
        }
        client.offer_step(shard, tip.and_then(missed).as_ref().unwrap_or(&step));
        sleep(PAUSE).await;
    };
    let is_lost = |shard| {
        before.is_halted(shard)
            || after.is_halted(shard)
            || fence.is_some_and(|it| it.without.contains(&shard))
    };
    let waits = (before.shards().filter(|&it| !is_lost(it)))
        .map(async |it| timeout(session.timeout, insist(it)).await.err().map(|_| it));
    let lagging = Vec::from_iter(join_all(waits).await.into_iter().flatten());
    settle(session).unwrap_or_else(warn);

    let enacted = session.network().at(before.epoch() + 1).ok();
    let answer = match enacted {
        Some(network) if network.amendment_digest() == proposal.digest() => {
            let verdict = if lagging.is_empty() { Verdict::Success } else { Verdict::Unknown };
            words::of_enacted(verdict, "Amended", network)
        }
        Some(network) => words::of_enacted(Verdict::Negative, "Overtaken", network)
            .paragraph("That amendment came first, so this proposal changes nothing."),
        None if lagging.is_empty() => {
            let word = keyword(Verdict::Success, "Given up");
            let text =
                format!("{word}  Every shard has fenced the round, so the next one is open.");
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
