//! Notes: what the ledger keeps under a payroll's name, for runs that know nothing else of it.
//!
//! A note is a withdrawal, as a claim is, and its legs are what it has to say. Its own id has only the name,
//! the end of the present [period](periods), and a count without gaps. So a few lookups find all of a name's.
//! Home takes a withdrawal ahead of its date, and would not take one whose date is long past.

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

use anyhow::Context;
use futures::future::try_join_all;
use tallyport_client::payrolls::{PERIOD_MS, periods};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Leg, Request, RequestId, RequestKey, Transfer,
};

use super::{
    attempts::Name,
    shards::{Shards, settle},
    stop::Stop,
    trail::Trail,
};

const COUNTS: RangeInclusive<u16> = 0..=u16::MAX / 2;

/// The most legs that one note tells.
const MAX_TOLD: usize = 256;

#[derive(Clone, Copy)]
pub enum Notes {
    /// Of [declines](super::declines).
    Declines,
    /// Of the [cooperatives that pay](super::roll).
    Roll,
}

impl Notes {
    pub fn id(self, name: Name, period: u64, count: u16) -> RequestId {
        match self {
            Self::Declines => name.in_period(period, count),
            Self::Roll => name.on_roll(period, count),
        }
    }

    /// Each leg that has been noted at one of these cooperatives, with which.
    pub async fn read<S: Shards>(
        self,
        trail: &Trail<'_, S>,
        at: &BTreeSet<CooperativeId>,
    ) -> Result<Vec<(CooperativeId, Leg)>, Stop> {
        let series = periods(trail.since_ms.unwrap_or(0), trail.shards.now_ms())
            .flat_map(|it| at.iter().map(move |&by| (it, by)));
        let lists = try_join_all(series.map(async |(period, submitter)| {
            let mut told = Vec::new();
            for count in COUNTS {
                let key = RequestKey { submitter, id: self.id(trail.name, period, count) };
                let Some(note) = trail.shards.find(key).await? else { break };
                let legs = &note.request.transfer().context("a note is no transfer")?.credits;
                told.extend(legs.iter().map(|&leg| (submitter, leg)));
            }
            Ok::<_, Stop>(told)
        }));
        Ok(lists.await?.concat())
    }

    /// Has the ledger keep these legs at a cooperative. `leg` is also given each one's place in its note.
    pub async fn keep<S: Shards, T>(
        self,
        trail: &Trail<'_, S>,
        at: CooperativeId,
        items: &[T],
        leg: impl Fn((u32, &T)) -> Leg,
        patience: Duration,
    ) -> Result<(), Stop> {
        let (shards, mut counts) = (trail.shards, COUNTS);
        let period = shards.now_ms() / PERIOD_MS;
        for items in items.chunks(MAX_TOLD) {
            let body = Action::Transfer(self.body(at, (0..).zip(items).map(&leg).collect()));
            loop {
                let id = self.id(trail.name, period, counts.next().context("too many notes")?);
                let note = shards.sign(Request::new(at, id, 0, body.clone()).withdrawal())?;
                let first = settle(shards, &note, patience).await?;
                if first.context("the ledger takes no note of it")?.request == note.request {
                    break;
                }
            }
        }
        Ok(())
    }

    fn body(self, at: CooperativeId, credits: Vec<Leg>) -> Transfer {
        let amount = Amount(credits.iter().map(|leg| leg.amount.0).sum());
        let debit = Leg { account: AccountId { cooperative: at, member: 0 }, amount };
        let reference = match self {
            Self::Declines => "payroll declines",
            Self::Roll => "payroll roll",
        };
        Transfer {
            debits: vec![debit].into(),
            credits: credits.into(),
            reference: reference.to_owned(),
            ..Default::default()
        }
    }
}
