//! The flags that say what a new network is, for `dev` and `deploy plan` alike.

use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use clap::{ArgMatches, parser::ValueSource};
use tallyport::{
    folder::Size,
    opening::{self, ONCE_KEYS},
    terms::Terms,
};
use tallyport_protocol::{Charter, Exponent, Inheritance};

use crate::{answer::warn, opening_file::OpeningFile};

#[derive(clap::Args)]
#[command(mut_arg("opening_csv", |it| it.conflicts_with_all(["accounts_per_cooperative", "opening_balance"])))]
pub struct NewNetwork {
    #[command(flatten)]
    pub size: Size,
    #[command(flatten)]
    pub opening: OpeningFile,
    /// Those balances are another Tallyport network's, so pay no payroll that it may have paid.
    /// An export's closing.csv implies this
    #[arg(long, requires = "opening_csv")]
    pub successor: bool,
    /// Open from an export's closing.csv without the once-keys.txt beside it. The network then has no positions or caps,
    /// pays no payroll of an earlier date, and no new ISO 20022 transaction for five days
    #[arg(long, requires = "opening_csv")]
    without_once_keys: bool,
    /// The currency's ISO 4217 code, such as EUR [default: none, until the council names it]
    #[arg(long, value_name = "CODE", value_parser = parse_currency)]
    pub currency: Option<String>,
    /// How many decimals its amounts have, for good
    /// [default: those of the network that it succeeds, or the currency's in ISO 4217, or 2]
    #[arg(long, value_name = "0..4")]
    pub exponent: Option<Exponent>,
    /// Check the files and flags and say what they come to, but write and start nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Keep all history for at least this long [default: ten years]
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u32).range(1..))]
    pub retention_days: Option<u32>,
}

impl NewNetwork {
    /// `matches` are those that these flags were parsed from.
    pub fn terms(&self, matches: &ArgMatches) -> Result<Terms> {
        let cooperatives = is_given(matches, "cooperatives").then_some(self.size.cooperatives);
        let listed = self.currency.as_deref().and_then(Exponent::of_currency);
        let chosen = self.exponent.or(listed).unwrap_or_default();
        let mut books = self.opening.read_in(self.currency.clone(), chosen, None)?;
        if let (Some(books), Some(path)) = (&mut books, &self.opening.opening_csv)
            && books.are_closing
        {
            if self.without_once_keys {
                // Earlier releases left the time of a shard without accounts out of the balances' marks.
                let closed_ms = opening::read_keys(path).ok().map(|it| it.closed_ms);
                books.closed_ms = books.closed_ms.max(closed_ms);
            } else {
                books.balances.inheritance = Some(inheritance(path, books.closed_ms)?);
            }
        }
        let exponent = books.as_ref().map_or(chosen, |it| it.exponent);
        ensure!(
            self.exponent.is_none_or(|it| it == exponent),
            "those balances are of a network with {exponent} decimals, which its successor keeps: leave out --exponent"
        );
        // A network may have been made before its currency was named, and then has 2.
        let is_unmarked = self.successor && books.as_ref().is_some_and(|it| !it.are_closing);
        ensure!(
            !is_unmarked || self.exponent.is_some() || exponent.is_default(),
            "the file does not say how many decimals its network had: give --exponent, as that network's network.toml \
             has it, or 2 if it has none"
        );
        let mut terms = match &books {
            Some(books) => Terms::import(&books.balances, self.size.shards, cooperatives)?,
            None => Terms::generate(&self.size)?,
        };
        if let Some(keys) = books.as_ref().and_then(|it| it.balances.inheritance.as_ref()) {
            terms.check_room_for(keys)?.iter().for_each(warn);
        }
        terms.currency.clone_from(&self.currency);
        terms.exponent = exponent;
        terms.closed_ms = books.as_ref().and_then(|it| it.closed_ms);
        terms.successor = self.successor || books.is_some_and(|it| it.are_closing);
        Ok(self.retention_days.into_iter().fold(terms, Terms::with_retention))
    }
}

/// The once-keys that go with closing balances of this time.
fn inheritance(balances: &Path, closed_ms: Option<u64>) -> Result<Inheritance> {
    let remedy = "Without them a payment of the earlier network could be made again. Export both files again with this \
                  version. If that network is gone, see --without-once-keys";
    let keys = opening::read_keys(balances).map_err(|error| anyhow!("{error:#}. {remedy}"))?;
    ensure!(
        Some(keys.closed_ms) == closed_ms,
        "the once-keys in {ONCE_KEYS} are not of the same export as {}. {remedy}",
        balances.display()
    );
    Ok(keys)
}

fn parse_currency(code: &str) -> Result<String, &'static str> {
    Charter::is_currency(code).then(|| code.to_owned()).ok_or("expected three capital letters")
}

/// Whether a flag was typed, and not left to its default.
pub fn is_given(matches: &ArgMatches, flag: &str) -> bool {
    matches.value_source(flag) == Some(ValueSource::CommandLine)
}
