//! The roll of the cooperatives that pay a payroll.
//!
//! A run cannot see what a cooperative has paid without its key, and would pay those lines again. So before
//! a name pays through a second cooperative, each is given a [note](super::notes) of the others. A run that
//! finds one there for which it has no key is refused.
//!
//! The roll is written and read under the run's [claims](super::claims), so the later of two runs sees it.

use std::{collections::BTreeSet, time::Duration};

use futures::future::try_join_all;
use tallyport_protocol::{AccountId, Amount, CooperativeId, Leg};

use super::{
    notes::Notes,
    plan::submitter,
    shards::Shards,
    stop::{Refusal, Stop},
    trail::Trail,
};
use crate::ending::Doubt;

/// What one run knows of it.
#[derive(Default)]
pub struct Roll {
    /// Whether it has been read since the run's last claim.
    pub is_current: bool,
    /// Each cooperative, with another of which it need not be told again.
    told: BTreeSet<(CooperativeId, CooperativeId)>,
}

impl Roll {
    /// Refuses a run that cannot read every cooperative on the roll. Otherwise it adds its own.
    pub async fn call<S: Shards>(
        &mut self,
        trail: &Trail<'_, S>,
        patience: Duration,
    ) -> Result<(), Stop> {
        if self.is_current {
            return Ok(());
        }
        let transfers = &trail.plan.transfers;
        let paid = (0..transfers.len()).filter_map(|number| Some(&trail.paid(number)?.transfer));
        let own = BTreeSet::from_iter(transfers.iter().chain(paid).map(submitter));
        let payers = trail.plan.payers.iter().map(|it| it.cooperative);
        for (at, leg) in Notes::Roll.read(trail, &payers.chain(own.clone()).collect()).await? {
            let other = leg.account.cooperative;
            if !trail.shards.cooperatives().contains(&other) {
                return Err(Stop::Refusal(Refusal::Unreadable(other)));
            }
            self.told.insert((at, other));
        }
        let telling = own.iter().map(async |&at| {
            let is_new = |&it: &_| it != at && !self.told.contains(&(at, it));
            let new = Vec::from_iter(own.iter().copied().filter(is_new));
            tell(trail, at, &new, patience).await?;
            Ok::<_, Stop>(new.into_iter().map(move |it| (at, it)))
        });
        let told = try_join_all(telling).await?;
        self.told.extend(told.into_iter().flatten());
        self.is_current = true;
        Ok(())
    }
}

pub async fn tell<S: Shards>(
    trail: &Trail<'_, S>,
    at: CooperativeId,
    others: &[CooperativeId],
    patience: Duration,
) -> Result<(), Stop> {
    let leg = |(_, &cooperative): (_, &_)| Leg {
        account: AccountId { cooperative, member: 1 },
        amount: Amount(1),
    };
    let kept = Notes::Roll.keep(trail, at, others, leg, patience).await;
    // A cooperative has room for only so many notes in a period, and wages cannot wait for the next.
    if matches!(kept, Err(Stop::Doubt(Doubt::Timeout)))
        && let Some(home) = trail.shards.network().shard_of(at)
        && trail.shards.has_pulse(home).await
    {
        trail.shards.warn(format!(
            "cooperative {at} takes no note of this payroll's other payers, so give every run all their keys"
        ));
        return Ok(());
    }
    kept
}
