//! A cooperative's debits and credits, as shards number and prove them.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use tallyport_protocol::{
    Amount, Backdated, CooperativeId, Decision, Digest, Domain, EntryLink, Era, Holds, RequestKey,
    Salt, Side, merkle::Tree,
};

const BOOKS: Domain = Domain::new("tallyport book roots");
const COUNT: Domain = Domain::new("tallyport entry count");
const EXTRACT: Domain = Domain::new("tallyport extract");

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BookRoots {
    pub working: Digest,
    pub counts: Digest,
    pub extracts: Digest,
    pub signatures: Digest,
}

impl BookRoots {
    pub(crate) fn digest(&self) -> Digest {
        BOOKS.hash(self)
    }

    pub(crate) fn tree_of_counts(
        counts: &[u64],
        era: Era,
        holds: &[Option<Holds>],
        backdated: &[Option<Backdated>],
        salt: Salt,
    ) -> Tree {
        let each = counts.iter().zip(holds).zip(backdated);
        let leaves = each.map(|((count, holds), backdated)| (count, era, holds, backdated));
        salt.tree(COUNT.hash_each(leaves))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Movement {
    pub leg: u16,
    pub side: Side,
    pub member: u32,
    pub amount: Amount,
    pub balance: Amount,
    pub previous: EntryLink,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Line<Text = String> {
    pub key: RequestKey,
    pub request: Digest,
    pub reference: Text,
    pub movement: Movement,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Extract<Text = String> {
    pub cooperative: CooperativeId,
    pub first: u64,
    pub era: u64,
    pub lines: Vec<Line<Text>>,
}

impl Extract {
    pub const MAX_LINES: usize = 512;
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct PackedExtract {
    pub cooperative: CooperativeId,
    pub first: u64,
    pub era: u64,
    pub movements: Vec<(u32, Movement)>,
}

impl PackedExtract {
    pub(crate) fn numbers(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.movements.len() as u64)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BlockEntries {
    pub roots: BookRoots,
    pub extracts: Vec<PackedExtract>,
    pub leaves: Vec<Digest>,
    pub references: BTreeMap<u32, String>,
    pub salt: Salt,
}

impl BlockEntries {
    pub fn new(
        extracts: Vec<PackedExtract>,
        references: BTreeMap<u32, String>,
        decisions: &[Decision],
        salt: Salt,
    ) -> Self {
        let mut entries = Self { extracts, references, salt, ..Self::default() };
        entries.leaves = entries.hash(decisions).expect("each entry has its decision");
        entries.roots.extracts = entries.tree().root();
        entries
    }

    fn tree(&self) -> Tree {
        self.salt.tree(self.leaves.clone())
    }

    fn hash(&self, decisions: &[Decision]) -> Option<Vec<Digest>> {
        let leaf = |packed| Some(EXTRACT.hash(&self.unpack::<&str>(packed, decisions)?));
        self.extracts.iter().map(leaf).collect()
    }

    fn unpack<'a, Text: From<&'a str>>(
        &'a self,
        packed: &PackedExtract,
        decisions: &[Decision],
    ) -> Option<Extract<Text>> {
        let mut lines = Vec::with_capacity(packed.movements.len());
        for &(position, movement) in &packed.movements {
            let &Decision { key, request, .. } = decisions.get(position as usize)?;
            let reference = self.references.get(&position).map_or("", String::as_str).into();
            lines.push(Line { key, request, reference, movement });
        }
        let &PackedExtract { cooperative, first, era, .. } = packed;
        Some(Extract { cooperative, first, era, lines })
    }
}
