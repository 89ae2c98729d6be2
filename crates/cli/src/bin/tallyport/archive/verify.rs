//! `tallyport archive verify`: a whole archive, checked against the manifest.
//!
//! A segment proves what it has. Only a later certified state, the *anchor*, proves that it has all
//! that it should, and that no segment is missing at the end. So the answer names that state.

use std::{collections::BTreeSet, ops::Range, pin::pin};

use anyhow::Result;
use futures::{StreamExt, stream};
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use serde::Serialize;
use serde_json::json;
use tallyport_archive::{Archive, ArchiveError, StoreFailure};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    ShardId,
    catalog::{Index, Summary},
};
use tallyport_replica::backup::Findings;

use super::{
    date,
    source::{self, IN_TRANSIT, Source},
    walk::{self, Stretch, Unindexed},
};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, table},
};

/// The most flaws of one shard that are named. The rest are counted.
const NAMED_FLAWS: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: source::Args,
}

/// What one shard's part of the archive holds.
#[derive(Default, Serialize)]
struct Report {
    shard: u16,
    /// Segments below this number were deleted on purpose.
    pruned: u64,
    segments: u64,
    bytes: u64,
    decisions: u64,
    requests: u64,
    entries: u64,
    /// How many amendments it proves from genesis.
    amendments: u32,
    anchor: Option<Anchor>,
    /// The block that the backup leads to.
    backup_height: Option<u64>,
    flaws: Vec<String>,
    flaw_count: usize,
}

#[derive(Serialize)]
struct Anchor {
    height: u64,
    time_ms: u64,
    /// Its decisions that are in no segment yet.
    unsealed: u64,
}

pub async fn run(args: Args) -> Result<Answer> {
    let source = Source::open(&args.source)?;
    let template = ProgressStyle::with_template("{spinner} shard {msg}, {human_pos} segments")?;
    let bar = ProgressBar::new_spinner().with_style(template);
    let mut reports = Vec::new();
    for archive in &source.archives {
        bar.set_message(archive.shard().to_string());
        let (ledger, findings) = source.anchor(archive).await?;
        let mut report = Report::new(archive.shard(), archive.pruned().await?, ledger.as_ref());
        report.check_backup(&findings);
        report.amendments = archive.follow(&mut rand::rng()).await?;
        if ledger.as_ref().is_some_and(|it| it.header().epoch() > report.amendments) {
            report.flaw(format!("amendment {} is missing or spoiled", report.amendments + 1));
        }
        report.check_segments(&source, archive, ledger.as_ref(), &bar).await?;
        reports.push(report);
    }
    bar.finish_and_clear();
    Ok(source.qualify(answer(&source, &reports)))
}

impl Report {
    fn new(shard: ShardId, pruned: u64, ledger: Option<&Ledger>) -> Self {
        let anchor = ledger.map(|ledger| {
            let open = ledger.catalog().summaries().next_back();
            let unsealed = open.map_or(0, |open| open.decisions.end - open.decisions.start);
            Anchor { height: ledger.header().height, time_ms: ledger.header().time_ms, unsealed }
        });
        Self { shard: shard.0, pruned, anchor, ..Self::default() }
    }

    fn flaw(&mut self, flaw: impl ToString) {
        self.flaw_count += 1;
        self.flaws.extend((self.flaw_count <= NAMED_FLAWS).then(|| flaw.to_string()));
    }

    fn check_backup(&mut self, Findings { rebuilt, latest, spoiled, lineage, .. }: &Findings) {
        if let Some(height) = latest.as_ref().and_then(|it| lineage.fork(it)) {
            self.flaw(format!("the backup has two final blocks {height}"));
        }
        spoiled.iter().for_each(|name| self.flaw(format!("{name} is spoiled")));
        self.backup_height = rebuilt.as_ref().map(|rebuilt| rebuilt.ledger.header().height);
        match latest.as_ref().map(|header| header.height) {
            Some(latest) if self.backup_height < Some(latest) => {
                self.flaw(format!("the backup names block {latest}, and does not lead to it"));
            }
            None if self.anchor.is_some() => self.flaw("there is no backup"),
            _ => {}
        }
    }

    async fn check_segments(
        &mut self,
        source: &Source,
        archive: &Archive,
        ledger: Option<&Ledger>,
        bar: &ProgressBar,
    ) -> Result<(), StoreFailure> {
        let pruned = self.pruned;
        let retention_ms = archive.retention_below_ms(pruned, &mut rand::rng()).await?;
        let catalog = ledger.map(|ledger| ledger.catalog().clone()).unwrap_or_default();
        let mut listed = archive.list().await?;
        let (open, end) =
            (catalog.open_segment().max(pruned), listed.last().map_or(0, |it| it.end));
        let overtaken =
            Vec::from_iter((open..end).rev().take(IN_TRANSIT).filter(|it| !listed.contains(it)));
        listed.extend(
            source.await_segments(archive, overtaken).await.into_iter().map(|it| it..it + 1),
        );
        // The newest of them may be of a later epoch than the anchor.
        archive.follow(&mut rand::rng()).await?;
        let is_kept = |summary: &Summary| summary.segments.end > pruned;
        let alone = |numbers: Range<u64>| stream::iter(numbers.start.max(pruned)..numbers.end);
        let alone = |numbers| alone(numbers).map(|number| (number, None));

        let anchor_ms = ledger.map_or(0, |ledger| ledger.header().time_ms);
        let mut is_pruned_early = ledger.is_some() && pruned > catalog.open_segment();
        let known = walk::stretches(archive, &catalog, &is_kept).flat_map(|found| match found {
            Ok(Stretch { summary, .. }) if !is_kept(&summary) => {
                is_pruned_early |= summary.dates.latest_ms.saturating_add(retention_ms) > anchor_ms;
                stream::empty().boxed_local()
            }
            Ok(it) => stream::iter([(it.summary.segments.start, Some(Ok(it)))]).boxed_local(),
            Err(Unindexed { segments, cause }) => {
                let last = stream::iter([(segments.end - 1, Some(Err(cause)))]);
                alone(segments.start..segments.end - 1).chain(last).boxed_local()
            }
        });
        // Each gap among the later segments counts as one, however far off a stray object is.
        let later = catalog.open_segment().max(pruned)..u64::MAX;
        let gaps = listed.gaps(&later).filter(|gap| gap.end < u64::MAX).map(|gap| gap.start);
        let runs = listed.overlapping(&later).flat_map(|run| run.start.max(later.start)..run.end);
        let later = BTreeSet::from_iter(gaps.chain(runs)).into_iter().map(|number| (number, None));
        let proofs = known.chain(stream::iter(later));
        let proofs = proofs.map(|(number, stretch)| async move {
            walk::prove(archive, number, stretch.transpose()?).await
        });
        {
            let mut proofs = pin!(proofs.buffered(walk::width()));
            let mut next_decision = (pruned == 0).then_some(0);
            while let Some(proved) = proofs.next().await {
                bar.inc(1);
                let expected = next_decision.take();
                let (proved, bytes) = match proved {
                    Ok(proved) => proved,
                    Err(ArchiveError::Store(failure)) => return Err(failure),
                    Err(flaw) => {
                        self.flaw(flaw);
                        continue;
                    }
                };
                let Summary { segments, decisions, .. } = proved.summary;
                if let Some(name) = spoiled_copy(archive, segments.start, &proved.indexes).await? {
                    self.flaw(format!("{name} is spoiled"));
                }
                if expected.is_some_and(|expected| expected != decisions.start) {
                    self.flaw(format!("segment {} does not follow the one before", segments.start));
                }
                next_decision = Some(decisions.end);
                (self.segments, self.bytes) = (self.segments + 1, self.bytes + bytes);
                self.decisions += decisions.end - decisions.start;
                for block in &proved.blocks {
                    self.requests += block.requests.len() as u64;
                    let extracts =
                        block.entries.extracts.iter().filter(|it| !it.series.has_notices());
                    self.entries += extracts.map(|it| it.movements.len() as u64).sum::<u64>();
                }
            }
        }
        if is_pruned_early {
            self.flaw(format!("segments below {pruned} were pruned within the retention"));
        }
        Ok(())
    }

    fn row(&self) -> [String; 6] {
        let whole_to = self.anchor.as_ref().filter(|_| self.flaw_count == 0);
        [
            self.shard.to_string(),
            HumanCount(self.segments).to_string(),
            HumanCount(self.decisions).to_string(),
            HumanCount(self.entries).to_string(),
            HumanBytes(self.bytes).to_string(),
            whole_to.map_or("-".to_owned(), |it| format!("{}, {}", it.height, date(it.time_ms))),
        ]
    }
}

/// The name of the copy of a segment's indexes, if there is one and it lacks any of them.
async fn spoiled_copy(
    archive: &Archive,
    carrier: u64,
    indexes: &[Index],
) -> Result<Option<String>, StoreFailure> {
    let Some(name) = archive.indexes_name(carrier) else { return Ok(None) };
    for index in indexes {
        if archive.copied_index(carrier, index.digest()).await?.is_none() {
            return Ok(archive.store().get_range(&name, 0..1).await?.map(|_| name));
        }
    }
    Ok(None)
}

fn answer(source: &Source, reports: &[Report]) -> Answer {
    let flaws: usize = reports.iter().map(|report| report.flaw_count).sum();
    let unanchored = reports.iter().find(|report| report.anchor.is_none());
    let (verdict, word, text) = match unanchored {
        _ if flaws > 0 => (Verdict::Negative, "Flawed", format!("{} found", count(flaws, "flaw"))),
        Some(report) => {
            let why = source.without_anchor(ShardId(report.shard));
            (Verdict::Unknown, "Unknown", format!("Nothing proves the archive whole: {why}"))
        }
        None if !source.is_chosen && !source.lacking().is_empty() => {
            let flags =
                String::from_iter(reports.iter().map(|it| format!(" --shard {}", it.shard)));
            let text = format!(
                "Every proof{} holds, and no other shard was read. To ask about no more, give{flags}",
                source.of_which()
            );
            (Verdict::Unknown, "Unknown", text)
        }
        None => {
            let text = format!("Every proof holds, and nothing is left out{}", source.of_which());
            (Verdict::Success, "Whole", text)
        }
    };
    let heading = ["shard", "segments", "decisions", "entries", "size", "whole up to block"];
    let rows = [heading.map(str::to_owned)].into_iter().chain(reports.iter().map(Report::row));
    let named = reports.iter().flat_map(|report| {
        report.flaws.iter().map(|flaw| format!("  Shard {}: {flaw}.\n", report.shard))
    });
    let unsealed =
        reports.iter().filter_map(|it| Some(it.anchor.as_ref()?.unsealed as usize)).sum();
    let note = match unsealed {
        0 => String::new(),
        _ => format!("The last {} will be in the next segments.", count(unsealed, "decision")),
    };
    let whole = (verdict != Verdict::Unknown).then_some(verdict == Verdict::Success);
    let json = json!({ "whole": whole, "shards": reports });
    Answer::new(verdict, format!("{}  {text}.", keyword(verdict, word)), json)
        .paragraph(table("rrrrrl", &Vec::from_iter(rows)))
        .paragraph(named.collect::<String>())
        .paragraph(note)
}
