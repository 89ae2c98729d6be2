//! Notes of declines, by which a decline stands on every machine.
//!
//! A decline makes no entry, and its id has a minute that no other machine knows. So before a run
//! reports one, it has the ledger keep that id in a **note**. A note is a withdrawal, as a claim is, and
//! its legs are the ids. Its own id has only the name, the end of the present [period](PERIOD_MS), and a
//! count from 0. Home takes a withdrawal ahead of its date, and would not take one whose date is long past.
//!
//! So a few lookups find all the notes of a name, and those lead to the declines' receipts.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Leg, Outcome, Reason, Receipt, Request, RequestId,
    RequestKey, Transfer,
};

use super::{
    attempts::{Name, Place},
    plan::{Due, submitter},
    record::WAVE,
    shards::{LOOKUPS, Shards},
    stop::Stop,
    trail::Trail,
};

/// A longer period has home remember each note for longer. A shorter one takes more lookups.
const PERIOD_MS: u64 = 30 * 86_400_000;

/// The period in which 2026 began. No program made a note before.
const FIRST_PERIOD: u64 = 681;

/// The most ids in a note.
const MAX_IDS: usize = 256;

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

/// The notes that the ledger needs, so that it has each of these declines or one of the same transfer.
pub async fn missing<S: Shards>(
    trail: &Trail<'_, S>,
    declines: &[&Receipt],
) -> Result<Vec<Transfer>, Stop> {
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
    let notes = ids.iter().flat_map(|(&by, ids)| ids.chunks(MAX_IDS).map(move |ids| body(by, ids)));
    Ok(notes.collect())
}

/// The request that would make a body the note with this count.
pub fn note<S: Shards>(trail: &Trail<S>, count: u16, body: &Transfer) -> Request {
    let id = trail.name.note((trail.shards.now_ms() / PERIOD_MS + 1) * PERIOD_MS, count);
    Request::new(submitter(body), id, 0, Action::Transfer(body.clone())).withdrawal()
}

async fn noted<S: Shards>(trail: &Trail<'_, S>) -> Result<BTreeSet<RequestKey>, Stop> {
    let present = trail.shards.now_ms() / PERIOD_MS;
    let first = FIRST_PERIOD.min(present).max(trail.since_ms.unwrap_or(0) / PERIOD_MS);
    let submitters = BTreeSet::from_iter(trail.plan.transfers.iter().map(submitter));
    // Another machine's clock may be in the next period.
    let series = (first..=present + 1).flat_map(|it| submitters.iter().map(move |&by| (it, by)));
    let lists = try_join_all(series.map(async |(period, submitter)| {
        let mut keys = Vec::new();
        for count in 0..=u16::MAX {
            let id = trail.name.note((period + 1) * PERIOD_MS, count);
            let Some(note) = trail.shards.find(RequestKey { submitter, id }).await? else { break };
            let legs = &note.request.transfer().context("a note is no transfer")?.credits;
            keys.extend(
                legs.iter().map(|leg| RequestKey { submitter, id: id_in(trail.name, leg) }),
            );
        }
        Ok::<_, Stop>(keys)
    }));
    Ok(lists.await?.into_iter().flatten().collect())
}

async fn fetch(
    shards: &impl Shards,
    keys: impl Iterator<Item = &RequestKey>,
) -> Result<Vec<Receipt>, Stop> {
    let found = stream::iter(keys).map(|&key| shards.find(key)).buffered(LOOKUPS);
    let receipts: Vec<_> = found.try_collect().await?;
    Ok(receipts.into_iter().flatten().filter(is_decline).collect())
}

/// Each credit's amount is an id's time. Its account has a number of its own, and the id's version,
/// era and transfer.
fn body(submitter: CooperativeId, ids: &[RequestId]) -> Transfer {
    let leg = |(number, id): (u32, &RequestId)| {
        let member = u32::from_be_bytes([id.0[6], id.0[7], id.0[14], id.0[15]]).into();
        let account = AccountId { cooperative: CooperativeId(number), member };
        Leg { account, amount: Amount(id.time_ms()) }
    };
    let credits = Vec::from_iter((0..).zip(ids).map(leg));
    let amount = Amount(credits.iter().map(|leg| leg.amount.0).sum());
    let debit = Leg { account: AccountId { cooperative: submitter, member: 0 }, amount };
    let reference = "payroll declines".to_owned();
    Transfer {
        debits: vec![debit].into(),
        credits: credits.into(),
        reference,
        ..Default::default()
    }
}

fn id_in(name: Name, leg: &Leg) -> RequestId {
    let [version, era, transfer @ ..] = (leg.account.member as u32).to_be_bytes();
    let mut id = name.note(leg.amount.0, u16::from_be_bytes(transfer));
    id.0[6..8].copy_from_slice(&[version, era]);
    id
}
