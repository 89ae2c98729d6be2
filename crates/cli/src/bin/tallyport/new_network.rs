//! The flags that say what a new network is, for `dev` and `deploy plan` alike.

use std::path::PathBuf;

use anyhow::Result;
use clap::{ArgMatches, parser::ValueSource};
use tallyport::{folder::Size, terms::Terms};

#[derive(clap::Args)]
pub struct NewNetwork {
    #[command(flatten)]
    pub size: Size,
    /// Import the accounts from CSV with the columns `account,balance`, in minor units
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["accounts_per_cooperative", "opening_balance"])]
    pub opening_csv: Option<PathBuf>,
}

impl NewNetwork {
    /// `matches` are those that these flags were parsed from.
    pub fn terms(&self, matches: &ArgMatches) -> Result<Terms> {
        let Some(csv) = &self.opening_csv else { return Terms::generate(&self.size) };
        let cooperatives = is_given(matches, "cooperatives").then_some(self.size.cooperatives);
        Terms::import(csv, self.size.shards, cooperatives)
    }
}

/// Whether a flag was typed, and not left to its default.
pub fn is_given(matches: &ArgMatches, flag: &str) -> bool {
    matches.value_source(flag) == Some(ValueSource::CommandLine)
}
