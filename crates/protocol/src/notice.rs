//! Advance word of a transfer, which lets a shard vote on it before home asks.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{AccountId, Batch, CooperativeId, Digest, Few, Network, Request, ShardId};

/// Tells a shard that a transfer will pay these of its accounts, and draw on none.
///
/// Nobody signs it, since it moves and holds nothing. Anyone may make one up.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Notice {
    /// The transfer's submitter, whose shard is its home.
    pub submitter: CooperativeId,
    /// The transfer's digest.
    pub request: Digest,
    /// The payees on this shard, in the order of their legs.
    pub accounts: Few<AccountId>,
}

impl Notice {
    /// The notice for each shard on which a well-formed request only credits.
    pub fn all(network: &Network, request: &Request) -> Vec<(ShardId, Self)> {
        let Some(transfer) = request.transfer() else { return Vec::new() };
        let shard_of = |account: AccountId| network.shard_of(account.cooperative);
        let pays = |shard| transfer.debits.iter().any(|leg| shard_of(leg.account) == Some(shard));
        let mut payees = BTreeMap::<ShardId, Few<AccountId>>::new();
        for leg in &transfer.credits {
            if let Some(shard) = shard_of(leg.account).filter(|&shard| !pays(shard)) {
                payees.entry(shard).or_default().push(leg.account);
            }
        }
        if payees.is_empty() {
            return Vec::new();
        }
        let (submitter, digest) = (request.key.submitter, request.digest(network));
        let notice = |accounts| Self { submitter, request: digest, accounts };
        payees.into_iter().map(|(shard, accounts)| (shard, notice(accounts))).collect()
    }

    /// What it costs to carry, in legs.
    pub fn weight(&self) -> u32 {
        1 + self.accounts.len() as u32
    }

    /// The most weight of notices in a block.
    pub fn block_limit(network: &Network) -> u32 {
        network.rules().block_weight / 4
    }

    /// The most weight of early votes that bind a shard to one home. Those of all shards together
    /// come to no more than one block of that home's deliveries, and each fits a batch.
    pub fn stream_limit(network: &Network) -> u32 {
        (network.rules().block_weight / network.shards().len() as u32).min(Batch::MAX_WEIGHT)
    }
}
