//! Periods, and the balances at their ends.
//!
//! A date stands for a cursor: that of the cooperative's last entry that is [booked](super::calendar) before it. A period has the
//! entries between two such cursors, and a balance at a date is the one at its cursor. So consecutive periods have
//! every entry once, each opens as the last one closed, and every balance is one that the account really had.
//! All of that holds even where wrong clocks have put entries out of the order of their dates.

use std::ops::Range;

use jiff::Timestamp;
use tallyport_protocol::{AccountId, AccountStatus, Amount, Entry, Era, Network};

use super::{
    Copies, Page, Selection, Statements, Walk,
    calendar::{Calendar, is_credible},
    dates,
};
use crate::{Error, Statement};

/// A cooperative's entries from number `after + 1` to `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    /// The cursor at its start.
    pub after: u64,
    /// The cursor at its end, or the latest if it is not over.
    pub until: u64,
    /// Whether the shard's booked date has reached its end, so that no later entry can count in it.
    pub is_over: bool,
    /// The block that shows this.
    pub height: u64,
    /// That block's booked date.
    pub time_ms: u64,
}

/// All that a period did to one account, or to all of a cooperative's together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeriodStatement {
    /// The balance at its start, which is 0 if the account was opened later.
    pub opening: Amount,
    /// The entries, in order.
    pub entries: Vec<Entry>,
    /// The balance after those.
    pub closing: Amount,
}

impl<C: Copies> Statements<C> {
    /// The period between two dates. One that is not over has all that the shard had committed before this call.
    pub async fn period(&self, dates_ms: &Range<u64>) -> Result<Period, Error> {
        let period = self.period_as_seen(dates_ms).await?;
        if period.is_over {
            return Ok(period);
        }
        self.client.pulse_in_time(self.series.cooperative()).await?;
        self.period_as_seen(dates_ms).await
    }

    /// The same without a pulse, so one that is not over has only all that this client has seen.
    pub async fn period_as_seen(&self, dates_ms: &Range<u64>) -> Result<Period, Error> {
        check_opened(self.client.network(), dates_ms)?;
        let (count, calendar, closed_ms) = self.present(dates_ms).await?;
        let Statement { latest, height, time_ms, booked_ms, switch, .. } = count;
        // History is pruned by the date, which may have left the booked date behind.
        let retained_ms = self.retained_ms(closed_ms.max(switch.map_or(0, |_| time_ms)));
        let mut cursors = [latest; 2];
        for (cursor, date_ms) in cursors.iter_mut().zip([dates_ms.start, dates_ms.end]) {
            if date_ms <= closed_ms {
                let pruned_ms = self.client.booked_before_ms(
                    self.cooperative(),
                    &count,
                    &calendar,
                    retained_ms,
                );
                *cursor =
                    dates::cursor(&self.sources, &calendar, &count, date_ms, pruned_ms).await?;
            }
        }
        let ([after, until], is_over) = (cursors, dates_ms.end <= closed_ms);
        Ok(Period { after: after.min(until), until, is_over, height, time_ms: booked_ms })
    }

    /// The count of the entries, the calendar as of its block, and the latest end of a period that is over.
    async fn present(&self, dates_ms: &Range<u64>) -> Result<(Statement, Calendar, u64), Error> {
        let count = self.client.statement(self.series, u64::MAX).await?;
        self.sources.note_latest(count.latest);
        let own_ms = self.client.shared.clock.unix_ms();
        let needs_jumps = match count.switch {
            // The cooperative has had no period before format 3.
            Some(switch) if switch == Default::default() => false,
            // Its first shard's jumps bear only on the dates which that shard had reached.
            Some(_) if let Some(first) = count.departures.first() => {
                [dates_ms.start, dates_ms.end].iter().any(|it| (1..=first.last_ms).contains(it))
            }
            None if !is_credible(count.time_ms, own_ms) => true,
            _ => self.has_stepped_back(&count, dates_ms).await?,
        };
        let calendar = match needs_jumps {
            true => self.client.calendar(self.series.cooperative(), &count, own_ms).await?,
            false => Calendar::default(),
        };
        let closed_ms = calendar.closed_ms(&count, own_ms);
        Ok((count, calendar, closed_ms))
    }

    /// The count of eras starts again after 4,096, so the latest entry has a say too, if these dates need it anyway.
    async fn has_stepped_back(
        &self,
        count: &Statement,
        dates_ms: &Range<u64>,
    ) -> Result<bool, Error> {
        let is_past =
            [dates_ms.start, dates_ms.end].iter().any(|it| (1..=count.time_ms).contains(it));
        if count.era != Era::default() || count.latest == 0 || !is_past {
            return Ok(count.era != Era::default());
        }
        match self.sources.entry(count.latest).await {
            Err(Error::TooOld { .. }) => Ok(false),
            latest => Ok(latest?.era > 0),
        }
    }

    /// Like a [page](Self::page), of a period's entries after a cursor. Its `latest` is the period's end.
    pub async fn page_of(
        &self,
        period: Period,
        member: Option<u64>,
        after: u64,
        limit: usize,
    ) -> Result<Page, Error> {
        let (after, until) = (after.max(period.after), period.until);
        self.page(&Selection { member, after, until, ..Selection::default() }, limit).await
    }

    /// A member's balance at the cursor of a [period](Self::period), or `None` if there is no such account now.
    pub async fn balance_at(&self, member: u64, cursor: u64) -> Result<Option<Amount>, Error> {
        let account = self.client.balance(self.account(member)).await?.account;
        let last = account.last_entry.number();
        let next = self.advance(&mut Walk::of_member(member, last, cursor..last), 1).await?;
        let balance = next.first().map_or(account.balance, Entry::balance_before);
        Ok((account.status != AccountStatus::Unknown).then_some(balance))
    }

    /// A member's statement for a period, or else the cooperative's. It is `None` if there is no such account.
    ///
    /// Fails with [`Error::TooLarge`] if it has more than `limit` entries.
    pub async fn of_period(
        &self,
        period: Period,
        member: Option<u64>,
        limit: usize,
    ) -> Result<Option<PeriodStatement>, Error> {
        let (mut walk, mut entries) =
            (self.walk(member, period.after..period.until).await?, Vec::new());
        while !walk.is_over() {
            entries.extend(self.next(&mut walk).await?);
            if entries.len() > limit {
                return Err(Error::TooLarge(format!(
                    "the statement is over its limit of {limit} entries"
                )));
            }
        }
        let opening = match member {
            Some(member) => self.balance_at(member, period.after).await?,
            None => Some(self.total_at(period.after).await?),
        };
        Ok(opening.map(|opening| {
            let closing =
                Amount(entries.iter().map(Entry::change).fold(opening.0, u64::wrapping_add_signed));
            PeriodStatement { opening, entries, closing }
        }))
    }

    pub(super) fn account(&self, member: u64) -> AccountId {
        AccountId { cooperative: self.series.cooperative(), member }
    }
}

/// Refuses a period that ends before imported balances were taken over. A successor also refuses one that is to
/// begin before then, since an earlier network has some of its entries.
pub fn check_opened(network: &Network, &Range { start, end }: &Range<u64>) -> Result<(), Error> {
    let manifest = network.manifest();
    let earliest_ms = if manifest.successor && start > 0 { start } else { end };
    let Some(opened_ms) = manifest.opened_ms.filter(|&it| earliest_ms < it) else {
        return Ok(());
    };
    let opened = Timestamp::from_millisecond(opened_ms.cast_signed());
    Err(Error::BeforeOpening(opened.unwrap_or(Timestamp::MAX)))
}
