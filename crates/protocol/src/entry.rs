//! A cooperative's debits and credits, as shards number and prove them.
//!
//! Each leg that a shard applies is an **entry** of its account's cooperative, and has that
//! cooperative's next number, from 1. So whoever holds entry `n` can tell whether what comes next is
//! `n + 1`, and a [`CountProof`] says whether anything has come next.
//!
//! The entries that one block gives one cooperative are hashed together, as an [`Extract`]. An entry
//! has no hash or path of its own, and an extract shows nothing of any other cooperative's legs.
//!
//! Two certified numbers in each entry let a reader find some entries without reading all, and know
//! that none was left out. [`Entry::previous`] links the entries of one account. [`Entry::era`] says
//! how far back the entries are in order of date.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    AccountId, Amount, BookRoots, Certified, CooperativeId, Decision, Digest, Domain, EntryLink,
    Era, Finality, Header, MAX_REFERENCE_BYTES, Network, ProofError, RequestKey, Salt, Side,
    merkle::{Path, Tree},
};

const COUNT: Domain = Domain::new("tallyport entry count");
const EXTRACT: Domain = Domain::new("tallyport extract");

/// A debit or a credit that has been applied.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Entry {
    /// Its place among all of its cooperative's entries, from 1.
    pub number: u64,
    /// The transfer's id.
    pub key: RequestKey,
    /// The transfer's digest.
    pub request: Digest,
    /// What the transfer was for.
    pub reference: String,
    /// The leg's number in the transfer.
    pub leg: u16,
    /// Which way the money moved.
    pub side: Side,
    /// Whose money.
    pub account: AccountId,
    /// How much.
    pub amount: Amount,
    /// The account's balance after it, including what was held.
    pub balance: Amount,
    /// The number of the account's entry before this one, or 0.
    pub previous: u64,
    /// The block of the account's shard that applied it.
    pub height: u64,
    /// That block's time.
    pub time_ms: u64,
    /// How many entries the cooperative had had when its shard's time last stepped back, or 0. The
    /// entries after that many, up to this one, are in order of date.
    pub era: u64,
}

impl BookRoots {
    /// The tree under [`crate::Rest::counts`].
    pub fn tree_of_counts(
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

/// The times of the ids that are bound to an era, and for whose transfers a shard holds debits of one
/// cooperative. Each of those may yet make an entry, whatever the date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Holds {
    /// The earliest of them.
    pub earliest_ms: u64,
    /// The latest.
    pub latest_ms: u64,
}

/// A cooperative's debits for bound ids whose blocks are dated too early to have admitted those ids, so
/// that a search by date would miss them. The date stepped back while the shard waited for home's commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Backdated {
    /// All of them come after the entry of this number.
    pub after: u64,
    /// The latest time of their ids.
    pub latest_ms: u64,
}

/// How many entries a cooperative has had, as of a final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct CountProof {
    /// The block.
    pub certified: Certified,
    /// What is under its [`Header::books`].
    pub roots: BookRoots,
    /// The number of the latest entry, or 0.
    pub count: u64,
    /// The block's era.
    pub era: Era,
    /// What the block holds of the cooperative's money for ids that are bound to an era, if anything.
    pub holds: Option<Holds>,
    /// Its debits for such ids that a search by date would miss, if there have ever been any.
    pub backdated: Option<Backdated>,
    /// The path of those four to [`crate::Rest::counts`].
    pub path: Path,
}

impl CountProof {
    /// Checks that the count is this cooperative's. The caller must also verify `certified`.
    pub fn check(&self, network: &Network, cooperative: CooperativeId) -> Result<(), ProofError> {
        let header = &self.certified.header;
        let then = network.at(header.epoch())?;
        let slot = then.slot(header.shard, cooperative).ok_or(ProofError::Shard)?;
        let leaf = COUNT.hash(&(self.count, self.era, self.holds, self.backdated));
        let root = self.path.root(leaf, Tree::blinded_position(slot));
        let leads = root == Some(self.roots.rest.counts) && self.roots.digest() == header.books;
        if leads { Ok(()) } else { Err(ProofError::Path) }
    }
}

/// What a leg did to an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Movement {
    /// The leg's number in its transfer.
    pub leg: u16,
    /// Which way.
    pub side: Side,
    /// The account's number at its cooperative.
    pub member: u64,
    /// How much.
    pub amount: Amount,
    /// The balance after it.
    pub balance: Amount,
    /// The account's entry before it.
    pub previous: EntryLink,
}

/// An entry, less all that it shares with the rest of its extract.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Line<Text = String> {
    /// The transfer's id.
    pub key: RequestKey,
    /// The transfer's digest.
    pub request: Digest,
    /// What the transfer was for.
    pub reference: Text,
    /// What the leg did.
    pub movement: Movement,
}

/// Consecutive entries that one block gave one cooperative: a leaf under [`BookRoots::entries`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Extract<Text = String> {
    /// Whose they are.
    pub cooperative: CooperativeId,
    /// The number of the first.
    pub first: u64,
    /// Their [`Entry::era`].
    pub era: u64,
    /// The entries. There is at least one.
    pub lines: Vec<Line<Text>>,
}

impl Extract {
    /// A block that gives a cooperative more starts another extract, so any extract fits a frame.
    pub const MAX_LINES: usize = 512;
}

/// An extract, and proof that a final block made it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ExtractProof {
    /// The block.
    pub finality: Finality,
    /// What is under its [`Header::books`].
    pub roots: BookRoots,
    /// The extract.
    pub extract: Extract,
    /// Its position in the block's tree.
    pub position: u32,
    /// Its path to [`BookRoots::entries`].
    pub path: Path,
}

impl ExtractProof {
    /// Checks that the extract leads to `finality.certified`, which the caller must also verify.
    pub fn check(&self) -> Result<(), ProofError> {
        self.finality.check_chain()?;
        let root = self.path.root(EXTRACT.hash(&self.extract), self.position.into());
        let leads =
            root == Some(self.roots.entries) && self.roots.digest() == self.finality.header().books;
        if leads { Ok(()) } else { Err(ProofError::Path) }
    }

    /// The entries, once the proof has been checked.
    pub fn into_entries(self) -> impl Iterator<Item = Entry> {
        let &Header { height, time_ms, .. } = self.finality.header();
        let Extract { cooperative, first, era, lines } = self.extract;
        lines.into_iter().zip(first..).map(move |(line, number)| {
            let Line { key, request, reference, movement } = line;
            let Movement { leg, side, member, amount, balance, previous } = movement;
            let account = AccountId { cooperative, member };
            Entry {
                number,
                key,
                request,
                reference,
                leg,
                side,
                account,
                amount,
                balance,
                previous: previous.number(),
                height,
                time_ms,
                era,
            }
        })
    }
}

/// An [`Extract`] as it is kept beside its block's decisions, which have the ids and digests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct PackedExtract {
    /// Whose entries they are.
    pub cooperative: CooperativeId,
    /// The number of the first.
    pub first: u64,
    /// Their [`Entry::era`].
    pub era: u64,
    /// Each with the position of its transfer's decision.
    pub movements: Vec<(u32, Movement)>,
}

impl PackedExtract {
    /// The numbers of its entries.
    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.movements.len() as u64)
    }
}

/// All of one block's entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BlockEntries {
    /// What is under the block's [`Header::books`].
    pub roots: BookRoots,
    /// By cooperative, and then by number.
    pub extracts: Vec<PackedExtract>,
    /// The leaf of each, so that proving one takes no hashing of the others.
    pub leaves: Vec<Digest>,
    /// The references that are not empty, by the position of their transfer's decision.
    pub references: BTreeMap<u32, String>,
    /// What blinds the trees over the block's extracts and decisions.
    pub salt: Salt,
}

impl BlockEntries {
    /// Hashes a block's extracts, given its decisions. The other [`BookRoots`] are left zero.
    ///
    /// # Panics
    ///
    /// If a movement names a decision that is not there.
    pub fn new(
        extracts: Vec<PackedExtract>,
        references: BTreeMap<u32, String>,
        decisions: &[Decision],
        salt: Salt,
    ) -> Self {
        let mut entries = Self { extracts, references, salt, ..Self::default() };
        entries.leaves = entries.hash(decisions).expect("each entry has its decision");
        entries.roots.entries = entries.tree().root();
        entries
    }

    /// Checks that these are all the entries of the block with this header and these decisions.
    pub fn check(&self, header: &Header, decisions: &[Decision]) -> Result<(), ProofError> {
        let is_bounded = |(&position, reference): (&u32, &String)| {
            (position as usize) < decisions.len() && reference.len() <= MAX_REFERENCE_BYTES
        };
        let leads = self.roots.digest() == header.books
            && self.tree().root() == self.roots.entries
            && self.references.iter().all(is_bounded)
            && self.extracts.iter().all(|packed| packed.movements.len() <= Extract::MAX_LINES)
            && self.hash(decisions).as_ref() == Some(&self.leaves);
        if leads { Ok(()) } else { Err(ProofError::Path) }
    }

    /// The proof of the extract that has one of a cooperative's entries, if this block made it.
    pub fn prove(
        &self,
        cooperative: CooperativeId,
        number: u64,
        decisions: &[Decision],
        finality: &Finality,
    ) -> Option<ExtractProof> {
        let has_it =
            |e: &PackedExtract| e.cooperative == cooperative && e.numbers().contains(&number);
        let (place, tree) = (self.extracts.iter().position(has_it)?, self.tree());
        Some(ExtractProof {
            finality: finality.clone(),
            roots: self.roots,
            extract: self.unpack(&self.extracts[place], decisions)?,
            position: tree.position(place) as u32,
            path: tree.path(place),
        })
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
