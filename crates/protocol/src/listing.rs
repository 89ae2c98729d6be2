//! A cooperative's accounts in the order of their numbers, proved to leave none out.
//!
//! The pages of its [index](IndexPage) answer for ranges of numbers that meet, so a missing page shows.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    Account, AccountId, CountProof, IndexPage, Network, PAGE_ACCOUNTS, Page, ProofError,
    merkle::Place,
};

/// The next [`Self::ACCOUNTS`] accounts from some number on, or all that there are, as of a final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ListingProof {
    /// The block, and the cooperative's leaf.
    pub count: CountProof,
    /// The pages that answer for those numbers, ascending.
    pub index: Vec<(IndexPage, Place)>,
    /// The pages that have their rows.
    pub pages: Vec<(Page, Place)>,
}

impl ListingProof {
    /// How many accounts one proves. One that proves fewer shows that there are no more.
    pub const ACCOUNTS: usize = 1_024;

    /// The accounts from `first` on, each after its number, once the caller has also verified the block.
    pub fn check(
        &self,
        network: &Network,
        first: AccountId,
    ) -> Result<Vec<(u64, Account)>, ProofError> {
        let Self { count, index, pages } = self;
        count.check(network, first.cooperative)?;
        let (mut rows, mut next) = (Vec::new(), Some(first.member));
        let mut index = index.iter();
        while let Some(member) = next.filter(|_| rows.len() < Self::ACCOUNTS) {
            let (page, place) =
                index.next().filter(|(it, _)| it.answers_for(member)).ok_or(ProofError::Path)?;
            place.check(page.leaf(), count.resident.index)?;
            rows.extend(page.rows_from(member).take(Self::ACCOUNTS - rows.len()));
            next = page.following();
        }
        let mut proved = BTreeMap::new();
        for (page, place) in pages.iter().take(rows.len()) {
            place.check(page.leaf(), count.resident.accounts)?;
            proved.insert(place.position as usize, page);
        }
        let account = |(member, row): (u64, u32)| {
            let page = proved.get(&(row as usize / PAGE_ACCOUNTS)).ok_or(ProofError::Path)?;
            Ok((member, page.0[row as usize % PAGE_ACCOUNTS]))
        };
        rows.into_iter().map(account).collect()
    }
}
