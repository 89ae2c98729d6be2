//! Reading and proving the tables of once-keys, whose rule is in `commit/once.rs`.

use tallyport_protocol::{
    Certificate, CooperativeId, OnceKey, OnceProof, OnceRange, OnceRecord, OnceSummary, OnceTable,
};

use crate::{Ledger, commit::KeyTable};

impl Ledger {
    /// The records in one of a cooperative's tables, ascending. One of another shard has none here.
    pub fn once_records(
        &self,
        cooperative: CooperativeId,
        table: OnceTable,
    ) -> impl Iterator<Item = (OnceKey, OnceRecord)> {
        self.key_table(cooperative, table).into_iter().flat_map(|it| it.iter_after(0))
    }

    /// That table's size and floor, if the cooperative is on this shard.
    pub fn once_summary(
        &self,
        cooperative: CooperativeId,
        table: OnceTable,
    ) -> Option<OnceSummary> {
        self.key_table(cooperative, table).map(KeyTable::summary)
    }

    /// The first page of a range, given the latest block's certificate. `None` if its cooperative is not on this shard.
    pub fn prove_once_keys(
        &self,
        range: OnceRange,
        certificate: &Certificate,
    ) -> Option<OnceProof> {
        let records = &self.key_table(range.cooperative, range.table)?.records;
        let tree = records.pruned(range.first..=range.last, OnceProof::RECORDS);
        Some(OnceProof { count: self.prove_entry_count(range.cooperative, certificate)?, tree })
    }

    fn key_table(&self, cooperative: CooperativeId, table: OnceTable) -> Option<&KeyTable> {
        let slot = self.slot(cooperative)?;
        Some(&self.books.cooperatives[slot].added.once[table.index()])
    }
}
