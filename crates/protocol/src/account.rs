//! Accounts, as shards keep and prove them.
//!
//! A cooperative's accounts lie in pages, under a tree of `member_limit / 8` leaves. The roots of
//! those trees, in the order of the shard's residents, are the [blinded](crate::Salt) leaves under
//! [`Header::residents`](crate::Header::residents). A member who never opened an account has a place
//! in a page all the same, so "no such account" is proved like any balance.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::Serialize;

use crate::{
    AccountId, Amount, Certified, Digest, Domain, Network, ProofError,
    merkle::{Path, Tree},
};

const PAGE: Domain = Domain::new("tallyport page");

/// Accounts in a page.
pub const PAGE_ACCOUNTS: usize = 8;

/// Where an account is in its life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    /// There is no such account.
    #[default]
    Unknown,
    /// It can pay and be paid.
    Open,
    /// It can do neither, for now.
    Frozen,
    /// It can do neither, for good.
    Closed,
}

/// An account's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize)]
pub struct Account {
    /// Its money, including what is held.
    pub balance: Amount,
    /// What undecided transfers may yet take. Never more than the balance.
    pub held: Amount,
    /// Where it is in its life.
    pub status: AccountStatus,
    /// Its latest [entry](crate::Entry), from which links lead back through all the others.
    #[serde(skip)]
    pub last_entry: EntryLink,
}

/// The number of an entry, or 0 for none.
///
/// It has seven bytes. That many fit in an [`Account`]'s padding, and in that of a [`Page`]'s hash,
/// so a link takes no memory and no hashing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct EntryLink([u8; 7]);

const _: () = assert!(size_of::<Account>() == 24);

impl EntryLink {
    /// The link to no entry.
    pub const NONE: Self = Self([0; 7]);

    /// The link to an entry, if its number fits. At a million a second, all do for 2,000 years.
    pub fn to(number: u64) -> Option<Self> {
        let [low @ .., high] = number.to_le_bytes();
        (high == 0).then_some(Self(low))
    }

    /// The entry's number.
    pub fn number(self) -> u64 {
        let mut bytes = [0; 8];
        bytes[..7].copy_from_slice(&self.0);
        u64::from_le_bytes(bytes)
    }
}

/// The accounts of eight consecutive members of one cooperative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Page(pub [Account; PAGE_ACCOUNTS]);

impl Page {
    /// A page of unknown accounts.
    pub const EMPTY: Self = {
        let (none, status) = (Amount::ZERO, AccountStatus::Unknown);
        let last_entry = EntryLink([0; 7]);
        Self([Account { balance: none, held: none, status, last_entry }; PAGE_ACCOUNTS])
    };

    /// The page's leaf.
    pub fn leaf(&self) -> Digest {
        PAGE.hash(self)
    }

    /// The leaf of each page.
    pub fn leaves(pages: impl Iterator<Item = Self>) -> Vec<Digest> {
        PAGE.hash_each(pages)
    }
}

/// An account's state as of a final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BalanceProof {
    /// The block.
    pub certified: Certified,
    /// The page that has the account.
    pub page: Page,
    /// The page's path to its cooperative's root, and on to the header.
    pub path: Path,
}

impl BalanceProof {
    /// The state that this proves of `account`, once the caller has also verified `certified`.
    pub fn check(&self, network: &Network, account: AccountId) -> Result<Account, ProofError> {
        let header = &self.certified.header;
        let then = network.at(header.epoch())?;
        let slot = then.slot(header.shard, account.cooperative).ok_or(ProofError::Shard)?;
        let limit = then.rules().member_limit;
        let place = Tree::blinded_position(slot) * u64::from(limit) + account.member;
        let root = self.path.root(self.page.leaf(), place / PAGE_ACCOUNTS as u64);
        if account.member >= limit.into() || root != Some(header.residents) {
            return Err(ProofError::Path);
        }
        Ok(self.page.0[account.member as usize % PAGE_ACCOUNTS])
    }
}
