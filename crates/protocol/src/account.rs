//! Accounts, as shards keep and prove them.
//!
//! A cooperative's accounts lie in pages, in the order of opening, and its [index](IndexPage) says which
//! number has which row. The roots of both are in its [`Resident`].

use std::io;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::Serialize;

use crate::{
    AccountId, Amount, Certified, Digest, Domain, IndexPage, Network, ProofError, Resident,
    merkle::Place,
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
    /// It can do neither, for now. From format 3 on it can return a credit, as a blocked one can.
    Frozen,
    /// It can do neither, for good.
    Closed,
    /// It can be paid, and cannot pay. Only format 3 has this.
    Blocked,
}

impl AccountStatus {
    /// Whether such an account can be paid.
    pub fn takes_credits(self) -> bool {
        matches!(self, Self::Open | Self::Blocked)
    }
}

/// An account's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[derive(BorshDeserializeBounded, Serialize)]
#[repr(C)]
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
/// It has seven bytes. With the status it fills one word of an [`Account`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct EntryLink([u8; 7]);

const _: () = assert!(size_of::<Account>() == 24);

impl Account {
    /// Its encoding.
    #[inline]
    pub fn to_bytes(&self) -> [u8; 24] {
        let words =
            [self.balance.0, self.held.0, self.last_entry.number() << 8 | self.status as u64];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("they are three words")
    }
}

impl BorshSerialize for Account {
    #[inline]
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        out.write_all(&self.to_bytes())
    }
}

impl EntryLink {
    /// The link to no entry.
    pub const NONE: Self = Self([0; 7]);

    /// The link to an entry, if its number fits. At a million a second, all do for 2,000 years.
    #[inline]
    pub fn to(number: u64) -> Option<Self> {
        let [low @ .., high] = number.to_le_bytes();
        (high == 0).then_some(Self(low))
    }

    /// The entry's number.
    #[inline]
    pub fn number(self) -> u64 {
        let mut bytes = [0; 8];
        bytes[..7].copy_from_slice(&self.0);
        u64::from_le_bytes(bytes)
    }
}

/// The accounts in eight consecutive rows. Those beyond the last row are unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Page(pub [Account; PAGE_ACCOUNTS]);

/// The encoding of a [`Page`], by account.
pub type EncodedPage = [[u8; size_of::<Account>()]; PAGE_ACCOUNTS];

impl Page {
    /// The page's leaf.
    pub fn leaf(&self) -> Digest {
        PAGE.hash(self)
    }

    /// The leaf of each page.
    pub fn leaves(pages: impl Iterator<Item = Self>) -> Vec<Digest> {
        PAGE.hash_each(pages)
    }

    /// The same, given the [encodings](Account::to_bytes) of their accounts.
    pub fn leaves_of_encoded(pages: &[EncodedPage]) -> Vec<Digest> {
        let mut leaves = Vec::with_capacity(pages.len());
        let flat = pages.iter().map(|it| it.as_flattened().try_into().expect("it is one page"));
        PAGE.hash_blocks::<{ size_of::<EncodedPage>() }>(flat, |some| {
            leaves.extend_from_slice(some)
        });
        leaves
    }
}

/// An account's state as of a final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BalanceProof {
    /// The block.
    pub certified: Certified,
    /// The account's cooperative, under the header's `residents`.
    pub resident: (Resident, Place),
    /// The page that answers for the account's number, under [`Resident::index`].
    pub index: (IndexPage, Place),
    /// The page that has its row, under [`Resident::accounts`], unless there is no such account.
    pub page: Option<(Page, Place)>,
}

impl BalanceProof {
    /// The state that this proves of `account`, once the caller has also verified `certified`.
    pub fn check(&self, network: &Network, account: AccountId) -> Result<Account, ProofError> {
        let Self { certified, resident: (resident, place), index: (index, index_place), page } =
            self;
        resident.check(network, account.cooperative, place, &certified.header)?;
        index_place.check(index.leaf(), resident.index)?;
        match (index.row(account.member), page) {
            (None, None) if index.answers_for(account.member) => Ok(Account::default()),
            (Some(row), Some((page, place))) if place.position == row / PAGE_ACCOUNTS as u32 => {
                place.check(page.leaf(), resident.accounts)?;
                Ok(page.0[row as usize % PAGE_ACCOUNTS])
            }
            _ => Err(ProofError::Path),
        }
    }
}
