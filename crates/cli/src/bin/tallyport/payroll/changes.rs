//! Whether a changed file is a correction, if only its file name says which payroll it is.
//!
//! Next week's file may have the same name, every line that was paid, and one more. Taken for a
//! correction, it would pay only that line and call everyone paid. So a file is one unasked only if it
//! has dropped a line that was [lately](LATELY_MS) declined.

use std::collections::HashSet;

use super::{
    attempts::MINUTE_MS,
    claims,
    copies::LATELY_MS,
    declines,
    plan::submitter,
    shards::Shards,
    stop::{Refusal, Stop},
    trail::Trail,
};

/// Refuses a plan that would pay new lines under a name which has paid for another plan, unless it is a correction.
pub async fn refuse_unasked<S: Shards>(trail: &mut Trail<'_, S>) -> Result<(), Stop> {
    let plan = trail.plan;
    let (mut paid, mut unpaid) = (Vec::new(), Vec::new());
    for (number, transfer) in plan.transfers.iter().enumerate() {
        match trail.paid(number) {
            Some(place) => paid.push((place.attempt.minute, submitter(transfer))),
            None => unpaid.push(transfer),
        }
    }
    let (Some(&(first, _)), Some(&(last, payer))) = (paid.iter().min(), paid.iter().max()) else {
        return Ok(());
    };
    if unpaid.is_empty() || !claims::was_anothers(trail, payer, last).await? {
        return Ok(());
    }
    let declines = declines::read(trail).await?;
    let declined: HashSet<_> = declines.iter().filter_map(|it| it.request.transfer()).collect();
    let new = unpaid.iter().filter(|it| !declined.contains(**it)).count();
    if new == 0 {
        return Ok(());
    }
    if let Some(paid_ms) = trail.last_paid_by_others().await?.filter(|it| it / MINUTE_MS >= first) {
        return Err(Stop::Refusal(Refusal::Shared { paid_ms }));
    }
    let lately_ms = trail.shards.now_ms().saturating_sub(LATELY_MS);
    let kept: HashSet<_> = plan.transfers.iter().collect();
    let mut late = declines.iter().filter(|it| it.request.key.id.time_ms() >= lately_ms);
    if late.any(|it| it.request.transfer().is_some_and(|it| !kept.contains(it))) {
        return Ok(());
    }
    let (name, paid, paid_ms) = (plan.name.clone(), paid.len(), last * MINUTE_MS);
    Err(Stop::Refusal(Refusal::Changed { name, paid, paid_ms }))
}
