//! The size of a generated network, as flags give it.

use tallyport_protocol::REPLICAS;

/// The size of a generated network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args)]
pub struct Size {
    /// Shards, of seven replicas each
    #[arg(long, value_name = "N", default_value_t = Self::default().shards)]
    pub shards: u16,
    /// Cooperatives; number C is on shard C mod SHARDS
    #[arg(long, value_name = "N", default_value_t = Self::default().cooperatives)]
    pub cooperatives: u32,
    /// Accounts that each cooperative starts with, numbered from 0
    #[arg(long, value_name = "N", default_value_t = Self::default().accounts_per_cooperative)]
    pub accounts_per_cooperative: u32,
    /// What each account starts with, in minor units
    #[arg(long, value_name = "MINOR_UNITS", default_value_t = Self::default().opening_balance)]
    pub opening_balance: u64,
}

impl Default for Size {
    fn default() -> Self {
        Self {
            shards: 4,
            cooperatives: 40,
            accounts_per_cooperative: 1_000,
            opening_balance: 1_000_000,
        }
    }
}

impl Size {
    /// How many replicas there are, and so how many ports they need.
    pub fn replicas(&self) -> usize {
        usize::from(self.shards) * REPLICAS
    }
}
