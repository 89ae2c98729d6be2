//! The accounts that a shard begins with, and how many more its cooperatives may open.

use tallyport_protocol::{
    Account, AccountId, AccountStatus, CooperativeId, Limits, Network, Opening, OpeningBalances,
    ShardId,
};

use super::{Register, Table};

/// Why the opening balances do not fit the manifest.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum GenesisError {
    #[error("the opening balances are not those that the manifest names")]
    OtherBalances,
    #[error("account {0} is of no cooperative in the manifest")]
    OutOfRange(AccountId),
    #[error("cooperative {0} has more opening balances than its limit of accounts")]
    OverLimit(CooperativeId),
    #[error("shard {0} has more than {room} accounts", room = Limits::SHARD_ROOM)]
    Overfull(ShardId),
}

impl Table {
    pub fn genesis(
        network: &Network,
        shard: ShardId,
        imported: Option<&OpeningBalances>,
    ) -> Result<Self, GenesisError> {
        let open = |balance| Account { balance, status: AccountStatus::Open, ..Account::default() };
        let residents = network.residents(shard).iter();
        let registers = match (&network.genesis().opening, imported) {
            (&Opening::Generated { accounts_per_cooperative, balance }, _) => {
                let count = accounts_per_cooperative.into();
                check_counts(network, |_| count)?;
                vec![Register::new((0..count).map(|it| (it, open(balance)))); residents.len()]
            }
            (opening, Some(imported)) if *opening == imported.opening() => {
                let mut ids = imported.balances().iter().map(|&(id, _)| id);
                if let Some(id) = ids.find(|id| network.shard_of(id.cooperative).is_none()) {
                    return Err(GenesisError::OutOfRange(id));
                }
                check_counts(network, |cooperative| imported.of(cooperative).len() as u64)?;
                let lines = |&it| imported.of(it).iter().map(|&(id, sum)| (id.member, open(sum)));
                residents.map(lines).map(Register::new).collect()
            }
            _ => return Err(GenesisError::OtherBalances),
        };
        Ok(Self::new(registers))
    }

    /// A table of these accounts, which ascend.
    pub fn of(
        residents: &[CooperativeId],
        accounts: impl Iterator<Item = (AccountId, Account)>,
    ) -> Self {
        let mut accounts = accounts.peekable();
        let registers = Vec::from_iter(residents.iter().map(|&cooperative| {
            let own = std::iter::from_fn(|| accounts.next_if(|it| it.0.cooperative == cooperative));
            Register::new(own.map(|(id, account)| (id.member, account)))
        }));
        assert!(accounts.next().is_none(), "an account is of no resident");
        Self::new(registers)
    }

    /// The most accounts that each cooperative may have until a council states its limits. That is
    /// `member_limit`, unless its accounts and an equal part of the shard's spare room are fewer.
    pub fn default_limits(&self, network: &Network) -> Vec<u64> {
        let counts = self.summaries.iter().map(|it| u64::from(it.account_count));
        let spare = Limits::SHARD_ROOM.saturating_sub(counts.clone().sum());
        let limit = |count| count + spare / self.summaries.len() as u64;
        counts.map(|count| u64::min(limit(count), network.rules().member_limit.into())).collect()
    }
}

/// Checks every shard, so that all replicas of a network that cannot run refuse it.
fn check_counts(
    network: &Network,
    count: impl Fn(CooperativeId) -> u64,
) -> Result<(), GenesisError> {
    let limit =
        |it| network.limits(it).map_or(network.rules().member_limit.into(), |it| it.accounts);
    for shard in network.shards() {
        let residents = network.residents(shard).iter().copied();
        if let Some(cooperative) = residents.clone().find(|&it| count(it) > limit(it)) {
            return Err(GenesisError::OverLimit(cooperative));
        }
        if residents.map(&count).sum::<u64>() > Limits::SHARD_ROOM {
            return Err(GenesisError::Overfull(shard));
        }
    }
    Ok(())
}
