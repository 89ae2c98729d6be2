//! Transactions that paid without being filed, during the [register's](super) first five days.
//!
//! A gateway of 0.2.0 files nothing. But the id of what it paid is a hash of the time and the `TxId`, and the debit
//! has that id. So the debtor's like debits are candidates, and only the hash says whether one is the transaction.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use jiff::Timestamp;
use parking_lot::Mutex;
use tallyport_client::{Error, IdempotencyKey, Selection};
use tallyport_protocol::{AccountId, Amount, Digest, RequestId, Side, Transfer};
use tokio::task::yield_now;

use super::{KEPT_MINUTES, pages::MINUTE_MS};
use crate::{Gateway, dispatcher::Refusal};

/// Once this many accounts and debits have been noted, all are dropped.
const MAX_NOTED: usize = 1 << 21;

/// How many times are tried before other work has its turn.
const HASHES: usize = 4_096;

/// The debits that have been read, by member.
#[derive(Default)]
pub struct Unfiled {
    accounts: Mutex<BTreeMap<u64, Arc<tokio::sync::Mutex<Debits>>>>,
    noted: AtomicUsize,
}

#[derive(Default)]
struct Debits {
    /// The shard's last resume when they were read.
    resume: Option<Digest>,
    /// The latest date before which any have been passed over.
    since_ms: u64,
    cursor: u64,
    /// By payee, amount and end-to-end id.
    ids: HashMap<(Option<AccountId>, Amount, String), Vec<RequestId>>,
}

impl Unfiled {
    /// The request by which this transfer has paid under this `TxId` or `RtrId`, whatever its time was.
    pub async fn find(
        &self,
        gateway: &Gateway,
        (name, time): (&str, Option<Timestamp>),
        transfer: &Transfer,
        date_ms: u64,
    ) -> Result<Option<RequestId>, Refusal> {
        // An id has only the milliseconds of its time, so the rest is searched for. A sender is taken to keep to
        // its precision, which one time in a thousand understates.
        let nanoseconds = time.map_or(0, |it| it.subsec_nanosecond() as usize);
        let shown_ns = [1_000_000, 1_000].into_iter().find(|&it| nanoseconds.is_multiple_of(it));
        let debits = self.like_debits(gateway, transfer, date_ms).await?;
        for (age, id) in debits.into_iter().rev().enumerate() {
            let step_ns = shown_ns.unwrap_or(1).min(if age < 8 { 1_000 } else { usize::MAX });
            for first_ns in (0..1_000_000).step_by(step_ns * HASHES) {
                let nanoseconds = (first_ns..1_000_000).step_by(step_ns).take(HASHES);
                if IdempotencyKey::is_named(id, name, nanoseconds) {
                    return Ok(Some(id));
                }
                yield_now().await;
            }
        }
        Ok(None)
    }

    /// What it has read stays, even if the caller gives up.
    async fn like_debits(
        &self,
        gateway: &Gateway,
        transfer: &Transfer,
        date_ms: u64,
    ) -> Result<Vec<RequestId>, Refusal> {
        let (payer, payee) = (transfer.debits[0].account, transfer.credits[0]);
        let latest = gateway.client().balance(payer).await?.account.last_entry.number();
        let account = self.account(payer.member);
        let debits = &mut *account.lock().await;
        let resume = gateway.dispatcher.network().last_resume_of(gateway.dispatcher.cooperative);
        let since_ms = date_ms.saturating_sub(KEPT_MINUTES * MINUTE_MS);
        // If the date has stepped back, what was passed over may be in the period again.
        if debits.resume != resume || since_ms + MINUTE_MS < debits.since_ms {
            *debits = Debits { resume, ..Debits::default() };
        }
        debits.since_ms = debits.since_ms.max(since_ms);
        while debits.cursor < latest {
            let dates_ms = since_ms..u64::MAX;
            let selection = Selection {
                member: Some(payer.member),
                after: debits.cursor,
                dates_ms,
                ..Selection::default()
            };
            let page = match gateway.known().entries.statements.page(&selection, 4_096).await {
                Err(Error::TooOld { resume_after, .. }) if resume_after > debits.cursor => {
                    check_pruned_is_old(gateway, resume_after, since_ms).await?;
                    debits.cursor = resume_after;
                    continue;
                }
                page => page?,
            };
            for it in page.entries.iter().filter(|it| it.side == Side::Debit) {
                if gateway.register.may_be_unfiled(it) {
                    let likeness = (it.other, it.amount, it.memo.end_to_end.clone());
                    debits.ids.entry(likeness).or_default().push(it.key.id);
                    self.noted.fetch_add(1, Relaxed);
                }
            }
            debits.cursor = page.next;
        }
        let likeness = (Some(payee.account), payee.amount, transfer.end_to_end.clone());
        // Some may have left the period since they were read.
        let ids = debits.ids.get(&likeness).into_iter().flatten().copied();
        Ok(ids.filter(|it| since_ms <= it.time_ms()).collect())
    }

    fn account(&self, member: u64) -> Arc<tokio::sync::Mutex<Debits>> {
        let mut accounts = self.accounts.lock();
        if accounts.len() + self.noted.load(Relaxed) >= MAX_NOTED {
            accounts.clear();
            self.noted.store(0, Relaxed);
        }
        accounts.entry(member).or_default().clone()
    }
}

/// Release 0.2.0 pruned right up to the retention. If that is under five days, only a kept entry can show that what came before it is older.
async fn check_pruned_is_old(gateway: &Gateway, after: u64, since_ms: u64) -> Result<(), Refusal> {
    if gateway.dispatcher.network().shortest_retention_ms(0) >= KEPT_MINUTES * MINUTE_MS {
        return Ok(());
    }
    let kept = Selection { after, ..Selection::default() };
    let oldest = gateway.known().entries.statements.page(&kept, 1).await?.entries;
    if oldest.iter().any(|it| it.time_ms < since_ms) {
        Ok(())
    } else {
        Err(Refusal::RegisterPruned)
    }
}
