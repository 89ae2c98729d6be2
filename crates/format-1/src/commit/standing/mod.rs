//! Standing votes, with which a commit takes two blocks and holds nothing.

pub mod covers;
pub mod giving;
pub mod lease;
pub mod relying;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{AccountStatus, Network, ShardId};

use crate::data::{AccountId, Cover};

pub(crate) use self::relying::Outstanding;
use self::{covers::Covers, giving::Given, relying::Held};
use crate::accounts::Table;

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Standing {
    pub offer: Covers,
    pub given: Vec<Given>,
    pub held: Vec<Held>,
}

impl Standing {
    pub(crate) fn new(network: &Network, shard: ShardId, accounts: &Table) -> Self {
        let (residents, shards) = (network.residents(shard), network.shards().len());
        let open = accounts.iter(residents).filter(|(_, it)| it.status == AccountStatus::Open);
        let (mut open, mut offer) = (open.map(|(id, _)| id).peekable(), Covers::default());
        for &cooperative in residents {
            let is_member = |id: &AccountId| id.cooperative == cooperative;
            let members = std::iter::from_fn(|| Some(open.next_if(is_member)?.member));
            offer.replace(Cover::new(cooperative, members).into());
        }
        Self { offer, given: vec![Given::default(); shards], held: vec![Held::default(); shards] }
    }

    pub(crate) fn fits(&self, shards: usize) -> bool {
        [self.given.len(), self.held.len()] == [shards; 2]
    }

    pub(crate) fn leases(&self) -> impl BorshSerialize {
        Vec::from_iter(self.held.iter().map(Held::lease))
    }

    pub(crate) fn summary(&self) -> impl BorshSerialize {
        let given = Vec::from_iter(self.given.iter().map(Given::summary));
        (self.offer.digest(), given, Vec::from_iter(self.held.iter().map(Held::summary)))
    }
}
