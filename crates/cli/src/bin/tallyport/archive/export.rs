//! `tallyport archive export`: a period of history as Parquet files.
//!
//! Every row is proved, and the catalog proves that none is left out. If it cannot, no file is written.

use std::{fs, future::ready, ops::Range, path::PathBuf, pin::pin};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde_json::json;
use tallyport_archive::{Archive, ArchiveError};
use tallyport_ledger::Ledger;
use tallyport_protocol::{CooperativeId, ShardId, catalog::Summary};

use super::{
    date,
    rows::Tables,
    source::{self, Source},
    walk::{self, Pruned},
};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::table,
};

#[derive(clap::Args)]
pub struct Args {
    /// The folder for entries.parquet, outcomes.parquet and legs.parquet
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// The start of the period: 2027-01-31 in UTC, or 2027-01-31T09:00:00+01:00 [default: the
    /// oldest history that is kept]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<u64>,
    /// The first moment after the period [default: the end of the last segment]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Only this cooperative's entries, and the requests that it submitted
    #[arg(long, value_name = "COOP", conflicts_with = "shard")]
    cooperative: Option<u32>,
    #[command(flatten)]
    source: source::Args,
}

fn parse_time(text: &str) -> Result<u64, &'static str> {
    // A date alone, since a time without its offset must not pass for that day's midnight.
    let day = text.parse::<Date>().ok().filter(|date| date.to_string() == text);
    let midnight = day.and_then(|date| Some(date.to_zoned(TimeZone::UTC).ok()?.timestamp()));
    let time = midnight.or_else(|| text.parse::<Timestamp>().ok());
    let time_ms = time.and_then(|time| time.as_millisecond().try_into().ok());
    time_ms.ok_or("expected a date such as 2027-01-31, or a time such as 2027-01-31T09:00:00Z")
}

pub async fn run(args: Args) -> Result<Answer> {
    let mut source = Source::open(&args.source)?;
    ensure!(!args.period().is_empty(), "--from must be before --until");
    let only = args.cooperative.map(CooperativeId);
    if let Some(id) = only {
        let home = source.session.network().shard_of(id);
        let home = home.with_context(|| format!("there is no cooperative {id}"))?;
        source.archives.retain(|archive| archive.shard() == home);
        ensure!(!source.archives.is_empty(), "DIR has no replica of shard {home}: give --archive");
    }
    let out = args.out.display();
    fs::create_dir_all(&args.out).with_context(|| format!("cannot create {out}"))?;
    let mut tables = Tables::create(&args.out, only)?;
    let template = ProgressStyle::with_template("{spinner} {human_pos} segments")?;
    let bar = ProgressBar::new_spinner().with_style(template);
    let Range { start: mut whole_from_ms, end: mut whole_until_ms } = args.period();
    for archive in &source.archives {
        let shard = archive.shard();
        let Some(ledger) = source.anchor(archive).await?.0 else {
            return Ok(Answer::error(Verdict::Unknown, source.without_anchor(shard)));
        };
        whole_until_ms = whole_until_ms.min(sealed_until_ms(&ledger));
        if args.until.is_some_and(|until_ms| until_ms > whole_until_ms) {
            let until = date(whole_until_ms);
            let why = format!("shard {shard}'s archive is whole only until {until}, so far");
            return Ok(Answer::error(Verdict::Unknown, why));
        }
        let mut oldest = 0;
        if args.from.is_none() {
            match Pruned::of(archive, &ledger).await {
                Ok(Pruned { below, is_early: true, .. }) => {
                    let why = format!("segments below {below} were pruned within the retention");
                    return Ok(Answer::error(Verdict::Negative, format!("shard {shard}: {why}")));
                }
                Ok(it) => (oldest, whole_from_ms) = (it.below, whole_from_ms.max(it.until_ms)),
                Err(error) => return flawed(shard, error),
            }
        }
        if let Err(error) = args.copy(archive, &ledger, oldest, &mut tables, &bar).await {
            return flawed(shard, error.downcast()?);
        }
    }
    bar.finish_and_clear();

    let files = tables.finish()?;
    let (word, until) = (keyword(Verdict::Success, "Exported"), date(whole_until_ms));
    let shards = Vec::from_iter(source.archives.iter().map(Archive::shard));
    let json = json!({ "shards": shards, "whole_from_ms": whole_from_ms, "whole_until_ms": whole_until_ms });
    let is_cut = args.from.is_none() && whole_from_ms > 0;
    let from = if is_cut { format!(" from {}", date(whole_from_ms)) } else { String::new() };
    let headline = format!("{word}  to {out}, with nothing left out{from} until {until}.");
    let rows = files.map(|(name, rows)| [format!("{name}.parquet"), HumanCount(rows).to_string()]);
    let answer = Answer::new(Verdict::Success, headline, json).paragraph(table("lr", &rows));
    Ok(files.into_iter().fold(answer, |answer, (name, rows)| answer.field(name, rows)))
}

fn flawed(shard: ShardId, error: ArchiveError) -> Result<Answer> {
    match error {
        ArchiveError::Store(failure) => Err(failure.into()),
        flaw => Ok(Answer::error(Verdict::Negative, format!("shard {shard}: {flaw}"))),
    }
}

/// The time before which all of a state's decisions are in segments that have ended.
fn sealed_until_ms(ledger: &Ledger) -> u64 {
    let open = ledger.catalog().summaries().next_back();
    open.map_or(u64::MAX, |open| open.dates.earliest_ms).min(ledger.header().time_ms)
}

impl Args {
    fn period(&self) -> Range<u64> {
        self.from.unwrap_or(0)..self.until.unwrap_or(u64::MAX)
    }

    /// Block time can step back, so a period's blocks may be anywhere that the catalog says.
    async fn copy(
        &self,
        archive: &Archive,
        ledger: &Ledger,
        oldest: u64,
        tables: &mut Tables,
        bar: &ProgressBar,
    ) -> Result<()> {
        let period = self.period();
        let is_wanted = |Summary { segments, dates, .. }: &Summary| {
            segments.end > oldest
                && period.start <= dates.latest_ms
                && dates.earliest_ms < period.end
        };
        let segments = walk::stretches(archive, ledger.catalog(), &is_wanted)
            .filter(|found| ready(found.as_ref().map_or(true, |it| is_wanted(&it.summary))))
            .map(|found| async {
                let stretch = found.map_err(|unindexed| unindexed.cause)?;
                walk::prove(archive, stretch.summary.segments.start, Some(stretch)).await
            });
        let mut segments = pin!(segments.buffered(walk::width()));
        while let Some(proved) = segments.next().await {
            let blocks = proved?.0.blocks;
            for block in blocks.iter().filter(|it| period.contains(&it.finality.header().time_ms)) {
                tables.add(archive.network(), block)?;
            }
            bar.inc(1);
        }
        Ok(())
    }
}
