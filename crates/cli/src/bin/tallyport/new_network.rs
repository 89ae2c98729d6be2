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
    /// Keep all history for at least this long [default: ten years]
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u32).range(1..))]
    pub retention_days: Option<u32>,
}

impl NewNetwork {
    /// `matches` are those that these flags were parsed from.
    pub fn terms(&self, matches: &ArgMatches) -> Result<Terms> {
        let cooperatives = is_given(matches, "cooperatives").then_some(self.size.cooperatives);
        let terms = match &self.opening_csv {
            Some(csv) => Terms::import(csv, self.size.shards, cooperatives)?,
            None => Terms::generate(&self.size)?,
        };
        Ok(self.retention_days.into_iter().fold(terms, Terms::with_retention))
    }
}

/// Whether a flag was typed, and not left to its default.
pub fn is_given(matches: &ArgMatches, flag: &str) -> bool {
    matches.value_source(flag) == Some(ValueSource::CommandLine)
}
