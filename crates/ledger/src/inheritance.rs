//! Handing the positions and the tables of once-keys to a successor network, which has the records but none of their holders' receipts.

use std::collections::BTreeMap;

use tallyport_protocol::{
    Amount, CooperativeId, Inheritance, InheritedTable, NetPosition, OnceRecord, OnceState,
    OnceTable, Reason,
};

use crate::{Ledger, books::Books, commit::KeyTable};

impl Ledger {
    /// The latest date at which it can have paid without once-keys, or 0 if it has always had them. It has decided nothing since `closed_ms`.
    ///
    /// The switch's date says too little if block time had stepped back before it. The books do not say in which format a step back was, so each counts.
    pub fn keys_since_ms(&self, closed_ms: u64) -> u64 {
        match self.switched_ms() {
            _ if !self.books.has_format_3 => closed_ms,
            0 => 0,
            switched_ms => switched_ms.max(self.books.furthest_ms.min(closed_ms)),
        }
    }

    /// The latest date of its cooperatives' switches to format 3, or 0.
    pub fn switched_ms(&self) -> u64 {
        self.books.cooperatives.iter().map(|own| own.added.switched_ms).max().unwrap_or(0)
    }

    /// Its cooperatives' positions as a successor gets them. That has no reservation and no undecided transfer, so nothing is held.
    pub fn closing_positions(&self) -> impl Iterator<Item = (CooperativeId, NetPosition)> {
        let closing = self.held().into_iter().map(|(slot, id)| {
            (id, NetPosition { held: Amount::ZERO, ..self.books.cooperatives[slot].added.position })
        });
        closing.filter(|(_, it)| *it != NetPosition::default())
    }

    /// Its tables as a successor gets them.
    ///
    /// An undecided holder has moved nothing in the balances that go with them, so it is aborted there. An alias gets its holder's
    /// state, since no receipt will tell that. If that is a commit its tag becomes 0, because the holder has not paid for this key.
    pub fn bequest(&self) -> impl Iterator<Item = ((CooperativeId, OnceTable), InheritedTable)> {
        let residents = self
            .held()
            .into_iter()
            .map(|(slot, id)| (id, &self.books.cooperatives[slot], self.books.own_now_ms(slot)));
        let tables = residents.flat_map(|(id, own, steady_ms)| {
            OnceTable::ALL.map(|it| ((id, it), &own.added.once[it.index()], steady_ms))
        });
        let used = tables.filter(|(_, it, _)| !it.records.is_empty() || it.floor_ms > 0);
        used.map(|(whose, table, steady_ms)| {
            let held = table.iter_after(0).filter(|(_, it)| it.state != OnceState::Alias);
            let states = BTreeMap::from_iter(held.map(|(_, it)| (it.holder, it.state)));
            let records = table.iter_after(0).map(|(key, record)| {
                let (state, tag) = match states.get(&record.holder).copied().unwrap_or(record.state)
                {
                    OnceState::Undecided => (OnceState::Aborted(Reason::Expired), record.tag),
                    OnceState::Committed if record.state == OnceState::Alias => {
                        (OnceState::Committed, 0)
                    }
                    state => (state, record.tag),
                };
                let steady_until_ms = record.steady_until_ms.saturating_sub(steady_ms);
                (key, OnceRecord { state, tag, steady_until_ms, ..record })
            });
            (whose, InheritedTable { floor_ms: table.floor_ms, records: records.collect() })
        })
    }
}

impl Books {
    /// Gives the founders of a shard their positions and their tables.
    pub fn inherit(&mut self, residents: &[CooperativeId], keys: &Inheritance) {
        for (own, id) in self.cooperatives.iter_mut().zip(residents) {
            own.added.position = keys.positions.get(id).copied().unwrap_or_default();
        }
        for (&(id, table), InheritedTable { floor_ms, records }) in &keys.tables {
            if let Ok(slot) = residents.binary_search(&id) {
                let records = records.iter().map(|(&key, &record)| (key, record.into())).collect();
                self.cooperatives[slot].added.once[table.index()] =
                    KeyTable { records, floor_ms: *floor_ms };
            }
        }
    }
}
