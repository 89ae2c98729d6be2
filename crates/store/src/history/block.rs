//! One block's decisions in memory, and searching them.

use std::{
    ops::{Range, RangeInclusive},
    sync::OnceLock,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    BlockDecisions, CooperativeId, Decision, DecisionProof, ExtractProof, RequestId, RequestKey,
    merkle::Tree,
};

/// The end of a block: how many decisions had been made, and when.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Mark {
    pub decided: u64,
    pub time_ms: u64,
}

/// A final block with at least one decision.
pub struct Block {
    pub contents: BlockDecisions,
    /// The numbers of its decisions, counted from genesis.
    pub numbers: Range<u64>,
    /// Its lowest and highest id. Ids start with their time, so these are usually close.
    pub ids: RangeInclusive<RequestId>,
    /// Built by the first lookup that needs it.
    tree: OnceLock<Tree>,
}

impl Block {
    /// `None` if the block has no decisions, or more than its header counts.
    pub fn new(contents: BlockDecisions) -> Option<Self> {
        let end = contents.finality.header().decided;
        let numbers = end.checked_sub(contents.decisions.len() as u64)?..end;
        let ids = contents.decisions.iter().map(|decision| u128::from_be_bytes(decision.key.id.0));
        let ids = RequestId(ids.clone().min()?.to_be_bytes())..=RequestId(ids.max()?.to_be_bytes());
        Some(Self { contents, numbers, ids, tree: OnceLock::new() })
    }

    pub fn end(&self) -> Mark {
        Mark { decided: self.numbers.end, time_ms: self.contents.finality.header().time_ms }
    }

    pub fn encoded_bytes(&self) -> u64 {
        borsh::object_length(&self.contents).expect("counting cannot fail") as u64
    }

    /// The numbers of the entries that it gave a cooperative, extract by extract.
    pub fn entries(&self, cooperative: CooperativeId) -> impl Iterator<Item = Range<u64>> {
        let extracts = self.contents.entries.extracts.iter();
        extracts.filter(move |each| each.cooperative == cooperative).map(|each| each.numbers())
    }

    /// Proves the extract that has one of a cooperative's entries, if this block made it.
    pub fn prove_entry(&self, cooperative: CooperativeId, number: u64) -> Option<ExtractProof> {
        let BlockDecisions { finality, decisions, entries, .. } = &self.contents;
        entries.prove(cooperative, number, decisions, finality)
    }

    /// Proves this block's decisions on any of the `wanted` keys, which are then wanted no more.
    pub fn prove(&self, wanted: &mut Wanted) -> Vec<DecisionProof> {
        if wanted.within(&self.ids).is_empty() {
            return Vec::new();
        }
        let decisions = &self.contents.decisions;
        let tree = || self.tree.get_or_init(|| Decision::tree(decisions));
        (0..decisions.len())
            .filter(|&position| wanted.remove(&decisions[position].key))
            .map(|position| DecisionProof::new(decisions, tree(), position))
            .collect()
    }
}

/// The keys that a lookup has yet to find, in order of id.
pub struct Wanted(Vec<RequestKey>);

impl Wanted {
    pub fn new(mut keys: Vec<RequestKey>) -> Self {
        keys.sort_unstable_by_key(by_id);
        keys.dedup();
        Self(keys)
    }

    /// Those whose ids are in this range.
    pub fn within(&self, ids: &RangeInclusive<RequestId>) -> &[RequestKey] {
        let rest = &self.0[self.0.partition_point(|key| key.id < *ids.start())..];
        &rest[..rest.partition_point(|key| key.id <= *ids.end())]
    }

    fn remove(&mut self, key: &RequestKey) -> bool {
        self.0.binary_search_by_key(&by_id(key), by_id).map(|index| self.0.remove(index)).is_ok()
    }
}

fn by_id(key: &RequestKey) -> (u128, u32) {
    (u128::from_be_bytes(key.id.0), key.submitter.0)
}
