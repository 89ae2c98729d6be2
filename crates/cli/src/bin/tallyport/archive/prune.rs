//! `tallyport archive prune`: the only thing that ever deletes history.
//!
//! Block time can be wrong by any amount, now or when a segment was made. So the oldest segments go
//! only while all of these hold:
//!
//! 1. Their dates are older than the retention, by the shard's latest block *and* by this machine.
//! 2. The history after them **shows** that much time passing, and one [leap](LEAPS) more. Only small
//!    steps from one date to the next count, so neither a clock that goes wrong nor one that is put
//!    right makes anything older. A long idle spell looks the same, and does not count either.
//! 3. They are older than every reservation that [may be open](super::reserved).
//!
//! A retention under [`LEAST_DAYS`] counts as that many.
//!
//! The council can lengthen the retention, and that is in force once any one shard has executed it. So every
//! shard is asked for its amendments, before the cuts are found and again before they are made.

use std::{
    collections::BTreeMap,
    pin::pin,
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanCount;
use serde::Serialize;
use serde_json::json;
use tallyport::folder::news;
use tallyport_archive::{Archive, ArchiveError, StoreFailure, history::prune_unended};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    MAX_RESERVATION_S, RETURN_WINDOW_DAYS, RequestKey, ShardId,
    catalog::{Catalog, Summary},
};
use tokio::time::{Instant, sleep};

use super::{
    date,
    reserved::Payers,
    source::{self, Source, named},
    walk,
};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, table},
};

/// A step in time is a leap if this many of it exceed the retention: 36 days, for ten years.
const LEAPS: u64 = 100;

/// Younger history is still in use. A reservation is answered by its notice, a credit is returned by its proof,
/// and the register of ISO 20022, which keeps a resend from paying again, is five days of requests.
/// Those days come on top: a return may be resent in them, and a payroll's note is dated up to 30 days ahead,
/// so once it is pruned, replicas cannot rule out a page of the register up to that date.
const LEAST_DAYS: u32 = 37;
const _: () = assert!(
    LEAST_DAYS as usize > RETURN_WINDOW_DAYS + 1 && LEAST_DAYS * 86_400 > MAX_RESERVATION_S
);

const DELETIONS_AT_ONCE: usize = 16;

const SHARDS_ASKED_AT_ONCE: usize = 40;

const ASKING_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// Delete. Without it, the command only says what it would delete
    #[arg(long)]
    yes: bool,
    /// Ask no replica for amendments: the network has stopped for good, and DIR or the store has them all
    #[arg(long, conflicts_with = "live")]
    network_ended: bool,
    #[command(flatten)]
    source: source::Args,
}

/// What may go of one shard's history.
#[derive(Serialize)]
struct Cut {
    shard: ShardId,
    /// The number of the first segment to keep.
    keep_from: u64,
    /// The latest date before it.
    latest_ms: Option<u64>,
    /// How many of the segments before it are still there.
    segments: u64,
    /// A reservation that keeps older ones, since nothing that was read shows its end.
    #[serde(skip)]
    in_doubt: Option<RequestKey>,
}

pub async fn run(Args { yes, network_ended, source }: Args) -> Result<Answer> {
    let source = Source::open(&source)?;
    source.follow().await?;
    let unheard = async || if network_ended { None } else { hear_every_shard(&source).await.err() };
    if let Some(refusal) = unheard().await {
        return Ok(refusal);
    }
    let retention_days = || source.session.network().rules().retention_days;
    let days = retention_days();
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let (mut aged, mut payers) = (Vec::new(), Payers::default());
    for archive in &source.archives {
        let Some(ledger) = source.anchor(archive).await?.0 else {
            return Ok(Answer::error(Verdict::Unknown, source.without_anchor(archive.shard())));
        };
        payers.learn(&ledger);
        match Cut::aged(archive, &ledger, now_ms).await {
            Ok(ends) => aged.push((ledger.catalog().clone(), ends)),
            Err(flaw) => return refuse(archive, flaw),
        }
    }
    let mut cuts = Vec::new();
    for (archive, (catalog, ends)) in source.archives.iter().zip(aged) {
        match Cut::before_reservations(archive, &catalog, ends, &payers).await {
            Ok(cut) => cuts.push(cut),
            Err(flaw) => return refuse(archive, flaw),
        }
    }
    if yes && let Some(refusal) = unheard().await {
        return Ok(refusal);
    }
    ensure!(
        retention_days() == days,
        "the retention has just been amended, so nothing was deleted"
    );
    if yes {
        for (archive, cut) in source.archives.iter().zip(&cuts) {
            cut.make(archive).await?;
        }
    }
    let doubts = cuts.iter().filter_map(Cut::doubt);
    Ok(source.qualify(doubts.fold(answer(&cuts, yes, days), Answer::paragraph)))
}

fn refuse(archive: &Archive, flaw: ArchiveError) -> Result<Answer> {
    if let ArchiveError::Store(failure) = flaw {
        return Err(failure.into());
    }
    let why = format!("shard {}: {flaw}, so nothing was deleted", archive.shard());
    Ok(Answer::error(Verdict::Negative, why))
}

/// Learns every amendment that is in force, or says why that cannot be known.
async fn hear_every_shard(Source { session, .. }: &Source) -> Result<(), Answer> {
    let (network, deadline) = (session.network(), Instant::now() + session.timeout);
    // An amendment may change who speaks for a shard, so only an answer in the latest epoch counts.
    let mut heard_in = BTreeMap::new();
    let mut asked_in = None;
    loop {
        let epoch = Some(network.epoch());
        let is_unheard = |it: &ShardId| !network.is_halted(*it) && heard_in.get(it) != Some(&epoch);
        let unheard = Vec::from_iter(network.shards().filter(is_unheard));
        if unheard.is_empty() {
            return Ok(());
        } else if asked_in == epoch && Instant::now() >= deadline {
            let why = format!(
                "too few replicas of {} answer, so the council may have lengthened the retention. Nothing was deleted",
                named(&unheard)
            );
            let advice = "Try again when they run. Only for a network that has stopped for good, give --network-ended.";
            return Err(Answer::error(Verdict::Unknown, why).paragraph(advice));
        } else if asked_in == epoch {
            sleep(ASKING_PAUSE).await;
        }
        asked_in = epoch;
        let ask = async |shard| (shard, news::ask_shard(session.network(), shard).await.is_current);
        let mut answers =
            pin!(stream::iter(unheard).map(ask).buffer_unordered(SHARDS_ASKED_AT_ONCE));
        while let Some((shard, is_heard)) = answers.next().await {
            heard_in.insert(shard, epoch.filter(|_| is_heard));
        }
    }
}

impl Cut {
    /// The end and the latest date of each stretch of segments that is beyond the retention, oldest first.
    async fn aged(
        archive: &Archive,
        ledger: &Ledger,
        now_ms: u64,
    ) -> Result<Vec<(u64, u64)>, ArchiveError> {
        let retention_ms =
            archive.network().rules().retention_ms().max(u64::from(LEAST_DAYS) * 86_400_000);
        let (leap_ms, pruned) = (retention_ms / LEAPS, archive.pruned().await?);
        let is_too_wide = |Summary { segments, dates, .. }: &Summary| {
            segments.end > pruned && dates.latest_ms - dates.earliest_ms > leap_ms / 2
        };
        let mut ends = Vec::new();
        let mut stretches = pin!(walk::stretches(archive, ledger.catalog(), &is_too_wide));
        while let Some(stretch) = stretches.next().await {
            let Summary { segments, dates, .. } = stretch.map_err(|it| it.cause)?.summary;
            ends.push((segments.end, dates.latest_ms));
        }

        let anchor_ms = ledger.header().time_ms;
        let step = |from_ms: u64, to_ms: u64| match from_ms.abs_diff(to_ms) {
            distance if distance > leap_ms => 0,
            _ => i128::from(to_ms) - i128::from(from_ms),
        };
        let later_ms = ends.iter().skip(1).map(|&(_, time_ms)| time_ms).chain([anchor_ms]);
        let steps = Vec::from_iter(ends.iter().zip(later_ms).map(|(it, to_ms)| step(it.1, to_ms)));
        let (mut shown_ms, mut aged) = (steps.iter().sum::<i128>(), Vec::new());
        for ((end, time_ms), step) in ends.into_iter().zip(steps) {
            let is_dated_old = time_ms.saturating_add(retention_ms) < anchor_ms.min(now_ms);
            if !is_dated_old || shown_ms < (retention_ms + leap_ms).into() {
                break;
            }
            aged.push((end, time_ms));
            shown_ms -= step;
        }
        Ok(aged)
    }

    /// Cuts those of them that are from before every reservation that may be open.
    async fn before_reservations(
        archive: &Archive,
        catalog: &Catalog,
        mut aged: Vec<(u64, u64)>,
        payers: &Payers,
    ) -> Result<Self, ArchiveError> {
        aged.truncate(aged.iter().take_while(|it| payers.is_before_all(it.1)).count());
        let mut in_doubt = None;
        if let Some((&(end, _), latest_ms)) = aged.last().zip(aged.iter().map(|it| it.1).max())
            && !payers.covers_all(archive.network(), latest_ms)
            && let Some((segment, key)) = payers.first_in_doubt(archive, catalog, end).await?
        {
            aged.retain(|it| it.0 <= segment);
            in_doubt = Some(key);
        }
        let keep_from = aged.last().map_or(0, |it| it.0);
        let latest_ms = aged.iter().map(|it| it.1).max();
        let present = archive.list().await?;
        let segments = present.iter().map(|run| run.end.min(keep_from).saturating_sub(run.start));
        Ok(Self {
            shard: archive.shard(),
            keep_from,
            latest_ms,
            segments: segments.sum(),
            in_doubt,
        })
    }

    fn doubt(&self) -> Option<String> {
        let (shard, RequestKey { submitter, id }) = (self.shard, self.in_doubt?);
        Some(format!(
            "Shard {shard} keeps older segments, because reservation {id} of cooperative {submitter} \
             may be open. To rule that out, prune it together with that cooperative's shard."
        ))
    }

    /// It may be stopped at any point, and run again.
    async fn make(&self, archive: &Archive) -> Result<(), StoreFailure> {
        if self.keep_from > archive.pruned().await? {
            archive.set_pruned(self.keep_from).await?;
        }
        prune_unended(archive, self.keep_from).await?;
        let old = archive.list().await?.into_iter().flatten().take_while(|&it| it < self.keep_from);
        let deletions = old.map(|number| archive.delete(number));
        stream::iter(deletions).buffered(DELETIONS_AT_ONCE).try_collect().await
    }
}

fn answer(cuts: &[Cut], is_made: bool, retention_days: u32) -> Answer {
    let json = json!({ "deleted": is_made, "retention_days": retention_days, "shards": cuts });
    let retention = count(retention_days.max(LEAST_DAYS) as usize, "day");
    let segments = match cuts.iter().map(|cut| cut.segments as usize).sum() {
        0 => {
            let word = keyword(Verdict::Success, "Kept");
            let text =
                format!("{word}  No segment is shown to be over {retention} old and out of use.");
            return Answer::new(Verdict::Success, text, json);
        }
        segments => format!("{} over {retention} old", count(segments, "segment")),
    };
    let (word, advice) =
        if is_made { ("Deleted", "") } else { ("Found", "To delete them for good, add --yes.") };
    let row = |cut: &Cut| {
        let latest = cut.latest_ms.map_or("-".to_owned(), date);
        [cut.shard.to_string(), HumanCount(cut.segments).to_string(), latest]
    };
    let heading = ["shard", "segments", "the latest"].map(str::to_owned);
    let rows = Vec::from_iter([heading].into_iter().chain(cuts.iter().map(row)));
    Answer::new(Verdict::Success, format!("{}  {segments}.", keyword(Verdict::Success, word)), json)
        .paragraph(table("rrl", &rows))
        .paragraph(advice)
}
