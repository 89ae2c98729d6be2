//! How blocks of format 1 were hashed and stored. History keeps them for as long as its retention, so none of this may change.
//!
//! Such a block has one blinded tree over all its decisions, and another over its extracts. An extract is hashed
//! whole, so none of its entries has a proof of its own. Each request has every payer's signature, and there are no frames.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    Amount, BlockEntries, Decision, DecisionTree, Digest, Domain, EntryLink, Extract, ExtractLine,
    Memo, Particulars, Request, Roots, Salt, Series, Side, Signature, SignedRequest, group::Groups,
};

const BOOKS: Domain = Domain::new("tallyport book roots");
const EXTRACT: Domain = Domain::new("tallyport extract");
const SIGNATURES: Domain = Domain::new("tallyport signatures");

/// The most entries in an extract.
pub(crate) const EXTRACT_LINES: usize = 512;

/// What [`Header::books`](crate::Header::books) was the digest of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BookRoots {
    working: Digest,
    counts: Digest,
    pub(crate) extracts: Digest,
    pub(crate) signatures: Digest,
}

impl BookRoots {
    pub(crate) fn digest(&self) -> Digest {
        BOOKS.hash(self)
    }
}

pub(crate) fn tree(decisions: &[Decision], salt: Salt) -> DecisionTree {
    let leaves = Decision::leaves(decisions);
    let places = (0..decisions.len() as u32).collect();
    DecisionTree::new(Groups::one(&leaves, &salt.blinds(&leaves)), places)
}

pub(crate) fn digest_of_signatures(requests: &[SignedRequest], salt: Salt) -> Digest {
    SIGNATURES.hash(&(salt, Vec::from_iter(requests.iter().map(|signed| &signed.signatures))))
}

/// An extract's digest. `None` if the extract says anything that the digest would not cover.
pub(crate) fn leaf(Extract { series, first, era, lines }: &Extract) -> Option<Digest> {
    let lines = lines.iter().map(|ExtractLine { key, request, memo, movement }| {
        let old = Movement::from(*movement);
        let is_covered = crate::Movement::from(old) == *movement && memo.has_only_reference();
        is_covered.then_some((key, (*request)?, &memo.reference, old))
    });
    Some(EXTRACT.hash(&(series, first, era, lines.collect::<Option<Vec<_>>>()?)))
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
struct Movement {
    leg: u16,
    side: Side,
    member: u32,
    amount: Amount,
    balance: Amount,
    previous: EntryLink,
}

impl From<Movement> for crate::Movement {
    fn from(Movement { leg, side, member, amount, balance, previous }: Movement) -> Self {
        Self { leg, side, member: member.into(), amount, other: None, balance, previous }
    }
}

impl From<crate::Movement> for Movement {
    fn from(
        crate::Movement { leg, side, member, amount, balance, previous, .. }: crate::Movement,
    ) -> Self {
        Self { leg, side, member: member as u32, amount, balance, previous }
    }
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct PackedExtract {
    series: Series,
    first: u64,
    era: u64,
    movements: Vec<(u32, Movement)>,
}

/// Where a request had its tags, which history never kept.
#[derive(BorshSerialize, BorshDeserializeBounded)]
enum Tags {
    None,
}

/// What followed a stored block's finality and decisions.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Contents {
    requests: Vec<(Request, Vec<Signature>, Tags)>,
    roots: BookRoots,
    extracts: Vec<PackedExtract>,
    leaves: Vec<Digest>,
    references: BTreeMap<u32, String>,
    salt: Salt,
}

impl Contents {
    pub fn of(requests: &[SignedRequest], roots: BookRoots, entries: &BlockEntries) -> Self {
        let request = |it: &SignedRequest| (it.request.clone(), it.signatures.clone(), Tags::None);
        let extract = |&crate::PackedExtract { series, first, era, ref movements }| PackedExtract {
            series,
            first,
            era,
            movements: converted(movements),
        };
        Self {
            requests: requests.iter().map(request).collect(),
            roots,
            extracts: entries.extracts.iter().map(extract).collect(),
            leaves: entries.leaves.clone(),
            references: entries.memos.iter().map(|(&at, it)| (at, it.reference.clone())).collect(),
            salt: entries.salt,
        }
    }

    pub fn unpack(self) -> io::Result<(Vec<SignedRequest>, BlockEntries)> {
        let Self { requests, roots, extracts, leaves, references, salt } = self;
        let request = |(request, signatures, Tags::None)| SignedRequest::new(request, signatures);
        let extract = |PackedExtract { series, first, era, movements }| crate::PackedExtract {
            series,
            first,
            era,
            movements: converted(&movements),
        };
        let memo = |(position, reference)| {
            Ok((position, Memo::new(Particulars { reference, ..Particulars::default() })?))
        };
        let entries = BlockEntries {
            roots: Roots::Format1(roots),
            extracts: extracts.into_iter().map(extract).collect(),
            leaves,
            memos: references.into_iter().map(memo).collect::<io::Result<_>>()?,
            salt,
        };
        Ok((requests.into_iter().map(request).collect(), entries))
    }
}

fn converted<A: Copy + Into<B>, B>(movements: &[(u32, A)]) -> Vec<(u32, B)> {
    movements.iter().map(|&(position, movement)| (position, movement.into())).collect()
}
