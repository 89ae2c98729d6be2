//! Payrolls that no once-key shows: those of earlier networks, and those of formats 1 and 2.
//!
//! The latter had a hash of their [name](Name) in each id, which was bound to an era. Format 3 starts no such
//! id, so what they have paid is final, and is in their payers' statements. Their declines are in notes.
//!
//! What came before the switch is known by the entries' numbers, since clocks may have been wrong. A payroll is found by its
//! name in its accounts' statements. One that may have been run in its own days is also found by [its lines](resembling).

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ffi::OsStr,
    path::Path,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tallyport::durable;
use tallyport_client::{
    Client, Error, IdempotencyKey, Selection,
    payrolls::{Name, periods},
};
use tallyport_protocol::{
    AccountId, CooperativeId, Entry, Network, Once, Request, RequestKey, Side,
};

use super::{
    Args, equal_lines,
    home::{await_pulse, with_room},
    paying::WINDOW,
    plan::{self, DAY_MS, EARLIEST_MS, Plan},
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

/// How many of a cooperative's entries are read on a side of the switch where nothing shows how far to read.
const NEARBY_ENTRIES: u64 = 65_536;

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
    let (mut used, mut debits) = (Vec::new(), Vec::new());
    for submitter in BTreeSet::from_iter(accounts.iter().map(|it| it.cooperative)) {
        await_pulse(client, submitter, session.timeout).await?;
        let members = accounts.iter().filter(|it| it.cooperative == submitter).map(|it| it.member);
        let is_wanted = |it: &Entry| match accounts.binary_search(&it.account) {
            Ok(_) => names.contains(&name_of(it)) || it.time_ms >= occasion.date_ms,
            Err(_) => names.contains(&name_of(it)),
        };
        let (found, furthest_ms) =
            old_debits(client, submitter, members.collect(), occasion.date_ms, is_wanted).await?;
        debits.extend(found);
        let ids = periods(0, furthest_ms).flat_map(|at| names.iter().map(move |it| it.note(at, 0)));
        let notes = stream::iter(ids).map(|id| find(client, RequestKey { submitter, id }));
        let notes: Vec<_> = notes.buffer_unordered(WINDOW).try_collect().await?;
        used.extend(notes.into_iter().flatten().map(|it| Name::in_id(it.key.id)));
    }
    let (mut debits, others): (Vec<_>, Vec<_>) = debits
        .into_iter()
        .partition(|it| names.contains(&name_of(it)) && accounts.contains(&it.account));
    // What a payroll has left unpaid may equal what it has paid. The run that wrote such a file has made this search.
    if !is_rest(&args.file) {
        debits.extend(resembling(client, sheet, others, &accounts).await?);
    }
    used.extend(debits.iter().map(name_of));
    let texts = Vec::from_iter(texts.iter().filter(|it| used.contains(&it.0)).map(|it| it.1));
    let (which, other) = match (&texts[..], &debits[..]) {
        ([], []) => return Ok(()),
        ([], _) => ("with this file's lines since its --date".to_owned(), "a later --date"),
        _ => (format!("named {texts:?}"), "or its file another name"),
    };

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
        "an earlier release has run a payroll {which}, which has made {} here.\n{}\nThis \
         release cannot go on with it. If this is that payroll, {way_on}.\nOnly if it is another \
         occasion, or has only lines that were left unpaid, give it {other}.",
        count(debits.len(), "debit"),
        statement::to_table(&debits[..debits.len().min(20)], client.network().exponent()),
    ))))
}

fn name_of(debit: &Entry) -> Name {
    Name::in_id(debit.key.id)
}

/// The wanted debits of earlier releases' payrolls, and the furthest date that the cooperative had before the switch.
///
/// It reads all that is kept of these members up to the switch, and goes on for the debits that were held then. If a
/// payroll of `date_ms` could be run before the switch, it also reads the other members' last entries.
async fn old_debits(
    client: &Client,
    cooperative: CooperativeId,
    members: Vec<u64>,
    date_ms: u64,
    is_wanted: impl Fn(&Entry) -> bool,
) -> Result<(Vec<Entry>, u64), Stop> {
    let count = client.statement(cooperative, u64::MAX).await?;
    // Another shard may have committed a debit that this one still only holds.
    count.switch.filter(|_| count.holds.is_none()).ok_or_else(awaits_switch)?;
    let statements = client.statements(cooperative, ())?;
    let earlier = statements.earlier_dates(&count).await?;
    let own_days = date_ms.saturating_sub(EARLIEST_MS)..earlier.furthest_ms().saturating_add(1);
    // Nothing says when the last held debit was applied, but no cooperative moves before that.
    let mut until = count.departures.first().map_or(count.latest, |it| it.entries);
    if own_days.is_empty() {
        until = until.min(earlier.entries + NEARBY_ENTRIES);
    }
    let own = |&it| Selection { member: Some(it), until, ..Selection::default() };
    let after = earlier.entries.saturating_sub(NEARBY_ENTRIES);
    let anyones = Selection { after, until: earlier.entries, ..Selection::default() };
    let selections = members.iter().map(own).chain((!own_days.is_empty()).then_some(anyones));

    let reading = stream::iter(selections).map(async |mut selection| {
        let mut found = Vec::new();
        loop {
            let (page, horizon) = statements.page_of_kept(&selection, PAGE_ENTRIES).await?;
            if horizon.is_some() && selection.member.is_some() && !own_days.is_empty() {
                statements.stretches(0, &own_days).await?;
            }
            let old = page.entries.iter().filter(|it| it.key.id.era().is_some());
            found.extend(old.filter(|it| it.side == Side::Debit && is_wanted(it)).cloned());
            selection.advance(&page);
            if !page.has_more() {
                return Ok(found);
            }
        }
    });
    let mut found = match reading.buffered(READERS).try_concat().await {
        Err(error @ Error::TooOld { .. }) => {
            let why = format!("An earlier release may have paid it, and {error}.\nSo");
            return Err(Stop::Obstacle("too_old", format!("{why} {TAKE_OUT} and date.")));
        }
        found => found?,
    };
    found.sort_by_key(|it| it.number);
    found.dedup_by_key(|it| it.number);
    Ok((found, earlier.furthest_ms()))
}

/// The debits of those payrolls that have paid nothing but this file's lines. Each has either its name and another
/// payer, or one of its `accounts` and another name, such as a `--key` that nobody has given.
async fn resembling(
    client: &Client,
    sheet: &Sheet,
    debits: Vec<Entry>,
    accounts: &[AccountId],
) -> Result<Vec<Entry>, Error> {
    let (mut payrolls, mut found) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for debit in debits {
        let stranger = Some(debit.account).filter(|it| !accounts.contains(it));
        payrolls.entry((name_of(&debit), stranger)).or_default().push(debit);
    }
    for debits in payrolls.into_values() {
        // One payment tells most payrolls apart.
        if unpaid(client, sheet, &debits[..1]).await?.is_some()
            && unpaid(client, sheet, &debits).await?.is_some()
        {
            found.extend(debits);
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
    let mut paid = HashMap::<_, Vec<_>>::new();
    for found in found.try_collect::<Vec<_>>().await? {
        let Some(transfer) = found.as_ref().and_then(Request::transfer) else { return Ok(None) };
        let payment = plan::Line::new(transfer.clone());
        paid.entry(payment.due).or_default().push(payment);
    }
    if let Some(whole) = sheet.as_one().ok().and_then(|it| paid.remove(&plan::Line::new(it).due)) {
        return Ok((whole.len() == 1 && paid.is_empty()).then(Vec::new));
    }
    let lines = Vec::from_iter(sheet.lines.iter().map(|it| plan::Line::new(it.transfer())));
    let mut equal = HashMap::<_, Vec<_>>::new();
    lines.iter().zip(0..).for_each(|(it, number)| equal.entry(it.due).or_default().push(number));
    let mut rest = Vec::from_iter(sheet.lines.iter().map(Some));
    for (due, payments) in &paid {
        let Some(group) = equal.get(due).filter(|it| it.len() >= payments.len()) else {
            return Ok(None);
        };
        let alike = Vec::from_iter(group.iter().map(|&it: &usize| &lines[it]));
        let made =
            Vec::from_iter(payments.iter().map(|it| (it.tag, Some(&*it.transfer.end_to_end))));
        equal_lines::pair(&alike, &made)
            .into_iter()
            .flatten()
            .for_each(|it| rest[group[it]] = None);
    }
    Ok(Some(rest.into_iter().flatten().collect()))
}

/// Whether a file has such a name as [`write_rest`] gives. Lines may have been taken out of it since.
fn is_rest(file: &Path) -> bool {
    let hash =
        file.file_name().and_then(|it| it.to_str()?.strip_prefix("unpaid-")?.strip_suffix(".csv"));
    hash.is_some_and(|it| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit()))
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
