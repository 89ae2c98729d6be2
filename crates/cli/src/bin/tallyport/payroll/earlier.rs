//! Payrolls that no once-key shows: those of earlier networks, and those of formats 1 and 2.
//!
//! The latter had a hash of their [name](Name) in each id, which was bound to an era. Format 3 starts no such
//! id, so what they have paid is final, and is in their payers' statements. Their declines are in notes.

use std::{
    collections::{BTreeSet, HashMap},
    ffi::OsStr,
    ops::Range,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tallyport::durable;
use tallyport_client::{
    Client, Error, IdempotencyKey, Selection, Statement,
    payrolls::{Name, periods},
    unix_ms,
};
use tallyport_protocol::{AccountId, Entry, Network, Once, Request, RequestKey, Side, Transfer};

use super::{
    Args,
    home::{await_pulse, with_room},
    paying::WINDOW,
    plan::{DAY_MS, EARLIEST_MS, Plan},
    sheet::{Line, Sheet},
    stop::{Refusal, Stop},
};
use crate::{
    layout::{count, date},
    session::Session,
    statement,
};

const PAGE_ENTRIES: usize = 16_384;

/// How many accounts' statements are read at once.
const READERS: usize = 8;

const TAKE_OUT: &str =
    "take out every line that the statements show paid, and give the rest a new name";

/// Stops a payroll that an earlier network may have paid, without leaving its keys to this one.
pub fn check_opening(network: &Network, date_ms: u64) -> Result<(), Stop> {
    let Some(opened_ms) = network.manifest().opened_ms else { return Ok(()) };
    let first_ms = match network.keys_since_ms() {
        0 if network.manifest().successor => 0,
        0 => opened_ms - opened_ms % DAY_MS,
        since_ms => (since_ms + EARLIEST_MS).next_multiple_of(1_000),
    };
    let why = format!(
        "By its --date, the payroll may have been paid before this network opened, at {}, so \
         nothing was sent.\nTo pay it here, {TAKE_OUT}, and --date {} or later.",
        date(opened_ms),
        date(first_ms)
    );
    if date_ms < first_ms { Err(Stop::Obstacle("before_opening", why)) } else { Ok(()) }
}

pub fn awaits_switch() -> Stop {
    let why = "Payrolls need format 3, to which the payers' shards have yet to switch, so nothing \
        was sent.\nUntil the council has passed `amend format 3`, use the earlier release.";
    Stop::Obstacle("format", why.to_owned())
}

/// Refuses a payroll that an earlier release has paid or been declined, under any name that it can have had.
pub async fn check_payments(
    client: &Client,
    args: &Args,
    session: &Session,
    sheet: &Sheet,
    Plan { occasion, .. }: &Plan,
    has_lines: bool,
) -> Result<(), Stop> {
    let given = args.was.iter().chain([&occasion.name]);
    let keys = given.clone().filter_map(|it| Some(it.parse::<IdempotencyKey>().ok()?.id()));
    let texts = BTreeSet::from_iter(keys.map(|it| it.to_string()).chain(given.cloned()));
    let texts = texts.iter().map(OsStr::new).chain(args.file.file_name());
    let texts = Vec::from_iter(texts.map(|it| (Name::of(it), it)));
    let names = Vec::from_iter(texts.iter().map(|it| it.0));
    let accounts = sheet.accounts(occasion.employer);
    let (mut used, mut switched_ms) = (Vec::new(), 0);
    for submitter in BTreeSet::from_iter(accounts.iter().map(|it| it.cooperative)) {
        await_pulse(client, submitter, session.timeout).await?;
        let Statement { switch, holds, .. } = client.statement(submitter, u64::MAX).await?;
        // Another shard may have committed a debit that this one still only holds.
        let switch = switch.filter(|_| holds.is_none()).ok_or_else(awaits_switch)?;
        switched_ms = switch.date_ms.max(switched_ms);
        let ids = periods(0, switched_ms).flat_map(|at| names.iter().map(move |it| it.note(at, 0)));
        let notes = try_join_all(ids.map(|id| find(client, RequestKey { submitter, id }))).await?;
        used.extend(notes.into_iter().flatten().map(|it| Name::in_id(it.key.id)));
    }
    // Wages are often paid before their day. After an outage, a debit that was held at the switch is applied later.
    let dates_ms = occasion.date_ms.saturating_sub(EARLIEST_MS)..switched_ms + 30 * DAY_MS;
    let reading = stream::iter(accounts).map(|it| debits(client, it, &names, dates_ms.clone()));
    let debits: Vec<Entry> = reading.buffered(READERS).try_concat().await?;
    used.extend(debits.iter().map(|it| Name::in_id(it.key.id)));
    let texts = Vec::from_iter(texts.iter().filter(|it| used.contains(&it.0)).map(|it| it.1));
    if texts.is_empty() {
        return Ok(());
    }

    let way_on = match unpaid(client, sheet, &debits).await?.filter(|_| !has_lines) {
        Some(rest) if rest.is_empty() => "every line is paid".to_owned(),
        Some(rest) => format!(
            "its unpaid lines are in {}, in minor units. Take out any that you have paid in another \
             way, and give the rest a new name",
            write_rest(session, &rest)?
        ),
        None => TAKE_OUT.to_owned(),
    };
    Err(Stop::Refusal(Refusal::Other(format!(
        "an earlier release has run a payroll named {texts:?}, which has made {} here.\n{}\nThis \
         release cannot go on with it. If this is that payroll, {way_on}.\nOnly if it is another \
         occasion, give it or its file another name.",
        count(debits.len(), "debit"),
        statement::to_table(&debits[..debits.len().min(20)], client.network().exponent()),
    ))))
}

/// An account's debits under these names, in these dates and as far before them as entries are kept.
async fn debits(
    client: &Client,
    AccountId { cooperative, member }: AccountId,
    names: &[Name],
    dates_ms: Range<u64>,
) -> Result<Vec<Entry>, Stop> {
    let (statements, mut found) = (client.statements(cooperative, ())?, Vec::new());
    let kept_ms = unix_ms().saturating_sub(client.network().shortest_retention_ms(0)) + DAY_MS;
    let mut selection =
        Selection { member: Some(member), dates_ms: 0..dates_ms.end, ..Selection::default() };
    while !selection.dates_ms.is_empty() {
        let page = match statements.page(&selection, PAGE_ENTRIES).await {
            Err(Error::TooOld { .. }) if selection.dates_ms.start == 0 => {
                selection.dates_ms.start = kept_ms.min(dates_ms.start);
                continue;
            }
            Err(error @ Error::TooOld { .. }) => {
                let why = format!("An earlier release may have paid it, and {error}.\nSo");
                return Err(Stop::Obstacle("too_old", format!("{why} {TAKE_OUT} and date.")));
            }
            page => page?,
        };
        let own = page.entries.iter().filter(|it| names.contains(&Name::in_id(it.key.id)));
        found.extend(own.filter(|it| it.side == Side::Debit && it.key.id.era().is_some()).cloned());
        selection.after = page.next;
        if !page.has_more() {
            break;
        }
    }
    Ok(found)
}

/// The request of an id, if it was decided, is still kept, and may be read with this run's keys.
async fn find(client: &Client, key: RequestKey) -> Result<Option<Request>, Error> {
    match with_room(|| client.find(key)).await {
        Err(Error::Unknown { too_old: true, .. } | Error::NoKey(_)) => Ok(None),
        found => Ok(found?.flatten().map(|it| it.request().clone())),
    }
}

/// The lines that these debits have not paid, unless they may have paid something that the file lacks.
async fn unpaid<'a>(
    client: &Client,
    sheet: &'a Sheet,
    debits: &[Entry],
) -> Result<Option<Vec<&'a Line>>, Error> {
    let keys = BTreeSet::from_iter(debits.iter().map(|it| it.key));
    let found = stream::iter(keys).map(|key| find(client, key)).buffered(WINDOW);
    let due = |it: Transfer| (it.credits, it.reference);
    let mut paid = HashMap::<_, usize>::new();
    for found in found.try_collect::<Vec<_>>().await? {
        *paid.entry(found.and_then(|it| it.transfer().cloned()).map(due)).or_default() += 1;
    }
    let mut take = |it| paid.get_mut(&Some(due(it))).filter(|it| **it > 0).map(|it| *it -= 1);
    let is_whole = sheet.as_one().ok().and_then(&mut take).is_some();
    let rest = sheet.lines.iter().filter(|line| !is_whole && take(line.transfer()).is_none());
    Ok(Some(rest.collect()).filter(|_| paid.values().all(|&left| left == 0)))
}

fn write_rest(session: &Session, rest: &[&Line]) -> Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(["from", "to", "amount", "reference", "end_to_end"])?;
    for Line { from, to, amount, reference, end_to_end, .. } in rest {
        writer.serialize((from, to, amount, reference, end_to_end))?;
    }
    let (bytes, folder) = (writer.into_inner()?, session.folder.client_path());
    let path = folder.join(format!("unpaid-{:016x}.csv", Once::hash(&bytes)));
    durable::create_folder(&folder).and_then(|()| durable::replace(&path, &bytes))?;
    Ok(path.display().to_string())
}
