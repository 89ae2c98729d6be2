//! The entries that one block gave one cooperative, as that cooperative is sent them.
//!
//! An **extract** is one [group](crate::group) of entries. It shows nothing of any other cooperative's legs, and
//! with its seed the cooperative can [prove any one credit](ExtractProof::credit) to somebody else.

use std::ops::Range;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    AccountId, Amount, BookRoots, CooperativeId, CreditProof, Decision, Digest, Entry, EntryLink,
    EntryProof, Finality, GROUP_LEAVES, Header, Line, Memo, ProofError, RequestKey, Seed, Series,
    Side, Unprovable, format_1, group::Groups, merkle::Path,
};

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
    /// [`Entry::other`].
    pub other: Option<AccountId>,
    /// The balance after it.
    pub balance: Amount,
    /// The account's entry before it.
    pub previous: EntryLink,
}

impl Movement {
    /// What its entry's blind hides, given its [`Entry::era`].
    pub(crate) fn private(&self, era: u64) -> (Amount, EntryLink, u64) {
        (self.balance, self.previous, era)
    }
}

/// An entry, less all that it shares with the rest of its extract.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ExtractLine {
    /// The transfer's id.
    pub key: RequestKey,
    /// [`Entry::request`].
    pub request: Option<Digest>,
    /// What the transfer was for.
    pub memo: Memo,
    /// What the leg did.
    pub movement: Movement,
}

impl ExtractLine {
    /// The line of one of a decision's movements, in a block of this format.
    pub fn new(format: u32, decision: &Decision, memo: Memo, movement: Movement) -> Self {
        let request = (format == 1 || movement.side == Side::Debit).then_some(decision.request);
        Self { key: decision.key, request, memo, movement }
    }

    /// What may be shown of it.
    pub(crate) fn shown(self, cooperative: CooperativeId, number: u64) -> Line {
        let Self { key, request, memo, movement } = self;
        let Movement { leg, side, member, amount, other, .. } = movement;
        Line { cooperative, number, key, request, leg, side, member, amount, other, memo }
    }

    /// The whole entry, given its block's header.
    pub(crate) fn entry(
        self,
        cooperative: CooperativeId,
        number: u64,
        era: u64,
        header: &Header,
    ) -> Entry {
        let Self { key, request, memo, movement } = self;
        let Movement { leg, side, member, amount, other, balance, previous } = movement;
        let (account, previous) = (AccountId { cooperative, member }, previous.number());
        let (height, time_ms, booked_ms) = (header.height, header.time_ms, header.booked_ms());
        Entry {
            number,
            key,
            request,
            memo,
            leg,
            side,
            account,
            amount,
            other,
            balance,
            previous,
            height,
            time_ms,
            booked_ms,
            era,
        }
    }
}

/// Consecutive entries that one block gave one cooperative.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Extract {
    /// Whose they are.
    pub series: Series,
    /// The number of the first.
    pub first: u64,
    /// Their [`Entry::era`].
    pub era: u64,
    /// The entries. There is at least one.
    pub lines: Vec<ExtractLine>,
}

impl Extract {
    /// The numbers of its entries.
    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.lines.len() as u64)
    }

    /// `None` if no group could have these entries.
    fn group(&self, seed: Seed) -> Option<Groups> {
        let count = self.lines.len();
        self.first.checked_add(count as u64).filter(|_| (1..=GROUP_LEAVES).contains(&count))?;
        let numbered = self.lines.iter().cloned().zip(self.numbers());
        let lines = numbered.map(|(it, number)| it.shown(self.series.cooperative(), number));
        let leaves = Line::domain(self.series).hash_each(lines);
        let placed = self.lines.iter().zip(0..);
        let blinds =
            Seed::blinds(count, placed.map(|(it, at)| (seed, at, it.movement.private(self.era))));
        Some(Groups::one(&leaves, &blinds))
    }
}

/// What a reader needs, besides a path, to hash an extract up to [`Header::books`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Binding {
    /// The block is of format 1.
    Format1(format_1::BookRoots),
    /// The extract is a group.
    Group {
        /// The group's seed.
        seed: Seed,
        /// The digest of [`BookRoots::rest`].
        rest: Digest,
    },
}

/// An extract, and proof that a final block made it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ExtractProof {
    /// The block.
    pub finality: Finality,
    /// What else is hashed on the way to its header.
    pub binding: Binding,
    /// The extract.
    pub extract: Extract,
    /// Its position in the tree over the block's extracts.
    pub position: u32,
    /// Its path to that tree's root.
    pub path: Path,
}

impl ExtractProof {
    /// Checks that the extract leads to `finality.certified`, which the caller must also verify.
    pub fn check(&self) -> Result<(), ProofError> {
        self.finality.check_chain()?;
        if self.books() == Some(self.finality.header().books) {
            Ok(())
        } else {
            Err(ProofError::Path)
        }
    }

    /// The [`Header::books`] that it leads to.
    fn books(&self) -> Option<Digest> {
        let climb = |leaf| self.path.root(leaf, self.position.into());
        match self.binding {
            Binding::Format1(roots) => {
                (climb(format_1::leaf(&self.extract)?)? == roots.extracts).then(|| roots.digest())
            }
            Binding::Group { seed, rest } => {
                Some(BookRoots::digest_of(climb(self.extract.group(seed)?.roots()[0])?, rest))
            }
        }
    }

    /// The proof of one of its credits alone.
    pub fn credit(&self, number: u64) -> Result<CreditProof, Unprovable> {
        let Self { finality, extract, .. } = self;
        let place = extract.numbers().position(|it| it == number);
        let place =
            place.filter(|_| !extract.series.has_notices()).ok_or(Unprovable::NoSuchEntry)?;
        let line = extract.lines[place].clone().shown(extract.series.cooperative(), number);
        if line.side == Side::Debit {
            return Err(Unprovable::Debit);
        }
        let Binding::Group { seed, rest } = self.binding else { return Err(Unprovable::Format1) };
        let group = extract.group(seed).ok_or(Unprovable::NoSuchEntry)?;
        let (position, path) = group.prove(place, |_| (self.position, self.path.clone()));
        Ok(CreditProof { finality: finality.clone(), line, position, path, rest })
    }

    /// The proof of one of its entries alone. A block of format 1 has none.
    pub fn entry(&self, number: u64) -> Option<EntryProof> {
        let (Binding::Group { seed, rest }, extract) = (self.binding, &self.extract) else {
            return None;
        };
        let place = extract.numbers().position(|it| it == number)?;
        let (position, path) =
            extract.group(seed)?.prove(place, |_| (self.position, self.path.clone()));
        let (finality, line) = (self.finality.clone(), extract.lines[place].clone());
        let (era, place) = (extract.era, place as u32);
        Some(EntryProof { finality, line, era, seed, place, position, path, rest })
    }

    /// The entries, once the proof has been checked.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let Extract { series, first, era, ref lines } = self.extract;
        let (cooperative, header) = (series.cooperative(), self.finality.header());
        let numbered = lines.iter().cloned().zip(first..);
        numbered.map(move |(line, number)| line.entry(cooperative, number, era, header))
    }
}
