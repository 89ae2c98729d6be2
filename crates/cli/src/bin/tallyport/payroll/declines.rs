//! Notes of declines, by which a decline stands on every machine.
//!
//! A decline makes no entry, and its id has a minute that no other machine knows. So before a run
//! reports one, it has the ledger keep that id in a [note](super::notes), which leads to the receipt.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Leg, Outcome, Reason, Receipt, RequestId, RequestKey,
    Transfer,
};

use super::{
    attempts::{Name, Place},
    notes::Notes,
    plan::{Due, submitter},
    record::WAVE,
    shards::{LOOKUPS, Shards},
    stop::Stop,
    trail::Trail,
};

/// Whether a receipt is of an abort that says something against the payment itself.
pub fn is_decline(receipt: &Receipt) -> bool {
    matches!(receipt.claimed_outcome(), Some(Outcome::Aborted { reason, .. }) if !is_passing(reason))
}

pub fn is_passing(reason: Reason) -> bool {
    matches!(reason, Reason::Expired | Reason::ShardUnavailable | Reason::FundsHeld)
}

/// What a decline stands against: that payment, from those payers.
pub fn subject(transfer: &Transfer) -> (Due, &[Leg]) {
    (Due::of(transfer), &transfer.debits)
}

/// The receipts of the payroll's declines, as far as they can be found.
pub async fn read<S: Shards>(trail: &Trail<'_, S>) -> Result<Vec<Receipt>, Stop> {
    let mut keys = noted(trail).await?;
    keys.extend(beside_payments(trail));
    let mut declines = fetch(trail.shards, keys.iter()).await?;
    declines.retain(|it| it.request.transfer().is_some_and(|it| !trail.plan.is_anothers(it)));
    Ok(declines)
}

/// The ids that unpaid lines had, if they were sent together with a line that was paid. That finds the
/// declines of a run which left no note.
fn beside_payments<S: Shards>(trail: &Trail<S>) -> Vec<RequestKey> {
    let (mut keys, transfers) = (Vec::new(), &trail.plan.transfers);
    for first in (0..transfers.len()).step_by(WAVE) {
        let wave = first..transfers.len().min(first + WAVE);
        let Some(paid) = wave.clone().find_map(|line| Some(trail.paid(line)?.place)) else {
            continue;
        };
        let unpaid = wave.filter(|&line| trail.paid(line).is_none());
        keys.extend(
            unpaid
                .map(|line| Place { transfer: line as u16, ..paid }.request(&transfers[line]).key),
        );
    }
    keys
}

/// Sees to it that the ledger has a note of each of these declines, or of one of the same transfer.
pub async fn note<S: Shards>(
    trail: &Trail<'_, S>,
    declines: &[&Receipt],
    patience: Duration,
) -> Result<(), Stop> {
    if declines.is_empty() {
        return Ok(());
    }
    let keys = noted(trail).await?;
    let own = BTreeSet::from_iter(declines.iter().map(|it| it.request.key));
    let others = fetch(trail.shards, keys.difference(&own)).await?;
    let mut covered: HashSet<_> = others.iter().map(|it| &it.request.action).collect();
    let (noted, unnoted): (Vec<_>, Vec<_>) =
        declines.iter().map(|it| &it.request).partition(|it| keys.contains(&it.key));
    covered.extend(noted.iter().map(|it| &it.action));
    let mut ids = BTreeMap::<_, Vec<_>>::new();
    for request in unnoted.into_iter().filter(|it| covered.insert(&it.action)) {
        ids.entry(request.key.submitter).or_default().push(request.key.id);
    }
    for (at, ids) in ids {
        Notes::Declines.keep(trail, at, &ids, leg, patience).await?;
    }
    Ok(())
}

async fn noted<S: Shards>(trail: &Trail<'_, S>) -> Result<BTreeSet<RequestKey>, Stop> {
    let submitters = trail.plan.transfers.iter().map(submitter).collect();
    let legs = Notes::Declines.read(trail, &submitters).await?.into_iter();
    Ok(legs.map(|(submitter, leg)| RequestKey { submitter, id: id_in(trail.name, &leg) }).collect())
}

async fn fetch(
    shards: &impl Shards,
    keys: impl Iterator<Item = &RequestKey>,
) -> Result<Vec<Receipt>, Stop> {
    let found = stream::iter(keys).map(|&key| shards.find(key)).buffered(LOOKUPS);
    let receipts: Vec<_> = found.try_collect().await?;
    Ok(receipts.into_iter().flatten().filter(is_decline).collect())
}

/// Its amount is the id's time. Its account has a number of its own, and the id's version, era and transfer.
fn leg((number, id): (u32, &RequestId)) -> Leg {
    let member = u32::from_be_bytes([id.0[6], id.0[7], id.0[14], id.0[15]]).into();
    let account = AccountId { cooperative: CooperativeId(number), member };
    Leg { account, amount: Amount(id.time_ms()) }
}

fn id_in(name: Name, leg: &Leg) -> RequestId {
    let [version, era, transfer @ ..] = (leg.account.member as u32).to_be_bytes();
    let mut id = name.note(leg.amount.0, u16::from_be_bytes(transfer));
    id.0[6..8].copy_from_slice(&[version, era]);
    id
}
