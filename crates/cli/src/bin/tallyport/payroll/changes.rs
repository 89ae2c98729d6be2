//! A name that has paid, or been declined, takes another file only as a correction.
//!
//! Next week's file may have every line that was paid, and one more. Nothing in it tells it from a
//! correction, which would pay only that line and call everyone paid. So the caller must say.

use std::collections::BTreeSet;

use super::{
    attempts::{Attempt, Place},
    claims, declines,
    shards::Shards,
    stop::{Refusal, Stop},
    trail::Trail,
};

/// Refuses a plan that may not go on under its name. Returns whether the name has been used: until
/// then another file may still come first.
pub async fn admit<S: Shards>(trail: &Trail<'_, S>) -> Result<bool, Stop> {
    let plan = trail.plan;
    // The claim of a minute in which the name was used shows by which plan.
    let admits = async |minutes: &BTreeSet<_>| {
        for &(payer, minute) in minutes {
            if plan.is_correction || claims::was_own(trail, payer, minute).await? {
                return Ok(true);
            }
        }
        Ok::<_, Stop>(false)
    };
    let paid = (0..plan.transfers.len()).filter_map(|number| trail.paid(number));
    let paid = BTreeSet::from_iter(paid.flat_map(|it| {
        it.transfer.debits.iter().map(|leg| (leg.account.cooperative, it.place.attempt.minute))
    }));
    if admits(&paid).await? {
        return Ok(true);
    }

    let declines = declines::read(trail).await?;
    let declined = declines.iter().map(|it| &it.request);
    trail
        .paid
        .check_strangers(declined.filter_map(|it| Place::of(it.key.id).zip(it.transfer())))?;
    // All plans of one transfer have the same claim.
    let kept = declines.iter().map(|it| &it.request).filter(|it| match &plan.transfers[..] {
        [only] => plan.is_correction || it.transfer() == Some(only),
        _ => true,
    });
    if admits(&kept.map(|it| (it.key.submitter, Attempt::of(it.key.id).minute)).collect()).await? {
        return Ok(true);
    }
    match (paid.is_empty() && declines.is_empty(), plan.is_correction) {
        (true, false) => Ok(false),
        (true, true) => Err(Stop::Refusal(Refusal::NothingToCorrect)),
        (false, _) => Err(Stop::Refusal(Refusal::OtherFile)),
    }
}
