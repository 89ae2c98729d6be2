//! The flags that give a network's size.

use clap::Args;
use tallyport::folder;
use tallyport_lab::{run::Subject, size::Size};

/// Each defaults to that of the network at `--dir`, or else to that of `tallyport dev`.
#[derive(Args)]
pub struct SizeArgs {
    /// Shards, of seven replicas each [default: 4]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Cooperatives; number C is on shard C mod SHARDS [default: 40]
    #[arg(long, value_name = "N")]
    cooperatives: Option<u32>,
    /// Accounts of each cooperative [default: 1000]
    #[arg(long, value_name = "N")]
    accounts_per_cooperative: Option<u32>,
    /// What each account starts with [default: 1000000]
    #[arg(long, value_name = "MINOR_UNITS")]
    opening_balance: Option<u64>,
}

impl SizeArgs {
    pub fn resolve(&self, network: Option<&Subject>) -> Size {
        let base = network.and_then(|network| network.size().ok());
        let base = base.unwrap_or(folder::Size::default().into());
        Size {
            shards: self.shards.unwrap_or(base.shards),
            cooperatives: self.cooperatives.unwrap_or(base.cooperatives),
            accounts_per_cooperative: (self.accounts_per_cooperative)
                .unwrap_or(base.accounts_per_cooperative),
            opening_balance: self.opening_balance.unwrap_or(base.opening_balance),
        }
    }
}
