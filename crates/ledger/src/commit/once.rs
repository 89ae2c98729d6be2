//! Once-keys, which let a payment be sent under any number of ids and be made at most once.
//!
//! Each cooperative has two [tables](tallyport_protocol::OnceTable) at its home. A record there says which request *holds* a key, and what has become of
//! it. When a request's id is fresh, and before any other refusal, home takes the first of these steps that applies:
//!
//! 1. Its `until` is not beyond both the date and the table's floor, or is over 400 days ahead or later than a record can say: it is void.
//! 2. It is `under` a request that does not hold line 0 of its name: it is void.
//! 3. The table has no room for those of its keys that are free: it is void.
//! 4. One of its keys is held, and not by an aborted request that it is `after`: it is void, and names that holder. It prolongs the
//!    records that it has met. Its free key becomes an alias, so that a later request with only that key finds the same holder.
//! 5. It becomes the holder of its keys, whatever its outcome. A cancellation does too.
//!
//! A record is dropped only when its holder is decided, the date has passed every `until` that has met it, and the steady clock has
//! run for as long as each of those requests asked. That raises the floor to the latest such `until`.
//!
//! # Invariant
//!
//! - **Once.** Of two requests with one key that both commit, the later has an `until` beyond that of every request which met the
//!   earlier one's record. While that record exists only an aborted holder is replaced, and afterwards step 1 applies. So two with one
//!   `until` never both commit, whatever the clocks do.

use std::iter::zip;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Few, Network, Once, OnceKey, OnceRecord, OnceState, OnceSummary, PackedOnceRecord, Request,
    RequestKey, ShardId, Void,
};

use super::Execution;
use crate::{books::Books, cooperative::CooperativeState, moving::OwnClock, records::Records};

/// How many of a shard's records one block looks at, and so the most that it drops.
const SWEPT_RECORDS: usize = 128;

/// One of a cooperative's tables.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct KeyTable {
    pub records: Records<OnceKey, PackedOnceRecord>,
    /// See [`OnceSummary::floor_ms`].
    pub floor_ms: u64,
}

impl KeyTable {
    pub fn summary(&self) -> OnceSummary {
        let root = self.records.digest().unwrap_or_default();
        OnceSummary { root, count: self.records.len() as u64, floor_ms: self.floor_ms }
    }

    /// What a cooperative's leaf has of its two.
    pub fn summaries(both: &[Self; 2]) -> Option<[OnceSummary; 2]> {
        let is_used = |it: &Self| !it.records.is_empty() || it.floor_ms > 0;
        both.iter().any(is_used).then(|| both.each_ref().map(Self::summary))
    }

    /// Its records, ascending, without the first `count`.
    pub fn iter_after(&self, count: usize) -> impl Iterator<Item = (OnceKey, OnceRecord)> {
        self.records.iter_after(count).map(|&(key, it)| (key, it.into()))
    }

    fn get(&self, key: OnceKey) -> Option<OnceRecord> {
        self.records.get(key).map(|&it| it.into())
    }
}

/// A record that lasts at least as long as the one that it replaces.
fn outlasting(old: Option<OnceRecord>, mut record: OnceRecord) -> PackedOnceRecord {
    if let Some(old) = old {
        record.kept_until_ms = record.kept_until_ms.max(old.kept_until_ms);
        record.steady_until_ms = record.steady_until_ms.max(old.steady_until_ms);
    }
    record.into()
}

impl Books {
    /// Brings the paths to these requests' keys into the cache.
    pub fn prefetch_keys<'a>(
        &self,
        network: &Network,
        shard: ShardId,
        requests: impl Iterator<Item = &'a Request>,
        with_records: bool,
    ) {
        // A pass over a heavy block's requests is dear, and most shards have no key.
        if self.cooperatives.iter().flat_map(|own| &own.added.once).all(|it| it.records.is_empty())
        {
            return;
        }
        let keys = requests.filter_map(|request| {
            let once = request.once.as_deref()?;
            let own = self.cooperatives.get(network.slot(shard, request.key.submitter)?)?;
            Some(once.keys().map(|key| (&own.added.once[once.table.index()].records, key)))
        });
        Records::prefetch(keys.flatten(), with_records);
    }

    /// Hashes what a block has changed in all tables together.
    pub fn hash_keys(cooperatives: &[CooperativeState]) {
        Records::hash_all(
            cooperatives.iter().flat_map(|own| &own.added.once).map(|it| &it.records),
        );
    }
}

impl Execution<'_> {
    /// Takes the first four steps. A request that passes must go on to [hold](Self::hold_keys) its keys.
    pub(super) fn check_keys(&mut self, request: &Request) -> Result<(), Void> {
        let Some(once) = request.once.as_deref() else { return Ok(()) };
        let table = self.key_table(request.key, once);
        if once.until_ms <= self.now_ms.max(table.floor_ms) {
            return Err(Void::TooOld);
        }
        if once.until_ms - self.now_ms > Once::MAX_AHEAD_MS || once.until_ms > OnceRecord::LAST_MS {
            return Err(Void::TooFar);
        }
        if let Some(under) = once.under {
            let opening = table.get(once.name.line(0));
            if opening.is_none_or(|it| it.holder != under || it.state == OnceState::Alias) {
                return Err(Void::Superseded);
            }
        }
        let met = Few::from_iter(once.keys().filter_map(|key| table.get(key)));
        let free = once.keys().count() - met.len();
        if free > 0 && !self.has_room_for_keys(request.key, once, free) {
            return Err(Void::Full);
        }
        let yields = |it: &OnceRecord| {
            once.after == Some(it.holder) && matches!(it.state, OnceState::Aborted(_))
        };
        let Some(held) = met.iter().copied().find(|it| !yields(it)) else { return Ok(()) };

        let OnceRecord { kept_until_ms, steady_until_ms, .. } =
            self.new_record(request.key, once, OnceState::Alias);
        let table = self.key_table_mut(request.key, once);
        for key in once.keys() {
            let alias = OnceRecord { state: OnceState::Alias, ..held };
            let old = table.get(key);
            let record = OnceRecord { kept_until_ms, steady_until_ms, ..old.unwrap_or(alias) };
            table.records.insert(key, outlasting(old, record));
        }
        Err(Void::Held { holder: held.holder })
    }

    /// Makes a request the holder of its keys, or notes how a holder has been decided.
    pub(super) fn hold_keys(&mut self, request: &Request, state: OnceState) {
        let Some(once) = request.once.as_deref() else { return };
        let record = self.new_record(request.key, once, state);
        let table = self.key_table_mut(request.key, once);
        for key in once.keys() {
            table.records.update(key, |old| match old.map(|&it| OnceRecord::from(it)) {
                Some(own) if own.state == OnceState::Undecided => {
                    assert_eq!(own.holder, request.key.id, "an undecided holder has lost its key");
                    OnceRecord { state, ..own }.into()
                }
                old => outlasting(old, record),
            });
        }
    }

    /// Drops what is due among some of the shard's records. The block's height says which, so the sweep needs no state or index.
    pub(super) fn sweep_keys(&mut self, height: u64) {
        let (date_ms, steady_ms) = (self.now_ms, self.books.steady_clock().witnessed_ms());
        let is_due = |it: &OnceRecord, clock: OwnClock| {
            it.state != OnceState::Undecided
                && it.kept_until_ms <= date_ms
                && it.steady_until_ms <= clock.at(steady_ms)
        };
        let tables = self.books.served().flat_map(|own| &own.added.once);
        let windows = tables.map(|it| it.records.len()).sum::<usize>().div_ceil(SWEPT_RECORDS);
        let Some(window) = height.checked_rem(windows as u64) else { return };
        let (mut skipped, mut left) = (window as usize * SWEPT_RECORDS, SWEPT_RECORDS);
        let served = self.books.cooperatives.iter_mut().filter(|own| !own.is_shadow());
        for (table, clock) in served.flat_map(|own| zip(&mut own.added.once, [own.added.clock; 2]))
        {
            let seen = table.records.len().saturating_sub(skipped).min(left);
            let due = table.iter_after(skipped).take(seen).filter(|it| is_due(&it.1, clock));
            let due = Vec::from_iter(due.map(|(key, it)| (key, it.kept_until_ms)));
            (skipped, left) = (skipped.saturating_sub(table.records.len()), left - seen);
            for (key, until_ms) in due {
                table.records.remove(key);
                table.floor_ms = table.floor_ms.max(until_ms);
            }
        }
    }

    /// A date that is ahead must not shorten a record's life, so that also counts from the id's time.
    fn new_record(&self, holder: RequestKey, once: &Once, state: OnceState) -> OnceRecord {
        let &Once { tag, until_ms, .. } = once;
        let life_ms = until_ms.saturating_sub(self.now_ms.min(holder.id.time_ms()));
        let steady_until_ms =
            self.books.own_now_ms(self.slot(holder.submitter)) + life_ms.min(Once::MAX_AHEAD_MS);
        let (holder, kept_until_ms) = (holder.id, until_ms);
        OnceRecord { holder, state, tag, until_ms, kept_until_ms, steady_until_ms }
    }

    /// A limit that falls takes no record away, so the limits alone do not keep a shard within its cap.
    fn has_room_for_keys(&self, of: RequestKey, once: &Once, count: usize) -> bool {
        let (table, count) = (once.table, count as u64);
        let used = |it: &KeyTable| it.records.len() as u64;
        let all = self.books.cooperatives.iter().map(|own| used(&own.added.once[table.index()]));
        used(self.key_table(of, once)) + count <= self.network.key_limit(of.submitter, table)
            && all.sum::<u64>() + count <= table.shard_keys()
    }

    fn key_table(&self, of: RequestKey, once: &Once) -> &KeyTable {
        &self.books.cooperatives[self.slot(of.submitter)].added.once[once.table.index()]
    }

    fn key_table_mut(&mut self, of: RequestKey, once: &Once) -> &mut KeyTable {
        let slot = self.slot(of.submitter);
        &mut self.books.cooperatives[slot].added.once[once.table.index()]
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_protocol::{
        AccountId, Action, Amount, CooperativeId, Inputs, Manifest, Network, OnceName, OnceTable,
        Opening, Outcome, Purpose, RequestId, Rules, ShardId, Transfer, Verified,
    };

    use super::*;
    use crate::Ledger;

    const NOW_MS: u64 = 1_800_000_000_000;

    /// A hundred cooperatives are over limits that have fallen. They share one table, so ten million keys take little memory.
    #[test]
    fn a_shard_takes_keys_up_to_its_cap_and_no_more_though_the_submitter_has_room() {
        let rng = &mut StdRng::seed_from_u64(0);
        let opening = Opening::Generated { accounts_per_cooperative: 2, balance: Amount(10) };
        let (manifest, keys) = Manifest::generate(1, 101, opening, Rules::new(1, 2), 20_000, rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let mut ledger = Ledger::genesis(network.clone(), ShardId(0), None).unwrap();
        let (name, until_ms, full) = (OnceName([1; 16]), NOW_MS + 60_000, OnceTable::Payrolls);
        let record = OnceRecord {
            holder: RequestId::default(),
            state: OnceState::Committed,
            tag: 0,
            until_ms,
            kept_until_ms: until_ms,
            steady_until_ms: 60_000,
        };
        let records: Records<_, _> =
            (0..full.shard_keys() / 100).map(|line| (name.line(line), record.into())).collect();
        for other in &mut ledger.books.cooperatives[1..] {
            other.added.once[full.index()].records = records.clone();
        }
        ledger.books.cooperatives[1].added.once[full.index()].records.remove(name.line(0));

        let own = CooperativeId(0);
        let [payer, payee] = [0, 1].map(|member| AccountId { cooperative: own, member });
        let mut pay = |table, line| {
            let transfer = Transfer::between(payer, payee, Amount(1), Purpose::Payment);
            let id = RequestId::new(NOW_MS, rng);
            let request = Request::new(own, id, 1_000, Action::Transfer(transfer))
                .with_once(Once { line, ..Once::new(table, name, 0, until_ms) });
            let frames = keys.frames(
                &network,
                ledger.settled().elapsed_ms(NOW_MS) + 1_000,
                [request.into()],
            );
            let inputs = Inputs { frames, ..Inputs::default() };
            let (view, inputs) = (ledger.header().view + 1, Verified::vouched_by_quorum(&inputs));
            ledger.finalize(ledger.settled().execute(view, NOW_MS, inputs)).list[0].outcome
        };
        assert_eq!(pay(full, 1), Outcome::Committed);
        assert_eq!(pay(full, 2), Outcome::Void(Void::Full));
        assert!(matches!(pay(full, 1), Outcome::Void(Void::Held { .. })));
        assert_eq!(pay(OnceTable::Payments, 2), Outcome::Committed);
    }
}
