//! Each cooperative follows its feed throughout, and keeps its cursor when its client dies.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use tallyport_client::{Error, Selection, Statement};
use tallyport_protocol::{self as protocol, Outcome, RequestId};

use super::{PROMISE, clients::Cooperative, world::World};
use crate::{entries::Entry, translate::entry};

/// How long a wait for entries lasts before it is dropped, to see whether the client is still there.
const GLANCE: Duration = Duration::from_millis(300);

/// How long a whole statement may take. It is many reads, and liars may delay each.
const STATEMENT_TIME: Duration = Duration::from_secs(30);

/// What one cooperative has read.
#[derive(Default)]
pub struct Reader {
    pub cursor: Cell<u64>,
    pub entries: RefCell<Vec<Entry>>,
    /// The date of each.
    dates_ms: RefCell<Vec<u64>>,
    /// The booked date of each.
    booked_ms: RefCell<Vec<u64>>,
}

/// What the transfer with this id is for. About half say nothing.
pub fn reference(id: RequestId) -> String {
    if id.0[15].is_multiple_of(2) { String::new() } else { format!("invoice {}", id.0[14]) }
}

impl Reader {
    /// Never ends.
    pub async fn follow(&self, world: &World, cooperative: &Cooperative<'_>) {
        loop {
            let client = cooperative.next_client().await;
            let started = cooperative.started.get();
            let mut feed = client.feed(cooperative.id, self.cursor.get()).expect("it has the key");
            while cooperative.is_present() && cooperative.started.get() == started {
                match world.time.by(world.time.now() + GLANCE, feed.next()).await {
                    None | Some(Err(Error::Unavailable(_))) => {}
                    Some(Ok(Statement { entries, .. })) => {
                        entries.iter().for_each(|entry| self.take(world, entry));
                    }
                    Some(Err(error)) => return world.findings.violation(error),
                }
            }
        }
    }

    /// Asks for the first page again, as a cooperative would that had lost its own records.
    pub async fn reread(&self, world: &World, cooperative: &Cooperative<'_>) {
        let asked = cooperative.next_client().await.statement(cooperative.id, 0);
        let is_as_before = |page: &Statement| {
            let entries = Vec::from_iter(page.entries.iter().map(entry));
            self.entries.borrow().starts_with(&entries)
        };
        match world.time.by(world.time.now() + PROMISE, asked).await {
            Some(Ok(page)) if is_as_before(&page) => {}
            other => world.findings.violation(format_args!("a first page was {other:?}")),
        }
        for selection in self.selections() {
            let read = statement(cooperative, selection.clone(), self.cursor.get());
            match world.time.by(world.time.now() + STATEMENT_TIME, read).await {
                Some(Ok(entries)) if entries == self.select(&selection) => {}
                other => world.findings.violation(format_args!("{selection:?} was {other:?}")),
            }
        }
        if world.scenario.network.has_format_3() {
            self.close_a_period(world, cooperative).await;
        }
    }

    /// The period that the middle entry's block ended must still be over, with just the entries that it had then.
    async fn close_a_period(&self, world: &World, cooperative: &Cooperative<'_>) {
        let booked_ms = self.booked_ms.borrow().clone();
        let Some(&end_ms) = booked_ms.get(booked_ms.len() / 2) else { return };
        let had = booked_ms.iter().take_while(|&&it| it < end_ms).count() as u64;
        let read = async {
            let statements = cooperative.next_client().await.statements(cooperative.id, ())?;
            statements.period(&(0..end_ms)).await
        };
        match world.time.by(world.time.now() + STATEMENT_TIME, read).await {
            Some(Ok(period)) if period.is_over && period.until == had => {}
            other => world.findings.violation(format_args!("{had} entries' period was {other:?}")),
        }
    }

    /// The account of the middle entry, and the dates of the middle half of the entries.
    fn selections(&self) -> Vec<Selection> {
        let (entries, mut dates_ms) = (self.entries.borrow(), self.dates_ms.borrow().clone());
        let Some(middle) = entries.get(entries.len() / 2) else { return Vec::new() };
        dates_ms.sort_unstable();
        let dates_ms = dates_ms[entries.len() / 4]..dates_ms[entries.len() * 3 / 4] + 1;
        vec![
            Selection { member: Some(middle.account.member), ..Selection::default() },
            Selection { dates_ms, ..Selection::default() },
        ]
    }

    /// What a statement must have, by the feed.
    fn select(&self, Selection { member, dates_ms, .. }: &Selection) -> Vec<Entry> {
        let (entries, dates) = (self.entries.borrow(), self.dates_ms.borrow());
        let selected = entries.iter().zip(dates.iter()).filter(|(entry, date_ms)| {
            member.is_none_or(|member| member == entry.account.member)
                && dates_ms.contains(*date_ms)
        });
        selected.map(|(&entry, _)| entry).collect()
    }

    /// Checks what the history checker cannot, since it knows no ids.
    fn take(&self, world: &World, told: &protocol::Entry) {
        let decision = world.watch.lock().chains.decision(told.key);
        let is_debit = told.side == protocol::Side::Debit;
        let decided = decision.map(|it| (is_debit.then_some(it.request), it.outcome));
        let author = told.memo.purpose.answered_reservation().unwrap_or(told.key);
        if told.number != self.cursor.replace(told.number) + 1
            || decided != Some((told.request, Outcome::Committed))
            || told.memo.reference != reference(author.id)
        {
            world.findings.violation(format_args!("a feed gave {told:?}"));
        }
        self.entries.borrow_mut().push(entry(told));
        self.dates_ms.borrow_mut().push(told.time_ms);
        self.booked_ms.borrow_mut().push(told.booked_ms);
    }
}

/// The selected entries up to number `last`, as a client that has kept none reads them.
async fn statement(
    cooperative: &Cooperative<'_>,
    mut selection: Selection,
    last: u64,
) -> Result<Vec<Entry>, Error> {
    let statements = cooperative.next_client().await.statements(cooperative.id, ())?;
    let mut entries = Vec::new();
    while selection.after < last {
        let page = statements.page(&selection, 1_000).await?;
        entries.extend(page.entries.iter().filter(|told| told.number <= last).map(entry));
        selection.after = page.next;
    }
    Ok(entries)
}
