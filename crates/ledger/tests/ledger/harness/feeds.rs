//! A cooperative's entries, read as a client reads them: through their proofs.

use tallyport_protocol::{
    Action, BlockDecisions, CooperativeId, CountProof, Entry, ExtractProof, Leg, RequestKey,
    ReturnEvidence, Series, SignedRequest, Transfer,
};

use super::World;

impl World {
    /// The proof of how many entries a cooperative has had.
    pub fn entry_count(&self, cooperative: CooperativeId) -> CountProof {
        let shard = self.network.shard_of(cooperative).unwrap();
        let certificate = &self.tip(shard).certificate;
        self.ledgers[shard.index()].prove_entry_count(cooperative, certificate).unwrap()
    }

    /// The proof of the extract that has one of them.
    pub fn extract(&self, series: impl Into<Series> + Copy, number: u64) -> Option<ExtractProof> {
        self.history.iter().flatten().find_map(
            |BlockDecisions { finality, decisions, entries, .. }| {
                entries.prove(series.into(), number, decisions, finality)
            },
        )
    }

    /// A new return of part of an account's credit by a transfer, with its evidence.
    pub fn returning(&mut self, of: RequestKey, Leg { account, amount }: Leg) -> SignedRequest {
        let entries = self.entries(account.cooperative);
        let credit = entries.iter().find(|it| (it.key, it.account) == (of, account)).unwrap();
        let proof = self.extract(account.cooperative, credit.number).unwrap().credit(credit.number);
        let transfer = Transfer::returning(credit, Some(amount), "AC04").unwrap();
        let request = self.request(Action::Transfer(transfer));
        SignedRequest { evidence: ReturnEvidence::new(proof.unwrap()), ..request.into() }
    }

    /// All of them, which must be as many as the state says.
    pub fn entries(&self, series: impl Into<Series>) -> Vec<Entry> {
        let series = series.into();
        let cooperative = series.cooperative();
        let mut entries = Vec::new();
        while let Some(proof) = self.extract(series, entries.len() as u64 + 1) {
            proof.check().unwrap();
            entries.extend(proof.entries());
        }
        let latest = self.entry_count(cooperative);
        latest.check(&self.network, cooperative).unwrap();
        assert!(entries.iter().map(|entry| entry.number).eq(1..=latest.resident.count(series)));
        for [earlier, later] in entries.array_windows() {
            let is_in_order = later.era == earlier.era && earlier.time_ms <= later.time_ms;
            assert!(is_in_order || later.era == earlier.number, "an era is not in order of date");
        }
        entries
    }
}
