//! The records of a range of once-keys, proved to leave none out.
//!
//! A table is a binary tree whose leaves have its records in order. A proof gives a run of neighbouring leaves whole, and
//! a digest for each subtree before and after them. The run reaches beyond the range at each end, unless the table ends there.
//! All of it is the asker's own, since each cooperative has trees to itself.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    CooperativeId, CountProof, Digest, Domain, Network, OnceKey, OnceRecord, OnceTable, ProofError,
    merkle,
};

/// Hashes the list of one leaf's records.
pub const RECORDS: Domain = Domain::new("tallyport records");

/// Which records are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct OnceRange {
    /// Whose.
    pub cooperative: CooperativeId,
    /// Of which table.
    pub table: OnceTable,
    /// The lowest key.
    pub first: OnceKey,
    /// The highest key.
    pub last: OnceKey,
}

/// A tree of records, with only some of its leaves. Each part comes after its depth, and all are in the order of their keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct PrunedTree<K, V> {
    /// The subtrees before those leaves.
    pub before: Vec<(u8, Digest)>,
    /// The leaves.
    pub leaves: Vec<(u8, Vec<(K, V)>)>,
    /// The subtrees after them.
    pub after: Vec<(u8, Digest)>,
}

impl<K: BorshSerialize, V: BorshSerialize> PrunedTree<K, V> {
    /// The whole tree's root, which is zero if it has no parts. `None` if its parts make no tree.
    pub fn root(&self) -> Option<Digest> {
        let leaves = self.leaves.iter().map(|(depth, records)| (*depth, RECORDS.hash(records)));
        let parts = self.before.iter().copied().chain(leaves).chain(self.after.iter().copied());
        let mut open = Vec::<(u8, Digest)>::new();
        for (mut depth, mut digest) in parts {
            while let Some((_, low)) = open.pop_if(|it| it.0 == depth) {
                (depth, digest) = (depth.checked_sub(1)?, merkle::parent(&low, &digest));
            }
            open.push((depth, digest));
        }
        match open[..] {
            [] => Some(Digest::ZERO),
            [(0, root)] => Some(root),
            _ => None,
        }
    }
}

/// All the records of a range, or at least its first [`Self::RECORDS`], as of a final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct OnceProof {
    /// The block, and the cooperative's leaf.
    pub count: CountProof,
    /// The table.
    pub tree: PrunedTree<OnceKey, OnceRecord>,
}

/// What a [`OnceProof`] proves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OncePage {
    /// Every record of the range that is before `next`, ascending.
    pub records: Vec<(OnceKey, OnceRecord)>,
    /// Where the next page begins, unless this one ends the range.
    pub next: Option<OnceKey>,
}

impl OnceProof {
    /// The fewest records in a page that does not end its range.
    pub const RECORDS: usize = 1_024;

    /// What it proves of a range, once the caller has also verified the block.
    pub fn check(&self, network: &Network, range: OnceRange) -> Result<OncePage, ProofError> {
        let (Self { count, tree }, OnceRange { first, last, .. }) = (self, range);
        count.check(network, range.cooperative)?;
        let shown = tree.leaves.iter().flat_map(|(_, records)| records);
        let (lowest, highest) = (shown.clone().next(), shown.clone().next_back());
        let has_start = tree.before.is_empty() || lowest.is_some_and(|it| it.0 <= first);
        let has_end = tree.after.is_empty() || highest.is_some_and(|it| it.0 >= last);
        let records = Vec::from_iter(shown.filter(|it| (first..=last).contains(&it.0)).copied());
        if tree.root() != Some(count.resident.once_table(range.table).root)
            || !has_start
            || !(has_end || records.len() >= Self::RECORDS)
        {
            return Err(ProofError::Path);
        }
        Ok(OncePage { records, next: highest.filter(|_| !has_end).and_then(|it| it.0.following()) })
    }
}
