//! `tallyport archive prune`: the only thing that ever deletes history.
//!
//! Block time can be wrong by any amount, now or when a segment was made. So the oldest segments go
//! only while all of these hold:
//!
//! 1. Their dates are older than the retention, by the shard's latest block *and* by this machine.
//! 2. The history after them **shows** that much time passing, and one [leap](LEAPS) more. Only small
//!    steps from one date to the next count, so neither a clock that goes wrong nor one that is put
//!    right makes anything older. A long idle spell looks the same, and does not count either.

use std::{pin::pin, time::SystemTime};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanCount;
use serde::Serialize;
use serde_json::json;
use tallyport_archive::{Archive, ArchiveError, StoreFailure};
use tallyport_ledger::Ledger;
use tallyport_protocol::{ShardId, catalog::Summary};

use super::{
    date,
    source::{self, Source},
    walk,
};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, table},
};

/// A step in time is a leap if this many of it exceed the retention: 36 days, for ten years.
const LEAPS: u64 = 100;

const DELETIONS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// Delete. Without it, the command only says what it would delete
    #[arg(long)]
    yes: bool,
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
}

pub async fn run(Args { yes, source }: Args) -> Result<Answer> {
    let source = Source::open(&source)?;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let mut cuts = Vec::new();
    for archive in &source.archives {
        let Some(ledger) = source.anchor(archive).await?.0 else {
            return Ok(Answer::error(Verdict::Unknown, source.without_anchor(archive.shard())));
        };
        match Cut::find(archive, &ledger, now_ms).await {
            Ok(cut) => cuts.push(cut),
            Err(ArchiveError::Store(failure)) => return Err(failure.into()),
            Err(flaw) => {
                let why = format!("shard {}: {flaw}, so nothing was deleted", archive.shard());
                return Ok(Answer::error(Verdict::Negative, why));
            }
        }
    }
    if yes {
        for (archive, cut) in source.archives.iter().zip(&cuts) {
            cut.make(archive).await?;
        }
    }
    Ok(source.qualify(answer(&cuts, yes, source.session.network().rules().retention_days)))
}

impl Cut {
    async fn find(archive: &Archive, ledger: &Ledger, now_ms: u64) -> Result<Self, ArchiveError> {
        let retention_ms = archive.network().rules().retention_ms();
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
        let (mut shown_ms, mut keep_from, mut latest_ms) = (steps.iter().sum::<i128>(), 0, None);
        for ((end, time_ms), step) in ends.into_iter().zip(steps) {
            let is_dated_old = time_ms.saturating_add(retention_ms) < anchor_ms.min(now_ms);
            if !is_dated_old || shown_ms < (retention_ms + leap_ms).into() {
                break;
            }
            (keep_from, latest_ms, shown_ms) = (end, latest_ms.max(Some(time_ms)), shown_ms - step);
        }
        let present = archive.list().await?;
        let segments = present.iter().map(|run| run.end.min(keep_from).saturating_sub(run.start));
        Ok(Self { shard: archive.shard(), keep_from, latest_ms, segments: segments.sum() })
    }

    /// It may be stopped at any point, and run again.
    async fn make(&self, archive: &Archive) -> Result<(), StoreFailure> {
        if self.keep_from > archive.pruned().await? {
            archive.set_pruned(self.keep_from).await?;
        }
        let old = archive.list().await?.into_iter().flatten().take_while(|&it| it < self.keep_from);
        let deletions = old.map(|number| archive.delete(number));
        stream::iter(deletions).buffered(DELETIONS_AT_ONCE).try_collect().await
    }
}

fn answer(cuts: &[Cut], is_made: bool, retention_days: u32) -> Answer {
    let json = json!({ "deleted": is_made, "retention_days": retention_days, "shards": cuts });
    let retention = count(retention_days as usize, "day");
    let segments = match cuts.iter().map(|cut| cut.segments as usize).sum() {
        0 => {
            let word = keyword(Verdict::Success, "Kept");
            let text = format!("{word}  No segment is shown to be over {retention} old.");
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
