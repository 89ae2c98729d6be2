//! `tallyport archive export`: a period of history as Parquet files.
//!
//! Every row is proved, and the catalog proves that none is left out. If it cannot, no file is written.
//!
//! A segment that the store lacks is a flaw only if the store's own backup has gone well beyond it. Otherwise
//! the store is merely behind, as that of a replica which is down or retired is.
//!
//! Every shard's state is read before any row, since the period ends where the slowest shard's
//! history does. Those states also give the [closing balances](super::closing).

use std::{collections::BTreeSet, future::ready, path::PathBuf, pin::pin};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde_json::json;
use tallyport_archive::{Archive, ArchiveError};
use tallyport_client::check_opened;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    CooperativeId, Network, ShardId,
    catalog::{Catalog, Summary},
    format,
};

use super::{
    closing::Closing,
    date,
    destination::Destination,
    extent::Extent,
    rows::Tables,
    source::{self, Source},
    walk::{self, Pruned},
};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{quoted, table},
};

#[derive(clap::Args)]
pub struct Args {
    /// The folder for entries.parquet, outcomes.parquet, legs.parquet, frames.parquet and the closing balances
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// The start of the period: 2027-01-31 in UTC, or 2027-01-31T09:00:00+01:00 [default: the
    /// oldest history that is kept]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<u64>,
    /// Begin where the export in this folder ended, so that no row is in both or in neither
    #[arg(long, value_name = "FOLDER", conflicts_with = "from")]
    after: Option<PathBuf>,
    /// The first moment after the period. With it, no balances are written [default: as far as
    /// every shard's history has been archived]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Only this cooperative's entries, and the requests that it submitted
    #[arg(long, value_name = "COOP", conflicts_with = "shard")]
    cooperative: Option<u32>,
    /// Write only the closing balances. With --live that takes no store, and has every shard
    #[arg(long, conflicts_with_all = ["from", "after", "until"])]
    balances_only: bool,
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
    let open = if args.balances_only { Source::open_for_states } else { Source::open };
    let mut source = open(&args.source)?;
    let dates_ms = args.from.unwrap_or(0)..args.until.unwrap_or(u64::MAX);
    ensure!(!dates_ms.is_empty(), "--from must be before --until");
    check_opened(source.session.network(), &dates_ms)?;
    let only = args.cooperative.map(CooperativeId);
    if let Some(id) = only {
        source.follow().await?;
        source
            .session
            .folder
            .home_of(id)
            .with_context(|| format!("there is no cooperative {id}"))?;
        source.keep_only(&homes(source.session.network(), id))?;
    }
    let out = Destination::open(&args.out, source.session.network().exponent())?;
    let answer = if args.balances_only {
        balances(&source, out, only).await?
    } else {
        period(&source, &args, out, only).await?
    };
    Ok(answer
        .map_or_else(|refusal| refusal, |it| if only.is_some() { it } else { source.qualify(it) }))
}

/// The shards that a cooperative has lived on.
fn homes(network: &Network, id: CooperativeId) -> BTreeSet<ShardId> {
    network.shards().filter(|&shard| network.has_lived_on(shard, id)).collect()
}

/// The states that have been read may tell of a move that nobody had heard of.
fn check_homes(source: &Source, only: Option<CooperativeId>) -> Option<Answer> {
    let (id, lacking) = (only?, source.lacking());
    let home = homes(source.session.network(), id).into_iter().find(|it| lacking.contains(it))?;
    Some(Answer::error(
        Verdict::Unknown,
        format!("cooperative {id} has moved to shard {home}, so nothing was written. Run it again"),
    ))
}

/// What was exported, or else why no file was written.
type Exported = Result<Answer, Answer>;

async fn balances(
    source: &Source,
    mut files: Destination<'_>,
    only: Option<CooperativeId>,
) -> Result<Exported> {
    let out = files.folder;
    ensure!(
        !out.join("entries.parquet").exists(),
        "{} has an export of entries: give --balances-only a folder of its own",
        out.display()
    );
    let network = source.session.network();
    let mut closing = Closing::create(out, only)?;
    for archive in &source.archives {
        let Some(ledger) = source.state(archive).await?.0 else {
            return Ok(unknown(source.without_anchor(archive.shard())));
        };
        closing.add(&ledger, source).await?;
    }
    if let Some(refusal) = check_homes(source, only) {
        return Ok(Err(refusal));
    }
    let headline = format!("{}  to {}.", keyword(Verdict::Success, "Exported"), out.display());
    let shards = Vec::from_iter(source.archives.iter().map(Archive::shard));
    let answer = Answer::new(
        Verdict::Success,
        headline,
        json!({ "shards": shards, "exponent": files.exponent }),
    );
    let answer = closing.finish(&mut files, network, answer)?;
    files.publish(None).map(|()| Ok(answer))
}

async fn period(
    source: &Source,
    args: &Args,
    mut files: Destination<'_>,
    only: Option<CooperativeId>,
) -> Result<Exported> {
    let (network, out) = (source.session.network(), &args.out);
    let earlier = args.after.as_deref().map(Extent::read).transpose()?;
    let mut extent = Extent {
        format: format::FIRST,
        network: network.id(),
        cooperative: only,
        from_ms: args.from.or(earlier.as_ref().map(|it| it.from_ms)).unwrap_or(0),
        whole_from_ms: 0,
        until_ms: args.until.unwrap_or(u64::MAX),
        open_segments: source.archives.iter().map(|archive| (archive.shard(), 0)).collect(),
        first_segments: Default::default(),
        last_views: earlier.as_ref().map(|it| it.last_views.clone()).unwrap_or_default(),
        resumes: 0,
        tables: Default::default(),
    };
    if let Some((folder, earlier)) = args.after.as_ref().zip(earlier.as_ref()) {
        ensure!(
            folder.canonicalize()? != out.canonicalize()?,
            "--out would replace the export of --after"
        );
        ensure!(earlier.until_ms <= extent.until_ms, "--after ends later than --until");
        extent.check_same(earlier)?;
        source.follow().await?;
        if let Some(refusal) = check_resumes(source.session.network(), earlier)? {
            return Ok(Err(refusal));
        }
    }
    let start_ms = args.from.or(earlier.as_ref().map(|it| it.until_ms));
    let mut closing = args.until.is_none().then(|| Closing::create(out, only)).transpose()?;
    let (mut whole_from_ms, mut catalogs) = (start_ms.unwrap_or(0), Vec::new());
    for archive in &source.archives {
        let shard = archive.shard();
        let (Some(ledger), findings) = source.anchor(archive).await? else {
            return Ok(unknown(source.without_anchor(shard)));
        };
        let due_below = findings.rebuilt.map_or(0, |it| source::first_in_transit(&it.ledger));
        extent.until_ms = extent.until_ms.min(sealed_until_ms(&ledger));
        if args.until.or(start_ms).is_some_and(|needed_ms| needed_ms > extent.until_ms) {
            let until = date(extent.until_ms);
            return Ok(unknown(format!(
                "shard {shard}'s archive is whole only until {until}, so far"
            )));
        }
        let mut oldest = 0;
        if start_ms.is_none() {
            match Pruned::of(archive, &ledger).await {
                Ok(Pruned { below, is_early: true, .. }) => {
                    let why = format!("segments below {below} were pruned within the retention");
                    return Ok(Err(Answer::error(
                        Verdict::Negative,
                        format!("shard {shard}: {why}"),
                    )));
                }
                Ok(it) => (oldest, whole_from_ms) = (it.below, whole_from_ms.max(it.until_ms)),
                Err(error) => return unreadable(shard, due_below, error).map(Err),
            }
        }
        extent.open_segments.insert(shard, ledger.catalog().open_segment());
        extent.first_segments.insert(shard, oldest);
        catalogs.push((archive, ledger.catalog().clone(), oldest, due_below));
        if let Some(closing) = &mut closing {
            closing.add(&ledger, source).await?;
        }
    }
    if let Some(refusal) = check_homes(source, only) {
        return Ok(Err(refusal));
    }
    if start_ms.is_none() && args.until.is_some_and(|until_ms| until_ms <= whole_from_ms) {
        let why = format!(
            "that period has been pruned: this store is whole only from {}",
            date(whole_from_ms)
        );
        return Ok(Err(Answer::error(Verdict::Negative, why)));
    }
    if earlier.as_ref().is_some_and(|earlier| !extent.reaches(earlier)) {
        return Ok(unknown("the archive does not reach as far as the export of --after, so far"));
    }

    let mut tables = Tables::create(out, only)?;
    let template = ProgressStyle::with_template("{spinner} {human_pos} segments")?;
    let bar = ProgressBar::new_spinner().with_style(template);
    for (archive, catalog, oldest, due_below) in &catalogs {
        let wanted = Wanted { extent: &extent, earlier: earlier.as_ref(), oldest: *oldest };
        let view = match wanted.copy(archive, catalog, &mut tables, &bar).await {
            Ok(view) => view,
            Err(error) => {
                return unreadable(archive.shard(), *due_below, error.downcast()?).map(Err);
            }
        };
        // Without a block of its own, it knows no more than the export that it follows.
        if view > 0 || earlier.is_none() {
            let last_view = extent.last_views.entry(archive.shard()).or_default();
            *last_view = view.max(*last_view);
        }
    }
    bar.finish_and_clear();
    extent.whole_from_ms = whole_from_ms;
    extent.resumes = network.bylaws().resumes.len();
    let counts = tables.finish(&mut files)?;

    let shards = Vec::from_iter(source.archives.iter().map(Archive::shard));
    let json = json!({ "shards": shards, "exponent": files.exponent, "whole_from_ms": whole_from_ms, "whole_until_ms": extent.until_ms });
    let is_cut = args.from.is_none() && whole_from_ms > 0;
    let from = if is_cut { format!(" from {}", date(whole_from_ms)) } else { String::new() };
    let whose = only.map_or_else(|| source.of_which(), |id| format!(" of cooperative {id}"));
    let headline = format!(
        "{}  to {}, with nothing left out{whose}{from} until {}.",
        keyword(Verdict::Success, "Exported"),
        out.display(),
        date(extent.until_ms)
    );
    let rows = counts.map(|(name, rows)| [format!("{name}.parquet"), HumanCount(rows).to_string()]);
    let answer = Answer::new(Verdict::Success, headline, json)
        .paragraph(table("lr", &rows))
        .paragraph(format!("To go on from there, give the next export --after {}.", quoted(out)));
    let answer = counts.into_iter().fold(answer, |answer, (name, rows)| answer.field(name, rows));
    let answer = match closing {
        Some(closing) => closing.finish(&mut files, network, answer)?,
        None => answer,
    };
    files.publish(Some(extent)).map(|()| Ok(answer))
}

/// Refuses to follow an export with rows that a resume has undone, since later rows have their numbers.
fn check_resumes(network: &Network, earlier: &Extent) -> Result<Option<Answer>> {
    if let Some(shard) = earlier.undone(network) {
        let why =
            format!("the export of --after has blocks that the resume of shard {shard} has undone");
        let advice = "Take its rows out of your books, and go on from the export before it, or from the start.";
        return Ok(Some(Answer::error(Verdict::Negative, why).paragraph(advice)));
    }
    for &shard in earlier.open_segments.keys().filter(|it| !earlier.last_views.contains_key(it)) {
        ensure!(
            network.resumes(shard).next().is_none(),
            "the resume of shard {shard} may have undone rows of --after, since release 0.2.0 did not note \
             its blocks. Replace those rows by an export from the start, or --from before that shard's loss"
        );
    }
    Ok(None)
}

fn unknown(why: impl std::fmt::Display) -> Exported {
    Err(Answer::error(Verdict::Unknown, why))
}

/// The answer for a store that should have the segments below `due_below`.
fn unreadable(shard: ShardId, due_below: u64, error: ArchiveError) -> Result<Answer> {
    match error {
        ArchiveError::Store(failure) => Err(failure.into()),
        ArchiveError::Missing(number) if number >= due_below => {
            let why = format!("shard {shard}: segment {number} has not reached this store");
            let advice = "Its replica may be down or retired. Try again later, read another store \
                with --archive, or end the period earlier with --until.";
            Ok(Answer::error(Verdict::Unknown, why).paragraph(advice))
        }
        flaw => Ok(Answer::error(Verdict::Negative, format!("shard {shard}: {flaw}"))),
    }
}

/// The time before which all of a state's decisions are in segments that have ended.
fn sealed_until_ms(ledger: &Ledger) -> u64 {
    let open = ledger.catalog().summaries().next_back();
    open.map_or(u64::MAX, |open| open.dates.earliest_ms).min(ledger.header().time_ms)
}

/// The blocks that are in one extent and not in an earlier one, from the `oldest` segment on.
struct Wanted<'a> {
    extent: &'a Extent,
    earlier: Option<&'a Extent>,
    oldest: u64,
}

impl Wanted<'_> {
    /// Block time can step back, so a period's blocks may be anywhere that the catalog says.
    /// Returns the view of the latest, or 0.
    async fn copy(
        &self,
        archive: &Archive,
        catalog: &Catalog,
        tables: &mut Tables,
        bar: &ProgressBar,
    ) -> Result<u64> {
        let period = self.extent.from_ms..self.extent.until_ms;
        let is_new =
            |end, time_ms| !self.earlier.is_some_and(|it| it.has(archive.shard(), end, time_ms));
        // A chain that follows its cooperative to a new home needs nothing of that shard's earlier history, which may be pruned.
        let is_new_home =
            self.earlier.is_some_and(|it| !it.open_segments.contains_key(&archive.shard()));
        let newcomer = self.extent.cooperative.filter(|_| is_new_home);
        let is_wanted = |summary @ Summary { segments, dates, .. }: &Summary| {
            segments.end > self.oldest
                && newcomer.is_none_or(|id| summary.has_any_of(id))
                && period.start <= dates.latest_ms
                && dates.earliest_ms < period.end
                && is_new(segments.end, dates.latest_ms)
        };
        let segments = walk::stretches(archive, catalog, &is_wanted)
            .filter(|found| ready(found.as_ref().map_or(true, |it| is_wanted(&it.summary))))
            .map(|found| async {
                let stretch = found.map_err(|unindexed| unindexed.cause)?;
                walk::prove(archive, stretch.summary.segments.start, Some(stretch)).await
            });
        let (mut segments, mut view) = (pin!(segments.buffered(walk::width())), 0);
        while let Some(proved) = segments.next().await {
            let (proved, _) = proved?;
            for block in &proved.blocks {
                let time_ms = block.finality.header().time_ms;
                if period.contains(&time_ms) && is_new(proved.summary.segments.end, time_ms) {
                    tables.add(archive.network(), block)?;
                    view = block.finality.header().view;
                }
            }
            bar.inc(1);
        }
        Ok(view)
    }
}
