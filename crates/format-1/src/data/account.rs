//! Accounts, as shards keep and prove them.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{AccountStatus, CooperativeId, EntryLink};

use tallyport_protocol::{Amount, Digest, Domain};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct AccountId {
    pub cooperative: CooperativeId,
    pub member: u32,
}

const PAGE: Domain = Domain::new("tallyport page");

pub(crate) const PAGE_ACCOUNTS: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Account {
    pub balance: Amount,
    pub held: Amount,
    pub status: AccountStatus,
    pub last_entry: EntryLink,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Page(pub [Account; PAGE_ACCOUNTS]);

impl Page {
    pub(crate) const EMPTY: Self = {
        let (none, status) = (Amount::ZERO, AccountStatus::Unknown);
        let last_entry = EntryLink::NONE;
        Self([Account { balance: none, held: none, status, last_entry }; PAGE_ACCOUNTS])
    };

    pub(crate) fn leaf(&self) -> Digest {
        PAGE.hash(self)
    }

    pub(crate) fn leaves(pages: impl Iterator<Item = Self>) -> Vec<Digest> {
        PAGE.hash_each(pages)
    }
}

impl AccountId {
    pub const fn new(cooperative: u32, member: u32) -> Self {
        Self { cooperative: CooperativeId(cooperative), member }
    }
}
