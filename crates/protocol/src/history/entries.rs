//! All of one block's entries, as they are hashed and kept.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use super::Roots;
use crate::{
    Decision, Digest, Extract, ExtractLine, ExtractProof, Finality, Header, Line, Memo, Movement,
    ProofError, Salt, Seed, Series, format_1,
    group::{GROUP_LEAVES, Groups, Kind},
    threads::Threads,
};

/// An [`Extract`] as it is kept beside its block's decisions, which have the ids and digests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct PackedExtract {
    /// Whose entries they are.
    pub series: Series,
    /// The number of the first.
    pub first: u64,
    /// Their [`Entry::era`](crate::Entry::era).
    pub era: u64,
    /// Each with the position of its transfer's decision.
    pub movements: Vec<(u32, Movement)>,
}

/// The memos that are not empty, by the position of their transfer's decision.
pub type Memos = BTreeMap<u32, Memo>;

impl PackedExtract {
    /// The numbers of its entries.
    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.movements.len() as u64)
    }

    /// The root of each extract's group.
    ///
    /// # Panics
    ///
    /// If an extract is empty, or names a decision that is not there.
    pub fn roots(
        extracts: &[Self],
        memos: &Memos,
        decisions: &[Decision],
        salt: Salt,
    ) -> Vec<Digest> {
        let seeds = Seed::of_each(salt, Kind::Entries, extracts.iter().map(|it| it.series));
        let threads = Threads::for_weight(extracts.iter().map(|it| it.movements.len()).sum());
        threads.in_halves(extracts.len(), |places| {
            let (mut extracts, mut seeds) = (&extracts[places.clone()], &seeds[places]);
            let mut roots = Vec::with_capacity(extracts.len());
            while !extracts.is_empty() {
                // About a full group's entries at a time, whose tree fits the nearest cache.
                let mut entries = 0;
                let last = extracts.iter().position(|it| {
                    entries += it.movements.len();
                    entries >= GROUP_LEAVES
                });
                let (count, some, its_seeds);
                count = last.map_or(extracts.len(), |last| last + 1);
                ((some, extracts), (its_seeds, seeds)) =
                    (extracts.split_at(count), seeds.split_at(count));
                roots.extend(Self::seeded_roots(some, its_seeds, memos, decisions));
            }
            roots
        })
    }

    fn seeded_roots(
        extracts: &[Self],
        seeds: &[Seed],
        memos: &Memos,
        decisions: &[Decision],
    ) -> Vec<Digest> {
        let sizes = extracts.iter().map(|it| it.movements.len());
        let mut leaves = Vec::with_capacity(sizes.clone().sum());
        for extracts in extracts.chunk_by(|a, b| a.series.has_notices() == b.series.has_notices()) {
            let lines = extracts.iter().flat_map(|extract| {
                let numbered = extract.lines(2, memos, decisions).zip(extract.numbers());
                numbered.map(|(line, number)| line.shown(extract.series.cooperative(), number))
            });
            Line::domain(extracts[0].series).hash_each_into(lines, &mut leaves);
        }
        let blinds = Seed::blinds(
            leaves.len(),
            extracts.iter().zip(seeds).flat_map(|(extract, &seed)| {
                let placed = extract.movements.iter().zip(0..);
                placed.map(move |((_, movement), at)| (seed, at, movement.private(extract.era)))
            }),
        );
        Groups::only_roots(leaves, &blinds, sizes)
    }

    fn lines(
        &self,
        format: u32,
        memos: &Memos,
        decisions: &[Decision],
    ) -> impl Iterator<Item = ExtractLine> {
        self.movements.iter().map(move |&(position, movement)| {
            let memo = memos.get(&position).cloned().unwrap_or_default();
            ExtractLine::new(format, &decisions[position as usize], memo, movement)
        })
    }

    fn unpack(&self, format: u32, memos: &Memos, decisions: &[Decision]) -> Extract {
        let &Self { series, first, era, .. } = self;
        Extract { series, first, era, lines: self.lines(format, memos, decisions).collect() }
    }
}

/// All of one block's entries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BlockEntries {
    /// What is under the block's [`Header::books`].
    pub roots: Roots,
    /// By cooperative, and then by number.
    pub extracts: Vec<PackedExtract>,
    /// The digest of each, so that proving one takes no hashing of the others.
    pub leaves: Vec<Digest>,
    /// What their transfers were for.
    pub memos: Memos,
    /// What blinds the trees over the block's entries and decisions.
    pub salt: Salt,
}

impl BlockEntries {
    /// No entries yet, of a block that is being put together again.
    pub fn empty(roots: Roots, salt: Salt) -> Self {
        Self { roots, extracts: Vec::new(), leaves: Vec::new(), memos: Memos::new(), salt }
    }

    /// Checks that these are all the entries of the block with this header and these decisions.
    pub fn check(&self, header: &Header, decisions: &[Decision]) -> Result<(), ProofError> {
        self.roots.check(header, &self.leaves, self.salt)?;
        let leads = self.is_laid_out_for(decisions.len())
            && self.hash(decisions).as_ref() == Some(&self.leaves);
        if leads { Ok(()) } else { Err(ProofError::Path) }
    }

    /// The proof of the extract that has one of a cooperative's entries, if this block made it.
    pub fn prove(
        &self,
        series: Series,
        number: u64,
        decisions: &[Decision],
        finality: &Finality,
    ) -> Option<ExtractProof> {
        let first = self.extracts.iter().position(|it| it.series == series)?;
        let mut own = self.extracts[first..].iter().take_while(|it| it.series == series);
        let place = first + own.position(|it| it.numbers().contains(&number))?;
        let extract =
            self.extracts[place].unpack(finality.header().format(), &self.memos, decisions);
        Some(self.roots.prover(finality, &self.leaves, self.salt, first)(place, extract))
    }

    /// Whether they can be hashed, and name only so many decisions.
    fn is_laid_out_for(&self, decisions: usize) -> bool {
        let (most, is_there) = (self.roots.extract_lines(), |at: u32| (at as usize) < decisions);
        let fits = |it: &PackedExtract| {
            (1..=most).contains(&it.movements.len())
                && it.first.checked_add(most as u64).is_some()
                && it.movements.iter().all(|&(position, _)| is_there(position))
        };
        self.extracts.iter().all(fits)
            && self.memos.iter().all(|(&position, memo)| is_there(position) && !memo.is_empty())
    }

    fn hash(&self, decisions: &[Decision]) -> Option<Vec<Digest>> {
        let Self { extracts, memos, .. } = self;
        match self.roots {
            Roots::Format1(_) => {
                extracts.iter().map(|it| format_1::leaf(&it.unpack(1, memos, decisions))).collect()
            }
            Roots::Format2(_) => Some(PackedExtract::roots(extracts, memos, decisions, self.salt)),
        }
    }
}
